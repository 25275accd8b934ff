//! A model of a backlog: BOLT 2's exchange with LDK's habits, and four workers' CPU time.
//! Build it with `rustc -O --edition 2024`. Give it nothing for the plain orders, a seed to search, or
//! a policy's nine numbers. `WINDOW` limits the unanswered signatures. See `journal/backlog-order.md`.

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};

// Microseconds of one worker, which gets two thirds of a slow core.
const VERIFY: f64 = 85.0;
const SIGN: f64 = 48.0;
const COMMITMENT: f64 = 400.0;
const OFFER: f64 = 330.0;
const CONNECT: f64 = 800.0;
// The peers' eight threads.
const PEER_HTLC: f64 = 90.0;
const PEER_COMMITMENT: f64 = 400.0;
const PEER_PAYMENT: f64 = 300.0;
const WORKERS: usize = 4;

struct Rng(u64);
impl Rng {
    fn unit(&mut self) -> f64 {
        self.0 = self.0.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
        (self.0 >> 11) as f64 / (1u64 << 53) as f64
    }
}

#[derive(Clone, Default)]
struct Payment {
    from: usize,
    to: usize,
    weight: usize,
    fails: bool,
    hold: f64,
    due: f64,
    probe: Option<usize>,
    passed: f64,
    settled: f64,
}
#[derive(Clone, Default)]
struct Batch {
    adds: Vec<usize>,
    removes: Vec<usize>,
    acks: Vec<usize>,
    removal_acks: Vec<usize>,
}
impl Batch {
    fn is_empty(&self) -> bool {
        self.adds.len() + self.removes.len() + self.acks.len() + self.removal_acks.len() == 0
    }
}
#[derive(Default)]
struct End {
    next: Batch,
    sent: Option<Batch>,
    outputs: usize,
}
#[derive(Default)]
struct Channel {
    node: End,
    peer: End,
    unread: Option<Batch>,
    lag: f64,
    is_up: bool,
    slots: usize,
    queue: VecDeque<usize>,
    checks: usize,
    awaited: usize,
    ready: Option<f64>,
    place: Option<u64>,
}
enum Event {
    Connect(usize),
    Up(usize),
    Pay(usize),
    Answer(usize),
    PeerGetsSigned(usize, Batch),
    PeerGetsRevocation(usize),
    Signed(usize, Batch),
    Revocation(usize),
    Work(usize),
    Ready(usize),
    PeerReads(usize, Box<Event>),
}

/// Seconds that each kind of work may be put off.
#[derive(Clone, Copy, Debug)]
struct Policy {
    early: bool,
    lone: bool,
    helped: bool,
    p: [f64; 9],
}

struct Sim {
    now: f64,
    events: BinaryHeap<Reverse<(u64, usize)>>,
    slab: Vec<Option<Event>>,
    payments: Vec<Payment>,
    channels: Vec<Channel>,
    lines: Vec<BTreeSet<(u64, usize)>>,
    free: Vec<f64>,
    peers_free: [f64; 8],
    unanswered: [usize; WORKERS],
    window: usize,
    awake: Vec<bool>,
    policy: Policy,
    counts: [usize; 3],
}

impl Sim {
    fn at(&mut self, at: f64, event: Event) {
        self.events.push(Reverse(((at * 1e6) as u64, self.slab.len())));
        self.slab.push(Some(event));
    }
    fn spend(&mut self, c: usize, micros: f64) -> f64 {
        let free = &mut self.free[c % WORKERS];
        *free = free.max(self.now) + micros / 1e6;
        *free + self.channels[c].lag
    }
    fn peer_spends(&mut self, c: usize, micros: f64) -> f64 {
        let free = &mut self.peers_free[c / 4 % 8];
        *free = free.max(self.now) + micros / 1e6;
        *free
    }
    fn weigh(&self, ids: &[usize]) -> usize {
        ids.iter().map(|p| self.payments[*p].weight).sum()
    }
    fn peer_acts(&mut self, c: usize, most: usize) {
        let ch = &mut self.channels[c];
        if !ch.is_up || ch.peer.sent.is_some() {
            return;
        }
        let room = (483 - ch.slots).min(ch.queue.len()).min(most);
        ch.slots += room;
        ch.peer.next.adds.extend(ch.queue.drain(..room));
        if ch.peer.next.is_empty() {
            return;
        }
        let batch = std::mem::take(&mut ch.peer.next);
        ch.peer.sent = Some(batch.clone());
        let outputs = ch.peer.outputs + batch.adds.len() * 2 / 3;
        let done = self.peer_spends(
            c,
            PEER_COMMITMENT
                + PEER_HTLC * outputs as f64
                + PEER_PAYMENT * (batch.adds.len() + batch.acks.len()) as f64,
        );
        // It leaves at once if the thread is idle. Its cost holds up what the thread reads next.
        let _ = done;
        self.at(self.now + 0.001, Event::Signed(c, batch));
    }
    fn check(&mut self, c: usize, is_helped: bool) {
        let Some(b) = self.channels[c].unread.take() else { return };
        let (more, less) = (
            self.weigh(&b.adds) + self.weigh(&b.acks),
            self.weigh(&b.removes) + self.weigh(&b.removal_acks),
        );
        let ch = &mut self.channels[c];
        ch.checks += 1;
        ch.awaited += b.acks.len();
        ch.node.outputs = ch.node.outputs + more - less;
        ch.node.next.acks.extend(&b.adds);
        ch.node.next.removal_acks.extend(&b.removes);
        let outputs = ch.node.outputs;
        self.counts[0] += 1;
        self.counts[1] += outputs;
        let at = self.spend(
            c,
            if is_helped {
                COMMITMENT / 2.0 + 8.0 * outputs as f64
            } else {
                COMMITMENT + VERIFY * outputs as f64
            } + OFFER * b.adds.len() as f64,
        );
        self.at(at, Event::PeerReads(c, Box::new(Event::PeerGetsRevocation(c))));
    }
    fn sign(&mut self, c: usize) {
        let ch = &mut self.channels[c];
        if ch.node.sent.is_some() || ch.node.next.is_empty() || !ch.is_up {
            return;
        }
        let b = std::mem::take(&mut ch.node.next);
        ch.node.sent = Some(b.clone());
        self.unanswered[c % WORKERS] += 1;
        let (more, less) = (
            self.weigh(&b.adds) + self.weigh(&b.acks),
            self.weigh(&b.removes) + self.weigh(&b.removal_acks),
        );
        let outputs = self.channels[c].peer.outputs + more - less;
        self.channels[c].peer.outputs = outputs;
        self.counts[0] += 1;
        self.counts[2] += outputs;
        let at = self.spend(c, COMMITMENT + SIGN * outputs as f64);
        self.at(at, Event::PeerReads(c, Box::new(Event::PeerGetsSigned(c, b))));
    }
    /// For how long the channel's check and its signature may each be put off.
    fn delays(&self, c: usize) -> (Option<f64>, Option<f64>) {
        let (ch, p) = (&self.channels[c], self.policy.p);
        let cost = (5 + ch.node.outputs.max(ch.peer.outputs)) as f64;
        let thin = |updates: usize| p[6] * (1.0 - (p[7] * updates as f64 / cost).min(1.0));
        let least = |kinds: &[(usize, f64)], rest: f64| {
            kinds.iter().filter(|k| k.0 > 0).map(|k| k.1 + thin(k.0)).fold(rest, f64::min)
        };
        let check = ch.unread.as_ref().map(|b| {
            least(
                &[
                    (b.adds.len() + 100 * usize::from(ch.checks == 0), p[0]),
                    (b.acks.len(), p[3]),
                    (ch.awaited, p[4]),
                ],
                p[5] + p[6],
            )
        });
        let next = &ch.node.next;
        let may_sign = ch.is_up && ch.node.sent.is_none() && !next.is_empty();
        (
            check,
            may_sign
                .then(|| least(&[(next.acks.len(), p[1]), (next.adds.len(), p[2])], p[5] + p[6])),
        )
    }
    fn line_up(&mut self, c: usize) {
        let (check, sign) = self.delays(c);
        let (w, now) = (c % WORKERS, self.now);
        let ch = &mut self.channels[c];
        let Some(delay) = check.into_iter().chain(sign).reduce(f64::min) else {
            ch.ready = None;
            if let Some(old) = ch.place.take() {
                self.lines[w].remove(&(old, c));
            }
            return;
        };
        let place = ((now + delay) * 1e6) as u64;
        if ch.place.is_some_and(|old| old <= place) {
            return;
        }
        let was_in = ch.place.replace(place).is_some_and(|old| self.lines[w].remove(&(old, c)));
        let ready = (now + if was_in { 0.0 } else { delay * self.policy.p[8] / 10.0 })
            .min(ch.ready.unwrap_or(f64::MAX));
        ch.ready = Some(ready);
        self.at(ready, Event::Ready(c));
    }
    fn enter(&mut self, c: usize) {
        let (w, now, ch) = (c % WORKERS, self.now, &mut self.channels[c]);
        let Some(place) = ch.place.filter(|_| ch.ready.is_some_and(|ready| ready <= now + 1e-5))
        else {
            return;
        };
        ch.ready = None;
        self.lines[w].insert((place, c));
        if !std::mem::replace(&mut self.awake[w], true) {
            self.at(self.free[w].max(now), Event::Work(w));
        }
    }
    fn handle(&mut self, event: Event) {
        match event {
            Event::PeerReads(c, event) => {
                let cost = if let Event::PeerGetsSigned(..) = *event {
                    PEER_COMMITMENT + PEER_HTLC * self.channels[c].peer.outputs as f64
                } else {
                    1.0
                };
                let at = self.peer_spends(c, cost);
                self.at(at, *event)
            }
            Event::Ready(c) => self.enter(c),
            Event::Connect(c) => {
                self.peer_spends(c, CONNECT);
                let at = self.spend(c, CONNECT);
                self.at(at + self.channels[c].lag, Event::Up(c))
            }
            Event::Up(c) => {
                self.channels[c].is_up = true;
                self.peer_acts(c, 1);
                self.line_up(c)
            }
            Event::Pay(p) => {
                let c = self.payments[p].from;
                self.channels[c].queue.push_back(p);
                self.peer_acts(c, 483)
            }
            Event::Answer(p) => {
                let c = self.payments[p].to;
                self.channels[c].peer.next.removes.push(p);
                self.peer_acts(c, 483)
            }
            Event::PeerGetsSigned(c, b) => {
                for &p in &b.adds {
                    self.payments[p].passed = self.now
                }
                for &p in &b.removes {
                    self.payments[p].settled = self.payments[p].settled.min(self.now)
                }
                let ch = &mut self.channels[c];
                ch.peer.next.acks.extend(&b.adds);
                ch.peer.next.removal_acks.extend(&b.removes);
                self.at(self.now + 0.0005, Event::Revocation(c));
                self.peer_acts(c, 483);
            }
            Event::PeerGetsRevocation(c) => {
                let b = self.channels[c].peer.sent.take().unwrap();
                self.channels[c].slots -= b.removal_acks.len();
                for p in b.acks {
                    self.at(self.now + self.payments[p].hold + 1e-5, Event::Answer(p))
                }
                self.peer_acts(c, 483);
            }
            Event::Signed(c, b) => {
                self.channels[c].awaited -= b.removes.len();
                for &p in &b.removes {
                    let from = self.payments[p].from;
                    if self.payments[p].fails {
                        continue;
                    }
                    if self.policy.early {
                        self.payments[p].settled = self.spend(from, 40.0)
                    }
                    self.channels[from].node.next.removes.push(p);
                    self.line_up(from);
                }
                self.channels[c].unread = Some(b);
                self.line_up(c);
            }
            Event::Revocation(c) => {
                if self.channels[c].unread.is_some() {
                    self.check(c, false)
                }
                let b = self.channels[c].node.sent.take().unwrap();
                self.unanswered[c % WORKERS] -= 1;
                for p in b.acks {
                    let to = self.payments[p].to;
                    self.channels[to].node.next.adds.push(p);
                    self.line_up(to)
                }
                for p in b
                    .removal_acks
                    .into_iter()
                    .filter(|p| self.payments[*p].fails)
                    .collect::<Vec<_>>()
                {
                    let from = self.payments[p].from;
                    self.channels[from].node.next.removes.push(p);
                    self.line_up(from);
                }
                self.line_up(c);
            }
            Event::Work(w) => {
                if self.free[w] > self.now + 1e-5 {
                    return self.at(self.free[w], Event::Work(w));
                }
                if self.unanswered[w] >= self.window
                    && self.lines[w].first().is_some_and(|first| first.0 as f64 > self.now * 1e6)
                {
                    return self.at(self.now + 0.005, Event::Work(w));
                }
                let Some((_, c)) = self.lines[w].pop_first() else { return self.awake[w] = false };
                self.channels[c].place = None;
                let (check, sign) = self.delays(c);
                self.check(c, self.policy.helped);
                let is_due = |sign: Option<f64>| {
                    sign.is_some_and(|sign| sign <= check.unwrap_or(f64::MAX) + 1e-9)
                };
                if is_due(sign) || !self.policy.lone && is_due(self.delays(c).1) {
                    self.sign(c)
                }
                self.line_up(c);
                self.at(self.free[w].max(self.now), Event::Work(w));
            }
        }
    }
}

/// The times for the first settlement; 99% of the oldest, middle and newest probes; 99% of new payments passed on; and 99% of the backlog.
fn run(policy: Policy, waiting: usize, zipf: f64) -> ([f64; 6], [usize; 3]) {
    let mut rng = Rng(7);
    let classes = [
        (500, 0.4, 0.003),
        (2500, 0.45, 0.03),
        (300, 0.07, 0.045),
        (600, 0.05, 0.15),
        (100, 0.03, 0.015),
    ];
    let mut sim = Sim {
        now: 0.0,
        events: BinaryHeap::new(),
        slab: vec![],
        payments: vec![],
        channels: vec![],
        lines: vec![BTreeSet::new(); WORKERS],
        free: vec![0.0; WORKERS],
        peers_free: [0.0; 8],
        unanswered: [0; WORKERS],
        window: std::env::var("WINDOW").map_or(usize::MAX, |it| it.parse().unwrap()),
        awake: vec![false; WORKERS],
        policy,
        counts: [0; 3],
    };
    for (count, _, rtt) in classes {
        for _ in 0..count {
            sim.channels.push(Channel { lag: rtt + 0.06, ..Channel::default() })
        }
    }
    for c in 0..4000 {
        sim.at(c as f64 / 4000.0 * if c < 500 { 1.0 } else { 1.2 }, Event::Connect(c))
    }
    let draw = |rng: &mut Rng, shift: usize| {
        let (mut u, mut first) = (rng.unit(), 0);
        for (count, share, _) in classes {
            if u < share || first == 3900 {
                return first
                    + ((rng.unit().powf(1.0 / (1.0 - zipf)) * count as f64) as usize * 7 + shift)
                        % count;
            }
            (u, first) = (u - share, first + count);
        }
        unreachable!()
    };
    for index in 0..waiting + 8_000 {
        if let Some(probe) = [400, waiting / 2, waiting].iter().position(|at| *at == index) {
            for n in 0..300 {
                let ends = [(rng.unit() * 4000.0) as usize, (rng.unit() * 500.0) as usize];
                sim.payments.push(Payment {
                    from: ends[n % 2],
                    to: ends[1 - n % 2],
                    weight: 1,
                    probe: Some(probe),
                    ..Payment::default()
                });
            }
        }
        let (shift, kind) = (index / 10_000 * 131, rng.unit());
        let hold = if kind < 0.1 {
            0.0
        } else if rng.unit() < 0.05 {
            2.0 + 23.0 * rng.unit()
        } else {
            -0.12 * rng.unit().ln()
        };
        sim.payments.push(Payment {
            from: draw(&mut rng, shift),
            to: draw(&mut rng, shift + 57),
            weight: usize::from(rng.unit() < 0.68),
            fails: kind < 0.35,
            hold,
            due: index.saturating_sub(waiting) as f64 / 400.0,
            ..Payment::default()
        });
    }
    for p in 0..sim.payments.len() {
        (sim.payments[p].passed, sim.payments[p].settled) = (99.0, 99.0);
        sim.at(sim.payments[p].due, Event::Pay(p));
    }
    while let Some(Reverse((at, index))) = sim.events.pop().filter(|first| first.0.0 < 30_000_000) {
        sim.now = at as f64 / 1e6;
        let event = sim.slab[index].take().unwrap();
        sim.handle(event);
    }
    let share = |share: f64, time: &dyn Fn(&Payment) -> Option<f64>| {
        let mut times: Vec<f64> = sim.payments.iter().filter_map(time).collect();
        times.sort_by(f64::total_cmp);
        (times[(times.len() as f64 * share) as usize] * 10.0).round() / 10.0
    };
    let probes = |n| share(0.987, &|p| (p.probe == Some(n)).then_some(p.settled));
    let new = share(0.99, &|p| (p.due > 0.0 && p.due < 2.0).then_some(p.passed));
    (
        [
            share(0.0, &|p| Some(p.settled)),
            probes(0),
            probes(1),
            probes(2),
            new,
            share(0.99, &|p| (p.due == 0.0 && p.hold < 2.0).then_some(p.settled)),
        ],
        sim.counts,
    )
}

fn main() {
    let show = |policy| {
        for (waiting, zipf) in [(10_000, 0.6), (27_000, 0.6), (38_000, 0.6), (18_000, 0.0)] {
            println!("  {waiting} {:?}", run(policy, waiting, zipf))
        }
    };
    let plain = Policy { early: false, lone: true, helped: false, p: [0.0; 9] };
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    if arguments.len() == 9 {
        let p = std::array::from_fn(|n| arguments[n].parse().unwrap());
        return [false, true]
            .into_iter()
            .for_each(|helped| show(Policy { early: true, lone: true, helped, p }));
    }
    let Some(seed) = arguments.first().map(|seed| seed.parse::<u64>().unwrap()) else {
        return [plain, Policy { lone: false, ..plain }, Policy { early: true, ..plain }]
            .into_iter()
            .for_each(|policy| {
                println!("{policy:?}");
                show(policy)
            });
    };
    let score = |policy| {
        [(27_000, 0.6), (15_000, 0.3)]
            .map(|(n, zipf)| run(policy, n, zipf).0)
            .iter()
            .map(|t| t[1] + t[2] + t[3] + t[4] + 0.3 * t[5] + 0.3 * t[0])
            .sum::<f64>()
    };
    let (mut rng, mut best) = (
        Rng(seed),
        Policy {
            early: true,
            lone: true,
            helped: true,
            p: [1.0, 0.0, 3.5, 0.0, 2.4, 4.6, 5.4, 3.6, 1.0],
        },
    );
    let mut least = score(best);
    for _ in 0..150 {
        let mut tried = best;
        tried.p.iter_mut().for_each(|p| {
            if rng.unit() < 0.3 {
                *p = ((*p + (rng.unit() - 0.5) * (2.0 + *p)).clamp(0.0, 8.0) * 10.0).round() / 10.0
            }
        });
        let scored = score(tried);
        if scored < least {
            (best, least) = (tried, scored)
        }
    }
    println!("{best:?} {least:.1}");
    show(best);
}
