//! A relay's decisions: whom it serves, what it sends, and whether its host asks for packets.

use std::time::Duration;

use picket_log::{HolderId, Time};
use picket_sabotage::sabotaged;

use crate::messages::Placement;
use crate::permit::Fence;
use crate::{Answer, Greeting, Permit, RelayId};

/// With no word from an active for this long, a relay takes a standby's.
const HEARSAY_AFTER: Duration = Duration::from_millis(200);

/// What a host asks of the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Request {
    /// To send it no packets.
    Withdraw,
    /// To go on sending them.
    Keep,
    /// To move the routed address here.
    Move,
}

/// One host's relay.
pub struct Relay {
    own: usize,
    cut_off_after: Duration,
    fence: Fence,
    /// The instance that peers' packets go to, and when it last had a permit.
    active: Option<(HolderId, Time)>,
    /// When an active, or any instance of another host, last spoke.
    in_touch: Option<Time>,
    placement: Option<Placement>,
    is_stopping: bool,
}

impl Relay {
    /// The relay of host `own`. Alone for `cut_off_after`, it withdraws.
    pub fn new(id: RelayId, own: usize, cut_off_after: Duration) -> Self {
        let (fence, (active, in_touch, placement)) = (Fence::new(id), Default::default());
        Self { own, cut_off_after, fence, active, in_touch, placement, is_stopping: false }
    }

    /// Takes in a greeting from `sender`, an instance of `host`.
    pub fn handle_greeting(
        &mut self,
        now: Time,
        (sender, host): (HolderId, usize),
        greeting: &Greeting,
    ) -> Answer {
        if greeting.recall {
            self.recall(sender);
        }
        let is_active = greeting.permit.is_some_and(|it| self.fence.admits(now, sender, it));
        if is_active {
            self.active = Some((sender, now));
            self.placement = greeting.placement.or(self.placement);
        } else if !self.has_heard_active(now, HEARSAY_AFTER) {
            let known = self.placement.into_iter().chain(greeting.placement);
            self.placement = known.max_by_key(|it| it.version);
        }
        if is_active || host != self.own {
            self.in_touch = Some(now);
        }
        Answer {
            number: greeting.number,
            sent_ns: greeting.sent_ns,
            is_padded: greeting.is_padded,
            relay: self.fence.relay,
            clock_ns: now.ns,
            is_served: self.serves() == Some(sender),
            is_recalled: self.fence.is_recalled(sender),
            is_stopping: self.is_stopping,
            placement: self.placement,
        }
    }

    fn has_heard_active(&self, now: Time, within: Duration) -> bool {
        self.active.is_some_and(|(_, at)| now < at + within)
    }

    /// Whether a packet that came with `permit` may go to its peer now.
    pub fn admits(&mut self, now: Time, sender: HolderId, permit: Permit) -> bool {
        self.fence.admits(now, sender, permit) || sabotaged("no_permit_check")
    }

    /// Ends the permits of `holder`, those still on their way too.
    pub fn recall(&mut self, holder: HolderId) {
        self.fence.recall(holder);
    }

    /// Whether `holder`, which has had a permit, was recalled or has a successor.
    pub fn has_ended(&self, holder: HolderId) -> bool {
        self.fence.is_recalled(holder) || self.fence.last_sender != Some(holder)
    }

    /// The instance that peers' packets go to.
    pub fn serves(&self) -> Option<HolderId> {
        self.active.map(|(holder, _)| holder)
    }

    /// It outlasts an active, so that a takeover moves nothing.
    pub fn request(&self, now: Time) -> Request {
        let is_in_touch = self.in_touch.is_some_and(|at| now < at + self.cut_off_after);
        match self.placement.filter(|it| is_in_touch && it.asking[self.own]) {
            None => Request::Withdraw,
            Some(placement) if placement.is_moving => Request::Move,
            Some(_) => Request::Keep,
        }
    }

    /// Has the active move the routed address away, and says whether it is still worth waiting for that.
    pub fn prepare_to_stop(&mut self, now: Time) -> bool {
        self.is_stopping = true;
        self.has_heard_active(now, self.cut_off_after)
            && self.placement.is_some_and(|it| it.carrier == Some(self.own))
    }
}
