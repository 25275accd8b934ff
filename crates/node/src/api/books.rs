//! The books, the record of actions and the failed forwards, as the API sees them.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use picket_api::Failure;
use picket_api::books::{Accounts, Observed, Statement, TransactionPage};
use picket_chain::{Purse, Worth, missed_deposit};
use picket_channel::Source;
use picket_history::{Action, Answer, Block, Books, Entry, Failed, History, WriteOff, clock};
use picket_onchain::Holdings;
use picket_router::Record;
use tokio::sync::broadcast;

use super::{Ties, refused};
use crate::background;

/// A call goes on after its caller has hung up, and two would book a difference twice.
static TURN: Mutex<()> = Mutex::new(());

impl Ties {
    /// What the node owns, and the history, at one committed position in the log.
    fn count(&self) -> Result<(Worth, Holdings, History), Failure> {
        let historian = self.0.history.clone();
        let audit =
            self.active().chain.audit(move |worth, all| (worth, all.clone(), historian.snapshot()));
        let audit = audit.ok_or(refused(
            "the node is too busy to be counted, or has never reached a chain source; try again",
        ))?;
        self.committed(async { audit })
    }

    /// The hashes of the history's blocks that are on the chain, if a lost segment may have undone some.
    fn blocks_that_stand(&self) -> Result<Option<HashSet<[u8; 32]>>, Failure> {
        let bare = self.ledger(|archive, history| {
            let mut bare = archive.written_off_unix_ms(history)?.map(|_| Vec::new());
            if let Some(bare) = &mut bare {
                archive.blocks(history, |it| {
                    bare.push(Block { transactions: Vec::new(), lines: Vec::new(), ..it })
                })?;
            }
            Ok(bare)
        })?;
        let standing =
            bare.map(|it| self.active().chain.still_on_chain(it).map_err(refused)).transpose()?;
        Ok(standing.map(|blocks| blocks.iter().map(|block| block.hash).collect()))
    }
}

fn in_transit_msat(holdings: &Holdings, books: &Books) -> i64 {
    holdings.in_transit_msat(|it: Source| books.stranded.contains(&(it.channel.0, it.htlc.0)))
}

impl Accounts for Ties {
    fn statement(&self, unix_ms: Range<u64>) -> Result<Statement, Failure> {
        self.0.history.despite_folding(|archive| {
            let (worth, holdings, history) = self.count()?;
            let books = background::report(|| archive.books(&history, unix_ms.clone()));
            let books = books.map_err(refused)?;
            Ok(Statement { worth, in_transit_msat: in_transit_msat(&holdings, &books), books })
        })
    }

    fn write_off(&self) -> Result<WriteOff, Failure> {
        let _turn = TURN.lock();
        self.0.hosts.ensure_up().map_err(refused)?;
        let write_off = self.0.history.between_folds(|archive| {
            let (worth, holdings, history) = self.count()?;
            let owned_msat = |books: &Books| worth.total_msat() + in_transit_msat(&holdings, books);
            archive.write_off(&history, clock::unix_ms(), owned_msat).map_err(refused)
        })?;
        if write_off.losses.is_empty() {
            return Err(refused("no segment of the history is lost on all three hosts"));
        }
        let journal = &self.active().journal;
        journal.change_history_at_once(write_off.changes());
        self.committed(async { write_off })
    }

    fn book_deposit(&self, amount_msat: u64) -> Result<(), Failure> {
        let _turn = TURN.lock();
        let Statement { books, worth, in_transit_msat } = self.statement(Books::NO_LINES)?;
        let short_msat = worth.total_msat() + in_transit_msat - books.total_msat();
        let booking = missed_deposit(amount_msat, short_msat).map_err(refused)?;
        self.remember(Entry::Booking(booking));
        self.committed(async {})
    }

    fn fill(&self, empty: TransactionPage) -> Result<TransactionPage, Failure> {
        let standing = self.blocks_that_stand()?;
        self.ledger(|archive, history| {
            let (mut page, mut standing) = (empty.clone(), standing.clone());
            archive.blocks(history, |block| {
                if standing.as_mut().is_none_or(|it| it.remove(&block.hash)) {
                    page.add(block);
                }
            })?;
            Ok(page)
        })
    }

    fn purse(&self) -> Result<Purse, Failure> {
        let purse = self.active().chain.purse().map_err(refused)?;
        self.committed(async { purse })
    }

    fn is_pressed_for_room(&self) -> bool {
        let log = &self.active().journal.log;
        // Each change adds to the history, and a store that it has filled could not log that it is saved.
        let history_waits =
            || self.0.history.state.lock().as_ref().is_some_and(|all| all.unsaved_segments() > 0);
        log.is_pressed_for_room() || log.is_short_of_room() && history_waits()
    }

    fn remember(&self, entry: Entry) {
        self.active().journal.append_with(Record::default(), vec![entry]);
    }

    fn commit(&self) {
        self.committed(async {}).ok();
    }

    fn actions(
        &self,
        unix_ms: Range<u64>,
        limit: usize,
        wanted: &(dyn Fn(&Action) -> bool + Sync),
    ) -> Result<Vec<(Action, Option<Answer>)>, Failure> {
        self.ledger(|archive, history| archive.actions(history, unix_ms.clone(), limit, wanted))
    }

    fn visit_failures(&self, visit: &mut dyn FnMut(&Failed)) {
        self.0.feed.failures.lock().after((0, 0)).for_each(|(_, failed)| visit(failed));
    }

    fn subscribe(&self, credential: &str) -> broadcast::Receiver<Arc<[Observed]>> {
        let subscribed = crate::duties::feed::subscribe(&self.0, credential);
        // From then on a successor knows of the reader.
        self.commit();
        subscribed
    }
}
