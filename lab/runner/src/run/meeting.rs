//! Has the parts of a run start their load together. They meet at the chain, which all can reach,
//! so they need no connection to each other and no common clock.

use std::collections::BTreeSet;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use picket_simchain::Client;
use serde::{Deserialize, Serialize};

use crate::{Part, Workload};

/// How long a part that is ready waits for the others' set-up.
const PATIENCE: Duration = Duration::from_secs(600);
const POLL_PERIOD: Duration = Duration::from_millis(20);
/// From the last part's arrival until they go on, so that each has heard of it.
const NOTICE: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct Seat {
    part: Part,
    /// A hash of the whole workload.
    workload: u64,
    /// Drawn by each process.
    ticket: u64,
}

/// Waits until every part is ready. Returns when they go on, and a name for their run.
pub fn meet(chain: &Client, part: Part, whole: &Workload) -> Result<(Instant, u64)> {
    let workload = BuildHasherDefault::<DefaultHasher>::new().hash_one(format!("{whole:?}"));
    let seat = serde_json::to_string(&Seat { part, workload, ticket: rand::random() })?;
    let deadline = Instant::now() + PATIENCE;
    loop {
        let notices = chain.pin(&seat)?;
        let seats = notices.iter().map(|(notice, _)| serde_json::from_str(notice));
        let seats = seats.collect::<Result<Vec<Seat>, _>>()?;
        let parts = BTreeSet::from_iter(seats.iter().map(|seat| seat.part));
        ensure!(
            seats.iter().all(|seat| (seat.workload, seat.part.of) == (workload, part.of)),
            "another part has another workload, scale or number of parts; give all the same"
        );
        ensure!(
            parts.len() == seats.len(),
            "a part was started twice; give each its own number, and each run a new chain"
        );
        if let Some((_, last)) = notices.last().filter(|_| parts.len() == usize::from(part.of)) {
            return Ok((*last + NOTICE, seats[0].ticket));
        }
        let (ready, all) = (parts.len(), part.of);
        ensure!(
            Instant::now() < deadline,
            "only {ready} of {all} parts were ready in {PATIENCE:?}"
        );
        sleep(POLL_PERIOD);
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use picket_simchain::{Args, Server};

    use super::*;
    use crate::workload::example;

    fn meet_all(parts: [(&str, &str); 2]) -> [Result<u64, String>; 2] {
        let listen = vec!["127.0.0.1:0".parse().unwrap()];
        let server = Server::start(Args { listen, block_ms: 0 }).unwrap();
        let one = |(part, overrides): (&str, &str)| {
            let met = meet(&server.client(), part.parse().unwrap(), &example(overrides));
            met.map(|(_, run)| run).map_err(|error| error.to_string())
        };
        thread::scope(|scope| {
            parts.map(|part| scope.spawn(move || one(part))).map(|it| it.join().unwrap())
        })
    }

    #[test]
    fn parts_meet_only_if_they_make_one_run() {
        let [first, second] = meet_all([("1/2", ""), ("2/2", "")]);
        assert_eq!(first.unwrap(), second.unwrap());
        for (second, why) in [
            (("1/2", ""), "started twice"),
            (("2/3", ""), "another part"),
            (("2/2", "seed = 77"), "another part"),
        ] {
            assert!(
                meet_all([("1/2", ""), second])
                    .iter()
                    .all(|it| it.clone().unwrap_err().contains(why))
            );
        }
    }
}
