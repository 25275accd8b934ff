use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use picket_history::{Grace, Reply, Source, Unlisted};
use rand::prelude::*;

use crate::*;

/// Its direction, hash, expiry, and first and last commitments.
type Htlc = (u8, [u8; 20], u32, u64, u64);

impl Host {
    pub fn retire(&mut self, channel: u64, htlc: Htlc) {
        self.add(Entry::RetiredHtlc { channel, htlc: postcard::to_stdvec(&htlc).unwrap() });
    }

    fn close(&mut self, channel: u64) {
        self.add(Entry::Closed { channel, close: vec![0; 300] });
    }

    /// The HTLCs of a commitment, and whether that is all of them.
    pub fn htlcs(&self, channel: u64, number: u64) -> (BTreeSet<Htlc>, bool) {
        let mut found = BTreeSet::new();
        let visit = |owner, htlc: &[u8]| {
            found.extend((owner == channel).then(|| postcard::from_bytes::<Htlc>(htlc).unwrap()));
        };
        let outcome = self.archive.visit_retired_htlcs(&self.history, &[(channel, number)], visit);
        found.retain(|htlc| (htlc.3..=htlc.4).contains(&number));
        (found, outcome.is_ok())
    }
}

fn htlc(first: u64, last: u64) -> Htlc {
    (1, [last as u8; 20], 800_000, first, last)
}

#[test]
fn a_commitments_htlcs_are_those_of_a_scan_across_eras_until_its_channel_has_closed() {
    let (mut host, random) = (Host::new(), &mut StdRng::seed_from_u64(1));
    let (mut all, mut commitments) = (Vec::new(), [0_u64; 10]);
    for number in 0..=530 {
        host.fold(number);
        for _ in 0..60 {
            let channel = 9 / random.random_range(1..=9);
            let last = &mut commitments[channel as usize];
            *last += random.random_range(0..3);
            let held = if random.random_ratio(1, 300) { 20_000 } else { 9 };
            let first = last.saturating_sub(random.random_range(0..held));
            let htlc = (random.random_range(0..2), random.random(), random.random(), first, *last);
            all.push((channel, htlc));
            host.retire(channel, htlc);
        }
    }
    let mut check = |host: &Host, all: &[(u64, Htlc)]| {
        for channel in (1..10).cycle().take(60) {
            let number = random.random_range(0..=commitments[channel as usize] + 1);
            let scan = all
                .iter()
                .filter(|(it, htlc)| *it == channel && (htlc.3..=htlc.4).contains(&number));
            assert_eq!(host.htlcs(channel, number), (scan.map(|it| it.1).collect(), true));
        }
    };
    check(&host, &all);

    host.close(1);
    host.fold(1024);
    all.retain(|(channel, _)| *channel != 1);
    let rows = host.runs(TableId::Penalty).iter().map(|run| run.rows).sum::<u64>();
    assert_eq!(rows, all.len() as u64, "the first era is rewritten");
    check(&host, &all);
    host.lose(TableId::Spans, 0);
    check(&host, &all);
}

#[test]
fn a_merge_drops_the_htlcs_of_closed_channels_and_no_others() {
    let (mut host, random) = (Host::new(), &mut StdRng::seed_from_u64(2));
    let mut open = Vec::from_iter((0..900).map(|_| random.random::<u64>()));
    open.iter()
        .for_each(|channel| [5, 6].into_iter().for_each(|it| host.retire(*channel, htlc(3, it))));
    for segments in [8, 16, 64] {
        open.drain(..200).for_each(|channel| host.close(channel));
        (0..2000).for_each(|_| host.close(random.random()));
        host.fold(segments);
    }
    assert_eq!(
        [TableId::Penalty, TableId::Spans].map(|table| host.runs(table)[0].rows),
        [600, 300]
    );
    assert!(open.iter().all(|it| host.htlcs(*it, 4) == ([htlc(3, 5), htlc(3, 6)].into(), true)));
}

#[test]
fn a_step_reads_no_closes_that_are_older_than_what_it_merges() {
    let mut host = Host::new();
    host.close(9);
    host.fold(64);
    host.lose(TableId::Closes, 0);
    [1, 2].into_iter().for_each(|channel| host.retire(channel, htlc(3, 5)));
    host.close(2);
    host.fold(128);
    assert_eq!(host.htlcs(1, 4), ([htlc(3, 5)].into(), true));
    assert_eq!(host.htlcs(2, 4), ([].into(), true));
}

#[test]
fn a_lost_run_is_an_error_and_the_others_are_still_searched() {
    let mut host = Host::new();
    for (last, segments) in [(5, 8), (6, 16), (7, 17)] {
        host.retire(1, htlc(3, last));
        host.fold(segments);
    }
    host.lose(TableId::Penalty, 0);
    let later = BTreeSet::from([htlc(3, 6), htlc(3, 7)]);
    assert_eq!(host.htlcs(1, 4), (later.clone(), false));
    assert_eq!(host.htlcs(1, 6), (later, true));
}

#[test]
fn runs_that_an_old_log_does_not_know_are_searched_too() {
    let mut host = Host::new();
    host.retire(1, htlc(3, 5));
    host.fold(8);
    host.history = History::default();
    assert_eq!(host.htlcs(1, 4).0, [htlc(3, 5)].into());
}

#[test]
fn a_segment_that_was_folded_as_written_off_is_searched_once_it_is_put_back() {
    let mut host = Host::new();
    host.retire(1, htlc(3, 5));
    host.fold(2);
    let file = host.write_off(1);
    host.fold(8);
    assert_eq!(host.htlcs(1, 4).0, [].into());
    fs::write(host.folder.path().join("0000000001.segment"), file).unwrap();
    host.fold(16);
    assert_eq!(host.htlcs(1, 4).0, [htlc(3, 5)].into());
}

/// An HTLC in each of two steps.
fn with_two_runs() -> (Host, BTreeSet<Htlc>) {
    let mut host = Host::new();
    for (last, segments) in [(5, 8), (6, 16)] {
        host.retire(1, htlc(3, last));
        host.fold(segments);
    }
    (host, [htlc(3, 5), htlc(3, 6)].into())
}

#[test]
fn the_runs_of_a_lost_manifest_are_searched_even_once_it_is_written_off() {
    let (mut host, all) = with_two_runs();
    let manifest = host.history.manifest().unwrap().clone();
    fs::remove_file(host.archive.shelf().path(&manifest)).unwrap();
    host.restart();
    assert_eq!(host.htlcs(1, 4), (all.clone(), false));
    host.apply(Change::RunsWrittenOff(vec![manifest.root.hash]));
    host.fold(64);
    assert_eq!(host.htlcs(1, 4).0, all);
}

#[test]
fn a_backup_that_took_the_history_before_a_fold_and_the_store_after_it_has_all_htlcs() {
    let (mut host, mut all) = with_two_runs();
    all.insert(htlc(3, 7));
    host.retire(1, htlc(3, 7));
    host.fold(23);
    let backup = host.back_up();
    host.fold(24);
    fs::remove_dir_all(host.folder.path()).unwrap();
    host.put_back(&backup);
    assert_eq!(host.htlcs(1, 4).0, all);
}

#[test]
fn the_files_that_a_written_off_run_was_made_from_are_searched_and_kept() {
    assert_eq!(with_unlisted_files().htlcs(1, 4).0, [5, 6, 7].map(|last| htlc(3, last)).into());
}

/// The one other host that answers.
#[derive(Clone)]
struct Other(Arc<Host>);

impl Source for Other {
    fn ask(&self, name: &str, bytes: Range<u64>, reply: Reply) {
        reply(self.0.archive.shelf().read(name, bytes));
    }
}

impl OtherHosts for Other {
    fn copies(&self, number: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        Box::new(std::iter::once(self.0.archive.file(number)))
    }

    fn unlisted(&self, first: u64, last: u64) -> Vec<Unlisted> {
        vec![self.0.archive.unlisted(&self.0.history, first, last)]
    }

    fn foreign_segment(&self, name: &str) -> Option<Vec<u8>> {
        self.0.archive.foreign_segment(name).ok()
    }

    fn sources(&self) -> Vec<Box<dyn Source>> {
        vec![Box::new(self.clone())]
    }
}

impl Host {
    fn blank_beside(other: Host) -> Self {
        let (folder, history) = (TempDir::new().unwrap(), other.history.clone());
        let archive = Archive::new(folder.path().into(), Box::new(Other(other.into())));
        Self { folder, archive, history }
    }

    /// Copies all that it wants, and then loses the other host.
    fn outlive_the_other(&mut self) {
        self.archive.gather_unlisted(&self.history, &|_| true).unwrap();
        (0..3).for_each(|_| _ = self.archive.copy_runs(&self.history, &|_| true));
        assert_eq!(self.archive.holding(&self.history).remarks().next(), None);
        self.archive.sweep(&self.history, Grace::NONE).unwrap();
        self.restart();
    }
}

/// Two runs and a segment have the HTLCs of a run that is written off.
fn with_unlisted_files() -> Host {
    let (mut host, _) = with_two_runs();
    host.retire(1, htlc(3, 7));
    host.fold(17);
    let backup = host.back_up();
    host.fold(64);
    let lost = host.lose(TableId::Penalty, 0);
    host.put_back(&backup);
    host.apply(Change::RunsWrittenOff(vec![lost.root.hash]));
    host.fold(72);
    host
}

#[test]
fn unlisted_files_are_searched_on_other_hosts() {
    let blank = Host::blank_beside(with_unlisted_files());
    assert_eq!(blank.htlcs(1, 4).0, [5, 6, 7].map(|last| htlc(3, last)).into());
}

#[test]
fn a_replaced_host_copies_unlisted_files() {
    let mut blank = Host::blank_beside(with_unlisted_files());
    blank.outlive_the_other();
    assert_eq!(blank.htlcs(1, 4).0, [5, 6, 7].map(|last| htlc(3, last)).into());
}

#[test]
fn a_replaced_host_copies_the_htlcs_that_an_old_store_never_had() {
    let (mut host, mut all) = with_two_runs();
    let (old, backup) = (host.history.clone(), host.back_up());
    all.insert(htlc(3, 7));
    host.retire(1, htlc(3, 7));
    host.fold(24);
    host.history = old;
    host.put_back(&backup);
    let mut blank = Host::blank_beside(host);
    assert_eq!(blank.htlcs(1, 4).0, all, "before the copy");
    blank.outlive_the_other();
    assert_eq!(blank.htlcs(1, 4).0, all);
}

#[test]
fn a_lost_run_is_folded_again_from_a_backup_that_lacks_the_later_segments() {
    let mut host = Host::new();
    host.retire(1, htlc(3, 5));
    host.seal(8);
    host.archive.save(&host.history).unwrap();
    let backup = host.back_up();
    host.fold(17);
    let lost = host.lose(TableId::Penalty, 0);
    host.put_back(&backup);
    while host.archive.refold(&host.history).unwrap() {}
    assert!(host.archive.shelf().holds(&lost));
}

/// Its log has lost segment 17, which has an HTLC.
fn with_an_old_store() -> (Host, BTreeSet<Htlc>) {
    let (mut host, mut all) = with_two_runs();
    let old = host.history.clone();
    all.insert(htlc(3, 7));
    host.retire(1, htlc(3, 7));
    host.fold(17);
    host.history = old;
    host.restart();
    (host, all)
}

#[test]
fn a_segment_that_an_old_store_never_had_is_searched_before_and_after_another_takes_its_number() {
    let (mut host, all) = with_an_old_store();
    assert_eq!(host.htlcs(1, 4).0, all, "past the tip");
    host.seal(17);
    assert_eq!(host.htlcs(1, 4).0, all, "in the place of one that is not saved yet");
    host.fold(24);
    assert_eq!(host.htlcs(1, 4).0, all, "set aside");
}

#[test]
fn such_a_segment_is_searched_by_a_host_that_was_away_until_its_number_was_folded() {
    let ((mut away, all), (mut other, _)) = (with_an_old_store(), with_two_runs());
    other.fold(24);
    let mut runs = other.back_up();
    runs.retain(|(path, _)| path.extension().is_some_and(|it| it == "run"));
    for (path, _) in &mut runs {
        *path = away.archive.shelf().folder().join(path.file_name().unwrap());
    }
    away.put_back(&runs);
    away.history = other.history;
    assert_eq!(away.htlcs(1, 4), (all, true));
}

#[test]
fn a_replaced_host_finds_such_a_segment_on_another_and_copies_it() {
    for segments in [16, 24] {
        let (mut host, all) = with_an_old_store();
        host.fold(segments);
        let mut blank = Host::blank_beside(host);
        assert_eq!(blank.htlcs(1, 4).0, all);
        blank.outlive_the_other();
        assert_eq!(blank.htlcs(1, 4).0, all);
    }
}
