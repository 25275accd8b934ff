//! Queries of the history hold up no other call, and end with their callers.

use picket_api::proto::lnrpc::*;
use tokio::task::JoinHandle;

use crate::fixture::*;

fn ask_for_ever(cluster: &Cluster, mut lnd: Lnd) -> JoinHandle<()> {
    cluster.world.lock().is_history_endless = true;
    let request = ForwardingHistoryRequest::default();
    cluster.runtime.spawn(async move { _ = lnd.forwarding_history(request).await })
}

#[test]
fn long_queries_run_two_at_a_time_and_hold_up_no_other_read() {
    let cluster = Cluster::start(&[]);
    let mut lnd = cluster.lnd(0);
    let queries = Vec::from_iter((0..40).map(|_| ask_for_ever(&cluster, lnd.clone())));
    eventually(|| cluster.world.lock().count("forwards") >= 2);
    for _ in 0..20 {
        let mut request = tonic::Request::new(WalletBalanceRequest::default());
        request.set_timeout(std::time::Duration::from_secs(10));
        cluster.wait(lnd.wallet_balance(request)).unwrap();
    }
    assert_eq!(cluster.world.lock().count("forwards"), 2);

    cluster.world.lock().is_history_endless = false;
    cluster.runtime.block_on(futures_util::future::join_all(queries));
    assert_eq!(cluster.world.lock().count("forwards"), 40);
    assert_eq!(cluster.world.lock().count("abandoned"), 0);
}

#[test]
fn a_query_stops_when_its_caller_hangs_up_on_the_active_or_on_a_standby() {
    for host in [0, 1] {
        let cluster = Cluster::start(&[]);
        let query = ask_for_ever(&cluster, cluster.lnd(host));
        eventually(|| cluster.world.lock().count("forwards") > 0);
        query.abort();
        eventually(|| cluster.world.lock().count("abandoned") > 0);
        assert_eq!(cluster.world.lock().count("abandoned"), 1);
    }
}
