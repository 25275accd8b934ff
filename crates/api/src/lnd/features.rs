//! BOLT 9's feature bits under LND's names.

use std::collections::HashMap;

use crate::proto::lnrpc::Feature;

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
            262 => "bolt-11-blinded-paths",
            _ => "unknown",
        };
        let (is_required, is_known) = (bit.is_multiple_of(2), name != "unknown");
        (bit.into(), Feature { name: name.into(), is_required, is_known })
    };
    bits.into_iter().map(feature).collect()
}
