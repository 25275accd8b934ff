//! The packet filter's tables, and the program that loads them.

use std::io::{self, Write};
use std::net::{Ipv4Addr, Ipv6Addr};
use std::process::{Command, Stdio};
use std::time::Duration;

use super::egress::{self, Device};

pub(super) const FIRST_TAG: u32 = 0x7000_0000;
/// The bits in which tags differ. The lowest four choose a queue, and stay those of ordinary traffic.
pub(super) const TAG_BITS: u32 = 0x00ff_fff0;
/// A socket at a floating address has this mark while its ACKs are held, in a device of this name.
/// It is in the lowest byte, which Kubernetes, Calico and Tailscale leave alone.
pub const DETOUR_MARK: u32 = 97;
/// See [`DETOUR_MARK`].
pub const DETOUR_DEVICE: &str = "picket-out";
/// In place of the tag of such a packet, once that has been checked. A firewall may change its mark.
const FOR_DETOUR: u32 = FIRST_TAG | 1 << 24;
const SHORTEST: Duration = Duration::from_millis(10);
/// Each timeout is a tenth longer than the one before, and the last is over a minute.
pub(super) const TIMEOUTS: usize = 96;
const UDP_HEADER_BYTES: usize = 8;
pub(super) const ADDRESS_BYTES: usize = 4;
/// How long a floating address that nobody renews can stay on its host, with room to spare.
const ADDRESS_LINGERS: Duration = Duration::from_secs(3);

const GATE: &str = "table inet picket";
const EGRESS: &str = "table netdev picket";

/// The tables that a host needs beside [`EGRESS`]: the name of each, and its rules.
pub(super) struct Tables(Vec<(&'static str, String)>);

impl Tables {
    pub(super) fn new(has_floating_address: bool) -> Self {
        let mut tables = vec![(GATE, gate_rules())];
        if has_floating_address {
            tables.push(("table arp picket", ARP_RULES.into()));
            tables.push((GATE, address_rules()));
        }
        Self(tables)
    }

    pub(super) fn for_relay(
        tunnel: u16,
        (outer, outer_v6): (Ipv4Addr, Option<Ipv6Addr>),
        ports: &[u16],
        hush: Duration,
    ) -> Self {
        let mut tables = Self::new(false);
        let mut add = |table, key, source| {
            tables.0.push((table, relay_rules((table, key), tunnel, source, ports, hush)));
        };
        add("table ip picket_relay", "meta protocol", format!("ip saddr {outer}"));
        // The answers that raise the flag go over IPv4, so its key must be the same in both families.
        outer_v6
            .inspect(|it| add("table inet picket_relay", "meta mark", format!("ip6 saddr {it}")));
        tables
    }

    /// Returns the devices that the rules cover.
    pub(super) fn load(&self) -> io::Result<Vec<Device>> {
        self.run(&[])
    }

    /// The kernel takes each transaction as far as its commit, and then discards it.
    pub(super) fn check(&self) -> io::Result<()> {
        self.run(&["--check"]).map(drop)
    }

    fn run(&self, flags: &[&str]) -> io::Result<Vec<Device>> {
        self.0.iter().try_for_each(|(_, rules)| nft(flags, rules).map(drop))?;
        let listed = || nft(&["--terse"], &format!("list {EGRESS}")).unwrap_or_default();
        loop {
            let (devices, table) = (egress::devices()?, listed());
            let outcome = nft(flags, &egress::rules(&devices, &table)?);
            // A device may go meanwhile, or another process may remove its chain.
            if outcome.is_ok() || egress::devices()? == devices && listed() == table {
                return outcome.map(|_| devices).map_err(explain);
            }
        }
    }

    pub(super) fn are_present(&self) -> bool {
        let listed = nft(&[], "list tables").unwrap_or_default();
        let mut names = self.0.iter().map(|(name, _)| *name).chain([EGRESS]);
        names.all(|name| listed.lines().any(|line| line == name))
    }
}

fn explain(error: io::Error) -> io::Error {
    io::Error::new(
        error.kind(),
        format!("{error}. It needs Linux 5.16 and nftables 1.0.1, or later"),
    )
}

pub(super) fn timeouts() -> impl Iterator<Item = Duration> {
    std::iter::successors(Some(SHORTEST), |last| Some(*last + *last / 10)).take(TIMEOUTS)
}

/// A rule for each length of a renewal, given that and its timeout in milliseconds.
pub(super) fn for_each_timeout(rule: impl Fn(usize, u128) -> String) -> String {
    let lengths = UDP_HEADER_BYTES + ADDRESS_BYTES..;
    lengths.zip(timeouts()).map(|(length, timeout)| rule(length, timeout.as_millis())).collect()
}

/// The statements that keep `key` in `set` for `ms`. The kernel lists an element with its first
/// timeout, and will not load a saved copy in which it expires later than that.
pub(super) fn renew(set: &str, key: &str, ms: u128) -> String {
    let longest = (timeouts().last().expect("there are some") + ADDRESS_LINGERS).as_millis();
    format!("add @{set} {{ {key} timeout {longest}ms }} update @{set} {{ {key} timeout {ms}ms }}")
}

pub(super) fn is_tagged() -> String {
    format!("meta priority & {} == {FIRST_TAG}", !TAG_BITS)
}

/// A tunnel's own datagrams carry the tag too, so a renewal is known by its address.
const IS_RENEWAL: &str = "ip daddr 127.0.0.1 meta l4proto udp";

/// One transaction, which leaves the tags of other processes as they are. A reset loses its tag, so that
/// the second check passes it too, whatever a device has wrapped it in by then. An empty renewal revokes its tag.
fn gate_rules() -> String {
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
add chain inet picket untag {{ type filter hook postrouting priority raw; }}
flush chain inet picket gate
flush chain inet picket untag
flush chain inet picket renew
add rule inet picket gate {is_tagged} {IS_RENEWAL} jump renew
add rule inet picket gate {is_tagged} tcp flags & rst == 0 meta priority != @alive drop
add rule inet picket untag {is_tagged} tcp flags & rst == rst meta priority set 0
{renewals}add rule inet picket renew udp length {UDP_HEADER_BYTES} delete @alive {{ meta priority }} drop
"
    )
}

/// A renewal's first four bytes are `@th,64,32`, and a packet's destination is `@nh,128,32`. Some releases
/// of `nft` will not mix such integers with addresses, and in a table for IPv4 alone all list the second as
/// one. Both sets empty themselves, so the rules do nothing once the cluster is gone.
///
/// A packet that any rule leads past the detour would acknowledge what has not committed, and is dropped.
fn address_rules() -> String {
    let renewals = for_each_timeout(|length, ms| {
        let held = renew("held", "@th,64,32", ms);
        let floating = renew("floating", "@th,64,32", ms + ADDRESS_LINGERS.as_millis());
        format!("add rule inet picket hold udp length {length} {held} {floating} accept\n")
    });
    format!(
        "add table inet picket
add set inet picket held {{ typeof @th,64,32; size 4096; flags dynamic, timeout; }}
add set inet picket floating {{ typeof @th,64,32; size 4096; flags dynamic, timeout; }}
add chain inet picket hold
add chain inet picket deaf
add chain inet picket name {{ type filter hook output priority raw - 1; }}
add chain inet picket hear {{ type filter hook input priority raw; }}
add chain inet picket sort {{ type filter hook output priority raw + 1; }}
add chain inet picket stray {{ type filter hook postrouting priority raw; }}
flush chain inet picket sort
flush chain inet picket stray
flush chain inet picket name
flush chain inet picket hear
flush chain inet picket deaf
flush chain inet picket hold
add rule inet picket sort {is_tagged} meta mark {DETOUR_MARK} tcp flags & rst == 0 meta priority set {FOR_DETOUR}
add rule inet picket stray meta priority {FOR_DETOUR} oifname != \"{DETOUR_DEVICE}*\" drop
add rule inet picket name {is_tagged} {IS_RENEWAL} @th,64,32 != 0 jump hold
add rule inet picket hear meta nfproto ipv4 jump deaf
add rule inet picket deaf @nh,128,32 @floating @nh,128,32 != @held drop
{renewals}",
        is_tagged = is_tagged()
    )
}

/// The set is a flag, which each of the relay's answers raises for the time `hush`. A reset that refuses a
/// new connection has the ACK flag, and passes.
fn relay_rules(
    (table, key): (&str, &str),
    tunnel: u16,
    source: String,
    ports: &[u16],
    hush: Duration,
) -> String {
    let table = table.trim_start_matches("table ");
    let running = renew("running", key, hush.as_millis());
    let ports = ports.iter().map(u16::to_string).collect::<Vec<_>>().join(", ");
    format!(
        "add table {table}
add set {table} running {{ typeof {key}; size 4; flags dynamic, timeout; }}
add chain {table} hush {{ type filter hook output priority raw; }}
flush chain {table} hush
add rule {table} hush udp sport {tunnel} {running}
add rule {table} hush {} accept
add rule {table} hush {source} tcp sport {{ {ports} }} \
tcp flags & (rst | ack) == rst {key} @running drop
",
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

/// A table of our name that another program has made can spoil sound rules, so they are blamed only
/// if they fail under another name too.
fn nft(flags: &[&str], script: &str) -> io::Result<String> {
    let is_of_text = |error: &io::Error| error.kind() == io::ErrorKind::InvalidData;
    run_nft(flags, script).map_err(|error| {
        let renamed = || run_nft(&["--check"], &script.replace(" picket", " unused_picket"));
        let is_ours = is_of_text(&error) && renamed().is_err_and(|it| is_of_text(&it));
        if is_ours { error } else { io::Error::other(error.to_string()) }
    })
}

fn run_nft(flags: &[&str], script: &str) -> io::Result<String> {
    // Debian leaves `nft` off an ordinary user's PATH.
    let mut path =
        std::env::var_os("PATH").filter(|it| !it.is_empty()).unwrap_or("/usr/bin".into());
    path.push(":/usr/sbin:/sbin");
    let mut nft = Command::new("nft");
    nft.env("PATH", path).args(flags).args(["-f", "-"]);
    let nft = nft.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
    let mut nft = nft.map_err(|error| {
        io::Error::other(format!("cannot run `nft`, from the package nftables: {error}"))
    })?;
    // One that fails before it has read everything says why.
    let written = nft.stdin.take().expect("it is piped").write_all(script.as_bytes());
    let output = nft.wait_with_output()?;
    if !output.status.success() {
        let (said, status) = (String::from_utf8_lossy(&output.stderr), output.status.to_string());
        let complaint = said.lines().next().unwrap_or(&status);
        // So it words whatever the kernel has refused. The rest is about our text.
        let is_hosts =
            complaint.contains("Could not process rule") || !complaint.starts_with("/dev/stdin");
        let kind = if is_hosts { io::ErrorKind::Other } else { io::ErrorKind::InvalidData };
        return Err(io::Error::new(kind, format!("`nft` failed: {complaint}")));
    }
    written.map(|()| String::from_utf8_lossy(&output.stdout).into_owned())
}
