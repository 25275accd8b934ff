//! `SendPaymentV2`: attempts along the best routes, in parts if need be, within a fee limit.
//!
//! Only the search is in memory. The hash is claimed in the log first, and the attempts that have
//! not failed never carry more than the amount. A takeover ends the search, and a repeat of the
//! call takes it up.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bitcoin::FeeRate;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use picket_channel::{
    BlindedPath, Fault, Height, Hop, Limits, Msat, NodeId, Path, PaymentHash, ShortChannelId,
};
use picket_graph::Query;
use picket_history::clock;
use picket_onchain::exposure::{Bands, Shape};
use picket_router::own::{self, Attempt, Order, Reason, Refused};
use tonic::Status;

use super::blinded::BlindedPaths;
use super::invoices;
use super::pathfinding::{self, Wish, is_active, is_due, now, optional};
use super::payments::{self, Updates, parse_hash};
use super::routes::{check_first_hop, either_unit, failure_code};
use crate::active::Active;
use crate::input::parse_node_id;
use crate::instance::Instance;
use crate::model::{Channel, Stage, View};
use crate::proto::lnrpc::failure::FailureCode;
use crate::proto::routerrpc::SendPaymentRequest;
use crate::{Consent, PaymentError};

// LND's defaults.
const TIMEOUT: Duration = Duration::from_secs(60);
const PARTS: u32 = 16;
const SMALLEST_PART: Msat = Msat(10_000_000);
/// Blocks that may be found while an HTLC is on its way.
const SPARE_BLOCKS: u32 = 3;
/// The claim on the hash outlasts the search by this.
const SPARE_TIME: Duration = Duration::from_secs(60);
/// For this long after a takeover a search waits for the graph, of which a standby has only the last
/// saved copy.
const SYNCING_FOR: Duration = Duration::from_secs(15);
pub(super) const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(250);

struct Plan {
    order: Order,
    payee: NodeId,
    wish: Wish,
    /// What the payee is told, with no hops.
    ending: Path,
    blinded: BlindedPaths,
    fee_limit: Msat,
    max_parts: usize,
    largest_part: Msat,
    timeout: Duration,
    /// The limits and the going fee rate, by which our channels bound their small HTLCs.
    limits: (Limits, FeeRate),
}

/// Where a search stands.
struct Progress {
    /// The parts that have not ended.
    pending: Vec<Path>,
    /// The largest part that is still worth a search.
    size: Msat,
    /// The least that each of our own channels, and each blinded path, has refused.
    refused: HashMap<ShortChannelId, Msat>,
    /// The tip that we must reach before the payee will take our expiries.
    least_tip: Height,
    /// Whether any part has been pending.
    has_sent: bool,
}

/// Why no more parts can be sent.
enum Obstacle {
    Final(Reason),
    /// With the reason to give if it outlasts the search.
    Passing(Reason),
}

pub async fn send(instance: Arc<Instance>, request: SendPaymentRequest) -> Result<Updates, Status> {
    let only_the_end = request.no_inflight_updates;
    let plan = Plan::of(request, &instance).await?;
    let consent = Consent::of_call()?;
    // Once it has begun, the payment goes on if the caller hangs up.
    let begun = tokio::spawn(async move {
        let (payments, hash) = (instance.active()?.node.payments(), plan.order.hash);
        let deadline = Instant::now() + plan.timeout;
        let index =
            payments.begin(plan.order.clone(), plan.timeout + SPARE_TIME, consent.clone()).await?;
        let (updates, payment) = tokio::join!(
            payments::track(instance.clone(), hash, Some(index), only_the_end),
            payments.payment(hash, Some(index)),
        );
        tokio::spawn(async move {
            let active = instance.active().expect("it was active before");
            let outcome = match payment {
                Ok(Some(payment)) => {
                    Consent::cover(Some(consent), plan.carry_out(active, payment, deadline)).await
                }
                _ => Err(Reason::Error),
            };
            if let Err(reason) = outcome {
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
    blinded: Option<&BlindedPath>,
) -> Result<Attempt, PaymentError> {
    let consent = Consent::of_call()?;
    let attempt = active.node.payments().send(hash, index, call, path, blinded, consent).await?;
    let (mut hops, end) = (attempt.path.hops.clone(), attempt.end.clone());
    hops.pop_if(|_| blinded.is_some());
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

/// `refusal`, unless `hash` is paid or in flight. A caller that repeats its call must not conclude
/// that it has not paid.
async fn unless_paid(
    instance: &Instance,
    hash: PaymentHash,
    refusal: Status,
) -> Result<Status, Status> {
    let last = instance.active()?.node.payments().payment(hash, None).await?;
    Ok(match last.map(|payment| payment.status()) {
        Some(own::Status::Succeeded(_)) => PaymentError::from(Refused::Paid).into(),
        Some(own::Status::InFlight) => PaymentError::from(Refused::InFlight).into(),
        Some(own::Status::Failed(_)) | None => refusal,
    })
}

impl Plan {
    async fn of(mut request: SendPaymentRequest, instance: &Instance) -> Result<Self, Status> {
        let invalid = Status::invalid_argument;
        if request.amp || request.cancelable {
            return Err(Status::unimplemented("Picket has no AMP or cancelable payments"));
        }
        check_first_hop(&request.first_hop_custom_records)?;
        let mut amount = either_unit(request.amt, request.amt_msat)?;
        let (mut metadata, mut may_split) = (None, !request.payment_addr.is_empty());
        let (target, hash, final_blocks);
        let mut paths = Vec::new();
        if request.payment_request.is_empty() {
            target = pathfinding::node_id(&request.dest)?;
            hash = parse_hash(&request.payment_hash)?;
            final_blocks = pathfinding::final_blocks(request.final_cltv_delta)?;
        } else {
            if !request.dest.is_empty()
                || !request.payment_hash.is_empty()
                || request.final_cltv_delta != 0
            {
                return Err(invalid(
                    "give an invoice, or else dest, payment_hash and final_cltv_delta",
                ));
            }
            let invoice = invoices::parse_request(&request.payment_request, &instance.config)?;
            let said = invoices::describe(&invoice)?;
            hash = parse_hash(invoice.payment_hash().expect("it was described").0.as_ref())?;
            let expires_unix_s = said.timestamp.saturating_add(said.expiry).unsigned_abs();
            match own::request::payable(invoice.clone()) {
                Ok(()) if clock::unix_ms() <= expires_unix_s.saturating_mul(1000) => {}
                unpayable => {
                    let refused =
                        unpayable.err().unwrap_or(Refused::Invalid("invoice expired".into()));
                    return Err(
                        unless_paid(instance, hash, PaymentError::from(refused).into()).await?
                    );
                }
            }
            paths = own::request::blinded_paths(&invoice).map_err(PaymentError::from)?;
            if said.num_msat != 0 && amount != Msat::ZERO {
                return Err(invalid("the invoice has an amount, so no other may be given"));
            }
            amount = amount.max(either_unit(0, said.num_msat)?);
            target = parse_node_id(&said.destination)?;
            final_blocks = said.cltv_expiry.try_into().unwrap_or(u32::MAX);
            metadata = invoice.payment_metadata().cloned();
            may_split = invoice.features().is_some_and(|features| features.supports_basic_mpp());
            request.payment_addr = said.payment_addr;
            request.route_hints.extend(said.route_hints);
        }
        if !(Msat(1)..bitcoin::Amount::MAX_MONEY.into()).contains(&amount) {
            return Err(invalid("the amount is missing, or is more than there is"));
        }
        let us = instance.active()?.view().await?.snapshot.node_id;
        let blinded = match BlindedPaths::new(paths, us, &*instance.active()?.node.payments()).await
        {
            Ok(blinded) => blinded,
            Err(refusal) => return Err(unless_paid(instance, hash, refusal).await?),
        };
        if target == us && !request.allow_self_payment {
            return Err(invalid("self-payments not allowed"));
        }
        let (Ok(seconds), Ok(cltv_limit)) =
            (u64::try_from(request.timeout_seconds), u32::try_from(request.cltv_limit))
        else {
            return Err(invalid("neither timeout_seconds nor cltv_limit may be negative"));
        };
        let mut wish = Wish {
            target,
            final_blocks: final_blocks.saturating_add(SPARE_BLOCKS),
            cltv_limit: pathfinding::cltv_limit(instance, cltv_limit),
            hash: Some(hash),
            first_hops: [&request.outgoing_chan_ids[..], &[request.outgoing_chan_id]].concat(),
            last_hop: optional(&request.last_hop_pubkey, pathfinding::node_id)?,
            hints: pathfinding::hints(&request.route_hints, target)?,
        };
        if !blinded.is_empty() {
            // A path has the payee's blocks and its spare ones, and may refuse a later expiry.
            (wish.target, wish.final_blocks) = (BlindedPaths::END, 0);
            wish.hints = blinded.edges().collect();
        }
        let ending = Path {
            hops: Vec::new(),
            secret: optional(&request.payment_addr, pathfinding::secret)?,
            total: amount,
            metadata,
            records: pathfinding::records(request.dest_custom_records),
        };
        if blinded.is_empty() && ending.ending_bytes(None, Msat(1), Height(1)) > Path::ONION_BYTES {
            return Err(invalid("the records and the metadata do not fit in an onion"));
        }
        let max_parts = if request.max_parts == 0 { PARTS } else { request.max_parts };
        let max_parts = if may_split { max_parts as usize } else { 1 };
        let largest_part = Some(Msat(request.max_shard_size_msat)).filter(|it| it.0 > 0);
        if largest_part.is_some_and(|it| amount.0.div_ceil(it.0) > max_parts as u64) {
            return Err(invalid("the amount does not fit in max_parts of max_shard_size_msat"));
        }
        let market = instance.active()?.read(|node| node.fee_market()).await?;
        Ok(Self {
            limits: (instance.member.choices().settings().channels.clone(), market.normal),
            order: Order { hash, amount, request: request.payment_request.trim().to_owned() },
            payee: target,
            wish,
            ending,
            blinded,
            fee_limit: either_unit(request.fee_limit_sat, request.fee_limit_msat)?,
            max_parts,
            largest_part: largest_part.unwrap_or(amount),
            timeout: if seconds == 0 { TIMEOUT } else { Duration::from_secs(seconds) },
        })
    }

    /// Sends what `payment` lacks, and returns once no part is pending.
    async fn carry_out(
        &self,
        active: &Active,
        payment: own::Payment,
        deadline: Instant,
    ) -> Result<(), Reason> {
        let send = async |call, path: Path| {
            let (index, blinded) = (Some(payment.index), self.blinded.of(&path));
            (path.clone(), attempt(active, self.order.hash, index, call, path, blinded).await)
        };
        // With the number of its call, an attempt from before a takeover is only waited for.
        let mut parts: FuturesUnordered<_> =
            payment.standing().map(|it| send(it.call, it.path.clone())).collect();
        let mut progress = Progress {
            pending: payment.standing().map(|it| it.path.clone()).collect(),
            size: self.largest_part,
            refused: HashMap::new(),
            least_tip: Height(0),
            has_sent: payment.standing().next().is_some(),
        };
        let mut verdict = None;
        loop {
            let mut looks_again = false;
            if verdict.is_none() && self.unsent(&progress.pending) > Msat::ZERO {
                match self.next_parts(active, &mut progress, deadline).await {
                    Ok(paths) => {
                        progress.has_sent = true;
                        progress.pending.extend(paths.iter().cloned());
                        parts.extend(paths.into_iter().map(|path| send(rand::random(), path)));
                    }
                    Err(Obstacle::Passing(_))
                        if Instant::now() + LOOK_AGAIN_AFTER * 2 < deadline =>
                    {
                        (looks_again, progress.size) = (true, self.largest_part);
                        progress.refused.retain(|scid, _| self.blinded.get(*scid).is_some());
                    }
                    // The payee will give up on the parts that it has.
                    Err(Obstacle::Passing(why) | Obstacle::Final(why)) => verdict = Some(Err(why)),
                }
            }
            let (path, ended) = tokio::select! {
                Some(part) = parts.next() => part,
                () = tokio::time::sleep(LOOK_AGAIN_AFTER), if looks_again => continue,
                else => return verdict.expect("with nothing pending, it is given up or paid"),
            };
            let position = progress.pending.iter().position(|it| *it == path);
            progress.pending.swap_remove(position.expect("it was pending"));
            match ended.as_ref().map(Attempt::fault) {
                Ok(None) => verdict = Some(Ok(())),
                Ok(Some(fault)) => {
                    verdict = verdict.or(self.judge(fault, &path, &mut progress).map(Err))
                }
                Err(error) => {
                    tracing::warn!(hash = %self.order.hash, %error, "gave up on a payment");
                    verdict = verdict.or(Some(Err(Reason::Error)));
                }
            }
        }
    }

    fn unsent(&self, pending: &[Path]) -> Msat {
        self.order.amount.saturating_sub(pending.iter().map(Path::amount).sum())
    }

    /// Routes for all that the pending parts leave unpaid.
    async fn next_parts(
        &self,
        active: &Active,
        progress: &mut Progress,
        deadline: Instant,
    ) -> Result<Vec<Path>, Obstacle> {
        let size = progress.size;
        match self.parts_in_view(active, progress, deadline).await {
            // The kept view may be from before money came in, or before an attempt gave it back.
            Err(Obstacle::Final(Reason::InsufficientBalance | Reason::NoRoute)) => {
                active.note_change();
                progress.size = size;
                self.parts_in_view(active, progress, deadline).await
            }
            outcome => outcome,
        }
    }

    async fn parts_in_view(
        &self,
        active: &Active,
        progress: &mut Progress,
        deadline: Instant,
    ) -> Result<Vec<Path>, Obstacle> {
        let view = active.view().await.map_err(|_| Obstacle::Final(Reason::Error))?;
        let tip = view.snapshot.tip;
        if !tip.healthy || tip.height < progress.least_tip {
            return Err(Obstacle::Passing(Reason::Timeout));
        }
        let is_syncing = active.since.elapsed() < SYNCING_FOR && !active.node.network().is_synced();
        match self.search(active, &view, progress, deadline).await {
            Ok(paths) => Ok(paths),
            Err(Reason::InsufficientBalance | Reason::NoRoute)
                if view.snapshot.is_reconnecting
                    && self.could_use_absent_channels(active, &view, &progress.pending).await =>
            {
                Err(Obstacle::Passing(Reason::Timeout))
            }
            Err(Reason::NoRoute) if is_syncing => Err(Obstacle::Passing(Reason::NoRoute)),
            Err(reason) => Err(Obstacle::Final(reason)),
        }
    }

    /// Whether, with every peer back, there would be enough to send, or a route where there is none.
    async fn could_use_absent_channels(
        &self,
        active: &Active,
        view: &View,
        pending: &[Path],
    ) -> bool {
        let unsent = self.unsent(pending);
        let amount = if self.max_parts > 1 { SMALLEST_PART } else { unsent };
        let amount = amount.min(unsent).min(self.largest_part);
        let present = self.beside(pending, view, amount, is_active);
        let all = self.beside(pending, view, amount, is_due);
        if all.edges.len() == present.edges.len() || sendable(&all) < unsent {
            return false;
        }
        let is_short = sendable(&present) < unsent;
        let would_help = move |network: &picket_graph::Network| {
            network.find_route(&present, now()).is_none()
                && network.find_route(&all, now()).is_some()
        };
        is_short || active.with_network(would_help).await.unwrap_or(false)
    }

    async fn search(
        &self,
        active: &Active,
        view: &View,
        progress: &mut Progress,
        deadline: Instant,
    ) -> Result<Vec<Path>, Reason> {
        let mut parts = progress.pending.clone();
        while let unsent @ Msat(1..) = self.unsent(&parts) {
            let is_last = parts.len() + 1 >= self.max_parts;
            let amount = if is_last { unsent } else { progress.size.min(unsent) };
            if parts.is_empty() && sendable(&self.beside(&[], view, amount, is_active)) < unsent {
                return Err(Reason::InsufficientBalance);
            }
            match self.part(active, view, progress, &parts, amount).await {
                _ if Instant::now() >= deadline => return Err(Reason::Timeout),
                Some(path) => parts.push(path),
                None if !is_last && amount >= SMALLEST_PART + SMALLEST_PART => {
                    progress.size = Msat(amount.0.div_ceil(2));
                }
                None if progress.has_sent || self.max_parts == 1 => return Err(Reason::NoRoute),
                None => return self.fill(active, view, progress, deadline).await,
            }
        }
        Ok(parts.split_off(progress.pending.len()))
    }

    /// Halves leave some of each way unused, so this makes each part as large as it can be. After a
    /// failure that would only try a satoshi less.
    async fn fill(
        &self,
        active: &Active,
        view: &View,
        progress: &Progress,
        deadline: Instant,
    ) -> Result<Vec<Path>, Reason> {
        let mut parts = Vec::new();
        while let unsent @ Msat(1..) = self.unsent(&parts) {
            let most = unsent.min(self.largest_part);
            let least = self.part(active, view, progress, &parts, most.min(SMALLEST_PART)).await;
            let mut best = least.filter(|_| parts.len() < self.max_parts).ok_or(Reason::NoRoute)?;
            let (mut amount, mut too_much) = (most, most + Msat(1));
            while amount > best.amount() {
                match self.part(active, view, progress, &parts, amount).await {
                    _ if Instant::now() >= deadline => return Err(Reason::Timeout),
                    Some(path) => best = path,
                    None => too_much = amount,
                }
                amount = Msat(best.amount().0.midpoint(too_much.0));
            }
            parts.push(best);
        }
        Ok(parts)
    }

    /// A route for one more part, beside the `others`.
    async fn part(
        &self,
        active: &Active,
        view: &View,
        progress: &Progress,
        others: &[Path],
        amount: Msat,
    ) -> Option<Path> {
        let mut query = self.beside(others, view, amount, is_active);
        query.edges.retain(|edge| {
            edge.pair[0] != query.source || self.has_room(view, edge.scid, others, amount)
        });
        for edge in query.edges.iter_mut().filter(|edge| edge.pair[1] != query.source) {
            if let Some(refused) = progress.refused.get(&edge.scid) {
                edge.policy.max_htlc = edge.policy.max_htlc.min(refused.saturating_sub(Msat(1)));
            }
        }
        let found = active.with_network(move |it| it.find_route(&query, now())).await;
        let route = found.ok().flatten().filter(|_| amount <= self.largest_part)?;
        let mut hops = pathfinding::onion_hops(view, &route);
        hops.last_mut().expect("a route has a hop").node = self.payee;
        Some(Path { hops, ..self.ending.clone() })
    }

    /// The query for one more part, with what the others leave of the fee limit and the channels.
    fn beside(
        &self,
        others: &[Path],
        view: &View,
        amount: Msat,
        is_usable: fn(Stage) -> bool,
    ) -> Query {
        let query = self.wish.query_over(view, amount, others, is_usable);
        let mut query = self.blinded.end(query, &self.ending);
        query.fee_limit = self.fee_limit.saturating_sub(others.iter().map(Path::fee).sum());
        // Parts on one channel may have to wait for each other's room.
        query
            .edges
            .sort_by_key(|edge| others.iter().filter(|it| it.hops[0].scid == edge.scid).count());
        query
    }

    /// Whether our channel could hold one more part beside the `others`. The payee keeps every part
    /// until it has all, so none can wait for the room of another.
    fn has_room(&self, view: &View, scid: ShortChannelId, others: &[Path], amount: Msat) -> bool {
        let Some(Channel { terms, funding, .. }) = view.with_scid(scid.0) else { return true };
        let (limits, going) = &self.limits;
        let mut bands = Bands::new(Shape::of(terms, funding.capacity, limits), limits, *going);
        let here = others.iter().map(|path| path.hops[0]).filter(|hop| hop.scid == scid);
        here.clone().for_each(|hop| bands.add(hop.amount));
        let slots = terms.local.max_accepted_htlcs.min(terms.remote.max_accepted_htlcs);
        here.count() < slots.into() && bands.check(amount).is_ok()
    }

    /// Learns from a part that failed, and says why no other route would help, if that is so.
    fn judge(&self, fault: &Fault, path: &Path, progress: &mut Progress) -> Option<Reason> {
        let (first, last) = (path.hops.first()?, path.hops.last()?);
        let blinded = self.blinded.of(path);
        let mut note_refusal = |hop: &Hop| {
            let refused = progress.refused.entry(hop.scid).or_insert(hop.amount);
            *refused = hop.amount.min(*refused);
        };
        let known_hops = path.hops.len() - usize::from(blinded.is_some());
        if fault.from == Some(0) {
            note_refusal(first);
        }
        fault.from.filter(|from| *from >= known_hops)?;
        // Any of its nodes may have failed it, and for lack of balance.
        if blinded.is_some_and(|it| it.hops().len() > 1) {
            note_refusal(last);
            return None;
        }
        let payees_tip = fault.data.get(8..).and_then(|it| it.first_chunk().copied());
        let payees_tip = Height(payees_tip.map_or(0, u32::from_be_bytes));
        match failure_code(fault.code) {
            // The next expiry still comes from our own tip, or the payee could lock our funds.
            FailureCode::IncorrectOrUnknownPaymentDetails
                if self.blinded.is_empty()
                    && payees_tip.0
                        > last.expiry.0.saturating_sub(self.wish.final_blocks - SPARE_BLOCKS) =>
            {
                progress.least_tip = Height(payees_tip.0.saturating_sub(SPARE_BLOCKS));
                None
            }
            FailureCode::IncorrectOrUnknownPaymentDetails => Some(Reason::IncorrectDetails),
            FailureCode::MppTimeout => Some(Reason::Timeout),
            _ => Some(Reason::Error),
        }
    }
}

/// What the channels that the query may leave by can send between them.
fn sendable(query: &Query) -> Msat {
    let own = query.edges.iter().filter(|edge| edge.pair[0] == query.source);
    own.map(|edge| edge.policy.max_htlc).sum()
}
