//! The peers and channels that a workload describes, drawn from its seed.

use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use rand::seq::index;

use super::churn::{self, Absence};
use super::seed::Purpose;
use crate::units::Span;
use crate::workload::{PeerClass, Workload};
use crate::{Msat, Part, Seconds};

/// How many waits before a dial are drawn for each peer, which then picks among them.
const REDIAL_DRAWS: usize = 16;

/// Every peer and channel of a run. Both are named by their index here.
#[derive(Clone, Debug, Default)]
pub struct Population {
    pub peers: Vec<Peer>,
    pub channels: Vec<Channel>,
    /// The channels in groups, those first that make the best partners for a sampled one.
    pub partners: Vec<Vec<usize>>,
    /// If this is a part: the whole, and the index here of each of its channels.
    pub whole: Option<Arc<(Population, Vec<Option<usize>>)>>,
}

#[derive(Clone, Debug)]
pub struct Peer {
    /// Index into the workload's classes.
    pub class: usize,
    pub dialable: bool,
    /// Reads slowly during the load.
    pub slow: bool,
    pub ignores_icmp: bool,
    pub redials: Vec<Seconds>,
    pub absences: Vec<Absence>,
}

impl Peer {
    /// Whether it is offline by churn at any time in `span`.
    pub fn is_away(&self, span: Span) -> bool {
        self.absences.iter().any(|away| Span::new(away.from, away.until).overlaps(span))
    }

    /// Whether it stays away after the load, unless it is called back.
    pub fn is_away_at_end(&self) -> bool {
        self.absences.last().is_some_and(|absence| absence.until.is_infinite())
    }
}

#[derive(Clone, Debug)]
pub struct Channel {
    pub peer: usize,
    pub capacity: Msat,
    /// The node's opening balance, which the peer pushes to it.
    pub pushed: Msat,
    /// The pending payments that the peer accepts on it.
    pub slots: usize,
}

impl Population {
    pub fn draw(workload: &Workload) -> Self {
        let mut population = Self::default();
        for (index, class) in workload.peers.iter().enumerate() {
            let mut rng = workload.seed.rng(Purpose::Population, index);
            let peers = population.add_peers(workload, index, &mut rng);
            let extra: Vec<usize> =
                (class.count..class.channels).map(|_| rng.random_range(peers.clone())).collect();
            let owners = peers.chain(extra);
            population.channels.extend(owners.map(|peer| Channel::draw(class, peer, &mut rng)));
        }
        if let Some(part) = workload.part {
            population = population.into_part(part);
        }
        population.rank_partners(workload);
        population
    }

    fn into_part(self, part: Part) -> Self {
        let peers = self.peers.iter().enumerate().filter(|(index, _)| part.has(*index));
        let (peers, mut channels) = (peers.map(|(_, peer)| peer.clone()).collect(), Vec::new());
        let places = Vec::from_iter(self.channels.iter().map(|channel| {
            part.has(channel.peer).then(|| {
                channels.push(Channel { peer: channel.peer / usize::from(part.of), ..*channel });
                channels.len() - 1
            })
        }));
        Self { peers, channels, partners: Vec::new(), whole: Some(Arc::new((self, places))) }
    }

    /// The lowest round trip comes first. Within it, so do the peers that add least of their own
    /// to a sample's time: those that stay online and can be dialled.
    fn rank_partners(&mut self, workload: &Workload) {
        let rank = |channel: &usize| {
            let peer = self.peer_of(*channel);
            let class = &workload.peers[peer.class];
            let microseconds = [class.rtt_ms, class.jitter_ms].map(|ms| (ms * 1e3) as u64);
            (microseconds, !peer.absences.is_empty(), !peer.dialable)
        };
        let mut channels: Vec<usize> = (0..self.channels.len()).collect();
        channels.sort_by_key(rank);
        self.partners = channels.chunk_by(|a, b| rank(a) == rank(b)).map(Vec::from).collect();
    }

    pub fn peer_of(&self, channel: usize) -> &Peer {
        &self.peers[self.channels[channel].peer]
    }

    pub fn channels_of_class(&self, class: usize) -> impl Iterator<Item = usize> {
        (0..self.channels.len()).filter(move |channel| self.peer_of(*channel).class == class)
    }

    fn add_peers(&mut self, workload: &Workload, class: usize, rng: &mut impl Rng) -> Range<usize> {
        let description = &workload.peers[class];
        let (first, count) = (self.peers.len(), description.count);
        self.peers.extend((0..count).map(|_| Peer {
            class,
            dialable: true,
            slow: false,
            ignores_icmp: false,
            redials: (0..REDIAL_DRAWS).map(|_| description.redial_s.draw(rng)).collect(),
            absences: Vec::new(),
        }));
        let mut own_draws = workload.seed.rng(Purpose::Icmp, class);
        for peer in share_of(first..first + count, description.ignores_icmp_share, &mut own_draws) {
            self.peers[peer].ignores_icmp = true;
        }
        let mut share_of_peers = |share| share_of(first..first + count, share, rng);
        for peer in share_of_peers(description.non_dialable_share) {
            self.peers[peer].dialable = false;
        }
        for peer in share_of_peers(description.slow_read.as_ref().map_or(0.0, |slow| slow.share)) {
            self.peers[peer].slow = true;
        }
        if let Some(churn) = &description.churn {
            for peer in share_of_peers(churn.share) {
                let mut rng = workload.seed.rng(Purpose::Churn, peer);
                self.peers[peer].absences = churn::absences(churn, workload.duration_s, &mut rng);
            }
        }
        first..first + count
    }
}

/// That share of `peers`, at random.
fn share_of(peers: Range<usize>, share: f64, rng: &mut impl Rng) -> Vec<usize> {
    let chosen = index::sample(rng, peers.len(), (share * peers.len() as f64).round() as usize);
    chosen.into_iter().map(|offset| peers.start + offset).collect()
}

impl Channel {
    /// The least that LDK will open with room for its reserve, anchors and fee.
    const SMALLEST: Msat = Msat::from_sat(10_000);

    fn draw(class: &PeerClass, peer: usize, rng: &mut impl Rng) -> Self {
        let capacity = Msat::from_sat(class.capacity_sat.draw(rng).ceil().min(1e12) as u64);
        let capacity = capacity.max(Self::SMALLEST);
        let share =
            Msat::from_sat((capacity.sat() as f64 * class.node_share.draw(rng).min(1.0)) as u64);
        // The funder cannot give away what it must keep.
        let most = capacity.saturating_sub(super::ledger::funder_keeps(capacity, 2));
        Self { peer, capacity, pushed: share.min(most), slots: class.max_htlcs.into() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::example;

    #[test]
    fn every_peer_has_a_channel_and_shares_are_exact() {
        let population = Population::draw(&example(""));
        assert_eq!((population.peers.len(), population.channels.len()), (44, 52));
        assert!((0..44).all(|peer| population.channels.iter().any(|c| c.peer == peer)));
        assert_eq!(population.peers.iter().filter(|peer| !peer.dialable).count(), 10);
        assert_eq!(population.channels_of_class(0).count(), 12);
    }

    #[test]
    fn the_seed_alone_decides_the_draws() {
        let drawn = |seed| format!("{:?}", Population::draw(&example(&format!("seed = {seed}"))));
        assert_eq!(drawn(5), drawn(5));
        assert_ne!(drawn(5), drawn(6));
    }
}
