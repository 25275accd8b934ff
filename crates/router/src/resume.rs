//! A takeover: from the committed state to shards that finish every accepted payment once.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::sync::Arc;

use picket_channel::{ChannelKey, NodeId, Route, Source};
use picket_onchain::{View, Watch};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::replica::Part;
use crate::{Directory, Link, Replica, Settings, Shard, ShardId};

/// One shard's part of the state, for its worker to [start](Share::start) beside the others.
pub struct Share {
    id: ShardId,
    part: Part,
    directory: Arc<Directory>,
    forwarded: Arc<HashSet<Source>>,
    ended_ahead: Arc<HashSet<Source>>,
    rng: ChaCha20Rng,
}

impl Replica {
    /// Its last [`prepare`](Self::prepare), after which it belongs to the shards. They introduce only
    /// their busy channels to the chain service. `entropy` must be secret and never repeat.
    pub fn resume(
        mut self,
        watch: impl FnMut(ChannelKey, Option<Watch>) + Send,
        entropy: &mut impl RngCore,
    ) -> (Arc<Directory>, Vec<Share>) {
        self.prepare(watch);
        self.restore_onions();
        let forwarded = self.busy_links().flat_map(sources).chain(self.own().received()).collect();
        self.directory.inherit_burdens(self.busy_links(), &forwarded);
        let (forwarded, ended_ahead) =
            (Arc::new(forwarded), Arc::new(crate::shard::ended_ahead(&self)));
        let closed = self.busy_links().filter(|link| link.is_unswept() && link.has_htlcs());
        self.directory.unreviewed.write().extend(closed.map(|link| link.channel.key()));
        let directory = Arc::new(self.directory);
        let share = |(id, part)| Share {
            id,
            part,
            directory: directory.clone(),
            forwarded: Arc::clone(&forwarded),
            ended_ahead: Arc::clone(&ended_ahead),
            rng: ChaCha20Rng::from_rng(entropy),
        };
        let shares = self.parts.into_iter().enumerate().map(share).collect();
        (directory, shares)
    }

    /// At least every channel with an HTLC or a kept outcome.
    pub(crate) fn busy_links(&self) -> impl Iterator<Item = &Link> {
        self.parts.iter().flat_map(Part::busy_links)
    }

    /// An onion is logged once, with its incoming HTLC. The outgoing one needs it to retransmit.
    fn restore_onions(&mut self) {
        let mut onions = Vec::new();
        for channel in self.busy_links().map(|link| &link.channel) {
            for htlc in channel.outgoing().filter(|htlc| htlc.needs_onion()) {
                let source = self.link(htlc.source.channel).map(|link| &link.channel);
                let route = source.and_then(|it| it.incoming_htlc(htlc.source.htlc)?.route());
                if let Some(Route::Forward { onion, .. }) = route {
                    onions.push((channel.key(), htlc.id, onion.clone()));
                } else if let Some((_, sealed)) = self.own().onion(htlc.source) {
                    onions.push((channel.key(), htlc.id, sealed.onion.clone()));
                }
            }
        }
        for (key, id, onion) in onions {
            let shard = self.directory.shard_of_channel(key).expect("just seen");
            let link = self.parts[shard].state.links.get_mut(&key).expect("just seen");
            link.channel.restore_onion(id, onion);
        }
    }
}

impl Share {
    /// The shard, whose first turn holds the dials and the mail that the last holder left undone.
    pub fn start(self, settings: Arc<Settings>, chain: View) -> Shard {
        let (dial_order, busy) = (dial_order(&self.part), Vec::from_iter(self.part.busy.clone()));
        let mut shard = Shard::new(self.id, self.part, settings, self.directory, chain, self.rng);
        shard.note_inherited(&busy);
        shard.resume_books(&busy, &self.ended_ahead);
        shard.resume_payments(&busy, &self.forwarded);
        shard.resume_retried();
        shard.resume_attempts(&self.forwarded);
        shard.resume_receipts();
        shard.publish_spending();
        shard.review_suspected();
        dial_order.into_iter().for_each(|peer| shard.keep_connected(peer));
        shard
    }
}

/// The incoming HTLCs that have been offered on this channel, whether or not they have ended.
fn sources(link: &Link) -> impl Iterator<Item = Source> {
    link.channel.outgoing().map(|htlc| htlc.source).chain(link.outcomes.keys().copied())
}

/// Peers with a pending payment first, then those that have carried the most.
fn dial_order(part: &Part) -> Vec<NodeId> {
    let pending = part.busy_links().filter(|link| link.has_htlcs());
    let pending = HashSet::<NodeId>::from_iter(pending.map(|link| link.channel.peer()));
    let urgency = part.groups.iter().map(|(id, it)| (*id, (pending.contains(id), it.carried)));
    let mut peers = Vec::from_iter(urgency);
    peers.sort_by_key(|(_, urgency)| Reverse(*urgency));
    peers.into_iter().map(|(id, _)| id).collect()
}
