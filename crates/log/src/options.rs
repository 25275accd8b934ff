//! What a member needs to know to join a log.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use crate::{Error, HolderId, Report};

/// How to reach and read one log.
#[derive(Clone)]
pub struct StoreOptions {
    /// Each member's client port. Put this host's own first: standbys prefer to read from it, and
    /// the holder asks it to lead.
    pub endpoints: Vec<SocketAddr>,
    /// Trusts the members' certificates, and presents this host's.
    pub tls: Arc<rustls::ClientConfig>,
    /// The cluster's name or id. A store that another cluster has written is refused.
    pub cluster: String,
    /// The secret that seals batches. It is the same on every host and never in the store.
    pub key: [u8; 32],
}

/// The settings of one [`Member`](crate::Member).
#[derive(Clone)]
pub struct Options {
    /// The log to join.
    pub store: StoreOptions,
    /// This host's name: up to 63 letters, digits, `.`, `_`, `:` and `-`.
    pub host: String,
    /// This process's id. Its parent chooses it, so that it can release the lease later.
    pub holder: HolderId,
    /// The file that keeps this host's high-water mark and any halt. Its folder must exist.
    pub mark_path: PathBuf,
    /// The lease's timings.
    pub timings: Timings,
    /// The other hosts, whose marks are compared before each takeover.
    pub others: Vec<Arc<dyn OtherHost>>,
}

/// A way to ask another host's instance for its [`Handle::report`](crate::Handle::report).
pub trait OtherHost: Send + Sync {
    /// The host's report, or `None` if it cannot be had. The future runs on the log's Tokio
    /// runtime, which sets the time limit, and must not block.
    fn report(&self) -> Pin<Box<dyn Future<Output = Option<Report>> + Send>>;
}

/// The lease's timings. Every host must use the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timings {
    /// The lease's length on a healthy store.
    pub lease: Duration,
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
            offline_after: default.offline_after,
        }
    }

    /// How long before a lease ends the standbys begin to probe, if it has not been renewed.
    pub(crate) fn probed_before_deadline(&self) -> Duration {
        self.lease.saturating_sub(2 * self.renew)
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
