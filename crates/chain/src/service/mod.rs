//! The active's chain thread: take the shards' messages, catch up with the chain, then act.

mod arrivals;
mod awaited;
mod batches;
mod bookkeeping;
mod cover;
mod defence;
mod drafts;
mod early;
mod evidence;
mod following;
mod handed;
mod hearings;
mod overlooked;
mod quotes;
mod raising;
mod returning;
mod spending;
mod splicing;
mod spoilt;
mod stranded;
mod treasury;
mod trusting;
mod versions;
mod vetting;
mod withdrawals;

pub use self::drafts::{Funds, Lease};
pub use self::splicing::Resize;
pub use self::treasury::check_rate;
pub use self::withdrawals::Payees;

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use bitcoin::{Amount, BlockHash, Network, OutPoint, Transaction, Txid};
use parking_lot::Mutex;
use picket_channel::{ChannelKey, Keys};
use picket_config::ChainEndpoint;
use picket_log::Gate;
use picket_onchain::{Finding, Market, ToChain, View, reserve};
use picket_spending::Guard;

pub use self::arrivals::Found;
use crate::bidder::Bidder;
use crate::closes::{Closes, Review};
use crate::filing::file_closes;
use crate::follower::Follower;
use crate::fundings::Fundings;
use crate::labels::Subject;
use crate::node::{Command, Job, Journal};
use crate::outlook::{Agreed, Front};
use crate::scan::Scanner;
use crate::source::{Landmark, Source};
use crate::state::Record;
use crate::wallet::{Addresses, Wallet};
use crate::{Handle, Needs, Node, Pulse, State, Watchlist};

/// The longest sleep, so that fee rates and freshness are noticed without a new block.
const TICK: Duration = Duration::from_millis(250);
/// For how long in each turn it begins to answer readers, so that no number of them holds up a block.
const READERS_TURN: Duration = Duration::from_millis(100);

/// What the service is started with.
#[derive(Clone)]
pub struct Options {
    /// The bitcoind nodes to follow and to broadcast to.
    pub endpoints: Vec<ChainEndpoint>,
    /// The chain that they must be on.
    pub network: Network,
    /// The node's seed, for the wallet.
    pub seed: [u8; 32],
    /// The keys of its channels.
    pub keys: Keys,
    /// What may be logged.
    pub level: picket_format::ClusterLevel,
    /// The height from which a new store reads the chain, if not the tip.
    pub wallet_since: Option<picket_channel::Height>,
}

/// The active's side of the chain.
pub struct Service {
    options: Options,
    handle: Handle,
    landmark: Landmark,
    inbox: Receiver<Command>,
    addresses: Option<Addresses>,
    guard: Arc<Guard>,
}

pub(crate) struct Running {
    inbox: Receiver<Command>,
    readers: VecDeque<Job>,
    commands: Sender<Command>,
    journal: Journal,
    follower: Follower,
    defence: defence::Defence,
    keys: Keys,
    landmark: Landmark,
    scanner: Scanner,
    fundings: Fundings,
    batches: batches::Batches,
    drafts: Vec<drafts::Draft>,
    splicing: splicing::Splicing,
    /// The channels whose fundings this instance has looked for in a past block.
    sought: HashMap<ChannelKey, early::Search>,
    look: trusting::Look,
    vetting: vetting::Vetting,
    overlooked: overlooked::Overlooked,
    closes: Closes,
    pub wallet: Wallet,
    guard: Arc<Guard>,
    market: Market,
    awaited: quotes::Awaited,
    evidence: evidence::Evidence,
    hearings: hearings::Hearings,
    /// What could pay for claims at the last review.
    funds: Amount,
    stuck: stranded::Stuck,
    shown: Option<View>,
    /// The tip at the last review, if nothing else has changed since.
    reviewed: Option<BlockHash>,
    raisable: raising::Raisable,
    /// The tip at which all live attempts were last broadcast.
    rebroadcast: Option<BlockHash>,
    /// The attempts that have come due since the last review. Sending all again for each of them
    /// would queue up repeats faster than a source takes them.
    unsent: HashSet<Txid>,
    /// Those that the last review wanted in the mempools.
    offered: HashSet<Txid>,
    /// The children whose parents have confirmed without them.
    spent: HashSet<Txid>,
    /// Whether it has yet to reach a source's tip since a reorganisation, or since a takeover,
    /// which may have come in the middle of one.
    may_be_rewound: bool,
    /// The watched outputs that have lost their unconfirmed spender since the last review.
    vacated: HashSet<OutPoint>,
    needs: Arc<Mutex<Needs>>,
    markers: Vec<Sender<()>>,
    sized_at: Option<Instant>,
    opening_tried: Option<Instant>,
    return_tried: Option<Instant>,
    wallet_since: Option<picket_channel::Height>,
    last_error: Option<String>,
    pulse: Arc<Mutex<Pulse>>,
    is_stopped: bool,
}

impl Service {
    /// Starts polling the sources. All slower work waits for [`Service::run`], because a takeover
    /// waits for this.
    pub fn new(options: Options, state: State, gate: Gate, node: Arc<dyn Node>) -> Service {
        // Asked now, so that the answer is there when the first payment is judged.
        node.htlc_fees(reserve::rate(&state.market));
        let (commands, inbox) = mpsc::channel();
        let landmark = Landmark::default();
        landmark.set(&state);
        let start = |endpoint: &ChainEndpoint| {
            let commands = commands.clone();
            let wake = move || drop(commands.send(Command::Wake));
            Source::start(endpoint.clone(), options.network, landmark.clone(), gate.clone(), wake)
        };
        let sources = options.endpoints.iter().map(start).collect();
        let handle = Handle {
            commands,
            journal: Journal::new(state, options.level.clone(), node),
            sources,
            started: Instant::now(),
            needs: Arc::default(),
            pulse: Arc::new(Pulse::before_first_turn().into()),
            condition: None,
        };
        Service { options, handle, landmark, inbox, addresses: None, guard: Arc::default() }
    }

    /// Spares it deriving these, for which the first forward would wait.
    pub fn with_addresses(self, addresses: Addresses) -> Service {
        Service { addresses: Some(addresses), ..self }
    }

    /// Puts its callers under the spending policy of `guard`.
    pub fn with_guard(self, guard: Arc<Guard>) -> Service {
        Service { guard, ..self }
    }

    /// For the shards, checkpoints and the API.
    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// The view that the log last held, for the shards to start with. It is not fresh, and its
    /// height is 0 if the node has never reached the chain.
    pub fn last_view(&self) -> View {
        self.handle.with_state(|state| state.view(false))
    }

    /// Serves until [`Handle::stop`].
    ///
    /// **Every channel must have been introduced with [`ToChain::introduce`] before `await_shards`
    /// returns, or be in the `watchlist`.** The service forgets the others, and would not notice a peer cheating on one.
    /// The node must also have answered the [`Node::htlc_fees`] that [`Service::new`] asked.
    pub fn run(self, watchlist: Watchlist, await_shards: impl FnOnce()) {
        let Service {
            options: Options { network, seed, keys, wallet_since, .. },
            handle,
            landmark,
            inbox,
            addresses,
            guard,
        } = self;
        let Handle { needs, commands, journal, sources, pulse, .. } = handle;
        let state = journal.state();
        let addresses = addresses.unwrap_or_else(|| Addresses::new(&seed, network));
        let (scanner, wallet) = (Scanner::new(&state), Wallet::replay(addresses, &state));
        let hearings = hearings::Hearings::new(&state);
        let (market, fundings) = (Market::logged(state.market), watchlist.against(&state));
        drop(state);
        guard.note_wallet(wallet.scripts());
        let running = Running {
            inbox,
            readers: VecDeque::new(),
            commands,
            follower: Follower::new(sources, network),
            defence: defence::Defence::new(),
            keys: keys.clone(),
            landmark,
            scanner,
            fundings,
            batches: Default::default(),
            drafts: Vec::new(),
            splicing: Default::default(),
            sought: HashMap::new(),
            look: None,
            vetting: Default::default(),
            overlooked: Default::default(),
            closes: Closes::new(journal.clone(), keys),
            journal,
            wallet,
            guard,
            market,
            awaited: Default::default(),
            evidence: evidence::Evidence::new(network, market.rates.urgent),
            hearings,
            funds: Amount::ZERO,
            stuck: Default::default(),
            shown: None,
            reviewed: None,
            raisable: None,
            rebroadcast: None,
            unsent: HashSet::new(),
            offered: HashSet::new(),
            spent: HashSet::new(),
            may_be_rewound: true,
            vacated: HashSet::new(),
            needs,
            markers: Vec::new(),
            sized_at: None,
            opening_tried: None,
            return_tried: None,
            wallet_since,
            last_error: None,
            pulse,
            is_stopped: false,
        };
        await_shards();
        running.serve();
    }
}

impl Running {
    fn serve(mut self) {
        self.take_commands();
        self.forget_strays();
        self.overlooked.missing = self.fundings.missing_of_peers(&self.journal.state());
        self.funds = self.cover(None);
        // The first turn can wait for a source, and no caller that asks for the reserve should.
        self.size_reserve();
        self.take_commands();
        self.answer_readers();
        while !self.is_stopped {
            self.open_books();
            self.return_to_agreed_chain();
            let outcome = self.catch_up();
            let is_behind = matches!(outcome, Ok(false));
            self.complain(outcome.err());
            if !is_behind {
                self.read_leads();
            }
            self.show();
            let tip = self.front().map(|Front(height, _)| height);
            *self.pulse.lock() = self.follower.pulse(tip, self.last_error.clone());
            self.read_mempools();
            self.size_reserve();
            if !is_behind {
                self.review();
                self.look_for_trusted();
                self.vet_splices();
                self.look_for_spoilt();
                self.look_for_overlooked();
                file_closes(&self.journal, &self.fundings);
                self.markers.clear();
                if self.readers.is_empty()
                    && let Ok(command) = self.inbox.recv_timeout(TICK)
                {
                    self.obey(command);
                }
            }
            self.take_commands();
            self.answer_readers();
        }
    }

    /// Drops what is kept for channels that a shard dropped, or never finished opening, just before
    /// the takeover. This frees the coins of funding transactions that were never broadcast.
    fn forget_strays(&mut self) {
        let state = self.journal.state();
        let undue = state.attempts.values().filter(|attempt| !attempt.is_due(&self.fundings));
        let kept = self
            .fundings
            .lacking(state.fundings.keys().copied())
            .into_iter()
            .chain(undue.filter_map(|attempt| attempt.key))
            .chain(state.channels_with_memos());
        let strays: HashSet<_> = kept.filter(|key| !self.fundings.contains(*key)).collect();
        drop(state);
        strays.into_iter().for_each(|key| self.forget(key));
    }

    fn forget(&mut self, key: ChannelKey) {
        let last_lines = self.write_off(key);
        self.give_back(key);
        self.leave_batch(key);
        self.fundings.forget(key);
        self.closes.forget(key);
        self.sought.remove(&key);
        self.scanner.forget_splices(key);
        if let Some(trail) = self.journal.state().trails.get(&key) {
            self.scanner.forget(trail);
        }
        self.journal.book(Record::Forgot(key), last_lines);
    }

    /// Only those that wait already, since callers could otherwise keep it here for good.
    fn take_commands(&mut self) {
        Vec::from_iter(self.inbox.try_iter()).into_iter().for_each(|command| self.obey(command));
    }

    fn answer_readers(&mut self) {
        let until = Instant::now() + READERS_TURN;
        while Instant::now() < until
            && let Some(read) = self.readers.pop_front()
        {
            read(self);
        }
    }

    pub(crate) fn obey(&mut self, command: Command) {
        match command {
            Command::Wake => {}
            Command::Job(job) => job(self),
            Command::Audit(audit) => self.readers.push_back(Box::new(|it| it.audit(audit))),
            Command::Ended(key, late) => self.journal.note_late_close(key, &late, &self.wallet),
            Command::Read(read) => self.readers.push_back(read),
            Command::Reserve(more, reply) => _ = reply.send(self.reserve(more)),
            Command::Feerates(reply) => _ = reply.send(self.market.within_reason()),
            Command::Marker(marker) => self.markers.push(marker),
            Command::Stop => self.is_stopped = true,
            Command::NewAddress(reply) => {
                if self.tip().is_some() {
                    let (index, address) = self.wallet.reveal();
                    self.journal.record(Record::Revealed(index));
                    self.guard.note_wallet([address.script_pubkey()]);
                    reply.send(address).ok();
                }
            }
            Command::Bump { hurried, feerate, reply } => {
                self.reviewed = None;
                let child = self.bump(hurried, feerate);
                self.unsent.extend(child.as_ref().ok());
                self.refresh_balance();
                reply.send(child).ok();
            }
            Command::History(breaches, answer) => {
                if self.closes.learn_history(breaches, answer) {
                    self.reviewed = None;
                }
            }
            Command::Shard(message) => {
                self.reviewed = None;
                self.hear(message);
            }
        }
    }

    /// Whoever has spent reads the balance next.
    fn refresh_balance(&mut self) {
        let starved_claims = self.journal.state().balance.starved_claims;
        if self.tip().is_some() {
            self.record_balance(starved_claims);
        }
    }

    fn hear(&mut self, message: ToChain) {
        match message {
            ToChain::Watch(watch) => {
                let (state, txid) = (self.journal.state(), watch.outpoint.txid);
                if state.attempts.contains_key(&txid) || state.outside.handed(&txid).is_some() {
                    self.unsent.insert(txid);
                }
                self.batches.note_watched(watch.key);
                self.fundings.watch(*watch);
            }
            ToChain::Enforce(channel) => self.closes.enforce(*channel),
            ToChain::Explain(key, reason) if self.fundings.contains(key) => {
                self.journal.note_reason(key, &reason);
            }
            ToChain::Explain(..) => {}
            ToChain::Guard(channel) => self.closes.guard(*channel),
            ToChain::Withhold(key) => self.closes.withhold(key),
            ToChain::Release(key) => self.closes.release(key),
            ToChain::Memo(key, text) => self.journal.label(Subject::Channel(key), &text),
            ToChain::Forget(key) => self.forget(key),
            ToChain::Fund { key, output, outlay, batch: Some(batch) } => {
                self.join_batch(batch, key, output, &outlay);
            }
            ToChain::Fund { key, output, outlay, batch: None } => {
                let paid = self.pay(Some(key), &[output], &outlay);
                let funded = paid.map(|paid| paid[0]).map_err(|error| error.to_string());
                self.journal.node.report(key, Finding::Funded(funded));
            }
        }
    }

    fn tip(&self) -> Option<Agreed> {
        self.journal.state().tip().map(|(height, hash)| Agreed(height, hash))
    }

    /// Tells the shards what is new, and broadcasts what is due.
    fn review(&mut self) {
        let tips = self.tip().zip(self.front()).filter(|_| self.follower.height().is_some());
        let Some((tip @ Agreed(height, hash), front)) = tips else { return };
        if self.defence.awaits_lead(&self.follower, tip) {
            return;
        }
        let resends = self.follower.take_recoveries(front);
        let has_more = self.closes.end_rests();
        if self.reviewed.replace(hash) == Some(hash) && !resends && !has_more {
            return;
        }
        for (key, finding) in self.fundings.review(&self.journal, tip) {
            self.journal.node.report(key, finding);
        }
        self.cancel_stranded_payments(height);
        self.search_for_lost_coins();
        self.drop_unsigned_handed(height);
        self.adopt_drafts();
        let mut mempools = self.follower.mempools();
        mempools.dates = self.hearings.dates(&self.journal.state());
        let vacated = std::mem::take(&mut self.vacated);
        let rates = self.market.within_reason();
        let mut review = Review { vacated, resends, rates, ..Review::default() };
        self.advance_splices(front.1, &mut review);
        self.heed_leads(&mut review);
        self.closes.conclude(&self.fundings, &self.wallet, &mempools, tip, &mut review);
        self.drop_undone_cheats();
        let mut outlook = self.outlook().expect("the node has a tip");
        let front = outlook.front;
        self.closes.defend(&outlook, outlook.wallet(&self.wallet), &mempools, &mut review);
        let (leased, spare) = (self.leased(), self.spare_for_fundings(front.0));
        let wallet = outlook.wallet.as_mut().unwrap_or(&mut self.wallet);
        let bidder = Bidder::new(&outlook.journal, wallet, leased, &mempools, front, self.market);
        let round = bidder.run(&review, spare, &self.fundings);
        // A commitment that went out ahead of its child would give the peer time to take its place.
        review.broadcasts.splice(..0, round.raised);
        self.spent = round.spent;
        self.stuck.closes = std::mem::take(&mut review.unconfirmed);
        self.add_live_attempts(&mut review, front.1);
        self.follower.watch_mempools(&review.watched);
        if review.awaits_mempools {
            self.reviewed = None;
        }
        self.note_raisable(front.1, &mut review);
        self.needs.lock().withheld_closes = review.waiting_closes;
        self.broadcast(review);
        self.book_closes();
        self.record_balance(round.starved);
        self.needs.lock().overdue_claims = round.overdue;

        if let Some(breaches) = self.closes.ask_history() {
            // The whole history is read, and blocks must not wait for that.
            let (node, commands) = (self.journal.node.clone(), self.commands.clone());
            std::thread::spawn(move || {
                let answer = node.retired_htlcs(&breaches);
                commands.send(Command::History(breaches, answer)).ok();
            });
        }
    }

    /// Watches our unconfirmed transactions. Each is sent when due, at a new tip, and once it has gone.
    fn add_live_attempts(&mut self, review: &mut Review, tip: BlockHash) {
        let sends_all = self.rebroadcast.replace(tip) != Some(tip) || review.resends;
        let unsent = std::mem::take(&mut self.unsent);
        let sent = review.broadcasts.iter().filter_map(|package| package.last());
        let sent: HashSet<_> = sent.map(Transaction::compute_txid).collect();
        let urgent = review.claims.iter().filter(|wanted| wanted.claim.deadline.is_some());
        let urgent = urgent.flat_map(|wanted| &wanted.claim.inputs);
        let urgent: HashMap<_, _> = urgent.map(|input| (input.outpoint, input)).collect();
        let state = self.journal.state();
        let mut due =
            Vec::from_iter(state.live_attempts().filter(|it| it.1.is_due(&self.fundings)));
        // After a reorganisation one payment may spend an earlier one's change.
        due.sort_by_key(|(_, it)| it.bid.is_none().then(|| it.tx().lock_time.to_consensus_u32()));
        review.watched.extend(due.iter().filter_map(|(_, attempt)| attempt.inputs().next()));
        due.retain(|(txid, _)| !self.spent.contains(*txid));
        // A source that was away must not be handed what has since become needless.
        let before = std::mem::replace(&mut self.offered, due.iter().map(|it| *it.0).collect());
        self.follower.retract(&(&before - &self.offered));
        for (txid, handed) in self.due_handed(&state) {
            let is_own = state.attempts.contains_key(txid) || self.spends_wallet(&handed.tx);
            let first = handed.tx.input[0].previous_output;
            review.watched.insert(first);
            if !is_own && (sends_all || review.vacated.contains(&first) || unsent.contains(txid)) {
                review.broadcasts.push(vec![handed.tx.clone()]);
            }
        }
        for (txid, attempt) in due {
            let has_gone = attempt.inputs().any(|outpoint| review.vacated.contains(&outpoint));
            if (sends_all || has_gone || unsent.contains(txid)) && !sent.contains(txid) {
                let mut package = attempt.package.clone();
                let tx = package.last_mut().expect("a package is never empty");
                if let Some(input) = urgent.get(&tx.input[0].previous_output) {
                    input.sign_afresh(tx, &rand::random());
                }
                review.broadcasts.push(package);
            }
        }
    }

    fn read_mempools(&mut self) {
        let news = self.follower.take_news();
        self.closes.learn_preimages(&news.preimages);
        let may_free_coins = news.has_first_answers && !self.spent.is_empty();
        let is_left_out = (self.front())
            .is_some_and(|front| self.hearings.note(news.heard, &self.journal.state(), front));
        if news.has_rivals || !news.vacated.is_empty() || may_free_coins || is_left_out {
            self.reviewed = None;
        }
        self.vacated.extend(news.vacated);
    }

    fn broadcast(&self, Review { broadcasts: mut packages, withheld, has_new_close, .. }: Review) {
        // A child that is in the log carries its commitment along.
        if !withheld.is_empty() {
            packages.retain(|package| !withheld.contains(&package[0].compute_txid()));
        }
        // A batch can commit ahead of the store's notice of doubt, but the one after it cannot.
        if has_new_close {
            self.journal.node.add_batch();
        }
        if !packages.is_empty() {
            let position = self.journal.node.flush();
            packages.iter().for_each(|package| self.follower.broadcast(package, position));
        }
    }
}
