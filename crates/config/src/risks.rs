//! The two ways of setting a machine up that mainnet refuses, unless the operator waives them by name.
//!
//! The waivers are a file beside `picket.toml`, which refuses keys that its release does not know.

use std::collections::HashSet;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::{Context, Result, anyhow, bail};
use clap::ValueEnum;

use crate::{Config, Network};

pub(crate) const WAIVERS: &str = "waivers";

/// A way to lose money that an operator can end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Risk {
    /// One bitcoind, which can hide a cheat or make up a block
    OneChainSource,
    /// A virtual machine whose revert to a snapshot goes unnoticed
    NoGenerationId,
}

impl Risk {
    /// The name by which it is waived.
    pub fn name(self) -> String {
        self.to_possible_value().expect("none is skipped").get_name().into()
    }

    /// What is wrong with `machine`, and how to mend it.
    fn fault_of(self, machine: &str) -> String {
        match self {
            Self::OneChainSource => format!(
                "{machine} has only one chain source, which could hide a cheat or make up a \
                 block. Give it another bitcoind"
            ),
            Self::NoGenerationId => format!(
                "{machine} is a virtual machine with no generation id, so a revert to a snapshot \
                 would go unnoticed and can lose channels. Give it one, and a kernel with \
                 CONFIG_VMGENID"
            ),
        }
    }

    /// The same for a machine of a running cluster, with the way to go on regardless.
    pub fn advice(self, machine: &str) -> String {
        format!(
            "{}. Only if you accept that risk, add the line `{}` to the file `{WAIVERS}` beside \
             each host's picket.toml",
            self.fault_of(machine),
            self.name()
        )
    }
}

/// Whether this is a virtual machine that would not notice a revert.
pub fn lacks_generation_id() -> bool {
    static LACKS: LazyLock<bool> = LazyLock::new(|| lacks_generation_id_under(Path::new("/")));
    *LACKS
}

/// Only x86 says that it runs under a hypervisor.
fn lacks_generation_id_under(root: &Path) -> bool {
    let entries = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten();
    let buses = entries(root.join("sys/bus"));
    let mut bound = buses.flat_map(|bus| entries(bus.path().join("drivers/vmgenid")));
    !bound.any(|it| it.file_name().as_encoded_bytes().contains(&b':'))
        && fs::read_to_string(root.join("proc/cpuinfo"))
            .is_ok_and(|cpus| cpus.split_whitespace().any(|flag| flag == "hypervisor"))
}

impl Config {
    /// The file of this host's waivers, which need not exist.
    pub fn waivers_path(&self) -> PathBuf {
        self.path.with_file_name(WAIVERS)
    }

    /// The risks that the operator has accepted, as that file is now.
    pub fn waivers(&self) -> Result<Vec<Risk>> {
        let path = self.waivers_path();
        let text = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
            text => text.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let names = text.trim_start_matches('\u{feff}').lines().map(str::trim);
        let parse = |name| {
            Risk::from_str(name, false).map_err(|_| {
                let known = Vec::from_iter(Risk::value_variants().iter().map(|it| it.name()))
                    .join("` or `");
                anyhow!("{} has a line that is not `{known}`", path.display())
            })
        };
        names.filter(|name| !name.is_empty() && !name.starts_with('#')).map(parse).collect()
    }

    /// What mainnet refuses of this host, whatever is waived.
    pub fn risks(&self, lacks_generation_id: bool) -> Vec<Risk> {
        let places = self.chain.iter().map(|it| (it.url.host(), it.url.port_or_known_default()));
        let risks = [
            (Risk::OneChainSource, HashSet::<_>::from_iter(places).len() < 2),
            (Risk::NoGenerationId, lacks_generation_id),
        ];
        let applies = |(risk, applies): (_, bool)| applies.then_some(risk);
        risks.into_iter().filter_map(applies).filter(|_| self.network == Network::Mainnet).collect()
    }

    /// Says what to do about each of this host's risks that is not waived.
    pub fn unwaived(&self) -> Result<Vec<String>> {
        let waivers = self.waivers()?;
        let risks = self.risks(lacks_generation_id()).into_iter();
        let unwaived = risks.filter(|risk| !waivers.contains(risk));
        Ok(unwaived.map(|risk| risk.advice(&self.host.to_string())).collect())
    }
}

/// For `picket init`. A reverted machine can also repeat the random numbers of a seed.
pub(crate) fn ensure_waived(risks: &[Risk], waivers: &[Risk]) -> Result<()> {
    let Some(&risk) = risks.iter().find(|risk| !waivers.contains(risk)) else { return Ok(()) };
    let machine = if risk == Risk::OneChainSource { "each host" } else { "this machine" };
    bail!(
        "mainnet is refused: {}. Only if you accept that risk for every host, give --waive {}",
        risk.fault_of(machine),
        risk.name()
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_virtual_machine_needs_both_the_driver_and_its_device() {
        let root = tempfile::tempdir().unwrap();
        let lacks_after = |folder: &str, flags: &str| {
            fs::create_dir_all(root.path().join(folder)).unwrap();
            fs::write(root.path().join("proc/cpuinfo"), format!("flags : fpu {flags}\n")).unwrap();
            lacks_generation_id_under(root.path())
        };
        assert!(!lacks_after("proc", "") && lacks_after("proc", "hypervisor"));
        assert!(lacks_after("sys/bus/acpi/drivers/vmgenid/module", "hypervisor"));
        assert!(!lacks_after("sys/bus/acpi/drivers/vmgenid/QEMUVGID:00", "hypervisor"));
    }

    #[test]
    fn a_waiver_covers_only_the_risk_that_it_names() {
        let both = [Risk::OneChainSource, Risk::NoGenerationId];
        let refusal = ensure_waived(&both, &both[..1]).unwrap_err().to_string();
        assert!(refusal.ends_with("--waive no-generation-id"), "{refusal}");
        ensure_waived(&both, &both).unwrap();
    }
}
