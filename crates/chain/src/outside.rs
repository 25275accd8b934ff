//! What the log holds about channels that are funded by PSBT. It takes level 2.
//!
//! The types here are stored as they are, and cannot change.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, ensure};
use bitcoin::{OutPoint, Script, Transaction, TxOut, Txid};
use picket_channel::{ChannelKey, Height};
use picket_onchain::deadlines::{FUNDING, REORG, is_buried};
use serde::{Deserialize, Serialize};

/// The caller's name for an opening.
pub type Ticket = [u8; 32];

/// A funding output whose address has been given out. It is remembered long after its opening has
/// ended, so that no instance accepts a transaction that would burn coins there.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Offer {
    /// The channel.
    pub key: ChannelKey,
    /// What must be paid.
    pub output: TxOut,
    /// Whether the node broadcasts the transaction that it is handed for this channel.
    pub publishes: bool,
    /// The transaction that the caller has said it will sign.
    pub verified: Option<Txid>,
}

/// A transaction for which peers have been asked to sign. Somebody else has it too, so its channels
/// are kept until it, or a rival, confirms.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handed {
    /// It may lack its witnesses, unless the node publishes it.
    pub tx: Transaction,
    /// Every channel that it pays.
    pub channels: Vec<(ChannelKey, OutPoint)>,
    /// Whether the node broadcasts it, once each of them has a commitment.
    pub publishes: bool,
    pub(crate) since: Height,
    /// The block that confirmed it or a rival.
    pub(crate) ended: Option<Height>,
}

/// The offers, each with the tip at which it was made, and the transactions that pay them.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outside {
    pub(crate) offers: BTreeMap<Ticket, (Offer, Height)>,
    pub(crate) handed: BTreeMap<Txid, Handed>,
}

/// Stored by variant position: add variants only at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    Offered(Ticket, Offer),
    Handed(Handed),
    /// No peer signed for it.
    Dropped(Txid),
}

impl Handed {
    /// Whether peers may still be signing for it, as none is two blocks later.
    pub(crate) fn is_new(&self, state: &crate::State) -> bool {
        state.tip().is_some_and(|(tip, _)| tip < self.since.plus(2))
    }
}

impl Outside {
    /// The offer of that name.
    pub fn offer(&self, ticket: &Ticket) -> Option<&Offer> {
        self.offers.get(ticket).map(|(offer, _)| offer)
    }

    /// The transaction of that id.
    pub fn handed(&self, txid: &Txid) -> Option<&Handed> {
        self.handed.get(txid)
    }

    /// The channels whose addresses `tx` pays, whether or not they are still opening.
    pub fn paid_by(&self, tx: &Transaction) -> Result<Vec<(ChannelKey, OutPoint)>> {
        if let Some(known) = self.handed(&tx.compute_txid()) {
            return Ok(known.channels.clone());
        }
        let (paid, faults) = self.judge(tx);
        ensure!(faults.is_empty(), faults.join(", and "));
        ensure!(!paid.is_empty(), "the transaction pays no channel that is opened by PSBT");
        Ok(paid)
    }

    /// The channels that `tx` pays rightly, and what is wrong with its other outputs to offered addresses.
    pub fn judge(&self, tx: &Transaction) -> (Vec<(ChannelKey, OutPoint)>, Vec<String>) {
        let offers = self.offers.values().map(|(offer, _)| (&offer.output.script_pubkey, offer));
        let (offers, txid) = (HashMap::<_, _>::from_iter(offers), tx.compute_txid());
        let (mut paid, mut faults) = (Vec::new(), Vec::new());
        for (vout, output) in (0..).zip(&tx.output) {
            let Some(offer) = offers.get(&output.script_pubkey) else { continue };
            if *output != offer.output {
                let due = offer.output.value.to_sat();
                faults.push(format!("output {vout} must pay exactly {due} sat"));
            } else if paid.iter().any(|(key, _)| *key == offer.key) {
                faults.push(format!("output {vout} pays a channel's address a second time"));
            } else {
                paid.push((offer.key, OutPoint::new(txid, vout)));
            }
        }
        (paid, faults)
    }

    /// Refuses an offer's address for a withdrawal or a close, which no commitment would spend.
    pub fn check_payee(&self, script: &Script) -> Result<()> {
        ensure!(
            self.offers.values().all(|(offer, _)| offer.output.script_pubkey != *script),
            "that is the address of a channel, and coins that are simply sent there are lost; \
             only `picket fund` can pay it"
        );
        Ok(())
    }

    pub(crate) fn live(&self) -> impl Iterator<Item = (&Txid, &Handed)> {
        self.handed.iter().filter(|(_, it)| it.ended.is_none())
    }

    pub(crate) fn change(&mut self, change: Change, tip: Height) {
        match change {
            Change::Offered(ticket, offer) => drop(self.offers.insert(ticket, (offer, tip))),
            Change::Handed(it) => drop(self.handed.insert(it.tx.compute_txid(), it)),
            Change::Dropped(txid) => drop(self.handed.remove(&txid)),
        }
    }

    pub(crate) fn connect(&mut self, height: Height, ended: &[Txid]) {
        for txid in ended {
            self.handed.entry(*txid).and_modify(|it| it.ended = Some(height));
        }
        self.handed.retain(|_, it| it.ended.is_none_or(|at| !is_buried(at, REORG + 1, height)));
        self.offers.retain(|_, (_, since)| height < since.plus(FUNDING));
    }

    pub(crate) fn disconnect(&mut self, height: Height) {
        self.handed.values_mut().for_each(|it| _ = it.ended.take_if(|at| *at == height));
    }
}
