//! A fixture's history gives the same answers once it is folded, and after a kill at any point of that.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use picket_channel::RetiredHtlc;
use picket_history::{Change, Entry, Grace, History, OwnKind, OwnPage};
use picket_log::{BoxError, Replica};
use picket_router::{Item, Record};
use picket_testbed::{Host, isolated};

use crate::open::Unpacked;
use crate::trouble::{read_log, with_store};

/// No fixture has enough segments for a fold. These make two steps, and add no row.
fn filler() -> impl Iterator<Item = Change> {
    let entry = Entry::RetiredHtlc { channel: u64::MAX, htlc: vec![0xff; 1 << 20] };
    std::iter::repeat_n(Change::Add(entry), 16)
}

struct Unread;

impl Replica for Unread {
    fn reset(&mut self) {}

    fn apply(&mut self, _: &[u8]) -> Result<(), BoxError> {
        Ok(())
    }
}

/// Appends the filler to the log of a stopped cluster.
pub fn lengthen(cluster: &Unpacked) {
    let records = Vec::from_iter(filler().map(|it| Record::of(&Item::History(it)).bytes().into()));
    let (config, level) = (cluster.config(Host::ALL[0]), picket_format::Level::NEWEST);
    let append = || picket_testbed::hold_epoch(&config, level, &mut Unread, &records);
    with_store(cluster, append).unwrap();
}

/// Whether the log has adopted the step that holds all of the fixture's own history.
pub fn is_converted(cluster: &Unpacked) -> bool {
    let runs = files(&cluster.config(Host::ALL[0]).node_dir().join("history"));
    runs.iter().any(|run| run.to_str().unwrap().contains("manifest-0000000001-0000000016"))
}

/// The segments and runs.
fn files(folder: &Path) -> BTreeSet<PathBuf> {
    let files = [folder.into(), folder.join("runs")].into_iter().flat_map(fs::read_dir).flatten();
    files.map(|file| file.unwrap().path()).filter(|it| it.extension().is_some()).collect()
}

/// What a new process says.
fn answers(folder: &Path, history: &History, commitments: &[(u64, u64)]) -> Vec<String> {
    let archive = picket_lab::lone_archive(folder);
    let mut htlcs = BTreeSet::new();
    let visit = |channel, bytes: &[u8]| {
        let Ok(htlc) = postcard::from_bytes::<RetiredHtlc>(bytes) else { return };
        let holds =
            |it: &(u64, u64)| it.0 == channel && (htlc.first.0..=htlc.last.0).contains(&it.1);
        htlcs.extend(commitments.iter().any(holds).then(|| (channel, bytes.to_vec())));
    };
    archive.visit_retired_htlcs(history, commitments, visit).unwrap();
    assert!(!htlcs.is_empty());
    let own = |kind| {
        let (indices, created_unix_s) = (0..=u64::MAX, 0..=u64::MAX);
        let page =
            OwnPage { kind, indices, created_unix_s, only_paid: false, limit: 99, from_end: false };
        let all = archive.own_page(history, &page).unwrap().into_iter();
        Vec::from_iter(
            all.map(|own| (archive.find_own(history, kind, own.hash, None).unwrap(), own)),
        )
    };
    vec![
        format!("{htlcs:?}"),
        format!("{:?}", archive.forwards(history, 0..u64::MAX, 0, usize::MAX).unwrap()),
        format!("{:?}", archive.books(history, 0..u64::MAX).unwrap().lines),
        {
            let mut blocks = Vec::new();
            archive.blocks(history, |block| blocks.push(block)).unwrap();
            format!("{blocks:?}")
        },
        format!("{:?}", archive.actions(history, 0..u64::MAX, 999, |_| true).unwrap()),
        format!("{:?}", [OwnKind::Payment, OwnKind::Invoice].map(own)),
    ]
}

/// Some channels and numbers of commitments that had HTLCs.
fn commitments(folder: &Path, history: &History) -> Vec<(u64, u64)> {
    let mut all = Vec::new();
    let visit = |channel, bytes: &[u8]| {
        all.extend(postcard::from_bytes::<RetiredHtlc>(bytes).map(|htlc| (channel, htlc.last.0)));
    };
    picket_lab::lone_archive(folder).visit_retired_htlcs(history, &[], visit).unwrap();
    all.iter().copied().step_by(all.len().div_ceil(20)).collect()
}

fn converts_through_kills(name: &str) {
    let (cluster, mut history) = (Unpacked::new(name), None);
    let items = read_log(&cluster).into_iter().flat_map(|record| Record::decode(&record).unwrap());
    let logged =
        items.filter_map(|item| if let Item::History(it) = item { Some(it) } else { None });
    logged.chain(filler()).for_each(|change| History::apply(&mut history, change));
    let folder = &cluster.config(Host::ALL[0]).node_dir().join("history");
    let start = || picket_lab::lone_archive(folder);
    start().save(history.as_ref().unwrap()).unwrap();
    let saved = Change::Saved(history.as_ref().unwrap().tip().number);
    [saved, Change::BeganFolding].into_iter().for_each(|it| History::apply(&mut history, it));
    let mut history = history.unwrap();

    let commitments = commitments(folder, &history);
    let expected = answers(folder, &history, &commitments);
    let check = |history: &History| {
        let now = answers(folder, history, &commitments);
        assert_eq!(now.iter().zip(&expected).position(|(now, then)| now != then), None);
    };
    while history.is_fold_due() {
        let before = files(folder);
        let step = start().fold(&history).unwrap().unwrap();
        let made = Vec::from_iter(&files(folder) - &before);
        for kept in 0..made.len() {
            made[kept..].iter().for_each(|file| fs::remove_file(file).unwrap());
            check(&history);
            assert_eq!(start().fold(&history).unwrap().as_ref(), Some(&step));
        }
        history = history.after(&step);
        check(&history);
    }

    let all =
        Vec::from_iter(files(folder).into_iter().map(|file| (fs::read(&file).unwrap(), file)));
    start().sweep(&history, Grace::NONE).unwrap();
    let left = files(folder);
    assert!(!left.contains(&folder.join("0000000002.segment")));
    // A kill in the sweep leaves the older manifest, which goes last, and any of the other files.
    let is_manifest =
        |file: &Path| file.file_name().unwrap().to_str().unwrap().starts_with("manifest");
    for (_, undeleted) in all.iter().filter(|(_, file)| !left.contains(file)) {
        let back = all.iter().filter(|(_, file)| file == undeleted || is_manifest(file));
        back.for_each(|(bytes, file)| fs::write(file, bytes).unwrap());
        start().sweep(&history, Grace::NONE).unwrap();
        assert_eq!(files(folder), left);
    }
    check(&history);
}

#[test]
fn the_aged_history_of_0_6_0() {
    isolated(|| converts_through_kills("0.6.0-aged"));
}

#[test]
fn a_history_of_0_6_0_with_a_write_off() {
    isolated(|| converts_through_kills("0.6.0-troubled"));
}
