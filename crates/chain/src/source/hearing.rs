//! A bid rises only for a block that could have had it: one that was mined after a source had taken
//! the bid, or had refused it for its fee or for a rival.

use anyhow::Result;
use picket_channel::Height;

use super::{ChainInfo, NEAR};

/// What bitcoind says of a transaction that it has already, or that loses on its fee or to others. No
/// bid is below the least rate that relays, so a refusal for that is a parent's, which no child cures.
const OUTBID: [&str; 12] = [
    "in-mempool",
    "mempool min fee not met",
    "fee-too-low",
    "insufficient fee",
    "mempool full",
    "conflict",
    "replacement",
    "package RBF failed",
    "too-long-mempool-chain",
    "package-mempool-limits",
    "too-large-cluster",
    "TRUC-violation",
];

/// Whether a broadcast with this `outcome` has competed for a block.
pub fn is_heard(outcome: &Result<()>) -> bool {
    let without_urls =
        |text: String| Vec::from_iter(text.split(' ').filter(|it| !it.contains("://"))).join(" ");
    let refusal = outcome.as_ref().err().map(|error| without_urls(format!("{error:#}")));
    refusal.is_none_or(|text| OUTBID.iter().any(|words| text.contains(words)))
}

impl ChainInfo {
    /// The last block that was mined before a broadcast to this source, if that [is heard](is_heard).
    /// False headers make it late, so take the earliest of all, and never date a deadline by it.
    pub fn heard_at(&self, outcome: &Result<()>) -> Option<Height> {
        is_heard(outcome).then_some(Height(self.headers))
    }

    /// Whether it has all the blocks that it knows of, or nearly.
    pub(crate) fn is_level(&self) -> bool {
        self.headers.saturating_sub(self.blocks) <= NEAR
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

    use super::*;

    #[test]
    fn only_a_refusal_for_a_fee_or_a_rival_counts() {
        let reasons = [
            "mempool min fee not met, 110 < 220",
            "insufficient fee, rejecting replacement",
            "bad-txns-inputs-missingorspent",
            r#"{"fees":{"effective-feerate":1},"error":"scriptpubkey","replaced-transactions":[]}"#,
            "submitpackage at http://bitcoind-replacement/: bitcoind forbids this call",
            "min relay fee not met, 100 < 500: bad-txns-inputs-missingorspent",
        ];
        let heard = reasons.map(|reason| is_heard(&Err(anyhow!(reason))));
        assert_eq!(heard, [true, true, false, false, false, false]);
    }
}
