//! Three hosts, a store and some peers, and the course of one run.

use std::sync::Arc;
use std::time::Duration;

use picket_format::Level;
use picket_kv::MemberId;
use picket_log::protocol::{Answer, Call, CallId, Config, Pair, Remembered, Request, TICK, Txn};
use picket_log::{Ended, Epoch, Head, HolderId, Timings, keys};
use picket_quorum::{Disk, Stop};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::apps::App;
use crate::audit::{Audit, KEY};
use crate::faults::{EXPECTED_HALT, Weather};
use crate::kernel::Clock;
use crate::links::Links;
use crate::members::Members;
use crate::process::{Outgoing, Process};
use crate::schedule::{Event, ProcessId, Schedule, Stimulus, ms};
use crate::store::{self, MEMBERS, Store, StoreEvent};
use crate::{Coverage, Failure, Violation};

pub const HOSTS: usize = 3;
const FAULTS_FROM: Duration = ms(300);
/// Load and new faults end here. The longest fault lasts five seconds more.
pub const FAULTS_UNTIL: Duration = ms(8_000);
pub const HEALED: Duration = ms(13_000);
/// The promise: forwarding resumes within ten seconds.
pub const RECOVERY: Duration = ms(10_000);

pub struct World<A: App> {
    seed: u64,
    pub schedule: Schedule,
    pub weather: Weather,
    pub hosts: [Host<A>; HOSTS],
    pub store: Store,
    pub links: Links,
    pub zones: Option<[crate::zones::Zone; HOSTS]>,
    pub app: A,
    pub audit: Audit<A>,
    pub batch_bytes: usize,
    /// From then on every holder is asked to raise the format level.
    upgrade_ends: Duration,
    is_store_restored: bool,
    /// Whether the next epoch must begin in doubt.
    is_doubt_due: bool,
    /// The writes that were sent before two members came back. One may commit ahead of their notice.
    under_way: Vec<Arc<Txn>>,
    /// Whether a swap did. Its epoch may do nothing but release the lease, and the doubt is still due.
    is_epoch_void: bool,
    /// Whether the last write was a swap, which may have been sent by a process that began after a loss.
    is_holder_new: bool,
    /// While the fake store's last notice of doubt stands: which host has since answered which.
    since_notice: Option<[[bool; HOSTS]; HOSTS]>,
    /// The processes that ran when it was put. Only they could know of a lost epoch.
    ran_at_notice: [Option<ProcessId>; HOSTS],
}

pub struct Host<A: App> {
    pub process: Option<Process<A>>,
    pub clock: Clock,
    pub disk: Remembered,
    starts: u32,
    /// Until these times it cannot send to the cluster, hear from it, or serve peers.
    pub mute_until: Duration,
    pub deaf_until: Duration,
    pub cut_off_until: Duration,
}

impl<A: App> World<A> {
    pub fn new(seed: u64) -> Self {
        Self::in_weather(seed, Weather::draw)
    }

    pub fn in_weather(seed: u64, weather: impl FnOnce(&mut Schedule) -> Weather) -> Self {
        let mut schedule = Schedule::new(seed);
        let weather = weather(&mut schedule);
        let hosts = [(); HOSTS].map(|()| Host {
            process: None,
            clock: weather.draw_clock(&mut schedule),
            disk: Remembered::default(),
            starts: 0,
            mute_until: Duration::ZERO,
            deaf_until: Duration::ZERO,
            cut_off_until: Duration::ZERO,
        });
        (0..HOSTS).for_each(|host| schedule.within(0..=50, Event::Start { host }));
        schedule.at(FAULTS_FROM, Event::Fault);
        schedule.at(Duration::ZERO, Event::Load);
        Self {
            seed,
            weather,
            hosts,
            store: Store::default(),
            links: Links::default(),
            zones: None,
            app: A::new(&mut schedule),
            audit: Audit::new(),
            batch_bytes: *A::BATCH_BYTES.choose(&mut schedule.rng).expect("there are sizes"),
            // Splices need the newest level.
            upgrade_ends: FAULTS_UNTIL / 6 * if schedule.has_splices { 0 } else { seed % 7 } as u32,
            is_store_restored: false,
            is_doubt_due: false,
            under_way: Vec::new(),
            is_epoch_void: false,
            is_holder_new: false,
            since_notice: None,
            ran_at_notice: [None; HOSTS],
            schedule,
        }
    }

    /// Has the production members do the store's work.
    pub fn on_members(self) -> Self {
        self.on(picket_kv::Members::THREE)
    }

    /// The same with these.
    pub fn on(mut self, members: picket_kv::Members) -> Self {
        let is_cramped = self.weather != Weather::Calm;
        self.store.real = Some(Members::new(&mut self.schedule, is_cramped, members));
        self
    }

    pub fn run(self) -> Result<Coverage, Failure> {
        self.run_to(Self::strike_last)
    }

    /// Ends with a planned stop.
    pub fn run_to_stop(self) -> Result<Coverage, Failure> {
        self.run_to(|world| {
            world.run_until(world.schedule.now.max(HEALED))?;
            world.stop_and_start()
        })
    }

    pub fn run_to(
        mut self,
        end: fn(&mut Self) -> Result<(), Violation>,
    ) -> Result<Coverage, Failure> {
        tracing::info!(weather = ?self.weather);
        match self.run_phases().and_then(|()| end(&mut self)) {
            Ok(()) => Ok(self.schedule.coverage),
            Err(violation) => Err(Failure {
                seed: self.seed,
                at_ms: self.schedule.now.as_millis() as u64,
                violation,
            }),
        }
    }

    fn run_phases(&mut self) -> Result<(), Violation> {
        self.store.is_erratic = self.weather != Weather::StoreStalls;
        self.run_until(FAULTS_UNTIL)?;
        self.store.is_erratic = false;
        while let Err(unfinished) = self.check_finished() {
            if self.schedule.now > HEALED + RECOVERY {
                return Err(Violation::Stuck(unfinished));
            }
            self.store.clear_halts(&mut self.schedule);
            self.run_until(self.schedule.now + ms(250))?;
        }
        if self.weather == Weather::StoreStalls && self.audit.epoch() != Epoch(1) {
            return Err(Violation::Flapped);
        }
        Ok(())
    }

    fn strike_last(&mut self) -> Result<(), Violation> {
        match (self.schedule.one_in(10), &self.store.real) {
            (false, None) if self.schedule.one_in(10) => self.put_notices(),
            (false, None) if self.seed.is_multiple_of(10) => self.restart_after_going_back(),
            (false, _) => Ok(()),
            (true, None) => self.restore_old_store(),
            (true, Some(_)) => self.leave_only_disks(),
        }
    }

    /// A quorum loses power, and the holder dies. What the standbys have seen proves nothing.
    pub fn leave_only_disks(&mut self) -> Result<(), Violation> {
        self.run_until(self.schedule.now.max(HEALED) + ms(4_000))?;
        let (spared, real) = (self.schedule.rng.random_range(0..MEMBERS), &mut self.store.real);
        let quorum = &mut real.as_mut().expect("the members are real").quorum;
        let members = quorum.members();
        for id in members.without(MemberId::ALL[spared]).iter().take(members.quorum()) {
            quorum.stop(id, Stop::PowerLoss, Disk::Sound, ms(1_200));
        }
        for host in 0..HOSTS {
            if self.hosts[host].process.as_mut().and_then(Process::active).is_some() {
                self.kill(host, true, 0..=1_000);
            }
        }
        self.is_doubt_due = true;
        let end = self.schedule.now + ms(4_000);
        self.run_until(self.schedule.now + ms(1_190))?;
        self.under_way = self.store.real.iter().flat_map(Members::writes).collect();
        self.run_until(end)?;
        if self.is_epoch_void {
            self.run_until(end + RECOVERY)?;
        }
        if self.is_epoch_void { Err(Violation::Undoubted) } else { Ok(()) }
    }

    /// All three hosts lose power, and the store's leader runs 0.5.0 again, so it gives no notice.
    fn restart_after_going_back(&mut self) -> Result<(), Violation> {
        self.store.put_declaration(&mut self.schedule);
        self.run_until(self.schedule.now.max(HEALED) + ms(500))?;
        (0..HOSTS).for_each(|host| self.kill(host, true, 500..=1_000));
        self.run_until(self.schedule.now + ms(400))?;
        self.is_doubt_due = true;
        self.run_until(self.schedule.now + ms(4_000))
    }

    /// Notices of doubt come so closely that one meets the write that takes the last away.
    fn put_notices(&mut self) -> Result<(), Violation> {
        self.run_until(self.schedule.now.max(HEALED) + ms(500))?;
        for _ in 0..20 {
            self.put_notice();
            let next = self.schedule.soon(1..=80);
            self.run_until(next)?;
        }
        let victim = self.schedule.rng.random_range(0..HOSTS);
        if self.schedule.one_in(2) {
            // The holder may meet the last only after a standby has restarted and joined.
            self.put_notice();
            let until = self.schedule.now + ms(100);
            let others = self.hosts.iter_mut().enumerate().filter(|(index, _)| *index != victim);
            others.for_each(|(_, host)| host.mute_until = until);
        }
        self.kill(victim, false, 0..=20);
        self.run_until(self.schedule.now + ms(2_000))
    }

    fn put_notice(&mut self) {
        self.store.put_notice(&mut self.schedule);
        self.since_notice = Some(Default::default());
        self.ran_at_notice = self.hosts.each_ref().map(|host| Some(host.process.as_ref()?.id));
    }

    /// Only a takeover in doubt takes a notice away, or a holder that has since asked both other hosts.
    fn audit_notice(&mut self, txn: &Txn) -> Result<(), Violation> {
        let Some(answered) = self.since_notice else { return Ok(()) };
        let put = |prefix| txn.puts.iter().find(|(key, _)| key.starts_with(prefix));
        let is_sound = match put(keys::EPOCHS) {
            Some((_, takeover)) => is_in_doubt(takeover),
            None if self.store.has_notice() => put(keys::BATCHES).is_none(),
            None => {
                self.schedule.coverage.note("notices of doubt that a holder dispelled");
                let host = self.store.head().expect("a holder wrote it").host;
                let holder =
                    (0..HOSTS).find(|it| host == format!("host-{it}")).expect("it is ours");
                !self.is_holder_new
                    && (0..HOSTS).all(|other| other == holder || answered[holder][other])
            }
        };
        self.since_notice.take_if(|_| !self.store.has_notice());
        is_sound.then_some(()).ok_or(Violation::Undoubted)
    }

    pub fn check_finished(&mut self) -> Result<(), String> {
        let epoch = self.audit.epoch();
        let processes = self.hosts.iter_mut().flat_map(|host| &mut host.process);
        let is_serving =
            |log: &picket_log::Log| log.epoch() == epoch && log.gate().enter().is_some();
        if !processes.filter_map(Process::active).any(|active| is_serving(&active.log)) {
            return Err("no instance is active".into());
        }
        self.app.check_finished(&self.audit.state)
    }

    /// The store loses committed batches. Whichever instances restart, none may write to it.
    fn restore_old_store(&mut self) -> Result<(), Violation> {
        self.run_until(self.schedule.now.max(HEALED) + ms(2_000))?;
        let Some(revision) = self.store.revision_without_a_batch(&mut self.schedule) else {
            return Ok(());
        };
        self.schedule.coverage.note("stores restored from an old copy");
        for host in &mut self.hosts {
            if let Some(process) = &host.process {
                host.disk = process.remembered();
            }
        }
        self.store.restore(revision, &mut self.schedule);
        self.is_store_restored = true;
        for host in 0..HOSTS {
            if self.schedule.one_in(2) {
                self.kill(host, false, 0..=1_000);
            }
        }
        self.run_until(self.schedule.now + ms(3_000))
    }

    pub fn run_until(&mut self, end: Duration) -> Result<(), Violation> {
        while let Some(event) = self.schedule.pop_before(end) {
            self.handle(event)?;
        }
        Ok(())
    }

    fn handle(&mut self, event: Event) -> Result<(), Violation> {
        match event {
            Event::Tick(id) if self.is_alive(id) => {
                self.schedule.at(self.schedule.now + TICK, Event::Tick(id));
                return self.step(id.host, None);
            }
            Event::Stimulus(id, stimulus) if self.is_alive(id) => {
                return self.step(id.host, Some(stimulus));
            }
            Event::Resume(id) if self.is_alive(id) => return self.step(id.host, None),
            Event::Tick(_) | Event::Stimulus(..) | Event::Resume(_) => {}
            Event::Store(event) => {
                if let Some(txn) = self.store.handle(event, &mut self.schedule) {
                    return self.audit_commit(&txn);
                }
            }
            Event::Members => {
                let commits = self.store.run_members(&mut self.schedule)?;
                return commits.iter().try_for_each(|txn| self.audit_commit(txn));
            }
            Event::Asked { host, by, call } => self.answer_with_report(host, by, call),
            Event::AtPeer(link, input) => {
                return self.links.arrive_at_peer(link, input, &mut self.app, &mut self.schedule);
            }
            Event::Reaped(id, holder) => {
                let release = self.store.head().and_then(|head| Txn::release_dead(&head, holder));
                if let Some(txn) =
                    release.filter(|_| self.schedule.now >= self.hosts[id.host].mute_until)
                {
                    self.store.propose(None, Arc::new(txn), &mut self.schedule);
                }
            }
            Event::Zone(event) => return self.handle_zone_event(event),
            Event::Start { host } => self.start(host),
            Event::Load if self.schedule.now < FAULTS_UNTIL => {
                let (peer, messages) = self.app.add_load(&mut self.schedule);
                self.links.send_from_peer(peer, messages, &mut self.schedule);
                self.schedule.within(0..=A::LOAD_GAP_MS, Event::Load);
            }
            Event::Fault if self.schedule.now < FAULTS_UNTIL && self.weather != Weather::Calm => {
                self.schedule.within(0..=2_000, Event::Fault);
                return self.inject_fault();
            }
            Event::Load | Event::Fault => {}
        }
        Ok(())
    }

    fn audit_due_doubt(&mut self, txn: &Txn) -> Result<(), Violation> {
        let put = |prefix| txn.puts.iter().find(|(key, _)| key.starts_with(prefix));
        let was_under_way = self.under_way.iter().any(|it| std::ptr::eq(&**it, txn));
        match put(keys::EPOCHS) {
            Some((_, takeover)) if is_in_doubt(takeover) => {
                self.schedule.coverage.note("takeovers with only disks to go by");
                (self.is_doubt_due, self.is_epoch_void) = (false, false);
            }
            Some(_) if was_under_way && !self.is_epoch_void => {
                self.schedule.coverage.note("swaps that committed ahead of a notice");
                self.is_epoch_void = true;
            }
            Some(_) => return Err(Violation::Undoubted),
            None => {
                let holds =
                    |(_, head): &Pair| Head::parse(head).is_none_or(|it| it.released.is_none());
                let acts = put(keys::BATCHES).is_some() || put(keys::HEAD).is_some_and(holds);
                if self.is_epoch_void && acts {
                    return Err(Violation::Undoubted);
                }
            }
        }
        Ok(())
    }

    fn audit_commit(&mut self, txn: &Txn) -> Result<(), Violation> {
        self.audit_notice(txn)?;
        let puts = |prefix| txn.puts.iter().any(|(key, _)| key.starts_with(prefix));
        if puts(keys::HEAD) {
            self.is_holder_new = puts(keys::EPOCHS);
        }
        if self.is_doubt_due {
            self.audit_due_doubt(txn)?;
        }
        if !self.is_store_restored {
            return self.audit.committed(txn, &mut self.schedule);
        }
        let moves_head = txn.puts.iter().any(|(key, _)| key == keys::HEAD);
        // A parent knows no marks. Its release lets nobody act.
        let is_release = self.store.head().is_some_and(|head| head.released.is_some());
        if moves_head && !is_release { Err(Violation::UsedOldStore) } else { Ok(()) }
    }

    pub fn is_alive(&self, id: ProcessId) -> bool {
        self.hosts[id.host].process.as_ref().is_some_and(|process| process.id == id)
    }

    fn start(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        host.starts += 1;
        let id = ProcessId { host: index, start: host.starts };
        let config = Config {
            cluster: "sim".into(),
            key: KEY,
            host: format!("host-{index}"),
            holder: HolderId(self.schedule.rng.random()),
            members: MEMBERS,
            other_hosts: HOSTS - 1,
            timings: Timings::with_lease(ms([500, 300, 500, 200][self.seed as usize % 4])),
            batch_bytes: self.batch_bytes,
            first_level: if self.upgrade_ends.is_zero() {
                Level::NEWEST
            } else {
                Level::OLDEST_LIVE
            },
            unix_ms: || 0,
        };
        host.process = Some(Process::new(id, config, host.disk.clone()));
        self.schedule.within(0..=1, Event::Tick(id));
    }

    /// Ends a host's process. Unless the host goes silent, peers are reset and the parent reaps it.
    pub fn kill(&mut self, host: usize, silently: bool, down_ms: std::ops::RangeInclusive<u64>) {
        let Some(mut process) = self.hosts[host].process.take() else { return };
        tracing::info!(ms = self.schedule.now.as_millis() as u64, host, silently, "process ends");
        self.store.end_watch(process.id);
        self.schedule.within(down_ms, Event::Start { host });
        if !silently {
            let ended = process.active().map(|active| active.disconnect()).unwrap_or_default();
            self.links.reset(ended, &mut self.schedule);
            self.schedule.within(0..=50, self.after_reaping(process.id, process.holder));
        }
    }

    /// Lets a process run once. It may die or freeze between any two parts of this.
    fn step(&mut self, index: usize, stimulus: Option<Stimulus>) -> Result<(), Violation> {
        let (now, host) = (self.schedule.now, &mut self.hosts[index]);
        let process = host.process.as_mut().expect("it is alive");
        process.kernel.set_time(host.clock.read(now));
        if process.kernel.has_killed() {
            self.schedule.coverage.note("kills by the kernel timer");
            self.kill(index, false, 100..=2_000);
            return Ok(());
        }
        match stimulus {
            Some(answer @ Stimulus::Answer(..)) if now < host.deaf_until => {
                self.schedule.at(host.deaf_until, Event::Stimulus(process.id, answer));
                return Ok(());
            }
            stimulus => process.backlog.extend(stimulus),
        }
        if now < process.frozen_until {
            return Ok(());
        }
        let stimulus = process.backlog.pop_front();
        if !process.backlog.is_empty() {
            self.schedule.at(now, Event::Resume(process.id));
        }
        if let Some(outgoing) = process.in_hand.take() {
            self.send(index, outgoing)?;
        }

        let mut process = self.hosts[index].process.take().expect("it is alive");
        let is_tick = stimulus.is_none();
        stimulus.map_or(Ok(()), |stimulus| process.handle(stimulus, &self.links))?;
        let mut process = process.take_over(&self.app, &self.audit, &mut self.schedule)?;
        let id = process.id;
        if let Some(active) = process.active() {
            self.store.end_watch(id);
            if now >= self.upgrade_ends {
                active.log.raise_level(Level::NEWEST);
            }
            if active.work(&mut self.audit, &mut self.schedule)? {
                self.schedule.within(0..=2, Event::Resume(id));
            }
        }
        let host = &mut self.hosts[index];
        if is_tick && self.schedule.one_in(50) {
            host.disk = process.remembered();
        }
        host.process = Some(process);
        if !is_tick && self.interrupt(index) || self.pass_gate(index)? {
            return Ok(());
        }
        self.drive(index)
    }

    /// Sends what the gate lets out, and says whether the process was interrupted.
    fn pass_gate(&mut self, host: usize) -> Result<bool, Violation> {
        loop {
            let process = self.hosts[host].process.as_mut().expect("it is alive");
            let Some(outgoing) = process.active().and_then(|active| active.pass_gate()) else {
                return Ok(false);
            };
            process.in_hand = Some(outgoing);
            if self.interrupt(host) {
                self.schedule.coverage.note("stops between the gate's check and the send");
                return Ok(true);
            }
            let outgoing =
                self.hosts[host].process.as_mut().and_then(|process| process.in_hand.take());
            self.send(host, outgoing.expect("it is in hand"))?;
        }
    }

    fn send(&mut self, host: usize, outgoing: Outgoing) -> Result<(), Violation> {
        let process = self.hosts[host].process.as_mut().expect("it is alive");
        let (id, active) = (process.id, process.active().expect("only a holder sends"));
        let epoch = active.log.epoch();
        if epoch < self.audit.epoch() {
            if self.weather != Weather::LyingClocks {
                return Err(Violation::Superseded);
            }
            self.schedule.coverage.note("superseded sends under lying clocks");
        }
        match outgoing {
            Outgoing::Dial { peer } => {
                active.dialled(peer, self.links.dial(id, peer, &mut self.schedule))
            }
            Outgoing::Message { link, appends, bytes } => {
                self.audit.check_committed(epoch, appends)?;
                self.links.send_message((id, link), bytes, &mut self.schedule)?;
            }
            Outgoing::Resume(from) => self.links.resume((id, epoch), &from, &mut self.schedule),
        }
        Ok(())
    }

    /// Advances the protocol, and makes its calls.
    fn drive(&mut self, index: usize) -> Result<(), Violation> {
        self.test_reach(index)?;
        self.drive_tunnel(index);
        let host = &mut self.hosts[index];
        let process = host.process.as_mut().expect("it is alive");
        let (id, leaves) = (process.id, host.mute_until.max(self.schedule.now));
        for call in process.advance() {
            if let (Request::Write(txn), Some(_)) = (&call.request, process.active()) {
                self.audit.sent(txn, &mut self.schedule);
            }
            let arrives = leaves + (self.schedule.soon(0..=2) - self.schedule.now);
            let event = match call {
                Call { id: call, request: Request::Report } => {
                    store::answer(
                        Some((id, call)),
                        Answer::Failed,
                        self.schedule.now + ms(1_000),
                        &mut self.schedule,
                    );
                    Event::Asked { host: (index + 1 + call.to) % HOSTS, by: id, call }
                }
                call => Event::Store(StoreEvent::Arrive(id, call)),
            };
            self.schedule.at(arrives, event);
        }
        let Some(active) = process.active() else { return Ok(()) };
        if active.is_offline() {
            let ended = active.disconnect();
            ended
                .iter()
                .for_each(|_| self.schedule.coverage.note("connections dropped while offline"));
            self.links.reset(ended, &mut self.schedule);
        }
        if active.holder.ended().is_some() && active.holder.remembered().proof.is_some() {
            host.disk = active.holder.remembered();
        }
        match active.holder.ended() {
            None => return Ok(()),
            Some(Ended::Superseded(_)) => {
                self.schedule.coverage.note("holders told of a successor")
            }
            Some(Ended::HandedOver) => {}
            Some(Ended::Halted(reason)) if reason == EXPECTED_HALT => {
                host.disk = active.holder.remembered()
            }
            Some(_) if self.is_store_restored => host.disk = active.holder.remembered(),
            Some(ended) => return Err(Violation::FalseAlarm(ended.to_string())),
        }
        self.kill(index, false, 100..=1_500);
        Ok(())
    }

    fn answer_with_report(&mut self, host: usize, by: ProcessId, call: CallId) {
        let could_know = self.ran_at_notice[host].is_some_and(|id| self.is_alive(id));
        self.since_notice.iter_mut().for_each(|answered| answered[by.host][host] |= could_know);
        let (now, host) = (self.schedule.now, &self.hosts[host]);
        let answer = match &host.process {
            _ if now < host.deaf_until.max(host.mute_until) => return,
            Some(process) if now < process.frozen_until => return,
            Some(process) => Answer::Report(process.report()),
            None => Answer::Failed,
        };
        store::answer(Some((by, call)), answer, now, &mut self.schedule);
    }
}

fn is_in_doubt(takeover: &[u8]) -> bool {
    String::from_utf8_lossy(takeover).contains(r#""memory_survived":false"#)
}
