//! The limit on open files. Each connected peer takes one.

use anyhow::{Context, Result, ensure};

/// Below this, the node's own needs leave no room for a takeover's dials.
const LEAST: u64 = 2048;
/// Enough for 4,000 peers that all dial while they are being dialled, and for strangers.
const COMFORTABLE: u64 = 16_384;

const ADVICE: &str = "raise it with `LimitNOFILE=` in the systemd unit, or with `ulimit -n`";

/// Raises this process's limit, and so its children's, as far as it is allowed.
pub fn raise() -> Result<()> {
    let limit =
        rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open-files limit")?;
    ensure!(
        limit >= LEAST,
        "the open-files limit is {limit}, and the node needs {LEAST}; {ADVICE}"
    );
    if limit < COMFORTABLE {
        tracing::warn!("the open-files limit is {limit}, and each peer takes one; {ADVICE}");
    }
    Ok(())
}
