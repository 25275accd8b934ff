//! Reads how far a member's Raft log reaches, from etcd's write-ahead log and without starting etcd.
//!
//! A segment is a run of frames: eight bytes of length and padding, then a protobuf record whose
//! checksum continues from the record before. It ends at a zero length or a torn write.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read};
use std::path::{Path, PathBuf};

use prost::Message;
use serde::{Deserialize, Serialize};

use crate::heads::{self, Logged};

/// A log's last entry. Raft elects by this order: term first, then index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogEnd {
    pub term: u64,
    pub index: u64,
}

/// What a member has promised, as far as its disk remembers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Log {
    pub member_id: u64,
    pub end: LogEnd,
    /// The latest term that it knows, and its vote in that term.
    pub term: u64,
    pub vote: u64,
}

/// What a log does to the membership.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Changes {
    /// It gives a member a vote, with no committed removal after that.
    pub adds_voter: bool,
    /// The members whose removal it knows to be committed.
    pub removed: Vec<u64>,
    /// An index at or after the last of those removals, and any that the log no longer holds.
    pub removed_by: u64,
    /// The last index that it knows to be committed.
    pub commit: u64,
    /// What becomes of each member that is changed after the last snapshot. etcd starts with that
    /// snapshot's membership, and goes through these changes again.
    #[serde(skip)]
    pub replayed: BTreeMap<u64, Standing>,
    /// etcd's id for the cluster.
    #[serde(skip)]
    pub cluster_id: u64,
}

/// A member's place after a change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    Voter,
    Learner,
    Removed,
}

impl Changes {
    /// Sums up a log's changes, each with its index.
    pub fn of(changes: impl IntoIterator<Item = (u64, Change)>, commit: u64) -> Changes {
        let mut found = Changes { commit, ..Changes::default() };
        for (index, change) in changes {
            found.adds_voter |= change.kind == ADD_VOTER;
            if change.kind == REMOVE && index <= commit {
                found.removed.push(change.member_id);
                (found.adds_voter, found.removed_by) = (false, index);
            }
        }
        found
    }
}

const METADATA: i64 = 1;
const ENTRY: i64 = 2;
const STATE: i64 = 3;
const CHECKSUM: i64 = 4;
const SNAPSHOT: i64 = 5;

#[derive(Message)]
struct Record {
    #[prost(int64, tag = "1")]
    kind: i64,
    #[prost(uint32, tag = "2")]
    checksum: u32,
    #[prost(bytes, tag = "3")]
    data: Vec<u8>,
}

#[derive(Message)]
struct Metadata {
    #[prost(uint64, tag = "1")]
    member_id: u64,
    #[prost(uint64, tag = "2")]
    cluster_id: u64,
}

#[derive(Message)]
struct Entry {
    #[prost(bool, tag = "1")]
    is_change: bool,
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
    #[prost(bytes, tag = "4")]
    data: Vec<u8>,
}

/// The data of an entry that changes the membership.
#[derive(Message)]
pub struct Change {
    #[prost(int32, tag = "2")]
    pub kind: i32,
    #[prost(uint64, tag = "3")]
    pub member_id: u64,
}

pub const ADD_VOTER: i32 = 0;
pub const REMOVE: i32 = 1;
const ADD_LEARNER: i32 = 3;

#[derive(Message)]
struct HardState {
    #[prost(uint64, tag = "1")]
    term: u64,
    #[prost(uint64, tag = "2")]
    vote: u64,
    #[prost(uint64, tag = "3")]
    commit: u64,
}

#[derive(Message)]
struct Snapshot {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
}

/// Reads the log in etcd's `wal` folder. `None` if there is none.
pub fn read(folder: &Path) -> io::Result<Option<Log>> {
    let segments = segments(folder)?;
    // The newest segment is enough, unless it was cut after the last entry.
    for first in (0..segments.len()).rev() {
        let (log, has_entry) = replay(&segments[first..])?;
        if has_entry || first == 0 {
            return Ok((log.member_id != 0).then_some(log));
        }
    }
    Ok(None)
}

/// Whether etcd, applying this log, would come to the acknowledged `head`. Only recent heads are found.
pub fn holds(folder: &Path, head: &[u8]) -> io::Result<bool> {
    let segments = segments(folder)?;
    let mut entries = BTreeMap::new();
    let mut commit = 0;
    for segment in &segments[segments.len().saturating_sub(2)..] {
        scan(segment, |record| {
            let data = record.data.as_slice();
            match record.kind {
                ENTRY => {
                    let Entry { term, index, data, .. } = Entry::decode(data)?;
                    entries.split_off(&index);
                    entries.insert(index, (term, Logged::decode(&data)));
                }
                // A snapshot that was received, and not made from these entries, replaces them all.
                SNAPSHOT => {
                    let Snapshot { term, index } = Snapshot::decode(data)?;
                    let last = entries.range(..=index).next_back();
                    if last.is_some_and(|(&at, &(of, _))| (at, of) != (index, term)) {
                        entries.clear();
                    }
                }
                STATE => commit = HardState::decode(data)?.commit,
                _ => {}
            }
            Ok(())
        })?;
    }
    let uncommitted = entries.split_off(&(commit + 1));
    let [committed, uncommitted] = [entries, uncommitted]
        .map(|entries| Vec::from_iter(entries.into_values().filter_map(|(_, write)| write)));
    Ok(heads::reaches(&committed, &uncommitted, head))
}

/// Reads the changes of membership that this log still holds.
pub fn changes(folder: &Path) -> io::Result<Changes> {
    let (mut changes, mut commit) = (BTreeMap::new(), 0);
    // The entries before `unread` were trimmed, or came as a snapshot.
    let (mut unread, mut last) = (0, 0);
    let (mut snapshots, mut cluster_id) = (Vec::new(), 0);
    for segment in segments(folder)? {
        scan(&segment, |record| {
            match record.kind {
                ENTRY => {
                    let entry = Entry::decode(record.data.as_slice())?;
                    changes.split_off(&entry.index);
                    if entry.index > last + 1 {
                        unread = entry.index - 1;
                    }
                    last = entry.index;
                    if entry.is_change {
                        changes.insert(entry.index, Change::decode(entry.data.as_slice())?);
                    }
                }
                STATE => commit = HardState::decode(record.data.as_slice())?.commit,
                SNAPSHOT => snapshots.push(Snapshot::decode(record.data.as_slice())?.index),
                METADATA => cluster_id = Metadata::decode(record.data.as_slice())?.cluster_id,
                _ => {}
            }
            Ok(())
        })?;
    }
    let start = snapshots.into_iter().filter(|&index| index <= commit).max().unwrap_or(0);
    let standings = changes.range(start + 1..).filter_map(|(_, change)| match change.kind {
        ADD_VOTER => Some((change.member_id, Standing::Voter)),
        ADD_LEARNER => Some((change.member_id, Standing::Learner)),
        REMOVE => Some((change.member_id, Standing::Removed)),
        _ => None,
    });
    // Of a member's changes, the last is kept.
    let replayed = standings.collect();
    let mut found = Changes { replayed, cluster_id, ..Changes::of(changes, commit) };
    // A removal that follows the entries may have come in a snapshot.
    found.removed_by = found.removed_by.max(if commit > last { commit } else { unread });
    Ok(found)
}

fn segments(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut paths: Vec<PathBuf> = match fs::read_dir(folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
    };
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "wal"));
    paths.sort();
    Ok(paths)
}

/// The log as these segments leave it, and whether they hold any entry.
fn replay(segments: &[PathBuf]) -> io::Result<(Log, bool)> {
    let (mut log, mut has_entry) = (Log::default(), false);
    let mut snapshot = LogEnd::default();
    for segment in segments {
        scan(segment, |record| {
            let data = record.data.as_slice();
            match record.kind {
                METADATA => log.member_id = Metadata::decode(data)?.member_id,
                // An entry replaces any at its index or after.
                ENTRY => {
                    let Entry { term, index, .. } = Entry::decode(data)?;
                    has_entry = true;
                    log.end = LogEnd { term, index };
                }
                SNAPSHOT => {
                    let Snapshot { term, index } = Snapshot::decode(data)?;
                    snapshot = LogEnd { term, index };
                }
                STATE => {
                    let state = HardState::decode(data)?;
                    (log.term, log.vote) = (state.term, state.vote);
                    // etcd starts from a received snapshot only if a later state commits it.
                    if snapshot.index <= state.commit {
                        log.end = log.end.max(std::mem::take(&mut snapshot));
                    }
                }
                _ => {}
            }
            Ok(())
        })?;
    }
    Ok((log, has_entry))
}

/// Visits a segment's records, up to the first that is not whole.
fn scan(segment: &Path, mut visit: impl FnMut(Record) -> io::Result<()>) -> io::Result<()> {
    let mut file = BufReader::with_capacity(1 << 20, File::open(segment)?);
    let mut checksum = 0;
    while let Some(record) = next_record(&mut file)? {
        checksum = match record.kind {
            CHECKSUM => record.checksum,
            _ => crc32c::crc32c_append(checksum, &record.data),
        };
        if checksum != record.checksum {
            break;
        }
        visit(record)?;
    }
    Ok(())
}

fn next_record(file: &mut impl Read) -> io::Result<Option<Record>> {
    let mut header = [0; 8];
    match file.read_exact(&mut header) {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(None),
        outcome => outcome?,
    }
    let length = u64::from_le_bytes(header) & ((1 << 56) - 1);
    let framed = length + u64::from(header[7] & 7);
    let mut frame = Vec::new();
    if length == 0 || file.take(framed).read_to_end(&mut frame)? as u64 != framed {
        return Ok(None);
    }
    Ok(Record::decode(&frame[..length as usize]).ok())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes segments as etcd does. The cluster tests read real ones.
    struct Segment(Vec<u8>, u32);

    impl Segment {
        fn new() -> Segment {
            Segment(Vec::new(), 0).with(METADATA, Metadata { member_id: 7, cluster_id: 8 })
        }

        fn with(mut self, kind: i64, message: impl Message) -> Segment {
            let data = message.encode_to_vec();
            self.1 = crc32c::crc32c_append(self.1, &data);
            let mut record = Record { kind, checksum: self.1, data }.encode_to_vec();
            let padding = record.len().next_multiple_of(8) - record.len();
            self.0.extend((record.len() as u64 | (0x80 | padding as u64) << 56).to_le_bytes());
            record.resize(record.len() + padding, 0);
            self.0.extend(record);
            self
        }

        fn entry(self, term: u64, index: u64) -> Segment {
            self.with(ENTRY, Entry { term, index, ..Entry::default() })
        }

        /// An entry with a transaction that only compares the head with the letter `head`.
        fn probe(self, term: u64, index: u64, head: u8) -> Segment {
            let data = vec![0x32, 5, 0x0a, 3, 0x3a, 1, head];
            self.with(ENTRY, Entry { term, index, data, is_change: false })
        }

        fn change(self, index: u64, kind: i32) -> Segment {
            let data = Change { kind, member_id: index }.encode_to_vec();
            self.with(ENTRY, Entry { term: 1, index, data, is_change: true })
        }

        fn commit(self, commit: u64) -> Segment {
            self.with(STATE, HardState { term: 9, vote: 7, commit })
        }
    }

    fn end_of(segments: &[Segment]) -> (u64, u64) {
        let folder = tempfile::tempdir().unwrap();
        for (number, segment) in segments.iter().enumerate() {
            fs::write(folder.path().join(format!("{number}.wal")), &segment.0).unwrap();
        }
        let end = read(folder.path()).unwrap().unwrap().end;
        (end.term, end.index)
    }

    #[test]
    fn a_later_entry_replaces_a_longer_tail() {
        assert_eq!(end_of(&[Segment::new().entry(1, 5).entry(1, 6).entry(2, 5)]), (2, 5));
    }

    #[test]
    fn a_fresh_segment_ends_where_the_one_before_did() {
        assert_eq!(end_of(&[Segment::new().entry(3, 40), Segment::new().commit(39)]), (3, 40));
        let own_snapshot = Segment::new().with(SNAPSHOT, Snapshot { index: 38, term: 3 });
        assert_eq!(end_of(&[Segment::new().entry(3, 40), own_snapshot.commit(39)]), (3, 40));
    }

    #[test]
    fn an_entry_that_was_replaced_holds_no_head() {
        let holds = |segment: Segment| {
            let folder = tempfile::tempdir().unwrap();
            fs::write(folder.path().join("0.wal"), segment.0).unwrap();
            holds(folder.path(), b"h").unwrap()
        };
        let logged = || Segment::new().entry(1, 5).probe(1, 6, b'h');
        let snapshot = |term, index| logged().with(SNAPSHOT, Snapshot { index, term });
        assert!(holds(logged().commit(6)));
        assert!(holds(snapshot(1, 5).commit(6)));
        assert!(!holds(logged().commit(5)));
        assert!(!holds(logged().entry(2, 5).commit(6)));
        assert!(!holds(snapshot(2, 90).commit(90)));
    }

    fn changes_of(segment: Segment) -> Changes {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("0.wal"), segment.0).unwrap();
        changes(folder.path()).unwrap()
    }

    #[test]
    fn a_removal_may_be_among_the_entries_that_a_log_lacks() {
        let removal = || Segment::new().entry(1, 1).change(2, REMOVE).entry(1, 3);
        assert_eq!(changes_of(removal().commit(3)).removed, [2]);
        assert_eq!(changes_of(removal().commit(3)).removed_by, 2);
        assert_eq!(changes_of(removal().commit(90)).removed_by, 90);
        assert_eq!(changes_of(removal().entry(1, 91).commit(91)).removed_by, 90);
    }

    #[test]
    fn a_vote_stands_until_a_removal_commits() {
        let adds_voter = |segment| changes_of(segment).adds_voter;
        let removed = || Segment::new().change(3, ADD_VOTER).change(5, REMOVE);
        let learning = || removed().change(6, ADD_LEARNER).commit(6);
        assert!(!adds_voter(Segment::new().entry(1, 5)));
        assert!(adds_voter(removed().commit(4)));
        assert!(!adds_voter(learning()));
        assert!(adds_voter(learning().change(7, ADD_VOTER)), "it may have committed unseen");
        assert!(!adds_voter(learning().change(7, ADD_VOTER).entry(2, 7)));
    }

    #[test]
    fn a_change_is_replayed_until_a_committed_snapshot_covers_it() {
        let are_replayed = |index, commit| {
            let logged = Segment::new().entry(1, 1).change(2, REMOVE).entry(1, 3);
            let snapshot = Snapshot { index, term: 1 };
            changes_of(logged.with(SNAPSHOT, snapshot).commit(commit)).replayed.get(&2)
                == Some(&Standing::Removed)
        };
        assert!(are_replayed(1, 3) && are_replayed(90, 3));
        assert!(!are_replayed(2, 3) && !are_replayed(90, 90));
    }

    #[test]
    fn a_torn_entry_does_not_count() {
        let whole = Segment::new().entry(1, 5).0.len();
        let full = Segment::new().entry(1, 5).entry(1, 6).0;
        for kept in whole..full.iter().rposition(|&byte| byte != 0).unwrap() {
            let mut torn = full[..kept].to_vec();
            assert_eq!(end_of(&[Segment(torn.clone(), 0)]), (1, 5), "cut at {kept}");
            torn.resize(512, 0);
            assert_eq!(end_of(&[Segment(torn, 0)]), (1, 5), "zeroed from {kept}");
        }
    }

    #[test]
    fn a_received_snapshot_counts_once_it_is_committed() {
        let received =
            || Segment::new().entry(1, 5).with(SNAPSHOT, Snapshot { index: 90, term: 2 });
        assert_eq!(end_of(&[received().commit(5)]), (1, 5));
        assert_eq!(end_of(&[received().commit(90)]), (2, 90));
    }
}
