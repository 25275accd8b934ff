//! Which gossip is fit to be passed on.
//!
//! LDK reads any bytes after a message's known fields, and LND hangs up on whoever sends it some that
//! it cannot parse. So one node's message could cut us off from every LND that subscribes.

use lightning::ln::msgs::{
    UnsignedChannelAnnouncement, UnsignedChannelUpdate, UnsignedNodeAnnouncement,
};
use picket_channel::text;

use crate::update::read_records;

/// LND takes this type of address for padding, and reads on.
const PADDING: u8 = 0;

/// The signed part of a gossip message.
pub trait Relayable {
    /// Whether no peer would hold it against the node that passed it on.
    fn is_fit_to_relay(&self) -> bool;
}

impl Relayable for UnsignedChannelAnnouncement {
    fn is_fit_to_relay(&self) -> bool {
        read_records(&self.excess_data).is_ok()
    }
}

impl Relayable for UnsignedChannelUpdate {
    fn is_fit_to_relay(&self) -> bool {
        // LND counts a timestamp of zero towards a ban.
        self.timestamp > 0 && read_records(&self.excess_data).is_ok()
    }
}

impl Relayable for UnsignedNodeAnnouncement {
    fn is_fit_to_relay(&self) -> bool {
        // BOLT 7 has readers drop an announcement with any other alias.
        let is_printable = str::from_utf8(&self.alias.0)
            .is_ok_and(|it| it.trim_end_matches('\0').chars().all(text::is_readable));
        is_printable
            && self.excess_address_data.first() != Some(&PADDING)
            && read_records(&self.excess_data).is_ok()
    }
}
