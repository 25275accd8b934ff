//! The files of the segments. The disk may be full, fail or hang, and no reader is held up by that.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tempfile::NamedTempFile;

use crate::hashes;
use crate::segment::{Segment, Tip};
use crate::shelf::file_in;

/// After this long a reader turns to the other hosts.
const READ_WITHIN: Duration = Duration::from_secs(2);
const WRITE_WITHIN: Duration = Duration::from_secs(10);
const HASHES_PER_READ: usize = 1_000;
/// The folder for files that another segment has displaced.
const ASIDE: &str = "aside";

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

    pub(crate) fn read(&self, number: u64) -> io::Result<Vec<u8>> {
        let path = self.path(number);
        self.reading(move || fs::read(path))
    }

    /// A file that was set aside. It is unverified.
    pub(crate) fn read_aside(&self, name: &str) -> io::Result<Vec<u8>> {
        let path = file_in(&self.folder.join(ASIDE), name)?;
        self.reading(move || fs::read(path))
    }

    pub(crate) fn aside_names(&self) -> io::Result<Vec<String>> {
        let name = |name: String| name.ends_with(".segment").then_some(name);
        self.list(self.folder.join(ASIDE), name)
    }

    /// Keeps another host's file of that name beside those that were set aside here.
    pub(crate) fn write_aside(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let folder = self.folder.join(ASIDE);
        self.writing(|| {
            fs::create_dir_all(&folder)?;
            self.synced_draft(bytes)?.persist(file_in(&folder, name)?)?;
            folder.ancestors().take(3).try_for_each(|folder| File::open(folder)?.sync_all())
        })
    }

    pub(crate) fn write_named(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.writing(|| {
            self.synced_draft(bytes)?.persist(self.folder.join(name))?;
            File::open(&self.folder)?.sync_all()
        })
    }

    /// What is recorded of those segments.
    pub(crate) fn read_hashes(&self, numbers: &[u64]) -> impl Iterator<Item = Tip> {
        numbers.chunks(HASHES_PER_READ).flat_map(|numbers| {
            let (folder, numbers) = (self.folder.clone(), numbers.to_vec());
            let tip = move |number| Some(Tip { number, hash: hashes::read(&folder, number).ok()? });
            self.reading(|| Ok(Vec::from_iter(numbers.into_iter().filter_map(tip))))
                .unwrap_or_default()
        })
    }

    pub(crate) fn read_hash(&self, number: u64) -> io::Result<[u8; 32]> {
        let folder = self.folder.clone();
        self.reading(move || hashes::read(&folder, number))
    }

    /// Only for hashes that the log vouches for.
    pub(crate) fn record_hashes(&self, tips: &[Tip]) -> io::Result<()> {
        self.writing(|| hashes::record(&self.folder, tips))
    }

    /// Reads on a thread of its own, which a hung disk may keep. No more are started meanwhile.
    pub(crate) fn reading<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        self.ensure_answers()?;
        let (reads, (sender, answer)) = (self.reads.clone(), mpsc::channel());
        thread::Builder::new().spawn(move || sender.send(reads.during(read)))?;
        answer.recv_timeout(READ_WITHIN).map_err(|_| hung())?
    }

    /// The same on this thread, for a caller that nobody waits for without a deadline.
    pub(crate) fn reading_here<T>(&self, read: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        self.ensure_answers().and_then(|()| self.reads.during(read))
    }

    fn ensure_answers(&self) -> io::Result<()> {
        if self.reads.has_waited(READ_WITHIN) { Err(hung()) } else { Ok(()) }
    }

    /// For what no query waits for. If it takes long, the disk [is hung](Self::is_hung).
    pub(crate) fn writing<T>(&self, operation: impl FnOnce() -> T) -> T {
        self.writes.during(operation)
    }

    pub(crate) fn has(&self, number: u64, bytes: usize) -> bool {
        let metadata = self.writing(|| fs::metadata(self.path(number)));
        metadata.is_ok_and(|file| file.len() == bytes as u64)
    }

    /// A failed sync is reported only once, and its pages stay readable. So the file gets its name
    /// only after its sync, and the next try begins with a new one.
    pub(crate) fn write(&self, segment: &Segment) -> io::Result<()> {
        self.writing(|| {
            let draft = self.synced_draft(segment.bytes())?;
            self.set_aside_unless_same(segment)?;
            draft.persist(self.path(segment.tip().number))?;
            self.folder.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())
        })
    }

    fn synced_draft(&self, bytes: &[u8]) -> io::Result<NamedTempFile> {
        fs::create_dir_all(&self.folder)?;
        let mut draft = NamedTempFile::new_in(&self.folder)?;
        draft.write_all(bytes)?;
        draft.as_file().sync_all().map(|()| draft)
    }

    /// A file that differs may be the only copy of another history, which the operator may yet put
    /// back. So none is ever overwritten.
    fn set_aside_unless_same(&self, segment: &Segment) -> io::Result<()> {
        let number = segment.tip().number;
        let name = match fs::read(self.path(number)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            Ok(bytes) if bytes == segment.bytes() => return Ok(()),
            Ok(bytes) => aside_name(Segment::hashed(number, bytes).tip()),
            Err(_) => {
                let unix_ns = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos();
                format!("{number:010}.unread-{unix_ns}.segment")
            }
        };
        let folder = self.folder.join(ASIDE);
        let kept = folder.join(name);
        fs::create_dir_all(&folder)?;
        File::open(&self.folder)?.sync_all()?;
        fs::rename(self.path(number), &kept)?;
        tracing::warn!(to = %kept.display(), "set aside a history segment that differs");
        File::open(folder)?.sync_all()
    }

    /// Those of all the files.
    pub(crate) fn numbers(&self) -> io::Result<Vec<u64>> {
        self.list(self.folder.clone(), |name| name.strip_suffix(".segment")?.parse().ok())
    }

    fn list<T: Send + 'static>(
        &self,
        folder: PathBuf,
        parse: fn(String) -> Option<T>,
    ) -> io::Result<Vec<T>> {
        let parse = move |file: fs::DirEntry| parse(file.file_name().into_string().ok()?);
        self.reading(move || {
            fs::read_dir(folder)?.filter_map(|file| file.map(parse).transpose()).collect()
        })
    }

    pub(crate) fn remove(&self, number: u64) -> io::Result<()> {
        self.writes.during(|| fs::remove_file(self.path(number)))
    }

    pub(crate) fn is_hung(&self) -> bool {
        self.writes.has_waited(WRITE_WITHIN) || self.reads.has_waited(WRITE_WITHIN)
    }

    pub(crate) fn path(&self, number: u64) -> PathBuf {
        self.folder.join(format!("{number:010}.segment"))
    }
}

fn hung() -> io::Error {
    io::Error::new(ErrorKind::TimedOut, "the disk does not answer")
}

/// What that segment's file is called once it is set aside.
pub(crate) fn aside_name(Tip { number, hash }: Tip) -> String {
    format!("{number:010}.{}.segment", label(&hash))
}

pub(crate) fn label(hash: &[u8; 32]) -> String {
    format!("{:032x}", u128::from_be_bytes(*hash.first_chunk().expect("a hash is longer")))
}
