//! What a peer says of itself and of its end of a channel. Saying it costs the peer nothing, and each
//! word would be written to every member's disk. So it is logged at a bounded rate, and the latest waits.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use lightning::ln::msgs::ChannelReady;
use picket_channel::{ChannelKey, NodeId};
use picket_gossip::{PeerProfile, PeerUpdate};

use super::Shard;
use crate::Item;

/// Of each subject, so many changes are logged at once, and then one in each `INTERVAL`.
const BURST: u32 = 16;
const INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Subject {
    Profile(NodeId),
    Update(ChannelKey),
    Alias(ChannelKey),
}

/// A takeover loses what waits here, as it does gossip that was on its way.
#[derive(Default)]
pub(super) struct News {
    /// When each subject that has lately changed has its whole burst again.
    rested_at: BTreeMap<Subject, Duration>,
    profiles: BTreeMap<NodeId, PeerProfile>,
    updates: BTreeMap<ChannelKey, PeerUpdate>,
}

impl News {
    /// Counts a change, unless there have been too many.
    fn admit(&mut self, subject: Subject, now: Duration) -> bool {
        let rested_at = self.rested_at.entry(subject).or_insert(now);
        let next = now.max(*rested_at) + INTERVAL;
        let is_admitted = next <= now + INTERVAL * BURST;
        if is_admitted {
            *rested_at = next;
        }
        is_admitted
    }
}

impl Shard {
    /// The timestamp of the peer's latest announcement, whether or not that is logged.
    pub(super) fn latest_profile(&self, peer: NodeId) -> Option<u32> {
        let logged = self.state.peers.get(&peer)?.announced_at;
        Some(self.news.profiles.get(&peer).map_or(logged, |it| it.timestamp))
    }

    /// Takes a verified announcement of a peer with a channel. Others may have passed it on: a peer
    /// that has moved may be unable to tell us itself.
    pub fn handle_profile(&mut self, peer: NodeId, profile: &PeerProfile) {
        if self.latest_profile(peer).is_none_or(|latest| latest >= profile.timestamp) {
            return;
        }
        if self.news.admit(Subject::Profile(peer), self.now.online) {
            self.news.profiles.remove(&peer);
            self.update_peer(peer, |known| known.adopt(profile));
            self.keep_connected(peer);
        } else {
            self.news.profiles.insert(peer, profile.clone());
        }
    }

    /// The peer's latest update of the channel, whether or not that is logged.
    pub(super) fn latest_update(&self, key: ChannelKey) -> Option<&PeerUpdate> {
        self.news.updates.get(&key).or(self.state.link(key)?.peer_update.as_ref())
    }

    /// Takes an update that is later than that.
    pub(super) fn take_update(&mut self, key: ChannelKey, update: PeerUpdate) {
        if self.news.admit(Subject::Update(key), self.now.online) {
            self.news.updates.remove(&key);
            self.change(Item::PeerUpdate(key, update));
            self.relist(key, false);
        } else {
            self.news.updates.insert(key, update);
        }
    }

    /// Whether the message only brings one alias too many. That need not wait its turn, since BOLT 2
    /// has the peer honour every alias that it has sent.
    pub(super) fn is_spare_alias(&mut self, key: ChannelKey, ready: &ChannelReady) -> bool {
        let known = self.channel(key).and_then(|it| it.peer_alias());
        known.zip(ready.short_channel_id_alias).is_some_and(|(known, new)| known.0 != new)
            && !self.news.admit(Subject::Alias(key), self.now.online)
    }

    /// Logs what has waited long enough.
    pub(super) fn review_news(&mut self) {
        self.news.rested_at.retain(|_, at| *at > self.now.online);
        for (peer, profile) in mem::take(&mut self.news.profiles) {
            self.handle_profile(peer, &profile);
        }
        for (key, update) in mem::take(&mut self.news.updates) {
            if self.state.link(key).is_some() {
                self.take_update(key, update);
            }
        }
    }
}
