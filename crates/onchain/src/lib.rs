//! BOLT 5 for anchor channels, with no I/O and no clock.
//!
//! There is no state machine here. A closed channel never changes but for gaining preimages, and
//! its [`Trail`] is what the chain has confirmed. [`Enforcer::plan`] works out from those two alone
//! what to claim now and which HTLCs are decided. A takeover or a reorganisation therefore needs no
//! recovery: it plans again.

mod balance;
mod bid;
mod claim;
pub mod deadlines;
mod enforcer;
pub mod exposure;
mod holdings;
mod layout;
mod link;
mod market;
mod pending;
pub mod reserve;
mod splices;
mod trail;
mod ward;

pub use bid::{Bid, price_of_patience};
pub use claim::{Claim, Input, Parent, is_rival};
pub use enforcer::{Enforcer, Evidence, Kin, Plan, Settlement, Spender};
pub use holdings::Holdings;
pub use link::{
    Batch, CloseKind, Feerates, Finding, Outlay, Progress, Standing, ToChain, View, Watch,
};
pub use market::{HEADROOM, Market, Quote};
pub use pending::PendingHtlc;
pub use splices::Splices;
pub use trail::{Spend, Trail, preimage_in};
pub use ward::Ward;
