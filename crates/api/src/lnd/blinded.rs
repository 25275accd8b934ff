//! An invoice's blinded paths, in a search for routes.
//!
//! Each is one last hop, from its introduction node to the key that signed the invoice. Its channel
//! id is its place in the invoice, so an attempt is stored like any other.

use picket_channel::{BlindedPath, Msat, NodeId, Path, Point, ShortChannelId};
use picket_graph::{Edge, Ending, Policy, Query};
use tonic::Status;

use crate::Payments;
use crate::proto::lnrpc;

/// The paths of an invoice that this node can use.
pub struct BlindedPaths(Vec<(ShortChannelId, BlindedPath)>);

impl BlindedPaths {
    /// Where a search takes them to lead. It is no key, so no channel leads there too.
    pub const END: NodeId = Point([0; 33]);

    pub async fn new(
        all: Vec<BlindedPath>,
        us: NodeId,
        payments: &dyn Payments,
    ) -> Result<Self, Status> {
        let (is_blinded, mut usable) = (!all.is_empty(), Vec::new());
        for (path, number) in all.into_iter().zip(1..).filter(|(path, _)| !path.needs_feature) {
            let path = match path.introduction() == us {
                true => payments.rest_of_path(path).await,
                false => Some(path),
            };
            usable.extend(path.map(|path| (ShortChannelId(number), path)));
        }
        if is_blinded && usable.is_empty() {
            return Err(Status::invalid_argument(
                "the invoice's blinded paths begin here, and lead to no peer; ask the payee for another",
            ));
        }
        Ok(Self(usable))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn edges(&self) -> impl Iterator<Item = Edge> {
        self.0.iter().map(|(scid, path)| {
            let policy = Policy {
                expiry_delta: path.toll.expiry_delta,
                min_htlc: path.min_htlc,
                // LND gives none for a path that begins at the payee.
                max_htlc: if path.max_htlc == Msat::ZERO { Msat(u64::MAX) } else { path.max_htlc },
                base_msat: path.toll.base_msat,
                rate_ppm: path.toll.rate_ppm,
                ..Policy::default()
            };
            Edge { pair: [path.introduction(), Self::END], scid: *scid, policy, inbound: (0, 0) }
        })
    }

    /// Has `query` leave room in the onion for these paths, if there are any, and for what the payee
    /// is `told`.
    pub fn end(&self, query: Query, told: &Path) -> Query {
        if self.is_empty() {
            return query.ending_in(told);
        }
        let bytes = |path| told.ending_bytes(Some(path), query.amount, query.final_expiry);
        let paths = self.0.iter().map(|(scid, path)| (*scid, bytes(path))).collect();
        Query { ending: Ending::Blinded(paths), ..query }
    }

    /// The one that a route ends in.
    pub fn of(&self, route: &Path) -> Option<&BlindedPath> {
        self.get(route.hops.last()?.scid)
    }

    pub fn get(&self, scid: ShortChannelId) -> Option<&BlindedPath> {
        self.0.iter().find_map(|(id, path)| (*id == scid).then_some(path))
    }
}

pub fn describe(path: &BlindedPath) -> lnrpc::BlindedPaymentPath {
    let hop = |(node, data): &(NodeId, Vec<u8>)| lnrpc::BlindedHop {
        blinded_node: node.0.into(),
        encrypted_data: data.clone(),
    };
    lnrpc::BlindedPaymentPath {
        blinded_path: Some(lnrpc::BlindedPath {
            introduction_node: path.introduction().0.into(),
            blinding_point: path.key.0.into(),
            blinded_hops: path.hops().iter().map(hop).collect(),
        }),
        base_fee_msat: path.toll.base_msat.into(),
        proportional_fee_rate: path.toll.rate_ppm,
        total_cltv_delta: path.toll.expiry_delta.into(),
        htlc_min_msat: path.min_htlc.0,
        htlc_max_msat: path.max_htlc.0,
    }
}
