//! A member's process and its parent: starting one, and carrying out its effects.

use std::collections::VecDeque;
use std::time::Duration;

use picket_consensus::tally::Tally;
use picket_consensus::{Call, Damage, Effect, Member, Memory, Settings, TICK};
use picket_kv::{Freshness, Generation, MemberId, PerMember, Phase, Request, Response};
use rand::Rng;

use crate::disk::{Medium, leave_unread};
use crate::history::{AUDITOR, trail};
use crate::network::Link;
use crate::{Disk, Event, News, OVERRIDES, Quorum, Stop, ms};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ProcessId {
    pub member: MemberId,
    start: u64,
}

pub(crate) struct Process {
    pub id: ProcessId,
    pub member: Member,
    pub tally: Tally,
    /// Whether its memory has gone back.
    pub is_reverted: bool,
    pub links: PerMember<Link>,
    pub frozen_until: Duration,
    pub backlog: VecDeque<Event>,
    /// What becomes of the host once the member has said goodbye.
    pub after_goodbye: Option<(Disk, Duration)>,
    /// How many commits it has applied, while the auditor's watch lasts.
    applied: Option<usize>,
}

#[derive(Default)]
pub(crate) struct Host {
    pub process: Option<Process>,
    pub generation: Generation,
    pub disk: Medium,
    pub memory: Memory,
    /// The version of the roster in the file beside its settings.
    pub known_roster: u32,
    /// Whether its disk has forgotten something, and the member has not been whole since.
    pub has_forgotten: bool,
    /// Whether the member took its disk for lost before that had seen an election, and still does.
    pub is_doubted_as_new: bool,
    pub down_until: Duration,
    /// How long the next start takes to read all but the end of the log, and how many committed
    /// entries that end has.
    pub slow_load: Option<(Duration, usize)>,
}

impl Host {
    pub fn process_id(&self) -> Option<ProcessId> {
        self.process.as_ref().map(|process| process.id)
    }
}

const OPEN_AGAIN_AFTER: Duration = ms(250);
const AUDIT: Call = Call { client: AUDITOR, number: 0 };

impl Process {
    /// Has the auditor read and watch a member that has a state, and returns whether it was not yet.
    fn begin_audit(&mut self) -> bool {
        let after = picket_kv::Revision(self.member.image().at().index);
        let begins = self.applied.is_none() && after.0 > 0;
        if begins {
            self.applied = Some(0);
            self.member.handle_request(AUDIT, Request::Read(trail(), Freshness::Local));
            self.member.handle_request(AUDIT, Request::Watch { range: trail(), after });
        }
        begins
    }
}

impl Quorum {
    pub(crate) fn start(&mut self, id: MemberId) {
        let start = self.next_serial();
        let host = &mut self.hosts[id.index()];
        if host.process.is_some() || self.now < host.down_until {
            return;
        }
        if self.now < host.disk.fails_until {
            self.mark("errors at open");
            return self.at(self.now + OPEN_AGAIN_AFTER, Event::Start(id));
        }
        if host.disk.open() {
            self.mark("starts from the pages of a failed sync");
        }
        let host = &mut self.hosts[id.index()];
        tracing::info!(now = ?self.now, %id, ?host.memory, "starts");
        let settings = Settings {
            id,
            generation: host.generation,
            incarnation: start,
            ..self.settings.clone()
        };
        let mut stored = host.disk.load();
        // The auditor must see each write when it is first applied, so a start must not do that.
        let unseen = (stored.hard.commit > self.history.applied.index).then_some((ms(0), 0));
        let rest =
            host.slow_load.take().or(unseen).and_then(|(length, kept)| {
                Some((self.now + length, leave_unread(&mut stored, kept)?))
            });
        let member = match Member::new(settings, stored, host.memory) {
            Ok(member) => member,
            Err(damage) => return self.history.require(false, &damage.to_string()),
        };
        let process = ProcessId { member: id, start };
        host.process = Some(Process {
            id: process,
            member,
            tally: Tally::new(start),
            is_reverted: false,
            links: Default::default(),
            frozen_until: Duration::ZERO,
            backlog: VecDeque::new(),
            after_goodbye: None,
            applied: None,
        });
        if let Some((loaded, (image, entries))) = rest {
            self.mark("starts from the end of a log");
            self.at(loaded, Event::Loaded(process, image, entries));
        }
        let first_tick = self.now + TICK.mul_f64(self.rng.random());
        self.at(first_tick, Event::Tick(process));
        self.carry_out(id);
    }

    /// Lets a process take in all that waits for it. It is polled after some of the inputs.
    pub(crate) fn run(&mut self, id: MemberId, is_tick: bool) {
        while let Some(process) = &mut self.hosts[id.index()].process
            && let Some(event) = process.backlog.pop_front()
        {
            match event {
                Event::Synced(_) => self.finish_sync(id),
                Event::Saved(_, image) => self.hosts[id.index()].disk.save(image),
                Event::Loaded(_, image, entries) => {
                    process.member.handle_loaded(image, entries);
                    process.begin_audit();
                }
                Event::Packet(at, packet) => self.receive(at, packet),
                Event::Request(_, call, request) => process.member.handle_request(call, request),
                _ => unreachable!("these do not wait"),
            }
            if self.rng.random() {
                self.carry_out(id);
            }
        }
        if let Some(process) = self.hosts[id.index()].process.as_mut().filter(|_| is_tick) {
            process.member.handle_tick();
            let id = process.id;
            self.tend_links(id);
            self.exchange_rosters(id);
        }
        self.carry_out(id);
    }

    pub(crate) fn carry_out(&mut self, id: MemberId) {
        let Host { process: Some(process), known_roster, .. } = &mut self.hosts[id.index()] else {
            return;
        };
        *known_roster =
            process.member.roster().map_or(0, |it| it.voters.version).max(*known_roster);
        process.member.handle_roster(*known_roster);
        let (from, mut effects) = (process.id, process.member.poll());
        let (applied, mut has_stopped) = (process.member.image().at(), false);
        for effect in effects.extract_if(.., |it| matches!(it, Effect::Respond(AUDIT, _))) {
            let Effect::Respond(_, response) = effect else { continue };
            self.audit(id, response);
        }
        for effect in effects {
            let host = &mut self.hosts[id.index()];
            match effect {
                Effect::Remember(memory) => {
                    if memory.floor().map(|it| it.term) != host.memory.floor().map(|it| it.term) {
                        tracing::info!(now = ?self.now, %id, floor = ?memory.floor(), "has a floor");
                    }
                    host.is_doubted_as_new =
                        match [host.memory, memory].map(|it| it.has_forgotten()) {
                            [false, true] => host.disk.load().hard.term <= 1,
                            [_, still] => still && host.is_doubted_as_new,
                        };
                    host.memory = memory;
                }
                Effect::Send(to, frame) => self.send_frame(from, to, frame),
                Effect::Write(write) => {
                    self.history.check_entries(&write.entries);
                    let has_image = write.image.is_some();
                    host.disk.unsynced.push_back(write);
                    if has_image {
                        self.mark("images sent to a member");
                    }
                }
                Effect::Save(image) => {
                    let saved = self.now + self.draw(ms(200));
                    self.at(saved, Event::Saved(from, image));
                }
                Effect::Respond(call, response) => {
                    self.history.check_response(call, &response);
                    self.news.push(News::Response(call, response));
                }
                Effect::Damaged(damage) => {
                    // Only an override leads to that, and the process then keeps the disk.
                    let is_due = matches!(damage, Damage::Forked | Damage::Unproven)
                        && self.marks.contains_key(OVERRIDES);
                    self.history.require(is_due, &damage.to_string());
                    self.damage.push((id, damage));
                    return self.stop_regardless(id, Stop::Crash, Disk::Wiped, ms(10));
                }
                Effect::Stop => has_stopped = true,
            }
        }
        self.begin_sync(from);
        self.follow_roster(id);
        let (mut floors, voters) = (PerMember::default(), self.roster.voters);
        // A reverted machine's floor is too low until it has found out. Only a loss shows that it has not.
        let is_sound = |id| !self.newest(id).process.as_ref().is_some_and(|it| it.is_reverted);
        let sound = voters.members().filter(is_sound);
        sound.iter().for_each(|id| floors[id.index()] = self.newest(id).memory.floor());
        self.history.check_floors(applied, floors, voters);
        let host = &mut self.hosts[id.index()];
        let process = host.process.as_mut().expect("it runs");
        let status = process.member.status();
        self.history.require(
            process.member.contradicted_by().is_none(),
            "a committed entry is contradicted",
        );
        let is_unsure = host.memory.floor().is_some() && !host.memory.is_sure();
        self.history
            .require(!is_unsure || self.spared.count() == 0, "a minority's faults raise doubt");
        host.has_forgotten &= status.phase != Phase::Whole;
        if status.leader == Some(id) {
            self.history.check_leader(status.term, id);
        }
        if let Some((disk, down)) = process.after_goodbye.filter(|_| has_stopped) {
            self.stop(id, Stop::PowerLoss, disk, down);
        } else if process.begin_audit() {
            self.carry_out(id);
        }
    }

    fn audit(&mut self, id: MemberId, response: Response) {
        let applied = &mut self.hosts[id.index()].process.as_mut().expect("it runs").applied;
        match (response, applied.as_mut()) {
            (Response::Read { items, .. }, Some(applied)) => {
                *applied = self.history.check_state(items.first());
            }
            (Response::Changed(pairs), Some(applied)) => {
                for (_, value) in pairs {
                    self.news
                        .extend(self.history.check_commit(*applied, &value).map(News::Committed));
                    *applied += 1;
                }
            }
            _ => *applied = None,
        }
    }

    fn begin_sync(&mut self, id: ProcessId) {
        let disk = &mut self.hosts[id.member.index()].disk;
        if disk.syncing == 0 && !disk.unsynced.is_empty() {
            disk.syncing = disk.unsynced.len();
            let slowness = if self.now < disk.slow.0 { disk.slow.1 } else { Duration::ZERO };
            let began = self.now.max(disk.hung_until);
            if began > self.now {
                self.mark("hung syncs");
            }
            let synced = began + slowness + Duration::from_micros(300) + self.draw(ms(3));
            self.at(synced, Event::Synced(id));
        }
    }

    fn finish_sync(&mut self, id: MemberId) {
        let Host { disk, process, .. } = &mut self.hosts[id.index()];
        if self.now < disk.fails_until {
            disk.fail_sync();
            return self.stop_regardless(id, Stop::Crash, Disk::Sound, ms(10));
        }
        let writes: Vec<_> = disk.unsynced.drain(..std::mem::take(&mut disk.syncing)).collect();
        let number = writes.last().expect("a sync has writes").number;
        writes.into_iter().for_each(|write| disk.persist(write));
        process.as_mut().expect("it runs").member.handle_synced(number);
    }
}
