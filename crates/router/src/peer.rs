//! What is logged of a peer, and where it can be dialled.

use std::net::SocketAddr;

use picket_channel::{NodeId, PeerAddress};
use picket_format::Level;
use picket_gossip::PeerProfile;

use crate::Item;

/// A node with which we have a channel.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Peer {
    pub(crate) ip_addresses: Vec<SocketAddr>,
    /// The name that it gave itself. Untrusted text.
    pub alias: String,
    /// The timestamp of the `node_announcement` that its alias and addresses came from.
    pub announced_at: u32,
    /// It disconnected and did not come back in time, so payments no longer wait for it.
    pub absent: bool,
    /// Where a dial last succeeded. No announcement replaces it: a node behind a forwarded port
    /// often announces addresses that cannot be reached.
    pub(crate) worked: Option<PeerAddress>,
    /// Where the operator last said that it is, if that is elsewhere. From level 5.
    pub(crate) suggested: Option<PeerAddress>,
    /// The addresses that it announced and that are no IP addresses.
    pub(crate) names: Vec<PeerAddress>,
}

impl Peer {
    /// Where to dial it, in order.
    pub fn addresses(&self) -> Vec<PeerAddress> {
        let first = Vec::from_iter(self.worked.iter().chain(&self.suggested).cloned());
        let names = self.names.iter().cloned();
        let announced = self.ip_addresses.iter().map(|&address| address.into()).chain(names);
        first.iter().cloned().chain(announced.filter(|it| !first.contains(it))).collect()
    }

    /// The first of them that is an IP address, and whether it is where a dial last succeeded.
    pub fn first_ip_address(&self) -> Option<(SocketAddr, bool)> {
        let worked = self.worked.as_ref().and_then(PeerAddress::ip);
        Some((worked.or(self.ip_addresses.first().copied())?, worked.is_some()))
    }

    /// Takes in what it has announced.
    pub(crate) fn adopt(&mut self, profile: &PeerProfile) {
        self.announced_at = profile.timestamp;
        self.alias.clone_from(&profile.alias);
        self.set_announced(&profile.addresses);
    }

    /// Replaces the addresses that it announced.
    pub fn set_announced(&mut self, addresses: &[PeerAddress]) {
        self.ip_addresses = addresses.iter().filter_map(PeerAddress::ip).collect();
        self.names = addresses.iter().filter(|it| it.ip().is_none()).cloned().collect();
    }

    /// A dial to `address` has succeeded.
    pub fn set_worked(&mut self, address: PeerAddress) {
        self.suggested.take_if(|it| *it == address);
        self.worked = Some(address);
    }

    /// Keeps the operator's latest word for where it is, beside the first, or what a dial has shown.
    pub(crate) fn suggest(&mut self, address: PeerAddress, level: Level) {
        let is_another = *self.worked.get_or_insert_with(|| address.clone()) != address;
        self.suggested = Some(address).filter(|_| is_another && level >= Level::FIVE);
    }

    /// The item that logs all of it.
    pub(crate) fn item(self, id: NodeId) -> Item {
        Item::Peer(id, Some(self))
    }
}

impl Item {
    /// The peer that this item describes, if any.
    pub fn peer(&self) -> Option<(NodeId, Peer)> {
        match self {
            Self::Peer(id, peer) => Some((*id, peer.clone()?)),
            _ => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use picket_channel::Keys;

    use super::*;
    use crate::{Record, State};

    #[test]
    fn the_address_that_worked_outlasts_announcements_and_a_takeover() {
        let parse = |text: &str| text.parse::<PeerAddress>().unwrap();
        let [forwarded, private, name] =
            ["203.0.113.7:9735", "10.0.0.1:9735", "node.example.com:9735"].map(parse);
        let (id, mut peer) = (Keys::from_seed(&[1; 32]).node_id(), Peer::default());
        peer.set_worked(forwarded.clone());
        peer.set_announced(&[name.clone(), private.clone(), forwarded.clone()]);
        peer.suggest(private.clone(), Level::FOUR);

        let (mut record, mut successor) = (Record::default(), State::default());
        record.push(&peer.clone().item(id));
        let items = Record::decode(record.bytes()).unwrap();
        items.into_iter().for_each(|item| successor.apply(item));
        let in_order = [&forwarded, &private, &name].map(Clone::clone);
        assert_eq!(successor.peers()[&id].addresses(), in_order);
    }
}
