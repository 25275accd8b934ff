//! The harness's own account of each channel, which decides whether a payment fits.

use super::popularity::End;
use super::population::Population;
use crate::Msat;

/// The fee rate of every commitment, in satoshis per 1,000 weight units.
pub const FEERATE_PER_KW: u32 = 253;
/// The most pending payments that a channel takes in each direction.
pub const SLOTS: usize = 483;

const ANCHORS: Msat = Msat::from_sat(660);
/// BOLT 3's weights of an anchor commitment and of each HTLC output in it.
const COMMITMENT_WEIGHT: u64 = 1_124;
const HTLC_WEIGHT: u64 = 172;

/// What each side must leave untouched: 1%, and no less than LDK's floor.
fn reserve(capacity: Msat) -> Msat {
    Msat::from_sat(capacity.sat().div_ceil(100).max(1_000))
}

/// What the peer, as funder, must keep with `htlcs` pending: its reserve, the anchors, and the
/// fee with BOLT 2's buffer of one more HTLC at twice the rate.
pub fn funder_keeps(capacity: Msat, htlcs: u64) -> Msat {
    let weight = COMMITMENT_WEIGHT + HTLC_WEIGHT * (htlcs + 1);
    let fee = (2 * u64::from(FEERATE_PER_KW) * weight).div_ceil(1_000);
    reserve(capacity) + ANCHORS + Msat::from_sat(fee)
}

/// The channels of a payment, and what moves on each.
#[derive(Clone, Copy, Debug)]
pub struct Route {
    pub from: usize,
    pub to: usize,
    /// What the receiver gets.
    pub amount: Msat,
    /// What the payer adds for the node.
    pub fee: Msat,
}

struct Account {
    capacity: Msat,
    /// Balances less the payments pending or waiting.
    peer: Msat,
    node: Msat,
    pending: u64,
    slots: usize,
}

/// Spendable balances, by channel.
pub struct Ledger(Vec<Account>);

impl Ledger {
    pub fn new(population: &Population) -> Self {
        let accounts = population.channels.iter().map(|channel| Account {
            capacity: channel.capacity,
            peer: channel.capacity - channel.pushed,
            node: channel.pushed,
            pending: 0,
            slots: channel.slots,
        });
        Self(accounts.collect())
    }

    /// Whether `channel` can carry `amount`, fee included, as that `end` of a payment.
    pub fn fits(&self, end: End, channel: usize, amount: Msat) -> bool {
        let account = &self.0[channel];
        // Payments beyond the slots of both directions wait outside the commitment.
        let htlcs = (account.pending + 1).min(2 * SLOTS as u64);
        let kept = funder_keeps(account.capacity, htlcs);
        match end {
            End::In => account.peer >= kept + amount,
            End::Out => account.peer >= kept && account.node >= reserve(account.capacity) + amount,
        }
    }

    /// Whether `channel` certainly has a free slot in both directions.
    pub fn has_slot(&self, channel: usize) -> bool {
        self.0[channel].pending < self.0[channel].slots as u64
    }

    /// Sets aside a payment that fits.
    pub fn begin(&mut self, route: Route) {
        self.0[route.from].peer -= route.amount + route.fee;
        self.0[route.to].node -= route.amount;
        self.0[route.from].pending += 1;
        self.0[route.to].pending += 1;
    }

    /// The node has sent a payment over `to`, which may be another channel with the same peer.
    pub fn reroute(&mut self, route: Route, to: usize) -> Route {
        self.0[route.to].node += route.amount;
        self.0[route.to].pending -= 1;
        // The node does not know what has been set aside there for others.
        self.0[to].node = self.0[to].node.saturating_sub(route.amount);
        self.0[to].pending += 1;
        Route { to, ..route }
    }

    /// Gives what was set aside to its new owner, or back to its old one.
    pub fn finish(&mut self, route: Route, settled: bool) {
        if settled {
            self.0[route.from].node += route.amount + route.fee;
            self.0[route.to].peer += route.amount;
        } else {
            self.0[route.from].peer += route.amount + route.fee;
            self.0[route.to].node += route.amount;
        }
        self.0[route.from].pending -= 1;
        self.0[route.to].pending -= 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::population::Channel;

    #[test]
    fn pending_money_is_nobodys_until_it_ends() {
        let sat = Msat::from_sat;
        let channel =
            Channel { peer: 0, capacity: sat(1_000_000), pushed: sat(110_000), slots: SLOTS };
        let channels = vec![channel.clone(), channel];
        let mut ledger = Ledger::new(&Population { channels, ..Population::default() });
        assert!(ledger.fits(End::Out, 1, sat(100_000)) && !ledger.fits(End::Out, 1, sat(100_001)));
        assert!(!ledger.fits(End::In, 0, sat(879_340)), "the commitment's fee is kept too");

        let route = Route { from: 0, to: 1, amount: sat(100_000), fee: sat(11) };
        ledger.begin(route);
        assert!(!ledger.fits(End::Out, 1, sat(1)));
        ledger.finish(route, false);
        assert!(ledger.fits(End::Out, 1, sat(100_000)));
        ledger.begin(route);
        ledger.finish(route, true);
        assert!(ledger.fits(End::Out, 0, sat(200_011)) && !ledger.fits(End::Out, 0, sat(200_012)));
    }
}
