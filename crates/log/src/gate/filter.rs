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

use std::io::{self, Write};
use std::net::{Ipv4Addr, UdpSocket};
use std::os::fd::AsFd;
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::time::Duration;

use socket2::SockRef;

use crate::Time;
use crate::priority::Mutex;

const FIRST_TAG: u32 = 0x7000_0000;
/// The bits in which tags differ. The lowest four choose a queue, and stay those of ordinary traffic.
const TAG_BITS: u32 = 0x00ff_fff0;
const SHORTEST: Duration = Duration::from_millis(10);
/// Each timeout is a tenth longer than the one before, and the last is over a minute.
const TIMEOUTS: usize = 96;
const UDP_HEADER_BYTES: usize = 8;
const ADDRESS_BYTES: usize = 4;
/// How long a floating address that nobody renews can stay on its host, with room to spare.
const ADDRESS_LINGERS: Duration = Duration::from_secs(3);
const RESTORE_EVERY: Duration = Duration::from_secs(1);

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
}

impl Filter {
    /// Adds the table `inet picket`, which must outlive the process, and restores it if the host's
    /// rules are flushed. It needs `CAP_NET_ADMIN` and the program `nft`.
    pub fn install(floating: Option<Ipv4Addr>) -> io::Result<Self> {
        let tag = FIRST_TAG | (rand::random::<u32>() & TAG_BITS);
        let renewals = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
        renewals.connect(renewals.local_addr()?)?;
        SockRef::from(&renewals).set_priority(tag)?;
        load_rules()?;
        let mut renewal = [0; ADDRESS_BYTES + TIMEOUTS];
        renewal[..ADDRESS_BYTES].copy_from_slice(&floating.map_or([0; 4], |it| it.octets()));
        let filter = Self(Arc::new(Shared { tag, renewals, renewal, until: Mutex::default() }));
        let restorer = filter.clone();
        std::thread::Builder::new().name("filter".into()).spawn(move || restorer.restore())?;
        Ok(filter)
    }

    /// Puts a TCP socket under the filter. Its reset always passes, and frees its peer.
    pub fn enlist(&self, socket: impl AsFd) -> io::Result<()> {
        SockRef::from(&socket).set_priority(self.0.tag)
    }

    /// Lets packets pass until `time`, less a tenth of what is left at most, in place of any earlier
    /// request. It never blocks.
    pub fn pass_until(&self, time: Time) {
        *self.0.until.lock() = time;
        let left = time.since(Time::now());
        let longer = timeouts().skip(1).take_while(|timeout| *timeout <= left).count();
        // The filter's drop comes back as an error.
        _ = SockRef::from(&self.0.renewals)
            .send_with_flags(&self.0.renewal[..ADDRESS_BYTES + longer], libc::MSG_DONTWAIT);
    }

    /// A renewal arrives only if the rules are gone.
    fn restore(&self) {
        let socket = SockRef::from(&self.0.renewals);
        let mut byte = [std::mem::MaybeUninit::uninit()];
        loop {
            if socket.recv(&mut byte).is_err() {
                continue;
            }
            match load_rules() {
                Ok(()) => {
                    tracing::warn!("the table `inet picket` was gone from nftables, and is back")
                }
                Err(error) => tracing::error!(%error, "cannot restore the packet filter"),
            }
            while socket.recv_with_flags(&mut byte, libc::MSG_DONTWAIT).is_ok() {}
            let until = *self.0.until.lock();
            self.pass_until(until);
            std::thread::sleep(RESTORE_EVERY);
        }
    }
}

fn timeouts() -> impl Iterator<Item = Duration> {
    std::iter::successors(Some(SHORTEST), |last| Some(*last + *last / 10)).take(TIMEOUTS)
}

/// A rule for each length of a renewal, given that and its timeout in milliseconds.
fn for_each_timeout(rule: impl Fn(usize, u128) -> String) -> String {
    let lengths = UDP_HEADER_BYTES + ADDRESS_BYTES..;
    lengths.zip(timeouts()).map(|(length, timeout)| rule(length, timeout.as_millis())).collect()
}

/// The statements that keep `key` in `set` for `ms`. The kernel lists an element with its first
/// timeout, and will not load a saved copy in which it expires later than that.
fn renew(set: &str, key: &str, ms: u128) -> String {
    let longest = (timeouts().last().expect("there are some") + ADDRESS_LINGERS).as_millis();
    format!("add @{set} {{ {key} timeout {longest}ms }} update @{set} {{ {key} timeout {ms}ms }}")
}

fn is_tagged() -> String {
    format!("meta priority & {} == {FIRST_TAG}", !TAG_BITS)
}

/// A tunnel's own datagrams carry the tag too, so a renewal is known by its address.
const IS_RENEWAL: &str = "ip daddr 127.0.0.1 meta l4proto udp";

/// One transaction, which leaves the tags of other processes as they are.
fn rules() -> String {
    let is_tagged = is_tagged();
    let renewals = for_each_timeout(|length, ms| {
        let alive = renew("alive", "meta priority", ms);
        format!("add rule inet picket renew udp length {length} {alive} drop\n")
    });
    format!(
        "add table inet picket
add set inet picket alive {{ typeof meta priority; size 4096; flags dynamic, timeout; }}
add chain inet picket renew
add chain inet picket gate {{ type filter hook output priority raw; }}
flush chain inet picket gate
flush chain inet picket renew
add rule inet picket gate {is_tagged} {IS_RENEWAL} jump renew
add rule inet picket gate {is_tagged} tcp flags & rst == 0 meta priority != @alive drop
{renewals}"
    )
}

/// A renewal's first four bytes are `@th,64,32`. Both sets empty themselves, so the rules do nothing
/// once the cluster is gone.
fn address_rules() -> String {
    let renewals = for_each_timeout(|length, ms| {
        let held = renew("held", "@th,64,32", ms);
        let floating = renew("floating", "@th,64,32", ms + ADDRESS_LINGERS.as_millis());
        format!("add rule ip picket renew udp length {length} {held} {floating} accept\n")
    });
    format!(
        "add table ip picket
add set ip picket held {{ type ipv4_addr; size 4096; flags dynamic, timeout; }}
add set ip picket floating {{ type ipv4_addr; size 4096; flags dynamic, timeout; }}
add chain ip picket renew
add chain ip picket name {{ type filter hook output priority raw - 1; }}
add chain ip picket deaf {{ type filter hook input priority raw; }}
flush chain ip picket name
flush chain ip picket deaf
flush chain ip picket renew
add rule ip picket name {} {IS_RENEWAL} @th,64,32 != 0 jump renew
add rule ip picket deaf ip daddr @floating ip daddr != @held drop
{renewals}",
        is_tagged()
    )
}

/// The kernel knows no lease, so it must not answer ARP for a floating address: the holder does,
/// through its gate. An ARP packet on the loopback names such an address for longer than it can last.
const ARP_RULES: &str = "add table arp picket
add set arp picket floating { type ipv4_addr; size 4096; flags dynamic, timeout; }
add chain arp picket name { type filter hook input priority 0; }
add chain arp picket hush { type filter hook output priority 0; }
flush chain arp picket name
flush chain arp picket hush
add rule arp picket name iif lo update @floating { arp saddr ip timeout 5s } drop
add rule arp picket hush arp operation reply arp saddr ip @floating drop
";

fn load_rules() -> io::Result<()> {
    load(&rules())?;
    for error in [ARP_RULES, &address_rules()].into_iter().filter_map(|it| load(it).err()) {
        tracing::warn!(%error, "if frozen, this host may answer for a floating address for 1 s");
    }
    Ok(())
}

fn load(rules: &str) -> io::Result<()> {
    let mut nft = Command::new("nft");
    let nft = nft.args(["-f", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut nft = nft.map_err(|error| io::Error::other(format!("cannot run `nft`: {error}")))?;
    nft.stdin.take().expect("it is piped").write_all(rules.as_bytes())?;
    let output = nft.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    let complaint = || format!("`nft` failed: {}", complaint.lines().next().unwrap_or_default());
    output.status.success().then_some(()).ok_or_else(|| io::Error::other(complaint()))
}
