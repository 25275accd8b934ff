//! Whether the active follows the chain. The chain thread cannot be the only judge of that: it may
//! have hung, or believe a source that has lost the network.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_chain::Pulse;
use picket_channel::Height;
use picket_onchain::View;
use picket_succession::timers::PROMISED;

use crate::workers::Workers;

/// A turn of the chain thread that takes longer than this is a long one.
const USUAL_TURN: Duration = Duration::from_secs(1);
/// Sources hear of a block at different moments, so this many behind another's means nothing.
const NEAR_BLOCKS: u32 = 2;
/// The time to reach a height that a standby's source has.
const CATCH_UP_WITHIN: Duration = Duration::from_secs(10);
/// A successor forwards on an inherited grace only once its own sources have had their chance.
const FIRST_READING_WITHIN: Duration = Duration::from_millis(500);
/// How long forwards have been stopped, with no new block, before a standby should try.
const YIELD_AFTER: Duration = Duration::from_secs(5);
/// The same during one long turn, which may be honest work: as long as leaves time to resume within
/// 10 s. If successors only repeat it, the third keeps the lease for long enough to finish.
const YIELD_IN_TURN_AFTER: Duration = Duration::from_secs(8);
const _: () = assert!(YIELD_IN_TURN_AFTER.as_millis() < PROMISED.as_millis());
/// A thread that has not run for this long is worth telling of, though forwards still go on.
const STILL_AFTER: Duration = Duration::from_secs(2);
/// No call to a source takes this long, so the thread is at no work.
const HUNG_AFTER: Duration = Duration::from_secs(10);
const _: () = assert!(HUNG_AFTER.as_millis() > picket_chain::CALL_TIMEOUT.as_millis());

/// Stands between the chain thread and the shards, and may overrule its word on freshness.
pub struct Screen {
    workers: Workers,
    shown: Mutex<(Option<View>, Option<bool>)>,
}

impl Screen {
    pub fn new(workers: Workers) -> Self {
        Self { workers, shown: Mutex::default() }
    }

    pub fn show(&self, view: View) {
        let mut shown = self.shown.lock();
        shown.0 = Some(view);
        self.tell_shards(&shown);
    }

    pub fn overrule(&self, is_fresh: Option<bool>) {
        let mut shown = self.shown.lock();
        if std::mem::replace(&mut shown.1, is_fresh) != is_fresh {
            self.tell_shards(&shown);
        }
    }

    fn tell_shards(&self, (view, overruled): &(Option<View>, Option<bool>)) {
        let Some(view) = view else { return };
        for shard in self.workers.shards() {
            let view = View { is_fresh: overruled.unwrap_or(view.is_fresh), ..view.clone() };
            self.workers.tell(shard, |shard| shard.set_chain(view));
        }
    }
}

/// Until when a view may be relied on, if it has reached this tip. That of a lead is never logged.
#[derive(Clone, Copy, Debug)]
pub struct Grace {
    pub until: Instant,
    pub tip: Height,
}

pub struct Following {
    began: Instant,
    /// The grace that the predecessor had left, until a source answers.
    inherited: Option<Grace>,
    /// A height that a standby's source had, and when, which this host has yet to come near.
    target: Option<(Height, Instant)>,
    /// The tip while forwards are stopped, and for how long it has been that.
    stalled: Option<(Option<Height>, Duration)>,
    /// When the latest verdict was given, and how long after the one before.
    judged: Instant,
    step: Duration,
    /// For how long the chain thread has not run at all.
    pub stillness: Duration,
}

#[derive(Debug)]
pub struct ChainVerdict {
    /// What the shards should believe in place of the chain thread's word.
    pub overruled: Option<bool>,
    pub grace: Option<Grace>,
    pub trouble: Option<String>,
    pub should_yield: bool,
}

impl Following {
    pub fn new(began: Instant, inherited: Option<Grace>) -> Self {
        Self {
            began,
            inherited,
            target: None,
            stalled: None,
            judged: began,
            step: Duration::ZERO,
            stillness: Duration::ZERO,
        }
    }

    /// Whether no standby's source was ahead at the latest verdict.
    pub fn is_level(&self) -> bool {
        self.target.is_none()
    }

    /// A parked instance may not ask its sources, so the time up to the latest verdict does not count.
    pub fn excuse(&mut self) {
        self.stalled.iter_mut().for_each(|(_, waited)| *waited = waited.saturating_sub(self.step));
    }

    /// `elsewhere` is the best height of the standbys' sources.
    pub fn judge(
        &mut self,
        now: Instant,
        pulse: &Pulse,
        elsewhere: Option<Height>,
    ) -> ChainVerdict {
        let tip = pulse.tip.unwrap_or(Height(0));
        let is_ahead = |height: &Height| *height > tip.plus(NEAR_BLOCKS);
        let unmet = self.target.filter(|(height, _)| is_ahead(height));
        self.target = elsewhere.filter(is_ahead).map(|height| unmet.unwrap_or((height, now)));
        let is_outpaced = self.target.is_some_and(|(_, since)| now - since >= CATCH_UP_WITHIN);

        self.inherited = self.inherited.filter(|it| now < it.until && !pulse.has_source);
        let inherited = self.inherited.filter(|it| it.tip <= tip).map(|it| it.until);
        let fresh_until = pulse.fresh_until.or(inherited).filter(|_| !is_outpaced);
        let left = fresh_until.and_then(|until| until.checked_duration_since(now));
        let turn = now.saturating_duration_since(pulse.at);
        let is_in_long_turn = turn > USUAL_TURN;
        let has_tried = pulse.obstacle.is_some() || now - self.began >= FIRST_READING_WITHIN;
        let overruled = match left {
            None if is_outpaced || is_in_long_turn && pulse.fresh_until.is_some() => Some(false),
            Some(_) if inherited.is_some() && has_tried => Some(true),
            _ => None,
        };

        let same_tip = self.stalled.filter(|(stalled_at, _)| *stalled_at == pulse.tip);
        self.step = now - std::mem::replace(&mut self.judged, now);
        let waited = same_tip.map_or(Duration::ZERO, |(_, waited)| waited + self.step);
        self.stalled = left.is_none().then_some((pulse.tip, waited));
        let is_at_work = is_in_long_turn && self.stillness < HUNG_AFTER;
        let patience = if is_at_work { YIELD_IN_TURN_AFTER } else { YIELD_AFTER };
        let should_yield = self.stalled.is_some_and(|(_, waited)| waited >= patience);

        let cause = match (&pulse.obstacle, elsewhere) {
            (Some(obstacle), _) => Some(obstacle.clone()),
            _ if !pulse.has_source && !is_in_long_turn => Some("no chain source answers".into()),
            _ if left.is_some() && !(is_in_long_turn && self.stillness >= STILL_AFTER) => None,
            _ if is_in_long_turn => {
                Some(format!("the chain thread has finished nothing for {} s", turn.as_secs()))
            }
            (_, Some(height)) if is_outpaced => {
                Some(format!("it is at block {tip}, and a standby's chain source at {height}"))
            }
            _ => Some(format!("it is at block {tip}, and catching up")),
        };
        let effect =
            left.map_or("have stopped".into(), |left| format!("stop in {} s", left.as_secs()));
        let trouble = cause.map(|cause| {
            format!("it is not following the chain, so new forwards {effect}: {cause}")
        });
        let grace = fresh_until.map(|until| Grace { until, tip });
        ChainVerdict { overruled, grace, trouble, should_yield }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    struct Clock(Instant);

    impl Clock {
        fn at(&self, seconds: u64) -> Instant {
            self.0 + Duration::from_secs(seconds)
        }

        fn healthy(&self, seconds: u64, tip: u32) -> Pulse {
            let (at, fresh_until) = (self.at(seconds), Some(self.at(seconds + 10)));
            Pulse { at, tip: Some(Height(tip)), fresh_until, has_source: true, obstacle: None }
        }
    }

    #[test]
    fn a_long_turn_stops_forwards_at_the_end_of_its_grace_and_yields_later() {
        let clock = Clock(Instant::now());
        let mut following = Following::new(clock.at(0), None);
        let verdicts = [9, 11, 18, 19].map(|second| {
            let verdict = following.judge(clock.at(second), &clock.healthy(0, 100), None);
            (verdict.overruled, verdict.trouble.is_some(), verdict.should_yield)
        });
        let stopped = |yields| (Some(false), true, yields);
        assert_eq!(verdicts, [(None, false, false), stopped(false), stopped(false), stopped(true)]);
    }

    #[test]
    fn a_thread_that_does_not_run_is_told_of_at_once_and_stops_forwards_for_only_5_s() {
        let clock = Clock(Instant::now());
        let mut following = Following::new(clock.at(0), None);
        let verdicts = [1, 2, 11, 15, 16].map(|second| {
            following.stillness = Duration::from_secs(second);
            let verdict = following.judge(clock.at(second), &clock.healthy(0, 100), None);
            (verdict.trouble.is_some(), verdict.should_yield)
        });
        assert_eq!(
            verdicts,
            [(false, false), (true, false), (true, false), (true, false), (true, true)]
        );
    }

    #[test]
    fn parking_pauses_the_wait_for_the_chain_and_does_not_restart_it() {
        let clock = Clock(Instant::now());
        let mut following = Following::new(clock.at(0), None);
        let yields_at = (0..60).find(|&second| {
            let pulse = Pulse { fresh_until: None, ..clock.healthy(second, 100) };
            let verdict = following.judge(clock.at(second), &pulse, None);
            let is_parked = second < 20 || second % 3 == 0;
            is_parked.then(|| following.excuse()).is_none() && verdict.should_yield
        });
        assert_eq!(yields_at, Some(26));
    }

    #[test]
    fn a_standby_that_is_always_a_little_ahead_is_no_sign_of_a_stall() {
        let clock = Clock(Instant::now());
        let mut following = Following::new(clock.at(0), None);
        for second in 0..60 {
            let tip = 100 + 5 * second as u32;
            let pulse = clock.healthy(second, tip);
            let verdict = following.judge(clock.at(second), &pulse, Some(Height(tip + 9)));
            assert!(verdict.overruled.is_none() && verdict.trouble.is_none(), "{verdict:?}");
        }
    }

    #[test]
    fn an_inherited_grace_ends_on_time_or_when_a_source_answers() {
        let clock = Clock(Instant::now());
        let overruled = |second, has_source| {
            let pulse = Pulse { fresh_until: None, has_source, ..clock.healthy(second, 100) };
            let grace = Grace { until: clock.at(6), tip: Height(100) };
            Following::new(clock.at(0), Some(grace)).judge(clock.at(second), &pulse, None).overruled
        };
        assert_eq!([0, 1, 5, 7].map(|s| overruled(s, false)), [None, Some(true), Some(true), None]);
        assert_eq!(overruled(1, true), None);
    }

    #[test]
    fn a_successor_that_lacks_the_height_which_earned_a_grace_neither_uses_nor_hands_on_that() {
        let clock = Clock(Instant::now());
        let pulse = Pulse { fresh_until: None, has_source: false, ..clock.healthy(1, 100) };
        let grace = Grace { until: clock.at(6), tip: Height(250) };
        let verdict = Following::new(clock.at(0), Some(grace)).judge(clock.at(1), &pulse, None);
        assert!(verdict.overruled.is_none() && verdict.grace.is_none(), "{verdict:?}");
    }
}
