//! `first_forward_s`: how soon after a fault a new payment settles.

use super::clock::{Timing, clock_start};
use crate::record::{Fault, Record};

pub fn after(record: &Record, fault: &Fault) -> Timing {
    let start = clock_start(record, fault);
    let new = record.payments.iter().filter(|p| p.offered.is_some_and(|at| at > fault.in_force));
    let first = new.filter_map(|p| p.settled_at()).filter(|at| *at >= start).reduce(f64::min);
    Timing::until(record, fault, first)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::clock::worst;
    use crate::judge::made_up::{self, fault, refused, settled};

    #[test]
    fn only_a_payment_offered_after_the_fault_and_settled_counts() {
        let mut record = made_up::record("");
        record.faults = vec![fault(10.0), fault(20.0)];
        record.payments = vec![settled(9.9, 10.1), refused(10.1, 10.2), settled(10.2, 12.0)];
        assert_eq!(after(&record, &record.faults[0]), Timing::Took(2.0));
        assert_eq!(worst(&record, after).value, None, "the second fault never ended");

        record.payments.push(settled(20.1, 20.5));
        assert_eq!(worst(&record, after).value, Some(2.0));
        record.faults.push(made_up::data_loss(30.0));
        assert_eq!(worst(&record, after).value, Some(2.0));
    }
}
