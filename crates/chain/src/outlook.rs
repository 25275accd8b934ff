//! The node's two views of the chain. All defence goes by the [`Outlook`], for which one source is
//! enough. Whatever is concluded, credited or logged of the chain goes by the [`Agreed`] state.

use bitcoin::BlockHash;
use picket_channel::Height;

use crate::node::Journal;
use crate::wallet::Wallet;

/// The newest block that most sources have, and that the node has logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Agreed(pub Height, pub BlockHash);

/// The block that deadlines and bids go by: the agreed one, or the tip of a
/// [proven lead](crate::follower::Follower::proven_lead).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Front(pub Height, pub BlockHash);

impl Front {
    pub fn is(self, Agreed(_, hash): Agreed) -> bool {
        self.1 == hash
    }
}

/// The node as it stands at the [`Front`]. It misses what is later recorded through another journal.
pub(crate) struct Outlook {
    pub front: Front,
    /// What this records is logged too.
    pub journal: Journal,
    /// None while the state is the agreed one.
    pub wallet: Option<Wallet>,
}

impl Outlook {
    /// Its wallet, which may be the `agreed` one.
    pub fn wallet<'a>(&'a self, agreed: &'a Wallet) -> &'a Wallet {
        self.wallet.as_ref().unwrap_or(agreed)
    }
}
