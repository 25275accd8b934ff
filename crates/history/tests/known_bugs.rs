//! Bugs that are still open. Each test asserts what is right, and is expected to fail.

use std::io;

use picket_history::{Archive, Booking, Change, Entry, History, Kind, Line, OtherHosts};
use tempfile::TempDir;

/// Two hosts that answer every request with this error.
struct Failing(io::ErrorKind);

impl OtherHosts for Failing {
    fn copies(&self, _: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        Box::new((0..2).map(|_| Err(self.0.into())))
    }
}

fn archive(others: io::ErrorKind) -> (TempDir, Archive) {
    let folder = TempDir::new().unwrap();
    let archive = Archive::new(folder.path().into(), Box::new(Failing(others)));
    (folder, archive)
}

fn changed(history: History, changes: impl IntoIterator<Item = Change>) -> History {
    let mut history = Some(history);
    changes.into_iter().for_each(|change| History::apply(&mut history, change));
    history.unwrap()
}

#[test]
#[should_panic(expected = "known bug books 14")]
fn a_slow_clock_adds_no_line_to_a_period_that_is_over() {
    let (_folder, archive) = archive(io::ErrorKind::NotFound);
    let book = |booking| Change::Add(Entry::Booking(booking));
    let period = 0..2_000;
    let exported = |history: &History| {
        let lines = archive.books(history, period.clone()).unwrap().lines.into_iter();
        Vec::from_iter(lines.filter(|line| period.contains(&line.unix_ms)).map(|line| line.kind))
    };
    let opening = Booking::Opening(Line::new(1_000, Kind::OpeningBalance, 50));
    let next_period = Booking::Line(Line::new(3_000, Kind::Deposit, 7));
    let history = changed(History::default(), [opening, next_period].map(book));
    assert_eq!(exported(&history), [Kind::OpeningBalance]);
    let history = changed(history, [book(Booking::Line(Line::new(500, Kind::Withdrawal, -40)))]);
    assert_eq!(exported(&history), [Kind::OpeningBalance], "known bug books 14");
}
