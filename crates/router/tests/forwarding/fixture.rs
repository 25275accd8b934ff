//! A node of two shards between a payer and a receiver, moved one step at a time.

mod blinded;
mod chain;
mod limits;
mod mishaps;
mod opening;
mod own;
mod peer;
mod replies;
mod resuming;
mod rewriting;
mod wire;

pub use chain::Close;
pub(crate) use limits::{also_with_lifted_limits, lift_limits, usual_limits};
pub use opening::halved;
pub use peer::Peer;
pub use rewriting::ADD_BYTES;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bitcoin::constants::ChainHash;
use bitcoin::hashes::Hash;
use bitcoin::secp256k1::SecretKey;
use bitcoin::secp256k1::ecdh::SharedSecret;
use bitcoin::{Amount, BlockHash, OutPoint, ScriptBuf, Txid, WPubkeyHash};
use lightning::ln::channelmanager::RecipientOnionFields;
use lightning::routing::router::{Path, RouteHop};
use lightning::types::features::{ChannelFeatures, NodeFeatures};
use lightning::util::ser::Writeable;
use picket_channel::*;
use picket_history::clock::Clock;
use picket_history::{Change, Entry};
use picket_onchain::{Feerates, Finding, View};
use picket_router::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

pub const PAYER: usize = 0;
pub const RECEIVER: usize = 1;
/// For [`scid`]: the receiver's second channel.
pub const TWIN: usize = 7;
pub const POLICY: Policy = Policy { base_msat: 1000, rate_ppm: 100, expiry_delta: 80 };
pub const TIP: Height = Height(1000);
pub const CAPACITY: Amount = Amount::from_sat(1_000_000);

pub fn scid(peer: usize) -> ShortChannelId {
    ShortChannelId::new(Height(900), peer as u32, 0)
}

/// The name of a further channel with the receiver.
pub fn sibling(number: u32) -> ShortChannelId {
    ShortChannelId::new(Height(850), number, 0)
}

pub fn view(height: Height, is_fresh: bool) -> View {
    let close_script = ScriptBuf::new_p2wpkh(&WPubkeyHash::all_zeros());
    let (hash, feerates) = (BlockHash::all_zeros(), Feerates::default());
    View {
        height,
        hash,
        feerates,
        is_corroborated: true,
        has_estimates: true,
        close_script,
        wallet: Amount::ONE_BTC,
        is_fresh,
        may_lag_far: !is_fresh,
    }
}

pub fn env<'a>(keys: &'a Keys, limits: &'a Limits, view: &'a View) -> Env<'a> {
    let (chain_hash, close_script) = (ChainHash::REGTEST, &*view.close_script);
    Env {
        keys,
        limits,
        chain_hash,
        height: TIP,
        feerate: Feerate::FLOOR,
        least_feerate: Feerate::FLOOR,
        peak_feerate: Feerate::FLOOR,
        max_onions: usize::MAX,
        consent: &|_, _| Ok(()),
        level: picket_format::Level::NEWEST,
        unix_ms: 0,
        may_pay: &|_| true,
        channel_with: &|_| None,
        close_script,
    }
}

#[derive(Clone, Copy)]
pub struct Payment {
    pub preimage: Preimage,
    pub scid: ShortChannelId,
    pub amount: Msat,
    pub fee: Msat,
    pub delta: u32,
    pub final_blocks: u32,
}

impl Payment {
    /// A payment that meets the policy exactly. The receiver settles those with an even `number`.
    pub fn new(number: u8) -> Self {
        let amount = Msat(5_000_000);
        let (preimage, fee) = (Preimage([number; 32]), POLICY.fee(amount));
        Self { preimage, scid: scid(RECEIVER), amount, fee, delta: 80, final_blocks: 100 }
    }
}

pub struct Fixture {
    pub peers: [Peer; 2],
    pub shards: Vec<Shard>,
    /// Each record commits as it is appended, and its output is sent in a later step.
    pub log: Vec<Vec<u8>>,
    pub events: Vec<picket_router::HtlcEvent>,
    pub books: crate::books::Reader,
    /// Whether a standby verifies what it is offered, and how many signatures it has confirmed.
    pub confirmed: Option<usize>,
    /// Whether the connections are behind the tunnel at level 4.
    pub logs_streams: bool,
    /// The features that need both sides' offer, as far as the node makes it on new connections.
    pub offered: lightning::types::features::InitFeatures,
    settings: Arc<Settings>,
    directory: Arc<Directory>,
    mail: VecDeque<(ShardId, Mail)>,
    /// What this instance's chain service has been told of each channel's splices.
    told: chain::Told,
    connections: u64,
    /// With its onion's session key.
    last_payment: Option<(NewHtlc, SecretKey)>,
    /// With the time of the one other host that has answered.
    now: Now,
    clock: Clock,
    /// How far the active's wall clock is ahead of that host's.
    pub clock_ahead: Duration,
    rng: ChaCha20Rng,
}

impl Fixture {
    /// Each peer has funded a channel, and given the node half of it.
    pub fn new() -> Self {
        Self::with(Backlog::default())
    }

    pub fn with(backlog: Backlog) -> Self {
        Self::configured(|settings| settings.backlog = backlog)
    }

    pub fn configured(change: impl FnOnce(&mut Settings)) -> Self {
        Self::with_peers([usual_limits(), usual_limits()], change)
    }

    pub fn with_peers(limits: [Limits; 2], change: impl FnOnce(&mut Settings)) -> Self {
        let mut this = Self::without_channels(limits, change);
        [PAYER, RECEIVER].into_iter().for_each(|index| this.open_as_usual(index));
        this
    }

    pub fn without_channels(limits: [Limits; 2], change: impl FnOnce(&mut Settings)) -> Self {
        let mut settings = Settings {
            keys: Keys::from_seed(&[0; 32]),
            limits: usual_limits(),
            chain_hash: ChainHash::REGTEST,
            profile: Default::default(),
            policy: POLICY,
            former_policies: Vec::new(),
            peer_rules: limits::usual_rules().into(),
            ceiling: Default::default(),
            guard: Default::default(),
            max_expiry: 2016,
            accepts_keysend: false,
            tools_at_takeover: Default::default(),
            reconnect_wait: Duration::from_secs(90),
            is_behind_proxy: false,
            backlog: Backlog::default(),
            state_bytes: 256 << 20,
            level: picket_format::Level::NEWEST.into(),
        };
        change(&mut settings);
        let directory = Arc::new(Directory::new(2));
        let peer = |shard: usize| {
            let mut keys = (1..=255).map(|seed| Keys::from_seed(&[seed; 32]));
            let keys = keys.find(|keys| directory.shard_of_peer(&keys.node_id()) == shard);
            Peer::new(keys.unwrap(), limits[shard].clone())
        };
        let mut this = Self {
            peers: [PAYER, RECEIVER].map(peer),
            shards: Vec::new(),
            log: Vec::new(),
            events: Vec::new(),
            books: Default::default(),
            confirmed: None,
            logs_streams: false,
            offered: lightning::types::features::InitFeatures::empty(),
            settings: Arc::new(settings),
            last_payment: None,
            directory,
            mail: VecDeque::new(),
            told: Default::default(),
            connections: 0,
            now: Now { unix_ms: 1_800_000_000_000, ..Now::default() },
            clock: Clock::default(),
            clock_ahead: Duration::ZERO,
            rng: ChaCha20Rng::seed_from_u64(1),
        };
        this.take_over();
        this
    }

    /// The node's end of a peer's channel.
    pub fn channel(&self, peer: usize) -> &Channel {
        let mut channels = self.shards[peer].state().links().map(|link| &link.channel);
        let is_sibling = |id: ShortChannelId| id == scid(TWIN) || id.block() == sibling(0).block();
        channels.find(|channel| !channel.scid().is_some_and(is_sibling)).unwrap()
    }

    pub fn key(&self, peer: usize) -> ChannelKey {
        self.channel(peer).key()
    }

    /// Loses all memory, mail and unsent output, and starts again from the log.
    pub fn take_over(&mut self) {
        self.take_over_at(TIP);
    }

    pub fn take_over_at(&mut self, tip: Height) {
        (0..2).for_each(|peer| self.cut(peer));
        self.start_from_log(tip);
        (0..2).for_each(|shard| self.turn(shard, |_| ()));
    }

    fn start_from_log(&mut self, tip: Height) {
        let (mut standby, mut told) = (picket_router::Replica::new(2), chain::Told::default());
        for (count, item) in self.items().into_iter().enumerate() {
            standby.apply(item);
            if count % 5 == 0 {
                standby.prepare(|key, watch| told.note(key, watch));
            }
        }
        self.mail.clear();
        (self.now.online, self.clock) = Default::default();
        let shares;
        (self.directory, shares) =
            standby.resume(|key, watch| told.note(key, watch), &mut self.rng);
        self.told = told;
        self.shards =
            shares.into_iter().map(|s| s.start(self.settings.clone(), view(tip, true))).collect();
    }

    pub fn items(&self) -> Vec<Item> {
        self.log.iter().flat_map(|record| Record::decode(record).unwrap()).collect()
    }

    pub fn ledger(&self) -> Vec<picket_history::Forward> {
        let line = |item| match item {
            Item::History(Change::Add(Entry::Forward(forward))) => Some(forward),
            _ => None,
        };
        self.items().into_iter().filter_map(line).collect()
    }

    pub fn connect(&mut self, index: usize) {
        self.connections += 1;
        let (connection, peer) = (Connection(self.connections), &mut self.peers[index]);
        peer.connection = Some(connection);
        peer.reestablish();
        let (id, address) = (peer.keys.node_id(), ([127, 0, 0, 1], 9735).into());
        let (features, offered) = (peer.features.clone(), self.offered.clone());
        let is_simple = features.supports_simple_close() && offered.supports_simple_close();
        peer.channel.iter_mut().for_each(|channel| channel.set_simple_close(is_simple));
        self.turn(index, |shard| {
            shard.handle_connected(id, connection, address, true, features);
            shard.handle_offered(id, offered);
        });
    }

    /// The peer connects, and neither sends `channel_reestablish` nor reads the node's.
    pub fn connect_silently(&mut self, index: usize) {
        self.connect(index);
        self.peers[index].outbox.clear();
        self.overlook_messages(index);
    }

    pub fn hang_up(&mut self, index: usize) {
        self.cut(index);
        let id = self.peers[index].keys.node_id();
        self.turn(index, |shard| shard.handle_disconnected(id, false));
    }

    fn cut(&mut self, index: usize) {
        self.peers[index].cut();
    }

    /// The peer stays connected, and never acts on what it has been sent so far.
    pub fn overlook_messages(&mut self, index: usize) {
        self.peers[index].inbox.clear();
    }

    pub fn is_connected(&self, index: usize) -> bool {
        self.peers[index].connection.is_some()
    }

    pub fn send_raw(&mut self, index: usize, bytes: Vec<u8>) {
        self.peers[index].outbox.push_back(bytes);
    }

    /// The peer's next message, which the node then never gets.
    pub fn take_raw(&mut self, index: usize) -> Vec<u8> {
        self.peers[index].outbox.pop_front().unwrap()
    }

    /// Whether the node answers an `open_channel` from `peer` with `accept_channel`.
    pub fn accepts_opening(&mut self, peer: NodeId, open: &[u8]) -> bool {
        let shard = &mut self.shards[self.directory.shard_of_peer(&peer)];
        if !shard.connected_peers().any(|(connected, ..)| connected == peer) {
            self.connections += 1;
            let address = ([127, 0, 0, 1], 9735).into();
            shard.handle_connected(
                peer,
                Connection(self.connections),
                address,
                true,
                picket_router::features(picket_format::Level::NEWEST),
            );
        }
        shard.handle_message(peer, open);
        let sent = shard.finish_turn(|record, _, _| self.log.push(record.to_vec())).messages;
        sent.iter().any(|(_, bytes)| matches!(decode(bytes), Ok(Message::AcceptChannel(_))))
    }

    /// An `open_channel` with a temporary id made from `number`.
    pub fn open_channel(&self, number: u64) -> Vec<u8> {
        let (view, mut effects) = (view(TIP, true), Effects::default());
        let (keys, limits) = (&self.peers[PAYER].keys, &self.settings.limits);
        let proposal =
            Proposal { capacity: CAPACITY, push: Msat::ZERO, public: false, zero_conf: false };
        let node = self.settings.keys.node_id();
        Opening::propose(
            &env(keys, limits, &view),
            ChannelKey(number),
            node,
            proposal,
            &mut effects,
        )
        .unwrap();
        effects.messages.remove(0)
    }

    /// Reconnects with a `channel_reestablish` that claims a revocation which was never sent.
    pub fn claim_that_the_node_is_behind(&mut self, index: usize) {
        self.hang_up(index);
        self.connect(index);
        let bytes = self.take_raw(index);
        let Ok(Message::Reestablish(mut claim)) = decode(&bytes) else { panic!("no reestablish") };
        claim.next_remote_commitment_number += 5;
        let id = self.channel(index).peer();
        self.turn(index, |shard| shard.handle_message(id, &encode(&*claim)));
        self.hang_up(index);
    }

    pub fn pay(&mut self, payment: Payment) {
        let hop = |node: NodeId, scid: ShortChannelId, amount: Msat, cltv_expiry_delta| RouteHop {
            pubkey: node.key(),
            node_features: NodeFeatures::empty(),
            short_channel_id: scid.0,
            channel_features: ChannelFeatures::empty(),
            fee_msat: amount.0,
            cltv_expiry_delta,
            maybe_announced_channel: true,
        };
        let receiver = self.peers[RECEIVER].keys.node_id();
        let hops = vec![
            hop(self.settings.keys.node_id(), scid(PAYER), payment.fee, payment.delta),
            hop(receiver, payment.scid, payment.amount, payment.final_blocks),
        ];
        let hash = payment.preimage.hash();
        let session_key = SecretKey::from_slice(&self.rng.random::<[u8; 32]>()).unwrap();
        let (onion, amount, expiry) = lightning::ln::onion_utils::create_payment_onion(
            &bitcoin::secp256k1::Secp256k1::new(),
            &Path { hops, blinded_tail: None },
            &session_key,
            payment.amount.0,
            &RecipientOnionFields::spontaneous_empty(),
            TIP.0,
            &lightning::types::payment::PaymentHash(hash.0),
            &None,
            None,
            hash.0,
        )
        .unwrap();
        let htlc = NewHtlc {
            source: Source { channel: ChannelKey(0), htlc: HtlcId(0) },
            source_amount: Msat(amount),
            amount: Msat(amount),
            hash,
            expiry: Height(expiry),
            onion: Arc::new(Onion(onion.encode().try_into().unwrap())),
            extras: Default::default(),
        };
        self.last_payment = Some((htlc, session_key));
        self.replay();
    }

    /// Offers the last payment's HTLC, onion and all.
    pub fn replay(&mut self) {
        let (htlc, _) = self.last_payment.clone().unwrap();
        self.peers[PAYER].act(|peer, _, _| peer.to_offer.push(htlc));
    }

    /// Why the node itself failed each payment that it did, as its log has it.
    pub fn refusals(&self) -> Vec<FailureCode> {
        let refusal = |item| match item {
            Item::Channel(
                _,
                Event::Settled {
                    outcome: Outcome::Failed(Failure::Local(code) | Failure::WithUpdate(code, _)),
                    ..
                },
            ) => Some(code),
            _ => None,
        };
        self.items().into_iter().filter_map(refusal).collect()
    }

    pub fn turn(&mut self, shard: ShardId, input: impl FnOnce(&mut Shard)) {
        let now = self.read_clock();
        if self.logs_streams {
            self.shards[shard].log_streams();
        }
        self.shards[shard].advance(now);
        input(&mut self.shards[shard]);
        let output = self.finish_turn(shard);
        assert_eq!(output.halt, None);
        for errand in output.errands.iter().filter_map(std::sync::Weak::upgrade) {
            if let Some(confirmed) = &mut self.confirmed {
                let answer = errand.question.work_out(&self.settings.keys);
                assert_ne!(format!("{answer:?}"), "Answer(False)", "an honest peer's claim");
                errand.answer(answer);
                *confirmed += 1;
            }
        }
        self.told.check(&self.shards[shard], output.chain);
        self.mail.extend(output.mail);
        self.events.extend(output.events);
        crate::books::check(self);
        let connection = self.peers[shard].connection;
        let current = output.messages.into_iter().filter(|(to, _)| Some(*to) == connection);
        self.peers[shard].inbox.extend(current.map(|(_, bytes)| bytes));
        if !output.disconnects.is_empty() {
            self.cut(shard);
        }
    }

    /// Delivers one message or one piece of mail. False if there was none.
    pub fn step(&mut self) -> bool {
        for index in [PAYER, RECEIVER] {
            let peer = &mut self.peers[index];
            if let Some(bytes) = peer.inbox.pop_front() {
                peer.receive(&bytes);
                return true;
            }
            if let Some(bytes) = peer.outbox.pop_front() {
                self.read(index, &bytes);
                return true;
            }
        }
        let Some((shard, mail)) = self.mail.pop_front() else { return false };
        self.turn(shard, |shard| shard.handle_mail(mail));
        true
    }

    /// As [`step`](Self::step), but first lets a second pass if only that can bring one.
    pub fn step_in_time(&mut self) -> bool {
        self.step() || {
            self.let_pass(1000);
            self.step()
        }
    }

    pub fn settle(&mut self) {
        while self.step() {}
    }

    /// As [`settle`](Self::settle), but mail that can wait never arrives. Says how much that was.
    pub fn settle_without_waiting_mail(&mut self) -> usize {
        let mut left_out = 0;
        while self.step() {
            left_out += self.mail.iter().filter(|(_, mail)| mail.can_wait()).count();
            self.mail.retain(|(_, mail)| !mail.can_wait());
        }
        left_out
    }

    /// Time passes with the gate shut.
    pub fn park(&mut self, seconds: u64) {
        self.now.parked += Duration::from_secs(seconds);
        self.now.unix_ms += seconds * 1000;
    }

    pub fn wait(&mut self, seconds: u64) {
        (0..seconds).for_each(|_| self.wait_ms(1000));
    }

    pub fn wait_ms(&mut self, ms: u64) {
        self.let_pass(ms);
        self.settle();
    }

    pub fn let_pass(&mut self, ms: u64) {
        self.now.online += Duration::from_millis(ms);
        self.now.unix_ms += ms;
        (0..2).for_each(|shard| self.turn(shard, |_| ()));
    }
}
