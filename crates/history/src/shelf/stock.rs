//! Keeps every run on this host's disk, and says how far that has got. No query waits for it.

use std::collections::{HashMap, HashSet};
use std::io::ErrorKind;
use std::sync::mpsc;
use std::thread::scope;
use std::time::{Duration, Instant};

use itertools::Itertools;

use super::Shelf;
use super::copying::Download;
use super::mending::is_loss;
use crate::manifest::{Folded, Standing};
use crate::run::{Run, TableId};
use crate::{Archive, Error, FOLD_SEGMENTS, History};

/// After this long no further file is begun, so that the next turn goes by a newer manifest.
const TURN: Duration = Duration::from_secs(20);

/// How much of the runs a host holds. A file of the right name and size counts until a read fails.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Stock {
    /// The size of them all.
    pub bytes: u64,
    /// The files that this host has yet to copy or to mend.
    pub missing: u64,
    /// What is left of those.
    pub missing_bytes: u64,
    /// How long that will take, at the pace so far.
    pub time_left: Option<Duration>,
    /// The files with a block of which every machine has said that it has no good copy.
    pub lost: u64,
    /// Why its disk takes no more.
    pub fault: Option<String>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    Suspect,
    /// It stays so until a good copy has been seen.
    Lost,
}

/// What this process has found out about its files.
#[derive(Default)]
pub(super) struct Findings {
    /// By root.
    flaws: HashMap<[u8; 32], Flaw>,
    /// What other hosts keep for penalties alone.
    unlisted: Vec<Run>,
    /// Since when each run has been seen as archived, by root.
    archived: HashMap<[u8; 32], Instant>,
    /// The roots of the runs that are written off or unlisted, and of which no machine has any more.
    given_up: HashSet<[u8; 32]>,
    stock: Stock,
    /// `stock` speaks for the runs of the segments up to this one.
    counted: u64,
    /// When the copy that is under way began, and its bytes so far.
    progress: Option<(Instant, u64)>,
}

impl Findings {
    pub(super) fn suspect(&mut self, run: &Run) {
        self.flaws.entry(run.root.hash).or_insert(Flaw::Suspect);
    }

    /// Takes in how a check or a copy of a whole file has ended.
    pub(super) fn note(&mut self, run: &Run, error: Option<&Error>) {
        match error {
            None => _ = self.flaws.remove(&run.root.hash),
            Some(error) if is_loss(error) => _ = self.flaws.insert(run.root.hash, Flaw::Lost),
            Some(_) => self.suspect(run),
        }
    }

    /// This host has made `run` itself. A manifest is the last file of its step.
    pub(super) fn made(&mut self, run: &Run) {
        self.note(run, None);
        if run.label.table == TableId::Manifest && run.label.last == self.counted + FOLD_SEGMENTS {
            self.counted = run.label.last;
        }
    }

    pub(super) fn copied(&mut self, bytes: u64) {
        let (began, so_far) = self.progress.get_or_insert((Instant::now(), 0));
        *so_far += bytes;
        self.stock.missing_bytes = self.stock.missing_bytes.saturating_sub(bytes);
        let ratio = self.stock.missing_bytes as f64 / *so_far as f64;
        self.stock.time_left = Some(began.elapsed().mul_f64(ratio));
    }
}

impl Archive {
    /// One [turn](Shelf::restock) at the runs of `history` that this disk lacks. False if there are none.
    pub fn copy_runs(
        &self,
        history: &History,
        has_room: &dyn Fn(u64) -> bool,
    ) -> Result<bool, Error> {
        let (shelf, folded) = (self.shelf(), self.folded(history));
        let runs = match &folded {
            Ok(folded) => {
                Vec::from_iter(folded.runs().cloned().chain(shelf.remains_to_copy(folded)).unique())
            }
            Err(_) => Vec::from_iter(history.manifest().cloned()),
        };
        if let (Err(error), Some(manifest)) = (&folded, history.manifest()) {
            shelf.findings.lock().note(manifest, Some(error));
        }
        let lacking = shelf.take_stock(&runs);
        // Without the manifest it cannot tell what it lacks, and the others may have all of that.
        shelf.findings.lock().counted = folded.map_or(0, |it| it.last_segment());
        Ok(!lacking.is_empty() && shelf.restock(&lacking, has_room).map(|()| true)?)
    }
}

impl Shelf {
    /// The runs that are written off or unlisted, and that this disk lacks. Most of their blocks may be sound.
    fn remains_to_copy(&self, folded: &Folded) -> impl Iterator<Item = Run> {
        let unlisted = self.findings.lock().unlisted.clone();
        let parts = folded.all_parts().iter().filter(|part| part.standing == Standing::WrittenOff);
        parts.map(|part| part.run.clone()).chain(unlisted).filter(|run| {
            if self.flaw(run) == Some(Flaw::Lost) {
                self.findings.lock().given_up.insert(run.root.hash);
            }
            let is_given_up = self.findings.lock().given_up.contains(&run.root.hash);
            run.rows > 0 && !is_given_up && !self.holds(run)
        })
    }

    /// Has these copied too, though the log's manifest does not list them.
    pub(crate) fn want_unlisted(&self, runs: Vec<Run>) {
        self.findings.lock().unlisted = runs;
    }

    /// Takes all the runs that are archived, and gives each with how long this process has known that.
    pub(crate) fn time_as_archived<'a>(
        &self,
        runs: impl Iterator<Item = &'a Run>,
    ) -> Vec<(&'a Run, Duration)> {
        let known = &mut self.findings.lock().archived;
        let earlier = std::mem::take(known);
        let timed = |run: &'a Run| {
            let since = earlier.get(&run.root.hash).copied().unwrap_or_else(Instant::now);
            known.insert(run.root.hash, since);
            (run, since.elapsed())
        };
        runs.map(timed).collect()
    }

    /// As [`stock`](Self::stock), where a manifest that has not been counted yet is missing.
    pub(crate) fn stock_of(&self, history: &History) -> Stock {
        let Findings { stock, counted, .. } = &*self.findings.lock();
        Stock { missing: stock.missing.max((*counted < history.folded()).into()), ..stock.clone() }
    }

    /// As of the last count, less what was copied since. It waits for no disk.
    pub fn stock(&self) -> Stock {
        self.findings.lock().stock.clone()
    }

    /// The roots of the runs in which this host has met damage that is not mended.
    pub fn flawed(&self) -> Vec<[u8; 32]> {
        self.findings.lock().flaws.keys().copied().collect()
    }

    pub(super) fn is_flawed(&self, run: &Run) -> bool {
        self.flaw(run).is_some()
    }

    fn unreadable(&self, run: &Run) -> Option<Error> {
        let why = self.read(&run.file_name(), 0..1).err()?;
        (why.kind() != ErrorKind::NotFound).then(|| self.failed(why))
    }

    fn flaw(&self, run: &Run) -> Option<Flaw> {
        self.findings.lock().flaws.get(&run.root.hash).copied()
    }

    /// Counts what this disk has of `runs`, and returns the others. Those that are lost come last.
    pub fn take_stock<'a>(&self, runs: &'a [Run]) -> Vec<&'a Run> {
        let lacking = runs.iter().filter(|run| self.flaw(run).is_some() || !self.holds(run));
        let (lost, missing): (Vec<_>, Vec<_>) =
            lacking.partition(|run| self.flaw(run) == Some(Flaw::Lost));
        let roots = HashSet::<_>::from_iter(runs.iter().map(|run| run.root.hash));
        let mut findings = self.findings.lock();
        findings.flaws.retain(|root, _| roots.contains(root));
        if missing.is_empty() {
            (findings.progress, findings.stock) = Default::default();
        }
        let stock = &mut findings.stock;
        stock.bytes = runs.iter().map(Run::bytes).sum();
        stock.missing_bytes = missing.iter().copied().map(Run::bytes).sum();
        (stock.missing, stock.lost) = (missing.len() as u64, lost.len() as u64);
        [missing, lost].concat()
    }

    /// Copies or mends `lacking`, in their order, for a few seconds or to the end of a file. It begins
    /// one only if `has_room` for its bytes. One that cannot be had holds up no other, and its error is
    /// returned only if none could.
    pub fn restock(&self, lacking: &[&Run], has_room: &dyn Fn(u64) -> bool) -> Result<(), Error> {
        self.retain_parts(lacking);
        let mut outcomes = Vec::new();
        scope(|threads| {
            let (fetched, parts) = mpsc::sync_channel(1);
            let finish = |(run, part)| (run, self.finish_part(&part, run));
            let finishing = threads.spawn(move || Vec::from_iter(parts.into_iter().map(finish)));
            let (mut download, began) = (Download::new(self.others.sources()), Instant::now());
            let mut has_fetched = false;
            for &run in lacking {
                match self.holds(run).then(|| self.scrub(run, |_| {})) {
                    own @ (None | Some(Err(Error::Disk { .. }))) => {
                        match self.fetch_part(&mut download, run, has_room) {
                            Ok(part) => has_fetched = fetched.send((run, part)).is_ok(),
                            // A file that cannot be opened may be the last copy, and sound.
                            Err(error) => outcomes.push((
                                run,
                                own.or_else(|| self.unreadable(run).map(Err))
                                    .filter(|_| is_loss(&error))
                                    .unwrap_or(Err(error)),
                            )),
                        }
                    }
                    Some(outcome) => outcomes.push((run, outcome)),
                }
                if has_fetched && began.elapsed() >= TURN {
                    break;
                }
            }
            drop(fetched);
            outcomes.extend(finishing.join().expect("finishing does not panic"));
        });

        let mut errors = outcomes.iter().filter_map(|(_, outcome)| outcome.as_ref().err());
        let fault = errors.find(|it| matches!(it, Error::Disk { .. })).map(Error::to_string);
        if fault.is_some() {
            // A failed sync is reported only once, and its pages stay readable.
            self.retain_parts(&[]);
        }
        let mut findings = self.findings.lock();
        findings.stock.fault = fault;
        outcomes.iter().for_each(|(run, outcome)| findings.note(run, outcome.as_ref().err()));
        let outcome = outcomes.into_iter().map(|(_, outcome)| outcome).rev().reduce(Result::or);
        outcome.unwrap_or(Ok(())).inspect_err(|_| {
            (findings.progress, findings.stock.time_left) = (None, None);
        })
    }
}
