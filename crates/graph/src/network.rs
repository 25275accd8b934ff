//! The graph and the scores, as threads share them.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bitcoin::constants::ChainHash;
use parking_lot::{Mutex, RwLock};
use picket_channel::{Fault, Hop};
use picket_channel::{NodeId, Preimage};

use crate::policy::with_fees;
use crate::relay::Relay;
use crate::scores::{OUTDATED_POLICY, Scores};
use crate::search::Search;
use crate::{File, Graph, PairHistory, Policy, Query, Route};

/// What the node knows of the network. Methods may block, and times are since the Unix epoch.
pub struct Network {
    pub(crate) node_id: NodeId,
    pub(crate) chain_hash: ChainHash,
    pub(crate) file: File,
    /// It may wait for the disk. Lock it before the graph.
    pub(crate) relay: Mutex<Relay>,
    /// Read at first use, so that a takeover does not wait for it.
    loaded: OnceLock<Loaded>,
    is_synced: AtomicBool,
}

struct Loaded {
    graph: RwLock<Graph>,
    /// A search holds this, so searches take one core at most. Lock it before the graph.
    scores: Mutex<Scores>,
    former_sources: Vec<NodeId>,
}

impl Network {
    /// The network as `file` has it, for the node with this id.
    pub fn new(node_id: NodeId, chain_hash: ChainHash, file: File) -> Self {
        let relay = Relay::new(file.0.with_file_name("")).into();
        Self { node_id, chain_hash, file, relay, loaded: OnceLock::new(), is_synced: false.into() }
    }

    fn loaded(&self) -> &Loaded {
        self.loaded.get_or_init(|| {
            let (graph, former_sources) = self.file.load(self.chain_hash);
            Loaded { graph: graph.into(), scores: Scores::new().into(), former_sources }
        })
    }

    /// Looks at the graph.
    pub fn read<T>(&self, look: impl FnOnce(&Graph) -> T) -> T {
        look(&self.loaded().graph.read())
    }

    /// Changes the graph.
    pub fn write<T>(&self, change: impl FnOnce(&mut Graph) -> T) -> T {
        change(&mut self.loaded().graph.write())
    }

    /// Whether the graph has all that one of its sources has, checked against the chain. It never
    /// blocks.
    pub fn is_synced(&self) -> bool {
        self.is_synced.load(Relaxed)
    }

    /// Whether it has a signed announcement of this node to pass on.
    pub fn can_announce(&self, id: &NodeId) -> bool {
        self.relay.lock().node_time(id).is_some()
    }

    pub(crate) fn set_synced(&self, is_synced: bool) {
        self.is_synced.store(is_synced, Relaxed);
    }

    pub(crate) fn former_sources(&self) -> &[NodeId] {
        &self.loaded().former_sources
    }

    /// The best route, by its fees and its chance of success.
    pub fn find_route(&self, query: &Query, now: Duration) -> Option<Route> {
        self.search(query, now, |search| search.best())
    }

    /// The cheapest route through exactly these nodes, the last of which is the query's target.
    /// The error is the index of a node that no channel reaches with the amount.
    pub fn build_route(
        &self,
        query: &Query,
        nodes: &[NodeId],
        now: Duration,
    ) -> Result<Route, usize> {
        self.search(query, now, |search| search.through(nodes))
    }

    fn search<T>(&self, query: &Query, now: Duration, run: impl FnOnce(Search) -> T) -> T {
        let mut scores = self.loaded().scores.lock();
        scores.advance(now);
        self.read(|graph| {
            scores.note_inbound_fees(graph, query.edges.iter());
            run(Search::new(graph, &scores, query))
        })
    }

    /// Learns from how an attempt along `hops` ended.
    pub fn learn(&self, hops: &[Hop], result: &Result<Preimage, Fault>, now: Duration) {
        let is_news = result.as_ref().err().and_then(Fault::update).is_some_and(|update| {
            let before = self.read(Graph::revision);
            // Passing it on would show who paid.
            self.learn_update(&update, false, now.as_secs() as u32).is_ok()
                && self.read(Graph::revision) != before
        });
        let mut scores = self.loaded().scores.lock();
        scores.advance(now);
        self.read(|graph| {
            let terms = result.as_ref().err().and_then(|fault| terms(hops, fault));
            let is_excused = terms.is_some_and(|(refused @ [into, out], policy)| {
                let (from, scid) = (into.node, out.scid);
                let is_amended = scores.amend(from, scid, policy) && graph.channel(scid).is_none();
                let public = |scid| {
                    let channel = graph.channel(scid)?;
                    channel.policies[channel.ends.iter().position(|end| *end == from)?]
                };
                // The way in may be known twice, and a search takes the cheaper.
                let announced = public(into.scid).map(|policy| policy.inbound);
                let given = scores.inbound_fee(from, into.scid);
                let inbound =
                    [given.or(announced), announced.or(given)].map(Option::unwrap_or_default);
                let is_missed = |policy| inbound.iter().all(|fee| misses(refused, &policy, *fee));
                // Another attempt, or gossip, may have brought the terms first.
                let was_outdated = is_missed(policy) && public(scid).is_none_or(is_missed);
                (is_news || is_amended || was_outdated) && scores.excuse(from, scid)
            });
            scores.learn(graph, (self.node_id, hops), result.as_ref().err(), is_excused)
        });
    }

    /// What attempts have shown of each pair of nodes, from the first to the second.
    pub fn history(&self) -> Vec<([NodeId; 2], PairHistory)> {
        self.loaded().scores.lock().history().collect()
    }

    /// Forgets what attempts have shown.
    pub fn forget(&self) {
        *self.loaded().scores.lock() = Scores::new();
    }
}

/// The HTLCs into and out of the node that refused a forward for its terms, and the terms that it
/// signed.
fn terms<'a>(hops: &'a [Hop], fault: &Fault) -> Option<([&'a Hop; 2], Policy)> {
    let at = fault.from.filter(|_| OUTDATED_POLICY.contains(&fault.code))?;
    let (into, out) = (hops.get(at.checked_sub(1)?)?, hops.get(at)?);
    let update = fault.update()?;
    let is_signed = picket_gossip::verify(&update.contents, &update.signature, &into.node);
    is_signed.then(|| ([into, out], Policy::of(&update.contents)))
}

/// Whether a forward falls short of what a search would offer for `policy` and this `inbound` fee.
fn misses([into, out]: [&Hop; 2], policy: &Policy, inbound: (i32, i32)) -> bool {
    out.amount < policy.min_htlc
        || into.amount < with_fees(out.amount, policy.fee(out.amount), inbound)
        || into.expiry < out.expiry.plus(policy.expiry_delta.into())
}
