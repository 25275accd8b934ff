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
//!
//! A packet is checked when it is sent, and [again](egress) when it leaves its device.

mod egress;
mod rules;

use std::io;
use std::mem::MaybeUninit;
use std::net::{Ipv4Addr, Ipv6Addr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::Arc;
use std::time::Duration;

use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{NetlinkAddr, bind};
use socket2::{SockRef, Socket, Type};

use self::egress::Device;
use self::rules::{ADDRESS_BYTES, FIRST_TAG, TAG_BITS, TIMEOUTS, Tables, timeouts};
pub use self::rules::{DETOUR_DEVICE, DETOUR_MARK};
use crate::priority::Mutex;
use crate::{HolderId, Time};

/// However often other programs change their rules.
const LOOK_AT_MOST_EVERY: Duration = Duration::from_millis(100);
const RETRY_EVERY: Duration = Duration::from_secs(1);

/// One process's place in its host's packet filter.
#[derive(Clone)]
pub struct Filter(Arc<Shared>);

struct Shared {
    /// For the first check and for the second. Each is connected to itself.
    renewals: [UdpSocket; 2],
    /// The floating address or zeros, and then padding.
    renewal: [u8; ADDRESS_BYTES + TIMEOUTS],
    request: Mutex<Request>,
    tables: Tables,
    /// Hears of every change to the host's rules.
    changes: Socket,
    /// And to its devices.
    links: Socket,
    /// The devices that the rules cover, or why they are not in force.
    loaded: Mutex<Result<Vec<Device>, String>>,
}

/// What the kernel was last told.
#[derive(Default)]
struct Request {
    tag: u32,
    until: Time,
    is_parked: bool,
}

impl Filter {
    /// Succeeds if [`install`](Self::install) would set the filter up, and changes no rule. The error
    /// is [`InvalidData`](io::ErrorKind::InvalidData) if this host's `nft` does not understand the rules.
    pub fn check(floating: Option<Ipv4Addr>) -> io::Result<()> {
        Self::open(floating, Tables::new(floating.is_some()))?.0.tables.check()?;
        check_loopback()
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
        outer: (Ipv4Addr, Option<Ipv6Addr>),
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
        let tag = tag(HolderId::random());
        let renewals =
            [open_renewals(Ipv4Addr::LOCALHOST, tag)?, open_renewals(egress::RENEWALS, tag)?];
        let changes = listen(libc::NETLINK_NETFILTER, 1 << (libc::NFNLGRP_NFTABLES - 1))?;
        let links = listen(libc::NETLINK_ROUTE, libc::RTMGRP_LINK as u32)?;
        let mut renewal = [0; ADDRESS_BYTES + TIMEOUTS];
        renewal[..ADDRESS_BYTES].copy_from_slice(&floating.map_or([0; 4], |it| it.octets()));
        let request = Mutex::new(Request { tag, ..Request::default() });
        let loaded = Mutex::new(Ok(Vec::new()));
        Ok(Self(Arc::new(Shared { renewals, renewal, request, tables, changes, links, loaded })))
    }

    /// Why the rules are not in force.
    pub fn fault(&self) -> Option<String> {
        self.0.loaded.lock().as_ref().err().cloned()
    }

    /// Puts a TCP socket under the filter. Its reset always passes, and frees its peer.
    pub fn enlist(&self, socket: impl AsFd) -> io::Result<()> {
        SockRef::from(&socket).set_priority(self.0.request.lock().tag)
    }

    /// Drops for good what the sockets so far have sent and the host still holds. Those enlisted from
    /// now on have the tag of `holder`, and pass after the next [`pass_until`](Self::pass_until).
    pub fn start_over(&self, holder: HolderId) -> io::Result<()> {
        let mut request = self.0.request.lock();
        send(&self.0.renewals[1], &[]);
        *request = Request { tag: tag(holder), ..Request::default() };
        self.0.renewals.iter().try_for_each(|it| SockRef::from(it).set_priority(request.tag))
    }

    /// Drops what the host still holds of `holder`, which has died, so that its lease may pass on early.
    pub fn revoke(holder: HolderId) -> io::Result<()> {
        open_renewals(egress::RENEWALS, tag(holder))?.send(&[]).map(drop)
    }

    /// Silences the sockets of `holder`, which are still open though none of its threads runs. It fails
    /// unless the rules have taken that in.
    pub fn silence(holder: HolderId) -> io::Result<()> {
        match open_renewals(Ipv4Addr::LOCALHOST, tag(holder))?.send(&[]) {
            Ok(_) => Err(io::Error::other("the packet filter is not in force")),
            Err(dropped) if dropped.kind() == io::ErrorKind::PermissionDenied => Ok(()),
            Err(error) => Err(error),
        }
    }

    /// From the next [`pass_until`](Self::pass_until) on, only resets and bare ACKs leave while `is_parked`.
    pub(super) fn set_parked(&self, is_parked: bool) {
        self.0.request.lock().is_parked = is_parked;
    }

    /// Lets packets pass until `time`, less a tenth of what is left at most, in place of any earlier
    /// request. It never blocks.
    pub fn pass_until(&self, time: Time) {
        let mut request = self.0.request.lock();
        request.until = time;
        self.renew(&request);
    }

    /// The caller holds the lock on `request`, so that an older renewal cannot follow a newer one.
    fn renew(&self, request: &Request) {
        let left = request.until.since(Time::now());
        let longer = timeouts().skip(1).take_while(|timeout| *timeout <= left).count();
        let mut second = [0; ADDRESS_BYTES + TIMEOUTS];
        second[0] = request.is_parked.into();
        send(&self.0.renewals[1], &second[..ADDRESS_BYTES + longer]);
        send(&self.0.renewals[0], &self.0.renewal[..ADDRESS_BYTES + longer]);
    }

    fn load(&self) {
        let loaded = self.0.tables.load().and_then(|devices| check_loopback().map(|()| devices));
        *self.0.loaded.lock() = loaded.map_err(|error| error.to_string());
    }

    fn restore(&self) {
        loop {
            let known = self.fault();
            let was_gone = match known {
                None => self.wait_for_change() == Change::Rules,
                Some(_) => {
                    std::thread::sleep(RETRY_EVERY);
                    true
                }
            };
            self.load();
            self.0.renewals.iter().for_each(|it| _ = drain(it));
            self.renew(&self.0.request.lock());
            match self.fault() {
                None if was_gone => {
                    tracing::warn!("the packet filter was gone from nftables, and is back")
                }
                fault if fault == known => {}
                error => tracing::error!(error, "cannot restore the packet filter"),
            }
        }
    }

    /// A renewal arrives only if the rules are gone. A standby sends none.
    fn wait_for_change(&self) -> Change {
        let Shared { renewals: [first, second], changes, links, tables, loaded, .. } = &*self.0;
        let readable = |socket| PollFd::new(socket, PollFlags::POLLIN);
        let mut sockets =
            [changes.as_fd(), first.as_fd(), second.as_fd(), links.as_fd()].map(readable);
        loop {
            _ = poll(&mut sockets, PollTimeout::NONE);
            let are_in_force = || tables.are_present() && check_loopback().is_ok();
            if drain(first) || drain(second) || drain(changes) && !are_in_force() {
                return Change::Rules;
            }
            if drain(links) && egress::devices().map_err(|it| it.to_string()) != *loaded.lock() {
                return Change::Devices;
            }
            _ = poll(&mut sockets[1..], LOOK_AT_MOST_EVERY.as_millis() as u16);
        }
    }
}

#[derive(PartialEq)]
enum Change {
    Rules,
    Devices,
}

/// An instance's parent knows it too.
fn tag(holder: HolderId) -> u32 {
    FIRST_TAG | (u64::from_be_bytes(holder.0) as u32 & TAG_BITS)
}

fn open_renewals(address: Ipv4Addr, tag: u32) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind((address, 0))?;
    socket.connect(socket.local_addr()?)?;
    SockRef::from(&socket).set_priority(tag).map_err(explain)?;
    Ok(socket)
}

/// The filter's drop comes back as an error.
fn send(socket: &UdpSocket, renewal: &[u8]) {
    _ = SockRef::from(socket).send_with_flags(renewal, libc::MSG_DONTWAIT);
}

/// The second check's renewals pass the host's own rules first.
fn check_loopback() -> io::Result<()> {
    Filter::revoke(HolderId([0; 8])).map_err(|error| {
        let address = egress::RENEWALS;
        io::Error::other(format!("the host's firewall must let UDP out to {address}: {error}"))
    })
}

fn listen(protocol: libc::c_int, groups: u32) -> io::Result<Socket> {
    let socket =
        Socket::new(libc::AF_NETLINK.into(), Type::RAW, Some(protocol.into())).map_err(explain)?;
    bind(socket.as_raw_fd(), &NetlinkAddr::new(0, groups)).map_err(|it| explain(it.into()))?;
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
