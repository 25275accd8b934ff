//! A forward for which the named channel has no room takes another with the same peer.
//!
//! It must meet the policies of both, or a payer could buy one channel's balance at another's price.
//! A forward is in one line at a time, all of a peer's lines are in one shard, and a successor looks
//! for it on every channel, so it is offered once.

use picket_channel::{ChannelKey, Direction, Msat};
use picket_history::Reason;

use super::gauge::Gauge;
use super::outward::{MAX_WAITING, Waiting};
use super::shares::Shares;
use super::{Admission, Context, Grounds, Limit, Refused, checks, longest_wait};
use crate::Link;
use crate::mail::Forward;

/// Room that a forward was promised may be gone at its turn, but not for ever.
const MAX_MOVES: u8 = 3;

/// What a sibling must have for a forward, the best first.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fit {
    /// Room of every kind.
    Now,
    /// The balance, or the place in line, that the forward's channel lacks. It waits there for the rest.
    Later,
    /// That balance, though the peer has yet to reestablish it. Since it may never do so, the forward
    /// waits in its own line.
    Returning,
}

impl Fit {
    /// Whether such a sibling could take a forward that has been refused.
    pub fn may_save(self, (forward, Grounds(_, cause)): &Refused) -> bool {
        may_move(forward, cause.limit, self)
    }
}

fn may_move(forward: &Forward, limit: Option<Limit>, fit: Fit) -> bool {
    use Limit::*;
    let is_the_channels = |limit| match limit {
        Balance => true,
        Line => fit != Fit::Returning,
        Slots | InFlight | Splice | DustAndFee | OutgoingDust | OutgoingSmall | PeerShare => {
            fit == Fit::Now
        }
        // Within its own share, a channel needs neither a loan nor the wallet.
        Pool | Cover => fit == Fit::Now,
        _ => false,
    };
    // The node's own payments, such as a rebalance, mean the channel that they name.
    limit.is_some_and(is_the_channels) && forward.moves < MAX_MOVES && !forward.htlc.source.is_own()
}

/// What a channel could offer behind those that wait for it, by the tests that an offer must pass.
struct Room<'a> {
    context: &'a Context<'a>,
    link: &'a Link,
    fit: Fit,
    /// The places left in its line.
    places: usize,
    channel: picket_channel::Room,
    /// The node's own limits, once those have been worked out. Only [`Fit::Now`] needs them.
    limits: Option<(Gauge, Shares)>,
}

impl Room<'_> {
    fn could_hold(&self, forward: &Forward) -> bool {
        self.places > 0
            && self.channel.could_hold(forward.htlc.amount)
            && forward.htlc.source.channel != self.link.channel.key()
            && checks::policy(self.context, self.link, forward).is_ok()
    }

    fn fits(&mut self, forward: &Forward) -> bool {
        let (source, amount) = (forward.htlc.source.channel, forward.htlc.amount);
        self.could_hold(forward)
            && (self.fit != Fit::Now || self.channel.check(amount).is_ok())
            && self.limits.as_mut().is_none_or(|(gauge, shares)| {
                shares.allow(source, amount)
                    && gauge.would_admit(amount, shares.of_loans(source, amount))
            })
    }

    fn take(&mut self, forward: &Forward) -> bool {
        let fits = self.fits(forward);
        if fits {
            self.places -= 1;
            self.channel.take(forward.htlc.amount);
            self.weigh(forward);
        }
        fits
    }

    fn weigh(&mut self, Forward { htlc, .. }: &Forward) {
        if let Some((gauge, shares)) = &mut self.limits {
            gauge.exposure.add(htlc.amount);
            shares.take(htlc.source.channel, htlc.amount);
        }
    }
}

impl Admission {
    /// Whether another channel might take some that this one holds up, or has just `refused`.
    pub fn wants_sibling(&self, key: ChannelKey, refused: &[Refused], fit: Fit) -> bool {
        self.movable(key, refused, fit).next().is_some()
    }

    fn movable<'a>(
        &'a self,
        key: ChannelKey,
        refused: &'a [Refused],
        fit: Fit,
    ) -> impl Iterator<Item = &'a Forward> {
        let refused = refused.iter().map(|(forward, Grounds(_, cause))| (forward, cause.limit));
        let all = refused.chain(self.line(key).map(|it| (&it.forward, it.limit)));
        all.filter(move |(forward, limit)| may_move(forward, *limit, fit)).map(|(it, _)| it)
    }

    /// Has those of them that fit wait for the context's channel. Says whether any now do, or `None`
    /// if its balance or terms ruled that out, which costs little to find.
    pub fn relieve(
        &mut self,
        context: &Context,
        full: ChannelKey,
        refused: &mut Vec<Refused>,
        fit: Fit,
    ) -> Option<bool> {
        let mut room = self.room(context, fit)?;
        self.movable(full, refused, fit).find(|it| room.could_hold(it))?;
        if !self.movable(full, refused, fit).any(|it| room.fits(it)) {
            return Some(false);
        }
        if fit == Fit::Now {
            let gauge = self.gauge(context, Direction::Outgoing);
            let shares = self.shares(context, &room.link.channel, &gauge);
            room.limits = Some((gauge, shares));
            self.line(context.key).for_each(|it| room.weigh(&it.forward));
        }
        let (now, mut fits) =
            (context.now.online, |it: &Forward, limit| may_move(it, limit, fit) && room.take(it));
        let mut line = Vec::from(self.outward.remove(&full).unwrap_or_default());
        let held_up = line.extract_if(.., |it| fits(&it.forward, it.limit));
        let mut moved = Vec::from_iter(held_up.map(|it| it.leave(now)));
        let saved = refused.extract_if(.., |(it, Grounds(_, cause))| fits(it, cause.limit));
        moved.extend(saved.map(|(it, _)| it));
        self.outward.extend((!line.is_empty()).then(|| (full, line.into())));
        let has_moved = !moved.is_empty();
        let (to, moves) = if fit == Fit::Returning { (full, 0) } else { (context.key, 1) };
        for it in moved {
            let forward = Forward { moves: it.moves + moves, ..it };
            self.outward.entry(to).or_default().push_back(Waiting::new(forward, now));
        }
        if has_moved {
            [full, to].into_iter().for_each(|key| self.count_line(key, None));
        }
        self.awaiting.extend((has_moved && to == full).then_some((context.key, full)));
        Some(has_moved)
    }

    /// The channels with forwards that wait for `sibling` to be reestablished.
    pub fn take_awaiting(&mut self, sibling: ChannelKey) -> impl Iterator<Item = ChannelKey> {
        let all = (sibling, ChannelKey(0))..=(sibling, ChannelKey(u64::MAX));
        self.awaiting.extract_if(all, |_| true).map(|(_, key)| key)
    }

    /// Puts a forward back in the line of the channel that it named, the context's, if it was
    /// refused only because the sibling that it had moved to is out of use. Otherwise gives it back.
    pub fn take_back(&mut self, context: &Context, refused: Refused) -> Option<Refused> {
        use Reason::*;
        let (forward, Grounds(_, cause)) = &refused;
        if !matches!(cause.reason, Closed | Disabled | PeerOffline | BelowMinimum | AboveMaximum)
            || forward.waited >= longest_wait(context.settings.reconnect_wait)
        {
            return Some(refused);
        }
        let forward = Forward { moves: forward.moves - 1, ..refused.0 };
        let waiting = Waiting::new(forward, context.now.online);
        self.outward.entry(context.key).or_default().push_back(waiting);
        None
    }

    fn line(&self, key: ChannelKey) -> impl Iterator<Item = &Waiting> {
        self.outward.get(&key).into_iter().flatten()
    }

    fn room<'a>(&self, context: &'a Context<'a>, fit: Fit) -> Option<Room<'a>> {
        let link = checks::usable(context).ok().filter(|Link { channel, .. }| match fit {
            Fit::Now | Fit::Later => channel.is_live(),
            Fit::Returning => channel.is_ready() && !channel.is_reestablished(),
        })?;
        let places = MAX_WAITING.checked_sub(self.waiting(context.key)).filter(|it| *it > 0)?;
        let ahead = Vec::from_iter(self.line(context.key).map(|it| it.forward.htlc.amount));
        let channel = link.channel.room(&ahead, Msat::from(link.channel.dust_limit()));
        Some(Room { context, link, fit, places, channel, limits: None })
    }
}
