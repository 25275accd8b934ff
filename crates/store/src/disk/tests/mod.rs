//! What a disk gives back after a crash or damage.

mod errors;
mod golden;
mod tail;

use picket_consensus::{HardState, WriteNumber};
use tempfile::TempDir;

use super::*;

/// An image of term 1 that ends at `index`.
fn image(index: u64) -> Image {
    Image::founded(index - 1, [("key".to_owned(), "value".into())])
}

fn write(term: u64, indexes: impl IntoIterator<Item = u64>) -> Write {
    let entry = |index| Entry { id: LogId { term, index }, data: vec![index as u8; 9].into() };
    let (entries, hard) = (indexes.into_iter().map(entry), HardState { term, ..<_>::default() });
    Write { number: WriteNumber::default(), image: None, entries: entries.collect(), hard }
}

fn folder(root: &TempDir) -> Folder {
    Folder {
        store: root.path().join("store"),
        disk: "raft".into(),
        owner: "test".into(),
        config: None,
    }
}

fn open(root: &TempDir) -> Result<(Disk, Stored), Trouble> {
    Disk::open(folder(root), Duration::from_secs(3_600))
}

/// A disk with an image that ends at 1, and entries 2 to 4, each from an append of its own.
fn filled() -> (TempDir, Disk) {
    let root = tempfile::tempdir().unwrap();
    let (disk, _) = open(&root).unwrap();
    disk.write(&[Write { image: Some(image(1)), ..write(1, []) }]).unwrap();
    (2..=4).for_each(|index| disk.write(&[write(1, [index])]).unwrap());
    (root, disk)
}

/// The image's end, and each entry's term and index.
fn reopened(root: &TempDir) -> Result<(u64, Vec<(u64, u64)>), Trouble> {
    let (_, Stored { image, entries, .. }) = open(root)?;
    assert!(entries.iter().all(|entry| entry.data[..] == [entry.id.index as u8; 9]));
    Ok((image.at().index, entries.iter().map(|entry| (entry.id.term, entry.id.index)).collect()))
}

/// A child process would hold the locks of other tests' logs until it had started.
fn copy_folder(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for entry in fs::read_dir(from).unwrap().map(Result::unwrap) {
        match entry.file_type().unwrap().is_dir() {
            true => copy_folder(&entry.path(), &to.join(entry.file_name())),
            false => _ = fs::copy(entry.path(), to.join(entry.file_name())).unwrap(),
        }
    }
}

fn copy_with(root: &TempDir, file: &Path, bytes: &[u8]) -> TempDir {
    let copy = tempfile::tempdir().unwrap();
    copy_folder(root.path(), copy.path());
    fs::write(copy.path().join(file.strip_prefix(root.path()).unwrap()), bytes).unwrap();
    copy
}

#[test]
fn later_writes_replace_entries_also_within_one_sync() {
    let (root, disk) = filled();
    disk.write(&[write(1, 5..=7), write(2, 4..=5), write(3, [5])]).unwrap();
    drop(disk);
    assert_eq!(reopened(&root).unwrap(), (1, vec![(1, 2), (1, 3), (2, 4), (3, 5)]));
}

#[test]
fn a_leaders_image_replaces_all_entries_and_no_older_image_replaces_it() {
    let (root, disk) = filled();
    disk.write(&[write(1, 5..=20), Write { image: Some(image(9)), ..write(2, [10]) }]).unwrap();
    disk.save(&image(3)).unwrap();
    drop(disk);
    assert_eq!(reopened(&root).unwrap(), (9, vec![(2, 10)]));
}

#[test]
fn a_crash_just_after_a_leaders_image_drops_the_log_that_does_not_lead_to_it() {
    for end in [6, 9] {
        let (root, disk) = filled();
        disk.write(&[write(2, 5..=7)]).unwrap();
        disk.replace_image(&mut disk.saved.lock(), &image(end), Pace::Hurried).unwrap();
        drop(disk);
        let (disk, stored) = open(&root).unwrap();
        assert_eq!((stored.entries.len(), stored.hard.term), (0, 2));
        disk.write(&[write(3, [end + 1])]).unwrap();
        drop(disk);
        assert_eq!(reopened(&root).unwrap(), (end, vec![(3, end + 1)]));
    }
}

#[test]
fn saved_images_free_the_log() {
    let (root, disk) = filled();
    for index in 5..20 {
        disk.write(&[write(1, [index])]).unwrap();
        disk.save(&image(index - 1)).unwrap();
        disk.check().unwrap();
    }
    drop(disk);
    assert!(fs::read_dir(folder(&root).log()).unwrap().count() <= 6);
    assert_eq!(reopened(&root).unwrap(), (18, vec![(1, 19)]));
}

#[test]
fn a_torn_append_costs_only_itself() {
    let (root, disk) = filled();
    disk.check().unwrap();
    let file = disk.log.newest_file();
    drop(disk);
    let synced = fs::read(&file).unwrap().len();
    open(&root).unwrap().0.write(&[write(1, [5])]).unwrap();
    let whole = fs::read(&file).unwrap();
    for cut in (synced..whole.len()).step_by(3) {
        let mut holed = whole.clone();
        holed[cut] ^= 0xff;
        for torn in [&whole[..cut], &holed] {
            let found = reopened(&copy_with(&root, &file, torn)).unwrap();
            assert_eq!(found, (1, vec![(1, 2), (1, 3), (1, 4)]), "at byte {cut}");
        }
    }
}

#[test]
fn a_flipped_bit_anywhere_is_named_or_changes_nothing() {
    let (root, disk) = filled();
    let older = disk.log.newest_file();
    disk.save(&image(2)).unwrap();
    disk.write(&[write(1, [5])]).unwrap();
    disk.check().unwrap();
    let files = [folder(&root).image(), older, disk.log.newest_file()];
    drop(disk);
    let sound = reopened(&root).unwrap();
    for file in files {
        let bytes = fs::read(&file).unwrap();
        for place in 0..bytes.len() {
            let mut flipped = bytes.clone();
            flipped[place] ^= 1 << (place % 8);
            match reopened(&copy_with(&root, &file, &flipped)) {
                Err(Trouble::Damaged(_)) => {}
                found => assert_eq!(found.unwrap(), sound, "byte {place} of {file:?}"),
            }
        }
    }
}

#[test]
fn a_log_file_that_a_full_disk_left_empty_is_no_damage() {
    let (root, disk) = filled();
    let (file, mut bytes) = (disk.log.newest_file(), fs::read(disk.log.newest_file()).unwrap());
    drop(disk);
    bytes.extend([0; 100]);
    fs::write(&file, bytes).unwrap();
    fs::write(file.with_file_name(format!("{:016}.raftlog", 2)), "").unwrap();
    assert_eq!(reopened(&root).unwrap().1.len(), 3);
}

#[test]
fn a_newer_folder_that_is_copied_over_an_older_one_opens() {
    let ((root, disk), old) = (filled(), tempfile::tempdir().unwrap());
    copy_folder(root.path(), old.path());
    disk.write(&[write(1, 5..=9)]).unwrap();
    disk.log.trim(image(1).at(), 0).unwrap();
    disk.write(&[write(1, 10..=12)]).unwrap();
    disk.save(&image(11)).unwrap();
    disk.log.trim(image(11).at(), 0).unwrap();
    drop(disk);
    let newest = reopened(&root).unwrap();
    copy_folder(root.path(), old.path());
    let [forked, damaged] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    [&forked, &damaged].iter().for_each(|it| copy_folder(old.path(), it.path()));
    for _ in 0..2 {
        assert_eq!(reopened(&old).unwrap(), newest);
    }

    // An old store that has run on has later files, and a disk that fails anyway keeps all of its own.
    let files = |root| scan::files_in(&folder(root).log(), "raftlog").unwrap();
    let last = files(&forked).pop().unwrap();
    let next = last.file_stem().unwrap().to_str().unwrap().parse::<u64>().unwrap() + 1;
    fs::copy(last, log::file_name(&folder(&forked).log(), next, "raftlog")).unwrap();
    assert_eq!(Watch::deleted_files(&folder(&forked)), None);
    fs::write(folder(&damaged).image(), "garbage").unwrap();
    let before = files(&damaged);
    assert!(reopened(&damaged).is_err() && files(&damaged) == before);
}

#[test]
#[should_panic(expected = "known bug tools-6")]
fn so_does_one_that_is_copied_over_a_folder_that_has_run_further() {
    let ((root, disk), (other, further)) = (filled(), filled());
    for index in 5..20 {
        further.write(&[write(2, [index])]).unwrap();
        further.save(&image(index - 1)).unwrap();
    }
    drop((disk, further));
    let copied = reopened(&root).unwrap();
    copy_folder(root.path(), other.path());
    assert_eq!(reopened(&other).ok(), Some(copied), "known bug tools-6");
}
