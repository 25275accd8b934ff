//! What releases the node from an interceptor or an acceptor, and what does not.

use futures_util::stream::{StreamExt, pending};
use picket_api::proto::routerrpc::router_client::RouterClient;
use picket_log::Offline;
use picket_router::Tool;
use tonic::Code;

use crate::fixture::*;
use crate::relay::Relay;

const AS_LND: &str = "settings set tools.release_on_hang_up=true";
/// The active, and a standby.
const HOSTS: [usize; 2] = [0, 1];

#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    /// The tool closes its side of the stream.
    Closes,
    /// Its process ends.
    Exits,
    StoreStalls,
    HostIsLost,
}

/// Seats both tools at `host`, and returns those that are released once they have left.
fn released_after(cluster: &Cluster, host: usize, end: End) -> Vec<Tool> {
    let (stay, leave) = tokio::sync::watch::channel(());
    let leaves = || {
        let mut leave = leave.clone();
        async move { leave.changed().await }
    };
    let (relay, url) = Relay::before(cluster, host);
    let connection = cluster.connect_at(url, host, cluster.admin_token());
    let (mut router, mut lnd) = (RouterClient::new(connection.clone()), Lnd::new(connection));
    let mut interceptor =
        cluster.wait(router.htlc_interceptor(pending().take_until(leaves()))).unwrap();
    let mut acceptor = cluster.wait(lnd.channel_acceptor(pending().take_until(leaves()))).unwrap();
    eventually(|| cluster.world.lock().is_screening);
    match end {
        End::Closes => {}
        End::Exits => relay.disconnect(),
        End::StoreStalls => cluster.world.lock().offline = Some(Offline::NoQuorum),
        End::HostIsLost => cluster.stop_api(host),
    }
    if end != End::Closes {
        cluster.runtime.block_on(interceptor.message()).unwrap_err();
        cluster.runtime.block_on(acceptor.message()).unwrap_err();
    }
    // As a tool does that has been cut off.
    drop(stay);
    eventually(|| {
        let world = cluster.world.lock();
        world.interceptor.is_none() && !world.is_screening
    });
    cluster.world.lock().offline = None;
    // A seat is free only once its holder's end has been judged.
    let mut router = RouterClient::new(cluster.connect(2, cluster.admin_token()));
    let _seats = (
        cluster.wait(router.htlc_interceptor(pending())).unwrap(),
        cluster.wait(cluster.lnd(2).channel_acceptor(pending())).unwrap(),
    );
    cluster.world.lock().released.clone()
}

#[test]
fn by_default_not_even_a_hang_up_releases_a_tool() {
    assert_eq!(released_after(&Cluster::start(&[]), 0, End::Closes), []);
}

#[test]
fn with_lnds_behaviour_only_the_tools_own_hang_up_does() {
    let own = [End::Closes, End::Exits].map(|end| HOSTS.map(|host| (host, end, 2)));
    let others = [(0, End::StoreStalls, 0), (1, End::StoreStalls, 0), (1, End::HostIsLost, 0)];
    for (host, end, released) in own.into_iter().flatten().chain(others) {
        let cluster = Cluster::start(&[]);
        cluster.picket(AS_LND).unwrap();
        assert_eq!(released_after(&cluster, host, end).len(), released, "{end:?} at {host}");
    }
}

#[test]
fn that_behaviour_needs_level_5() {
    let cluster = Cluster::start(&[]);
    cluster.world.lock().level = Some(picket_format::Level::FOUR);
    assert!(cluster.picket(AS_LND).unwrap_err().contains("upgrade finish"));
}

#[test]
fn the_operator_releases_even_a_tool_that_is_frozen_in_its_seat() {
    let cluster = Cluster::start(&[]);
    cluster.picket("release interceptor").unwrap();
    let (relay, mut lnd) = Relay::to(&cluster, 1);
    let mut frozen = cluster.wait(lnd.channel_acceptor(pending())).unwrap();
    relay.pass_only(relay.received());
    cluster.picket("release acceptor").unwrap();
    assert_eq!(cluster.runtime.block_on(frozen.message()).unwrap_err().code(), Code::Aborted);
    let world = cluster.world.lock();
    assert!(!world.is_screening);
    assert_eq!(world.released, [Tool::Interceptor, Tool::Acceptor]);
}
