//! The run's file: what it gives back, what it reads for that, and what damage does.

use std::cell::Cell;

use picket_history::Error;
use picket_history::run::{
    Blocks, Memory, Pointer, Run, Span, Table, TableId, Times, Verified, merge,
};

struct Notes;

impl Table for Notes {
    const ID: TableId = TableId::Actions;
    type Key = u64;
    type Row = (u64, String);
    type Sums = Times;

    fn key(row: &Self::Row) -> u64 {
        row.0
    }

    fn sums(row: &Self::Row) -> Times {
        Times::at(row.1.len() as u64)
    }

    fn combine(earlier: &mut Self::Row, later: Self::Row) {
        earlier.1 += &later.1;
    }

    fn make_relative(row: &mut Self::Row, previous: &Self::Row) {
        row.0 -= previous.0;
    }

    fn make_absolute(row: &mut Self::Row, previous: &Self::Row) {
        row.0 += previous.0;
    }
}

/// Even keys, two rows to a leaf.
fn notes(count: u64) -> Vec<(u64, String)> {
    (0..count).map(|n| (2 * n, "x".repeat(8200))).collect()
}

fn whole<T>(rows: impl Iterator<Item = Result<T, Error>>) -> Vec<T> {
    rows.map(Result::unwrap).collect()
}

struct Counting(Memory, Cell<usize>);

impl Blocks for Counting {
    fn get(&self, run: &Run, block: &Pointer) -> Result<Verified, Error> {
        self.1.set(self.1.get() + 1);
        self.0.get(run, block)
    }
}

#[test]
fn a_run_of_any_height_gives_back_its_rows_and_its_blocks_are_its_file() {
    for count in [0, 1, 2, 3, 255, 256, 257, 512, 600] {
        let (mut memory, mut rows) = (Memory::default(), notes(count));
        let run = memory.add::<Notes>(1, 8, rows.clone());
        assert!(whole(run.all::<Notes>(&memory)) == rows && run.rows == count);
        rows.reverse();
        assert!(whole(run.all::<Notes>(&memory).backwards(true)) == rows);

        let (file, mut end) = (&memory.files[&run.root.hash], 0);
        for pointer in whole(run.pointers(&memory)) {
            assert_eq!(pointer.offset, end);
            end += u64::from(pointer.length);
        }
        assert_eq!((end, run.bytes()), (file.len() as u64, end));
        assert_eq!(Run::from_tail(end, &file[run.root.offset as usize..]), Some(run));
    }
}

#[test]
fn a_lookup_reads_one_block_of_each_height() {
    let mut blocks = Counting(Memory::default(), Cell::default());
    let run = blocks.0.add::<Notes>(1, 8, notes(600));
    for (key, is_there, reads) in
        [(700, true, 3), (701, false, 3), (703, false, 2), (1200, false, 0)]
    {
        let found = run.get::<Notes>(&blocks, &key).unwrap();
        assert_eq!((found.is_some(), blocks.1.take()), (is_there, reads), "{key}");
    }
    let found = whole(run.range::<Notes>(&blocks, 509..516));
    assert_eq!(Vec::from_iter(found.iter().map(|row| row.0)), [510, 512, 514]);
}

#[test]
fn a_scan_can_count_off_rows_unread() {
    let mut blocks = Counting(Memory::default(), Cell::default());
    let (run, mut skip) = (blocks.0.add::<Notes>(1, 8, notes(600)), 590_u64);
    let is_wanted = |span: &Span<Notes>| skip.checked_sub(span.rows).map(|it| skip = it).is_none();
    let first = run.scan(&blocks, is_wanted).next().unwrap().unwrap();
    assert_eq!((first.0, blocks.1.get()), (1180, 3));
}

#[test]
fn a_flipped_byte_or_a_short_file_is_an_error_and_never_fewer_rows() {
    let mut sound = Memory::default();
    let run = sound.add::<Notes>(1, 8, notes(3));
    let other = sound.add::<Notes>(9, 16, [(1, "a".into())]);
    for place in (0..run.root.offset).step_by(61).chain(run.root.offset..run.bytes()) {
        for is_cut in [false, true] {
            let mut memory = sound.clone();
            let file = memory.files.get_mut(&run.root.hash).unwrap();
            if is_cut {
                file.truncate(place as usize)
            } else {
                file[place as usize] ^= 1
            }
            assert!(run.all::<Notes>(&memory).any(|row| matches!(row, Err(Error::Gap(_)))));
            assert!(merge::<Notes>([&run, &other], &memory).any(|row| row.is_err()));
            assert!(
                [0, 2, 4].iter().all(|key| !matches!(run.get::<Notes>(&memory, key), Ok(None)))
            );
        }
    }
}

#[test]
fn the_rows_after_a_damaged_leaf_still_come() {
    let mut memory = Memory::default();
    let run = memory.add::<Notes>(1, 8, notes(4));
    memory.files.get_mut(&run.root.hash).unwrap()[0] ^= 1;
    let keys = run.all::<Notes>(&memory).map(|row| row.ok().map(|row| row.0));
    assert_eq!(Vec::from_iter(keys), [None, Some(4), Some(6)]);
}

#[test]
fn a_merge_sorts_and_combines_equal_keys_oldest_first() {
    let mut memory = Memory::default();
    let runs = [("a", [1, 5]), ("b", [0, 5]), ("c", [1, 5]), ("d", [5, 9])]
        .map(|(text, keys)| memory.add::<Notes>(1, 8, keys.map(|key| (key, text.into()))));
    let expected = [(0, "b"), (1, "ac"), (5, "abcd"), (9, "d")].map(|(key, it)| (key, it.into()));
    assert_eq!(whole(merge::<Notes>(&runs, &memory)), expected);
}

#[test]
fn a_run_has_its_golden_bytes() {
    let mut memory = Memory::default();
    let small = memory.add::<Notes>(1, 8, [(300, "a".into()), (301, "bc".into())]);
    let tall = memory.add::<Notes>(1, 8, notes(600));
    let found = [&memory.files[&small.root.hash], &postcard::to_stdvec(&tall).unwrap()];
    let golden = include_str!("../golden/run.txt").lines().filter(|line| !line.starts_with('#'));
    assert_eq!(Vec::from_iter(golden), found.map(hex::encode));
}
