//! Errors that pass, and damage, leave every copy as it was.

use std::os::unix::fs::symlink;

use raft_engine::env::{FileSystem, Handle, Permission};

use super::*;

/// Its first page cannot be read, with the error of a bad sector.
const BAD_SECTOR: &str = "/proc/self/mem";

fn bytes_written_by_this_thread() -> usize {
    let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
}

#[test]
fn a_start_writes_the_last_append_again_and_no_other() {
    const BYTES: usize = 5 << 20;
    let (root, disk) = filled();
    for index in 5..=6 {
        let entries = vec![Entry { id: LogId { term: 1, index }, data: vec![1; BYTES].into() }];
        disk.write(&[Write { entries, ..write(1, []) }]).unwrap();
    }
    let file = disk.log.newest_file();
    drop(disk);
    let sound = fs::read(&file).unwrap();
    fs::write(&file, [&sound[..], &vec![0; 2 << 20]].concat()).unwrap();
    let before = bytes_written_by_this_thread();
    drop(open(&root).unwrap());
    let written = bytes_written_by_this_thread() - before;
    assert!((BYTES..BYTES + 1_000).contains(&written), "{written}");
    assert!(fs::read(&file).unwrap() == sound);
}

#[test]
fn after_one_sync_has_failed_no_other_succeeds() {
    let (root, view) = (tempfile::tempdir().unwrap(), View::default());
    let sound = view.create(root.path().join("sound")).unwrap();
    sound.sync().unwrap();
    view.open("/dev/null", Permission::ReadWrite).unwrap().sync().unwrap_err();
    sound.sync().unwrap_err();
}

#[test]
fn a_hole_before_sound_appends_is_damage_and_the_file_stays_whole() {
    // After a power loss, the count of appends can be too low to tell.
    for is_counted in [true, false] {
        let (root, disk) = filled();
        if is_counted {
            disk.check().unwrap();
        }
        let file = disk.log.newest_file();
        drop(disk);
        let sound = fs::read(&file).unwrap();
        let second = scan::appends_in(&sound).next().unwrap().0;
        for place in [0, second] {
            let mut holed = sound.clone();
            holed[place..place + 16].fill(0);
            fs::write(&file, &holed).unwrap();
            assert!(matches!(reopened(&root), Err(Trouble::Damaged(_))), "at byte {place}");
            assert!(fs::read(&file).unwrap() == holed, "at byte {place}");
        }
    }
}

#[test]
fn a_read_error_is_not_damage() {
    let (root, disk) = filled();
    drop(disk);
    let (image, kept) = (folder(&root).image(), root.path().join("kept"));
    fs::rename(&image, &kept).unwrap();
    symlink(BAD_SECTOR, &image).unwrap();
    assert!(matches!(reopened(&root), Err(Trouble::Unreadable(..))));
    assert!(matches!(folder(&root).read_through(), Err(Trouble::Unreadable(..))));
    fs::rename(&kept, &image).unwrap();
    folder(&root).read_through().unwrap();
    assert_eq!(reopened(&root).unwrap().1.len(), 3);
}

#[test]
fn a_read_error_in_a_replay_voids_it_and_cuts_nothing_off() {
    let (root, disk) = filled();
    let file = disk.log.newest_file();
    drop(disk);
    let torn = [fs::read(&file).unwrap(), vec![1; 100]].concat();
    fs::write(&file, &torn).unwrap();
    let view = View::default();
    let bad = view.open(BAD_SECTOR, Permission::ReadOnly).unwrap();
    io::Read::read(&mut view.new_reader(bad.into()).unwrap(), &mut [0]).unwrap_err();
    assert!(matches!(Log::open(&folder(&root).log(), view, 0), Err(Trouble::Unreadable(..))));
    assert!(fs::read(&file).unwrap() == torn);
}

#[test]
fn of_raft_engines_panics_only_a_gap_is_damage() {
    let no_thread = "called `Result::unwrap()` on an `Err` value: ThreadPoolBuildError".to_owned();
    assert!(matches!(log::trouble_of_panic(&no_thread), Trouble::Io(_)));

    let (root, disk) = filled();
    let file = disk.log.newest_file();
    drop(disk);
    let bytes = fs::read(&file).unwrap();
    let ends: Vec<_> = scan::appends_in(&bytes).map(|(end, _)| end).collect();
    fs::write(&file, [&bytes[..ends[1]], &bytes[ends[2]..]].concat()).unwrap();
    assert_eq!(reopened(&root).unwrap_err().to_string(), "raft/log has a gap");
}

#[test]
fn every_disk_that_is_set_aside_is_kept() {
    let (root, disk) = filled();
    drop(disk);
    let folder = folder(&root);
    for reason in ["first", "second"] {
        folder.set_aside(reason).unwrap();
        assert_eq!(folder.reason_for_setting_aside().unwrap(), reason);
        assert_eq!(reopened(&root).unwrap(), (0, vec![]));
    }
    fs::remove_dir_all(folder.raft()).unwrap();
    fs::rename(folder.store.join("damaged/1"), folder.raft()).unwrap();
    assert_eq!(reopened(&root).unwrap().1.len(), 3);
}
