//! `QueryRoutes`, `BuildRoute`, and what attempts have taught.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use picket_channel::{
    Direction, Hop, Msat, NodeId, Path, PaymentHash, Point, ShortChannelId, Side,
};
use picket_graph::{Edge, Mark, Network, Policy, Query};
use tonic::Status;

use super::routes::either_unit;
use super::sending::LOOK_AGAIN_AFTER;
use super::{graph, routes, signed, whole_sat};
use crate::active::Active;
use crate::input::parse_node_id;
use crate::instance::Instance;
use crate::model::{Channel, Stage, View};
use crate::proto::lnrpc::fee_limit::Limit;
use crate::proto::lnrpc::{FeeLimit, QueryRoutesRequest, QueryRoutesResponse, RouteHint};
use crate::proto::routerrpc::*;

// Clients look for these texts.
const NO_ROUTE: &str = "unable to find a path to destination";
const NO_CHANNEL: &str = "no matching outgoing channel available for node";

/// LND's default.
pub const FINAL_BLOCKS: u32 = 80;
/// Other nodes refuse an HTLC that expires later than this.
const MAX_BLOCKS: u32 = 2016;
const MAX_HINTS: usize = 400;
/// The weight that an HTLC adds to a commitment.
const HTLC_WEIGHT: u64 = 172;

/// The part that every request for a route has.
pub struct Wish {
    pub target: NodeId,
    pub final_blocks: u32,
    /// From [`cltv_limit`].
    pub cltv_limit: u32,
    /// The payment whose own HTLCs are not counted against the balances.
    pub hash: Option<PaymentHash>,
    pub first_hops: Vec<u64>,
    pub last_hop: Option<NodeId>,
    pub hints: Vec<Edge>,
}

impl Wish {
    /// The query for a route from this node, with what the payment's `other` parts leave of the
    /// channels in usable stages.
    pub fn query_over(
        &self,
        view: &View,
        amount: Msat,
        other: &[Path],
        is_usable: fn(Stage) -> bool,
    ) -> Query {
        let (us, tip) = (view.snapshot.node_id, view.snapshot.tip.height);
        let name = |id: &u64| view.with_scid(*id).map_or(ShortChannelId(*id), name);
        let first_hops: HashSet<_> =
            self.first_hops.iter().filter(|id| **id != 0).map(name).collect();
        let mut usable = Vec::from_iter(view.open_channels().filter(|it| is_usable(it.stage)));
        // Of equal channels the search takes the first, which should have the most slots free.
        usable.sort_by_key(|channel| channel.htlcs.len());
        let taken = |to, scid| {
            let way = (to, id_at_sender(view, to, scid));
            let hops = other.iter().flat_map(|path| &path.hops);
            hops.filter(|hop| (hop.node, hop.scid) == way).map(|hop| hop.amount).sum()
        };
        let own =
            usable.into_iter().flat_map(|it| edges(us, it, self.target == us, self.hash, taken));
        // Most requests name their ends, and need two of thousands.
        let own = own.filter(|edge| match edge.pair[0] == us {
            true => first_hops.is_empty() || first_hops.contains(&edge.scid),
            false => self.last_hop.is_none_or(|last| last == edge.pair[0]),
        });
        let hints = self.hints.iter().filter(|hint| !hint.pair.contains(&us)).copied();
        Query {
            max_expiry: tip.plus(self.cltv_limit),
            edges: own.chain(hints).collect(),
            first_hops,
            last_hop: self.last_hop,
            ..Query::new(us, self.target, amount, tip.plus(self.final_blocks))
        }
    }
}

pub fn is_active(stage: Stage) -> bool {
    stage == Stage::Active
}

/// Whether a channel is usable, or will be once its peer is back.
pub fn is_due(stage: Stage) -> bool {
    matches!(stage, Stage::Active | Stage::Inactive | Stage::InDoubt)
}

/// What `find` makes of the usable channels. Just after an outage it waits for a peer that it needs,
/// since a tool takes "no route" for a fact.
async fn once_reconnected<T: Send + 'static>(
    active: &Active,
    find: impl Fn(&View, fn(Stage) -> bool, &Network) -> Result<T, Status> + Send + Sync + 'static,
) -> Result<T, Status> {
    let find = Arc::new(find);
    loop {
        let (view, find) = (active.view().await?, find.clone());
        let may_wait = view.snapshot.is_reconnecting;
        let look = move |network: &Network| {
            let found = find(&view, is_active, network);
            let waits = may_wait && found.is_err() && find(&view, is_due, network).is_ok();
            (!waits).then_some(found)
        };
        match active.with_network(look).await? {
            Some(found) => return found,
            None => tokio::time::sleep(LOOK_AGAIN_AFTER).await,
        }
    }
}

/// The most blocks for which an HTLC of ours may be out. The caller gives 0 for no limit.
pub fn cltv_limit(instance: &Instance, asked: u32) -> u32 {
    let most = MAX_BLOCKS.min(instance.member.choices().settings().fees.max_expiry.into());
    if asked == 0 { most } else { asked.min(most) }
}

/// A search knows both directions of a channel by our id. This is the one for the onion: a peer
/// forwards to us only by the real id, or by the alias that it chose itself. LND takes only that
/// on a private channel.
pub fn id_at_sender(view: &View, to: NodeId, scid: ShortChannelId) -> ShortChannelId {
    let needs_alias = |it: &&Channel| it.alias == scid || !it.terms.public;
    let channel =
        view.with_scid(scid.0).filter(|it| to == view.snapshot.node_id && needs_alias(it));
    channel.and_then(|it| it.peer_alias).unwrap_or(scid)
}

/// The hops of a route that a search has found, as the onion must name them.
pub fn onion_hops(view: &View, route: &picket_graph::Route) -> Vec<Hop> {
    let named = |hop: &Hop| Hop { scid: id_at_sender(view, hop.node, hop.scid), ..*hop };
    route.hops.iter().map(named).collect()
}

fn name(channel: &Channel) -> ShortChannelId {
    channel.scid.filter(|_| !channel.terms.alias_only).unwrap_or(channel.alias)
}

/// Our direction of a channel and, for a loop, the peer's, each for as much as it can carry now
/// in one HTLC, beside what other parts have `taken` towards that node.
fn edges(
    us: NodeId,
    channel: &Channel,
    is_loop: bool,
    hash: Option<PaymentHash>,
    taken: impl Fn(NodeId, ShortChannelId) -> Msat,
) -> impl Iterator<Item = Edge> {
    let (terms, scid) = (&channel.terms, name(channel));
    let within_means = |side, policy: Policy| {
        let (sender, receiver, direction) = match side {
            Side::Local => (&terms.local, &terms.remote, Direction::Outgoing),
            Side::Remote => (&terms.remote, &terms.local, Direction::Incoming),
        };
        let own =
            channel.htlcs.iter().filter(|it| (Some(it.hash), it.direction) == (hash, direction));
        let spendable = channel.spendable(side) + own.map(|it| it.amount).sum();
        // BOLT 2 has the funder keep enough for this HTLC and another, at twice the fee rate.
        let balances = channel.balances;
        let mut buffer = balances.funder_cost + balances.feerate.fee(4 * HTLC_WEIGHT);
        if side == Side::Local {
            let incoming = channel.htlcs.iter().filter(|it| it.direction == Direction::Incoming);
            let ours = terms.fee_buffer(
                channel.funding.capacity,
                balances.feerate,
                channel.htlcs.len() + 1,
                incoming.count(),
            );
            buffer = buffer.max(ours.checked_sub(balances.funder_cost).unwrap_or_default());
        }
        let kept = sender.reserve + if side == terms.funder { buffer } else { Default::default() };
        let most = spendable.saturating_sub(kept.into()).min(receiver.max_in_flight);
        let to = if side == Side::Local { channel.peer } else { us };
        Policy { max_htlc: policy.max_htlc.min(most.saturating_sub(taken(to, scid))), ..policy }
    };
    // The operator's bounds are for forwards.
    let unbound = Policy {
        disabled: false,
        min_htlc: terms.remote.htlc_minimum,
        max_htlc: channel.funding.capacity.into(),
        ..graph::policy(channel.policy)
    };
    let ours = Edge {
        pair: [us, channel.peer],
        scid,
        policy: within_means(Side::Local, unbound),
        inbound: channel.peer_policy.map(|policy| policy.inbound).unwrap_or_default(),
    };
    let theirs = channel.peer_policy.filter(|_| is_loop).map(|policy| Edge {
        pair: [channel.peer, us],
        scid,
        policy: within_means(Side::Remote, graph::policy(policy)),
        inbound: (0, 0),
    });
    [ours].into_iter().chain(theirs)
}

pub fn hints(routes: &[RouteHint], target: NodeId) -> Result<Vec<Edge>, Status> {
    if routes.iter().map(|route| route.hop_hints.len()).sum::<usize>() > MAX_HINTS {
        return Err(Status::invalid_argument(format!("there may be {MAX_HINTS} hop hints")));
    }
    let mut edges = Vec::new();
    for route in routes {
        let mut to = target;
        for hop in route.hop_hints.iter().rev() {
            let from = parse_node_id(&hop.node_id)?;
            let policy = Policy {
                expiry_delta: hop.cltv_expiry_delta.try_into().unwrap_or(u16::MAX),
                max_htlc: bitcoin::Amount::MAX_MONEY.into(),
                base_msat: hop.fee_base_msat,
                rate_ppm: hop.fee_proportional_millionths,
                ..Policy::default()
            };
            let scid = ShortChannelId(hop.chan_id);
            edges.push(Edge { pair: [from, to], scid, policy, inbound: (0, 0) });
            to = from;
        }
    }
    Ok(edges)
}

pub fn node_id(bytes: &[u8]) -> Result<NodeId, Status> {
    let id = bytes.try_into().map_err(|_| Status::invalid_argument("a node id has 33 bytes"));
    id.map(Point)
}

/// `None` if the field is empty.
pub fn optional<T>(
    bytes: &[u8],
    parse: impl FnOnce(&[u8]) -> Result<T, Status>,
) -> Result<Option<T>, Status> {
    (!bytes.is_empty()).then(|| parse(bytes)).transpose()
}

pub fn secret(bytes: &[u8]) -> Result<[u8; 32], Status> {
    bytes.try_into().map_err(|_| Status::invalid_argument("a payment address has 32 bytes"))
}

pub fn final_blocks(delta: i32) -> Result<u32, Status> {
    match u32::try_from(delta) {
        Ok(0) => Ok(FINAL_BLOCKS),
        Ok(blocks @ ..=MAX_BLOCKS) => Ok(blocks),
        _ => Err(Status::invalid_argument(format!("final_cltv_delta is at most {MAX_BLOCKS}"))),
    }
}

pub fn records(records: HashMap<u64, Vec<u8>>) -> Vec<(u64, Vec<u8>)> {
    let mut records = Vec::from_iter(records);
    records.sort();
    records
}

pub fn now() -> Duration {
    Duration::from_millis(picket_history::clock::unix_ms())
}

pub async fn query(
    instance: &Instance,
    request: QueryRoutesRequest,
) -> Result<QueryRoutesResponse, Status> {
    if !request.blinded_payment_paths.is_empty() {
        return Err(Status::unimplemented("give a blinded invoice to SendPaymentV2 instead"));
    }
    let (target, amount) =
        (parse_node_id(&request.pub_key)?, either_unit(request.amt, request.amt_msat)?);
    if amount == Msat::ZERO {
        return Err(Status::invalid_argument("the amount is missing"));
    }
    let wish = Wish {
        target,
        final_blocks: final_blocks(request.final_cltv_delta)?,
        cltv_limit: cltv_limit(instance, request.cltv_limit),
        hash: None,
        first_hops: [&request.outgoing_chan_ids[..], &[request.outgoing_chan_id]].concat(),
        last_hop: optional(&request.last_hop_pubkey, node_id)?,
        hints: hints(&request.route_hints, target)?,
    };
    let find = move |view: &View, is_usable, network: &Network| {
        let query = wish.query_over(view, amount, &[], is_usable);
        find_route(query, &request, &wish.hints, view, network)
    };
    once_reconnected(instance.active()?, find).await
}

fn find_route(
    mut query: Query,
    request: &QueryRoutesRequest,
    hints: &[Edge],
    view: &View,
    network: &Network,
) -> Result<QueryRoutesResponse, Status> {
    let amount = query.amount;
    query.uses_history = request.use_mission_control;
    query.fee_limit = match request.fee_limit.and_then(|limit| limit.limit) {
        Some(Limit::Fixed(sat)) => either_unit(sat, 0)?,
        Some(Limit::FixedMsat(limit)) => either_unit(0, limit)?,
        Some(Limit::Percent(percent)) => {
            Msat(amount.0.saturating_mul(percent.try_into().unwrap_or_default()) / 100)
        }
        // LND's default.
        None => Msat(if amount.0 <= 1_000_000 { amount.0 } else { amount.0 / 20 }),
    };
    if !request.source_pub_key.is_empty() {
        let (us, source) = (query.source, parse_node_id(&request.source_pub_key)?);
        if source != us {
            let public = view.open_channels().filter(|it| it.terms.public);
            let announced = public.flat_map(|it| {
                let (ours, theirs) = (Some(it.policy), it.peer_policy);
                let sides = [([us, it.peer], ours, theirs), ([it.peer, us], theirs, ours)];
                sides.into_iter().filter_map(|(pair, policy, opposite)| {
                    let inbound = opposite.map(|it| it.inbound).unwrap_or_default();
                    Some(Edge { pair, scid: it.scid?, policy: graph::policy(policy?), inbound })
                })
            });
            query.edges = announced.chain(hints.iter().copied()).collect();
            query.source = source;
        }
    }
    for id in &request.ignored_nodes {
        query.ignored_nodes.insert(node_id(id)?);
    }
    for pair in &request.ignored_pairs {
        query.ignored_pairs.insert([node_id(&pair.from)?, node_id(&pair.to)?]);
    }
    for edge in &request.ignored_edges {
        let scid = ShortChannelId(edge.channel_id);
        let own = view.with_scid(scid.0).map(|it| [view.snapshot.node_id, it.peer]);
        let ends = own.or_else(|| network.read(|it| Some(it.channel(scid)?.ends)));
        let Some(mut ends) = ends else { continue };
        ends.sort_by(|a, b| if edge.direction_reverse { b.cmp(a) } else { a.cmp(b) });
        query.ignored_pairs.insert(ends);
    }
    let records = records(request.dest_custom_records.clone());
    let ending = Path { total: amount, records, ..Path::default() };
    // Its caller may add an invoice's secret.
    let query = query.ending_in(&Path { secret: Some([0; 32]), ..ending.clone() });
    let found = network.find_route(&query, now()).ok_or(Status::unknown(NO_ROUTE))?;
    let path = Path { hops: onion_hops(view, &found), ..ending };
    let routes = vec![described(&path, view, network)];
    Ok(QueryRoutesResponse { routes, success_prob: found.chance })
}

/// The fee and the delay of the route that a payment would try first.
pub async fn estimate(
    instance: &Instance,
    request: RouteFeeRequest,
) -> Result<RouteFeeResponse, Status> {
    if !request.payment_request.is_empty() {
        return Err(Status::unimplemented(
            "probing for an invoice is not built; give `dest` and `amt_sat`",
        ));
    }
    let wanted = QueryRoutesRequest {
        pub_key: hex::encode(request.dest),
        amt: request.amt_sat,
        use_mission_control: true,
        // LND's: one bitcoin.
        fee_limit: Some(FeeLimit { limit: Some(Limit::Fixed(100_000_000)) }),
        ..Default::default()
    };
    let route = query(instance, wanted).await?.routes.remove(0);
    Ok(RouteFeeResponse {
        routing_fee_msat: route.total_fees_msat,
        time_lock_delay: route.total_time_lock.into(),
    })
}

pub async fn build(
    instance: &Instance,
    request: BuildRouteRequest,
) -> Result<BuildRouteResponse, Status> {
    routes::check_first_hop(&request.first_hop_custom_records)?;
    let nodes = request.hop_pubkeys.iter().map(|id| node_id(id)).collect::<Result<Vec<_>, _>>()?;
    let target = *nodes.last().ok_or(Status::invalid_argument("hop_pubkeys is empty"))?;
    let amount = either_unit(0, request.amt_msat)?;
    if amount == Msat::ZERO {
        return Err(Status::invalid_argument("amt_msat is missing"));
    }
    let secret = optional(&request.payment_addr, secret)?;
    let wish = Wish {
        target,
        final_blocks: final_blocks(request.final_cltv_delta)?,
        cltv_limit: cltv_limit(instance, 0),
        hash: None,
        first_hops: vec![request.outgoing_chan_id],
        last_hop: None,
        hints: Vec::new(),
    };
    let find = move |view: &View, is_usable, network: &Network| {
        let query = Query { uses_history: false, ..wish.query_over(view, amount, &[], is_usable) };
        let found = network.build_route(&query, &nodes, now()).map_err(|position| {
            let from = position.checked_sub(1).map_or(query.source, |before| nodes[before]);
            Status::unknown(format!("{NO_CHANNEL} {position} ({from})"))
        })?;
        let path =
            Path { hops: onion_hops(view, &found), secret, total: amount, ..Path::default() };
        Ok(BuildRouteResponse { route: Some(described(&path, view, network)) })
    };
    once_reconnected(instance.active()?, find).await
}

/// With each channel's capacity, by which tools size their probes.
fn described(path: &Path, view: &View, network: &Network) -> crate::proto::lnrpc::Route {
    let mut route = routes::route(path);
    for hop in &mut route.hops {
        let own = view.with_scid(hop.chan_id).map(|channel| channel.funding.capacity);
        let other = || network.read(|graph| graph.channel(ShortChannelId(hop.chan_id))?.capacity());
        // As in LND, a channel of unknown size is said to hold the HTLC.
        hop.chan_capacity = own.or_else(other).map_or(hop.amt_to_forward + hop.fee, super::sat);
    }
    route
}

pub fn history(network: &Network) -> QueryMissionControlResponse {
    let describe = |([from, to], history): ([NodeId; 2], picket_graph::PairHistory)| {
        let none = Mark { at: Duration::ZERO, amount: Msat::ZERO };
        let (failure, success) = (history.failure.unwrap_or(none), history.success.unwrap_or(none));
        let history = PairData {
            fail_time: signed(failure.at.as_secs()),
            fail_amt_sat: whole_sat(failure.amount),
            fail_amt_msat: signed(failure.amount.0),
            success_time: signed(success.at.as_secs()),
            success_amt_sat: whole_sat(success.amount),
            success_amt_msat: signed(success.amount.0),
        };
        PairHistory { node_from: from.0.into(), node_to: to.0.into(), history: Some(history) }
    };
    QueryMissionControlResponse { pairs: network.history().into_iter().map(describe).collect() }
}
