//! Folding, deleting what it replaces, and a store that is put back.

mod common;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::{fs, io};

use common::fold_all;
use picket_history::run::{Run, TableId};
use picket_history::{
    Archive, Change, Entry, Error, Forward, Grace, History, OtherHosts, Progress, Standing,
};
use tempfile::TempDir;

/// Two hosts that have nothing.
struct Blank;

impl OtherHosts for Blank {
    fn copies(&self, _: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        Box::new(std::iter::empty())
    }
}

struct Host(TempDir);

impl Host {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    /// A new process on its disk.
    fn start(&self) -> Archive {
        Archive::new(self.0.path().into(), Box::new(Blank))
    }

    fn segment(&self, number: u64) -> PathBuf {
        self.0.path().join(format!("{number:010}.segment"))
    }

    /// Its segments and runs.
    fn files(&self) -> BTreeSet<PathBuf> {
        let folders = [self.0.path().into(), self.start().shelf().folder()];
        let files = folders.into_iter().flat_map(fs::read_dir).flatten();
        files.map(|file| file.unwrap().path()).filter(|it| it.extension().is_some()).collect()
    }

    fn files_named_by(&self, history: &History) -> BTreeSet<PathBuf> {
        let archive = self.start();
        let segments = (history.folded() + 1..=history.tip().number).map(|it| self.segment(it));
        let folded = archive.folded(history).unwrap();
        folded.runs().map(|run| archive.shelf().path(run)).chain(segments).collect()
    }

    /// Saves more segments, each with one forward of that fee.
    fn grow(&self, mut history: History, segments: u64, fee_msat: u64) -> History {
        for _ in 0..segments {
            let (unix_ms, incoming_scid, outgoing_scid) = (history.tip().number, 1, 2);
            let forward =
                Forward { unix_ms, incoming_scid, outgoing_scid, amount_msat: 9, fee_msat };
            history = changed(history, [Entry::Forward(forward), filler()].map(Change::Add));
            self.start().save(&history).unwrap();
            history = changed(history.clone(), [Change::Saved(history.tip().number)]);
        }
        history
    }

    /// Does one step, and deletes nothing.
    fn fold(&self, history: &History) -> History {
        history.after(&self.start().fold(history).unwrap().unwrap())
    }
}

/// It ends a segment, and no table keeps it.
fn filler() -> Entry {
    Entry::RetiredHtlc { channel: 0, htlc: vec![0xff; 1 << 20] }
}

fn changed(history: History, changes: impl IntoIterator<Item = Change>) -> History {
    let mut history = Some(history);
    changes.into_iter().for_each(|change| History::apply(&mut history, change));
    history.unwrap()
}

fn at_level_2() -> History {
    changed(History::default(), [Change::BeganFolding])
}

fn spans(host: &Host, history: &History, table: TableId) -> Vec<(u64, u64)> {
    let parts = host.start().folded(history).unwrap().parts(table).to_vec();
    parts.iter().map(|part| (part.run.label.first, part.run.label.last)).collect()
}

fn first_run(host: &Host, history: &History, table: TableId) -> Run {
    host.start().folded(history).unwrap().parts(table)[0].run.clone()
}

#[test]
fn converting_makes_the_files_that_folding_in_step_does_and_leaves_no_other() {
    let [converting, in_step] = [(); 2].map(|()| Host::new());
    let converted = fold_all(&converting.start(), converting.grow(History::default(), 75, 1));
    let grow = |history, _| fold_all(&in_step.start(), in_step.grow(history, 5, 1));
    assert_eq!((0..15).fold(at_level_2(), grow).manifest(), converted.manifest());
    for host in [converting, in_step] {
        assert_eq!(spans(&host, &converted, TableId::Segments), [(1, 64), (65, 72)]);
        assert_eq!(host.files(), host.files_named_by(&converted));
    }
}

#[test]
fn level_1_folds_nothing_and_an_image_of_either_level_restores_all() {
    let host = Host::new();
    let old = host.grow(History::default(), 8, 1);
    assert!(host.start().fold(&old).unwrap().is_none() && matches!(old.image(), Change::Image(_)));
    let new = host.grow(fold_all(&host.start(), old.clone()), 1, 1);
    for history in [old, new] {
        let image = postcard::to_stdvec(&history.image()).unwrap();
        assert!(image.len() < 400);
        assert_eq!(changed(History::default(), [postcard::from_bytes(&image).unwrap()]), history);
    }
}

#[test]
fn a_segment_that_the_log_still_carries_is_not_folded() {
    let host = Host::new();
    let history = changed(host.grow(at_level_2(), 7, 1), [Change::Add(filler())]);
    assert_eq!((history.tip().number, host.start().fold(&history).unwrap()), (8, None));
}

#[test]
fn a_host_that_lacks_any_new_file_reports_no_step_and_deletes_nothing() {
    let host = Host::new();
    let before = host.fold(&host.grow(at_level_2(), 16, 1));
    let step = host.start().fold(&before).unwrap().unwrap();
    let (after, done) = (before.after(&step), Progress::Done(step));
    assert_eq!(host.start().fold_report(&before, done.clone()).progress, done);
    let all = host.files();
    for file in host.files_named_by(&after) {
        let bytes = fs::read(&file).unwrap();
        fs::write(&file, &bytes[1..]).unwrap();
        assert_ne!(host.start().fold_report(&before, done.clone()).progress, done);
        assert_eq!(host.start().fold_report(&after, done.clone()).holds, None);
        _ = host.start().sweep(&after, Grace::NONE);
        assert_eq!(host.files(), all);
        fs::write(file, bytes).unwrap();
    }
}

#[test]
fn replaced_files_stay_for_a_day_and_the_oldest_go_first_if_room_is_short() {
    let host = Host::new();
    let first = host.fold(&host.grow(at_level_2(), 16, 1));
    let (second, all) = (host.fold(&first), host.files());
    host.start().sweep(&second, Grace::USUAL).unwrap();
    assert_eq!(host.files(), all);
    host.start().sweep(&second, Grace { bytes: 12 << 20, ..Grace::USUAL }).unwrap();
    assert_eq!(host.files(), &host.files_named_by(&first) | &host.files_named_by(&second));
}

#[test]
fn a_store_that_is_put_back_deletes_nothing_that_its_log_never_had() {
    let host = Host::new();
    let backup = host.fold(&host.grow(at_level_2(), 12, 1));
    let lost_log = host.fold(&host.grow(backup.clone(), 4, 1));
    let (its_files, its_segment) = (host.files_named_by(&lost_log), fs::read(host.segment(16)));

    host.start().sweep(&backup, Grace::NONE).unwrap();
    let mut other = host.grow(backup, 52, 2);
    while other.is_fold_due() {
        other = host.fold(&other);
    }
    // As on a host that was away, and has copied the runs.
    fs::write(host.segment(16), its_segment.unwrap()).unwrap();
    let archive = host.start();
    archive.sweep(&other, Grace::NONE).unwrap();

    let strays = archive.strays(&other);
    assert_eq!(Vec::from_iter(strays.iter().map(|it| it.runs().next())), [lost_log.manifest()]);
    let unnamed = &host.files() - &host.files_named_by(&other);
    assert_eq!(unnamed, &its_files | &[host.segment(16)].into());
}

#[test]
fn runs_that_no_host_has_are_made_again_from_an_older_manifest_and_the_segments_since() {
    let host = Host::new();
    let first = fold_all(&host.start(), host.grow(at_level_2(), 8, 1));
    let (grown, before) = (host.grow(first, 16, 1), host.files());
    let history = host.fold(&host.fold(&grown));
    let all = host.files();
    all.difference(&before).for_each(|file| fs::remove_file(file).unwrap());
    assert_eq!([(); 2].map(|()| host.start().refold(&history).unwrap()), [true, false]);
    assert_eq!(host.files(), all);
}

#[test]
fn folding_again_gets_past_a_segment_that_is_written_off_between_two_steps() {
    let host = Host::new();
    let history = host.grow(at_level_2(), 16, 1);
    fs::remove_file(host.segment(9)).unwrap();
    let losses = host.start().write_off(&history, 0, |_| 16).unwrap().losses;
    let history = changed(history, losses.into_iter().map(Entry::WrittenOff).map(Change::Add));
    let history = host.fold(&host.fold(&history));
    fs::remove_dir_all(host.start().shelf().folder()).unwrap();
    assert_eq!([(); 2].map(|()| host.start().refold(&history).unwrap()), [true, false]);
    assert!(host.files().is_superset(&host.files_named_by(&history)));
}

#[test]
fn the_log_alone_shows_damage_below_a_gap() {
    let host = Host::new();
    let history = host.grow(at_level_2(), 4, 1);
    fs::remove_file(host.0.path().join("hashes")).unwrap();
    fs::remove_file(host.segment(3)).unwrap();
    let mut bytes = fs::read(host.segment(2)).unwrap();
    bytes[500_000] ^= 1;
    fs::write(host.segment(2), bytes).unwrap();
    let archive = host.start();
    assert!(archive.mend(&history).is_err());
    assert_eq!(archive.holding(&history).lost, 2);
}

#[test]
fn a_lost_segment_holds_folding_up_until_it_is_written_off_and_a_copy_is_never_deleted() {
    let host = Host::new();
    let history = host.grow(at_level_2(), 9, 1);
    let copy = fs::read(host.segment(3)).unwrap();
    fs::remove_file(host.segment(3)).unwrap();
    assert!(matches!(host.start().fold(&history), Err(Error::Lost(3))));

    let losses = host.start().write_off(&history, 0, |_| 9).unwrap().losses;
    let history = changed(history, losses.iter().copied().map(Entry::WrittenOff).map(Change::Add));
    fs::write(host.segment(3), copy).unwrap();
    let history = fold_all(&host.start(), host.grow(history, 7, 1));
    assert_eq!(host.start().folded(&history).unwrap().losses(), losses);
    assert_eq!(&host.files() - &host.files_named_by(&history), [host.segment(3)].into());
}

#[test]
fn a_lost_run_fails_its_merge_and_is_passed_over_once_it_is_written_off() {
    let host = Host::new();
    let history = fold_all(&host.start(), host.grow(at_level_2(), 56, 1));
    let history = host.grow(history, 8, 1);
    let lost = first_run(&host, &history, TableId::Segments);
    fs::remove_file(host.start().shelf().path(&lost)).unwrap();
    assert!(matches!(host.start().fold(&history), Err(Error::Gap(gap)) if gap.label == lost.label));

    for (root, expected) in [
        (lost.root.hash, [(1, 8), (9, 64)]),
        (history.manifest_root().unwrap(), [(1, 56), (57, 64)]),
    ] {
        let history = changed(history.clone(), [Change::RunsWrittenOff(vec![root])]);
        if let Some(manifest) = history.manifest().filter(|it| it.root.hash == root) {
            fs::remove_file(host.start().shelf().path(manifest)).unwrap();
        }
        assert!(host.start().fold_report(&history, Progress::Willing).holds.is_some());
        host.start().sweep(&history, Grace::USUAL).unwrap();
        let after = host.fold(&history);
        assert_eq!(spans(&host, &after, TableId::Segments), expected);
        let standing = host.start().folded(&after).unwrap().parts(TableId::Segments)[0].standing;
        assert_eq!(standing, Standing::WrittenOff);
    }
}

#[test]
fn stretches_that_are_folded_apart_give_a_nodes_manifest_and_files() {
    let (node, lab) = (Host::new(), Host::new());
    let entries = (0..83).flat_map(|number| {
        let (unix_ms, fee_msat) = (number * 10_000_000, number);
        let forward =
            Forward { unix_ms, incoming_scid: 1, outgoing_scid: 2, amount_msat: 9, fee_msat };
        let htlc = postcard::to_stdvec(&(1_u8, [0_u8; 20], 9_u32, number, number)).unwrap();
        let retired = Entry::RetiredHtlc { channel: number + 20, htlc };
        [
            Entry::Forward(forward),
            retired,
            Entry::Closed { channel: number, close: vec![] },
            filler(),
        ]
    });
    let stepwise = fold_all(&node.start(), changed(at_level_2(), entries.clone().map(Change::Add)));
    let mut entries = entries;
    let bulk = lab.start().fold_in_bulk(8, |_| entries.next()).unwrap();
    lab.start().save(&bulk).unwrap();
    assert!(changed(bulk, [Change::Saved(83)]) == stepwise);
    assert_eq!(lab.files(), lab.files_named_by(&stepwise));
}

#[test]
fn a_blank_host_is_not_whole_while_the_manifest_is_lost() {
    let (host, blank) = (Host::new(), Host::new());
    let (history, blank) = (host.fold(&host.grow(at_level_2(), 8, 1)), blank.start());
    assert!(blank.copy_runs(&history, &|_| true).is_err());
    let holding = blank.holding(&history);
    assert_eq!((holding.runs.lost, holding.is_complete()), (1, false));
}
