//! Splices under the [payments](super::payments): who orders them, the wallets, and the chain.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use bitcoin::hashes::Hash;
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid, Witness, absolute};
use picket_channel::{
    Balances, Channel, ChannelId, Coin, Effects, Env, Feerate, Height, Limits, Msat,
    ShortChannelId, Side, SpliceOrder,
};
use picket_router::Shard;
use rand::Rng;

use crate::schedule::Schedule;

/// What the peers and every instance of the node share.
#[derive(Clone, Default)]
pub struct Splices(Rc<RefCell<Shared>>);

#[derive(Default)]
struct Shared {
    /// The channels that the operator is about to splice.
    orders: VecDeque<ChannelId>,
    /// The splice that has spent each funding.
    mined: BTreeMap<OutPoint, (Txid, ShortChannelId)>,
    /// What those have added to the node's balances.
    gained_sat: i64,
}

/// A splice in or out, at a rate that replaces the pending one.
fn order(channel: &Channel, schedule: &mut Schedule) -> SpliceOrder {
    let mut output = || TxOut {
        value: Amount::from_sat(schedule.rng.random_range(10_000..1_000_000)),
        script_pubkey: ScriptBuf::new_p2wpkh(&Hash::all_zeros()),
    };
    let (version, lock_time) = (Version::TWO, absolute::LockTime::ZERO);
    let parent =
        Transaction { version, lock_time, input: vec![TxIn::default()], output: vec![output()] };
    let outputs = vec![output()];
    let coins = Vec::from_iter(schedule.one_in(2).then_some(Coin { parent, vout: 0 }));
    let feerate = Feerate(channel.candidates().last().map_or(1_000, |it| it.feerate.0 * 2));
    SpliceOrder { feerate, coins, outputs }
}

/// No script is run here.
fn witnesses(channel: &Channel) -> Option<(Txid, Vec<Witness>)> {
    let splice = channel.awaits_witnesses()?;
    let witness = |_| Witness::from_slice(&[[1; 71], [2; 71]]);
    Some((splice.txid(), splice.inputs_of(Side::Local).map(witness).collect()))
}

/// The node could close on each funding that may confirm, both sides have their reserves there, and a
/// peer that pinned its own splice would get no more than dust. It is asked at each turn.
fn check_fundings(
    channel: &Channel,
    limits: &Limits,
    schedule: &mut Schedule,
) -> Result<(), String> {
    for splice in channel.candidates().iter().filter(|it| it.may_confirm()) {
        let fault =
            |what| Err(format!("{what} on the splice {} of {}", splice.txid(), channel.id()));
        let Some(spliced) = channel.as_spliced(splice.txid()) else {
            return fault("the node has no commitment");
        };
        let Balances { local, remote, .. } = spliced.balances();
        if local.floor() < spliced.reserve(Side::Local)
            || remote.floor() < spliced.enforced_reserve()
        {
            return fault("a side is under its reserve");
        }
        if splice.initiator == Side::Remote && channel.next_scid().is_none() {
            let offered = channel.outgoing().filter(|it| !it.is_resolved() && !it.is_removed());
            let offered = offered.map(|it| it.amount).sum::<Msat>();
            if offered > limits.dust_for(channel.funding().capacity) {
                return fault("too much is at stake");
            } else if offered > Msat::ZERO {
                schedule.coverage.note("turns with HTLCs on a peer's unconfirmed splice");
            }
        }
    }
    Ok(())
}

impl Splices {
    /// The peer or the operator may decide on a splice of the peer's `channel`.
    pub fn add_load(
        &self,
        channel: &mut Channel,
        env: &Env,
        effects: &mut Effects,
        schedule: &mut Schedule,
    ) {
        if schedule.one_in(6) {
            self.0.borrow_mut().orders.push_back(channel.id());
        }
        if schedule.one_in(6) {
            // It is refused while the channel is down or busy with another.
            _ = channel.splice(env, order(channel, schedule), effects);
        }
    }

    /// The peer's wallet signs, and now and then one of its candidates is mined.
    pub fn serve_peer(
        &self,
        channel: &mut Channel,
        env: &Env,
        effects: &mut Effects,
        schedule: &mut Schedule,
    ) {
        if let Some((txid, witnesses)) = witnesses(channel) {
            channel.witness_splice(env, txid, witnesses, effects).expect("it waits for them");
        }
        let (shared, spent) = (&mut *self.0.borrow_mut(), channel.funding().outpoint);
        let signed = Vec::from_iter(channel.candidates().iter().filter(|it| it.signed().is_some()));
        if !signed.is_empty() && !shared.mined.contains_key(&spent) && schedule.one_in(25) {
            let splice = signed[schedule.rng.random_range(0..signed.len())];
            let scid = ShortChannelId::new(Height(950), shared.mined.len() as u32, 0);
            schedule.coverage.note(match splice.initiator {
                Side::Local => "splices of a peer's mined",
                Side::Remote => "splices of the node's mined",
            });
            if signed.len() > 1 {
                schedule.coverage.note("splices mined among several versions");
            }
            shared.gained_sat += splice.remote_change.to_sat();
            shared.mined.insert(spent, (splice.txid(), scid));
            channel.splice_confirmed(Some(shared.mined[&spent]), effects);
        }
    }

    /// The operator, the wallet and the chain service each tell `shard` what they have for it.
    pub fn serve_node(&self, shard: &mut Shard, schedule: &mut Schedule) -> Result<(), String> {
        let shared = &mut *self.0.borrow_mut();
        for key in Vec::from_iter(shard.state().links().map(|link| link.channel.key())) {
            let channel = &shard.state().link(key).expect("just listed").channel;
            check_fundings(channel, &shard.settings().limits, schedule)?;
            let is_ordered = shared.orders.pop_front_if(|id| *id == channel.id()).is_some();
            let (base, order) =
                (channel.splice_base(), is_ordered.then(|| order(channel, schedule)));
            let (witnesses, mined) =
                (witnesses(channel), shared.mined.get(&channel.funding().outpoint));
            if let Some((txid, witnesses)) = witnesses {
                shard.witness_splice(key, txid, witnesses);
            }
            if let Some(&mined) = mined {
                shard.splice_confirmed(key, Some(mined));
            }
            if order.is_some_and(|order| shard.splice(key, base, order).is_ok()) {
                schedule.coverage.note("splices ordered at the node");
            }
        }
        Ok(())
    }

    /// Whether both ends of a channel go on, and on the funding that the chain has.
    pub fn check_finished(&self, ends: [&Channel; 2]) -> Result<(), String> {
        let is_spent = |it: &Channel| self.0.borrow().mined.contains_key(&it.funding().outpoint);
        let pending = |it: &Channel| Vec::from_iter(it.candidates().iter().map(|it| it.txid()));
        if ends.iter().any(|it| it.is_pausing() || is_spent(it))
            || pending(ends[0]) != pending(ends[1])
        {
            return Err(format!("a splice of {} has not ended", ends[0].id()));
        }
        Ok(())
    }

    /// What the mined splices have added to the node's balances.
    pub fn gained_msat(&self) -> i64 {
        self.0.borrow().gained_sat * 1000
    }
}
