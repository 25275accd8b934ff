//! The etcd process and its command line.

use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::{env, io};

use picket_config::{Config, HostId, Service};
use semver::Version;
use tokio::process::{Child, Command};

use crate::disk::Disk;

/// How etcd treats an empty disk. With a log on the disk, it ignores this.
pub enum Entry {
    Found,
    /// Takes this host's seat among these members, each written `name=peer URL`.
    Join(Vec<String>),
}

impl Entry {
    pub fn rejoin(config: &Config) -> Entry {
        Entry::Join(vec![seat(config, config.host)])
    }
}

pub fn seat(config: &Config, host: HostId) -> String {
    format!("{host}={}", config.url(host, Service::EtcdPeer))
}

/// Starts etcd. It dies with the supervisor, so that no member runs unwatched.
/// Of other members, it trusts those that the certificates in `peer_trust` vouch for.
pub fn spawn(
    config: &Config,
    version: &Version,
    entry: Entry,
    peer_trust: &Path,
) -> io::Result<Child> {
    let Config { host, store, files, .. } = config;
    let client_url = config.url(*host, Service::EtcdClient);
    let peer_url = config.url(*host, Service::EtcdPeer);
    let (state, members) = match entry {
        Entry::Found => ("new", HostId::ALL.map(|host| seat(config, host)).to_vec()),
        Entry::Join(members) => ("existing", members),
    };
    let experimental = if *version < Version::new(3, 6, 0) { "experimental-" } else { "" };
    // etcd learns its size only when it syncs, so a small store would overshoot its quota.
    let sync_every_s = if store.quota_mb >= 1024 { 5 } else { 1 };

    let mut command = Command::new(&store.etcd);
    command
        .arg(format!("--name={host}"))
        .arg("--data-dir")
        .arg(Disk::new(config).member_folder())
        .args(["--listen-client-urls", &client_url, "--advertise-client-urls", &client_url])
        .args(["--listen-peer-urls", &peer_url, "--initial-advertise-peer-urls", &peer_url])
        .args(["--initial-cluster", &members.join(","), "--initial-cluster-state", state])
        .args(["--initial-cluster-token", &config.cluster.id])
        .arg(format!("--heartbeat-interval={}", store.heartbeat_ms))
        .arg(format!("--election-timeout={}", store.election_ms))
        .arg(format!("--quota-backend-bytes={}", store.quota_mb << 20))
        // A returning member must not depose a working leader.
        .arg("--pre-vote=true")
        // Memory and restart time grow with the entries kept between snapshots.
        .args(["--snapshot-count=1000", "--max-wals=2"])
        // The database is synced under a lock that holds up every write. The log is what is durable.
        // On quick disks, compactions and snapshots sync it sooner than this.
        .arg(format!("--backend-batch-interval={sync_every_s}s"))
        // The check refuses any change for 5 s after a member connects. Ours follow a fresh commit.
        .arg("--strict-reconfig-check=false")
        // A host with several addresses need not dial from the one in its certificate.
        .arg(format!("--{experimental}peer-skip-client-san-verification"))
        .args(["--enable-grpc-gateway=false", "--logger=zap", "--log-level=warn"]);
    for (side, trust) in [("--", &*files.ca_certificate), ("--peer-", peer_trust)] {
        command.arg(format!("{side}client-cert-auth"));
        command.arg(format!("{side}trusted-ca-file")).arg(trust);
        command.arg(format!("{side}cert-file")).arg(&files.certificate);
        command.arg(format!("{side}key-file")).arg(&files.key);
    }
    // etcd takes settings from these, and sends its members' traffic to a proxy.
    for (name, _) in env::vars_os().filter(|(name, _)| name.as_bytes().starts_with(b"ETCD_")) {
        command.env_remove(name);
    }
    command.env("NO_PROXY", "*");
    if cfg!(target_arch = "aarch64") {
        command.env("ETCD_UNSUPPORTED_ARCH", "arm64");
    }
    // SAFETY: `prctl` is async-signal-safe and touches no memory.
    unsafe {
        command.pre_exec(|| match libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL) {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        });
    }
    // In its own group, it is not stopped by a Ctrl-C before it has passed on its leadership.
    command.process_group(0).kill_on_drop(true).spawn()
}
