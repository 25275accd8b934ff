//! The recipes of `docs/operating/cloud.md`, taken from that page and run with the real programs.

mod ipv6;
mod nat;
mod network;

use std::fs;
use std::time::Instant;

use picket_testbed::isolated;

use self::network::{
    ADDRESS, Cloud, HOSTS, ROUTER, host_with, outside, path, picket, recipe, until, visit,
};

const ROUTED: &str = "--entry routed --entry-address 203.0.113.7";

fn passes_the_check(rows: usize) {
    let findings = picket("entry check").unwrap_or_else(|said| panic!("{said}"));
    findings.iter().for_each(|finding| println!("{finding}"));
    assert_eq!(findings.len(), rows);
}

/// A stranger's connection is not resumed, so the zone that is lost is a standby's. Returns which.
fn keeps_a_connection_when_its_zone_is_lost(cloud: &Cloud) -> usize {
    let standby = host_with("status", "role", "standby");
    picket(&format!("entry move {standby}")).unwrap();
    let (mut visitor, began) = (visit(ADDRESS), Instant::now());
    cloud.lose_zone(standby);
    visitor.ping().unwrap();
    println!("answered {:?} after the zone was lost", began.elapsed());
    standby
}

fn start_birds(cloud: &Cloud) {
    start_birds_with(cloud, |_| String::new());
}

/// Each machine may have `more` settings.
fn start_birds_with(cloud: &Cloud, more: impl Fn(usize) -> String) {
    let bird = |machine: usize, settings: &str| {
        fs::write(path(&format!("bird-{machine}.conf")), settings.to_owned() + &more(machine))
            .unwrap();
        let line = format!("bird -d -c bird-{machine}.conf -s bird-{machine}.ctl");
        cloud.spawn(machine, "bird", &line);
    };
    for host in HOSTS {
        bird(host, &recipe("picket-entry*").replace("ROUTER", &format!("10.0.{host}.1")));
    }
    bird(ROUTER, recipe("merge paths"));
}

#[test]
fn bird_announces_the_address_and_a_restart_of_its_host_ends_no_connection() {
    isolated(|| {
        let cloud = Cloud::new(ROUTED);
        start_birds(&cloud);
        cloud.start();
        passes_the_check(11);

        let (standby, mut visitor) = (host_with("status", "role", "standby"), visit(ADDRESS));
        for signal in ["TERM", "KILL"] {
            picket(&format!("entry move {standby}")).unwrap();
            cloud.restart_node(standby, signal);
            visitor.ping().unwrap();
            cloud.wait_until_well();
        }
        let lost = keeps_a_connection_when_its_zone_is_lost(&cloud);
        until("the lost host's session to end", || {
            cloud
                .run(lost, "ss -Ht state established sport 179 or dport 179")
                .is_empty()
                .then_some(())
        });
        cloud.run(ROUTER, "nft delete table ip fault");
        until("its relay", || picket("entry").ok().filter(|rows| rows[lost - 1]["defect"] == ""));
        picket(&format!("entry move {lost}")).unwrap();
    });
}

#[test]
fn with_bird_an_anycast_address_is_at_all_sound_hosts_and_no_fault_of_one_ends_a_connection() {
    isolated(|| {
        let cloud = Cloud::new(&ROUTED.replace("routed", "anycast"));
        cloud.run(ROUTER, recipe("fib_multipath_hash_policy"));
        start_birds(&cloud);
        cloud.start();
        let leads_to = |hosts: &[usize]| {
            until("the router to follow", || {
                let route = cloud.run(ROUTER, &format!("ip route show {ADDRESS}"));
                let has = |host| route.contains(&format!("10.0.{host}.9"));
                HOSTS.iter().all(|host| has(host) == hosts.contains(host)).then_some(())
            })
        };
        leads_to(&HOSTS);
        let said = picket("entry check").unwrap_err();
        assert!(said.contains("may track connections"), "{said}");
        HOSTS.iter().for_each(|&host| drop(cloud.run(host, recipe("notrack"))));
        passes_the_check(7);

        leads_to(&HOSTS);
        let mut visitors = [(); 12].map(|()| visit(ADDRESS));
        let mut all_answer = || visitors.iter_mut().for_each(|it| it.ping().unwrap());
        let standby = host_with("status", "role", "standby");
        let others = Vec::from_iter(HOSTS.into_iter().filter(|&host| host != standby));
        for signal in ["TERM", "KILL"] {
            cloud.restart_node(standby, signal);
            all_answer();
            leads_to(&HOSTS);
        }
        // Its router hears it, and its cluster does not.
        cloud.drop_packets(&format!("ip saddr 10.0.{standby}.9 udp sport 9742"));
        leads_to(&others);
        all_answer();
        cloud.run(ROUTER, "nft delete table ip fault");
        leads_to(&HOSTS);

        cloud.lose_zone(standby);
        all_answer();
        leads_to(&others);
    });
}

#[test]
fn keepalived_follows_the_health_check() {
    isolated(|| {
        let cloud = Cloud::new(ROUTED);
        let for_host = |host: usize| {
            recipe("vrrp_script").replace("DEVICE", "zoneN").replace('N', &host.to_string())
        };
        fs::write(path("keepalived.conf"), HOSTS.map(for_host).concat()).unwrap();
        cloud.spawn(
            ROUTER,
            "keepalived",
            "keepalived -nlGP -f $PWD/keepalived.conf -p $PWD/main.id -r $PWD/vrrp.id",
        );
        cloud.start();
        passes_the_check(11);
        keeps_a_connection_when_its_zone_is_lost(&cloud);
    });
}

/// The router translates the address for one host, and gives the others its own. Each move starts a
/// new zone of its tracker, so it remembers no connection. The command obeys the file `obstacle`.
fn with_translation() -> Cloud {
    let cloud = Cloud::new(&format!("{ROUTED} --translated --move-command $PWD/move"));
    let script = format!(
        r#"#!/bin/sh -e
        . ./obstacle
        nsenter --net={} nft "table ip elastic; delete table ip elastic; table ip elastic {{
            chain zone {{ type filter hook prerouting priority raw; ct zone set $(($$ % 65536)); }}
            chain in {{ type nat hook prerouting priority dstnat
                ip daddr $PICKET_ENTRY_ADDRESS dnat to $PICKET_HOST_ADDRESS
            }}
            chain out {{ type nat hook postrouting priority srcnat
                ip daddr 198.51.100.2 tcp sport 9735 iifname zone$PICKET_HOST snat to $PICKET_ENTRY_ADDRESS
                ip daddr 198.51.100.2 tcp sport 9735 masquerade
            }}
        }}"
        "#,
        cloud.namespace(ROUTER)
    );
    fs::write(path("move"), script).unwrap();
    outside("chmod +x move; touch obstacle").unwrap();
    cloud.start();
    cloud
}

#[test]
fn a_command_moves_a_translated_address() {
    isolated(|| {
        let cloud = with_translation();
        passes_the_check(11);
        keeps_a_connection_when_its_zone_is_lost(&cloud);
    });
}

#[test]
fn a_command_that_fails_and_then_hangs_is_reported_and_tried_again_with_no_handover() {
    isolated(|| {
        let cloud = with_translation();
        let obstacle =
            "mkdir failed && exit 1; mkdir hung && { sleep 600 & echo $! >hung/id; wait; }; true";
        fs::write(path("obstacle"), obstacle).unwrap();
        let lost = host_with("entry", "carries", true);
        cloud.lose_zone(lost);
        until("the command to hang", || path("hung/id").exists().then_some(()));

        let active = host_with("status", "role", "active");
        let reason = picket("status").unwrap()[active - 1]["reason"].to_string();
        assert!(reason.contains("enter at no host") && reason.contains("on its way"), "{reason}");
        let metrics =
            outside(&format!("curl -s --noproxy '*' 10.0.{active}.9:9736/metrics")).unwrap();
        assert!(
            metrics.contains("picket_entry_dark 1")
                && metrics.contains("picket_entry_unfit_hosts 1")
        );
        assert!(!metrics.contains("picket_entry_moving_seconds 0"));

        visit(ADDRESS).ping().unwrap();
        assert!(outside("kill -0 $(cat hung/id)").is_err());
        assert!(picket("history").unwrap().iter().all(|row| row["cause"] != "unreachable"));
    });
}

#[test]
fn behind_haproxy_a_lost_zone_ends_only_the_connections_that_entered_there() {
    isolated(|| {
        let cloud = Cloud::new(&format!("--entry proxy --entry-address {ADDRESS}"));
        cloud.start();
        fs::write(path("haproxy.cfg"), recipe("httpchk")).unwrap();
        cloud.run(ROUTER, &format!("ip address add {ADDRESS} dev lo"));
        cloud.spawn(ROUTER, "haproxy", "haproxy -db -n 100 -f haproxy.cfg");
        // It takes the hosts in turn.
        let mut visitors = HOSTS.map(|_| visit(ADDRESS));
        passes_the_check(4);

        let standby = host_with("status", "role", "standby");
        cloud.restart_node(standby, "TERM");
        visitors.iter_mut().for_each(|visitor| visitor.ping().unwrap());
        cloud.lose_zone(standby);
        assert_eq!(visitors.iter_mut().filter_map(|visitor| visitor.ping().ok()).count(), 2);
    });
}

#[test]
fn the_check_names_a_closed_port_and_a_link_that_drops_large_packets() {
    isolated(|| {
        let cloud = Cloud::new("--entry own");
        cloud.start();
        passes_the_check(6);
        assert!(cloud.run(1, "$picket entry check 2>&1 || true").contains("on another machine"));
        assert!(picket("entry move 1").unwrap_err().contains("no routed address"));

        cloud.drop_packets("ip daddr 10.0.2.9 tcp dport 9735");
        let said = picket("entry check").unwrap_err();
        assert!(
            said.lines().any(|it| it.contains("10.0.2.9:9735") && it.contains("cannot connect")),
            "{said}"
        );
        cloud.drop_packets("iifname zone3 udp length > 1300");
        until("the link to be named", || {
            picket("entry check")
                .err()
                .filter(|said| said.contains("host-3: the network drops packets of 1,380 bytes"))
        });
    });
}

#[test]
fn a_parent_releases_the_lease_only_if_every_relay_confirms_the_recall() {
    isolated(|| {
        let cloud = Cloud::new("--entry own");
        outside("sed -i 's/#length_ms = 200/length_ms = 2000/' cluster/*/picket.toml").unwrap();
        cloud.start();
        let crash = || {
            let (active, takeovers) =
                (host_with("status", "role", "active"), picket("history").unwrap().len());
            outside(&format!(
                "id=$(cat node-{active}.pid); kill -KILL $(cat /proc/$id/task/$id/children)"
            ))
            .unwrap();
            until("a takeover", || Some(picket("history").ok()?.get(takeovers)?["cause"].clone()))
        };
        assert_eq!(crash(), "crash");
        cloud.wait_until_well();
        let standby = host_with("status", "role", "standby");
        cloud.drop_packets(&format!("ip daddr 10.0.{standby}.9 tcp dport 9742"));
        assert_eq!(crash(), "lease-expired");
    });
}

#[test]
fn a_running_cluster_gets_an_entry_by_rolling_restarts() {
    isolated(|| {
        let cloud = Cloud::new("--no-floating-address");
        cloud.start();
        let active = host_with("status", "role", "active");
        for host in HOSTS.map(|step| (active + step - 1) % 3 + 1) {
            cloud.run(host, r#"printf '[entry]\nlayout = "own"\n' >>$PICKET_CONFIG"#);
            cloud.restart_node(host, "TERM");
            until("a standby", || {
                picket("status").ok().filter(|rows| rows[host - 1]["role"] == "standby")
            });
        }
        cloud.wait_until_well();
        passes_the_check(6);
    });
}
