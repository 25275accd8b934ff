//! Measures what channels cost with no store and no sockets: time for each HTLC beside the floor
//! that its curve operations set, a hot channel's commitments, and memory and load time when idle.
//!
//! `cargo run --release -p picket-channel --example channel_cost`

use std::sync::Arc;
use std::time::{Duration, Instant};

use bitcoin::constants::ChainHash;
use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, Script, Txid};
use picket_channel::curve::Operation;
use picket_channel::*;

const PREIMAGE: Preimage = Preimage([7; 32]);

/// Two of our channels, facing each other.
struct Pair<'a> {
    envs: [Env<'a>; 2],
    ends: [Channel; 2],
    longest_turn: Duration,
}

impl<'a> Pair<'a> {
    fn open(envs: [Env<'a>; 2]) -> Self {
        let ([a, b], key, fx) = (&envs, ChannelKey(0), &mut Effects::default());
        let last = |fx: &mut Effects| decode(&fx.messages.pop().unwrap()).unwrap();
        let proposal = Proposal {
            capacity: Amount::ONE_BTC,
            push: Msat::ZERO,
            public: false,
            zero_conf: false,
        };
        let mut funder = Opening::propose(a, key, b.keys.node_id(), proposal, fx).unwrap();
        let Message::OpenChannel(open) = last(fx) else { unreachable!() };
        let mut fundee = Opening::accept(b, key, a.keys.node_id(), &open, fx).unwrap();
        funder.handle(a, last(fx), fx).unwrap();
        funder.fund(a, OutPoint::new(Txid::all_zeros(), 0), fx).unwrap();
        let Ok(Progress::Funded(second)) = fundee.handle(b, last(fx), fx) else { unreachable!() };
        let Ok(Progress::Funded(first)) = funder.handle(a, last(fx), fx) else { unreachable!() };
        let mut ends = [*first, *second];
        for side in 0..2 {
            ends[side].funding_confirmed(&envs[side], ShortChannelId(1), fx);
            ends[1 - side].handle(&envs[1 - side], last(fx), fx).unwrap();
        }
        Pair { envs, ends, longest_turn: Duration::ZERO }
    }

    /// Lets the two take turns, starting with `side`, until neither has more to say.
    fn talk(&mut self, mut side: usize) {
        let mut wire: Vec<Vec<u8>> = Vec::new();
        loop {
            let (start, mut effects) = (Instant::now(), Effects::default());
            for message in &wire {
                self.ends[side]
                    .handle(&self.envs[side], decode(message).unwrap(), &mut effects)
                    .unwrap();
            }
            self.ends[side].sign(&self.envs[side], &mut effects);
            self.longest_turn = self.longest_turn.max(start.elapsed());
            (wire, side) = (effects.messages, 1 - side);
            if wire.is_empty() {
                return;
            }
        }
    }

    /// Adds and fulfils `batch` HTLCs together. Both ends' work comes to one forward for each, but
    /// for the onion, which is blank and so is refused before its two multiplications.
    fn pay(&mut self, batch: usize, amount: Msat) {
        let htlc = NewHtlc {
            source: Source { channel: ChannelKey(1), htlc: HtlcId(0) },
            source_amount: amount,
            amount,
            hash: PREIMAGE.hash(),
            expiry: Height(100),
            onion: Arc::new(Onion([0; Onion::LENGTH])),
            extras: Default::default(),
        };
        (0..batch).for_each(|_| self.ends[0].offer(&self.envs[0], htlc.clone()).unwrap());
        self.talk(0);
        for id in self.ends[1].incoming().map(|htlc| htlc.id).collect::<Vec<_>>() {
            self.ends[1].settle(id, Outcome::Fulfilled(PREIMAGE), &mut Effects::default());
        }
        self.talk(1);
    }
}

/// The least of several timings, which leaves out most of what else the machine is doing.
fn best_of(rounds: usize, mut run: impl FnMut()) -> Duration {
    let time = |_| {
        let start = Instant::now();
        run();
        start.elapsed()
    };
    (0..rounds).map(time).min().unwrap()
}

fn resident_bytes() -> usize {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap();
    statm.split(' ').nth(1).unwrap().parse::<usize>().unwrap() * 4096
}

fn main() {
    // The cost is measured up to 483 pending HTLCs, which the shipped limits allow only the largest channels.
    let (keys, limits) = ([1, 2].map(|seed| Keys::from_seed(&[seed; 32])), Limits::uniform());
    let mut pair = Pair::open(keys.each_ref().map(|keys| Env {
        keys,
        limits: &limits,
        chain_hash: ChainHash::REGTEST,
        height: Height(0),
        feerate: Feerate::FLOOR,
        least_feerate: Feerate::FLOOR,
        peak_feerate: Feerate::FLOOR,
        max_onions: usize::MAX,
        consent: &|_, _| Ok(()),
        level: picket_format::Level::NEWEST,
        unix_ms: 0,
        may_pay: &|_| true,
        channel_with: &|_| None,
        close_script: Script::new(),
    }));
    let costs = Operation::ALL.map(|operation| {
        let mut sample = operation.sample();
        best_of(200, || (0..64).for_each(|_| sample())) / 64
    });
    println!("{:?}\n{costs:?}", Operation::ALL);

    for (batch, sat, rounds) in
        [(1, 100, 1000), (1, 10_000, 1000), (30, 10_000, 100), (483, 10_000, 10)]
    {
        let before = Operation::ALL.map(Operation::count);
        let mut longest_turn = Duration::MAX;
        let time = best_of(rounds, || {
            pair.pay(batch, Msat(sat * 1000));
            longest_turn = longest_turn.min(std::mem::take(&mut pair.longest_turn));
        });
        let counts: Vec<_> = (Operation::ALL.iter().zip(before))
            .map(|(kind, n)| (kind.count() - n) / rounds as u64)
            .collect();
        let floor: Duration =
            costs.iter().zip(&counts).map(|(cost, &count)| *cost * count as u32).sum();
        let ratio = time.div_duration_f64(floor);
        println!(
            "{batch} x {sat} sat: {time:.1?}, {ratio:.2} x the floor of {counts:?}; longest turn {longest_turn:.1?}"
        );
    }

    let (image, before, start) =
        (postcard::to_stdvec(&pair.ends[0]).unwrap(), resident_bytes(), Instant::now());
    let loaded: Vec<Channel> = (0..50_000).map(|_| postcard::from_bytes(&image).unwrap()).collect();
    let (time, each) = (start.elapsed(), (resident_bytes() - before) / loaded.len());
    println!(
        "50,000 idle channels of {} B load in {time:.1?}, and take {each} B each",
        image.len()
    );
}
