//! The one judge of a finished transaction, whoever began it. A request is no permission: the peer
//! chooses its amount, its key and its parts only later, and can take as long as it likes.
//!
//! Only the chain can tell what the peer's coins are, so that is asked [next](Channel::awaits_witnesses).

use crate::channel::Channel;
use crate::channel::view::View;
use crate::splice::demand;
use crate::{Env, Splice, Unfit};

impl Channel {
    /// Whether we may sign the peer's commitment on `splice`.
    pub(super) fn judge(&self, env: &Env, splice: &Splice) -> Result<(), Unfit> {
        self.check_new(splice)?;
        let backing = self.backing_of(splice);
        for view in [View::Local, View::RemoteNewest] {
            demand!(self.relays_on(&backing, &self.contents(view)), "a commitment could not relay");
        }
        self.check_stake(env, splice.is_ours_alone())?;
        check_payees(env, splice)?;
        (env.consent)(self, splice)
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
pub(super) fn check_payees(env: &Env, splice: &Splice) -> Result<(), Unfit> {
    demand!(
        splice.ours.outputs.iter().all(|it| (env.may_pay)(&it.script_pubkey)),
        "the spending policy does not allow an address of the splice"
    );
    Ok(())
}
