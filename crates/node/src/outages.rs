//! Outages that the log may not have yet. A full store takes no record of its own outage and still
//! renews the lease, so nothing in it would tell a successor. Nor would it of a lost quorum, if the
//! active renews once more and then hands over.

use parking_lot::Mutex;
use picket_api::shared::Outage;
use picket_log::Takeover;

const KEPT: usize = 16;
/// By how much two hosts' clocks may differ.
const SKEW_MS: u64 = 1_000;

/// Each as long as any host last saw it, oldest first.
#[derive(Default)]
pub struct Unlogged(Mutex<Vec<Outage>>);

impl Unlogged {
    pub fn note(&self, outage: Outage) {
        outage.merge_into(&mut self.0.lock(), KEPT);
    }

    pub fn all(&self) -> Vec<Outage> {
        self.0.lock().clone()
    }

    /// Give this only what has been committed.
    pub fn forget(&self, logged: &[Outage], takeovers: &[Takeover]) {
        self.0.lock().retain(|outage| is_untold(outage, logged, takeovers));
    }
}

/// Whether neither the `logged` outages nor the takeover that followed it count it.
pub fn is_untold(outage: &Outage, logged: &[Outage], takeovers: &[Takeover]) -> bool {
    let began = outage.at_unix_ms.saturating_sub(outage.outage_ms);
    let next = takeovers.iter().filter(|it| it.epoch.0 > outage.epoch).min_by_key(|it| it.epoch);
    let counts_it = |it: &Takeover| {
        it.outage_ms.is_none_or(|length| it.at_unix_ms.saturating_sub(length) <= began + SKEW_MS)
    };
    outage.is_news_to(logged) && !(outage.cause == "no-quorum" && next.is_some_and(counts_it))
}

#[cfg(test)]
mod tests {
    use picket_log::{Cause, Epoch, HolderId, Sequence};

    use super::*;

    #[test]
    fn a_lost_quorum_is_told_unless_the_next_takeover_counts_from_before_it() {
        let (host, cause) = (String::from("host-1"), "no-quorum".into());
        let outage =
            Outage { epoch: 4, host: host.clone(), cause, at_unix_ms: 30_000, outage_ms: 20_000 };
        let takeover = |epoch, outage_ms| Takeover {
            epoch: Epoch(epoch),
            host: host.clone(),
            holder: HolderId([0; 8]),
            after: Sequence(0),
            cause: Cause::Handover,
            at_unix_ms: 30_100,
            outage_ms: Some(outage_ms),
            memory_survived: false,
        };
        let is_untold =
            |length| is_untold(&outage, &[], &[takeover(4, 99_000), takeover(5, length)]);
        assert_eq!([3, 20_600].map(is_untold), [true, false]);
    }
}
