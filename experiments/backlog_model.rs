//! A model of a backlog: BOLT 2's exchange on every channel, with the CPU time of both ends.
//! `rustc -O --edition 2024 backlog_model.rs && ./backlog_model [SEED ROUNDS]` searches for a policy.
use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};
use std::mem::take;
struct Rng(u64);
impl Rng {
    fn f(&mut self) -> f64 {
        self.0 ^= self.0 << 13;
        self.0 ^= self.0 >> 7;
        self.0 ^= self.0 << 17;
        (self.0 >> 11) as f64 / (1u64 << 53) as f64
    }
}
#[derive(Clone, Copy)]
struct Case {
    backlog: usize,
    zipf: f64,
    workers: usize,
    node: f64,
    peers: f64,
}
/// Steps: check offers, sign offers, sign forwards, check an acknowledgement, check removals, sign the rest.
#[derive(Clone, Copy, Debug)]
struct Policy {
    wait: [f64; 6],
    thin: f64,
    ratio: f64,
    room: f64,
    carry: f64,
    park: bool,
    both: bool,
}
struct Pay {
    from: usize,
    to: usize,
    big: usize,
    ok: bool,
    hold: i64,
    due: i64,
    sample: bool,
    out: i64,
    end: i64,
}
#[derive(Default)]
struct Signed {
    adds: Vec<usize>,
    removes: Vec<usize>,
    acks: Vec<usize>,
}
enum Msg {
    Sig(Signed),
    Revoke,
    Pay(usize),
    Answer(usize),
    Connect,
}
#[derive(Default)]
struct Ch {
    thread: usize,
    worker: usize,
    delay: i64,
    up: bool,
    h: usize,
    all: usize,
    p_wait: Option<Vec<usize>>,
    p_next: Signed,
    p_owes: bool,
    parked: Option<Signed>,
    wait: Option<(Vec<usize>, Vec<usize>)>,
    got: Vec<usize>,
    gone: Vec<usize>,
    fwd: Vec<usize>,
    fwd_at: i64,
    settle: Vec<usize>,
    key: [Option<i64>; 2],
    since: [i64; 2],
}
enum Ev {
    ToPeer(usize, Msg),
    ToNode(usize, Msg),
    Thread(usize),
    Worker(usize),
}
#[derive(Default)]
struct Cpu {
    inbox: VecDeque<(usize, Msg)>,
    busy: bool,
    line: BTreeSet<(i64, usize, usize)>,
    out: usize,
}
struct Sim {
    p: Policy,
    now: i64,
    heap: BinaryHeap<Reverse<(i64, usize)>>,
    evs: Vec<Option<Ev>>,
    ch: Vec<Ch>,
    pay: Vec<Pay>,
    w: Vec<Cpu>,
    t: Vec<Cpu>,
    n: [usize; 4],
}
const COMMIT: i64 = 25_000;
impl Sim {
    fn at(&mut self, t: i64, e: Ev) {
        self.heap.push(Reverse((t, self.evs.len())));
        self.evs.push(Some(e));
    }
    fn wake(&mut self, w: usize) {
        if !self.w[w].busy {
            self.w[w].busy = true;
            self.at(self.now, Ev::Worker(w));
        }
    }
    fn join(&mut self, c: usize, kind: usize, step: usize, new: usize) {
        let ch = &mut self.ch[c];
        if ch.key[kind].is_none() {
            ch.since[kind] = self.now;
        }
        let is_thin = (new as f64) < ch.all as f64 * self.p.ratio;
        let wait = if is_thin { self.p.wait[step].max(self.p.thin) } else { self.p.wait[step] };
        let key = if !self.p.park && kind == 0 { -1 } else { self.now + (wait * 1e6) as i64 };
        if ch.key[kind].is_none_or(|old| key < old) {
            if let Some(old) = ch.key[kind].replace(key) {
                self.w[ch.worker].line.remove(&(old, c, kind));
            }
            self.w[ch.worker].line.insert((key, c, kind));
        }
        let w = ch.worker;
        self.wake(w);
    }
    fn leave(&mut self, c: usize, kind: usize) {
        let ch = &mut self.ch[c];
        if let Some(old) = ch.key[kind].take() {
            self.w[ch.worker].line.remove(&(old, c, kind));
        }
    }
    fn line_up(&mut self, c: usize) {
        let ch = &self.ch[c];
        if !ch.up || ch.wait.is_some() {
            return;
        }
        let (a, f, r) = (ch.got.len(), ch.fwd.len(), ch.gone.len() + ch.settle.len());
        if a > 0 {
            self.join(c, 1, 1, a + f + r)
        } else if f > 0 {
            self.join(c, 1, 2, f + r)
        } else if r > 0 {
            self.join(c, 1, 5, r)
        }
    }
    fn settle(&mut self, p: usize) {
        let c = self.pay[p].from;
        self.ch[c].settle.push(p);
        self.line_up(c);
    }
    fn check(&mut self, c: usize) -> i64 {
        let Some(s) = self.ch[c].parked.take() else { return 0 };
        self.leave(c, 0);
        let ch = &mut self.ch[c];
        let cost = 260 + 65 * ch.h + 150 * s.adds.len();
        self.n[2] += 1;
        self.n[3] += ch.h;
        ch.got.extend(s.adds);
        ch.gone.extend(s.removes);
        let t = self.now + COMMIT + ch.delay;
        self.at(t, Ev::ToPeer(c, Msg::Revoke));
        self.line_up(c);
        cost as i64
    }
    fn sign(&mut self, c: usize) -> i64 {
        self.leave(c, 1);
        let ch = &mut self.ch[c];
        let skip = !ch.got.is_empty() && self.now - ch.fwd_at < (self.p.carry * 1e6) as i64;
        let s = Signed {
            adds: if skip { vec![] } else { take(&mut ch.fwd) },
            removes: take(&mut ch.settle),
            acks: vec![],
        };
        for &p in &s.adds {
            ch.h += self.pay[p].big;
            ch.all += 1;
            self.pay[p].out = self.now;
        }
        for &p in &s.removes {
            ch.h -= self.pay[p].big;
            ch.all -= 1;
        }
        ch.wait = Some((take(&mut ch.got), take(&mut ch.gone)));
        self.w[ch.worker].out += 1;
        self.n[0] += 1;
        self.n[1] += ch.h;
        let (cost, t) = (230 + 42 * ch.h as i64, self.now + COMMIT + ch.delay);
        self.at(t, Ev::ToPeer(c, Msg::Sig(s)));
        cost
    }
    fn node(&mut self, w: usize, room: usize) -> Option<i64> {
        if let Some((c, m)) = self.w[w].inbox.pop_front() {
            let mut cost = 20 + self.check(c);
            match m {
                Msg::Connect => {
                    cost += 500;
                    self.ch[c].up = true;
                    self.line_up(c);
                    self.at(self.now + 6 * self.ch[c].delay, Ev::ToPeer(c, Msg::Connect));
                }
                Msg::Sig(s) => {
                    for &p in &s.removes {
                        if self.pay[p].ok {
                            self.settle(p)
                        }
                    }
                    let step = if !s.adds.is_empty() {
                        0
                    } else if s.removes.is_empty() {
                        3
                    } else {
                        4
                    };
                    let new = s.adds.len() + s.removes.len() + s.acks.len();
                    self.ch[c].parked = Some(s);
                    if self.p.park { self.join(c, 0, step, new) } else { cost += self.check(c) }
                }
                _ => {
                    let (locked, gone) = self.ch[c].wait.take().unwrap();
                    self.w[w].out -= 1;
                    for p in locked {
                        let to = self.pay[p].to;
                        if self.ch[to].fwd.is_empty() {
                            self.ch[to].fwd_at = self.now
                        }
                        self.ch[to].fwd.push(p);
                        self.line_up(to);
                    }
                    for p in gone {
                        if !self.pay[p].ok {
                            self.settle(p)
                        }
                    }
                    self.line_up(c);
                }
            }
            return Some(cost);
        }
        if self.w[w].out >= room {
            return None;
        }
        let &(_, c, kind) = self.w[w].line.first()?;
        Some(if kind == 0 {
            self.check(c)
        } else {
            (if self.p.both { self.check(c) } else { 0 }) + self.sign(c)
        })
    }
    fn peer(&mut self, t: usize, live: &mut [bool]) -> Option<i64> {
        let (c, m) = self.t[t].inbox.pop_front()?;
        let (mut cost, delay) = (40, self.ch[c].delay);
        match m {
            Msg::Connect => {
                live[c] = true;
                cost += 500 + 300 * self.ch[c].p_next.adds.len() as i64;
            }
            Msg::Pay(p) => {
                self.ch[c].p_next.adds.push(p);
                if live[c] {
                    cost += 300
                }
            }
            Msg::Answer(p) => {
                self.ch[c].p_next.removes.push(p);
                cost += 80
            }
            Msg::Revoke => {
                for p in self.ch[c].p_wait.take().unwrap() {
                    cost += 150;
                    self.at(self.now + self.pay[p].hold, Ev::ToPeer(c, Msg::Answer(p)));
                }
            }
            Msg::Sig(s) => {
                cost += 400 + 75 * self.ch[c].h as i64 + 60 * s.removes.len() as i64;
                self.ch[c].p_owes |= !s.adds.is_empty() || !s.removes.is_empty();
                for p in s.removes {
                    self.pay[p].end = self.now
                }
                self.ch[c].p_next.acks.extend(s.adds);
                self.at(self.now + delay, Ev::ToNode(c, Msg::Revoke));
            }
        }
        let ch = &mut self.ch[c];
        if live[c]
            && ch.p_wait.is_none()
            && (ch.p_owes || ch.p_next.adds.len() + ch.p_next.removes.len() > 0)
        {
            let mut s = take(&mut ch.p_next);
            ch.p_owes = false;
            if ch.all == 0 && s.adds.len() > 1 {
                ch.p_next.adds = s.adds.split_off(1);
            }
            for &p in &s.adds {
                ch.h += self.pay[p].big;
                ch.all += 1;
            }
            for &p in &s.removes {
                ch.h -= self.pay[p].big;
                ch.all -= 1;
            }
            ch.p_wait = Some(s.acks.clone());
            cost += 350 + 35 * ch.h as i64;
            self.at(self.now + delay, Ev::ToNode(c, Msg::Sig(s)));
        }
        Some(cost)
    }
}
/// Seconds until 99% of new payments are offered on, and until 99% of the sample settles; then counts.
fn run(case: Case, p: Policy) -> (f64, f64, [usize; 4]) {
    let mut r = Rng(88172645463325252);
    let mut s = Sim {
        p,
        now: 0,
        heap: BinaryHeap::new(),
        evs: vec![],
        ch: vec![],
        pay: vec![],
        w: (0..case.workers).map(|_| Cpu::default()).collect(),
        t: (0..10).map(|_| Cpu::default()).collect(),
        n: [0; 4],
    };
    for c in 0..3300 {
        s.ch.push(Ch {
            thread: (r.f() * 10.) as usize,
            worker: (r.f() * case.workers as f64) as usize,
            delay: if c < 500 { 2000 } else { 15000 },
            ..Ch::default()
        });
        s.at(if c < 500 { 0 } else { c as i64 * 400 }, Ev::ToNode(c, Msg::Connect));
    }
    let pick = |r: &mut Rng, flip: bool| {
        let x = r.f().powf(1. / (1. - case.zipf));
        let (a, n) = if r.f() < 0.43 { (0, 500) } else { (500, 2800) };
        let i = (x * n as f64) as usize;
        a + (i + if flip { 211 } else { 0 } + 67 * (r.f() * 2.) as usize) % n
    };
    for i in 0..case.backlog + 300 + 8000 {
        let sample = (case.backlog..case.backlog + 300).contains(&i);
        let due = i.saturating_sub(case.backlog + 300) as i64 * 2500;
        let (mut from, mut to) = (pick(&mut r, false), pick(&mut r, true));
        if sample {
            (from, to) = ((r.f() * 3300.) as usize, (r.f() * 500.) as usize);
            if i % 2 == 0 {
                (from, to) = (to, from)
            }
        }
        let hold = if sample {
            0.
        } else if r.f() < 0.03 {
            2. + 20. * r.f()
        } else {
            -0.12 * r.f().ln()
        };
        s.pay.push(Pay {
            from,
            to,
            big: (sample || r.f() < 0.7) as usize,
            ok: sample || r.f() < 0.62,
            hold: (hold * 1e6) as i64,
            due,
            sample,
            out: 30_000_000,
            end: 30_000_000,
        });
        s.at(due, Ev::ToPeer(from, Msg::Pay(i)));
    }
    let (mut live, room) = (vec![false; 3300], p.room as usize / case.workers);
    while let Some(Reverse((t, e))) = s.heap.pop() {
        s.now = t;
        if t > 22_000_000 {
            break;
        }
        match s.evs[e].take().unwrap() {
            Ev::ToNode(c, m) => {
                let w = s.ch[c].worker;
                s.w[w].inbox.push_back((c, m));
                s.wake(w);
            }
            Ev::ToPeer(c, m) => {
                let w = s.ch[c].thread;
                s.t[w].inbox.push_back((c, m));
                if !s.t[w].busy {
                    s.t[w].busy = true;
                    s.at(t, Ev::Thread(w));
                }
            }
            Ev::Worker(w) => match s.node(w, room) {
                Some(cost) => {
                    s.at(t + (cost as f64 * case.workers as f64 / case.node) as i64, Ev::Worker(w))
                }
                None => s.w[w].busy = false,
            },
            Ev::Thread(w) => match s.peer(w, &mut live) {
                Some(cost) => s.at(t + (cost as f64 * 10. / case.peers) as i64, Ev::Thread(w)),
                None => s.t[w].busy = false,
            },
        }
    }
    let p99 = |mut v: Vec<i64>| {
        v.sort();
        v[v.len() * 99 / 100 - 1] as f64 / 1e6
    };
    (
        p99(s.pay.iter().filter(|p| p.due > 0 && p.due < 2_000_000).map(|p| p.out).collect()),
        p99(s.pay.iter().filter(|p| p.sample).map(|p| p.end).collect()),
        s.n,
    )
}
const CASES: [Case; 3] = [
    Case { backlog: 27_000, zipf: 0.5, workers: 4, node: 3.3, peers: 7. },
    Case { backlog: 17_000, zipf: 0., workers: 10, node: 3.5, peers: 4.5 },
    Case { backlog: 17_000, zipf: 0.6, workers: 10, node: 6., peers: 4.5 },
];
fn score(p: Policy, show: bool) -> f64 {
    CASES
        .iter()
        .enumerate()
        .map(|(i, &c)| {
            let (a, b, n) = run(c, p);
            if show {
                print!("{a:.1}/{b:.1} {:?}  ", n.map(|n| n / 1000));
            }
            b + a * if i == 0 { 1.5 } else { 0.25 }
        })
        .sum()
}
fn show(p: Policy) {
    let s = score(p, true);
    println!("= {s:.1}\n     {p:.2?}");
}
fn main() {
    let a: Vec<u64> = std::env::args().skip(1).map(|a| a.parse().unwrap()).collect();
    let old = Policy {
        wait: [0., 1.5, 0.75, 0., 0., 1.5],
        thin: 0.,
        ratio: 0.,
        room: 200.,
        carry: 0.,
        park: false,
        both: false,
    };
    let fifo = Policy { wait: [0.; 6], park: true, both: true, room: 384., ..old };
    let strict = Policy { wait: [0., 20., 40., 60., 60., 80.], both: false, ..fifo };
    if a.is_empty() {
        return [old, fifo, Policy { both: false, ..fifo }, strict].into_iter().for_each(show);
    }
    let (mut r, mut best) = (
        Rng(a[0] * 0x9e3779b97f4a7c15 | 1),
        Policy {
            wait: [0., 0.5, 1., 1.5, 1.5, 2.],
            thin: 1.5,
            ratio: 0.2,
            both: a[0] % 2 == 0,
            ..fifo
        },
    );
    let mut low = score(best, false);
    for _ in 0..a[1] {
        let mut p = best;
        for x in p.wait.iter_mut().chain([&mut p.thin, &mut p.carry]) {
            if r.f() < 0.3 {
                *x = (*x + 2.4 * (r.f() - 0.5)).max(0.)
            }
        }
        if r.f() < 0.3 {
            p.ratio *= 0.5 + r.f() * 1.2
        }
        if r.f() < 0.3 {
            p.room *= 0.6 + r.f()
        }
        let s = score(p, false);
        if s < low {
            (low, best) = (s, p)
        }
    }
    show(best);
}
