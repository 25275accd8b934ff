//! When payments are due: Poisson arrivals with ramps, and bursts on top.

use rand::Rng;
use rand_distr::Exp1;

use super::seed::Purpose;
use crate::Seconds;
use crate::workload::{Burst, Phase, Workload};

/// One scheduled attempt.
#[derive(Clone, Copy, Debug)]
pub struct Arrival {
    pub at: Seconds,
    /// Index into the workload's phases.
    pub phase: usize,
}

/// Every attempt of the run, in order. The load is open-loop, so all are known in advance.
pub fn schedule(workload: &Workload) -> Vec<Arrival> {
    let mut arrivals = Vec::new();
    let mut start = 0.0;
    for (index, phase) in workload.phases.iter().enumerate() {
        let mut times = poisson(phase, start, &mut workload.seed.rng(Purpose::Arrivals, index));
        times.extend(phase.burst.iter().flat_map(|burst| bursts(burst, start, phase.until_s)));
        let in_load = times.into_iter().filter(|at| *at < workload.duration_s);
        arrivals.extend(in_load.map(|at| Arrival { at, phase: index }));
        start = phase.until_s;
    }
    arrivals.sort_by(|a, b| a.at.total_cmp(&b.at));
    arrivals
}

/// Draws at the phase's highest rate, and thins the draws to the rate of the moment.
fn poisson(phase: &Phase, start: Seconds, rng: &mut impl Rng) -> Vec<Seconds> {
    let (first, last) = (phase.rate_per_s, phase.ramp_to_per_s.unwrap_or(phase.rate_per_s));
    let highest = first.max(last);
    let mut times = Vec::new();
    let mut at = start;
    loop {
        at += rng.sample::<f64, _>(Exp1) / highest;
        if at >= phase.until_s {
            return times;
        }
        let rate = first + (last - first) * (at - start) / (phase.until_s - start);
        if rng.random::<f64>() * highest < rate {
            times.push(at);
        }
    }
}

fn bursts(burst: &Burst, start: Seconds, end: Seconds) -> impl Iterator<Item = Seconds> {
    let step = burst.spread_ms / 1e3 / burst.size as f64;
    let period = burst.every_s.unwrap_or(end);
    let starts = (0..).map(move |n| start + f64::from(n) * period).take_while(move |at| *at < end);
    starts.flat_map(move |at| (0..burst.size).map(move |n| at + n as f64 * step))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::example;

    fn count(phases: &str, from: f64, until: f64) -> usize {
        let arrivals = schedule(&example(&format!("duration_s = 10\nphases = [{phases}]")));
        arrivals.iter().filter(|a| (from..until).contains(&a.at)).count()
    }

    #[test]
    fn a_ramp_moves_the_rate_linearly() {
        let ramp = "{ until_s = 10, rate_per_s = 0, ramp_to_per_s = 4000 }";
        assert!((4_700..5_300).contains(&count(ramp, 0.0, 5.0)));
        assert!((14_500..15_500).contains(&count(ramp, 5.0, 10.0)));
    }

    #[test]
    fn bursts_start_with_their_phase_and_repeat_within_it() {
        let phases = "{ until_s = 1, rate_per_s = 0 },
            { until_s = 7, rate_per_s = 0, burst = { size = 100, spread_ms = 500, every_s = 3 } },
            { until_s = 10, rate_per_s = 0 }";
        assert_eq!(count(phases, 1.0, 1.25), 50);
        assert_eq!(count(phases, 4.0, 4.5), 100);
        assert_eq!(count(phases, 0.0, 10.0), 200);
    }
}
