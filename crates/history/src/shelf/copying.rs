//! Copies whole files from all the machines that have them, at once.
//!
//! A file arrives in `parts`, unverified. A copy that was cut off goes on at that file's end, and
//! whatever it lacks before that is mended as damage is.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use super::mending::is_loss;
use super::window::Window;
use super::{SYNC_EVERY_BYTES, Shelf};
use crate::run::{Cause, Run};
use crate::{Error, Source};

const PARTS: &str = "parts";
pub(super) const PIECE_BYTES: u64 = 64 << 10;
/// After this long with no answer, the pieces that are due are asked of whoever has room.
const ASK_OTHERS_AFTER: Duration = Duration::from_millis(250);

struct Answer {
    source: usize,
    root: [u8; 32],
    offset: u64,
    took: Duration,
    bytes: io::Result<Vec<u8>>,
}

/// The other machines, for some files in a row. A silent one keeps its window full, and is asked no more.
pub(super) struct Download {
    sources: Vec<(Box<dyn Source>, Window)>,
    answers: (Sender<Answer>, Receiver<Answer>),
}

impl Download {
    pub(super) fn new(sources: Vec<Box<dyn Source>>) -> Self {
        let sources = sources.into_iter().map(|source| (source, Window::new())).collect();
        Self { sources, answers: mpsc::channel() }
    }

    /// Gives `take` each piece of the file from `start` on, once, with its offset.
    fn fetch(
        &mut self,
        run: &Run,
        start: u64,
        mut take: impl FnMut(u64, &[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (name, root) = (run.file_name(), run.root.hash);
        let end_of = |offset| run.bytes().min(offset + PIECE_BYTES);
        let mut lacking = BTreeSet::from_iter((start..run.bytes()).step_by(PIECE_BYTES as usize));
        let mut unasked = lacking.clone();
        let (mut usable, mut cause) = (BTreeSet::from_iter(0..self.sources.len()), Cause::Lost);
        while !lacking.is_empty() {
            if usable.is_empty() {
                return Err(run.gap(cause));
            }
            for &source in &usable {
                let (machine, window) = &mut self.sources[source];
                while window.has_room()
                    && let Some(offset) = unasked.pop_first()
                {
                    let (answers, asked) = (self.answers.0.clone(), Instant::now());
                    let reply = move |bytes| {
                        _ = answers.send(Answer {
                            source,
                            root,
                            offset,
                            took: asked.elapsed(),
                            bytes,
                        });
                    };
                    window.asked();
                    machine.ask(&name, offset..end_of(offset), Box::new(reply));
                }
            }
            let Ok(answer) = self.answers.1.recv_timeout(ASK_OTHERS_AFTER) else {
                unasked.clone_from(&lacking);
                continue;
            };
            let Answer { source, offset, took, bytes, .. } = answer;
            let is_whole = bytes.as_ref().is_ok_and(|it| it.len() as u64 == PIECE_BYTES);
            self.sources[source].1.answered(is_whole.then_some(took));
            match bytes {
                _ if answer.root != root => {}
                Ok(bytes) if offset + bytes.len() as u64 == end_of(offset) => {
                    unasked.remove(&offset);
                    if lacking.remove(&offset) {
                        take(offset, &bytes)?;
                    }
                }
                short => {
                    if short.is_err_and(|why| why.kind() != ErrorKind::NotFound) {
                        cause = Cause::Unavailable;
                    }
                    usable.remove(&source);
                    unasked.extend(lacking.get(&offset));
                }
            }
        }
        Ok(())
    }
}

impl Shelf {
    fn parts(&self) -> PathBuf {
        self.disk.folder.join(PARTS)
    }

    /// Fetches the rest of a run's part, if `has_room` for that many bytes.
    pub(super) fn fetch_part(
        &self,
        download: &mut Download,
        run: &Run,
        has_room: &dyn Fn(u64) -> bool,
    ) -> Result<File, Error> {
        let (file, start) = self.writing(|| {
            fs::create_dir_all(self.parts())?;
            let mut options = File::options();
            options.read(true).write(true).create(true).mode(0o600);
            let file = options.open(self.parts().join(run.file_name()))?;
            let start = file.metadata()?.len().min(run.bytes());
            file.set_len(start)?;
            let is_roomy = has_room(run.bytes() - start);
            is_roomy.then_some((file, start)).ok_or(ErrorKind::StorageFull.into())
        })?;
        let (sync, syncs) = mpsc::sync_channel(0);
        let keep_synced = || {
            syncs.into_iter().try_for_each(|()| {
                let began = Instant::now();
                // The store's member gets a fifth of a disk that is the limit.
                self.writing(|| file.sync_data()).map(|()| sleep(began.elapsed() / 4))
            })
        };
        scope(|threads| {
            let (syncing, mut unsynced_bytes) = (threads.spawn(keep_synced), 0);
            let fetched = download.fetch(run, start, |offset, bytes| {
                self.writing(|| file.write_all_at(bytes, offset))?;
                self.findings.lock().copied(bytes.len() as u64);
                unsynced_bytes += bytes.len() as u64;
                if unsynced_bytes >= SYNC_EVERY_BYTES {
                    unsynced_bytes = 0;
                    sync.send(()).map_err(|ended| self.failed(io::Error::other(ended)))?;
                }
                Ok(())
            });
            drop(sync);
            syncing.join().expect("syncing does not panic").and(fetched)
        })?;
        Ok(file)
    }

    /// Verifies a whole part, and names it if it has every block that any machine has.
    pub(super) fn finish_part(&self, file: &File, run: &Run) -> Result<(), Error> {
        let outcome = self.mend(file, run, |_| {});
        if outcome.as_ref().err().is_none_or(is_loss) {
            self.writing(|| file.sync_all())?;
            self.writing(|| self.put_in_place(&self.parts().join(run.file_name()), run))?;
        }
        outcome
    }

    /// Deletes each part but those of `runs`.
    pub(super) fn retain_parts(&self, runs: &[&Run]) {
        self.disk.writing(|| {
            for part in fs::read_dir(self.parts()).into_iter().flatten().flatten() {
                if !runs.iter().any(|run| part.file_name() == *run.file_name()) {
                    _ = fs::remove_file(part.path());
                }
            }
        });
    }
}
