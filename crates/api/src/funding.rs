//! Openings in two steps: the peers accept, and then the caller says what funds them.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{FeeRate, OutPoint, Psbt, Transaction, TxOut};
use picket_chain::{Lease, Ticket};
use picket_router::OpenRequest;
use tonic::Status;

use crate::{Consent, Failure, Node};

/// The active instance's side of them. Methods block, and return only what has been committed.
pub trait Funder {
    /// Proposes channels, and returns the output that each needs. With `skips_absent`, a peer that
    /// does not accept has its reason there, and otherwise it ends them all.
    fn propose(
        &self,
        requests: Vec<(Ticket, OpenRequest)>,
        how: Proposing,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<Vec<Result<TxOut, String>>, Failure>;
    /// Opens channels from the wallet to those of the peers that accept.
    fn open_present(
        &self,
        requests: Vec<OpenRequest>,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<Vec<Result<OutPoint, String>>, Failure>;
    /// The transaction of `psbt`, with the witness of each input that is fully signed.
    fn finalize(&self, psbt: Psbt) -> anyhow::Result<Transaction>;
    /// Takes a step for all the proposed channels that `tx` pays, and returns their funding outputs.
    /// That of `ticket` must be among them. A repeat does no harm, on a successor either.
    fn fund(
        &self,
        ticket: Option<Ticket>,
        tx: Transaction,
        step: Step,
        consent: Consent,
    ) -> Result<Vec<OutPoint>, Failure>;
    /// The channel's funding output, once every channel of that transaction has its commitment.
    fn funded(&self, ticket: Ticket) -> Result<Option<OutPoint>, Failure>;
    /// Has the node's own wallet fund `template`, whose outputs must all be proposed channels'.
    fn draft(
        &self,
        template: Transaction,
        rate: Option<FeeRate>,
    ) -> Result<(Psbt, Vec<Lease>), Failure>;
    /// Signs and finalizes such a PSBT.
    fn sign_draft(&self, psbt: Psbt) -> Result<Psbt, Failure>;
    /// Frees the coins of the one that holds `coin`.
    fn release(&self, id: [u8; 32], coin: OutPoint) -> Result<(), Failure>;
    /// Gives up a channel for which the peer has not been asked to sign.
    fn cancel(&self, ticket: Ticket) -> Result<(), Failure>;
}

/// The caller's choices for [`Funder::propose`].
#[derive(Clone, Copy)]
pub struct Proposing {
    /// Whether [`Step::Finalize`] broadcasts.
    pub publishes: bool,
    /// Whether to go on without the peers that do not accept.
    pub skips_absent: bool,
}

/// What to do with a funding transaction.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    /// Only check it. It need not be signed.
    Verify,
    /// Get the commitments. It need not be signed, and the caller broadcasts it.
    Commit,
    /// Get the commitments, and broadcast it if its ticket was proposed so, or it has none.
    Finalize,
}

pub(crate) fn parse_ticket(bytes: &[u8]) -> Result<Ticket, Status> {
    bytes.try_into().map_err(|_| Status::invalid_argument("a pending channel id has 32 bytes"))
}

pub(crate) fn parse_psbt(bytes: &[u8]) -> Result<Psbt, Status> {
    Psbt::deserialize(bytes)
        .map_err(|why| Status::invalid_argument(format!("that is not a PSBT of version 0: {why}")))
}

/// The transaction in a PSBT, or a raw one.
pub(crate) fn parse_transaction(node: &dyn Node, bytes: &[u8]) -> Result<Transaction, Status> {
    if bytes.starts_with(b"psbt") {
        let tx = node.funder().finalize(parse_psbt(bytes)?);
        return tx.map_err(|why| Status::invalid_argument(why.to_string()));
    }
    bitcoin::consensus::deserialize(bytes)
        .map_err(|_| Status::invalid_argument("that is neither a PSBT nor a transaction"))
}

/// What a wallet has saved in hex, in base64 or as it is.
pub(crate) fn unarmor(saved: Vec<u8>) -> Vec<u8> {
    let text = Vec::from_iter(saved.iter().copied().filter(|it| !it.is_ascii_whitespace()));
    hex::decode(&text).ok().or_else(|| STANDARD.decode(&text).ok()).unwrap_or(saved)
}

/// `base`, or an empty PSBT, with `outputs` added.
pub(crate) fn template(base: Option<Psbt>, outputs: impl IntoIterator<Item = TxOut>) -> Psbt {
    let mut psbt = base.unwrap_or_else(|| {
        let (version, lock_time) = (Version::TWO, LockTime::ZERO);
        let empty = Transaction { version, lock_time, input: Vec::new(), output: Vec::new() };
        Psbt::from_unsigned_tx(empty).expect("it has no signature")
    });
    psbt.unsigned_tx.output.extend(outputs);
    psbt.outputs.resize_with(psbt.unsigned_tx.output.len(), Default::default);
    psbt
}
