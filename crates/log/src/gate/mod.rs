//! The only way out: open while the lease is valid, and only for what is committed.

mod filter;
mod held;
mod keeper;
mod kernel;
mod loans;
mod passes;
mod sockets;
mod wake;

use std::os::fd::RawFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};

use picket_sabotage::sabotaged;
use slab::Slab;

pub use self::filter::{DETOUR_DEVICE, DETOUR_MARK, Filter};
pub use self::held::{Held, Released};
pub use self::keeper::Gatekeeper;
pub use self::kernel::{Kernel, KernelTimer};
pub use self::loans::Loan;
pub use self::passes::Pass;
use self::passes::Passes;
pub use self::sockets::{Registration, abort_connection};
pub use self::wake::Subscription;
use crate::priority::Mutex;
use crate::{Position, Time};

/// A callback that any thread may run. It must not block.
pub type Callback = Arc<dyn Fn() + Send + Sync>;

/// Whether output may leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GateState {
    /// The lease is valid.
    Open,
    /// The lease could not be renewed. Keep all state and connections: the gate may open again.
    Parked,
    /// Parked for seconds, or for good. Drop the listener and the connections.
    Offline,
}

/// The senders' side of the gate. Clones share one gate.
#[derive(Clone)]
pub struct Gate(Arc<Shared>);

struct Shared {
    kernel: Box<dyn Kernel>,
    committed: AtomicU64,
    /// Zero while the gate is shut.
    deadline_ns: AtomicU64,
    offline: AtomicBool,
    is_leaving: AtomicBool,
    passes: Passes,
    /// Until when each relay may send, or zero.
    loans: Mutex<Vec<Arc<AtomicU64>>>,
    sockets: Mutex<Slab<RawFd>>,
    subscribers: Mutex<Vec<Weak<wake::Subscriber>>>,
    park_hooks: Mutex<Vec<Weak<dyn Fn() + Send + Sync>>>,
}

impl Gate {
    /// An open gate with no store and no kernel timer behind it, for tests of code that sends.
    pub fn detached() -> (Self, Gatekeeper) {
        let mut keeper = Gatekeeper::new(Box::new(kernel::NoTimer));
        keeper.open_until(Time::NEVER);
        (keeper.gate(), keeper)
    }

    /// Checks the lease's deadline. Hold the pass across one non-blocking `send` or `connect`,
    /// and no longer: parking waits for it.
    pub fn enter(&self) -> Option<Pass<'_>> {
        // The first check keeps refused senders out of the count that parking waits on. The
        // second one counts: either it sees the gate shut, or parking sees this pass.
        if !self.is_before_deadline() {
            return None;
        }
        let pass = self.0.passes.issue();
        self.is_before_deadline().then_some(pass)
    }

    /// When the lease ends unless it is renewed, or zero while the gate is shut.
    pub fn deadline(&self) -> Time {
        Time { ns: self.0.deadline_ns.load(SeqCst) }
    }

    fn is_before_deadline(&self) -> bool {
        self.0.kernel.now().ns < self.0.deadline_ns.load(SeqCst) || sabotaged("no_send_check")
    }

    /// The state as of the last renewal or parking. Only [`enter`](Self::enter) reads the clock.
    pub fn state(&self) -> GateState {
        if self.0.deadline_ns.load(SeqCst) != 0 || sabotaged("no_send_check") {
            GateState::Open
        } else if self.0.offline.load(SeqCst) {
            GateState::Offline
        } else {
            GateState::Parked
        }
    }

    /// Everything up to this position is committed.
    pub fn committed(&self) -> Position {
        Position(self.0.committed.load(SeqCst))
    }

    /// Runs `hook` at each parking, for as long as the caller keeps it alive: after the last
    /// sender has left and before the lease can pass on. It gives up what must not outlive the
    /// open gate, such as a floating address. It runs against the kernel timer, so keep it to a
    /// few milliseconds.
    pub fn on_park(&self, hook: &Callback) {
        self.0.park_hooks.lock().push(Arc::downgrade(hook));
    }
}
