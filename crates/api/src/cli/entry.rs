//! `entry`: where peers' packets enter, and whether the network does what the layout needs.

use std::io::ErrorKind;
use std::net::{SocketAddr, ToSocketAddrs, UdpSocket};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::secp256k1::PublicKey;
use picket_config::{HostId, Service};
use picket_transport::Visitor;
use tokio::time::sleep;

use super::cluster::{active_of, ask};
use super::output::{Printer, row};
use super::session::Session;
use crate::access::Access;
use crate::proto::lnrpc::GetInfoRequest;
use crate::proto::picket::{self, Cluster, MoveEntryRequest};

const LOOK_EVERY: Duration = Duration::from_millis(100);
const ANSWER_WITHIN: Duration = Duration::from_secs(5);
/// The network has this long to leave the hosts that no longer ask for an anycast address.
const FOLLOWED_WITHIN: Duration = Duration::from_secs(20);
/// So many calls come from as many ports, and so all but surely enter at each host.
const SPREAD_CALLS: usize = 24;
const NOT_KEPT: &str = "something keeps connections on their first host, drops those that it did not \
                        see begin, or does not let this host send from the address";

#[derive(clap::Args)]
pub struct Entry {
    #[command(subcommand)]
    action: Option<Action>,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Move the routed address to a host, and wait until it is there
    ///
    /// An anycast address is at that host alone for 30 s.
    Move {
        /// 1, 2 or 3
        #[arg(value_name = "HOST")]
        to: HostId,
    },
    /// Test the network as a peer would use it. Run it on a machine that is not one of the hosts
    ///
    /// It moves a routed or anycast address to each host in turn, so a faulty network can cost peers their connections.
    Check,
}

/// What was tested, and what was found or is wrong.
type Finding = (String, Result<String>);

impl Entry {
    pub fn access(&self) -> Access {
        if self.action.is_some() { Access::Admin } else { Access::Read }
    }

    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        match self.action {
            Some(Action::Check) => return check(session, printer).await,
            Some(Action::Move { to }) => _ = move_to(&mut session, to).await?,
            None => {}
        }
        let entry = entry_of(&ask(&mut session).await?)?;
        let rows = entry.hosts.iter().map(|it| row![it.name, it.asks, it.carries, it.defect]);
        printer.print(["host", "asks", "carries", "defect"], rows)?;
        ensure!(!entry.is_dark(), "peers' packets enter at no host");
        Ok(())
    }
}

fn entry_of(cluster: &Cluster) -> Result<picket::Entry> {
    active_of(cluster)?.entry.clone().context("the cluster has no `[entry]`")
}

/// Returns how long it took.
async fn move_to(session: &mut Session, host: HostId) -> Result<Duration> {
    let began = Instant::now();
    session.operator.move_entry(MoveEntryRequest { to: host.to_string() }).await?;
    loop {
        let entry = entry_of(&ask(session).await?)?;
        ensure!(
            entry.names(|it| it.asks) == host.to_string(),
            "no packet for the address reached {host} in {} s; see that host's log, and check the mover",
            began.elapsed().as_secs()
        );
        if entry.moving_ms.is_none() {
            return Ok(began.elapsed());
        }
        sleep(LOOK_EVERY).await;
    }
}

async fn check(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let (cluster, config) = (ask(&mut session).await?, session.config.clone());
    let entry = entry_of(&cluster)?;
    ensure!(
        !HostId::ALL.iter().any(|&host| UdpSocket::bind((config.announced_ip(host), 0)).is_ok()),
        "a host does not reach the node as a peer does; run this on another machine, with a copy of \
         picket.toml, ca.crt and admin.token"
    );
    let info = session.lnd.get_info(GetInfoRequest {}).await?.into_inner();
    let (node, mut findings) = (info.identity_pubkey.parse()?, links(&cluster));
    match config.shared_address() {
        Some(address) if config.anycast_address().is_some() => {
            let address = (address, config.ports.of(Service::Peers)).into();
            check_anycast(&mut session, || call(address, &node), &mut findings).await?;
        }
        Some(address) => {
            let first = HostId::ALL[entry.hosts.iter().position(|it| it.asks).unwrap_or_default()];
            let address = (address, config.ports.of(Service::Peers)).into();
            tour(&mut session, first, call(address, &node), &mut findings).await?;
        }
        None => {
            let addresses = config.peer_addresses().into_iter().map(|it| it.to_string());
            for name in addresses.filter(|name| !name.contains(".onion")) {
                let resolve = || {
                    name.to_socket_addrs()?
                        .find(SocketAddr::is_ipv4)
                        .context("it has no IPv4 address")
                };
                let called = resolve().and_then(|address| call(address, &node));
                findings.push((format!("a call to {name}"), called.map(|_| String::new())));
            }
        }
    }
    let row = |(check, found): &Finding| {
        row![
            check,
            found.is_ok(),
            found.as_ref().map_or_else(|error| format!("{error:#}"), Clone::clone)
        ]
    };
    printer.print(["check", "passed", "detail"], findings.iter().map(row))?;
    ensure!(
        findings.iter().all(|(_, found)| found.is_ok()),
        "the network does not do what the layout needs"
    );
    Ok(())
}

/// Any host may become the active, so each must reach every relay.
fn links(cluster: &Cluster) -> Vec<Finding> {
    let judge = |host: &picket::Host| {
        let entry = host.entry.as_ref().with_context(|| format!("it has none: {}", host.reason))?;
        let unfit = entry.hosts.iter().find(|relay| !relay.defect.is_empty());
        unfit.map_or(Ok(String::new()), |relay| Err(anyhow!("{}: {}", relay.name, relay.defect)))
    };
    cluster
        .hosts
        .iter()
        .map(|host| (format!("the tunnel from {}", host.name), judge(host)))
        .collect()
}

/// Takes one connection round the hosts with the address, and back to the `first`.
async fn tour(
    session: &mut Session,
    first: HostId,
    visitor: Result<Visitor>,
    findings: &mut Vec<Finding>,
) -> Result<()> {
    let (mut visitor, called) = match visitor {
        Ok(visitor) => (Some(visitor), Ok(String::new())),
        Err(error) => (None, Err(error)),
    };
    findings.push(("a call to the routed address".into(), called));
    for host in first.others().into_iter().chain([first]) {
        let moved = move_to(session, host).await.map(|took| format!("{:.1} s", took.as_secs_f64()));
        let pinged = visitor.as_mut().filter(|_| moved.is_ok()).map(Visitor::ping);
        findings.push((format!("a move to {host}"), moved));
        let Some(pinged) = pinged else { continue };
        visitor.take_if(|_| pinged.is_err());
        let kept = pinged.map(|()| String::new()).map_err(explain).context(NOT_KEPT);
        findings.push((format!("the same connection through {host}"), kept));
    }
    let has_knocks = entry_of(&ask(session).await?)?.hears_knocks.then(String::new);
    let advice =
        "the hosts cannot reach the address themselves, so a move waits for a peer to speak";
    findings.push(("knocks".into(), has_knocks.context(advice)));
    Ok(())
}

/// Makes calls while all hosts ask, and then takes one connection to each host alone.
async fn check_anycast(
    session: &mut Session,
    call: impl Fn() -> Result<Visitor>,
    findings: &mut Vec<Finding>,
) -> Result<()> {
    let mut visitor = None;
    let spread = entering(session, || {
        (0..SPREAD_CALLS).try_for_each(|_| call().map(|it| visitor = Some(it))).context(
            "a call's first answer leaves from the active's host, wherever it enters, so nothing on \
             the way may track connections",
        )
    });
    let spread = spread.await.map(|hosts| format!("packets entered at {hosts}"));
    findings.push((format!("{SPREAD_CALLS} calls to the anycast address"), spread));
    for host in HostId::ALL {
        let Some(kept) = &mut visitor else { break };
        let through = leave_others(session, host, kept).await;
        visitor.take_if(|_| through.is_err());
        findings.push((format!("the same connection through {host} alone"), through));
    }
    session.operator.move_entry(MoveEntryRequest::default()).await?;
    Ok(())
}

/// Says how long the network took to send packets to no other `host`.
async fn leave_others(
    session: &mut Session,
    host: HostId,
    visitor: &mut Visitor,
) -> Result<String> {
    let began = Instant::now();
    move_to(session, host).await?;
    loop {
        let hosts = entering(session, || visitor.ping().map_err(explain).context(NOT_KEPT)).await?;
        if hosts == host.to_string() {
            return Ok(format!("{:.1} s", began.elapsed().as_secs_f64()));
        }
        ensure!(
            began.elapsed() < FOLLOWED_WITHIN,
            "packets still enter at {hosts}; the network must leave a host that no longer asks"
        );
        sleep(LOOK_EVERY).await;
    }
}

/// Names the hosts at which packets enter during `traffic`.
async fn entering(session: &mut Session, traffic: impl FnOnce() -> Result<()>) -> Result<String> {
    let before = entry_of(&ask(session).await?)?;
    traffic()?;
    Ok(entry_of(&ask(session).await?)?.names(|host| {
        before.hosts.iter().any(|it| it.name == host.name && it.packets != host.packets)
    }))
}

fn call(address: SocketAddr, node: &PublicKey) -> Result<Visitor> {
    let mut visitor =
        Visitor::call(address, node, ANSWER_WITHIN).map_err(explain).context("cannot connect")?;
    visitor.ping().map_err(explain).context("it connects, but large packets do not pass")?;
    Ok(visitor)
}

fn explain(error: std::io::Error) -> anyhow::Error {
    match error.kind() {
        ErrorKind::WouldBlock | ErrorKind::TimedOut => anyhow!("no answer in {ANSWER_WITHIN:?}"),
        ErrorKind::UnexpectedEof => anyhow!("the connection was closed"),
        _ => error.into(),
    }
}
