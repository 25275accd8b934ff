//! The proofs of one channel. `docs/internals/import-proofs.md` numbers them.

use std::collections::BTreeSet;

use anyhow::{Context, Result, ensure};
use bitcoin::constants::ChainHash;
use bitcoin::{TxOut, Txid};
use lightning::ln::msgs::ChannelUpdate;
use picket_channel::commitment::{Htlc, Keyring};
use picket_channel::{
    Channel, CommitmentNumber, Counters, Direction, Effects, Feerate, Height, HtlcId, Keys, Msat,
    Parts, PaymentHash, Point, ShortChannelId, Side, read,
};
use picket_gossip::{Announcement, PeerUpdate, Update};

use crate::fields::{self, present};
use crate::{Problem, proto};

/// A channel that has passed every proof but that of [its funding](prove_funding).
#[derive(Clone, Debug)]
pub struct ProvedChannel {
    /// The channel, with the peer's signatures on its announcement if it has one.
    pub channel: Channel,
    /// The aliases that we gave out beside [`Channel::alias`].
    pub further_aliases: Vec<ShortChannelId>,
    /// Our last policy. It may name an alias.
    pub update: Option<Update>,
    /// The peer's.
    pub peer_update: Option<PeerUpdate>,
}

impl ProvedChannel {
    pub(crate) fn prove(
        record: &proto::Channel,
        node @ (keys, _): (&Keys, ChainHash),
        unix_s: u32,
    ) -> Result<ProvedChannel> {
        let mut channel = Channel::imported(keys, parts(record)?)?;
        compare(&channel, keys, present(&record.evidence, "evidence")?)?;
        if !record.announcement.is_empty() {
            announce(&mut channel, node, &record.announcement).context("its announcement")?;
        }
        let mut further = BTreeSet::from_iter(record.aliases.iter().copied().map(ShortChannelId));
        further.retain(|&alias| alias != channel.alias() && Some(alias) != channel.scid());
        let further_aliases = Vec::from_iter(further);
        let mut proved =
            ProvedChannel { channel, further_aliases, update: None, peer_update: None };
        if !record.local_update.is_empty() {
            proved.update = Some(proved.our_update(node, &record.local_update).context(
                "our policy is not signed for this channel; `lncli updatechanpolicy` signs it anew",
            )?);
        }
        // LND may have kept it under another id than the signed one. The peer will send another.
        proved.peer_update = proved
            .update_in(&record.remote_update)
            .and_then(|it| PeerUpdate::verify(&it, &proved.channel, node, None, unix_s));
        Ok(proved)
    }

    /// Every id by which a payer may name the channel to us.
    pub fn names(&self) -> BTreeSet<ShortChannelId> {
        let own = self.channel.scid().into_iter().chain([self.channel.alias()]);
        own.chain(self.further_aliases.iter().copied()).collect()
    }

    fn update_in(&self, message: &[u8]) -> Option<ChannelUpdate> {
        let update: ChannelUpdate = read(message).ok()?;
        let named = ShortChannelId(update.contents.short_channel_id);
        (self.names().contains(&named) || self.channel.peer_alias() == Some(named))
            .then_some(update)
    }

    fn our_update(&self, (keys, chain_hash): (&Keys, ChainHash), message: &[u8]) -> Option<Update> {
        let ChannelUpdate { signature, contents } = self.update_in(message)?;
        let is_ours = picket_gossip::verify(&contents, &signature, &keys.node_id());
        (is_ours && contents.chain_hash == chain_hash).then(|| Update::from(&contents))
    }
}

fn parts(record: &proto::Channel) -> Result<Parts> {
    ensure!(
        record.local_feerate == record.remote_feerate,
        "a change of its fee rate is under way; start LND, and stop it again"
    );
    let peer = Point(fields::array(&present(&record.terms, "terms")?.peer)?);
    let (terms, funding) = fields::terms(&record.terms)?;
    Ok(Parts {
        peer,
        terms,
        funding,
        scid: ShortChannelId(record.scid),
        alias: record.aliases.first().copied().map(ShortChannelId),
        peer_alias: (record.peer_alias != 0).then_some(ShortChannelId(record.peer_alias)),
        balance: Msat(record.balance_msat),
        feerate: Feerate(record.local_feerate),
        local_number: CommitmentNumber(record.local_number),
        signature: fields::signature(&record.signature)?,
        revocations: fields::revocations(record.remote_number, &record.roots)?,
        point: Point(fields::array(&record.point)?),
        next_point: Point(fields::array(&record.next_point)?),
        revoked_last: record.revoked_last,
        counters: Counters {
            incoming_htlcs: record.next_incoming_htlc,
            outgoing_htlcs: record.next_outgoing_htlc,
            received: Msat(record.received_msat),
            sent: Msat(record.sent_msat),
        },
    })
}

/// Proofs 3 to 6: Picket makes the same of the channel as LND did.
fn compare(channel: &Channel, keys: &Keys, lnd: &proto::Evidence) -> Result<()> {
    let keyring = Keyring::new(channel.terms(), channel.funding(), &keys.channel(channel.key()));
    let [ours, theirs] = [Side::Local, Side::Remote].map(|it| channel.commitment_id(&keyring, it));
    ensure!(ours[..] == lnd.local_txid, "Picket and LND build our commitment differently");
    ensure!(
        theirs[..] == lnd.remote_txid,
        "Picket and LND build the peer's commitment differently"
    );
    ensure!(
        channel.balances().remote == Msat(lnd.peer_balance_msat),
        "its balances do not add up to its capacity"
    );
    let sent = channel.reestablish();
    ensure!(
        sent.next_local_commitment_number == lnd.next_commitment_number
            && sent.next_remote_commitment_number == lnd.next_revocation_number
            && sent.your_last_per_commitment_secret[..] == lnd.last_peer_secret,
        "Picket and LND would reestablish it differently"
    );
    let Some(next) = &lnd.next else { return Ok(()) };
    let (direction, id) = (Direction::Outgoing, HtlcId(channel.counters().outgoing_htlcs));
    let (amount, hash, expiry) =
        (Msat(next.amount_msat), PaymentHash([0; 32]), Height(next.expiry));
    let built = channel.next_commitment_id(&keyring, Htlc { direction, id, amount, hash, expiry });
    ensure!(
        id == HtlcId(next.htlc_id) && built.is_some_and(|txid| txid[..] == next.txid),
        "Picket and LND would add its next HTLC differently"
    );
    Ok(())
}

/// Proof 8.
fn announce(channel: &mut Channel, node: (&Keys, ChainHash), message: &[u8]) -> Result<()> {
    let rebuilt = Announcement::of(channel, node.0, node.1).context("the channel is private")?;
    let proof = rebuilt.verify_whole(channel, &read(message)?);
    channel
        .record_announcement(proof.context("the peer did not sign it")?, &mut Effects::default());
    Ok(())
}

/// Proof 2, given the id of the transaction at the place that the channel's short id names, and its
/// funding output if that is unspent.
pub fn prove_funding(
    channel: &Channel,
    at_scid: Option<Txid>,
    unspent: Option<&TxOut>,
) -> Result<(), Problem> {
    let funding = channel.funding();
    let reason = match unspent {
        _ if at_scid != Some(funding.outpoint.txid) => "its funding is not where its short id says",
        None => "its funding output is spent; start LND, and let it finish the close",
        Some(output) if *output != funding.output() => {
            "its funding output has another script or amount"
        }
        Some(_) => return Ok(()),
    };
    Err(Problem::of_channel(funding.outpoint, reason))
}
