#![allow(missing_docs, unused)]
use crate::commitment::Commitment;
use crate::*;
use bitcoin::secp256k1::SecretKey;
use std::sync::Arc;
impl Channel {
    pub fn apply(&mut self, event: &Event, notices: &mut Vec<Notice>) {
        todo!()
    }
    pub fn connected(&mut self, env: &Env, effects: &mut Effects) {
        todo!()
    }
    pub fn disconnected(&mut self) {
        todo!()
    }
    pub fn handle(
        &mut self,
        env: &Env,
        message: Message,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        todo!()
    }
    pub fn offer(&mut self, env: &Env, htlc: NewHtlc) -> Result<(), Refusal> {
        todo!()
    }
    /// False if unknown, not locked in or already settled.
    pub fn settle(&mut self, id: HtlcId, outcome: Outcome, effects: &mut Effects) -> bool {
        todo!()
    }
    pub fn sign(&mut self, env: &Env, effects: &mut Effects) {
        todo!()
    }
    pub fn restore_onion(&mut self, id: HtlcId, onion: Arc<Onion>) {
        todo!()
    }
    pub fn funding_confirmed(&mut self, env: &Env, scid: ShortChannelId, effects: &mut Effects) {
        todo!()
    }
    pub fn record_announcement(&mut self, proof: AnnouncementProof, effects: &mut Effects) {
        todo!()
    }
    pub fn shutdown(&mut self, env: &Env, effects: &mut Effects) {
        todo!()
    }
    /// No-op if closed or stopped. Sends no `error`: the caller adds `picket_channel::error(id, why)`.
    pub fn force_close(&mut self, effects: &mut Effects) {
        todo!()
    }
    pub fn closed_on_chain(&mut self, effects: &mut Effects) {
        todo!()
    }
    pub fn stop(&mut self, effects: &mut Effects) {
        todo!()
    }
    pub fn resume(&mut self, effects: &mut Effects) {
        todo!()
    }
    pub fn resolve_on_chain(&mut self, id: HtlcId, outcome: Outcome, effects: &mut Effects) {
        todo!()
    }
    pub fn balances(&self) -> Balances {
        todo!()
    }
    /// Some only once the channel is closed, so that it can never be revoked.
    pub fn local_commitment(&self, keys: &Keys) -> Option<LocalCommitment> {
        todo!()
    }
    /// The peer's one or two unrevoked commitments, oldest first.
    pub fn remote_commitments(&self, keys: &Keys) -> Vec<Commitment> {
        todo!()
    }
    pub fn revocation_secret(&self, number: CommitmentNumber) -> Option<SecretKey> {
        todo!()
    }
    /// HTLC outputs of revoked commitments that have had no `Notice::Retired` yet.
    pub fn unretired_htlcs(&self) -> Vec<RetiredHtlc> {
        todo!()
    }
}
