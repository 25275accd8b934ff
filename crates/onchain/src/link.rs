//! What the shards that own channels and the service that follows the chain say to each other.
//!
//! Neither side logs these messages. After a takeover each side says again all that its own durable
//! state implies, so every message may arrive twice and must do no harm then. A sender appends the
//! events behind a message to the log before it sends the message.

use std::collections::BTreeSet;

use bitcoin::{Amount, BlockHash, FeeRate, OutPoint, ScriptBuf, TxOut, Txid, Witness};
use picket_channel::{
    Channel, ChannelKey, CommitmentNumber, Feerate, Height, HtlcId, Msat, Outcome, ShortChannelId,
    Side,
};
use serde::{Deserialize, Serialize};

use crate::Splices;

/// From a shard to the chain service.
#[derive(Clone, Debug)]
pub enum ToChain {
    /// Follow this channel. It must be sent before the message that lets the funding transaction
    /// be broadcast leaves the node. If we fund the channel, this also broadcasts that transaction.
    /// Send it again whenever its [`Splices`] change, likewise before our signature on one leaves.
    Watch(Box<Watch>),
    /// The channel is closed: get its closing transaction confirmed and claim what is ours. Send it
    /// again whenever one of its incoming HTLCs is given a preimage.
    Enforce(Box<Channel>),
    /// Why the channel's close has begun, for the operator. A successor does not repeat it.
    Explain(ChannelKey, String),
    /// No shard owns this watched channel, which is moving in. Punish a revoked commitment that
    /// confirms, as a watchtower would, and do nothing else.
    Guard(Box<Channel>),
    /// The channel's state may be old: do not broadcast our commitment, unless it is public already.
    /// It must be sent before [`ToChain::Enforce`].
    Withhold(ChannelKey),
    /// Ends [`ToChain::Withhold`].
    Release(ChannelKey),
    /// Build a transaction with this output, without broadcasting it. Answered by
    /// [`Finding::Funded`].
    Fund {
        /// The channel being opened.
        key: ChannelKey,
        /// Its funding output.
        output: TxOut,
        /// How to pay for it.
        outlay: Outlay,
        /// The channels that share the transaction, if any do.
        batch: Option<Batch>,
    },
    /// Keep this text of the operator's for a channel that is being opened.
    Memo(ChannelKey, String),
    /// The shard has dropped this channel after [`Finding::Resolved`], or has given up opening it.
    Forget(ChannelKey),
}

/// What the operator has chosen of a transaction that spends the wallet's coins.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Outlay {
    /// The rate to pay, if not the estimate.
    pub feerate: Option<FeeRate>,
    /// It spends all of these, and no others. With none, the wallet chooses.
    pub coins: BTreeSet<OutPoint>,
    /// What the books say of it.
    pub label: String,
    /// Whether HTLCs will wait for it, so that its change must be able to raise it.
    pub is_zero_conf: bool,
}

impl Outlay {
    /// One that leaves all but the rate to the wallet.
    pub fn at(feerate: Option<FeeRate>) -> Self {
        Self { feerate, ..Self::default() }
    }
}

/// Channels that one transaction funds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Batch {
    /// A random name for the transaction, which is no channel's.
    pub key: ChannelKey,
    /// How many.
    pub channels: usize,
}

/// A channel's first funding output, to follow.
#[derive(Clone, Debug)]
pub struct Watch {
    /// The channel.
    pub key: ChannelKey,
    /// Where the output should be.
    pub outpoint: OutPoint,
    /// What it must hold.
    pub output: TxOut,
    /// Our share of it at the start.
    pub worth: Msat,
    /// Who pays for it.
    pub funder: Side,
    /// Whether that is the peer, and the channel is used before the output confirms.
    pub is_trusted: bool,
    /// Confirmations before its shard is told where it is.
    pub depth: u32,
    /// Where the shard already knows the funding in force to be.
    pub scid: Option<ShortChannelId>,
    /// What has replaced the output, or may.
    pub splices: Option<Box<Splices>>,
}

impl Watch {
    /// That of `channel`'s funding output.
    pub fn of(channel: &Channel) -> Self {
        let (terms, funding) = (channel.terms(), channel.first_funding());
        Self {
            key: channel.key(),
            outpoint: funding.outpoint,
            output: funding.output(),
            worth: channel.first_worth(),
            funder: terms.funder,
            is_trusted: terms.funder == Side::Remote && terms.is_zero_conf(),
            depth: terms.confirmations(),
            scid: channel.scid(),
            splices: Splices::of(channel).map(Box::new),
        }
    }

    /// The same, with only what holds until its short id changes. A channel that is splicing is not
    /// idle, so a successor [introduces](ToChain::introduce) it in full.
    pub fn lasting(channel: &Channel) -> Self {
        let only = |last| Splices { last: Some(last), ..Splices::default() }.into();
        Self { splices: channel.last_splice().cloned().map(only), ..Self::of(channel) }
    }
}

impl ToChain {
    /// What to say about a new channel, and about every channel after a takeover.
    pub fn introduce(channel: &Channel) -> impl Iterator<Item = ToChain> + use<> {
        let enforce = channel.is_closed().then(|| ToChain::Enforce(Box::new(channel.clone())));
        [ToChain::Watch(Box::new(Watch::of(channel)))].into_iter().chain(enforce)
    }

    /// The same about a channel that is moving in.
    pub fn introduce_arrival(channel: &Channel) -> [ToChain; 2] {
        [ToChain::Watch(Box::new(Watch::of(channel))), ToChain::Guard(Box::new(channel.clone()))]
    }
}

/// From the chain service to the shard that owns one channel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Finding {
    /// The funding output, with the right script and amount, is deep enough.
    Confirmed(ShortChannelId),
    /// How the funding output stands now. It is said with each view until it is sound again.
    Funding(Standing),
    /// Where a funding that has [moved](Standing::Moved) is now.
    MovedTo(ShortChannelId),
    /// The funding output has been missing for two weeks, or can never confirm. Force-close the channel.
    FundingLost,
    /// The funding output is spent. Close the channel and answer with [`ToChain::Enforce`].
    Spent,
    /// The chain has gone on without that spend, and nobody may ever send it. Force-close the channel.
    Unspent,
    /// What the confirmed close shows, or `None` if a reorganisation has taken it out. It replaces
    /// the last, and comes ahead of the outcomes that rest on it.
    Closed(Option<crate::Evidence>),
    /// The chain has decided an outgoing HTLC: it showed the preimage, or the failure is final.
    /// A preimage on an unknown commitment also comes under an id that the channel has not used,
    /// since a lost state may have offered its HTLC.
    HtlcResolved(HtlcId, Outcome),
    /// This commitment of our own has confirmed, and the channel has not come so far. The state is old.
    Ahead(CommitmentNumber),
    /// These paid incoming HTLCs have no output left for the wallet to claim. It replaces the last
    /// such list, as a reorganisation can shorten it.
    Claimed(Vec<HtlcId>),
    /// Nothing is left to claim or to watch. Drop the channel and answer with [`ToChain::Forget`].
    Resolved,
    /// Where the output of [`ToChain::Fund`] is, or why the wallet cannot pay for it.
    Funded(Result<OutPoint, String>),
    /// An outside wallet has paid the opening's address here, in a block, and handed in nothing.
    Paid(OutPoint),
    /// The candidate for a splice that is in a block, if any is. It is said with each block.
    SpliceMined(Option<Txid>),
    /// The candidate for a splice that is deep enough, and where, if any is. It is said with each block.
    Spliced(Option<(Txid, ShortChannelId)>),
    /// The wallet's signatures for our coins in that candidate, in the order of their inputs. Or
    /// why a coin of either side's will not do.
    Witnessed(Txid, Result<Vec<Witness>, String>),
}

impl Finding {
    /// The reason for a close that is forced on [`Finding::Unspent`]. That source may only have been early.
    pub const UNSPENT: &str = "a close that one source showed is in no agreed block";
}

/// How a funding output stands, against what its shard has logged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Standing {
    /// It is where the channel's short id says, or on its way to its first confirmations.
    #[default]
    Sound,
    /// It is in no block: it is [late](crate::deadlines::LATE) or cannot confirm, or a reorganisation took it out.
    Missing,
    /// The same, for a peer's zero-conf funding of which a rival is in a block.
    TakenBack,
    /// It is back in a block, and not deep enough yet. Or only some sources have a block that spends it.
    Shallow,
    /// It is deep enough at another place. The channel keeps its short id, by which its peer and
    /// its pending HTLCs know it, but the network would no longer believe that.
    Moved,
    /// The same, and another of our channels has its old place. Force-close it.
    Supplanted,
}

impl Standing {
    /// Whether it is in no block, and should be.
    pub fn is_missing(self) -> bool {
        matches!(self, Standing::Missing | Standing::TakenBack)
    }

    /// Whether the channel may take new HTLCs.
    pub fn is_usable(self) -> bool {
        matches!(self, Standing::Sound | Standing::Moved)
    }
}

/// What every shard needs to know about the chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct View {
    /// The newest block that the node has examined, of those that deadlines go by.
    pub height: Height,
    /// Its hash.
    pub hash: BlockHash,
    /// The fee market, for judging risks. Fees are set by [`View::for_channels`].
    pub feerates: Feerates,
    /// Whether more than one source vouches for it.
    pub is_corroborated: bool,
    /// Whether a source has estimates. If none has, each rate is only the least that relays.
    pub has_estimates: bool,
    /// Where a cooperative close should pay us.
    pub close_script: ScriptBuf,
    /// What the wallet has for the fees of claims.
    pub wallet: Amount,
    /// Whether `height` is known to be near the real tip. If not, an HTLC that looks safe may have
    /// expired, and one on chain may be unclaimed: start no new forward.
    pub is_fresh: bool,
    /// Whether more than silence speaks against `height`: this instance has never found it fresh, a
    /// source has since named a much later block, or a reorganisation is under way.
    pub may_lag_far: bool,
}

impl View {
    /// The least and the usual rate for commitments that we fund, and for cooperative closes.
    pub fn for_channels(&self) -> [Feerate; 2] {
        let Feerates { floor, normal, .. } = self.feerates.within_reason(self.is_corroborated);
        [floor, normal].map(|rate| Feerate(rate.to_sat_per_kwu().try_into().unwrap_or(u32::MAX)))
    }
}

/// The fee market, each rate at least the one before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Feerates {
    /// The least that the mempool accepts, [padded](Feerates::padded).
    pub floor: FeeRate,
    /// For confirmation within about two hours.
    pub normal: FeeRate,
    /// For confirmation in the next blocks.
    pub urgent: FeeRate,
}

impl Feerates {
    /// The lowest rate that the node ever pays.
    pub const LEAST: FeeRate = FeeRate::from_sat_per_kwu(Feerate::FLOOR.0 as u64);

    /// A rate by weight that pays bitcoind's `rate`, which is charged on whole virtual bytes.
    /// Rounding up to those adds under 1% to any transaction.
    pub fn padded(rate: FeeRate) -> FeeRate {
        let sat_per_kwu = rate.to_sat_per_kwu();
        FeeRate::from_sat_per_kwu(sat_per_kwu + sat_per_kwu.div_ceil(100))
    }
}

impl Default for Feerates {
    fn default() -> Self {
        Feerates { floor: Self::LEAST, normal: Self::LEAST, urgent: Self::LEAST }
    }
}

/// How a channel's funding output was spent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CloseKind {
    /// By agreement.
    Cooperative,
    /// By our commitment.
    LocalForce,
    /// By one of the peer's unrevoked commitments.
    RemoteForce,
    /// By a commitment that the peer had revoked.
    Breach,
    /// By a commitment that the node has no record of.
    Unknown,
    /// It never existed.
    NeverFunded,
}

/// Where the money of a closed channel is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// How it closed, once that has confirmed.
    pub kind: Option<CloseKind>,
    /// Ours to claim, and not yet in the wallet.
    pub limbo: Amount,
    /// Paid to us or swept to the wallet, before the fees of doing so.
    pub recovered: Amount,
    /// When the last timelock on `limbo` ends.
    pub matures: Option<Height>,
}
