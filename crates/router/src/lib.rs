//! Joins channels into a routing node, with no I/O and no clock.
//!
//! [`State`] is what the log says: peers and channels. A standby keeps it split by peer, in a [`Replica`].
//! On a takeover each part [becomes](Replica::resume) a [`Shard`], one for each worker.
//!
//! A shard works in turns: any number of inputs, then [`Shard::finish_turn`], which logs one atomic
//! record and only then gives out the turn's [`Output`]. Shards talk by [`Mail`], which is part of
//! that output, so every prefix of the log is a consistent state and no transaction spans shards.

mod admission;
mod ceiling;
mod changes;
mod directory;
mod doubt;
mod features;
mod lanes;
mod mail;
pub mod moving;
mod output;
pub mod own;
mod peer;
mod policy;
mod record;
mod replays;
mod replica;
mod resume;
mod schedule;
mod settings;
mod shard;
mod stale;
mod state;
mod stored;
mod trust;
mod untold;
mod uptime;

pub use admission::{Delays, Intercepted, Interceptor, Losses, PeerLimits, PeerRules, Ruling};
pub use ceiling::{Ceiling, Funds, NoRoom};
pub use directory::{Directory, ShardId};
pub use features::features;
pub use mail::Mail;
pub use output::{Connection, Output};
pub use peer::Peer;
pub use picket_gossip::{COLOR, PeerProfile, Profile, Update};
pub use picket_history::Limit;
pub use policy::{Bounds, InboundFee, Policy, keep_old_policy};
pub use record::{Item, Record, RecordError};
pub use replays::Replays;
pub use replica::{Many, Replica};
pub use resume::Share;
pub use settings::{Backlog, Now, Settings, Store, Tool, Tools};
pub use shard::{
    Applicant, HtlcEvent, HtlcStep, InDoubt, Legs, Logging, OpenChoices, OpenRequest, Paused,
    PolicyChange, SCREENING_WITHIN, Shard, SigningOpening, SpliceOutcome, Stats, Stock, Testimony,
};
pub use stale::Stale;
pub use state::{Link, State};
pub use untold::{EventNote, ReaderId, Untold};
pub use uptime::Uptime;
