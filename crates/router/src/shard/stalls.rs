//! Hangs up on a peer that answers pings and leaves our signature unanswered.
//!
//! A new connection restarts the peer's side of the channel. Without one, a stuck peer keeps its
//! HTLCs until they expire, and the channel is force-closed.

use std::collections::BTreeSet;
use std::time::Duration;

use picket_channel::{Channel, ChannelKey, CommitmentNumber};

use super::Shard;

/// A signature has stalled if it is unanswered at two checks this far apart.
const CHECK_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Stalls {
    checked: Duration,
    /// The signatures that connected peers had not answered then.
    unanswered: BTreeSet<(ChannelKey, CommitmentNumber)>,
}

impl Shard {
    pub(super) fn hang_up_on_stalls(&mut self) {
        if self.now.online < self.stalls.checked + CHECK_EVERY {
            return;
        }
        let is_waiting = |channel: &&Channel| channel.is_live() && channel.awaits_revocation();
        let waiting = self.busy.iter().filter_map(|key| self.channel(*key)).filter(is_waiting);
        let (stalled, new): (BTreeSet<_>, _) = waiting
            .map(|channel| (channel.key(), channel.remote_number()))
            .partition(|signature| self.stalls.unanswered.contains(signature));
        self.stalls = Stalls { checked: self.now.online, unanswered: new };
        for (key, _) in stalled {
            if let Some(channel) = self.channel(key).filter(|channel| channel.is_live()) {
                let reason = "`commitment_signed` has had no answer for a minute";
                self.disconnect(channel.peer(), channel.id(), reason);
            }
        }
    }
}
