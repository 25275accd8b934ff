//! Opening the gate, and the order in which parking shuts it.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Weak};
use std::time::Duration;

use super::{Gate, Kernel, Passes, Shared};
use crate::{Position, Time};

/// How long a parked process may go without running before the kernel kills it.
const WATCHDOG: Duration = Duration::from_secs(3);

/// The lease holder's side of the gate. Dropping it shuts the gate for good.
pub struct Gatekeeper {
    gate: Gate,
}

impl Gatekeeper {
    /// A parked gate, with nothing committed and no timer armed.
    pub fn new(kernel: Box<dyn Kernel>) -> Self {
        let shared = Shared {
            kernel,
            committed: Default::default(),
            deadline_ns: Default::default(),
            offline: Default::default(),
            is_leaving: Default::default(),
            passes: Passes::new(),
            loans: Default::default(),
            sockets: Default::default(),
            subscribers: Default::default(),
            park_hooks: Default::default(),
        };
        Self { gate: Gate(Arc::new(shared)) }
    }

    /// The senders' side.
    pub fn gate(&self) -> Gate {
        self.gate.clone()
    }

    /// Lets output up to `position` through, whenever the gate is open.
    pub fn commit(&mut self, position: Position) {
        self.gate.0.committed.fetch_max(position.0, SeqCst);
        self.gate.wake_committed();
    }

    /// Opens the gate, or keeps it open, and has the process killed if it is not parked by
    /// `deadline`.
    pub fn open_until(&mut self, deadline: Time) {
        let shared = &self.gate.0;
        shared.kernel.set_parked(false);
        shared.kernel.kill_at(deadline);
        let was_shut = shared.deadline_ns.swap(deadline.ns, SeqCst) == 0;
        shared.offline.store(false, SeqCst);
        if was_shut {
            self.gate.wake_all();
        }
    }

    /// Shuts the gate. On return nothing more can leave, so the lease may pass on.
    ///
    /// The kernel timer stays armed as a watchdog: call this again while parked to move it.
    pub fn park(&mut self) {
        let shared = &self.gate.0;
        let was_open = shared.deadline_ns.swap(0, SeqCst) != 0;
        if was_open {
            let began = shared.kernel.now();
            shared.passes.wait_for_all();
            self.gate.reset_unsettled_sockets();
            let hooks: Vec<_> = shared.park_hooks.lock().iter().filter_map(Weak::upgrade).collect();
            hooks.iter().for_each(|hook| hook());
            let took_ms = shared.kernel.now().since(began).as_millis() as u64;
            if took_ms > 0 {
                tracing::info!(took_ms, sockets = shared.sockets.lock().len(), "gate shut");
            }
        }
        shared.kernel.set_parked(true);
        shared.kernel.kill_at(shared.kernel.now() + WATCHDOG);
        if was_open {
            self.gate.wake_all();
        }
    }

    /// Says that the gate, which is parked, will not open again, so that its loans are recalled.
    pub fn recall_loans(&mut self) {
        self.gate.0.is_leaving.store(true, SeqCst);
    }

    /// Parks, and tells senders to drop their connections.
    pub fn go_offline(&mut self) {
        self.park();
        if !self.gate.0.offline.swap(true, SeqCst) {
            self.gate.wake_all();
        }
    }

    /// Wakes every subscriber, for a change that is not the gate's own.
    pub(crate) fn wake_all(&self) {
        self.gate.wake_all();
    }
}

impl Drop for Gatekeeper {
    fn drop(&mut self) {
        self.go_offline();
        self.gate.0.kernel.kill_at(Time::NEVER);
    }
}
