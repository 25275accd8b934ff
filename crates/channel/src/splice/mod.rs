//! The parts of a splice that need no channel: its messages, its transaction, and how two peers
//! build that. `journal/splicing.md` has the design.
//!
//! The types that derive `Serialize` are stored as they are, from format level 4.

mod candidate;
mod construction;
mod contribution;
mod event;
mod message;

pub(crate) use candidate::{CommitmentSignatures, PeerSignatures};
pub use candidate::{Replaced, Splice};
pub(crate) use construction::{Construction, Move, Plan};
pub use contribution::{Coin, Contribution, SpliceOrder};
pub use event::SpliceEvent;
pub(crate) use event::{Order, Step};
pub use message::SpliceMessage;

/// Why a splice cannot go on. It ends that splice, and harms nothing else.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unfit(pub String);

/// Returns [`Unfit`] with a formatted reason unless a condition holds.
macro_rules! demand {
    ($condition:expr, $($reason:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err($crate::Unfit(format!($($reason)+)));
        }
    };
}
pub(crate) use demand;
