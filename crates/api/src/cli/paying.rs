//! `pay`, `rebalance` and `graph`.

use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use tonic::{Code, Response, Status, Streaming};

use super::output::{Printer, row};
use super::payments::print_payments;
use super::session::Session;
use crate::proto::lnrpc::payment::PaymentStatus;
use crate::proto::lnrpc::*;
use crate::proto::routerrpc::{SendPaymentRequest, TrackPaymentRequest};
use crate::resend::may_act_later;
use crate::short_id;

/// LDK's default limit on fees is 1% and this.
const DEFAULT_FEE_MSAT: u64 = 50_000;
const DEFAULT_FEE_PPM: u64 = 10_000;
const MAX_SAT: u64 = 21_000_000 * 100_000_000;
/// How many times in a row the hosts may fail to say what became of a payment.
const LOOKS: usize = 6;

#[derive(clap::Args)]
pub struct Pay {
    /// A BOLT 11 invoice
    invoice: String,
    /// The amount, for an invoice that has none
    #[arg(long, value_name = "SAT", value_parser = 1..=MAX_SAT as i64)]
    amount_sat: Option<i64>,
    /// Leave only by these channels
    #[arg(long, value_name = "CHANNEL")]
    from: Vec<String>,
    #[command(flatten)]
    limits: Limits,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("fee").args(["max_fee_sat", "max_fee_ppm"]).required(true).multiple(true))]
pub struct Rebalance {
    /// How much to move
    #[arg(value_parser = 1..=MAX_SAT as i64)]
    amount_sat: i64,
    /// The channel to take it from: a short channel id or a channel point. Repeat it for a choice
    #[arg(long, value_name = "CHANNEL", required = true)]
    from: Vec<String>,
    /// The channel to fill. If its peer has several with us, the peer chooses
    #[arg(long, value_name = "CHANNEL")]
    to: String,
    #[command(flatten)]
    limits: Limits,
}

#[derive(clap::Args)]
struct Limits {
    /// Pay at most this in fees. With neither limit, `pay` allows 1% and 50 sat
    #[arg(long, value_name = "SAT")]
    max_fee_sat: Option<u64>,
    /// Pay at most this many millionths of the amount in fees
    #[arg(long, value_name = "PPM")]
    max_fee_ppm: Option<u64>,
    /// Start no attempt after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = 1..=86_400)]
    timeout_s: i64,
}

impl Limits {
    fn request(&self, invoice: String, amount_msat: i64) -> SendPaymentRequest {
        let share = |ppm| u128::from(ppm) * amount_msat.unsigned_abs() as u128 / 1_000_000;
        let limits =
            [self.max_fee_sat.map(|sat| u128::from(sat) * 1000), self.max_fee_ppm.map(share)];
        let default = share(DEFAULT_FEE_PPM) + u128::from(DEFAULT_FEE_MSAT);
        let limit = limits.into_iter().flatten().min().unwrap_or(default);
        SendPaymentRequest {
            payment_request: invoice,
            fee_limit_msat: limit.try_into().unwrap_or(i64::MAX),
            timeout_seconds: self.timeout_s as i32,
            no_inflight_updates: true,
            ..Default::default()
        }
    }
}

impl Pay {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let asked = PayReqString { pay_req: self.invoice.trim().to_owned() };
        let invoice = session.lnd.decode_pay_req(asked.clone()).await?.into_inner();
        let amt = self.amount_sat.unwrap_or_default();
        ensure!(amt != 0 || invoice.num_msat != 0, "the invoice has no amount; give --amount-sat");
        let from = find(&mut session, &self.from).await?;
        let request = SendPaymentRequest {
            amt,
            outgoing_chan_ids: from.into_iter().map(|(id, _)| id).collect(),
            ..self.limits.request(asked.pay_req, invoice.num_msat.max(amt * 1000))
        };
        print(printer, pay(&mut session, request, hex::decode(invoice.payment_hash)?).await?)
    }
}

impl Rebalance {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let mut channels = find(&mut session, &[&self.from[..], &[self.to]].concat()).await?;
        let (to, peer) = channels.pop().expect("--to was looked up last");
        let from = Vec::from_iter(channels.into_iter().map(|(id, _)| id));
        ensure!(!from.contains(&to), "--from and --to name the same channel");
        let invoice = Invoice {
            memo: format!("Rebalance to {}", short_id::format(to)),
            value: self.amount_sat,
            expiry: self.limits.timeout_s + 600,
            ..Default::default()
        };
        let invoice = session.lnd.add_invoice(invoice).await?.into_inner();
        let request = SendPaymentRequest {
            outgoing_chan_ids: from,
            last_hop_pubkey: hex::decode(peer)?,
            allow_self_payment: true,
            ..self.limits.request(invoice.payment_request, self.amount_sat * 1000)
        };
        print(printer, pay(&mut session, request, invoice.r_hash).await?)
    }
}

pub async fn graph(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let is_synced = session.lnd.get_info(GetInfoRequest {}).await?.into_inner().synced_to_graph;
    let all = session.lnd.get_network_info(NetworkInfoRequest {}).await?.into_inner();
    let row = row![all.num_nodes, all.num_channels, all.total_network_capacity, is_synced];
    printer.print(["nodes", "channels", "capacity_sat", "synced"], [row])
}

/// The id of each of these channels of ours, and its peer.
async fn find(session: &mut Session, names: &[String]) -> Result<Vec<(u64, String)>> {
    let us = session.lnd.get_info(GetInfoRequest {}).await?.into_inner().identity_pubkey;
    let mut found = Vec::new();
    for name in names {
        let chan_id = short_id::parse(name).unwrap_or_default();
        let request = ChanInfoRequest { chan_id, chan_point: name.clone(), ..Default::default() };
        found.push(match session.lnd.get_chan_info(request).await.map(Response::into_inner) {
            Ok(edge) if edge.node1_pub == us => (edge.channel_id, edge.node2_pub),
            Ok(edge) if edge.node2_pub == us => (edge.channel_id, edge.node1_pub),
            Err(status) if status.code() != Code::NotFound => bail!(status),
            _ => bail!("there is no open channel {name:?}; see `picket channels`"),
        });
    }
    Ok(found)
}

/// Sees a payment through a takeover. The node refuses a hash that is in flight or paid, so
/// sending again cannot pay twice. A failure is final only if no call can still be on its way.
async fn pay(session: &mut Session, request: SendPaymentRequest, hash: Vec<u8>) -> Result<Payment> {
    let deadline = Instant::now() + Duration::from_secs(request.timeout_seconds as u64);
    let (mut was_cut_off, mut has_stray_call, mut is_in_flight) = (false, false, false);
    let cannot_tell = |why: &str| {
        let hash = hex::encode(&hash);
        anyhow!("cannot tell whether payment {hash} was made ({why}); see `picket payments`")
    };
    let conclude = |payment: Payment, has_stray_call: bool| match has_stray_call
        && payment.status() != PaymentStatus::Succeeded
    {
        true => {
            Err(cannot_tell("it has failed so far, but a call got no answer and may yet arrive"))
        }
        false => Ok(payment),
    };
    loop {
        let timeout_seconds =
            deadline.saturating_duration_since(Instant::now()).as_secs_f32().ceil();
        let request = SendPaymentRequest {
            timeout_seconds: timeout_seconds.max(1.0) as i32,
            ..request.clone()
        };
        let answer = session.router.send_payment_v2(request).await;
        // Until the node has begun a payment for this command, the hash's last is an earlier one.
        let mut has_begun = answer.is_ok();
        let mut may_be_orphan = false;
        match first_update(answer).await {
            Ok(payment) => return conclude(payment, has_stray_call),
            Err(status) if is_cut_off(&status) => {
                (was_cut_off, may_be_orphan) = (true, true);
                has_stray_call |= !has_begun && may_act_later(&status);
            }
            Err(status) if is_in_flight || was_cut_off && status.code() == Code::AlreadyExists => {
                has_begun = true
            }
            Err(status) if has_begun || has_stray_call => {
                return Err(cannot_tell(status.message()));
            }
            Err(status) => bail!(status),
        }
        let has_time = || Instant::now() < deadline;
        let tracked = track(session, &hash, may_be_orphan, deadline).await;
        is_in_flight = tracked.as_ref().is_ok_and(|it| it.status() == PaymentStatus::InFlight);
        match tracked {
            // Sending again takes up its search.
            Ok(_) if is_in_flight => {}
            Ok(paid) if paid.status() == PaymentStatus::Succeeded => return Ok(paid),
            Ok(failed) if has_begun => {
                if failed.failure_reason() != PaymentFailureReason::FailureReasonError
                    || !has_time()
                {
                    return conclude(failed, has_stray_call);
                }
            }
            Err(status) if status.code() != Code::NotFound => {
                return Err(cannot_tell(status.message()));
            }
            _ if has_time() => {}
            _ => return Err(cannot_tell("no host answered the call in time")),
        }
    }
}

/// Waits for the payment's end, unless it may have lost its search while there is time for another.
async fn track(
    session: &mut Session,
    hash: &[u8],
    mut may_be_orphan: bool,
    deadline: Instant,
) -> Result<Payment, Status> {
    let mut looks = 1..LOOKS;
    loop {
        let no_inflight_updates = !may_be_orphan || Instant::now() >= deadline;
        let request = TrackPaymentRequest { payment_hash: hash.into(), no_inflight_updates };
        match first_update(session.router.track_payment_v2(request).await).await {
            Err(status) if is_cut_off(&status) && looks.next().is_some() => {
                may_be_orphan = true;
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            answer => return answer,
        }
    }
}

async fn first_update(
    answer: Result<Response<Streaming<Payment>>, Status>,
) -> Result<Payment, Status> {
    let update = answer?.into_inner().message().await?;
    update.ok_or_else(|| Status::unavailable("the host stopped answering"))
}

/// Only an error made on this side has a source.
pub(super) fn is_cut_off(status: &Status) -> bool {
    status.code() == Code::Unavailable || std::error::Error::source(status).is_some()
}

fn print(printer: Printer<'_>, payment: Payment) -> Result<()> {
    use PaymentFailureReason::*;
    let (attempts, reason) = (payment.htlcs.len(), payment.failure_reason());
    if payment.status() != PaymentStatus::Succeeded {
        let why = match reason {
            FailureReasonTimeout => "the time ran out",
            FailureReasonNoRoute => "no route is left within the fee limit; see `picket graph`",
            FailureReasonIncorrectPaymentDetails => "the payee refused the payment",
            FailureReasonInsufficientBalance => "the channels that may be used cannot send so much",
            FailureReasonNone | FailureReasonError => "the payment failed",
        };
        bail!("nothing was paid (attempts: {attempts}): {why}");
    }
    print_payments(printer, vec![payment])
}
