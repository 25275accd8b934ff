//! What becomes of connections when an outage of the node's own uplink ends.

use std::thread::sleep;
use std::time::Duration;

use picket_log::Time;
use picket_testbed::isolated;

use crate::filter::nft;
use crate::fixture::*;
use crate::floating::first_host;
use crate::hosts::ADDRESS;

/// Left alone, TCP would send again after 13 s, and a reset would be repeated after 20 s.
const OUTAGE: Duration = Duration::from_secs(7);
const SOON: Duration = Duration::from_secs(5);

fn cut_off(node: &mut Node, peer: &Peer, meanwhile: impl FnOnce(&mut Node)) {
    let hook = "type filter hook prerouting priority raw";
    nft(&format!("table ip cut {{ chain in {{ {hook}; ip saddr {ADDRESS} drop; }}; }}"));
    meanwhile(node);
    sleep(OUTAGE);
    nft("delete table ip cut");
    node.on(&peer.id, |endpoint| endpoint.uplink_returned(OUTAGE));
    peer.stream.set_read_timeout(Some(SOON)).unwrap();
}

#[test]
fn a_connection_that_has_backed_off_is_kept_and_sends_again_at_once() {
    isolated(|| {
        let (_, mut node) = first_host();
        let (mut peer, conn) = node.connect_kept();
        cut_off(&mut node, &peer, |node| node.send(&peer, conn, 0, &NOTE));
        assert_eq!(peer.receive().unwrap(), NOTE);
    });
}

#[test]
fn a_reset_that_the_outage_swallowed_is_repeated() {
    isolated(|| {
        let (_, mut node) = first_host();
        let (mut peer, conn) = node.connect_kept();
        cut_off(&mut node, &peer, |node| {
            node.keeper.go_offline();
            node.expect_disconnected(&peer, conn, true);
            node.keeper.open_until(Time::NEVER);
        });
        assert_eq!(peer.receive().unwrap_err().kind(), std::io::ErrorKind::ConnectionReset);
    });
}
