//! A peer's image: a frozen base, and tagged fields.

use std::net::SocketAddr;

use picket_channel::{NodeId, PeerAddress};
use picket_format::{Frozen, frozen};
use serde::{Deserialize, Serialize};

use super::Item;

frozen! {
    pub(super) struct Peer of crate::Peer {
        ip_addresses: Vec<SocketAddr>,
        alias: String,
        announced_at: u32,
        absent: bool,
    } without { worked, suggested, names }
}

/// A new field is a new last variant, written only where it is not the default.
#[derive(Serialize, Deserialize)]
pub(super) enum PeerField {
    Worked(PeerAddress),
    Name(PeerAddress),
    /// From level 5.
    Suggested(PeerAddress),
}

/// Level 1's form of those two.
#[derive(Serialize, Deserialize)]
pub(super) struct Reach {
    worked: Option<PeerAddress>,
    names: Vec<PeerAddress>,
}

impl Reach {
    pub(super) fn fields(self) -> Vec<PeerField> {
        let names = self.names.into_iter().map(PeerField::Name);
        self.worked.map(PeerField::Worked).into_iter().chain(names).collect()
    }
}

pub(super) fn item(id: NodeId, peer: &crate::Peer) -> Item<'static> {
    let reach = Reach { worked: peer.worked.clone(), names: peer.names.clone() };
    let mut fields = reach.fields();
    fields.extend(peer.suggested.clone().map(PeerField::Suggested));
    Item::PeerImage(id, Peer::of(peer), fields)
}

pub(super) fn restore(base: Peer, fields: Vec<PeerField>) -> crate::Peer {
    let mut peer = crate::Peer::from(base);
    for field in fields {
        match field {
            PeerField::Worked(address) => peer.worked = Some(address),
            PeerField::Name(address) => peer.names.push(address),
            PeerField::Suggested(address) => peer.suggested = Some(address),
        }
    }
    peer
}
