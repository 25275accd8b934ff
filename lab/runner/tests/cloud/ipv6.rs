//! Channel peers that reach the node only over IPv6.

use std::io;
use std::net::{Ipv4Addr, Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use picket_lab::Scenario;
use picket_peers::{
    Addressing, ChannelIndex, ChannelSpec, Event, Options, Outcome, Payment, PaymentId, PeerIndex,
    PeerSpec, Step, Swarm,
};
use picket_simchain::Client;
use picket_testbed::{CHAIN_ADDRESS, isolated};

use crate::network::{Cloud, HOSTS, ROUTER, host_with, outside, picket, recipe, until, visit};
use crate::{ROUTED, start_birds_with};

const ADDRESS_V6: &str = "2001:db8:7::7";

fn start(flags: &str) -> Cloud {
    let cloud = Cloud::new(&format!("{flags} --entry-address-v6 {ADDRESS_V6}"));
    let join = |device: &str, address: &str| {
        format!("ip address add 2001:db8:{address}/64 dev {device} nodad")
    };
    outside(&(join("cloud", "9::2") + "; ip -6 route add default via 2001:db8:9::1")).unwrap();
    cloud.run(
        ROUTER,
        &(join("internet", "9::1") + "; echo 1 >/proc/sys/net/ipv6/conf/all/forwarding"),
    );
    for host in HOSTS {
        cloud.run(ROUTER, &join(&format!("zone{host}"), &format!("{host}::1")));
        cloud.run(host, &join("eth0", &format!("{host}::9")));
        cloud.run(host, &format!("ip -6 route add default via 2001:db8:{host}::1"));
    }
    start_birds_with(&cloud, |machine| match machine {
        ROUTER => {
            let (_, routes) = recipe("merge paths").split_once("protocol kernel").unwrap();
            let routes = routes.replace("203.0.113.7/32", &format!("{ADDRESS_V6}/128"));
            let routes = routes.replace("10.0.", "2001:db8:").replace(".9 as", "::9 as");
            format!("protocol kernel{routes}").replace("ipv4", "ipv6").replace("hosts", "hosts6")
        }
        host => recipe("ROUTER_V6").replace("ROUTER_V6", &format!("2001:db8:{host}::1")),
    });
    cloud
}

/// The lab's peers have IPv4 sockets. This gives each of their connections an IPv6 one, which ends with it.
fn start_gateway() -> SocketAddr {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for peer in listener.incoming().flatten() {
            let Ok(node) = TcpStream::connect((ADDRESS_V6, 9735)) else { continue };
            for ends in [[&peer, &node], [&node, &peer]] {
                let [mut from, mut to] = ends.map(|it| it.try_clone().unwrap());
                thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
            }
        }
    });
    address
}

fn keeps_its_peers_through_a_crash_and_the_loss_of_a_zone(cloud: &Cloud) {
    cloud.start();
    visit(&format!("[{ADDRESS_V6}]")).ping().unwrap();
    let node = picket("id").unwrap()[0]["node_id"].as_str().unwrap().parse().unwrap();
    let addressing = Addressing::PortEach { address: Ipv4Addr::LOCALHOST };
    let options = Options { threads: 1, ..Options::new(node, vec![start_gateway()], addressing) };
    let peers = vec![PeerSpec { dialable: false, ..PeerSpec::default() }; 2];
    let (swarm, seen) = Swarm::start(options, peers, Client::new(CHAIN_ADDRESS)).unwrap();
    let channel = |peer| ChannelSpec {
        peer: PeerIndex(peer),
        capacity_sat: 10_000_000,
        push_msat: 5_000_000_000,
        announced: false,
    };
    swarm.open_channels(&[0, 1].map(channel), Scenario::PATIENCE).unwrap();
    seen.try_iter().for_each(drop);

    let mut ids = (0..).map(PaymentId);
    let mut pay_during = |fault: &dyn Fn()| {
        let payments = [0, 1].map(|from| {
            Payment::new(ids.next().unwrap(), ChannelIndex(from), ChannelIndex(1 - from), 9_000_000)
        });
        swarm.pay(payments[0]);
        fault();
        swarm.pay(payments[1]);
        let mut open = payments.len();
        while open > 0 {
            match seen.recv_timeout(Scenario::PATIENCE).unwrap().event {
                Event::Payment(_, Step::Ended(Outcome::Settled)) => open -= 1,
                event @ (Event::Payment(_, Step::Ended(_)) | Event::Disconnected { .. }) => {
                    panic!("{event:?}")
                }
                _ => {}
            }
        }
    };
    pay_during(&|| ());
    let active = host_with("status", "role", "active");
    pay_during(&|| {
        _ = cloud.run(active, &format!("kill -KILL $(pgrep -P $(cat node-{active}.pid))"))
    });
    until("its return", || picket("status").ok().filter(|it| it[active - 1]["role"] == "standby"));

    let active = host_with("status", "role", "active");
    picket(&format!("entry move {active}")).unwrap();
    let leads_there = || {
        cloud
            .run(ROUTER, &format!("ip -6 route show {ADDRESS_V6}"))
            .contains(&format!(":{active}::9"))
    };
    until("the IPv6 address to follow", || leads_there().then_some(()));
    pay_during(&|| {
        let rules = format!("iifname zone{active} drop; oifname zone{active} drop;");
        let chain =
            |hook| format!("chain {hook} {{ type filter hook {hook} priority 0; {rules} }}");
        cloud.run(
            ROUTER,
            &format!("nft 'table inet fault {{ {}; {}; }}'", chain("input"), chain("forward")),
        );
    });
    assert!(!leads_there());
    let peers = until("the peers", || picket("peers").ok());
    assert!(peers.iter().all(|row| row.to_string().contains("[2001:db8:9::2]")), "{peers:?}");
}

#[test]
fn a_routed_address_keeps_them() {
    isolated(|| keeps_its_peers_through_a_crash_and_the_loss_of_a_zone(&start(ROUTED)));
}

/// The router goes on sending to that host, as a balancer would for a while.
#[test]
fn a_host_whose_relay_has_died_resets_no_connection() {
    isolated(|| {
        let cloud = start(ROUTED);
        cloud.start();
        let host = host_with("status", "role", "standby");
        let route = format!("{ADDRESS_V6} via 2001:db8:{host}::9 metric 1");
        cloud.run(ROUTER, &format!("ip -6 route add {route}"));
        picket(&format!("entry move {host}")).unwrap();
        let mut visitor = visit(&format!("[{ADDRESS_V6}]"));
        visitor.ping().unwrap();
        cloud.run(
            host,
            &format!(
                "id=$(cat node-{host}.pid); kill -KILL $id; while kill -0 $id; do sleep 0.02; done"
            ),
        );
        let ping = thread::spawn(move || visitor.ping());
        thread::sleep(Duration::from_millis(500));
        cloud.run(ROUTER, &format!("ip -6 route delete {route}"));
        ping.join().unwrap().unwrap();
    });
}

#[test]
fn an_anycast_address_keeps_them() {
    isolated(|| {
        let cloud = start(&ROUTED.replace("routed", "anycast"));
        HOSTS.iter().for_each(|&host| drop(cloud.run(host, recipe("notrack"))));
        keeps_its_peers_through_a_crash_and_the_loss_of_a_zone(&cloud);
    });
}
