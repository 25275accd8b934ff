//! Where the lease and the address belong.
//!
//! A fault that only an active meets looks like none on a standby. The back-off keeps such a fault from
//! passing the lease round, and gives slow work the time to finish in the end.

use std::time::Duration;

use picket_log::{Cause, Takeover, Time};

use crate::timers::{APART, CHEAP_HOLD, FIRST_HOLD, backed_off};
use crate::{Count, Defect, HOSTS, HostVerdict};

/// One instance's time with the lease.
#[derive(Clone, Copy, Debug)]
pub struct Turn {
    pub(crate) began: Time,
    /// How many yields in a row have led to it.
    pub(crate) yields: usize,
    /// Whether a takeover ends no connection.
    pub is_cheap: bool,
}

impl Turn {
    /// That of the latest of `takeovers`.
    pub fn new(began: Time, takeovers: &[Takeover]) -> Self {
        let yields = takeovers.iter().rev().take_while(|it| it.cause == Cause::Unreachable);
        let times: Vec<u64> = yields.map(|it| it.at_unix_ms).collect();
        // Hosts' clocks may differ by any amount. Each then still dates its own turns.
        let mut yields = times.len().min(1);
        for (index, time) in times.iter().enumerate() {
            let is_near = |later: &u64| Duration::from_millis(later.abs_diff(*time)) < APART;
            if times[..yields].iter().any(is_near) {
                yields = index + 1;
            }
        }
        Self { began, yields, is_cheap: false }
    }

    /// For how long it keeps the lease, if its fault may have come with it. Once every host has had
    /// its turn, that is twice as long as the one before.
    pub fn hold(self) -> Duration {
        self.backed_off(if self.is_cheap { CHEAP_HOLD } else { FIRST_HOLD })
    }

    /// A fault is new if the active has served well for this long.
    pub(crate) fn good_service(self) -> Duration {
        self.backed_off(FIRST_HOLD).mul_f64(CHEAP_HOLD.div_duration_f64(FIRST_HOLD))
    }

    fn backed_off(self, first: Duration) -> Duration {
        self.yields.checked_sub(2).map_or(Duration::ZERO, |doublings| backed_off(first, doublings))
    }

    pub(crate) fn is_free(self, now: Time) -> bool {
        now >= self.began + self.hold()
    }
}

/// The decision to give up the lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Yield {
    /// The count at fault.
    pub count: Count,
    /// The host that goes first, unless no other answers.
    pub to: Option<usize>,
}

/// Where things belong.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Placement {
    /// Whether the active gives up the lease now.
    pub lease: Option<Yield>,
    /// Why packets must not enter at a host. A routed address stays where it is until that is barred.
    pub barred: [Option<Defect>; HOSTS],
    /// The hosts at which most connections were stalled, barred or not.
    pub stalled: [bool; HOSTS],
}

/// Places the lease and the address, as seen from host `own`.
pub fn place(
    now: Time,
    own: usize,
    turn: Option<Turn>,
    verdicts: &[HostVerdict; HOSTS],
) -> Placement {
    let is_sound =
        |it: &HostVerdict| !it.lacks_relay && it.defect.is_none_or(|it| it == Defect::CallersOnly);
    let has_choice = verdicts.iter().any(is_sound);
    let may_go = |&(count, is_new): &(Count, bool)| {
        turn.is_some_and(|turn| match count {
            // The address moves first, since these faults hold up no payment behind relays.
            Count::Peers | Count::Source | Count::Flapping if verdicts[own].is_mending => false,
            // Those few may be shutting out whichever host is active.
            Count::SomePeers => turn.yields == 0 || now >= turn.began + APART,
            _ => is_new || turn.is_free(now),
        })
    };
    let choices = (0..HOSTS).flat_map(|step| {
        let verdict = &verdicts[(own + step) % HOSTS];
        let counts = verdict.betters.iter().filter(|it| may_go(it));
        counts.map(move |(count, _)| (step == 0, *count, verdict.shortcomings, step))
    });
    let to = |step| (step > 0).then_some((own + step) % HOSTS);
    Placement {
        lease: choices.min().map(|(_, count, _, step)| Yield { count, to: to(step) }),
        barred: verdicts.each_ref().map(|it| it.defect.filter(|it| has_choice || it.is_sure())),
        stalled: verdicts.each_ref().map(|it| it.defect == Some(Defect::Stalled)),
    }
}
