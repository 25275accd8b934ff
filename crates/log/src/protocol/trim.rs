//! Deleting the batches that a checkpoint has made needless.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use picket_sabotage::sabotaged;

use crate::format::batch::Span;
use crate::{Sequence, keys};

/// Each write deletes a few old batches, so that no single write stalls the store.
const STEP: u64 = 64;

pub(super) struct Trim {
    /// What a load from each start reads first. The first entry is for the committed head's.
    kept: BTreeMap<Sequence, Vec<Span>>,
    /// `None` until the first write has swept up after earlier holders.
    planned_for: Option<Sequence>,
    /// Each with the most batches that one write deletes of it.
    needless: VecDeque<(Range<Sequence>, u64)>,
}

impl Trim {
    pub fn new(start: Sequence, kept: Vec<Span>) -> Self {
        Self { kept: [(start, kept)].into(), planned_for: None, needless: VecDeque::new() }
    }

    /// A head with this `start` may commit from now on.
    pub fn expect(&mut self, start: Sequence, kept: Vec<Span>) {
        self.kept.insert(start, kept);
    }

    /// Has the next writes delete all that is needless, since an earlier one may not commit.
    pub fn start_afresh(&mut self) {
        self.planned_for = None;
    }

    /// The next keys to delete, given the start in the committed head.
    pub fn next(&mut self, start: Sequence) -> Option<Range<String>> {
        match self.planned_for.replace(start) {
            // The newest gap is the likeliest to hold anything.
            None => self.needless = self.gaps(start).rev().map(|gap| (gap, u64::MAX)).collect(),
            Some(before) if before != start => {
                let spans = self.kept[&before].iter().map(Span::batches);
                for old in Vec::from_iter(spans.chain([before..start])) {
                    let both = |gap: Range<_>| old.start.max(gap.start)..old.end.min(gap.end);
                    let freed = self.gaps(start).map(both).filter(|it| !it.is_empty());
                    self.needless.extend(freed.map(|range| (range, STEP)));
                }
            }
            Some(_) => {}
        }
        self.kept.retain(|other, _| *other >= start);
        let (range, step) = self.needless.front_mut()?;
        let from = range.start;
        range.start = range.end.min(Sequence(from.0.saturating_add(*step)));
        let keys = keys::batch(from)..keys::batch(range.start);
        self.needless.pop_front_if(|(range, _)| Range::is_empty(range));
        Some(keys)
    }

    /// The batches that a load from `start` does not read.
    fn gaps(&self, start: Sequence) -> std::vec::IntoIter<Range<Sequence>> {
        let kept = if sabotaged("kept_trimmed") { &[][..] } else { &self.kept[&start] };
        let from = [Sequence(0)].into_iter().chain(kept.iter().map(|span| span.batches().end));
        let to = kept.iter().map(|span| span.first).chain([start]);
        Vec::from_iter(from.zip(to).map(|(from, to)| from..to).filter(|gap| !gap.is_empty()))
            .into_iter()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn span(first: u64, last: u64) -> Span {
        Span { first: Sequence(first), last: Sequence(last), link: [0; 16], bytes: 0 }
    }

    /// Deletes from `store` all that `trim` asks for.
    fn run(trim: &mut Trim, start: u64, store: &mut Vec<u64>) {
        while let Some(keys) = trim.next(Sequence(start)) {
            store.retain(|batch| !keys.contains(&keys::batch(Sequence(*batch))));
        }
    }

    #[test]
    fn exactly_what_a_load_reads_is_left_whoever_trims() {
        for has_successor in [false, true] {
            let (mut trim, mut store) = (Trim::new(Sequence(10), vec![]), Vec::from_iter(1..900));
            let kept = vec![span(10, 20), span(300, 310)];
            trim.expect(Sequence(300), kept[..1].to_vec());
            trim.expect(Sequence(600), kept.clone());
            run(&mut trim, 10, &mut store);
            assert_eq!(store, Vec::from_iter(10..900));
            if has_successor {
                trim = Trim::new(Sequence(600), kept);
            }
            trim.expect(Sequence(800), vec![]);
            run(&mut trim, 600, &mut store);
            assert_eq!(store, Vec::from_iter((10..=20).chain(300..=310).chain(600..900)));
            run(&mut trim, 800, &mut store);
            assert_eq!(store, Vec::from_iter(800..900));
        }
    }
}
