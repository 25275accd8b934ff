//! How a testbed is set up.

use std::path::PathBuf;
use std::time::Duration;

use crate::{CorePlan, Fault, Layout, PeerPath};

/// Hosts that the testbed starts itself.
#[derive(Clone, Debug)]
pub struct Options {
    /// Where configurations, data and logs go. The caller removes it.
    pub folder: PathBuf,
    /// The chain's JSON-RPC URL, with credentials.
    pub chain_url: String,
    /// Whether that chain passes for mainnet. The seed is then sealed, and a command unseals it.
    pub mainnet: bool,
    /// The `picket` executable. By default, the one beside the running executable.
    pub picket: Option<PathBuf>,
    /// A program to run as `PROGRAM node --config FILE` in place of `picket node`. It is one
    /// process with records of its own, so messages are not matched against its log.
    pub other_node: Option<PathBuf>,
    /// Extra environment variables for everything on the hosts.
    pub environment: Vec<(String, String)>,
    /// Where the instances and the members may run.
    pub cores: CorePlan,
    /// How far everything on the hosts gives way to the lab, from 0 to 19.
    pub niceness: i32,
    /// The hosts' network and disks.
    pub layout: Layout,
    /// What becomes of the packets of each [`crate::peer_address`]. If it is empty, they just arrive.
    pub paths: Vec<PeerPath>,
    /// Whether the instances reach the store through a [`crate::Relay`].
    pub relays_store: bool,
    /// Whether the hosts keep their default limits on channels, in place of the lab's fixed terms.
    pub default_limits: bool,
    /// The faults to come. Disks can lose, delay and roll back writes only if one needs that.
    pub faults: Vec<Fault>,
    /// The history that the hosts start with.
    pub heritage: Option<crate::Heritage>,
    /// Decides among equal candidates for a fault's target.
    pub seed: u64,
}

impl Options {
    /// The shipped `picket`, with no floating address and no disk faults.
    pub fn new(folder: impl Into<PathBuf>, chain_url: impl Into<String>) -> Self {
        Self {
            folder: folder.into(),
            chain_url: chain_url.into(),
            mainnet: false,
            picket: None,
            other_node: None,
            environment: Vec::new(),
            cores: CorePlan::default(),
            niceness: 0,
            layout: Layout::default(),
            paths: Vec::new(),
            relays_store: false,
            default_limits: false,
            faults: Vec::new(),
            heritage: None,
            seed: 0,
        }
    }
}

/// Hosts on other machines, started and struck by other means.
#[derive(Clone, Debug)]
pub struct Attach {
    /// The folder that `picket init` wrote.
    pub cluster: PathBuf,
    /// The longest that a packet takes from a host to the lab.
    pub wire_delay: Duration,
    /// A file of `[[faults]]` with `at_s` in Unix time, which may grow during the run. Without
    /// one, a fault is inferred from each takeover.
    pub fault_log: Option<PathBuf>,
}
