//! The cluster under test.
#![allow(unused_variables)]

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::Result;
use bitcoin::secp256k1::PublicKey;

use crate::*;

/// A running cluster and the lab's view of it. `Sync`. Dropping it leaves nothing running.
pub struct Testbed;

impl Testbed {
    /// Sets up three hosts and returns once an instance is active. The chain must be listening.
    pub fn start(options: Options) -> Result<Self> {
        assert!(crate::sandbox::is_inside());
        todo!()
    }
    /// Watches hosts on other machines, and returns once an instance is active.
    pub fn attach(attach: Attach) -> Result<Self> {
        todo!()
    }
    /// The node's public key.
    pub fn node_id(&self) -> PublicKey {
        todo!()
    }
    /// The addresses that peers dial: the floating one, or else every host's.
    pub fn node_addresses(&self) -> Vec<SocketAddr> {
        todo!()
    }
    /// A host's `picket.toml`.
    pub fn config_path(&self, host: Host) -> PathBuf {
        todo!()
    }
    /// `picket ARGUMENTS --config FILE` for a host, to run from the lab.
    pub fn command(&self, host: Host, arguments: &[&str]) -> Command {
        todo!()
    }
    /// Says when the load starts, so that disks are remembered as `old_disk` faults need them.
    pub fn begin_load(&self, start: Instant) {
        todo!()
    }
    /// Resolves the faults' targets together and strikes now. Each is undone after its `for_s`.
    pub fn inject(&self, faults: &[Fault]) -> Vec<Struck> {
        todo!()
    }
    /// Undoes a fault early.
    pub fn undo(&self, id: usize) {
        todo!()
    }
    /// Undoes every fault that is still in force.
    pub fn end_faults(&self) {
        todo!()
    }
    /// Every fault so far, as it stands now.
    pub fn faults(&self) -> Vec<Struck> {
        todo!()
    }
    /// When the faults left no majority and instance available, in order.
    pub fn outages(&self) -> Vec<Outage> {
        todo!()
    }
    /// Every epoch seen, in order.
    pub fn epochs(&self) -> Vec<EpochSeen> {
        todo!()
    }
    /// The host of the latest epoch's holder.
    pub fn active(&self) -> Host {
        todo!()
    }
    /// Waits for an epoch later than `epoch`.
    pub fn wait_for_epoch_after(&self, epoch: u64, patience: Duration) -> Result<EpochSeen> {
        todo!()
    }
    /// What the cluster has used so far.
    pub fn usage(&self) -> Usage {
        todo!()
    }
    /// Hands a message to the audit. It is cheap; call it as messages are delivered.
    pub fn witness(&self, message: SentMessage) {
        todo!()
    }
    /// Judges everything that has left the hosts so far.
    pub fn audit(&self) -> Audit {
        todo!()
    }
    /// The node's channels as committed now.
    pub fn committed_channels(&self) -> Result<Vec<CommittedChannel>> {
        todo!()
    }
    /// What the report should mention, such as a service that exited by itself.
    pub fn notes(&self) -> Vec<String> {
        todo!()
    }
}
