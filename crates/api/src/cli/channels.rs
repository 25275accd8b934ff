//! `id`, `peers`, `connect`, `disconnect`, `channels`, `open`, `close` and `vouch`.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use picket_format::Level;

use super::output::{Printer, row};
use super::session::Session;
use super::{funding, splicing};
use crate::closes::{Pending, each_pending};
use crate::lnd::{CLOSING, IN_DOUBT};
use crate::proto::lnrpc::*;
use crate::proto::picket::{
    CloseRequest, OpenManyRequest, OpenRequest, ProposeRequest, VouchRequest,
};
use crate::short_id;

/// Stands for a capacity.
const MOST: &str = "max";

#[derive(clap::Args)]
#[group(multiple = false)]
pub struct List {
    /// List those that are opening or closing instead
    #[arg(long)]
    pending: bool,
    /// List those that are closed and settled instead
    #[arg(long)]
    closed: bool,
    /// List each version of the splices that have not taken force instead
    #[arg(long)]
    splices: bool,
}

#[derive(clap::Args)]
pub struct Open {
    /// A connected node, or NODE_ID@HOST:PORT to connect first, and then the channel's capacity,
    /// or `max` for all that the wallet can spare beside its reserve.
    /// Several such pairs share one transaction, and all open or none does
    #[arg(value_names = ["NODE_ID", "CAPACITY_SAT"], num_args = 2.., required = true)]
    channels: Vec<String>,
    /// Pay this fee rate instead of the estimate
    #[arg(long, value_name = "SAT_PER_VB")]
    fee_rate: Option<f64>,
    /// Give each peer this much of its channel
    #[arg(long, value_name = "SAT", default_value_t = 0)]
    push_sat: u64,
    /// Do not announce the channels
    #[arg(long)]
    private: bool,
    /// Use the channel before it confirms. The peer must agree, and it must be opened alone
    #[arg(long)]
    zero_conf: bool,
    #[command(flatten)]
    choices: Choices,
    /// Pay from an outside wallet: write the channels' outputs to this new file as a PSBT. Have that
    /// wallet fund and sign it, but NOT broadcast it, and give the result to `picket fund`
    #[arg(long, value_name = "FILE", conflicts_with_all = ["fee_rate", "zero_conf", "coins", "label"])]
    psbt: Option<std::path::PathBuf>,
    /// Go on without the peers that refuse, or have not accepted within 10 s
    #[arg(long)]
    skip_absent: bool,
}

#[derive(clap::Args, Default, PartialEq)]
struct Choices {
    /// Bind our side of any close by agreement to this segwit address, for good
    #[arg(long, value_name = "ADDRESS")]
    close_to: Option<String>,
    /// Charge this on every forward, from the start
    #[arg(long, value_name = "MSAT")]
    base_msat: Option<u32>,
    /// Charge this many millionths of the amount, from the start
    #[arg(long, value_name = "PPM")]
    rate_ppm: Option<u32>,
    /// Have this long to punish the peer for a cheat: 144 to 2016
    #[arg(long, value_name = "BLOCKS")]
    contest_delay: Option<u32>,
    /// Spend this coin of `picket coins`, and none that is not named. It may be repeated
    #[arg(long = "coin", value_name = "TXID:INDEX")]
    coins: Vec<String>,
    /// Note this of each channel, in the books and in LND's lists of channels
    #[arg(long, value_name = "TEXT")]
    memo: Option<String>,
    /// Note this of the transaction, in the books and in `picket transactions`
    #[arg(long, value_name = "TEXT")]
    label: Option<String>,
}

#[derive(clap::Args)]
pub struct Connect {
    #[arg(value_name = "NODE_ID@HOST:PORT")]
    uri: String,
}

#[derive(clap::Args)]
pub struct Disconnect {
    node_id: String,
}

#[derive(clap::Args)]
pub struct Close {
    /// A short channel id (103x1x0) or a channel point (TXID:0)
    channel: String,
    /// Broadcast our commitment instead of agreeing with the peer. It costs more, and our coins
    /// wait out the contest delay
    #[arg(long)]
    force: bool,
    /// Pay our balance to this segwit address instead of the wallet
    #[arg(long, value_name = "ADDRESS", conflicts_with = "force")]
    to: Option<String>,
    /// Pay this fee rate instead of the estimate. Repeat the command with a higher one to raise the
    /// close. Without option_simple_close, only the channel's funder chooses, and only once:
    /// `picket wallet bump` raises any close
    #[arg(long, value_name = "SAT_PER_VB", conflicts_with = "force")]
    fee_rate: Option<f64>,
}

#[derive(clap::Args)]
pub struct Vouch {
    /// A short channel id (103x1x0) or a channel point (TXID:0)
    channel: String,
}

#[derive(Default)]
struct PeerRow {
    alias: String,
    address: Option<String>,
    channels: u64,
    local_sat: i64,
    remote_sat: i64,
}

pub async fn open_channels(session: &mut Session) -> Result<Vec<Channel>> {
    Ok(session.lnd.list_channels(ListChannelsRequest::default()).await?.into_inner().channels)
}

pub async fn id(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let node = session.lnd.get_info(GetInfoRequest {}).await?.into_inner();
    let uris = node.uris.iter().map(Some).chain(node.uris.is_empty().then_some(None));
    printer.print(["node_id", "uri"], uris.map(|uri| row![node.identity_pubkey, uri]))
}

pub async fn peers(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let mut peers = BTreeMap::<String, PeerRow>::new();
    for channel in open_channels(&mut session).await? {
        let peer = peers.entry(channel.remote_pubkey).or_default();
        peer.alias = channel.peer_alias;
        peer.channels += 1;
        peer.local_sat += channel.local_balance;
        peer.remote_sat += channel.remote_balance;
    }
    for connected in session.lnd.list_peers(ListPeersRequest::default()).await?.into_inner().peers {
        peers.entry(connected.pub_key).or_default().address = Some(connected.address);
    }
    let row = |(id, p): (String, PeerRow)| {
        row![id, p.address.is_some(), p.address, p.channels, p.local_sat, p.remote_sat, p.alias]
    };
    let columns = ["peer", "connected", "address", "channels", "local_sat", "remote_sat", "alias"];
    printer.print(columns, peers.into_iter().map(row))
}

impl List {
    pub async fn run(self, session: Session, printer: Printer<'_>) -> Result<()> {
        match self {
            Self { pending: true, .. } => list_pending(session, printer).await,
            Self { closed: true, .. } => list_closed(session, printer).await,
            Self { splices: true, .. } => splicing::list(session, printer).await,
            Self { .. } => list_open(session, printer).await,
        }
    }
}

async fn list_open(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let row = |c: Channel| {
        let (id, htlcs) = (short_id::format(c.chan_id), c.pending_htlcs.len());
        let state = match c.active {
            true => "active",
            false if c.chan_status_flags == IN_DOUBT => "in-doubt",
            false if c.chan_status_flags == CLOSING => "closing",
            false => "inactive",
        };
        row![
            id,
            state,
            c.capacity,
            c.local_balance,
            c.remote_balance,
            htlcs,
            c.remote_pubkey,
            c.peer_alias,
            splicing::stage(&c)
        ]
    };
    let columns = [
        "channel",
        "state",
        "capacity_sat",
        "local_sat",
        "remote_sat",
        "htlcs",
        "peer",
        "alias",
        "splice",
    ];
    printer.print(columns, open_channels(&mut session).await?.into_iter().map(row))
}

fn given(text: String) -> Option<String> {
    Some(text).filter(|text| !text.is_empty())
}

async fn list_pending(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let pending =
        session.lnd.pending_channels(PendingChannelsRequest::default()).await?.into_inner();
    let all = each_pending(pending).map(|Pending { stage, channel: c, limbo_sat }| {
        let CloseAccount { kind, reason, returns, matures, .. } = c.close.unwrap_or_default();
        row![
            c.channel_point,
            stage,
            c.capacity,
            c.local_balance,
            limbo_sat,
            c.remote_node_pub,
            (c.chan_id != 0).then(|| short_id::format(c.chan_id)),
            given(kind),
            (matures > 0).then_some(matures),
            given(returns),
            given(reason)
        ]
    });
    let columns = [
        "channel_point",
        "stage",
        "capacity_sat",
        "local_sat",
        "limbo_sat",
        "peer",
        "channel",
        "kind",
        "matures",
        "returns",
        "reason",
    ];
    printer.print(columns, all)
}

async fn list_closed(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let closed = session.lnd.closed_channels(ClosedChannelsRequest::default()).await?.into_inner();
    let row = |c: ChannelCloseSummary| {
        let (id, kind) = (short_id::format(c.chan_id), c.close_type().as_str_name().to_lowercase());
        row![
            id,
            kind,
            c.close_height,
            c.capacity,
            c.settled_balance,
            c.closing_tx_hash,
            c.remote_pubkey,
            given(c.reason)
        ]
    };
    let columns =
        ["channel", "kind", "height", "capacity_sat", "settled_sat", "txid", "peer", "reason"];
    printer.print(columns, closed.channels.into_iter().map(row))
}

impl Open {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let Self {
            channels,
            fee_rate: sat_per_vb,
            push_sat,
            private,
            zero_conf,
            choices,
            psbt,
            skip_absent,
        } = self;
        if choices != Choices::default() || channels.iter().any(|it| it == MOST) {
            session.require_level(Level::FOUR, "an opening with such a choice").await?;
        }
        let Choices { close_to, base_msat, rate_ppm, contest_delay, coins, memo, label } = choices;
        let (memo, label) = (memo.unwrap_or_default(), label.unwrap_or_default());
        let request = |pair: &[String]| {
            let most = pair.get(1).is_some_and(|it| it == MOST);
            let capacity_sat = pair.get(1).and_then(|sat| sat.parse().ok()).or(most.then_some(0));
            let capacity_sat = capacity_sat.with_context(|| {
                format!("{:?} needs a capacity after it, in whole sat", pair[0])
            })?;
            let mut parts = pair[0].splitn(2, '@').map(String::from);
            let (peer, address) = (parts.next().unwrap_or_default(), parts.next());
            Ok(OpenRequest {
                peer,
                address,
                capacity_sat,
                most,
                push_sat,
                private,
                zero_conf,
                close_address: close_to.clone(),
                base_msat,
                rate_ppm,
                contest_delay,
                memo: memo.clone(),
            })
        };
        let mut channels = channels.chunks(2).map(request).collect::<Result<Vec<_>>>()?;
        if let Some(path) = psbt {
            let request = ProposeRequest { channels, skip_absent };
            return funding::propose(session, printer, request, &path).await;
        } else if skip_absent {
            let request = OpenManyRequest { channels, sat_per_vb, coins, label };
            return funding::open_present(session, printer, request).await;
        }
        let opened = if channels.len() == 1
            && sat_per_vb.is_none()
            && coins.is_empty()
            && label.is_empty()
        {
            vec![session.spend(channels.remove(0), async |to, it| to.open_channel(it).await).await?]
        } else {
            let request = OpenManyRequest { channels, sat_per_vb, coins, label };
            session.spend(request, async |to, it| to.open_channels(it).await).await?.opened
        };
        printer.print(["channel_point"], opened.iter().map(|it| row![it.channel_point]))
    }
}

impl Connect {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let (id, host) = self.uri.split_once('@').context("expected NODE_ID@HOST:PORT")?;
        let addr = Some(LightningAddress { pubkey: id.into(), host: host.into() });
        session.lnd.connect_peer(ConnectPeerRequest { addr, ..Default::default() }).await?;
        printer.print(["peer", "connected"], [row![id, true]])
    }
}

impl Disconnect {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        session
            .lnd
            .disconnect_peer(DisconnectPeerRequest { pub_key: self.node_id.clone() })
            .await?;
        printer.print(["peer", "connected"], [row![self.node_id, false]])
    }
}

impl Close {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let Self { channel, force, to: address, fee_rate: sat_per_vb } = self;
        let has_terms = address.is_some() || sat_per_vb.is_some();
        let request = CloseRequest { channel: channel.clone(), force, address, sat_per_vb };
        match has_terms {
            true => session.operator.close_channel_on_terms(request).await?,
            false => session.operator.close_channel(request).await?,
        };
        printer.print(["channel", "stage"], [row![channel, "closing"]])
    }
}

impl Vouch {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        session.operator.vouch(VouchRequest { channel: self.channel.clone() }).await?;
        printer.print(["channel", "vouched"], [row![self.channel, true]])
    }
}
