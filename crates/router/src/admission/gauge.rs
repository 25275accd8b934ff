//! Holds one direction of one channel to the limits of [`Exposure`], for one try of its line.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use picket_channel::{Channel, ChannelKey, Direction, HtlcId, IncomingHtlc, Msat, Route, Source};
use picket_onchain::exposure::{Bands, Burden, Cover, Exposure, Lack, Shape};

use super::verdict::Verdict;
use super::{Admission, Context, DIRECTIONS, Delays, Limit, Wait};
use crate::{Directory, Link};

pub(super) struct Gauge {
    key: ChannelKey,
    direction: Direction,
    pub exposure: Exposure,
    cover: Cover,
    /// What is pending, and the most that a splice allows.
    stake: Option<(Msat, Msat)>,
    /// Whether the wallet may hold more than is known.
    is_stale: bool,
    pub directory: Arc<Directory>,
    pub now: Duration,
    pub wait: Wait,
    /// When the first that waits for cover came, and what it would add.
    in_line: Option<(Duration, Burden)>,
    /// How many have failed for want of cover.
    pub unfunded: usize,
    /// What is dust, until the oldest that waits has been seen.
    dust_limit: Msat,
    /// The limits without the room that is kept for it.
    unkept: Option<Bands>,
    /// For each that has gone on after a wait, what last held it up, and its time in the line.
    delays: Vec<(Limit, Duration)>,
}

impl Gauge {
    /// Judges an HTLC that came at `since`, and in the same step takes its share of what all channels
    /// draw on. If it then goes on, [`add`](Self::add) it, or that is given back. It may use up so many
    /// `percent` of the pool's loans.
    pub fn admit(&mut self, amount: Msat, percent: u8, since: Duration) -> Verdict {
        if let Some(most) = self.stake_passed_by(amount) {
            let waits = amount <= most && self.wait.for_room(since, Duration::ZERO);
            return Verdict::past(Limit::Splice, waits);
        }
        if let Err(lack) = self.exposure.bands.check(amount) {
            let may_clear = self.exposure.bands.could_hold(amount);
            let waits = may_clear && self.wait.for_room(since, Duration::ZERO);
            return Verdict::past(self.limit(lack), waits);
        }
        let mut burdens = self.directory.burdens.lock();
        let (shares, capacity) = (burdens.shares, self.exposure.capacity());
        let lane = burdens.lane(self.direction);
        lane.set(self.key, capacity, self.exposure.htlcs());
        let (other, with) = (lane.without(self.key), self.exposure.htlcs_with(amount));
        let Err(lack) = self.exposure.check(amount, other, shares, percent) else {
            lane.set(self.key, capacity, &with);
            lane.note_admitted(self.key, self.now);
            return Verdict::Go;
        };
        // Only HTLCs that are held use up the pool, so it has no line: each tick tries again.
        if lack == Lack::Pool {
            return Verdict::past(self.limit(lack), self.wait.for_room(since, Duration::ZERO));
        }
        let may_clear = self.is_stale || [other, self.exposure.burden()] != [Burden::default(); 2];
        let waits = may_clear && self.wait.for_room(since, lane.moved_at);
        if waits {
            self.in_line.get_or_insert_with(|| (since, lane.would_add(self.key, capacity, &with)));
        } else {
            self.unfunded += 1;
        }
        Verdict::past(self.limit(lack), waits)
    }

    /// The same for an incoming forward, which would then hold its cover in the line for `next`.
    pub fn admit_towards(&mut self, next: ChannelKey, amount: Msat, since: Duration) -> Verdict {
        let (directory, caller) = (self.directory.clone(), (since, self.key));
        let (capacity, with) = (self.exposure.capacity(), self.exposure.htlcs_with(amount));
        let mut burdens = directory.burdens.lock();
        let lane = burdens.lane(self.direction);
        lane.set(self.key, capacity, self.exposure.htlcs());
        let (total, need) = (lane.total, lane.would_add(self.key, capacity, &with));
        let bar = burdens.tolls.bar(next, total, &self.cover);
        if let Some(moved_at) = bar.filter(|_| need != Burden::default()) {
            let waits = self.wait.for_room(since, moved_at);
            burdens.tolls.set_waiting(next, caller, waits.then_some(need));
            return Verdict::past(Limit::Line, waits);
        }
        drop(burdens);
        let verdict = self.admit(amount, 100, since);
        if verdict == Verdict::Go {
            directory.burdens.lock().tolls.join(next, caller, need);
        }
        verdict
    }

    /// Whether [`admit`](Self::admit) would let it go. This takes nothing.
    pub fn would_admit(&self, amount: Msat, percent: u8) -> bool {
        let mut burdens = self.directory.burdens.lock();
        let (shares, other) = (burdens.shares, burdens.lane(self.direction).without(self.key));
        drop(burdens);
        self.stake_passed_by(amount).is_none()
            && self.exposure.check(amount, other, shares, percent).is_ok()
    }

    fn stake_passed_by(&self, amount: Msat) -> Option<Msat> {
        self.stake.filter(|(pending, most)| *pending + amount > *most).map(|(_, most)| most)
    }

    fn limit(&self, lack: Lack) -> Limit {
        match (lack, self.direction) {
            (Lack::Dust, Direction::Incoming) => Limit::IncomingDust,
            (Lack::Dust, Direction::Outgoing) => Limit::OutgoingDust,
            (Lack::Room, Direction::Incoming) => Limit::IncomingSmall,
            (Lack::Room, Direction::Outgoing) => Limit::OutgoingSmall,
            (Lack::Pool, _) => Limit::Pool,
            (Lack::Funds, _) => Limit::Cover,
        }
    }

    pub fn add(&mut self, amount: Msat, since: Duration) {
        self.count(amount);
        self.wait.went(since);
    }

    /// Counts an HTLC, whether or not it has room.
    pub fn count(&mut self, amount: Msat) {
        self.exposure.add(amount);
        self.stake.iter_mut().for_each(|(pending, _)| *pending += amount);
    }

    /// Whether an HTLC that waits is the oldest dust to do so.
    pub fn may_keep_room(&self, amount: Msat) -> bool {
        amount < self.dust_limit
    }

    /// Keeps room for that one once the dust that has `passed` it is worth as much, so that a stream of
    /// smaller dust cannot starve it. Until then only older HTLCs keep it out, and those may be held.
    pub fn keep_room(&mut self, amount: Msat, passed: impl Iterator<Item = Msat>) -> bool {
        let limit = std::mem::take(&mut self.dust_limit);
        let is_due = passed.filter(|it| *it < limit).sum::<Msat>() >= amount;
        if is_due {
            self.unkept = Some(self.exposure.bands.clone());
            self.exposure.bands.add(amount);
        }
        is_due
    }

    /// One that came at `since` goes on. This `limit` last held it up, if any did.
    pub fn note_passed(&mut self, limit: Option<Limit>, since: Duration) {
        self.delays.extend(limit.zip(Some(self.now.saturating_sub(since))));
    }

    /// Tells the other channels what this one holds.
    pub fn publish(&self) {
        let (capacity, htlcs) = (self.exposure.capacity(), self.exposure.htlcs());
        let mut burdens = self.directory.burdens.lock();
        burdens.lane(self.direction).set(self.key, capacity, htlcs);
        if self.direction == Direction::Outgoing {
            let bands = self.unkept.as_ref().unwrap_or(&self.exposure.bands);
            burdens.set_excluded_dust(self.key, bands.excluded_dust());
        }
    }
}

impl Admission {
    /// What the channel holds now, which is nothing if it is gone. An incoming HTLC counts once it is
    /// admitted, or while a doubt holds it, since a lost state may have routed it.
    pub(super) fn gauge(&self, context: &Context, direction: Direction) -> Gauge {
        let (key, channel) = (context.key, context.channel());
        let limits = &context.settings.limits;
        let shape = channel
            .map(|channel| Shape::of(channel.terms(), channel.least_capacity(), limits))
            .unwrap_or_default();
        let mut exposure = Exposure::new(shape, limits, context.chain);
        let (line, claimed) = (self.inward.get(&key), self.claimed(key));
        let mut stake =
            channel.and_then(|it| it.most_at_stake(limits)).map(|most| (Msat::ZERO, most));
        let is_left_out = |id| {
            claimed.binary_search(&id).is_ok()
                || line
                    .and_then(|line| line.find(id))
                    .is_some_and(|it| !it.is_admitted && !it.is_in_doubt)
        };
        for (channel, each) in channel.into_iter().flat_map(|it| DIRECTIONS.map(|each| (it, each)))
        {
            let htlcs = at_stake(channel, each, is_left_out);
            if each == direction {
                stake.iter_mut().for_each(|(pending, _)| *pending = htlcs.iter().copied().sum());
                htlcs.into_iter().for_each(|amount| exposure.add(amount));
            } else {
                exposure.bands.add_opposite(htlcs);
            }
        }
        Gauge {
            key,
            direction,
            exposure,
            cover: Cover::new(limits, context.chain),
            stake,
            is_stale: !context.chain.is_fresh,
            directory: self.directory.clone(),
            now: context.now.online,
            wait: self.wait(context, direction),
            in_line: None,
            unfunded: 0,
            unkept: None,
            delays: Vec::new(),
            dust_limit: channel.map(|it| it.dust_limit().into()).unwrap_or_default(),
        }
    }

    /// Keeps what a gauge has found.
    pub(super) fn put_down(&mut self, gauge: Gauge) {
        self.paces.extend(gauge.wait.end().map(|pace| ((gauge.key, gauge.direction), pace)));
        gauge.publish();
        self.directory.burdens.lock().lane(gauge.direction).line_up(gauge.key, gauge.in_line);
        for &(limit, waited) in &gauge.delays {
            self.delays.entry(limit).or_default().add(Delays { forwards: 1, waited });
        }
        if gauge.unfunded > 0 {
            self.unfunded = (self.unfunded(gauge.now) + gauge.unfunded, gauge.now);
        }
    }
}

impl Directory {
    /// Counts every channel's HTLCs before any shard admits one. Those that are not `forwarded` or
    /// paid will ask for cover again.
    pub(crate) fn inherit_burdens<'a>(
        &self,
        links: impl Iterator<Item = &'a Link>,
        forwarded: &HashSet<Source>,
    ) {
        let mut burdens = self.burdens.lock();
        for link in links.filter(|link| link.has_htlcs()) {
            let (channel, key) = (&link.channel, link.channel.key());
            let waits = |htlc| {
                channel.incoming_htlc(htlc).is_some_and(|it| !it.is_settled())
                    && !forwarded.contains(&Source { channel: key, htlc })
                    && !link.asked.contains(&htlc)
            };
            for direction in DIRECTIONS {
                let htlcs = at_stake(channel, direction, waits).into_iter().map(Msat::floor);
                let htlcs = Vec::from_iter(htlcs.filter(|amount| *amount >= channel.dust_limit()));
                burdens.lane(direction).set(key, channel.least_capacity(), &htlcs);
            }
        }
    }
}

/// The channel's HTLCs that the node may have to claim on chain, but for some incoming ones.
fn at_stake(
    channel: &Channel,
    direction: Direction,
    is_left_out: impl Fn(HtlcId) -> bool,
) -> Vec<Msat> {
    match direction {
        Direction::Outgoing => {
            channel.outgoing().filter(|it| !it.is_resolved()).map(|it| it.amount).collect()
        }
        Direction::Incoming => {
            let routed = channel.incoming().filter(|it| is_at_stake(it) && !is_left_out(it.id));
            routed.map(|it| it.amount).collect()
        }
    }
}

/// Whether the node has paid for the HTLC, or may come to.
pub(super) fn is_at_stake(htlc: &IncomingHtlc) -> bool {
    let is_wanted = htlc.route().is_some_and(|route| !matches!(route, Route::Reject(_)));
    htlc.is_locked_in() && (is_wanted || htlc.preimage().is_some())
}
