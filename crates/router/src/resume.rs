//! A takeover: from the committed state to shards that finish every accepted payment once.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use picket_channel::{NodeId, Route, Source};
use picket_onchain::View;
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::{Directory, Link, Settings, Shard, ShardId, State, own};

/// One shard's part of the state, for its worker to [start](Share::start) beside the others.
pub struct Share {
    id: ShardId,
    state: State,
    directory: Arc<Directory>,
    forwarded: Arc<HashSet<Source>>,
    ended_ahead: Arc<HashSet<Source>>,
    rng: ChaCha20Rng,
}

/// Splits `state` by peer and fills `directory`. `entropy` must be secret and never repeat.
pub fn resume(
    mut state: State,
    directory: &Arc<Directory>,
    entropy: &mut impl RngCore,
) -> Vec<Share> {
    restore_onions(&mut state);
    *directory.replays.lock() = std::mem::take(&mut state.replays);
    directory.deal_hubs(state.links().map(|link| link.channel.peer()));
    let forwarded = Arc::new(state.links().flat_map(sources).chain(state.own.received()).collect());
    directory.inherit_burdens(&state, &forwarded);
    let ended_ahead = Arc::new(crate::shard::ended_ahead(&state));
    let share = |id| Share {
        id,
        state: State::default(),
        directory: directory.clone(),
        forwarded: Arc::clone(&forwarded),
        ended_ahead: Arc::clone(&ended_ahead),
        rng: ChaCha20Rng::from_rng(entropy),
    };
    let mut shares: Vec<Share> = (0..directory.shards()).map(share).collect();
    shares[own::HOME].state.own = state.own;
    for (key, link) in state.links {
        directory.insert(&link.channel);
        if link.in_doubt {
            directory.note_doubted(key);
        }
        shares[directory.shard_of_peer(&link.channel.peer())].state.links.insert(key, link);
    }
    for (id, peer) in state.peers {
        shares[directory.shard_of_peer(&id)].state.peers.insert(id, peer);
    }
    shares
}

impl Share {
    /// The shard, whose first turn holds the dials and the mail that the last holder left undone.
    pub fn start(self, settings: Arc<Settings>, chain: View) -> Shard {
        let dial_order = dial_order(&self.state);
        let mut shard = Shard::new(self.id, self.state, settings, self.directory, chain, self.rng);
        shard.resume_books(&self.ended_ahead);
        shard.resume_payments(&self.forwarded);
        shard.resume_attempts(&self.forwarded);
        shard.resume_receipts();
        dial_order.into_iter().for_each(|peer| shard.keep_connected(peer));
        shard
    }
}

/// The incoming HTLCs that have been offered on this channel, whether or not they have ended.
fn sources(link: &Link) -> impl Iterator<Item = Source> {
    link.channel.outgoing().map(|htlc| htlc.source).chain(link.outcomes.keys().copied())
}

/// An onion is logged once, with its incoming HTLC. The outgoing one needs it to retransmit.
fn restore_onions(state: &mut State) {
    let mut onions = Vec::new();
    for channel in state.links().map(|link| &link.channel) {
        for htlc in channel.outgoing().filter(|htlc| htlc.needs_onion()) {
            let source = state.link(htlc.source.channel).map(|link| &link.channel);
            let route = source.and_then(|source| source.incoming_htlc(htlc.source.htlc)?.route());
            if let Some(Route::Forward { onion, .. }) = route {
                onions.push((channel.key(), htlc.id, onion.clone()));
            } else if let Some((_, sealed)) = state.own.onion(htlc.source) {
                onions.push((channel.key(), htlc.id, sealed.onion.clone()));
            }
        }
    }
    for (key, id, onion) in onions {
        state.links.get_mut(&key).expect("just seen").channel.restore_onion(id, onion);
    }
}

/// Peers with a pending payment first, then those that have carried the most.
fn dial_order(state: &State) -> Vec<NodeId> {
    let mut peers = BTreeMap::<NodeId, (bool, u64)>::new();
    for link in state.links() {
        let (pending, carried) = peers.entry(link.channel.peer()).or_default();
        let counters = link.channel.counters();
        *pending |= link.has_htlcs();
        *carried += counters.incoming_htlcs + counters.outgoing_htlcs;
    }
    let mut peers: Vec<_> = peers.into_iter().collect();
    peers.sort_by_key(|(_, urgency)| Reverse(*urgency));
    peers.into_iter().map(|(id, _)| id).collect()
}
