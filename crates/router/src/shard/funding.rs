//! Channels whose funding output is late, has left the chain, or has moved.
//!
//! It usually comes back, so the channel only stops taking HTLCs. None of this is logged: the chain
//! service tells a successor before it shows a fresh view.

use picket_channel::ChannelKey;
use picket_onchain::Standing;

use super::Shard;

impl Shard {
    /// Whether the channel takes no HTLC for now, for want of its funding.
    pub fn is_unfunded(&self, key: ChannelKey) -> bool {
        !self.directory.funding(key).is_usable()
    }

    pub(super) fn funding_stands(&mut self, key: ChannelKey, standing: Standing) {
        let Some(channel) = self.channel(key) else { return };
        if self.directory.note_funding(key, standing) != standing && channel.usable_id().is_some() {
            let funding = channel.funding().outpoint;
            tracing::warn!(%funding, ?standing, "a channel's funding has changed its standing");
            self.announce(key);
        }
        self.close_if_unfunded(key);
    }

    pub(super) fn funding_lost(&mut self, key: ChannelKey) {
        let Some(channel) = self.channel(key) else { return };
        // No commitment of a channel that was never used can have been revoked.
        if channel.usable_id().is_none() {
            // The chain service may await a push for good, and has its own bound on those.
            self.openings.unconfirmed.remove(&(channel.peer(), key));
            _ = self.vouch(key);
        }
        self.openings.given_up.insert(key);
        let known = Some(self.directory.funding(key)).filter(|it| it.is_missing());
        self.funding_stands(key, known.unwrap_or(Standing::Missing));
    }

    pub(super) fn close_if_unfunded(&mut self, key: ChannelKey) {
        match self.directory.funding(key) {
            Standing::Missing | Standing::TakenBack if self.openings.given_up.contains(&key) => {
                self.force_close(key, "the funding output is gone");
            }
            Standing::Supplanted => self.force_close(key, "another channel has its short id"),
            _ => {}
        }
    }
}
