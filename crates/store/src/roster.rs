//! How every long-running process keeps up with the roster, and finds the machines that have DNS names.
//!
//! It keeps a connection to each member, on which both sides say the latest committed roster that they know,
//! and each later one. Any certificate of the cluster's gets that far. So a machine with an old list is told by
//! members that it has never heard of, and one that was replaced is told so.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use picket_config::{Machines, MemberConfig, Service};
use picket_kv::link::{self, Reader, Writer};
use picket_kv::{Address, MemberId, Members, Roster};
use rustls::ClientConfig;
use tokio::net::lookup_host;
use tokio::select;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::member::PEER_PROTOCOL;

/// The TLS application protocol that tells these connections from the members' sessions.
pub(crate) const ALPN: &[u8] = b"picket-roster";
const REDIAL_AFTER: Duration = Duration::from_millis(500);
/// A machine that starts on a disk from before a change must hear of it before its instance takes over.
const TELL_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// A disk that hangs must not keep a replaced machine running.
const SAVE_WITHIN: Duration = Duration::from_secs(1);

/// Keeps `config` and all its clones up to date for as long as the process runs. It fails if this machine has
/// been replaced or removed, and calls `retire` if it comes to be.
pub fn follow_roster(config: MemberConfig, retire: impl FnOnce() + Send + 'static) -> Result<()> {
    config.ensure_member()?;
    config.listen(Service::StorePeer)?;
    let mut tls = config.tls()?.mutual_client;
    Arc::make_mut(&mut tls).alpn_protocols = vec![ALPN.into()];
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    std::thread::Builder::new().name("roster".into()).spawn(move || {
        runtime.block_on(async {
            let calls = Members::FIVE.iter().map(|id| keep_calling(&config, &tls, id));
            select! {
                _ = join_all(calls) => {}
                () = keep_saving(&config) => retire(),
            }
        });
        runtime.shutdown_background();
    })?;
    Ok(())
}

/// Returns once this machine is no member.
async fn keep_saving(config: &MemberConfig) {
    let mut news = config.machines.news();
    loop {
        let (saver, membership) = (config.clone(), config.ensure_member());
        let saved = timeout(SAVE_WITHIN, spawn_blocking(move || saver.save_learned())).await;
        if let Ok(Ok(Err(error))) = saved {
            tracing::warn!("{error:#}");
        }
        if let Err(reason) = membership {
            return tracing::error!("{reason}");
        }
        news.next().await;
    }
}

async fn keep_calling(config: &MemberConfig, tls: &Arc<ClientConfig>, id: MemberId) {
    let machines = &config.machines;
    loop {
        let seat = machines.roster().seat(id).cloned();
        let calls = async {
            let mut looked_up = None;
            while let Some(seat) = &seat {
                let link = reach(config, tls, &seat.machine.address, &mut looked_up).await;
                let is_urgent = link.is_none() && machines.version() > 0;
                if let Some((reader, writer)) = link {
                    _ = exchange(machines, reader, writer).await;
                }
                sleep(if is_urgent { TELL_AGAIN_AFTER } else { REDIAL_AFTER }).await;
            }
            std::future::pending().await
        };
        select! {
            () = calls => {}
            () = machines.until(|it| it.roster().seat(id) != seat.as_ref()) => {}
        }
    }
}

/// A name server is asked only if the machine is not where it last was, and believed only once the machine
/// has shown its certificate at the new address.
async fn reach(
    config: &MemberConfig,
    tls: &Arc<ClientConfig>,
    address: &Address,
    looked_up: &mut Option<Instant>,
) -> Option<(Reader, Writer)> {
    let port = config.ports.of(Service::StorePeer);
    let connect = |at| link::connect_at(vec![at], address, tls.clone(), PEER_PROTOCOL);
    let known = config.machines.ip_of(address).map(|ip| SocketAddr::new(ip, port));
    if let Some(at) = known
        && let Ok(link) = connect(at).await
    {
        return Some(link);
    }
    let Address::Name(name) = address else { return None };
    let is_early = looked_up.is_some_and(|at| at.elapsed() < REDIAL_AFTER);
    if *address == config.seat().machine.address || is_early {
        return None;
    }
    *looked_up = Some(Instant::now());
    for at in lookup_host((name.as_ref(), port)).await.ok()?.filter(|at| Some(*at) != known) {
        if let Ok(link) = connect(at).await {
            tracing::info!(%address, ip = %at.ip(), "found a machine");
            config.machines.set_found(address, at.ip());
            return Some(link);
        }
    }
    None
}

/// Carries one connection to its end.
pub(crate) async fn exchange(
    machines: &Machines,
    mut reader: Reader,
    mut writer: Writer,
) -> Result<()> {
    ensure!(reader.application_protocol() == Some(ALPN), "0.6.0 has no rosters");
    let other = reader.certificate().context("it has no certificate")?.clone();
    let (mut news, mut told) = (machines.news(), 0);
    loop {
        if let Some(roster) = machines.checked_roster()
            && roster.voters.version > std::mem::replace(&mut told, roster.voters.version)
        {
            writer.send(&roster).await?;
        }
        select! {
            () = news.next() => {}
            theirs = reader.receive::<Roster>() => machines.hear(theirs?, &other),
        }
    }
}
