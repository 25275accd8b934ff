//! A node that forwards between two peers, a message at a time, and can be copied at any step.

use std::collections::VecDeque;

use bitcoin::constants::ChainHash;
use picket_channel::{
    Acceptance, Channel, Effects, Env, Feerate, Hop, HtlcId, Limits, Message, NewHtlc, Notice,
    Opening, Outcome, Path, Preimage, Progress, Proposal, ShortChannelId, Source, decode,
};
use picket_history::{Change, Entry, History};
use picket_router::{Item, Link};

use super::*;

pub const NOW: Height = Height(100);
pub const EXPIRY: Height = Height(300);
pub const US: usize = 0;
pub const PEER: usize = 1;

/// Both ends of a channel.
#[derive(Clone)]
pub struct Pair {
    pub ends: [Channel; 2],
    inboxes: [VecDeque<Vec<u8>>; 2],
    retired: Vec<Entry>,
}

fn keys_of(end: usize) -> Keys {
    Keys::from_seed(&[end as u8 + 1; 32])
}

fn with_env<T>(end: usize, act: impl FnOnce(&Env, &mut Effects) -> T) -> (T, Effects) {
    let env = Env {
        keys: &keys_of(end),
        limits: &Limits::default(),
        chain_hash: ChainHash::REGTEST,
        height: NOW,
        feerate: Feerate::FLOOR,
        least_feerate: Feerate::FLOOR,
        peak_feerate: Feerate::FLOOR,
        max_onions: usize::MAX,
        consent: &|_, _| Ok(()),
        level: picket_format::Level::NEWEST,
        unix_ms: 0,
        may_pay: &|_| true,
        channel_with: &|_| None,
        close_script: &to(),
    };
    let mut effects = Effects::default();
    (act(&env, &mut effects), effects)
}

impl Pair {
    pub fn unconfirmed(number: u32) -> Pair {
        let (key, capacity) = (ChannelKey(number.into()), Amount::from_sat(16_000_000));
        let sent = |effects: Effects| decode(&effects.messages[0]).unwrap();
        let proposal =
            Proposal { capacity, push: (capacity / 2).into(), public: false, zero_conf: false };
        let ids = [US, PEER].map(|end| keys_of(end).node_id());
        let (mut ours, open) =
            with_env(US, |env, it| Opening::propose(env, key, ids[PEER], proposal, it).unwrap());
        let Message::OpenChannel(open) = sent(open) else { panic!("no open_channel") };
        let (mut theirs, accept) = with_env(PEER, |env, effects| {
            let mut opening = Opening::consider(env, key, ids[US], &open).unwrap();
            opening.answer(env, Acceptance::AsListed, effects).map(|()| opening).unwrap()
        });
        let funding =
            OutPoint { vout: number, ..first_output(&spend(OutPoint::null(), Vec::new())) };
        let (_, created) = with_env(US, |env, effects| {
            ours.handle(env, sent(accept), effects).unwrap();
            ours.fund(env, funding, effects).unwrap()
        });
        let (theirs, signed) = with_env(PEER, |env, it| theirs.handle(env, sent(created), it));
        let (ours, _) = with_env(US, |env, it| ours.handle(env, sent(signed), it));
        let ends = [ours, theirs].map(|progress| match progress.unwrap() {
            Progress::Funded(channel) => *channel,
            _ => panic!("no channel"),
        });
        Pair { ends, inboxes: Default::default(), retired: Vec::new() }
    }

    pub fn open(number: u32) -> Pair {
        let mut pair = Pair::unconfirmed(number);
        for end in [US, PEER] {
            pair.act(end, |it, env, effects| {
                it.funding_confirmed(env, ShortChannelId(1 << 40), effects)
            });
        }
        pair.rest();
        pair
    }

    pub fn act(&mut self, end: usize, act: impl FnOnce(&mut Channel, &Env, &mut Effects)) {
        let ((), effects) = with_env(end, |env, effects| {
            act(&mut self.ends[end], env, effects);
            self.ends[end].sign(env, effects);
        });
        self.inboxes[1 - end].extend(effects.messages);
        for notice in effects.notices {
            if let (US, Notice::Retired(htlc)) = (end, notice) {
                let htlc = postcard::to_stdvec(&htlc).unwrap();
                self.retired.push(Entry::RetiredHtlc { channel: self.ends[US].key().0, htlc });
            }
        }
    }

    /// Returns whether there was a message.
    pub fn deliver(&mut self, to: usize) -> bool {
        let Some(message) = self.inboxes[to].pop_front() else { return false };
        self.act(to, |it, env, effects| {
            it.handle(env, decode(&message).unwrap(), effects).unwrap()
        });
        true
    }

    pub fn rest(&mut self) {
        while self.deliver(US) | self.deliver(PEER) {}
    }

    /// Offers an HTLC that asks to be forwarded, unless the channel is busy. Its preimage is all `payment`.
    pub fn offer(&mut self, from: usize, payment: u8, sat: u64) {
        let (amount, hash) = (Msat(sat * 1000), Preimage([payment; 32]).hash());
        let hop = |end| Hop {
            node: keys_of(end).node_id(),
            scid: ShortChannelId(7),
            amount,
            expiry: EXPIRY,
        };
        let path = Path { hops: vec![hop(1 - from), hop(2)], total: amount, ..Path::default() };
        let (onion, extras) = (path.seal(hash, [payment; 32]).unwrap().onion, Default::default());
        let source = Source { channel: ChannelKey(0), htlc: HtlcId(payment.into()) };
        let htlc =
            NewHtlc { source, source_amount: amount, amount, hash, expiry: EXPIRY, onion, extras };
        self.act(from, |channel, env, _| _ = channel.offer(env, htlc));
    }

    /// Settles what is locked in of that payment.
    pub fn settle(&mut self, end: usize, payment: u8) {
        self.act(end, |channel, _, effects| {
            for id in Vec::from_iter(channel.incoming().map(|htlc| htlc.id)) {
                channel.settle(id, Outcome::Fulfilled(Preimage([payment; 32])), effects);
            }
        });
    }

    pub fn commitment(&self, end: usize) -> Transaction {
        let mut channel = self.ends[end].clone();
        channel.force_close(&mut Effects::default());
        channel.local_commitment(&keys_of(end)).unwrap().signed
    }
}

/// The log of a node that has these channels.
pub fn back_up(pairs: &[Pair]) -> Vec<Item> {
    let links = pairs.iter().map(|pair| Item::Link(Link::new(pair.ends[US].clone()).into()));
    let retired = pairs.iter().flat_map(|pair| &pair.retired).cloned().map(Change::Add);
    let history = [Change::Image(History::default())].into_iter().chain(retired);
    links.chain(history.map(Item::History)).collect()
}
