//! The runs' files: blocks from other hosts, copying and scrubbing.

mod common;

use std::ops::Range;
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use picket_history::run::{self, Cause, Gap, Run, Table, TableId};
use picket_history::{
    Archive, Caller, Change, Entry, Error, History, OtherHosts, Reply, Shelf, Source,
};
use tempfile::TempDir;

const ROWS: u64 = 600;

struct Padded;

impl Table for Padded {
    const ID: TableId = TableId::Penalty;
    type Key = u64;
    type Row = (u64, String);
    type Sums = ();

    fn key(row: &Self::Row) -> u64 {
        row.0
    }

    fn sums(_: &Self::Row) {}
}

fn rows() -> Vec<(u64, String)> {
    (0..ROWS).map(|key| (key, format!("{key:1000}"))).collect()
}

/// The way to another host, which fails after so many answers.
#[derive(Clone)]
struct Way {
    to: Arc<Archive>,
    state: Arc<Mutex<WayState>>,
}

#[derive(Default)]
struct WayState {
    answers: usize,
    most_answers: Option<usize>,
    /// If it is silent.
    unanswered: Option<Vec<Reply>>,
}

impl Source for Way {
    fn ask(&self, name: &str, bytes: Range<u64>, reply: Reply) {
        let state = &mut *self.state.lock();
        if let Some(unanswered) = &mut state.unanswered {
            unanswered.push(reply);
        } else if state.most_answers.is_some_and(|most| state.answers >= most) {
            reply(Err(io::Error::other("it is away")));
        } else {
            state.answers += 1;
            reply(self.to.shelf().read(name, bytes));
        }
    }
}

struct Ways(Vec<Way>);

impl OtherHosts for Ways {
    fn copies(&self, _: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        Box::new(std::iter::empty())
    }

    fn sources(&self) -> Vec<Box<dyn Source>> {
        self.0.iter().map(|way| Box::new(way.clone()) as _).collect()
    }
}

/// A blank host, and two that hold `runs`.
struct Hosts {
    blank: Archive,
    ways: [Way; 2],
    runs: Vec<Run>,
    folder: TempDir,
}

impl Hosts {
    fn new(count: u64) -> Self {
        let (folder, mut runs) = (TempDir::new().unwrap(), Vec::new());
        let ways = ["a", "b"].map(|name| {
            let to = Arc::new(Archive::new(folder.path().join(name), Box::new(Ways(vec![]))));
            let write = |segment| {
                let mut draft = to.shelf().draft().unwrap();
                let run = run::write::<Padded>(segment, segment, rows(), &mut draft).unwrap();
                to.shelf().keep(draft, &run).map(|()| run).unwrap()
            };
            runs = (1..=count).map(write).collect();
            Way { to, state: Arc::default() }
        });
        let blank = Archive::new(folder.path().join("blank"), Box::new(Ways(ways.to_vec())));
        Self { blank, ways, runs, folder }
    }

    fn shelf(&self) -> &Shelf {
        self.blank.shelf()
    }

    fn allow(&self, answers: Option<usize>) {
        for way in &self.ways {
            *way.state.lock() = WayState { most_answers: answers, ..WayState::default() };
        }
    }

    fn answers(&self) -> usize {
        self.ways.iter().map(|way| way.state.lock().answers).sum()
    }

    /// The files that are missing and lost after one turn of copying.
    fn restock(&self) -> (u64, u64) {
        _ = self.shelf().restock(&self.shelf().take_stock(&self.runs), &|_| true);
        self.shelf().take_stock(&self.runs);
        (self.shelf().stock().missing, self.shelf().stock().lost)
    }

    /// Requires all of a run's rows, or a gap.
    fn read(&self, run: usize) -> Result<(), Cause> {
        match self.runs[run].all::<Padded>(self.shelf()).collect::<Result<Vec<_>, _>>() {
            Err(Error::Gap(Gap { cause, .. })) => return Err(cause),
            read => assert!(read.unwrap() == rows()),
        }
        Ok(())
    }

    fn flip(&self, shelf: &Shelf, offset: usize) {
        let mut bytes = fs::read(shelf.path(&self.runs[0])).unwrap();
        bytes[offset] ^= 1;
        fs::write(shelf.path(&self.runs[0]), bytes).unwrap();
    }
}

#[test]
fn at_each_point_of_its_copy_a_blank_host_answers_rightly_or_not_at_all_and_then_goes_on_from_there()
 {
    let hosts = Hosts::new(2);
    let pieces: usize = hosts.runs.iter().map(|run| run.bytes().div_ceil(1 << 16) as usize).sum();
    for each in 0..pieces / 2 {
        _ = fs::remove_dir_all(hosts.folder.path().join("blank"));
        hosts.allow(Some(each));
        let has_first = 4 * each >= pieces;
        assert_eq!(hosts.restock(), (2 - u64::from(has_first), 0));
        assert_eq!(hosts.read(0).is_ok(), has_first);
        assert_eq!(hosts.read(1), Err(Cause::Unavailable));

        hosts.allow(None);
        assert_eq!([0, 1].map(|run| hosts.read(run)), [Ok(()); 2]);
        hosts.allow(None);
        assert_eq!(hosts.restock(), (0, 0));
        // A hole in the part is mended block by block.
        assert!(hosts.answers() <= pieces - 2 * each + 4, "{each}: {}", hosts.answers());
        hosts.allow(Some(0));
        assert_eq!([0, 1].map(|run| hosts.read(run)), [Ok(()); 2]);
    }
}

#[test]
fn two_damaged_files_and_a_torn_part_make_one_sound_copy() {
    let hosts = Hosts::new(1);
    for offset in (200_000..590_000).step_by(65_536) {
        hosts.flip(hosts.ways[0].to.shelf(), offset);
        hosts.flip(hosts.ways[1].to.shelf(), offset - 32_768);
    }
    let parts = hosts.folder.path().join("blank/parts");
    fs::create_dir_all(&parts).unwrap();
    fs::write(parts.join(hosts.runs[0].file_name()), [0; 70_001]).unwrap();
    fs::write(parts.join("of-a-run-that-was-merged"), []).unwrap();
    assert_eq!(hosts.restock(), (0, 0));
    hosts.allow(Some(0));
    assert_eq!((hosts.read(0), fs::read_dir(parts).unwrap().count()), (Ok(()), 0));
}

#[test]
fn a_silent_host_holds_up_no_read_and_no_copy() {
    let hosts = Hosts::new(2);
    hosts.ways[0].state.lock().unanswered = Some(Vec::new());
    assert_eq!((hosts.read(0), hosts.restock()), (Ok(()), (0, 0)));
}

#[test]
fn damage_that_a_read_or_a_scrub_meets_counts_as_missing_until_it_is_mended() {
    let hosts = Hosts::new(1);
    hosts.restock();
    let scrub = || _ = hosts.shelf().scrub(&hosts.runs[0], |_| {});
    for meet in [&scrub as &dyn Fn(), &|| _ = hosts.read(0)] {
        hosts.flip(hosts.shelf(), 300_000);
        hosts.allow(Some(0));
        assert_eq!(hosts.restock(), (0, 0));
        meet();
        assert_eq!(hosts.restock(), (1, 0));
        hosts.allow(None);
        assert_eq!((hosts.restock(), hosts.answers() <= 2), ((0, 0), true));
        hosts.allow(Some(0));
        assert_eq!(hosts.read(0), Ok(()));
    }
}

#[test]
fn a_block_is_lost_only_on_the_word_of_all_and_until_a_copy_is_put_back() {
    let hosts = Hosts::new(2);
    hosts.ways.iter().for_each(|way| hosts.flip(way.to.shelf(), 300_000));
    hosts.ways[1].state.lock().most_answers = Some(0);
    assert_eq!((hosts.read(0), hosts.restock()), (Err(Cause::Unavailable), (1, 0)));
    hosts.allow(None);
    assert_eq!((hosts.read(0), hosts.restock()), (Err(Cause::Lost), (0, 1)));
    assert!(hosts.shelf().holds(&hosts.runs[0]), "its other blocks get their third copy");
    hosts.allow(Some(0));
    assert_eq!(hosts.restock(), (0, 1));

    hosts.allow(None);
    hosts.flip(hosts.ways[1].to.shelf(), 300_000);
    assert_eq!(hosts.restock(), (0, 0));
}

#[test]
fn a_copy_leaves_a_full_disk_to_the_store_and_says_so() {
    let hosts = Hosts::new(1);
    hosts.shelf().restock(&hosts.shelf().take_stock(&hosts.runs), &|_| false).unwrap_err();
    assert!(hosts.answers() == 0 && hosts.shelf().stock().fault.unwrap().contains("space"));
    assert_eq!((hosts.restock(), hosts.shelf().stock().fault), ((0, 0), None));
}

#[test]
fn a_scan_of_another_hosts_file_takes_few_round_trips_and_stops_with_its_caller() {
    let hosts = Hosts::new(1);
    hosts.allow(Some(5));
    assert_eq!(hosts.read(0), Ok(()));
    let gone = Caller::default().interest();
    let first = gone.serve(|| hosts.runs[0].all::<Padded>(hosts.shelf()).next());
    assert!(matches!(first, Some(Err(Error::Abandoned))));
}

#[test]
fn a_draft_that_is_not_its_run_gets_no_name_and_no_name_leads_out_of_the_folder() {
    let hosts = Hosts::new(1);
    let mut draft = hosts.shelf().draft().unwrap();
    run::write::<Padded>(2, 2, rows(), &mut draft).unwrap();
    assert!(
        hosts.shelf().keep(draft, &hosts.runs[0]).is_err() && !hosts.shelf().holds(&hosts.runs[0])
    );

    let path = hosts.ways[0].to.shelf().path(&hosts.runs[0]);
    for name in [path.to_str().unwrap(), &format!("../runs/{}", hosts.runs[0].file_name()), ".."] {
        let refusal = hosts.ways[0].to.shelf().read(name, 0..1).unwrap_err();
        assert_eq!(refusal.kind(), io::ErrorKind::InvalidInput);
    }
}

#[test]
fn a_host_is_complete_only_once_it_has_counted_the_runs_of_the_latest_manifest() {
    let (hosts, mut history) = (Hosts::new(0), Some(History::default()));
    for _ in 0..2 {
        for _ in 0..8 {
            let entry = Entry::RetiredHtlc { channel: 0, htlc: vec![0; 1 << 20] };
            History::apply(&mut history, Change::Add(entry));
        }
        let maker = &hosts.ways[0].to;
        history = history.map(|history| common::fold_all(maker, history));
        let history = history.as_ref().unwrap();
        let is_complete = |host: &Archive| host.holding(history).is_complete();
        assert!(is_complete(maker) && !is_complete(&hosts.blank));
        hosts.allow(Some(0));
        assert!(hosts.blank.copy_runs(history, &|_| true).is_err() && !is_complete(&hosts.blank));
        hosts.allow(None);
        while hosts.blank.copy_runs(history, &|_| true).unwrap() {}
        assert!(is_complete(&hosts.blank));
        assert!(hosts.blank.holds_whole(&maker.folded(history).unwrap()));
    }
}

#[test]
fn a_blank_host_copies_what_remains_of_runs_that_are_written_off() {
    let (hosts, mut history) = (Hosts::new(0), Some(History::default()));
    for _ in 0..16 {
        let entry = Entry::RetiredHtlc { channel: 0, htlc: vec![0; 1 << 20] };
        History::apply(&mut history, Change::Add(entry));
    }
    let maker = &hosts.ways[0].to;
    history = history.map(|history| common::fold_all(maker, history));
    let folded = maker.folded(history.as_ref().unwrap()).unwrap();
    let [gone, remains] = [0, 1].map(|place| &folded.parts(TableId::Penalty)[place].run);
    maker.shelf().remove(gone).unwrap();
    History::apply(&mut history, Change::RunsWrittenOff(vec![gone.root.hash, remains.root.hash]));

    let history = history.unwrap();
    (0..2).for_each(|_| _ = hosts.blank.copy_runs(&history, &|_| true));
    assert!(hosts.shelf().holds(remains));
    assert_eq!(hosts.blank.holding(&history).remarks().count(), 0);
}

#[test]
fn a_last_copy_that_cannot_be_opened_is_a_fault_and_not_a_loss() {
    for has_its_size in [false, true] {
        let mut hosts = Hosts::new(1);
        // Root opens any file, but not a folder.
        let path = hosts.shelf().path(&hosts.runs[0]);
        fs::create_dir_all(path.join("so that it has a size")).unwrap();
        if has_its_size {
            let root = &mut hosts.runs[0].root;
            (root.offset, root.length) = (fs::metadata(path).unwrap().len(), 0);
        }
        hosts.ways.iter().for_each(|way| way.to.shelf().remove(&hosts.runs[0]).unwrap());
        assert!(hosts.shelf().scrub(&hosts.runs[0], |_| {}).is_err());
        assert_eq!(hosts.restock(), (1, 0));
        assert!(hosts.shelf().stock().fault.unwrap().contains("permissions"));
    }
}
