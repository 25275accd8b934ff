//! What a machine has learned of the others since its `picket.toml` was written.
//!
//! `<data_dir>/members.json` keeps it between runs. The file may be lost or old at any start, since the
//! others say it all again. But old disks pass for the whole cluster if nobody else is in reach. So the roster is also
//! kept beside `picket.toml`, where it outlives a data folder that is erased or restored.
//!
//! A roster that never committed would stop every machine that heard of it. So a file that fails its checksum is
//! ignored. One with no checksum binds its own machine, and goes no further until something else bears it out.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use picket_kv::{Address, MemberId, Roster};
use ring::digest::{SHA256, digest};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::MemberConfig;
use crate::bind::Binding;
use crate::machines::check_roster;

const FILE: &str = "members.json";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Facts {
    /// The latest that is known to have committed, if the members have ever changed.
    pub roster: Option<Roster>,
    /// Where the machine with each DNS name last showed its certificate.
    pub found: BTreeMap<String, IpAddr>,
    /// Whether the roster rests on one file that has no checksum.
    #[serde(skip)]
    pub is_unchecked: bool,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    cluster: String,
    #[serde(flatten)]
    facts: Facts,
    /// 0.7.0 wrote none.
    checksum: Option<String>,
}

/// Shared by every clone of one loaded configuration.
#[derive(Clone, Debug, Default)]
pub(crate) struct Learned(pub Arc<watch::Sender<Facts>>, Option<Binding>);

impl Facts {
    pub fn version(&self) -> u32 {
        self.roster.as_ref().map_or(0, |roster| roster.voters.version)
    }

    /// The roster, if it may be passed on.
    pub fn checked_roster(&self) -> Option<&Roster> {
        self.roster.as_ref().filter(|_| !self.is_unchecked)
    }

    /// Whether `committed` is to take the place of its roster.
    pub fn yields_to(&self, committed: &Roster) -> bool {
        match &self.roster {
            Some(own) if own.is_same_step(committed) => self.is_unchecked,
            _ => committed.voters.version > self.version(),
        }
    }

    fn outranks(&self, other: &Self) -> bool {
        match (self.checked_roster(), other.checked_roster()) {
            (Some(own), _) => other.yields_to(own),
            (None, Some(theirs)) => !self.yields_to(theirs),
            (None, None) => self.version() > other.version(),
        }
    }

    fn checksum(&self) -> Result<String> {
        Ok(hex::encode(digest(&SHA256, &serde_json::to_vec(self)?)))
    }

    /// `listed` is the address in `picket.toml`.
    pub fn address_of<'a>(
        &'a self,
        id: MemberId,
        listed: Option<&'a Address>,
    ) -> Option<&'a Address> {
        match &self.roster {
            Some(roster) => roster.seat(id).map(|seat| &seat.machine.address),
            None => listed,
        }
    }

    pub fn ip_of(&self, address: &Address) -> Option<IpAddr> {
        match address {
            Address::Ip(ip) => Some(*ip),
            Address::Name(name) => self.found.get(name.as_ref()).copied(),
        }
    }
}

impl Learned {
    pub fn new(facts: Facts) -> Self {
        Self(Arc::new(watch::Sender::new(facts)), None)
    }

    pub fn with_binding(self, binding: Option<Binding>) -> Self {
        Self(self.0, binding)
    }

    /// Other facts, for the same machine, unless its address is among those that `newcomers` take.
    pub fn fork<'a>(&self, facts: Facts, mut newcomers: impl Iterator<Item = &'a Address>) -> Self {
        let is_taken = newcomers.any(|it| self.bound_ip(it).is_some());
        Self::new(facts).with_binding(self.1.clone().filter(|_| !is_taken))
    }

    /// Where this machine listens, if `address` is its own and it has a `bind`.
    pub fn bound_ip(&self, address: &Address) -> Option<IpAddr> {
        self.1.as_ref()?.ip_of(address)
    }

    /// `settings` is the path of `picket.toml`.
    pub fn load(data_dir: &Path, settings: &Path, cluster_id: &str) -> Self {
        let [facts, copy] = [data_dir, &folder_of_copy(settings)].map(|folder| {
            let path = folder.join(FILE);
            read(&path, cluster_id).unwrap_or_else(|error| {
                tracing::warn!("{} is ignored: {error:#}", path.display());
                Facts::default()
            })
        });
        let do_agree = facts.roster == copy.roster;
        let best = if copy.outranks(&facts) { copy } else { facts };
        Self::new(Facts { is_unchecked: best.is_unchecked && !do_agree, ..best })
    }
}

/// The one part of the settings to which the services may write.
pub(crate) fn folder_of_copy(settings: &Path) -> PathBuf {
    settings.with_file_name("learned")
}

fn read(path: &Path, cluster_id: &str) -> Result<Facts> {
    let Saved { cluster, facts, checksum } = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Facts::default()),
        bytes => serde_json::from_slice(&bytes?)?,
    };
    anyhow::ensure!(cluster == cluster_id, "it is another cluster's");
    if let Some(checksum) = &checksum {
        anyhow::ensure!(*checksum == facts.checksum()?, "it is damaged");
    }
    facts.roster.iter().try_for_each(check_roster)?;
    Ok(Facts { is_unchecked: checksum.is_none() && facts.roster.is_some(), ..facts })
}

impl MemberConfig {
    /// Writes down what has been learned, in each file that has neither that nor a later roster.
    pub fn save_learned(&self) -> Result<()> {
        let facts = self.machines.learned.0.borrow().clone();
        if facts.is_unchecked {
            return Ok(());
        }
        let copy = Facts { roster: facts.roster.clone(), ..Facts::default() };
        self.save(&folder_of_copy(&self.path), copy).and(self.save(&self.data_dir, facts))
    }

    fn save(&self, folder: &Path, facts: Facts) -> Result<()> {
        let path = folder.join(FILE);
        let kept = read(&path, &self.cluster_id).unwrap_or_default();
        if kept == facts || kept.outranks(&facts) {
            return Ok(());
        }
        let (cluster, checksum) = (self.cluster_id.clone(), Some(facts.checksum()?));
        let text = serde_json::to_vec_pretty(&Saved { cluster, facts, checksum })?;
        replace_file(&path, &text).with_context(|| format!("cannot write {}", path.display()))
    }
}

pub(crate) fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let folder = path.parent().expect("a file has a folder");
    fs::create_dir_all(folder)?;
    let mut draft = tempfile::NamedTempFile::new_in(folder)?;
    draft.write_all(bytes).and_then(|()| draft.as_file().sync_all())?;
    draft.persist(path)?;
    File::open(folder)?.sync_all()
}
