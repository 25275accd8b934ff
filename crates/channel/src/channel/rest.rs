//! Carrying a channel on over a connection that outlives its instance, with no `channel_reestablish`.

use bitcoin::Amount;
use serde::{Deserialize, Serialize};

use super::feerate::FRESH_TICKS;
use super::simple_close::Offers;
use super::{Channel, Link, Session};
use crate::HtlcId;

/// How far a channel has come on its connection, where that is not simply open for payments. It is stored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Footing {
    link: Link,
    owes_shutdown: bool,
    peer_shutdown: bool,
    may_repeat: bool,
    closing_fee: Option<Amount>,
    is_closing_fee_refused: bool,
    closing: Offers,
}

impl Channel {
    /// Whether the channel's logged state is all that its connection depends on.
    pub fn is_at_rest(&self) -> bool {
        let is_between_updates = self.unsigned_by_peer() == 0 && self.session.revealed.is_empty();
        match self.is_closed() {
            true => {
                let Offers { awaited, is_raising, holds_shutdown, .. } = &self.session.closing;
                awaited.is_none()
                    && !is_raising
                    && !holds_shutdown
                    && self.session.link != Link::Reestablishing
            }
            false => self.footing().is_none() && !self.has_offers() && is_between_updates,
        }
    }

    /// Whether it has HTLCs of ours that [`sign`](Self::sign) has yet to log.
    pub fn has_offers(&self) -> bool {
        !self.session.offers.is_empty()
    }

    /// What else its connection depends on, beside those, the [peer's updates](Self::unsigned_by_peer)
    /// and [our preimages](Self::revealed).
    pub fn footing(&self) -> Option<Footing> {
        // Every field is named, so that a new one cannot be overlooked.
        let Session {
            link,
            adds: _,
            arrivals: _,
            removals: _,
            feerate: _,
            batch: _,
            revealed: _,
            offers: _,
            owes_shutdown,
            peer_shutdown,
            closing_fee,
            // These only bear on a close.
            may_repeat,
            is_closing_fee_refused,
            ref closing,
            // These only delay a fee rate, and a successor counts afresh.
            held_ticks: _,
            held_at: _,
            fresh_ticks: _,
            // And these, a step of a splice or the end of a connection that it has stalled.
            paused_ticks: _,
            is_stfu_refused: _,
            // The chain service tells a successor.
            mined: _,
            // These only save work.
            next_point: _,
            peer_point: _,
            keyring: _,
            check: _,
            derivation: _,
        } = self.session;
        let is_closing =
            self.is_shutting_down() || peer_shutdown || owes_shutdown || closing_fee.is_some();
        let is_plain = match self.is_closed() {
            true => !matches!(link, Link::Recounting | Link::Reestablishing),
            false => link == Link::Up && !self.stopped && !is_closing,
        };
        (!is_plain).then(|| Footing {
            link,
            owes_shutdown,
            peer_shutdown,
            may_repeat,
            closing_fee,
            is_closing_fee_refused,
            closing: closing.clone(),
        })
    }

    /// Gives a channel that is [carried on](Self::carry_on) the footing that it had.
    pub fn restore_footing(&mut self, footing: Footing) {
        let Footing { link, owes_shutdown, peer_shutdown, may_repeat, .. } = footing;
        let Footing { closing_fee, is_closing_fee_refused, closing, .. } = footing;
        self.session = Session {
            link,
            owes_shutdown,
            peer_shutdown,
            may_repeat,
            closing_fee,
            is_closing_fee_refused,
            closing,
            ..std::mem::take(&mut self.session)
        };
    }

    /// How many updates the peer has sent since its last signature, and messages of an unfinished batch.
    pub fn unsigned_by_peer(&self) -> usize {
        let Session { adds, removals, feerate, batch, .. } = &self.session;
        let batched = batch.as_ref().map_or(0, |it| it.messages());
        adds.len() + removals.len() + usize::from(feerate.is_some()) + batched
    }

    /// The HTLCs whose preimages have gone ahead of our next signature.
    pub fn revealed(&self) -> impl Iterator<Item = HtlcId> {
        self.session.revealed.iter().copied()
    }

    /// Says of a channel that is [carried on](Self::carry_on) that `id` was one of them.
    pub fn note_revealed(&mut self, id: HtlcId) {
        self.session.revealed.insert(id);
    }

    /// Whether it is confirmed and open for payments, and neither side has anything under way on it.
    pub fn is_idle(&self) -> bool {
        let is_open = self.is_ready() && !self.is_closed() && !self.is_shutting_down();
        let has_htlcs = !self.incoming.is_empty() || !self.outgoing.is_empty();
        let is_in_step = self.local.feerate == self.remote.feerate && !self.awaits_revocation();
        is_open
            && self.scid.is_some()
            && !self.stopped
            && !has_htlcs
            && is_in_step
            && !self.is_splicing()
    }

    /// Frees a kilobyte, which its next payment works out again.
    pub fn drop_keyring_if_idle(&mut self) {
        if self.is_idle() {
            self.session.keyring = None;
        }
    }

    /// Goes on with the connection that the channel last had. The peer must get all that follows from
    /// its events. Unless it was [at rest](Self::is_at_rest), it must then be given what else it had.
    pub fn carry_on(&mut self) {
        self.disconnected();
        if !self.is_closed() {
            self.session.link = Link::Up;
            // The peer may only just have had our `channel_ready` again.
            self.session.fresh_ticks = FRESH_TICKS * u8::from(self.local.number.0 == 0);
        }
    }
}
