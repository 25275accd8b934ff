//! The packet filter silences sockets that their process has not closed.

use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use nix::sched::{CloneFlags, unshare};
use picket_log::{Filter, Gatekeeper, HolderId, Kernel, KernelTimer, Registration, Time};
use picket_testbed::isolated;
use socket2::{Domain, Socket, Type};

use crate::deathwatch::drop_privileges;
use crate::fixture::{QUIET, wait_until};
use crate::hosts::{ADDRESS, PEERS_ADDRESS, ip};

const LEASE: Duration = Duration::from_millis(200);
const FLOATING: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);

pub fn nft(line: &str) -> String {
    String::from_utf8(Command::new("nft").args(line.split(' ')).output().unwrap().stdout).unwrap()
}

/// A socket under a gate whose process is never killed, and its peer.
fn connect(filter: Option<&Filter>) -> (Registration<TcpStream>, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let peer = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    peer.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    let keeper = Gatekeeper::new(Box::new(KernelTimer::new().unwrap().with(filter.cloned())));
    (keeper.gate().register(listener.accept().unwrap().0).unwrap(), peer)
}

/// Whether a byte gets through within the time of two retransmissions.
fn passes(ours: &mut TcpStream, peer: &mut TcpStream) -> bool {
    ours.write_all(&[7]).unwrap();
    peer.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    peer.read(&mut [0]).is_ok()
}

#[test]
fn a_socket_falls_silent_when_its_process_is_due_to_die_and_can_still_reset_its_peer() {
    isolated(|| {
        let filter = Filter::install(None).unwrap();
        let (mut ours, mut peer) = connect(Some(&filter));
        filter.pass_until(Time::NEVER);
        assert!(passes(&mut ours, &mut peer));
        filter.pass_until(Time::now() + LEASE);
        sleep(LEASE + Duration::from_millis(20));

        // Another instance on the same host has a tag of its own, which its timer renews.
        let successor = Filter::install(None).unwrap();
        let (mut its, mut its_peer) = connect(Some(&successor));
        successor.pass_until(Time::default());
        sleep(LEASE);
        let timer = KernelTimer::new().unwrap().with(Some(successor));
        timer.kill_at(Time::now() + Duration::from_secs(600));
        assert!(passes(&mut its, &mut its_peer));

        assert!(!passes(&mut ours, &mut peer));
        drop(ours);
        assert_eq!(peer.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    });
}

#[test]
fn a_parent_silences_open_sockets_on_any_device_and_knows_when_it_cannot() {
    isolated(|| {
        let holder = HolderId::random();
        assert!(Filter::silence(holder).is_err());
        let filter = Filter::install(None).unwrap();
        filter.start_over(holder).unwrap();
        let (mut ours, mut peer) = connect(Some(&filter));
        filter.pass_until(Time::NEVER);
        Filter::silence(HolderId(holder.0.map(|byte| !byte))).unwrap();
        assert!(passes(&mut ours, &mut peer));
        Filter::silence(holder).unwrap();
        assert!(!passes(&mut ours, &mut peer));
    });
}

#[test]
fn the_filter_outlasts_a_flush_of_the_hosts_rules() {
    isolated(|| {
        let filter = Filter::install(None).unwrap();
        let (mut ours, mut peer) = connect(Some(&filter));
        nft("flush ruleset");
        filter.pass_until(Time::NEVER);
        let has_tag = || nft("list ruleset").contains("elements");
        wait_until("the rules are back", has_tag);
        assert!(passes(&mut ours, &mut peer));
        filter.pass_until(Time::default());
        sleep(LEASE);
        assert!(!passes(&mut ours, &mut peer));
    });
}

#[test]
fn a_saved_copy_of_the_hosts_rules_loads_again() {
    isolated(|| {
        let filter = Filter::install(Some(FLOATING)).unwrap();
        // The kernel keeps an element's first timeout, also when a later lease is longer.
        filter.pass_until(Time::now() + Duration::from_secs(20));
        filter.pass_until(Time::NEVER);
        let reload = "set -o pipefail; nft list set inet picket held && nft list ruleset | unshare --net nft -f -";
        let output = Command::new("bash").args(["-c", reload]).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    });
}

#[test]
fn a_host_takes_in_nothing_for_a_floating_address_past_the_deadline() {
    isolated(|| {
        let filter = Filter::install(Some(FLOATING)).unwrap();
        ip(&format!("address add {FLOATING} dev lo"));
        let hears = |address: Ipv4Addr| {
            let socket = UdpSocket::bind((address, 0)).unwrap();
            socket.set_read_timeout(Some(QUIET)).unwrap();
            socket.send_to(&[7], socket.local_addr().unwrap()).unwrap();
            socket.recv(&mut [0]).is_ok()
        };
        filter.pass_until(Time::NEVER);
        assert!(hears(FLOATING));
        filter.pass_until(Time::default());
        sleep(Duration::from_millis(30));
        assert_eq!([FLOATING, Ipv4Addr::LOCALHOST].map(hears), [false, true]);
    });
}

#[test]
fn a_packet_for_the_detour_leaves_by_no_other_device_whatever_becomes_of_its_mark() {
    isolated(|| {
        let filter = Filter::install(Some(FLOATING)).unwrap();
        let (mut ours, mut peer) = connect(Some(&filter));
        filter.pass_until(Time::NEVER);
        nft("table ip f { chain c { type route hook output priority mangle; meta mark set 5; }; }");
        assert!(passes(&mut ours, &mut peer));
        socket2::SockRef::from(&*ours).set_mark(picket_log::DETOUR_MARK).unwrap();
        assert!(!passes(&mut ours, &mut peer));
    });
}

/// This file's other tests, with the `nft` that `make test-tools` unpacks.
#[test]
fn the_filter_works_with_the_nft_of_debian_13() {
    let path = std::env::var_os("PATH").unwrap();
    let folders = Vec::from_iter(std::env::split_paths(&path));
    let Some(nft) = folders.iter().find_map(|it| it.join("nft-trixie").canonicalize().ok()) else {
        return println!("NOT RUN: it needs `nft-trixie`, from `make test-tools`");
    };
    let path = std::env::join_paths([nft.parent().unwrap().into()].into_iter().chain(folders));
    let mut tests = Command::new(std::env::current_exe().unwrap());
    let output =
        tests.env("PATH", path.unwrap()).args(["filter::", "--skip", "debian_13"]).output();
    let output = output.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

#[test]
fn a_standby_which_renews_nothing_gets_each_of_its_tables_back() {
    isolated(|| {
        let _filter = Filter::install(Some(FLOATING)).unwrap();
        let tables = nft("list tables");
        for loss in [
            "flush ruleset",
            "flush ruleset arp",
            "delete table inet picket",
            "flush ruleset netdev",
        ] {
            nft(loss);
            wait_until("the tables are back", || nft("list tables").len() == tables.len());
        }
    });
}

#[test]
fn a_check_adds_no_rule_and_disturbs_no_running_filter() {
    isolated(|| {
        Filter::check(Some(FLOATING)).unwrap();
        assert_eq!(nft("list ruleset"), "");
        let filter = Filter::install(None).unwrap();
        let (mut ours, mut peer) = connect(Some(&filter));
        filter.pass_until(Time::NEVER);
        let rules = nft("--handle --terse list ruleset");
        Filter::check(Some(FLOATING)).unwrap();
        assert_eq!(nft("--handle --terse list ruleset"), rules);
        assert!(passes(&mut ours, &mut peer));
    });
}

#[test]
fn a_table_that_is_in_the_way_is_not_taken_for_a_fault_of_the_rules() {
    isolated(|| {
        nft("add table inet picket; add set inet picket alive { type ether_addr; }");
        assert_eq!(Filter::check(None).unwrap_err().kind(), ErrorKind::Other);
    });
}

#[test]
fn a_check_fails_without_privileges() {
    isolated(|| {
        drop_privileges();
        assert!(Filter::check(None).unwrap_err().to_string().contains("CAP_NET_ADMIN"));
    });
}

/// Two sockets of a peer in a network namespace of its own, behind the new device `uplink`.
pub fn plug_in_peer<const N: usize>() -> [Socket; N] {
    let make_peer = || {
        unshare(CloneFlags::CLONE_NEWNET).unwrap();
        ip(&format!("link add eth0 up type veth peer uplink netns {}", std::process::id()));
        ip(&format!("address add {PEERS_ADDRESS}/24 dev eth0"));
        [(); N].map(|()| Socket::new(Domain::IPV4, Type::STREAM, None).unwrap())
    };
    let sockets = std::thread::spawn(make_peer).join().unwrap();
    ip("link set uplink up");
    ip(&format!("route add {PEERS_ADDRESS} dev uplink"));
    wait_until("the filter has the device", || nft("list chains").contains("uplink"));
    sockets
}

/// Whether a byte that waits for ARP leaves when the answer comes after `event`.
pub fn leaves_after_waiting<T>(
    ours: &mut TcpStream,
    peer: &mut TcpStream,
    event: impl FnOnce() -> T,
) -> bool {
    let neighbour = ip(&format!("neighbour show {PEERS_ADDRESS}"));
    let (answer, _state) = neighbour.trim().rsplit_once(' ').unwrap();
    std::fs::write("/proc/sys/net/ipv4/neigh/uplink/mcast_solicit", "60").unwrap();
    nft("add table arp mute");
    nft("add chain arp mute input { type filter hook input priority 0; policy drop; }");
    ip("neighbour flush dev uplink");
    ours.write_all(&[7]).unwrap();
    wait_until("the packet waits", || ip("-4 neighbour show").contains("INCOMPLETE"));
    let _lasting = event();
    ip(&format!("neighbour replace {answer}"));
    peer.set_read_timeout(Some(3 * QUIET)).unwrap();
    peer.read(&mut [0]).is_ok()
}

/// The same for a socket outside any tunnel, whose lease is long.
fn leaves_after(event: impl FnOnce(&mut Gatekeeper, HolderId)) -> bool {
    let (filter, holder) = (Filter::install(None).unwrap(), HolderId::random());
    filter.start_over(holder).unwrap();
    let (mut keeper, mut ours, mut peer) = connect_by_wire(filter);
    leaves_after_waiting(&mut ours, &mut peer, || event(&mut keeper, holder))
}

fn connect_by_wire(filter: Filter) -> (Gatekeeper, Registration<TcpStream>, TcpStream) {
    let mut keeper = Gatekeeper::new(Box::new(Unkillable(
        KernelTimer::new().unwrap().with(Some(filter.clone())),
        filter,
    )));
    keeper.open_until(Time::NEVER);
    ip(&format!("address add {ADDRESS} dev lo"));
    let ([peer, _], address) = (plug_in_peer(), SocketAddr::from((ADDRESS, 9735)));
    let listener = TcpListener::bind(address).unwrap();
    peer.connect(&address.into()).unwrap();
    let ours = keeper.gate().register(listener.accept().unwrap().0).unwrap();
    (keeper, ours, peer.into())
}

/// As under a freezer, the sockets outlive the deadline.
struct Unkillable(KernelTimer, Filter);

impl Kernel for Unkillable {
    fn now(&self) -> Time {
        self.0.now()
    }

    fn kill_at(&self, time: Time) {
        self.1.pass_until(time);
    }

    fn enlist(&self, socket: std::os::fd::BorrowedFd<'_>) -> std::io::Result<()> {
        self.0.enlist(socket)
    }

    fn set_parked(&self, is_parked: bool) {
        self.0.set_parked(is_parked);
    }
}

#[test]
fn a_packet_that_waits_for_arp_leaves_while_the_lease_holds() {
    isolated(|| assert!(leaves_after(|_, _| ())));
}

#[test]
fn a_packet_that_waits_for_arp_is_dropped_after_the_deadline() {
    isolated(|| {
        assert!(!leaves_after(|keeper, _| {
            keeper.open_until(Time::now() + LEASE);
            sleep(LEASE + Duration::from_millis(20));
        }))
    });
}

#[test]
fn a_packet_that_waits_for_arp_is_dropped_once_the_gate_is_parked() {
    isolated(|| assert!(!leaves_after(|keeper, _| keeper.park())));
}

#[test]
fn a_packet_that_waits_for_arp_is_dropped_once_the_parent_has_revoked_its_tag() {
    isolated(|| assert!(!leaves_after(|_, holder| Filter::revoke(holder).unwrap())));
}

/// Whether the kernel took this shaper for `uplink`. It passes 1,600 bytes at once.
fn shape(action: &str, rate: &str) -> bool {
    let line = format!("qdisc {action} dev uplink root tbf rate {rate} burst 1600 limit 100000");
    Command::new("tc").args(line.split(' ')).status().is_ok_and(|it| it.success())
}

/// Its queue comes after the last hook. The rest of these bytes would wait there for over a minute.
#[test]
fn known_bug_a_packet_that_waits_in_a_shaper_leaves_after_the_gate_is_parked() {
    isolated(|| {
        let (mut keeper, mut ours, mut peer) = connect_by_wire(Filter::install(None).unwrap());
        if !shape("add", "80bit") {
            return println!("NOT RUN: it needs `tc` and the kernel's `sch_tbf`");
        }
        let mut bytes = [7; 2_500];
        ours.set_nodelay(true).and_then(|()| ours.write_all(&bytes)).unwrap();
        keeper.park();
        peer.set_read_timeout(Some(QUIET)).unwrap();
        assert!(peer.peek(&mut bytes).unwrap_or(0) < bytes.len());

        assert!(shape("change", "100mbit"));
        // The shaper looks at its queue again only when a packet comes.
        UdpSocket::bind((ADDRESS, 0)).unwrap().send_to(&[], (PEERS_ADDRESS, 9)).unwrap();
        peer.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        peer.read_exact(&mut bytes).expect("known bug packet-waits-in-a-shaper no longer shows");
    });
}

#[test]
fn a_parked_gates_sockets_still_acknowledge_and_reset() {
    isolated(|| {
        let (mut keeper, mut ours, mut peer) = connect_by_wire(Filter::install(None).unwrap());
        keeper.park();
        // Far more than a peer sends with no ACK.
        peer.write_all(&[7; 40_000]).unwrap();
        ours.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
        ours.read_exact(&mut [0; 40_000]).unwrap();
        keeper.open_until(Time::NEVER);
        assert!(passes(&mut ours, &mut peer));
        keeper.park();
        drop(ours);
        assert_eq!(peer.read(&mut [0]).unwrap_err().kind(), ErrorKind::ConnectionReset);
    });
}

#[test]
fn the_filter_follows_devices_that_come_change_their_names_and_go() {
    isolated(|| {
        let filter = Filter::install(None).unwrap();
        let has = |device: &str| nft("list chains").contains(device);
        ip("link add first type veth peer second");
        wait_until("it has both", || has("first") && has("second"));
        ip("link set first name third");
        wait_until("it has the new name", || has("third") && !has("first"));
        ip("link delete third");
        wait_until("their chains are gone", || !has("second") && !has("third"));
        assert_eq!(filter.fault(), None);
    });
}
