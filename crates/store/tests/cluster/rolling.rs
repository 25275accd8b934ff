//! Members of the real 0.9.0 work beside today's.

use std::process::Command;

use picket_config::HostId;
use picket_kv::{DOUBT_KEY, LEVEL_KEY, REPORTS_DOUBT_KEY, Request, Response, Txn};

use crate::fixture::{ALL, Cluster, ask, picket, put};

fn start(cluster: &mut Cluster, host: HostId, program: &str) {
    cluster.start_by(host, Command::new(picket().with_file_name(program)).arg("store"));
}

/// What keeps a takeover with no witness from trusting the store. It is then taken away.
pub async fn take_doubt(cluster: &Cluster) -> Option<String> {
    let [leader, ..] = cluster.healthy().await;
    let absent = vec![DOUBT_KEY.into(), REPORTS_DOUBT_KEY.into()];
    let trusting = Request::Write(Txn { absent, ..Txn::default() });
    let key = loop {
        match ask(cluster.client(leader), trusting.clone()).await {
            Response::Committed => return None,
            Response::Occupied { key } => break key,
            _ => _ = cluster.healthy().await,
        }
    };
    let delete = Some(picket_log::keys::only(&key));
    cluster.commit(leader, Request::Write(Txn { delete, ..Txn::default() })).await;
    Some(key)
}

#[tokio::test]
async fn beside_0_9_0_two_power_losses_raise_doubt_and_restarts_in_turn_do_not() {
    let (mut cluster, mut programs) = (Cluster::running().await, ["picket"; 3]);
    cluster.commit(ALL[0], put(LEVEL_KEY, "4")).await;
    take_doubt(&cluster).await;
    for program in ["picket-0.9.0", "picket"] {
        for host in ALL {
            programs[host.index()] = program;
            cluster.stop(host).await;
            start(&mut cluster, host, program);
            assert_eq!(take_doubt(&cluster).await, None, "{programs:?}");
            for other in host.others() {
                cluster.kill_host(other).await;
            }
            host.others().into_iter().for_each(|it| start(&mut cluster, it, programs[it.index()]));
            assert_eq!(take_doubt(&cluster).await.as_deref(), Some(DOUBT_KEY), "{programs:?}");

            // With one away, the other answers for a clean stop.
            let [_, away] = host.others();
            cluster.kill_host(away).await;
            cluster.stop(host).await;
            start(&mut cluster, host, program);
            cluster.write(host, "witnessed").await;
            start(&mut cluster, away, programs[away.index()]);
            assert_eq!(take_doubt(&cluster).await, None, "{programs:?}");
        }
    }
}
