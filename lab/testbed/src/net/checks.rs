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
    pub(super) fn start() -> Self {
        let checks = Self::default();
        Host::ALL.into_iter().for_each(|host| drop(tokio::spawn(checks.clone().repeat(host))));
        checks
    }

    pub(super) fn of(&self, host: Host) -> Results {
        self.0.lock()[host.index()]
    }

    async fn repeat(self, host: Host) {
        loop {
            let passed = matches!(timeout(PATIENCE, check(host)).await, Ok(Ok(true)));
            let (pass, before) = (passed.then(Instant::now), self.of(host));
            self.0.lock()[host.index()] = Results {
                passing_since: pass.and(before.passing_since.or(pass)),
                last_pass: pass.or(before.last_pass),
            };
            sleep(CHECK_EVERY).await;
        }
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
