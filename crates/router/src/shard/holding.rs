//! Payments that are held for a hold invoice, until its maker gives the preimage or their time is up.
//!
//! The parts are logged with the invoice, so a successor neither routes nor fails them. One whose
//! channel closes stays held, and is claimed on chain: the maker may have paid out for it already.

use picket_channel::{Channel, Height, Msat, Preimage, Route, Source};
use picket_onchain::Standing;

use super::Shard;
use crate::own::{Invoice, InvoiceState, Part, Receipt, Refused};

impl Shard {
    /// Settles the payment that is held for `preimage`, if there is one and its time is not up.
    pub fn settle_invoice(&mut self, preimage: Preimage) -> Result<(), Refused> {
        self.cancel_untenable_holds();
        let Some(invoice) = self.state.own.invoices.get(&preimage.hash()) else { return Ok(()) };
        let InvoiceState::Held(held) = invoice.state.clone() else { return Ok(()) };
        // Each may hide that the payer has its money back.
        if !self.chain.is_fresh {
            return Err(Refused::Unsure("the node trusts its chain tip"));
        }
        if held.parts.iter().any(|part| self.directory.is_stuck_in_doubt(part.source.channel)) {
            return Err(Refused::Unsure("its channels are out of doubt"));
        }
        if held.parts.iter().any(|it| self.directory.unreviewed.read().contains(&it.source.channel))
        {
            return Err(Refused::Unsure("the node has looked at how its channels closed"));
        }
        // A zero-conf channel's part was taken on trust, and must not block the rest once it is late.
        let standing = |it: &Part| self.directory.funding(it.source.channel);
        let is_missing = |it: &Part| standing(it).is_missing();
        let has_left =
            |it: &Part| is_missing(it) && !self.directory.trust.counts(it.source.channel);
        // Refusing can lose the rest, and settling what was taken back. The lesser is within the trust.
        let (taken_back, rest): (Vec<Part>, Vec<Part>) =
            held.parts.iter().partition(|it| standing(it) == Standing::TakenBack);
        let sum = |parts: &[Part]| parts.iter().map(|it| it.amount).sum::<Msat>();
        if held.parts.iter().any(has_left)
            || held.parts.iter().all(is_missing)
            || sum(&taken_back) >= sum(&rest)
        {
            return Err(Refused::Unsure("the fundings of its channels are in the chain"));
        }
        // A payer must not be able to block the rest by adding a part of dust.
        let (gone, parts): (Vec<Part>, _) = rest.iter().partition(|it| self.is_gone(it));
        if parts.is_empty() || !gone.iter().all(|it| self.directory.is_dispensable(it.source)) {
            return Err(Refused::Gone);
        }
        self.log_receipt(Invoice { preimage, ..invoice.clone() }, Receipt { parts, ..held });
        gone.iter().chain(&taken_back).for_each(|part| self.refuse_part(part));
        Ok(())
    }

    /// Whether a part's channel has closed from a lost state, and left us nothing to claim for it.
    /// Every commitment that the log knows has the part, if only as dust.
    fn is_gone(&self, Part { source, .. }: &Part) -> bool {
        self.directory.has_unknown_close(source.channel)
            && self.directory.is_claimable(*source) == Some(false)
    }

    /// Whether an open channel has a part of a payment that will have been cancelled by `height`.
    pub(super) fn has_hold_ending(&self, channel: &Channel, height: Height) -> bool {
        !channel.is_closed()
            && channel.incoming().any(|htlc| {
                matches!(htlc.route(), Some(Route::Receive { .. }))
                    && htlc.is_locked_in()
                    && !self.admission.is_unrouted(Source { channel: channel.key(), htlc: htlc.id })
                    && Invoice::end_of_hold(htlc.expiry) <= height
            })
    }

    /// Cancels those that are too near their expiry.
    pub(super) fn cancel_untenable_holds(&mut self) {
        let is_untenable =
            |invoice: &&Invoice| invoice.held_until().is_some_and(|end| end <= self.chain.height);
        let untenable = self.state.own.invoices.values().filter(is_untenable);
        for hash in Vec::from_iter(untenable.map(|invoice| invoice.hash)) {
            tracing::warn!(?hash, "cancelling a held payment that could not safely be collected");
            self.cancel_invoice(hash);
        }
    }
}
