//! `SendPaymentV2`: attempts along the best routes, in parts if need be, within a fee limit.
//!
//! Only the search is in memory. The hash is claimed in the log first, and the attempts that have
//! not failed never carry more than the amount. A takeover just ends the search.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use picket_channel::{Fault, Msat, Path, PaymentHash};
use picket_graph::Query;
use picket_router::own::{self, Attempt, Order, Reason, Refused};
use tonic::Status;

use super::invoices;
use super::pathfinding::{self, Wish, now, optional};
use super::payments::{self, Updates, parse_hash};
use super::routes::{either_unit, failure_code};
use crate::PaymentError;
use crate::active::Active;
use crate::input::parse_node_id;
use crate::instance::Instance;
use crate::model::{Stage, View};
use crate::proto::lnrpc::failure::FailureCode;
use crate::proto::routerrpc::SendPaymentRequest;

// LND's defaults.
const TIMEOUT: Duration = Duration::from_secs(60);
const PARTS: u32 = 16;
const SMALLEST_PART: Msat = Msat(10_000_000);
/// Blocks that may be found while an HTLC is on its way.
const SPARE_BLOCKS: u32 = 3;
/// The claim on the hash outlasts the search by this.
const SPARE_TIME: Duration = Duration::from_secs(60);
/// For this long after a takeover, a search waits for channels whose peers have yet to come back.
const RECONNECTING_FOR: Duration = Duration::from_secs(90);
/// And for this long it waits for the graph, of which a standby has only the last saved copy.
const SYNCING_FOR: Duration = Duration::from_secs(15);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(250);

struct Plan {
    order: Order,
    wish: Wish,
    /// What the payee is told, with no hops.
    ending: Path,
    fee_limit: Msat,
    max_parts: usize,
    largest_part: Msat,
    timeout: Duration,
}

pub async fn send(instance: Arc<Instance>, request: SendPaymentRequest) -> Result<Updates, Status> {
    let only_the_end = request.no_inflight_updates;
    let plan = Plan::of(request, &instance).await?;
    // The payment goes on if the caller hangs up.
    let begun = tokio::spawn(async move {
        let (payments, hash) = (instance.active()?.node.payments(), plan.order.hash);
        let deadline = Instant::now() + plan.timeout;
        let index = payments.begin(plan.order.clone(), plan.timeout + SPARE_TIME).await?;
        let updates = payments::track(instance.clone(), hash, Some(index), only_the_end).await;
        tokio::spawn(async move {
            let active = instance.active().expect("it was active before");
            if let Err(reason) = plan.carry_out(active, index, deadline).await {
                _ = payments.end(hash, index, reason).await;
            }
        });
        updates
    });
    begun.await.map_err(|error| Status::internal(error.to_string()))?
}

/// Sends one HTLC, and scores its channels by how it ends.
pub async fn attempt(
    active: &Active,
    hash: PaymentHash,
    index: Option<u64>,
    call: u64,
    path: Path,
) -> Result<Attempt, PaymentError> {
    let attempt = active.node.payments().send(hash, index, call, path).await?;
    let (hops, end) = (attempt.path.hops.clone(), attempt.end.clone());
    let learn = move |node: &dyn crate::Node| {
        end.inspect(|end| node.network().learn(&hops, &end.result, now()));
        Ok(())
    };
    // A payment moves balances, and its caller reads them next.
    match attempt.preimage() {
        Some(_) => active.change(learn).await?,
        None => active.read(learn).await?,
    }
    Ok(attempt)
}

impl Plan {
    async fn of(mut request: SendPaymentRequest, instance: &Instance) -> Result<Self, Status> {
        let invalid = Status::invalid_argument;
        if request.amp || request.cancelable || !request.first_hop_custom_records.is_empty() {
            return Err(Status::unimplemented(
                "Picket has no AMP, cancelable payments or records for the first hop",
            ));
        }
        let mut amount = either_unit(request.amt, request.amt_msat)?;
        let (mut metadata, mut may_split) = (None, !request.payment_addr.is_empty());
        let (target, hash, final_blocks);
        if request.payment_request.is_empty() {
            target = pathfinding::node_id(&request.dest)?;
            hash = parse_hash(&request.payment_hash)?;
            final_blocks = pathfinding::final_blocks(request.final_cltv_delta)?;
        } else {
            if !request.dest.is_empty() || !request.payment_hash.is_empty() {
                return Err(invalid("give an invoice, or else dest and payment_hash"));
            }
            let invoice = invoices::parse_request(&request.payment_request, &instance.config)?;
            let said = invoices::describe(&invoice);
            if invoice.would_expire(now()) {
                // A caller that repeats its call must not conclude that it has not paid.
                let hash = parse_hash(invoice.payment_hash().as_ref())?;
                let last = instance.active()?.node.payments().payment(hash, None).await?;
                return Err(match last.map(|payment| payment.status()) {
                    Some(own::Status::Succeeded(_)) => PaymentError::from(Refused::Paid).into(),
                    Some(own::Status::InFlight) => PaymentError::from(Refused::InFlight).into(),
                    Some(own::Status::Failed(_)) | None => invalid("invoice expired"),
                });
            }
            if invoice.features().is_some_and(|features| features.requires_unknown_bits()) {
                return Err(invalid("the invoice requires a feature that Picket lacks"));
            }
            if said.num_msat != 0 && amount != Msat::ZERO {
                return Err(invalid("the invoice has an amount, so no other may be given"));
            }
            amount = amount.max(either_unit(0, said.num_msat)?);
            target = parse_node_id(&said.destination)?;
            hash = parse_hash(invoice.payment_hash().as_ref())?;
            final_blocks = said.cltv_expiry.try_into().unwrap_or(u32::MAX);
            metadata = invoice.payment_metadata().cloned();
            may_split = invoice.features().is_some_and(|features| features.supports_basic_mpp());
            request.payment_addr = said.payment_addr;
            request.route_hints.extend(said.route_hints);
        }
        if !(Msat(1)..bitcoin::Amount::MAX_MONEY.into()).contains(&amount) {
            return Err(invalid("the amount is missing, or is more than there is"));
        }
        let is_to_us = target == instance.active()?.view().await?.snapshot.node_id;
        if is_to_us && !request.allow_self_payment {
            return Err(invalid("self-payments not allowed"));
        }
        let (Ok(seconds), Ok(cltv_limit)) =
            (u64::try_from(request.timeout_seconds), u32::try_from(request.cltv_limit))
        else {
            return Err(invalid("neither timeout_seconds nor cltv_limit may be negative"));
        };
        let wish = Wish {
            target,
            final_blocks: final_blocks.saturating_add(SPARE_BLOCKS),
            cltv_limit,
            first_hops: [&request.outgoing_chan_ids[..], &[request.outgoing_chan_id]].concat(),
            last_hop: optional(&request.last_hop_pubkey, pathfinding::node_id)?,
            hints: pathfinding::hints(&request.route_hints, target)?,
        };
        let ending = Path {
            hops: Vec::new(),
            secret: optional(&request.payment_addr, pathfinding::secret)?,
            total: amount,
            metadata,
            records: pathfinding::records(request.dest_custom_records),
        };
        let max_parts = if request.max_parts == 0 { PARTS } else { request.max_parts };
        let max_parts = if may_split { max_parts as usize } else { 1 };
        let largest_part = Some(Msat(request.max_shard_size_msat)).filter(|it| it.0 > 0);
        if largest_part.is_some_and(|it| amount.0.div_ceil(it.0) > max_parts as u64) {
            return Err(invalid("the amount does not fit in max_parts of max_shard_size_msat"));
        }
        Ok(Self {
            order: Order { hash, amount, request: request.payment_request.trim().to_owned() },
            wish,
            ending,
            fee_limit: either_unit(request.fee_limit_sat, request.fee_limit_msat)?,
            max_parts,
            largest_part: largest_part.unwrap_or(amount),
            timeout: if seconds == 0 { TIMEOUT } else { Duration::from_secs(seconds) },
        })
    }

    /// Returns once no part is pending.
    async fn carry_out(
        &self,
        active: &Active,
        index: u64,
        deadline: Instant,
    ) -> Result<(), Reason> {
        loop {
            let view = active.view().await.map_err(|_| Reason::Error)?;
            let is_syncing =
                active.since.elapsed() < SYNCING_FOR && !active.node.network().is_synced();
            let if_late = match self.search(active, index, deadline).await {
                Err(Reason::InsufficientBalance | Reason::NoRoute)
                    if active.since.elapsed() < RECONNECTING_FOR
                        && self.could_use_absent_channels(active, &view).await =>
                {
                    Reason::Timeout
                }
                Err(Reason::NoRoute) if is_syncing => Reason::NoRoute,
                outcome => return outcome,
            };
            if Instant::now() + LOOK_AGAIN_AFTER * 2 >= deadline {
                return Err(if_late);
            }
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
    }

    /// Whether, with every peer back, there would be enough to send, or a route where there is none.
    async fn could_use_absent_channels(&self, active: &Active, view: &View) -> bool {
        let amount = if self.max_parts > 1 { SMALLEST_PART } else { self.order.amount };
        let amount = amount.min(self.order.amount).min(self.largest_part);
        let is_due = |stage| matches!(stage, Stage::Active | Stage::Inactive | Stage::InDoubt);
        let present = self.query(view, amount, &[]);
        let all = Query { fee_limit: self.fee_limit, ..self.wish.query_over(view, amount, is_due) };
        if all.edges.len() == present.edges.len() || sendable(&all) < self.order.amount {
            return false;
        }
        let is_short = sendable(&present) < self.order.amount;
        let would_help = move |network: &picket_graph::Network| {
            network.find_route(&present, now()).is_none()
                && network.find_route(&all, now()).is_some()
        };
        is_short || active.with_network(would_help).await.unwrap_or(false)
    }

    async fn search(&self, active: &Active, index: u64, deadline: Instant) -> Result<(), Reason> {
        // The first of `pending` are in `parts`. The others are sent once they make up the amount.
        let (mut parts, mut pending) = (FuturesUnordered::new(), Vec::<Path>::new());
        let (mut size, mut verdict) = (self.largest_part, None);
        let mut view = active.view().await.map_err(|_| Reason::Error)?;
        loop {
            let unsent = self.order.amount - pending.iter().map(Path::amount).sum();
            if verdict.is_none() && unsent > Msat::ZERO {
                // While parts are pending, balances are those from before, less what the parts took.
                if pending.is_empty() {
                    view = active.view().await.map_err(|_| Reason::Error)?;
                }
                let is_last = pending.len() + 1 == self.max_parts;
                let amount = if is_last { unsent } else { size.min(unsent) };
                let query = self.query(&view, amount, &pending);
                if pending.is_empty() && sendable(&query) < unsent {
                    return Err(Reason::InsufficientBalance);
                }
                let found = active.with_network(move |it| it.find_route(&query, now())).await;
                match found.ok().flatten().filter(|_| amount <= self.largest_part) {
                    _ if Instant::now() >= deadline => verdict = Some(Err(Reason::Timeout)),
                    Some(route) => {
                        pending.push(Path { hops: route.hops, ..self.ending.clone() });
                        continue;
                    }
                    None if !is_last && amount >= SMALLEST_PART + SMALLEST_PART => {
                        size = Msat(amount.0.div_ceil(2));
                        continue;
                    }
                    // The payee will give up on the parts that it has.
                    None => verdict = Some(Err(Reason::NoRoute)),
                }
            }
            if verdict.is_some() {
                pending.truncate(parts.len());
            }
            for path in pending[parts.len()..].iter().cloned() {
                parts.push(async {
                    (
                        path.clone(),
                        attempt(active, self.order.hash, Some(index), rand::random(), path).await,
                    )
                });
            }
            let Some((path, ended)) = parts.next().await else {
                return verdict.expect("a payment with nothing pending has been given up or paid");
            };
            pending.swap_remove(pending.iter().position(|it| *it == path).expect("it was pending"));
            match ended.as_ref().map(Attempt::fault) {
                Ok(None) => verdict = Some(Ok(())),
                Ok(Some(fault)) => verdict = verdict.or(refusal(fault, &path).map(Err)),
                Err(error) => {
                    tracing::warn!(hash = %self.order.hash, %error, "gave up on a payment");
                    verdict = verdict.or(Some(Err(Reason::Error)));
                }
            }
        }
    }

    /// For one more part, with what the `pending` ones leave of the fee limit and the channels.
    fn query(&self, view: &View, amount: Msat, pending: &[Path]) -> Query {
        let mut query = self.wish.query(view, amount);
        query.fee_limit = self.fee_limit - pending.iter().map(Path::fee).sum();
        for hop in pending.iter().flat_map(|path| &path.hops) {
            let own =
                query.edges.iter_mut().filter(|it| (it.scid, it.pair[1]) == (hop.scid, hop.node));
            own.for_each(|it| it.policy.max_htlc = it.policy.max_htlc.saturating_sub(hop.amount));
        }
        query
    }
}

/// What the channels that the query may leave by can send between them.
fn sendable(query: &Query) -> Msat {
    let own = query.edges.iter().filter(|edge| edge.pair[0] == query.source);
    own.map(|edge| edge.policy.max_htlc).sum()
}

/// Why no other route would help, if the payee itself failed the part.
fn refusal(fault: &Fault, path: &Path) -> Option<Reason> {
    (fault.from == Some(path.hops.len())).then(|| match failure_code(fault.code) {
        FailureCode::IncorrectOrUnknownPaymentDetails => Reason::IncorrectDetails,
        FailureCode::MppTimeout => Reason::Timeout,
        _ => Reason::Error,
    })
}
