//! The store alone, under faults that come far more often than a node could work with.

use std::collections::BTreeMap;
use std::time::Duration;

use picket_consensus::{Call, ClientId};
use picket_kv::{Freshness, MemberId, Members, Request, Response, Txn};
use rand::Rng;

use crate::history::trail;
use crate::{News, Quorum, ms};

const FAULTS_UNTIL: Duration = ms(5_000);
const LONGEST_FAULT: Duration = ms(2_500);
/// A goodbye on slow disks, and a silent connection's timeout, can follow the last fault.
const RECOVERY: Duration = ms(8_000);
/// What the store may take of the 3 s within which forwarding resumes after two failures.
const RESUMPTION: Duration = ms(2_000);

/// Runs one seed.
pub fn run(seed: u64, members: Members) -> Outcome {
    let spares_three = members == Members::FIVE && seed % 2 == 1;
    run_with(seed, members, if spares_three { Quorum::storms_on_two } else { Quorum::storm })
}

/// The same while the members keep changing. Odd seeds begin with five.
pub fn run_changing(seed: u64) -> Outcome {
    run_with(seed, [Members::THREE, Members::FIVE][seed as usize % 2], Quorum::storm_of_changes)
}

/// Faults that never heal, beside a sound quorum. Odd seeds have five members.
pub fn run_lasting(seed: u64) -> Outcome {
    run_with(seed, [Members::THREE, Members::FIVE][seed as usize % 2], Quorum::lasting_faults)
}

/// How often each rare thing happened, or when which promise was broken.
pub type Outcome = Result<BTreeMap<&'static str, u64>, (Duration, String)>;

fn run_with(seed: u64, members: Members, storm: fn(&mut Quorum) -> Result<(), String>) -> Outcome {
    let mut quorum = Quorum::new(seed, |settings, rng| {
        settings.members = members;
        Quorum::cramp(settings, rng);
    });
    storm(&mut quorum).map_err(|violation| (quorum.now, violation))?;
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
        self.recover(FAULTS_UNTIL)
    }

    /// A change takes milliseconds, so the faults come just as it has begun.
    fn storm_of_changes(&mut self) -> Result<(), String> {
        self.run_until(ms(500))?;
        self.raise_level();
        let longest = LONGEST_FAULT / (1 << self.rng.random_range(1..6));
        while self.now < FAULTS_UNTIL {
            self.step()?;
            let mut strikes = self.ask_for_change() || self.rng.random_ratio(1, 24);
            while strikes {
                let gap = self.draw(ms(20));
                self.run_until(self.now + gap)?;
                match self.rng.random_ratio(1, 4) {
                    true => self.bring_back_any(longest),
                    false => self.strike(longest),
                }
                strikes = self.rng.random_ratio(2, 3);
            }
        }
        self.recover(FAULTS_UNTIL)
    }

    /// Faults strike two members of five, and then another two. The rest go on, with no doubt.
    fn storms_on_two(&mut self) -> Result<(), String> {
        self.run_until(ms(500))?;
        for _ in 0..3 {
            let first = self.pick(self.members());
            let second = self.pick(self.members().without(first));
            self.spared = self.members().without(first).without(second);
            for _ in 0..self.rng.random_range(2..12) {
                self.step()?;
                (0..2).for_each(|_| self.strike(LONGEST_FAULT));
            }
            let struck = self.now;
            self.commit_through_spared(struck + RESUMPTION)?;
            self.mark("storms on two members of five");
            while self.has_faults_left() {
                self.step()?;
            }
            self.recover(struck)?;
        }
        Ok(())
    }

    fn commit_through_spared(&mut self, deadline: Duration) -> Result<(), String> {
        let first = self.serial;
        let is_commit = |it: &News| matches!(it, News::Response(call, Response::Committed) if call.number > first);
        while !self.news.iter().any(is_commit) {
            if self.now > deadline {
                return Err(format!("two members stop the store: {:#?}", self.statuses()));
            }
            let to = self.pick(self.spared);
            self.add_load(to);
            self.run_until(self.now + ms(20))?;
        }
        Ok(())
    }

    fn recover(&mut self, last_fault: Duration) -> Result<(), String> {
        let commits = self.commits();
        while self.commits() == commits || !self.is_healthy() {
            if self.now > last_fault + 2 * LONGEST_FAULT + RECOVERY {
                return Err(format!("stuck: {:#?}", self.statuses()));
            }
            self.step()?;
        }
        Ok(())
    }

    fn step(&mut self) -> Result<(), String> {
        let to = self.pick(self.members());
        self.add_load(to);
        self.news.clear();
        let gap = self.draw(ms(100));
        self.run_until(self.now + gap)
    }

    /// Whether all are whole, up to date and free of pacts, and no change is under way.
    pub fn is_healthy(&self) -> bool {
        self.roster.is_settled()
            && self.members().iter().all(|id| {
                self.status(id).is_some_and(|it| {
                    it.is_healthy() && it.pact_with.is_none() && it.vouches_for.is_empty()
                })
            })
    }
}
