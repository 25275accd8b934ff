//! What can go wrong with a member, its disk and its links.

use std::time::Duration;

use picket_consensus::{Entry, Memory, Order, Stored};
use picket_kv::{MemberId, Members, Status, Waiting};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::disk::founded;
use crate::{Event, Quorum, ms};

const OVERRIDDEN: &str = "overrides in a new store";

/// How a member's process ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// It is killed. Its parent lives, and its connections close.
    Crash,
    /// Its host goes silent, and no memory survives.
    PowerLoss,
    /// It is asked to leave, and then no memory survives.
    Reboot,
}

/// What becomes of a stopped member's disk, beyond losing what was not synced.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// Nothing.
    Sound,
    /// It goes back to an earlier state.
    Old,
    /// It is emptied.
    Wiped,
    /// It is emptied, and founded again as if the store were new.
    Founded,
    /// One bit of its image is flipped.
    Flipped,
}

/// A copy of one member's disk.
pub struct Backup(MemberId, Stored);

impl Backup {
    /// The end of its log.
    pub fn last_entry(&self) -> &Entry {
        self.1.entries.last().expect("the log is not empty")
    }
}

impl Quorum {
    /// Stops a member for `down`. Its disk stays sound if that keeps those that have forgotten a minority.
    pub fn stop(&mut self, id: MemberId, how: Stop, disk: Disk, down: Duration) {
        let may_forget = self.forgetful().with(id).count() <= self.may_forget();
        if how == Stop::Reboot
            && let Some(process) = &mut self.hosts[id.index()].process
        {
            process.after_goodbye = Some((disk, down));
            return self.order(id, Order::Leave).expect("a member can always leave");
        }
        self.stop_regardless(id, how, if may_forget { disk } else { Disk::Sound }, down);
        match disk {
            Disk::Sound => {}
            _ if self.is_last_to_know(id) => self.mark("rosters spared"),
            _ => self.forget_roster(id),
        }
    }

    /// Stops a member at once, however many disks have forgotten.
    pub fn stop_regardless(&mut self, id: MemberId, how: Stop, disk: Disk, down: Duration) {
        tracing::info!(now = ?self.now, %id, ?how, ?disk, ?down, status = ?self.status(id), "stops");
        if let Some(process) = self.hosts[id.index()].process_id().filter(|_| how == Stop::Crash) {
            self.machines().without(id).iter().for_each(|peer| self.hang_up(process, peer));
        }
        if let Some(status) = self.status(id).filter(|status| status.pact_with.is_some()) {
            let is_vouched = status.pact_with.and_then(|witness| self.status(witness));
            if is_vouched.is_some_and(|witness| witness.vouches_for.contains(&id)) {
                self.mark("stops that a witness could vouch for");
            }
        }
        let host = &mut self.hosts[id.index()];
        (host.process, host.down_until) = (None, self.now + down);
        if how != Stop::Crash {
            host.memory = Memory::default();
        }
        if how != Stop::Crash || disk != Disk::Sound {
            host.disk.drop_cache();
        }
        let is_torn = host.disk.interrupt(&mut self.rng);
        host.has_forgotten |= disk != Disk::Sound;
        let mark = match disk {
            Disk::Sound if is_torn => "torn writes",
            Disk::Sound => "stops with a sound disk",
            Disk::Old => {
                host.disk.go_back(&mut self.rng);
                "old disks"
            }
            Disk::Wiped => {
                host.disk.wipe();
                "wiped disks"
            }
            Disk::Founded => {
                host.disk.replace(founded());
                "disks founded again"
            }
            Disk::Flipped => {
                host.disk.flip_bit(&mut self.rng);
                "flipped bits"
            }
        };
        self.mark(mark);
        self.at(self.now + down, Event::Start(id));
    }

    /// Puts a running member's whole machine back, with its memory. The `snapshot` is an earlier moment of the same run.
    pub fn revert(&mut self, id: MemberId, mut snapshot: Self) {
        let old = snapshot.hosts[id.index()].process_id().expect("it ran");
        self.members().without(id).iter().for_each(|peer| snapshot.hang_up(old, peer));
        let is_own = |event: &Event| event.process().is_some_and(|it| it.member == id);
        self.events.retain(|_, event| !is_own(event));
        let local = snapshot
            .events
            .into_values()
            .filter(|it| is_own(it) && !matches!(it, Event::Packet(..)));
        local.for_each(|event| self.at(self.now, event));
        self.hosts[id.index()] = std::mem::take(&mut snapshot.hosts[id.index()]);
        self.process(old).is_reverted = true;
        for peer in self.members().without(id).iter() {
            self.hosts[peer.index()].process_id().inspect(|it| _ = self.forget_link(*it, id));
        }
    }

    /// Changes `from` to `to` in a stopped member's log, where no checksum will notice.
    pub fn forge(&mut self, id: MemberId, from: &[u8], to: &[u8]) {
        self.hosts[id.index()].disk.forge(from, to);
    }

    /// Leaves a stopped member's log as leaders of 0.5.0 would have: with no reign and no signature.
    pub fn age(&mut self, id: MemberId) {
        self.forge(id, b"picket/term/", b"picket/void/");
        self.unsign(id, |_| true);
    }

    /// The same for one term, as if its leader had gone back to 0.5.0.
    pub fn age_term(&mut self, id: MemberId, term: u64) {
        let [key, void] = ["term", "void"].map(|it| format!("picket/{it}/{term:020}"));
        self.forge(id, key.as_bytes(), void.as_bytes());
        self.unsign(id, |it| it == term);
    }

    fn unsign(&mut self, id: MemberId, is_old: impl Fn(u64) -> bool) {
        let Backup(_, mut stored) = self.back_up(id);
        for entry in stored.entries.iter_mut().filter(|entry| is_old(entry.id.term)) {
            entry.data.truncate(entry.data.len().saturating_sub(size_of::<u64>()));
        }
        self.put_back(Backup(id, stored));
    }

    /// Copies what a member has synced.
    pub fn back_up(&self, id: MemberId) -> Backup {
        Backup(id, self.hosts[id.index()].disk.load())
    }

    /// Puts a copy back under its member, which must be stopped.
    pub fn put_back(&mut self, Backup(id, stored): Backup) {
        self.hosts[id.index()].disk.replace(stored);
    }

    /// If one disk forgets before another has left its founding, that one looks just as if it had been
    /// wiped and founded again. So the store waits for an override, which must lose nothing.
    pub(crate) fn end_wait_of_new_store(&mut self) {
        let (count, quorum) = (self.members().count(), self.members().quorum());
        let all = || self.members().iter().filter_map(|id| self.status(id));
        let waits = |it: &Status| it.waiting == Some(Waiting::DataMissing);
        // An override that does not see the best disk would indeed lose writes.
        let hears_all =
            |it: &Status| it.hears.len() + 1 == count && (it.waiting.is_none() || waits(it));
        // A power loss can undo an override before those two have been written to.
        let is_repeat = self.marks.contains_key(OVERRIDDEN);
        let is_unwritten = |it: &Status| {
            it.term <= 1
                || (is_repeat && it.revision.0 <= 1)
                || self.hosts[it.id.index()].is_doubted_as_new
        };
        let seems_lost = |it: &Status| is_unwritten(it) || self.hosts[it.id.index()].has_forgotten;
        // A machine that was replaced is no part of a new store, and may hide the best disk.
        if self.members().iter().all(|id| !self.is_retired(id))
            && (1..quorum).contains(&self.hosts.iter().filter(|host| host.has_forgotten).count())
            && all().filter(hears_all).count() == count
            && all().filter(seems_lost).count() >= quorum
            && all().filter(waits).count() >= if is_repeat { 1 } else { 2 }
        {
            self.mark(OVERRIDDEN);
            self.members().iter().for_each(|id| _ = self.order(id, Order::AcceptDataLoss));
        }
    }

    /// Starts a stopped member now.
    pub fn restart(&mut self, id: MemberId) {
        self.hosts[id.index()].down_until = self.now;
        self.start(id);
    }

    /// Holds back what `from` sends to `to`.
    pub fn stall(&mut self, from: MemberId, to: MemberId, length: Duration) {
        tracing::info!(now = ?self.now, %from, %to, ?length, "stalls");
        let until = &mut self.network.stalled_until[from.index()][to.index()];
        *until = (self.now + length).max(*until);
    }

    /// Lets each link pass only so many bytes a second, each way.
    pub fn limit_links(&mut self, bytes_a_second: u32) {
        Members::FIVE.iter().for_each(|id| self.limit_sending(id, bytes_a_second));
    }

    /// The same for what one member sends.
    pub fn limit_sending(&mut self, id: MemberId, bytes_a_second: u32) {
        self.network.byte_times[id.index()] = Duration::from_secs(1) / bytes_a_second;
    }

    /// Delays all that a member sends and receives.
    pub fn move_away(&mut self, id: MemberId, delay: Duration) {
        self.network.distances[id.index()] = delay;
    }

    /// Holds back all that a member sends and receives.
    pub fn cut_off(&mut self, id: MemberId, length: Duration) {
        for peer in Members::FIVE.without(id).iter() {
            self.stall(id, peer, length);
            self.stall(peer, id, length);
        }
    }

    /// Cuts a running member off and ends its connections, so that it misses what is sent meanwhile.
    pub fn hang_up_on(&mut self, id: MemberId, length: Duration) {
        let process = self.hosts[id.index()].process_id().expect("it runs");
        self.members().without(id).iter().for_each(|peer| self.hang_up(process, peer));
        self.cut_off(id, length);
    }

    pub(crate) fn isolate(&mut self, id: MemberId, longest: Duration) {
        let length = longest.mul_f64(self.rng.random());
        self.cut_off(id, length);
        if self.rng.random() {
            let other = self.pick(self.targets().without(id));
            self.at(self.now + length.mul_f64(0.9), Event::Forget(other));
        }
    }

    /// Keeps a member from running.
    pub fn freeze(&mut self, id: MemberId, length: Duration) {
        tracing::info!(now = ?self.now, %id, ?length, "freezes");
        if let Some(process) = &mut self.hosts[id.index()].process {
            process.frozen_until = self.now + length;
        }
    }

    /// Makes each of a member's syncs take `extra` longer.
    pub fn slow_disk(&mut self, id: MemberId, extra: Duration, length: Duration) {
        tracing::info!(now = ?self.now, %id, ?extra, ?length, "has a slow disk");
        self.hosts[id.index()].disk.slow = (self.now + length, extra);
    }

    /// Lets none of a member's syncs end for `length`.
    pub fn hang_disk(&mut self, id: MemberId, length: Duration) {
        tracing::info!(now = ?self.now, %id, ?length, "has a hung disk");
        self.hosts[id.index()].disk.hung_until = self.now + length;
    }

    /// Fails a member's syncs, which ends its process, and each attempt to open its disk.
    pub fn fail_disk(&mut self, id: MemberId, length: Duration) {
        tracing::info!(now = ?self.now, %id, ?length, "has a failing disk");
        self.hosts[id.index()].disk.fails_until = self.now + length;
    }

    /// Makes a member's next start take `length` to read its disk, but for the last `kept`
    /// committed entries and those after them.
    pub fn slow_load(&mut self, id: MemberId, length: Duration, kept: usize) {
        self.hosts[id.index()].slow_load = Some((length, kept));
    }

    /// Whether a fault goes on, or has yet to take effect.
    pub fn has_faults_left(&self) -> bool {
        let processes = || self.hosts.iter().flat_map(|host| &host.process);
        let disks = self.hosts.iter().map(|host| &host.disk);
        let mut ends = (disks.flat_map(|disk| [disk.slow.0, disk.hung_until, disk.fails_until]))
            .chain(self.network.stalled_until.into_iter().flatten())
            .chain(processes().map(|process| process.frozen_until));
        ends.any(|end| end > self.now)
            || processes().any(|process| process.after_goodbye.is_some())
            || self.events.values().any(|it| matches!(it, Event::Isolate(..) | Event::Forget(_)))
    }

    fn targets(&self) -> Members {
        self.members().filter(|id| !self.spared.contains(id))
    }

    /// Strikes with one random fault, which lasts for at most `longest`.
    pub fn strike(&mut self, longest: Duration) {
        let id = self.pick(self.targets());
        let leader = self.status(id).and_then(|status| status.leader);
        let leader = leader.filter(|it| self.targets().contains(*it));
        let id = leader.filter(|_| self.rng.random_ratio(1, 4)).unwrap_or(id);
        let other = self.pick(self.targets().without(id));
        let length = self.draw(longest);
        let disks = [Disk::Sound, Disk::Sound, Disk::Old, Disk::Old, Disk::Wiped, Disk::Flipped];
        let disk = match *disks.choose(&mut self.rng).expect("there are some") {
            Disk::Wiped if self.now.as_micros().is_multiple_of(2) => Disk::Founded,
            disk => disk,
        };
        if self.rng.random_ratio(1, 3) {
            let (length, kept) = (self.draw(longest), self.rng.random_range(0..5));
            self.slow_load(id, length, kept);
        }
        match self.rng.random_range(0..17) {
            0 | 1 => self.stop(id, Stop::Crash, disk, length),
            2..=4 => self.stop(id, Stop::PowerLoss, disk, length),
            5 => self.stop(id, Stop::Reboot, disk, length),
            6 if self.spared.count() > 0 => {
                let spared = self.pick(self.spared);
                let (from, to) = if self.rng.random() { (id, spared) } else { (spared, id) };
                self.stall(from, to, length);
            }
            6 | 7 => self.stall(id, other, length),
            8 => self.cut_off(id, length),
            9 => self.freeze(id, length),
            10 => {
                let extra = self.draw(ms(500));
                self.slow_disk(id, extra, length);
            }
            11 => self.network.jitter = self.draw(ms(20)),
            // A pact is made while one is away, and its witness is gone when that one returns.
            12 | 13 if self.settings.pact_after < ms(200) => {
                let (away, overlap) = (length + ms(450), self.draw(ms(100)));
                self.cut_off(id, away);
                self.at(self.now + away - overlap, Event::Isolate(other, away));
            }
            15 => self.hang_disk(id, length),
            16 => self.fail_disk(id, length),
            _ => {
                if let Some(process) = self.hosts[id.index()].process_id() {
                    self.dial(process, other);
                }
            }
        }
    }
}
