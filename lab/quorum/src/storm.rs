//! The store alone, under faults that come far more often than a node could work with.

use std::collections::BTreeMap;
use std::time::Duration;

use picket_consensus::{Call, ClientId};
use picket_kv::{Freshness, MemberId, Request, Txn};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::history::trail;
use crate::{Quorum, ms};

const FAULTS_UNTIL: Duration = ms(5_000);
const LONGEST_FAULT: Duration = ms(2_500);
/// A goodbye on slow disks, and a silent connection's timeout, can follow the last fault.
const RECOVERY: Duration = ms(8_000);

/// Runs one seed. Returns how often each rare thing happened, or the promise that was broken.
pub fn run(seed: u64) -> Result<BTreeMap<&'static str, u64>, (Duration, String)> {
    let mut quorum = Quorum::new(seed, Quorum::cramp);
    quorum.storm().map_err(|violation| (quorum.now, violation))?;
    quorum.marks.insert("writes committed", quorum.commits() as u64);
    Ok(quorum.marks)
}

impl Quorum {
    /// Gives a member a write that needs no guard, or now and then a read, and returns its call.
    pub fn add_load(&mut self, to: MemberId) -> Call {
        let call = Call { client: ClientId(0), number: self.next_serial() };
        let key = |number: u8| format!("key/{number:02}");
        let first = self.rng.random_range(0..12);
        let request = match self.rng.random_range(0..40) {
            0 => Request::Lead,
            1..8 => Request::Read(trail(), Freshness::Latest),
            kind => Request::Write(Txn {
                delete: (kind == 8).then(|| key(first)..key(first + 4)),
                puts: vec![(key(first), vec![kind; usize::from(kind) * 4].into())],
                ..Txn::default()
            }),
        };
        self.request_at(self.now, to, call, request);
        call
    }

    fn storm(&mut self) -> Result<(), String> {
        let fault_odds = 1 << self.rng.random_range(1..6);
        let longest = LONGEST_FAULT / (1 << self.rng.random_range(0..4));
        while self.now < FAULTS_UNTIL {
            self.step()?;
            // Faults come in bursts, so that one often finds a member recovering from another.
            let mut strikes = self.rng.random_ratio(1, fault_odds);
            while strikes {
                self.strike(longest);
                let gap = self.draw(ms(10));
                self.run_until(self.now + gap)?;
                strikes = self.rng.random_ratio(1, 3);
            }
        }
        let commits = self.commits();
        while self.commits() == commits || !self.is_healthy() {
            if self.now > FAULTS_UNTIL + 2 * LONGEST_FAULT + RECOVERY {
                return Err(format!("stuck: {:#?}", MemberId::ALL.map(|id| self.status(id))));
            }
            self.step()?;
        }
        Ok(())
    }

    fn step(&mut self) -> Result<(), String> {
        let to = *MemberId::ALL.choose(&mut self.rng).expect("there are three");
        self.add_load(to);
        self.news.clear();
        let gap = self.draw(ms(100));
        self.run_until(self.now + gap)
    }

    /// Whether all three are whole, up to date and free of pacts.
    pub fn is_healthy(&self) -> bool {
        MemberId::ALL.into_iter().all(|id| {
            self.status(id).is_some_and(|it| {
                it.is_healthy() && it.pact_with.is_none() && it.vouches_for.is_empty()
            })
        })
    }
}
