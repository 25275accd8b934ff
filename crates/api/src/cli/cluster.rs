//! `status`, `history`, `handover` and `upgrade finish`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::{select_all, select_ok};
use picket_config::HostId;
use tokio::time::{sleep, timeout};
use tonic::Code;

use super::output::{Printer, printable, row, timestamp};
use super::session::Session;
use crate::Health;
use crate::instance::{ARBITER, CLUSTER_WITHIN};
use crate::proto::picket::{Closes, Cluster, Empty, HandoverRequest, Host, Takeover};

const HANDOVER_WITHIN: Duration = Duration::from_secs(15);
const ACTIVE_WITHIN: Duration = Duration::from_secs(1);
/// With a second to connect.
const OTHER_VIEW_WITHIN: Duration = CLUSTER_WITHIN.saturating_add(Duration::from_secs(1));
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Handover {
    /// The standby that should take over (1, 2 or 3)
    #[arg(long, value_name = "HOST")]
    to: Option<HostId>,
}

pub async fn status(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let mut cluster = ask(&mut session).await?;
    let is_partial = cluster.hosts.iter().any(|host| host.version.is_empty());
    if session.only.is_none() && is_partial && active_of(&cluster).is_err() {
        // The host that answered may be the one that is cut off.
        let view = async |host| {
            let view = ask(&mut session.with(host).await?).await?;
            active_of(&view)?;
            anyhow::Ok(view)
        };
        let views = select_ok(HostId::ALL.map(|host| Box::pin(view(host))));
        if let Ok(Ok((view, _))) = timeout(OTHER_VIEW_WITHIN, views).await {
            cluster = view;
        }
    }
    let row = |host: &Host| {
        let version = Some(&host.version).filter(|it| !it.is_empty());
        let known = version.and(Some(host)).filter(|host| host.role != ARBITER);
        let alerts = host.activity.iter().flat_map(|activity| activity.alerts.clone());
        let notes =
            [reason_of(host).to_owned()].into_iter().chain(alerts).chain(host.warnings.clone());
        let (store, detail) = host.store.split_once([':', ';']).unwrap_or((&host.store, ""));
        let detail = (!detail.is_empty()).then(|| format!("its store member:{detail}"));
        let notes = notes.chain(detail).filter(|note| !note.is_empty());
        row![
            host.name,
            host.address,
            host.role,
            known.map(|host| host.epoch),
            known.map(|host| host.lag_batches),
            known.filter(|host| !is_joining(host)).map(|host| host.quorum),
            known.map(|host| host.eligible),
            store,
            version,
            notes.collect::<Vec<_>>().join("; "),
        ]
    };
    let columns = [
        "host", "address", "role", "epoch", "lag", "quorum", "reach", "store", "version", "reason",
    ];
    let is_table = printer.is_table();
    printer.print(columns, cluster.hosts.iter().chain(&cluster.arbiters).map(row))?;
    let active = active_of(&cluster).map_err(|why| with_last_known(why, &cluster))?;
    active.activity.iter().for_each(|activity| super::limits::print_refusals(&activity.refusals));
    let towers = active.activity.iter().flat_map(|activity| &activity.towers);
    towers.for_each(|tower| eprintln!("{}", super::towers::describe(tower)));
    let (name, reason) = (&active.name, reason_of(active));
    ensure!(reason.is_empty(), "{name} is active, but {}", printable(reason));
    if is_table {
        describe_layout(&cluster);
        let spending = active.activity.iter().flat_map(super::spending::status_lines);
        spending.for_each(|line| eprintln!("{line}"));
        active.activity.iter().flat_map(|activity| activity.closes).for_each(describe_closes);
        super::outlook::lines(&cluster).for_each(|line| eprintln!("{}", printable(&line)));
    }
    Ok(())
}

/// Adds what waiting risks to the reason `why` no instance is active.
fn with_last_known(why: anyhow::Error, cluster: &Cluster) -> anyhow::Error {
    let describe = |host: &Host| Some(host.last_known?.describe(&printable(&host.name)));
    let lines = [why.to_string()].into_iter().chain(cluster.hosts.iter().filter_map(describe));
    anyhow!(Vec::from_iter(lines).join("\n"))
}

/// Says what the hosts last knew to be pending, to someone who may confirm a fact to the store.
pub async fn weigh(mut session: Session) -> Result<String> {
    let cluster = ask(&mut session).await?;
    Ok(match active_of(&cluster) {
        Ok(active) => {
            format!("{} is active, so the node waits for no fact.", printable(&active.name))
        }
        Err(why) => with_last_known(why, &cluster).to_string(),
    })
}

fn describe_closes(Closes { cheats, forced_by_us, forced_by_peers, agreed: _ }: Closes) {
    let lines = [
        (cheats, "closed by a cheat"),
        (forced_by_us + forced_by_peers, "closed by force in the last hour or so"),
    ];
    for (count, text) in lines.into_iter().filter(|(count, _)| *count > 0) {
        eprintln!("Warning: channels {text}: {count}. See `picket channels --pending`.");
    }
}

fn describe_layout(cluster: &Cluster) {
    let placed = cluster.hosts.iter().chain(&cluster.arbiters).filter(|it| !it.zone.is_empty());
    let zones = Vec::from_iter(placed.map(|it| format!("{} in {}", it.name, it.zone))).join(", ");
    let entry = active_of(cluster).ok().and_then(|active| active.entry.as_ref());
    let entries = entry.map(|entry| entry.names(|host| host.carries)).unwrap_or_default();
    let lines = [
        ("Peers enter at ", &entries, "."),
        ("Zones: ", &zones, "."),
        ("", &cluster.survives, ""),
        ("Warning: ", &cluster.zone_warning, "."),
    ];
    for (label, text, end) in lines.into_iter().filter(|(_, text, _)| !text.is_empty()) {
        eprintln!("{label}{}{end}", printable(text));
    }
}

/// Why it is unhealthy, or else why it serves nobody although it is active.
fn reason_of(host: &Host) -> &str {
    let is_cut_off = host.role == "active" && !host.eligible && host.reason.is_empty();
    if is_cut_off { "it reaches no peer or no chain source" } else { &host.reason }
}

pub async fn history(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let Cluster { takeovers, outages, .. } = ask(&mut session).await?;
    let mut events = [takeovers, outages].concat();
    events.sort_by_key(|event| event.epoch);
    print_takeovers(printer, &events)
}

pub async fn finish_upgrade(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let level = match session.operator.finish_upgrade(Empty {}).await {
        Err(status) if status.code() == Code::Unimplemented => 1,
        answer => answer?.into_inner().level,
    };
    // An older active goes only as far as its own release does.
    ensure!(
        level >= picket_format::Level::NEWEST.number().into(),
        "the format level stays at {level}: a host runs an older release; see `picket status`"
    );
    printer.print(["format_level"], [row![level]])
}

impl Handover {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let current = session.operator.get_epoch(Empty {}).await?.into_inner();
        let (epoch, to) = (current.epoch, self.to.map(|to| to.to_string()));
        if to.as_ref() == Some(&current.host) {
            eprintln!("{} is already active", current.host);
            let mut takeovers = ask(&mut session).await?.takeovers;
            takeovers.retain(|takeover| takeover.epoch == epoch);
            return print_takeovers(printer, &takeovers);
        }
        // The answer may be lost though the handover goes ahead, so only a refusal is final.
        if let Err(status) =
            session.operator.handover(HandoverRequest { epoch, to: to.clone() }).await
            && matches!(
                status.code(),
                Code::FailedPrecondition | Code::Unauthenticated | Code::PermissionDenied
            )
        {
            return Err(status.into());
        }

        // Any one host may be exiting or cut off, so the first to know is believed.
        let waits = HostId::ALL.map(|host| Box::pin(takeovers_after(epoch, &session, host)));
        let (takeovers, ..) = timeout(HANDOVER_WITHIN, select_all(waits)).await.map_err(|_| {
            anyhow!("no host knows of a takeover after {HANDOVER_WITHIN:?}; see `picket status`")
        })?;
        print_takeovers(printer, &takeovers)?;
        match to.filter(|to| takeovers.iter().all(|takeover| takeover.host != *to)) {
            Some(to) => bail!("{to} missed its turn, so {} took over", takeovers[0].host),
            None => Ok(()),
        }
    }
}

/// Waits until `host` has seen a takeover after `epoch` in the log, which is the proof of one, and
/// then a little for the successor to say that it is active.
async fn takeovers_after(epoch: u64, like: &Session, host: HostId) -> Vec<Takeover> {
    let mut first_seen = None;
    loop {
        sleep(LOOK_AGAIN_AFTER).await;
        let Ok(mut cluster) = async { ask(&mut like.with(host).await?).await }.await else {
            continue;
        };
        cluster.takeovers.retain(|takeover| takeover.epoch > epoch);
        if !cluster.takeovers.is_empty()
            && (active_of(&cluster).is_ok_and(|active| active.epoch > epoch)
                || first_seen.get_or_insert_with(Instant::now).elapsed() >= ACTIVE_WITHIN)
        {
            return cluster.takeovers;
        }
    }
}

/// Whether it has only just started, and has had no answer from the store or the chain yet.
fn is_joining(host: &Host) -> bool {
    matches!(host.role.as_str(), "loading" | "standby")
        && (host.reason == Health::UNTESTED || !host.quorum && host.reason.is_empty())
}

pub async fn ask(session: &mut Session) -> Result<Cluster> {
    Ok(session.operator.status(Empty {}).await?.into_inner())
}

pub fn active_of(cluster: &Cluster) -> Result<&Host> {
    let active = cluster.hosts.iter().filter(|host| host.role == "active");
    active.max_by_key(|host| host.epoch).with_context(|| {
        let offline = |host: &&Host| !host.version.is_empty() && !host.reason.is_empty();
        let reason = cluster.hosts.iter().find(offline).map(|host| format!(": {}", host.reason));
        format!("no instance is active{}", printable(&reason.unwrap_or_default()))
    })
}

pub fn print_takeovers(printer: Printer<'_>, takeovers: &[Takeover]) -> Result<()> {
    let row = |t: &Takeover| row![t.epoch, timestamp(t.at_unix_ms), t.host, t.cause, t.outage_ms];
    printer.print(["epoch", "time", "host", "cause", "outage_ms"], takeovers.iter().map(row))
}
