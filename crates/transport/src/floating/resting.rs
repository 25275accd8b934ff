//! Below format level 4: the records of a session that comes [to rest](crate::Endpoint::rest), and stirs.

use picket_log::Position;

use super::routes::{Record, Rest, RouteId, Saved};
use super::{Floating, LoggedRoute};
use crate::noise::KeyUses;
use crate::socket::Offsets;

/// The log says that a session rests, so a successor may send with its next nonce.
#[must_use = "nothing may be sent until this is stirred"]
pub(crate) struct Resting(Floating, RouteId);

impl LoggedRoute {
    /// For a session that was inherited at rest.
    pub fn resting(&self) -> Resting {
        Resting(self.floating.clone(), self.id)
    }

    /// Logs that a successor may carry the session on from here.
    pub fn rest(
        &mut self,
        saved: Saved,
        uses: [KeyUses; 2],
        (offsets, unread): (Offsets, Vec<u8>),
    ) -> Resting {
        if self.saved.as_ref() != Some(&saved) {
            self.floating.record(Record::Saved(self.id, Box::new(saved.clone())));
            self.saved = Some(saved);
        }
        let received = offsets.received.wrapping_add(unread.len() as u32);
        self.offsets = Offsets { received, ..offsets };
        let rest = Rest { uses, clock: self.timestamps.clock(), unread };
        self.floating.record(Record::Rested(self.id, self.offsets, rest));
        self.resting()
    }
}

impl Resting {
    /// Logs that the rest is over. Once the position has committed, no successor uses its nonces.
    pub fn stir(self) -> Position {
        self.0.record(Record::Stirred(self.1))
    }
}
