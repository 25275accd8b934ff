//! The durable list of connections that a peer may still believe in.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u8 = 1;

/// Tells apart two connections that used the same ports one after the other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct RouteId(u64);

/// With the floating address, the four numbers that name a TCP connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Route {
    pub local_port: u16,
    pub remote: SocketAddrV4,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Record {
    Opened(RouteId, Route),
    Forgotten(Vec<RouteId>),
    Image(BTreeMap<RouteId, Route>),
}

/// The connections made from the floating address, as the log has them.
#[derive(Clone, Debug, Default)]
pub struct Routes {
    open: BTreeMap<RouteId, Route>,
    unused: RouteId,
}

/// A record that [`Routes::apply`] cannot read.
#[derive(Debug, thiserror::Error)]
pub enum BadRecord {
    /// It was written by a later version.
    #[error("a floating-address record has format {0}; upgrade this host")]
    Version(u8),
    /// It is not a record.
    #[error("a floating-address record is damaged: {0}")]
    Damaged(#[from] postcard::Error),
}

impl Record {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(FORMAT_VERSION, self)).expect("a record has no unsized part")
    }
}

impl Routes {
    /// Applies a record that was given to [`super::RouteLog::append`].
    pub fn apply(&mut self, record: &[u8]) -> Result<(), BadRecord> {
        match postcard::take_from_bytes(record)? {
            (FORMAT_VERSION, body) => self.change(postcard::from_bytes(body)?),
            (version, _) => return Err(BadRecord::Version(version)),
        }
        Ok(())
    }

    /// How many connections are listed.
    pub fn len(&self) -> usize {
        self.open.len()
    }

    /// Whether none is listed.
    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    pub(super) fn change(&mut self, record: Record) {
        match record {
            Record::Opened(id, route) => drop(self.open.insert(id, route)),
            Record::Forgotten(ids) => ids.iter().for_each(|id| _ = self.open.remove(id)),
            Record::Image(open) => self.open = open,
        }
        if let Some((last, _)) = self.open.last_key_value() {
            self.unused = self.unused.max(RouteId(last.0.saturating_add(1)));
        }
    }

    pub(super) fn image(&self) -> Record {
        Record::Image(self.open.clone())
    }

    pub(super) fn unused_id(&self) -> RouteId {
        self.unused
    }

    pub(super) fn get(&self, id: RouteId) -> Option<Route> {
        self.open.get(&id).copied()
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (RouteId, Route)> {
        self.open.iter().map(|(id, route)| (*id, *route))
    }
}
