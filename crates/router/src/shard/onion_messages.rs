//! Passing onion messages on (BOLT 4). They pay no fee, so each step has a
//! limit, and what is over it is dropped.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use picket_channel::onion_message::peel;
use picket_channel::{Next, NodeId};

use super::Shard;
use crate::lanes::Lanes;
use crate::mail::Letter;

/// A message counts once for each so many bytes that it begins. One of the usual size counts once.
const UNIT_BYTES: usize = 2 << 10;
/// A peer may send one this often, and has saved up at most [`BURST`].
const UNIT_EVERY: Duration = Duration::from_millis(50);
const BURST: u32 = 64;
/// A shard peels one message this often at most, which is about 2% of its time.
const PEEL_EVERY: Duration = Duration::from_millis(10);
/// So many wait in each lane. From half as many on, only a peer that sends little gets a place.
const MOST_WAITING: usize = 128;
/// Output ends a session's rest, so a peer is sent messages this often at most.
const SEND_EVERY: Duration = Duration::from_secs(1);
/// A batch of this size takes no more.
const BATCH_BYTES: usize = 64 << 10;
/// They are logged as gossip is, which alone never has to [wait](Shard::hush) so long.
const LONGEST_HUSH: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct OnionMessages {
    unpeeled: Lanes<Vec<u8>>,
    next_peel: Duration,
    /// For each peer that was sent some lately, the messages that have come since.
    batches: BTreeMap<NodeId, Vec<Vec<u8>>>,
    /// When each of those is due, the earliest first.
    due: VecDeque<(Duration, NodeId)>,
}

/// When a peer will have earned all that it has sent.
#[derive(Default)]
pub(super) struct Ration(Duration);

impl Ration {
    /// Gives how much of [`BURST`] was in use before, unless `bytes` do not fit.
    fn take(&mut self, bytes: usize, now: Duration) -> Option<Duration> {
        let used = self.0.saturating_sub(now);
        let after = used + UNIT_EVERY * bytes.div_ceil(UNIT_BYTES).max(1) as u32;
        (after <= UNIT_EVERY * BURST).then(|| self.0 = now + after).map(|()| used)
    }
}

impl Shard {
    pub(super) fn take_onion_message(&mut self, peer: NodeId, body: &[u8]) {
        if self.has_backlog() {
            return;
        }
        let (now, has_channel) = (self.now.online, self.has_real_channel(peer));
        let session = self.session_mut(peer).expect("the peer is connected");
        let Some(used) = session.onion_messages.take(body.len(), now) else { return };
        let lane = self.onion_messages.unpeeled.lane(has_channel);
        if lane.len() < if used.is_zero() { MOST_WAITING } else { MOST_WAITING / 2 } {
            lane.push_back(body.to_vec());
        }
    }

    pub(super) fn onion_messages_due(&self) -> Option<Duration> {
        let OnionMessages { unpeeled, next_peel, due, .. } = &self.onion_messages;
        let peeling = (!unpeeled.is_empty()).then_some(*next_peel);
        peeling.into_iter().chain(due.front().map(|(at, _)| *at)).min()
    }

    pub(super) fn serve_onion_messages(&mut self) {
        let now = self.now.online;
        if now >= self.onion_messages.next_peel
            && let Some(body) = self.onion_messages.unpeeled.pop()
        {
            self.onion_messages.next_peel = now + PEEL_EVERY;
            self.route_onion_message(&body);
        }
        while let Some((_, peer)) = self.onion_messages.due.pop_front_if(|(at, _)| *at <= now) {
            let batch = self.onion_messages.batches.remove(&peer).unwrap_or_default();
            if !batch.is_empty() {
                self.send_batch(peer, batch);
            }
        }
    }

    fn route_onion_message(&mut self, body: &[u8]) -> Option<()> {
        let (next, message) = peel(self.settings.keys.node_secret(), body)?;
        let peer = match next {
            Next::Node(peer) => peer,
            Next::Channel(scid) => {
                let key = self.directory.bearer(scid)?;
                // The true id of an unannounced channel would show a prober whose it is.
                let is_alias =
                    self.directory.scid_of(key) != Some(scid) || self.directory.trust.counts(key);
                let is_known = is_alias || self.directory.catalog.read().get(scid).is_some();
                self.directory.peer_of(key).filter(|_| is_known)?
            }
        };
        self.post(self.directory.shard_of_peer(&peer), Letter::OnionMessage(peer, message));
        Some(())
    }

    pub(super) fn send_onion_message(&mut self, peer: NodeId, message: Vec<u8>) {
        match self.onion_messages.batches.get_mut(&peer) {
            Some(batch) if batch.iter().map(Vec::len).sum::<usize>() >= BATCH_BYTES => {}
            Some(batch) => batch.push(message),
            None => self.send_batch(peer, vec![message]),
        }
    }

    fn send_batch(&mut self, peer: NodeId, batch: Vec<Vec<u8>>) {
        let takes_them = self.peer_features(peer).is_some_and(|it| it.supports_onion_messages());
        let is_hushed = self.audience.hushed_until > self.now.online + LONGEST_HUSH;
        if takes_them && self.is_reading(peer) && !is_hushed {
            self.send_all(peer, batch);
            self.onion_messages.batches.insert(peer, Vec::new());
            self.onion_messages.due.push_back((self.now.online + SEND_EVERY, peer));
        }
    }
}
