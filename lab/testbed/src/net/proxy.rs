//! A plain TCP proxy. It deals connections out to the hosts that pass their checks, and cuts those of
//! a host that has passed none for a while.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use picket_config::Service;
use tokio::io::copy_bidirectional;
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::sync::watch;
use tokio::time::sleep;

use super::checks::{CHECK_EVERY, Checks, connect};
use crate::Host;
use crate::address::{BALANCER_ADDRESS, PEER_PORT};

/// One slow check is not a dead host.
const LEAST_PATIENCE: Duration = Duration::from_millis(250);

/// By host, whether the proxy takes it to be up.
type Up = watch::Receiver<[bool; 3]>;
/// By the host and the proxy's own end, whose connection it carries.
pub(super) type Callers = Arc<Mutex<HashMap<(Host, SocketAddr), IpAddr>>>;

pub(super) fn listen() -> io::Result<TcpListener> {
    let socket = TcpSocket::new_v4()?;
    socket.bind((BALANCER_ADDRESS, PEER_PORT).into())?;
    socket.listen(4_096)
}

pub(super) async fn serve(
    listener: TcpListener,
    checks: Checks,
    patience: Duration,
    callers: Callers,
    ready: watch::Sender<bool>,
) {
    let (verdicts, up) = watch::channel([false; 3]);
    tokio::spawn(async move {
        for turn in 0.. {
            match listener.accept().await {
                Ok((peer, _)) => drop(tokio::spawn(carry(peer, turn, up.clone(), callers.clone()))),
                Err(_) => sleep(CHECK_EVERY).await,
            }
        }
    });
    let patience = patience.max(LEAST_PATIENCE);
    loop {
        let is_up = |host| checks.of(host).last_pass.is_some_and(|at| at.elapsed() < patience);
        let now = Host::ALL.map(is_up);
        if verdicts.send_if_modified(|up| std::mem::replace(up, now) != now) {
            ready.send_replace(true);
        }
        sleep(CHECK_EVERY).await;
    }
}

/// A host that refuses the connection is passed over for the next.
async fn carry(mut peer: TcpStream, turn: usize, mut up: Up, callers: Callers) -> io::Result<()> {
    let hosts: Vec<_> = Host::ALL.into_iter().filter(|host| up.borrow()[host.index()]).collect();
    for host in (0..hosts.len()).map(|step| hosts[(turn + step) % hosts.len()]) {
        let mut is_down = std::pin::pin!(async { drop(up.wait_for(|up| !up[host.index()]).await) });
        let connected = tokio::select! {
            connected = connect(host, Service::Peers) => connected,
            () = &mut is_down => continue,
        };
        let Ok(mut node) = connected else { continue };
        callers.lock().insert((host, node.local_addr()?), peer.peer_addr()?.ip());
        for stream in [&peer, &node] {
            stream.set_nodelay(true)?;
        }
        tokio::select! {
            _ = copy_bidirectional(&mut peer, &mut node) => {}
            () = is_down => {}
        }
        break;
    }
    Ok(())
}
