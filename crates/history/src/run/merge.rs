//! The rows of a new run, from segments or from other runs. Both are pure functions, and a merge of
//! folds equals one fold of all their segments.

use itertools::Itertools;

use super::{Blocks, Folded, Place, Run, Table};
use crate::{Error, entry};

/// The sorted rows of `segments`, each of which is a number and its entries' bytes, oldest first.
pub fn fold<'a, T: Folded>(segments: impl IntoIterator<Item = (u64, &'a [u8])>) -> Vec<T::Row> {
    let mut rows = Vec::new();
    for (segment, bytes) in segments {
        for (entry, decoded) in (0..).zip(entry::decode(bytes)) {
            rows.extend(T::rows(Place { segment, entry }, &decoded));
        }
    }
    sorted::<T>(rows)
}

/// `rows`, which are oldest first, by key and with one for each.
pub fn sorted<T: Table>(mut rows: Vec<T::Row>) -> Vec<T::Row> {
    rows.sort_by_key(T::key);
    rows.into_iter().coalesce(combined::<T>).collect()
}

/// The sorted rows of `runs`, which are oldest first. **Write no run from them after an error.**
pub fn merge<'a, T: Table>(
    runs: impl IntoIterator<Item = &'a Run>,
    blocks: &'a dyn Blocks,
) -> impl Iterator<Item = Result<T::Row, Error>> {
    merge_rows::<T>(runs.into_iter().map(move |run| run.all::<T>(blocks)))
}

/// The same for any `sources` of sorted rows.
pub fn merge_rows<T: Table>(
    sources: impl Iterator<Item = impl Iterator<Item = Result<T::Row, Error>>>,
) -> impl Iterator<Item = Result<T::Row, Error>> {
    // An error has no key, and so comes out as soon as it is met.
    let keyed = sources
        .enumerate()
        .map(|(age, rows)| rows.map(move |row| ((row.as_ref().ok().map(T::key), age), row)));
    let rows = keyed.kmerge_by(|a, b| a.0 < b.0);
    rows.map(|(_, row)| row).coalesce(|earlier, later| match (earlier, later) {
        (Ok(a), Ok(b)) => combined::<T>(a, b).map(Ok).map_err(|(a, b)| (Ok(a), Ok(b))),
        apart => Err(apart),
    })
}

fn combined<T: Table>(mut earlier: T::Row, later: T::Row) -> Result<T::Row, (T::Row, T::Row)> {
    if T::key(&earlier) != T::key(&later) {
        return Err((earlier, later));
    }
    T::combine(&mut earlier, later);
    Ok(earlier)
}
