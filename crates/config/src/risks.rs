//! The ways of setting a machine up that mainnet refuses, unless the operator waives them by name.
//!
//! The waivers are a file beside `picket.toml`, which refuses keys that its release does not know.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::{LazyLock, OnceLock};
use std::{env, fs};

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use url::{Host, Url};

use crate::{Config, Network};

pub(crate) const WAIVERS: &str = "waivers";
/// Names the kernel's log. Reading that takes a privilege, so whoever grants it sets this.
pub const KERNEL_LOG: &str = "PICKET_KERNEL_LOG";

/// A way to lose money that an operator can end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Risk {
    /// One bitcoind, which can hide a cheat or make up a block
    OneChainSource,
    /// Two bitcoinds, of which either can stop all credit
    TwoChainSources,
    /// Plain HTTP to a bitcoind on another machine, which anyone on the path can forge
    PlainRpc,
    /// No arbiters, so that a power cut at two hosts puts every channel in doubt
    NoArbiters,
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
                 block. Give it three"
            ),
            Self::TwoChainSources => format!(
                "{machine} has only two chain sources, so either can stop all credit, and delay \
                 forwards. Give it a third bitcoind"
            ),
            Self::PlainRpc => format!(
                "{machine} calls another machine's bitcoind over plain HTTP, so anyone on the path \
                 can read the password and forge blocks. Put a TLS proxy in front of it, and use \
                 https://"
            ),
            Self::NoArbiters => "the cluster has no arbiters, so a power cut at two hosts puts \
                                 every channel in doubt, and can lose their HTLCs. Add two"
                .into(),
            Self::NoGenerationId => format!(
                "{machine} may be a virtual machine whose revert to a snapshot would go unnoticed, \
                 which can lose channels. Give it a generation id and a kernel with CONFIG_VMGENID, \
                 and let its services read the log that {KERNEL_LOG} names"
            ),
        }
    }

    /// Whoever accepts one source is not refused for adding another.
    fn is_waived_by(self, waivers: &[Risk]) -> bool {
        waivers.contains(&self)
            || self == Self::TwoChainSources && waivers.contains(&Self::OneChainSource)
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

/// Whether this may be a virtual machine that has no generation id.
pub fn lacks_generation_id() -> bool {
    static LACKS: LazyLock<bool> = LazyLock::new(|| misses_reverts_under(Path::new("/"), true));
    *LACKS
}

/// Whether a revert would go unnoticed by this service, which needs the kernel's log too.
pub fn misses_reverts() -> bool {
    let reads_log = || env::var_os(KERNEL_LOG).is_some_and(|path| fs::File::open(path).is_ok());
    static MISSES: OnceLock<bool> = OnceLock::new();
    *MISSES.get_or_init(|| misses_reverts_under(Path::new("/"), reads_log()))
}

/// Only x86 can say that it runs under no hypervisor, and only x86 has `flags`.
fn misses_reverts_under(root: &Path, reads_log: bool) -> bool {
    let entries = |folder: PathBuf| fs::read_dir(folder).into_iter().flatten().flatten();
    let buses = entries(root.join("sys/bus"));
    let mut bound = buses.flat_map(|bus| entries(bus.path().join("drivers/vmgenid")));
    let has_id = bound.any(|it| it.file_name().as_encoded_bytes().contains(&b':'));
    let cpus = fs::read_to_string(root.join("proc/cpuinfo")).unwrap_or_default();
    let says = |word| cpus.split_whitespace().any(|it| it == word);
    let is_bare = says("flags") && !says("hypervisor");
    !(is_bare || has_id && reads_log)
}

fn is_plain_and_remote(url: &Url) -> bool {
    let is_local = match url.host() {
        Some(Host::Ipv4(ip)) => ip.is_loopback(),
        Some(Host::Ipv6(ip)) => ip.to_canonical().is_loopback(),
        name => name == Some(Host::Domain("localhost")),
    };
    url.scheme() != "https" && !is_local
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
    pub fn risks(&self, misses_reverts: bool) -> Vec<Risk> {
        let places = self.chain.iter().map(|it| (it.url.host(), it.url.port_or_known_default()));
        let sources = HashSet::<_>::from_iter(places).len();
        let risks = [
            (Risk::OneChainSource, sources < 2),
            (Risk::TwoChainSources, sources == 2),
            (Risk::PlainRpc, self.chain.iter().any(|it| is_plain_and_remote(&it.url))),
            (Risk::NoArbiters, self.cluster.arbiter_ids().is_empty()),
            (Risk::NoGenerationId, misses_reverts),
        ];
        let applies = |(risk, applies): (_, bool)| applies.then_some(risk);
        risks.into_iter().filter_map(applies).filter(|_| self.network == Network::Mainnet).collect()
    }

    /// Says what to do about each of this host's risks that is not waived.
    pub fn unwaived(&self, misses_reverts: bool) -> Result<Vec<String>> {
        let waivers = self.waivers()?;
        let risks = self.risks(misses_reverts).into_iter();
        let unwaived = risks.filter(|risk| !risk.is_waived_by(&waivers));
        Ok(unwaived.map(|risk| risk.advice(&self.host.to_string())).collect())
    }
}

/// For `picket init`. A reverted machine can also repeat the random numbers of a seed.
pub(crate) fn ensure_waived(risks: &[Risk], waivers: &[Risk]) -> Result<()> {
    let unwaived = Vec::from_iter(risks.iter().filter(|risk| !risk.is_waived_by(waivers)));
    let fault = |&&risk: &&Risk| {
        let machine = if risk == Risk::NoGenerationId { "this machine" } else { "each host" };
        format!("- {}.\n", risk.fault_of(machine))
    };
    ensure!(
        unwaived.is_empty(),
        "mainnet is refused:\n{}Only if you accept that for every host, give --waive {}",
        String::from_iter(unwaived.iter().map(fault)),
        Vec::from_iter(unwaived.iter().map(|risk| risk.name())).join(",")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_may_be_a_virtual_machine_needs_the_driver_its_device_and_the_kernels_log() {
        let root = tempfile::tempdir().unwrap();
        let misses_after = |folder: &str, cpus: &str, reads_log| {
            fs::create_dir_all(root.path().join(folder)).unwrap();
            fs::write(root.path().join("proc/cpuinfo"), cpus).unwrap();
            misses_reverts_under(root.path(), reads_log)
        };
        assert!(!misses_after("proc", "flags : fpu\n", false));
        let guests = ["flags : fpu hypervisor\n", "Features : fp asimd\n"];
        let [driver, device] =
            ["module", "QEMUVGID:00"].map(|it| format!("sys/bus/acpi/drivers/vmgenid/{it}"));
        assert!(guests.iter().all(|cpus| misses_after(&driver, cpus, true)));
        assert!(guests.iter().all(|cpus| !misses_after(&device, cpus, true)));
        assert!(guests.iter().all(|cpus| misses_after(&device, cpus, false)));
    }

    #[test]
    fn a_waiver_covers_only_the_risk_that_it_names() {
        let both = [Risk::OneChainSource, Risk::NoGenerationId];
        let refusal = ensure_waived(&both, &both[..1]).unwrap_err().to_string();
        assert!(refusal.ends_with("--waive no-generation-id"), "{refusal}");
        ensure_waived(&both, &both).unwrap();
    }
}
