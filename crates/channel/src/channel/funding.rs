//! From a signed funding transaction to a channel that is ready and announced.

use lightning::ln::msgs::ChannelReady;

use super::{Channel, Counters, Link, Local, Remote, Session, SignedFunding};
use crate::commitment::Contents;
use crate::curve::Signature;
use crate::message::encode;
use crate::revocations::Revocations;
use crate::{
    AnnouncementProof, ChannelKey, ChannelSecrets, CommitmentNumber, Effects, Env, Event, Funding,
    Keys, NodeId, Point, ShortChannelId, Terms, curve,
};

impl Channel {
    /// A channel at commitment 0, on the connection that opened it.
    pub(crate) fn funded(
        keys: &Keys,
        (key, peer): (ChannelKey, NodeId),
        (terms, funding): (Terms, Funding),
        first: &Contents,
        peer_point: Point,
        signature: Signature,
    ) -> Channel {
        let (number, feerate) = (first.number, first.feerate);
        Channel {
            key,
            peer,
            terms: terms.into(),
            in_force: SignedFunding { funding, signature, htlc_signatures: Vec::new() }.into(),
            splices: None,
            alias: keys.alias(key),
            peer_alias: None,
            scid: None,
            announcement: None,
            balance: first.local,
            incoming: Vec::new(),
            outgoing: Vec::new(),
            local: Local { number, feerate },
            remote: Remote {
                revocations: Revocations::default(),
                point: peer_point,
                feerate,
                next_point: None,
                signed_feerate: None,
            },
            revoked_last: false,
            counters: Counters::default(),
            shutdown: None,
            peer_shutdown: None,
            closure: None,
            stopped: false,
            extras: Default::default(),
            close_terms: Default::default(),
            session: Session { link: Link::Up, ..Session::default() },
        }
    }

    /// Records that [`Funding::output`] is deep enough at `scid`, and tells the peer.
    /// Repeating it does nothing, unless a reorganisation has moved the output.
    pub fn funding_confirmed(&mut self, env: &Env, scid: ShortChannelId, effects: &mut Effects) {
        // A closed channel needs its place too, to end its trust and for recovery to find it.
        let is_old = self.replaced().iter().any(|it| it.scid == scid);
        if self.scid == Some(scid) || is_old || self.is_closed() && self.scid.is_some() {
            return;
        }
        let first_time = self.usable_id().is_none() && !self.is_closed();
        self.emit(Event::FundingConfirmed(scid), effects);
        if first_time && (self.is_reestablished() || self.is_ready_ahead_of_reestablish()) {
            self.send_channel_ready(&env.keys.channel(self.key), effects);
        }
    }

    /// Keeps the peer's signatures on the channel's announcement, which the caller has verified.
    pub fn record_announcement(&mut self, proof: AnnouncementProof, effects: &mut Effects) {
        if self.announcement.is_none() {
            self.emit(Event::Announced(Box::new(proof)), effects);
        }
    }

    pub(crate) fn send_channel_ready(&self, secrets: &ChannelSecrets, effects: &mut Effects) {
        if self.usable_id().is_some() {
            let secret = secrets.commitment_secret(CommitmentNumber(1));
            effects.messages.push(encode(&ChannelReady {
                channel_id: self.id().into(),
                next_per_commitment_point: curve::public_key(&secret),
                short_channel_id_alias: Some(self.alias.0),
            }));
        }
    }

    /// LND reestablishes a channel that has confirmed on this connection only after our
    /// `channel_ready`.
    fn is_ready_ahead_of_reestablish(&self) -> bool {
        self.session.link == Link::Reestablishing && self.is_ready()
    }

    pub(super) fn on_channel_ready(
        &mut self,
        env: &Env,
        ready: &ChannelReady,
        effects: &mut Effects,
    ) {
        let alias = ready.short_channel_id_alias.map(ShortChannelId);
        if let Some(next_point) = self.remote.next_point {
            // A later one can bring only another alias.
            if alias.is_some() && alias != self.peer_alias {
                self.emit(Event::PeerReady { next_point, alias }, effects);
            }
        } else {
            let next_point = ready.next_per_commitment_point.into();
            self.emit(Event::PeerReady { next_point, alias }, effects);
            if self.is_ready_ahead_of_reestablish() {
                self.send_channel_ready(&env.keys.channel(self.key), effects);
            }
        }
    }
}
