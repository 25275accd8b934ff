//! The limits that refuse forwards, and what lifts each.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::Reason;

/// A limit that holds up or refuses a forward which is itself in order. Hosts exchange these by
/// position: add variants only at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Limit {
    /// The outgoing channel's balance, less its reserve and fee buffer.
    Balance,
    /// Its number of pending HTLCs.
    Slots,
    /// The value that its peer takes in flight.
    InFlight,
    /// The outputs that one signature may add to it.
    NewOutputs,
    /// Its dust and fee together, or a pause of dust for a new fee rate.
    DustAndFee,
    /// The number of forwards that wait for it.
    Line,
    /// The dust on the incoming channel.
    IncomingDust,
    /// The dust on the outgoing channel.
    OutgoingDust,
    /// The incoming channel's HTLCs that are too small to claim.
    IncomingSmall,
    /// Those of the outgoing channel.
    OutgoingSmall,
    /// The room for those in the whole node.
    Pool,
    /// The HTLCs that the wallet could pay to claim.
    Cover,
    /// What the paying peer must keep, against the fee of a commitment that it has revoked.
    Burn,
    /// The room in the store.
    Storage,
    /// The work that the node keeps up with.
    Load,
    /// The part of the outgoing channel that one peer's forwards may fill.
    PeerShare,
    /// The operator's limit on the paying peer's pending forwards.
    PeerPending,
    /// That on its rate.
    PeerRate,
    /// The operator has stopped its forwards.
    PeerStopped,
    /// The operator's tool failed the forward, or gave no answer.
    Interceptor,
    /// The value that a channel may have pending while its splice is unconfirmed.
    Splice,
}

impl Limit {
    /// The kind of failure that it causes.
    pub fn reason(self) -> Reason {
        use Limit::*;
        match self {
            Balance => Reason::NoBalance,
            Slots | Line | PeerShare => Reason::NoSlot,
            InFlight => Reason::InFlightLimit,
            DustAndFee | IncomingDust | OutgoingDust | IncomingSmall | OutgoingSmall | Pool
            | Cover | Burn | Splice => Reason::Exposure,
            NewOutputs | Storage | Load => Reason::Overload,
            PeerPending | PeerRate | PeerStopped | Interceptor => Reason::IncomingLimit,
        }
    }

    /// What an operator can do about it.
    pub fn remedy(self) -> &'static str {
        use Limit::*;
        match self {
            Balance => "rebalance the outgoing channel, or open another to its peer",
            Slots | Line => {
                "open another channel to the next peer; `channels.max_htlcs` gives its slots"
            }
            InFlight | NewOutputs => "open another channel to the next peer",
            DustAndFee => "raise `channels.max_dust_and_fee_sat`",
            IncomingDust | OutgoingDust => "raise `channels.max_dust_sat`, which a close can lose",
            IncomingSmall | OutgoingSmall | Pool => {
                "set `channels.max_unclaimable_sat`, which a peer can take in a fee spike"
            }
            Cover => "deposit what `picket wallet peak` names",
            Burn => "wait until the paying peer has more in its channel",
            Storage => "raise `store.quota_mb`, or free disk space if `picket status` says so",
            Load => "give the hosts more cores or faster disks",
            PeerShare => "if you trust the paying peer, see `picket limits --max-share-percent`",
            PeerPending => "see `picket limits --max-pending`",
            PeerRate => "see `picket limits --max-per-minute`",
            PeerStopped => "see `picket limits --resume`",
            Interceptor => "see the tool that calls HtlcInterceptor",
            Splice => "wait until the splice has confirmed, or raise its fee",
        }
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Balance => "the outgoing channel's balance",
            Self::Slots => "the outgoing channel's slots",
            Self::InFlight => "the value that the next peer takes in flight",
            Self::NewOutputs => "the outputs that one signature may add",
            Self::DustAndFee => "the outgoing channel's dust and fee",
            Self::Line => "the forwards that may wait for one channel",
            Self::IncomingDust => "the incoming channel's room for dust",
            Self::OutgoingDust => "the outgoing channel's room for dust",
            Self::IncomingSmall => "the incoming channel's room for HTLCs too small to claim",
            Self::OutgoingSmall => "the outgoing channel's room for HTLCs too small to claim",
            Self::Pool => "the node's room for HTLCs too small to claim",
            Self::Cover => "the wallet's cover for claims",
            Self::Burn => "the balance that the paying peer must keep",
            Self::Storage => "the room in the store",
            Self::Load => "the work that the node keeps up with",
            Self::PeerShare => "one peer's share of the outgoing channel",
            Self::PeerPending => "the limit on the paying peer's pending forwards",
            Self::PeerRate => "the limit on the paying peer's rate",
            Self::PeerStopped => "the stop on the paying peer",
            Self::Interceptor => "the HTLC interceptor",
            Self::Splice => "the value that may be pending during a splice",
        })
    }
}
