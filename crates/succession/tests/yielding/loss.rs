//! Random loss at a floating address.

use std::array::from_fn;
use std::time::Duration;

use picket_succession::{HOSTS, Hearing};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;
use crate::cluster::yields_by_seed;

const PEERS: u8 = 16;

/// Decides whether a packet and its answer both get through.
pub struct Luck(ChaCha8Rng);

impl Luck {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    fn escapes(&mut self, share: f64) -> bool {
        self.0.random_bool((1.0 - share).powi(2))
    }

    pub fn crosses(&mut self, fates: &[Fate; HOSTS], from: usize, to: usize) -> bool {
        self.escapes(fates[from].loss[1].max(fates[to].loss[1]))
    }

    /// Whether the first peer answers a test, and the share of all that do.
    pub fn test(&mut self, fate: Fate) -> (bool, Option<f32>) {
        let [share, _] = fate.loss;
        if share == 0.0 {
            return (fate.does_first_answer, fate.test.peers);
        }
        let answers = (0..PEERS).filter(|_| self.escapes(share)).count();
        (self.escapes(share), Some(answers as f32 / f32::from(PEERS)))
    }

    /// A standby's report must itself get through.
    pub fn hear(&mut self, fates: &[Fate; HOSTS], active: usize) -> [Option<Hearing>; HOSTS] {
        from_fn(|host| {
            let Fate { test, loss: [share, _], is_running, .. } = fates[host];
            let reached = (test.peers.unwrap_or(0.0) * f32::from(PEERS)) as u8;
            let answers = |peer| {
                let count = (0..2).filter(|_| peer < reached && self.escapes(share)).count();
                (([192, 0, 2, peer], 1).into(), vec![Duration::ZERO; count])
            };
            let peers = (0..PEERS).map(answers).collect();
            let hosts = from_fn(|to| {
                let knocks = if fates[to].is_running { Hearing::AT_A_HOST } else { 0 };
                (0..knocks).filter(|_| self.crosses(fates, host, to)).count()
            });
            let is_told = host == active || is_running && self.crosses(fates, active, host);
            is_told.then_some(Hearing { peers, hosts })
        })
    }
}

const fn losing(loss: [f64; 2]) -> Fate {
    Fate { loss, is_cheap: true, ..WELL }
}

#[test]
fn a_lossy_active_is_left_once_and_within_the_promise() {
    for loss in [[0.2, 0.0], [0.0, 0.2], [0.2, 0.2]] {
        let mut times_ms = Vec::from_iter((0..30).map(|seed| {
            let fate = |at: At| losing(if at.host == 0 { loss } else { [0.0; 2] });
            let yields = yields_by_seed(seed, 60, fate);
            assert_eq!(yields.len(), 1, "{loss:?}, seed {seed}");
            yields[0].0
        }));
        times_ms.sort();
        println!("{loss:?}: {times_ms:?}");
        assert!(times_ms[15] <= 3_000 && times_ms[29] < 10_000, "{loss:?}: {times_ms:?}");
    }
}

#[test]
fn neither_shared_nor_slight_loss_nor_a_standbys_moves_the_lease() {
    let fates: [fn(At) -> Fate; 7] = [
        |_| losing([0.2, 0.0]),
        |_| losing([0.0, 0.2]),
        |at| losing([if at.is_active { 0.01 } else { 0.0 }; 2]),
        |at| losing([if at.host == 1 { 0.2 } else { 0.0 }; 2]),
        |at| [losing([0.0; 2]), losing([0.0, 0.2]), GONE][at.host],
        // Peers that shut out whichever host is active answer no knock at all.
        |at| Fate { is_cheap: true, ..reaching(if at.is_active { 0.6 } else { 1.0 }) },
        // A busy host answers late, and loses nothing.
        |_| Fate { is_cheap: true, ..testing(Test { round_trip_ms: Some(250), ..WELL.test }) },
    ];
    for (index, fate) in fates.into_iter().enumerate() {
        for seed in 0..9 {
            assert_eq!(yields_by_seed(seed, 120, fate), [], "case {index}, seed {seed}");
        }
    }
}
