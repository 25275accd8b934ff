//! The packet filter: the kernel drops what the gate's sockets send once the process is due to die.
//!
//! A killed process closes its sockets late: after its memory is freed, one at a time, and never while
//! a disk or a freezer holds one of its threads. Until then they go on retransmitting.
//!
//! Each socket carries this process's tag as its priority, and nftables passes its packets only while
//! the tag is in a set with timeouts. A datagram renews the tag, so that the lease never waits for the
//! lock on the host's rules. Its length chooses the timeout, and the filter swallows it.
//!
//! The datagram also names the floating address, which the kernel removes up to a second late. Past
//! the same timeout the host takes in nothing for that address, and so has nothing to answer.

mod rules;

use std::io;
use std::mem::MaybeUninit;
use std::net::{Ipv4Addr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{NetlinkAddr, bind};
use socket2::{SockRef, Socket, Type};

use self::rules::{ADDRESS_BYTES, FIRST_TAG, TAG_BITS, TIMEOUTS, Tables, timeouts};
use crate::Time;
use crate::priority::Mutex;

/// However often other programs change their rules.
const LOOK_AT_MOST_EVERY: Duration = Duration::from_millis(100);
const RETRY_EVERY: Duration = Duration::from_secs(1);

/// One process's place in its host's packet filter.
#[derive(Clone)]
pub struct Filter(Arc<Shared>);

struct Shared {
    tag: u32,
    /// Connected to itself.
    renewals: UdpSocket,
    /// The floating address or zeros, and then padding.
    renewal: [u8; ADDRESS_BYTES + TIMEOUTS],
    until: Mutex<Time>,
    tables: Tables,
    /// Hears of every change to the host's rules.
    changes: Socket,
    fault: Mutex<Option<String>>,
}

impl Filter {
    /// Succeeds if [`install`](Self::install) would set the filter up, and changes no rule.
    pub fn check(floating: Option<Ipv4Addr>) -> io::Result<()> {
        Self::open(floating, Tables::new(floating.is_some()))?.0.tables.check()
    }

    /// Adds the tables named `picket`, which must outlive the process, and restores them whenever
    /// they are removed. It fails without `CAP_NET_ADMIN`. Rules that do not load are a
    /// [`fault`](Self::fault), and are tried again.
    pub fn install(floating: Option<Ipv4Addr>) -> io::Result<Self> {
        Self::open(floating, Tables::new(floating.is_some()))?.keep_loaded()
    }

    /// The same for a relay, which answers instances from the UDP port `tunnel`. Its table also keeps
    /// the kernel from resetting the connections at these `ports` of `outer` `for_up_to` so long after its end.
    pub fn install_for_relay(
        tunnel: u16,
        outer: Ipv4Addr,
        ports: &[u16],
        for_up_to: Duration,
    ) -> io::Result<Self> {
        Self::open(None, Tables::for_relay(tunnel, outer, ports, for_up_to))?.keep_loaded()
    }

    fn keep_loaded(self) -> io::Result<Self> {
        self.load();
        let restorer = self.clone();
        std::thread::Builder::new().name("filter".into()).spawn(move || restorer.restore())?;
        Ok(self)
    }

    fn open(floating: Option<Ipv4Addr>, tables: Tables) -> io::Result<Self> {
        let tag = FIRST_TAG | (rand::random::<u32>() & TAG_BITS);
        let renewals = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        renewals.connect(renewals.local_addr()?)?;
        SockRef::from(&renewals).set_priority(tag).map_err(explain)?;
        let changes = listen_for_changes().map_err(explain)?;
        let mut renewal = [0; ADDRESS_BYTES + TIMEOUTS];
        renewal[..ADDRESS_BYTES].copy_from_slice(&floating.map_or([0; 4], |it| it.octets()));
        let (until, fault) = Default::default();
        Ok(Self(Arc::new(Shared { tag, renewals, renewal, until, tables, changes, fault })))
    }

    /// Why the rules are not in force.
    pub fn fault(&self) -> Option<String> {
        self.0.fault.lock().clone()
    }

    /// Puts a TCP socket under the filter. Its reset always passes, and frees its peer.
    pub fn enlist(&self, socket: impl AsFd) -> io::Result<()> {
        SockRef::from(&socket).set_priority(self.0.tag)
    }

    /// Lets packets pass until `time`, less a tenth of what is left at most, in place of any earlier
    /// request. It never blocks.
    pub fn pass_until(&self, time: Time) {
        let mut until = self.0.until.lock();
        *until = time;
        self.renew(&until);
    }

    /// The caller holds the lock on `time`, so that an older renewal cannot follow a newer one.
    fn renew(&self, time: &Time) {
        let left = time.since(Time::now());
        let longer = timeouts().skip(1).take_while(|timeout| *timeout <= left).count();
        // The filter's drop comes back as an error.
        _ = SockRef::from(&self.0.renewals)
            .send_with_flags(&self.0.renewal[..ADDRESS_BYTES + longer], libc::MSG_DONTWAIT);
    }

    fn load(&self) {
        let fault = self.0.tables.load().err().map(|error| error.to_string());
        *self.0.fault.lock() = fault;
    }

    fn restore(&self) {
        loop {
            match self.fault() {
                None => self.wait_for_loss(),
                Some(_) => std::thread::sleep(RETRY_EVERY),
            }
            let known = self.fault();
            self.load();
            drain(&self.0.renewals);
            self.renew(&self.0.until.lock());
            match self.fault() {
                None => tracing::warn!("the packet filter was gone from nftables, and is back"),
                fault if fault == known => {}
                error => tracing::error!(error, "cannot restore the packet filter"),
            }
        }
    }

    /// A renewal arrives only if the rules are gone. A standby sends none.
    fn wait_for_loss(&self) {
        let Shared { renewals, changes, tables, .. } = &*self.0;
        loop {
            let sockets = [renewals.as_fd(), changes.as_fd()];
            _ = poll(&mut sockets.map(|it| PollFd::new(it, PollFlags::POLLIN)), PollTimeout::NONE);
            drain(changes);
            if drain(renewals) || !tables.are_present() {
                return;
            }
            _ = poll(
                &mut [PollFd::new(renewals.as_fd(), PollFlags::POLLIN)],
                LOOK_AT_MOST_EVERY.as_millis() as u16,
            );
        }
    }
}

fn listen_for_changes() -> io::Result<Socket> {
    let protocol = Some(libc::NETLINK_NETFILTER.into());
    let socket = Socket::new(libc::AF_NETLINK.into(), Type::RAW, protocol)?;
    bind(socket.as_raw_fd(), &NetlinkAddr::new(0, 1 << (libc::NFNLGRP_NFTABLES - 1)))?;
    Ok(socket)
}

/// Whether anything had arrived.
fn drain(socket: &impl AsFd) -> bool {
    let (socket, mut byte) = (SockRef::from(socket), [MaybeUninit::uninit()]);
    std::iter::from_fn(|| socket.recv_with_flags(&mut byte, libc::MSG_DONTWAIT).ok()).count() > 0
}

fn explain(error: io::Error) -> io::Error {
    io::Error::other(match error.kind() {
        io::ErrorKind::PermissionDenied => {
            "this process lacks CAP_NET_ADMIN, which root and the packaged service have".into()
        }
        _ => format!("the kernel offers no nftables: {error}"),
    })
}
