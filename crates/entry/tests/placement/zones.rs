//! Three hosts and their network, in virtual time.

use std::array::from_fn;
use std::time::Duration;

use picket_entry::{
    Answer, HOSTS, Layout, Lease, Links, Options, PathState, Proof, Relay, RelayId, Request,
    Sender, View,
};
use picket_log::{Epoch, Gate, Gatekeeper, HolderId, Time};
use picket_succession::{Defect, Judge, Seen, Test, Turn, Yield, place};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub const ROUTED: Layout = Layout::Routed { is_translated: false };
pub const TRANSLATED: Layout = Layout::Routed { is_translated: true };
pub const NEVER: u64 = 1 << 30;
const STEP_MS: u64 = 5;
const CUT_OFF_AFTER: Duration = Duration::from_secs(3);

pub struct Zones {
    pub now: Time,
    pub hosts: [Host; HOSTS],
    /// The host to which the network sends the address.
    pub address_at: Option<usize>,
    pub moves: usize,
    /// Whether what one host sends another is lost.
    pub is_cut: [[bool; HOSTS]; HOSTS],
    /// The share of it that is lost at random.
    pub loss: [[f64; HOSTS]; HOSTS],
    pub rng: ChaCha8Rng,
    /// The hosts whose tests have long failed, if nothing else gives the judge any.
    lacking: Option<[bool; HOSTS]>,
    /// Those that count as stalled, whatever the judge finds.
    pub stalled: [bool; HOSTS],
    /// What the active has last decided of its lease.
    pub yields: Option<Yield>,
    pub passes_knocks: bool,
    pub peers_speak: bool,
    /// What standbys see once the active is lost.
    pub without_active: Lease,
    layout: Layout,
    pub active: usize,
    /// Counts processes and epochs.
    count: u64,
}

#[derive(Default)]
pub struct Host {
    pub relay: Option<Relay>,
    pub instance: Option<(HolderId, Links)>,
    pub judge: Judge,
    pub keeper: Option<Gatekeeper>,
    /// How long it must ask before it gets the address.
    pub move_ms: u64,
    pub is_narrow: bool,
    /// Whether what it sends to peers is lost.
    pub is_mute: bool,
    /// How long its relay's answers take.
    pub answer_ms: u64,
    /// Those on their way: when each arrives, and where.
    answers: Vec<(Time, usize, Answer)>,
    asked_ms: u64,
}

impl Zones {
    /// Host 0 has just won, and a move takes a second.
    pub fn cold(layout: Layout) -> Self {
        let mut zones = Self {
            now: Time::default() + Duration::from_secs(100),
            hosts: from_fn(|_| Host { move_ms: 1_000, ..Host::default() }),
            address_at: None,
            moves: 0,
            is_cut: Default::default(),
            loss: Default::default(),
            rng: ChaCha8Rng::seed_from_u64(0),
            lacking: None,
            stalled: [false; HOSTS],
            yields: None,
            passes_knocks: true,
            peers_speak: false,
            without_active: Lease::MayPass,
            layout,
            active: 0,
            count: 0,
        };
        (0..HOSTS).for_each(|host| zones.start(host));
        zones.take_over(0);
        zones
    }

    /// Packets enter at host 0, and `active` holds the lease.
    pub fn settled(layout: Layout, active: usize) -> Self {
        let mut zones = Self::cold(layout);
        zones.run(2_000);
        zones.start_instance(0);
        zones.take_over(active);
        zones.run(2_000);
        zones.moves = 0;
        zones
    }

    pub fn start(&mut self, host: usize) {
        self.start_instance(host);
        self.hosts[host].relay =
            Some(Relay::new(RelayId(self.count.to_be_bytes()), host, CUT_OFF_AFTER));
    }

    pub fn start_instance(&mut self, own: usize) {
        self.count += 1;
        let (layout, lease) = (self.layout, Duration::from_millis(200));
        let links = Links::new(Options { layout, own, lease, lost_after: CUT_OFF_AFTER });
        self.hosts[own].judge = Judge::default();
        self.hosts[own].judge.own = own;
        self.hosts[own].instance = Some((HolderId(self.count.to_be_bytes()), links));
    }

    pub fn lose(&mut self, host: usize) {
        (self.hosts[host].relay, self.hosts[host].instance) = (None, None);
    }

    pub fn take_over(&mut self, host: usize) {
        (self.active, self.count) = (host, self.count + 1);
        let ((gate, keeper), epoch) = (Gate::detached(), Epoch(self.count));
        self.hosts[host].keeper = Some(keeper);
        let mut turn = Turn::new(self.now, &[]);
        turn.is_cheap = true;
        (self.hosts[host].judge.turn, self.yields) = (Some(turn), None);
        self.links().open(epoch, gate);
    }

    /// The active's.
    pub fn links(&mut self) -> &mut Links {
        &mut self.hosts[self.active].instance.as_mut().unwrap().1
    }

    /// Tells the active which hosts' tests fail.
    pub fn set_uplinks(&mut self, lacking: [bool; HOSTS]) {
        self.lacking = Some(lacking);
        self.judge_at(self.active);
    }

    fn judge_at(&mut self, own: usize) {
        let (now, Host { judge, instance: Some((_, links)), .. }) =
            (self.now, &mut self.hosts[own])
        else {
            return;
        };
        for (host, lacks) in self.lacking.into_iter().flatten().enumerate() {
            let test = Test { peers: Some(if lacks { 0.0 } else { 1.0 }), ..Test::default() };
            let mut seen = Seen::default();
            seen.tests.extend((0..6).map(|index| (Duration::from_millis(500 * index), test)));
            judge.handle_answer(now, now, host, Some(seen));
        }
        judge.relays = Some(links.measures(now));
        let mut verdicts = judge.judge(now);
        for (verdict, has_stalled) in verdicts.iter_mut().zip(self.stalled) {
            verdict.defect = verdict.defect.or(has_stalled.then_some(Defect::Stalled));
        }
        let placement = place(now, own, judge.turn, &verdicts);
        links.handle_placement(placement);
        self.yields = if own == self.active { placement.lease } else { self.yields };
    }

    pub fn is_mending(&mut self) -> bool {
        self.judge_at(self.active);
        self.hosts[self.active].judge.judge(self.now)[self.active].is_mending
    }

    pub fn view(&mut self) -> View {
        let now = self.now;
        self.links().view(now)
    }

    pub fn state(&mut self, path: usize) -> PathState {
        let now = self.now;
        self.links().state(now, path)
    }

    /// The host through which the active would send now.
    pub fn exit(&mut self) -> Option<usize> {
        let now = self.now;
        self.links().permit(now, 0).map(|(host, _)| host)
    }

    pub fn requests(&self) -> [Request; HOSTS] {
        from_fn(|host| {
            self.hosts[host].relay.as_ref().map_or(Request::Withdraw, |it| it.request(self.now))
        })
    }

    pub fn run(&mut self, ms: u64) {
        (0..ms / STEP_MS).for_each(|_| self.step());
    }

    pub fn ms_until(&mut self, is_done: impl Fn(&mut Self) -> bool) -> u64 {
        for ms in (0..600_000).step_by(STEP_MS as usize) {
            if is_done(self) {
                return ms;
            }
            self.step();
        }
        panic!("it never happens");
    }

    fn step(&mut self) {
        self.now = self.now + Duration::from_millis(STEP_MS);
        (0..HOSTS).for_each(|host| self.deliver_answers(host));
        for host in 0..HOSTS {
            // Standbys are judged less often, to save time.
            let every_ms = if host == self.active { 25 } else { 250 };
            if self.now.ns.is_multiple_of(every_ms * 1_000_000) {
                self.judge_at(host);
            }
        }
        (0..HOSTS).for_each(|host| self.greet_from(host));
        for (index, (request, host)) in self.requests().into_iter().zip(&mut self.hosts).enumerate()
        {
            host.asked_ms = if request == Request::Move { host.asked_ms + STEP_MS } else { 0 };
            if host.asked_ms == host.move_ms {
                self.moves += usize::from(self.address_at.replace(index) != Some(index));
            }
        }
        if self.peers_speak {
            self.arrive(Proof::Peer);
        }
    }

    fn greet_from(&mut self, from: usize) {
        let is_renewed = self.hosts[self.active].instance.is_some();
        let (now, Some((holder, links))) = (self.now, &mut self.hosts[from].instance) else {
            return;
        };
        links.handle_lease(if is_renewed {
            Lease::RenewedBy(self.active)
        } else {
            self.without_active
        });
        let (holder, greetings) = (*holder, links.poll_greetings(now));
        for (to, greeting) in greetings.into_iter().flatten().enumerate() {
            let is_lost = self.is_lost(from, to) || greeting.is_padded && self.hosts[to].is_narrow;
            let Some(relay) = self.hosts[to].relay.as_mut().filter(|_| !is_lost) else { continue };
            let answer = relay.handle_greeting(now, (holder, from), &greeting);
            if !self.is_lost(to, from) {
                let due = now + Duration::from_millis(self.hosts[to].answer_ms);
                self.hosts[to].answers.push((due, from, answer));
                self.deliver_answers(to);
            }
            if greeting.knock && self.passes_knocks && self.address_at != Some(to) {
                self.arrive(Proof::Knock);
            }
        }
    }

    fn is_lost(&mut self, from: usize, to: usize) -> bool {
        self.is_cut[from][to]
            || self.loss[from][to] > 0.0 && self.rng.random_bool(self.loss[from][to])
    }

    fn deliver_answers(&mut self, from: usize) {
        let due = Vec::from_iter(self.hosts[from].answers.extract_if(.., |it| it.0 <= self.now));
        for (_, to, answer) in due {
            if let Some((_, links)) = &mut self.hosts[to].instance {
                links.handle_answer(self.now, from, answer);
            }
        }
    }

    fn arrive(&mut self, proof: Proof) -> Option<usize> {
        let entry = self.address_at?;
        let served = self.hosts[entry].relay.as_ref()?.serves()?;
        let is_receipt = proof == Proof::Peer && !self.hosts[entry].is_mute;
        let (holder, links) = self.hosts[self.active].instance.as_mut()?;
        if served != *holder || self.is_cut[entry][self.active] {
            return None;
        }
        if is_receipt {
            links.handle_receipt(self.now, entry, Sender::Dialled);
        }
        let sender = if proof == Proof::Peer { Sender::Dialled } else { Sender::Stranger };
        links.handle_arrival(self.now, entry, sender, Some(proof))
    }
}
