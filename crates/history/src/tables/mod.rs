//! The tables that segments are folded into, one file for each lifetime of data.

pub(crate) mod actions;
pub(crate) mod books;
pub(crate) mod closes;
pub(crate) mod ledger;
pub(crate) mod own;
pub(crate) mod penalty;
pub(crate) mod pruning;

use itertools::Either;

use crate::run::{Span, Table};
use crate::{Error, Folded, Part, Standing};

impl<'a> Folded<'a> {
    /// [Scans](crate::run::Run::scan) a part as its standing allows. What is written off and cannot be read
    /// is left out. What is archived is an error, if it is wanted.
    pub(crate) fn scan<T: Table>(
        &self,
        part: &'a Part,
        is_backwards: bool,
        mut is_wanted: impl FnMut(&Span<T>) -> bool,
    ) -> impl Iterator<Item = Result<T::Row, Error>> {
        if part.standing == Standing::Archived {
            let wanted = part.run.span().filter(|span| is_wanted(span));
            return Either::Left(wanted.map(|_| Err(Error::Archived(part.run.label))).into_iter());
        }
        let rows = part.run.scan(self.blocks(), is_wanted).backwards(is_backwards);
        let is_sound = part.standing == Standing::Sound;
        Either::Right(rows.filter(move |row| is_sound || !matches!(row, Err(Error::Gap(_)))))
    }
}
