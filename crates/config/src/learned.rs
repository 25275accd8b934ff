//! What a machine has learned of the others since its `picket.toml` was written.
//!
//! `<data_dir>/members.json` keeps it between runs. The file may be lost or old at any start, since the
//! others say it all again.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::IpAddr;
use std::path::Path;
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

    pub fn load(data_dir: &Path, cluster_id: &str) -> Self {
        let path = data_dir.join(FILE);
        Self::new(read(&path, cluster_id).unwrap_or_else(|error| {
            tracing::warn!("{} is ignored: {error:#}", path.display());
            Facts::default()
        }))
    }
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
    /// Writes down what has been learned, unless the file has it or a later roster.
    pub fn save_learned(&self) -> Result<()> {
        let (path, facts) = (self.data_dir.join(FILE), self.machines.learned.0.borrow().clone());
        let kept = read(&path, &self.cluster_id).unwrap_or_default();
        let version = |it: &Facts| it.roster.as_ref().map(|roster| roster.voters.version);
        if kept == facts || version(&kept) > version(&facts) {
            return Ok(());
        }
        let text = serde_json::to_vec_pretty(&Saved { cluster: self.cluster_id.clone(), facts })?;
        let write = || {
            fs::create_dir_all(&self.data_dir)?;
            let mut draft = tempfile::NamedTempFile::new_in(&self.data_dir)?;
            draft.write_all(&text).and_then(|()| draft.as_file().sync_all())?;
            draft.persist(&path)?;
            File::open(&self.data_dir)?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", path.display()))
    }
}
