//! Two hosts, their channel and the chain.

use std::cell::Cell;
use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bitcoin::{Amount, FeeRate, OutPoint, Transaction, TxOut};
use picket_channel::commitment::ANCHOR;
use picket_channel::{
    Acceptance, Channel, ChannelKey, Height, HtlcId, Msat, NewHtlc, Onion, Opening, Outcome,
    Preimage, Progress, Proposal, Source, decode,
};
use picket_onchain::{CloseKind, ToChain};
use picket_simchain::{Args, Client, Fees, Found, Server};

use crate::host::{Host, KEY};

/// We fund the channel.
pub const US: usize = 0;
pub const PEER: usize = 1;
pub const DEPOSIT: u64 = 10_000_000;
pub const CAPACITY: u64 = 4_000_000;
/// What each side owns before any payment: the peer is pushed half of the channel.
const WEALTH: [u64; 2] = [DEPOSIT - CAPACITY / 2, DEPOSIT + CAPACITY / 2];

pub fn eventually<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(60);
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(Instant::now() < deadline, "waited a minute for {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// Runs `flow` undisturbed, and again with a takeover at each of its steps.
pub fn with_and_without_takeovers(flow: impl Fn(World) + Sync) {
    std::thread::scope(|threads| {
        threads.spawn(|| flow(World::open(true)));
        flow(World::open(false));
    });
}

pub struct World {
    pub hosts: [Host; 2],
    pub chain: Client,
    pub funding: OutPoint,
    /// What a new channel gives the peer.
    pub push: Amount,
    /// Whether it is used before it confirms.
    pub zero_conf: bool,
    takeovers: bool,
    /// How many have been made. Each one's preimage follows from that.
    pub payments: u16,
    /// The length of our log when it was last looked at.
    logged: usize,
    /// Whether the fees have changed since the last block.
    has_new_fees: Cell<bool>,
    _server: Server,
}

impl World {
    /// Two funded wallets. Each host has two endpoints of the one chain.
    pub fn new(takeovers: bool) -> World {
        let listen = vec!["127.0.0.1:0".parse().unwrap(); 2];
        let server = Server::start(Args { listen, block_ms: 0 }).unwrap();
        let (chain, hosts) =
            (server.client(), [1, 2].map(|seed| Host::start(seed, server.addresses())));
        chain.set_policy(crate::POLICY).unwrap();
        let mut world = World {
            hosts,
            chain,
            funding: OutPoint::null(),
            push: Amount::from_sat(CAPACITY / 2),
            zero_conf: false,
            takeovers,
            payments: 0,
            logged: 0,
            has_new_fees: Cell::new(false),
            _server: server,
        };
        world.mine(10);
        [US, PEER].into_iter().for_each(|host| world.deposit(host, DEPOSIT));
        world.mine(1);
        world
    }

    pub fn open(takeovers: bool) -> World {
        World::new(takeovers).with_channel()
    }

    pub fn with_channel(self) -> World {
        let mut world = self;
        world.fund();
        world.confirm(world.funding_input());
        world.mine(world.channel(US).terms().minimum_depth - 1);
        world.until("both sides to confirm", |world| {
            world.hosts.iter().all(|host| host.channel.as_ref().unwrap().scid().is_some())
        });
        world.exchange();
        world
    }

    pub fn deposit(&self, host: usize, sat: u64) {
        let script_pubkey = self.hosts[host].service().new_address().unwrap().script_pubkey();
        self.chain.fund(vec![TxOut { value: Amount::from_sat(sat), script_pubkey }]).unwrap();
    }

    /// Our deposit, which the funding transaction spends.
    pub fn funding_input(&self) -> OutPoint {
        let found = eventually("the funding transaction", || {
            self.chain.transaction(self.funding.txid).unwrap()
        });
        found.tx.input[0].previous_output
    }

    pub fn ask_wallet(&mut self, output: TxOut) -> Result<OutPoint, String> {
        self.hosts[US].service().send(ToChain::Fund {
            key: KEY,
            output,
            outlay: Default::default(),
            batch: None,
        });
        self.until("the wallet", |world| world.hosts[US].funded.is_some());
        self.hosts[US].funded.take().unwrap()
    }

    /// Opens the channel as far as the first signatures.
    pub fn fund(&mut self) {
        self.funding = self.fund_with(Amount::from_sat(CAPACITY), |world, output| {
            world.ask_wallet(output).unwrap()
        });
    }

    /// Opens more channels, which the faucet pays for, and selects the last.
    pub fn open_others(&mut self, count: u64, capacity: Amount) -> Vec<ChannelKey> {
        let keys: Vec<_> = (100..100 + count).map(ChannelKey).collect();
        for key in &keys {
            self.select(*key);
            self.fund_with(capacity, |world, output| {
                OutPoint::new(world.chain.fund(vec![output]).unwrap().compute_txid(), 0)
            });
        }
        self.mine(6);
        for key in &keys {
            self.select(*key);
            self.until("both sides to confirm", |world| {
                [US, PEER].iter().all(|host| world.channel(*host).scid().is_some())
            });
        }
        // Each side has said `channel_ready` for every channel, in some order.
        for host in [US, PEER] {
            for message in std::mem::take(&mut self.hosts[1 - host].outbox) {
                let message = decode(&message).unwrap();
                let picket_channel::Message::ChannelReady(ready) = &message else { continue };
                let is_its = |key: &&ChannelKey| {
                    self.select(**key);
                    self.channel(host).id().0 == ready.channel_id.0
                };
                keys.iter().find(is_its).unwrap();
                self.hosts[host]
                    .act(|channel, env, effects| channel.handle(env, message, effects).unwrap());
            }
        }
        self.select(keys[keys.len() - 1]);
        keys
    }

    pub fn select(&mut self, key: ChannelKey) {
        self.hosts.iter_mut().for_each(|host| host.select(key));
    }

    pub fn fund_with(
        &mut self,
        capacity: Amount,
        pay: impl FnOnce(&mut World, TxOut) -> OutPoint,
    ) -> OutPoint {
        let key = self.hosts[US].key;
        let (push, zero_conf) = (self.push.into(), self.zero_conf);
        let acceptance = if zero_conf { Acceptance::ZeroConf } else { Acceptance::AsListed };
        let proposal = Proposal { capacity, push, public: false, zero_conf };
        let ids = [US, PEER].map(|host| self.hosts[host].keys.node_id());
        let mut ours = self.hosts[US]
            .with_env(|_, env, effects| Opening::propose(env, key, ids[PEER], proposal, effects))
            .unwrap();
        let picket_channel::Message::OpenChannel(open) = self.sent_by(US) else {
            panic!("no open_channel")
        };
        let mut theirs = self.hosts[PEER]
            .with_env(|_, env, effects| {
                let mut opening = Opening::consider(env, key, ids[US], &open)?;
                opening.answer(env, acceptance, effects).map(|()| opening)
            })
            .unwrap();
        let Progress::NeedsFunding(output) = self.advance(US, &mut ours) else {
            panic!("no output")
        };
        let funding = pay(self, output);
        self.hosts[US].with_env(|_, env, effects| ours.fund(env, funding, effects)).unwrap();
        for (host, opening) in [(PEER, &mut theirs), (US, &mut ours)] {
            let Progress::Funded(channel) = self.advance(host, opening) else {
                panic!("no channel")
            };
            ToChain::introduce(&channel)
                .for_each(|message| self.hosts[host].service().send(message));
            self.hosts[host].channel = Some(*channel);
            self.hosts[host].book_payments();
        }
        funding
    }

    pub fn sent_by(&mut self, host: usize) -> picket_channel::Message {
        decode(&self.hosts[host].outbox.remove(0)).unwrap()
    }

    fn advance(&mut self, host: usize, opening: &mut Opening) -> Progress {
        let message = self.sent_by(1 - host);
        self.hosts[host].with_env(|_, env, effects| opening.handle(env, message, effects)).unwrap()
    }

    /// Hands `host` all that the other has sent.
    pub fn deliver_to(&mut self, host: usize) {
        while !self.hosts[1 - host].outbox.is_empty() {
            let message = self.sent_by(1 - host);
            self.hosts[host]
                .act(|channel, env, effects| channel.handle(env, message, effects).unwrap());
        }
    }

    /// Passes messages until neither side has anything to say.
    pub fn exchange(&mut self) {
        loop {
            self.hosts
                .iter_mut()
                .for_each(|host| host.act(|channel, env, effects| channel.sign(env, effects)));
            if self.hosts.iter().all(|host| host.outbox.is_empty()) {
                return;
            }
            self.deliver_to(US);
            self.deliver_to(PEER);
        }
    }

    pub fn channel(&self, host: usize) -> &Channel {
        self.hosts[host].channel.as_ref().unwrap()
    }

    /// Offers and signs an HTLC that expires in `blocks`, without delivering it.
    pub fn offer(&mut self, from: usize, sat: u64, blocks: u32) -> Payment {
        self.offer_all(from, &[(sat, blocks)])[0]
    }

    /// The same for several, each an amount and a number of blocks, under one signature.
    pub fn offer_all(&mut self, from: usize, htlcs: &[(u64, u32)]) -> Vec<Payment> {
        let (key, height) = (self.hosts[from].key, self.height());
        let first = self.channel(from).counters().outgoing_htlcs;
        let payments = (first..).map(HtlcId).zip(htlcs).map(|(id, (_, blocks))| {
            self.payments += 1;
            let preimage = Preimage(std::array::from_fn(|at| self.payments.to_le_bytes()[at % 2]));
            Payment { key, from, id, preimage, expiry: height.plus(*blocks) }
        });
        let payments: Vec<_> = payments.collect();
        self.hosts[from].act(|channel, env, effects| {
            for (payment, (sat, _)) in payments.iter().zip(htlcs) {
                let htlc = NewHtlc {
                    source: Source { channel: key, htlc: payment.id },
                    source_amount: Msat(sat * 1000),
                    amount: Msat(sat * 1000),
                    hash: payment.preimage.hash(),
                    expiry: payment.expiry,
                    onion: Arc::new(Onion([0; Onion::LENGTH])),
                    extras: Default::default(),
                };
                channel.offer(env, htlc).unwrap();
            }
            channel.sign(env, effects);
        });
        payments
    }

    pub fn lock_in(&mut self, from: usize, sat: u64, blocks: u32) -> Payment {
        let payment = self.offer(from, sat, blocks);
        self.exchange();
        payment
    }

    /// Gives the receiver the preimage, without telling the sender.
    pub fn reveal(&mut self, payment: &Payment) {
        let outcome = Outcome::Fulfilled(payment.preimage);
        self.hosts[1 - payment.from]
            .act(|channel, _, effects| assert!(channel.settle(payment.id, outcome, effects)));
    }

    pub fn pay(&mut self, from: usize, sat: u64) {
        let payment = self.lock_in(from, sat, 500);
        self.reveal(&payment);
        self.exchange();
    }

    /// What the chain has decided about the payment, as its sender knows it.
    pub fn outcome(&self, payment: &Payment) -> Option<&Outcome> {
        self.hosts[payment.from].outcomes.get(&(payment.key, payment.id))
    }

    pub fn height(&self) -> Height {
        Height(self.chain.tip().unwrap().height)
    }

    pub fn set_fees(&self, relay_sat_vb: u64, block_sat_vb: u64, estimate_sat_vb: u64) {
        let [relay_floor, block_floor, estimate] = [relay_sat_vb, block_sat_vb, estimate_sat_vb]
            .map(|rate| FeeRate::from_sat_per_kwu(rate * 250));
        self.chain.set_fees(Fees { relay_floor, block_floor, estimate: Some(estimate) }).unwrap();
        self.has_new_fees.set(true);
    }

    /// Lets any fee into blocks, and waits until we believe the lower estimate. One source may still
    /// have the old one.
    pub fn lower_fees(&mut self, estimate_sat_vb: u64) {
        self.set_fees(1, 1, estimate_sat_vb);
        let urgent = |world: &World| world.hosts[US].service().feerates().unwrap().urgent;
        self.until("the fall", |world| urgent(world).to_sat_per_vb_floor() <= estimate_sat_vb);
    }

    /// Has the peer's wallet put a payment in the mempool, so that the next block shows this rate.
    pub fn send_a_dear_payment(&mut self, sat_vb: u64) {
        let peer = self.hosts[PEER].service();
        let (to, rate) = (peer.new_address().unwrap(), FeeRate::from_sat_per_vb(sat_vb));
        let txid = peer.withdraw(&to, Amount::from_sat(10_000), rate).unwrap();
        self.until("a dear payment", |world| world.chain.transaction(txid).unwrap().is_some());
    }

    pub fn until(&mut self, what: &str, check: impl Fn(&World) -> bool) {
        eventually(what, || {
            self.hosts.iter_mut().for_each(Host::pump);
            check(self).then_some(())
        });
    }

    /// Mines, and waits until every host that is up has examined the new tip and acted on it.
    pub fn mine(&mut self, blocks: u32) {
        let restarts = self.takeovers && self.hosts[US].is_up();
        if restarts {
            self.hosts[US].crash();
        }
        let tip = self.chain.mine(blocks).unwrap().hash;
        if restarts {
            self.hosts[US].take_over();
        }
        let is_current =
            |host: &Host| !host.is_up() || host.view().is_some_and(|view| view.hash == tip);
        self.until("the hosts to see the tip", |world| world.hosts.iter().all(is_current));
        // A rise counts once both sources have told of it, which they do with the tip, if they are up.
        let until = Instant::now() + Duration::from_secs(self.has_new_fees.take().into());
        let is_told =
            |host: &Host| !host.is_up() || host.service().sources_at_tip().sources().len() > 1;
        self.until("the fees", |world| Instant::now() >= until || world.hosts.iter().all(is_told));
        for host in self.hosts.iter_mut().filter(|host| host.is_up()) {
            host.service().wait_for_review();
            host.pump();
        }
        if self.hosts[US].is_up() {
            self.hosts[US].books();
        }
    }

    /// Waits until we have logged the tip, which takes most sources, and have acted on it.
    pub fn until_agreed(&mut self) {
        let tip = Some((self.height(), self.chain.tip().unwrap().hash));
        self.until("agreement", |world| world.hosts[US].service().with_state(|it| it.tip()) == tip);
        self.hosts[US].service().wait_for_review();
    }

    /// Waits until the hosts have seen the mempool and have sent all that they mean to.
    pub fn settle(&mut self) {
        let mut quiet_since = self.chain.traffic().unwrap();
        eventually("the hosts to fall quiet", || {
            let now = self.chain.traffic().unwrap();
            let mut polls = 0;
            for host in self.hosts.iter_mut().filter(|host| host.is_up()) {
                host.pump();
                host.service().wait_for_review();
                polls += 3 * host.options.endpoints.len();
            }
            let after = self.chain.traffic().unwrap();
            let logged = self.hosts[US].ties.log.lock().len();
            if std::mem::replace(&mut self.logged, logged) != logged
                || after.transactions != quiet_since.transactions
            {
                quiet_since = after;
            }
            std::thread::sleep(Duration::from_millis(20));
            (now.polls >= quiet_since.polls + polls).then_some(())
        });
    }

    /// Mines one block, once the hosts have had their say.
    pub fn block(&mut self) {
        self.settle();
        self.mine(1);
    }

    pub fn is_mined(&self, outpoint: OutPoint) -> bool {
        self.spender(outpoint).is_some_and(|found| found.height.is_some())
    }

    /// Mines until all of `outpoints` are spent, which must be in the block `deadline` at the latest.
    #[track_caller]
    pub fn confirm_by(&mut self, outpoints: impl IntoIterator<Item = OutPoint>, deadline: Height) {
        for outpoint in outpoints {
            while !self.is_mined(outpoint) {
                assert!(self.height() < deadline, "{outpoint} has missed its deadline");
                self.block();
            }
        }
    }

    /// Waits until our service has logged the tip at which the channel closed.
    pub fn until_closing(&mut self) {
        let is_logged = |state: &picket_chain::State| state.closes().contains_key(&KEY);
        self.until("our close", |world| world.hosts[US].service().with_state(is_logged));
    }

    pub fn mine_to(&mut self, height: Height) {
        self.mine(height.0.saturating_sub(self.height().0));
    }

    pub fn spender(&self, outpoint: OutPoint) -> Option<Found> {
        self.chain.spender(outpoint).unwrap()
    }

    /// In sat/vB, once our service has had its say.
    pub fn rate_paid_for(&mut self, outpoint: OutPoint) -> u64 {
        self.settle();
        self.spender(outpoint).map(|found| found.fee.to_sat() / found.tx.vsize() as u64).unwrap()
    }

    /// Our wallet's one confirmed coin.
    pub fn only_coin(&self) -> OutPoint {
        let coins = self.hosts[US].service().purse().unwrap().coins;
        coins.iter().find(|coin| coin.height.is_some()).unwrap().outpoint
    }

    /// Waits until the mempool holds all that our unconfirmed transactions pay our wallet.
    pub fn wait_for_attempts(&mut self) {
        self.until("our transactions to arrive", |world| {
            let mempool = world.chain.mempool().unwrap();
            let outputs = mempool.iter().flat_map(|found| &found.tx.output);
            let paid = outputs
                .filter(|output| output.script_pubkey.is_p2wpkh())
                .map(|output| output.value);
            world.hosts[US].service().with_state(|state| state.balance().unconfirmed) == paid.sum()
        });
    }

    /// Waits for a spend of `outpoint`, and mines it.
    pub fn confirm(&mut self, outpoint: OutPoint) -> Transaction {
        self.until("a spend", |world| world.spender(outpoint).is_some());
        self.mine(1);
        self.spender(outpoint).filter(|found| found.height.is_some()).expect("it pays enough").tx
    }

    /// The output of `tx` that holds `sat`.
    pub fn output(tx: &Transaction, sat: u64) -> OutPoint {
        let vout = tx.output.iter().position(|output| output.value.to_sat() == sat);
        OutPoint::new(tx.compute_txid(), vout.expect("an output holds that amount") as u32)
    }

    /// Mines until both hosts are done with the channel. Then checks how we saw it close, that every
    /// satoshi is in a wallet, a fee or an anchor, and that we gained `gain_sat`, less `max_fees_sat`
    /// at most. Returns what we did pay.
    pub fn audit(mut self, kind: CloseKind, gain_sat: i64, max_fees_sat: u64) -> u64 {
        self.hosts.iter_mut().filter(|host| !host.is_up()).for_each(Host::take_over);
        self.settle();
        eventually("the channel to be resolved", || {
            self.mine(if self.chain.mempool().unwrap().is_empty() { 30 } else { 1 });
            self.hosts.iter().all(|host| host.is_resolved).then_some(())
        });
        self.mine(1);
        let close = self.hosts[US].closes()[&KEY].clone();
        assert_eq!(
            (close.progress.kind, close.progress.limbo, close.is_resolved),
            (Some(kind), Amount::ZERO, true)
        );

        let blocks = self.chain.blocks_since(None).unwrap().blocks;
        let txs: Vec<_> = blocks.iter().flat_map(|block| &block.txdata[1..]).collect();
        let spent: HashSet<_> =
            txs.iter().flat_map(|tx| &tx.input).map(|input| input.previous_output).collect();
        let (mut fees, mut anchors) = (Amount::ZERO, Amount::ZERO);
        for tx in txs {
            fees += self.chain.transaction(tx.compute_txid()).unwrap().unwrap().fee;
            for (output, vout) in tx.output.iter().zip(0..) {
                if output.script_pubkey.is_p2wsh()
                    && !spent.contains(&OutPoint::new(tx.compute_txid(), vout))
                {
                    assert_eq!(output.value, ANCHOR, "an output was left unclaimed");
                    anchors += ANCHOR;
                }
            }
        }
        let wallets = [US, PEER].map(|host| self.hosts[host].wallet());
        assert_eq!((wallets[US] + wallets[PEER] + fees + anchors).to_sat(), 2 * DEPOSIT);
        assert_eq!(self.hosts[US].books().total_msat(), wallets[US].to_sat() as i64 * 1000);
        let paid = WEALTH[US] as i64 + gain_sat - wallets[US].to_sat() as i64;
        assert!((0..=max_fees_sat as i64).contains(&paid), "we are {paid} sat short of our due");
        paid as u64
    }
}

#[derive(Clone, Copy)]
pub struct Payment {
    pub key: ChannelKey,
    pub from: usize,
    pub id: HtlcId,
    pub preimage: Preimage,
    pub expiry: Height,
}
