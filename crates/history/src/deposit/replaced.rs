//! Deposits whose successors an arbiter had no room for. They stay, and a penalty searches them.

use std::ops::Range;
use std::sync::mpsc;

use itertools::Itertools;

use super::segment_number;
use crate::run::{Label, Run, TableId};
use crate::shelf::TAIL_BYTES;
use crate::{Archive, Source};

/// No run of HTLCs has as many bytes.
const SIZE_BITS: u32 = 34;

/// The segments whose HTLCs a file of this name has.
fn htlcs_in(name: &str) -> Option<Label> {
    let table = TableId::Penalty;
    if let Some(number) = segment_number(name) {
        return Some(Label { table, first: number, last: number });
    }
    let rest = name.strip_suffix(".run")?.strip_prefix(&format!("{table}-"))?;
    let (first, last) = rest.split('-').next_tuple()?;
    Some(Label { table, first: first.parse().ok()?, last: last.parse().ok()? })
}

/// Whether the file `name` has HTLCs that belong in one of the files that its arbiter is `lacking`.
pub fn stands_in<'a>(name: &str, lacking: impl IntoIterator<Item = &'a String>) -> bool {
    let mut lacking = lacking.into_iter().filter_map(|name| htlcs_in(name));
    htlcs_in(name).is_some_and(|own| lacking.any(|it| it.overlaps(own.first, own.last)))
}

impl Archive {
    /// Shows at least the HTLCs of these commitments that any deposit has, whatever a log says.
    pub fn visit_deposited_htlcs(
        &self,
        commitments: &[(u64, u64)],
        mut visit: impl FnMut(u64, &[u8]),
    ) {
        let all = Label { table: TableId::Penalty, first: 1, last: u64::MAX };
        self.salvage_htlcs(&Default::default(), &[all], commitments, &mut visit);
    }

    /// The arbiters' runs of HTLCs and their segments, from segment `first` to `last`.
    pub(crate) fn deposited(&self, first: u64, last: u64) -> (Vec<Run>, Vec<u64>) {
        let (mut runs, mut segments) = (Vec::<Run>::new(), Vec::new());
        for (arbiter, mut names) in self.others.deposits() {
            names.retain(|name| htlcs_in(name).is_some_and(|it| it.overlaps(first, last)));
            for name in names {
                match segment_number(&name) {
                    Some(number) => segments.push(number),
                    None if runs.iter().any(|run| run.file_name() == name) => {}
                    None => runs.extend(identify(&*arbiter, &name)),
                }
            }
        }
        (runs, segments)
    }
}

/// An arbiter lists no sizes, so this finds the file's end by halving.
fn identify(arbiter: &dyn Source, name: &str) -> Option<Run> {
    let read = |bytes: Range<u64>| {
        let (sender, answer) = mpsc::channel();
        arbiter.ask(name, bytes, Box::new(move |it| _ = sender.send(it)));
        answer.recv().ok()?.ok()
    };
    let size = (0..SIZE_BITS).rev().try_fold(0, |size: u64, bit| {
        let larger = size | 1 << bit;
        Some(if read(larger - 1..larger)?.is_empty() { size } else { larger })
    })?;
    Run::from_tail(size, &read(size.saturating_sub(TAIL_BYTES)..size)?)
        .filter(|run| run.file_name() == name)
}
