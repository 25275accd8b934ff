//! A shard's part in splicing: who may, the operator's orders, and the wallet's and the chain's answers.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Arc, OnceLock};

use bitcoin::{Txid, Witness};
use lightning::ln::msgs::{ChannelReestablish, FundingLockedFlags};
use lightning::types::features::InitFeatures;
use picket_channel::{
    Channel, ChannelKey, DecodeError, Message, Msat, NodeId, ShortChannelId, Side, Splice,
    SpliceMessage, SpliceOrder, Unfit,
};
use picket_format::Level;

use super::Shard;
use crate::{Link, features};

/// How an order has ended: with our signature on this transaction, or with nothing spent, for this
/// reason. It is set within a turn, whose record may not have committed.
pub type SpliceOutcome = Arc<OnceLock<Result<Txid, String>>>;

#[derive(Default)]
pub(super) struct Splicing {
    /// Those that this instance has taken, each with the candidate that it replaces.
    orders: BTreeMap<ChannelKey, (Option<Txid>, SpliceOutcome)>,
    pub(super) waits: super::splice_stalls::Waits,
}

impl Shard {
    /// Whether both sides have offered splicing on `peer`'s present connection.
    pub(super) fn may_splice(&self, peer: NodeId) -> bool {
        self.negotiated(peer, splices)
    }

    /// The same for a connection that is just beginning, when the node's own offer is not noted yet.
    pub(super) fn will_splice(&self, peer: NodeId) -> bool {
        self.peer_features(peer).is_some_and(splices)
            && splices(&features(self.settings.level.get()))
    }

    /// Parses a message. Those of splicing are of unknown types, unless it was negotiated.
    pub(super) fn decode_from(&self, peer: NodeId, bytes: &[u8]) -> Result<Message, DecodeError> {
        match bytes.first_chunk().copied().map(u16::from_be_bytes) {
            Some(kind) if SpliceMessage::has_type(kind) && !self.may_splice(peer) => {
                Err(DecodeError::OtherType(kind))
            }
            _ => picket_channel::decode(bytes),
        }
    }

    /// Why neither side may splice the channel now.
    fn obstacle_to_splices(&self, link: &Link) -> Option<&'static str> {
        if link.is_in_doubt() {
            Some("the channel's state may be old")
        } else if link.is_on_probation() {
            Some("the channel has moved in, and must first carry a payment each way")
        } else if self.is_unfunded(link.channel.key()) {
            Some("the channel's funding is not in the chain")
        } else if self.admission.storage.is_crowded() {
            Some("the node's store is short of room; try again later")
        } else {
            None
        }
    }

    /// The channel, if the operator may order a splice of it now. One that `grows` counts as an opening.
    pub fn spliceable(&self, key: ChannelKey, grows: bool) -> Result<&Channel, Unfit> {
        let link = self.state.link(key).filter(|link| !link.channel.is_closed());
        let link = link.ok_or(Unfit("the channel has closed".into()))?;
        let peer = link.channel.peer();
        let refusal = match self.peer_features(peer) {
            _ if !self.settings.level.allows(Level::FOUR) => {
                "that needs format level 4; see `picket upgrade finish`"
            }
            None => "the peer is not connected; try again later",
            Some(theirs) if !splices(theirs) => "the peer does not offer splicing",
            Some(_) if !self.may_splice(peer) => {
                "the peer's connection is older than `picket upgrade finish`; renew it with \
                 `picket disconnect`"
            }
            Some(_) if !link.channel.is_live() => "the channel is not active; try again later",
            Some(_) if !self.chain.is_fresh => {
                "the node is not in step with the chain; try again later"
            }
            Some(_) if link.channel.is_pausing() => "another splice is being negotiated",
            Some(_) => match self.obstacle_to_splices(link) {
                Some(obstacle) => obstacle,
                None => {
                    let room = if grows { self.settings.ceiling.check(Msat::ZERO) } else { Ok(()) };
                    return room.map(|()| &link.channel).map_err(|why| Unfit(why.to_string()));
                }
            },
        };
        Err(Unfit(refusal.into()))
    }

    /// Begins a splice, or a replacement of the pending one, that was planned on this
    /// [`base`](Channel::splice_base). See [`Channel::splice`].
    pub fn splice(
        &mut self,
        key: ChannelKey,
        base: (Txid, Option<Txid>),
        order: SpliceOrder,
    ) -> Result<SpliceOutcome, Unfit> {
        self.take_in_unread(key);
        // On top of the splice that it was to replace, it would pay a second time.
        if self.spliceable(key, !order.coins.is_empty())?.splice_base() != base {
            return Err(Unfit("another splice came first".into()));
        }
        self.decide(key, |it, env, fx| it.splice(env, order, fx)).expect("it is here")?;
        self.watch_again(key);
        let outcome = SpliceOutcome::default();
        self.splicing.orders.insert(key, (base.1, outcome.clone()));
        Ok(outcome)
    }

    /// Refuses at once a splice that the peer asks for, if the channel cannot take one.
    pub(super) fn declines_splice(&mut self, key: ChannelKey, message: &SpliceMessage) -> bool {
        let link = &self.state.links[&key];
        let obstacle = message.is_request().then(|| self.obstacle_to_splices(link));
        let Some(reason) = obstacle.flatten() else { return false };
        tracing::debug!(channel = %link.channel.id(), reason, "refused a splice");
        self.decide(key, |channel, _, fx| channel.decline_splice(reason, fx)) == Some(true)
    }

    pub(super) fn candidates_changed(&mut self, key: ChannelKey) {
        self.watch_again(key);
        // A candidate can lower the reserve that has covered the peer's present commitment.
        self.note_burn(key);
        let channel = &self.state.links[&key].channel;
        let is_ours = |it: &&Splice| it.initiator == Side::Local && it.may_confirm();
        if let Some(txid) = channel.candidates().last().filter(is_ours).map(Splice::txid)
            && let Entry::Occupied(order) = self.splicing.orders.entry(key)
            && order.get().0 != Some(txid)
        {
            order.remove().1.get_or_init(|| Ok(txid));
        }
    }

    pub(super) fn splice_failed(&mut self, key: ChannelKey, reason: String) {
        let channel = self.state.links[&key].channel.id();
        tracing::warn!(%channel, reason, "a splice has failed");
        self.watch_again(key);
        if let Some((_, outcome)) = self.splicing.orders.remove(&key) {
            outcome.get_or_init(|| Err(reason));
        }
    }

    /// The chain service has passed the peer's coins, and signed for ours, in the splice that [waits](picket_channel::Channel::awaits_witnesses) for it.
    pub fn witness_splice(&mut self, key: ChannelKey, txid: Txid, witnesses: Vec<Witness>) {
        let taken = self.decide(key, |it, env, fx| it.witness_splice(env, txid, witnesses, fx));
        if let Some(Err(reason)) = taken {
            tracing::debug!(%txid, %reason, "the wallet's signatures for a splice were not used");
        }
    }

    /// This candidate is deep enough, or none is any longer.
    pub fn splice_confirmed(&mut self, key: ChannelKey, confirmed: Option<(Txid, ShortChannelId)>) {
        self.decide(key, |channel, _, effects| channel.splice_confirmed(confirmed, effects));
        if let Some(channel) = self.channel(key).filter(|_| confirmed.is_some()) {
            self.directory.insert(channel);
        }
    }

    /// A splice has taken force.
    pub(super) fn spliced(&mut self, key: ChannelKey) {
        let channel = &self.state.links[&key].channel;
        let (funding, capacity_sat) =
            (channel.funding().outpoint, channel.funding().capacity.to_sat());
        tracing::info!(channel = %channel.id(), %funding, capacity_sat, "a channel is spliced");
        self.directory.insert(channel);
        self.announce_anew(key);
    }

    /// Whether a peer that splices lacks our `announcement_signatures`. It does not repeat its own to say so.
    pub(super) fn asks_for_signatures(&self, key: ChannelKey, theirs: &ChannelReestablish) -> bool {
        self.channel(key).is_some_and(|channel| self.may_splice(channel.peer()))
            && (theirs.my_current_funding_locked.as_ref())
                .is_some_and(|it| it.should_retransmit(FundingLockedFlags::AnnouncementSignatures))
    }

    /// Tells the callers whose channels have closed.
    pub(super) fn end_closed_orders(&mut self) {
        let is_open = |key: &_| self.state.link(*key).is_some_and(|it| !it.channel.is_closed());
        for (_, (_, outcome)) in self.splicing.orders.extract_if(.., |key, _| !is_open(key)) {
            outcome.get_or_init(|| Err("the channel has closed".into()));
        }
    }
}

fn splices(features: &InitFeatures) -> bool {
    features.supports_splicing_production() && features.supports_quiescence()
}
