//! Where the node's money is, for `picket wallet` and the page. No satoshi is in two places.

use crate::proto::lnrpc::{ChannelBalanceResponse, PendingChannelsResponse};

/// Our side of all channels, in satoshis. The rest is in `WalletBalance`.
pub struct InChannels {
    pub open: u64,
    pub opening: u64,
    pub closing: u64,
    /// How many closes have yet to confirm, or to pay the wallet.
    pub closes: u64,
}

impl InChannels {
    /// As in LND, what unconfirmed sweeps bring is both in the wallet's balance and in limbo. Here it is
    /// only the wallet's.
    pub fn of(
        balance: &ChannelBalanceResponse,
        pending: &PendingChannelsResponse,
        sweeping_sat: u64,
    ) -> Self {
        let waiting = pending.waiting_close_channels.iter();
        let waiting = waiting.filter(|it| it.close_height == 0 || it.limbo_balance > 0);
        let forced = pending.pending_force_closing_channels.iter();
        let forced = forced.filter(|it| it.limbo_balance > 0 || !it.pending_htlcs.is_empty());
        Self {
            open: balance.balance.unsigned_abs(),
            opening: balance.pending_open_balance.unsigned_abs(),
            closing: pending.total_limbo_balance.unsigned_abs().saturating_sub(sweeping_sat),
            closes: (waiting.count() + forced.count()) as u64,
        }
    }
}
