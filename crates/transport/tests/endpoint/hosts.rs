//! Hosts in network namespaces, and peers behind a stateful firewall.

use std::fs::File;
use std::net::{Ipv4Addr, TcpStream};
use std::process::Command;
use std::sync::Arc;

use bitcoin::secp256k1::SecretKey;
use lightning::types::features::InitFeatures;
use nix::sched::{CloneFlags, setns, unshare};
use parking_lot::Mutex;
use picket_log::{Epoch, Gate, Position, Time};
use picket_transport::floating::{FloatingAddress, RouteLog, Routes, Succession};
use picket_transport::{Limits, Options};

use crate::fixture::*;

pub const ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 100);
pub const PEERS_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 254);

#[derive(Clone, Default)]
pub struct MemoryLog(Arc<Mutex<Vec<Vec<u8>>>>, Arc<Mutex<Position>>, Option<Epoch>);

impl RouteLog for MemoryLog {
    fn append(&self, record: &[u8]) -> Position {
        let mut records = self.0.lock();
        records.push(record.to_vec());
        Position(records.len() as u64)
    }

    fn hurry(&self) {
        *self.1.lock() = self.tail();
    }
}

impl MemoryLog {
    pub fn replay(&self) -> Routes {
        let mut routes = Routes::default();
        self.0.lock().iter().for_each(|record| routes.apply(record).unwrap());
        self.2.into_iter().for_each(|epoch| routes.set_last_writer(epoch));
        routes
    }

    /// Says that no later epoch has written to it.
    pub fn written_by(self, epoch: Epoch) -> Self {
        Self(self.0, self.1, Some(epoch))
    }

    pub fn tail(&self) -> Position {
        Position(self.0.lock().len() as u64)
    }

    pub fn bytes(&self) -> usize {
        self.0.lock().iter().map(Vec::len).sum()
    }

    /// The tail when it was last hurried.
    pub fn hurried(&self) -> Position {
        *self.1.lock()
    }

    /// A copy of the records after `from` and up to `to`, which their writer cannot add to.
    pub fn between(&self, from: Position, to: Position) -> Self {
        Self(
            Arc::new(Mutex::new(self.0.lock()[from.0 as usize..to.0 as usize].to_vec())),
            Arc::default(),
            None,
        )
    }

    pub fn so_far(&self) -> Self {
        self.between(Position(0), self.tail())
    }
}

fn run(program: &str, arguments: &str) -> String {
    let output = Command::new(program).args(arguments.split_whitespace()).output().unwrap();
    assert!(output.status.success(), "{program} {arguments}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

pub fn ip(arguments: &str) -> String {
    run("ip", arguments)
}

pub fn make_network() {
    // Without one of its own, a bridge borrows a port's hardware address, and loses it with the port.
    ip("link add lan address 02:00:00:00:00:fe type bridge");
    ip(&format!("address add {PEERS_ADDRESS}/24 dev lan"));
    ip("link set lan up");
    add_firewall();
}

pub fn add_firewall() {
    run("nft", "add table ip firewall");
    run("nft", "add chain ip firewall input { type filter hook input priority 0 ; }");
    run("nft", "add rule ip firewall input ct state invalid counter drop");
}

/// How many segments have fitted no connection.
pub fn dropped_by_firewall() -> u64 {
    let rules = run("nft", "list table ip firewall");
    rules.split_whitespace().skip_while(|word| *word != "packets").nth(1).unwrap().parse().unwrap()
}

pub fn unplug(number: u8) {
    ip(&format!("link set port{number} nomaster down"));
}

/// Unlike [`unplug`], this leaves the peers' side no way to tell that the host is gone.
pub fn drop_silently(number: u8) {
    run("nft", "add table bridge cut");
    run("nft", "add chain bridge cut output { type filter hook output priority 0 ; }");
    run("nft", &format!("add rule bridge cut output oifname port{number} ether type ip drop"));
}

/// No packet on loopback is then larger than on a wire.
pub fn limit_packet_size() {
    ip("link set lo mtu 1500 gso_max_segs 1");
}

/// Drops the packets that match `filter`.
pub fn drop_on_loopback(filter: &str) {
    run("nft", "add table ip narrow");
    run("nft", "add chain ip narrow input { type filter hook input priority 0 ; }");
    run("nft", &format!("add rule ip narrow input {filter} drop"));
}

/// How a host's instance starts.
pub struct Start {
    pub number: u8,
    pub epoch: u64,
    pub resumes: bool,
    pub is_in_doubt: bool,
    pub follows_stall: bool,
    pub features: InitFeatures,
}

impl Start {
    /// Each host holds the epoch of its number.
    pub fn of(number: u8) -> Self {
        let features = InitFeatures::empty();
        Self {
            number,
            epoch: number.into(),
            resumes: true,
            is_in_doubt: false,
            follows_stall: false,
            features,
        }
    }

    /// Starts a parked node whose threads are in a namespace of their own.
    pub fn on(self, log: &MemoryLog) -> Node {
        let (number, outside) = (self.number, nix::unistd::gettid());
        let node = self.after(log, || {
            unshare(CloneFlags::CLONE_NEWNET).unwrap();
            make_interface(number, outside);
            ip("link set lo up");
            // The kernel then answers no ARP request for the floating address.
            std::fs::write("/proc/sys/net/ipv4/conf/all/arp_ignore", "1").unwrap();
        });
        plug_in(number);
        node
    }

    /// The same in the [`namespace`] of an earlier instance.
    pub fn again(self, log: &MemoryLog, host: &File) -> Node {
        self.after(log, || setns(host, CloneFlags::CLONE_NEWNET).unwrap())
    }

    fn after(self, log: &MemoryLog, enter_host: impl FnOnce() + Send) -> Node {
        let Self { epoch, resumes, is_in_doubt, follows_stall, features, .. } = self;
        let start = || {
            enter_host();
            let (gate, mut keeper) = Gate::detached();
            keeper.park();
            let succession = Succession {
                epoch: Epoch(epoch),
                routes: log.replay(),
                is_in_doubt,
                follows_stall,
                carrier: None,
            };
            let floating = FloatingAddress::prepare(ADDRESS, resumes).unwrap();
            let floating = floating.claim(gate, succession, log.clone()).unwrap();
            let options = Options {
                node_secret: SecretKey::from_slice(&[7; 32]).unwrap(),
                listen: (ADDRESS, 9735).into(),
                features,
                ..options(2, Limits::default())
            };
            Node::open(options, 2, keeper, Some(floating))
        };
        std::thread::scope(|scope| scope.spawn(start).join().unwrap())
    }
}

/// Its other end is in the namespace of the thread `outside`.
pub fn make_interface(number: u8, outside: nix::unistd::Pid) {
    ip(&format!("link add eth0 type veth peer name port{number} netns {outside}"));
    ip(&format!("address add 192.0.2.{number}/24 dev eth0"));
    ip("link set eth0 up");
}

pub fn plug_in(number: u8) {
    ip(&format!("link set port{number} master lan up"));
    wait_until("the host is reachable", || host_has(Ipv4Addr::new(192, 0, 2, number)));
}

/// Runs `task` in the node's namespace.
pub fn on_host<T: Send + 'static>(node: &Node, task: impl FnOnce() -> T + Send + 'static) -> T {
    let (give, take) = crossbeam_channel::bounded(1);
    node.on(&node.id, move |_| drop(give.send(task())));
    take.recv().unwrap()
}

pub fn namespace(node: &Node) -> File {
    on_host(node, || File::open("/proc/thread-self/ns/net").unwrap())
}

/// A host refuses a connection to a closed port of its own addresses, and ignores any other.
pub fn host_has(address: Ipv4Addr) -> bool {
    let error = TcpStream::connect_timeout(&(address, 1).into(), QUIET).unwrap_err();
    error.kind() == std::io::ErrorKind::ConnectionRefused
}

pub fn activate(node: &mut Node) {
    node.keeper.open_until(Time::NEVER);
    wait_until("the address is claimed", || host_has(ADDRESS));
}
