//! What the node does differently in a blinded path. The channel sees to the failure's content.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use picket_channel::{BlindedPath, ChannelKey, Next, Outcome, Source};
use rand::Rng;

use super::Shard;
use crate::admission::{Admission, Cause};
use crate::mail::{Forward, Settle};

/// As long as a few hops take, so that a failure's timing does not show which of them it came from.
const FAILURE_DELAY: Range<Duration> = Duration::from_millis(100)..Duration::from_secs(1);

/// Failures that wait for their time. They are like mail on its way: a successor hears each again
/// from the outgoing channel, or tries the forward afresh.
#[derive(Default)]
pub(super) struct Delayed(BTreeMap<(Duration, Source), (Settle, Option<Cause>)>);

impl Delayed {
    pub(super) fn due(&self) -> Option<Duration> {
        self.0.first_key_value().map(|((at, _), _)| *at)
    }
}

impl Shard {
    /// Settles an HTLC, but fails one whose blinded path begins here only after a random time.
    pub(super) fn settle_discreetly(&mut self, settle: Settle, cause: Option<Cause>) {
        let source = settle.source;
        let htlc = self.channel(source.channel).and_then(|it| it.incoming_htlc(source.htlc));
        let is_introduction =
            htlc.and_then(|it| it.blinding()).is_some_and(|it| it.is_introduction);
        if is_introduction && matches!(settle.outcome, Outcome::Failed(_)) {
            let at = self.now.online + self.rng.random_range(FAILURE_DELAY);
            self.delayed.0.insert((at, source), (settle, cause));
        } else {
            self.settle_for(settle, cause);
        }
    }

    pub(super) fn release_delayed(&mut self) {
        while self.delayed.due().is_some_and(|at| at <= self.now.online)
            && let Some((_, (settle, cause))) = self.delayed.0.pop_first()
        {
            self.settle_for(settle, cause);
        }
    }

    /// For a payment of the node's own: the rest of a path that begins here.
    pub fn rest_of_path(&self, path: BlindedPath) -> Option<BlindedPath> {
        path.without_us(&self.settings.keys.node_secret(), |next| match next {
            Next::Channel(scid) => self.directory.peer_of(self.directory.find(scid)?.1),
            Next::Node(peer) => Some(peer),
        })
    }

    /// For a forward that names only the peer of `key`: a channel whose terms it meets. The payee
    /// may have taken those of any.
    pub(super) fn channel_meant(&mut self, key: ChannelKey, forward: &Forward) -> ChannelKey {
        let all = self.channel(key).map(|it| self.channels_with(it.peer())).unwrap_or_default();
        let mut tried = [key].into_iter().chain(all);
        let is_met = |it: &ChannelKey| self.admit(*it, |_, it| Admission::meets_terms(it, forward));
        tried.find(is_met).unwrap_or(key)
    }
}
