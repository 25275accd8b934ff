//! A forward waits while either of its channels holds too much that could not be claimed on chain.
//!
//! [`Exposure`] has the limits. Honest payments end within seconds and make room, so only HTLCs
//! that are held make others fail. Nothing here is logged: a successor routes what waited afresh.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use picket_channel::{
    ChannelKey, Direction, FailureCode, HtlcId, IncomingHtlc, Msat, Outcome, Route, Source,
};
use picket_onchain::exposure::{Burden, Exposure, Lack};

use super::Shard;
use crate::Directory;
use crate::mail::Settle;

const WAIT_FOR_ROOM: Duration = Duration::from_secs(10);
/// A backlog lengthens that wait by so much at most.
const LONGEST_BACKLOG: Duration = Duration::from_secs(30);
/// For how long a forward that failed for want of funds is reported.
const REPORTED_FOR: Duration = Duration::from_secs(600);

/// What the wallet must be ready to pay for, over all shards.
#[derive(Debug, Default)]
pub(crate) struct Burdens {
    by_channel: HashMap<(ChannelKey, Direction), Burden>,
    totals: [Burden; 2],
}

impl Burdens {
    fn without(&self, key: ChannelKey, direction: Direction) -> Burden {
        let own = self.by_channel.get(&(key, direction)).copied().unwrap_or_default();
        let total = self.totals[direction as usize];
        Burden { value: total.value - own.value, fees: total.fees - own.fees }
    }

    fn set(&mut self, key: ChannelKey, direction: Direction, own: Burden) {
        let other = self.without(key, direction);
        self.totals[direction as usize] =
            Burden { value: other.value + own.value, fees: other.fees + own.fees };
        if own == Burden::default() {
            self.by_channel.remove(&(key, direction));
        } else {
            self.by_channel.insert((key, direction), own);
        }
    }
}

#[derive(Default)]
pub(super) struct Exposures {
    /// The channels whose HTLCs have changed since they were last weighed.
    pub(super) changed: BTreeSet<ChannelKey>,
    /// Incoming HTLCs that have not been routed, in order of id, each with the time at which it came.
    unrouted: BTreeMap<ChannelKey, VecDeque<(Duration, HtlcId)>>,
    /// Since when forwards have been waiting for room on each outgoing channel.
    full_since: HashMap<ChannelKey, Duration>,
    /// The forwards that have failed for want of funds, and when the last did.
    unfunded: (usize, Duration),
}

/// What to do with an HTLC.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Admission {
    Go,
    Wait,
    Fail,
}

/// Admits HTLCs to one direction of one channel.
pub(super) struct Gauge {
    key: ChannelKey,
    direction: Direction,
    exposure: Exposure,
    directory: Arc<Directory>,
    now: Duration,
    /// An HTLC's wait is counted from this at the earliest.
    full_since: Duration,
    caught_up_at: Duration,
    has_waiting: bool,
    unfunded: usize,
}

impl Gauge {
    /// Judges an HTLC that came at `since`. If it then goes on, [`add`](Self::add) it.
    pub(super) fn admit(&mut self, amount: Msat, since: Duration) -> Admission {
        let other = self.directory.burdens.lock().without(self.key, self.direction);
        let Err(lack) = self.exposure.check(amount.floor(), other) else { return Admission::Go };
        let may_clear = [other, self.exposure.burden()] != [Burden::default(); 2];
        if may_clear
            && self.now
                < since.max(self.full_since).max(self.caught_up_at.min(since + LONGEST_BACKLOG))
                    + WAIT_FOR_ROOM
        {
            self.has_waiting = true;
            return Admission::Wait;
        }
        self.unfunded += usize::from(lack == Lack::Funds);
        Admission::Fail
    }

    pub(super) fn add(&mut self, amount: Msat) {
        self.exposure.add(amount.floor());
        self.publish();
    }

    fn publish(&self) {
        self.directory.burdens.lock().set(self.key, self.direction, self.exposure.burden());
    }
}

impl Shard {
    /// How many forwards have lately failed because the wallet could not have enforced them.
    pub fn unfunded_forwards(&self) -> usize {
        let (count, last) = self.exposures.unfunded;
        if self.now.online < last + REPORTED_FOR { count } else { 0 }
    }

    /// Routes a locked-in HTLC, in this turn if its channel has room.
    pub(super) fn route_when_safe(&mut self, key: ChannelKey, id: HtlcId) {
        self.exposures.unrouted.entry(key).or_default().push_back((self.now.online, id));
        self.exposures.changed.insert(key);
    }

    /// Time passes, and other channels and the wallet change.
    pub(super) fn retry_unrouted(&mut self) {
        let Exposures { changed, unrouted, full_since, .. } = &mut self.exposures;
        changed.extend(unrouted.keys());
        full_since.retain(|key, _| self.queues.contains_key(key));
    }

    /// Brings the node's burden up to date, and routes the HTLCs that now have room.
    pub(super) fn weigh_channels(&mut self) {
        while let Some(key) = self.exposures.changed.pop_first() {
            self.gauge(key, Direction::Outgoing).publish();
            let mut gauge = self.gauge(key, Direction::Incoming);
            gauge.publish();
            let mut unrouted = self.exposures.unrouted.remove(&key).unwrap_or_default();
            unrouted.retain(|&(since, id)| self.try_to_route(&mut gauge, since, id));
            if !unrouted.is_empty() {
                self.exposures.unrouted.insert(key, unrouted);
            }
            self.put_down(gauge);
        }
    }

    /// Returns whether the HTLC still waits.
    fn try_to_route(&mut self, gauge: &mut Gauge, since: Duration, id: HtlcId) -> bool {
        let htlc = self.channel(gauge.key).and_then(|channel| channel.incoming_htlc(id));
        let Some(htlc) = htlc.filter(|htlc| !htlc.is_settled()) else { return false };
        let amount = if is_at_stake(htlc) { htlc.amount } else { Msat::ZERO };
        let code = htlc.route().and_then(Route::refusal);
        match gauge.admit(amount, since) {
            Admission::Wait => return true,
            Admission::Go => {
                gauge.add(amount);
                self.route(gauge.key, id);
            }
            Admission::Fail => {
                let source = Source { channel: gauge.key, htlc: id };
                let outcome =
                    Outcome::Failed(code.unwrap_or(FailureCode::TemporaryChannelFailure).into());
                self.settle(Settle { source, outcome, scid: None, keeper: None });
            }
        }
        false
    }

    /// What the channel holds now, which is nothing if it is gone.
    pub(super) fn gauge(&self, key: ChannelKey, direction: Direction) -> Gauge {
        let (channel, now) = (self.channel(key), self.now.online);
        let terms = channel.map(|channel| (channel.terms().capacity, channel.dust_limit()));
        let (capacity, dust_limit) = terms.unwrap_or_default();
        let mut exposure = Exposure::new(capacity, dust_limit, &self.settings.limits, &self.chain);
        let full_since = match direction {
            Direction::Outgoing => {
                let htlcs = channel.iter().flat_map(|channel| channel.outgoing());
                htlcs.filter(|it| !it.is_resolved()).for_each(|it| exposure.add(it.amount.floor()));
                self.exposures.full_since.get(&key).copied().unwrap_or(now)
            }
            Direction::Incoming => {
                let unrouted = self.exposures.unrouted.get(&key);
                let waits = |id| {
                    unrouted.is_some_and(|all| all.binary_search_by_key(&id, |it| it.1).is_ok())
                };
                let htlcs = channel.iter().flat_map(|channel| channel.incoming());
                let routed = htlcs.filter(|it| is_at_stake(it) && !waits(it.id));
                routed.for_each(|it| exposure.add(it.amount.floor()));
                Duration::ZERO
            }
        };
        let (directory, has_waiting, unfunded) = (self.directory.clone(), false, 0);
        let caught_up_at = self.scheduler.caught_up_at();
        Gauge {
            key,
            direction,
            exposure,
            directory,
            now,
            full_since,
            caught_up_at,
            has_waiting,
            unfunded,
        }
    }

    /// Keeps what a gauge has found.
    pub(super) fn put_down(&mut self, gauge: Gauge) {
        if gauge.direction == Direction::Outgoing && gauge.has_waiting {
            self.exposures.full_since.insert(gauge.key, gauge.full_since);
        }
        if gauge.unfunded > 0 {
            self.exposures.unfunded = (self.unfunded_forwards() + gauge.unfunded, gauge.now);
        }
    }
}

/// Whether the node has paid for the HTLC, or may come to.
fn is_at_stake(htlc: &IncomingHtlc) -> bool {
    let is_wanted = htlc.route().is_some_and(|route| !matches!(route, Route::Reject(_)));
    htlc.is_locked_in() && (is_wanted || htlc.preimage().is_some())
}
