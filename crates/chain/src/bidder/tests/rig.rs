//! The service's work on one closed channel, a step at a time and with no thread of its own.

use std::collections::HashSet;
use std::sync::Arc;

use bitcoin::hashes::Hash;
use bitcoin::{Amount, FeeRate, Network, OutPoint, Transaction, TxOut, Txid};
use parking_lot::Mutex;
use picket_channel::{Channel, ChannelKey, Effects, Height, HtlcId, Outcome};
use picket_format::Level;
use picket_history::Entry;
use picket_log::Position;
use picket_onchain::{Feerates, Finding, Holdings, Market, View, Watch};
use picket_simchain::{Args, Client, Fees, Server, faucet};

use super::channel::{self, US};
use crate::bidder::Bidder;
use crate::closes::{Closes, Review};
use crate::fundings::Fundings;
use crate::node::{Breaches, Journal, Node, Retired};
use crate::outlook::{Agreed, Front, Outlook};
use crate::scan::Scanner;
use crate::source::Mempools;
use crate::state::{Record, State};
use crate::wallet::Wallet;

#[derive(Default)]
struct Log(Mutex<Vec<Vec<u8>>>);

impl Node for Log {
    fn append(&self, record: &[u8]) {
        self.0.lock().push(record.to_vec());
    }
    fn append_with(&self, record: &[u8], _: Vec<Entry>) {
        self.append(record);
    }
    fn hold_channels(&self, _: &mut dyn FnMut(&Holdings)) {}
    fn flush(&self) -> Position {
        Position(self.0.lock().len() as u64)
    }
    fn show(&self, _: View) {}
    fn report(&self, _: ChannelKey, _: Finding) {}
    fn htlc_fees(&self, _: FeeRate) -> Amount {
        Amount::ZERO
    }
    fn retired_htlcs(&self, _: &Breaches) -> anyhow::Result<Retired> {
        Ok(Retired::new())
    }
}

/// Has the faucet pay `outputs` from its coin of this `number`, so that every run has the same ids.
fn pay(chain: &Client, number: u8, outputs: Vec<TxOut>) -> Txid {
    let mut tx = faucet::transaction(outputs);
    let mut coin = tx.input[0].previous_output.txid.to_byte_array();
    coin[16..].fill(number);
    tx.input[0].previous_output.txid = Txid::from_byte_array(coin);
    chain.broadcast(vec![tx.clone()]).unwrap().remove(0).unwrap();
    tx.compute_txid()
}

pub struct Rig {
    pub chain: Client,
    pub commitment: Transaction,
    channel: Channel,
    log: Arc<Log>,
    /// How much of the log a successor gets.
    committed: usize,
    /// What waits for the log to commit.
    unsent: Vec<Vec<Transaction>>,
    journal: Journal,
    wallet: Wallet,
    fundings: Fundings,
    closes: Closes,
    market: Market,
    _server: Server,
}

impl Rig {
    /// The commitment of `closer` has confirmed, with HTLCs of `sats` for us that expire in
    /// `blocks`. Our wallet has so many `coins`.
    pub fn new(closer: usize, sats: &[u64], blocks: u32, coins: usize) -> Rig {
        let listen = vec!["127.0.0.1:0".parse().unwrap()];
        let server = Server::start(Args { listen, block_ms: 0 }).unwrap();
        let (chain, log) = (server.client(), Arc::new(Log::default()));
        let tip = chain.mine(10).unwrap();
        let journal = Journal::new(State::default(), Level::NEWEST.into(), log.clone());
        let recent = [(Height(tip.height), tip.hash)].into();
        journal.record(Record::Image(Box::new(State { recent, ..State::default() })));
        let mut wallet = Wallet::load(&[1; 32], Network::Regtest, &journal.state());
        let value = Amount::from_sat(40_000_000) / coins as u64;
        pay(&chain, 1, vec![TxOut { value, script_pubkey: wallet.payout_script() }; coins]);

        let fund = |output| OutPoint::new(pay(&chain, 2, vec![output]), 0);
        let expiry = Height(tip.height + 2 + blocks);
        let (channel, commitment) = channel::closed(closer, sats, expiry, fund);
        chain.mine(1).unwrap();
        chain.mine_with(vec![commitment.clone()]).unwrap();
        let mut fundings = Fundings::default();
        fundings.watch(Watch::of(&channel));
        let mut rig = Rig {
            closes: Closes::new(journal.clone(), channel::keys(US)),
            chain,
            commitment,
            channel,
            log,
            committed: 0,
            unsent: Vec::new(),
            journal,
            wallet,
            fundings,
            market: Market::logged(Feerates::default()),
            _server: server,
        };
        rig.closes.enforce(rig.channel.clone());
        rig.review();
        rig.commit();
        rig
    }

    pub fn set_fees(&mut self, estimate: FeeRate, block_floor: FeeRate) {
        let fees = Fees { relay_floor: FeeRate::BROADCAST_MIN, block_floor, estimate: None };
        self.chain.set_fees(fees).unwrap();
        let rates = Feerates { normal: estimate, urgent: estimate, ..Feerates::default() };
        self.market = Market::logged(rates);
    }

    pub fn height(&self) -> Height {
        Height(self.chain.tip().unwrap().height)
    }

    pub fn reveal(&mut self, htlc: usize) {
        let outcome = Outcome::Fulfilled(channel::preimage(htlc));
        assert!(self.channel.settle(HtlcId(htlc as u64), outcome, &mut Effects::default()));
        self.closes.enforce(self.channel.clone());
    }

    /// Catches up with the chain, and makes or raises the claims.
    pub fn review(&mut self) {
        let (mut height, hash) = self.journal.state().tip().unwrap();
        for block in self.chain.blocks_since(Some(hash)).unwrap().blocks {
            height = height.plus(1);
            let state = self.journal.state();
            let digest =
                Scanner::new(&state).scan(&block, height, &state, &self.fundings, &self.wallet);
            drop(state);
            self.wallet.connect(digest.wallet.as_ref().map(|block| (height, block)));
            self.journal.record(Record::Connected(digest));
        }
        let mempools = Mempools::holding(self.chain.mempool().unwrap().into_iter().map(|it| it.tx));
        let mut review = Review { rates: self.market.rates, ..Review::default() };
        let (_, hash) = self.journal.state().tip().unwrap();
        let (tip, front) = (Agreed(height, hash), Front(height, hash));
        self.closes.conclude(&self.fundings, &self.wallet, &mempools, tip, &mut review);
        let outlook = Outlook { front, journal: self.journal.clone(), wallet: None };
        self.closes.defend(&outlook, &self.wallet, &mempools, &mut review);
        let (wallet, leased) = (&mut self.wallet, HashSet::new());
        let bidder = Bidder::new(&self.journal, wallet, leased, &mempools, front, self.market);
        self.unsent.extend(bidder.run(&review, Amount::ZERO, &self.fundings).raised);
    }

    /// The log commits, and what has not been replaced meanwhile goes out.
    pub fn commit(&mut self) {
        self.committed = self.log.0.lock().len();
        let state = self.journal.state();
        let live = Vec::from_iter(state.live_attempts().map(|(_, it)| it.package.clone()));
        let new = self.unsent.drain(..).filter(|package| live.contains(package));
        self.chain.broadcast(new.chain(live.clone()).flatten().collect()).unwrap();
    }

    /// The best rate of the transactions in the log that have not confirmed.
    pub fn best_bid(&self) -> Option<FeeRate> {
        self.journal.state().live_attempts().map(|(_, it)| it.fee / it.tx().weight()).max()
    }

    /// Loses all that has not committed. Returns how many blocks' bids that was.
    pub fn take_over(&mut self) -> u32 {
        let (mut state, mut log) = (State::default(), self.log.0.lock());
        log.truncate(self.committed);
        log.iter().for_each(|record| state.apply(record).unwrap());
        let lost = self.height().0 - state.tip().unwrap().0.0;
        self.wallet.reload(&state);
        self.unsent.clear();
        self.journal = Journal::new(state, Level::NEWEST.into(), self.log.clone());
        self.closes = Closes::new(self.journal.clone(), channel::keys(US));
        self.closes.enforce(self.channel.clone());
        lost
    }
}
