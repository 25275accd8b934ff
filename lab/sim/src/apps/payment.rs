//! What the peers have seen of one forward.

use picket_channel::{FailureCode, IncomingHtlc, Msat, Outcome, Preimage};
use picket_paths::BlindedPayment;

use super::{PEERS, blinded};
use crate::schedule::Schedule;

pub struct Payment {
    pub preimage: Preimage,
    pub fee: Msat,
    /// The channel that the route names, if there is such a one.
    pub to: Option<usize>,
    pub should_settle: bool,
    pub blinded: Option<BlindedPayment>,
    pub arrived: bool,
    pub ended: bool,
}

impl Payment {
    /// The payee's answer, once it has come over this `channel`.
    pub fn arrive(
        &mut self,
        channel: usize,
        htlc: &IncomingHtlc,
        schedule: &mut Schedule,
    ) -> Result<Outcome, String> {
        let is_astray = self.to.is_none_or(|to| to % PEERS != channel % PEERS);
        if std::mem::replace(&mut self.arrived, true) || self.ended || is_astray {
            return Err("a payment was forwarded twice, after it ended, or astray".into());
        }
        if self.blinded.is_some() != htlc.blinding().is_some() {
            return Err("a payment came with the wrong path key".into());
        }
        if self.to != Some(channel) {
            schedule.coverage.note("forwards over a sibling");
        }
        Ok(match self.should_settle {
            true => Outcome::Fulfilled(self.preimage),
            false => Outcome::Failed(FailureCode::TemporaryChannelFailure.into()),
        })
    }

    /// Its payer has the `outcome`.
    pub fn end(&mut self, outcome: &Outcome, schedule: &mut Schedule) -> Result<(), String> {
        if schedule.has_siblings && !self.arrived && self.to.take().is_some() {
            schedule.coverage.note("forwards refused");
            self.should_settle = false;
        }
        let settled = matches!(outcome, Outcome::Fulfilled(_));
        if (self.arrived, settled) != (self.to.is_some(), self.should_settle) {
            return Err("a payment did not end as its payee intended".into());
        }
        if let Some(payment) = &self.blinded {
            if !blinded::is_discreet(payment, outcome) {
                return Err("a failure gave a blinded path away".into());
            }
            schedule.coverage.note(if settled {
                "blinded payments settled"
            } else {
                "blinded payments failed"
            });
        }
        self.ended = true;
        schedule.coverage.note(if settled { "payments settled" } else { "payments failed back" });
        Ok(())
    }
}
