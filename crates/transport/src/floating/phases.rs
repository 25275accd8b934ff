//! Where a takeover's time went. Once every inherited session is decided, each phase gets a line in the log.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// What an inherited session has come to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    /// It has a socket.
    Restored,
    /// Its peer can be reached, and has been sent a segment.
    Probed,
    /// The answer has come, so output may leave.
    Heard,
    /// It goes on. Either this or the next comes last.
    Resumed,
    Reset,
}

pub(super) struct Phases {
    began: Instant,
    inherited: usize,
    /// When each session came to each, in order.
    times: Mutex<BTreeMap<Phase, Vec<Duration>>>,
}

impl Phases {
    pub fn begin(inherited: usize) -> Self {
        Self { began: Instant::now(), inherited, times: Mutex::default() }
    }

    /// So many `sessions` have come to `phase`.
    pub fn note(&self, phase: Phase, sessions: usize) {
        let Some(all) = self.add(phase, sessions) else { return };
        for (phase, times) in all.into_iter().filter(|(_, times)| !times.is_empty()) {
            let connections = times.len();
            let [p50_ms, p90_ms, last_ms] = [50, 90, 100]
                .map(|percent| times[(connections * percent).div_ceil(100) - 1].as_millis() as u64);
            let phase = format!("session {phase:?}").to_lowercase();
            let now_ms = self.began.elapsed().as_millis() as u64;
            tracing::info!(
                phase,
                connections,
                p50_ms,
                p90_ms,
                last_ms,
                now_ms,
                "a phase of the takeover"
            );
        }
    }

    /// Returns all times once, when the last session is decided.
    fn add(&self, phase: Phase, sessions: usize) -> Option<BTreeMap<Phase, Vec<Duration>>> {
        let mut times = self.times.lock();
        times.entry(phase).or_default().extend(std::iter::repeat_n(self.began.elapsed(), sessions));
        let decided: usize = times.range(Phase::Resumed..).map(|(_, times)| times.len()).sum();
        (decided == self.inherited).then(|| std::mem::take(&mut *times))
    }
}

#[cfg(test)]
mod tests {
    use super::Phase::*;
    use super::*;

    #[test]
    fn the_times_are_given_once_when_the_last_session_is_decided() {
        let phases = Phases::begin(3);
        for (phase, sessions) in [(Restored, 2), (Reset, 1), (Heard, 2), (Resumed, 1)] {
            assert_eq!(phases.add(phase, sessions), None);
        }
        let all = phases.add(Resumed, 1).unwrap().into_iter().map(|(phase, it)| (phase, it.len()));
        assert_eq!(Vec::from_iter(all), [(Restored, 2), (Heard, 2), (Resumed, 2), (Reset, 1)]);
        assert_eq!(phases.add(Reset, 0), None);
    }
}
