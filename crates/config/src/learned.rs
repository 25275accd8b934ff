//! What a machine has learned of the others since its `picket.toml` was written.
//!
//! `<data_dir>/members.json` keeps it between runs. The file may be lost or old at any start, since the
//! others say it all again. But old disks pass for the whole cluster if nobody else is in reach. So the roster is also
//! kept beside `picket.toml`, where it outlives a data folder that is erased or restored.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use picket_kv::{Address, MemberId, Roster};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::MemberConfig;
use crate::machines::check_roster;

const FILE: &str = "members.json";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Facts {
    /// The latest that is known to have committed, if the members have ever changed.
    pub roster: Option<Roster>,
    /// Where the machine with each DNS name last showed its certificate.
    pub found: BTreeMap<String, IpAddr>,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    cluster: String,
    #[serde(flatten)]
    facts: Facts,
}

/// Shared by every clone of one loaded configuration.
#[derive(Clone, Debug, Default)]
pub(crate) struct Learned(pub Arc<watch::Sender<Facts>>);

impl Facts {
    pub fn version(&self) -> u32 {
        self.roster.as_ref().map_or(0, |roster| roster.voters.version)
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
        Self(Arc::new(watch::Sender::new(facts)))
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
        Self::new(if copy.version() > facts.version() { copy } else { facts })
    }
}

/// The one part of the settings to which the services may write.
fn folder_of_copy(settings: &Path) -> PathBuf {
    settings.with_file_name("learned")
}

fn read(path: &Path, cluster_id: &str) -> Result<Facts> {
    let Saved { cluster, facts } = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Facts::default()),
        bytes => serde_json::from_slice(&bytes?)?,
    };
    anyhow::ensure!(cluster == cluster_id, "it is another cluster's");
    facts.roster.iter().try_for_each(check_roster)?;
    Ok(facts)
}

impl MemberConfig {
    /// Writes down what has been learned, in each file that has neither that nor a later roster.
    pub fn save_learned(&self) -> Result<()> {
        let facts = self.machines.learned.0.borrow().clone();
        let copy = Facts { roster: facts.roster.clone(), ..Facts::default() };
        self.save(&folder_of_copy(&self.path), copy).and(self.save(&self.data_dir, facts))
    }

    fn save(&self, folder: &Path, facts: Facts) -> Result<()> {
        let path = folder.join(FILE);
        let kept = read(&path, &self.cluster_id).unwrap_or_default();
        if kept == facts || kept.version() > facts.version() {
            return Ok(());
        }
        let text = serde_json::to_vec_pretty(&Saved { cluster: self.cluster_id.clone(), facts })?;
        let write = || {
            fs::create_dir_all(folder)?;
            let mut draft = tempfile::NamedTempFile::new_in(folder)?;
            draft.write_all(&text).and_then(|()| draft.as_file().sync_all())?;
            draft.persist(&path)?;
            File::open(folder)?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}
