//! The record of what operators did.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::archive::{Archive, Error};
use crate::entry::{self, Entry};
use crate::loss::Loss;
use crate::run::{Span, Table};
use crate::state::History;
use crate::tables::actions::Actions;

/// A call that changes something. It is logged before the call starts, and so commits no later than
/// anything that the call does.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Action {
    /// Random. It ties the call's end to it.
    pub id: u64,
    /// When the call started.
    pub unix_ms: u64,
    /// The kind and the id of the caller's token.
    pub token: String,
    /// The method.
    pub call: String,
    /// Its arguments.
    pub request: String,
}

/// How an [`Action`] was answered: `None` if it was done, or why not.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The action's id.
    pub id: u64,
    /// When the action started.
    pub unix_ms: u64,
    /// The error that its caller got.
    pub error: Option<String>,
}

impl Entry {
    /// When the action began that it is about, if it is about one.
    pub(crate) fn action_unix_ms(&self) -> Option<u64> {
        match *self {
            Entry::Action(Action { unix_ms, .. })
            | Entry::Answer(Answer { unix_ms, .. })
            | Entry::WrittenOff(Loss { unix_ms, .. }) => Some(unix_ms),
            _ => None,
        }
    }
}

impl Archive {
    /// The last `limit` actions that started within `unix_ms` and are `wanted`, oldest first, each
    /// with its answer if that was logged. They are read from the newest, until there are enough.
    pub fn actions(
        &self,
        history: &History,
        unix_ms: Range<u64>,
        limit: usize,
        wanted: impl Fn(&Action) -> bool,
    ) -> Result<Vec<(Action, Option<Answer>)>, Error> {
        let (mut found, mut answers) = (VecDeque::new(), HashMap::new());
        // Returns whether more are wanted.
        let mut take = |entry: Entry| {
            let is_within = entry.action_unix_ms().is_some_and(|began| unix_ms.contains(&began));
            let action = match entry {
                _ if !is_within => None,
                Entry::Answer(answer) => answers.insert(answer.id, answer).and(None),
                Entry::Action(action) => Some((answers.remove(&action.id), action)),
                Entry::WrittenOff(loss) => {
                    let (action, answer) = loss.action();
                    Some((Some(answer), action))
                }
                _ => None,
            };
            if let Some((answer, action)) = action.filter(|it| found.len() < limit && wanted(&it.1))
            {
                found.push_front((action, answer));
            }
            found.len() < limit
        };
        let newest_first =
            |entries: &[u8]| Vec::from_iter(entry::decode(entries)).into_iter().rev();
        let mut wants_more = newest_first(&history.open).all(&mut take);
        for summary in self.catalog_since(history, unix_ms.start)?.iter().rev() {
            let (first, last) = summary.actions_unix_ms.clone().into_inner();
            if wants_more && first < unix_ms.end && last >= unix_ms.start {
                wants_more =
                    newest_first(self.read(summary.tip, history)?.entries()).all(&mut take);
            }
        }
        let folded = self.folded(history)?;
        let is_wanted = |span: &Span<Actions>| span.sums.overlap(&unix_ms);
        let parts = folded.parts(Actions::ID).iter().rev();
        let mut rows = parts.flat_map(|part| folded.scan(part, true, is_wanted));
        while wants_more && let Some(row) = rows.next() {
            wants_more = take(row?.1);
        }
        Ok(found.into())
    }
}
