//! BOLT 8 and BOLT 1 on one connection, by LDK's `PeerManager`.
//!
//! A `PeerManager` allows one connection to a node id, so each connection gets its own. That lets
//! the lab choose which connection is current, and still read the others.

use std::cell::{Cell, RefCell};
use std::hash::{Hash, Hasher};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;

use bitcoin::Network;
use bitcoin::constants::ChainHash;
use bitcoin::secp256k1::PublicKey;
use lightning::ln::msgs::{self, BaseMessageHandler, ChannelMessageHandler, RoutingMessageHandler};
use lightning::ln::peer_handler::{
    CustomMessageHandler, IgnoringMessageHandler, MessageHandler, PeerManager, SocketDescriptor,
};
use lightning::ln::types::ChannelId;
use lightning::ln::wire::{CustomMessageReader, Type};
use lightning::sign::KeysManager;
use lightning::types::features::{InitFeatures, NodeFeatures};
use lightning::util::logger::{Level, Logger, Record};
use lightning::util::ser::{LengthLimitedRead, Writeable};

use crate::Message;
use crate::ldk::{text_after, unix_time};

const START_BATCH: u16 = 127;
/// LDK queues each announcement while it awaits a pong, and with a long queue it reads nothing, not
/// even that pong. So after this many tries, they get ever rarer.
const EAGER_ANNOUNCEMENTS: u32 = 32;

/// What a session made of the bytes that it was given.
#[derive(Debug)]
pub(crate) enum Heard {
    /// The handshake is over, and the other end holds this key.
    Authenticated(PublicKey),
    /// The other end's `init`, which LDK found acceptable.
    Init(Box<msgs::Init>),
    /// Any later message but pings, pongs and most gossip.
    Message(Message),
    /// A frame did not decrypt, as when its nonce is not the next. `Broken` follows.
    Garbled,
    /// The other end broke BOLT 8 or BOLT 1, or sent an error for all channels. Nothing follows.
    Broken,
}

type Manager = PeerManager<
    Pipe,
    Rc<Tap>,
    Arc<dyn RoutingMessageHandler>,
    IgnoringMessageHandler,
    Rc<Tap>,
    Rc<Tap>,
    Arc<KeysManager>,
    IgnoringMessageHandler,
>;

/// Turns bytes into messages and messages into bytes. It has no socket.
pub(crate) struct Session {
    manager: Manager,
    tap: Rc<Tap>,
    pipe: Pipe,
    announcements: u32,
}

impl Session {
    /// The initiator's side if the responder's key is given, and otherwise the responder's.
    pub fn new(
        keys: Arc<KeysManager>,
        (network, features): (Network, InitFeatures),
        gossip: Option<Arc<dyn RoutingMessageHandler>>,
        responder: Option<PublicKey>,
    ) -> Self {
        let tap = Rc::new(Tap {
            network,
            features,
            node_features: RefCell::new(NodeFeatures::empty()),
            remote: Cell::new(None),
            heard: RefCell::default(),
            outbox: RefCell::default(),
        });
        let handlers = MessageHandler {
            chan_handler: tap.clone(),
            route_handler: gossip.unwrap_or_else(|| Arc::new(IgnoringMessageHandler {})),
            onion_message_handler: IgnoringMessageHandler {},
            custom_message_handler: tap.clone(),
            send_only_message_handler: IgnoringMessageHandler {},
        };
        let manager = Manager::new(handlers, unix_time(), &rand::random(), tap.clone(), keys);
        let pipe = Pipe::default();
        let first_act = match responder {
            Some(key) => manager.new_outbound_connection(key, pipe.clone(), None),
            None => manager.new_inbound_connection(pipe.clone(), None).map(|()| Vec::new()),
        };
        *pipe.0.output.borrow_mut() = first_act.expect("a new manager has no other connection");
        Self { manager, tap, pipe, announcements: 0 }
    }

    /// Takes bytes from the other end.
    pub fn receive(&mut self, bytes: &[u8]) -> Vec<Heard> {
        let read = self.manager.read_event(&mut self.pipe, bytes);
        // LDK handles only a few messages on reading, and keeps the rest for this call.
        self.manager.process_events();
        if read.is_err() || self.pipe.0.is_closed.take() {
            self.tap.heard.borrow_mut().push(Heard::Broken);
        }
        self.tap.heard.take()
    }

    /// Queues a message. The other end's `init` must have come.
    pub fn send(&mut self, message: Message) {
        self.tap.outbox.borrow_mut().push(message);
    }

    /// Announces the peer as LDK does: only if the other end has asked for gossip. Returns
    /// whether that went out at once.
    pub fn announce(
        &mut self,
        features: NodeFeatures,
        alias: [u8; 32],
        address: Option<SocketAddr>,
    ) -> bool {
        self.announcements += 1;
        if self.announcements > EAGER_ANNOUNCEMENTS && !self.announcements.is_power_of_two() {
            return false;
        }
        self.manager.process_events();
        let before = self.pipe.0.output.borrow().len();
        self.tap.node_features.replace(features);
        let addresses = address.into_iter().map(Into::into).collect();
        self.manager.broadcast_node_announcement([0; 3], alias, addresses);
        self.manager.process_events();
        self.pipe.0.output.borrow().len() > before
    }

    /// Takes the bytes for the other end.
    pub fn take_output(&mut self) -> Vec<u8> {
        self.manager.process_events();
        self.pipe.0.output.take()
    }
}

/// The "socket" that LDK writes to.
#[derive(Clone, Default)]
struct Pipe(Rc<PipeState>);

#[derive(Default)]
struct PipeState {
    output: RefCell<Vec<u8>>,
    is_closed: Cell<bool>,
}

impl PartialEq for Pipe {
    fn eq(&self, other: &Self) -> bool {
        Rc::ptr_eq(&self.0, &other.0)
    }
}

impl Eq for Pipe {}

impl Hash for Pipe {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        Rc::as_ptr(&self.0).hash(hasher);
    }
}

impl SocketDescriptor for Pipe {
    fn send_data(&mut self, bytes: &[u8], _continue_reading: bool) -> usize {
        self.0.output.borrow_mut().extend_from_slice(bytes);
        bytes.len()
    }

    fn disconnect_socket(&mut self) {
        self.0.is_closed.set(true);
    }
}

/// Stands where the channel manager would, and queues messages in both directions.
struct Tap {
    network: Network,
    features: InitFeatures,
    node_features: RefCell<NodeFeatures>,
    remote: Cell<Option<PublicKey>>,
    heard: RefCell<Vec<Heard>>,
    outbox: RefCell<Vec<Message>>,
}

impl Tap {
    fn hear(&self, message: impl Into<Message>) {
        self.heard.borrow_mut().push(Heard::Message(message.into()));
    }
}

impl BaseMessageHandler for Tap {
    fn get_and_clear_pending_msg_events(&self) -> Vec<msgs::MessageSendEvent> {
        Vec::new()
    }

    fn peer_disconnected(&self, _: PublicKey) {}

    fn provided_node_features(&self) -> NodeFeatures {
        self.node_features.borrow().clone()
    }

    /// LDK first asks for these when the handshake ends.
    fn provided_init_features(&self, remote: PublicKey) -> InitFeatures {
        if self.remote.replace(Some(remote)).is_none() {
            self.heard.borrow_mut().push(Heard::Authenticated(remote));
        }
        self.features.clone()
    }

    fn peer_connected(&self, _: PublicKey, init: &msgs::Init, _: bool) -> Result<(), ()> {
        self.heard.borrow_mut().push(Heard::Init(Box::new(init.clone())));
        Ok(())
    }
}

macro_rules! hear {
    ($($handler:ident($type:ident)),*) => {
        $(fn $handler(&self, _: PublicKey, message: &msgs::$type) {
            self.hear(message.clone());
        })*
    };
}

macro_rules! hear_raw {
    ($($handler:ident($type:ty)),*) => {
        $(fn $handler(&self, _: PublicKey, message: $type) {
            self.hear(Message::Raw(message.type_id(), message.encode()));
        })*
    };
}

impl ChannelMessageHandler for Tap {
    hear! {
        handle_open_channel(OpenChannel), handle_accept_channel(AcceptChannel),
        handle_funding_created(FundingCreated), handle_funding_signed(FundingSigned),
        handle_channel_ready(ChannelReady), handle_shutdown(Shutdown),
        handle_closing_signed(ClosingSigned), handle_update_add_htlc(UpdateAddHTLC),
        handle_update_fail_htlc(UpdateFailHTLC), handle_update_fee(UpdateFee),
        handle_update_fail_malformed_htlc(UpdateFailMalformedHTLC),
        handle_commitment_signed(CommitmentSigned), handle_revoke_and_ack(RevokeAndACK),
        handle_announcement_signatures(AnnouncementSignatures), handle_error(ErrorMessage),
        handle_channel_reestablish(ChannelReestablish), handle_channel_update(ChannelUpdate)
    }

    hear_raw! {
        handle_open_channel_v2(&msgs::OpenChannelV2), handle_stfu(&msgs::Stfu),
        handle_accept_channel_v2(&msgs::AcceptChannelV2), handle_peer_storage(msgs::PeerStorage),
        handle_peer_storage_retrieval(msgs::PeerStorageRetrieval),
        handle_splice_init(&msgs::SpliceInit), handle_splice_ack(&msgs::SpliceAck),
        handle_splice_locked(&msgs::SpliceLocked), handle_tx_add_input(&msgs::TxAddInput),
        handle_tx_add_output(&msgs::TxAddOutput), handle_tx_remove_input(&msgs::TxRemoveInput),
        handle_tx_remove_output(&msgs::TxRemoveOutput), handle_tx_complete(&msgs::TxComplete),
        handle_tx_signatures(&msgs::TxSignatures), handle_tx_init_rbf(&msgs::TxInitRbf),
        handle_tx_ack_rbf(&msgs::TxAckRbf), handle_tx_abort(&msgs::TxAbort)
    }

    fn handle_update_fulfill_htlc(&self, _: PublicKey, message: msgs::UpdateFulfillHTLC) {
        self.hear(message);
    }

    fn handle_commitment_signed_batch(
        &self,
        _: PublicKey,
        _: ChannelId,
        _: Vec<msgs::CommitmentSigned>,
    ) {
        self.hear(Message::Raw(START_BATCH, Vec::new()));
    }

    fn get_chain_hashes(&self) -> Option<Vec<ChainHash>> {
        Some(vec![self.network.chain_hash()])
    }

    fn message_received(&self) {}
}

impl CustomMessageReader for Tap {
    type CustomMessage = Message;

    fn read<R: LengthLimitedRead>(
        &self,
        _: u16,
        _: &mut R,
    ) -> Result<Option<Message>, msgs::DecodeError> {
        Ok(None)
    }
}

/// All output goes as custom messages, which LDK sends whatever their type.
impl CustomMessageHandler for Tap {
    fn get_and_clear_pending_msg(&self) -> Vec<(PublicKey, Message)> {
        let Some(remote) = self.remote.get() else { return Vec::new() };
        self.outbox.take().into_iter().map(|message| (remote, message)).collect()
    }

    fn handle_custom_message(&self, _: Message, _: PublicKey) -> Result<(), msgs::LightningError> {
        Ok(())
    }

    fn peer_disconnected(&self, _: PublicKey) {}

    fn peer_connected(&self, _: PublicKey, _: &msgs::Init, _: bool) -> Result<(), ()> {
        Ok(())
    }

    fn provided_node_features(&self) -> NodeFeatures {
        NodeFeatures::empty()
    }

    fn provided_init_features(&self, _: PublicKey) -> InitFeatures {
        InitFeatures::empty()
    }
}

/// LDK hands a warning to no handler, and only logs it.
impl Logger for Tap {
    fn log(&self, record: Record) {
        if record.level == Level::Debug
            && self.remote.get().is_some()
            && text_after("Error handling message", record.args)
                .is_some_and(|it| it.ends_with("Bad MAC"))
        {
            self.heard.borrow_mut().push(Heard::Garbled);
        }
        if record.level == Level::Debug
            && let Some(rest) = text_after("Got warning message from ", record.args)
            && let Some((_, text)) = rest.split_once(": ")
        {
            self.hear(msgs::WarningMessage {
                channel_id: ChannelId::new_zero(),
                data: text.into(),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use lightning::sign::{NodeSigner, Recipient};

    use super::*;

    const UPDATE: msgs::UpdateFee =
        msgs::UpdateFee { channel_id: ChannelId([1; 32]), feerate_per_kw: 253 };

    fn connected() -> (Session, Session) {
        let [ours, theirs] = [1, 2].map(|seed| Arc::new(KeysManager::new(&[seed; 32], 1, 1, true)));
        let responder = theirs.get_node_id(Recipient::Node).ok();
        let mut sender =
            Session::new(ours, (Network::Regtest, InitFeatures::empty()), None, responder);
        let mut receiver =
            Session::new(theirs, (Network::Regtest, InitFeatures::empty()), None, None);
        for _ in 0..3 {
            receiver.receive(&sender.take_output());
            sender.receive(&receiver.take_output());
        }
        (sender, receiver)
    }

    #[test]
    fn a_busy_peer_that_keeps_announcing_itself_still_hears() {
        let (mut hub, mut node) = connected();
        (0..100).for_each(|_| hub.send(UPDATE.into()));
        (0..10_000).for_each(|_| _ = hub.announce(NodeFeatures::empty(), [0; 32], None));
        (0..100).for_each(|_| node.send(UPDATE.into()));
        assert_eq!(hub.receive(&node.take_output()).len(), 100);
    }

    #[test]
    fn every_message_of_a_large_read_is_heard_at_once() {
        let (mut sender, mut receiver) = connected();
        (0..1_000).for_each(|_| sender.send(UPDATE.into()));
        assert_eq!(receiver.receive(&sender.take_output()).len(), 1_000);
    }
}
