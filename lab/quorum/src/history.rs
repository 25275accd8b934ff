//! The one order of commits that every member, and every answer, must agree with.
//!
//! Each write also puts its own number under one key, which is watched on every member.

use std::collections::BTreeMap;

use bytes::Bytes;
use picket_consensus::recovery::Standing;
use picket_consensus::{Call, ClientId, Entry, LogId};
use picket_kv::{Freshness, Item, MemberId, PerMember, Request, Response, Voters};

/// Sorts after all of the node's keys.
pub(crate) const TRAIL: &str = "~trail";
pub(crate) const AUDITOR: ClientId = ClientId(u64::MAX);

pub(crate) fn trail() -> std::ops::Range<String> {
    TRAIL.into()..format!("{TRAIL}~")
}

#[derive(Default)]
pub(crate) struct History {
    pub violation: Option<String>,
    /// Set once a test has gone beyond the faults that the store withstands.
    pub is_void: bool,
    writes: Vec<Call>,
    has_committed: BTreeMap<Call, bool>,
    commits: Vec<u64>,
    /// How many commits there were when each read of the latest state began.
    reads: BTreeMap<Call, usize>,
    entries: BTreeMap<LogId, Bytes>,
    leaders: BTreeMap<u64, MemberId>,
    pub applied: LogId,
}

fn number(value: &[u8]) -> u64 {
    u64::from_le_bytes(value.try_into().expect("it was put as eight bytes"))
}

impl History {
    pub fn len(&self) -> usize {
        self.commits.len()
    }

    pub fn require(&mut self, holds: bool, what: &str) {
        if !holds && !self.is_void {
            self.violation.get_or_insert_with(|| what.into());
        }
    }

    pub fn follow(&mut self, call: Call, request: &mut Request) {
        match request {
            Request::Write(txn) => {
                let number = (self.writes.len() as u64).to_le_bytes();
                txn.puts.push((TRAIL.into(), Bytes::copy_from_slice(&number)));
                self.writes.push(call);
                self.has_committed.insert(call, false);
            }
            Request::Read(range, Freshness::Latest) if *range == trail() => {
                self.reads.insert(call, self.len());
            }
            _ => {}
        }
    }

    /// Returns how many commits a member has, which holds this under the trail's key.
    pub fn check_state(&mut self, trail: Option<&Item>) -> usize {
        let Some(Item { value, puts, .. }) = trail else { return 0 };
        let agrees = self.commits.get(*puts as usize - 1) == Some(&number(value));
        self.require(agrees, "a committed write was lost");
        *puts as usize
    }

    /// A member has applied a write after `place` others. Returns its call if no member had before.
    pub fn check_commit(&mut self, place: usize, value: &[u8]) -> Option<Call> {
        let number = number(value);
        if let Some(known) = self.commits.get(place) {
            self.require(*known == number, "a committed write was lost");
            return None;
        }
        let call = self.writes[number as usize];
        let had_committed = self.has_committed.insert(call, true) == Some(true);
        self.require(!had_committed, "a write committed twice");
        self.commits.push(number);
        Some(call)
    }

    pub fn check_response(&mut self, call: Call, response: &Response) {
        match (response, self.has_committed.get(&call).copied()) {
            (Response::Failed, _) => {}
            (response, Some(has_committed)) => {
                let is_true = has_committed == (*response == Response::Committed);
                self.require(is_true, "a write was answered wrongly");
            }
            (Response::Read { items, .. }, None) => {
                if let Some(least) = self.reads.remove(&call) {
                    let seen = self.check_state(items.first());
                    self.require(seen >= least, "a read of the latest state was stale");
                }
            }
            _ => {}
        }
    }

    pub fn check_entries(&mut self, entries: &[Entry]) {
        for Entry { id, data } in entries {
            let agrees = self.entries.entry(*id).or_insert_with(|| data.clone()) == data;
            self.require(agrees, "two entries have one term and index");
        }
    }

    /// A quorum whose floors lack a commit, or a leader's term, could elect a leader without it.
    /// This finds a flaw long before the further faults that would turn it into a loss.
    pub fn check_floors(
        &mut self,
        applied: LogId,
        floors: PerMember<Option<Standing>>,
        voters: Voters,
    ) {
        self.applied = self.applied.max(applied);
        let term = self.leaders.last_key_value().map_or(0, |(term, _)| *term);
        let is_quorum = |such: &dyn Fn(Standing) -> bool| {
            voters.is_quorum(voters.members().filter(|id| floors[id.index()].is_some_and(such)))
        };
        let lacks_commit = is_quorum(&|floor| floor.last < self.applied);
        self.require(!lacks_commit, "a quorum could lose a committed write");
        let lacks_term = is_quorum(&|floor| floor.term < term);
        self.require(!lacks_term, "a quorum could elect a second leader in a term");
    }

    pub fn check_leader(&mut self, term: u64, leader: MemberId) {
        let is_alone = *self.leaders.entry(term).or_insert(leader) == leader;
        self.require(is_alone, "a term has two leaders");
    }
}
