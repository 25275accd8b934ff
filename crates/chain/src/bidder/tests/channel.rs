//! A channel that closes with HTLCs for us.

use std::sync::Arc;

use bitcoin::constants::ChainHash;
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxOut};
use picket_channel::{
    Acceptance, ChannelKey, Effects, Env, Feerate, Height, HtlcId, Keys, Limits, Message, Msat,
    NewHtlc, Onion, Opening, Preimage, Progress, Proposal, ShortChannelId, Source, decode,
};

pub const US: usize = 0;
pub const PEER: usize = 1;
const KEY: ChannelKey = ChannelKey(7);

pub fn keys(side: usize) -> Keys {
    Keys::from_seed(&[1 + side as u8; 32])
}

pub fn preimage(htlc: usize) -> Preimage {
    Preimage(std::array::from_fn(|at| htlc.to_le_bytes()[at % 2]))
}

/// Our end of a channel in which the peer has offered `sats`, and the commitment of `closer`.
pub fn closed(
    closer: usize,
    sats: &[u64],
    expiry: Height,
    fund: impl FnOnce(TxOut) -> OutPoint,
) -> (picket_channel::Channel, Transaction) {
    let (keys, limits, close_script) = ([US, PEER].map(keys), Limits::uniform(), ScriptBuf::new());
    let env = [US, PEER].map(|side| Env {
        keys: &keys[side],
        limits: &limits,
        close_script: &close_script,
        may_pay: &|_| true,
        channel_with: &|_| None,
        level: picket_format::Level::NEWEST,
        chain_hash: ChainHash::REGTEST,
        height: Height(10),
        unix_ms: 0,
        max_onions: usize::MAX,
        consent: &|_, _| Ok(()),
        feerate: Feerate::FLOOR,
        peak_feerate: Feerate::FLOOR,
        least_feerate: Feerate::FLOOR,
    });
    let out = &mut Effects::default();
    let next = |out: &mut Effects| decode(&out.messages.remove(0)).unwrap();

    let capacity = Amount::from_sat(400_000_000);
    let proposal = Proposal { capacity, push: Msat::ZERO, public: false, zero_conf: false };
    let mut theirs = Opening::propose(&env[PEER], KEY, keys[US].node_id(), proposal, out).unwrap();
    let Message::OpenChannel(open) = next(out) else { panic!("it opens") };
    let mut ours = Opening::consider(&env[US], KEY, keys[PEER].node_id(), &open).unwrap();
    ours.answer(&env[US], Acceptance::AsListed, out).unwrap();
    let Ok(Progress::NeedsFunding(output)) = theirs.handle(&env[PEER], next(out), out) else {
        panic!("it is accepted")
    };
    theirs.fund(&env[PEER], fund(output), out).unwrap();
    let mut ends = [(US, ours), (PEER, theirs)].map(|(side, mut opening)| {
        let Ok(Progress::Funded(end)) = opening.handle(&env[side], next(out), out) else {
            panic!("it is signed")
        };
        *end
    });

    // Each side in turn reads what the other has said, takes its `step` and signs.
    let mut converse = |step: &dyn Fn(usize, &mut picket_channel::Channel, &mut Effects)| {
        for (turn, side) in [PEER, US].into_iter().cycle().enumerate().take(6) {
            for message in std::mem::take(&mut out.messages) {
                ends[side].handle(&env[side], decode(&message).unwrap(), out).unwrap();
            }
            if turn < 2 {
                step(side, &mut ends[side], out);
            }
            ends[side].sign(&env[side], out);
        }
    };
    converse(&|side, end, out| end.funding_confirmed(&env[side], ShortChannelId(1 << 40), out));
    converse(&|side, end, _| {
        for (at, sat) in sats.iter().enumerate().filter(|_| side == PEER) {
            let (amount, hash) = (Msat(sat * 1000), preimage(at).hash());
            let source = Source { channel: KEY, htlc: HtlcId(at as u64) };
            let (onion, extras) = (Arc::new(Onion([0; Onion::LENGTH])), Default::default());
            let htlc =
                NewHtlc { source, source_amount: amount, amount, hash, expiry, onion, extras };
            end.offer(&env[side], htlc).unwrap();
        }
    });
    ends[closer].force_close(out);
    let commitment = ends[closer].local_commitment(&keys[closer]).unwrap().signed;
    let [mut ours, _] = ends;
    ours.closed_on_chain(out);
    (ours, commitment)
}
