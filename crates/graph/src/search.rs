//! Finding a route: Dijkstra's search from the payee back to the payer, since each node's fee
//! depends on what it must pass on. The two may be the same node.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap, HashSet};

use picket_channel::{Height, Msat, NodeId, ShortChannelId};
use picket_channel::{Hop, Path};

use crate::policy::with_fees;
use crate::scores::Scores;
use crate::{Graph, Policy};

// LDK's default prices, as a fixed part in msat and a share of the amount: of each hop, and of
// making success ten times less likely.
const PER_HOP: (f64, f64) = (1_024.0, 0.000_122);
const PER_TENFOLD_RISK: (f64, f64) = (10_000.0, 0.001_19);
/// LND's price of locking up one msat for one block.
const PER_BLOCK: f64 = 15e-9;
/// The chance that a channel whose funding is spent still works, so that it is tried last.
const SPLICED: f64 = 1e-6;

/// One direction of a channel that is not in the graph: the node's own, or from a route hint.
#[derive(Clone, Copy, Debug)]
pub struct Edge {
    /// The sender and the receiver.
    pub pair: [NodeId; 2],
    /// The id by which the sender knows it.
    pub scid: ShortChannelId,
    /// The sender's terms. The largest HTLC is taken to be certain to pass.
    pub policy: Policy,
    /// The receiver's [`Policy::inbound`].
    pub inbound: (i32, i32),
}

/// What a route must do.
#[derive(Clone, Debug)]
pub struct Query {
    /// The payer.
    pub source: NodeId,
    /// The payee.
    pub target: NodeId,
    /// What the payee gets.
    pub amount: Msat,
    /// The expiry of the payee's HTLC.
    pub final_expiry: Height,
    /// The latest expiry of the payer's.
    pub max_expiry: Height,
    /// The most that all fees may come to.
    pub fee_limit: Msat,
    /// Channels beyond the graph's.
    pub edges: Vec<Edge>,
    /// What the onion must hold beside the hops.
    pub ending: Ending,
    /// If not empty, the channels by which the route may leave.
    pub first_hops: HashSet<ShortChannelId>,
    /// The node before the payee, if it is prescribed.
    pub last_hop: Option<NodeId>,
    /// Nodes that must not send or forward.
    pub ignored_nodes: HashSet<NodeId>,
    /// Senders and receivers that must not follow each other.
    pub ignored_pairs: HashSet<[NodeId; 2]>,
    /// Whether to go by what earlier attempts have shown.
    pub uses_history: bool,
}

/// The end of a route, with its [size](Path::ending_bytes).
#[derive(Clone, Debug)]
pub enum Ending {
    /// The target is the payee.
    Plain(usize),
    /// The edges to the target are these blinded paths. Their first nodes take the payee's word for
    /// their fees, so no inbound discount counts there.
    Blinded(HashMap<ShortChannelId, usize>),
}

/// A way to pay.
#[derive(Clone, Debug, PartialEq)]
pub struct Route {
    /// Its HTLCs, from the payer's on.
    pub hops: Vec<Hop>,
    /// The estimated chance that it succeeds.
    pub chance: f64,
}

impl Query {
    /// With no limits, and no channels but the graph's.
    pub fn new(source: NodeId, target: NodeId, amount: Msat, final_expiry: Height) -> Self {
        Self {
            source,
            target,
            amount,
            final_expiry,
            max_expiry: Height(u32::MAX),
            fee_limit: Msat(u64::MAX),
            edges: Vec::new(),
            ending: Ending::Plain(0),
            first_hops: HashSet::new(),
            last_hop: None,
            ignored_nodes: HashSet::new(),
            ignored_pairs: HashSet::new(),
            uses_history: true,
        }
        .ending_in(&Path::default())
    }

    /// Leaves room in the onion for what `path` tells the payee.
    pub fn ending_in(self, path: &Path) -> Self {
        let ending = Ending::Plain(path.ending_bytes(None, self.amount, self.final_expiry));
        Self { ending, ..self }
    }
}

pub(crate) struct Search<'a> {
    graph: &'a Graph,
    scores: &'a Scores,
    query: &'a Query,
    edges_to: HashMap<NodeId, Vec<&'a Edge>>,
    /// Whether a way has been given up for the onion's size alone.
    has_overflowed: Cell<bool>,
}

/// A way into a node.
struct Way {
    edge: Edge,
    /// `None` if the balance is not in question.
    capacity: Option<Msat>,
}

/// A way from `node` to the payee.
#[derive(Clone, Copy)]
struct Tail {
    node: NodeId,
    /// The HTLC that `node` sends, and the index of the tail that follows it.
    next: Option<(Hop, usize)>,
    /// What `node` passes on, and its fee for that.
    amount: Msat,
    fee: Msat,
    /// Of the HTLC that `node` must be sent.
    expiry: Height,
    hops: usize,
    /// What it takes of the onion.
    bytes: usize,
    /// The channel by which a loop comes back, unless the query names those that it may leave by.
    home: Option<ShortChannelId>,
    chance: f64,
    /// In msat, what it costs beyond fees.
    penalty: f64,
    /// Whether it is ranked as if `node` were reached by its largest inbound discount.
    is_hopeful: bool,
}

impl<'a> Search<'a> {
    pub fn new(graph: &'a Graph, scores: &'a Scores, query: &'a Query) -> Self {
        let mut edges_to = HashMap::<_, Vec<_>>::new();
        query.edges.iter().for_each(|edge| edges_to.entry(edge.pair[1]).or_default().push(edge));
        Self { graph, scores, query, edges_to, has_overflowed: Cell::new(false) }
    }

    /// The likeliest way from a node may cost too much where a cheaper one would do. So if the
    /// search fails, it is repeated by fees alone. The cheapest may in turn be too long for the onion.
    pub fn best(&self) -> Option<Route> {
        let by_length = || self.has_overflowed.get().then(|| self.cheapest(0.0, true))?;
        self.cheapest(1.0, false).or_else(|| self.cheapest(0.0, false)).or_else(by_length)
    }

    /// If it `keeps_shorter` ways, it also goes on from a node by each that is dearer and shorter.
    fn cheapest(&self, penalty_weight: f64, keeps_shorter: bool) -> Option<Route> {
        let length = |tail: &Tail| if keeps_shorter { tail.bytes } else { 0 };
        let Query { source, target, .. } = *self.query;
        let mut tails = vec![self.arrival()];
        let mut queue = BinaryHeap::from([Reverse((0, 0))]);
        // The least cost so far from each node at each length, and the length of its last final way.
        let (mut costs, mut finals) = (HashMap::new(), HashMap::new());
        // A loop keeps two ways from each node, since it may not leave by the best one's home.
        let mut homes = HashMap::<_, usize>::new();
        let mut discounts = HashMap::new();
        while let Some(Reverse((_, index))) = queue.pop() {
            let tail = tails[index];
            if index > 0 && tail.node == source {
                return Some(route(&tails, index));
            }
            if index > 0 {
                let last = finals.entry((tail.node, tail.home, tail.is_hopeful));
                let last = last.or_insert(usize::MAX);
                if *last <= length(&tail) {
                    continue;
                }
                *last = length(&tail);
            }
            if tail.home.is_some() {
                let kept = homes.entry((tail.node, tail.is_hopeful, length(&tail))).or_default();
                *kept += 1;
                if *kept > 2 {
                    continue;
                }
            }
            for way in self.ways_into(tail.node) {
                let from = way.edge.pair[0];
                let discount = *discounts.entry(from).or_insert_with(|| self.best_discount(from));
                // A discount can cancel the fee of a way that would never be looked at for its own cost.
                for is_hopeful in
                    [false, true].into_iter().take(1 + usize::from(discount != (0, 0)))
                {
                    let place = (from, tail.home, is_hopeful);
                    if finals.get(&place).is_some_and(|last| *last <= length(&tail))
                        || from == target && from != source
                        || discount != (0, 0) && steps(&tails, index).any(|hop| hop.node == from)
                    {
                        continue;
                    }
                    let Some(longer) = self.extend(&tail, index, &way) else { break };
                    let inbound = if is_hopeful { discount } else { (0, 0) };
                    let total = with_fees(longer.amount, longer.fee, inbound).0;
                    let cost = total.saturating_add((penalty_weight * longer.penalty) as u64);
                    let known = costs.entry((from, longer.home, is_hopeful, length(&longer)));
                    let known = known.or_insert(u64::MAX);
                    if cost < *known {
                        *known = cost;
                        queue.push(Reverse((cost, tails.len())));
                        tails.push(Tail { is_hopeful, ..longer });
                    }
                }
            }
        }
        None
    }

    /// No way into `node` has a lower base or rate.
    fn best_discount(&self, node: NodeId) -> (i32, i32) {
        let ways = self.ways_into(node).filter(|_| node != self.query.source);
        ways.map(|way| way.edge.inbound)
            .fold((0, 0), |best, it| (best.0.min(it.0), best.1.min(it.1)))
    }

    pub fn through(&self, nodes: &[NodeId]) -> Result<Route, usize> {
        let mut tails = vec![self.arrival()];
        for (position, to) in nodes.iter().enumerate().rev() {
            let from = position.checked_sub(1).map_or(self.query.source, |before| nodes[before]);
            let index = tails.len() - 1;
            let ways = self.ways_into(*to).filter(|way| way.edge.pair[0] == from);
            let longer = ways.filter_map(|way| self.extend(&tails[index], index, &way));
            tails.push(longer.min_by_key(Tail::total).ok_or(position)?);
        }
        Ok(route(&tails, tails.len() - 1))
    }

    fn arrival(&self) -> Tail {
        let Query { target: node, amount, final_expiry: expiry, .. } = *self.query;
        Tail {
            node,
            next: None,
            amount,
            fee: Msat::ZERO,
            expiry,
            hops: 0,
            bytes: 0,
            home: None,
            chance: 1.0,
            penalty: 0.0,
            is_hopeful: false,
        }
    }

    fn ways_into(&self, to: NodeId) -> impl Iterator<Item = Way> {
        let given = self.edges_to.get(&to).into_iter().flatten();
        let given = given.map(|&&edge| Way { edge: self.scores.amended(edge), capacity: None });
        given.chain(self.graph.channels_of(&to).filter_map(move |(scid, channel)| {
            let from = usize::from(channel.ends[0] == to);
            let policy = channel.policies[from]?;
            let inbound = channel.policies[1 - from].map(|it| it.inbound).unwrap_or_default();
            Some(Way {
                edge: Edge { pair: [channel.ends[from], to], scid, policy, inbound },
                capacity: Some(channel.capacity().map_or(policy.max_htlc, Msat::from)),
            })
        }))
    }

    /// `tail`, which is at `index`, with `way` put before it, if the query allows that.
    fn extend(&self, tail: &Tail, index: usize, way: &Way) -> Option<Tail> {
        let (query, Edge { pair: pair @ [from, to], scid, policy, inbound }) =
            (self.query, way.edge);
        let (is_first, is_last) = (from == query.source, tail.next.is_none());
        let begins_blinded = matches!(query.ending, Ending::Blinded(_)) && tail.hops == 1;
        let inbound = if begins_blinded { (0, 0) } else { inbound };
        let amount = if is_last { tail.amount } else { with_fees(tail.amount, tail.fee, inbound) };
        let (fee, delta) = match is_first {
            true => (Msat::ZERO, 0),
            false => (policy.fee(amount), policy.expiry_delta),
        };
        let expiry = tail.expiry.plus(delta.into());
        let is_open_loop = query.source == query.target && query.first_hops.is_empty();
        let is_allowed = policy.carries(amount)
            && way.capacity.is_none_or(|capacity| amount <= capacity)
            // Not yet with `fee`, which the sender's inbound discount may cancel.
            && amount - query.amount <= query.fee_limit
            && expiry <= query.max_expiry
            && tail.next.is_none_or(|(next, _)| next.scid != scid)
            && (!is_last || query.last_hop.is_none_or(|last| last == from))
            // A loop may not come back by a channel that it is to leave by.
            && (query.first_hops.is_empty() || query.first_hops.contains(&scid) == is_first)
            && tail.home != Some(scid)
            && !query.ignored_nodes.contains(&from)
            && !query.ignored_pairs.contains(&pair)
            && !(query.uses_history && self.scores.shuns(scid, pair, amount, is_first));
        if !is_allowed {
            return None;
        }
        let hop = Hop { node: to, scid, amount, expiry: tail.expiry };
        let told = if is_first { 0 } else { hop.onion_bytes() };
        let bytes = match &query.ending {
            _ if !is_last => tail.bytes + told,
            Ending::Plain(payees) => payees + told,
            Ending::Blinded(paths) => *paths.get(&scid)?,
        };
        if bytes > Path::ONION_BYTES {
            self.has_overflowed.set(true);
            return None;
        }
        let chance = way.capacity.map_or(1.0, |capacity| match query.uses_history {
            true => self.scores.chance(scid, pair, amount, capacity),
            false => self.scores.prior(amount, capacity),
        });
        let chance = if self.graph.spent.contains_key(&scid) { chance * SPLICED } else { chance };
        let price = |(fixed, share): (f64, f64)| fixed + share * amount.0 as f64;
        let penalty = price(PER_HOP) - price(PER_TENFOLD_RISK) * chance.log10()
            + PER_BLOCK * f64::from(delta) * amount.0 as f64;
        (chance > 0.0).then_some(Tail {
            node: from,
            next: Some((hop, index)),
            amount,
            fee,
            expiry,
            hops: tail.hops + 1,
            bytes,
            home: tail.home.or(is_open_loop.then_some(scid)),
            chance: tail.chance * chance,
            penalty: tail.penalty + penalty,
            is_hopeful: false,
        })
    }
}

impl Tail {
    /// In msat, with its node's fee.
    fn total(&self) -> u64 {
        self.amount.0.saturating_add(self.fee.0)
    }
}

fn steps(tails: &[Tail], first: usize) -> impl Iterator<Item = Hop> {
    std::iter::successors(tails[first].next, |(_, index)| tails[*index].next).map(|(hop, _)| hop)
}

fn route(tails: &[Tail], first: usize) -> Route {
    Route { hops: steps(tails, first).collect(), chance: tails[first].chance }
}
