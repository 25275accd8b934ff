//! `accepted_lost`: every accepted payment ends, once, the same way on both of its channels.

use picket_peers::Outcome;

use super::Finding;
use crate::record::{Payment, Record};

pub fn lost(record: &Record) -> Finding {
    Finding::count(record.covered_payments().filter_map(|(id, payment)| {
        let how = match record.involves_cheater(payment.route) {
            true => cost_the_node_money(record, payment),
            false => went_wrong(payment),
        };
        how.map(|how| format!("{} {how}{}", payment.describe(id), closes(record, payment)))
    }))
}

/// Says which of a payment's channels closed, because its HTLC may then wait for its expiry.
fn closes(record: &Record, payment: &Payment) -> String {
    let ends = [payment.route.from, payment.route.to];
    let closes = record.closes.iter().filter(|(_, channel)| ends.contains(channel));
    closes.map(|(at, channel)| format!("; channel {channel} closed at {at:.2} s")).collect()
}

fn went_wrong(payment: &Payment) -> Option<&'static str> {
    let answer = payment.answered.map(|(_, settled)| settled);
    match (payment.outcome(), answer) {
        _ if payment.forwards > 1 => Some("was forwarded twice"),
        _ if payment.accepted.is_none() && payment.forwards == 0 => None,
        (None, None) if payment.forwards == 0 => Some("was accepted and never forwarded"),
        (None, None) => Some("is still unresolved, and its receiver has not answered"),
        (None, Some(true)) => Some("is still unresolved, though its receiver settled it"),
        (None, Some(false)) => Some("is still unresolved, though its receiver failed it"),
        (Some(Outcome::Settled), Some(true)) => None,
        (Some(Outcome::Settled), _) => Some("settled at its payer, but not at its receiver"),
        (Some(_), Some(true)) => Some("settled at its receiver, but failed at its payer"),
        (Some(_), None) if payment.held.is_some() => Some("failed while its receiver held it"),
        (Some(_), _) => None,
    }
}

/// A penalty gives the node the whole channel, and with it every payment that was on it. On a
/// cheater's other channels a payment may stay pending: it expires long after the run.
fn cost_the_node_money(record: &Record, payment: &Payment) -> Option<&'static str> {
    let cheat_on = |channel| record.cheats.iter().find(|cheat| cheat.channel == channel);
    let cheats = [payment.route.from, payment.route.to].map(cheat_on);
    let last = payment.ended_at().unwrap_or(f64::INFINITY);
    let mut caught_by = cheats.iter().flatten().filter(|cheat| cheat.at <= last).peekable();
    let was_paid = payment.answered.is_some_and(|(_, settled)| settled);
    match payment.outcome() {
        _ if payment.forwards > 1 => Some("was forwarded twice"),
        Some(Outcome::Settled) => None,
        _ if payment.forwards == 0 => None,
        _ if caught_by.peek().is_some() => {
            caught_by.any(|cheat| cheat.punished.is_none()).then_some("went to a cheater")
        }
        Some(_) if was_paid => Some("settled at its receiver, but failed at its payer"),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::made_up::{self, refused, settled};
    use crate::record::Cheat;

    fn count(payment: Payment, cheat: Option<Cheat>) -> f64 {
        let mut record = made_up::record("");
        record.payments.push(payment);
        record.cheats.extend(cheat);
        lost(&record).value.unwrap()
    }

    fn paid_out_but_failed_back() -> Payment {
        Payment { ended: refused(1.0, 2.0).ended, ..settled(1.0, 2.0) }
    }

    #[test]
    fn a_clean_end_is_no_loss() {
        assert_eq!(count(settled(1.0, 2.0), None), 0.0);
        assert_eq!(count(refused(1.0, 2.0), None), 0.0);
        assert_eq!(count(Payment { accepted: None, ended: None, ..refused(1.0, 2.0) }, None), 0.0);
    }

    #[test]
    fn each_kind_of_loss_counts() {
        for payment in [
            Payment { ended: None, ..settled(1.0, 2.0) },
            Payment { ended: None, ..refused(1.0, 2.0) },
            Payment { forwards: 2, ..settled(1.0, 2.0) },
            Payment { answered: Some((1.5, false)), ..settled(1.0, 2.0) },
            Payment { answered: None, ..paid_out_but_failed_back() },
            paid_out_but_failed_back(),
        ] {
            assert_eq!(count(payment.clone(), None), 1.0, "{payment:?}");
        }
    }

    #[test]
    fn a_cheaters_payment_is_lost_only_with_the_nodes_money() {
        let cheat = |at, punished| Some(Cheat { at, channel: made_up::ROUTE.to, punished });
        assert_eq!(count(paid_out_but_failed_back(), cheat(1.5, Some(1.9))), 0.0);
        assert_eq!(count(paid_out_but_failed_back(), cheat(1.5, None)), 1.0);
        assert_eq!(count(paid_out_but_failed_back(), cheat(5.0, Some(6.0))), 1.0);
    }

    #[test]
    fn what_data_loss_interrupted_is_not_covered() {
        let mut record = made_up::record("");
        record.payments.push(Payment { ended: None, ..settled(1.0, 2.0) });
        record.faults.push(made_up::data_loss(1.5));
        assert_eq!(lost(&record).value, Some(0.0));
    }
}
