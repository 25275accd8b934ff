//! The files of the segments. The disk may be full, fail or hang, and no reader is held up by that.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::segment::Segment;

/// After this long a reader turns to the other hosts.
const READ_WITHIN: Duration = Duration::from_secs(2);
const WRITE_WITHIN: Duration = Duration::from_secs(10);

pub(crate) struct Disk {
    pub(crate) folder: PathBuf,
    reads: Arc<Pending>,
    writes: Pending,
}

/// When each operation that is under way began.
#[derive(Default)]
struct Pending(Mutex<Vec<Instant>>);

impl Pending {
    fn during<T>(&self, operation: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.0.lock().push(began);
        let outcome = operation();
        let mut all = self.0.lock();
        let place = all.iter().position(|other| *other == began).expect("it was pushed");
        all.swap_remove(place);
        outcome
    }

    fn has_waited(&self, limit: Duration) -> bool {
        self.0.lock().iter().any(|began| began.elapsed() >= limit)
    }
}

impl Disk {
    pub(crate) fn new(folder: PathBuf) -> Self {
        Self { folder, reads: Arc::default(), writes: Pending::default() }
    }

    /// Reads on a thread of its own, which a hung disk may keep. No more are started meanwhile.
    pub(crate) fn read(&self, number: u64) -> io::Result<Vec<u8>> {
        let hung = || io::Error::new(ErrorKind::TimedOut, "the disk does not answer");
        if self.reads.has_waited(READ_WITHIN) {
            return Err(hung());
        }
        let (reads, path, (sender, answer)) =
            (self.reads.clone(), self.path(number), mpsc::channel());
        thread::Builder::new().spawn(move || sender.send(reads.during(|| fs::read(path))))?;
        answer.recv_timeout(READ_WITHIN).map_err(|_| hung())?
    }

    pub(crate) fn has(&self, number: u64, bytes: usize) -> bool {
        let metadata = self.writes.during(|| fs::metadata(self.path(number)));
        metadata.is_ok_and(|file| file.len() == bytes as u64)
    }

    /// A failed sync is reported only once, and its pages stay readable. So the file gets its name
    /// only after its sync, and the next try begins with a new one.
    pub(crate) fn write(&self, segment: &Segment) -> io::Result<()> {
        self.writes.during(|| {
            fs::create_dir_all(&self.folder)?;
            let mut draft = tempfile::NamedTempFile::new_in(&self.folder)?;
            draft.write_all(segment.bytes())?;
            draft.as_file().sync_all()?;
            draft.persist(self.path(segment.tip().number))?;
            self.folder.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())
        })
    }

    pub(crate) fn is_hung(&self) -> bool {
        self.writes.has_waited(WRITE_WITHIN) || self.reads.has_waited(WRITE_WITHIN)
    }

    fn path(&self, number: u64) -> PathBuf {
        self.folder.join(format!("{number:010}.segment"))
    }
}
