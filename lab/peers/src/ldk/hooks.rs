//! The services that LDK asks of its host. They only take notes, which the peer collects.

use std::collections::HashMap;
use std::fmt::{self, Write};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use bitcoin::secp256k1::{self, PublicKey, Secp256k1};
use bitcoin::{OutPoint, Script, Transaction, Txid};
use lightning::blinded_path::payment::{BlindedPaymentPath, ReceiveTlvs};
use lightning::chain::chaininterface::{
    BroadcasterInterface, ConfirmationTarget, FEERATE_FLOOR_SATS_PER_KW, FeeEstimator,
};
use lightning::chain::chainmonitor::Persist;
use lightning::chain::channelmonitor::{ChannelMonitor, ChannelMonitorUpdate};
use lightning::chain::{ChannelMonitorUpdateStatus, Filter, WatchedOutput};
use lightning::ln::channel_state::ChannelDetails;
use lightning::routing::router::{InFlightHtlcs, Route, RouteParameters, Router};
use lightning::types::payment::PaymentHash;
use lightning::util::logger::{Level, Logger, Record};
use lightning::util::persist::MonitorName;
use parking_lot::Mutex;

use super::RecordingSigner;

/// Something on the chain that concerns one peer.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Watch {
    Transaction(Txid),
    Spend(OutPoint),
}

/// A failure that LDK decoded from an onion.
pub(crate) struct OnionFailure {
    pub from: PublicKey,
    pub code: u16,
}

#[derive(Default)]
pub(crate) struct Hooks {
    pub feerate_per_kw: AtomicU32,
    /// Each entry is one transaction, or parents and their child.
    pub broadcasts: Mutex<Vec<Vec<Transaction>>>,
    pub watches: Mutex<Vec<Watch>>,
    pub failures: Mutex<HashMap<PaymentHash, OnionFailure>>,
}

impl Hooks {
    pub fn new(feerate_per_kw: u32) -> Self {
        Self { feerate_per_kw: feerate_per_kw.into(), ..Self::default() }
    }
}

impl Logger for Hooks {
    fn log(&self, record: Record) {
        if record.level >= Level::Warn {
            tracing::debug!(channel = ?record.channel_id, "{}", record.args);
        }
        // Outside its own tests, LDK says who failed a payment and why only in this line.
        if record.level == Level::Info
            && let Some(hash) = record.payment_hash
            && let Some(failure) = text_after("Onion Error[from ", record.args)
            && let Some(failure) = parse_failure(&failure)
        {
            self.failures.lock().insert(hash, failure);
        }
    }
}

/// Parses `KEY: Name(0xCODE)...`.
fn parse_failure(text: &str) -> Option<OnionFailure> {
    let (from, rest) = text.split_once(':')?;
    let (code, _) = rest.split_once("(0x")?.1.split_once(')')?;
    Some(OnionFailure { from: from.parse().ok()?, code: u16::from_str_radix(code, 16).ok()? })
}

/// The rest of a log line that starts with `prefix`. Other lines are not formatted to the end.
pub(crate) fn text_after(prefix: &str, line: fmt::Arguments) -> Option<String> {
    struct Matcher<'a>(&'a str, String);
    impl Write for Matcher<'_> {
        fn write_str(&mut self, piece: &str) -> fmt::Result {
            self.1.push_str(piece.strip_prefix(std::mem::take(&mut self.0)).ok_or(fmt::Error)?);
            Ok(())
        }
    }
    let mut matcher = Matcher(prefix, String::new());
    matcher.write_fmt(line).ok().map(|()| matcher.1)
}

impl FeeEstimator for Hooks {
    fn get_est_sat_per_1000_weight(&self, target: ConfirmationTarget) -> u32 {
        match target {
            ConfirmationTarget::MinAllowedAnchorChannelRemoteFee
            | ConfirmationTarget::MinAllowedNonAnchorChannelRemoteFee
            | ConfirmationTarget::ChannelCloseMinimum => FEERATE_FLOOR_SATS_PER_KW,
            _ => self.feerate_per_kw.load(Relaxed),
        }
    }
}

impl BroadcasterInterface for Hooks {
    fn broadcast_transactions(&self, package: &[&Transaction]) {
        self.broadcasts.lock().push(package.iter().map(|&tx| tx.clone()).collect());
    }
}

impl Filter for Hooks {
    fn register_tx(&self, txid: &Txid, _: &Script) {
        self.watches.lock().push(Watch::Transaction(*txid));
    }

    fn register_output(&self, output: WatchedOutput) {
        self.watches.lock().push(Watch::Spend(output.outpoint.into_bitcoin_outpoint()));
    }
}

/// Peers never restart, so their memory is their store.
impl Persist<RecordingSigner> for Hooks {
    fn persist_new_channel(
        &self,
        _: MonitorName,
        _: &ChannelMonitor<RecordingSigner>,
    ) -> ChannelMonitorUpdateStatus {
        ChannelMonitorUpdateStatus::Completed
    }

    fn update_persisted_channel(
        &self,
        _: MonitorName,
        _: Option<&ChannelMonitorUpdate>,
        _: &ChannelMonitor<RecordingSigner>,
    ) -> ChannelMonitorUpdateStatus {
        ChannelMonitorUpdateStatus::Completed
    }

    fn archive_persisted_channel(&self, _: MonitorName) {}
}

/// The router of an LDK node that is given its routes, or pays nobody.
pub struct NoRouter;

impl Router for NoRouter {
    fn find_route(
        &self,
        _: &PublicKey,
        _: &RouteParameters,
        _: Option<&[&ChannelDetails]>,
        _: InFlightHtlcs,
    ) -> Result<Route, &'static str> {
        Err("payments are not retried")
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
