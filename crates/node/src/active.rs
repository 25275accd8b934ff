//! What the threads of the active instance share.

use std::sync::Arc;

use picket_graph::Network;
use picket_log::{Cause, Log, StopId};
use picket_transport::floating::Floating;

use crate::errands::Errands;
use crate::health::Disks;
use crate::journal::Journal;
use crate::workers::Workers;

/// What an instance has once it holds an epoch.
#[derive(Clone)]
pub struct Active {
    pub journal: Journal,
    pub workers: Workers,
    pub errands: Errands,
    pub chain: picket_chain::Handle,
    pub network: Arc<Network>,
    pub floating: Option<Floating>,
    pub disks: Arc<Disks>,
}

impl Active {
    /// Brings the peers' sessions to rest, and then gives up the lease. Returns at once.
    pub fn hand_over(&self, cause: Cause, to: Option<String>) {
        self.leave(move |log| log.hand_over(cause, to.as_deref()));
    }

    /// The same, for a planned stop.
    pub fn stop(&self, id: StopId) {
        self.leave(move |log| log.stop(id));
    }

    fn leave(&self, release: impl FnOnce(&Log) + Send + 'static) {
        let Self { floating, journal, .. } = self.clone();
        std::thread::spawn(move || {
            floating.iter().for_each(Floating::leave);
            release(&journal.log);
        });
    }
}
