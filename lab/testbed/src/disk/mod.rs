//! A host's data directory: a plain folder, or, if a fault needs it, a FUSE layer over one whose
//! syncs can be slow, whose unsynced writes can be lost, and which can go back in time.

mod fuse;
mod medium;
mod past;
mod preimage;
#[cfg(test)]
mod tests;

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use fuser::BackgroundSession;

use self::fuse::Layer;
use self::medium::Medium;
use self::past::Past;
use crate::{Action, Fault, Service};

/// A slow sync occupies a thread, and other requests must not wait behind it.
const THREADS: usize = 8;

pub(crate) struct Disk {
    /// Where the data really is.
    directory: PathBuf,
    layer: Option<(Arc<Medium>, BackgroundSession)>,
}

fn needs_layer(fault: &Fault) -> bool {
    matches!(fault.action, Action::PowerLoss | Action::OldDisk { .. } | Action::SlowDisk { .. })
}

impl Disk {
    /// Makes the data directory `path`, able to suffer `faults`. A `sync_time` replaces the real disk's.
    pub(crate) fn new(path: &Path, faults: &[Fault], sync_time: Option<Duration>) -> Result<Self> {
        fs::create_dir_all(path)?;
        if sync_time.is_none() && !faults.iter().any(needs_layer) {
            return Ok(Self { directory: path.to_owned(), layer: None });
        }
        let directory = path.with_extension("backing");
        fs::create_dir_all(&directory)?;
        let strikes =
            faults.iter().flat_map(|fault| fault.strikes_s().map(|at| (at, fault.action)));
        let ages = strikes.filter_map(|(at_s, action)| match action {
            Action::OldDisk { age_s } => Some([at_s, age_s].map(Duration::from_secs_f64).into()),
            _ => None,
        });
        let medium = Arc::new(Medium::new(Past::new(&directory, ages.collect())?, sync_time));
        let mut config = fuser::Config::default();
        config.n_threads = Some(THREADS);
        let mount = fuser::spawn_mount(Layer::new(&directory, medium.clone())?, path, &config)
            .context("cannot mount the FUSE layer that disk faults and `sync_ms` need; is /dev/fuse usable?")?;
        Ok(Self { directory, layer: Some((medium, mount)) })
    }

    /// Where a path of the data directory really is.
    pub(crate) fn behind(&self, path: &str) -> PathBuf {
        self.directory.join(path)
    }

    fn medium(&self) -> Result<&Medium> {
        let (medium, _) = self.layer.as_ref().context("it was not among the announced faults")?;
        Ok(medium)
    }

    pub(crate) fn can_suffer(&self, fault: &Fault) -> bool {
        self.layer.is_some() || !needs_layer(fault)
    }

    pub(crate) fn begin_load(&self, start: Instant) {
        if let Ok(medium) = self.medium() {
            medium.state.lock().past.begin_load(start);
        }
    }

    pub(crate) fn remember_if_due(&self) -> Result<()> {
        self.medium().map_or(Ok(()), |medium| Ok(medium.state.lock().past.remember_if_due()?))
    }

    /// Makes each of a service's syncs take `delay` longer.
    pub(crate) fn delay_syncs(&self, service: Service, delay: Duration) {
        if let Ok(medium) = self.medium() {
            medium.state.lock().shares[service as usize].sync_delay = delay;
            medium.changed.notify_all();
        }
    }

    /// No sync by the service completes, from now until [`Disk::lose_unsynced`].
    pub(crate) fn cut_power(&self, service: Service) -> Result<()> {
        let medium = self.medium()?;
        medium.state.lock().shares[service as usize].powerless = true;
        medium.changed.notify_all();
        Ok(())
    }

    /// Makes all that a service has written durable, as a shutdown does.
    pub(crate) fn sync_everything(&self, service: Service) {
        if let Ok(medium) = self.medium() {
            let share = &mut medium.state.lock().shares[service as usize];
            share.unsynced.retain(|_, _| share.powerless);
        }
    }

    /// Undoes what a dead service wrote and did not sync. Returns how many bytes that was.
    pub(crate) fn lose_unsynced(&self, service: Service) -> Result<u64> {
        Ok(self.medium()?.lose_unsynced(service)?)
    }

    /// Empties a service's folder, and returns how many entries it had.
    pub(crate) fn wipe(&self, service: Service) -> Result<usize> {
        let _state = self.medium().map(|medium| medium.state.lock());
        empty(&self.directory.join(service.name()))
    }

    /// Returns a service's folder to its state `age` before `fault`, and says when that was.
    pub(crate) fn roll_back(
        &self,
        service: Service,
        fault: Instant,
        age: Duration,
    ) -> Result<Instant> {
        let folder = self.directory.join(service.name());
        let state = self.medium()?.state.lock();
        empty(&folder)?;
        Ok(state.past.restore(&folder, fault, age)?)
    }
}

fn empty(folder: &Path) -> Result<usize> {
    fs::create_dir_all(folder)?;
    let entries = fs::read_dir(folder)?.collect::<Result<Vec<_>, _>>()?;
    for path in entries.iter().map(fs::DirEntry::path) {
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
    }
    Ok(entries.len())
}
