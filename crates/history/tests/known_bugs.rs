//! Bugs that are still open. Each test asserts what is right, and is expected to fail.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use picket_history::{Archive, Change, Entry, Forward, History, OtherHosts};
use tempfile::TempDir;

/// A host that counts the segments that it is asked for.
struct Counting(Archive, Arc<AtomicUsize>);

impl OtherHosts for Counting {
    fn copies(&self, number: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        self.1.fetch_add(1, Ordering::Relaxed);
        Box::new([self.0.file(number)].into_iter())
    }
}

struct Nobody;

impl OtherHosts for Nobody {
    fn copies(&self, _: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        Box::new(std::iter::empty())
    }
}

/// One forward each millisecond, whose segments only the archive holds.
fn saved(root: &TempDir) -> (Archive, History) {
    let mut history = Some(History::default());
    for unix_ms in 0..250_000 {
        let (incoming_scid, outgoing_scid, amount_msat, fee_msat) = (1, 2, 50_000, 1);
        let forward = Forward { unix_ms, incoming_scid, outgoing_scid, amount_msat, fee_msat };
        History::apply(&mut history, Change::Add(Entry::Forward(forward)));
    }
    let other = Archive::new(root.path().join("other"), Box::new(Nobody));
    other.save(history.as_ref().unwrap()).unwrap();
    History::apply(&mut history, Change::Saved(other.held().number));
    (other, history.unwrap())
}

#[test]
#[should_panic(expected = "known bug books 5")]
fn the_first_report_after_a_start_reads_only_the_segments_of_its_period() {
    let root = TempDir::new().unwrap();
    let (other, history) = saved(&root);
    let reads = Arc::<AtomicUsize>::default();
    let archive = Archive::new(root.path().join("own"), Box::new(Counting(other, reads.clone())));
    assert_eq!(archive.earned_msat(&history, 249_990).unwrap(), 10);
    assert!(reads.load(Ordering::Relaxed) <= 1, "known bug books 5");
}
