//! What never changes: the HTLCs of the peer's revoked commitments, and payments that succeeded.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use bitcoin::{Amount, OutPoint};
use picket_channel::commitment::{RevokedCommitment, to_remote_script};
use picket_channel::{
    ChannelKey, CommitmentNumber, Direction, Height, Keys, Msat, NodeId, PaymentHash, Preimage,
    RetiredHtlc, Terms,
};
use rayon::prelude::*;
use sha2::{Digest, Sha256};

use crate::frames::Frames;
use crate::proto::record::Record;
use crate::read::open_frames;
use crate::{Export, Problem, fields, proto};

const MAX_COMMITMENTS: usize = 4096;

/// One proved record of the history.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Past {
    /// Some of a channel's revoked commitments.
    Revoked(Revoked),
    /// A payment.
    Paid(Paid),
}

/// The HTLC outputs of a range of revoked commitments, each of which has been rebuilt from them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Revoked {
    /// The channel.
    pub key: ChannelKey,
    /// Its funding output.
    pub funding: OutPoint,
    /// The commitments. It is never empty.
    pub commitments: Range<CommitmentNumber>,
    /// The digests of the peer's secrets before the range's start, and before its end.
    ///
    /// Only the secrets within the range are proved. So each range must start with the digest at which
    /// the last ended, and the channel must come with the final one, or an old cheat may go unpunished.
    pub secrets: [[u8; 32]; 2],
    /// The HTLCs, all within the range.
    pub htlcs: Vec<RetiredHtlc>,
    /// The least that one of them pays to the two sides together, if LND has kept their amounts.
    pub least_payout: Option<Msat>,
}

/// A payment that the node made.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Paid {
    /// LND's number for it.
    pub index: u64,
    /// The hash that must not be paid again.
    pub hash: PaymentHash,
    /// Its preimage.
    pub preimage: Preimage,
    /// What the payee got.
    pub amount: Msat,
    /// What the route cost.
    pub fee: Msat,
    /// When it began.
    pub created_unix_ns: u64,
    /// When it succeeded.
    pub settled_unix_ns: u64,
    /// The payee, if LND knew it.
    pub destination: Option<NodeId>,
    /// The invoice, or nothing. Untrusted text.
    pub payment_request: String,
}

struct History<'a> {
    keys: &'a Keys,
    frames: Frames<File>,
    /// Where each channel's last range ended, and its secrets there.
    ends: BTreeMap<ChannelKey, (CommitmentNumber, [u8; 32])>,
    last_paid: Option<u64>,
}

impl Export {
    /// Reads the file again, and proves each record of its history. It ends at the first error.
    pub fn history(&self) -> impl Iterator<Item = Result<Past>> {
        let (keys, ends) = (&self.keys, BTreeMap::new());
        let frames = open_frames(&self.path, &self.destination, keys);
        let mut rest = Some(frames.map(|frames| History { keys, frames, ends, last_paid: None }));
        std::iter::from_fn(move || {
            let next = rest
                .take()?
                .and_then(|mut history| Ok(history.next()?.inspect(|_| rest = Some(Ok(history)))));
            next.transpose()
        })
    }
}

impl History<'_> {
    fn next(&mut self) -> Result<Option<Past>> {
        while let Some(record) = self.frames.next()? {
            match record {
                Record::Revoked(record) => {
                    let funding = fields::funding_in(&record.terms)?;
                    let revoked = prove_revoked(self.keys, &record).and_then(|it| self.follow(it));
                    let revoked = revoked.map_err(|error| Problem::of_channel(funding, error))?;
                    return Ok(Some(Past::Revoked(revoked)));
                }
                Record::Paid(record) => {
                    let index = record.index;
                    let last = self.last_paid.replace(index);
                    ensure!(last < Some(index), "payment {index} is out of order");
                    let paid = prove_paid(record).with_context(|| format!("payment {index}"))?;
                    return Ok(Some(Past::Paid(paid)));
                }
                _ => {}
            }
        }
        Ok(None)
    }

    fn follow(&mut self, next: Revoked) -> Result<Revoked> {
        let Range { start, end } = next.commitments;
        let last = self.ends.insert(next.key, (end, next.secrets[1]));
        ensure!(
            last.is_none_or(|last| last == (start, next.secrets[0])),
            "its history from commitment {start} does not follow from what came before"
        );
        Ok(next)
    }
}

/// Proof 7.
fn prove_revoked(keys: &Keys, record: &proto::Revoked) -> Result<Revoked> {
    let ((terms, funding), count) = (fields::terms(&record.terms)?, record.commitments.len());
    let keyring = terms.imported_keyring(&funding, keys)?;
    ensure!((1..=MAX_COMMITMENTS).contains(&count), "a record has {count} revoked commitments");
    let secrets = fields::revocations(record.first.saturating_add(count as u64), &record.roots)?;
    let range = CommitmentNumber(record.first)..secrets.next();
    let htlcs: Vec<_> = record.rows.iter().map(|it| row(it, &range)).collect::<Result<_>>()?;

    let prove = |(index, logged)| {
        let number = CommitmentNumber(record.first + index as u64);
        let secret = secrets.get(number).context("a secret of the peer's is no key")?;
        let built = RevokedCommitment::new(&terms, &keyring, number, &secret);
        prove_commitment(&terms, (number, &built), logged, &htlcs)
            .with_context(|| format!("revoked commitment {number}"))
    };
    let used = record.commitments.par_iter().enumerate().map(prove).sum::<Result<u64>>()?;
    let payouts = record.commitments.iter().filter_map(|logged| payout(&terms, logged));
    ensure!(
        used == htlcs.iter().map(|htlc| htlc.last.0 + 1 - htlc.first.0).sum::<u64>(),
        "an old HTLC has no output in a commitment that it names"
    );
    Ok(Revoked {
        key: keys.imported_key(funding.outpoint).expect("it has a keyring"),
        funding: funding.outpoint,
        secrets: [range.start, range.end].map(|next| secrets.digest(next)),
        commitments: range,
        htlcs,
        least_payout: payouts.min().map(Msat::from),
    })
}

fn payout(terms: &Terms, logged: &proto::RevokedCommitment) -> Option<Amount> {
    let proto::Amounts { ours_sat, theirs_sat } = logged.amounts?;
    let htlcs = logged.htlcs.iter().map(|it| Amount::from_sat(it.amount_sat));
    Some(terms.remote_payout([ours_sat, theirs_sat].map(Amount::from_sat), htlcs))
}

fn row(row: &proto::RetiredHtlc, range: &Range<CommitmentNumber>) -> Result<RetiredHtlc> {
    let (first, last) = (CommitmentNumber(row.first), CommitmentNumber(row.last));
    ensure!(
        range.start <= first && first <= last && last < range.end,
        "an old HTLC names commitments outside its record"
    );
    let direction = if row.incoming { Direction::Incoming } else { Direction::Outgoing };
    let (hash160, expiry) = (fields::array(&row.hash160)?, Height(row.expiry));
    Ok(RetiredHtlc { direction, hash160, expiry, first, last })
}

/// Returns how many of the `rows` have an output in it.
fn prove_commitment(
    terms: &Terms,
    (number, built): (CommitmentNumber, &RevokedCommitment),
    logged: &proto::RevokedCommitment,
    rows: &[RetiredHtlc],
) -> Result<u64> {
    let output = |it: &proto::HtlcOutput| {
        let htlc = rows.get(it.row as usize).filter(|htlc| htlc.is_in(number));
        Some((htlc?, Amount::from_sat(it.amount_sat)))
    };
    let outputs: Option<Vec<_>> = logged.htlcs.iter().map(output).collect();
    let outputs = outputs.context("an output belongs to no HTLC of that commitment")?;
    let agrees = match logged.amounts {
        Some(proto::Amounts { ours_sat, theirs_sat }) => {
            let [theirs, ours] = [theirs_sat, ours_sat].map(Amount::from_sat);
            built.txid(theirs, ours, &outputs)[..] == logged.txid
        }
        None => {
            let balances = [built.to_local_script(), to_remote_script(&terms.local.keys.payment)];
            let scripts =
                balances.into_iter().chain(outputs.iter().map(|it| built.htlc_script(it.0)));
            let hash = scripts.fold(Sha256::new(), |hash, it| hash.chain_update(it.to_p2wsh()));
            hash.finalize()[..] == logged.scripts_hash
        }
    };
    ensure!(agrees, "Picket and LND build it differently");
    Ok(BTreeSet::from_iter(logged.htlcs.iter().map(|it| it.row)).len() as u64)
}

fn prove_paid(record: proto::Paid) -> Result<Paid> {
    let preimage = Preimage(fields::array(&record.preimage)?);
    ensure!(preimage.hash().0[..] == record.hash, "its preimage does not give its hash");
    let (amount, fee) = (Msat(record.amount_msat), Msat(record.fee_msat));
    ensure!(amount.max(fee) <= Amount::MAX_MONEY.into(), "it paid more coins than exist");
    let payee = Some(&record.destination).filter(|it| !it.is_empty());
    Ok(Paid {
        index: record.index,
        hash: preimage.hash(),
        preimage,
        amount,
        fee,
        created_unix_ns: record.created_unix_ns,
        settled_unix_ns: record.settled_unix_ns,
        destination: payee.map(|it| fields::point(it)).transpose()?,
        payment_request: record.payment_request,
    })
}
