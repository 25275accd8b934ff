//! The questions that history answers.

use std::ops::Range;

use crate::archive::{Archive, Error, Step, Wait};
use crate::entry::{self, Entry, Forward};
use crate::state::History;

impl Archive {
    /// The forwards within `unix_ms`, in the order of the log, less the first `skip`: `limit` at
    /// most. Segments outside the time range or the page are not read.
    pub fn forwards(
        &self,
        history: &History,
        unix_ms: Range<u64>,
        mut skip: u64,
        limit: usize,
    ) -> Result<Vec<Forward>, Error> {
        let mut page = Vec::new();
        let take = |entries: &[u8], skip: &mut u64, page: &mut Vec<Forward>| {
            for forward in entry::forwards(entries).filter(|f| unix_ms.contains(&f.unix_ms)) {
                if *skip > 0 {
                    *skip -= 1;
                } else if page.len() < limit {
                    page.push(forward);
                }
            }
        };
        for summary in self.catalog_since(history, unix_ms.start)? {
            let (first, last) = summary.unix_ms.clone().into_inner();
            if unix_ms.contains(&first) && unix_ms.contains(&last) && summary.forwards <= skip {
                skip -= summary.forwards;
            } else if first < unix_ms.end && last >= unix_ms.start && page.len() < limit {
                take(self.read(summary.tip, history)?.entries(), &mut skip, &mut page);
            }
        }
        take(&history.open, &mut skip, &mut page);
        Ok(page)
    }

    /// The fees of the forwards from `unix_ms` on. Only a segment that spans that time is read.
    pub fn earned_msat(&self, history: &History, unix_ms: u64) -> Result<u64, Error> {
        let earned = |entries: &[u8]| {
            let recent = entry::forwards(entries).filter(|forward| forward.unix_ms >= unix_ms);
            recent.map(|forward| forward.fee_msat).sum::<u64>()
        };
        let mut total = earned(&history.open);
        for summary in self.catalog_since(history, unix_ms)? {
            if *summary.unix_ms.start() >= unix_ms {
                total += summary.fees_msat;
            } else if *summary.unix_ms.end() >= unix_ms {
                total += earned(self.read(summary.tip, history)?.entries());
            }
        }
        Ok(total)
    }

    /// Shows `visit` every retired HTLC and its channel, oldest first. One channel alone can have
    /// more of them than fit in memory.
    ///
    /// Even with an error it has shown those of every segment that any host has. Those at or before a
    /// gap may be unverified, which is enough to try them against a commitment's outputs.
    pub fn visit_retired_htlcs(
        &self,
        history: &History,
        mut visit: impl FnMut(u64, &[u8]),
    ) -> Result<(), Error> {
        let mut take = |entries: &[u8]| {
            for entry in entry::decode(entries) {
                if let Entry::RetiredHtlc { channel, htlc } = entry {
                    visit(channel, &htlc);
                }
            }
        };
        let tip = |step: Step| Ok(step?.0.tip);
        let steps =
            self.steps(history, Wait::Briefly).map(|(number, step)| (number, step.map(tip)));
        let mut outcome = Ok(());
        for (number, tip) in Vec::from_iter(steps).into_iter().rev() {
            // A damaged copy is better than none, and one may turn up after a write-off.
            let any_copy = || Some(self.find(number, None, history, Wait::Briefly).ok()?.segment);
            let segment = match tip.map(|tip| self.read(tip?, history)) {
                Some(Ok(segment)) => Some(segment),
                Some(Err(gap)) => {
                    let is_lost = matches!(gap, Error::Lost(_));
                    outcome = Err(gap);
                    is_lost.then(any_copy).flatten()
                }
                None => any_copy(),
            };
            segment.iter().for_each(|segment| take(segment.entries()));
        }
        take(&history.open);
        outcome
    }
}
