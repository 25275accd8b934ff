//! Peels one layer from an `onion_message` (BOLT 4), by LDK's code. The node only passes them on.

use std::sync::LazyLock;

use bitcoin::secp256k1::ecdh::SharedSecret;
use bitcoin::secp256k1::ecdsa::{RecoverableSignature, Signature};
use bitcoin::secp256k1::{All, PublicKey, Scalar, Secp256k1, SecretKey, schnorr};
use lightning::blinded_path::message::NextMessageHop;
use lightning::bolt11_invoice::RawBolt11Invoice;
use lightning::ln::inbound_payment::ExpandedKey;
use lightning::ln::msgs::{OnionMessage, UnsignedGossipMessage};
use lightning::ln::peer_handler::IgnoringMessageHandler;
use lightning::offers::invoice::UnsignedBolt12Invoice;
use lightning::onion_message::messenger::{PeeledOnion, peel_onion_message};
use lightning::sign::{NodeSigner, PeerStorageKey, ReceiveAuthKey, Recipient};
use lightning::util::logger::{Logger, Record};

use crate::{Next, ShortChannelId, curve, encode, read};

/// The message's type.
pub const KIND: u16 = 513;

static CONTEXT: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);

/// Where the message with this `body` goes, and what is sent there, with its type. `None` if it is
/// not valid or ends here, which BOLT 4 answers with silence.
pub fn peel(node_secret: SecretKey, body: &[u8]) -> Option<(Next, Vec<u8>)> {
    let message =
        read::<OnionMessage>(body).ok().filter(|it| it.onion_routing_packet.version == 0)?;
    let (signer, payloads) = (Peeler(node_secret), IgnoringMessageHandler {});
    let peeled = peel_onion_message(&message, &CONTEXT, &signer, &signer, &payloads).ok()?;
    let PeeledOnion::Forward(next, message) = peeled else { return None };
    let next = match next {
        NextMessageHop::NodeId(id) => Next::Node(id.into()),
        NextMessageHop::ShortChannelId(scid) => Next::Channel(ShortChannelId(scid)),
    };
    Some((next, encode(&message)))
}

/// Lends LDK the node's key for shared secrets, and refuses to sign with it.
struct Peeler(SecretKey);

impl Peeler {
    /// LDK wants keys for what the node itself has sealed. Nothing is sealed with this one.
    fn unused_key(&self) -> [u8; 32] {
        curve::hash_pair(b"onion messages", self.0.as_ref())
    }
}

impl Logger for Peeler {
    fn log(&self, _: Record) {}
}

#[rustfmt::skip]
impl NodeSigner for Peeler {
    fn ecdh(&self, _: Recipient, key: &PublicKey, blinding: Option<&Scalar>) -> Result<SharedSecret, ()> {
        let secret = blinding.map_or(Ok(self.0), |factor| self.0.mul_tweak(factor)).map_err(drop)?;
        Ok(SharedSecret::from_bytes(curve::shared_secret(key, &secret)))
    }

    fn get_node_id(&self, _: Recipient) -> Result<PublicKey, ()> { Ok(curve::public_key(&self.0)) }
    fn get_expanded_key(&self) -> ExpandedKey { ExpandedKey::new(self.unused_key()) }
    fn get_peer_storage_key(&self) -> PeerStorageKey { PeerStorageKey { inner: self.unused_key() } }
    fn get_receive_auth_key(&self) -> ReceiveAuthKey { ReceiveAuthKey(self.unused_key()) }
    fn sign_invoice(&self, _: &RawBolt11Invoice, _: Recipient) -> Result<RecoverableSignature, ()> { Err(()) }
    fn sign_bolt12_invoice(&self, _: &UnsignedBolt12Invoice) -> Result<schnorr::Signature, ()> { Err(()) }
    fn sign_gossip_message(&self, _: UnsignedGossipMessage) -> Result<Signature, ()> { Err(()) }
    fn sign_message(&self, _: &[u8]) -> Result<String, ()> { Err(()) }
}
