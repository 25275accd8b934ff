//! A shard's part in splicing: who may, the wallet's and the chain's answers, and a peer that stalls.
//!
//! The node does not offer the feature yet. `journal/splicing.md` lists what it lacks.

use bitcoin::{Txid, Witness};
use lightning::ln::msgs::{ChannelReestablish, FundingLockedFlags};
use lightning::types::features::InitFeatures;
use picket_channel::{
    ChannelKey, DecodeError, Message, NodeId, ShortChannelId, SpliceMessage, SpliceOrder, Unfit,
};

use super::Shard;
use crate::features;

impl Shard {
    /// Whether both sides have offered splicing on `peer`'s present connection.
    pub(super) fn may_splice(&self, peer: NodeId) -> bool {
        self.negotiated(peer, InitFeatures::supports_splicing_production)
            && self.negotiated(peer, InitFeatures::supports_quiescence)
    }

    /// The same for a connection that is just beginning, when the node's own offer is not noted yet.
    pub(super) fn will_splice(&self, peer: NodeId) -> bool {
        self.session(peer).is_some_and(|it| it.features.supports_splicing_production())
            && features(self.settings.level.get()).supports_splicing_production()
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

    /// Begins a splice, or a replacement of the pending one. See [`Channel::splice`](picket_channel::Channel::splice).
    pub fn splice(&mut self, key: ChannelKey, order: SpliceOrder) -> Result<(), Unfit> {
        let refusal = match self.state.link(key) {
            None => "there is no such channel",
            Some(link) if !self.may_splice(link.channel.peer()) => {
                "the peer is not connected, or does not splice"
            }
            Some(link) if link.is_in_doubt() || link.is_on_probation() => {
                "the channel's state may be old"
            }
            Some(_) if self.is_unfunded(key) => "the channel's funding is not in the chain",
            Some(_) => {
                self.take_in_unread(key);
                let ordered = self.decide(key, |it, env, fx| it.splice(env, order, fx));
                self.watch_again(key);
                return ordered.unwrap_or(Ok(()));
            }
        };
        Err(Unfit(refusal.into()))
    }

    /// The wallet has signed for our coins in the splice that [waits](picket_channel::Channel::awaits_witnesses) for it.
    pub fn witness_splice(&mut self, key: ChannelKey, txid: Txid, witnesses: Vec<Witness>) {
        let taken = self.decide(key, |it, env, fx| it.witness_splice(env, txid, witnesses, fx));
        if let Some(Err(reason)) = taken {
            tracing::debug!(%txid, %reason, "the wallet's signatures for a splice were not used");
        }
    }

    /// This candidate is deep enough, or none is any longer.
    pub fn splice_confirmed(&mut self, key: ChannelKey, confirmed: Option<(Txid, ShortChannelId)>) {
        self.decide(key, |channel, _, effects| channel.splice_confirmed(confirmed, effects));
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

    /// Ends the connection of each peer that has kept a channel paused for too long.
    pub(super) fn hang_up_on_pauses(&mut self) {
        let paused = self.state.links().map(|link| &link.channel);
        let paused = paused.filter(|it| it.is_pausing() && !it.is_closed());
        for (key, peer, id) in Vec::from_iter(paused.map(|it| (it.key(), it.peer(), it.id()))) {
            let is_overdue = self.decide(key, |it, env, fx| it.age_pause(env, fx)) == Some(true);
            if is_overdue && self.session(peer).is_some() {
                self.disconnect(peer, id, "the channel has been quiet for too long");
            }
        }
    }
}
