//! Accounting and failed forwards: what the API needs from the node, and the calls that use it.

pub(crate) mod actions;
mod explanations;
mod failures;
pub(crate) mod names;
mod overview;
mod page;
mod service;

use std::ops::Range;
use std::sync::Arc;

use picket_chain::{Purse, Worth};
use picket_history::{Action, Answer, Books, Entry, Failed, WriteOff};
use picket_router::{Delays, Directory, HtlcEvent, HtlcStep, Limit, Losses};
use tokio::sync::broadcast;

pub(crate) use self::overview::KeptOverview;
pub use self::page::TransactionPage;
pub(crate) use self::service::Bookkeeper;
use crate::Failure;
use crate::proto::picket::{HeldUp, Refusals};

/// The active instance's records. As with [`Node`](crate::Node), answers have been committed.
pub trait Accounts: Send + Sync {
    /// All the books, and a count made at their last line. No line spans an end of `unix_ms`.
    fn statement(&self, unix_ms: Range<u64>) -> Result<Statement, Failure>;
    /// Writes off the parts of the history that all three hosts lack.
    fn write_off(&self) -> Result<WriteOff, Failure>;
    /// Books deposits that were missed, if the books are short of exactly that.
    fn book_deposit(&self, amount_msat: u64) -> Result<(), Failure>;
    /// Shows an `empty` page the blocks with the wallet's transactions, oldest first.
    fn fill(&self, empty: TransactionPage) -> Result<TransactionPage, Failure>;
    /// The wallet's coins and unconfirmed transactions.
    fn purse(&self) -> Result<Purse, Failure>;
    /// Whether the store's room is needed for what is under way.
    fn is_pressed_for_room(&self) -> bool;
    /// Appends `entry` to the log, and never blocks.
    fn remember(&self, entry: Entry);
    /// Waits a while for all that has been appended to commit.
    fn commit(&self);
    /// The last `limit` actions within `unix_ms` that are `wanted`, oldest first.
    fn actions(
        &self,
        unix_ms: Range<u64>,
        limit: usize,
        wanted: &(dyn Fn(&Action) -> bool + Sync),
    ) -> Result<Vec<(Action, Option<Answer>)>, Failure>;
    /// Shows `visit` the failed forwards that are still kept, oldest first.
    fn visit_failures(&self, visit: &mut dyn FnMut(&Failed));
    /// The HTLC events that a reader with this credential has missed since its last call, and those
    /// from now on.
    fn subscribe(&self, credential: &str) -> broadcast::Receiver<Arc<[Observed]>>;
}

/// The books beside what the node owns, at one position in the log.
pub struct Statement {
    /// From the events.
    pub books: Books,
    /// From the wallet and the channels.
    pub worth: Worth,
    /// What forwards that are half done add to that.
    pub in_transit_msat: i64,
}

/// An event, with the short ids under which its channels are listed. Zero stands for none.
#[derive(Clone, Copy, Debug)]
pub struct Observed {
    /// What happened.
    pub event: HtlcEvent,
    /// The incoming channel.
    pub incoming_scid: u64,
    /// The outgoing channel.
    pub outgoing_scid: u64,
}

impl Observed {
    /// Looks up the channels of `event`.
    pub fn new(event: HtlcEvent, directory: &Directory) -> Self {
        let incoming = event.incoming.and_then(|source| directory.scid_of(source.channel));
        let outgoing = event.outgoing.map(|name| {
            directory.find(name).and_then(|(_, key)| directory.scid_of(key)).unwrap_or(name)
        });
        let [incoming_scid, outgoing_scid] = [incoming, outgoing].map(|it| it.map_or(0, |it| it.0));
        Self { event, incoming_scid, outgoing_scid }
    }

    /// The failed forward, if that is what this is.
    pub fn failed(&self) -> Option<Failed> {
        let HtlcStep::Failed(legs, _, reason) = self.event.step else { return None };
        let amount = self.event.outgoing.map_or(legs.incoming.0, |_| legs.outgoing.0);
        Some(Failed {
            unix_ms: self.event.unix_ms,
            incoming_scid: self.incoming_scid,
            outgoing_scid: self.outgoing_scid,
            amount_msat: amount.0,
            fee_msat: legs.incoming.0.saturating_sub(amount).0,
            reason,
            limit: self.event.limit,
        })
    }
}

impl HeldUp {
    /// Names what `limit` has held up.
    pub fn new(limit: Limit, Delays { forwards, waited }: Delays) -> Self {
        Self { limit: names::name(limit), forwards, waited_us: waited.as_micros() as u64 }
    }
}

impl Refusals {
    /// Names what `limit` has refused.
    pub fn new(limit: Limit, losses: Losses, recent: bool) -> Self {
        Self {
            limit: names::name(limit),
            forwards: losses.forwards,
            fee_msat: losses.fees.0,
            recent,
            description: limit.to_string(),
            remedy: limit.remedy().into(),
        }
    }
}
