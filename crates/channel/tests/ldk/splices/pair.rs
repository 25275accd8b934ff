//! Two of our own channels, facing each other, each with a log. The first is the funder.

use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, Txid};
use picket_channel::*;

use super::wallet;
use crate::hub::{End, Hub, Settings};
use crate::peer::{START, kind};

pub const SIDES: [usize; 2] = [0, 1];
/// What each side has at first, in satoshis.
pub const SHARE: i64 = 5_000_000;
const PREIMAGE: Preimage = Preimage([7; 32]);

pub struct Pair {
    pub hubs: [Hub; 2],
    offered: u64,
}

impl Pair {
    pub fn new() -> Pair {
        Pair::pushing(Amount::from_sat(SHARE as u64))
    }

    pub fn pushing(push: Amount) -> Pair {
        let settings =
            [1, 2].map(|seed| Settings { keys: Keys::from_seed(&[seed; 32]), ..Settings::new() });
        let ([a, b], key, fx) =
            (&settings.each_ref().map(Settings::env), ChannelKey(0), &mut Effects::default());
        let last = |fx: &mut Effects| decode(&fx.messages.pop().unwrap()).unwrap();
        let share = Amount::from_sat(SHARE as u64);
        let proposal =
            Proposal { capacity: share * 2, push: push.into(), public: false, zero_conf: false };
        let mut funder = Opening::propose(a, key, b.keys.node_id(), proposal, fx).unwrap();
        let Message::OpenChannel(open) = last(fx) else { panic!("no proposal") };
        let mut fundee = Opening::accept(b, key, a.keys.node_id(), &open, fx).unwrap();
        funder.handle(a, last(fx), fx).unwrap();
        funder.fund(a, OutPoint::new(Txid::all_zeros(), 0), fx).unwrap();
        let Ok(Progress::Funded(second)) = fundee.handle(b, last(fx), fx) else { panic!() };
        let Ok(Progress::Funded(first)) = funder.handle(a, last(fx), fx) else { panic!() };
        let [a, b] = settings;
        let hubs = [(a, first), (b, second)].map(|(it, end)| Hub::new(it, vec![End::new(*end)]));
        let mut pair = Pair { hubs, offered: 0 };
        for side in SIDES {
            let scid = ShortChannelId::new(Height(900), 1, 0);
            pair.with(side, |channel, env, effects| channel.funding_confirmed(env, scid, effects));
        }
        pair.run();
        pair
    }

    pub fn end(&mut self, side: usize) -> &mut End {
        &mut self.hubs[side].ends[0]
    }

    pub fn channel(&self, side: usize) -> &Channel {
        &self.hubs[side].ends[0].channel
    }

    pub fn with<T>(
        &mut self,
        side: usize,
        decide: impl FnOnce(&mut Channel, &Env, &mut Effects) -> T,
    ) -> T {
        self.hubs[side].with(0, decide)
    }

    /// See [`wallet::order`].
    pub fn order(&mut self, side: usize, sat: i64, feerate: u32) -> Result<(), Unfit> {
        let order = wallet::order(sat, Feerate(feerate), side as u32);
        self.with(side, |channel, env, effects| channel.splice(env, order, effects))
    }

    /// Orders a splice, and runs until both sides have signed it.
    pub fn splice(&mut self, side: usize, sat: i64, feerate: u32) -> Txid {
        self.order(side, sat, feerate).unwrap();
        self.run();
        let [ours, theirs] = SIDES.map(|side| self.channel(side).candidates().last().unwrap());
        assert_eq!((ours.feerate.0, ours.signed()), (feerate, theirs.signed()));
        wallet::assert_valid(&ours.signed().unwrap(), &ours.spent);
        ours.txid()
    }

    pub fn confirm(&mut self, side: usize, txid: Txid) {
        let confirmed = Some((txid, ShortChannelId::new(START, 1, 0)));
        self.with(side, |channel, _, effects| channel.splice_confirmed(confirmed, effects));
    }

    pub fn offer(&mut self, side: usize, amount: Msat) -> Result<(), Refusal> {
        self.offered += 1;
        let htlc = NewHtlc {
            source: Source { channel: ChannelKey(1), htlc: HtlcId(self.offered) },
            source_amount: amount,
            amount,
            hash: PREIMAGE.hash(),
            expiry: START.plus(100),
            onion: Arc::new(Onion([0; Onion::LENGTH])),
            extras: Default::default(),
        };
        self.with(side, |channel, env, effects| {
            channel.offer(env, htlc).inspect(|()| channel.sign(env, effects))
        })
    }

    /// Fulfils every HTLC that it can. Returns whether there was one.
    pub fn settle(&mut self, side: usize) -> bool {
        let open = self.channel(side).incoming().filter(|it| it.is_locked_in() && !it.is_settled());
        let ids = Vec::from_iter(open.map(|htlc| htlc.id));
        for &id in &ids {
            self.with(side, |channel, env, effects| {
                channel.settle(id, Outcome::Fulfilled(PREIMAGE), effects);
                channel.reveal(env, id, effects);
            });
        }
        !ids.is_empty()
    }

    pub fn work(&mut self, side: usize) {
        self.hubs[side].sign_coins(0);
        self.with(side, |channel, env, effects| channel.sign(env, effects));
    }

    pub fn give(&mut self, side: usize, message: &[u8]) -> Result<(), Violation> {
        self.hubs[side].receive(0, decode(message).unwrap())
    }

    /// Delivers one message from `side`, if it has one.
    pub fn deliver(&mut self, side: usize) -> bool {
        let message = self.end(side).outbox.pop_front();
        message.map(|message| self.give(1 - side, &message).unwrap()).is_some()
    }

    pub fn step(&mut self) -> bool {
        SIDES.into_iter().for_each(|side| self.work(side));
        self.deliver(0) || self.deliver(1)
    }

    pub fn run(&mut self) {
        while self.step() {}
    }

    /// Runs until every HTLC is paid.
    pub fn finish(&mut self) {
        self.run();
        while self.settle(0) | self.settle(1) {
            self.run();
        }
    }

    /// Runs until the next message from `side` is of type `wanted`, and takes it.
    pub fn intercept(&mut self, side: usize, wanted: u16) -> Vec<u8> {
        loop {
            SIDES.into_iter().for_each(|side| self.work(side));
            if let Some(message) = self.end(side).outbox.pop_front_if(|it| kind(it) == wanted) {
                return message;
            }
            assert!(self.deliver(1 - side) || self.deliver(side), "no message of type {wanted}");
        }
    }

    /// Both sides lose what is on the wire, reload from their logs and connect again.
    pub fn reconnect(&mut self) {
        for side in SIDES {
            self.hubs[side].take_over(false);
            self.with(side, |channel, env, effects| channel.connected(env, effects));
        }
    }

    /// Why the orders of `side` have failed.
    pub fn failures(&self, side: usize) -> Vec<&str> {
        let notices = self.hubs[side].ends[0].notices.iter();
        notices
            .filter_map(|it| if let Notice::SpliceFailed(why) = it { Some(&**why) } else { None })
            .collect()
    }

    /// Each side's balance on the funding in force, in whole satoshis.
    pub fn balances(&self) -> [i64; 2] {
        let [a, b] = SIDES.map(|side| self.channel(side).balances());
        assert_eq!((a.local, a.remote), (b.remote, b.local));
        [a.local, b.local].map(|it| it.floor().to_sat() as i64)
    }

    /// Each side can pay the other, and get it back.
    pub fn assert_works(&mut self) {
        self.finish();
        let before = self.balances();
        for side in SIDES {
            self.offer(side, Msat(1_000_000)).unwrap();
            self.finish();
        }
        assert_eq!(self.balances(), before);
    }

    /// Whichever funding ends up on the chain, each side can close on it, and knows the other's close.
    pub fn assert_safe(&self) {
        let closed = SIDES.map(|side| {
            let mut channel = self.channel(side).clone();
            channel.force_close(&mut Effects::default());
            channel
        });
        for side in SIDES {
            let keys = [side, 1 - side].map(|side| &self.hubs[side].settings.keys);
            let signed = closed[side].candidates().iter().filter(|it| it.may_confirm());
            let spliced = signed.map(|it| closed[side].as_spliced(it.txid()).unwrap());
            for ours in spliced.chain([closed[side].clone()]) {
                let close = ours.local_commitment(keys[0]).unwrap().signed;
                wallet::assert_valid(&close, &[ours.funding().output()]);
                let (theirs, txid) = (&closed[1 - side], ours.funding().outpoint.txid);
                let in_force = (theirs.funding().outpoint.txid == txid).then(|| theirs.clone());
                if let Some(theirs) = theirs.as_spliced(txid).or(in_force) {
                    let expected = theirs.remote_commitments(keys[1]);
                    assert!(expected.iter().any(|it| it.txid == close.compute_txid()));
                }
            }
        }
    }
}
