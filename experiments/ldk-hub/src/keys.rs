//! LDK's keys, under the node id that Picket would have, with each channel's signer derived once.

use std::collections::HashMap;
use std::time::UNIX_EPOCH;

use bitcoin::ScriptBuf;
use bitcoin::hashes::{Hash, sha256d};
use bitcoin::secp256k1::ecdh::SharedSecret;
use bitcoin::secp256k1::ecdsa::{RecoverableSignature, Signature};
use bitcoin::secp256k1::{All, Message, PublicKey, Scalar, Secp256k1, SecretKey, schnorr};
use lightning::ln::inbound_payment::ExpandedKey;
use lightning::ln::msgs::UnsignedGossipMessage;
use lightning::ln::script::ShutdownScript;
use lightning::offers::invoice::UnsignedBolt12Invoice;
use lightning::sign::{
    InMemorySigner, KeysManager, NodeSigner, PeerStorageKey, ReceiveAuthKey, Recipient,
    SignerProvider,
};
use lightning::util::ser::Writeable;
use lightning_invoice::RawBolt11Invoice;
use parking_lot::RwLock;

pub(crate) struct Keys {
    pub stock: KeysManager,
    pub node_secret: SecretKey,
    node_id: PublicKey,
    curve: Secp256k1<All>,
    /// A standby fills this as it reads monitors, so that a takeover derives nothing.
    signers: RwLock<HashMap<[u8; 32], InMemorySigner>>,
}

impl Keys {
    pub fn new(seed: &[u8; 32]) -> Self {
        let (now, curve) = (UNIX_EPOCH.elapsed().unwrap_or_default(), Secp256k1::new());
        let node_secret = picket_channel::Keys::from_seed(seed).node_secret();
        Self {
            stock: KeysManager::new(seed, now.as_secs(), now.subsec_nanos(), true),
            node_secret,
            node_id: node_secret.public_key(&curve),
            curve,
            signers: RwLock::default(),
        }
    }
}

impl SignerProvider for Keys {
    type EcdsaSigner = InMemorySigner;

    fn generate_channel_keys_id(&self, inbound: bool, user_channel_id: u128) -> [u8; 32] {
        self.stock.generate_channel_keys_id(inbound, user_channel_id)
    }

    fn derive_channel_signer(&self, id: [u8; 32]) -> InMemorySigner {
        let known = self.signers.read().get(&id).cloned();
        known.unwrap_or_else(|| {
            let signer = self.stock.derive_channel_signer(id);
            self.signers.write().insert(id, signer.clone());
            signer
        })
    }

    fn get_destination_script(&self, id: [u8; 32]) -> Result<ScriptBuf, ()> {
        self.stock.get_destination_script(id)
    }

    fn get_shutdown_scriptpubkey(&self) -> Result<ShutdownScript, ()> {
        self.stock.get_shutdown_scriptpubkey()
    }
}

/// The hub signs no invoices.
impl NodeSigner for Keys {
    fn get_node_id(&self, _: Recipient) -> Result<PublicKey, ()> {
        Ok(self.node_id)
    }

    fn ecdh(
        &self,
        _: Recipient,
        other: &PublicKey,
        tweak: Option<&Scalar>,
    ) -> Result<SharedSecret, ()> {
        let secret = tweak.map_or(Ok(self.node_secret), |tweak| self.node_secret.mul_tweak(tweak));
        Ok(SharedSecret::new(other, &secret.map_err(drop)?))
    }

    fn sign_gossip_message(&self, message: UnsignedGossipMessage) -> Result<Signature, ()> {
        let digest = Message::from_digest(sha256d::Hash::hash(&message.encode()).to_byte_array());
        Ok(self.curve.sign_ecdsa(&digest, &self.node_secret))
    }

    fn get_expanded_key(&self) -> ExpandedKey {
        self.stock.get_expanded_key()
    }

    fn get_peer_storage_key(&self) -> PeerStorageKey {
        self.stock.get_peer_storage_key()
    }

    fn get_receive_auth_key(&self) -> ReceiveAuthKey {
        self.stock.get_receive_auth_key()
    }

    fn sign_invoice(&self, _: &RawBolt11Invoice, _: Recipient) -> Result<RecoverableSignature, ()> {
        Err(())
    }

    fn sign_bolt12_invoice(&self, _: &UnsignedBolt12Invoice) -> Result<schnorr::Signature, ()> {
        Err(())
    }

    fn sign_message(&self, _: &[u8]) -> Result<String, ()> {
        Err(())
    }
}
