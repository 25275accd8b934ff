#![allow(missing_docs, unused)]
use crate::*;
use bitcoin::{Amount, OutPoint, TxOut};
#[derive(Debug)]
pub struct Opening;
#[derive(Clone, Copy, Debug)]
pub struct Proposal {
    pub capacity: Amount,
    pub push: Msat,
    pub public: bool,
}
#[derive(Debug)]
pub enum Progress {
    /// Build (do not broadcast) a transaction with this output, then call `fund`.
    NeedsFunding(TxOut),
    /// Log its image; its messages wait for that. It is already connected.
    Funded(Box<Channel>),
}
impl Opening {
    pub fn accept(
        env: &Env,
        key: ChannelKey,
        peer: NodeId,
        open: &lightning::ln::msgs::OpenChannel,
        effects: &mut Effects,
    ) -> Result<Opening, Violation> {
        todo!()
    }
    pub fn propose(
        env: &Env,
        key: ChannelKey,
        peer: NodeId,
        proposal: Proposal,
        effects: &mut Effects,
    ) -> Result<Opening, Violation> {
        todo!()
    }
    pub fn key(&self) -> ChannelKey {
        todo!()
    }
    /// The id that the peer's next message will carry: temporary, and the real one after `fund`.
    pub fn id(&self) -> ChannelId {
        todo!()
    }
    pub fn fund(
        &mut self,
        env: &Env,
        funding: OutPoint,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        todo!()
    }
    pub fn handle(
        &mut self,
        env: &Env,
        message: Message,
        effects: &mut Effects,
    ) -> Result<Progress, Violation> {
        todo!()
    }
}
