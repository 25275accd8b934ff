//! Faults that never heal, beside a quorum whose disks and links are sound. That quorum must commit.

use std::time::Duration;

use picket_consensus::{Call, ClientId};
use picket_kv::{MemberId, Members, Request, Response, Txn};
use rand::Rng;

use crate::{Disk, News, Quorum, Stop, ms};

const FOR_GOOD: Duration = ms(3_600_000);
/// What the store may take of the 10 s within which forwarding resumes.
const RESUMPTION: Duration = ms(7_000);
/// Time for two syncs of a disk that is too quick to be worth getting round.
const ROUND: Duration = ms(300);
const STEADY_ROUNDS: usize = 12;

impl Quorum {
    pub(crate) fn lasting_faults(&mut self) -> Result<(), String> {
        self.run_until(ms(500))?;
        let (all, active) = (self.members(), self.pick(Members::THREE));
        let leader = self.status(active).and_then(|it| it.leader).unwrap_or(active);
        let (mut weak, target) =
            (all, [leader, active, self.pick(all)][self.rng.random_range(0..3)]);
        while weak.count() > all.minority() {
            weak = weak.without(self.pick(weak.without(target)));
        }
        for _ in 0..self.rng.random_range(1..2 * all.count()) {
            for _ in 0..self.rng.random_range(0..5) {
                self.write_round(active)?;
            }
            let id = self.pick(weak);
            self.strike_for_good(id);
        }
        let deadline = self.now + RESUMPTION;
        while self.now + ROUND < deadline {
            self.write_round(active)?;
        }
        let sound = all.filter(|id| !weak.contains(id));
        let term = |it: &Self| sound.iter().filter_map(|id| Some(it.status(id)?.term)).max();
        let leads = |it: &Self| it.status(active).is_some_and(|it| it.leader == Some(active));
        let (before, was_drawn) = (term(self), leads(self));
        for _ in 0..STEADY_ROUNDS {
            if !self.write_round(active)? {
                return Err(format!("{sound:?} commit nothing: {:#?}", self.statuses()));
            }
            // On a disk that is just too slow for it, the active draws the lead only after a lucky sync.
            let is_drawn = !was_drawn && leads(self) && term(self) == before.map(|it| it + 1);
            if term(self) != before && !is_drawn {
                return Err(format!("the lead goes round: {:#?}", self.statuses()));
            }
        }
        Ok(())
    }

    fn strike_for_good(&mut self, id: MemberId) {
        let other = self.pick(self.members().without(id));
        let how = [Stop::Crash, Stop::PowerLoss, Stop::Reboot][self.rng.random_range(0..3)];
        match self.rng.random_range(0..16) {
            0..4 => self.stall(id, other, FOR_GOOD),
            4..8 => self.stall(other, id, FOR_GOOD),
            8 | 9 => self.hang_disk(id, FOR_GOOD),
            10 | 11 => {
                let extra = self.draw(ms(4_000));
                self.slow_disk(id, extra, FOR_GOOD);
            }
            12 => self.stop(id, how, Disk::Sound, FOR_GOOD),
            13 => self.freeze(id, FOR_GOOD),
            // Its new process never meets those from which it is cut off.
            _ => self.stop(id, how, Disk::Sound, ms(20)),
        }
    }

    /// Has `active` ask for the lead and write through each host, and returns whether that committed in time.
    fn write_round(&mut self, active: MemberId) -> Result<bool, String> {
        let first = self.serial;
        let txn = Txn { puts: vec![("key".into(), vec![1].into())], ..Txn::default() };
        let writes = MemberId::ALL.map(|host| (host, Request::Write(txn.clone())));
        for (to, request) in writes.into_iter().chain([(active, Request::Lead)]) {
            let call = Call { client: ClientId(0), number: self.next_serial() };
            self.request_at(self.now, to, call, request);
        }
        self.run_until(self.now + ROUND)?;
        let is_commit =
            |it| matches!(it, News::Response(call, Response::Committed) if call.number > first);
        Ok(self.news.drain(..).any(is_commit))
    }
}
