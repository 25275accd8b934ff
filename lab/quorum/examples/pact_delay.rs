//! Measures how long the store is offline with a majority up, for each delay of the pact.
//!
//! Usage: `pact_delay HOURS MEAN_GAP_S LONGEST_FAULT_S KINDS`. Every delay meets the same faults,
//! drawn from the first KINDS of power loss, reboot, crash, partition and freeze.

use std::time::Duration;

use picket_kv::MemberId;
use picket_quorum::{Disk, Quorum, Stop, ms};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const STEP: Duration = ms(250);

/// The seconds of one hour in which two hosts were up and nothing committed.
fn offline_s(seed: u64, delay: Duration, mean_gap_s: f64, longest_s: f64, kinds: u8) -> f64 {
    let mut quorum = Quorum::new(seed, |settings, _| settings.pact_after = delay);
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let (mut down_until, mut offline) = ([Duration::ZERO; 3], Duration::ZERO);
    while quorum.now() < ms(3_600_000) {
        let (now, commits) = (quorum.now(), quorum.commits());
        if rng.random_bool(STEP.as_secs_f64() / mean_gap_s) {
            let (id, kind) = (MemberId::ALL[rng.random_range(0..3)], rng.random_range(0..kinds));
            let length = Duration::from_secs_f64(longest_s.powf(rng.random()));
            if down_until[id.index()] <= now {
                down_until[id.index()] = now + length;
                match kind {
                    0 => quorum.stop(id, Stop::PowerLoss, Disk::Sound, length),
                    1 => quorum.stop(id, Stop::Reboot, Disk::Sound, length),
                    2 => quorum.stop(id, Stop::Crash, Disk::Sound, length),
                    3 => quorum.cut_off(id, length),
                    _ => quorum.freeze(id, length),
                }
            }
        }
        let up: Vec<_> =
            MemberId::ALL.into_iter().filter(|id| down_until[id.index()] <= now).collect();
        up.iter().for_each(|id| _ = quorum.add_load(*id));
        quorum.run_until(now + STEP).expect("no promise is broken");
        quorum.news.clear();
        if up.len() >= 2 && quorum.commits() == commits {
            offline += STEP;
        }
    }
    offline.as_secs_f64()
}

fn main() {
    let numbers: Vec<f64> = std::env::args().skip(1).flat_map(|text| text.parse()).collect();
    let [hours, mean_gap_s, longest_s, kinds] = numbers[..] else {
        panic!("usage: pact_delay HOURS MEAN_GAP_S LONGEST_FAULT_S KINDS");
    };
    std::thread::scope(|scope| {
        for delay_s in [2, 10, 20, 30, 50, 100_000] {
            scope.spawn(move || {
                let hour =
                    |seed| offline_s(seed, ms(delay_s * 1_000), mean_gap_s, longest_s, kinds as u8);
                let mean = (0..hours as u64).map(hour).sum::<f64>() / hours;
                println!("{delay_s:>6} s: {mean:.1} s offline an hour");
            });
        }
    });
}
