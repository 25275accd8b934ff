//! etcd's command line.

use picket_config::{Config, HostId, Service};
use tokio::process::Command;

pub fn command(config: &Config) -> Command {
    let Config { host, store, files, .. } = config;
    let client_url = config.url(*host, Service::EtcdClient);
    let peer_url = config.url(*host, Service::EtcdPeer);
    let members = HostId::ALL.map(|host| format!("{host}={}", config.url(host, Service::EtcdPeer)));
    let mut command = Command::new(&store.etcd);
    command
        .arg(format!("--name={host}"))
        .arg("--data-dir")
        .arg(config.store_dir().join("etcd"))
        .args(["--listen-client-urls", &client_url, "--advertise-client-urls", &client_url])
        .args(["--listen-peer-urls", &peer_url, "--initial-advertise-peer-urls", &peer_url])
        .args(["--initial-cluster", &members.join(",")])
        .args(["--initial-cluster-token", &config.cluster.id])
        .arg(format!("--heartbeat-interval={}", store.heartbeat_ms))
        .arg(format!("--election-timeout={}", store.election_ms))
        .arg(format!("--quota-backend-bytes={}", store.quota_mb << 20))
        .args(["--pre-vote=true", "--snapshot-count=1000", "--logger=zap", "--log-level=warn"])
        .args(["--enable-grpc-gateway=false", "--experimental-peer-skip-client-san-verification"]);
    for side in ["--", "--peer-"] {
        command.arg(format!("{side}client-cert-auth"));
        command.arg(format!("{side}trusted-ca-file")).arg(&files.ca_certificate);
        command.arg(format!("{side}cert-file")).arg(&files.certificate);
        command.arg(format!("{side}key-file")).arg(&files.key);
    }
    command.kill_on_drop(true);
    command
}
