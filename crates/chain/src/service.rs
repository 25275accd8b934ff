//! The active's chain thread: take the shards' messages, catch up with the chain, then act.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bitcoin::hashes::Hash;
use bitcoin::{Amount, Block, BlockHash, FeeRate, Network, OutPoint, Transaction, TxOut};
use picket_channel::{ChannelKey, Height, Keys};
use picket_config::ChainEndpoint;
use picket_log::Gate;
use picket_onchain::{Feerates, Finding, ToChain, View};
use tracing::{error, info, warn};

use crate::closes::Closes;
use crate::follower::Follower;
use crate::fundings::Fundings;
use crate::node::{Command, Journal};
use crate::scan::Scanner;
use crate::source::{Reading, Source};
use crate::state::{Attempt, REORG_WINDOW, Record};
use crate::wallet::Wallet;
use crate::{Balance, Handle, Node, State};

/// The longest sleep, so that fee rates and freshness are noticed without a new block.
const TICK: Duration = Duration::from_millis(250);
/// Opening a channel leaves at least this in the wallet, to pay for claims.
const FEE_RESERVE: Amount = Amount::from_sat(50_000);

/// What the service is started with.
#[derive(Clone)]
pub struct Options {
    /// The bitcoind nodes to follow and to broadcast to.
    pub endpoints: Vec<ChainEndpoint>,
    /// The chain that they must be on.
    pub network: Network,
    /// The node's seed.
    pub seed: [u8; 32],
}

/// The active's side of the chain.
pub struct Service {
    inbox: Receiver<Command>,
    commands: Sender<Command>,
    journal: Journal,
    follower: Follower,
    scanner: Scanner,
    fundings: Fundings,
    closes: Closes,
    wallet: Wallet,
    market: Feerates,
    shown: Option<View>,
    /// The tip at the last review, if nothing else has changed since.
    reviewed: Option<BlockHash>,
    /// The tip at which all live attempts were last broadcast.
    rebroadcast: Option<BlockHash>,
    /// The highest block that a reorganisation has taken out.
    highest: Height,
    last_error: Option<String>,
    is_stopped: bool,
}

impl Service {
    /// Starts polling the sources. Nothing else happens until [`Service::run`].
    pub fn new(options: Options, state: State, gate: Gate, node: Arc<dyn Node>) -> Service {
        let (commands, inbox) = mpsc::channel();
        let sources = options.endpoints.into_iter().map(|endpoint| {
            let commands = commands.clone();
            Source::start(endpoint, options.network, gate.clone(), move || {
                drop(commands.send(Command::Wake))
            })
        });
        let follower = Follower::new(sources.collect());
        let (scanner, wallet) =
            (Scanner::new(&state), Wallet::load(&options.seed, options.network, &state));
        let market = state.market;
        let journal = Journal::new(state, node);
        Service {
            inbox,
            commands,
            follower,
            scanner,
            fundings: Fundings::default(),
            closes: Closes::new(journal.clone(), Keys::from_seed(&options.seed)),
            journal,
            wallet,
            market,
            shown: None,
            reviewed: None,
            rebroadcast: None,
            highest: Height(0),
            last_error: None,
            is_stopped: false,
        }
    }

    /// For the shards, checkpoints and the API.
    pub fn handle(&self) -> Handle {
        Handle { commands: self.commands.clone(), journal: self.journal.clone() }
    }

    /// The view that the log last held, for the shards to start with. It is not fresh, and its
    /// height is 0 if the node has never reached the chain.
    pub fn last_view(&mut self) -> View {
        let (height, hash) = self.tip().unwrap_or((Height(0), BlockHash::all_zeros()));
        let close_script = self.wallet.payout_script();
        View { height, hash, feerates: self.market, close_script, is_fresh: false }
    }

    /// Serves until [`Handle::stop`].
    ///
    /// **Every channel must have been introduced with [`ToChain::introduce`] before this is
    /// called.** The service forgets the others, and would not notice a peer cheating on one.
    pub fn run(mut self) {
        self.take_commands();
        self.forget_strays();
        while !self.is_stopped {
            let outcome = self.catch_up();
            let is_behind = matches!(outcome, Ok(false));
            self.complain(outcome.err());
            self.show();
            if !is_behind {
                self.review();
                if let Ok(command) = self.inbox.recv_timeout(TICK) {
                    self.obey(command);
                }
            }
            self.take_commands();
        }
    }

    /// Drops what is kept for channels that a shard dropped, or never finished opening, just before
    /// the takeover. This frees the coins of funding transactions that were never broadcast.
    fn forget_strays(&mut self) {
        let state = self.journal.state();
        let kept = state
            .fundings
            .keys()
            .copied()
            .chain(state.attempts.values().map(|attempt| attempt.key));
        let strays: HashSet<_> = kept.filter(|key| !self.fundings.contains(*key)).collect();
        drop(state);
        strays.into_iter().for_each(|key| self.forget(key));
    }

    fn forget(&mut self, key: ChannelKey) {
        self.fundings.forget(key);
        self.closes.forget(key);
        if let Some(trail) = self.journal.state().trails.get(&key) {
            self.scanner.forget(trail);
        }
        self.journal.record(Record::Forgot(key));
    }

    fn take_commands(&mut self) {
        while let Ok(command) = self.inbox.try_recv() {
            self.obey(command);
        }
    }

    fn obey(&mut self, command: Command) {
        match command {
            Command::Wake => {}
            Command::Stop => self.is_stopped = true,
            Command::NewAddress(reply) => {
                if self.tip().is_some() {
                    let (index, address) = self.wallet.reveal();
                    self.journal.record(Record::Revealed(index));
                    reply.send(address).ok();
                }
            }
            Command::Shard(message) => {
                self.reviewed = None;
                self.hear(message);
            }
        }
    }

    fn hear(&mut self, message: ToChain) {
        match message {
            ToChain::Watch(watch) => {
                if self.journal.state().attempts.contains_key(&watch.outpoint.txid) {
                    self.rebroadcast = None;
                }
                self.fundings.watch(*watch);
            }
            ToChain::Enforce(channel) => self.closes.enforce(*channel),
            ToChain::Forget(key) => self.forget(key),
            ToChain::Fund { key, output, feerate } => {
                let funded = self.fund(key, output, feerate).map_err(|error| error.to_string());
                self.journal.node.report(key, Finding::Funded(funded));
            }
        }
    }

    fn fund(&mut self, key: ChannelKey, output: TxOut, rate: Option<FeeRate>) -> Result<OutPoint> {
        ensure!(self.shown.is_some(), "the node has not reached a chain source yet");
        let rate = rate.unwrap_or(self.market.normal);
        let floor = self.market.floor.to_sat_per_vb_floor();
        ensure!(
            rate.to_sat_per_vb_ceil() >= floor,
            "the mempool takes nothing below {floor} sat/vB"
        );
        let (tx, fee) = self.wallet.fund(
            output.clone(),
            rate.max(self.market.floor),
            self.reserved().into_iter().collect(),
        )?;
        let balance = self.balance(0);
        ensure!(
            balance.confirmed + balance.unconfirmed >= output.value + fee + FEE_RESERVE,
            "the wallet must keep {} sat to pay for claims; deposit more or open a smaller channel",
            FEE_RESERVE.to_sat()
        );
        let vout = tx.output.iter().position(|paid| *paid == output).expect("the wallet paid it");
        let outpoint = OutPoint::new(tx.compute_txid(), vout as u32);
        let attempt = Attempt { key, package: vec![tx], fee, bid: None, ended: None };
        self.journal.record(Record::Attempted { attempt, replaces: Vec::new() });
        Ok(outpoint)
    }

    fn tip(&self) -> Option<(Height, BlockHash)> {
        self.journal.state().tip()
    }

    /// Follows the best source for one tick at most. Returns whether that reached its tip.
    fn catch_up(&mut self) -> Result<bool> {
        let Some(best) = self.follower.best() else { return Ok(true) };
        if std::mem::replace(&mut self.market, best.feerates) != best.feerates {
            self.journal.record(Record::Market(self.market));
            self.reviewed = None;
        }
        let until = Instant::now() + TICK;
        while let Some((height, hash)) = self.tip().or_else(|| self.begin(&best)) {
            // A rival branch is followed only once it is longer.
            if height.0 >= best.info.blocks {
                break;
            } else if Instant::now() > until {
                return Ok(false);
            }
            let block = self.follower.block_at(height.plus(1))?;
            // A channel funded in this block was announced to us before the block was made.
            self.take_commands();
            if block.header.prev_blockhash == hash {
                self.connect(&block, height.plus(1));
            } else {
                self.disconnect(height)?;
            }
        }
        Ok(true)
    }

    /// A new node has nothing in older blocks. It starts far enough back to follow a reorganisation.
    fn begin(&mut self, best: &Reading) -> Option<(Height, BlockHash)> {
        let height = Height(best.info.blocks.saturating_sub(picket_onchain::deadlines::FINAL));
        let hash = self.follower.block_at(height).ok().filter(|_| best.is_synced)?.block_hash();
        let state =
            State { recent: [(height, hash)].into(), market: self.market, ..State::default() };
        self.journal.record(Record::Image(Box::new(state)));
        self.tip()
    }

    fn connect(&mut self, block: &Block, height: Height) {
        let digest =
            self.scanner.scan(block, height, &self.journal.state(), &self.fundings, &self.wallet);
        if let Some(block) = &digest.wallet {
            self.wallet.connect([(height, block)]);
        }
        self.journal.record(Record::Connected(digest));
    }

    fn disconnect(&mut self, height: Height) -> Result<()> {
        if self.journal.state().recent.len() == 1 {
            bail!(
                "the chain source has none of the node's last blocks (it keeps {REORG_WINDOW}); \
                 check that `[[chain]]` names the chain that the channels are on"
            );
        }
        self.highest = self.highest.max(height);
        info!(%height, "a reorganisation took a block out of the chain");
        for (key, _) in
            self.journal.state().fundings.iter().filter(|(_, scid)| scid.block() == height)
        {
            self.fundings.unsettle(*key);
        }
        self.journal.record(Record::Disconnected);
        let state = self.journal.state();
        self.scanner = Scanner::new(&state);
        self.wallet.reload(&state);
        Ok(())
    }

    fn complain(&mut self, error: Option<anyhow::Error>) {
        let error = error.map(|error| format!("{error:#}"));
        if let Some(error) = error.as_ref().filter(|_| error != self.last_error) {
            warn!("cannot follow the chain: {error}");
        }
        self.last_error = error;
    }

    fn show(&mut self) {
        let Some((height, _)) = self.tip() else { return };
        let view = View { is_fresh: self.follower.is_fresh(height), ..self.last_view() };
        if self.shown.as_ref() != Some(&view) {
            if !view.is_fresh && self.shown.as_ref().is_some_and(|shown| shown.is_fresh) {
                warn!(%height, "the chain source is unreachable or behind, so new forwards stop");
            }
            self.journal.node.show(self.shown.insert(view).clone());
        }
    }

    /// Tells the shards what is new, and broadcasts what is due.
    fn review(&mut self) {
        let Some((height, hash)) = self.tip().filter(|_| self.follower.best().is_some()) else {
            return;
        };
        // Halfway through a reorganisation, fundings look lost and outputs unspent.
        if height < self.highest || self.reviewed.replace(hash) == Some(hash) {
            return;
        }
        let findings = self.fundings.review(&self.journal.state(), height);
        for (key, finding) in findings {
            self.journal.node.report(key, finding);
        }
        let mut review = self.closes.review(&self.fundings, &mut self.wallet, height, self.market);
        if self.rebroadcast.replace(hash) != Some(hash) {
            let state = self.journal.state();
            // A funding transaction waits until its channel is watched, and so has a commitment.
            let due =
                state.live_attempts().filter(|(_, attempt)| self.fundings.contains(attempt.key));
            let fresh: HashSet<_> = review.broadcasts.iter().cloned().collect();
            review.broadcasts.extend(
                due.map(|(_, attempt)| &attempt.package)
                    .filter(|package| !fresh.contains(*package))
                    .cloned(),
            );
        }
        self.broadcast(&review.broadcasts);

        let (balance, before) = (self.balance(review.starved_claims), self.journal.state().balance);
        if balance != before {
            if balance.starved_claims > before.starved_claims {
                error!(
                    claims = balance.starved_claims,
                    "claims wait for a coin to pay their fees; deposit to the wallet"
                );
            }
            self.journal.record(Record::Balance(balance));
        }
        if self.closes.consult_history() {
            self.reviewed = None;
            self.review();
        }
    }

    fn broadcast(&self, packages: &[Vec<Transaction>]) {
        if !packages.is_empty() {
            let position = self.journal.node.flush();
            packages.iter().for_each(|package| self.follower.broadcast(package, position));
        }
    }

    fn reserved(&self) -> HashSet<OutPoint> {
        self.journal.state().live_attempts().flat_map(|(_, attempt)| attempt.inputs()).collect()
    }

    fn balance(&self, starved_claims: u32) -> Balance {
        let (reserved, mut balance) =
            (self.reserved(), Balance { starved_claims, ..Balance::default() });
        for coin in self.wallet.coins() {
            let is_reserved = reserved.contains(&coin.outpoint);
            *if is_reserved { &mut balance.reserved } else { &mut balance.confirmed } +=
                coin.txout.value;
        }
        let state = self.journal.state();
        balance.unconfirmed =
            state.live_attempts().map(|(_, attempt)| self.wallet.received(attempt.tx())).sum();
        balance
    }
}
