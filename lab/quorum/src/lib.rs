//! The store's production members, over a simulated network and disks. A seed replays a run.
//!
//! Connections stall and break, and what a dead process sent can still arrive. Disks are slow, hang,
//! fail to sync and to open, tear and lose their last writes, go back to any earlier state, and have bits
//! flipped. Every step is checked against the one history that the store must have.

mod changes;
mod disk;
mod faults;
mod history;
mod host;
mod lasting;
mod network;
pub mod storm;

use std::collections::BTreeMap;
use std::time::Duration;

use picket_consensus::{Call, ClientId, Damage, Order, Settings, TICK};
use picket_kv::{MemberId, Members, PerMember, Request, Response, Roster, Status};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::faults::{Backup, Disk, Stop};
use self::history::History;
use self::host::{Host, ProcessId};
use self::network::{Network, Packet};

/// The mark of each override that a member has accepted.
const OVERRIDES: &str = "overrides";

/// Something that the store's clients or an auditor can see.
#[derive(Debug)]
pub enum News {
    /// A member has answered. A call to a member that is not running, or that dies, gets no answer.
    Response(Call, Response),
    /// The write of this call has committed. These come in the order of the commits.
    Committed(Call),
}

enum Event {
    Tick(ProcessId),
    Synced(ProcessId),
    Saved(ProcessId, picket_consensus::Image),
    Loaded(ProcessId, picket_consensus::Image, Vec<picket_consensus::Entry>),
    Packet(ProcessId, Packet),
    Request(ProcessId, Call, Request),
    Start(MemberId),
    /// Cuts a member off for up to this long.
    Isolate(MemberId, Duration),
    /// Has a member lose power, and start at once from an old disk.
    Forget(MemberId),
    /// Gives a seat back to its newest machine.
    Reseat(MemberId),
}

impl Event {
    /// The process that it is for.
    fn process(&self) -> Option<ProcessId> {
        match self {
            Self::Start(_) | Self::Isolate(..) | Self::Forget(_) | Self::Reseat(_) => None,
            Self::Tick(id)
            | Self::Synced(id)
            | Self::Saved(id, _)
            | Self::Loaded(id, ..)
            | Self::Packet(id, _)
            | Self::Request(id, ..) => Some(*id),
        }
    }
}

/// The members, and the time that they live in.
pub struct Quorum {
    /// What has happened since this was last emptied.
    pub news: Vec<News>,
    /// How often each rare thing has happened.
    pub marks: BTreeMap<&'static str, u64>,
    /// What members have found wrong with themselves. Each then started again with an empty disk.
    pub damage: Vec<(MemberId, Damage)>,
    now: Duration,
    rng: ChaCha8Rng,
    events: BTreeMap<(Duration, u64), Event>,
    serial: u64,
    settings: Settings,
    hosts: PerMember<Host>,
    /// The last that any member has applied.
    roster: Roster,
    /// Those before it.
    former: Vec<picket_kv::Voters>,
    /// A seat's other machine, old or new. It stands still until it [swaps](Self::swap) places.
    aside: PerMember<Option<Host>>,
    /// The change that a storm keeps asking for.
    wanted: Option<picket_kv::Change>,
    network: Network,
    history: History,
    /// Those that random faults leave alone. While they are a quorum, there must be no doubt.
    spared: Members,
}

/// A number of milliseconds.
pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

impl Quorum {
    /// Founds a store and starts its members. `tune` changes their settings.
    pub fn new(seed: u64, tune: impl FnOnce(&mut Settings, &mut ChaCha8Rng)) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let mut settings = Settings::new(MemberId::ALL[0], 0);
        tune(&mut settings, &mut rng);
        let mut quorum = Self {
            news: Vec::new(),
            marks: BTreeMap::new(),
            damage: Vec::new(),
            now: Duration::ZERO,
            rng,
            events: BTreeMap::new(),
            serial: 0,
            roster: changes::founding(settings.members),
            former: Vec::new(),
            settings,
            aside: Default::default(),
            wanted: None,
            hosts: Default::default(),
            network: Network::default(),
            history: History::default(),
            spared: Members::default(),
        };
        quorum.members().iter().for_each(|id| quorum.start(id));
        quorum
    }

    /// Makes the limits so small that images are saved and sent all the time.
    pub fn cramp(settings: &mut Settings, rng: &mut ChaCha8Rng) {
        settings.kept_log_bytes = 1 << rng.random_range(6..16);
        settings.save_every_bytes = 1 << rng.random_range(8..16);
        settings.frame_bytes = 1 << rng.random_range(5..14);
        settings.unsynced_bytes = 1 << rng.random_range(14..24);
        settings.pact_after = ms(rng.random_range(0..600));
    }

    /// Who the members are.
    pub fn members(&self) -> Members {
        self.roster.members()
    }

    /// The same with any arbiters that were removed, which run on.
    fn machines(&self) -> Members {
        let had_arbiters = self.roster.goal.generations[MemberId::ARBITERS[0].index()].0 > 0;
        if had_arbiters { Members::FIVE } else { self.members() }
    }

    /// What each running member says of itself.
    pub fn statuses(&self) -> Vec<Option<Status>> {
        self.members().iter().map(|id| self.status(id)).collect()
    }

    /// The simulated time.
    pub fn now(&self) -> Duration {
        self.now
    }

    /// When the next event is due.
    pub fn next_time(&self) -> Duration {
        self.events.first_key_value().map_or(self.now + TICK, |((time, _), _)| *time)
    }

    /// Runs all that is due by `end`, or says which promise was broken.
    pub fn run_until(&mut self, end: Duration) -> Result<(), String> {
        while self.history.violation.is_none()
            && let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end)
        {
            self.now = next.key().0;
            let event = next.remove();
            self.handle(event);
        }
        self.now = self.now.max(end);
        self.history.violation.clone().map_or(Ok(()), Err)
    }

    /// Gives a member a request at `time`, and returns whether it is running.
    pub fn request_at(
        &mut self,
        time: Duration,
        to: MemberId,
        call: Call,
        mut request: Request,
    ) -> bool {
        let Some(process) = self.hosts[to.index()].process_id() else { return false };
        self.history.follow(call, &mut request);
        self.at(time, Event::Request(process, call, request));
        true
    }

    /// Tells every member that a client has gone.
    pub fn end_client(&mut self, client: ClientId) {
        let processes = self.hosts.iter_mut().flat_map(|host| &mut host.process);
        processes.for_each(|process| process.member.handle_client_gone(client));
    }

    /// Gives a running member an operator's order.
    pub fn order(&mut self, id: MemberId, order: Order) -> Result<(), &'static str> {
        let process = self.hosts[id.index()].process.as_mut().ok_or("it is not running")?;
        let outcome = process.member.handle_order(order);
        if order == Order::AcceptDataLoss && outcome.is_ok() {
            self.mark(OVERRIDES);
        }
        self.carry_out(id);
        outcome
    }

    /// What a running member says of itself.
    pub fn status(&self, id: MemberId) -> Option<Status> {
        Some(self.hosts[id.index()].process.as_ref()?.member.status())
    }

    /// Whether a member runs, and is to read its disk at full speed.
    pub fn is_state_awaited(&self, id: MemberId) -> bool {
        self.hosts[id.index()].process.as_ref().is_some_and(|it| it.member.is_state_awaited())
    }

    /// A checksum of a running member's state.
    pub fn digest(&self, id: MemberId) -> Option<u64> {
        Some(self.hosts[id.index()].process.as_ref()?.member.image().digest())
    }

    /// Stops checking the history, for a test that goes beyond what the store withstands.
    pub fn expect_loss(&mut self) {
        self.history.is_void = true;
    }

    /// How many writes have committed.
    pub fn commits(&self) -> usize {
        self.history.len()
    }

    fn mark(&mut self, what: &'static str) {
        *self.marks.entry(what).or_default() += 1;
    }

    fn pick(&mut self, among: Members) -> MemberId {
        *Vec::from_iter(among.iter()).choose(&mut self.rng).expect("there are some")
    }

    fn next_serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    /// Events of one time keep the order in which they were added.
    fn at(&mut self, time: Duration, event: Event) {
        let key = (time.max(self.now), self.next_serial());
        self.events.insert(key, event);
    }

    /// A length of time up to `most`, with short ones likelier.
    fn draw(&mut self, most: Duration) -> Duration {
        most.mul_f64(self.rng.random::<f64>().powi(3))
    }

    fn handle(&mut self, event: Event) {
        let id = match &event {
            Event::Start(id) => return self.start(*id),
            Event::Reseat(id) => return self.reseat(*id),
            Event::Isolate(id, longest) => return self.isolate(*id, *longest),
            Event::Forget(id) => return self.stop(*id, Stop::PowerLoss, Disk::Old, ms(20)),
            _ => event.process().expect("the rest are for one"),
        };
        let aside = self.aside[id.member.index()].as_mut().and_then(|host| host.process.as_mut());
        if let Some(process) = aside.filter(|process| process.id == id) {
            return match event {
                Event::Tick(_) => self.at(self.now + TICK, event),
                _ => process.backlog.push_back(event),
            };
        }
        let host = &mut self.hosts[id.member.index()];
        let Some(process) = host.process.as_mut().filter(|process| process.id == id) else {
            return;
        };
        let is_tick = matches!(event, Event::Tick(_));
        if !is_tick {
            process.backlog.push_back(event);
        }
        let is_frozen = self.now < process.frozen_until;
        if is_tick {
            self.at(self.now + TICK, Event::Tick(id));
        }
        if !is_frozen {
            self.run(id.member, is_tick);
        }
        if is_tick {
            self.end_wait_of_new_store();
        }
    }
}
