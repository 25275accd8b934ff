//! `SubscribePeerEvents`.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use picket_channel::NodeId;
use tonic::Status;

use super::{Lnd, Watcher};
use crate::proto::lnrpc::PeerEvent;
use crate::proto::lnrpc::peer_event::EventType;

/// The connections. A peer that is back from another port has been away.
#[derive(Default)]
pub struct Peers(BTreeSet<(NodeId, SocketAddr)>);

impl Watcher for Peers {
    type Event = PeerEvent;

    async fn look(&mut self, lnd: &Lnd) -> Result<Vec<PeerEvent>, Status> {
        let view = lnd.view().await?;
        let now = view.snapshot.peers.iter().filter_map(|(id, it)| Some((*id, it.connection?.0)));
        let before = std::mem::replace(&mut self.0, now.collect());
        let gone = before.difference(&self.0).map(|(id, _)| (id, EventType::PeerOffline));
        let come = self.0.difference(&before).map(|(id, _)| (id, EventType::PeerOnline));
        let event = |(id, kind): (&NodeId, EventType)| PeerEvent {
            pub_key: id.to_string(),
            r#type: kind.into(),
        };
        Ok(gone.chain(come).map(event).collect())
    }
}
