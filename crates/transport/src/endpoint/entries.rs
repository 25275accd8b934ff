//! What becomes of connections behind the tunnel when their entry goes dark, returns or is lost.

use std::time::Instant;

use super::Endpoint;
use crate::connection::Ended;
use crate::floating::Passage;

impl Endpoint {
    pub(super) fn follow_entries(&mut self) {
        let changed = |it: &super::Floating| it.changed_passages(&mut self.passages_seen);
        let Some(passages) = self.floating.as_ref().and_then(changed) else { return };
        let before = std::mem::replace(&mut self.passages, passages);
        let has_open = self.passages.open().next().is_some();
        for conn in self.connections.keys().collect::<Vec<_>>() {
            let connection = &self.connections[conn];
            let inner = connection.socket.inner();
            let passage = self.passages.of(inner);
            let can_redial = || connection.peer.is_some_and(|peer| self.plan.can_dial(&peer));
            let is_cut = !connection.inbound && self.passages.has_lost_dials(inner);
            match passage {
                _ if is_cut && can_redial() => self.end(conn, Ended::EntryLost),
                Passage::Open { .. } if passage == before.of(inner) => {}
                // Its next SYN may be seconds away.
                _ if has_open && connection.is_connecting() => self.end(conn, Ended::EntryLost),
                Passage::Open { dark_for, .. } => connection.hurry_peer(dark_for, &self.gate),
                Passage::Overdue if has_open && can_redial() => self.end(conn, Ended::EntryLost),
                Passage::Lost => self.end(conn, Ended::EntryLost),
                Passage::Dark | Passage::Overdue => {}
            }
        }
        if self.passages.for_dials().any(|inner| before.has_lost_dials(Some(inner))) {
            self.floating.iter().for_each(super::Floating::repeat_resets);
        }
        let was_out = |inner| before.of(Some(inner)) >= Passage::Overdue;
        if before.open().next().is_none() && self.passages.open().any(was_out) {
            self.plan.start_afresh(Instant::now());
        }
    }
}
