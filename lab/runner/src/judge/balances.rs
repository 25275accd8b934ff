//! `balance_mismatches`: the node, the peer and the harness's ledger agree on each open channel.

use picket_peers::Outcome;

use super::Finding;
use crate::Msat;
use crate::record::{Balances, Books, Record, View};

/// The harness's account of one channel when the books were read.
#[derive(Clone, Default)]
struct Entry {
    received: Msat,
    paid: Msat,
    /// A payment was under way on it.
    busy: bool,
    /// A payment was waiting for a cheater, who stays away.
    stuck_behind_cheater: bool,
}

pub fn mismatches(record: &Record) -> Finding {
    let Some(balances) = &record.balances else { return Finding::default() };
    let differing = compared(record, balances)
        .filter(|(_, books, ledger)| [books.node, books.peer] != [View::Idle(*ledger); 2]);
    Finding::count(
        differing.map(|(c, books, ledger)| format!("channel {c}: {books:?}, ledger {ledger:?}")),
    )
}

/// Whether the channels that will be compared have no HTLC left, whatever their balances.
pub fn at_rest(record: &Record) -> bool {
    record.balances.as_ref().is_some_and(|balances| {
        compared(record, balances).all(|(_, books, _)| !books.has(View::Busy))
    })
}

/// The channels to compare, each with its books and the node's balance in the ledger.
fn compared(record: &Record, balances: &Balances) -> impl Iterator<Item = (usize, Books, Msat)> {
    let under_load = record.cutoff().is_some();
    let all = entries(record, balances).into_iter().zip(&balances.channels).enumerate();
    all.filter_map(move |(index, (entry, &books))| {
        let channel = &record.population.channels[index];
        let pending = books.has(View::Busy);
        let excused = match under_load {
            true => entry.busy || pending,
            false => {
                entry.stuck_behind_cheater || (pending && record.cheated(channel.peer).is_some())
            }
        };
        let ledger = (channel.pushed + entry.received).saturating_sub(entry.paid);
        (!books.has(View::Closed) && !excused).then_some((index, books, ledger))
    })
}

fn entries(record: &Record, balances: &Balances) -> Vec<Entry> {
    let mut entries = vec![Entry::default(); record.population.channels.len()];
    for payment in record.payments.iter().filter(|p| p.scheduled <= balances.taken.until) {
        let route = payment.route;
        if payment.outcome() == Some(Outcome::Settled) {
            entries[route.from].received += route.amount + route.fee;
        }
        if payment.answered.is_some_and(|(_, settled)| settled) {
            entries[route.to].paid += route.amount;
        }
        if payment.ended_at().is_none_or(|at| at >= balances.taken.from) {
            entries[route.from].busy = true;
            entries[route.to].busy = true;
        }
        if payment.offered.is_some() && payment.ended.is_none() && record.involves_cheater(route) {
            entries[route.from].stuck_behind_cheater = true;
            entries[route.to].stuck_behind_cheater |=
                record.cheated(record.peers_of(route)[1]).is_some();
        }
    }
    entries
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::made_up::{self, settled};
    use crate::units::Span;

    /// One settled payment, which the books show on the first `booked` of its two channels.
    fn record(booked: usize) -> Record {
        let mut record = made_up::record("");
        record.payments.push(settled(1.0, 2.0));
        let mut balances: Vec<Msat> = record.population.channels.iter().map(|c| c.pushed).collect();
        balances[0] += Msat(6_000);
        balances[1] -= Msat(if booked == 2 { 5_000 } else { 0 });
        let views = balances.into_iter().map(View::Idle);
        let channels = views.map(|view| Books { node: view, peer: view }).collect();
        record.balances = Some(Balances { taken: Span::new(9.0, 9.5), channels });
        record
    }

    #[test]
    fn all_three_must_agree() {
        assert_eq!(mismatches(&record(2)).value, Some(0.0));
        assert_eq!(mismatches(&record(1)).value, Some(1.0));
        for wrong in [View::Unknown, View::Busy, View::Idle(Msat(1))] {
            let mut record = record(2);
            record.balances.as_mut().unwrap().channels[7].node = wrong;
            record.balances.as_mut().unwrap().channels[8].peer = wrong;
            assert_eq!(mismatches(&record).value, Some(2.0));
            record.balances.as_mut().unwrap().channels[7].peer = View::Closed;
            assert_eq!(mismatches(&record).value, Some(1.0));
        }
    }

    #[test]
    fn before_data_loss_only_idle_channels_are_compared() {
        let mut record = record(1);
        record.faults.push(made_up::data_loss(10.0));
        assert_eq!(mismatches(&record).value, Some(1.0));
        record.payments.push(settled(8.9, 9.2));
        assert_eq!(mismatches(&record).value, Some(0.0));
    }
}
