//! The packet filter silences sockets that their process has not closed.

use std::io::{ErrorKind, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use picket_log::{Filter, Gatekeeper, Kernel, KernelTimer, Registration, Time};
use picket_testbed::isolated;

use crate::deathwatch::drop_privileges;
use crate::fixture::wait_until;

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
        let reload = "set -o pipefail; nft list table ip picket && nft list ruleset | unshare --net nft -f -";
        let output = Command::new("bash").args(["-c", reload]).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    });
}

#[test]
fn a_standby_which_renews_nothing_gets_each_of_its_tables_back() {
    isolated(|| {
        let _filter = Filter::install(Some(FLOATING)).unwrap();
        let tables = nft("list tables");
        for loss in ["flush ruleset", "flush ruleset arp", "delete table ip picket"] {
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
fn a_check_fails_without_privileges() {
    isolated(|| {
        drop_privileges();
        assert!(Filter::check(None).unwrap_err().to_string().contains("CAP_NET_ADMIN"));
    });
}
