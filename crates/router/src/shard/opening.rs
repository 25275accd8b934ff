//! Channels on their way to being funded, and the limits on how many there may be.

use std::collections::{BTreeMap, BTreeSet};

use lightning::ln::msgs::OpenChannel;
use picket_channel::{
    Acceptance, Channel, ChannelId, ChannelKey, Effects, Message, NodeId, Opening, Progress,
    ShortChannelId, Side, Violation,
};
use rand::Rng;

use super::Shard;
use super::screening::{Applicant, Screening};
use crate::{Funds, Item, Link};

/// Channels that are opening or unconfirmed cost their peers nothing, so they are limited.
const MAX_UNFUNDED_PER_PEER: usize = 128;
const MAX_UNFUNDED: usize = 16_384;
/// So many more may have closed unconfirmed, as one does that a broken connection made its peer forget.
const MAX_DISOWNED_PER_PEER: usize = 896;
/// What a peer that has a confirmed channel may open however many strangers are waiting.
const RESERVED_PER_PARTNER: usize = 4;

pub(super) const INTERRUPTED: &str = "the opening was interrupted; try again";

#[derive(Default)]
pub(super) struct Openings {
    /// Not yet signed, and so forgotten with the connection.
    negotiating: BTreeMap<NodeId, BTreeMap<ChannelId, Opening>>,
    negotiating_count: usize,
    pub(super) screening: Screening,
    pub(super) unconfirmed: BTreeSet<(NodeId, ChannelKey)>,
    /// Channels that close for want of their funding, once they are out of doubt.
    pub(super) given_up: BTreeSet<ChannelKey>,
}

impl Openings {
    pub(super) fn abandon(&mut self, peer: NodeId) {
        self.negotiating_count -= self.negotiating.remove(&peer).map_or(0, |all| all.len());
    }

    pub(super) fn ids(&self, peer: NodeId) -> impl Iterator<Item = ChannelId> {
        self.negotiating.get(&peer).into_iter().flat_map(BTreeMap::keys).copied()
    }

    pub(super) fn key_of(&self, peer: NodeId, id: ChannelId) -> Option<ChannelKey> {
        self.negotiating.get(&peer)?.get(&id).map(Opening::key)
    }

    pub(super) fn insert(&mut self, peer: NodeId, opening: Opening) {
        let replaced = self.negotiating.entry(peer).or_default().insert(opening.id(), opening);
        self.negotiating_count += usize::from(replaced.is_none());
    }

    pub(super) fn take(&mut self, peer: NodeId, id: ChannelId) -> Option<Opening> {
        let opening = self.negotiating.get_mut(&peer)?.remove(&id)?;
        self.negotiating_count -= 1;
        if self.ids(peer).next().is_none() {
            // An emptied map keeps its last node, of 7 KB.
            self.negotiating.remove(&peer);
        }
        Some(opening)
    }

    /// The id under which the opening that began as `temporary_id` is kept.
    fn current_id(&self, peer: NodeId, temporary_id: ChannelId) -> Option<ChannelId> {
        let mut openings = self.negotiating.get(&peer)?.values();
        openings.find(|opening| opening.temporary_id() == temporary_id).map(Opening::id)
    }

    fn has_room(&self, peer: NodeId, is_partner: bool, closed: usize, shards: usize) -> bool {
        let unconfirmed = self.unconfirmed.range((peer, ChannelKey(0))..=(peer, ChannelKey(!0)));
        let of_peer = unconfirmed.count() + self.negotiating.get(&peer).map_or(0, BTreeMap::len);
        let is_full = self.negotiating_count + self.unconfirmed.len() >= MAX_UNFUNDED / shards;
        match (is_full, is_partner) {
            (false, _) => of_peer < MAX_UNFUNDED_PER_PEER + closed.min(MAX_DISOWNED_PER_PEER),
            (true, true) => of_peer < RESERVED_PER_PARTNER,
            (true, false) => false,
        }
    }
}

impl Shard {
    /// What this shard's open and opening channels add to the node's funds.
    pub fn funds(&self) -> Funds {
        let mut funds = Funds::default();
        for channel in self.state.links().map(|link| &link.channel).filter(|it| !it.is_closed()) {
            let is_promise =
                channel.usable_id().is_none() && channel.terms().funder == Side::Remote;
            let part = if is_promise { &mut funds.expected } else { &mut funds.owned };
            part.accumulate(channel.worth());
        }
        let openings = self.openings.negotiating.values().flat_map(BTreeMap::values);
        openings.for_each(|opening| funds.expected.accumulate(opening.pushed_to_us()));
        self.funds_from_outside().for_each(|more| funds.owned.accumulate(more));
        funds
    }

    /// The funding output is deep enough, at `scid`, with the agreed script and value.
    pub(super) fn funding_confirmed(&mut self, key: ChannelKey, scid: ShortChannelId) {
        let is_in_use = self.channel(key).is_some_and(Channel::is_ready);
        self.decide(key, |channel, env, effects| channel.funding_confirmed(env, scid, effects));
        let Some(link) = self.state.link(key) else { return };
        let peer = link.channel.peer();
        self.directory.insert(&link.channel);
        self.openings.unconfirmed.remove(&(peer, key));
        self.keep_connected(peer);
        if is_in_use {
            self.channel_ready(key);
        }
    }

    pub(super) fn accept_channel(&mut self, peer: NodeId, id: ChannelId, open: &OpenChannel) {
        if self.names_a_channel(peer, id) {
            return self.disconnect(peer, id, "that temporary id names an open channel");
        }
        if !self.chain.is_fresh {
            return self.refuse_opening(peer, id, "not in step with the chain; try again later");
        }
        if self.admission.storage.is_crowded() {
            return self.refuse_opening(peer, id, "no room for more channels; try again later");
        }
        let channels = || self.channels_with(peer).into_iter().filter_map(|key| self.channel(key));
        let is_partner = channels().any(|channel| channel.scid().is_some());
        let closed = channels().filter(|it| it.is_closed() && it.scid().is_none()).count();
        if !self.openings.has_room(peer, is_partner, closed, self.directory.shards()) {
            return self.refuse_opening(peer, id, "too many channels are waiting for funding");
        }
        let (key, env) = (ChannelKey(self.rng.random()), self.settings.env(&self.chain));
        let checked = self.check_not_reflected(&open.common_fields.funding_pubkey);
        match checked.and_then(|()| Opening::consider(&env, key, peer, open)) {
            Ok(opening) => {
                if let Err(reason) = self.settings.ceiling.admit_offer(opening.pushed_to_us()) {
                    tracing::debug!(%peer, %reason, "no room for a channel");
                    return self.refuse_opening(
                        peer,
                        id,
                        "this node takes no such channel for now",
                    );
                }
                self.openings.insert(peer, opening);
                self.screen(Applicant { peer, key, offer: open.clone() }, id);
            }
            Err(violation) => self.refuse_opening(peer, id, &violation.to_string()),
        }
    }

    /// Answers an offer that the settings allow, and that no tool has refused.
    pub(super) fn answer_offer(&mut self, peer: NodeId, id: ChannelId, acceptance: Acceptance) {
        let Some(mut opening) = self.openings.take(peer, id) else { return };
        let (env, mut effects) = (self.settings.env(&self.chain), Effects::default());
        let answered = opening.answer(&env, acceptance, &mut effects);
        match answered.and_then(|()| self.directory.trust.check(opening.on_trust(), env.limits)) {
            Ok(()) => {
                self.openings.insert(peer, opening);
                self.send_all(peer, effects.messages);
            }
            Err(violation) => self.refuse_opening(peer, id, &violation.to_string()),
        }
    }

    /// Takes a message that names no funded channel of this peer.
    pub(super) fn continue_opening(&mut self, peer: NodeId, id: ChannelId, message: Message) {
        let is_error = matches!(message, Message::Error(_));
        let id = if is_error { self.openings.current_id(peer, id).unwrap_or(id) } else { id };
        let Some(mut opening) = self.openings.take(peer, id) else {
            return self.answer_stray(peer, id, &message);
        };
        let (key, mut effects) = (opening.key(), Effects::default());
        let checked = match &message {
            Message::AcceptChannel(it) => {
                self.check_not_reflected(&it.common_fields.funding_pubkey)
            }
            _ => Ok(()),
        };
        let env = self.settings.env(&self.chain);
        let added = match checked.and_then(|()| opening.handle(&env, message, &mut effects)) {
            Ok(Progress::NeedsFunding(output)) => return self.ask_wallet(peer, opening, output),
            Ok(Progress::Funded(channel)) => self.add_channel(peer, *channel),
            Err(violation) => Err(violation),
        };
        match added.map_err(|violation| violation.to_string()) {
            Ok(()) => self.send_all(peer, effects.messages),
            Err(reason) => {
                self.end_proposal(key, &reason);
                if !is_error {
                    self.refuse_opening(peer, id, &reason);
                }
            }
        }
    }

    fn add_channel(&mut self, peer: NodeId, channel: Channel) -> Result<(), Violation> {
        if self.peers.contacts[&peer].channels.contains_key(&channel.id()) {
            return Err(Violation::Fail("that output already funds a channel".into()));
        }
        // It may have become ours since the offer.
        self.check_not_reflected(&channel.funding().remote_key.key())?;
        self.directory.trust.take(&channel, &self.settings.limits)?;
        if !self.state.peers.contains_key(&peer) {
            let introduction = self.session(peer).map(|session| session.introduction.clone());
            self.change(introduction.unwrap_or_default().item(peer));
        }
        let key = channel.key();
        self.directory.insert(&channel);
        // No payer has heard of the default fees, so those get no grace.
        let mut link = Link::new(channel);
        link.policies.current = self.first_fees(key);
        self.change(Item::Link(Box::new(link)));
        self.adopt(key);
        self.keep_connected(peer);
        Ok(())
    }

    pub(super) fn refuse_opening(&mut self, peer: NodeId, id: ChannelId, reason: &str) {
        tracing::debug!(%peer, reason, "refused a channel");
        if self.names_a_channel(peer, id) {
            return self.disconnect(peer, id, reason);
        }
        self.send_all(peer, [picket_channel::error(id, reason)]);
    }

    /// A refusal is an `error` by the temporary id, and would fail each channel that the id names.
    fn names_a_channel(&self, peer: NodeId, id: ChannelId) -> bool {
        self.peers.contacts.get(&peer).is_some_and(|contact| {
            let channels = &contact.channels;
            channels.contains_key(&id) || id == ChannelId::ALL && !channels.is_empty()
        })
    }
}
