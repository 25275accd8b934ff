//! Hands transactions to each source on a thread of its own, so that one that hangs holds up no other.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::Instant;

use bitcoin::{Transaction, Txid};
use picket_chain::{CALL_TIMEOUT, Rpc, is_heard};
use picket_log::{Gate, Held, Position};

/// One round of broadcasts. What has not gone out when this is dropped never does.
pub struct Sending {
    /// One for each broadcast, with its transaction if that was heard.
    outcomes: Receiver<Option<Txid>>,
    heard: Vec<Txid>,
}

impl Sending {
    /// Waits for as long as one call may take, at most.
    pub fn start(txs: Vec<Transaction>, sources: &[Rpc], gate: &Gate) -> Sending {
        let release = |tx| gate.release(Held::new(Position::default(), vec![tx]));
        let released = txs.into_iter().map(|tx| release(tx).expect("a detached gate is open"));
        let (released, (sender, outcomes)) = (Arc::<[_]>::from_iter(released), mpsc::channel());
        for rpc in sources {
            let (rpc, released, sender) = (rpc.clone(), released.clone(), sender.clone());
            thread::spawn(move || {
                released.iter().try_for_each(|package| {
                    let outcome = rpc.broadcast(package);
                    // A refusal is routine while an earlier spend of the same outputs is in the mempool.
                    if let Err(error) = &outcome {
                        tracing::info!(
                            "a transaction was refused, and will be tried again: {error:#}"
                        );
                    }
                    sender.send(is_heard(&outcome).then(|| package[0].compute_txid()))
                })
            });
        }
        drop(sender);
        let until = Instant::now() + CALL_TIMEOUT;
        let next = || outcomes.recv_timeout(until.saturating_duration_since(Instant::now())).ok();
        let heard = std::iter::from_fn(next).flatten().collect();
        Sending { outcomes, heard }
    }

    /// The transactions that a source [has heard](is_heard).
    pub fn heard(self) -> Vec<Txid> {
        self.heard.into_iter().chain(self.outcomes.try_iter().flatten()).collect()
    }
}
