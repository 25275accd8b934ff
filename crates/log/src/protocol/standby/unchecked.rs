//! What follows from a mark that had no checksum, as in a file from before 0.4.0.
//!
//! If the store lacks one such mark, either the store is old or a digit has flipped. That stops no
//! running holder. With no holder, the other hosts' marks or an operator decide.

use super::Standby;
use crate::{Halt, Mark, Offline};

impl Standby {
    /// Why the unchecked marks of all hosts forbid a takeover, if they do.
    pub(super) fn unchecked_objection(&self) -> Option<Offline> {
        let log = &self.tail.description;
        let unchecked = self.remembered.unchecked_mark.into_iter().chain(self.others.unchecked());
        let lacking: Vec<Mark> = unchecked.filter(|&mark| !log.contains(mark)).collect();
        let contained = self.marks().filter(|&(mark, _)| log.contains(mark)).count();
        match lacking[..] {
            [] => None,
            [_] if contained > 1 || log.is_cleared(Halt::OPERATOR) => None,
            [mark] => Some(Offline::MarkInDoubt(mark)),
            [mark, ..] => Some(Offline::StoreBehind(mark)),
        }
    }

    /// Drops this host's unchecked mark once the store has it, or a holder runs without it.
    pub(super) fn settle_unchecked_mark(&mut self) {
        let Some(mark) = self.remembered.unchecked_mark.filter(|_| self.is_current()) else {
            return;
        };
        if self.tail.description.contains(mark) {
            self.remembered.unchecked_mark = None;
        } else if self.is_witness() {
            self.discard_unchecked_mark();
        }
    }

    pub(super) fn discard_unchecked_mark(&mut self) {
        if let Some(mark) = self.remembered.unchecked_mark.take() {
            tracing::error!(
                %mark,
                "the mark file had no checksum and is taken for damaged, because the cluster runs \
                 without that batch; rebuilding it"
            );
        }
    }
}
