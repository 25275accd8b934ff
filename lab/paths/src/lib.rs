//! Blinded paths through the node, as a payee and a payer make them. It shares no code with the node.
//!
//! LDK builds the onions. Its own paths cannot name a next node, so those are encrypted here.

use std::sync::LazyLock;

use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::ecdh::SharedSecret;
use bitcoin::secp256k1::{All, PublicKey, Scalar, Secp256k1, SecretKey};
use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};
use lightning::blinded_path::BlindedHop;
pub use lightning::blinded_path::payment::PaymentRelay;
use lightning::ln::channelmanager::{PendingHTLCRouting, RecipientOnionFields};
use lightning::ln::msgs::{OnionPacket, UpdateAddHTLC};
use lightning::ln::onion_payment::peel_payment_onion;
use lightning::ln::onion_utils::create_payment_onion;
use lightning::ln::types::ChannelId;
use lightning::routing::router::{BlindedTail, Path, RouteHop};
use lightning::sign::KeysManager;
use lightning::types::features::{ChannelFeatures, NodeFeatures};
use lightning::types::payment::PaymentHash;
use lightning::util::logger::{Logger, Record};
use lightning::util::ser::Writeable;
use ring::{aead, hmac};

/// The one failure of a blinded path, `invalid_onion_blinding`.
pub const BLINDED_FAILURE: u16 = 0xc018;
/// The terms of the node ahead of a later hop. LDK takes no shorter delta.
const FREE: PaymentRelay =
    PaymentRelay { cltv_expiry_delta: 48, fee_proportional_millionths: 0, fee_base_msat: 0 };

static CURVE: LazyLock<Secp256k1<All>> = LazyLock::new(Secp256k1::new);
/// That node. It is not a peer, since a later hop cannot tell who was before it.
static AHEAD: LazyLock<KeysManager> = LazyLock::new(|| KeysManager::new(&[1; 32], 0, 0, true));

/// Where the node is in a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// The path begins there.
    Introduction,
    /// It is the second.
    Later,
}

/// A payment along a path that leads through the node to its peer.
#[derive(Clone, Debug)]
pub struct BlindedPayment {
    /// The node.
    pub node: PublicKey,
    /// Its place.
    pub place: Place,
    /// Its terms.
    pub terms: PaymentRelay,
    /// Its channel with the payee. Without one it is told the payee's id.
    pub scid: Option<u64>,
    /// The payee.
    pub payee: PublicKey,
    /// What the payee tells itself.
    pub payee_data: Vec<u8>,
    /// What it gets.
    pub amount_msat: u64,
    /// The expiry there.
    pub expiry: u32,
    /// The payment's hash, which is also its onion's session key.
    pub hash: [u8; 32],
}

impl BlindedPayment {
    /// The HTLC that reaches the node, without ids. It is the same each time.
    pub fn htlc(&self) -> UpdateAddHTLC {
        let next = self.scid.map_or(field(4, &self.payee), |scid| field(2, &scid));
        let mut nodes = vec![
            (self.node, [next, field(10, &self.terms)].concat()),
            (self.payee, self.payee_data.clone()),
        ];
        if self.place == Place::Later {
            let data = [field(2, &1_u64), field(10, &FREE), field(12, &u32::MAX)].concat();
            nodes.insert(0, (AHEAD.get_node_secret_key().public_key(&CURVE), data));
        }
        let (keys, hops) = blind(&nodes, secret(sha256::Hash::hash(&self.hash).to_byte_array()));
        let rate = u128::from(self.terms.fee_proportional_millionths);
        let fee_msat = (u128::from(self.amount_msat) * rate / 1_000_000) as u64;
        let mut htlc = UpdateAddHTLC {
            channel_id: ChannelId::new_zero(),
            htlc_id: 0,
            amount_msat: self.amount_msat + fee_msat + u64::from(self.terms.fee_base_msat),
            payment_hash: PaymentHash(self.hash),
            cltv_expiry: self.expiry + u32::from(self.terms.cltv_expiry_delta),
            skimmed_fee_msat: None,
            onion_routing_packet: self.onion(nodes[0].0, keys[0], hops),
            blinding_point: None,
            hold_htlc: None,
        };
        if self.place == Place::Later {
            (htlc.onion_routing_packet, htlc.blinding_point) = (peel(htlc.clone()), Some(keys[1]));
        }
        htlc
    }

    /// The code in a failure's `packet`, if the node made that as the introduction node.
    pub fn failure_code(&self, packet: &[u8]) -> Option<u16> {
        let shared = SharedSecret::new(&self.node, &secret(self.hash)).secret_bytes();
        let mut plain = packet.to_vec();
        ChaCha20::new(derive(b"ammag", shared).as_ref().into(), &[0; 12].into())
            .apply_keystream(&mut plain);
        let (mac, body) = plain.split_at_checked(32)?;
        hmac::verify(&hmac::Key::new(hmac::HMAC_SHA256, derive(b"um", shared).as_ref()), body, mac)
            .ok()?;
        Some(u16::from_be_bytes(*body.get(2..)?.first_chunk()?))
    }

    fn onion(
        &self,
        pubkey: PublicKey,
        blinding_point: PublicKey,
        hops: Vec<BlindedHop>,
    ) -> OnionPacket {
        let first = RouteHop {
            pubkey,
            node_features: NodeFeatures::empty(),
            short_channel_id: 0,
            channel_features: ChannelFeatures::empty(),
            fee_msat: 0,
            cltv_expiry_delta: 0,
            maybe_announced_channel: true,
        };
        let tail = BlindedTail {
            trampoline_hops: Vec::new(),
            hops,
            blinding_point,
            excess_final_cltv_expiry_delta: 0,
            final_value_msat: self.amount_msat,
        };
        let path = Path { hops: vec![first], blinded_tail: Some(tail) };
        let (key, fields) = (secret(self.hash), RecipientOnionFields::spontaneous_empty());
        let (amount, hash) = (self.amount_msat, PaymentHash(self.hash));
        create_payment_onion(
            &CURVE,
            &path,
            &key,
            amount,
            &fields,
            self.expiry,
            &hash,
            &None,
            None,
            hash.0,
        )
        .expect("three hops fit in an onion")
        .0
    }
}

/// The onion that the node ahead passes on as this HTLC.
fn peel(mut htlc: UpdateAddHTLC) -> OnionPacket {
    struct Silent;
    impl Logger for Silent {
        fn log(&self, _: Record) {}
    }
    htlc.cltv_expiry = 1_000;
    match peel_payment_onion(&htlc, &*AHEAD, &Silent, &CURVE, 0, false).map(|it| it.routing) {
        Ok(PendingHTLCRouting::Forward { onion_packet, .. }) => onion_packet,
        _ => panic!("LDK does not forward along the path"),
    }
}

/// Each node's path key and hop.
fn blind(nodes: &[(PublicKey, Vec<u8>)], mut key: SecretKey) -> (Vec<PublicKey>, Vec<BlindedHop>) {
    let hop = |(node, data): &(PublicKey, Vec<u8>)| {
        let (path_key, shared) =
            (key.public_key(&CURVE), SharedSecret::new(node, &key).secret_bytes());
        let cipher =
            aead::UnboundKey::new(&aead::CHACHA20_POLY1305, derive(b"rho", shared).as_ref())
                .ok()?;
        let (nonce, mut encrypted_payload) =
            (aead::Nonce::assume_unique_for_key([0; 12]), data.clone());
        (aead::LessSafeKey::new(cipher))
            .seal_in_place_append_tag(nonce, aead::Aad::empty(), &mut encrypted_payload)
            .ok()?;
        let factor = SecretKey::from_slice(derive(b"blinded_node_id", shared).as_ref()).ok()?;
        let blinded_node_id = node.mul_tweak(&CURVE, &factor.into()).ok()?;
        let next = sha256::Hash::hash(&[&path_key.serialize()[..], &shared].concat());
        key = key.mul_tweak(&Scalar::from(secret(next.to_byte_array()))).ok()?;
        Some((path_key, BlindedHop { blinded_node_id, encrypted_payload }))
    };
    nodes.iter().map(hop).collect::<Option<_>>().expect("a hash is a valid key")
}

fn derive(purpose: &[u8], shared: [u8; 32]) -> hmac::Tag {
    hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, purpose), &shared)
}

fn secret(hash: [u8; 32]) -> SecretKey {
    SecretKey::from_slice(&hash).expect("a hash is a valid key")
}

fn field(tag: u8, value: &impl Writeable) -> Vec<u8> {
    [vec![tag, value.serialized_length() as u8], value.encode()].concat()
}
