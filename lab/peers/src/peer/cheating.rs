//! A peer that broadcasts a revoked commitment, and what becomes of it.

use std::collections::HashSet;

use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::secp256k1::Secp256k1;
use bitcoin::{OutPoint, Transaction, Witness, ecdsa};
use lightning::chain::ClaimId;
use lightning::events::bump_transaction::BumpTransactionEvent;
use lightning::ln::chan_utils::{ChannelTransactionParameters, HolderCommitmentTransaction};
use lightning::sign::ecdsa::EcdsaChannelSigner;
use lightning::sign::{ChannelDerivationParameters, ChannelSigner, HTLCDescriptor};

use super::Peer;
use crate::ldk::{RecordingSigner, Watch};
use crate::{Answer, Cheat, CheatReport, Closure, ClosureKind, Event, Presence};

pub(super) struct Cheating {
    /// The report before anything has confirmed.
    start: CheatReport,
    /// The cheater's own output, and the HTLC outputs.
    punishable: HashSet<OutPoint>,
    /// Each spends one HTLC output as its first input, to its first output.
    second_stage: Vec<Transaction>,
    confirmed: Vec<(u32, Transaction)>,
}

impl Cheating {
    /// Replays the confirmed transactions.
    pub fn report(&self) -> CheatReport {
        let (mut report, mut unpunished) = (self.start.clone(), self.punishable.clone());
        for (height, tx) in &self.confirmed {
            let txid = tx.compute_txid();
            if txid == report.txid {
                report.confirmed_height = Some(*height);
            }
            for input in &tx.input {
                unpunished.remove(&input.previous_output);
            }
            if self.second_stage.contains(tx) {
                report.second_stage_confirmed += 1;
                unpunished.insert(OutPoint::new(txid, 0));
            }
            if unpunished.is_empty() && report.confirmed_height.is_some() {
                report.punished_height.get_or_insert(*height);
            }
        }
        report
    }

    pub fn reorganize(&mut self, fork: u32) {
        self.confirmed.retain(|(height, _)| *height <= fork);
    }
}

/// What a cheater puts on the chain first.
pub(crate) struct Plot {
    pub report: CheatReport,
    pub commitment: Transaction,
    /// Second-stage transactions that need only the commitment, and the coins that they spend.
    pub next_block: Vec<Transaction>,
}

impl Peer {
    pub fn cheat(&mut self, cheat: Cheat, states: u64) -> Result<Plot, String> {
        let channel = &self.channels[&cheat.channel];
        let (channel_id, _) =
            channel.funding.filter(|_| channel.closure.is_none()).ok_or("it is not open")?;
        let signer = self.ldk.signers.of(cheat.channel).ok_or("it is not open")?;
        let (parameters, number, commitment) = choose(&signer, cheat, states)?;
        let tx = sign(&signer, &parameters, &commitment);
        let txid = tx.compute_txid();

        let htlcs = commitment.nondust_htlcs();
        let outputs = htlcs.iter().filter_map(|htlc| htlc.transaction_output_index);
        let outputs =
            outputs.chain(commitment.trust().revokeable_output_index().map(|index| index as u32));
        let punishable: HashSet<_> = outputs.map(|index| OutPoint::new(txid, index)).collect();
        let report = CheatReport {
            txid,
            commitment: number,
            htlc_outputs: htlcs.len(),
            second_stage_confirmed: 0,
            punishable_sat: punishable
                .iter()
                .map(|at| tx.output[at.vout as usize].value.to_sat())
                .sum(),
            confirmed_height: None,
            punished_height: None,
        };

        for (htlc, &counterparty_sig) in htlcs.iter().zip(&commitment.counterparty_htlc_sigs) {
            let payment = self.shared().payment(&htlc.payment_hash);
            let known = payment.filter(|payment| !htlc.offered && payment.answer != Answer::Probe);
            if !cheat.second_stage || !(htlc.offered || known.is_some()) {
                continue;
            }
            let descriptor = HTLCDescriptor {
                channel_derivation_parameters: ChannelDerivationParameters {
                    value_satoshis: parameters.channel_value_satoshis,
                    keys_id: signer.channel_keys_id(),
                    transaction_parameters: parameters.clone(),
                },
                commitment_txid: txid,
                per_commitment_number: commitment.commitment_number(),
                per_commitment_point: commitment.per_commitment_point(),
                feerate_per_kw: 0,
                htlc: htlc.clone(),
                preimage: known.map(|payment| payment.id.preimage()),
                counterparty_sig,
            };
            self.ldk.bumper.handle_event(&BumpTransactionEvent::HTLCResolution {
                channel_id,
                counterparty_node_id: self.node_id(),
                claim_id: ClaimId(
                    bitcoin::hashes::sha256::Hash::hash(&htlc.payment_hash.0).to_byte_array(),
                ),
                target_feerate_sat_per_1000_weight: self.shared().options.feerate_per_kw,
                htlc_descriptors: vec![descriptor],
                tx_lock_time: LockTime::from_consensus(if htlc.offered {
                    htlc.cltv_expiry
                } else {
                    0
                }),
            });
        }
        let made = std::mem::take(&mut *self.ldk.hooks.broadcasts.lock()).concat();
        let second_stage: Vec<_> =
            made.iter().filter(|tx| tx.input[0].previous_output.txid == txid).cloned().collect();
        let height = self.context.tip.get().map_or(0, |(_, height)| height);
        let next_block =
            made.into_iter().filter(|tx| tx.lock_time.to_consensus_u32() <= height).collect();

        let later = second_stage.iter().map(|tx| OutPoint::new(tx.compute_txid(), 0));
        let watches = punishable.iter().copied().chain(later).map(Watch::Spend);
        self.ldk.hooks.watches.lock().extend(watches);
        self.collect_chain_requests();
        let cheating =
            Cheating { start: report.clone(), punishable, second_stage, confirmed: Vec::new() };
        self.channel_mut(cheat.channel).cheating = Some(cheating);
        self.has_cheated = true;
        self.set_presence(Presence::Offline);
        let reason = format!("it broadcast its revoked commitment {number}");
        self.note_closure(cheat.channel, Closure { kind: ClosureKind::Cheat, reason });
        Ok(Plot { report, commitment: tx, next_block })
    }

    pub(super) fn follow_cheat(&mut self, height: u32, tx: &Transaction) {
        let mut punished = Vec::new();
        for (&index, channel) in &mut self.channels {
            let Some(cheating) = &mut channel.cheating else { continue };
            let was_punished = cheating.report().punished_height.is_some();
            cheating.confirmed.push((height, tx.clone()));
            if !was_punished && cheating.report().punished_height.is_some() {
                punished.push(index);
            }
        }
        punished.into_iter().for_each(|index| self.observe(Event::CheatPunished(index)));
    }

    /// Broadcasts the second-stage transactions whose HTLCs expire at `height`.
    pub(super) fn cheat_further(&mut self, height: u32) {
        let cheats = self.channels.values().filter_map(|channel| channel.cheating.as_ref());
        let due = cheats.flat_map(|cheating| &cheating.second_stage);
        let due = due.filter(|tx| tx.lock_time.to_consensus_u32() == height);
        self.ldk.hooks.broadcasts.lock().extend(due.map(|tx| vec![tx.clone()]));
        self.collect_chain_requests();
    }
}

fn choose(
    signer: &RecordingSigner,
    cheat: Cheat,
    states: u64,
) -> Result<(ChannelTransactionParameters, u64, HolderCommitmentTransaction), &'static str> {
    let history = signer.history.lock();
    let revoked =
        history.own_commitments.iter().enumerate().take(history.revoked.min(states) as usize);
    let fitting =
        revoked.rev().filter(|(_, state)| !cheat.with_htlcs || !state.nondust_htlcs().is_empty());
    let (number, commitment) = fitting
        .take(cheat.states_back.max(1) as usize)
        .last()
        .ok_or("it has no such revoked state; pay over it first, and set keeps_revoked_states")?;
    Ok((history.parameters.clone().ok_or("it is not funded")?, number as u64, commitment.clone()))
}

fn sign(
    signer: &RecordingSigner,
    parameters: &ChannelTransactionParameters,
    commitment: &HolderCommitmentTransaction,
) -> Transaction {
    let own = signer.unsafe_sign_holder_commitment(parameters, commitment, &Secp256k1::new());
    let node_keys = &parameters.counterparty_parameters.as_ref().expect("it is funded").pubkeys;
    let mut signatures = [
        (parameters.holder_pubkeys.funding_pubkey, own.expect("the key is in memory")),
        (node_keys.funding_pubkey, commitment.counterparty_sig),
    ];
    signatures.sort_by_key(|(key, _)| key.serialize());
    let script =
        lightning::ln::chan_utils::make_funding_redeemscript(&signatures[0].0, &signatures[1].0);
    let [first, second] =
        signatures.map(|(_, signature)| ecdsa::Signature::sighash_all(signature).to_vec());
    let mut tx = commitment.trust().built_transaction().transaction.clone();
    tx.input[0].witness = Witness::from_slice(&[Vec::new(), first, second, script.into_bytes()]);
    tx
}
