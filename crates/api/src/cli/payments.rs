//! `invoice`, `settle-invoice`, `cancel-invoice`, `invoices`, `payments` and `end-payment`.

use std::time::Duration;

use anyhow::Result;

use super::output::{Printer, row, timestamp};
use super::session::Session;
use crate::proto::invoicesrpc::{AddHoldInvoiceRequest, CancelInvoiceMsg, SettleInvoiceMsg};
use crate::proto::lnrpc::*;

#[derive(clap::Args)]
pub struct NewInvoice {
    /// What the payer must send. Without it the payer chooses
    #[arg(value_parser = clap::value_parser!(i64).range(1..))]
    amount_sat: Option<i64>,
    /// What it is for. The payer sees this
    #[arg(long, value_name = "TEXT", default_value = "")]
    memo: String,
    /// For how long it may be paid
    #[arg(long, value_name = "TIME", value_parser = lifetime, default_value = "1d")]
    expiry: Duration,
    /// Tell the payer of private channels
    #[arg(long)]
    private: bool,
    /// Make it for this payment hash, and hold its payment until `settle-invoice` or `cancel-invoice`
    #[arg(long, value_name = "HASH", value_parser = bytes32)]
    hold: Option<[u8; 32]>,
    /// The blocks that a payment must have left. One is held until 18 are left [default: 80]
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u16).range(1..))]
    final_blocks: Option<u16>,
}

#[derive(clap::Args)]
pub struct Settle {
    /// The preimage of the invoice's hash
    #[arg(value_parser = bytes32)]
    preimage: [u8; 32],
}

#[derive(clap::Args)]
pub struct Cancel {
    /// The invoice's payment hash
    #[arg(value_parser = bytes32)]
    hash: [u8; 32],
}

#[derive(clap::Args)]
pub struct End {
    /// The payment's hash
    #[arg(value_parser = bytes32)]
    hash: [u8; 32],
    /// It was paid, and this is the payee's proof
    #[arg(long, value_parser = bytes32, required_unless_present = "failed")]
    preimage: Option<[u8; 32]>,
    /// It was not paid. If it was after all, a repeat pays twice
    #[arg(long, conflicts_with = "preimage")]
    failed: bool,
}

/// Which invoices or payments to list.
#[derive(clap::Args)]
pub struct List {
    /// Only the one with this payment hash
    #[arg(value_parser = bytes32)]
    hash: Option<[u8; 32]>,
    /// The latest so many
    #[arg(long, value_name = "COUNT", default_value_t = 100, conflicts_with = "hash")]
    last: u64,
}

fn bytes32(text: &str) -> Result<[u8; 32], &'static str> {
    hex::FromHex::from_hex(text).or(Err("it must be 64 hex digits"))
}

fn lifetime(text: &str) -> Result<Duration> {
    let lifetime = humantime::parse_duration(text)?;
    anyhow::ensure!(lifetime.as_secs() > 0, "it must be a second or more");
    Ok(lifetime)
}

impl NewInvoice {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let Self { memo, private, .. } = self;
        let (value, cltv_expiry) =
            (self.amount_sat.unwrap_or(0), self.final_blocks.unwrap_or(0).into());
        let expiry = self.expiry.as_secs().try_into().unwrap_or(i64::MAX);
        let (hash, text) = if let Some(hash) = self.hold {
            let request = AddHoldInvoiceRequest {
                hash: hash.into(),
                value,
                memo,
                expiry,
                cltv_expiry,
                private,
                ..Default::default()
            };
            (
                hash.into(),
                session.invoices.add_hold_invoice(request).await?.into_inner().payment_request,
            )
        } else {
            let request =
                Invoice { value, memo, expiry, cltv_expiry, private, ..Default::default() };
            let added = session.lnd.add_invoice(request).await?.into_inner();
            (added.r_hash, added.payment_request)
        };
        printer.print(["hash", "invoice"], [row![hex::encode(hash), text]])
    }
}

impl Settle {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        session
            .invoices
            .settle_invoice(SettleInvoiceMsg { preimage: self.preimage.into() })
            .await?;
        let hash = picket_channel::Preimage(self.preimage).hash().0;
        List { hash: Some(hash), last: 1 }.invoices(session, printer).await
    }
}

impl Cancel {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        session
            .invoices
            .cancel_invoice(CancelInvoiceMsg { payment_hash: self.hash.into() })
            .await?;
        List { hash: Some(self.hash), last: 1 }.invoices(session, printer).await
    }
}

impl End {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let request = crate::proto::picket::EndPaymentRequest {
            payment_hash: self.hash.into(),
            preimage: self.preimage.map(Vec::from).unwrap_or_default(),
            failed: self.failed,
        };
        session.operator.end_payment(request).await?;
        List { hash: Some(self.hash), last: 1 }.payments(session, printer).await
    }
}

impl List {
    /// Asks for pages, from the newest back, until it has enough. `page` gets the index to stay
    /// below, or 0, and how many are wanted.
    async fn latest<T>(
        &self,
        index: fn(&T) -> u64,
        mut page: impl AsyncFnMut(u64, u64) -> Result<Vec<T>>,
    ) -> Result<Vec<T>> {
        let mut all = Vec::new();
        while (all.len() as u64) < self.last {
            let older = page(all.first().map_or(0, index), self.last - all.len() as u64).await?;
            if older.is_empty() {
                break;
            }
            all.splice(..0, older);
        }
        Ok(all)
    }

    pub async fn invoices(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let invoices = if let Some(hash) = self.hash {
            let request = PaymentHash { r_hash: hash.into(), ..PaymentHash::default() };
            vec![session.lnd.lookup_invoice(request).await?.into_inner()]
        } else {
            let page = async |index_offset, num_max_invoices| {
                let request = ListInvoiceRequest {
                    index_offset,
                    num_max_invoices,
                    reversed: true,
                    ..Default::default()
                };
                Ok(session.lnd.list_invoices(request).await?.into_inner().invoices)
            };
            self.latest(|invoice: &Invoice| invoice.add_index, page).await?
        };
        let row = |invoice: Invoice| {
            row![
                timestamp(invoice.creation_date as u64 * 1000),
                hex::encode(&invoice.r_hash),
                match invoice.state() {
                    invoice::InvoiceState::Open => "open",
                    invoice::InvoiceState::Accepted => "held",
                    invoice::InvoiceState::Settled => "paid",
                    invoice::InvoiceState::Canceled => "cancelled",
                },
                Some(invoice.value_msat).filter(|amount| *amount > 0),
                invoice.amt_paid_msat,
                invoice.memo,
            ]
        };
        let columns = ["created", "hash", "state", "amount_msat", "received_msat", "memo"];
        printer.print(columns, invoices.into_iter().map(row))
    }

    pub async fn payments(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let payments = if let Some(hash) = self.hash {
            let (payment_hash, no_inflight_updates) = (hash.into(), false);
            let request =
                crate::proto::routerrpc::TrackPaymentRequest { payment_hash, no_inflight_updates };
            let mut updates = session.router.track_payment_v2(request).await?.into_inner();
            updates.message().await?.into_iter().collect()
        } else {
            let page = async |index_offset, max_payments| {
                let request = ListPaymentsRequest {
                    index_offset,
                    max_payments,
                    reversed: true,
                    include_incomplete: true,
                    ..Default::default()
                };
                Ok(session.lnd.list_payments(request).await?.into_inner().payments)
            };
            self.latest(|payment: &Payment| payment.payment_index, page).await?
        };
        print_payments(printer, payments)
    }
}

pub(super) fn print_payments(printer: Printer<'_>, payments: Vec<Payment>) -> Result<()> {
    let row = |payment: Payment| {
        let (status, last) = (payment.status(), payment.htlcs.last());
        row![
            timestamp(payment.creation_time_ns as u64 / 1_000_000),
            payment.payment_hash,
            words(status.as_str_name()),
            payment.value_msat,
            payment.fee_msat,
            payment.htlcs.len(),
            (status == payment::PaymentStatus::Succeeded).then_some(&payment.payment_preimage),
            (status == payment::PaymentStatus::Failed).then(|| {
                use PaymentFailureReason::*;
                let reason = payment.failure_reason();
                let name = words(reason.as_str_name().trim_start_matches("FAILURE_REASON_"));
                match (reason, last.and_then(failure)) {
                    (_, None) => name,
                    (FailureReasonError | FailureReasonIncorrectPaymentDetails, Some(last)) => last,
                    (_, Some(last)) => format!("{name}: {last}"),
                }
            }),
        ]
    };
    let columns =
        ["created", "hash", "status", "amount_msat", "fee_msat", "attempts", "preimage", "failure"];
    printer.print(columns, payments.into_iter().map(row))
}

fn failure(attempt: &HtlcAttempt) -> Option<String> {
    let (failure, route) = (attempt.failure.as_ref()?, attempt.route.as_ref()?);
    let code = words(failure.code().as_str_name());
    Some(match route.hops.get(failure.failure_source_index as usize) {
        _ if failure.code() == failure::FailureCode::UnreadableFailure => code,
        Some(hop) => format!("{code} at {}", picket_channel::ShortChannelId(hop.chan_id)),
        None => format!("{code} at the payee"),
    })
}

fn words(name: &str) -> String {
    name.to_lowercase().replace('_', " ")
}
