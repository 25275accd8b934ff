//! What a table tells the writer, the reader and the merge. **All of it is stored form:** hosts must
//! make the same bytes from the same segments.

use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Place, TableId};
use crate::Entry;

/// A part of a block.
pub trait Stored: Clone + Serialize + DeserializeOwned + 'static {}

impl<T: Clone + Serialize + DeserializeOwned + 'static> Stored for T {}

/// What the index holds of the rows below an entry, besides their count and their keys' range.
pub trait Sums: Stored {
    /// Takes in those of rows with greater keys.
    fn add(&mut self, next: &Self);
}

impl Sums for () {
    fn add(&mut self, (): &Self) {}
}

/// Rows that are sorted by a key. No two in a run have the same.
pub trait Table: Sized + 'static {
    /// Its name.
    const ID: TableId;
    /// What rows are sorted by.
    type Key: Stored + Ord;
    /// A row, with its key.
    type Row: Stored;
    /// What lets a query pass over rows, or add them up, unread.
    type Sums: Sums;

    /// That row's key.
    fn key(row: &Self::Row) -> Self::Key;

    /// The sums of that row alone.
    fn sums(row: &Self::Row) -> Self::Sums;

    /// Makes one row of two with the same key. It must be associative.
    fn combine(earlier: &mut Self::Row, later: Self::Row) {
        *earlier = later;
    }

    /// Shortens `row` for storing, by taking away numbers of the row before it.
    fn make_relative(_row: &mut Self::Row, _previous: &Self::Row) {}

    /// Undoes [`make_relative`](Self::make_relative).
    fn make_absolute(_row: &mut Self::Row, _previous: &Self::Row) {}
}

/// A table whose rows come from entries.
pub trait Folded: Table {
    /// The rows that one entry gives, in any order.
    fn rows(place: Place, entry: &Entry) -> impl IntoIterator<Item = Self::Row>;
}

/// The bounds of some rows' times. Times are never keys, because clocks have run backwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Times {
    /// The least.
    pub earliest: u64,
    /// The greatest.
    pub latest: u64,
}

impl Times {
    /// Of one row.
    pub fn at(time: u64) -> Self {
        Self { earliest: time, latest: time }
    }

    /// Whether all are in `period`.
    pub fn are_within(&self, period: &Range<u64>) -> bool {
        period.contains(&self.earliest) && period.contains(&self.latest)
    }

    /// Whether any may be.
    pub fn overlap(&self, period: &Range<u64>) -> bool {
        self.earliest < period.end && self.latest >= period.start
    }
}

impl Sums for Times {
    fn add(&mut self, next: &Self) {
        self.earliest = self.earliest.min(next.earliest);
        self.latest = self.latest.max(next.latest);
    }
}
