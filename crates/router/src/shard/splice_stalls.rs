//! A splice that gets nowhere: its peer stalls, or its transaction does not confirm.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;

use picket_channel::{Channel, ChannelKey, Height, Side};

use super::Shard;

/// Many round trips, and little enough that no payment waits ten seconds.
const BLOCKED_S: u32 = 5;
/// At least a second, in which the peer finishes with our last message.
const PARKED_S: u32 = 2;
/// While another channel with the peer is being spliced, which Core Lightning may not get over on a new
/// connection. It is as long as a pause may hold up HTLCs.
const BESIDE_A_SPLICE_S: u32 = 60;
/// `gossip_queries_ex`, in the second byte of a peer's features.
const EXTENDED_QUERIES: u8 = 0b1100;
/// Core Lightning's operator may be signing by hand, and it waits this long itself.
const UNSIGNED_ALERT_S: u32 = 600;
const LATE_BLOCKS: u32 = 72;

/// A successor counts afresh.
pub(super) type Waits = BTreeMap<ChannelKey, Wait>;

#[derive(Clone, Copy, Default)]
pub(super) struct Wait {
    /// For how long the channel has needed a new connection, as far as we can tell.
    stuck_s: u32,
    /// For how long its newest candidate has [awaited the peer](picket_channel::Splice::awaits_peer).
    unsigned_s: u32,
    /// The block by which that candidate is late, and its number among them.
    late_at: Option<(Height, usize)>,
    is_alarming: bool,
}

impl Wait {
    /// A second later.
    fn age(self, channel: &Channel, tip: Height, is_stuck: bool) -> Self {
        let (newest, number) = (channel.candidates().last(), channel.candidates().len());
        let is_unsigned = newest.is_some_and(|it| it.awaits_peer()) && !channel.has_mined_splice();
        let unsigned_s = if is_unsigned { self.unsigned_s + 1 } else { 0 };
        let late_at = newest.map(|it| {
            // The peer chooses the lock time of its own.
            let is_ours = it.initiator == Side::Local;
            let made =
                if is_ours { Height(it.transaction.lock_time.to_consensus_u32()) } else { tip };
            let known = self.late_at.filter(|(_, of)| *of == number);
            known.unwrap_or((made.plus(it.depth + LATE_BLOCKS), number))
        });
        let is_alarming =
            unsigned_s >= UNSIGNED_ALERT_S || late_at.is_some_and(|(at, _)| tip >= at);
        Self {
            stuck_s: if is_stuck { self.stuck_s + 1 } else { 0 },
            unsigned_s,
            late_at,
            is_alarming,
        }
    }
}

impl Shard {
    /// Core Lightning 26.12 drops the HTLCs and outcomes that come up while it is quiet. It then files
    /// each later HTLC under the number of the next, and a reconnection that finds one pending costs the
    /// channel. All is well if we take none before a new connection.
    ///
    /// Only its features tell it from a wallet, which may not call again. Eclair has that one too.
    pub(super) fn pause_ended(&mut self, key: ChannelKey) {
        let features = self.channel(key).and_then(|it| self.peer_features(it.peer()));
        if features.and_then(|it| it.le_flags().get(1)).is_some_and(|it| it & EXTENDED_QUERIES != 0)
        {
            self.decide(key, |channel, _, _| channel.park());
        }
    }

    /// For how many seconds a splice has paused the channel. A new connection ends any pause but that
    /// of a transaction which we have signed.
    pub(super) fn paused_s(&self, channel: &Channel) -> u32 {
        let wait = channel.is_pausing().then(|| self.splicing.waits.get(&channel.key())).flatten();
        channel.paused_s().max(wait.map_or(0, |it| it.unsigned_s))
    }

    /// How many channels have a splice that their peer has long failed to sign, or that is late.
    pub fn stuck_splices(&self) -> usize {
        self.splicing.waits.values().filter(|it| it.is_alarming).count()
    }

    /// Counts a second, and ends the connection of each peer that a pause has held up for too long.
    pub(super) fn review_splices(&mut self) {
        let (before, mut due) = (mem::take(&mut self.splicing.waits), Vec::new());
        let mut negotiating = BTreeSet::new();
        let keeps_up = !self.scheduler.has_backlog() && !self.scheduler.store().is_congested;
        for channel in self.state.links().map(|link| &link.channel).filter(|it| !it.is_closed()) {
            let (key, is_parked) = (channel.key(), channel.is_parked_after_pause());
            let is_stuck = is_parked || channel.is_pause_blocked() && keeps_up;
            if is_stuck || channel.is_splicing() {
                let known = before.get(&key).copied().unwrap_or_default();
                let wait = known.age(channel, self.chain.height, is_stuck);
                if wait.is_alarming && !known.is_alarming {
                    let channel = channel.funding().outpoint;
                    tracing::error!(%channel, "a splice lacks its peer's signature, or is late");
                }
                self.splicing.waits.insert(key, wait);
                if channel.is_negotiating() {
                    negotiating.insert(channel.peer());
                }
                let soonest = if is_parked { PARKED_S } else { BLOCKED_S };
                due.push((
                    key,
                    channel.peer(),
                    channel.id(),
                    channel.is_pausing(),
                    (wait.stuck_s, soonest),
                ));
            }
        }
        for (key, peer, id, is_pausing, (stuck_s, soonest)) in due {
            let is_due =
                stuck_s >= if negotiating.contains(&peer) { BESIDE_A_SPLICE_S } else { soonest };
            let is_overdue =
                is_pausing && self.decide(key, |it, env, fx| it.age_pause(env, fx)) == Some(true);
            if is_overdue && self.session(peer).is_some() {
                self.disconnect(peer, id, "the channel has been quiet for too long");
            } else if is_due {
                tracing::info!(%peer, channel = %id, "renewing a connection for a splice");
                self.reconnect(peer);
            }
        }
    }
}
