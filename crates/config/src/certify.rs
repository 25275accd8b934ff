//! `picket certify`: a new certificate for a machine whose addresses or names have changed.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};

use crate::certificates::Authority;
use crate::init::{take_owner, write_private};
use crate::secrets::read_private;
use crate::{Config, ConfigArg, MemberConfig, names};

/// Replace a machine's certificate and key with ones for the addresses and names now in its picket.toml
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    /// The ca.key that `picket init` wrote
    #[arg(long, value_name = "FILE")]
    authority_key: PathBuf,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let member = MemberConfig::load(&args.config.path)?;
    let names = issue_for(&member, &args.authority_key)?;
    println!("{} is now for {}.", member.files.certificate.display(), names.join(", "));
    Ok(())
}

/// Does it for a host or an arbiter, and returns the names that an operator gave.
pub(crate) fn issue_for(member: &MemberConfig, authority_key: &Path) -> Result<Vec<String>> {
    let mut names = vec![member.seat().machine.address.to_string()];
    if member.is_arbiter() {
        replace(member, names::of_arbiter(&member.seat()), authority_key)?;
    } else {
        let config = Config::load(&member.path)?;
        issue(&config, authority_key)?;
        names.extend(config.cluster.api_names.into_iter().map(|name| name.0));
    }
    Ok(names)
}

/// Replaces the two files, but only with a pair that works.
pub fn issue(config: &Config, authority_key: &Path) -> Result<()> {
    replace(
        &config.member(),
        names::of_host(&config.member().seat(), &config.cluster),
        authority_key,
    )
}

fn replace(config: &MemberConfig, names: Vec<String>, authority_key: &Path) -> Result<()> {
    let pem = read_private("--authority-key", authority_key)?;
    let authority = Authority::from_key(&config.cluster_id, &pem).context("`--authority-key`")?;
    let own = authority.issue(config.id, names)?;

    // A rename cannot cross file systems, so each draft lies beside the file that it replaces.
    let beside = |file: &Path| tempfile::tempdir_in(file.parent().expect("a file has a folder"));
    let drafts = [beside(&config.files.certificate)?, beside(&config.files.key)?];
    let mut trial = config.clone();
    trial.files.certificate = drafts[0].path().join("certificate");
    trial.files.key = drafts[1].path().join("key");
    write_private(&trial.files.certificate, &own.certificate)?;
    write_private(&trial.files.key, &own.key)?;
    trial.tls().context("`--authority-key` is not this cluster's")?;
    take_owner(&trial.files.key, &config.files.key)?;
    take_owner(&trial.files.certificate, &config.files.certificate)?;
    fs::rename(trial.files.key, &config.files.key)?;
    Ok(fs::rename(trial.files.certificate, &config.files.certificate)?)
}
