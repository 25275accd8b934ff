//! A balancer's health checks. They come from the peers' side, so a partition cuts them too.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_config::{Ports, Service};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::Host;
use crate::address::{BALANCER_ADDRESS, host_address};

/// A host asks for the peers' packets by passing this.
const REQUEST: &[u8] = b"GET /health/entry HTTP/1.0\r\n\r\n";
pub(super) const CHECK_EVERY: Duration = Duration::from_millis(20);
const PATIENCE: Duration = Duration::from_millis(500);

/// What is known of one host.
#[derive(Clone, Copy, Default)]
pub(super) struct Results {
    /// When its present run of passes began.
    pub(super) passing_since: Option<Instant>,
    pub(super) last_pass: Option<Instant>,
}

#[derive(Clone, Default)]
pub(super) struct Checks(Arc<Mutex<[Results; 3]>>);

impl Checks {
    /// Each check of a host waits for the one before.
    pub(super) fn in_turn() -> Self {
        Self::start(false)
    }

    /// No check waits for another, so that one lost packet is not a long silence.
    pub(super) fn overlapping() -> Self {
        Self::start(true)
    }

    fn start(overlap: bool) -> Self {
        let checks = Self::default();
        for host in Host::ALL {
            tokio::spawn(checks.clone().repeat(host, overlap));
        }
        checks
    }

    pub(super) fn of(&self, host: Host) -> Results {
        self.0.lock()[host.index()]
    }

    async fn repeat(self, host: Host, overlap: bool) {
        loop {
            let once = tokio::spawn(self.clone().once(host));
            if !overlap {
                once.await.ok();
            }
            sleep(CHECK_EVERY).await;
        }
    }

    async fn once(self, host: Host) {
        let passed = matches!(timeout(PATIENCE, check(host)).await, Ok(Ok(true)));
        let (results, pass) = (&mut self.0.lock()[host.index()], passed.then(Instant::now));
        results.passing_since = pass.and(results.passing_since.or(pass));
        results.last_pass = pass.or(results.last_pass);
    }
}

async fn check(host: Host) -> io::Result<bool> {
    let mut stream = connect(host, Service::Entry).await?;
    stream.write_all(REQUEST).await?;
    let mut status = *b"HTTP/1.0 000";
    stream.read_exact(&mut status).await?;
    Ok(status.ends_with(b" 200"))
}

/// From the balancer.
pub(super) async fn connect(host: Host, service: Service) -> io::Result<TcpStream> {
    let socket = TcpSocket::new_v4()?;
    nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::IpBindAddressNoPort, &true)?;
    socket.bind((BALANCER_ADDRESS, 0).into())?;
    socket.connect(SocketAddr::from((host_address(host), Ports::default().of(service)))).await
}
