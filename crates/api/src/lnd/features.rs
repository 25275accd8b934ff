//! BOLT 9's feature bits under LND's names.

use std::collections::HashMap;

use crate::proto::lnrpc::Feature;

/// As many as the graph keeps of a node. Each takes some hundred bytes in an answer.
const MAX_FEATURES: usize = 64;

/// The first of `bits`.
pub fn described(bits: impl IntoIterator<Item = u16>) -> HashMap<u32, Feature> {
    let feature = |bit: u16| {
        let name = match bit & !1 {
            0 => "data-loss-protect",
            4 => "upfront-shutdown-script",
            6 => "gossip-queries",
            8 => "tlv-onion",
            12 => "static-remote-key",
            14 => "payment-addr",
            16 => "multi-path-payments",
            18 => "wumbo-channels",
            22 => "anchors-zero-fee-htlc-tx",
            24 => "route-blinding",
            26 => "shutdown-any-segwit",
            38 => "onion-messages",
            44 => "explicit-commitment-type",
            46 => "scid-alias",
            48 => "payment-metadata",
            50 => "zero-conf",
            60 => "rbf-coop-close",
            262 => "bolt-11-blinded-paths",
            _ => "unknown",
        };
        let (is_required, is_known) = (bit.is_multiple_of(2), name != "unknown");
        (bit.into(), Feature { name: name.into(), is_required, is_known })
    };
    bits.into_iter().take(MAX_FEATURES).map(feature).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_strangers_thousand_features_make_a_short_list() {
        assert_eq!(super::described(0..1_000).into_keys().max(), Some(63));
    }
}
