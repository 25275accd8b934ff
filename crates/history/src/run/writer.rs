//! Writes a run in one pass, holding one block of each height.

use std::io::{self, Write};
use std::mem::take;

use postcard::ser_flavors::Size;
use serde::Serialize;

use super::stored::{Children, Trailer};
use super::{Label, Pointer, Run, Span, Table};

/// A leaf ends once its rows take this much, before they are made relative.
const LEAF_BYTES: usize = 16 << 10;
const MOST_CHILDREN: usize = 128;

/// Writes sorted `rows` to `file`, as the run of segments `first` to `last`.
pub fn write<T: Table>(
    first: u64,
    last: u64,
    rows: impl IntoIterator<Item = T::Row>,
    file: impl Write,
) -> io::Result<Run> {
    let mut writer = Writer::<T, _>::new(first, last, file);
    rows.into_iter().try_for_each(|row| writer.push(row))?;
    writer.finish()
}

/// Writes a run. The same rows give the same bytes. Each write is a whole block.
pub struct Writer<T: Table, W> {
    label: Label,
    file: W,
    offset: u64,
    last_key: Option<T::Key>,
    leaf: Vec<T::Row>,
    leaf_bytes: usize,
    /// The blocks that have no parent yet, leaves first.
    levels: Vec<Vec<(Pointer, Span<T>)>>,
}

impl<T: Table, W: Write> Writer<T, W> {
    /// Begins the run of segments `first` to `last`.
    pub fn new(first: u64, last: u64, file: W) -> Self {
        let (label, levels) = (Label { table: T::ID, first, last }, vec![Vec::new()]);
        Self { label, file, offset: 0, last_key: None, leaf: Vec::new(), leaf_bytes: 0, levels }
    }

    /// Adds a row, whose key must be the greatest so far.
    pub fn push(&mut self, row: T::Row) -> io::Result<()> {
        let previous = self.last_key.replace(T::key(&row));
        assert!(previous < self.last_key, "the keys of {} rise", self.label);
        self.leaf_bytes +=
            postcard::serialize_with_flavor(&row, Size::default()).expect("a row encodes");
        self.leaf.push(row);
        if self.leaf_bytes >= LEAF_BYTES { self.end_leaf() } else { Ok(()) }
    }

    /// Writes the rest. Syncing is the caller's.
    pub fn finish(mut self) -> io::Result<Run> {
        self.end_leaf()?;
        let mut height = 0;
        while height + 1 < self.levels.len() {
            self.end_index(height)?;
            height += 1;
        }
        let (index, span) = self.take_index(height);
        let (rows, span) = span.map(|span| (span.rows, encode(&span))).unwrap_or_default();
        let trailer = encode(&Trailer { label: self.label, rows, span: span.clone() });
        let lengths = [trailer.len(), index.len() + trailer.len() + 8];
        let lengths = lengths.map(|length| (length as u32).to_be_bytes());
        let root = self.append(&[&index, &trailer, lengths.as_flattened()].concat())?;
        self.file.flush()?;
        Ok(Run { label: self.label, root, rows, span })
    }

    fn end_leaf(&mut self) -> io::Result<()> {
        let mut rows = take(&mut self.leaf);
        self.leaf_bytes = 0;
        let span = rows.iter().map(Span::of).reduce(Span::followed_by);
        for place in (1..rows.len()).rev() {
            let (before, rest) = rows.split_at_mut(place);
            T::make_relative(&mut rest[0], &before[place - 1]);
        }
        span.map_or(Ok(()), |span| self.add_block(0, &encode(&rows), span))
    }

    fn end_index(&mut self, height: usize) -> io::Result<()> {
        let (block, span) = self.take_index(height);
        span.map_or(Ok(()), |span| self.add_block(height + 1, &block, span))
    }

    /// The parent of the blocks of that height.
    fn take_index(&mut self, height: usize) -> (Vec<u8>, Option<Span<T>>) {
        let (pointers, spans): (_, Vec<_>) = take(&mut self.levels[height]).into_iter().unzip();
        let block = encode(&(Children { are_leaves: height == 0, pointers }, &spans));
        (block, spans.into_iter().reduce(Span::followed_by))
    }

    fn add_block(&mut self, height: usize, block: &[u8], span: Span<T>) -> io::Result<()> {
        let pointer = self.append(block)?;
        if height == self.levels.len() {
            self.levels.push(Vec::new());
        }
        self.levels[height].push((pointer, span));
        if self.levels[height].len() == MOST_CHILDREN { self.end_index(height) } else { Ok(()) }
    }

    fn append(&mut self, block: &[u8]) -> io::Result<Pointer> {
        self.file.write_all(block)?;
        let length = u32::try_from(block.len()).expect("a block is under 4 GB");
        let pointer = Pointer { offset: self.offset, length, hash: crate::segment::hash(block) };
        self.offset += u64::from(length);
        Ok(pointer)
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a block encodes")
}
