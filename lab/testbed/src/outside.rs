//! Faults on other machines, which the lab neither causes nor sees. It is told of them by a file,
//! or else infers one from each takeover.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, bail};
use serde::Deserialize;

use crate::view::View;
use crate::{Action, Fault, Host, MemberId, Struck, Target};

/// `[[faults]]` as in a workload, except that `at_s` is Unix time and each target names its host.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultLog {
    #[serde(default)]
    faults: Vec<Fault>,
}

pub(crate) struct Outside {
    log: Option<PathBuf>,
    load_start: Option<Instant>,
    /// The start of the load in Unix time.
    load_start_s: f64,
    faults: Vec<Struck>,
    /// The entries of the file that `faults` has.
    told: Vec<Fault>,
    /// Why the file could not be read, the last time.
    pub(crate) problem: Option<String>,
}

impl Outside {
    pub(crate) fn new(log: Option<PathBuf>) -> Result<Self> {
        log.as_deref().map(read).transpose()?;
        let (faults, told) = Default::default();
        Ok(Self { log, load_start: None, load_start_s: 0.0, faults, told, problem: None })
    }

    pub(crate) fn begin_load(&mut self, start: Instant) {
        let (now, unix_s) =
            (Instant::now(), UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64());
        self.load_start = Some(start);
        self.load_start_s = unix_s + (start - now).as_secs_f64() - (now - start).as_secs_f64();
    }

    /// The faults since the load began. Later calls only add to the list.
    pub(crate) fn faults(&mut self, view: &View) -> Vec<Struck> {
        match (self.load_start, self.log.as_deref().map(read)) {
            (None, _) => {}
            (Some(start), None) => self.infer(start, view),
            (Some(_), Some(Err(error))) => self.problem = Some(format!("{error:#}")),
            (Some(start), Some(Ok(entries))) => {
                self.problem = None;
                entries.into_iter().for_each(|(fault, host)| self.take(fault, host, start, view));
            }
        }
        self.faults.clone()
    }

    fn take(&mut self, fault: Fault, host: MemberId, load_start: Instant, view: &View) {
        let Ok(since_start) = Duration::try_from_secs_f64(fault.at_s - self.load_start_s) else {
            return;
        };
        let at = load_start + since_start;
        if at > Instant::now() || self.told.contains(&fault) {
            return;
        }
        self.told.push(fault);
        let holder = view.timeline().epochs.iter().rfind(|seen| seen.committed_by <= at).copied();
        let active = holder.map(|holder| holder.host).or(Host::of(host)).unwrap_or(Host::ALL[0]);
        let ended = at + Duration::from_secs_f64(fault.for_s.unwrap_or(0.0));
        let fault = Fault { at_s: since_start.as_secs_f64(), ..fault };
        let struck = Struck::new(self.faults.len(), fault, vec![host], active);
        self.faults.push(Struck { at, ended: Some(ended), ..struck });
    }

    /// An inferred fault starts when the old holder last renewed its lease or last reached a
    /// peer, whichever is earlier. The true fault came later, so no outage is understated, and the
    /// old holder cannot have settled a payment offered since.
    fn infer(&mut self, load_start: Instant, view: &View) {
        let epochs = view.timeline().epochs.clone();
        let takeovers = epochs.array_windows().enumerate();
        let takeovers = takeovers.filter(|(_, [_, new])| new.committed_by > load_start);
        for (index, [old, new]) in takeovers.skip(self.faults.len()) {
            let (renewed, cause) = view.timeline().end_of(index);
            let heard = view.last_heard(old.host).filter(|&heard| heard > old.committed_after);
            let at = heard.map_or(renewed, |heard| heard.min(renewed)).max(load_start);
            let (target, action) = match cause {
                // A lease that ran out may have left the holder's connections silent.
                None => (Target::ActiveHost, Action::PowerLoss),
                Some(picket_log::Cause::Crash) => (Target::Active, Action::Kill),
                Some(_) => (Target::Active, Action::Handover),
            };
            let at_s = (at - load_start).as_secs_f64();
            let fault = Fault { at_s, for_s: None, ..Fault::new(target, action, 0.0) };
            let note = format!("inferred from the takeover by {}", new.host);
            self.faults.push(Struck {
                at,
                ended: Some(new.committed_by),
                notes: vec![note],
                ..Struck::new(self.faults.len(), fault, vec![old.host.into()], old.host)
            });
        }
    }

    pub(crate) fn is_told(&self) -> bool {
        self.log.is_some()
    }
}

fn read(path: &Path) -> Result<Vec<(Fault, MemberId)>> {
    let with_host = |fault: Fault| match fault.target.machine() {
        _ if fault.repeat.is_some() => bail!("each strike needs an entry of its own, not `repeat`"),
        Some(host) => Ok((fault, host)),
        _ => bail!("a target must be {{ host = N }}, {{ instance = N }} or {{ member = N }}"),
    };
    let parse = || {
        let log: FaultLog = toml::from_str(&fs::read_to_string(path)?)?;
        log.faults.into_iter().map(with_host).collect::<Result<_>>()
    };
    parse().with_context(|| format!("cannot read the faults in {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fault_log_must_name_each_targets_host() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let read_with = |target: &str| {
            let entry =
                format!("[[faults]]\nat_s = 1798000000.25\naction = 'kill'\ntarget = {target}");
            fs::write(&file, entry).unwrap();
            read(file.path()).map(|faults| faults[0].1).map_err(|error| format!("{error:#}"))
        };
        assert_eq!(read_with("{ member = 2 }"), Ok(Host::ALL[1].into()));
        assert!(read_with("'active'").unwrap_err().contains("{ host = N }"));
        assert!(read_with("{ instance = 4 }").unwrap_err().contains("1, 2 or 3"));
        assert!(read_with("{ host = 6 }").unwrap_err().contains("1 to 5"));
    }
}
