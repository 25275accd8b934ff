//! A stock LDK node that speaks in wire bytes.

use std::cell::RefCell;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};

use bitcoin::secp256k1::{self, PublicKey, Secp256k1};
use bitcoin::{Network, Transaction, Txid, block, constants};
use lightning::blinded_path::payment::{BlindedPaymentPath, ReceiveTlvs};
use lightning::chain::chaininterface::{BroadcasterInterface, ConfirmationTarget, FeeEstimator};
use lightning::chain::channelmonitor::{ChannelMonitor, ChannelMonitorUpdate};
use lightning::chain::{self, BestBlock, ChannelMonitorUpdateStatus, Confirm, chainmonitor};
use lightning::events::bump_transaction::BumpTransactionEvent;
use lightning::events::{Event, EventsProvider};
use lightning::ln::channel_state::ChannelDetails;
use lightning::ln::channelmanager::{ChainParameters, ChannelManager};
use lightning::ln::msgs::{
    BaseMessageHandler, ChannelMessageHandler, CommitmentSigned, ErrorAction, Init,
    MessageSendEvent, StartBatch,
};
use lightning::onion_message::messenger::NullMessageRouter;
use lightning::routing::router::{InFlightHtlcs, Route, RouteParameters, Router};
use lightning::sign::{InMemorySigner, KeysManager, NodeSigner};
use lightning::util::config::{MaxDustHTLCExposure, UserConfig};
use lightning::util::logger::{Level, Logger, Record};
use lightning::util::persist::MonitorName;
use picket_channel::{Height, encode, read};

pub const START: Height = Height(1_000);

/// Everything that LDK asks of its application.
#[derive(Default)]
pub struct Host {
    pub feerate: AtomicU32,
    pub least_close_feerate: AtomicU32,
    pub highest_feerate: AtomicU32,
    pub broadcasts: Mutex<Vec<Transaction>>,
    pub log: Mutex<Vec<String>>,
}

type Shared = Arc<Host>;
type Signer = Arc<KeysManager>;
type Monitor = chainmonitor::ChainMonitor<
    InMemorySigner,
    Arc<dyn chain::Filter + Send + Sync>,
    Shared,
    Shared,
    Shared,
    Shared,
    Signer,
>;
type Manager = ChannelManager<
    Arc<Monitor>,
    Shared,
    Signer,
    Signer,
    Signer,
    Shared,
    Shared,
    Arc<NullMessageRouter>,
    Shared,
>;

pub struct Peer {
    pub manager: Manager,
    pub monitor: Arc<Monitor>,
    pub host: Shared,
    pub hub: PublicKey,
    /// The size of the batch that is being received, and what has come of it.
    batch: RefCell<(usize, Vec<CommitmentSigned>)>,
}

impl Peer {
    pub fn new(seed: u8, hub: PublicKey, max_htlcs: u16) -> Peer {
        let host = Arc::new(Host {
            feerate: 500.into(),
            highest_feerate: 100_000.into(),
            ..Host::default()
        });
        let keys = Arc::new(KeysManager::new(&[seed; 32], 1, 1, true));
        let (h, k) = (|| host.clone(), || keys.clone());
        let monitor =
            Arc::new(Monitor::new(None, h(), h(), h(), h(), k(), keys.get_peer_storage_key()));
        let mut config =
            UserConfig { manually_accept_inbound_channels: true, ..Default::default() };
        config.reject_inbound_splices = false;
        config.channel_handshake_limits.max_funding_satoshis = 100_000_000;
        let handshake = &mut config.channel_handshake_config;
        handshake.negotiate_anchors_zero_fee_htlc_tx = true;
        handshake.max_inbound_htlc_value_in_flight_percent_of_channel = 100;
        handshake.our_max_accepted_htlcs = max_htlcs;
        config.channel_config.max_dust_htlc_exposure = MaxDustHTLCExposure::FixedLimitMsat(1 << 40);
        let best_block = BestBlock::new(header().block_hash(), START.0 - 10);
        let chain = ChainParameters { network: Network::Regtest, best_block };
        let messages = Arc::new(NullMessageRouter {});
        let manager = Manager::new(
            h(),
            monitor.clone(),
            h(),
            h(),
            messages,
            h(),
            k(),
            k(),
            k(),
            config,
            chain,
            1,
        );
        Peer { manager, monitor, host, hub, batch: RefCell::default() }
    }

    pub fn id(&self) -> PublicKey {
        self.manager.get_our_node_id()
    }

    pub fn channel(&self) -> Option<ChannelDetails> {
        self.manager.list_channels().pop()
    }

    pub fn connect(&self) {
        self.batch.take();
        let features = self.manager.init_features();
        let init = Init { features, networks: None, remote_network_address: None };
        self.manager.peer_connected(self.hub, &init, true).unwrap();
    }

    pub fn confirm(&self, funding: &Transaction, index: usize) {
        for listener in [&*self.monitor as &dyn Confirm, &self.manager] {
            listener.transactions_confirmed(&header(), &[(index, funding)], START.0 - 9);
            listener.best_block_updated(&header(), START.0);
        }
    }

    pub fn mine(&self, transactions: &[(usize, &Transaction)], height: Height) {
        for listener in [&*self.monitor as &dyn Confirm, &self.manager] {
            listener.transactions_confirmed(&header(), transactions, height.0);
            listener.best_block_updated(&header(), height.0);
        }
    }

    /// The commitment that LDK has last broadcast, or wants its wallet to pay for.
    pub fn commitment_to_bump(&self) -> Option<Txid> {
        let last = self.host.broadcasts.lock().unwrap().last().map(Transaction::compute_txid);
        let last = RefCell::new(last);
        self.monitor.process_pending_events(&|event| {
            if let Event::BumpTransaction(BumpTransactionEvent::ChannelClose {
                commitment_tx,
                ..
            }) = event
            {
                last.replace(Some(commitment_tx.compute_txid()));
            }
            Ok(())
        });
        last.into_inner()
    }

    fn receive_signature(&self, signed: CommitmentSigned) {
        let (size, mut parts) = self.batch.take();
        if size == 0 {
            return self.manager.handle_commitment_signed(self.hub, &signed);
        }
        parts.push(signed);
        if parts.len() < size {
            self.batch.replace((size, parts));
        } else {
            self.manager.handle_commitment_signed_batch(self.hub, parts[0].channel_id, parts);
        }
    }

    pub fn set_feerate(&self, feerate: u32) {
        self.host.feerate.store(feerate, Ordering::Relaxed);
    }

    pub fn events(&self) -> Vec<Event> {
        self.manager.process_pending_htlc_forwards();
        let events = RefCell::new(Vec::new());
        self.manager.process_pending_events(&|event| {
            events.borrow_mut().push(event);
            Ok(())
        });
        events.into_inner()
    }

    pub fn receive(&self, message: &[u8]) {
        let (manager, hub, body) = (&self.manager, self.hub, &message[2..]);
        match kind(message) {
            2 => manager.handle_stfu(hub, &read(body).unwrap()),
            17 => manager.handle_error(hub, &read(body).unwrap()),
            32 => manager.handle_open_channel(hub, &read(body).unwrap()),
            33 => manager.handle_accept_channel(hub, &read(body).unwrap()),
            34 => manager.handle_funding_created(hub, &read(body).unwrap()),
            35 => manager.handle_funding_signed(hub, &read(body).unwrap()),
            36 => manager.handle_channel_ready(hub, &read(body).unwrap()),
            38 => manager.handle_shutdown(hub, &read(body).unwrap()),
            39 => manager.handle_closing_signed(hub, &read(body).unwrap()),
            66 => manager.handle_tx_add_input(hub, &read(body).unwrap()),
            67 => manager.handle_tx_add_output(hub, &read(body).unwrap()),
            70 => manager.handle_tx_complete(hub, &read(body).unwrap()),
            71 => manager.handle_tx_signatures(hub, &read(body).unwrap()),
            74 => manager.handle_tx_abort(hub, &read(body).unwrap()),
            77 => manager.handle_splice_locked(hub, &read(body).unwrap()),
            80 => manager.handle_splice_init(hub, &read(body).unwrap()),
            81 => manager.handle_splice_ack(hub, &read(body).unwrap()),
            127 => self.batch.borrow_mut().0 = read::<StartBatch>(body).unwrap().batch_size.into(),
            ADD => manager.handle_update_add_htlc(hub, &read(body).unwrap()),
            FULFILL => manager.handle_update_fulfill_htlc(hub, read(body).unwrap()),
            FAIL => manager.handle_update_fail_htlc(hub, &read(body).unwrap()),
            SIGNED => self.receive_signature(read(body).unwrap()),
            REVOKE => manager.handle_revoke_and_ack(hub, &read(body).unwrap()),
            FEE => manager.handle_update_fee(hub, &read(body).unwrap()),
            MALFORMED => manager.handle_update_fail_malformed_htlc(hub, &read(body).unwrap()),
            REESTABLISH => manager.handle_channel_reestablish(hub, &read(body).unwrap()),
            other => panic!("the hub sent message type {other}"),
        }
    }

    /// What LDK has to send, in the order in which its `PeerManager` would.
    pub fn messages(&self) -> Vec<Vec<u8>> {
        use MessageSendEvent::*;
        let mut out = Vec::new();
        for event in self.manager.get_and_clear_pending_msg_events() {
            match event {
                SendOpenChannel { msg, .. } => out.push(encode(&msg)),
                SendAcceptChannel { msg, .. } => out.push(encode(&msg)),
                SendFundingCreated { msg, .. } => out.push(encode(&msg)),
                SendFundingSigned { msg, .. } => out.push(encode(&msg)),
                SendChannelReady { msg, .. } => out.push(encode(&msg)),
                SendRevokeAndACK { msg, .. } => out.push(encode(&msg)),
                SendChannelReestablish { msg, .. } => out.push(encode(&msg)),
                SendShutdown { msg, .. } => out.push(encode(&msg)),
                SendClosingSigned { msg, .. } => out.push(encode(&msg)),
                SendStfu { msg, .. } => out.push(encode(&msg)),
                SendSpliceInit { msg, .. } => out.push(encode(&msg)),
                SendSpliceAck { msg, .. } => out.push(encode(&msg)),
                SendSpliceLocked { msg, .. } => out.push(encode(&msg)),
                SendTxAddInput { msg, .. } => out.push(encode(&msg)),
                SendTxAddOutput { msg, .. } => out.push(encode(&msg)),
                SendTxComplete { msg, .. } => out.push(encode(&msg)),
                SendTxSignatures { msg, .. } => out.push(encode(&msg)),
                SendTxAbort { msg, .. } => out.push(encode(&msg)),
                UpdateHTLCs { updates, channel_id, .. } => {
                    out.extend(updates.update_fulfill_htlcs.iter().map(encode));
                    out.extend(updates.update_fail_htlcs.iter().map(encode));
                    out.extend(updates.update_fail_malformed_htlcs.iter().map(encode));
                    out.extend(updates.update_add_htlcs.iter().map(encode));
                    out.extend(updates.update_fee.iter().map(encode));
                    let (batch_size, message_type) =
                        (updates.commitment_signed.len() as u16, Some(SIGNED));
                    out.extend(
                        (batch_size > 1)
                            .then(|| encode(&StartBatch { channel_id, batch_size, message_type })),
                    );
                    out.extend(updates.commitment_signed.iter().map(encode));
                }
                HandleError { action, .. } => match action {
                    ErrorAction::SendErrorMessage { msg }
                    | ErrorAction::DisconnectPeer { msg: Some(msg) } => out.push(encode(&msg)),
                    ErrorAction::SendWarningMessage { msg, .. }
                    | ErrorAction::DisconnectPeerWithWarning { msg } => out.push(encode(&msg)),
                    _ => {}
                },
                _ => {}
            }
        }
        out
    }
}

pub const ADD: u16 = 128;
pub const FULFILL: u16 = 130;
pub const FAIL: u16 = 131;
pub const SIGNED: u16 = 132;
pub const REVOKE: u16 = 133;
pub const FEE: u16 = 134;
pub const MALFORMED: u16 = 135;
pub const REESTABLISH: u16 = 136;

pub fn kind(message: &[u8]) -> u16 {
    u16::from_be_bytes([message[0], message[1]])
}

fn header() -> block::Header {
    constants::genesis_block(Network::Regtest).header
}

impl Logger for Host {
    fn log(&self, record: Record) {
        if record.level >= Level::Info {
            self.log.lock().unwrap().push(record.args.to_string());
        }
    }
}

impl FeeEstimator for Host {
    fn get_est_sat_per_1000_weight(&self, target: ConfirmationTarget) -> u32 {
        match target {
            ConfirmationTarget::AnchorChannelFee => self.feerate.load(Ordering::Relaxed),
            ConfirmationTarget::ChannelCloseMinimum => {
                self.least_close_feerate.load(Ordering::Relaxed).max(253)
            }
            ConfirmationTarget::MaximumFeeEstimate => self.highest_feerate.load(Ordering::Relaxed),
            _ => 253,
        }
    }
}

impl BroadcasterInterface for Host {
    fn broadcast_transactions(&self, transactions: &[&Transaction]) {
        self.broadcasts.lock().unwrap().extend(transactions.iter().copied().cloned());
    }
}

impl chainmonitor::Persist<InMemorySigner> for Host {
    fn persist_new_channel(
        &self,
        _: MonitorName,
        _: &ChannelMonitor<InMemorySigner>,
    ) -> ChannelMonitorUpdateStatus {
        ChannelMonitorUpdateStatus::Completed
    }

    fn update_persisted_channel(
        &self,
        _: MonitorName,
        _: Option<&ChannelMonitorUpdate>,
        _: &ChannelMonitor<InMemorySigner>,
    ) -> ChannelMonitorUpdateStatus {
        ChannelMonitorUpdateStatus::Completed
    }

    fn archive_persisted_channel(&self, _: MonitorName) {}
}

impl Router for Host {
    fn find_route(
        &self,
        _: &PublicKey,
        _: &RouteParameters,
        _: Option<&[&ChannelDetails]>,
        _: InFlightHtlcs,
    ) -> Result<Route, &'static str> {
        Err("the tests give every route")
    }

    fn create_blinded_payment_paths<T: secp256k1::Signing + secp256k1::Verification>(
        &self,
        _: PublicKey,
        _: Vec<ChannelDetails>,
        _: ReceiveTlvs,
        _: Option<u64>,
        _: &Secp256k1<T>,
    ) -> Result<Vec<BlindedPaymentPath>, ()> {
        Err(())
    }
}
