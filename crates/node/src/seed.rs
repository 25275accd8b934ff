//! `picket seed`: sealing the seed, and checking the copy that is kept off the hosts.

use std::path::PathBuf;

use anyhow::Result;
use picket_config::{ConfigArg, KeyArg};

/// Seal the seed, or check the copy of it that you keep off the hosts
#[derive(clap::Subcommand)]
pub enum Command {
    /// Write the hosts' key and a recovery key. Run it on a trusted machine that is no host
    Keys {
        /// The folder for unseal.key, recovery.key and recovery.pub
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
    },
    /// Encrypt this host's seed to the key that the host is given, and to the recovery key
    Seal {
        #[command(flatten)]
        config: ConfigArg,
        /// The file recovery.pub
        #[arg(long, value_name = "FILE")]
        recovery: PathBuf,
        #[command(flatten)]
        old: KeyArg,
    },
    /// Open a copy of a host's folder with the recovery key alone, and print the code that says so
    Check {
        #[command(flatten)]
        config: ConfigArg,
        /// The file recovery.key
        #[arg(long, value_name = "FILE")]
        key: PathBuf,
    },
}

pub fn run(command: Command) -> Result<()> {
    match command {
        Command::Keys { out } => {
            picket_config::write_seal_keys(&out)?;
            println!(
                "Wrote {}. Give the hosts unseal.key and recovery.pub. Keep recovery.key off them.",
                out.display()
            );
        }
        Command::Seal { config, recovery, old } => {
            let config = config.load()?;
            old.unseal(&config)?;
            let meanwhile = match config.is_sealed()? {
                true => {
                    "The node does not ask for that again, and an older copy opens only with its own recovery key"
                }
                false => "Until a copy has been checked, the node takes no new channel",
            };
            config.seal(&recovery)?;
            println!(
                "Sealed {}. Old disks and backups may still hold it in plain text.\n\
                 Keep a copy of its folder off the hosts, and run `picket seed check` there. {meanwhile}.",
                config.files.seed.display()
            );
        }
        Command::Check { config, key } => {
            let config = config.load()?;
            let keys = config.check_copy(&key)?;
            match config.cluster.moving_in && keys.imported_digest().is_none() {
                true => println!("This copy has the seed, but no imported keys yet."),
                false => println!("This copy has the keys of node {}.", keys.node_id()),
            }
            let code = config.copy_code()?;
            println!("On a host, run: picket settings set funds.copy_code={code}");
        }
    }
    Ok(())
}
