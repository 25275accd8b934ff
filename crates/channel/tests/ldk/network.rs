//! Two LDK nodes, the hub between them, and the messages on the wires.

use std::collections::{HashMap, VecDeque};

use bitcoin::hashes::Hash;
use bitcoin::transaction::Version;
use bitcoin::{Amount, OutPoint, Transaction, TxIn, TxOut, Txid, Witness, absolute};
use lightning::events::Event as PeerEvent;
use lightning::ln::channelmanager::{PaymentId, RecipientOnionFields};
use lightning::ln::msgs::BaseMessageHandler;
use lightning::routing::router::{Path, Route, RouteHop};
use lightning::types::features::{ChannelFeatures, NodeFeatures};
use lightning::types::payment::{PaymentHash, PaymentPreimage};
use picket_channel::*;

use crate::hub::{End, Hub, Settings};
use crate::peer::{Peer, START, kind};
use crate::splices::wallet;

/// The link whose channel the peer funded.
pub const ACCEPTED: usize = 0;
/// The link whose channel the hub funded.
pub const OPENED: usize = 1;
pub const LINKS: [usize; 2] = [ACCEPTED, OPENED];
pub const FEE: Msat = Msat(1_001);

pub struct Setup {
    pub capacity: Amount,
    /// What each funder pushes.
    pub push: Msat,
    pub max_htlcs: u16,
    pub settings: Settings,
}

impl Setup {
    /// With the limits lifted, for a test that needs all 483 slots, or no HTLC kept from a fault.
    pub fn with_all_slots() -> Setup {
        let mut setup = Setup::default();
        setup.settings.limits = picket_channel::Limits::uniform();
        setup
    }
}

impl Default for Setup {
    fn default() -> Setup {
        let (capacity, push) = (Amount::from_sat(10_000_000), Msat(4_000_000_000));
        Setup { capacity, push, max_htlcs: 483, settings: Settings::new() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Status {
    Pending,
    Paid,
    /// The payer decoded a failure from the payee.
    Declined,
    /// The payer decoded another failure, or could not send.
    Failed,
}

pub struct Payment {
    pub from: usize,
    pub amount: Msat,
    pub status: Status,
}

pub struct Network {
    pub hub: Hub,
    pub peers: Vec<Peer>,
    pub inboxes: [VecDeque<Vec<u8>>; 2],
    pub payments: HashMap<PaymentHash, Payment>,
    /// What has reached its payee and waits for an answer.
    pub held: VecDeque<(usize, PaymentHash, PaymentPreimage)>,
    /// Why LDK closed channels.
    pub closes: Vec<String>,
    /// What the last payer could verify of each node's hold time.
    pub hold_times: Vec<u32>,
    pub connected: [bool; 2],
    pub opening_balances: [Msat; 2],
}

fn funding_transaction(output: TxOut) -> Transaction {
    let input = TxIn {
        previous_output: OutPoint::new(Txid::all_zeros(), 0),
        witness: Witness::from_slice(&[vec![1; 72], vec![2; 33]]),
        ..TxIn::default()
    };
    let (version, lock_time) = (Version::TWO, absolute::LockTime::ZERO);
    Transaction { version, lock_time, input: vec![input], output: vec![output] }
}

/// Opens a channel up to `funding_signed`, and returns it with its funding transaction.
pub fn open(setup: &Setup, peer: &Peer, link: usize) -> (Channel, Transaction) {
    let (env, mut effects) = (setup.settings.env(), Effects::default());
    let (key, id) = (ChannelKey(link as u64), peer.id().into());
    let (mut opening, mut channel, mut funding) = (None, None, None);
    peer.connect();
    if link == ACCEPTED {
        let (capacity, push) = (setup.capacity.to_sat(), setup.push.0);
        peer.manager.create_channel(peer.hub, capacity, push, 0, None, None).unwrap();
    } else {
        let proposal = Proposal {
            capacity: setup.capacity,
            push: setup.push,
            public: false,
            zero_conf: false,
        };
        opening = Some(Opening::propose(&env, key, id, proposal, &mut effects).unwrap());
    }
    while channel.is_none() || !effects.messages.is_empty() {
        effects.messages.drain(..).for_each(|message| peer.receive(&message));
        for event in peer.events() {
            match event {
                PeerEvent::OpenChannelRequest { temporary_channel_id: id, .. } => {
                    peer.manager.accept_inbound_channel(&id, &peer.hub, 0, None).unwrap();
                }
                PeerEvent::FundingGenerationReady {
                    temporary_channel_id, output_script, ..
                } => {
                    let output = TxOut { value: setup.capacity, script_pubkey: output_script };
                    let transaction = funding.insert(funding_transaction(output)).clone();
                    (peer.manager)
                        .funding_transaction_generated(temporary_channel_id, peer.hub, transaction)
                        .unwrap();
                }
                _ => {}
            }
        }
        for message in peer.messages().iter().map(|bytes| decode(bytes).unwrap()) {
            if let Message::OpenChannel(open) = &message {
                opening = Some(Opening::accept(&env, key, id, open, &mut effects).unwrap());
                continue;
            }
            let opening = opening.as_mut().unwrap();
            assert_eq!(opening.id(), message.channel_id());
            match opening.handle(&env, message, &mut effects).unwrap() {
                Progress::NeedsFunding(output) => {
                    let txid = funding.insert(funding_transaction(output)).compute_txid();
                    opening.fund(&env, OutPoint::new(txid, 0), &mut effects).unwrap();
                }
                Progress::Funded(funded) => channel = Some(*funded),
            }
        }
    }
    let (channel, funding) = (channel.unwrap(), funding.unwrap());
    assert_eq!(channel.funding().output(), funding.output[0]);
    (channel, funding)
}

impl Network {
    pub fn new() -> Network {
        Network::with(Setup::default())
    }

    pub fn with(setup: Setup) -> Network {
        let mut network = Network::unconfirmed(setup);
        network.confirm();
        network.deliver_all();
        network
    }

    /// The peers have seen their funding confirmed, and the hub has not.
    pub fn unconfirmed(setup: Setup) -> Network {
        let hub_id = setup.settings.keys.node_id().key();
        let peers = Vec::from(LINKS.map(|link| Peer::new(link as u8 + 1, hub_id, setup.max_htlcs)));
        let ends = LINKS.map(|link| {
            let (channel, funding) = open(&setup, &peers[link], link);
            peers[link].confirm(&funding, link + 1);
            End::new(channel)
        });
        Network {
            opening_balances: LINKS.map(|link| ends[link].channel.balances().local),
            hub: Hub::new(setup.settings, ends.into()),
            peers,
            inboxes: Default::default(),
            payments: HashMap::new(),
            held: VecDeque::new(),
            closes: Vec::new(),
            hold_times: Vec::new(),
            connected: [true; 2],
        }
    }

    pub fn confirm(&mut self) {
        for link in LINKS {
            let scid = ShortChannelId::new(Height(START.0 - 9), link as u32 + 1, 0);
            self.hub
                .with(link, |channel, env, effects| channel.funding_confirmed(env, scid, effects));
        }
    }

    pub fn channel(&self, link: usize) -> &Channel {
        &self.hub.ends[link].channel
    }

    /// The peer on `from` pays the other through the hub.
    pub fn pay(&mut self, from: usize, amount: Msat) -> PaymentHash {
        let (payer, payee) = (&self.peers[from], &self.peers[1 - from]);
        let (hash, secret) = payee.manager.create_inbound_payment(None, 7200, None).unwrap();
        let hop = |pubkey, link: usize, fee: Msat| RouteHop {
            pubkey,
            node_features: NodeFeatures::empty(),
            short_channel_id: self.channel(link).scid().unwrap().0,
            channel_features: ChannelFeatures::empty(),
            fee_msat: fee.0,
            cltv_expiry_delta: 100,
            maybe_announced_channel: true,
        };
        let hops = vec![hop(payer.hub, from, FEE), hop(payee.id(), 1 - from, amount)];
        let route = Route { paths: vec![Path { hops, blinded_tail: None }], route_params: None };
        let fields = RecipientOnionFields::secret_only(secret);
        payer.manager.send_payment_with_route(route, hash, fields, PaymentId(hash.0)).unwrap();
        self.payments.insert(hash, Payment { from, amount, status: Status::Pending });
        self.poll(from);
        hash
    }

    pub fn status(&self, hash: PaymentHash) -> Status {
        self.payments[&hash].status
    }

    /// The payee answers the oldest payment that it holds.
    pub fn answer(&mut self, accept: bool) {
        let Some((link, hash, preimage)) = self.held.pop_front() else { return };
        if accept {
            self.peers[link].manager.claim_funds(preimage);
        } else {
            self.peers[link].manager.fail_htlc_backwards(&hash);
        }
        self.poll(link);
    }

    /// Lets a peer act, and puts what it sends on the wire.
    pub fn poll(&mut self, link: usize) {
        for event in self.peers[link].events() {
            if let PeerEvent::PaymentPathSuccessful { hold_times, .. }
            | PeerEvent::PaymentPathFailed { hold_times, .. } = &event
            {
                self.hold_times = hold_times.clone();
            }
            let (hash, status) = match event {
                PeerEvent::PaymentSent { payment_hash, .. } => (payment_hash, Status::Paid),
                PeerEvent::PaymentPathFailed {
                    payment_hash, payment_failed_permanently, ..
                } => (
                    payment_hash,
                    if payment_failed_permanently { Status::Declined } else { Status::Failed },
                ),
                PeerEvent::PaymentClaimable { payment_hash, purpose, .. } => {
                    self.held.push_back((link, payment_hash, purpose.preimage().unwrap()));
                    continue;
                }
                PeerEvent::FundingTransactionReadyForSigning {
                    channel_id,
                    unsigned_transaction: mut it,
                    ..
                } => {
                    let coin = wallet::coin(2).outpoint();
                    if let Some(index) = it.input.iter().position(|it| it.previous_output == coin) {
                        it.input[index].witness = wallet::witness(&it, index);
                    }
                    let peer = &self.peers[link];
                    peer.manager.funding_transaction_signed(&channel_id, &peer.hub, it).unwrap();
                    continue;
                }
                PeerEvent::ChannelClosed { reason, .. } => {
                    self.closes.push(reason.to_string());
                    continue;
                }
                _ => continue,
            };
            self.payments.get_mut(&hash).unwrap().status = status;
        }
        let messages = self.peers[link].messages();
        if self.connected[link] {
            self.inboxes[link].extend(messages);
        }
    }

    /// Delivers one message to the hub, if there is one.
    pub fn deliver_to_hub(&mut self, link: usize) -> bool {
        let Some(bytes) = self.inboxes[link].pop_front() else { return false };
        let message = decode(&bytes).unwrap();
        if let Message::Warning(warning) = &message {
            // Two ticks of LDK's timer fell between one of its messages and the answer.
            assert_eq!(warning.data, "Disconnecting due to timeout awaiting response");
            self.disconnect(link);
        }
        self.hub.receive(link, message).unwrap();
        true
    }

    /// Delivers one message to a peer, if there is one.
    pub fn deliver_to_peer(&mut self, link: usize) -> bool {
        let Some(message) = self.hub.ends[link].outbox.pop_front() else { return false };
        self.peers[link].receive(&message);
        self.poll(link);
        true
    }

    /// Delivers one message, wherever the first one is waiting.
    pub fn step(&mut self) -> bool {
        self.work();
        LINKS.into_iter().any(|link| self.deliver_to_hub(link) || self.deliver_to_peer(link))
    }

    fn work(&mut self) {
        for link in [0, 1, 0] {
            self.hub.work(link);
            self.poll(link);
        }
    }

    pub fn step_until(&mut self, reached: impl Fn(&Network) -> bool) {
        self.work();
        while !reached(self) {
            assert!(self.step(), "the network fell silent first");
            self.work();
        }
    }

    pub fn deliver_all(&mut self) {
        while self.step() {}
    }

    /// Steps until a message of type `wanted` is the next for the hub on `link`, and takes it.
    pub fn intercept(&mut self, link: usize, wanted: u16) -> Vec<u8> {
        self.step_until(|network| network.inboxes[link].front().is_some_and(|m| kind(m) == wanted));
        self.inboxes[link].pop_front().unwrap()
    }

    /// Steps until a message of type `wanted` is the next for the peer on `link`.
    pub fn next_sent(&mut self, link: usize, wanted: u16) -> &mut Vec<u8> {
        let is_next = |end: &End| end.outbox.front().is_some_and(|m| kind(m) == wanted);
        self.step_until(|network| is_next(&network.hub.ends[link]));
        &mut self.hub.ends[link].outbox[0]
    }

    pub fn disconnect(&mut self, link: usize) {
        if std::mem::take(&mut self.connected[link]) {
            self.peers[link].manager.peer_disconnected(self.peers[link].hub);
            self.hub.ends[link].channel.disconnected();
            self.hub.ends[link].outbox.clear();
            self.inboxes[link].clear();
        }
    }

    pub fn connect(&mut self, link: usize) {
        if !std::mem::replace(&mut self.connected[link], true) {
            self.peers[link].connect();
            self.hub.with(link, |channel, env, effects| channel.connected(env, effects));
            self.poll(link);
        }
    }

    pub fn take_over(&mut self, restore_onions: bool) {
        LINKS.into_iter().for_each(|link| self.disconnect(link));
        self.hub.take_over(restore_onions);
        LINKS.into_iter().for_each(|link| self.connect(link));
    }

    /// Reconnects, and runs until every payment has been accepted or has failed.
    pub fn finish(&mut self) {
        loop {
            LINKS.into_iter().for_each(|link| self.connect(link));
            while !self.held.is_empty() {
                self.answer(true);
            }
            self.deliver_all();
            if self.held.is_empty() && self.connected == [true; 2] {
                return;
            }
        }
    }

    /// What the payments say the hub has on `link`.
    pub fn ledger(&self, link: usize) -> Msat {
        let paid = |from| {
            self.payments.values().filter(move |p| p.status == Status::Paid && p.from == from)
        };
        let received = paid(link).map(|payment| payment.amount + FEE).sum();
        self.opening_balances[link] + received - paid(1 - link).map(|payment| payment.amount).sum()
    }

    /// Nothing closed, nothing stuck, and the hub, the peers and the ledger agree.
    pub fn assert_settled(&self) {
        assert_eq!(self.closes, [""; 0]);
        for link in LINKS {
            let (ours, theirs) = (self.channel(link), self.peers[link].channel().unwrap());
            assert!(ours.can_sign() && theirs.is_usable);
            assert_eq!(ours.incoming().len() + ours.outgoing().len(), 0);
            assert_eq!(theirs.pending_inbound_htlcs.len() + theirs.pending_outbound_htlcs.len(), 0);
            let (balances, terms) = (ours.balances(), ours.terms());
            assert_eq!(balances.local, self.ledger(link));
            assert_eq!(Some(balances.feerate.0), theirs.feerate_sat_per_1000_weight);
            // LDK reports balances net of the reserve and the funder's anchors.
            let spendable = |side, balance: Msat| {
                let anchors = commitment::ANCHOR * if side == terms.funder { 2 } else { 0 };
                balance.saturating_sub((ours.reserve(side) + anchors).into()).0
            };
            assert_eq!(spendable(Side::Local, balances.local), theirs.inbound_capacity_msat);
            assert_eq!(spendable(Side::Remote, balances.remote), theirs.outbound_capacity_msat);
            self.hub.assert_can_punish(link);
        }
        for (hash, payment) in &self.payments {
            let log = self.peers[payment.from].host.log.lock().unwrap();
            let story = log.iter().filter(|line| line.contains(&hash.to_string()));
            assert_ne!(payment.status, Status::Pending, "{:#?}", story.collect::<Vec<_>>());
        }
    }
}
