//! Reads a run's rows, from the blocks that a question needs and no others.

use std::ops::RangeBounds;

use super::stored::Children;
use super::{Blocks, Pointer, Run, Span, Table};
use crate::{Error, Interest};

/// Some rows of a run, by key. An error stands for the rows of a block that cannot be had, and the
/// rest follow it.
pub struct Rows<'a, T: Table, F> {
    run: &'a Run,
    blocks: &'a dyn Blocks,
    is_wanted: F,
    is_backwards: bool,
    /// The next is last. Each says whether it is a leaf.
    ahead: Vec<(Pointer, Span<T>, bool)>,
    leaf: std::vec::IntoIter<T::Row>,
}

impl Run {
    /// All rows of the leaves that are wanted. `is_wanted` is asked about the whole run, and then about
    /// each part of what it wants, **only once all rows before that part have been taken**. So it can
    /// add up, or count off, what it refuses.
    pub fn scan<'a, T: Table, F: FnMut(&Span<T>) -> bool>(
        &'a self,
        blocks: &'a dyn Blocks,
        is_wanted: F,
    ) -> Rows<'a, T, F> {
        let ahead = Vec::from_iter(self.span().map(|span| (self.root, span, false)));
        Rows { run: self, blocks, is_wanted, is_backwards: false, ahead, leaf: Default::default() }
    }

    /// All its rows.
    pub fn all<'a, T: Table>(
        &'a self,
        blocks: &'a dyn Blocks,
    ) -> Rows<'a, T, fn(&Span<T>) -> bool> {
        self.scan(blocks, |_| true)
    }

    /// The rows with these keys.
    pub fn range<'a, T: Table>(
        &'a self,
        blocks: &'a dyn Blocks,
        keys: impl RangeBounds<T::Key> + Clone,
    ) -> impl Iterator<Item = Result<T::Row, Error>> {
        let wanted = keys.clone();
        let rows = self.scan(blocks, move |span: &Span<T>| span.overlaps(&wanted));
        rows.filter(move |row| row.as_ref().map_or(true, |row| keys.contains(&T::key(row))))
    }

    /// The row with this key. `None` is proof that the run has none.
    pub fn get<T: Table>(
        &self,
        blocks: &dyn Blocks,
        key: &T::Key,
    ) -> Result<Option<T::Row>, Error> {
        self.range::<T>(blocks, key..=key).next().transpose()
    }
}

impl<T: Table, F> Rows<'_, T, F> {
    /// Greatest key first. Say so before taking a row.
    pub fn backwards(self, is_backwards: bool) -> Self {
        Self { is_backwards, ..self }
    }

    fn enter(&mut self, pointer: &Pointer, is_leaf: bool) -> Result<(), Error> {
        if Interest::current().has_ended() {
            self.ahead.clear();
            return Err(Error::Abandoned);
        }
        let block = self.blocks.get(self.run, pointer)?;
        if is_leaf {
            let mut rows: Vec<T::Row> =
                postcard::from_bytes(&block).expect("a verified leaf decodes");
            for place in 1..rows.len() {
                let (before, rest) = rows.split_at_mut(place);
                T::make_absolute(&mut rest[0], &before[place - 1]);
            }
            self.leaf = rows.into_iter();
            return Ok(());
        }
        let (Children { are_leaves, pointers }, spans): (_, Vec<Span<T>>) =
            postcard::from_bytes(&block).expect("a verified index decodes");
        let start = self.ahead.len();
        self.ahead.extend(pointers.into_iter().zip(spans).map(|(it, span)| (it, span, are_leaves)));
        if !self.is_backwards {
            self.ahead[start..].reverse();
        }
        Ok(())
    }
}

impl<T: Table, F: FnMut(&Span<T>) -> bool> Iterator for Rows<'_, T, F> {
    type Item = Result<T::Row, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Some(row) =
                if self.is_backwards { self.leaf.next_back() } else { self.leaf.next() }
            {
                return Some(Ok(row));
            }
            let (pointer, span, is_leaf) = self.ahead.pop()?;
            if (self.is_wanted)(&span)
                && let Err(gap) = self.enter(&pointer, is_leaf)
            {
                return Some(Err(gap));
            }
        }
    }
}
