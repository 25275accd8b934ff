//! A store that fills up.

use picket_config::HostId;

use crate::fixture::{Cluster, eventually};

const HOST: HostId = HostId::ALL[0];

async fn with_quota(megabytes: u64) -> Cluster {
    let mut cluster = Cluster::new();
    cluster.configs.iter_mut().for_each(|config| config.store.quota_mb = megabytes);
    cluster.found().await
}

/// Writes under `key(n)` until the store refuses.
async fn fill(cluster: &Cluster, key: impl Fn(u32) -> String) {
    let mut client = cluster.client(HOST).await;
    let mut count = 0;
    eventually("a full store", async || {
        count += 1;
        let refusal = client.put(key(count), vec![0; 500_000], None).await.err()?;
        refusal.to_string().contains("space exceeded").then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_store_full_of_old_revisions_recovers_by_itself() {
    let cluster = with_quota(16).await;
    fill(&cluster, |_| "same".into()).await;
    cluster.write(HOST, "new").await;
    cluster.assert_all_read("new").await;
}

/// The full-store runbook.
#[tokio::test]
async fn a_store_full_of_live_data_resumes_under_a_larger_quota() {
    let mut cluster = with_quota(16).await;
    fill(&cluster, |count| count.to_string()).await;
    cluster.until(HOST, "the alarm", |report| report.vitals.is_some_and(|v| v.is_full)).await;
    for host in HostId::ALL {
        cluster.kill_host(host).await;
        cluster.configs[host.index()].store.quota_mb = 64;
        cluster.start(host);
        cluster.healthy().await;
    }
    cluster.write(HOST, "new").await;
    cluster.assert_all_read("new").await;
}

#[tokio::test]
async fn free_pages_are_given_back_by_every_member() {
    let cluster = with_quota(32).await;
    let mut client = cluster.client(HOST).await;
    for _ in 0..40 {
        eventually("a write", async || client.put("same", vec![0; 500_000], None).await.ok()).await;
    }
    eventually("three small databases", async || {
        // etcd frees pages a commit or two after a compaction.
        let revision =
            client.put(picket_log::keys::HEAD, "new", None).await.ok()?.header()?.revision();
        client.compact(revision, None).await.ok()?;
        cluster.healthy().await.iter().all(|vitals| vitals.size_bytes < 16 << 20).then_some(())
    })
    .await;
    cluster.assert_all_read("new").await;
}
