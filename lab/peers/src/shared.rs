//! What all threads of a swarm know.

use std::net::SocketAddr;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Sender;
use std::time::Instant;

use bitcoin::Transaction;
use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::PublicKey;
use dashmap::DashMap;
use lightning::ln::inbound_payment::ExpandedKey;
use lightning::types::payment::{PaymentHash, PaymentPreimage};
use parking_lot::{Mutex, RwLock};

use crate::{ChannelIndex, ChannelInfo, Observation, Options, Payment, PaymentId, PeerIndex};

/// With more than this share of the open files in sockets, a connection that its peer has left is
/// closed instead of listened to.
pub(crate) const CROWDED: f64 = 0.825;
/// Above this share, dials wait.
pub(crate) const FULL: f64 = 0.925;
/// Above this share, callers wait in the backlog. The hosts' simulated disks need some files too.
pub(crate) const NO_ROOM: f64 = 0.95;

/// How many peers a process that may have `open_files` can keep connected through a takeover.
pub fn most_connected(open_files: u64) -> usize {
    (open_files as f64 * CROWDED) as usize
}

pub(crate) struct Identity {
    pub node_id: PublicKey,
    pub node_secret: bitcoin::secp256k1::SecretKey,
    pub address: Option<SocketAddr>,
    /// Lets a payer make the secret that the receiver's invoice would carry.
    pub invoice_key: ExpandedKey,
}

pub(crate) struct ChannelEntry {
    pub peer: PeerIndex,
    pub info: Option<ChannelInfo>,
    /// Why the latest attempt to open it failed.
    pub refusal: Option<String>,
}

pub(crate) struct Shared {
    pub options: Options,
    pub identities: Vec<OnceLock<Identity>>,
    pub channels: RwLock<Vec<ChannelEntry>>,
    /// Every payment ever made. One table would stop all peers whenever it grows.
    pub payments: DashMap<PaymentHash, Payment>,
    /// The blinded ones that their receivers have failed, which a payer cannot tell.
    pub declined: dashmap::DashSet<PaymentHash>,
    /// No hold lasts beyond this.
    pub holds_end: Mutex<Option<Instant>>,
    pub open_sockets: AtomicUsize,
    pub observations: Sender<Observation>,
    pub broadcasts: Sender<Vec<Transaction>>,
}

impl Shared {
    pub fn has_more_sockets_than(&self, share: f64) -> bool {
        self.open_sockets.load(Relaxed) as f64 > self.options.open_files as f64 * share
    }

    pub fn identity(&self, peer: PeerIndex) -> &Identity {
        self.identities[peer.0].wait()
    }

    pub fn add_channel(&self, peer: PeerIndex) -> ChannelIndex {
        let mut channels = self.channels.write();
        channels.push(ChannelEntry { peer, info: None, refusal: None });
        ChannelIndex(channels.len() - 1)
    }

    pub fn peer_of(&self, channel: ChannelIndex) -> PeerIndex {
        self.channels.read()[channel.0].peer
    }

    pub fn channel(&self, channel: ChannelIndex) -> Option<ChannelInfo> {
        self.channels.read().get(channel.0)?.info.clone()
    }

    pub fn payment(&self, hash: &PaymentHash) -> Option<Payment> {
        self.payments.get(hash).as_deref().copied()
    }
}

impl PaymentId {
    pub(crate) fn preimage(self) -> PaymentPreimage {
        PaymentPreimage(sha256::Hash::hash(&self.0.to_be_bytes()).to_byte_array())
    }

    /// The payment's hash.
    pub fn hash(self) -> PaymentHash {
        self.preimage().into()
    }
}
