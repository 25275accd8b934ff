//! Folds penalty data, and drops that of closed channels.
//!
//! **A row in [`Closes`] is the only licence to drop any.** The chain logs it once all of a channel's
//! outputs are settled beyond any reorganisation, and a channel's key is never used again.

use std::cell::Cell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::rc::Rc;

use super::closes::Closes;
use super::penalty::{Penalty, Spans, era_of};
use crate::fold::{ERA_SEGMENTS, Step};
use crate::run::{self, Run, Span, Table};
use crate::{Error, Folded, Standing};

/// A step rewrites no further era once it has rewritten so many rows. A full era has 11 million.
const REWRITTEN_ROWS: u64 = 20_000_000;

pub(crate) fn fold(step: &mut Step) -> Result<(), Error> {
    let before = step.before();
    if step.segments().end().is_multiple_of(ERA_SEGMENTS) {
        for run in worth_rewriting(before)? {
            let mut is_needed = needed(before, 1);
            step.rewrite::<Penalty>(run, |(channel, _)| is_needed(*channel))?;
        }
    }
    // A close is logged after its channel's HTLCs, so older ones would drop nothing.
    let mut is_needed = needed(before, step.first_merged(Penalty::ID));
    step.add_keeping::<Penalty>(step.rows::<Penalty>(), |(channel, _)| is_needed(*channel))?;
    let mut is_needed = needed(before, step.first_merged(Spans::ID));
    step.add_keeping::<Spans>(step.rows::<Spans>(), |stretch| is_needed(stretch.channel))
}

/// Tells whether a channel may still need a penalty, going by the closes from segment `since` on. It must
/// be asked about channels in their order, and then reads no block twice.
fn needed<'a>(folded: &'a Folded, since: u64) -> impl FnMut(u64) -> Result<bool, Error> + 'a {
    let asked = Rc::new(Cell::new(0));
    let parts = folded.parts(Closes::ID).iter().filter(|part| part.standing == Standing::Sound);
    let mut runs = Vec::from_iter(parts.filter(|part| part.run.label.last >= since).map(|part| {
        let asked = asked.clone();
        let is_ahead = move |span: &Span<Closes>| span.last >= asked.get();
        let rows = part.run.scan(folded.blocks(), is_ahead);
        rows.map(|row| row.map(|row| Closes::key(&row))).peekable()
    }));
    move |channel| {
        asked.set(channel);
        for closed in &mut runs {
            while let Some(passed) = closed.next_if(|it| !matches!(it, Ok(it) if *it >= channel)) {
                passed?;
            }
            if matches!(closed.peek(), Some(Ok(it)) if *it == channel) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

/// Whole eras of which a quarter or more is not needed, those with most to gain first.
fn worth_rewriting<'a>(folded: &'a Folded) -> Result<Vec<&'a Run>, Error> {
    if folded.parts(Closes::ID).iter().all(|part| part.run.rows == 0) {
        return Ok(Vec::new());
    }
    let spans = folded.parts(Spans::ID).rsplit(|part| part.standing != Standing::Sound).next();
    let spans = Vec::from_iter(spans.into_iter().flatten().map(|part| &part.run));
    let (mut is_needed, mut needed_rows) = (needed(folded, 1), BTreeMap::<u64, u64>::new());
    for stretch in run::merge::<Spans>(spans.iter().copied(), folded.blocks()) {
        let stretch = stretch?;
        if is_needed(stretch.channel)? {
            *needed_rows.entry(stretch.era).or_default() += stretch.htlcs;
        }
    }
    let kept = |run: &Run| needed_rows.get(&era_of(run.label.first)).copied().unwrap_or(0);
    let gain = |run: &Run| run.rows.saturating_sub(kept(run));
    let sound = folded.parts(Penalty::ID).iter().filter(|part| part.standing == Standing::Sound);
    let mut eras = Vec::from_iter(sound.map(|part| &part.run).filter(|run| {
        spans.first().is_some_and(|counted| counted.label.first <= run.label.first)
            && era_of(run.label.first) < era_of(folded.last_segment() + 1)
            && gain(run) >= run.rows.div_ceil(4).max(1)
    }));
    eras.sort_by_key(|run| Reverse(gain(run)));
    let mut rewritten = 0;
    eras.retain(|run| {
        rewritten += kept(run);
        rewritten - kept(run) < REWRITTEN_ROWS
    });
    Ok(eras)
}
