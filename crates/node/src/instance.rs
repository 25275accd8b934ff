//! What the threads of an instance share.

use std::sync::{Arc, OnceLock};
use std::thread;

use picket_config::Config;
use tokio::runtime::Runtime;

use crate::active::Active;
use crate::feed::Feed;
use crate::health::Health;
use crate::history::Historian;
use crate::hosts::Hosts;
use crate::outages::Unlogged;
use crate::shared;

/// What an instance has in any role.
pub struct Instance {
    pub config: Config,
    pub member: picket_log::Handle,
    pub hosts: Hosts,
    pub entry: crate::entry::Entry,
    pub api: picket_api::Api,
    pub history: Arc<Historian>,
    pub channel_list: picket_recovery::ListKeeper,
    pub feed: Arc<Feed>,
    pub health: Arc<Health>,
    pub outages: Unlogged,
    pub shared: Arc<shared::SettingsKeeper>,
    pub moving: Arc<crate::moving::MoveKeeper>,
    /// Set when this process has won its epoch.
    pub active: OnceLock<Active>,
    /// For requests between hosts and from operators. No payment waits on it.
    pub runtime: Runtime,
}

impl Instance {
    /// Runs `job` on a thread of its own for the rest of the process's life.
    pub fn spawn(self: &Arc<Self>, name: &str, job: impl FnOnce(&Arc<Self>) + Send + 'static) {
        let instance = self.clone();
        let thread = thread::Builder::new().name(name.into());
        let run = move || {
            instance.health.threads.add_this_one();
            job(&instance);
        };
        thread.spawn(run).expect("the system can start a thread");
    }
}
