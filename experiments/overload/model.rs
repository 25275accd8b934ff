//! `capacity.toml`'s mix in virtual time: BOLT 2's exchange, the line, rests, slots and the room for
//! small HTLCs. Peers take no time. Costs are fitted to a trace of the node on two cores.
//!
//! `rustc -O --edition 2024 model.rs`, and set the fields of `Knobs` in the environment.
//! With none it is `overload:4000` on 0.7.0. `journal/overload-window.md` names the trials.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::mem::take;

/// Microseconds.
type Time = i64;
const MS: Time = 1_000;
const S: Time = 1_000_000;

macro_rules! knobs {
    ($($name:ident = $default:expr),*) => {
        #[derive(Clone, Copy)]
        struct Knobs { $($name: i64),* }
        fn knobs() -> Knobs {
            Knobs { $($name: std::env::var(stringify!($name)).map_or($default, |it| it.parse().unwrap())),* }
        }
    };
}
knobs!(
    rate = 4000,
    shards = 2,
    secs = 50,
    crash = 35,
    cost = 125,
    seeds = 4,
    allowance = 16000,
    from = 250,
    halves = 80,
    widest = 64,
    least = 1,
    spare = 0,
    tidy = 0,
    tidychk = 0,
    fat = 0,
    fresh = 0,
    hurry = 0,
    cramped = 40,
    part = 2,
    rest = 400,
    silence = 150,
    commit = 18,
    grace = 0,
    sticky = 0,
    x = 0,
    target = 0,
    gain = 1000,
    zipf = 80,
    soft = 0
);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Update {
    Add(usize),
    Remove(usize),
}
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Commit {
    new: Vec<Update>,
    acks: Vec<Update>,
}
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Arrive,
    Tick,
    Sample(usize),
    Serve(usize),
    Wake(usize),
    Helped(usize),
    Answer(usize),
    NodeCommit(usize, Commit),
    NodeRevoke(usize),
    PeerCommit(usize, Commit),
    PeerRevoke(usize),
}
#[derive(Default)]
struct Side {
    owed: Commit,
    flying: Option<Vec<Update>>,
}
#[derive(Default)]
struct Channel {
    node: Side,
    peer: Side,
    rtt: Time,
    slots: usize,
    budget: f64,
    unread: Option<Commit>,
    is_coming: bool,
    places: [Option<(Time, Time)>; 2],
    payer: VecDeque<usize>,
    payer_slots: usize,
    htlcs: usize,
    outgoing: usize,
    pending: usize,
    small: [(usize, f64); 2],
    inward: Vec<usize>,
    outward: Vec<usize>,
    repaid: Time,
    resting: Time,
    silent: Time,
    has_kept: bool,
    wanted_at: Time,
    paid_at: Time,
    hurried: usize,
    express: usize,
    cramped_until: Time,
}
#[derive(Clone, Copy, Default)]
struct Payment {
    from: usize,
    to: usize,
    sat: f64,
    hold: Time,
    settles: bool,
    is_shed: bool,
    has_room: bool,
    is_hurried: bool,
    is_express: bool,
    locked_at: Time,
    routed_at: Time,
    sample: Option<usize>,
}
#[derive(Default)]
struct Shard {
    ready: BTreeSet<(Time, usize, usize)>,
    arrivals: BTreeSet<(Time, usize, usize)>,
    free_at: Time,
    is_serving: bool,
    halvings: f64,
}
struct World {
    k: Knobs,
    now: Time,
    rng: u64,
    count: u64,
    events: BinaryHeap<Reverse<(Time, u64, Event)>>,
    channels: Vec<Channel>,
    shards: Vec<Shard>,
    payments: Vec<Payment>,
    ranks: [Vec<usize>; 2],
    zipf: Vec<f64>,
    used: i64,
    samples: Vec<(usize, Time, usize)>,
    through: Vec<Time>,
    done: usize,
    refused: usize,
    cpu: Time,
    lags: Vec<Time>,
    slow: [usize; 2],
}
const CLASSES: [(usize, usize, f64, f64, Time); 3] =
    [(0, 400, 1e8, 0.6, 2_500), (400, 2800, 1e7, 0.8, 12_000), (3200, 800, 2e6, 0.7, 70_000)];
const CHECK: usize = 0;
const SIGN: usize = 1;

impl Channel {
    fn take_room(&mut self, way: usize, sat: f64) -> bool {
        let (count, sum) = &mut self.small[way];
        let is_small = (546.0..37e3).contains(&sat);
        let fits = *count < 30 || *sum + sat <= self.budget;
        if is_small && fits {
            *count += 1;
            *sum += sat;
        }
        !is_small || fits
    }
    fn free_room(&mut self, way: usize, sat: f64) {
        if (546.0..37e3).contains(&sat) {
            self.small[way].0 -= 1;
            self.small[way].1 -= sat;
        }
    }
}

impl World {
    fn random(&mut self) -> f64 {
        self.rng = self.rng.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        ((self.rng >> 12) as f64 + 0.5) / (1u64 << 52) as f64
    }
    fn below(&mut self, n: usize) -> usize {
        (self.random() * n as f64) as usize
    }
    fn lognormal(&mut self, median: f64, sigma: f64) -> f64 {
        median
            * (sigma
                * (-2.0 * self.random().ln()).sqrt()
                * (std::f64::consts::TAU * self.random()).cos())
            .exp()
    }
    fn after(&mut self, wait: Time, event: Event) {
        self.count += 1;
        self.events.push(Reverse((self.now + wait, self.count, event)));
    }
    fn shard(&self, c: usize) -> usize {
        c % self.shards.len()
    }
    fn since_crash(&self) -> Time {
        self.now - self.k.crash * S
    }
    fn lag(&self, c: usize) -> Time {
        self.shards[self.shard(c)].arrivals.first().map_or(0, |it| (self.now - it.0).max(0))
    }
    fn spend(&mut self, c: usize, us: usize) {
        // Handshakes take most of the first seconds, and then a standby is missing.
        let slow = match self.since_crash() {
            0..3_000_000 => 40,
            3_000_000..7_000_000 => 12,
            _ => 10,
        };
        let (us, s) = (us as Time * self.k.cost * slow / 1000, self.shard(c));
        self.shards[s].free_at = self.shards[s].free_at.max(self.now) + us;
        self.cpu += us;
    }
    fn end(&mut self, way: usize) -> usize {
        let (first, n, ..) = CLASSES[match self.random() {
            ..0.45 => 0,
            ..0.95 => 1,
            _ => 2,
        }];
        let at = self.random() * self.zipf[n - 1];
        self.ranks[way][first + self.zipf.partition_point(|it| *it < at)]
    }
    fn pay(&mut self, payment: Payment) {
        self.channels[payment.from].payer.push_back(self.payments.len());
        self.payments.push(payment);
        self.peer_signs(payment.from);
    }
    fn peer_signs(&mut self, c: usize) {
        let ch = &mut self.channels[c];
        if ch.peer.flying.is_some() {
            return;
        }
        while ch.payer_slots < ch.slots
            && let Some(p) = ch.payer.pop_front()
        {
            ch.payer_slots += 1;
            ch.peer.owed.new.push(Update::Add(p));
        }
        if ch.peer.owed == Commit::default() {
            return;
        }
        let (commit, wait) = (take(&mut ch.peer.owed), ch.rtt / 2 + 3 * MS);
        ch.peer.flying = Some(commit.acks.clone());
        self.after(wait, Event::NodeCommit(c, commit));
    }
    fn send(&mut self, c: usize, event: Event) {
        self.after(self.channels[c].rtt / 2 + self.k.commit * MS, event);
    }
    fn is_cramped(&self, c: usize) -> bool {
        let ch = &self.channels[c];
        ch.htlcs >= (self.k.cramped as usize).min(ch.slots / self.k.part as usize)
            || !ch.inward.is_empty()
    }
    fn join(&mut self, c: usize, job: usize, moves_on: bool) {
        let (s, k) = (self.shard(c), self.k);
        let ch = &mut self.channels[c];
        let mut due = self.now
            + if moves_on {
                0
            } else if job == SIGN {
                k.tidy * MS
            } else {
                k.tidychk * MS
            };
        due += k.fat * MS * (ch.htlcs.min(20) as Time) / 20 + (-k.fat).max(0) * MS;
        let mut turn = due - if ch.express > 0 { k.fresh * MS } else { 0 };
        let shard = &mut self.shards[s];
        if let Some((old, old_due)) = ch.places[job] {
            shard.ready.remove(&(old, c, job));
            shard.arrivals.remove(&(old_due, c, job));
            (turn, due) = (turn.min(old), due.min(old_due));
        }
        ch.places[job] = Some((turn, due));
        shard.ready.insert((turn, c, job));
        shard.arrivals.insert((due, c, job));
        if !std::mem::replace(&mut shard.is_serving, true) {
            self.after(3 * MS, Event::Serve(s));
        }
    }
    fn leave(&mut self, c: usize, job: usize) {
        let s = self.shard(c);
        if let Some((turn, due)) = self.channels[c].places[job].take() {
            self.shards[s].ready.remove(&(turn, c, job));
            self.shards[s].arrivals.remove(&(due, c, job));
        }
    }
    fn line_up(&mut self, c: usize) {
        let ch = &mut self.channels[c];
        if ch.hurried > 0 && self.k.soft == 0 {
            (ch.silent, ch.resting) = (0, 0);
        }
        if self.now < ch.silent {
            return;
        }
        if take(&mut ch.has_kept) {
            self.send(c, Event::PeerRevoke(c));
        }
        let ch = &self.channels[c];
        let (updates, has_forwards) =
            (ch.node.owed.new.len() + ch.node.owed.acks.len(), !ch.outward.is_empty());
        let locks_in = ch.node.owed.acks.iter().any(|it| matches!(it, Update::Add(_)));
        let may = self.now >= ch.resting || has_forwards || updates >= 32;
        if may && ch.node.flying.is_none() && !ch.is_coming && (has_forwards || updates > 0) {
            self.join(c, SIGN, has_forwards || locks_in);
        }
    }
    fn check(&mut self, c: usize) {
        let Some(commit) = self.channels[c].unread.take() else { return };
        let (lag, k) = (self.lag(c), self.k);
        let window = k.widest as f64 / ((lag - k.from * MS) as f64 / (k.halves * MS) as f64).exp2();
        let window = if k.target > 0 {
            k.widest as f64 / self.shards[self.shard(c)].halvings.exp2()
        } else {
            window
        };
        let window = (window.max(k.least as f64) + self.random()) as usize;
        for update in &commit.new {
            let Update::Add(p) = *update else { continue };
            let to = self.payments[p].to;
            let is_past = lag > 250 * MS && self.used >= k.allowance;
            self.used += i64::from(lag > 250 * MS && !is_past);
            let is_spared = k.spare > 0 && self.now > self.channels[to].wanted_at + k.spare * MS
                || (0..k.grace * MS).contains(&self.since_crash());
            let is_new = self.since_crash() > 0
                && [c, to].iter().any(|it| self.channels[*it].paid_at < k.crash * S);
            self.payments[p].is_shed = is_past
                && lag > k.from * MS
                && self.channels[c].pending >= window
                && !is_spared
                && !(k.x == 1 && is_new);
            if !self.payments[p].is_shed {
                self.channels[c].pending += 1;
                self.channels[to].wanted_at = self.now;
                if is_new {
                    self.payments[p].is_express = true;
                    self.channels[c].express += 1;
                    self.channels[to].express += 1;
                }
            }
            self.channels[c].htlcs += 1;
            self.spend(c, 50);
        }
        for update in commit.acks {
            let Update::Remove(p) = update else { continue };
            self.channels[c].htlcs -= 1;
            self.free_incoming(p);
        }
        let ch = &mut self.channels[c];
        ch.node.owed.acks.extend(commit.new);
        (ch.has_kept, ch.is_coming) = (true, false);
        self.spend(c, 60 + 3 * self.channels[c].htlcs);
        self.leave(c, CHECK);
        self.line_up(c);
    }
    fn free_incoming(&mut self, p: usize) {
        let Payment { from, sat, .. } = self.payments[p];
        if take(&mut self.payments[p].has_room) {
            self.channels[from].free_room(0, sat);
            self.route(from);
        }
    }
    fn is_overloaded(&self) -> bool {
        self.used > self.k.allowance * 9 / 10
    }
    fn route(&mut self, c: usize) {
        let mut failed = vec![];
        for p in take(&mut self.channels[c].inward) {
            let Payment { to, sat, locked_at, .. } = self.payments[p];
            if self.channels[c].take_room(0, sat) {
                let ch = &self.channels[c];
                let fill = (ch.small[0].0 as f64 / 30.0)
                    .min(ch.small[0].1 / ch.budget)
                    .max(if self.k.x == 2 { ch.htlcs as f64 / ch.slots as f64 } else { 0.0 });
                let is_hurried = self.k.hurry > 0
                    && if self.k.hurry == 1 {
                        self.is_cramped(c)
                    } else {
                        fill * 100.0 >= self.k.hurry as f64
                    };
                self.payments[p] =
                    Payment { has_room: true, is_hurried, routed_at: self.now, ..self.payments[p] };
                self.channels[to].hurried += usize::from(is_hurried);
                self.channels[to].outward.push(p);
                self.line_up(to);
            } else if self.is_overloaded() && self.now > locked_at + S {
                failed.push(p);
            } else {
                self.channels[c].inward.push(p);
            }
        }
        failed.into_iter().for_each(|p| self.refuse(p));
    }
    fn refuse(&mut self, p: usize) {
        self.payments[p].settles = false;
        self.refused += 1;
        self.settle(p);
        self.payments[p].is_shed = true;
    }
    fn settle(&mut self, p: usize) {
        let it = self.payments[p];
        self.channels[it.from].pending -= usize::from(!it.is_shed);
        self.channels[it.to].hurried -= usize::from(it.is_hurried);
        for c in [it.from, it.to] {
            self.channels[c].express -= usize::from(it.is_express);
            if it.settles && it.locked_at > self.k.crash * S {
                self.channels[c].paid_at = self.now;
            }
        }
        self.channels[it.from].node.owed.new.push(Update::Remove(p));
        if !it.settles {
            self.free_incoming(p);
        } else if let Some(at) = it.sample {
            self.samples[at].1 = self.since_crash();
        }
        self.line_up(it.from);
    }
    fn sign(&mut self, c: usize) {
        if self.channels[c].node.flying.is_some() {
            return;
        }
        for p in take(&mut self.channels[c].outward) {
            let (it, ch) = (self.payments[p], &mut self.channels[c]);
            let has_slot = ch.outgoing < ch.slots;
            if has_slot && ch.take_room(1, it.sat) {
                ch.outgoing += 1;
                ch.htlcs += 1;
                ch.node.owed.new.push(Update::Add(p));
                let through = self.now - it.locked_at
                    + ch.rtt / 2
                    + self.k.commit * MS
                    + self.channels[it.from].rtt / 2;
                self.through.push(through);
                if through > 250 * MS {
                    self.slow
                        [usize::from(it.routed_at - it.locked_at < self.now - it.routed_at)] += 1;
                }
                self.spend(c, 60);
            } else if self.is_overloaded() && (!has_slot || self.now > it.routed_at + S) {
                self.refuse(p);
            } else {
                self.channels[c].outward.push(p);
            }
        }
        self.leave(c, SIGN);
        let is_cramped = self.is_cramped(c)
            || self.channels[c].hurried > 0
            || !self.channels[c].outward.is_empty();
        let ch = &mut self.channels[c];
        if is_cramped {
            ch.cramped_until = self.now + self.k.sticky * MS;
        }
        let commit = take(&mut ch.node.owed);
        let updates @ 1.. = commit.new.len() + commit.acks.len() else { return };
        ch.node.flying = Some(commit.acks.clone());
        let (htlcs, itself) = if self.now <= ch.cramped_until {
            (ch.htlcs.saturating_sub(4 * updates), 0)
        } else {
            (ch.htlcs, self.k.rest * MS)
        };
        let debt = (ch.repaid - self.now).clamp(0, 400 * MS)
            + (htlcs as Time * 1500).min(100 * MS).max(itself);
        let rest = (debt - 400 * MS).max(0);
        let silence = rest.min(self.k.silence * MS);
        (ch.repaid, ch.resting, ch.silent) = (self.now + debt, self.now + rest, self.now + silence);
        [rest, silence].into_iter().for_each(|wait| self.after(wait, Event::Wake(c)));
        self.spend(c, 110 + 15 * self.channels[c].htlcs);
        self.send(c, Event::PeerCommit(c, commit));
    }
    fn handle(&mut self, event: Event) {
        let k = self.k;
        match event {
            Event::Arrive if self.now < k.secs * S => {
                let (from, to, kind) = (self.end(0), self.end(1), self.random());
                let sat = if self.random() < 0.35 { 100.0 } else { self.lognormal(6e3, 1.2) };
                let hold = if kind < 0.15 { 0 } else { self.lognormal(60e3, 1.0) as Time };
                self.pay(Payment {
                    from,
                    to,
                    sat,
                    hold,
                    settles: kind > 0.45,
                    ..Payment::default()
                });
                let rate = 400.0 + (k.rate - 400) as f64 * (self.now as f64 / 4e6).min(1.0);
                let wait = -self.random().ln() * 1e6 / rate;
                self.after(wait.round() as Time, Event::Arrive);
            }
            Event::Tick if self.now < k.secs * S => {
                self.used = (self.used - 500).max(0);
                for s in 0..self.shards.len() {
                    self.shards[s].halvings = (self.shards[s].halvings
                        + (self.lag(s) / MS - k.target) as f64 / k.gain as f64)
                        .clamp(0.0, (k.widest as f64).log2());
                }
                self.lags.push(self.lag(0));
                for (way, (first, n, ..)) in (0..2).flat_map(|way| CLASSES.map(|it| (way, it))) {
                    for at in 1..if self.now % (15 * S) == 0 { n } else { 0 } {
                        let other = self.below(at + 1);
                        self.ranks[way].swap(first + at, first + other);
                    }
                }
                self.after(S, Event::Tick);
            }
            Event::Arrive | Event::Tick => {}
            Event::Sample(at) => {
                let mut ends = [self.samples[at].0, self.below(400)];
                ends.rotate_left(at % 2);
                self.samples[at].2 += 1;
                self.pay(Payment {
                    from: ends[0],
                    to: ends[1],
                    sat: 1e3,
                    settles: true,
                    sample: Some(at),
                    ..Payment::default()
                });
            }
            Event::Serve(s) => match self.shards[s].ready.first() {
                None => self.shards[s].is_serving = false,
                Some(&(_, c, job)) => {
                    if self.shards[s].free_at <= self.now {
                        self.check(c);
                        self.leave(c, job);
                        if job == SIGN {
                            self.sign(c);
                        }
                    }
                    self.after((self.shards[s].free_at - self.now).max(0), Event::Serve(s));
                }
            },
            Event::Wake(c) => self.line_up(c),
            Event::Helped(c) => {
                if take(&mut self.channels[c].is_coming)
                    && let Some(it) = &self.channels[c].unread
                {
                    self.join(
                        c,
                        CHECK,
                        it.new.iter().chain(&it.acks).any(|it| matches!(it, Update::Add(_))),
                    );
                    self.line_up(c);
                }
            }
            Event::Answer(p) => {
                let c = self.payments[p].to;
                self.channels[c].peer.owed.new.push(Update::Remove(p));
                self.peer_signs(c);
            }
            Event::NodeCommit(c, commit) => {
                for update in &commit.new {
                    if let Update::Remove(p) = *update
                        && self.payments[p].settles
                    {
                        self.settle(p);
                    }
                }
                (self.channels[c].unread, self.channels[c].is_coming) = (Some(commit), true);
                self.after(8 * MS, Event::Helped(c));
            }
            Event::NodeRevoke(c) => {
                self.check(c);
                for update in self.channels[c].node.flying.take().unwrap() {
                    match update {
                        Update::Add(p) if self.payments[p].is_shed => self.refuse(p),
                        Update::Add(p) => {
                            self.payments[p].locked_at = self.now;
                            self.channels[c].inward.push(p);
                        }
                        Update::Remove(p) => {
                            let ch = &mut self.channels[c];
                            ch.outgoing -= 1;
                            ch.htlcs -= 1;
                            ch.free_room(1, self.payments[p].sat);
                            if !self.payments[p].settles {
                                self.settle(p);
                            }
                        }
                    }
                }
                self.route(c);
                self.line_up(c);
            }
            Event::PeerCommit(c, commit) => {
                self.channels[c].peer.owed.acks.extend(commit.new);
                self.after(self.channels[c].rtt / 2 + 3 * MS, Event::NodeRevoke(c));
                self.peer_signs(c);
            }
            Event::PeerRevoke(c) => {
                for update in self.channels[c].peer.flying.take().unwrap() {
                    match update {
                        Update::Add(p) => self.after(self.payments[p].hold, Event::Answer(p)),
                        Update::Remove(p) => {
                            let it = self.payments[p];
                            self.channels[c].payer_slots -= 1;
                            self.done +=
                                usize::from(!it.is_shed && (4 * S..k.secs * S).contains(&self.now));
                            if let Some(at) = it.sample.filter(|_| it.is_shed) {
                                self.after(100 * MS, Event::Sample(at));
                            }
                        }
                    }
                }
                self.peer_signs(c);
            }
        }
    }
}

fn run(k: Knobs, seed: u64) -> [f64; 10] {
    let zipf = (1..=2800)
        .scan(0.0, |sum, rank| {
            *sum += f64::from(rank).powf(k.zipf as f64 / -100.0);
            Some(*sum)
        })
        .collect();
    let mut w = World {
        k,
        now: 0,
        rng: seed * 7919 + 1,
        count: 0,
        events: BinaryHeap::new(),
        channels: vec![],
        shards: (0..k.shards).map(|_| Shard::default()).collect(),
        payments: vec![],
        ranks: [(); 2].map(|()| (0..4000).collect()),
        zipf,
        used: 0,
        samples: vec![],
        through: vec![],
        done: 0,
        refused: 0,
        cpu: 0,
        lags: vec![],
        slow: [0; 2],
    };
    for (_, n, median, sigma, rtt) in CLASSES {
        for _ in 0..n {
            let sat = w.lognormal(median, sigma);
            w.channels.push(Channel {
                rtt,
                slots: ((sat / 2e5) as usize).clamp(30, 483),
                budget: (sat / 100.0).max(74e3),
                ..Channel::default()
            });
        }
    }
    w.after(0, Event::Tick);
    w.after(0, Event::Arrive);
    for at in 0..300 {
        let c = w.below(4000);
        w.samples.push((c, 0, 0));
        w.after(k.crash * S, Event::Sample(at));
    }
    while let Some(Reverse((now, _, event))) = w.events.pop() {
        w.now = now;
        w.handle(event);
    }
    let share = |mut all: Vec<Time>, percent: usize| {
        all.sort();
        all[(all.len() * percent).div_ceil(100) - 1] as f64 / 1e6
    };
    let resumed =
        Vec::from_iter(w.samples.iter().map(|it| it.1 - if it.0 >= 3200 { 3_640 * MS } else { 0 }));
    [
        w.done as f64 / (k.secs - 4) as f64,
        w.refused as f64,
        share(w.through, 99),
        share(resumed.clone(), 50),
        share(resumed, 99),
        share(w.lags, 50),
        w.samples.iter().filter(|it| it.2 > 1).count() as f64,
        w.cpu as f64 / w.payments.len() as f64,
        w.slow[0] as f64,
        w.slow[1] as f64,
    ]
}

fn main() {
    let k = knobs();
    let runs = Vec::from_iter((0..k.seeds as u64).map(|seed| run(k, seed)));
    for (at, name) in
        "done refused p99 resume50 resume99 lag retried us slow_in slow_out".split(' ').enumerate()
    {
        let mean = runs.iter().map(|it| it[at]).sum::<f64>() / runs.len() as f64;
        print!("{name}={mean:.*} ", if mean < 50.0 { 2 } else { 0 });
    }
    println!();
}
