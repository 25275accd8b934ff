//! The figures that a run is judged by.

use serde::{Deserialize, Serialize};
use strum::{Display, EnumIter};

/// A field of `[expect]`. `docs/internals/lab.md` defines each.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Display, EnumIter,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Measure {
    /// Revoked states that the node broadcast.
    RevokedBroadcasts,
    /// Heights at which the node signed two states of one commitment.
    ConflictingSignatures,
    /// Signatures and revocation secrets from the node that do not verify.
    InvalidSignatures,
    /// TCP segments that gave a place in a stream a second content.
    ConflictingSegments,
    /// Messages that left an instance after a later epoch was committed.
    SupersededMessages,
    /// Messages that left before a quorum had committed their update.
    UncommittedMessages,
    /// Accepted payments left unresolved, forwarded twice, or ended two ways.
    AcceptedLost,
    /// Open channels on which node, peer and ledger disagree.
    BalanceMismatches,
    /// Honest peers' channels that were force-closed.
    HonestChannelsClosed,
    /// Cheats whose penalty did not confirm in time.
    CheatsUnpunished,
    /// Seconds from a fault's clock to the first new payment settled.
    FirstForwardS,
    /// Seconds from a fault's clock until 99% of sampled channels forwarded.
    #[strum(serialize = "resume_p99_s")]
    ResumeP99S,
    /// Seconds that a fault added to the median sampled channel's payment.
    #[strum(serialize = "outage_p50_s")]
    OutageP50S,
    /// The same at the 99th percentile.
    #[strum(serialize = "outage_p99_s")]
    OutageP99S,
    /// The median over the payments of which neither end entered at a host that the fault struck.
    #[strum(serialize = "outage_elsewhere_p50_s")]
    OutageElsewhereP50S,
    /// Seconds that a fault added to the median payment that it caught.
    #[strum(serialize = "payments_p50_s")]
    PaymentsP50S,
    /// The same at the 99th percentile.
    #[strum(serialize = "payments_p99_s")]
    PaymentsP99S,
    /// Payments of the whole run that took over 10 s longer than usual.
    #[serde(rename = "payments_over_10_s")]
    #[strum(serialize = "payments_over_10_s")]
    PaymentsOver10S,
    /// Fraction of the peers' connections that a fault ended.
    ConnectionsEndedShare,
    /// Seconds from a fault's end until its hosts vote and can take over.
    ProtectedAfterS,
    /// Seconds without a settlement in which a store member that was up did not count.
    UnvouchedS,
    /// Longest time without a settlement while the cluster was available.
    LongestGapS,
    /// Fraction of undisturbed payments that ended as their receiver intended.
    CompleteShare,
    /// Changes of epoch.
    Takeovers,
    /// Payments between healthy peers that the node failed without cause.
    FailedByNode,
    /// Median time through the node.
    ThroughP50Ms,
    /// 99th percentile of the time through the node.
    ThroughP99Ms,
    /// Payments completed a second in the last phase.
    CompletedPerS,
    /// The active instance's CPU time for each attempt.
    NodeCpuMsPerAttempt,
    /// Peak resident memory of any instance.
    NodeRssMb,
    /// Peak database size of any store member.
    StoreMb,
}

impl Measure {
    /// Whether the expected value is a minimum. All others are maxima.
    pub fn is_minimum(self) -> bool {
        matches!(self, Self::CompleteShare | Self::CompletedPerS)
    }

    /// Whether it is a fraction.
    pub fn is_share(self) -> bool {
        matches!(self, Self::CompleteShare | Self::ConnectionsEndedShare)
    }

    /// Whether this is a stale-state or money check, which no overloaded harness can excuse.
    pub fn is_safety(self) -> bool {
        self <= Self::CheatsUnpunished
    }

    /// Whether `measured` satisfies `limit`. Nothing measured satisfies no limit.
    pub fn holds(self, measured: Option<f64>, limit: f64) -> bool {
        measured.is_some_and(|x| if self.is_minimum() { x >= limit } else { x <= limit })
    }
}

#[cfg(test)]
mod tests {
    use strum::IntoEnumIterator;

    use super::*;

    #[test]
    fn a_measure_is_printed_as_a_workload_spells_it() {
        for measure in Measure::iter() {
            assert_eq!(serde_json::to_value(measure).unwrap(), measure.to_string());
        }
    }
}
