//! A relay's decisions: whom it serves, what it sends, and whether its host asks for packets.

use std::time::Duration;

use picket_log::{HolderId, Time};
use picket_sabotage::sabotaged;

use crate::heir::Claim;
use crate::messages::Placement;
use crate::permit::Fence;
use crate::{Answer, Greeting, HOSTS, Permit, RelayId};

/// With no word from an active for this long, a relay takes a standby's.
const HEARSAY_AFTER: Duration = Duration::from_millis(200);
/// While a host is unheard, a placement lapses after so many times the wait of a relay that is alone.
const LAPSE: u32 = 2;
/// A proxy cuts the connections of a host that withdraws. So while a takeover may be coming, a fixed
/// entry outwaits any that is in time.
const TAKEOVER_LAPSE: u32 = 4;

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
    /// When an instance of each host last spoke.
    heard: [Option<Time>; HOSTS],
    /// When an active was last known to serve: it spoke, or a standby passed on a later placement.
    served: Option<Time>,
    placement: Option<Placement>,
    claim: Claim,
    is_stopping: bool,
    is_vanishing: bool,
    /// The last word of this host's instance.
    expects_no_takeover: bool,
    lost: [u8; HOSTS],
    /// How often each packet goes to the active.
    copies: usize,
}

impl Relay {
    /// The relay of host `own`. Alone for `cut_off_after`, it withdraws.
    pub fn new(id: RelayId, own: usize, cut_off_after: Duration) -> Self {
        let (fence, (active, heard, served, placement)) = (Fence::new(id), Default::default());
        let [is_stopping, is_vanishing, expects_no_takeover] = [false; 3];
        Self {
            own,
            cut_off_after,
            fence,
            active,
            heard,
            served,
            placement,
            claim: Claim::default(),
            is_stopping,
            is_vanishing,
            expects_no_takeover,
            lost: [0; HOSTS],
            copies: 1,
        }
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
        let version = |it: &Self| it.placement.map(|placement| placement.version);
        let before = version(self);
        if is_active {
            self.active = Some((sender, now));
            self.placement = greeting.placement.or(self.placement);
            self.copies = crate::link::copies(greeting.lost[self.own], self.placement);
        } else if !self.has_heard_active(now, HEARSAY_AFTER) {
            let known = self.placement.into_iter().chain(greeting.placement);
            self.placement = known.max_by_key(|it| it.version);
        }
        if is_active || before.is_some() && before < version(self) {
            self.served = Some(now);
        }
        self.heard[host] = Some(now);
        if let Some(Placement { asking, .. }) = self.placement {
            self.claim.handle_greeting(now, host, greeting.names_heir && !asking[self.own], asking);
        }
        if host == self.own {
            (self.expects_no_takeover, self.lost) = (greeting.expects_no_takeover, greeting.lost);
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
            lost: self.lost,
            claims: self.claim.stands(now, self.cut_off_after),
            takes_bundles: true,
            is_vanishing: self.is_vanishing,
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

    /// How often each of them goes there.
    pub fn copies(&self) -> usize {
        self.copies
    }

    /// It outlasts an active, so that a takeover moves nothing.
    pub fn request(&self, now: Time) -> Request {
        match self.placement.filter(|it| it.asking[self.own] && self.is_latest(now, it)) {
            None if self.claim.stands(now, self.cut_off_after) => Request::Move,
            None => Request::Withdraw,
            Some(placement) if placement.is_moving => Request::Move,
            Some(_) => Request::Keep,
        }
    }

    /// Whether no active is likely to have replaced `placement` unheard. Standbys that are cut off
    /// together go on greeting each other, so only all of them can say that none serves.
    fn is_latest(&self, now: Time, placement: &Placement) -> bool {
        let is_recent =
            |at: Option<Time>, times| at.is_some_and(|at| now < at + times * self.cut_off_after);
        let others = (0..HOSTS).filter(|&host| host != self.own);
        let heard = others.filter(|&host| is_recent(self.heard[host], 1)).count();
        let is_routed = placement.carrier.is_some() || placement.is_moving;
        let lapse = if is_routed || self.expects_no_takeover { LAPSE } else { TAKEOVER_LAPSE };
        self.has_heard_active(now, self.cut_off_after)
            || heard == HOSTS - 1
            || heard > 0 && is_recent(self.served, lapse)
    }

    /// Whether an active serves, and has another host ask for packets.
    pub fn has_stand_in(&self, now: Time) -> bool {
        let asks = |host| host != self.own && self.placement.is_some_and(|it| it.asking[host]);
        self.has_heard_active(now, self.cut_off_after) && (0..HOSTS).any(asks)
    }

    /// Has the active reset the connections at this fixed entry, whose address will not return.
    pub fn prepare_to_vanish(&mut self) {
        self.is_vanishing = true;
    }

    /// Has the active move the routed address away, and says whether it is still worth waiting for that.
    pub fn prepare_to_stop(&mut self, now: Time) -> bool {
        self.is_stopping = true;
        self.has_heard_active(now, self.cut_off_after)
            && self.placement.is_some_and(|it| it.carrier == Some(self.own))
    }
}
