//! Keeps every segment on this host's disk, and says how far that has got. No query waits for it.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::archive::{Archive, Error, Found, Wait};
use crate::holding::Holding;
use crate::segment::{self, Segment, Tip};
use crate::state::History;
use crate::summary::Summary;

/// What this process has found out about its disk.
#[derive(Default)]
pub(crate) struct Kept {
    /// The hash and the size of each segment that it has written or checked, by number.
    sound: BTreeMap<u64, ([u8; 32], usize)>,
    /// Those of the log's segments that it has written and synced itself.
    written: Vec<Tip>,
    held: Tip,
    lost: Vec<u64>,
    written_off: Vec<u64>,
    saving_fault: Option<String>,
    mending_fault: Option<String>,
}

impl Archive {
    /// The segment up to which this disk durably holds all those that the log carries.
    pub fn held(&self) -> Tip {
        self.kept.lock().held
    }

    /// How much of `history` this disk holds. It waits for no disk.
    pub fn holding(&self, history: &History) -> Holding {
        let (kept, runs) = (self.kept.lock(), self.shelf().stock_of(history));
        let unfolded = history.folded() + 1..history.saved_segments() + 1;
        let segments = unfolded.end - unfolded.start;
        let sound = kept.sound.range(unfolded.clone()).count() as u64;
        let [lost, written_off] = [&kept.lost, &kept.written_off]
            .map(|numbers| numbers.iter().filter(|it| unfolded.contains(it)).count() as u64);
        let hung = self.disk.is_hung().then(|| {
            format!("the disk under {} hangs, so it keeps no history", self.disk.folder.display())
        });
        let fault = hung.or(kept.saving_fault.clone()).or(kept.mending_fault.clone());
        Holding {
            segments,
            missing: segments.saturating_sub(sound + lost + written_off),
            lost,
            fault: fault.or(runs.fault.clone()),
            folded: history.folded(),
            unconverted: if history.is_fold_due() { history.unconverted_segments() } else { 0 },
            fold_fault: None,
            runs,
        }
    }

    /// Writes the segments that the log carries. A file that an earlier process left proves nothing,
    /// because its sync may have failed.
    pub fn save(&self, history: &History) -> Result<(), Error> {
        let earlier = std::mem::take(&mut self.kept.lock().written);
        let (mut written, mut outcome) = (Vec::new(), Ok(()));
        for segment in &history.unsaved {
            let tip = segment.tip();
            if !(earlier.contains(&tip) && self.disk.has(tip.number, segment.bytes().len())) {
                self.kept.lock().held = written.last().copied().unwrap_or_default();
                outcome = self.write(segment);
                if outcome.is_err() {
                    break;
                }
            }
            written.push(tip);
        }
        if written != earlier {
            // The next check tries again, and reports a failure.
            _ = self.disk.record_hashes(&written);
        }
        let mut kept = self.kept.lock();
        (kept.held, kept.written) = (written.last().copied().unwrap_or_default(), written);
        kept.saving_fault = outcome.as_ref().err().map(Error::to_string);
        outcome
    }

    /// Checks the segments that the log no longer carries, and fetches those that this disk lacks.
    /// Of one that it has checked before, it looks only at the file's size.
    pub fn mend(&self, history: &History) -> Result<(), Error> {
        self.check(history, false)
    }

    /// The same, but it reads every segment again.
    pub fn scrub(&self, history: &History) -> Result<(), Error> {
        self.check(history, true)
    }

    /// Whether the last check took that segment for lost.
    fn is_lost(&self, number: u64) -> bool {
        self.kept.lock().lost.contains(&number)
    }

    /// Whether that segment's file is still there, and was sound whenever it was read.
    pub(crate) fn seems_sound(&self, summary: &Summary) -> bool {
        self.was_sound(summary) && self.disk.has(summary.tip.number, summary.bytes)
    }

    fn was_sound(&self, Summary { tip, bytes, .. }: &Summary) -> bool {
        self.kept.lock().sound.get(&tip.number) == Some(&(tip.hash, *bytes))
    }

    /// The file of segment `number` as it is, for another host to verify.
    pub fn file(&self, number: u64) -> io::Result<Vec<u8>> {
        let sound = self.kept.lock().sound.get(&number).copied();
        let file = self.disk.read(number);
        let is_same = |bytes: &Vec<u8>| sound.is_none_or(|(hash, _)| segment::hash(bytes) == hash);
        if !file.as_ref().is_ok_and(is_same) {
            self.suspect(number, file.as_ref().err());
        }
        file
    }

    /// A reader got no good file, so the next check reads it again, whatever its size. That check
    /// finds a missing file or a hung disk by itself.
    pub(crate) fn suspect(&self, number: u64, error: Option<&io::Error>) {
        if !error.is_some_and(|it| matches!(it.kind(), ErrorKind::NotFound | ErrorKind::TimedOut)) {
            self.kept.lock().sound.remove(&number);
        }
    }

    fn check(&self, history: &History, reads_all: bool) -> Result<(), Error> {
        let (mut lost, mut outcome, mut fault) = (Vec::new(), Ok(()), None);
        let (mut written_off, mut vouched, mut has_seen_all) = (Vec::new(), Vec::new(), true);
        for (number, step) in self.steps(history, Wait::Patiently) {
            let Some(step) = step else {
                written_off.push(number);
                continue;
            };
            vouched.extend(step.iter().filter(|_| lost.is_empty()).map(|(summary, _)| summary.tip));
            let checked = step.and_then(|step| self.check_one(history, step, reads_all));
            let Err(error) = checked else { continue };
            if matches!(error, Error::Disk { .. } | Error::Unreadable { .. }) {
                fault = Some(error.to_string());
                // The file that is still there may be another history's, which its recorded hash shows.
                vouched.retain(|tip| tip.number != number);
            }
            // A segment stays lost until a good copy has been seen.
            let is_lost = match error {
                Error::Lost(_) => true,
                Error::Unavailable(_) | Error::Unreadable { .. } => self.is_lost(number),
                Error::Disk { .. }
                | Error::Disputed(_)
                | Error::OutcomeWrittenOff
                | Error::Gap(_)
                | Error::PaidWrittenOff
                | Error::Archived(_)
                | Error::Abandoned => false,
            };
            if !is_lost {
                (outcome, has_seen_all) = (Err(error), false);
                break;
            }
            lost.push(number);
            outcome = outcome.and(Err(error));
        }
        let recorded = self.disk.record_hashes(&vouched).map_err(|source| self.failed(source));
        let mut kept = self.kept.lock();
        lost.iter().chain(&written_off).for_each(|number| _ = kept.sound.remove(number));
        if !has_seen_all {
            let earlier = kept.lost.iter().filter(|it| !kept.sound.contains_key(it));
            let earlier = earlier.filter(|it| !lost.contains(it) && !written_off.contains(it));
            lost.extend(Vec::from_iter(earlier.copied()));
        }
        (kept.lost, kept.written_off, kept.mending_fault) = (lost, written_off, fault);
        kept.sound = kept.sound.split_off(&(history.folded() + 1));
        outcome.and(recorded)
    }

    fn check_one(
        &self,
        history: &History,
        (summary, found): (Arc<Summary>, Option<Found>),
        reads_all: bool,
    ) -> Result<(), Error> {
        let Tip { number, hash } = summary.tip;
        if number > history.saved_segments() || !reads_all && self.seems_sound(&summary) {
            return Ok(());
        }
        if self.was_sound(&summary) && !self.disk.has(number, summary.bytes) {
            self.forget_all_that_are_gone();
        }
        let find = || self.find(number, Some(summary.tip), history, Wait::Patiently);
        let found = found.map_or_else(find, Ok);
        if found.as_ref().is_ok_and(|found| found.is_on_disk) {
            self.kept.lock().sound.insert(number, (hash, summary.bytes));
            return Ok(());
        }
        self.kept.lock().sound.remove(&number);
        let (segment, began) = (found?.segment, Instant::now());
        tracing::warn!(segment = number, "history segment missing or damaged; fetching");
        self.write(&segment)?;
        sleep(rest_after(began.elapsed()));
        Ok(())
    }

    /// One file seldom goes alone, and none may count as held while the others are being fetched.
    fn forget_all_that_are_gone(&self) {
        let sound = self.kept.lock().sound.clone();
        for (number, (_, bytes)) in sound {
            if !self.disk.has(number, bytes) {
                self.kept.lock().sound.remove(&number);
            }
        }
    }

    pub(crate) fn failed(&self, source: io::Error) -> Error {
        Error::Disk { path: self.disk.folder.clone(), source }
    }

    fn write(&self, segment: &Segment) -> Result<(), Error> {
        self.disk.write(segment).map_err(|source| self.failed(source))?;
        self.kept
            .lock()
            .sound
            .insert(segment.tip().number, (segment.tip().hash, segment.bytes().len()));
        Ok(())
    }
}

/// A copy of the whole history must leave a slow disk to the store's commits. A write has three syncs.
fn rest_after(write: Duration) -> Duration {
    match write < Duration::from_millis(60) {
        true => Duration::ZERO,
        false => (6 * write).min(Duration::from_secs(2)),
    }
}
