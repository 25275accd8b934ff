//! What a holder knows of the store's size.

use picket_kv::{Client, Request, Response};
use picket_log::StoreOptions;

use crate::fixture::{Cluster, commit, wait_until};

#[test]
fn a_holder_that_cannot_reach_the_stores_leader_still_knows_how_full_it_is() {
    let mut cluster = Cluster::start();
    cluster.set_quota(16);
    let StoreOptions { endpoints, tls, .. } = cluster.store();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let ask = async |member: usize| {
        Client::new(endpoints[member].clone(), tls.clone()).call(Request::Status).await
    };
    let leads = |member: &usize| match runtime.block_on(ask(*member)) {
        Ok(Response::Status(status)) => status.leader == Some(status.id),
        _ => false,
    };
    let follower = (0..3).find(|member| !leads(member)).unwrap();
    let instance = cluster.instance_with(0, |options| {
        let endpoints = &mut options.store.endpoints;
        let reached = endpoints[follower].now();
        endpoints.fill(reached.clone().into());
        // The first is the one that is asked to take the lead.
        endpoints[0] = picket_kv::Endpoint { port: 1, ..reached }.into();
    });
    let log = instance.lead();
    let filler = vec![0; 1 << 20];
    (0..13).for_each(|key| cluster.tamper(&format!("filler/{key}"), Some(&filler)));
    commit(&log, &vec![0; 1_000_000]);
    log.append(&vec![0; 100_000]);
    wait_until("a store that is nearly full", || log.is_short_of_room());
    (0..13).for_each(|key| cluster.tamper(&format!("filler/{key}"), None));
    wait_until("room", || !log.is_short_of_room());
}
