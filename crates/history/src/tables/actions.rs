//! Operators' calls, their answers and write-offs, in the order of the log.

use crate::fold::Step;
use crate::run::{self, Place, Table, TableId, Times};
use crate::{Entry, Error};

pub(crate) fn fold(step: &mut Step) -> Result<(), Error> {
    step.add::<Actions>(step.rows::<Actions>())
}

pub(crate) struct Actions;

impl Table for Actions {
    const ID: TableId = TableId::Actions;
    type Key = Place;
    type Row = (Place, Entry);
    type Sums = Times;

    fn key(row: &Self::Row) -> Place {
        row.0
    }

    fn sums(row: &Self::Row) -> Times {
        Times::at(row.1.action_unix_ms().expect("no other entry has a row"))
    }
}

impl run::Folded for Actions {
    fn rows(place: Place, entry: &Entry) -> impl IntoIterator<Item = Self::Row> {
        entry.action_unix_ms().map(|_| (place, entry.clone()))
    }
}
