//! What the API shows of an instance in any role.

use std::sync::Arc;

use picket_api::shared::{Choices, Outage};
use picket_log::{Handle, Status, Takeover};

use crate::fencing::Fencing;
use crate::health::Health;
use crate::history::Historian;
use crate::shared::SettingsKeeper;

pub struct Member {
    pub log: Handle,
    pub health: Arc<Health>,
    pub shared: Arc<SettingsKeeper>,
    pub history: Arc<Historian>,
    pub channel_list: picket_recovery::ListKeeper,
    pub fencing: Fencing,
    pub entry: crate::entry::Entry,
}

impl picket_api::Member for Member {
    fn status(&self) -> Status {
        self.log.status()
    }

    fn reads_level(&self) -> picket_format::Level {
        crate::parent_level::common()
    }

    fn takeovers(&self) -> Vec<Takeover> {
        self.log.takeovers()
    }

    fn outages(&self) -> Vec<Outage> {
        self.shared.outages()
    }

    fn choices(&self) -> Arc<Choices> {
        self.shared.choices()
    }

    fn credentials(&self) -> Arc<Choices> {
        self.shared.credentials(self.log.status().role == picket_log::Role::Loading)
    }

    fn is_clock_seconded(&self) -> bool {
        picket_history::clock::is_seconded()
    }

    fn health(&self) -> picket_api::Health {
        let unsaved = self.channel_list.fault().into_iter().chain(self.log.mark_fault());
        let stalled = self.log.stalled_for().map(|age| {
            format!("the thread that follows the log has been stuck for {} s", age.as_secs())
        });
        picket_api::Health {
            trouble: stalled.or_else(|| self.health.trouble()),
            warnings: unsaved.chain(self.shared.warnings()).collect(),
            unfenced: self.fencing.alert(),
            entry: self.entry.show(self.log.status().role == picket_log::Role::Active),
            source_faults: self.health.source_faults.lock().clone(),
            disk: self.health.disks.own_remark(),
            disk_full_in: *self.health.disk_full_in.lock(),
            undeposited: self.health.undeposited.lock().clone(),
            history: self.history.holding(),
            lost_log_lines: crate::logging::lost_lines(),
            source_height: *self.health.source_height.lock(),
            unwatched: *self.health.unwatched.lock(),
            recollection: *self.health.recollection.lock(),
        }
    }
}
