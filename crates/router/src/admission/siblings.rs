//! A forward for which the named channel has no room takes another with the same peer.
//!
//! It has met the named channel's policy by then. A forward is in one line at a time, all of a peer's
//! lines are in one shard, and a successor looks for it on every channel, so it is offered once.

use std::time::Duration;

use picket_channel::{ChannelKey, Direction, Msat};
use picket_onchain::exposure::Bands;

use super::outward::{MAX_WAITING, Waiting};
use super::shares::Shares;
use super::{Admission, Context, Grounds, Limit, Refused, checks};
use crate::Link;
use crate::mail::Forward;

/// Room that a forward was promised may be gone at its turn, but not for ever.
const MAX_MOVES: u8 = 3;
/// A peer that has connected reestablishes its channels one after another.
const REESTABLISHED_WITHIN: Duration = Duration::from_secs(2);

/// What a sibling must have for a forward.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fit {
    /// Room of every kind.
    Now,
    /// The balance that the forward's channel lacks. It waits there for the rest.
    Later,
}

fn may_move(forward: &Forward, limit: Option<Limit>, fit: Fit) -> bool {
    use Limit::*;
    let is_the_channels = |limit| match limit {
        Balance => true,
        Slots | InFlight | DustAndFee | OutgoingDust | OutgoingSmall | PeerShare => fit == Fit::Now,
        _ => false,
    };
    // The node's own payments, such as a rebalance, mean the channel that they name.
    limit.is_some_and(is_the_channels) && forward.moves < MAX_MOVES && !forward.htlc.source.is_own()
}

/// What a channel could offer behind those that wait for it.
struct Room<'a> {
    link: &'a Link,
    /// The places left in its line.
    places: usize,
    slots: usize,
    amount: Msat,
    bands: Bands,
    shares: Shares,
}

impl Room<'_> {
    fn take(&mut self, Forward { htlc, .. }: &Forward, fit: Fit) -> bool {
        let (Link { channel, bounds, .. }, amount) = (self.link, htlc.amount);
        let fits = self.places > 0
            && (channel.terms().remote.htlc_minimum..=self.amount).contains(&amount)
            && htlc.source.channel != channel.key()
            && bounds.check(amount).is_ok()
            && (fit == Fit::Later
                || self.slots > 0
                    && self.bands.check(amount).is_ok()
                    && self.shares.allow(htlc.source.channel, amount));
        if fits {
            (self.places, self.slots) = (self.places - 1, self.slots.saturating_sub(1));
            self.amount -= amount;
            self.bands.add(amount);
            self.shares.take(htlc.source.channel, amount);
        }
        fits
    }
}

impl Admission {
    /// Whether another channel might take some that this one holds up, or has just `refused`.
    pub fn wants_sibling(&self, key: ChannelKey, refused: &[Refused], fit: Fit) -> bool {
        refused.iter().any(|(forward, Grounds(_, cause))| may_move(forward, cause.limit, fit))
            || self.line(key).any(|it| may_move(&it.forward, it.limit, fit))
    }

    /// Moves those of them that fit into the line of the context's channel. Says whether any did.
    pub fn relieve(
        &mut self,
        context: &Context,
        full: ChannelKey,
        refused: &mut Vec<Refused>,
        fit: Fit,
    ) -> bool {
        let Some(mut room) = self.room(context) else { return false };
        let (now, mut fits) = (context.now.online, |it: &Forward, limit| {
            may_move(it, limit, fit) && room.take(it, fit)
        });
        let mut line = Vec::from(self.outward.remove(&full).unwrap_or_default());
        let held_up = line.extract_if(.., |it| fits(&it.forward, it.limit));
        let mut moved = Vec::from_iter(held_up.map(|it| (it.forward, now - it.since)));
        let saved = refused.extract_if(.., |(it, Grounds(_, cause))| fits(it, cause.limit));
        moved.extend(saved.map(|(it, _)| (it, Duration::ZERO)));
        self.outward.extend((!line.is_empty()).then(|| (full, line.into())));
        let has_moved = !moved.is_empty();
        for (it, waited) in moved {
            let forward = Forward { waited: it.waited + waited, moves: it.moves + 1, ..it };
            self.outward.entry(context.key).or_default().push_back(Waiting::new(forward, now));
        }
        has_moved
    }

    fn line(&self, key: ChannelKey) -> impl Iterator<Item = &Waiting> {
        self.outward.get(&key).into_iter().flatten()
    }

    fn room<'a>(&self, context: &Context<'a>) -> Option<Room<'a>> {
        let is_returning =
            context.outage_at.is_some_and(|at| context.now.online < at + REESTABLISHED_WITHIN);
        let is_ready = |it: &&Link| it.channel.is_live() || is_returning && it.channel.is_ready();
        let link = checks::usable(context).ok().filter(is_ready)?;
        let mut bands = self.gauge(context, Direction::Outgoing).exposure.bands;
        let rules = context.settings.peer_rules.clone();
        let mut shares = Shares::new(&link.channel, &bands, self.directory.clone(), rules);
        let mut ahead = Vec::new();
        for htlc in self.line(context.key).map(|it| &it.forward.htlc) {
            ahead.push(htlc.amount);
            bands.add(htlc.amount);
            shares.take(htlc.source.channel, htlc.amount);
        }
        let (slots, amount) = link.channel.room(&ahead);
        let places = MAX_WAITING.saturating_sub(ahead.len());
        Some(Room { link, places, slots, amount, bands, shares })
    }
}
