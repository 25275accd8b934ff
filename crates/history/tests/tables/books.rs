//! The books, actions and closes.

use std::fs;
use std::ops::Range;

use picket_history::run::TableId;
use picket_history::{
    Action, Answer, Block, Booking, Entry, Error, Forward, Kind, Line, Own, OwnKind, WriteOff,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::Host;

const HOUR_MS: u64 = 3_600_000;
const ALL: Range<u64> = 0..u64::MAX;
const NO_LINES: Range<u64> = picket_history::Books::NO_LINES;

fn forward(unix_ms: u64, fee_msat: u64) -> Entry {
    Entry::Forward(Forward {
        unix_ms,
        incoming_scid: 1,
        outgoing_scid: 2,
        amount_msat: 9,
        fee_msat,
    })
}

fn deposit(unix_ms: u64, change_msat: i64) -> Entry {
    Entry::Booking(Booking::Line(Line::new(unix_ms, Kind::Deposit, change_msat)))
}

fn rebalance(index: u64, hash: [u8; 32]) -> Entry {
    let (kind, (created_unix_s, unix_ms, fee_msat, channels, detail)) =
        (OwnKind::Invoice, Default::default());
    let (amount_msat, is_circular) = (1, true);
    Entry::Own(Box::new(Own {
        kind,
        index,
        hash,
        created_unix_s,
        unix_ms,
        amount_msat,
        fee_msat,
        is_circular,
        channels,
        detail,
    }))
}

impl Host {
    /// As an export has them: the balance before the period, its lines, and today's balance.
    fn export(&self, period: Range<u64>) -> (i64, Vec<Line>, i64) {
        let books = self.archive.books(&self.history, period.clone()).unwrap();
        let before = books.lines.iter().filter(|line| line.unix_ms < period.start);
        let before_msat = books.earlier_msat + before.map(|line| line.change_msat).sum::<i64>();
        let within = books.lines.iter().filter(|line| period.contains(&line.unix_ms));
        (before_msat, within.cloned().collect(), books.total_msat())
    }

    fn write_off_all(&mut self, owned_msat: i64) -> WriteOff {
        let write_off = self.archive.write_off(&self.history, 9_000, |_| owned_msat).unwrap();
        write_off.changes().into_iter().for_each(|change| self.apply(change));
        write_off
    }

    /// Has 2,000 deposits of 1 msat in its first step, one a millisecond, and a forward in the second.
    fn with_deposits() -> Self {
        let mut host = Host::new();
        (0..2_000).for_each(|unix_ms| host.add(deposit(unix_ms, 1)));
        host.seal(8);
        host.add(forward(5_000, 7));
        host.fold(16);
        host
    }
}

#[derive(Default)]
struct Life {
    unix_ms: u64,
    count: u64,
    chain: Vec<Vec<Line>>,
}

impl Life {
    /// An entry of any kind, by a clock that also runs back.
    fn next(&mut self, rng: &mut StdRng) -> Entry {
        self.unix_ms = (self.unix_ms + rng.random_range(0..HOUR_MS)).abs_diff(HOUR_MS / 3);
        self.count += 1;
        let (unix_ms, id, height) = (self.unix_ms, self.count, self.chain.len() as u32);
        let (hash, change_msat) = ([rng.random(); 32], rng.random_range(-9_999..9_999));
        let line = |kind| Line { reference: Some(hash), ..Line::new(unix_ms, kind, change_msat) };
        Entry::Booking(match rng.random_range(0..16) {
            0 => Booking::Line(line(Kind::Payment)),
            1 => Booking::Line(line(Kind::PaymentFee)),
            2 => Booking::Stranded((1, id)),
            3 => Booking::Credit((1, rng.random_range(0..id)), line(Kind::HtlcCredit)),
            4 if height > 0 => {
                self.chain.pop();
                Booking::Disconnected(height, unix_ms)
            }
            5 if height > 0 => {
                let lines = self.chain.pop().into_iter().flatten();
                Booking::Undone(height, lines.map(|line| line.reversal(unix_ms)).collect())
            }
            6 | 7 => {
                let (lines, transactions) = (vec![line(Kind::Deposit)], Vec::new());
                self.chain.push(lines.clone());
                Booking::Connected(Block {
                    height: height + 1,
                    hash,
                    unix_s: 0,
                    transactions,
                    lines,
                })
            }
            8 => return rebalance(id, hash),
            9 => return Entry::Closed { channel: rng.random(), close: hash.into() },
            10 => {
                let (token, call, request) = (String::new(), String::new(), id.to_string());
                return Entry::Action(Action { id: id % 20, unix_ms, token, call, request });
            }
            11 => {
                return Entry::Answer(Answer { id: id % 20, unix_ms, error: Some(id.to_string()) });
            }
            _ => return forward(unix_ms, rng.random_range(0..999)),
        })
    }
}

#[test]
fn folding_changes_no_answer_wherever_the_books_open() {
    for opened_in in [1, 12, 18] {
        let (rng, mut life) = (&mut StdRng::seed_from_u64(opened_in), Life::default());
        let [mut plain, mut folded] = [Host::new(), Host::new()];
        for segment in 1..=19 {
            plain.seal(segment - 1);
            (0..150).for_each(|_| plain.add(life.next(rng)));
            if segment == opened_in {
                let line = Line::new(life.unix_ms, Kind::OpeningBalance, 5);
                plain.add(Entry::Booking(Booking::Opening(line)));
            }
            (0..150).for_each(|_| plain.add(life.next(rng)));
        }
        folded.history = crate::common::fold_all(&folded.archive, plain.history.clone());
        assert_eq!(folded.history.folded(), 16);

        let opening_ms =
            plain.export(ALL).1.iter().find(|it| it.kind == Kind::OpeningBalance).unwrap().unix_ms;
        let random =
            (0..20).map(|_| rng.random_range(0..life.unix_ms)..rng.random_range(0..life.unix_ms));
        for period in [ALL, NO_LINES, opening_ms + HOUR_MS..u64::MAX].into_iter().chain(random) {
            let answers = |Host { archive, history, .. }: &Host| {
                let books = archive.books(history, period.clone()).unwrap();
                let actions = |limit| {
                    archive.actions(history, period.clone(), limit, |it| it.id > 3).unwrap()
                };
                (books.stranded, books.has_undone_unknown_block, [0, 90, usize::MAX].map(actions))
            };
            assert_eq!(folded.export(period.clone()), plain.export(period.clone()), "{period:?}");
            assert_eq!(answers(&folded), answers(&plain), "{period:?}");
        }
        let lists = |Host { archive, history, .. }: &Host| {
            let mut closes = Vec::new();
            archive
                .closes(history, |channel, close| closes.push((channel, close.to_vec())))
                .unwrap();
            closes.sort();
            let mut blocks = Vec::new();
            archive.blocks(history, |block| blocks.push(block)).unwrap();
            (closes, blocks)
        };
        assert_eq!(lists(&folded), lists(&plain));
    }
}

#[test]
fn a_credit_is_void_also_if_its_htlc_is_stranded_a_step_later() {
    let mut host = Host::new();
    host.add(Entry::Booking(Booking::Credit((1, 2), Line::new(0, Kind::HtlcCredit, 70))));
    host.fold(8);
    assert_eq!(host.export(NO_LINES).2, 70);
    host.add(Entry::Booking(Booking::Stranded((1, 2))));
    assert_eq!(host.export(NO_LINES).2, 0);
    host.fold(16);
    assert_eq!(host.export(NO_LINES).2, 0);
}

#[test]
fn a_merge_keeps_the_opening_and_the_last_block() {
    let mut host = Host::new();
    for height in 1..=8 {
        let (lines, transactions) = (vec![Line::new(0, Kind::Deposit, 1 << height)], Vec::new());
        let block = Block { height, hash: [0; 32], unix_s: 0, transactions, lines };
        host.add(Entry::Booking(Booking::Connected(block)));
        if height == 6 {
            host.add(Entry::Booking(Booking::Opening(Line::new(0, Kind::OpeningBalance, 1))));
        }
        host.fold(8 * u64::from(height));
    }
    assert_eq!(host.runs(TableId::Books).len(), 1);
    host.add(Entry::Booking(Booking::Disconnected(8, 0)));
    assert_eq!([ALL, NO_LINES].map(|period| host.export(period).2), [129, 129]);
    let mut heights = Vec::new();
    host.archive.blocks(&host.history, |block| heights.push(block.height)).unwrap();
    assert_eq!(heights, [1, 2, 3, 4, 5, 6, 7]);
}

#[test]
fn the_books_of_a_late_period_need_no_old_file() {
    let mut host = Host::with_deposits();
    for table in [TableId::Books, TableId::Booked, TableId::Memos, TableId::Forwards] {
        host.lose(table, 0);
    }
    let (before_msat, lines, total_msat) = host.export(2_000..6_000);
    assert_eq!((before_msat, lines.len(), total_msat), (2_000, 1, 2_007));
    assert!(matches!(host.archive.books(&host.history, 1_999..6_000), Err(Error::Gap(_))));
}

#[test]
fn lines_that_are_written_off_leave_their_exact_sum_in_their_place() {
    let mut host = Host::with_deposits();
    let run = host.runs(TableId::Books).remove(0);
    let path = host.archive.shelf().path(&run);
    let mut bytes = fs::read(&path).unwrap();
    bytes[9] ^= 1;
    fs::write(path, bytes).unwrap();
    host.restart();
    assert!(host.archive.books(&host.history, ALL).is_err());

    let WriteOff { losses, runs, .. } = host.write_off_all(2_007);
    assert_eq!((runs, losses[0].change_msat), (vec![run], 0));
    host.fold(24);
    let (_, lines, total_msat) = host.export(0..2_000);
    assert_eq!(
        (lines[0].kind, lines[1].kind, total_msat),
        (Kind::LostHistory, Kind::Deposit, 2_007)
    );
    assert_eq!(lines[0].change_msat, lines[1].unix_ms as i64);
    assert_eq!(host.archive.written_off_unix_ms(&host.history).unwrap(), Some(9_000));
    assert_eq!(host.write_off_all(5).losses, []);
}

#[test]
fn the_books_add_up_after_the_manifest_is_written_off() {
    let mut host = Host::with_deposits();
    host.add(deposit(6_000, 30));
    host.lose(TableId::Forwards, 0);
    fs::remove_file(host.archive.shelf().path(host.history.manifest().unwrap())).unwrap();
    fs::remove_file(host.folder.path().join("spare-manifest")).unwrap();
    host.restart();
    assert_eq!(host.write_off_all(2_037).losses[0].change_msat, 2_007);
    host.fold(24);
    assert_eq!(host.export(ALL).2, 2_037);
}
