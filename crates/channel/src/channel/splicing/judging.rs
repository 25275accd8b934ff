//! The one judge of a splice, whoever began it. A request is no permission: the peer chooses its
//! amount, its key and its parts only later, and can take as long as it likes.
//!
//! Each thing is judged as soon as it is fixed, since Core Lightning closes a channel over an abort
//! that follows both `tx_complete`. Only the chain can tell what the peer's coins are, so that is asked
//! [last](Channel::awaits_witnesses).

use crate::channel::Channel;
use crate::channel::view::View;
use crate::splice::{Plan, demand};
use crate::{Contribution, Env, Matter, Outline, Side, Splice, Unfit};

impl Channel {
    /// Both sides have named their amounts and keys. The channel stays as it is until we sign.
    pub(super) fn judge_plan(&self, env: &Env, plan: &Plan) -> Result<(), Unfit> {
        let &Plan { capacity, remote_key, remote_change, ref ours, .. } = plan;
        let backing = self.backing_after(capacity, ours.change, remote_change);
        for view in [View::Local, View::RemoteNewest] {
            demand!(self.relays_on(&backing, &self.contents(view)), "a commitment could not relay");
        }
        check_payees(env, ours)?;
        let (local_change, remote_stake) = (ours.change, self.remote_stake_with(backing));
        let outline = Outline { capacity, remote_key, local_change, remote_change, remote_stake };
        (env.consent)(self, Matter::Outline(outline))
    }

    /// Whether we may sign the peer's commitment on the finished transaction.
    pub(super) fn judge(&self, env: &Env, splice: &Splice) -> Result<(), Unfit> {
        self.check_new(splice)?;
        self.check_stake(env, splice.is_ours_alone())?;
        // As the initiator we have yet to say `tx_complete`, so an abort is still cheap.
        if splice.initiator == Side::Local { check_payees(env, &splice.ours) } else { Ok(()) }
    }

    fn check_new(&self, splice: &Splice) -> Result<(), Unfit> {
        let (txid, change) = (splice.txid(), splice.ours.change.to_sat());
        if let Some(last) = self.candidates().last() {
            let fee = last.fee.to_sat();
            demand!(splice.fee >= last.fee, "a replacement must pay at least {fee} sat");
            demand!(
                self.splices().candidate(txid).is_none(),
                "the replacement is no new transaction"
            );
        }
        // The peer keeps our signature on an aborted transaction. It could add our coin as its own,
        // abort, let us build the same transaction, and close with the commitment that credits it.
        demand!(
            self.splices().built.iter().all(|it| it.0 != txid || it.1 == change),
            "{txid} was built before, with other balances"
        );
        Ok(())
    }
}

/// The policy can change until we sign, so this is asked again then.
pub(super) fn check_payees(env: &Env, ours: &Contribution) -> Result<(), Unfit> {
    demand!(
        ours.outputs.iter().all(|it| (env.may_pay)(&it.script_pubkey)),
        "the spending policy does not allow an address of the splice"
    );
    Ok(())
}
