//! Starts from the end of the log, as on a slow disk.

use super::*;

const LAST: u64 = 120;

/// A quarter of a megabyte, committed as far as the entry before.
fn large(term: u64, index: u64) -> Write {
    let data = vec![index as u8; 1 << 18].into();
    let entries = vec![Entry { id: LogId { term, index }, data }];
    let hard = HardState { term, vote: None, commit: index - 1 };
    Write { number: WriteNumber::default(), image: None, entries, hard }
}

/// Has an image that ends at 60, which was saved at `saved_at`.
fn long(saved_at: u64) -> TempDir {
    let (root, disk) = filled();
    for index in 5..=LAST {
        disk.write(&[large(1, index)]).unwrap();
        if index == saved_at {
            disk.save(&image(60)).unwrap();
        }
    }
    disk.check().unwrap();
    root
}

fn open_tail(root: &TempDir) -> (Disk, Stored, Unread) {
    let (mut disk, stored) = Disk::open(folder(root), Duration::ZERO).unwrap();
    let unread = disk.unread.take().unwrap();
    (disk, stored, unread)
}

#[test]
fn the_end_and_the_rest_are_the_whole_wherever_a_file_begins() {
    for saved_at in [61, 100, LAST - 2, LAST] {
        let root = long(saved_at);
        let whole = open(&root).unwrap().1;
        let (disk, tail, unread) = open_tail(&root);
        assert!((1..16).contains(&tail.entries.len()), "{}", tail.entries.len());
        assert_eq!((tail.hard, tail.image.at().index), (whole.hard, 0));
        disk.write(&[large(2, LAST)]).unwrap();
        let (image, entries) = disk.load_rest(unread).unwrap();
        assert_eq!(image.at(), whole.image.at());
        assert_eq!(entries.last().map(|entry| entry.id), tail.unread);
        assert!([entries, tail.entries].concat() == whole.entries);

        disk.write(&[large(2, LAST + 1)]).unwrap();
        disk.save(&super::image(70)).unwrap();
        disk.check().unwrap();
        drop(disk);
        let ids = open(&root).unwrap().1.entries.into_iter().map(|it| (it.id.term, it.id.index));
        let expected = (71..LAST).map(|index| (1, index)).chain([(2, LAST), (2, LAST + 1)]);
        assert!(ids.eq(expected));
    }
}

#[test]
fn appends_go_on_while_the_whole_log_is_open() {
    let root = long(61);
    let (disk, ..) = open_tail(&root);
    let append_and_read = |whole: &Log| {
        disk.write(&[large(1, LAST + 1)])?;
        whole.load_between(image(60).at(), image(LAST).at())
    };
    assert_eq!(disk.log.read_from(None, append_and_read).unwrap().len(), 60);
    disk.write(&[large(1, LAST + 2)]).unwrap();
    drop(disk);
    assert_eq!(open(&root).unwrap().1.entries.len(), 62);
}

#[test]
fn a_torn_append_costs_only_itself() {
    let root = long(61);
    let file = open(&root).unwrap().0.log.newest_file();
    let synced = fs::read(&file).unwrap();
    open(&root).unwrap().0.write(&[large(1, LAST + 1)]).unwrap();
    let whole = fs::read(&file).unwrap();
    for cut in [synced.len() + 5, synced.len() + 100_000, whole.len() - 2] {
        fs::write(&file, [&whole[..cut], &vec![0; 2 << 20]].concat()).unwrap();
        let (disk, tail, _) = open_tail(&root);
        assert_eq!(tail.entries.last().unwrap().id.index, LAST);
        drop(disk);
        assert!(fs::read(&file).unwrap() == synced);
    }
}

#[test]
fn damage_before_the_end_is_found_when_the_rest_is_read() {
    for (name, text) in [
        ("log/0000000000000002.raftlog", &[70; 9][..]),
        ("log/0000000000000002.raftlog", b"state"),
        ("image", b"value"),
    ] {
        let root = long(61);
        let file = folder(&root).raft().join(name);
        let mut bytes = fs::read(&file).unwrap();
        let place = memchr::memmem::find(&bytes, text).unwrap();
        bytes[place] ^= 1;
        fs::write(&file, bytes).unwrap();
        let (disk, _, unread) = open_tail(&root);
        assert!(matches!(disk.load_rest(unread), Err(Trouble::Damaged(_))), "{name}");
    }
}

#[test]
fn a_leaders_image_may_come_before_the_rest_is_read() {
    let root = long(61);
    let (disk, _, unread) = open_tail(&root);
    disk.write(&[Write { image: Some(image(200)), ..write(2, [201]) }]).unwrap();
    assert!(disk.load_rest(unread).unwrap().1.is_empty());
    drop(disk);
    assert_eq!(reopened(&root).unwrap(), (200, vec![(2, 201)]));
}

#[test]
fn a_log_that_does_not_lead_to_the_image_is_never_started_from() {
    let root = long(61);
    let (disk, _) = open(&root).unwrap();
    disk.write(&[Write { entries: write(2, LAST..LAST + 5).entries, ..large(2, LAST) }]).unwrap();
    disk.replace_image(&mut disk.saved.lock(), &image(LAST + 2), Pace::Hurried).unwrap();
    drop(disk);
    let (_, stored) = Disk::open(folder(&root), Duration::ZERO).unwrap();
    assert_eq!((stored.unread, stored.entries.len()), (None, 0));
}
