//! The Lightning channel protocol for anchor channels: BOLT 2, 3 and 4, with no I/O and no clock.
//!
//! A [`Channel`] has a durable part, which only [`Channel::apply`] changes, and a volatile part
//! that lasts for one connection. Every other method *decides*: it checks its input, applies the
//! [`Event`]s that follow from it, and leaves them in [`Effects`] beside the messages to send.
//!
//! **The caller must log all the events in one `Effects` as one atomic record, and send its
//! messages only after that record and all the channel's earlier ones have committed.** A message
//! sent sooner can reveal a secret or a signature that a successor does not know about, and the
//! peer can then take every coin in the channel.
//!
//! A `Channel` serializes as its [`stored::Image`]. Image plus later events gives the same durable
//! state on any host, with no curve operation.

mod accountable;
mod address;
mod attribution;
mod blinded_path;
mod blinding;
mod channel;
pub mod commitment;
pub mod curve;
mod effects;
mod env;
mod event;
mod extras;
mod failure;
mod funding;
mod htlc;
mod ids;
mod keys;
mod limits;
mod message;
mod onion;
pub mod onion_message;
mod opening;
mod payer;
mod reply;
mod revocations;
mod room;
mod splice;
mod terms;
pub mod text;
mod tlv;
mod units;
#[cfg(test)]
mod vectors;

pub use address::PeerAddress;
pub use attribution::Hold;
pub use blinded_path::BlindedPath;
pub use blinding::{Blinding, Next, Toll};
pub use channel::{
    Answer, Awaited, Balances, Channel, CloseOrder, CloseTerms, Closure, Counters, Errand, Footing,
    LocalCommitment, Owed, Parts, Question, Signing, Unsound, Work, is_simple_close, stored,
};
pub use effects::{Effects, Notice, Refusal, Violation};
pub use env::{Env, Matter, Outline};
pub use event::{AddedHtlc, AnnouncementProof, Event, ReceivedHtlc};
pub use extras::{Carrier, Extras};
pub use failure::{Failure, FailureCode};
pub use funding::Funding;
pub use htlc::{
    Direction, IncomingHtlc, NewHtlc, Outcome, OutgoingHtlc, RetiredHtlc, Route, Source,
};
pub use ids::{
    ChannelId, ChannelKey, HtlcId, NodeId, PaymentHash, Point, Preimage, ShortChannelId,
};
pub use keys::{ChannelSecrets, Keys};
pub use limits::Limits;
pub use message::{
    AddHtlc, DecodeError, Message, channel_named_by, decode, encode, error, read, unused_too,
    warning,
};
pub use onion::Onion;
pub use onion::untrusted::read_untrusted;
pub use opening::{Acceptance, ChosenTerms, Opening, Progress, Proposal};
pub use payer::{Fault, Hop, Path, Sealed};
pub use revocations::Revocations;
pub use room::Room;
pub use splice::{
    Coin, Contribution, Replaced, Splice, SpliceEvent, SpliceMessage, SpliceOrder, Unfit,
};
pub use terms::{Basepoints, Party, Side, Terms};
pub use units::{CommitmentNumber, Feerate, Height, Msat};
