//! As hot as a standby can be: live monitors, and the manager as bytes. LDK has no way to apply a
//! change to a manager, so it is read only at a takeover.

use std::collections::HashMap;
use std::net::SocketAddr;

use bitcoin::BlockHash;
use bitcoin::secp256k1::PublicKey;
use lightning::chain::channelmonitor::ChannelMonitorUpdate;
use lightning::util::ser::{Readable, ReadableArgs};
use picket_log::{BoxError, Replica};

use crate::delta;
use crate::keys::Keys;
use crate::ldk::{Host, Monitor};
use crate::record::{MonitorChange, Record};

/// The hub's state, built from the log.
pub struct Standby {
    pub(crate) keys: &'static Keys,
    /// Empty before the first turn.
    pub(crate) manager: Vec<u8>,
    spare: Vec<u8>,
    pub(crate) monitors: HashMap<[u8; 32], Monitor>,
    pub(crate) addresses: HashMap<PublicKey, Vec<SocketAddr>>,
}

impl Standby {
    /// How many peers' announcements it holds.
    pub fn announced_peers(&self) -> usize {
        self.addresses.len()
    }

    /// A hub with no channels, and the node id that Picket has for this seed.
    pub fn new(seed: &[u8; 32]) -> Self {
        Self::empty(Box::leak(Box::new(Keys::new(seed))))
    }

    fn empty(keys: &'static Keys) -> Self {
        let (monitors, addresses) = Default::default();
        Self { keys, manager: Vec::new(), spare: Vec::new(), monitors, addresses }
    }
}

impl Replica for Standby {
    fn reset(&mut self) {
        *self = Self::empty(self.keys);
    }

    fn apply(&mut self, record: &[u8]) -> Result<(), BoxError> {
        let record: Record = postcard::from_bytes(record)?;
        delta::rebuild(&self.manager, &record.manager, &mut self.spare)
            .ok_or("a record continues a manager that the log does not hold")?;
        std::mem::swap(&mut self.manager, &mut self.spare);
        self.addresses.extend(record.addresses);

        for (channel, change) in record.monitors {
            match (change, self.monitors.get(&channel)) {
                (MonitorChange::Image(image), None) => {
                    let read = <(BlockHash, Monitor)>::read(
                        &mut &image[..],
                        (&self.keys.stock, self.keys),
                    );
                    self.monitors.insert(channel, read.map_err(|error| error.to_string())?.1);
                }
                (MonitorChange::Update(update), Some(monitor)) => {
                    let update = ChannelMonitorUpdate::read(&mut &update[..])
                        .map_err(|error| error.to_string())?;
                    // LDK applies an update even when it refuses it, as it does after a close.
                    let _ = monitor.update_monitor(&update, &&Host, &&Host, &&Host);
                }
                // A checkpoint's image of a live monitor, or an update ahead of its image.
                _ => {}
            }
        }
        Ok(())
    }
}
