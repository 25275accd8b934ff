//! A run: one table's rows from a range of segments, sorted, in a file that never changes.
//!
//! The file is a tree of blocks, and each index block holds its children's hashes. So a [`Run`]
//! vouches for every row, and for the absence of every other. A block that cannot be had is a
//! [`Gap`], and never fewer rows.

mod blocks;
mod merge;
mod reader;
mod stored;
mod table;
mod writer;

pub use blocks::{Blocks, Cause, Gap, Memory, Verified};
pub use merge::{fold, merge, merge_rows, sorted};
pub use reader::Rows;
pub use stored::{Label, Place, Pointer, Run, Span, TableId};
pub use table::{Folded, Stored, Sums, Table, Times};
pub use writer::{Writer, write};
