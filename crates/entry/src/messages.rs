//! What instances and relays tell each other. A later release may add fields only at the end.

use picket_log::Epoch;
use serde::{Deserialize, Deserializer, Serialize};

use crate::{HOSTS, Permit, RelayId};

/// The active's decision. Relays keep it for the next active.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Placement {
    /// The epoch, and the greeting in it.
    pub version: (Epoch, u64),
    /// The hosts that ask the network for packets.
    pub asking: [bool; HOSTS],
    /// The host at which the routed address was last seen.
    pub carrier: Option<usize>,
    pub is_moving: bool,
    /// Whether the address has left its carrier, and arrived nowhere.
    pub is_gone: bool,
    /// Whether the network is taken to pass knocks.
    pub passes_knocks: bool,
}

/// From an instance to a relay.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Greeting {
    pub(crate) number: u64,
    pub(crate) sent_ns: u64,
    /// Whether it must be sent at the size of the largest datagram.
    pub is_padded: bool,
    /// Only from an active whose gate is open.
    pub(crate) permit: Option<Permit>,
    /// A standby passes on the latest that it has heard of.
    pub(crate) placement: Option<Placement>,
    /// Whether the relay should send a packet to the routed address, to see where it arrives.
    pub knock: bool,
    /// Whether the sender's permits end now.
    pub(crate) recall: bool,
    /// Whether the sender is a standby that has no takeover to wait for: see [`Lease`](crate::Lease).
    #[serde(deserialize_with = "default_if_missing")]
    pub(crate) expects_no_takeover: bool,
    /// Whether the sender names this relay as the routed address's [heir](crate::heir).
    #[serde(deserialize_with = "default_if_missing")]
    pub(crate) names_heir: bool,
    /// How many of the sender's latest greetings to each relay were lost.
    #[serde(deserialize_with = "default_if_missing")]
    pub(crate) lost: [u8; HOSTS],
    /// Whether a datagram for the sender may have several packets. 0.8.0 would read only the first.
    #[serde(deserialize_with = "default_if_missing")]
    pub takes_bundles: bool,
}

/// A relay's answer to a [`Greeting`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Answer {
    pub(crate) number: u64,
    pub(crate) sent_ns: u64,
    /// As in the greeting.
    pub is_padded: bool,
    pub(crate) relay: RelayId,
    pub(crate) clock_ns: u64,
    /// Whether peers' packets go to the greeting's sender.
    pub is_served: bool,
    pub(crate) is_recalled: bool,
    pub(crate) is_stopping: bool,
    pub(crate) placement: Option<Placement>,
    /// Whether it asks for the routed address as the heir of that placement.
    #[serde(deserialize_with = "default_if_missing")]
    pub(crate) claims: bool,
    /// As in the last greeting from the relay's own host.
    #[serde(deserialize_with = "default_if_missing")]
    pub(crate) lost: [u8; HOSTS],
    /// Whether a datagram for the relay may have several packets.
    #[serde(deserialize_with = "default_if_missing")]
    pub(crate) takes_bundles: bool,
    /// Whether its host's address is about to end for good, and its connections with it.
    #[serde(deserialize_with = "default_if_missing")]
    pub(crate) is_vanishing: bool,
}

/// An earlier release's message ends before the field.
fn default_if_missing<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    rest: D,
) -> Result<T, D::Error> {
    Ok(T::deserialize(rest).unwrap_or_default())
}

/// Why a packet shows that the routed address is where it arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proof {
    /// A peer sent it.
    Peer,
    /// Another host sent it, through the network.
    Knock,
}
