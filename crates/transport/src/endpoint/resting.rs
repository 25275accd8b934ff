//! Below format level 4: logging when each session is at rest.
//!
//! A session *rests* while the log holds all that a successor needs. Input, output or a change to
//! one of the peer's channels first *stirs* it. So whichever record is the last to commit, a session
//! that the log shows at rest agrees with the channels that the log shows.

use bitcoin::secp256k1::PublicKey;

use super::Endpoint;
use crate::ConnId;
use crate::connection::Connection;
use crate::floating::Stage;

impl Endpoint {
    /// Has the next [`rest`](Self::rest) look at `conn`.
    pub(super) fn may_rest(&mut self, conn: ConnId) {
        if !self.may_advance(conn)
            && let Some(resuming) = &mut self.resuming
            && self.connections[conn].is_quiet()
            && !self.connections[conn].is_resting()
        {
            resuming.restless.insert(conn);
        }
    }

    /// Logs the sessions that have come to rest. Call it when every event has been handled, what
    /// follows from them has been logged, and their output has been given to [`send`](Self::send).
    ///
    /// `memo` answers for a peer if nothing about it is kept only in memory. A successor gets the
    /// answer back in [`Event::Resumed`].
    pub fn rest(&mut self, memo: impl Fn(&PublicKey) -> Option<Vec<u8>>) {
        let Some(resuming) = &mut self.resuming else { return };
        let (before, stage) = (resuming.stage, resuming.floating.stage());
        resuming.stage = stage;
        if stage == Stage::Gone && before != stage {
            resuming.restless.extend(self.connections.keys());
        }
        let mut is_urgent = false;
        for conn in resuming.restless.drain() {
            let Some(connection) = self.connections.get_mut(conn).filter(|it| it.is_quiet()) else {
                continue;
            };
            let unread = if stage == Stage::Gone { connection.peek() } else { Some(Vec::new()) };
            if connection.is_resting() && unread.as_ref().is_some_and(Vec::is_empty) {
                continue;
            }
            let memo = connection.peer.as_ref().and_then(&memo);
            match memo.zip(unread) {
                Some((memo, unread)) => connection.rest(memo, unread),
                None => connection.stir(),
            }
            is_urgent |= connection.is_resting()
                && connection.peer.is_some_and(|it| !self.plan.can_dial(&it));
        }
        // Until that commits a takeover resets the session, and only its peer could renew it.
        if is_urgent {
            resuming.floating.hurry_log();
        }
        if stage == Stage::Gone && before != stage {
            let is_offered = |it: &Connection| {
                it.is_resting() || it.streaming().is_some_and(|it| it.is_offered())
            };
            for connection in self.connections.values().filter(|it| it.kept && !is_offered(it)) {
                let (address, is_quiet) = (connection.address, connection.is_quiet());
                tracing::debug!(%address, is_quiet, "a session is not at rest for the handover");
            }
        }
        if stage != Stage::Serving {
            let is_sent = self.held.is_empty() && self.to_flush.is_empty();
            let settled = (is_sent || stage == Stage::Gone).then_some(stage);
            resuming.floating.note_settled(self.index, settled);
        }
    }
}
