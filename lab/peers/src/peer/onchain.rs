//! Shows LDK the chain, and passes on what it wants watched and broadcast.

use lightning::chain::Confirm;
use lightning::ln::types::ChannelId;
use lightning::sign::SpendableOutputDescriptor;

use super::{Channel, Peer};
use crate::chain::Block;

/// A peer of a large swarm with nothing happening on chain is shown one tip in this many. Every
/// transaction that it watches for is still shown at once.
const IDLE_STRIDE: u32 = 32;
/// In a swarm up to this size, every peer sees every block.
const SMALL_SWARM: usize = 256;

impl Peer {
    fn listeners(&self) -> [&dyn Confirm; 2] {
        [&*self.ldk.monitors, &self.ldk.manager]
    }

    pub fn wants_block(&self, height: u32) -> bool {
        let is_busy = |channel: &Channel| !channel.is_ready || channel.closure.is_some();
        self.shared().identities.len() <= SMALL_SWARM
            || (height + self.index.0 as u32 / self.shared().options.threads as u32)
                .is_multiple_of(IDLE_STRIDE)
            || self.channels.values().any(is_busy)
    }

    pub fn show_tip(&mut self) {
        let Some((header, height)) = self.context.tip.get() else { return };
        if self.has_cheated {
            return self.cheat_further(height);
        }
        self.listeners().iter().for_each(|listener| listener.best_block_updated(&header, height));
        self.terms_changed |= self.channels.values().any(|channel| !channel.is_ready);
        self.stir();
    }

    /// Shows the transactions at these `positions` of a block.
    pub fn confirm(&mut self, block: &Block, positions: &[usize]) {
        let mut shown = Vec::new();
        for &position in positions {
            let (txid, tx) = &block.transactions[position];
            let spent = tx.input[0].previous_output;
            for channel in self.channels.values_mut() {
                if channel.funding.is_some_and(|(_, funding)| spent == funding) {
                    channel.spent_by = Some(*txid);
                }
            }
            shown.push((position, tx));
        }
        // A cheater's LDK is stopped, or it would broadcast its true state against the cheat.
        if self.has_cheated {
            return shown.iter().for_each(|(_, tx)| self.follow_cheat(block.height, tx));
        }
        for listener in self.listeners() {
            listener.transactions_confirmed(&block.header, &shown, block.height);
        }
        self.show_tip();
    }

    /// Undoes the blocks above `fork`.
    pub fn reorganize(&mut self, fork: u32) {
        let cheats = self.channels.values_mut().filter_map(|channel| channel.cheating.as_mut());
        cheats.for_each(|cheating| cheating.reorganize(fork));
        for listener in self.listeners() {
            let undone =
                listener.get_relevant_txids().into_iter().filter(|(_, height, _)| *height > fork);
            undone.for_each(|(txid, ..)| listener.transaction_unconfirmed(&txid));
        }
        self.stir();
    }

    pub(super) fn collect_chain_requests(&mut self) {
        let hooks = &self.ldk.hooks;
        let watches = std::mem::take(&mut *hooks.watches.lock());
        self.context
            .watches
            .borrow_mut()
            .extend(watches.into_iter().map(|watch| (watch, self.index)));
        for package in hooks.broadcasts.lock().drain(..) {
            // The writer ends only after the peers.
            let _ = self.shared().broadcasts.send(package);
        }
    }

    pub(super) fn recover(&mut self, id: ChannelId, outputs: &[SpendableOutputDescriptor]) {
        let value = |descriptor: &SpendableOutputDescriptor| match descriptor {
            SpendableOutputDescriptor::StaticOutput { output, .. } => output.value.to_sat(),
            SpendableOutputDescriptor::DelayedPaymentOutput(delayed) => {
                delayed.output.value.to_sat()
            }
            SpendableOutputDescriptor::StaticPaymentOutput(plain) => plain.output.value.to_sat(),
        };
        self.channel_mut(self.by_id[&id]).recovered_sat += outputs.iter().map(value).sum::<u64>();
    }

    pub(super) fn unresolved_sat(&self, channel: &Channel) -> u64 {
        let is_honestly_closed = channel.closure.is_some() && channel.cheating.is_none();
        let funding = channel.funding.filter(|_| is_honestly_closed);
        let monitor = funding.and_then(|(id, _)| self.ldk.monitors.get_monitor(id).ok());
        let balances = monitor.map(|monitor| monitor.get_claimable_balances()).unwrap_or_default();
        balances.iter().map(|balance| balance.claimable_amount_satoshis()).sum()
    }
}
