//! A Lightning peer with one channel to the node. It verifies every signature and secret.

use std::collections::VecDeque;
use std::sync::Arc;

use bitcoin::secp256k1::{Secp256k1, SecretKey};
use lightning::ln::channelmanager::RecipientOnionFields;
use lightning::ln::onion_utils::create_payment_onion;
use lightning::routing::router::{Path, RouteHop};
use lightning::types::features::{ChannelFeatures, InitFeatures, NodeFeatures};
use lightning::util::ser::Writeable;
use picket_channel::{
    Channel, DecodeError, Effects, Env, Keys, Msat, NewHtlc, NodeId, Onion, PaymentHash,
    ShortChannelId,
};
use picket_format::Level;

pub struct Peer {
    pub keys: Keys,
    pub channel: Channel,
    /// Payments that the channel cannot take yet.
    pub waiting: VecDeque<NewHtlc>,
}

/// What each peer offers.
pub fn features() -> InitFeatures {
    picket_router::features(Level::NEWEST)
}

impl Peer {
    /// A short id that the node knows. It may not have heard yet that the last splice has taken force.
    pub fn scid(&self) -> Option<ShortChannelId> {
        self.channel.replaced().last().map(|it| it.scid).or(self.channel.scid())
    }

    pub fn handle(&mut self, env: &Env, bytes: &[u8], effects: &mut Effects) -> Result<(), String> {
        let env = Env { keys: &self.keys, ..*env };
        match picket_channel::decode(bytes) {
            Ok(picket_channel::Message::Warning(warning)) => {
                Err(format!("the node warned: {}", warning.data))
            }
            Ok(message) => {
                self.channel.handle(&env, message, effects).map_err(|why| why.to_string())
            }
            Err(DecodeError::OtherType(_)) => Ok(()),
            Err(error) => Err(error.to_string()),
        }
    }

    /// Offers what waits, and signs what is owed.
    pub fn sign(&mut self, env: &Env, effects: &mut Effects) {
        let env = Env { keys: &self.keys, ..*env };
        // That can end the pause, with no message to bring another turn.
        if self.channel.is_pausing() {
            self.channel.sign(&env, effects);
        }
        while let Some(htlc) = self.waiting.pop_front_if(|_| self.channel.can_offer()) {
            self.channel.offer(&env, htlc).expect("channels are far larger than all payments");
        }
        self.channel.sign(&env, effects);
    }
}

/// The onion for a payment through `node`, which LDK builds.
pub fn onion(
    (node, fee, expiry_delta): (NodeId, Msat, u32),
    (payee, scid, amount, expiry): (NodeId, ShortChannelId, Msat, u32),
    hash: PaymentHash,
) -> Arc<Onion> {
    let hop = |id: NodeId, fee: Msat, cltv_expiry_delta| RouteHop {
        pubkey: id.key(),
        node_features: NodeFeatures::empty(),
        short_channel_id: scid.0,
        channel_features: ChannelFeatures::empty(),
        fee_msat: fee.0,
        cltv_expiry_delta,
        maybe_announced_channel: true,
    };
    let path = Path {
        hops: vec![hop(node, fee, expiry_delta), hop(payee, amount, expiry)],
        blinded_tail: None,
    };
    let (packet, ..) = create_payment_onion(
        &Secp256k1::signing_only(),
        &path,
        &SecretKey::from_slice(&hash.0).expect("a hash is a valid key"),
        amount.0,
        &RecipientOnionFields::spontaneous_empty(),
        0,
        &lightning::types::payment::PaymentHash(hash.0),
        &None,
        None,
        hash.0,
    )
    .expect("two hops fit in an onion");
    Arc::new(Onion(packet.encode().try_into().expect("onions have one length")))
}
