//! What the API needs from the instance that it runs in.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::{Address, Amount, BlockHash, FeeRate, OutPoint, TxOut, Txid};
use picket_chain::{Close, Estimate, Funds, OwnAddress, Sweep};
use picket_channel::{ChannelKey, Height, HtlcId, Msat, NodeId, PeerAddress, ShortChannelId};
use picket_config::HostId;
use picket_format::Level;
use picket_history::Forward;
use picket_log::{Status, StopId, Takeover};
use picket_onchain::{Feerates, PendingHtlc};
use picket_router::{Applicant, Interceptor, OpenRequest, Ruling};

use crate::books::Accounts;
use crate::model::{Closing, PolicyChange, PolicyInForce, Progress, Snapshot};
use crate::proto::picket::Activity;
use crate::shared::{Choices, Outage};
use crate::{Consent, moving};

/// An instance's view of the cluster, in any role.
pub trait Member: Send + Sync {
    /// Its role and the newest head that it has seen.
    fn status(&self) -> Status;
    /// The highest format level that both it and its parent read.
    fn reads_level(&self) -> Level;
    /// The latest takeovers, oldest first.
    fn takeovers(&self) -> Vec<Takeover>;
    /// The latest outages within an epoch, oldest first.
    fn outages(&self) -> Vec<Outage>;
    /// The settings and tokens, as far as this instance has followed or written the log.
    fn choices(&self) -> Arc<Choices>;
    /// The choices by which to judge tokens. While the log is loaded again, they are the last ones.
    fn credentials(&self) -> Arc<Choices> {
        self.choices()
    }
    /// Whether its clock has another's vote, without which it cannot tell that a time is still to come.
    fn is_clock_seconded(&self) -> bool;
    /// How its work is going. It never waits for that work.
    fn health(&self) -> Health;
}

/// What an instance says of itself beyond its role.
#[derive(Clone, Default)]
pub struct Health {
    /// Why it is not doing its work, or as a standby could not.
    pub trouble: Option<String>,
    /// What the operator should put right, though work goes on.
    pub warnings: Vec<String>,
    /// That it runs without its packet filter, or is allowed to.
    pub unfenced: Option<String>,
    /// Where peers' packets enter, in a routed network.
    pub entry: Option<crate::proto::picket::Entry>,
    /// The calls that keep failing at its chain sources.
    pub source_faults: Vec<String>,
    /// Why its disk may not be one of the two that the node needs.
    pub disk: Option<String>,
    /// When the history will have left that disk short of space, at the pace of the last day.
    pub disk_full_in: Option<std::time::Duration>,
    /// How much of the history its disk holds. It may take over without.
    pub history: picket_history::Holding,
    /// Why each arbiter that lacks history of which a host has no copy does.
    pub undeposited: Vec<String>,
    /// Lines that never reached its standard error.
    pub lost_log_lines: u64,
    /// What a standby's own chain source last said.
    pub source_height: Option<Height>,
    /// Only known while the cluster is stopped.
    pub unwatched: Unwatched,
    /// Only known while it reaches no quorum, and once it has loaded a log.
    pub recollection: Option<Recollection>,
}

/// What a host with no quorum has in its memory.
#[derive(Clone, Copy, Default)]
pub struct Recollection {
    /// What was pending.
    pub unwatched: Unwatched,
    /// When it last saw the store commit, unless it cannot date its state.
    pub as_of: Option<std::time::Instant>,
    /// The chain's height in that state.
    pub height_then: Option<Height>,
    /// The height now, if some host's chain source says.
    pub height_now: Option<Height>,
}

/// What a cluster that is stopped or has no quorum leaves undone on the chain.
#[derive(Clone, Copy, Default)]
pub struct Unwatched {
    /// The HTLCs of the open channels, both ways.
    pub htlcs: u64,
    /// The value of the incoming ones.
    pub incoming: Msat,
    /// The value of the outgoing ones.
    pub outgoing: Msat,
    /// The first block at which an open channel must be closed for an HTLC.
    pub deadline: Option<Height>,
    /// Closed channels that are not swept yet.
    pub closing_channels: u64,
}

impl Health {
    /// The trouble of a process that has only just started.
    pub const UNTESTED: &str = "it has yet to hear from a chain source";
}

/// A change to the settings or tokens. If it fails, nothing changes.
pub type Change = Box<dyn FnOnce(&mut Choices) -> anyhow::Result<()> + Send>;

/// The active instance. Methods may block, and **return only what has been committed**: a caller
/// may act on an answer, and a successor must agree with it. One that is given a [`Consent`] takes it
/// just before its effect.
pub trait Node: Send + Sync {
    /// Every channel and peer.
    fn snapshot(&self) -> Result<Snapshot, Failure>;
    /// Counters and alerts, cheap enough to ask for each second. The log's own are left at zero.
    /// They alone wait for no commit, since they matter most when the store is slow or full.
    fn activity(&self) -> Result<Activity, Failure>;
    /// Every channel that is closing or has closed, or `only` these. It reads the history.
    fn closes(
        &self,
        only: Option<BTreeSet<ChannelKey>>,
    ) -> Result<BTreeMap<ChannelKey, Close>, Failure>;
    /// The closes of these channels, unless they are final.
    fn closes_of(&self, keys: Vec<ChannelKey>) -> Result<BTreeMap<ChannelKey, Close>, Failure>;
    /// The unspent HTLC outputs of these channels' confirmed closes.
    fn htlc_outputs(
        &self,
        keys: Vec<ChannelKey>,
    ) -> Result<BTreeMap<ChannelKey, Vec<PendingHtlc>>, Failure>;
    /// The latest blocks, the tip last. It waits for a commit only if the tip is not the `known` one.
    fn blocks(
        &self,
        known: Option<(Height, BlockHash)>,
    ) -> Result<Vec<(Height, BlockHash)>, Failure>;
    /// This host's static list of channels, and the outputs in it. It may lag the log or lead it.
    fn channel_list(&self) -> Result<(Vec<u8>, Vec<OutPoint>), Failure>;
    /// A page of the selected forwards.
    fn forwards(
        &self,
        selection: picket_history::Selection,
        skip: u64,
        limit: usize,
    ) -> Result<Vec<Forward>, Failure>;
    /// The fees that forwards have earned since `unix_ms`.
    fn earned_msat(&self, unix_ms: u64) -> Result<u64, Failure>;
    /// The on-chain balance, and the reserve that it must cover.
    fn wallet(&self) -> Result<(Funds, Amount), Failure>;
    /// The node's own invoices and payments. It never blocks.
    fn payments(&self) -> Arc<dyn crate::Payments>;
    /// The books, the record of actions and the failed forwards.
    fn accounts(&self) -> &dyn Accounts;
    /// Openings by PSBT, or without absent peers.
    fn funder(&self) -> &dyn crate::funding::Funder;
    /// The settings and tokens.
    fn choices(&self) -> Result<Arc<Choices>, Failure>;
    /// The same, and how much of the spending policy's limit is used.
    fn spending(&self) -> Result<(Arc<Choices>, Msat), Failure>;
    /// The graph of other nodes' channels, which is not in the log.
    fn network(&self) -> Arc<picket_graph::Network>;

    /// Changes the settings or tokens of every host, and returns the result. One that loosens the
    /// spending policy needs a [permit](Self::permit).
    fn choose(&self, change: Change) -> Result<Arc<Choices>, Failure>;
    /// Uses up the request to do `what`, if the spending policy needs one. Unless that is approved or
    /// due, it fails and leaves a request.
    fn permit(&self, what: String) -> Result<(), Failure>;
    /// Gives channels their own fees and bounds, and returns those that then hold.
    fn set_policies(&self, changes: Vec<PolicyChange>) -> Result<Vec<PolicyInForce>, Failure>;
    /// Opens channels with one transaction, all or none, and waits until that is signed. It gives
    /// up as soon as they are no longer wanted.
    fn open(
        &self,
        requests: Vec<OpenRequest>,
        is_wanted: &dyn Fn() -> bool,
    ) -> Result<Vec<OutPoint>, Failure>;
    /// Dials a node, and waits until it is connected.
    fn connect(&self, peer: NodeId, at: PeerAddress, patience: Duration) -> Result<(), Failure>;
    /// Hangs up on a node.
    fn disconnect(&self, peer: NodeId) -> Result<(), Failure>;
    /// The channels offered since the last call. From the first call on, each waits for a verdict.
    fn applicants(&self) -> Vec<Applicant>;
    /// Says that the tool that asked for those has left. It never blocks.
    fn miss_acceptor(&self);
    /// Accepts an applicant, or refuses it for a reason. It never blocks.
    fn judge(
        &self,
        peer: NodeId,
        key: ChannelKey,
        verdict: Result<picket_channel::Acceptance, String>,
    );
    /// Has every forward wait for the ruling of a tool, or says that the tool has left. It never blocks.
    fn set_interceptor(&self, tool: Option<Interceptor>);
    /// Goes on without a tool that has left, until one comes again. It never blocks.
    fn release(&self, tool: picket_router::Tool);
    /// Waits until all that the workers have done so far has committed.
    fn commit_turns(&self) -> Result<(), Failure>;
    /// Passes on that tool's ruling on an incoming HTLC. It never blocks.
    fn rule(&self, channel: ShortChannelId, htlc: HtlcId, ruling: Ruling);
    /// The channels as memory has them, which a full store does not hold up. It proves nothing, and
    /// only serves to find the channel for a change.
    fn glance(&self) -> Snapshot;
    /// Starts closing a channel, unless it is in doubt.
    fn close(&self, channel: ChannelKey, how: Closing, consent: Consent) -> Result<(), Failure>;
    /// Orders a splice, or with no `resize` a higher fee for the pending one, and waits until we have
    /// signed its transaction. `None` if that takes long: the order then stands.
    fn splice(
        &self,
        channel: ChannelKey,
        resize: Option<picket_chain::Resize>,
        rate: Option<FeeRate>,
        consent: Consent,
    ) -> Result<Option<Txid>, Failure>;
    /// How far a channel has come, unless it is gone. It waits for a commit only if that is news to
    /// a caller that has `known`, so it is cheap to ask often.
    fn progress(
        &self,
        channel: ChannelKey,
        known: Option<Progress>,
    ) -> Result<Option<Progress>, Failure>;
    /// Takes the operator's word that a channel in doubt has its latest state.
    fn vouch(&self, channel: ChannelKey) -> Result<(), Failure>;
    /// An address of the wallet.
    fn new_address(&self) -> Result<Address, Failure>;
    /// The chain source's estimates.
    fn fee_market(&self) -> Result<Feerates, Failure>;
    /// Pays from the wallet.
    fn withdraw(
        &self,
        payees: picket_chain::Payees,
        outlay: picket_onchain::Outlay,
        consent: Consent,
    ) -> Result<Txid, Failure>;
    /// What a payment of `outputs` would cost now.
    fn estimate(&self, outputs: Vec<TxOut>, rate: Option<FeeRate>) -> Result<Estimate, Failure>;
    /// The wallet's latest addresses, and any older one that holds a coin.
    fn addresses(&self) -> Result<Vec<OwnAddress>, Failure>;
    /// The outputs of closed channels that unconfirmed transactions of ours spend.
    fn sweeps(&self) -> Result<Vec<Sweep>, Failure>;
    /// The wallet's coins that PSBTs hold.
    fn leases(&self) -> Result<Vec<picket_chain::Lease>, Failure>;
    /// The wallet's reserve if the node had `more` channels.
    fn reserve_with(&self, more: usize) -> Result<Amount, Failure>;
    /// Signs a message with the node's key, under a prefix that no transaction or gossip can have.
    fn sign_message(&self, message: &[u8]) -> Result<String, Failure>;
    /// Makes a payment, a close or a sweep pay `rate`, and returns the transaction that does so.
    fn bump(
        &self,
        what: picket_chain::Hurried,
        rate: FeeRate,
        consent: Consent,
    ) -> Result<Txid, Failure>;
    /// How far a move from LND has come.
    fn import_status(&self) -> Result<crate::proto::picket::ImportStatus, Failure>;
    /// Takes one step of it.
    fn import(&self, request: moving::Request) -> Result<moving::Standing, Failure>;
    /// Raises the cluster's format level to the newest.
    fn raise_level(&self) -> Result<(), Failure>;
    /// Starts giving up the lease, and never blocks.
    fn hand_over(&self, to: Option<HostId>);
    /// The same, for a planned stop.
    fn stop(&self, id: StopId);
    /// Asks for a move of the address, and returns at once. With no host, an anycast one is at all.
    fn move_entry(&self, to: Option<HostId>) -> anyhow::Result<()>;
}

/// Why the node gave no answer.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    /// Nothing committed in time. A change may still take effect.
    #[error("nothing committed in time (see `picket status`); a change may still take effect")]
    Uncommitted,
    /// The node will not or cannot do it, for this reason.
    #[error("{0}")]
    Refused(String),
}

impl Failure {
    /// The answer to a close of a channel that is in doubt.
    pub fn in_doubt() -> Self {
        Self::Refused(
            "the channel stays open: our state of it may be old, which would forfeit it; wait for \
             its peer, or see `picket vouch --help`"
                .into(),
        )
    }

    /// The answer to whatever would broadcast a commitment that may be known to be revoked.
    pub fn may_be_refuted() -> Self {
        Self::Refused(
            "the node will never broadcast this channel's commitment: it moved in from LND, has \
             carried no payment since, and its peer may have proved that state revoked; ask the \
             peer to close it by force"
                .into(),
        )
    }

    /// The answer to a close of a channel whose earlier force close has come into doubt.
    pub fn held_back() -> Self {
        Self::Refused(
            "the close is held back: our state of the channel may be old, so the node will not be \
             the first to broadcast it; wait for its peer, or see `picket vouch --help`"
                .into(),
        )
    }
}

impl From<Failure> for tonic::Status {
    fn from(failure: Failure) -> Self {
        match failure {
            Failure::Uncommitted => Self::unavailable(failure.to_string()),
            Failure::Refused(reason) => Self::failed_precondition(reason),
        }
    }
}
