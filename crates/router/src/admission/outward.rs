//! The second step: a forward waits until its outgoing channel can sign and has room, and is offered.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bitcoin::Amount;
use picket_channel::{Channel, ChannelKey, Direction, Env, FailureCode, Height, Refusal};
use picket_history::Reason;
use picket_onchain::exposure::Burden;

use super::gauge::Gauge;
use super::shares::Shares;
use super::verdict::Verdict;
use super::{Admission, Cause, Context, Grounds, Limit, checks, longest_wait};
use crate::Bounds;
use crate::mail::Forward;

/// Twice what a channel can have pending. Only a backlog makes more worth keeping.
pub(super) const MAX_WAITING: usize = 2 * 483;

/// A peer that has been away for long gets just the time to finish a handshake that it has begun.
const WAIT_FOR_ABSENT_PEER: Duration = Duration::from_secs(3);

pub(super) struct Waiting {
    pub forward: Forward,
    pub since: Duration,
    /// What held it up at its last try.
    pub limit: Option<Limit>,
    /// The number of the channel's next HTLC when it was first held up.
    passed_from: Option<u64>,
}

impl Waiting {
    pub fn new(forward: Forward, since: Duration) -> Self {
        Self { forward, since, limit: None, passed_from: None }
    }

    /// Takes it out of this line. Its time here counts in any other.
    pub fn leave(self, now: Duration) -> Forward {
        Forward { waited: self.forward.waited + (now - self.since), ..self.forward }
    }
}

/// A forward that is to be failed.
pub(crate) type Refused = (Forward, Grounds);

/// One try of a channel's line, ahead of one signature.
pub(crate) struct Round {
    key: ChannelKey,
    line: VecDeque<Waiting>,
    gauge: Gauge,
    shares: Shares,
    bounds: Bounds,
    max_expiry: u16,
    /// Whether the peer offers route blinding.
    takes_path_keys: bool,
    outcome: Offers,
}

/// What a round has decided.
#[derive(Default)]
pub(crate) struct Offers {
    /// The incoming expiry of each forward that was offered, in order.
    pub source_expiries: Vec<Height>,
    /// The time that those spent in the line.
    pub waited: Duration,
    pub refused: Vec<Refused>,
}

impl Admission {
    /// The channels for which forwards wait.
    pub fn wanted(&self) -> impl Iterator<Item = ChannelKey> {
        self.outward.keys().copied()
    }

    /// How many forwards wait for the channel.
    pub fn waiting(&self, key: ChannelKey) -> usize {
        self.outward.get(&key).map_or(0, VecDeque::len)
    }

    /// Whether one of them is the node's own payment.
    pub fn has_own(&self, key: ChannelKey) -> bool {
        self.outward.get(&key).into_iter().flatten().any(|it| it.forward.htlc.source.is_own())
    }

    /// Puts a forward in the channel's line, or gives it back.
    pub fn enqueue(&mut self, context: &Context, forward: Forward) -> Option<Refused> {
        if let Err(grounds) = self.check_new(context, &forward) {
            if self.waiting(context.key) == 0 {
                self.count_line(context.key, None);
            }
            return Some((forward, grounds));
        }
        let waiting = Waiting::new(forward, context.now.online);
        self.outward.entry(context.key).or_default().push_back(waiting);
        None
    }

    /// Whether the channel is in use, and the forward meets its policy.
    pub fn meets_terms(context: &Context, forward: &Forward) -> bool {
        checks::usable(context).and_then(|link| checks::policy(context, link, forward)).is_ok()
    }

    fn check_new(&self, context: &Context, forward: &Forward) -> Result<(), Grounds> {
        let link = checks::usable(context)?;
        checks::policy(context, link, forward)?;
        if self.storage.is_nearly_full() {
            Err(Grounds::temporarily(Limit::Storage))
        } else if self.is_line_full(context, &link.channel, forward) {
            Err(Grounds::temporarily(Limit::Line))
        } else {
            Ok(())
        }
    }

    /// Dust may wait for room that others do not need, so it takes none of their places.
    fn is_line_full(&self, context: &Context, channel: &Channel, forward: &Forward) -> bool {
        let is_large = |it: &Forward| it.htlc.amount.floor() >= channel.dust_limit();
        self.outward.get(&context.key).is_some_and(|line| {
            let mut large = line.iter().filter(|it| is_large(&it.forward));
            line.len() >= MAX_WAITING
                && !self.wait(context, Direction::Outgoing).follows_outage()
                && (!is_large(forward) || large.nth(MAX_WAITING - 1).is_some())
        })
    }

    /// Takes out the channel's line, if it has one. [`end_round`](Self::end_round) must follow.
    pub fn begin_round(&mut self, context: &Context) -> Option<Round> {
        if context.is_unfunded {
            return None;
        }
        let (key, max_expiry) = (context.key, context.settings.max_expiry);
        let (channel, line) = (context.channel()?, self.outward.remove(&key)?);
        let mut gauge = self.gauge(context, Direction::Outgoing);
        gauge.wait.begin(line.front()?.since);
        let shares = self.shares(context, channel, &gauge);
        let takes_path_keys = context.features.is_some_and(|it| it.supports_route_blinding());
        Some(Round {
            key,
            line,
            gauge,
            shares,
            bounds: context.link?.bounds,
            max_expiry,
            takes_path_keys,
            outcome: Offers::default(),
        })
    }

    pub(super) fn shares(&self, context: &Context, channel: &Channel, gauge: &Gauge) -> Shares {
        let rules = context.settings.peer_rules.clone();
        Shares::new(channel, &gauge.exposure.bands, self.directory.clone(), rules)
    }

    pub fn end_round(&mut self, round: Round) -> Offers {
        let moved_at = (!round.outcome.source_expiries.is_empty()).then_some(round.gauge.now);
        self.put_down(round.gauge);
        self.outward.extend((!round.line.is_empty()).then_some((round.key, round.line)));
        self.count_line(round.key, moved_at);
        round.outcome
    }

    /// Tells all shards how much incoming cover the channel's line holds.
    pub(super) fn count_line(&self, key: ChannelKey, moved_at: Option<Duration>) {
        let mut by_source = BTreeMap::<_, Vec<_>>::new();
        let htlcs = self.outward.get(&key).into_iter().flatten().map(|it| &it.forward.htlc);
        for htlc in htlcs.filter(|it| !it.source.is_own()) {
            by_source.entry(htlc.source.channel).or_default().push(htlc.source_amount.floor());
        }
        let mut burdens = self.directory.burdens.lock();
        let rates = burdens.lane(Direction::Incoming).rates;
        let each = by_source.values().map(|amounts| Burden::of(amounts, Amount::ZERO, &rates));
        burdens.tolls.set(key, each.fold(Burden::default(), |sum, it| sum + it), moved_at);
    }

    /// Takes the forwards that have run out of time or of hope out of the channel's line.
    pub fn give_up(&mut self, context: &Context, is_peer_absent: bool) -> Vec<Refused> {
        let Context { key, settings, chain, now, .. } = *context;
        let (patience, code) = match is_peer_absent {
            true => (WAIT_FOR_ABSENT_PEER, FailureCode::ChannelDisabled),
            false => (settings.reconnect_wait, FailureCode::TemporaryChannelFailure),
        };
        let check = |it: &Waiting| {
            let (link, here) = (checks::usable(context)?, now.online - it.since);
            checks::bounds(link.bounds, &it.forward)?;
            let is_away_too_long = here >= patience && (is_peer_absent || !link.channel.is_live());
            if is_away_too_long || here + it.forward.waited >= longest_wait(settings.reconnect_wait)
            {
                let cause = match link.channel.is_live() {
                    true => it.limit.map_or(Reason::Overload.into(), Cause::from),
                    false => Reason::PeerOffline.into(),
                };
                return Err(Grounds(code, cause));
            }
            // A stale tip makes every expiry look further off than it is.
            let max_blocks = if chain.is_fresh { settings.max_expiry } else { u16::MAX };
            checks::expiry(chain.height, max_blocks, &it.forward)
        };
        let mut refused = Vec::new();
        for waiting in self.outward.remove(&key).unwrap_or_default() {
            match check(&waiting) {
                Ok(()) => self.outward.entry(key).or_default().push_back(waiting),
                Err(grounds) => refused.push((waiting.leave(now.online), grounds)),
            }
        }
        if !self.outward.contains_key(&key) {
            self.directory.burdens.lock().lane(Direction::Outgoing).line_up(key, None);
        }
        refused
    }
}

impl Round {
    /// Offers all that may go, the oldest first. One that must wait holds up those behind it only if
    /// they lack the same.
    pub fn offer(&mut self, channel: &mut Channel, env: &Env) {
        let mut untried = std::mem::take(&mut self.line);
        while let Some(mut it) = untried.pop_front() {
            match self.try_offer(channel, env, &it) {
                Verdict::Go => {
                    self.outcome.source_expiries.push(it.forward.source_expiry);
                    self.outcome.waited += self.gauge.now - it.since;
                    self.gauge.note_passed(it.limit, it.since);
                }
                Verdict::Fail(grounds) => {
                    self.outcome.refused.push((it.leave(self.gauge.now), grounds))
                }
                Verdict::Wait(limit) => {
                    if matches!(limit, Limit::OutgoingDust | Limit::PeerShare) {
                        self.keep_room(channel, &mut it);
                    }
                    let held_up = |it| Waiting { limit: Some(limit), ..it };
                    self.line.push_back(held_up(it));
                    if matches!(limit, Limit::Slots | Limit::NewOutputs) {
                        self.line.extend(untried.drain(..).map(held_up));
                    }
                }
            }
        }
    }

    fn keep_room(&mut self, channel: &Channel, it: &mut Waiting) {
        let next = channel.counters().outgoing_htlcs + self.outcome.source_expiries.len() as u64;
        let (first, htlc) = (*it.passed_from.get_or_insert(next), &it.forward.htlc);
        let passed = channel.outgoing().filter(|it| it.id.0 >= first && !it.is_resolved());
        if self.gauge.may_keep_room(htlc.amount)
            && self.gauge.keep_room(htlc.amount, passed.map(|it| it.amount))
        {
            self.shares.take(htlc.source.channel, htlc.amount);
        }
    }

    fn try_offer(&mut self, channel: &mut Channel, env: &Env, it: &Waiting) -> Verdict {
        let (htlc, gauge) = (&it.forward.htlc, &mut self.gauge);
        if channel.is_batch_full(htlc.amount) {
            return Verdict::Wait(Limit::NewOutputs);
        }
        // On a closed channel its source may have no output, so what we paid could not be collected.
        if !gauge.directory.is_open(htlc.source.channel) {
            return Verdict::Fail(FailureCode::PermanentChannelFailure.into());
        }
        // A path key is an even field. Such a peer would hang up on it, and on every retransmission.
        if htlc.extras.has_path_key() && !self.takes_path_keys {
            return Verdict::Fail(FailureCode::InvalidOnionPayload.into());
        }
        let is_timely = checks::expiry(env.height, self.max_expiry, &it.forward);
        if let Err(grounds) = checks::bounds(self.bounds, &it.forward).and(is_timely) {
            return Verdict::Fail(grounds);
        }
        // A full channel is the truer cause, and a larger share would not help there.
        if gauge.exposure.bands.check(htlc.amount).is_ok()
            && !self.shares.allow(htlc.source.channel, htlc.amount)
        {
            let waits = match self.shares.has_slot(htlc.source.channel) {
                true => gauge.wait.for_room(it.since, Duration::ZERO),
                false => gauge.wait.for_slot(),
            };
            return Verdict::past(Limit::PeerShare, waits);
        }
        let percent = self.shares.of_loans(htlc.source.channel, htlc.amount);
        if let held_up @ (Verdict::Wait(_) | Verdict::Fail(_)) =
            gauge.admit(htlc.amount, percent, it.since)
        {
            return held_up;
        }
        let Err(refusal) = channel.offer(env, htlc.clone()) else {
            gauge.add(htlc.amount, it.since);
            gauge.wait.took_slot();
            self.shares.take(htlc.source.channel, htlc.amount);
            return Verdict::Go;
        };
        // Only the end of a pending HTLC can make room.
        let has_ours = channel.outgoing().len() + self.outcome.source_expiries.len() > 0;
        let wait = &mut gauge.wait;
        match refusal {
            Refusal::NoSlot => Verdict::past(Limit::Slots, has_ours && wait.for_slot()),
            Refusal::InFlight => Verdict::past(Limit::InFlight, has_ours && wait.for_slot()),
            // A pause for a fee rate ends, however long ago the channel last took an HTLC.
            Refusal::DustExposure => Verdict::past(
                Limit::DustAndFee,
                (has_ours || channel.incoming().len() > 0)
                    && (wait.for_slot() || wait.for_room(it.since, Duration::ZERO)),
            ),
            Refusal::Balance => Verdict::past(Limit::Balance, false),
            Refusal::Busy => Verdict::Fail(Grounds::temporarily(Reason::PeerOffline)),
            Refusal::Closing | Refusal::BelowMinimum => {
                Verdict::Fail(refusal.code(htlc.amount).into())
            }
        }
    }
}
