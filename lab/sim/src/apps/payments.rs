//! The production router and channels, forwarding payments among three peers, and paying them
//! and being paid.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::constants::ChainHash;
use bitcoin::hashes::Hash;
use bitcoin::{Amount, BlockHash, OutPoint, ScriptBuf, Txid};
use picket_channel::{
    ChannelKey, Effects, Env, Height, HtlcId, Keys, Limits, Msat, NewHtlc, NodeId, Notice, Opening,
    Outcome, PaymentHash, Preimage, Progress, Proposal, ShortChannelId, Source,
};
use picket_format::{ClusterLevel, Level};
use picket_history::{Change, Entry};
use picket_log::{Checkpoint, Extent, Log};
use picket_onchain::{Finding, View};
use picket_router::own::HOME;
use picket_router::{Backlog, Directory, Item, Mail, Now, Policy, Record, Settings, Shard, State};
use rand::Rng;

use super::own::{self, Calls, Own};
use super::payment::Payment;
use super::peer::{self, Peer, onion};
use super::splices::Splices;
use super::streams::{Offered, Streams, terms};
use super::{App, Input, PEERS, blinded, siblings};
use crate::audit::Audit;
use crate::links::{LinkId, Resumption};
use crate::process::{Io, Stamp};
use crate::schedule::Schedule;

const TIP: Height = Height(1_000);
const EXPIRY: Height = Height(1_500);
/// Signatures then wait in line across turns, as they do behind a backlog.
const ONE_JOB_A_TURN: Backlog = Backlog { from_htlcs: 0, htlcs_per_turn: 1, allowance: usize::MAX };
const POLICY: Policy = Policy { base_msat: 1_000, rate_ppm: 100, expiry_delta: 80 };
const PUSHED: Msat = Msat(50_000_000_000);

pub struct Payments {
    settings: Arc<Settings>,
    chain: View,
    /// One record that holds the open channels. The first holder appends it.
    genesis: Record,
    /// The far end of each channel. Those that are `PEERS` apart are one peer's.
    peers: Vec<Peer>,
    payments: Vec<Payment>,
    by_hash: BTreeMap<[u8; 32], usize>,
    own: Own,
    splices: Option<Splices>,
}

pub struct Replica {
    router: State,
    /// The same as a standby keeps it, for one, two and three shards.
    split: [picket_router::Replica; 3],
    /// The node's own payments and invoices that have ended since the log's start.
    ended: Vec<picket_history::Own>,
    streams: Offered,
}

impl Default for Replica {
    fn default() -> Self {
        let split = [1, 2, 3].map(picket_router::Replica::new);
        Self { router: State::default(), split, ended: Vec::new(), streams: Offered::default() }
    }
}

impl Replica {
    fn apply_split(&mut self, record: &[u8], apply: fn(&mut picket_router::Many, Item)) {
        for split in &mut self.split {
            let items = Record::decode(record).expect("records are whole").into_iter();
            split.apply_many(|many| items.for_each(|item| apply(many, item)));
            if record.len().is_multiple_of(3) {
                split.prepare(|_, _| ());
            }
        }
    }
}

pub struct Node {
    genesis: Option<Vec<u8>>,
    workers: Vec<Worker>,
    directory: Arc<Directory>,
    peers: Vec<NodeId>,
    calls: Calls,
    splices: Option<Splices>,
    inherited: Vec<(usize, Resumption)>,
}

struct Worker {
    shard: Shard,
    streams: Option<Streams>,
    mail: VecDeque<Mail>,
    logged: Stamp,
    wants_turn: bool,
    /// When its patience ends.
    wake_at: Duration,
    is_checkpointing: bool,
    errand: Option<std::sync::Weak<picket_channel::Errand>>,
}

fn env<'a>(settings: &'a Settings, chain: &'a View) -> Env<'a> {
    let Settings { keys, limits, chain_hash, .. } = settings;
    let ([_, feerate], close_script) = (chain.for_channels(), &chain.close_script);
    Env {
        keys,
        limits,
        chain_hash: *chain_hash,
        height: chain.height,
        feerate,
        least_feerate: feerate,
        peak_feerate: feerate,
        max_onions: usize::MAX,
        consent: &|_, _| Ok(()),
        level: picket_format::Level::NEWEST,
        unix_ms: 0,
        may_pay: &|_| true,
        channel_with: &|_| None,
        close_script,
    }
}

fn connect(shard: &mut Shard, peer: NodeId, link: LinkId) {
    let (connection, address, inbound) = terms(link);
    shard.handle_connected(peer, connection, address, inbound, peer::features());
}

impl Payments {
    fn shards(
        &self,
        state: picket_router::Replica,
        level: &ClusterLevel,
        schedule: &mut Schedule,
    ) -> (Arc<Directory>, Vec<Shard>) {
        let (directory, shares) = state.resume(|_, _| (), &mut schedule.rng);
        let settings = Arc::new(Settings { level: level.clone(), ..(*self.settings).clone() });
        let shards = shares.into_iter().map(|it| it.start(settings.clone(), self.chain.clone()));
        (directory, shards.collect())
    }

    /// Opens a confirmed channel from the next peer to `shard`, whose records go into the genesis.
    fn open_channel(&mut self, shard: &mut Shard, schedule: &mut Schedule) {
        let first = self.peers.len().checked_sub(PEERS);
        let (keys, key, push) = match first {
            Some(first) => (self.peers[first].keys.clone(), ChannelKey(2), siblings::PUSHED),
            None => (Keys::from_seed(&schedule.rng.random()), ChannelKey(1), PUSHED),
        };
        let (id, env) = (keys.node_id(), Env { keys: &keys, ..env(&self.settings, &self.chain) });
        let mut exchange = |shard: &mut Shard, effects: &mut Effects| {
            effects.messages.drain(..).for_each(|message| shard.handle_message(id, &message));
            let output = shard.finish_turn(|record, _, _| {
                Record::decode(record).unwrap().iter().for_each(|item| self.genesis.push(item));
            });
            output.messages.first().map(|(_, bytes)| picket_channel::decode(bytes))
        };
        if first.is_none() {
            connect(shard, id, LinkId(0));
        }
        let (node, effects) = (self.settings.keys.node_id(), &mut Effects::default());
        let proposal =
            Proposal { capacity: Amount::ONE_BTC, push, public: false, zero_conf: false };
        let mut opening = Opening::propose(&env, key, node, proposal, effects).unwrap();
        opening.handle(&env, exchange(shard, effects).unwrap().unwrap(), effects).unwrap();
        opening
            .fund(&env, OutPoint::new(Txid::from_byte_array(schedule.rng.random()), 0), effects)
            .unwrap();
        let signed = opening.handle(&env, exchange(shard, effects).unwrap().unwrap(), effects);
        let Ok(Progress::Funded(mut channel)) = signed else {
            panic!("the node refused a channel")
        };

        let scid = ShortChannelId::new(Height(900), self.peers.len() as u32, 0);
        let key = shard
            .state()
            .links()
            .find(|link| link.channel.id() == channel.id())
            .unwrap()
            .channel
            .key();
        channel.funding_confirmed(&env, scid, effects);
        shard.handle_finding(key, Finding::Confirmed(scid));
        channel.handle(&env, exchange(shard, effects).unwrap().unwrap(), effects).unwrap();
        channel.disconnected();
        self.peers.push(Peer { keys, channel: *channel, waiting: VecDeque::new() });
    }

    /// Plays payee and payer for what the peer's channel has noticed.
    fn react(
        &mut self,
        peer: usize,
        effects: &mut Effects,
        schedule: &mut Schedule,
    ) -> Result<(), String> {
        let channel = &mut self.peers[peer].channel;
        for notice in std::mem::take(&mut effects.notices) {
            match notice {
                Notice::LockedIn(id) => {
                    let htlc = channel.incoming_htlc(id).expect("it is locked in");
                    let hash = htlc.hash;
                    if let Some(outcome) = self.own.answer(hash) {
                        schedule.coverage.note("payments sent by the node");
                        channel.settle(id, outcome?, effects);
                        continue;
                    }
                    let payment = &mut self.payments[self.by_hash[&hash.0]];
                    let outcome = payment.arrive(peer, htlc, schedule)?;
                    channel.settle(id, outcome, effects);
                }
                Notice::Resolved { source, outcome, .. } if source.channel == own::PART => {
                    let is_paid = matches!(outcome, Outcome::Fulfilled(_));
                    self.own.part_ended(source, is_paid);
                    schedule.coverage.note(if is_paid {
                        "parts received"
                    } else {
                        "parts refused"
                    });
                }
                Notice::Resolved { source, outcome, .. } => {
                    self.payments[source.htlc.0 as usize].end(&outcome, schedule)?;
                }
                _ => {}
            }
        }
        Ok(())
    }
}

impl Worker {
    fn advance(&mut self, now: Duration) {
        let unix_ms = 1_800_000_000_000 + now.as_millis() as u64;
        self.shard.advance(Now {
            online: now,
            parked: Duration::ZERO,
            unix_ms,
            passed_unix_ms: unix_ms,
        });
        if self.logs_streams() {
            self.shard.log_streams();
        }
    }

    fn offer_splicing(&mut self, peer: NodeId, has_splices: bool) {
        if has_splices {
            self.shard
                .handle_offered(peer, picket_router::features(self.shard.settings().level.get()));
        }
    }

    fn logs_streams(&self) -> bool {
        self.streams.is_some() && self.shard.settings().level.allows(Level::FOUR)
    }

    fn finish_turn(&mut self, io: &mut Io<Payments>) -> Result<Vec<(usize, Mail)>, String> {
        self.shard.decide_turn();
        let is_logged = self.logs_streams();
        let streams = self
            .streams
            .as_mut()
            .filter(|_| is_logged)
            .and_then(|it| it.advance(&mut self.shard, io));
        let output = self.shard.log_turn(streams, |record, _, _| self.logged = io.append(record));
        if self.streams.is_some() && !output.disconnects.is_empty() {
            return Err("the node hung up on an honest peer".into());
        }
        // A standby answers the first errand of each turn, and only after the next turn.
        let errand = std::mem::replace(&mut self.errand, output.errands.into_iter().next());
        if let Some(errand) = errand.and_then(|errand| errand.upgrade()) {
            io.schedule.coverage.note("errands answered");
            errand.answer(errand.question.work_out(&self.shard.settings().keys));
        }
        let is_near = self.shard.settings().keys.node_id().0[0] == 2;
        self.shard.set_prompt_help(is_near);
        for (connection, bytes) in output.messages {
            if let Some(streams) = self.streams.as_mut().filter(|_| !is_logged) {
                streams.place(connection, &bytes);
            }
            io.send(LinkId(connection.0 as usize), self.logged, bytes);
        }
        output.halt.map_or(Ok(()), |stale| io.halt(stale.evidence(), stale.reason))?;
        Ok(output.mail)
    }
}

impl App for Payments {
    type State = Replica;
    type Node = Node;

    const BATCH_BYTES: &[usize] = &[700, 4_000, 100_000];
    const LOAD_GAP_MS: u64 = 600;

    fn new(schedule: &mut Schedule) -> Self {
        let is_behind = schedule.rng.random_ratio(1, 3);
        let settings = Settings {
            keys: Keys::from_seed(&schedule.rng.random()),
            limits: if schedule.lifts_limits { Limits::uniform() } else { Limits::default() },
            state_bytes: 256 << 20,
            level: Level::OLDEST_LIVE.into(),
            chain_hash: ChainHash::REGTEST,
            profile: Default::default(),
            policy: POLICY,
            former_policies: Vec::new(),
            peer_rules: siblings::peer_rules(schedule).into(),
            ceiling: Default::default(),
            guard: Default::default(),
            max_expiry: 2_016,
            accepts_keysend: false,
            tools_at_takeover: Default::default(),
            reconnect_wait: Duration::from_secs(90),
            is_behind_proxy: false,
            backlog: if is_behind { ONE_JOB_A_TURN } else { Backlog::default() },
        };
        let chain = View {
            height: TIP,
            hash: BlockHash::all_zeros(),
            feerates: Default::default(),
            close_script: ScriptBuf::new_p2wpkh(&Hash::all_zeros()),
            wallet: Default::default(),
            is_corroborated: true,
            may_lag_far: false,
            has_estimates: true,
            is_fresh: true,
        };
        let mut app = Self {
            settings: Arc::new(settings),
            chain,
            genesis: Record::default(),
            peers: Vec::new(),
            payments: Vec::new(),
            by_hash: BTreeMap::new(),
            own: Own::default(),
            splices: schedule.has_splices.then(Splices::default),
        };
        let (_, mut shards) =
            app.shards(picket_router::Replica::new(1), &app.settings.level, schedule);
        let channels = if schedule.has_siblings { 2 * PEERS } else { PEERS };
        (0..channels).for_each(|_| app.open_channel(&mut shards[0], schedule));
        app
    }

    fn apply(state: &mut Replica, record: &[u8]) {
        state.apply_split(record, |many, item| many.apply(item));
        for item in Record::decode(record).expect("records are whole") {
            match item {
                Item::History(Change::Add(Entry::Own(entry))) => state.ended.push(*entry),
                Item::Endpoints(bytes) => state.streams.apply(&bytes),
                item => state.router.apply(item),
            }
        }
    }

    fn apply_kept(state: &mut Replica, record: &[u8]) {
        state.apply_split(record, |many, item| many.apply_kept(item));
        let items = Record::decode(record).expect("records are whole");
        items.into_iter().for_each(|item| state.router.apply_kept(item));
    }

    fn lacks(state: &Replica, evidence: &[u8]) -> bool {
        state.router.lacks(evidence)
    }

    fn summary(Replica { router: state, .. }: &Replica) -> Vec<u8> {
        let (mut images, book) = (Record::default(), state.own());
        state.links().for_each(|link| images.push(&Item::Link(link.clone().into())));
        state.peers().iter().for_each(|(id, it)| images.push(&Item::Peer(*id, Some(it.clone()))));
        postcard::to_stdvec(&(images.bytes(), book.counters, &book.invoices, &book.payments))
            .expect("writing to memory succeeds")
    }

    fn take_over(&self, mut state: Replica, log: &Log, schedule: &mut Schedule) -> Node {
        let genesis = (state.router.links().len() == 0).then(|| self.genesis.bytes().to_vec());
        genesis.iter().for_each(|genesis| Self::apply(&mut state, genesis));
        let shards: usize = schedule.rng.random_range(1..=3);
        let mut offered = state.streams;
        let (whole, state) =
            (state.router, state.split.into_iter().nth(shards - 1).expect("there are three"));
        let links = Vec::from_iter(whole.links().filter_map(|it| state.link(it.channel.key())));
        assert_eq!(format!("{links:?}"), format!("{:?}", Vec::from_iter(whole.links())));
        let (directory, shards) = self.shards(state, log.level(), schedule);
        let worker = |shard| Worker {
            shard,
            streams: schedule.logs_streams.then(Streams::default),
            mail: VecDeque::new(),
            logged: Stamp::default(),
            wants_turn: true,
            is_checkpointing: false,
            wake_at: Duration::MAX,
            errand: None,
        };
        let mut workers = Vec::from_iter(shards.into_iter().map(worker));
        let peers = Vec::from_iter(self.peers.iter().map(|peer| peer.keys.node_id()));
        let inherit = |(peer, &id): (usize, &NodeId)| {
            let (stream, worker) =
                (offered.take(peer)?, &mut workers[directory.shard_of_peer(&id)]);
            stream.features().for_each(|it| schedule.coverage.note(it));
            worker.advance(schedule.now);
            let resumption =
                worker.streams.as_mut()?.inherit((peer, id), stream, &mut worker.shard);
            worker.offer_splicing(id, self.splices.is_some());
            Some((peer, resumption))
        };
        let inherited = peers.iter().enumerate().filter_map(inherit).collect();
        Node {
            genesis,
            workers,
            directory,
            peers,
            calls: self.own.calls.clone(),
            splices: self.splices.clone(),
            inherited,
        }
    }

    fn inherited(node: &mut Node) -> Vec<(usize, Resumption)> {
        std::mem::take(&mut node.inherited)
    }

    fn node_handle(node: &mut Node, peer: usize, link: LinkId, input: Input) {
        let (index, peer) = (peer, node.peers[peer]);
        let worker = &mut node.workers[node.directory.shard_of_peer(&peer)];
        worker.streams.iter_mut().for_each(|it| it.handle((index, peer), link, &input));
        worker.wants_turn = true;
        match input {
            Input::Connected => {
                connect(&mut worker.shard, peer, link);
                worker.offer_splicing(peer, node.splices.is_some());
            }
            Input::Message(bytes) => worker.shard.handle_message(peer, &bytes),
            Input::Disconnected => worker.shard.handle_disconnected(peer, true),
        }
    }

    fn node_turn(node: &mut Node, io: &mut Io<Self>) -> Result<bool, String> {
        if let Some(genesis) = node.genesis.take() {
            let logged = io.append(&genesis);
            node.workers.iter_mut().for_each(|worker| worker.logged = logged);
        }
        node.workers[HOME].wants_turn |= !node.calls.borrow().is_empty();
        node.workers.iter_mut().for_each(|it| it.wants_turn |= it.wake_at <= io.schedule.now);
        let index = io.schedule.rng.random_range(0..node.workers.len());
        let worker = &mut node.workers[index];
        if std::mem::take(&mut worker.wants_turn) {
            let now = io.schedule.now;
            worker.advance(now);
            worker.mail.drain(..).for_each(|mail| worker.shard.handle_mail(mail));
            if index == HOME && !node.calls.borrow().is_empty() {
                own::make_calls(&node.calls, &mut worker.shard, io.schedule)?;
            }
            node.splices.iter().try_for_each(|it| it.serve_node(&mut worker.shard, io.schedule))?;
            let mail = worker.finish_turn(io)?;
            worker.wake_at = now + worker.shard.patience();
            if worker.shard.patience().is_zero() {
                io.schedule.coverage.note("turns that left work in line");
                worker.wants_turn = true;
            }
            for (to, mail) in mail {
                node.workers[to].mail.push_back(mail);
                node.workers[to].wants_turn = true;
            }
        }
        Ok(node.workers.iter().any(|worker| worker.wants_turn))
    }

    fn begin_checkpoint(
        node: &mut Node,
        extent: Extent,
        log: &Log,
        audit: &mut Audit<Self>,
    ) -> Checkpoint {
        let checkpoint = match extent {
            Extent::Whole => node.directory.mark_whole(|| log.begin_checkpoint()),
            Extent::Partial => node.directory.mark_partial(|it| audit.begin_partial(log, it)),
        };
        for worker in &mut node.workers {
            worker.shard.begin_checkpoint();
            worker.is_checkpointing = true;
            if let Some(streams) = &mut worker.streams {
                streams.log_all();
                worker.wants_turn = true;
            }
        }
        checkpoint
    }

    fn continue_checkpoint(node: &mut Node, _: &mut Io<Self>) -> bool {
        // Images join the worker's next turn, so it is done only when that has been logged.
        for worker in node.workers.iter_mut().filter(|worker| !worker.wants_turn) {
            worker.is_checkpointing &= worker.shard.continue_checkpoint(1) > 0;
            worker.wants_turn = worker.is_checkpointing;
        }
        node.workers.iter().all(|worker| !worker.is_checkpointing)
    }

    fn add_load(&mut self, schedule: &mut Schedule) -> (usize, Vec<Vec<u8>>) {
        let from = schedule.rng.random_range(0..PEERS);
        let to = (from + schedule.rng.random_range(1..PEERS)) % PEERS;
        let to = if schedule.has_siblings && !schedule.one_in(4) { to + PEERS } else { to };
        let is_routable = !schedule.one_in(10);
        let most_msat = if schedule.one_in(2) { 500_000 } else { 50_000_000 };
        let amount = Msat(schedule.rng.random_range(1..most_msat));
        let (preimage, fee) = (Preimage(schedule.rng.random()), POLICY.fee(amount));
        let hash: PaymentHash = preimage.hash();
        let payee = &self.peers[to];
        let scid = payee.scid().filter(|_| is_routable).unwrap_or(ShortChannelId(1));
        let delta = POLICY.expiry_delta.into();
        let first_hop = (self.settings.keys.node_id(), fee, delta);
        let payee = payee.keys.node_id();
        let last_hop = (payee, is_routable.then_some(scid), amount, EXPIRY);
        let blinded = blinded::draw(&self.settings, last_hop, hash, schedule);
        let plain =
            || (onion(first_hop, (payee, scid, amount, EXPIRY.0), hash), Default::default());
        let (onion, extras) = blinded.as_ref().map_or_else(plain, blinded::onion);

        let source = Source { channel: ChannelKey(0), htlc: HtlcId(self.payments.len() as u64) };
        self.by_hash.insert(hash.0, self.payments.len());
        let (to, should_settle) = (is_routable.then_some(to), is_routable && !schedule.one_in(3));
        self.payments.push(Payment {
            preimage,
            fee,
            to,
            should_settle,
            blinded,
            arrived: false,
            ended: false,
        });
        let (amount, expiry) = (Msat(amount.0 + fee.0), EXPIRY.plus(delta));
        let (payer, mut effects) = (&mut self.peers[from], Effects::default());
        payer.waiting.push_back(NewHtlc {
            source,
            source_amount: amount,
            amount,
            hash,
            expiry,
            onion,
            extras,
        });
        if schedule.one_in(2) {
            self.own.add_load(&self.settings.keys, payer, schedule);
        }
        let env = env(&self.settings, &self.chain);
        if let Some(splices) = &self.splices {
            splices.add_load(&mut payer.channel, &env, &mut effects, schedule);
        }
        payer.sign(&env, &mut effects);
        (from, effects.messages)
    }

    fn peer_handle(
        &mut self,
        index: usize,
        input: Input,
        schedule: &mut Schedule,
    ) -> Result<Vec<Vec<u8>>, String> {
        let mut effects = Effects::default();
        for index in (index..self.peers.len()).step_by(PEERS) {
            let sibling = schedule.has_siblings.then(|| &self.peers[(index + PEERS) % (2 * PEERS)]);
            let sibling = sibling.map(|it| it.channel.id().0);
            let (peer, node_env) = (&mut self.peers[index], env(&self.settings, &self.chain));
            match &input {
                Input::Connected => {
                    peer.channel.connected(&Env { keys: &peer.keys, ..node_env }, &mut effects)
                }
                Input::Message(bytes) if sibling.is_some_and(|id| bytes[2..].starts_with(&id)) => {}
                Input::Message(bytes) => peer.handle(&node_env, bytes, &mut effects)?,
                Input::Disconnected => peer.channel.disconnected(),
            }
            if let Some(splices) = &self.splices {
                let env = Env { keys: &peer.keys, ..node_env };
                splices.serve_peer(&mut peer.channel, &env, &mut effects, schedule);
            }
            self.react(index, &mut effects, schedule)?;
            self.peers[index].sign(&env(&self.settings, &self.chain), &mut effects);
            self.react(index, &mut effects, schedule)?;
        }
        Ok(effects.messages)
    }

    fn check_finished(
        &self,
        Replica { router: committed, ended, .. }: &Replica,
    ) -> Result<(), String> {
        if let Some(index) = self.payments.iter().position(|payment| !payment.ended) {
            return Err(format!("payment {index} has not ended"));
        }
        let mut node_total = 0;
        for peer in &self.peers {
            let link = committed.links().find(|link| link.channel.id() == peer.channel.id());
            let ends = [&link.ok_or("the log lacks a channel")?.channel, &peer.channel];
            self.splices.iter().try_for_each(|it| it.check_finished(ends))?;
            let [ours, theirs] = ends.map(|it| it.balances());
            if (ours.local, ours.remote, ours.pending) != (theirs.remote, theirs.local, Msat(0)) {
                return Err(format!("the node has {ours:?}, and its peer {theirs:?}"));
            }
            node_total += ours.local.0;
        }
        let settled = self.payments.iter().filter(|payment| payment.should_settle);
        let fees = settled.map(|payment| payment.fee.0).sum::<u64>();
        let [received, sent] = self.own.totals(committed.own(), ended)?;
        let seconds = (self.peers.len() - PEERS) as u64;
        let due = PEERS as u64 * PUSHED.0 + seconds * siblings::PUSHED.0 + fees + received - sent;
        let due = due.strict_add_signed(self.splices.as_ref().map_or(0, Splices::gained_msat));
        (node_total == due)
            .then_some(())
            .ok_or(format!("the node has {node_total} msat, not {due}"))
    }
}
