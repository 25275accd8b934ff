//! Keeps a member that may have forgotten an entry from every member but the one that has it.
//!
//! A silent host may be alive and lack the entry too, and the two would be a quorum. etcd cannot be
//! told to shun a voter, but it trusts a host's own certificate in the authority's place, and then
//! talks to that host alone. It reads that file once, so a quarantine ends with a restart.

use std::path::PathBuf;

use anyhow::{Context, Result};
use picket_config::{HostId, Service};
use tokio::join;
use tokio::time::sleep;

use crate::failover::answers;
use crate::mesh::{Host, POLL};

/// Where a supervisor gives its host's certificate.
pub const CERTIFICATE_PATH: &str = "/v1/certificate";

pub struct Quarantine {
    partner: HostId,
    absent: HostId,
    /// The certificates that the member trusts.
    pub trusted: PathBuf,
}

impl Quarantine {
    pub async fn prepare(host: &Host, absent: HostId) -> Result<Quarantine> {
        let [a, b] = host.config.host.others();
        let partner = if a == absent { b } else { a };
        let theirs: Option<String> = host.ask(partner, Service::StoreMesh, CERTIFICATE_PATH).await;
        let theirs = theirs.with_context(|| {
            format!("{partner} gives no certificate; upgrade it, or bring {absent} back")
        })?;
        let both = format!("{theirs}\n{}", host.tls.certificate_pem);
        let trusted = host.on_disk(move |disk| disk.set_trusted(&both)).await?;
        Ok(Quarantine { partner, absent, trusted })
    }

    /// Returns once the member has caught up, or may be unable to.
    pub async fn until_over(&self, host: &Host) {
        // The absent member may be the next leader, which this one would never hear.
        let is_needed = async || {
            join!(answers(host, self.partner), answers(host, self.absent)) == (true, false)
        };
        let needless = async {
            while is_needed().await {
                sleep(POLL).await;
            }
        };
        let caught_up = async {
            while !has_caught_up(host) {
                sleep(POLL / 10).await;
            }
        };
        tokio::select! {
            () = needless => {}
            () = caught_up => {}
        }
    }
}

/// etcd answers only once it has applied an entry that was committed after its start.
pub fn has_caught_up(host: &Host) -> bool {
    host.memory.lock().last_vitals.is_some()
}
