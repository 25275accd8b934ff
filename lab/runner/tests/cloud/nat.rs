//! Hosts that are called at addresses which they do not have.

use picket_testbed::isolated;

use crate::network::{Cloud, HOSTS, ROUTER, host_with, outside, picket, until, visit};
use crate::passes_the_check;

/// Host N has 10.0.N.9, and is reached only at 10.1.N.9. The router passes no host's call back to it.
fn behind_nat(flags: &str, bind: &str) -> Cloud {
    let cloud = Cloud::announcing("10.1.1.9,10.1.2.9,10.1.3.9", flags);
    for n in HOSTS {
        let rules = format!(
            "nft 'table ip nat{n} {{
                chain hide {{ type filter hook prerouting priority raw
                    ip daddr 10.0.{n}.9 drop; ip daddr 10.1.{n}.9 iifname zone{n} drop
                }}
                chain in {{ type nat hook prerouting priority dstnat; ip daddr 10.1.{n}.9 dnat to 10.0.{n}.9; }}
                chain out {{ type nat hook postrouting priority srcnat; ip saddr 10.0.{n}.9 snat to 10.1.{n}.9; }}
            }}'"
        );
        cloud.run(ROUTER, &rules);
        let refusal = cloud.run(n, "$picket store 2>&1 || true");
        assert!(refusal.contains("set `bind`"), "{refusal}");
        let bind = bind.replace('N', &n.to_string());
        outside(&format!(r#"sed -i '1i bind = "{bind}"' cluster/host-{n}/picket.toml"#)).unwrap();
    }
    cloud.start();
    cloud
}

/// Returns the new active's host.
fn hand_over(cloud: &Cloud) -> usize {
    let standby = host_with("status", "role", "standby");
    cloud.run(standby, &format!("$picket handover --to {standby}"));
    cloud.wait_until_well();
    assert_eq!(host_with("status", "role", "active"), standby);
    standby
}

#[test]
fn hosts_that_bind_to_every_address_serve_every_port_at_the_announced_one() {
    isolated(|| {
        let cloud = behind_nat("--no-floating-address", "0.0.0.0");
        let active = hand_over(&cloud);
        visit(&format!("10.1.{active}.9")).ping().unwrap();
        outside(&format!("curl -sf --noproxy '*' 10.1.{active}.9:9736/health/active")).unwrap();
        let id = cloud.run(active, "$picket id");
        assert!(HOSTS.iter().all(|n| id.contains(&format!("10.1.{n}.9:9735"))), "{id}");
        for host in HOSTS {
            until("a whole store", || {
                cloud.run(host, "$picket store status >&2 || echo no").is_empty().then_some(())
            });
            cloud.run(host, "nft list table inet picket");
        }
    });
}

#[test]
fn relays_behind_nat_carry_peers_to_any_active() {
    isolated(|| {
        let cloud = behind_nat("--entry own", "10.0.N.9");
        passes_the_check(6);
        hand_over(&cloud);
        HOSTS.iter().for_each(|n| visit(&format!("10.1.{n}.9")).ping().unwrap());
        assert!(picket("entry").unwrap().iter().all(|row| row["defect"] == ""));
    });
}
