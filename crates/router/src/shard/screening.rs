//! Offers of channels that wait for the word of an operator's tool.
//!
//! A tool that has come stays required until it is released. Its absence is no consent.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use lightning::ln::msgs::OpenChannel;
use picket_channel::{Acceptance, ChannelId, ChannelKey, NodeId};

use super::Shard;
use crate::admission::longest_wait;

/// An offer that has no verdict by then is refused.
pub const SCREENING_WITHIN: Duration = Duration::from_secs(15);

/// A channel that a peer offers, and that the settings allow.
pub struct Applicant {
    /// The peer.
    pub peer: NodeId,
    /// The name for [`Shard::judge`].
    pub key: ChannelKey,
    /// What it sent.
    pub offer: OpenChannel,
}

#[derive(Default)]
pub(super) struct Screening {
    acceptor: Acceptor,
    unseen: Vec<Applicant>,
    /// Each opening is with its peer's others, and so within their limits.
    held: BTreeMap<ChannelKey, Held>,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum Acceptor {
    /// None has called this instance, so the takeover decides.
    #[default]
    Inherited,
    Present,
    Missing,
    Released,
}

struct Held {
    peer: NodeId,
    id: ChannelId,
    since: Duration,
}

impl Shard {
    /// The offers since the last call. Until the tool is [released](Self::release), each needs a verdict.
    pub fn applicants(&mut self) -> Vec<Applicant> {
        self.openings.screening.acceptor = Acceptor::Present;
        mem::take(&mut self.openings.screening.unseen)
    }

    /// The tool has left. Offers wait for the next.
    pub fn miss_acceptor(&mut self) {
        self.openings.screening.acceptor = Acceptor::Missing;
    }

    pub(super) fn release_acceptor(&mut self) {
        if self.openings.screening.acceptor != Acceptor::Present {
            self.openings.screening.acceptor = Acceptor::Released;
        }
    }

    pub(super) fn requires_acceptor(&self) -> bool {
        self.openings.screening.acceptor == Acceptor::Present || self.misses_acceptor()
    }

    pub(super) fn misses_acceptor(&self) -> bool {
        match self.openings.screening.acceptor {
            Acceptor::Inherited => self.settings.tools_at_takeover.acceptor,
            known => known == Acceptor::Missing,
        }
    }

    /// Where the log cannot say whether there was a tool, one gets as long as a peer to call again.
    /// A refused offer can be repeated, and an accepted one cannot be taken back.
    pub(super) fn awaits_acceptor(&self) -> bool {
        self.requires_acceptor()
            || self.settings.tools_at_takeover.are_unknown
                && self.openings.screening.acceptor == Acceptor::Inherited
                && self.now.online < longest_wait(self.settings.reconnect_wait)
    }

    /// Accepts an offer, or refuses it with a reason for the peer.
    pub fn judge(&mut self, key: ChannelKey, verdict: Result<Acceptance, String>) {
        let Some(Held { peer, id, .. }) = self.openings.screening.held.remove(&key) else {
            return;
        };
        // Only the settings may trust a peer then, since no token can loosen those.
        let is_barred = self.settings.guard.has_policy() && !self.settings.limits.trusts(peer);
        let verdict = match verdict {
            Ok(Acceptance::ZeroConf) if is_barred => {
                tracing::warn!(
                    %peer,
                    "refused a channel that a tool took as zero-conf: under a spending policy, its \
                     peer must be in `channels.zero_conf_peers`"
                );
                Err("this node takes no zero-conf channel from you".into())
            }
            other => other,
        };
        match verdict {
            _ if self.openings.key_of(peer, id) != Some(key) => {}
            Ok(acceptance) => self.answer_offer(peer, id, acceptance),
            Err(reason) => {
                self.openings.take(peer, id);
                self.refuse_opening(peer, id, &reason);
            }
        }
    }

    /// Answers an offer, or holds it for a verdict.
    pub(super) fn screen(&mut self, applicant: Applicant, id: ChannelId) {
        let (since, peer) = (self.now.online, applicant.peer);
        if !self.awaits_acceptor() {
            return self.answer_offer(peer, id, Acceptance::AsListed);
        }
        let screening = &mut self.openings.screening;
        screening.held.insert(applicant.key, Held { peer, id, since });
        screening.unseen.push(applicant);
    }

    pub(super) fn give_up_on_verdicts(&mut self) {
        let (openings, now) = (&self.openings, self.now.online);
        let is_over = |(key, held): &(&ChannelKey, &Held)| {
            now >= held.since + SCREENING_WITHIN
                || openings.key_of(held.peer, held.id) != Some(**key)
        };
        let over = openings.screening.held.iter().filter(is_over).map(|(key, _)| *key);
        for key in over.collect::<Vec<_>>() {
            self.judge(key, Err("no decision was made in time; try again later".into()));
        }
        let Screening { unseen, held, .. } = &mut self.openings.screening;
        unseen.retain(|applicant| held.contains_key(&applicant.key));
    }
}
