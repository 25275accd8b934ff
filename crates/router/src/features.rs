//! What the node offers its peers (BOLT 9).
//!
//! A peer relies on an offer for as long as its connection lasts, whichever host takes over. So a
//! feature is offered only from the format level at which every host has it.

use lightning::types::features::InitFeatures;
use picket_format::Level;

/// Bit 37, for which LDK has no name.
fn set_attribution_data_optional(features: &mut InitFeatures) {
    *features |= InitFeatures::from_le_bytes(vec![0, 0, 0, 0, 1 << 5]);
}

/// What the node offers in its `init` and its `node_announcement`, at this level.
pub fn features(level: Level) -> InitFeatures {
    let mut features = InitFeatures::empty();
    features.set_data_loss_protect_required();
    features.set_upfront_shutdown_script_optional();
    features.set_gossip_queries_optional();
    features.set_variable_length_onion_required();
    features.set_static_remote_key_required();
    features.set_payment_secret_required();
    features.set_basic_mpp_optional();
    features.set_wumbo_optional();
    features.set_anchors_zero_fee_htlc_tx_optional();
    features.set_shutdown_any_segwit_optional();
    features.set_channel_type_required();
    features.set_scid_privacy_optional();
    features.set_onion_messages_optional();
    features.set_route_blinding_optional();
    set_attribution_data_optional(&mut features);
    features.set_zero_conf_optional();
    if level >= Level::FOUR {
        features.set_simple_close_optional();
        features.set_quiescence_optional();
        features.set_splicing_production_optional();
    }
    features
}
