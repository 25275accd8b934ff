//! Carrying a channel on over a connection that outlives its instance, with no `channel_reestablish`.

use super::{Channel, Link, Session};

impl Channel {
    /// Whether the channel's logged state is all that its connection depends on.
    pub fn is_at_rest(&self) -> bool {
        // Every field is named, so that a new one cannot be overlooked.
        let Session {
            link,
            adds,
            arrivals: _,
            removals,
            feerate,
            offers,
            revealed,
            owes_shutdown,
            peer_shutdown,
            closing_fee,
            // These only bear on a close, and a channel that is closing is not at rest.
            may_repeat: _,
            is_closing_fee_refused: _,
            // These only delay a fee rate, and a successor counts afresh.
            held_ticks: _,
            held_at: _,
            fresh_ticks: _,
            // These only save work.
            next_point: _,
            peer_point: _,
            keyring: _,
            check: _,
            derivation: _,
        } = &self.session;
        let is_unsigned = !adds.is_empty() || !removals.is_empty() || feerate.is_some();
        let is_closing =
            self.is_shutting_down() || *peer_shutdown || *owes_shutdown || closing_fee.is_some();
        let is_steady = *link == Link::Up && !self.stopped && !is_closing;
        self.is_closed() || is_steady && !is_unsigned && offers.is_empty() && revealed.is_empty()
    }

    /// Whether it is confirmed and open for payments, and neither side has anything under way on it.
    pub fn is_idle(&self) -> bool {
        let is_open = self.is_ready() && !self.is_closed() && !self.is_shutting_down();
        let has_htlcs = !self.incoming.is_empty() || !self.outgoing.is_empty();
        let is_in_step = self.local.feerate == self.remote.feerate && !self.awaits_revocation();
        is_open && self.scid.is_some() && !self.stopped && !has_htlcs && is_in_step
    }

    /// Frees a kilobyte, which its next payment works out again.
    pub fn drop_keyring_if_idle(&mut self) {
        if self.is_idle() {
            self.session.keyring = None;
        }
    }

    /// Goes on with the connection on which the channel was last [at rest](Self::is_at_rest). The
    /// peer must have been sent all that follows from its events, and nothing more have been read.
    pub fn carry_on(&mut self) {
        self.disconnected();
        if !self.is_closed() {
            self.session.link = Link::Up;
        }
    }
}
