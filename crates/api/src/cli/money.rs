//! `fees` and `wallet`.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::Result;
use bitcoin::FeeRate;
use picket_format::Level;
use picket_onchain::{Feerates, reserve};

use super::output::{Printer, row};
use super::session::Session;
use crate::access::Access;
use crate::funds::InChannels;
use crate::proto::lnrpc::*;
use crate::proto::picket::{BumpRequest, CoinQuery, Empty, FeesRequest, WithdrawRequest};
use crate::proto::walletrpc::EstimateFeeRequest;
use crate::short_id;

#[derive(clap::Args)]
pub struct Fees {
    /// The channels to change: short channel ids or channel points
    #[arg(value_name = "CHANNEL", group = "scope", requires = "change")]
    channels: Vec<String>,
    /// Change every open channel. New channels still start with the fees in `picket settings`
    #[arg(long, group = "scope", requires = "change")]
    all: bool,
    #[command(flatten)]
    change: Change,
}

#[derive(clap::Args)]
#[group(id = "change", requires = "scope")]
struct Change {
    /// Charge this on every forward
    #[arg(long, value_name = "MSAT")]
    base_msat: Option<u32>,
    /// Charge this many millionths of the amount
    #[arg(long, value_name = "PPM")]
    rate_ppm: Option<u32>,
    /// Add this, which is 0 or less, to the fee of a forward that comes in over the channel
    #[arg(long, value_name = "MSAT", allow_negative_numbers = true)]
    inbound_base_msat: Option<i32>,
    /// The same, in millionths of the amount
    #[arg(long, value_name = "PPM", allow_negative_numbers = true)]
    inbound_rate_ppm: Option<i32>,
    /// Require the incoming HTLC to outlast the outgoing one by this much
    #[arg(long, value_name = "BLOCKS")]
    expiry_delta: Option<u32>,
    /// Forward nothing smaller
    #[arg(long, value_name = "MSAT")]
    min_htlc_msat: Option<u64>,
    /// Forward nothing larger
    #[arg(long, value_name = "MSAT")]
    max_htlc_msat: Option<u64>,
    /// Forward nothing out over the channel, and tell the network so
    #[arg(long, conflicts_with = "enable")]
    disable: bool,
    /// Undo --disable
    #[arg(long)]
    enable: bool,
}

#[derive(clap::Args)]
pub struct Wallet {
    #[command(subcommand)]
    action: Option<WalletAction>,
}

#[derive(clap::Subcommand)]
enum WalletAction {
    /// Print an address that pays the wallet
    Address,
    /// Print what the wallet must hold for the node to carry a peak
    Peak {
        /// The most forwards pending at once: those of a second, times the seconds that one takes
        forwards: u32,
    },
    /// Pay from the wallet
    Send {
        /// Where to
        address: String,
        /// What the address receives. The fee comes on top
        #[arg(required_unless_present = "all")]
        amount_sat: Option<u64>,
        /// Send all that the wallet can spare beside its reserve, or all that the named coins bring
        #[arg(long, conflicts_with = "amount_sat")]
        all: bool,
        /// Spend this coin of `picket coins`, and none that is not named. It may be repeated
        #[arg(long = "coin", value_name = "TXID:INDEX")]
        coins: Vec<String>,
        /// Note this of the transaction, in the books and in `picket transactions`
        #[arg(long, value_name = "TEXT")]
        label: Option<String>,
        /// Pay this fee rate instead of the estimate
        #[arg(long, value_name = "SAT_PER_VB")]
        fee_rate: Option<f64>,
    },
    /// Hurry an unconfirmed opening, withdrawal, close or sweep
    Bump {
        /// Its transaction id, an output that is being swept (TXID:0), or its channel
        #[arg(value_name = "TXID|CHANNEL")]
        txid: String,
        /// What it pays, together with its child if it needs one
        #[arg(long, value_name = "SAT_PER_VB")]
        fee_rate: f64,
    },
}

impl Fees {
    pub(super) fn access(&self) -> Access {
        if self.all || !self.channels.is_empty() { Access::Admin } else { Access::Read }
    }

    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        if let Access::Read = self.access() {
            return list_fees(session, printer).await;
        }
        let Self { channels, all, change } = self;
        let request = FeesRequest {
            channels,
            all,
            base_msat: change.base_msat,
            rate_ppm: change.rate_ppm,
            inbound_base_msat: change.inbound_base_msat,
            inbound_rate_ppm: change.inbound_rate_ppm,
            expiry_delta: change.expiry_delta,
            min_htlc_msat: change.min_htlc_msat,
            max_htlc_msat: change.max_htlc_msat,
            disabled: (change.disable || change.enable).then_some(change.disable),
        };
        let changed = session.operator.set_fees(request).await?.into_inner();
        printer.print(["channels_changed"], [row![changed.channels]])
    }
}

async fn list_fees(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let us = session.lnd.get_info(GetInfoRequest {}).await?.into_inner().identity_pubkey;
    let graph = session.lnd.describe_graph(ChannelGraphRequest {
        include_unannounced: true,
        own_only: true,
        ..Default::default()
    });
    let row = |edge: ChannelEdge| {
        let (ours, theirs, peer) = match edge.node1_pub == us {
            true => (edge.node1_policy, edge.node2_policy, edge.node2_pub),
            false => (edge.node2_policy, edge.node1_policy, edge.node1_pub),
        };
        let ours = ours.unwrap_or_default();
        row![
            short_id::format(edge.channel_id),
            ours.fee_base_msat,
            ours.fee_rate_milli_msat,
            ours.time_lock_delta,
            theirs.map(|theirs| theirs.fee_rate_milli_msat),
            peer,
            ours.min_htlc,
            ours.max_htlc_msat,
            ours.disabled,
            ours.inbound_fee_base_msat,
            ours.inbound_fee_rate_milli_msat,
        ]
    };
    let columns = [
        "channel",
        "base_msat",
        "rate_ppm",
        "expiry_delta",
        "peer_rate_ppm",
        "peer",
        "min_htlc_msat",
        "max_htlc_msat",
        "disabled",
        "inbound_base_msat",
        "inbound_rate_ppm",
    ];
    printer.print(columns, graph.await?.into_inner().edges.into_iter().map(row))
}

impl Wallet {
    pub(super) fn access(&self) -> Access {
        match self.action {
            None | Some(WalletAction::Peak { .. }) => Access::Read,
            Some(_) => Access::Admin,
        }
    }

    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        match self.action {
            None => {
                let wallet =
                    session.lnd.wallet_balance(WalletBalanceRequest::default()).await?.into_inner();
                let channels = session.lnd.channel_balance(ChannelBalanceRequest {}).await?;
                let pending =
                    session.lnd.pending_channels(PendingChannelsRequest::default()).await?;
                // The coins cannot be listed until a chain source has been reached.
                let coins = session.books.list_coins(CoinQuery {}).await;
                let sweeping_sat = coins.map_or(0, |coins| coins.into_inner().sweeping_sat);
                let channels = InChannels::of(channels.get_ref(), pending.get_ref(), sweeping_sat);
                let row = row![
                    wallet.confirmed_balance,
                    wallet.unconfirmed_balance,
                    channels.open,
                    channels.opening,
                    channels.closing,
                    wallet.reserved_balance_anchor_chan,
                    wallet.locked_balance
                ];
                let columns = [
                    "confirmed_sat",
                    "unconfirmed_sat",
                    "in_channels_sat",
                    "opening_sat",
                    "closing_sat",
                    "reserve_sat",
                    "leased_sat",
                ];
                printer.print(columns, [row])
            }
            Some(WalletAction::Peak { forwards }) => plan_peak(session, printer, forwards).await,
            Some(WalletAction::Bump { txid, fee_rate: sat_per_vb }) => {
                let child = session.operator.bump(BumpRequest { txid, sat_per_vb }).await?;
                printer.print(["child_txid"], [row![child.into_inner().txid]])
            }
            Some(WalletAction::Address) => {
                let answer = session.operator.new_address(Empty {}).await?.into_inner();
                printer.print(["address"], [row![answer.address]])
            }
            Some(WalletAction::Send {
                address,
                amount_sat,
                all,
                coins,
                label,
                fee_rate: sat_per_vb,
            }) => {
                if all || !coins.is_empty() || label.is_some() {
                    session.require_level(Level::FOUR, "a withdrawal with such a choice").await?;
                }
                let (amount_sat, label) =
                    (amount_sat.unwrap_or_default(), label.unwrap_or_default());
                let request =
                    WithdrawRequest { address, amount_sat, sat_per_vb, all, coins, label };
                let sent = session.spend(request, async |to, it| to.withdraw(it).await).await?;
                printer.print(["txid"], [row![sent.txid]])
            }
        }
    }
}

async fn plan_peak(mut session: Session, printer: Printer<'_>, forwards: u32) -> Result<()> {
    let node = session.lnd.get_info(GetInfoRequest {}).await?.into_inner();
    let channels =
        node.num_active_channels + node.num_inactive_channels + node.num_pending_channels;
    let estimate = session.wallet.estimate_fee(EstimateFeeRequest { conf_target: 2 }).await?;
    let urgent = FeeRate::from_sat_per_kwu(estimate.into_inner().sat_per_kw.try_into()?);
    let market = Feerates { urgent, ..Feerates::default() };
    let [needed, at_peak] = [reserve::least_rate(&market), reserve::rate(&market)]
        .map(|rate| reserve::for_peak(forwards, channels, rate));
    let reserve = at_peak.max(reserve::least(channels as usize, reserve::rate(&market)));
    let row = row![forwards, needed.to_sat(), reserve.to_sat()];
    printer.print(["forwards", "needed_sat", "reserve_sat"], [row])
}

pub(super) fn unix_time(text: &str) -> Result<Duration, &'static str> {
    let moment = rfc3339(text)
        .or_else(|| rfc3339(&format!("{text}T00:00:00")))
        .or_else(|| SystemTime::now().checked_sub(humantime::parse_duration(text).ok()?))
        .ok_or("expected a date (2026-01-31), a UTC time (2026-01-31T12:00:00) or an age (7d)")?;
    Ok(moment.duration_since(UNIX_EPOCH).unwrap_or_default())
}

/// A time that is UTC unless it ends in an offset. The library passes over whatever follows a fraction.
fn rfc3339(text: &str) -> Option<SystemTime> {
    let (seconds, rest) = text.split_at_checked("2026-01-31T12:00:00".len())?;
    let zone = rest.strip_prefix('.').map_or(rest, |it| it.trim_start_matches(char::is_numeric));
    let local =
        humantime::parse_rfc3339_weak(&text[..seconds.len() + rest.len() - zone.len()]).ok()?;
    if matches!(zone, "" | "Z") {
        return Some(local);
    }
    let (sign, offset) = zone.split_at_checked(1)?;
    let offset = humantime::parse_rfc3339(&format!("1970-01-01T{offset}:00Z")).ok()?;
    let offset = offset.duration_since(UNIX_EPOCH).ok()?;
    match sign {
        "+" => local.checked_sub(offset),
        "-" => local.checked_add(offset),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_times_offset_is_honoured_and_other_endings_are_refused() {
        let utc = unix_time("2027-01-07T08:42:52.5").unwrap();
        for same in ["10:42:52.500+02:00", "05:12:52.5-03:30", "08:42:52.5Z"] {
            assert_eq!(unix_time(&format!("2027-01-07T{same}")), Ok(utc), "{same}");
        }
        assert!(unix_time("2027-01-07T10:42:52.5+02").is_err());
        assert!(unix_time("2027-01-07").is_ok() && unix_time("7d").is_ok());
    }
}
