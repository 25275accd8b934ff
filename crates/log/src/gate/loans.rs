//! A lease is not released while another host may still send for its holder.
//!
//! A relay sends until a deadline that it was given. So a holder that leaves sooner first has each
//! relay confirm that it has stopped, or waits for that deadline.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use picket_sabotage::sabotaged;

use super::Gate;
use crate::Time;

/// One relay's right to send for the holder. Dropping it recalls nothing.
pub struct Loan {
    gate: Gate,
    until_ns: Arc<AtomicU64>,
}

impl Gate {
    /// A loan that has not begun.
    pub fn loan(&self) -> Loan {
        let until_ns = Arc::<AtomicU64>::default();
        self.0.loans.lock().push(until_ns.clone());
        Loan { gate: self.clone(), until_ns }
    }

    /// Whether the gate has shut for good, and the holder waits for its loans to release the lease.
    pub fn is_leaving(&self) -> bool {
        self.0.is_leaving.load(SeqCst)
    }

    /// When the last loan runs out, if any is out.
    pub fn lent_until(&self) -> Option<Time> {
        let ns = self.0.loans.lock().iter().map(|until_ns| until_ns.load(SeqCst)).max()?;
        (ns != 0 && !sabotaged("no_recall")).then_some(Time { ns })
    }
}

impl Loan {
    /// Lends the lease until its present deadline, which it returns, if the gate is open.
    pub fn extend(&self) -> Option<Time> {
        let _pass = self.gate.enter()?;
        let deadline = self.gate.deadline();
        self.until_ns.fetch_max(deadline.ns, SeqCst);
        Some(deadline)
    }

    /// The relay has confirmed that it will never send for this holder again.
    pub fn end(&self) {
        self.until_ns.store(0, SeqCst);
    }
}
