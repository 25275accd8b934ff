//! The hub's LDK types, and the services that they ask of their host.

use std::sync::Arc;

use bitcoin::Transaction;
use lightning::chain::chaininterface::{
    BroadcasterInterface, ConfirmationTarget, FEERATE_FLOOR_SATS_PER_KW, FeeEstimator,
};
use lightning::chain::chainmonitor::{ChainMonitor, Persist};
use lightning::chain::channelmonitor::{ChannelMonitor, ChannelMonitorUpdate};
use lightning::chain::{ChannelMonitorUpdateStatus, Filter};
use lightning::ln::channelmanager::ChannelManager;
use lightning::onion_message::messenger::NullMessageRouter;
use lightning::sign::{InMemorySigner, KeysManager};
use lightning::util::logger::{Level, Logger, Record};
use lightning::util::persist::MonitorName;
use lightning::util::ser::Writeable;
use parking_lot::Mutex;
use picket_peers::NoRouter;

use crate::keys::Keys;
use crate::record::MonitorChange;

pub(crate) type Monitor = ChannelMonitor<InMemorySigner>;
pub(crate) type Monitors = ChainMonitor<
    InMemorySigner,
    Arc<dyn Filter + Send + Sync>,
    &'static Host,
    &'static Host,
    &'static Host,
    Arc<Unsaved>,
    &'static KeysManager,
>;
pub(crate) type Manager = ChannelManager<
    Arc<Monitors>,
    &'static Host,
    &'static KeysManager,
    &'static Keys,
    &'static Keys,
    &'static Host,
    &'static NoRouter,
    &'static NullMessageRouter,
    &'static Host,
>;

pub(crate) struct Host;

impl Logger for Host {
    fn log(&self, record: Record) {
        if record.level == Level::Error {
            tracing::debug!("{}", record.args);
        }
    }
}

impl FeeEstimator for Host {
    fn get_est_sat_per_1000_weight(&self, _: ConfirmationTarget) -> u32 {
        FEERATE_FLOOR_SATS_PER_KW
    }
}

impl BroadcasterInterface for Host {
    fn broadcast_transactions(&self, _: &[&Transaction]) {}
}

/// The monitors' changes in this turn. LDK is told that they are saved, because nothing that
/// follows from them leaves until they are.
#[derive(Default)]
pub(crate) struct Unsaved(pub Mutex<Vec<([u8; 32], MonitorChange)>>);

impl Unsaved {
    pub fn add_image(&self, monitor: &Monitor) -> usize {
        let image = monitor.encode();
        let length = image.len();
        self.0.lock().push((monitor.channel_id().0, MonitorChange::Image(image.into())));
        length
    }
}

impl Persist<InMemorySigner> for Unsaved {
    fn persist_new_channel(&self, _: MonitorName, monitor: &Monitor) -> ChannelMonitorUpdateStatus {
        self.add_image(monitor);
        ChannelMonitorUpdateStatus::Completed
    }

    fn update_persisted_channel(
        &self,
        _: MonitorName,
        update: Option<&ChannelMonitorUpdate>,
        monitor: &Monitor,
    ) -> ChannelMonitorUpdateStatus {
        if let Some(update) = update {
            let change = MonitorChange::Update(update.encode().into());
            self.0.lock().push((monitor.channel_id().0, change));
        }
        ChannelMonitorUpdateStatus::Completed
    }

    fn archive_persisted_channel(&self, _: MonitorName) {}
}
