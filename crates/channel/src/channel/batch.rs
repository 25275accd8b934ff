//! The peer's `commitment_signed`, which comes once for each funding while a splice is pending.

use lightning::ln::msgs::{CommitmentSigned, StartBatch};

use super::{Channel, verify_commitment};
use crate::commitment::{Contents, Keyring};
use crate::effects::require;
use crate::splice::CommitmentSignatures;
use crate::{Effects, Env, Funding, Splice, Violation};

pub(super) const COMMITMENT_SIGNED: u16 = 132;
const MOST_IN_BATCH: u16 = 20;

/// A batch that has begun. Like the peer's updates, it has no logged effect until it is whole.
#[derive(Clone, Debug)]
pub(super) struct Batch {
    size: usize,
    parts: Vec<CommitmentSigned>,
}

impl Batch {
    /// With its `start_batch`.
    pub fn messages(&self) -> usize {
        1 + self.parts.len()
    }
}

impl Channel {
    pub(super) fn on_start_batch(&mut self, start: &StartBatch) -> Result<(), Violation> {
        if start.batch_size > MOST_IN_BATCH {
            return Err(Violation::Warn(format!("a batch holds at most {MOST_IN_BATCH} messages")));
        } else if self.is_frozen() {
            return Err(Violation::Warn("a batch came while the channel is quiet".into()));
        } else if start.batch_size > 1 && start.message_type == Some(COMMITMENT_SIGNED) {
            self.session.batch =
                Some(Batch { size: start.batch_size.into(), parts: Vec::new() }.into());
        }
        Ok(())
    }

    /// Whether the next `commitment_signed` is anything but the whole signature on our next commitment.
    pub(super) fn expects_splice_signature(&self) -> bool {
        self.session.batch.is_some() || self.is_frozen() || self.is_aborting()
    }

    pub(super) fn on_commitment_signed(
        &mut self,
        env: &Env,
        signed: CommitmentSigned,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        if let Some(mut batch) = self.session.batch.take() {
            batch.parts.push(signed);
            if batch.parts.len() < batch.size {
                self.session.batch = Some(batch);
                return Ok(());
            }
            batch
                .parts
                .iter()
                .flat_map(|it| it.funding_txid)
                .try_for_each(|it| self.check_known(it))?;
            // Those for other fundings were sent before the peer read our `splice_locked`.
            return self.on_signed(
                env,
                part_for(self.funding(), &batch.parts)?,
                &batch.parts,
                effects,
            );
        }
        if self.is_frozen() {
            self.on_first_commitment(env, &signed, effects)
        } else if self.is_aborting() && signed.funding_txid != Some(self.funding().outpoint.txid) {
            Ok(())
        } else if self.has_locked_splice() {
            // LDK loses a `splice_locked` that it makes while it reconnects. Its next greeting has that.
            Err(Violation::Warn("a lone signature came before `splice_locked`".into()))
        } else {
            self.on_signed(env, &signed, &[], effects)
        }
    }

    /// The peer's signatures for each candidate on our commitment with these `contents`. To revoke
    /// without one would lose the channel if that candidate confirmed.
    pub(super) fn verify_candidates(
        &mut self,
        env: &Env,
        contents: &Contents,
        batch: &[CommitmentSigned],
    ) -> Result<Vec<CommitmentSignatures>, Violation> {
        if self.candidates().is_empty() {
            return Ok(Vec::new());
        }
        let keyring = self.keyring(env);
        let verify = |it: &Splice| match part_for(&it.funding, batch) {
            Ok(signed) => self.verify_on(it, &keyring, contents, signed),
            // Its `tx_abort` may have crossed our signature, because another candidate has confirmed.
            Err(missing) if it.taken.is_none() => Err(Violation::Warn(missing.to_string())),
            Err(missing) => Err(missing),
        };
        self.candidates().iter().map(verify).collect()
    }

    /// Checks `signed` for one candidate. The `keyring` and `contents` are of the funding in force.
    pub(super) fn verify_on(
        &self,
        splice: &Splice,
        keyring: &Keyring,
        contents: &Contents,
        signed: &CommitmentSigned,
    ) -> Result<CommitmentSignatures, Violation> {
        let keyring = keyring.for_funding(&self.terms, &splice.funding);
        let commitment = self.commitment(&keyring, &self.backing_of(splice).contents(contents));
        verify_commitment(&keyring, &commitment, &signed.signature, &signed.htlc_signatures)?;
        Ok(signed.into())
    }
}

fn part_for<'a>(
    funding: &Funding,
    batch: &'a [CommitmentSigned],
) -> Result<&'a CommitmentSigned, Violation> {
    require!(
        batch.iter().all(|it| it.funding_txid.is_some()),
        "a signature in a batch names no funding"
    );
    let txid = funding.outpoint.txid;
    let part = batch.iter().find(|it| it.funding_txid == Some(txid));
    part.ok_or_else(|| Violation::Fail(format!("the commitment on {txid} was not signed")))
}
