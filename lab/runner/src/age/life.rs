//! The entries of a made-up life, in the mix of `peak.toml`: about 66 bytes an attempt.

use std::collections::VecDeque;

use bitcoin::hashes::Hash;
use bitcoin::secp256k1::{Secp256k1, SecretKey};
use bitcoin::{Amount, OutPoint, Txid};
use picket_chain::Close;
use picket_channel::{
    CommitmentNumber, Direction, Height, NodeId, RetiredHtlc, ShortChannelId, Side,
};
use picket_history::{Entry, Forward};
use picket_onchain::{CloseKind, Progress};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::weighted::WeightedAliasIndex;

use super::Age;

/// Those that stay open. One more is open at any time, and is closed in its turn.
const CHANNELS: usize = 4_000;
const ATTEMPTS_PER_S: u64 = 400;
const ZIPF: f64 = 0.9;
const SETTLED_SHARE: f64 = 0.55;
/// Dust has no output to punish.
const DUST_SHARE: f64 = 0.32;

/// A channel of the past. The lower its rank, the busier.
#[derive(Clone, Copy)]
pub struct Rank(pub u64);

impl Rank {
    pub fn key(self) -> u64 {
        SmallRng::seed_from_u64(self.0).random()
    }

    /// In blocks that no run reaches.
    pub fn scid(self) -> u64 {
        ((700_000 + self.0 / 1_000) << 40) | ((self.0 % 1_000) << 16)
    }
}

/// The same [`Age`] and end give the same entries.
pub struct Life {
    age: Age,
    end_unix_ms: u64,
    attempts: u64,
    closes: u64,
    /// Each one's key, short id and latest commitment.
    channels: Vec<(u64, u64, u64)>,
    popularity: WeightedAliasIndex<f64>,
    peer: NodeId,
    rng: SmallRng,
    ready: VecDeque<Entry>,
}

impl Life {
    pub fn new(age: Age, end_unix_ms: u64) -> Self {
        let weights = (1..=CHANNELS).map(|rank| (rank as f64).powf(-ZIPF)).chain([1.0]);
        let secret = SecretKey::from_slice(&[1; 32]).expect("it is in range");
        Self {
            age,
            end_unix_ms,
            attempts: 0,
            closes: 0,
            channels: (0..=CHANNELS as u64).map(Rank).map(|it| (it.key(), it.scid(), 0)).collect(),
            popularity: WeightedAliasIndex::new(weights.collect()).expect("they are positive"),
            peer: secret.public_key(&Secp256k1::signing_only()).into(),
            rng: SmallRng::seed_from_u64(age.attempts),
            ready: VecDeque::new(),
        }
    }

    fn attempt(&mut self) {
        let rng = &mut self.rng;
        self.attempts += 1;
        let [from, to] = [(); 2].map(|()| rng.sample(&self.popularity));
        if !rng.random_bool(DUST_SHARE) {
            let mut hash160 = [0; 20];
            rng.fill(&mut hash160);
            let expiry = Height(800_000 + (self.attempts / (600 * ATTEMPTS_PER_S)) as u32);
            for (channel, direction) in [(from, Direction::Incoming), (to, Direction::Outgoing)] {
                let (channel, _, latest) = &mut self.channels[channel];
                *latest += 2;
                let first = latest.saturating_sub(1 << rng.random_range(0..7));
                let [first, last] = [first, *latest].map(CommitmentNumber);
                let htlc = encode(&RetiredHtlc { direction, hash160, expiry, first, last });
                self.ready.push_back(Entry::RetiredHtlc { channel: *channel, htlc });
            }
        }
        if rng.random_bool(SETTLED_SHARE) {
            let ago_ms = (self.age.attempts - self.attempts) * 1_000 / ATTEMPTS_PER_S;
            let amount_msat = rng.random_range(1_000..20_000_000);
            self.ready.push_back(Entry::Forward(Forward {
                unix_ms: self.end_unix_ms - ago_ms,
                incoming_scid: self.channels[from].1,
                outgoing_scid: self.channels[to].1,
                amount_msat,
                fee_msat: 1_000 + amount_msat / 10_000,
            }));
        }
    }

    fn close(&mut self) {
        self.closes += 1;
        let next = Rank(CHANNELS as u64 + self.closes);
        let (channel, scid, _) =
            std::mem::replace(&mut self.channels[CHANNELS], (next.key(), next.scid(), 0));
        let [funding, closing] = [(); 2].map(|()| Txid::from_byte_array(self.rng.random()));
        let (balance, kind) = (Amount::from_sat(1_000_000), Some(CloseKind::Cooperative));
        let close = encode(&Close {
            reason: String::new(),
            peer: self.peer,
            funding: OutPoint::new(funding, 0),
            scid: Some(ShortChannelId(scid)),
            capacity: balance * 2,
            funder: Side::Remote,
            balance,
            since: Height(1),
            confirmed: Some((closing, Height(1))),
            progress: Progress { kind, recovered: balance, ..Progress::default() },
            is_resolved: true,
        });
        self.ready.push_back(Entry::Closed { channel, close });
    }
}

impl Iterator for Life {
    type Item = Entry;

    fn next(&mut self) -> Option<Entry> {
        while self.ready.is_empty() {
            let Age { attempts, closed_channels, .. } = self.age;
            if self.closes < closed_channels
                && (self.closes + 1) * attempts <= self.attempts * closed_channels
            {
                self.close();
            } else if self.attempts < attempts {
                self.attempt();
            } else {
                break;
            }
        }
        self.ready.pop_front()
    }
}

fn encode(value: &impl serde::Serialize) -> Vec<u8> {
    postcard::to_extend(value, Vec::with_capacity(48)).expect("memory has room")
}
