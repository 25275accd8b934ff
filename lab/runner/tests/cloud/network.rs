//! The network of the page on clouds: three subnets behind one router, with the test as the internet.
//!
//! The router's reverse-path filter lets a host send only from an address that is routed to it.

use std::fs::File;
use std::path::PathBuf;
use std::process::Command;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use nix::sched::{CloneFlags, unshare};
use picket_lab::{Scenario, executable};
use picket_testbed::CHAIN_ADDRESS;
use picket_transport::Visitor;
use serde_json::Value;

pub const ADDRESS: &str = "203.0.113.7";
pub const HOSTS: [usize; 3] = [1, 2, 3];
/// Machines are numbered like hosts.
pub const ROUTER: usize = 0;

/// All that it starts ends with the test's namespaces.
pub struct Cloud {
    namespaces: [File; 4],
}

/// The page's block of code that has `text` in it.
pub fn recipe(text: &str) -> &'static str {
    let mut blocks =
        include_str!("../../../../docs/operating/cloud.md").split("```").skip(1).step_by(2);
    blocks.find(|block| block.contains(text)).unwrap().split_once('\n').unwrap().1
}

pub fn path(name: &str) -> PathBuf {
    std::env::temp_dir().join(name)
}

#[track_caller]
pub fn until<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    while began.elapsed() < Scenario::PATIENCE {
        match attempt() {
            Some(found) => return found,
            None => sleep(Duration::from_millis(100)),
        }
    }
    panic!("waited in vain for {what}");
}

fn shell(mut command: Command, script: &str) -> Result<String, String> {
    let command = command.args(["sh", "-ec", script]).current_dir(path(""));
    let output = command.env("picket", executable("picket").unwrap()).output().unwrap();
    let [out, error] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    if output.status.success() { Ok(out) } else { Err(out + &error) }
}

/// Runs a script on the internet's side.
pub fn outside(script: &str) -> Result<String, String> {
    shell(Command::new("env"), script)
}

/// What a command prints, if it succeeds.
pub fn picket(line: &str) -> Result<Vec<Value>, String> {
    let printed = outside(&format!("$picket {line} --json --config cluster/host-1/picket.toml"))?;
    Ok(serde_json::from_str(&printed).unwrap())
}

/// The host in whose row of `line`'s output `column` has this value.
pub fn host_with(line: &str, column: &str, value: impl Into<Value> + Copy) -> usize {
    1 + until(column, || picket(line).ok()?.iter().position(|row| row[column] == value.into()))
}

pub fn visit(address: &str) -> Visitor {
    until("a connection to the node", || {
        let node = picket("id").ok()?[0]["node_id"].as_str()?.parse().unwrap();
        Visitor::call(format!("{address}:9735").parse().unwrap(), &node, Scenario::PATIENCE / 2)
            .ok()
    })
}

impl Cloud {
    /// Builds the network, and writes the hosts' files with these further `flags`.
    pub fn new(flags: &str) -> Self {
        Self::announcing("10.0.1.9,10.0.2.9,10.0.3.9", flags)
    }

    /// The same, with these addresses in `cluster.hosts`.
    pub fn announcing(hosts: &str, flags: &str) -> Self {
        let namespace =
            || unshare(CloneFlags::CLONE_NEWNET).map(|()| File::open("/proc/thread-self/ns/net"));
        let cloud = Self {
            namespaces: [(); 4]
                .map(|()| thread::spawn(namespace).join().unwrap().unwrap().unwrap()),
        };
        let (lab, chain) =
            (executable("picket-lab").unwrap(), picket_simchain::rpc_url(CHAIN_ADDRESS));
        outside(&format!(
            "ip link add cloud up type veth peer internet netns {}
             ip address add 198.51.100.2/24 dev cloud
             ip route add default via 198.51.100.1
             {lab:?} chain --listen {CHAIN_ADDRESS} --block-ms 1000 >chain.log 2>&1 &
             $picket init --out cluster --network regtest --chain {chain} --data-dir data \
                 --hosts {hosts} {flags}",
            cloud.namespace(ROUTER)
        ))
        .unwrap();
        cloud.run(
            ROUTER,
            "ip link set lo up; ip link set internet up
             ip address add 198.51.100.1/24 dev internet; ip route add default via 198.51.100.2
             cd /proc/sys/net/ipv4; echo 1 >ip_forward; echo 0 >conf/default/rp_filter; echo 1 >conf/all/rp_filter",
        );
        for host in HOSTS {
            let link = format!(
                "ip link add zone{host} up mtu 1460 type veth peer eth0 netns {}",
                cloud.namespace(host)
            );
            cloud.run(ROUTER, &format!("{link}; ip address add 10.0.{host}.1/24 dev zone{host}"));
            let script = format!(
                "ip link set lo up; ip link set eth0 up mtu 1460
                 ip address add 10.0.{host}.9/24 dev eth0; ip route add default via 10.0.{host}.1
                 nft 'table ip firewall {{ chain input {{ type filter hook input priority 0; ct state invalid drop; }}; }}'"
            );
            cloud.run(host, &script);
        }
        cloud
    }

    pub fn namespace(&self, machine: usize) -> String {
        format!(
            "/proc/{}/fd/{}",
            std::process::id(),
            std::os::fd::AsRawFd::as_raw_fd(&self.namespaces[machine])
        )
    }

    #[track_caller]
    pub fn run(&self, machine: usize, script: &str) -> String {
        let mut command = Command::new("nsenter");
        command.arg(format!("--net={}", self.namespace(machine)));
        command.env("PICKET_CONFIG", format!("cluster/host-{machine}/picket.toml"));
        shell(command, script).unwrap()
    }

    /// Starts a program, with its log and its id in files called `name`.
    pub fn spawn(&self, machine: usize, name: &str, line: &str) {
        self.run(
            machine,
            &format!("{line} >>{name}-{machine}.log 2>&1 & echo $! >{name}-{machine}.pid"),
        );
    }

    /// Starts the hosts, and waits until none has anything to complain of.
    pub fn start(&self) {
        for host in HOSTS {
            self.run(host, "$picket store init");
            self.spawn(host, "store", "$picket store");
            self.spawn(host, "node", "$picket node");
        }
        self.wait_until_well();
    }

    pub fn wait_until_well(&self) {
        until("healthy hosts", || {
            picket("status").ok().filter(|rows| rows.iter().all(|row| row["reason"] == ""))
        });
    }

    /// Sends `picket node` a signal, and starts it again once it has ended.
    pub fn restart_node(&self, host: usize, signal: &str) {
        self.run(host, &format!("id=$(cat node-{host}.pid); kill -{signal} $id; while kill -0 $id; do sleep 0.02; done"));
        self.spawn(host, "node", "$picket node");
    }

    /// The router drops the packets that are `such`.
    pub fn drop_packets(&self, such: &str) {
        let chain =
            format!("chain lose {{ type filter hook prerouting priority raw; {such} drop; }}");
        self.run(ROUTER, &format!("nft 'table ip fault {{ {chain}; }}'"));
    }

    pub fn lose_zone(&self, host: usize) {
        self.drop_packets(&format!("iifname zone{host}"));
        self.drop_packets(&format!("ip daddr 10.0.{host}.9"));
    }
}

impl Drop for Cloud {
    fn drop(&mut self) {
        if thread::panicking() {
            println!("{}\n{:?}", outside("tail -n 30 *.log").unwrap(), picket("status"));
        }
    }
}
