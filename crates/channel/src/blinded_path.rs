//! A payee's blinded path, as its payer sees it.

use bitcoin::secp256k1::SecretKey;
use lightning::blinded_path::payment::BlindedPayInfo;
use lightning::util::ser::Readable;

use crate::blinding::{PathKey, read_key};
use crate::{Msat, Next, NodeId, Point, Toll, tlv};

/// A way to a payee of which only the first node is known.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlindedPath {
    /// The first node's path key.
    pub key: Point,
    /// Each node, and what the payee tells it. The first has its real id, and the last is the payee.
    hops: Vec<(NodeId, Vec<u8>)>,
    /// What they keep between them, with the blocks that the payee needs.
    pub toll: Toll,
    /// The least that the payee may get by one HTLC.
    pub min_htlc: Msat,
    /// The most.
    pub max_htlc: Msat,
    /// Whether it takes a feature that this node lacks.
    pub needs_feature: bool,
}

impl BlindedPath {
    /// Reads the field of a BOLT 11 invoice that LND writes for one.
    pub fn read(mut bytes: &[u8]) -> Option<Self> {
        let info = BlindedPayInfo::read(&mut bytes).ok()?;
        let take_key = |bytes: &mut &[u8]| read_key(bytes.split_off(..33)?).map(Point::from);
        let (key, count) = (take_key(&mut bytes)?, *bytes.split_off_first().filter(|it| **it > 0)?);
        let hop = |_| Some((take_key(&mut bytes)?, tlv::take_sized(&mut bytes)?.to_vec()));
        Some(Self {
            key,
            hops: (0..count).map(hop).collect::<Option<_>>()?,
            toll: Toll {
                base_msat: info.fee_base_msat,
                rate_ppm: info.fee_proportional_millionths,
                expiry_delta: info.cltv_expiry_delta,
            },
            min_htlc: Msat(info.htlc_minimum_msat),
            max_htlc: Msat(info.htlc_maximum_msat),
            needs_feature: info.features.requires_unknown_bits(),
        })
    }

    /// Its nodes, of which there is at least one, each with the payee's encrypted data for it.
    pub fn hops(&self) -> &[(NodeId, Vec<u8>)] {
        &self.hops
    }

    /// The node at which it begins.
    pub fn introduction(&self) -> NodeId {
        self.hops[0].0
    }

    /// The rest of a path that begins at this node, which pays itself no fee. `peer` says whom the
    /// payee means. `None` if the path leads nowhere from here.
    pub fn without_us(
        mut self,
        node_secret: &SecretKey,
        peer: impl FnOnce(Next) -> Option<NodeId>,
    ) -> Option<Self> {
        let (_, data) = self.hops.remove(0);
        let (relay, key) = PathKey::new(self.key.parse()?, node_secret).relay(&data)?;
        self.hops.first_mut()?.0 = peer(relay.next)?;
        // Our rate was also charged on the others' fees.
        let others = |all: u32, ours: u32| {
            let with_our_rate = u64::from(all.saturating_sub(ours)) * 1_000_000;
            with_our_rate.div_ceil(1_000_000 + u64::from(relay.toll.rate_ppm)) as u32
        };
        let toll = Toll {
            base_msat: others(self.toll.base_msat, relay.toll.base_msat),
            rate_ppm: others(self.toll.rate_ppm, relay.toll.rate_ppm),
            expiry_delta: self.toll.expiry_delta.checked_sub(relay.toll.expiry_delta)?,
        };
        Some(Self { key, toll, ..self })
    }
}
