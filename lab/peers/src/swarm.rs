//! The caller's handle on the peers.
#![allow(unused_variables)]

use std::net::SocketAddr;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use bitcoin::secp256k1::PublicKey;

use crate::*;

/// The running peers. Every method may be called from any thread. Dropping it stops them.
pub struct Swarm {}

impl Swarm {
    /// Starts the peers, which all dial the node.
    pub fn start(
        options: Options,
        peers: Vec<PeerSpec>,
        chain: picket_simchain::Client,
    ) -> Result<(Self, Receiver<Observation>), Error> {
        todo!()
    }
    /// Opens channels, and waits until all can carry payments. Blocks must be coming.
    pub fn open_channels(
        &self,
        channels: &[ChannelSpec],
        timeout: Duration,
    ) -> Result<Vec<ChannelInfo>, Error> {
        todo!()
    }
    /// A channel's names and terms, once it has been ready.
    pub fn channel(&self, channel: ChannelIndex) -> Option<ChannelInfo> {
        todo!()
    }
    /// A peer's node id and, if it is dialable, its address.
    pub fn identity(&self, peer: PeerIndex) -> (PublicKey, Option<SocketAddr>) {
        todo!()
    }
    /// Starts a payment and returns at once.
    pub fn pay(&self, payment: Payment) {
        todo!()
    }
    /// Ends one payment's hold now, or cancels it if it has not begun.
    pub fn release(&self, payment: PaymentId) {
        todo!()
    }
    /// Ends all holds, running or still to come, at moments spread over the next `spread`.
    pub fn release_holds(&self, spread: Duration) {
        todo!()
    }
    /// Takes a peer offline or brings it back. A cheater stays away.
    pub fn set_presence(&self, peer: PeerIndex, presence: Presence) {
        todo!()
    }
    /// Limits how fast a peer reads from the node, or lifts the limit.
    pub fn set_read_limit(&self, peer: PeerIndex, bytes_per_s: Option<u64>) {
        todo!()
    }
    /// Broadcasts a revoked commitment.
    pub fn cheat(&self, cheat: Cheat) -> Result<CheatReport, Error> {
        todo!()
    }
    /// Has the peer broadcast its latest commitment.
    pub fn force_close(&self, channel: ChannelIndex) -> Result<(), Error> {
        todo!()
    }
    /// Has the peer start a cooperative close.
    pub fn close(&self, channel: ChannelIndex) -> Result<(), Error> {
        todo!()
    }
    /// Every channel as its peer sees it now, in the order of its index.
    pub fn channels(&self) -> Vec<ChannelReport> {
        todo!()
    }
    /// Judges everything that the peers and the chain have seen of the node.
    pub fn audit(&self) -> Result<Audit, Error> {
        todo!()
    }
    /// CPU time that the peers' threads have used.
    pub fn cpu_time(&self) -> Duration {
        todo!()
    }
}
