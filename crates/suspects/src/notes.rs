//! A host's file of recent crashes: a line for each, with its Unix time and its suspect.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::{Duration, Instant, SystemTime};

use crate::Suspect;

/// The rest after a second crash. Each further one doubles it.
const FIRST_REST: Duration = Duration::from_mins(1);
const FORGOTTEN_AFTER: Duration = Duration::from_hours(24);

static NOTES: OnceLock<Notes> = OnceLock::new();

/// What the crashes of earlier processes mean for this one.
pub struct Notes {
    path: PathBuf,
    read_at: Instant,
    /// How long after that each suspect is set aside.
    rests: BTreeMap<String, Duration>,
}

impl Notes {
    /// Has this process go by the file at `path`, and add to it. What cannot be read counts as no crash.
    pub fn adopt(path: PathBuf) {
        NOTES.get_or_init(|| Notes::read(path, unix_time()));
    }

    fn read(path: PathBuf, now: Duration) -> Notes {
        let bytes = fs::read(&path).unwrap_or_default();
        let mut ages = BTreeMap::<String, Vec<Duration>>::new();
        for line in String::from_utf8_lossy(&bytes).lines() {
            if let Some((unix_s, name)) = line.split_once(' ')
                && let Ok(at) = unix_s.parse().map(Duration::from_secs)
                && now.abs_diff(at) < FORGOTTEN_AFTER
            {
                ages.entry(name.into()).or_default().push(now.saturating_sub(at));
            }
        }
        if ages.is_empty() && !bytes.is_empty() {
            fs::remove_file(&path).ok();
        }
        let rest = |(name, ages): (String, Vec<Duration>)| {
            let factor = 2u32.saturating_pow(ages.len().checked_sub(2)? as u32);
            let whole = (FIRST_REST * factor).min(Suspect::longest_rest(&name));
            Some((name, whole.checked_sub(*ages.last()?)?))
        };
        Notes { path, read_at: Instant::now(), rests: ages.into_iter().filter_map(rest).collect() }
    }

    /// It is not synced: the process must end at once, and the kernel outlives it.
    fn add(&self, suspect: &Suspect, now: Duration) {
        // A line that was cut short must not spoil this one.
        let line = format!("\n{} {suspect}", now.as_secs());
        let file = File::options().create(true).append(true).open(&self.path);
        file.and_then(|mut file| file.write_all(line.as_bytes())).ok();
    }
}

fn unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// Who is set aside, and for how much longer.
fn resting() -> impl Iterator<Item = (&'static String, Duration)> {
    NOTES.get().into_iter().flat_map(|Notes { rests, read_at, .. }| {
        rests.iter().filter_map(|(name, rest)| Some((name, rest.checked_sub(read_at.elapsed())?)))
    })
}

/// Notes that this process is about to end over an input of `suspect`'s.
pub fn note_crash(suspect: &Suspect) {
    NOTES.get().inspect(|notes| notes.add(suspect, unix_time()));
}

/// Whether the node does without `suspect` for now. Within a process, that can only end.
pub fn is_set_aside(suspect: &Suspect) -> bool {
    resting().any(|(name, _)| *name == suspect.to_string())
}

/// A line for the operator about each suspect that is set aside.
pub fn alerts() -> impl Iterator<Item = String> {
    resting().map(|(name, left)| {
        format!(
            "{name} is set aside for {} min, since it has crashed this host more than once; see \
             \"Repeated crashes\" in the runbooks",
            left.as_secs() / 60 + 1
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The minutes for which `suspect` is still set aside at minute `now`, after crashes at these.
    fn rest(suspect: Suspect, crashes: &[u64], now: u64) -> u64 {
        let file = tempfile::NamedTempFile::new().unwrap();
        let notes = Notes::read(file.path().into(), Duration::ZERO);
        fs::write(&file, b"\xff damaged\n99999999999999999999999 x\n6 the clo").unwrap();
        notes.add(&Suspect::Peer([2; 33]), Duration::from_mins(now));
        crashes.iter().for_each(|at| notes.add(&suspect, Duration::from_mins(*at)));
        let mut rests = Notes::read(file.path().into(), Duration::from_mins(now)).rests;
        let rest = rests.remove(&suspect.to_string()).unwrap_or_default();
        assert!(rests.is_empty(), "{rests:?}");
        rest.as_secs() / 60
    }

    #[test]
    fn the_rest_begins_at_the_second_crash_and_doubles_up_to_a_bound() {
        let after = |crashes| rest(Suspect::Close(7), &vec![5; crashes], 5);
        assert_eq!([1, 2, 3, 4, 6, 7, 99].map(after), [0, 1, 2, 4, 16, 16, 16]);
        assert_eq!(rest(Suspect::Strangers, &[5; 99], 5), 256);
    }

    #[test]
    fn it_counts_from_the_last_crash_and_old_ones_are_forgotten() {
        assert_eq!(rest(Suspect::Strangers, &[0, 1, 2, 10], 11), 3);
        assert_eq!(rest(Suspect::Strangers, &[0, 1, 2, 10], 15), 0);
        assert_eq!(rest(Suspect::Strangers, &[0, 1, 2, 2_000], 2_000), 0);
    }

    #[test]
    fn a_clock_that_was_put_back_lengthens_no_rest() {
        assert_eq!(rest(Suspect::Strangers, &[900, 900], 5), 1);
    }
}
