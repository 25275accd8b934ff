//! What attempts have shown about channels' balances.
//!
//! LDK's `ProbabilisticScorer` makes the estimates. It reads capacities from a `NetworkGraph`, so
//! it is given one that holds only the channels that have been tried.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::constants::ChainHash;
use bitcoin::secp256k1::{PublicKey, SecretKey};
use bitcoin::{Amount, Network};
use lightning::ln::msgs::UnsignedChannelUpdate;
use lightning::routing::gossip::{self, NetworkGraph};
use lightning::routing::router::{Path, RouteHop};
use lightning::routing::scoring::{
    ProbabilisticScorer, ProbabilisticScoringFeeParameters, ScoreUpdate,
};
use lightning::types::features::{ChannelFeatures, NodeFeatures};
use lightning::util::logger::{Logger, Record};
use picket_channel::{Fault, Hop};
use picket_channel::{Msat, NodeId, ShortChannelId, curve};

use crate::{Edge, Graph, Policy};

/// Each costs 8 KB in LDK's graph. Past either limit, all is forgotten.
const MAX_TRIED: usize = 4_000;
const MAX_PAIRS: usize = 50_000;
/// For this long after a failure, the two nodes are not tried with as much again.
const SHUN_FOR: Duration = Duration::from_secs(60);
/// The node knows its own channels, so a failure on one of those is a passing one.
const SHUN_OWN_FOR: Duration = Duration::from_secs(2);
/// For this long, what a failure said of a channel's terms overrules route hints.
const AMEND_FOR: Duration = Duration::from_secs(60);
/// So many failures are put down to a channel's amended terms. Then its sender is shunned.
const MAX_EXCUSES: u32 = 64;
/// With more unusable channels, two nodes are shunned, or one could use up a payment's attempts.
const MAX_UNUSABLE: usize = 3;
const DECAY_EVERY: Duration = Duration::from_secs(300);
/// A channel that seems empty may have been refilled, so it stays as the last resort.
const LEAST_CHANCE: f64 = 1e-100;
const PRIOR_STEPS: usize = 1_000;
/// Stands for every channel that has not been tried. No channel is in the genesis block.
const UNTRIED: ShortChannelId = ShortChannelId(0);

// BOLT 4's failure codes and flags.
const NODE: u16 = 0x2000;
const TEMPORARY_CHANNEL_FAILURE: u16 = 0x1007;
/// `permanent_channel_failure`, `required_channel_feature_missing`, `unknown_next_peer` and
/// `channel_disabled`. They say nothing of other channels between the two nodes.
const UNUSABLE_CHANNEL: [u16; 4] = [0x4008, 0x4009, 0x400a, 0x1014];
/// `amount_below_minimum`, `fee_insufficient` and `incorrect_cltv_expiry`.
pub(crate) const OUTDATED_POLICY: [u16; 3] = [0x100b, 0x100c, 0x100d];

/// The latest outcomes between two nodes, in one direction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PairHistory {
    /// The latest failure. Its amount is zero if any would have failed.
    pub failure: Option<Mark>,
    /// The latest HTLC that got through.
    pub success: Option<Mark>,
}

/// An amount, and when it was tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    /// Since the Unix epoch.
    pub at: Duration,
    /// The HTLC's amount.
    pub amount: Msat,
}

struct Quiet;

impl Logger for Quiet {
    fn log(&self, _: Record) {}
}

pub(crate) struct Scores {
    graph: Arc<NetworkGraph<&'static Quiet>>,
    scorer: ProbabilisticScorer<Arc<NetworkGraph<&'static Quiet>>, &'static Quiet>,
    parameters: ProbabilisticScoringFeeParameters,
    /// In LDK's graph, every channel joins these two.
    ends: [PublicKey; 2],
    tried: HashSet<ShortChannelId>,
    /// The chance that an untried channel carries each thousandth of its capacity.
    prior: Vec<f64>,
    pairs: HashMap<[NodeId; 2], PairHistory>,
    /// The channels of each pair that have just been called unusable, and when, unless the pair has
    /// since failed as a whole.
    unusable: HashMap<[NodeId; 2], HashMap<ShortChannelId, Duration>>,
    /// The nodes that have just said that they forward nothing, and when.
    down: HashMap<NodeId, Duration>,
    /// What our own channels have just refused. It says nothing of others to the same peer.
    refusals: HashMap<ShortChannelId, Mark>,
    /// Terms that senders have signed in failures.
    amendments: HashMap<(NodeId, ShortChannelId), Amendment>,
    /// As searches were last given them. Zero is left out, unless the graph has the channel too.
    inbound_fees: HashMap<(NodeId, ShortChannelId), (i32, i32)>,
    now: Duration,
    decayed_at: Duration,
}

struct Amendment {
    policy: Policy,
    at: Duration,
    /// The failures put down to these terms, and to those that they replaced.
    excuses: u32,
}

enum Outcome {
    Settled,
    Passed,
    Failed(Msat),
}

impl Scores {
    pub fn new() -> Self {
        let graph = Arc::new(NetworkGraph::new(Network::Bitcoin, &Quiet));
        let key = |byte| curve::public_key(&SecretKey::from_slice(&[byte; 32]).expect("in range"));
        let mut scores = Self {
            scorer: ProbabilisticScorer::new(Default::default(), graph.clone(), &Quiet),
            graph,
            parameters: Default::default(),
            ends: [key(1), key(2)],
            tried: HashSet::new(),
            prior: Vec::new(),
            pairs: HashMap::new(),
            unusable: HashMap::new(),
            down: HashMap::new(),
            refusals: HashMap::new(),
            amendments: HashMap::new(),
            inbound_fees: HashMap::new(),
            now: Duration::ZERO,
            decayed_at: Duration::ZERO,
        };
        scores.ends.sort_by_key(PublicKey::serialize);
        scores.add(UNTRIED, Amount::from_sat(1_000 * PRIOR_STEPS as u64));
        let chance = |step| scores.estimate(UNTRIED, 0, Msat(1_000_000 * step as u64));
        scores.prior = (0..PRIOR_STEPS).map(chance).collect();
        scores
    }

    pub fn advance(&mut self, now: Duration) {
        self.now = now;
        self.refusals.retain(|_, mark| now.abs_diff(mark.at) < SHUN_OWN_FOR);
        self.down.retain(|_, at| now.abs_diff(*at) < SHUN_FOR);
        self.unusable.retain(|_, channels| {
            channels.retain(|_, at| now.abs_diff(*at) < SHUN_FOR);
            !channels.is_empty()
        });
        self.amendments.retain(|_, amendment| now.abs_diff(amendment.at) < AMEND_FOR);
        if now.abs_diff(self.decayed_at) >= DECAY_EVERY {
            self.decayed_at = now;
            self.scorer.time_passed(now);
        }
    }

    pub fn history(&self) -> impl Iterator<Item = ([NodeId; 2], PairHistory)> {
        self.pairs.iter().map(|(pair, history)| (*pair, *history))
    }

    /// Whether as much has just failed between these nodes, at the sender as a whole, or on this
    /// channel of ours.
    pub fn shuns(
        &self,
        scid: ShortChannelId,
        pair: [NodeId; 2],
        amount: Msat,
        is_own: bool,
    ) -> bool {
        let span = if is_own { SHUN_OWN_FOR } else { SHUN_FOR };
        let failure = self.pairs.get(&pair).and_then(|history| history.failure);
        let is_of_others = |failure: &Mark| {
            let channels = self.unusable.get(&pair).filter(|_| failure.amount == Msat::ZERO);
            channels.is_some_and(|it| it.len() <= MAX_UNUSABLE)
        };
        let failure = failure.filter(|it| !is_of_others(it));
        failure.is_some_and(|it| amount >= it.amount && self.now.abs_diff(it.at) < span)
            || !is_own && self.down.contains_key(&pair[0])
            || !is_own && self.unusable.get(&pair).is_some_and(|it| it.contains_key(&scid))
            || is_own && self.refusals.get(&scid).is_some_and(|it| amount >= it.amount)
    }

    pub fn note_inbound_fees<'a>(&mut self, graph: &Graph, given: impl Iterator<Item = &'a Edge>) {
        for &Edge { pair: [_, peer], scid, inbound, .. } in given {
            match inbound {
                (0, 0) if graph.channel(scid).is_none() => self.inbound_fees.remove(&(peer, scid)),
                _ => self.inbound_fees.insert((peer, scid), inbound),
            };
        }
    }

    pub fn inbound_fee(&self, peer: NodeId, scid: ShortChannelId) -> Option<(i32, i32)> {
        self.inbound_fees.get(&(peer, scid)).copied()
    }

    /// Keeps the terms that `from` has signed for a channel, and says whether they are news.
    pub fn amend(&mut self, from: NodeId, scid: ShortChannelId, policy: Policy) -> bool {
        let known = self.amendments.get(&(from, scid));
        let is_news = known.is_none_or(|old| old.policy.timestamp < policy.timestamp);
        if is_news {
            let excuses = known.map_or(0, |old| old.excuses);
            self.amendments.insert((from, scid), Amendment { policy, at: self.now, excuses });
        }
        is_news
    }

    /// Puts one more failure down to a channel's amended terms, unless too many have been.
    pub fn excuse(&mut self, from: NodeId, scid: ShortChannelId) -> bool {
        let amendment = self.amendments.get_mut(&(from, scid));
        amendment.filter(|it| it.excuses < MAX_EXCUSES).map(|it| it.excuses += 1).is_some()
    }

    /// `edge`, at the price that its sender has named since.
    pub fn amended(&self, edge: Edge) -> Edge {
        let Edge { pair: [from, _], scid, policy: given, .. } = edge;
        match self.amendments.get(&(from, scid)) {
            Some(&Amendment { policy: newer, .. }) if newer.timestamp > given.timestamp => {
                Edge { policy: Policy { max_htlc: given.max_htlc, ..newer }, ..edge }
            }
            _ => edge,
        }
    }

    /// The chance that a channel of `capacity` carries `amount` between these nodes.
    pub fn chance(
        &self,
        scid: ShortChannelId,
        [from, to]: [NodeId; 2],
        amount: Msat,
        capacity: Msat,
    ) -> f64 {
        match self.tried.contains(&scid) {
            true => self.estimate(scid, usize::from(to > from), amount).max(LEAST_CHANCE),
            false => self.prior(amount, capacity),
        }
    }

    pub fn prior(&self, amount: Msat, capacity: Msat) -> f64 {
        let step = amount.0 as f64 / capacity.0 as f64 * PRIOR_STEPS as f64;
        self.prior[(step as usize).min(PRIOR_STEPS - 1)]
    }

    /// `is_excused` says that the attempt went by terms that searches no longer use.
    pub fn learn(
        &mut self,
        graph: &Graph,
        (payer, hops): (NodeId, &[Hop]),
        fault: Option<&Fault>,
        is_excused: bool,
    ) {
        if self.tried.len() >= MAX_TRIED || self.pairs.len() >= MAX_PAIRS {
            *self = Self { now: self.now, ..Self::new() };
        }
        if let (Some(Fault { from: Some(0), .. }), [first, ..]) = (fault, hops) {
            self.refusals.insert(first.scid, Mark { at: self.now, amount: first.amount });
            return;
        }
        let senders = [payer].into_iter().chain(hops.iter().map(|hop| hop.node));
        for (index, (from, hop)) in senders.zip(hops).enumerate() {
            let outcome = match fault.map(|fault| (fault.from, fault.code)) {
                None => Outcome::Settled,
                // Any node may have garbled the failure, so the whole route is avoided.
                Some((None, _)) if index > 0 || hops.len() == 1 => Outcome::Failed(hop.amount),
                Some((None, _)) => continue,
                Some((Some(at), code))
                    if at == index + 1 && at < hops.len() && code & NODE != 0 =>
                {
                    self.down.insert(hop.node, self.now);
                    // The fault is the node's, and our own channel to it has other uses.
                    if index == 0 { Outcome::Passed } else { Outcome::Failed(Msat::ZERO) }
                }
                Some((Some(at), _)) if index < at => Outcome::Passed,
                Some((Some(at), _)) if index > at => break,
                Some(_) if is_excused => break,
                Some((_, code)) if code == TEMPORARY_CHANNEL_FAILURE => Outcome::Failed(hop.amount),
                Some(_) => Outcome::Failed(Msat::ZERO),
            };
            if matches!(outcome, Outcome::Failed(Msat::ZERO)) {
                let pair = [from, hop.node];
                if fault.is_some_and(|it| UNUSABLE_CHANNEL.contains(&it.code)) {
                    self.unusable.entry(pair).or_default().insert(hop.scid, self.now);
                } else {
                    self.unusable.remove(&pair);
                }
            }
            self.note(graph, from, hop, outcome);
        }
    }

    fn note(&mut self, graph: &Graph, from: NodeId, hop: &Hop, outcome: Outcome) {
        let (at, history) = (self.now, self.pairs.entry([from, hop.node]).or_default());
        let amount = if let Outcome::Failed(amount) = outcome {
            history.failure = Some(Mark { at, amount });
            history.success.take_if(|success| success.amount >= amount);
            // LDK takes this for the most that may pass.
            amount.saturating_sub(Msat(1))
        } else {
            self.down.remove(&from);
            history.success = Some(Mark { at, amount: hop.amount });
            history.failure.take_if(|failure| failure.amount <= hop.amount);
            hop.amount
        };
        let pair = [from.min(hop.node), from.max(hop.node)];
        let Some(channel) = graph.channel(hop.scid).filter(|it| it.ends == pair) else { return };
        let Some(capacity) = channel.capacity() else { return };
        if self.tried.insert(hop.scid) {
            self.add(hop.scid, capacity);
        }
        let step = RouteHop {
            pubkey: self.ends[usize::from(hop.node > from)],
            node_features: NodeFeatures::empty(),
            short_channel_id: hop.scid.0,
            channel_features: ChannelFeatures::empty(),
            fee_msat: amount.min(capacity.into()).0,
            cltv_expiry_delta: 0,
            maybe_announced_channel: true,
        };
        let path = Path { hops: vec![step], blinded_tail: None };
        match outcome {
            Outcome::Settled => self.scorer.payment_path_successful(&path, at),
            Outcome::Passed => self.scorer.probe_successful(&path, at),
            Outcome::Failed(_) => self.scorer.payment_path_failed(&path, hop.scid.0, at),
        }
    }

    /// Recent attempts may leave no doubt. Otherwise the channel's long record counts too.
    fn estimate(&self, scid: ShortChannelId, to: usize, amount: Msat) -> f64 {
        let (scorer, parameters) = (&self.scorer, &self.parameters);
        let (scid, to) = (scid.0, gossip::NodeId::from_pubkey(&self.ends[to]));
        let live =
            scorer.live_estimated_payment_success_probability(scid, &to, amount.0, parameters);
        let long = || {
            scorer.historical_estimated_payment_success_probability(
                scid, &to, amount.0, parameters, true,
            )
        };
        live.map_or(0.0, |live| if live == 1.0 { live } else { live.min(long().unwrap_or(live)) })
    }

    fn add(&self, scid: ShortChannelId, capacity: Amount) {
        let [one, two] = self.ends.map(|key| gossip::NodeId::from_pubkey(&key));
        let (sat, features) = (Some(capacity.to_sat()), ChannelFeatures::empty());
        let added =
            self.graph.add_channel_from_partial_announcement(scid.0, sat, 0, features, one, two);
        // LDK refuses an update that is not of about the present time by the system's clock.
        let timestamp = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as u32;
        let update = |channel_flags| {
            self.graph.update_channel_unsigned(&UnsignedChannelUpdate {
                chain_hash: ChainHash::BITCOIN,
                short_channel_id: scid.0,
                timestamp,
                message_flags: 1,
                channel_flags,
                cltv_expiry_delta: 0,
                htlc_minimum_msat: 0,
                htlc_maximum_msat: Msat::from(capacity).0,
                fee_base_msat: 0,
                fee_proportional_millionths: 0,
                excess_data: Vec::new(),
            })
        };
        if let Err(error) = added.and_then(|()| update(0)).and_then(|()| update(1)) {
            tracing::warn!(%scid, error.err, "cannot score a channel");
        }
    }
}
