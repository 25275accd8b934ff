//! The parent unseals the seed once, and hands it to each instance. So a key service that is away
//! stops only a host that restarts meanwhile.

use std::io::{self, Write};
use std::process::Command;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Result, ensure};
use bitcoin::hex::DisplayHex;
use picket_api::SealedHealth;
use picket_config::{Config, Network, Sealed};

/// An instance may run under the parent of an older release, which hands it nothing.
const VARIABLE: &str = "PICKET_SEED_ON_STDIN";
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(10);

pub fn check(config: &Config) -> Result<()> {
    ensure!(
        config.network != Network::Mainnet || config.is_sealed()?,
        "mainnet needs a sealed seed; run `picket seed seal`"
    );
    Ok(())
}

/// Returns once the seed is open. Until then the health port says that it is not.
pub fn wait(config: &Config) -> Result<()> {
    check(config)?;
    let (mut health, mut pause) = (None, FIRST_PAUSE);
    loop {
        match config.seed() {
            Err(error) if error.is::<Sealed>() => tracing::error!("no instance starts: {error:#}"),
            outcome => return outcome.map(drop),
        }
        if health.is_none() {
            health = Some(SealedHealth::serve(config)?);
        }
        thread::sleep(pause);
        pause = LONGEST_PAUSE.min(pause * 2);
    }
}

/// Puts the seed on an instance's standard input.
pub fn pass_to(instance: &mut Command, config: &Config) -> Result<()> {
    let (reader, mut writer) = io::pipe()?;
    writer.write_all(config.seed()?.expose().to_lower_hex_string().as_bytes())?;
    instance.stdin(reader).env(VARIABLE, "1");
    Ok(())
}

/// Takes what the parent has passed.
pub fn receive(config: &Config) -> Result<()> {
    if env::var_os(VARIABLE).is_some() {
        config.adopt_seed(&io::read_to_string(io::stdin())?)?;
    }
    Ok(())
}
