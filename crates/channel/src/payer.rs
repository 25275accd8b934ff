//! The payer's end of BOLT 4: an onion for a route, and the reading of a failure that comes back.
//!
//! LDK builds the onion. It does not export its reader of failures.

use std::sync::Arc;

use bitcoin::secp256k1::Secp256k1;
use lightning::blinded_path::BlindedHop;
use lightning::ln::channelmanager::RecipientOnionFields;
use lightning::ln::msgs::ChannelUpdate;
use lightning::ln::onion_utils::create_payment_onion;
use lightning::routing::router::{self, BlindedTail, RouteHop};
use lightning::types::features::{ChannelFeatures, NodeFeatures};
use lightning::types::payment::{self, PaymentPreimage, PaymentSecret};
use lightning::util::ser::{BigSize, LengthReadable, Writeable};
use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::attribution::Attribution;
use crate::extras::ATTRIBUTION;
use crate::onion::SharedSecret;
use crate::{
    BlindedPath, Extras, Failure, Height, Msat, NodeId, Onion, PaymentHash, ShortChannelId, curve,
};

/// No more fit in an onion, however small their amounts.
const MAX_HOPS: usize = 27;
const ALL_COINS: Msat = Msat(21_000_000 * 100_000_000_000);
const FIRST_TIMESTAMP: Height = Height(500_000_000);
const CHANNEL_UPDATE: [u8; 2] = 258_u16.to_be_bytes();

/// The HTLC that reaches one node of a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hop {
    /// The node.
    pub node: NodeId,
    /// The channel by which it is reached.
    pub scid: ShortChannelId,
    /// The HTLC's amount.
    pub amount: Msat,
    /// The HTLC's expiry.
    pub expiry: Height,
}

/// A route, and what its last node is told.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Path {
    /// The first is over a channel of ours. The last may be to this node, or stand for a whole
    /// blinded path, with the key that signed the invoice as its node.
    pub hops: Vec<Hop>,
    /// The invoice's payment secret.
    pub secret: Option<[u8; 32]>,
    /// What all parts of the payment bring the payee.
    pub total: Msat,
    /// The invoice's payment metadata.
    pub metadata: Option<Vec<u8>>,
    /// Custom records for the payee, by type.
    pub records: Vec<(u64, Vec<u8>)>,
}

/// An onion, and the secrets that its failure is read with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sealed {
    /// For the first hop.
    pub onion: Arc<Onion>,
    secrets: Vec<SharedSecret>,
}

/// Why an HTLC of our own failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    /// Who says so: 0 is this node, and `i` is the node that would have offered `hops[i]`. `None`
    /// if no node's secret fits.
    pub from: Option<usize>,
    /// The BOLT 4 code, or 0 if there is none to read.
    pub code: u16,
    /// What follows the code, cut to [`Fault::MAX_DATA`]. Earlier releases kept all of it.
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
}

impl Hop {
    /// What it takes of an onion to have the node before offer this HTLC.
    pub fn onion_bytes(&self) -> usize {
        let expiry = number_bytes(4, self.expiry.0.into());
        payload_bytes([number_bytes(2, self.amount.0), expiry, field_bytes(6, 8)])
    }
}

fn field_bytes(tag: u64, bytes: usize) -> usize {
    BigSize(tag).serialized_length() + BigSize(bytes as u64).serialized_length() + bytes
}

fn number_bytes(tag: u64, number: u64) -> usize {
    field_bytes(tag, size_of::<u64>() - number.leading_zeros() as usize / 8)
}

/// With its length and its MAC.
fn payload_bytes(fields: impl IntoIterator<Item = usize>) -> usize {
    let bytes = fields.into_iter().sum::<usize>();
    BigSize(bytes as u64).serialized_length() + bytes + 32
}

impl Path {
    /// What an onion holds for all its hops.
    pub const ONION_BYTES: usize = 1_300;

    /// The type of the record that gives the payee its preimage.
    pub const KEYSEND: u64 = 5_482_373_484;

    /// What the payee gets by this route.
    pub fn amount(&self) -> Msat {
        self.hops.last().map_or(Msat::ZERO, |hop| hop.amount)
    }

    /// What the nodes between keep.
    pub fn fee(&self) -> Msat {
        self.hops.first().map_or(Msat::ZERO, |hop| hop.amount.saturating_sub(self.amount()))
    }

    /// The last node.
    pub fn payee(&self) -> Option<NodeId> {
        self.hops.last().map(|hop| hop.node)
    }

    /// What it takes of an onion to tell the payee of an HTLC, and the nodes of any `blinded` path.
    pub fn ending_bytes(
        &self,
        blinded: Option<&BlindedPath>,
        amount: Msat,
        expiry: Height,
    ) -> usize {
        let records = self.records.iter().map(|(tag, value)| field_bytes(*tag, value.len()));
        let htlc = number_bytes(2, amount.0) + number_bytes(4, expiry.0.into());
        let last = htlc + records.sum::<usize>();
        let Some(hops) = blinded.map(BlindedPath::hops) else {
            let secret = self.secret.map(|it| it.len() + number_bytes(8, self.total.0));
            let metadata = self.metadata.as_ref().map(|it| field_bytes(16, it.len()));
            return payload_bytes([Some(last), secret, metadata].into_iter().flatten());
        };
        let of_hop = |(index, (_, data)): (usize, &(NodeId, Vec<u8>))| {
            let key = (index == 0).then(|| field_bytes(12, 33));
            let last = (index + 1 == hops.len()).then(|| last + number_bytes(18, self.total.0));
            payload_bytes([Some(field_bytes(10, data.len())), key, last].into_iter().flatten())
        };
        hops.iter().enumerate().map(of_hop).sum()
    }

    fn check(&self, is_blinded: bool) -> Result<(), &'static str> {
        let first = self.hops.first().ok_or("the route has no hops")?;
        let grows =
            |pair: &[Hop]| pair[1].amount > pair[0].amount || pair[1].expiry > pair[0].expiry;
        if self.hops.len() > MAX_HOPS {
            Err("the route has too many hops")
        } else if self.hops.windows(2).any(grows) {
            Err("an amount or an expiry grows along the route")
        } else if self.amount() == Msat::ZERO || first.amount.max(self.total) >= ALL_COINS {
            Err("the amount is out of range")
        } else if first.expiry >= FIRST_TIMESTAMP || self.hops.iter().any(|h| h.expiry.0 == 0) {
            Err("an expiry is not a block height")
        } else if self.amount() > self.total {
            Err("the route carries more than the payment's total")
        } else if self.amount() < self.total && self.secret.is_none() && !is_blinded {
            Err("a part of a payment needs the invoice's payment secret")
        } else {
            Ok(())
        }
    }

    /// Builds the onion, or says what is wrong with the route. `entropy` must be secret and new.
    pub fn seal(&self, hash: PaymentHash, entropy: [u8; 32]) -> Result<Sealed, &'static str> {
        self.seal_to(None, hash, entropy)
    }

    /// The same, and the last hop stands for the `blinded` path if there is one.
    pub fn seal_to(
        &self,
        blinded: Option<&BlindedPath>,
        hash: PaymentHash,
        entropy: [u8; 32],
    ) -> Result<Sealed, &'static str> {
        self.check(blinded.is_some())?;
        let mut hops = Vec::new();
        for (index, hop) in self.hops.iter().enumerate() {
            let next = self.hops.get(index + 1);
            hops.push(RouteHop {
                pubkey: hop.node.parse().ok_or("a hop's public key is not valid")?,
                node_features: NodeFeatures::empty(),
                short_channel_id: hop.scid.0,
                channel_features: ChannelFeatures::empty(),
                fee_msat: hop.amount.0 - next.map_or(0, |next| next.amount.0),
                cltv_expiry_delta: hop.expiry.0 - next.map_or(0, |next| next.expiry.0),
                maybe_announced_channel: true,
            });
        }
        let (keysend, custom): (Vec<_>, _) =
            self.records.iter().cloned().partition(|(kind, _)| *kind == Self::KEYSEND);
        let keysend = (keysend.first().map(|(_, bytes)| bytes[..].try_into().map(PaymentPreimage)))
            .transpose()
            .or(Err("a keysend preimage has 32 bytes"))?;
        let mut fields = RecipientOnionFields::spontaneous_empty()
            .with_custom_tlvs(custom)
            .or(Err("custom records need distinct types from 65536 up"))?;
        fields.payment_secret = self.secret.map(PaymentSecret);
        fields.payment_metadata = self.metadata.clone();

        let mut key = curve::secret(curve::hash_pair(&entropy, b"session"));
        let height = hops.pop_if(|_| blinded.is_some()).map_or(0, |last| last.cltv_expiry_delta);
        if blinded
            .is_some_and(|it| hops.last().is_none_or(|hop| it.introduction() != hop.pubkey.into()))
        {
            return Err("the route does not lead to its blinded path");
        }
        let path = router::Path { hops, blinded_tail: blinded.map(|it| tail(it, self.amount())) };
        let (onion, ..) = create_payment_onion(
            &Secp256k1::signing_only(),
            &path,
            &key,
            self.total.0,
            &fields,
            height,
            &payment::PaymentHash(hash.0),
            &keysend,
            None,
            curve::hash_pair(&entropy, b"padding"),
        )
        .or(Err("the route and its records do not fit in an onion"))?;
        let next_secret = |node| {
            let secret = curve::shared_secret(node, &key);
            let factor = curve::hash_pair(&curve::public_key(&key).serialize(), &secret);
            key = key.mul_tweak(&curve::secret(factor).into()).expect("neither factor is zero");
            SharedSecret(secret)
        };
        let hidden = path.blinded_tail.iter().flat_map(|tail| &tail.hops[1..]);
        let nodes =
            path.hops.iter().map(|it| &it.pubkey).chain(hidden.map(|it| &it.blinded_node_id));
        Ok(Sealed {
            onion: Arc::new(Onion(onion.encode().try_into().expect("an onion has one size"))),
            secrets: nodes.map(next_secret).collect(),
        })
    }
}

fn tail(path: &BlindedPath, amount: Msat) -> BlindedTail {
    let hop = |(node, data): &(NodeId, Vec<u8>)| BlindedHop {
        blinded_node_id: node.key(),
        encrypted_payload: data.clone(),
    };
    BlindedTail {
        trampoline_hops: Vec::new(),
        hops: path.hops().iter().map(hop).collect(),
        blinding_point: path.key.key(),
        excess_final_cltv_expiry_delta: 0,
        final_value_msat: amount.0,
    }
}

impl Sealed {
    /// The [mark](crate::IncomingHtlc::mark) that its last hop sees.
    pub fn payee_mark(&self) -> Option<[u8; 8]> {
        self.secrets.last()?.0.first_chunk().copied()
    }

    /// Finds out who failed the HTLC that carried this onion, and why.
    pub fn read(&self, failure: &Failure) -> Fault {
        self.read_attributed(failure, &Extras::default())
    }

    /// The same, and a garbled failure is put down to the channel after the last node whose
    /// attribution data holds.
    pub fn read_attributed(&self, failure: &Failure, extras: &Extras) -> Fault {
        let mut attribution = Attribution::received(extras.get(ATTRIBUTION));
        let mut vouched = 0;
        let mut packet = match failure.message() {
            Ok(message) => return Fault::new(Some(0), &message),
            Err(packet) => packet.to_vec(),
        };
        for (secret, from) in self.secrets.iter().zip(1..) {
            secret.apply_stream(b"ammag", &mut packet);
            if vouched + 1 == from && attribution.unwrap(secret, &packet, vouched) {
                vouched = from;
            }
            if let Some((mac, body)) = packet.split_at_checked(32)
                && hmac::verify(&secret.mac_key(b"um"), body, mac).is_ok()
            {
                return Fault::new(Some(from), sized(body).unwrap_or_default());
            }
        }
        Fault::new((vouched > 0).then_some(vouched), &[])
    }
}

impl Fault {
    /// What a failure of the usual size has room for. A longer `channel_update` goes unread.
    pub const MAX_DATA: usize = 254;

    fn new(from: Option<usize>, message: &[u8]) -> Self {
        let (code, data) = message.split_first_chunk().unwrap_or((&[0; 2], &[]));
        Self {
            from,
            code: u16::from_be_bytes(*code),
            data: data[..data.len().min(Self::MAX_DATA)].to_vec(),
        }
    }

    /// The `channel_update` that came with it. Its signature has not been checked.
    pub fn update(&self) -> Option<ChannelUpdate> {
        let before = match self.code {
            0x1007 | 0x100e => 0,
            0x1014 => 2,
            0x100d => 4,
            0x100b | 0x100c => 8,
            _ => return None,
        };
        let bytes = sized(self.data.get(before..)?)?;
        // Some nodes put the message's type in front, and some do not.
        let mut bytes = bytes.strip_prefix(&CHANNEL_UPDATE).unwrap_or(bytes);
        ChannelUpdate::read_from_fixed_length_buffer(&mut bytes).ok()
    }
}

/// The bytes that a leading 16-bit length counts.
fn sized(bytes: &[u8]) -> Option<&[u8]> {
    let (length, rest) = bytes.split_first_chunk()?;
    rest.get(..u16::from_be_bytes(*length).into())
}

#[cfg(test)]
mod tests {
    use bitcoin::constants::ChainHash;
    use lightning::ln::msgs::UnsignedChannelUpdate;

    use super::*;
    use crate::reply::Reply;
    use crate::{FailureCode, Keys};

    fn path(hops: u8) -> Path {
        let hop = |index: u8| Hop {
            node: Keys::from_seed(&[index; 32]).node_id(),
            scid: ShortChannelId(index.into()),
            amount: Msat(1_000),
            expiry: Height(500),
        };
        Path { hops: (0..hops).map(hop).collect(), total: Msat(1_000), ..Path::default() }
    }

    #[test]
    fn an_update_is_read_from_each_failure_that_has_one_with_or_without_its_type() {
        let contents = UnsignedChannelUpdate {
            chain_hash: ChainHash::REGTEST,
            short_channel_id: 2,
            timestamp: 3,
            message_flags: 1,
            channel_flags: 0,
            cltv_expiry_delta: 40,
            htlc_minimum_msat: 1,
            htlc_maximum_msat: 9,
            fee_base_msat: 5,
            fee_proportional_millionths: 6,
            excess_data: Vec::new(),
        };
        let update =
            ChannelUpdate { signature: curve::sign([1; 32], &curve::secret([2; 32])), contents };
        let sealed = path(3).seal(PaymentHash([0; 32]), [1; 32]).unwrap();
        for code in [
            FailureCode::TemporaryChannelFailure,
            FailureCode::AmountBelowMinimum(Msat(1)),
            FailureCode::FeeInsufficient(Msat(1)),
            FailureCode::IncorrectCltvExpiry(Height(1)),
            FailureCode::ExpiryTooSoon,
            FailureCode::ChannelDisabled,
        ] {
            for bytes in [update.encode(), [&CHANNEL_UPDATE[..], &update.encode()].concat()] {
                let made = Failure::WithUpdate(code, bytes).wrap(&sealed.secrets[1]);
                let relayed = Failure::Downstream(made).wrap(&sealed.secrets[0]);
                let mut fault = sealed.read(&Failure::Downstream(relayed));
                assert_eq!((fault.from, fault.code), (Some(2), code.number()));
                assert_eq!(fault.update().as_ref(), Some(&update));
                while fault.data.pop().is_some() {
                    assert_eq!(fault.update(), None);
                }
            }
        }
    }

    #[test]
    fn little_of_a_long_failure_is_kept() {
        let fault = Fault::new(Some(1), &[&[0x10, 0x0c][..], &[7; 30_000]].concat());
        assert_eq!((fault.from, fault.code, fault.data.len()), (Some(1), 0x100c, Fault::MAX_DATA));
    }

    #[test]
    fn a_garbled_failure_is_put_down_to_the_channel_where_attribution_ends() {
        let sealed = path(4).seal(PaymentHash([0; 32]), [1; 32]).unwrap();
        for garbler in 0..4 {
            let (mut failure, mut received) = (FailureCode::MppTimeout.into(), Extras::default());
            for (node, secret) in sealed.secrets.iter().enumerate().rev() {
                let mut packet;
                (packet, received) =
                    Reply { secret, hold: Some(1), received: &received }.failure(&failure);
                packet[40] ^= u8::from(node == garbler);
                failure = Failure::Downstream(packet);
            }
            assert_eq!(sealed.read(&failure).from, None);
            let Fault { from, code, .. } = sealed.read_attributed(&failure, &received);
            assert_eq!((from, code), ((garbler > 0).then_some(garbler), 0));
        }
    }

    #[test]
    fn the_bytes_that_a_route_takes_are_those_at_which_its_onion_is_full() {
        let blinded = |nodes: u8| {
            let hop = |n| [&Keys::from_seed(&[n; 32]).node_id().0[..], &[60], &[0; 60]].concat();
            let hops = Vec::from_iter((1..=nodes).flat_map(hop));
            BlindedPath::read(&[&[0; 28][..], &path(1).hops[0].node.0, &[nodes], &hops].concat())
        };
        for (blinded, is_bare) in [(0, true), (0, false), (1, true), (3, false)]
            .map(|(nodes, is_bare)| (blinded(nodes), is_bare))
        {
            let (mut path, blinded) = (path(3), blinded.as_ref());
            path.hops[0].amount = Msat(1 << 40);
            if !is_bare {
                (path.secret, path.metadata) = (Some([1; 32]), Some(vec![1; 20]));
                path.records.push((Path::KEYSEND, vec![1; 32]));
            }
            path.records.insert(0, (70_000, Vec::new()));
            let (Hop { amount, expiry, .. }, relays) = (path.hops[2], 2 - blinded.iter().len());
            let relaying = path.hops[1..=relays].iter().map(Hop::onion_bytes).sum::<usize>();
            while relaying + path.ending_bytes(blinded, amount, expiry) < Path::ONION_BYTES {
                path.records[0].1.push(0);
            }
            assert!(path.seal_to(blinded, PaymentHash([0; 32]), [1; 32]).is_ok());
            path.records[0].1.push(0);
            assert!(path.seal_to(blinded, PaymentHash([0; 32]), [1; 32]).is_err());
        }
    }

    #[test]
    fn a_route_that_no_onion_can_hold_is_refused() {
        let faults: [fn(&mut Path); 10] = [
            |path| path.hops.clear(),
            |path| path.hops = self::path(200).hops,
            |path| path.hops[1].amount.0 += 1,
            |path| path.hops[1].expiry.0 += 1,
            |path| path.hops[0].amount = Msat(u64::MAX),
            |path| path.hops[0].node.0[0] = 9,
            |path| path.total.0 += 1,
            |path| path.metadata = Some(vec![0; 100_000]),
            |path| path.records = vec![(8, Vec::new())],
            |path| path.records = vec![(Path::KEYSEND, vec![1])],
        ];
        assert!(path(20).seal(PaymentHash([0; 32]), [1; 32]).is_ok());
        for fault in faults {
            let mut path = path(2);
            fault(&mut path);
            assert!(path.seal(PaymentHash([0; 32]), [1; 32]).is_err(), "{path:?}");
        }
    }
}
