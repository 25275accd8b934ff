//! What only the node can say against a splice that a channel has built. See [`Env::consent`].
//!
//! [`Env::consent`]: picket_channel::Env::consent

use bitcoin::SignedAmount;
use picket_channel::{Channel, Msat, Splice, Unfit};

use crate::{Directory, Settings};

pub(super) struct Consent<'a> {
    pub settings: &'a Settings,
    pub directory: &'a Directory,
    pub awaits_acceptor: bool,
    /// The most that a commitment of the peer's has been logged to burn.
    pub burn: Msat,
}

impl Consent<'_> {
    pub fn to(&self, channel: &Channel, splice: &Splice) -> Result<(), Unfit> {
        if splice.ours.change.is_positive() && self.settings.guard.has_policy() {
            channel.check_contest_delay(&self.settings.limits, splice.funding.capacity)?;
        }
        let refusal = if self.directory.is_our_funding_key(splice.funding.remote_key) {
            "the peer's funding key is our own".into()
        } else if self.adds_unwanted_funds(channel, splice) {
            "this node takes no more funds by a splice for now".into()
        } else if let Some(due) = self.uncovered_burn(channel, splice) {
            let sat = due.floor().to_sat();
            format!(
                "the peer must keep {sat} sat in the channel, as its commitments could burn that"
            )
        } else {
            return Ok(());
        };
        Err(Unfit(refusal))
    }

    /// Whether the node would refuse the peer a channel. A tool that accepts channels cannot be asked
    /// about a splice, so none may get round it.
    fn adds_unwanted_funds(&self, channel: &Channel, splice: &Splice) -> bool {
        // A higher fee for what was accepted brings nothing more.
        let accepted = channel.candidates().iter().map(|it| it.remote_change);
        splice.remote_change > accepted.fold(SignedAmount::ZERO, Ord::max)
            && (self.awaits_acceptor || self.settings.ceiling.check(Msat::ZERO).is_err())
    }

    /// The peer may have built and aborted this very transaction before, and so hold any of its
    /// revoked commitments on it. It must leave what a penalty needs to make up for their fees and dust.
    fn uncovered_burn(&self, channel: &Channel, splice: &Splice) -> Option<Msat> {
        let allowed = self.settings.limits.dust_for(splice.funding.capacity);
        let due = self.burn.max(channel.remote_burn()).saturating_sub(allowed);
        let is_short = channel.remote_stake_after(splice) < due;
        (splice.remote_change.is_negative() && is_short).then_some(due)
    }
}
