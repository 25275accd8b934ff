//! Selects failed forwards, and adds them up.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use picket_history::{FAILURES_KEPT, Failed, Limit, Reason};
use strum::VariantArray;
use tonic::Status;

use super::Accounts;
use super::explanations::explain;
use super::names::name;
use crate::model::View;
use crate::proto::picket::{FailedForwards, FailureList, FailureQuery};

pub fn parse_reasons(words: &[String]) -> Result<Vec<Reason>, Status> {
    let means = |word: &String, reason: &Reason| {
        *word == name(reason) || word == "ours" && reason.is_ours()
    };
    if let Some(word) = words.iter().find(|word| !Reason::VARIANTS.iter().any(|it| means(word, it)))
    {
        let known = Vec::from_iter(Reason::VARIANTS.iter().map(name)).join(", ");
        return Err(Status::invalid_argument(format!(
            "{word:?} is not a reason; try ours, {known}"
        )));
    }
    let is_meant = |reason: &Reason| words.is_empty() || words.iter().any(|it| means(it, reason));
    Ok(Reason::VARIANTS.iter().copied().filter(is_meant).collect())
}

/// Single failures, oldest first, or sums of them, with the most fees missed first.
pub fn find(
    accounts: &dyn Accounts,
    period: Range<u64>,
    query: &FailureQuery,
    reasons: &[Reason],
    limit: usize,
) -> FailureList {
    let is_by_channel = query.by_from || query.by_to;
    let is_summary = is_by_channel || query.by_limit;
    let (mut latest, mut sums) = (VecDeque::new(), HashMap::new());
    let (mut kept, mut oldest) = (0, u64::MAX);
    accounts.visit_failures(&mut |failed| {
        (kept, oldest) = (kept + 1, oldest.min(failed.unix_ms));
        let Failed { unix_ms, incoming_scid, outgoing_scid, reason, .. } = *failed;
        let is_wanted = period.contains(&unix_ms)
            && reasons.contains(&reason)
            && query.from.is_none_or(|scid| scid == incoming_scid)
            && query.to.is_none_or(|scid| scid == outgoing_scid);
        if is_wanted && is_summary {
            // A payer can name any number of channels that do not exist.
            let by_to = query.by_to && reason != Reason::UnknownChannel;
            let key = (
                query.by_from.then_some(incoming_scid),
                by_to.then_some(outgoing_scid),
                reason,
                failed.limit,
            );
            add(sums.entry(key).or_insert_with(|| empty(key, unix_ms)), failed);
        } else if is_wanted {
            latest.push_back(*failed);
            latest.drain(..latest.len().saturating_sub(limit));
        }
    });
    if !is_by_channel {
        for (&(.., reason, limit), row) in &mut sums {
            (row.explanation, row.advice) = explain(reason, limit);
        }
    }
    let mut rows: Vec<_> = sums.into_values().collect();
    rows.sort_by_key(|row| (Reverse((row.fee_msat, row.count)), row.from, row.to));
    rows.extend(latest.iter().map(|failed| {
        let key =
            (Some(failed.incoming_scid), Some(failed.outgoing_scid), failed.reason, failed.limit);
        let mut row = empty(key, failed.unix_ms);
        add(&mut row, failed);
        row
    }));
    let is_cut_short = kept == FAILURES_KEPT && period.start < oldest && latest.len() < limit;
    FailureList { rows, kept_since_unix_ms: is_cut_short.then_some(oldest) }
}

pub fn name_peers(rows: &mut [FailedForwards], view: &View) {
    let alias = |scid: Option<u64>| Some(view.alias_of(&view.with_scid(scid?)?.peer));
    for row in rows {
        row.from_alias = alias(row.from).unwrap_or_default();
        row.to_alias = alias(row.to).unwrap_or_default();
    }
}

fn empty(
    (from, to, reason, limit): (Option<u64>, Option<u64>, Reason, Option<Limit>),
    unix_ms: u64,
) -> FailedForwards {
    let (to, ours) = (to.filter(|scid| *scid != 0), reason.is_ours());
    FailedForwards {
        first_unix_ms: unix_ms,
        from,
        to,
        reason: name(reason),
        ours,
        limit: limit.map(name),
        remedy: limit.map(|it| it.remedy().into()),
        ..Default::default()
    }
}

/// The amounts are whatever a payer wrote in an onion.
fn add(row: &mut FailedForwards, failed: &Failed) {
    row.last_unix_ms = row.last_unix_ms.max(failed.unix_ms);
    row.count += 1;
    row.amount_msat = row.amount_msat.saturating_add(failed.amount_msat);
    row.largest_msat = row.largest_msat.max(failed.amount_msat);
    row.fee_msat = row.fee_msat.saturating_add(failed.fee_msat);
}
