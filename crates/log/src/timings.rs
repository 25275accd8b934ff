//! The timings that depend on one another. All follow from the lease's length.
//!
//! After a holder's last renewal, in milliseconds, with the shortest lease:
//!
//! | Time | The holder | The store | A standby |
//! |---|---|---|---|
//! | 30 | Renews, if idle | | |
//! | 60 | | | Begins to probe, and asks the other hosts for their marks |
//! | 100 | | Elects a leader, if it lost one | |
//! | 140 | Parks | | |
//! | 200 | Is killed, unless parked | | Has probed for 80 ms, and stops waiting for marks |
//! | 222 | | | Takes over |

use std::time::Duration;

use crate::Error;

/// The lease's timings. Every host must use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timings {
    /// The lease's length on a healthy store.
    pub lease: Duration,
    /// Its length for a while after a renewal has come late, since that host may pause again.
    pub wary_lease: Duration,
    /// The longest that the lease grows on a slow store.
    pub longest_lease: Duration,
    /// How often an idle holder renews.
    pub renew: Duration,
    /// How long before its deadline a holder parks. The kernel kills one that needs longer.
    pub park_ahead: Duration,
    /// What a standby adds to the lease, for clock drift and a killed process's teardown.
    pub margin: Duration,
    /// How long a write goes unanswered before the other members are tried.
    pub resend: Duration,
    /// How long a standby's probes must commit, with no renewal, before it takes over.
    pub probe_span: Duration,
    /// How long a holder stays parked before it drops its connections.
    pub offline_after: Duration,
}

impl Default for Timings {
    fn default() -> Self {
        let ms = Duration::from_millis;
        Self {
            lease: ms(500),
            wary_lease: ms(300),
            longest_lease: ms(5_000),
            renew: ms(75),
            park_ahead: ms(150),
            margin: ms(50),
            resend: ms(40),
            probe_span: ms(200),
            offline_after: ms(3_000),
        }
    }
}

impl Timings {
    /// Below this, the scheduling of a busy host would pass for its loss.
    pub const SHORTEST_LEASE: Duration = Duration::from_millis(200);

    /// The lease within which a store that takes `failover` to miss its leader has another, and the
    /// standbys have probed it.
    pub fn lease_to_cover(failover: Duration) -> Duration {
        2 * failover
    }

    /// The timings around a lease of this length. One under 500 ms shortens them in proportion. That
    /// quickens a takeover, but a pause of the holder as long as the lease causes one:
    /// `journal/short-leases.md`.
    pub fn with_lease(lease: Duration) -> Self {
        let default = Self::default();
        let fit = |span: Duration| span.mul_f64(lease.div_duration_f64(default.lease).min(1.0));
        Self {
            lease,
            longest_lease: default.longest_lease.max(lease),
            renew: fit(default.renew),
            park_ahead: fit(default.park_ahead),
            margin: fit(default.margin),
            resend: fit(default.resend),
            probe_span: fit(default.probe_span),
            ..default
        }
    }

    /// How long before a lease ends the standbys begin to probe, if it has not been renewed.
    pub(crate) fn probed_before_deadline(&self) -> Duration {
        self.lease.saturating_sub(2 * self.renew)
    }

    /// How long a takeover waits for a host that answered the last time. It ends with the lease.
    pub(crate) fn patience(&self) -> Duration {
        self.probed_before_deadline().min(Duration::from_millis(150))
    }

    /// A renewal is late if it finds less than this left of the lease. One more slow commit would park.
    pub(crate) fn close_call(&self) -> Duration {
        self.park_ahead + self.renew
    }

    /// How long a larger batch may take. Two such commits make no renewal late, and with less a
    /// store 30 ms away would never get one.
    pub(crate) fn quick_commit(&self) -> Duration {
        (2 * self.resend).max(Duration::from_millis(48))
    }

    /// The lease that keeps the gate open for the time of these `commits`.
    pub(crate) fn lease_for(&self, commits: Duration) -> Duration {
        (commits + self.park_ahead).clamp(self.lease, self.longest_lease)
    }

    /// Checks the timings against each other.
    pub fn check(&self) -> Result<(), Error> {
        let shortest_lease = self.park_ahead + self.renew + 2 * self.resend;
        let problem = if self.lease < shortest_lease {
            format!("the lease must be at least {shortest_lease:?}, to renew it before parking")
        } else if self.longest_lease < self.lease {
            "the longest lease must be at least as long as the lease".to_owned()
        } else if self.probe_span < self.renew + 2 * self.resend {
            "the probe span must cover a renewal and two resends, or a stall ends in a takeover"
                .to_owned()
        } else if [self.renew, self.resend, self.park_ahead, self.margin].contains(&Duration::ZERO)
        {
            "the renewal, resend, parking and margin times must be above zero".to_owned()
        } else {
            return Ok(());
        };
        Err(Error::Options(problem))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timings_that_contradict_each_other_are_refused() {
        let ms = Duration::from_millis;
        let problem = |timings: Timings| timings.check().unwrap_err().to_string();
        Timings::default().check().unwrap();
        Timings::with_lease(ms(200)).check().unwrap();
        assert!(
            problem(Timings { lease: ms(200), ..Timings::default() }).contains("at least 305ms")
        );
        assert!(
            problem(Timings { probe_span: ms(100), ..Timings::default() }).contains("probe span")
        );
    }
}
