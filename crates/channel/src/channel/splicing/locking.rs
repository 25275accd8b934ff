//! From a candidate that has confirmed to the funding in force.

use bitcoin::Txid;
use lightning::ln::msgs::SpliceLocked;

use super::Talk;
use crate::channel::Channel;
use crate::splice::Step;
use crate::{Effects, ShortChannelId, Violation, encode};

impl Channel {
    /// Records which candidate has its [depth](crate::Splice::depth) and where, or that none has.
    /// [`Channel::sign`] tells the peer, and it takes force once the peer has named the same.
    ///
    /// Does nothing for a closed channel, whose funding never changes. See [`Channel::as_spliced`].
    pub fn splice_confirmed(
        &mut self,
        confirmed: Option<(Txid, ShortChannelId)>,
        effects: &mut Effects,
    ) {
        let splices = self.splices();
        let is_known = confirmed.is_none_or(|(txid, _)| self.is_committed(txid));
        if self.is_closed() || !is_known || splices.confirmed == confirmed {
            return;
        }
        if let Some((txid, _)) = confirmed {
            self.finish_if_signing(txid, effects);
        }
        self.step(Step::Confirmed(confirmed), effects);
    }

    /// The short id that the channel will have by the candidate that is deep enough.
    pub fn next_scid(&self) -> Option<ShortChannelId> {
        self.splices().confirmed.map(|(_, scid)| scid)
    }

    /// Whether we have told the peer of such a candidate. It may have put that in force already.
    pub fn has_locked_splice(&self) -> bool {
        self.splices().locked.is_some()
    }

    fn is_committed(&self, txid: Txid) -> bool {
        self.splices().candidate(txid).is_some_and(|it| it.commitment.is_some())
    }

    /// A transaction that has confirmed lacks no signature.
    fn finish_if_signing(&mut self, txid: Txid, effects: &mut Effects) {
        if self.splices().unfinished().is_some_and(|it| it.txid() == txid) {
            self.step(Step::Finished, effects);
        }
    }

    /// A copy of the channel in which this candidate is in force, from which to read the commitments
    /// that spend it. `None` if it is no candidate that can confirm. The copy must decide nothing.
    pub fn as_spliced(&self, txid: Txid) -> Option<Channel> {
        let confirmed = self.splices().confirmed.filter(|(it, _)| *it == txid);
        let scid = confirmed.map(|(_, scid)| scid).or(self.scid)?;
        let mut copy = self.is_committed(txid).then(|| self.clone())?;
        copy.put_in_force(txid, scid);
        Some(copy)
    }

    /// The candidate that has confirmed, if the peer is to be told now. A replacement that is built
    /// is signed first, although it cannot confirm: the peer may have signed it, and must then keep it.
    fn untold(&self) -> Option<Txid> {
        let splices = self.splices();
        let is_free = splices.unfinished().is_none_or(|it| it.may_confirm()) && !self.stopped;
        splices.confirmed.filter(|it| is_free && Some(*it) != splices.locked).map(|(txid, _)| txid)
    }

    /// Locks a splice by our `channel_reestablish`, which must follow.
    pub(super) fn lock_on_connecting(&mut self, effects: &mut Effects) {
        if self.untold().is_some() {
            self.step(Step::Locked, effects);
        }
    }

    pub(super) fn send_splice_locked(&mut self, effects: &mut Effects) {
        let Some(splice_txid) = self.untold() else { return };
        if matches!(self.splices().talk, Talk::Asked | Talk::Building(_)) {
            self.abort("an earlier version of the splice has confirmed", effects);
        }
        // One that has only moved to another block is not named again.
        if self.splices().locked.is_none_or(|(told, _)| told != splice_txid) {
            let channel_id = self.id().into();
            effects.messages.push(encode(&SpliceLocked { channel_id, splice_txid }));
        }
        self.step(Step::Locked, effects);
    }

    pub(super) fn on_splice_locked(
        &mut self,
        txid: Txid,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        if txid != self.funding().outpoint.txid && !self.hear_locked(txid, effects) {
            return Err(Violation::Warn(format!("{txid} is no splice that both sides signed")));
        }
        Ok(())
    }

    /// Takes the peer's word that a candidate is deep enough. Returns whether that can be so.
    pub(super) fn hear_locked(&mut self, txid: Txid, effects: &mut Effects) -> bool {
        let is_possible = self.splices().candidate(txid).is_some_and(|it| it.may_confirm());
        if is_possible && self.splices().peer_locked != Some(txid) {
            self.finish_if_signing(txid, effects);
            self.step(Step::PeerLocked(txid), effects);
        }
        is_possible
    }
}
