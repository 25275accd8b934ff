//! What only the node can say against a splice. See [`Env::consent`].
//!
//! [`Env::consent`]: picket_channel::Env::consent

use bitcoin::SignedAmount;
use picket_channel::{Channel, Matter, Msat, Outline, Unfit};

use crate::{Directory, Settings};

pub(super) struct Consent<'a> {
    pub settings: &'a Settings,
    pub directory: &'a Directory,
    pub awaits_acceptor: bool,
    /// The most that a commitment of the peer's has been logged to burn.
    pub burn: Msat,
}

impl Consent<'_> {
    pub fn to(&self, channel: &Channel, matter: Matter) -> Result<(), Unfit> {
        match matter {
            Matter::Outline(outline) => self.to_outline(channel, outline),
            // The chain service refuses every funding of ours, but too late for an honest peer.
            Matter::Coin(coin) if self.directory.funds_channel_with(channel.peer(), coin) => {
                Err(Unfit("one transaction may splice only one channel of this node".into()))
            }
            Matter::Coin(_) => Ok(()),
        }
    }

    fn to_outline(&self, channel: &Channel, splice: Outline) -> Result<(), Unfit> {
        if splice.local_change.is_positive() && self.settings.guard.has_policy() {
            channel.check_contest_delay(&self.settings.limits, splice.capacity)?;
        }
        let refusal = if self.directory.is_our_funding_key(splice.remote_key) {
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
    fn adds_unwanted_funds(&self, channel: &Channel, splice: Outline) -> bool {
        // A higher fee for what was accepted brings nothing more.
        let accepted = channel.candidates().iter().map(|it| it.remote_change);
        splice.remote_change > accepted.fold(SignedAmount::ZERO, Ord::max)
            && (self.awaits_acceptor || self.settings.ceiling.check(Msat::ZERO).is_err())
    }

    /// The peer may have built and aborted this very transaction before, and so hold any of its
    /// revoked commitments on it. It must leave what a penalty needs to make up for their fees and dust.
    fn uncovered_burn(&self, channel: &Channel, splice: Outline) -> Option<Msat> {
        let allowed = self.settings.limits.dust_for(splice.capacity);
        let due = self.burn.max(channel.remote_burn()).saturating_sub(allowed);
        (splice.remote_change.is_negative() && splice.remote_stake < due).then_some(due)
    }
}
