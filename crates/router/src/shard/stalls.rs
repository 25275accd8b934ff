//! Hangs up on a peer that answers pings while a channel with it is stuck.
//!
//! A new connection restarts the peer's side of the channel. Without one, a stuck peer keeps its
//! HTLCs until they expire, and the channel is force-closed.

use std::collections::BTreeMap;
use std::time::Duration;

use picket_channel::{ChannelKey, CommitmentNumber};

use super::Shard;

const CHECK_EVERY: Duration = Duration::from_secs(10);
/// A signature has stalled if it is unanswered at so many checks in a row.
const UNANSWERED_CHECKS: u32 = 12;
/// A channel that is not reestablished gets a new connection at this check, and then at twice as
/// many each time, because the peer's other channels may be working.
const FIRST_DEAD_CHECK: u32 = 4;
const LONGEST_DEAD_CHECKS: u32 = 512;

#[derive(Default)]
pub(super) struct Stalls {
    checked: Duration,
    /// The signatures that connected peers have not answered, and at how many checks.
    unanswered: BTreeMap<(ChannelKey, CommitmentNumber), u32>,
    /// At how many checks each channel has been down with its peer connected, since it was last up.
    dead: BTreeMap<ChannelKey, u32>,
}

impl Shard {
    pub(super) fn hang_up_on_stalls(&mut self) {
        if self.now.online < self.peers.stalls.checked + CHECK_EVERY {
            return;
        }
        let now = Stalls { checked: self.now.online, ..Stalls::default() };
        let (before, mut stalled) = (std::mem::replace(&mut self.peers.stalls, now), Vec::new());
        for channel in self.state.links().map(|link| &link.channel) {
            let (key, mut reason) = (channel.key(), None);
            if channel.is_live() && channel.awaits_revocation() {
                let signature = (key, channel.remote_number());
                let checks = before.unanswered.get(&signature).map_or(1, |checks| checks + 1);
                if checks < UNANSWERED_CHECKS {
                    self.peers.stalls.unanswered.insert(signature, checks);
                } else {
                    reason = Some("`commitment_signed` has had no answer for two minutes");
                }
            // LND reestablishes a channel only once it has confirmed.
            } else if channel.is_ready()
                && !(channel.is_reestablished() || channel.is_closed() || channel.is_stopped())
            {
                let is_connected = self.session(channel.peer()).is_some();
                let checks = before.dead.get(&key).unwrap_or(&0) + u32::from(is_connected);
                self.peers.stalls.dead.insert(key, checks);
                let period =
                    checks.next_power_of_two().clamp(FIRST_DEAD_CHECK, LONGEST_DEAD_CHECKS);
                if is_connected && checks.is_multiple_of(period) {
                    reason = Some("the channel is not reestablished on this connection");
                }
            }
            stalled.extend(reason.map(|reason| (channel.peer(), channel.id(), reason)));
        }
        for (peer, channel, reason) in stalled {
            if self.session(peer).is_some() {
                self.disconnect(peer, channel, reason);
            }
        }
    }
}
