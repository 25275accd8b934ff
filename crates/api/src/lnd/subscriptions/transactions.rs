//! `SubscribeTransactions`: each transaction of the wallet when it is sent, and when it confirms.

use std::collections::HashSet;

use tonic::Status;

use super::{Lnd, Watcher};
use crate::lnd::transactions::list;
use crate::proto::lnrpc::{GetTransactionsRequest, Transaction};

/// No reorganisation is deeper.
const DEPTH: u32 = picket_onchain::deadlines::REORG;

#[derive(Default)]
pub struct Transactions {
    /// The tip and the unconfirmed transactions. While they stand, the history is not read.
    state: Option<(u32, Vec<Vec<u8>>)>,
    from_height: u32,
    /// Each id from that height on, with its block's.
    seen: HashSet<(String, String)>,
}

/// LND ignores the request's fields.
pub fn check(request: &GetTransactionsRequest) -> Result<(), Status> {
    let GetTransactionsRequest {
        start_height,
        end_height,
        account,
        index_offset,
        max_transactions,
    } = request;
    match (start_height, end_height, account.as_str(), index_offset, max_transactions) {
        (0, 0 | -1, "" | "default", 0, 0) => Ok(()),
        _ => Err(Status::invalid_argument(
            "the stream has all transactions from now on; `GetTransactions` selects earlier ones",
        )),
    }
}

impl Watcher for Transactions {
    type Event = Transaction;

    async fn look(&mut self, lnd: &Lnd) -> Result<Vec<Transaction>, Status> {
        let purse = lnd.0.active()?.read(|node| node.accounts().purse()).await?;
        let state = (purse.height.0, purse.unconfirmed.into_iter().map(|tx| tx.raw).collect());
        if self.state.as_ref() == Some(&state) {
            return Ok(Vec::new());
        }
        let (last_tip, _) = self.state.as_ref().unwrap_or(&state);
        self.from_height = self.from_height.max(last_tip.saturating_sub(DEPTH));
        self.state = Some(state);
        let since = GetTransactionsRequest {
            start_height: self.from_height.cast_signed(),
            ..Default::default()
        };
        let all = list(&lnd.0, since).await?.transactions;
        let name = |tx: &Transaction| (tx.tx_hash.clone(), tx.block_hash.clone());
        let before = std::mem::replace(&mut self.seen, all.iter().map(name).collect());
        Ok(all.into_iter().rev().filter(|tx| !before.contains(&name(tx))).collect())
    }
}
