//! Random sequences of peers' messages, findings of the chain, calls and takeovers, with extreme values
//! in all of them. No shard may panic or halt, the books must add up after each turn, and the log must
//! always open. `PICKET_SEEDS` sets how many are run, from `PICKET_SEED` on.

use std::sync::mpsc::Receiver;

use bitcoin::FeeRate;
use picket_channel::*;
use picket_onchain::deadlines::GRACE;
use picket_onchain::{Feerates, Finding, Standing, View};
use picket_router::own::{Invoice, NewInvoice};
use picket_router::{Bounds, Intercepted, Item, Policy, PolicyChange, Ruling};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::deadlines::close_without_revoking;
use crate::doubt::restart_in_doubt;
use crate::fixture::*;
use crate::interceptor::seat_tool;

const SEEDS: u64 = 80;
const ACTIONS: usize = 150;
/// The peers know the even ones.
const PREIMAGES: u8 = 12;

struct Run {
    node: Fixture,
    rng: ChaCha8Rng,
    /// How often a value is extreme, or a message damaged.
    wildness: f64,
    tip: Height,
    ids: [NodeId; 2],
    keys: [ChannelKey; 2],
    /// All that each peer has sent, to be sent again.
    sent: [Vec<Vec<u8>>; 2],
    invoices: Vec<Invoice>,
    questions: Option<Receiver<Intercepted>>,
    /// A commitment of each channel that somebody has kept, and whether it has confirmed.
    closes: [Option<(Close, bool)>; 2],
}

/// Gives a field an extreme value, flips a bit, or changes the length or the type.
fn damage(mut message: Vec<u8>, rng: &mut impl Rng) -> Vec<u8> {
    const KINDS: [u16; 22] = [
        1, 17, 32, 33, 34, 35, 36, 38, 39, 128, 130, 131, 132, 133, 134, 135, 136, 258, 259, 261,
        263, 513,
    ];
    let at = rng.random_range(2..message.len().clamp(3, 330)).min(message.len());
    match rng.random_range(0..6) {
        0 => message.truncate(at),
        1 => message[..2].copy_from_slice(&KINDS.choose(rng).unwrap().to_be_bytes()),
        2 => message.iter_mut().skip(at).take(1).for_each(|it| *it ^= 1 << rng.random_range(0..8)),
        _ => {
            let (width, byte) = (1 << rng.random_range(0..4), [0, 0x7f, 0xff].choose(rng).unwrap());
            message.iter_mut().skip(at).take(width).for_each(|it| *it = *byte);
        }
    }
    message
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let limits = [usual_limits(), usual_limits()];
        let mut node = Fixture::without_channels(limits, |it| it.accepts_keysend = true);
        node.open_as_usual(PAYER);
        let proposal = Proposal { public: rng.random(), ..halved() };
        match rng.random() {
            true => node.open_by_peer(RECEIVER, proposal),
            false => node.propose(RECEIVER, proposal),
        }
        node.settle();
        node.confirm(RECEIVER, scid(RECEIVER));
        node.peers.iter_mut().for_each(|peer| peer.is_reckless = true);
        Self {
            wildness: *[0.0, 0.03, 0.2].choose(&mut rng).unwrap(),
            tip: TIP,
            ids: [PAYER, RECEIVER].map(|it| node.channel(it).peer()),
            keys: [PAYER, RECEIVER].map(|it| node.key(it)),
            sent: [PAYER, RECEIVER]
                .map(|it| [&node.peers[it].heard[..], &[node.open_channel(9)]].concat()),
            invoices: Vec::new(),
            questions: None,
            closes: [None, None],
            node,
            rng,
        }
    }

    fn pick<T: Clone>(&mut self, among: &[T]) -> T {
        among.choose(&mut self.rng).unwrap().clone()
    }

    fn mostly<T: Clone>(&mut self, usual: T, extremes: &[T]) -> T {
        if self.rng.random_bool(self.wildness) { self.pick(extremes) } else { usual }
    }

    fn amount(&mut self, usual: Msat) -> Msat {
        self.mostly(usual, &[0, 1, 480_000_000, i64::MAX as u64, u64::MAX].map(Msat))
    }

    fn expiry(&mut self, blocks: u32) -> Height {
        let extremes = [0, self.tip.0, self.tip.0 + 19, 499_999_999, u32::MAX];
        self.mostly(self.tip.plus(blocks), &extremes.map(Height))
    }

    fn preimage(&mut self) -> Preimage {
        Preimage([self.rng.random_range(0..PREIMAGES); 32])
    }

    fn hop(&mut self, to: NodeId, over: usize, amount: Msat, blocks: u32) -> Hop {
        let scid =
            self.mostly(scid(over), &[scid(1 - over), ShortChannelId(0), ShortChannelId(!0)]);
        Hop { node: to, scid, amount: self.amount(amount), expiry: self.expiry(blocks) }
    }

    /// A forward, a payment of an invoice or a keysend, under a valid signature.
    fn offer(&mut self, peer: usize) {
        let (amount, preimage) = (Msat(self.pick(&[1_000, 354_000, 6_000_000])), self.preimage());
        let (mut hash, mut path) = (preimage.hash(), Path::default());
        let fee = Msat(20_000);
        path.hops.push(self.hop(self.node.node_id(), peer, amount + fee, 190));
        match (self.rng.random_range(0..5), self.invoices.choose(&mut self.rng)) {
            (0 | 1, Some(invoice)) => (hash, path.secret) = (invoice.hash, Some(invoice.secret)),
            (2, _) => path.records.push((5_482_373_484, preimage.0.into())),
            _ => path.hops.push(self.hop(self.ids[1 - peer], 1 - peer, amount, 100)),
        }
        path.total = self.amount(path.amount());
        let (amount, expiry) = (self.amount(amount + fee), self.expiry(190));
        if path.seal(hash, [1; 32]).is_ok() {
            self.node.offer(peer, hash, &path, |it| (it.amount, it.expiry) = (amount, expiry));
        }
    }

    fn act_as_peer(&mut self, peer: usize) {
        let (preimage, rate) = (self.preimage(), Feerate(self.pick(&[253, 2_500, 25_000])));
        match self.rng.random_range(0..20) {
            0 => self.node.as_peer(peer, |channel, env, fx| channel.shutdown(env, fx)),
            1 => self.node.hang_up(peer),
            2 => self.node.as_peer(peer, |channel, env, effects| {
                channel.sign(&Env { feerate: rate, least_feerate: rate, ..*env }, effects)
            }),
            3 | 4 => self.node.peers[peer].holds ^= true,
            5 => self.node.peers[peer].failure_bytes = Some(self.pick(&[0, 31, 292, 60_000])),
            6..=8 => self.node.as_peer(peer, |channel, _, effects| {
                let held = channel.incoming().filter(|it| it.is_locked_in() && !it.is_settled());
                for (id, hash) in Vec::from_iter(held.map(|it| (it.id, it.hash))) {
                    let outcome = match hash == preimage.hash() {
                        true => Outcome::Fulfilled(preimage),
                        false => Outcome::Failed(FailureCode::TemporaryNodeFailure.into()),
                    };
                    channel.settle(id, outcome, effects);
                }
            }),
            9 if self.wildness > 0.0 => {
                let old = self.sent[peer].choose(&mut self.rng).unwrap().clone();
                let is_damaged = self.rng.random();
                self.node.send_raw(peer, if is_damaged { damage(old, &mut self.rng) } else { old });
            }
            _ => self.offer(peer),
        }
    }

    fn call(&mut self, peer: usize) {
        let (key, preimage) = (self.keys[peer], self.preimage());
        let hash = preimage.hash();
        match self.rng.random_range(0..16) {
            0 => {
                let force = self.rng.random();
                self.node.turn(peer, |shard| _ = shard.close_for_operator(key, force));
            }
            1 => self.node.turn(peer, |shard| _ = shard.vouch(key)),
            2 => {
                let (base_msat, rate_ppm) = (self.mostly(0, &[!0]), self.mostly(0, &[!0]));
                let fees = Policy { base_msat, rate_ppm, expiry_delta: self.mostly(40, &[!0]) };
                let inbound = Some(self.mostly((-500, 0), &[(i32::MIN, i32::MIN), (0, 0)]));
                let max = self.mostly(None, &[Some(Msat(1))]);
                let bounds =
                    Some(Bounds { min: None, max, is_disabled: self.mostly(false, &[true]) });
                let change = PolicyChange { key, fees: Some(fees), inbound, bounds };
                self.node.turn(peer, |shard| shard.set_terms(change));
            }
            3..=5 => {
                let (amount, hold) = (self.pick(&[None, Some(Msat(374_000))]), self.rng.random());
                let hold = bool::then_some(hold, hash);
                let invoice = self.node.sign(NewInvoice { amount, hold, ..NewInvoice::default() });
                self.invoices.extend(self.node.at_home(|shard| shard.add_invoice(invoice)));
            }
            6 => self.node.at_home(|shard| _ = shard.settle_invoice(preimage)),
            7 => self.node.at_home(|shard| shard.cancel_invoice(hash)),
            8 => {
                let paid = self.pick(&[None, Some(preimage)]);
                self.node.at_home(|shard| _ = shard.end_payment(hash, paid));
            }
            9 => self.questions = Some(seat_tool(&mut self.node)),
            10 => self.node.at_home(|shard| {
                shard.waiting_keysends().into_iter().for_each(|it| shard.decide_keysend(it, true))
            }),
            _ => {
                let amount = Msat(self.pick(&[1_000, 6_000_000]));
                let hops = vec![self.hop(self.ids[peer], peer, amount, 80)];
                let (secret, total) = (Some([1; 32]), self.amount(amount));
                let path = Path { hops, secret, total, ..Path::default() };
                if path.seal(hash, [1; 32]).is_ok() {
                    self.node.send(hash, &path).ok();
                }
            }
        }
    }

    fn rule(&mut self) {
        let Some(question) = self.questions.as_ref().and_then(|it| it.try_recv().ok()) else {
            return;
        };
        let mut known = (0..PREIMAGES).map(|byte| Preimage([byte; 32]));
        let settle = known.find(|it| it.hash() == question.hash).map(Ruling::Settle);
        let fail = Ruling::Fail(FailureCode::TemporaryChannelFailure.into());
        let ruling = self.pick(&[settle.unwrap_or(Ruling::Resume), Ruling::Resume, fail]);
        self.node.turn(PAYER, |shard| shard.rule(question.source, ruling));
    }

    fn move_chain(&mut self, peer: usize) {
        let key = self.keys[peer];
        let is_there = self.node.shards[peer].state().link(key).is_some();
        match (self.rng.random_range(0..8), &mut self.closes[peer]) {
            (0, kept @ None) if is_there => {
                *kept = self.node.try_close_by_peer(peer).map(|close| (close, false));
            }
            (1..=3, Some((close, is_confirmed))) => {
                *is_confirmed = true;
                self.tip = self.tip.plus(*[1, 7, 150].choose(&mut self.rng).unwrap());
                self.node.show_close(close, self.tip);
            }
            (4, Some((_, is_confirmed @ true))) => {
                *is_confirmed = false;
                self.node.turn(peer, |shard| shard.handle_finding(key, Finding::Closed(None)));
            }
            (6, Some((close, true))) => {
                let preimage = Preimage([self.rng.random_range(0..PREIMAGES); 32]);
                close.sweep(self.rng.random::<bool>().then_some(preimage), self.tip);
            }
            (5, _) if self.wildness > 0.0 => {
                let all = [Standing::Sound, Standing::Missing, Standing::Shallow, Standing::Moved];
                let standing = self.pick(&all);
                self.node.turn(peer, |shard| shard.handle_finding(key, Finding::Funding(standing)));
            }
            _ => {
                let blocks = self.pick(&[0, 1, 30]);
                self.tip = self.tip.plus(self.mostly(blocks, &[100, 2_100]));
                let usual = self.pick(&[253, 1_000, 10_000]);
                let rate = FeeRate::from_sat_per_kwu(self.mostly(usual, &[2_500_000]));
                let feerates = Feerates { floor: Feerates::LEAST, normal: rate, urgent: rate };
                let view = View { feerates, ..view(self.tip, self.rng.random_bool(0.9)) };
                (0..2).for_each(|id| self.node.turn(id, |shard| shard.set_chain(view.clone())));
            }
        }
    }

    /// Past an HTLC's deadline its channel has a confirmed close, is forced, or has the alert of a doubt.
    fn check_deadline(&mut self, peer: usize) {
        let (key, view) = (self.keys[peer], view(self.tip, true));
        self.node.turn(peer, |shard| shard.set_chain(view));
        let closure =
            |node: &Fixture| node.shards[peer].state().link(key)?.channel.closure().cloned();
        if matches!(self.closes[peer], Some((_, true))) {
            return;
        } else if closure(&self.node) == Some(Closure::OnChain) {
            self.node.turn(peer, |shard| shard.handle_finding(key, Finding::Unspent));
        }
        let shard = &self.node.shards[peer];
        let Some(link) = shard.state().link(key) else { return };
        let mut offered = link.channel.outgoing();
        assert!(
            !offered.any(|it| !it.is_resolved() && it.expiry.plus(GRACE) <= self.tip)
                || closure(&self.node) == Some(Closure::Forced)
                || shard.blocked_closes().any(|it| it == key),
            "an HTLC is undefended"
        );
    }

    fn take_over(&mut self) {
        match self.rng.random_range(0..4) {
            0 => self.node.checkpoint(),
            1 => restart_in_doubt(&mut self.node),
            2 => _ = self.node.take_over_resuming(),
            _ => self.node.take_over(),
        }
        let view = view(self.tip, true);
        (0..2).for_each(|id| self.node.turn(id, |shard| shard.set_chain(view.clone())));
    }

    fn deliver(&mut self, steps: usize) {
        let Self { node, rng, wildness, sent, .. } = self;
        let wire = &mut |peer: usize, message: Vec<u8>| {
            sent[peer].push(message.clone());
            match rng.random_bool(*wildness / 10.0).then(|| rng.random_range(0..4)) {
                None => vec![message],
                Some(0) => vec![],
                Some(1) => vec![message.clone(), message],
                Some(_) => vec![damage(message, rng)],
            }
        };
        (0..steps).all(|_| node.step_through(wire));
    }

    fn act(&mut self) {
        let peer = self.rng.random_range(PAYER..=RECEIVER);
        match self.rng.random_range(0..24) {
            _ if !self.node.is_connected(peer) && self.rng.random() => self.node.connect(peer),
            0 => self.take_over(),
            1..=3 => self.move_chain(peer),
            4..=9 => self.call(peer),
            10..=12 => {
                let seconds = self.pick(&[1, 1, 11, 100]);
                self.node.let_pass(seconds * 1000);
            }
            _ => self.act_as_peer(peer),
        }
        self.rule();
        let steps = self.pick(&[0, 1, 3, 8, 50]);
        self.deliver(steps);
    }
}

/// Returns how often it saw a forward, a payment or invoice that ended, a close, and a swept channel.
fn run(seed: u64) -> [usize; 4] {
    let mut run = Run::new(seed);
    (0..ACTIONS).for_each(|_| run.act());
    let (items, node) = (run.node.items(), &mut run.node);
    let count = |is_it: fn(&Item) -> bool| items.iter().filter(|item| is_it(item)).count();
    node.take_over_at(run.tip);
    node.checkpoint();
    node.take_over_at(run.tip);
    [
        node.ledger().len(),
        node.ended().len(),
        count(|item| matches!(item, Item::Channel(_, Event::Closed(_)))),
        count(|item| matches!(item, Item::Swept(_))),
    ]
}

#[test]
fn no_close_leaves_an_htlc_undefended_past_its_deadline() {
    let mut agreed = 0;
    for seed in 0..SEEDS {
        let mut run = Run { wildness: 0.0, ..Run::new(seed) };
        run.node.peers[RECEIVER].holds = true;
        run.node.pay(Payment::new(2));
        run.node.settle();
        (0..seed % 8).for_each(|_| run.act());
        close_without_revoking(&mut run.node, RECEIVER);
        let channel = run.node.channel(RECEIVER);
        let is_agreed = matches!(channel.closure(), Some(Closure::Cooperative(_)));
        agreed += usize::from(is_agreed && channel.outgoing().any(|it| !it.is_resolved()));
        for _ in 0..40 {
            run.act();
            run.tip = run.tip.plus(5);
            [PAYER, RECEIVER].into_iter().for_each(|peer| run.check_deadline(peer));
        }
    }
    assert!(agreed > 0);
}

#[test]
fn no_sequence_of_inputs_panics_a_shard_or_spoils_its_log() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, seeds) = (number("PICKET_SEED", 0), number("PICKET_SEEDS", SEEDS));
    let (mut failed, mut reached) = (Vec::new(), [0; 4]);
    for seed in first..first + seeds {
        let thread = std::thread::Builder::new().name(format!("seed {seed}"));
        match std::thread::scope(|all| thread.spawn_scoped(all, || run(seed)).unwrap().join()) {
            Ok(counts) => reached = std::array::from_fn(|at| reached[at] + counts[at]),
            Err(_) => failed.push(seed),
        }
    }
    println!("reached {reached:?}");
    assert_eq!(failed, [0_u64; 0]);
    assert!(seeds < SEEDS || !reached.contains(&0));
}
