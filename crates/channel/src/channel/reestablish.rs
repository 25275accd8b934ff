//! Connecting again: what each side missed, and whether either has lost data.

use lightning::ln::msgs::ChannelReestablish;

use super::{Channel, Closure, Link, Session};
use crate::effects::require;
use crate::message::{encode, error};
use crate::{ChannelSecrets, CommitmentNumber, Effects, Env, Event, Violation};

/// What the peer's `channel_reestablish` shows that it never received.
struct Missed {
    revocation: bool,
    commitment: bool,
}

impl Channel {
    /// Starts a new connection with `channel_reestablish`, which must wait, like any message, for
    /// the channel's last event to commit.
    pub fn connected(&mut self, _env: &Env, effects: &mut Effects) {
        self.connected_to(false, effects);
    }

    /// The same, if the peer `may_splice` on this connection or not.
    pub fn connected_to(&mut self, may_splice: bool, effects: &mut Effects) {
        self.disconnected();
        if !self.is_closed() {
            self.session.link = Link::Reestablishing;
            self.interrupt_splices(effects);
            let my_current_funding_locked = self.funding_locked(may_splice);
            effects.messages.push(encode(&ChannelReestablish {
                my_current_funding_locked,
                ..self.reestablish()
            }));
        }
    }

    /// Names a closed channel on a new connection, if a raise is due. The peer may not do so.
    pub fn connected_to_raise(&mut self, effects: &mut Effects) {
        if self.is_close_underpaid() && self.session.link == Link::Down && !self.stopped {
            self.session.link = Link::Reestablishing;
            self.send_reestablish(effects);
        }
    }

    fn send_reestablish(&self, effects: &mut Effects) {
        effects.messages.push(encode(&self.reestablish()));
    }

    /// The `channel_reestablish` that it would send.
    pub fn reestablish(&self) -> ChannelReestablish {
        let next_revocation = self.remote.revocations.next();
        let last_revoked = next_revocation.0.checked_sub(1).map(CommitmentNumber);
        let last_secret = last_revoked.and_then(|number| self.revocation_secret(number));
        ChannelReestablish {
            channel_id: self.id().into(),
            next_local_commitment_number: self.local.number.next().0,
            next_remote_commitment_number: next_revocation.0,
            your_last_per_commitment_secret: last_secret.map_or([0; 32], |key| key.secret_bytes()),
            // Any valid point will do: with anchors, the peer's output does not depend on it.
            my_current_per_commitment_point: self.terms.local.keys.payment.key(),
            next_funding: self.next_funding(),
            my_current_funding_locked: self.funding_locked(false),
        }
    }

    /// Forgets the peer's unsigned updates, as the peer does.
    pub fn disconnected(&mut self) {
        let Session { next_point, is_closing_fee_refused, is_stfu_refused, mined, .. } =
            std::mem::take(&mut self.session);
        self.session = Session {
            next_point,
            is_closing_fee_refused,
            is_stfu_refused,
            mined,
            ..Session::default()
        };
    }

    /// Takes the channel out of the present connection, which goes on for the peer's other ones.
    /// Only preimages and signs of lost data are heard until the next.
    pub fn park(&mut self) {
        if !self.is_closed() {
            self.disconnected();
            self.session.link = Link::Parked;
        }
    }

    /// Stops the channel after [`Violation::ClaimedBehind`]. It then signs nothing and refuses to
    /// force-close, until the peer agrees with our state or [`Channel::resume`] is called.
    pub fn stop(&mut self, effects: &mut Effects) {
        if !self.stopped && !self.is_closed() {
            self.emit(Event::Stopped(true), effects);
        }
    }

    /// Undoes [`Channel::stop`]. If the peer holds the secret of our commitment and did not show
    /// it, a force close now loses the channel.
    pub fn resume(&mut self, effects: &mut Effects) {
        if self.stopped {
            self.emit(Event::Stopped(false), effects);
        }
    }

    pub(super) fn on_reestablish(
        &mut self,
        env: &Env,
        reestablish: &ChannelReestablish,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        match self.closure() {
            // An error would make the peer race its commitment against the agreed transaction.
            Some(Closure::Cooperative(_)) => {
                // The peer may have missed our last word, and LDK hangs up until it has that.
                let missed = self.compare(&env.keys.channel(self.key), reestablish);
                // A simple close can be raised whatever else it has missed: the balances are final.
                let is_simple = self.has_simple_close();
                let is_in_step = |it: Missed| is_simple || !it.revocation && !it.commitment;
                if matches!(self.session.link, Link::Down | Link::Reestablishing)
                    && missed.is_ok_and(is_in_step)
                {
                    if std::mem::replace(&mut self.session.link, Link::Recounting) == Link::Down {
                        self.send_reestablish(effects);
                    }
                    self.recount_close(env, effects);
                }
                return Ok(());
            }
            Some(_) => {
                effects.messages.push(error(self.id(), "the channel is closed"));
                return Ok(());
            }
            None if self.is_failed_by_peer() || self.is_parked() => {
                return self.compare(&env.keys.channel(self.key), reestablish).map(drop);
            }
            None if self.session.link != Link::Reestablishing => {
                return Err(Violation::Warn("`channel_reestablish` came twice".into()));
            }
            None => {}
        }
        let secrets = env.keys.channel(self.key);
        let missed = self.compare(&secrets, reestablish)?;
        self.resume(effects);
        self.session.link = Link::Up;
        if picket_sabotage::sabotaged("resign_differently") {
            let terms = std::sync::Arc::make_mut(&mut self.terms);
            (terms.local.delay, terms.remote.delay) = (1, 1);
        }

        let is_unspliced = !self.has_spliced() && reestablish.next_funding.is_none();
        if self.local.number.0 == 0 && reestablish.next_local_commitment_number == 1 && is_unspliced
        {
            self.send_channel_ready(&secrets, effects);
            self.session.fresh_ticks = super::feerate::FRESH_TICKS;
        }
        self.resume_splices(env, reestablish, effects);
        // A signature covers what was acknowledged before it, so the two must keep their order.
        if missed.revocation && !self.revoked_last {
            self.send_revocation(env, effects);
        }
        if missed.commitment {
            let signing = self.send_updates(env, effects);
            effects.messages.extend(signing.finish());
        }
        if missed.revocation && self.revoked_last {
            self.send_revocation(env, effects);
        }
        self.await_offer_if_drained();
        self.send_shutdown(effects);
        Ok(())
    }

    /// Whether the peer's message agrees with our state, also if the channel is closed.
    pub fn check_agreement(&self, env: &Env, theirs: &ChannelReestablish) -> Result<(), Violation> {
        self.compare(&env.keys.channel(self.key), theirs).map(drop)
    }

    /// Any sign that we are behind is reported first: failing the channel would broadcast.
    fn compare(
        &self,
        secrets: &ChannelSecrets,
        theirs: &ChannelReestablish,
    ) -> Result<Missed, Violation> {
        let (ours, signed) = (self.local.number, self.remote_number());
        let revocations = theirs.next_remote_commitment_number;
        let next_signature = theirs.next_local_commitment_number;
        let revoked = CommitmentNumber(revocations.saturating_sub(1));
        let proven = revoked <= CommitmentNumber::MAX
            && theirs.your_last_per_commitment_secret
                == secrets.commitment_secret(revoked).secret_bytes();

        if revocations > ours.0 && proven {
            return Err(Violation::ProvenBehind { ours, revoked });
        }
        if revocations > ours.0 || next_signature > signed.next().0 {
            return Err(Violation::ClaimedBehind(format!(
                "the peer claims {revocations} revocations and {next_signature} signatures, \
                 without proof, but we know of {ours} and {}",
                signed.next()
            )));
        }
        self.compare_splices(theirs)?;
        require!(proven || revocations == 0, "the last secret in `channel_reestablish` is wrong");
        let missed =
            Missed { revocation: revocations < ours.0, commitment: next_signature <= signed.0 };
        require!(
            revocations + 1 >= ours.0 && next_signature > self.remote.revocations.next().0,
            "the peer has lost updates to this channel"
        );
        Ok(missed)
    }
}
