//! What a host and a tower say to each other, in postcard over mutual TLS.

use std::time::Duration;

use bitcoin::BlockHash;
use picket_channel::{ChannelKey, CommitmentNumber, Height, Revocations};
use picket_onchain::Ward;
use serde::{Deserialize, Serialize};

/// Answers with an [`Inventory`].
pub const INVENTORY_PATH: &str = "/1/inventory";
/// Takes a [`Round`], perhaps with a [`Landmark`] behind it, and answers with a [`Report`] once that is on its disk.
pub const ROUND_PATH: &str = "/1/round";

/// Stands in an inventory for a channel that has nothing left to take, so that no host sends it again.
pub const FORGOTTEN: CommitmentNumber = CommitmentNumber(u64::MAX);

/// A block of the hosts' chain.
pub type Landmark = (Height, BlockHash);

/// What a tower has on its disk.
#[derive(Serialize, Deserialize)]
pub struct Inventory {
    /// Differs at each start, after which it may have less.
    pub life: u64,
    pub pay_to: String,
    /// Each channel's oldest commitment that it has no secret for.
    pub channels: Vec<(ChannelKey, CommitmentNumber)>,
}

/// What it lacks of that.
#[derive(Serialize, Deserialize)]
pub struct Round {
    /// That of the inventory.
    pub life: u64,
    pub news: Vec<News>,
    /// How long ago the channels were looked at, unless more is to come.
    pub age: Option<Duration>,
}

/// One change to what a tower has. It also stores these.
#[derive(Clone, Serialize, Deserialize)]
pub enum News {
    /// A channel that it lacks, on which no block below that height has a cheat.
    Channel(Box<Ward>, Height),
    /// All of the peer's secrets so far.
    Revoked(ChannelKey, Revocations),
    /// The tower has forgotten the channel. It takes no host's word for that.
    Ended(ChannelKey),
}

/// How a tower is doing with the chain.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// The block up to which it has looked for cheats on all its channels.
    pub height: Option<Height>,
    /// Why it could not punish one now.
    pub fault: Option<String>,
}

pub fn encode(message: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(message).expect("it is plain data")
}
