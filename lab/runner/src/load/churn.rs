//! When a churning peer is offline.

use rand::Rng;

use crate::Seconds;
use crate::workload::Churn;

/// A time that a peer spends offline. One that starts below zero began before the load.
/// One that the load's end finds running is endless: only a pending payment brings the peer back.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Absence {
    pub from: Seconds,
    pub until: Seconds,
    /// The peer leaves without closing its connection.
    pub silent: bool,
}

/// Enough cycles that a moment drawn evenly from them is in the steady state, where long
/// spells are met more often than short ones.
const WARM_UP_CYCLES: usize = 256;

/// The shortest cycle, so that distributions of zero still move time on.
const SHORTEST_CYCLE: Seconds = 0.01;

/// One peer's absences during a load of `duration`, when churn stops.
pub fn absences(churn: &Churn, duration: Seconds, rng: &mut impl Rng) -> Vec<Absence> {
    let phase: f64 = rng.random();
    let mut clock = 0.0;
    let mut cycles = std::iter::repeat_with(|| {
        let from = clock + churn.up_s.draw(rng).max(SHORTEST_CYCLE);
        clock = from + churn.down_s.draw(rng);
        Absence { from, until: clock, silent: rng.random_bool(churn.silent_share) }
    });
    let warm_up: Vec<Absence> = cycles.by_ref().take(WARM_UP_CYCLES).collect();
    let zero = phase * warm_up[WARM_UP_CYCLES - 1].until;
    warm_up
        .into_iter()
        .chain(cycles)
        .map(|a| Absence { from: a.from - zero, until: a.until - zero, ..a })
        .take_while(|absence| absence.from < duration)
        .filter(|absence| absence.until > absence.from.max(0.0))
        .map(|a| Absence { until: if a.until < duration { a.until } else { f64::INFINITY }, ..a })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::seed::{Purpose, Seed};

    #[test]
    fn churn_starts_in_the_steady_state_and_stops_with_the_load() {
        let text = "share = 1\nup_s = { fixed = 30 }\ndown_s = { exp = 10 }\nsilent_share = 0.5";
        let churn: Churn = toml::from_str(text).unwrap();
        let peers: Vec<_> = (0..2_000)
            .map(|peer| absences(&churn, 60.0, &mut Seed(3).rng(Purpose::Churn, peer)))
            .collect();
        for moment in [0.0, 5.0, 59.0] {
            let away = peers.iter().flatten().filter(|a| (a.from..a.until).contains(&moment));
            assert!((430..570).contains(&away.count()), "a quarter is away at {moment}");
        }
        assert!(peers.iter().flatten().all(|away| away.until < 60.0 || away.until.is_infinite()));
    }
}
