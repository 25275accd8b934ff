//! Which etcd versions may run, from etcd's changelogs.

use std::path::Path;

use anyhow::{Context, Result, bail};
use semver::{Version, VersionReq};
use tokio::process::Command;

/// Versions that can lose or corrupt data in ways that Picket cannot guard against.
const REFUSED: [(&str, &str); 2] = [
    ("<3.4.16", "it can corrupt its database in a crash or a defragmentation"),
    (">=3.5.0, <3.5.6", "a crash can leave its members with different data"),
];

/// Bugs that Picket's design keeps harmless: the first fixed 3.4, 3.5 and 3.6, and the bug.
const TOLERATED: [([u64; 3], &str); 2] = [
    ([42, 28, 9], "a read can be stale after a pause (Picket trusts only writes)"),
    (
        [38, 23, 5],
        "defragmenting while a snapshot is applied corrupts a member \
         (Picket defragments only members that are caught up)",
    ),
];

/// Asks `program` for its version, names its known bugs, and refuses the dangerous ones.
pub async fn check(program: &Path) -> Result<Version> {
    let output = Command::new(program).arg("--version").output().await.with_context(|| {
        format!("cannot run {} (install etcd-server, or set `store.etcd`)", program.display())
    })?;
    let version = String::from_utf8_lossy(&output.stdout)
        .lines()
        .find_map(|line| line.strip_prefix("etcd Version: ")?.parse().ok())
        .with_context(|| format!("`{} --version` names no etcd version", program.display()))?;
    for bug in known_bugs(&version)? {
        tracing::warn!("etcd {version} has a known bug: {bug}");
    }
    Ok(version)
}

fn known_bugs(version: &Version) -> Result<Vec<&'static str>> {
    let release = Version::new(version.major, version.minor, version.patch);
    for (range, bug) in REFUSED {
        if VersionReq::parse(range)?.matches(&release) {
            bail!("etcd {version} is refused: {bug}; install a current 3.4, 3.5 or 3.6");
        }
    }
    let unfixed = |patches: &[u64; 3]| {
        (4..).zip(patches).any(|(minor, &fixed)| {
            (Version::new(3, minor, 0)..Version::new(3, minor, fixed)).contains(&release)
        })
    };
    Ok(TOLERATED.iter().filter(|(patches, _)| unfixed(patches)).map(|&(_, bug)| bug).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_version_is_refused_or_has_its_bugs_named() {
        let count = |text: &str| known_bugs(&text.parse().unwrap()).ok().map(|bugs| bugs.len());
        assert_eq!(["3.3.27", "3.4.15", "3.5.0-rc.1", "3.5.5"].map(count), [None; 4]);
        assert_eq!(["3.4.23", "3.5.6", "3.6.4"].map(count), [Some(2); 3]);
        assert_eq!(["3.4.38", "3.5.27"].map(count), [Some(1); 2]);
        assert_eq!(["3.4.42", "3.5.28", "3.6.9", "3.7.0"].map(count), [Some(0); 4]);
    }
}
