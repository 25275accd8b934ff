//! Spreads the peers with many channels evenly. They are few and carry much, so by chance one shard
//! would be left with far more than the others.

use std::cmp::Reverse;

use picket_channel::NodeId;

use super::Replica;
use crate::ShardId;

const HUB_CHANNELS: usize = 4;
/// Hubs are dealt again when one channel in so many has come or gone.
const REDEAL_ONE_IN: usize = 64;
/// About so many channels change shards in one call, since a takeover may be waiting.
const MOVED_AT_ONCE: usize = 4_096;

impl Replica {
    pub(super) fn deal_hubs(&mut self) {
        if self.undealt * REDEAL_ONE_IN > self.directory.channels() {
            let peers = self.parts.iter().enumerate().flat_map(|(shard, part)| {
                part.groups.iter().map(move |(peer, group)| (group.channels.len(), *peer, shard))
            });
            (self.moves, self.undealt) = (deal(peers.collect(), self.parts.len()), 0);
        }
        let mut moved = 0;
        while moved < MOVED_AT_ONCE
            && let Some((peer, shard)) = self.moves.pop()
        {
            let both = self.parts.get_disjoint_mut([self.directory.shard_of_peer(&peer), shard]);
            let [from, to] = both.expect("a move is to another shard");
            let keys = from.give(peer, to);
            self.directory.move_peer(peer, shard, &keys);
            moved += keys.len();
        }
    }
}

/// The moves that even the shards out, the largest last, given each peer's channels and its shard.
fn deal(mut peers: Vec<(usize, NodeId, ShardId)>, shards: usize) -> Vec<(NodeId, ShardId)> {
    peers.retain(|(channels, ..)| *channels >= HUB_CHANNELS);
    peers.sort_by_key(|&(channels, peer, _)| (Reverse(channels), peer));
    let (mut loads, mut moves) = (vec![0; shards], Vec::new());
    for equals in peers.chunk_by(|one, other| one.0 == other.0) {
        let mut places = vec![0; shards];
        for (channels, ..) in equals {
            let idlest = (0..shards).min_by_key(|shard| loads[*shard]).expect("there is one");
            loads[idlest] += channels;
            places[idlest] += 1;
        }
        // Any of them can take any of those places, so each stays where there is one.
        let mut leaving = Vec::new();
        for &(_, peer, shard) in equals {
            match places[shard] {
                0 => leaving.push(peer),
                _ => places[shard] -= 1,
            }
        }
        let free = (0..shards).flat_map(|shard| std::iter::repeat_n(shard, places[shard]));
        moves.extend(leaving.into_iter().zip(free));
    }
    moves.reverse();
    moves
}

#[cfg(test)]
mod tests {
    use picket_channel::Point;

    use super::*;

    fn moves(peers: &[(usize, u8, ShardId)]) -> Vec<(u8, ShardId)> {
        let peers = peers.iter().map(|&(channels, id, shard)| (channels, Point([id; 33]), shard));
        deal(peers.collect(), 2).into_iter().map(|(peer, shard)| (peer.0[0], shard)).collect()
    }

    #[test]
    fn hubs_that_chance_would_put_on_one_shard_are_spread_by_their_channels() {
        assert_eq!(moves(&[(20, 1, 0), (10, 2, 0), (9, 3, 0), (3, 4, 0)]), [(3, 1), (2, 1)]);
    }

    #[test]
    fn no_hub_changes_places_with_its_equal() {
        assert_eq!(moves(&[(5, 1, 1), (5, 2, 1), (5, 3, 1), (5, 4, 0)]), [(3, 0)]);
    }
}
