//! The limits on the forwards that one peer sends.

use std::collections::HashMap;
use std::num::NonZero;
use std::time::Duration;

use picket_channel::{Channel, NodeId, Route};

use super::{Admission, Limit};

const MINUTE: Duration = Duration::from_secs(60);

/// The limits on one peer's forwards, over all its channels. Payments to this node are exempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerLimits {
    /// None is forwarded.
    pub is_stopped: bool,
    /// The most that may be pending.
    pub max_pending: Option<NonZero<u32>>,
    /// The most in a minute. They may all come at once.
    pub max_per_minute: Option<NonZero<u32>>,
    /// The part that they may fill of any outgoing channel's slots, and of its room for small HTLCs.
    pub max_share_percent: u8,
    /// With no [interceptor](super::Interceptor), they wait for one.
    pub needs_interceptor: bool,
}

impl Default for PeerLimits {
    fn default() -> Self {
        Self {
            is_stopped: false,
            max_pending: None,
            max_per_minute: None,
            max_share_percent: 90,
            needs_interceptor: false,
        }
    }
}

/// Every peer's limits.
#[derive(Clone, Debug, Default)]
pub struct PeerRules {
    /// For peers that have none of their own.
    pub default: PeerLimits,
    /// For the others.
    pub own: HashMap<NodeId, PeerLimits>,
}

impl PeerRules {
    /// Any peer may fill a channel, as with [`Limits::uniform`](picket_channel::Limits::uniform) in the lab.
    pub fn lifted() -> Self {
        let default = PeerLimits { max_share_percent: 100, ..PeerLimits::default() };
        Self { default, own: HashMap::new() }
    }

    pub(crate) fn of(&self, peer: NodeId) -> PeerLimits {
        self.own.get(&peer).copied().unwrap_or(self.default)
    }
}

impl Admission {
    /// How many of the channel's forwards have been admitted, and have no outcome yet.
    pub fn admitted(&self, channel: &Channel) -> usize {
        let line = self.inward.get(&channel.key());
        let forwards = channel.incoming().filter(|it| {
            it.is_locked_in()
                && matches!(it.route(), Some(Route::Forward { .. }))
                && line.and_then(|line| line.find(it.id)).is_none_or(|it| it.is_admitted)
        });
        forwards.count()
    }
}

/// What a peer has used of its limits.
pub(super) struct Quota {
    pub limits: PeerLimits,
    pub pending: usize,
    /// When it has a whole minute's forwards in hand again.
    pub refilled_at: Duration,
}

impl Quota {
    /// The limit that refuses one more forward.
    pub fn refusal(&self, now: Duration) -> Option<Limit> {
        if self.limits.is_stopped {
            Some(Limit::PeerStopped)
        } else if self.limits.max_pending.is_some_and(|most| self.pending >= most.get() as usize) {
            Some(Limit::PeerPending)
        } else {
            self.after_one_more(now).filter(|at| *at > now + MINUTE).and(Some(Limit::PeerRate))
        }
    }

    pub fn take(&mut self, now: Duration) {
        self.pending += 1;
        self.refilled_at = self.after_one_more(now).unwrap_or_default();
    }

    fn after_one_more(&self, now: Duration) -> Option<Duration> {
        Some(self.refilled_at.max(now) + MINUTE / self.limits.max_per_minute?.get())
    }
}
