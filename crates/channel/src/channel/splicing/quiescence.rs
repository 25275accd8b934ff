//! Bringing a channel to a stop with `stfu`, and how long it may stay so.
//!
//! No HTLC is offered once either side wants that. The outcomes that are known then still get one
//! signature, so a peer that asks again and again cannot keep them back.

use lightning::ln::msgs::Stfu;

use super::{LOUD, Talk};
use crate::channel::Channel;
use crate::htlc::{IncomingStage as In, OutgoingStage as Out};
use crate::splice::Step;
use crate::{Effects, Env, Message, Owed, Side, Splice, Violation, encode};

/// BOLT 2's limit while HTLCs are pending, in calls of [`Channel::age_pause`].
const TICKS_WITH_HTLCS: u16 = 60;
/// Core Lightning's operator may be signing by hand, and it waits this long itself.
const TICKS_WITHOUT_HTLCS: u16 = 600;
/// For so long we wait for a moment with no update of the peer's under way, before we ask.
const TICKS_FOR_A_LULL: u16 = 2;
/// LDK force-closes if a transaction is aborted once it has our commitment. So a connection that is
/// merely dead must not end one, and it is given up only when it has stalled on so many.
const MOST_STALLS: u8 = 3;

impl Channel {
    /// Whether a splice keeps us from offering HTLCs.
    pub fn is_pausing(&self) -> bool {
        let is_pausing =
            |it: &super::Splices| it.order.is_some() || it.quiet != LOUD || it.is_under_way();
        self.splices.as_deref().is_some_and(is_pausing)
    }

    /// Whether it also keeps back the outcomes of the peer's.
    pub(in crate::channel) fn holds_outcomes(&self) -> bool {
        self.splices.as_deref().is_some_and(|it| it.quiet.is_held || it.is_under_way())
    }

    /// Whether it keeps us from signing at all.
    pub(in crate::channel) fn is_signing_splice(&self) -> bool {
        self.splices().unfinished().is_some()
    }

    /// Whether the peer may send no update. Eclair goes on as soon as it has sent `tx_signatures`.
    fn is_peer_silenced(&self) -> bool {
        let splices = self.splices();
        splices.unfinished().map_or(splices.quiet.heard.is_some(), |it| it.taken.is_none())
    }

    /// Whether the peer may not sign our next commitment either.
    pub(in crate::channel) fn is_frozen(&self) -> bool {
        self.is_peer_silenced() && (self.is_signing_splice() || self.initiator().is_some())
    }

    /// Refuses what a splice has put out of turn.
    pub(in crate::channel) fn check_turn(&self, message: &Message) -> Result<(), Violation> {
        let reason = match message {
            Message::CommitmentSigned(_) | Message::Warning(_) | Message::Error(_) => return Ok(()),
            _ if !self.is_live() => return Ok(()),
            _ if self.session.batch.is_some() => "another message came within a batch",
            Message::AddHtlc(_) | Message::RemoveHtlc { .. } | Message::UpdateFee(_)
                if self.is_peer_silenced() && !self.lacks_only_peers_signatures() =>
            {
                "an update came while the channel is quiet"
            }
            Message::Shutdown(_) if self.is_peer_silenced() || self.has_sent_stfu() => {
                "`shutdown` came while the channel is quiet"
            }
            _ => return Ok(()),
        };
        Err(Violation::Warn(reason.into()))
    }

    fn lacks_only_peers_signatures(&self) -> bool {
        self.splices().unfinished().is_some_and(Splice::awaits_peer)
    }

    /// An update shows that the peer takes the splice for signed. LDK does not repeat its
    /// `tx_signatures` if an update was lost with them, and we can do without.
    pub(in crate::channel) fn end_signing_by_update(&mut self, effects: &mut Effects) {
        if self.lacks_only_peers_signatures() {
            self.step(Step::Finished, effects);
        }
    }

    fn has_sent_stfu(&self) -> bool {
        self.splices().quiet.sent.is_some()
    }

    pub(super) fn on_stfu(&mut self, leads: bool, effects: &mut Effects) -> Result<(), Violation> {
        let reason = if self.splices().quiet.heard.is_some() || self.splices().is_under_way() {
            "`stfu` came while the channel is quiet"
        } else if !leads && !self.has_sent_stfu() {
            "`stfu` answers one that was not sent"
        } else if self.unsigned_by_peer() > 0 {
            "`stfu` came with updates unsigned"
        } else {
            self.step(Step::StfuHeard(leads), effects);
            return Ok(());
        };
        Err(Violation::Warn(reason.into()))
    }

    /// Who speaks first, once both have sent `stfu`.
    pub(super) fn leader(&self) -> Option<Side> {
        Some(match (self.splices().quiet.sent?, self.splices().quiet.heard?) {
            (true, true) => self.terms.funder,
            (true, false) => Side::Local,
            (false, _) => Side::Remote,
        })
    }

    /// The same, once the channel is quiescent.
    pub(super) fn initiator(&self) -> Option<Side> {
        self.leader().filter(|_| self.is_in_step())
    }

    /// Whether both sides have one commitment, and the two hold the same.
    fn is_in_step(&self) -> bool {
        self.incoming.iter().all(|htlc| htlc.stage == In::LockedIn)
            && self.outgoing.iter().all(|htlc| htlc.stage == Out::LockedIn)
            && self.local.feerate == self.remote.feerate
            && !self.awaits_revocation()
            && self.unsigned_by_peer() == 0
    }

    fn has_pending_updates(&self) -> bool {
        let newest = self.remote.signed_feerate.unwrap_or(self.remote.feerate);
        self.incoming.iter().any(|htlc| htlc.stage > In::LockedIn)
            || self.outgoing.iter().any(|htlc| htlc.stage < Out::LockedIn)
            || self.terms.funder == Side::Local && self.local.feerate != newest
    }

    /// Holds back further outcomes if quiescence is wanted, and none is waiting for a signature.
    pub(in crate::channel) fn hold_outcomes(&mut self, effects: &mut Effects) {
        if self.is_pausing()
            && !self.holds_outcomes()
            && !self.has_offers()
            && !self.incoming.iter().any(|htlc| self.is_leaving(htlc))
        {
            self.step(Step::Held, effects);
        }
    }

    pub(super) fn approach_quiescence(&mut self, env: &Env, effects: &mut Effects) {
        if self.splices().is_under_way() {
            return;
        }
        self.review_order(env, effects);
        self.hold_outcomes(effects);
        let (quiet, is_ordered) = (self.splices().quiet, self.splices().order.is_some());
        if quiet.is_held && quiet.sent.is_none() {
            // LDK hangs up on an answer that finds any update under way, also one of its own, and
            // Core Lightning on a request. But a busy peer may never pause unasked.
            let leads = quiet.heard.is_none();
            // On a new connection, its first updates are on their way before we see any.
            let first_tick = TICKS_FOR_A_LULL * u16::from(leads && self.session.is_stfu_refused);
            let Some(ticks) = self.session.paused_ticks.checked_sub(first_tick) else { return };
            let is_overdue = leads && ticks >= TICKS_FOR_A_LULL;
            if leads && !is_ordered {
                self.step(Step::Ended, effects);
            } else if self.is_in_step() || is_overdue && !self.has_pending_updates() {
                self.step(Step::StfuSent(leads), effects);
                let channel_id = self.id().into();
                effects.messages.push(encode(&Stfu { channel_id, initiator: leads }));
            }
        }
        if self.initiator() == Some(Side::Local) {
            self.ask(effects);
        }
    }

    /// Counts a second for which a splice has paused the channel. Returns whether that has lasted
    /// too long: the caller must then end the connection, which ends the quiescence.
    ///
    /// A transaction that we have signed cannot be taken back. If the peer never signs it, the
    /// channel stays paused, and its HTLCs' deadlines close it.
    pub fn age_pause(&mut self, env: &Env, effects: &mut Effects) -> bool {
        if !self.is_live() || !self.is_pausing() {
            if !self.is_closed() && !self.is_signing_splice() {
                self.review_order(env, effects);
            }
            return false;
        }
        self.session.paused_ticks += 1;
        self.retry_signatures(env, effects);
        let has_htlcs = !self.incoming.is_empty() || !self.outgoing.is_empty();
        let most = if has_htlcs { TICKS_WITH_HTLCS } else { TICKS_WITHOUT_HTLCS };
        if self.session.paused_ticks < most {
            return false;
        }
        self.session.paused_ticks = 0;
        if self.splices().unfinished().is_some_and(|it| !it.may_confirm()) {
            self.step(Step::Stalled, effects);
            if self.splices().stalls >= MOST_STALLS {
                self.abort("the transaction was not signed in time", effects);
            }
        }
        true
    }

    /// Whether the peer has sent `stfu`, and owes a signature or has met our `shutdown`. Core Lightning
    /// 26.12 says nothing more then.
    pub fn is_pause_blocked(&self) -> bool {
        let splices = self.splices();
        let is_crossed = self.shutdown.is_some() && !splices.is_under_way();
        splices.quiet.heard.is_some()
            && self.is_live()
            && (is_crossed || matches!(self.owed_by_peer(), Some(Owed::Signature(_))))
    }

    /// Whether it goes on with the next connection: it was [parked](Channel::park) after a pause, or
    /// the peer has answered an order of ours with `error`.
    pub fn is_parked_after_pause(&self) -> bool {
        let splices = self.splices();
        self.is_parked() && splices.has_paused
            || self.is_failed_by_peer() && splices.quiet.sent == Some(true)
    }

    /// Whether both sides have fallen quiet on this connection, for a splice that its end could ruin.
    pub fn is_negotiating(&self) -> bool {
        self.is_live() && self.leader().is_some() && !self.is_pause_blocked()
    }

    /// For how many seconds a splice has paused the channel on this connection.
    pub fn paused_s(&self) -> u32 {
        self.session.paused_ticks.into()
    }

    /// Whether a lone `commitment_signed` may be for a transaction that we have aborted.
    pub(in crate::channel) fn is_aborting(&self) -> bool {
        self.splices().talk == Talk::Aborting
    }
}
