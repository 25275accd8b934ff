//! The questions that history answers.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::archive::{Archive, Error, Step, Wait};
use crate::entry::{self, Forward};
use crate::loss;
use crate::manifest::{Folded, Standing};
use crate::run::TableId;
use crate::state::History;
use crate::tables::{ledger, penalty};

/// Which forwards a query is about.
#[derive(Clone, Debug)]
pub struct Selection {
    /// When they were settled.
    pub unix_ms: Range<u64>,
    /// The short channel ids by which they came in. None means any.
    pub incoming: BTreeSet<u64>,
    /// Those by which they left.
    pub outgoing: BTreeSet<u64>,
}

impl From<Range<u64>> for Selection {
    fn from(unix_ms: Range<u64>) -> Self {
        Self { unix_ms, incoming: BTreeSet::new(), outgoing: BTreeSet::new() }
    }
}

impl Selection {
    /// Whether that is one of them.
    pub fn admits(&self, forward: &Forward) -> bool {
        let has = |scids: &BTreeSet<u64>, scid| scids.is_empty() || scids.contains(scid);
        self.unix_ms.contains(&forward.unix_ms)
            && has(&self.incoming, &forward.incoming_scid)
            && has(&self.outgoing, &forward.outgoing_scid)
    }
}

impl Archive {
    /// The selected forwards, in the order of the log, less the first `skip`: `limit` at most. What is
    /// outside the period or the page is not read.
    pub fn forwards(
        &self,
        history: &History,
        selection: impl Into<Selection>,
        mut skip: u64,
        limit: usize,
    ) -> Result<Vec<Forward>, Error> {
        let (selection, mut page) = (selection.into(), Vec::new());
        ledger::fill(&self.folded(history)?, &selection, &mut skip, (&mut page, limit))?;
        if page.len() == limit {
            return Ok(page);
        }
        let Selection { unix_ms, incoming, outgoing } = &selection;
        let take = |entries: &[u8], skip: &mut u64, page: &mut Vec<Forward>| {
            for forward in entry::forwards(entries).filter(|it| selection.admits(it)) {
                if *skip > 0 {
                    *skip -= 1;
                } else if page.len() < limit {
                    page.push(forward);
                }
            }
        };
        for summary in self.catalog_since(history, unix_ms.start)? {
            let (first, last) = summary.unix_ms.clone().into_inner();
            let is_within = unix_ms.contains(&first) && unix_ms.contains(&last);
            if is_within && incoming.is_empty() && outgoing.is_empty() && summary.forwards <= skip {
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
        let mut total =
            ledger::earned_msat(&self.folded(history)?, unix_ms)? + earned(&history.open);
        for summary in self.catalog_since(history, unix_ms)? {
            if *summary.unix_ms.start() >= unix_ms {
                total += summary.fees_msat;
            } else if *summary.unix_ms.end() >= unix_ms {
                total += earned(self.read(summary.tip, history)?.entries());
            }
        }
        Ok(total)
    }

    /// Shows `visit` every retired HTLC of these commitments, each of which is a channel and a number. It
    /// may be shown one twice, and is also shown all others of the unfolded segments.
    ///
    /// Even with an error it has shown all that any host has. Those at or before a
    /// gap may be unverified, which is enough to try them against a commitment's outputs.
    pub fn visit_retired_htlcs(
        &self,
        history: &History,
        commitments: &[(u64, u64)],
        mut visit: impl FnMut(u64, &[u8]),
    ) -> Result<(), Error> {
        let mut search = |folded: &Folded| {
            Vec::from_iter(
                commitments.iter().flat_map(|it| penalty::visit(folded, *it, &mut visit)),
            )
        };
        let folded = self.folded(history);
        let mut losses = Vec::from_iter(folded.iter().flat_map(Folded::losses).copied());
        // What stands in for the runs of a lost manifest has no rows, and so gives no error.
        let parts = folded.iter().flat_map(|it| it.parts(TableId::Penalty));
        let stand_ins = parts.filter(|it| it.standing == Standing::WrittenOff && it.run.rows == 0);
        let mut gaps = Vec::from_iter(stand_ins.map(|it| it.run.label));
        let errors = folded.map_or_else(|error| vec![error], |folded| search(&folded));
        for error in &errors {
            if let Error::Gap(gap) = error {
                gaps.push(gap.label);
            }
        }
        let mut outcome = errors.into_iter().next().map_or(Ok(()), Err);

        let mut take = |entries: &[u8]| entry::visit_retired_htlcs(entries, &mut visit);
        // A damaged copy is better than none, and one may turn up after a write-off.
        let any_copy = |number| self.unverified_copy(number, history);
        let mut tip =
            |step: Step| step.inspect(|it| losses.extend(&it.0.losses)).map(|it| it.0.tip);
        let steps =
            self.steps(history, Wait::Briefly).map(|(number, step)| (number, step.map(&mut tip)));
        for (number, tip) in Vec::from_iter(steps).into_iter().rev() {
            let segment = match tip.map(|tip| self.read(tip?, history)) {
                Some(Ok(segment)) => Some(segment),
                Some(Err(gap)) => {
                    let is_lost = matches!(gap, Error::Lost(_));
                    outcome = Err(gap);
                    is_lost.then(|| any_copy(number)).flatten()
                }
                None => any_copy(number),
            };
            segment.iter().for_each(|segment| take(segment.entries()));
        }
        take(&history.open);
        losses.extend(loss::losses(&history.open));
        let folded_as_empty = BTreeSet::from_iter(losses.iter().map(|loss| loss.segment));
        let copies = folded_as_empty.range(..=history.folded()).copied().filter_map(any_copy);
        copies.for_each(|segment| take(segment.entries()));
        self.salvage_htlcs(history, &gaps, commitments, &mut visit);
        outcome
    }
}
