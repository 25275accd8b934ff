//! A funded channel: its state, and what can be read from it.

mod apply;
mod backing;
mod batch;
mod close_terms;
mod closing;
mod enforce;
mod errand;
mod exposure;
mod feerate;
mod funding;
mod imported;
mod receive;
mod reestablish;
mod rest;
mod send;
mod signatures;
mod simple_close;
mod splicing;
pub mod stored;
mod view;
mod work;
mod worth;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bitcoin::secp256k1::PublicKey;
use bitcoin::{Amount, ScriptBuf, Transaction, Txid};
use serde::{Deserialize, Serialize};

use crate::commitment::{Commitment, Keyring};
use crate::curve::Signature;
use crate::htlc::Fate;
use crate::revocations::Revocations;
use crate::{
    AddHtlc, AnnouncementProof, Carrier, ChannelId, ChannelKey, CommitmentNumber, Extras, Failure,
    Feerate, Funding, HtlcId, IncomingHtlc, Msat, NewHtlc, NodeId, Onion, Outcome, OutgoingHtlc,
    Point, Route, ShortChannelId, Terms,
};

pub use close_terms::{CloseOrder, CloseTerms};
pub use closing::Awaited;
pub(crate) use closing::is_close_script;
pub use errand::{Answer, Errand, Question};
pub use imported::{Parts, Unsound};
pub use rest::Footing;
pub use signatures::Signing;
pub(crate) use signatures::{sign_commitment, verify_commitment};
pub use simple_close::is_simple_close;
pub use work::{Owed, Work};

/// One funded channel. Its serialized form is its durable state.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "stored::Image", into = "stored::Image")]
pub struct Channel {
    key: ChannelKey,
    peer: NodeId,
    terms: Arc<Terms>,
    in_force: Box<SignedFunding>,
    /// `None` unless a splice is under way or has taken force.
    splices: Option<Box<splicing::Splices>>,
    alias: ShortChannelId,
    peer_alias: Option<ShortChannelId>,
    scid: Option<ShortChannelId>,
    announcement: Option<Arc<AnnouncementProof>>,
    /// Our share, leaving aside the HTLCs in the two lists below.
    balance: Msat,
    /// Both lists are in order of id.
    incoming: Vec<IncomingHtlc>,
    outgoing: Vec<OutgoingHtlc>,
    local: Local,
    remote: Remote,
    /// Whether our last `revoke_and_ack` followed our last `commitment_signed`.
    revoked_last: bool,
    counters: Counters,
    shutdown: Option<ScriptBuf>,
    peer_shutdown: Option<ScriptBuf>,
    close_terms: CloseTerms,
    closure: Option<Box<Closure>>,
    stopped: bool,
    /// Of the updates that have any, for as long as their HTLCs are listed.
    extras: BTreeMap<(Carrier, HtlcId), Extras>,
    session: Session,
}

/// Our one unrevoked commitment.
#[derive(Clone, Debug)]
struct Local {
    number: CommitmentNumber,
    feerate: Feerate,
}

/// A funding, and the peer's signatures on our commitment as a spend of it.
#[derive(Clone, Debug)]
struct SignedFunding {
    funding: Funding,
    signature: Signature,
    htlc_signatures: Vec<Signature>,
}

/// The peer's one or two unrevoked commitments.
#[derive(Clone, Debug)]
struct Remote {
    revocations: Revocations,
    /// The point and fee rate of the oldest.
    point: Point,
    feerate: Feerate,
    /// The point of the one after it, known from `channel_ready` on.
    next_point: Option<Point>,
    /// Set while we have signed that one and wait for the oldest to be revoked.
    signed_feerate: Option<Feerate>,
}

/// What BOLT 2 forgets when the connection ends.
#[derive(Clone, Debug, Default)]
struct Session {
    link: Link,
    /// The peer's updates since its last signature, in order of id.
    adds: Vec<AddHtlc>,
    /// When each of those came, in Unix milliseconds.
    arrivals: Vec<u64>,
    removals: Vec<(HtlcId, Outcome, Extras)>,
    feerate: Option<Feerate>,
    batch: Option<Box<batch::Batch>>,
    /// For how many seconds a splice has paused the channel.
    paused_ticks: u16,
    /// Whether the peer has answered the `stfu` of our order with a warning. It outlasts the connection.
    is_stfu_refused: bool,
    /// The candidate that a block holds, as the chain service last said. It outlasts the connection too.
    mined: Option<Box<Txid>>,
    /// Ours, between `offer` and `sign`.
    offers: Vec<NewHtlc>,
    /// The HTLCs whose preimages have gone ahead of our next signature.
    revealed: BTreeSet<HtlcId>,
    /// Whether our `shutdown` waits for that signature, or for the peer to take our HTLCs.
    owes_shutdown: bool,
    /// Whether the peer has sent `shutdown` on this connection.
    peer_shutdown: bool,
    /// Whether the peer may still repeat a signature that was lost with the last connection.
    may_repeat: bool,
    /// For how many seconds dust has held back a pressing rise of our fee rate.
    held_ticks: u8,
    /// The peer's commitment at the last of those ticks, and whether its revocation was awaited.
    held_at: Option<(CommitmentNumber, bool)>,
    /// How many more ticks a new channel that was reestablished lets pass before it changes its fee rate.
    fresh_ticks: u8,
    /// The fee in our last `closing_signed`.
    closing_fee: Option<Amount>,
    /// Whether the peer has warned about a closing fee of ours. This outlasts the connection, because
    /// Core Lightning hangs up as it warns.
    is_closing_fee_refused: bool,
    closing: simple_close::Offers,
    /// Our per-commitment point that the peer was last sent, which its next signature uses.
    next_point: Option<Box<(CommitmentNumber, PublicKey)>>,
    /// The per-commitment point that the peer last sent, parsed.
    peer_point: Option<Box<PublicKey>>,
    keyring: Option<Arc<Keyring>>,
    /// The errands for the peer's next signature, and for ours.
    check: Option<Arc<Errand>>,
    derivation: Option<Arc<Errand>>,
}

/// Stored by variant position in a [`Footing`]: add new variants only at the end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Link {
    #[default]
    Down,
    Reestablishing,
    Up,
    /// The peer has sent `error`, and the channel waits for another connection.
    Failed,
    /// We have set it aside, and it waits likewise.
    Parked,
    /// It was closed by agreement, and the peer goes through that again, or may raise it.
    Recounting,
}

/// How a channel ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Closure {
    /// Both sides signed this transaction.
    Cooperative(Transaction),
    /// We chose to broadcast our commitment.
    Forced,
    /// The funding output was spent before either of those.
    OnChain,
}

/// Running totals.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// HTLCs that the peer has offered and signed.
    pub incoming_htlcs: u64,
    /// HTLCs that we have offered.
    pub outgoing_htlcs: u64,
    /// The value of the incoming ones that were fulfilled.
    pub received: Msat,
    /// The value of the outgoing ones that were fulfilled.
    pub sent: Msat,
}

/// How our current commitment divides the capacity. The three amounts add up to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Balances {
    /// Ours, before any fee.
    pub local: Msat,
    /// The peer's, before any fee.
    pub remote: Msat,
    /// In pending HTLCs.
    pub pending: Msat,
    /// What the funder's share pays for the commitment: its fee and both anchors.
    pub funder_cost: Amount,
    /// The commitment's fee rate.
    pub feerate: Feerate,
}

/// Our commitment, ready to broadcast.
#[derive(Clone, Debug)]
pub struct LocalCommitment {
    /// Its outputs and keys.
    pub commitment: Commitment,
    /// The transaction with both signatures.
    pub signed: Transaction,
    /// The peer's signature for each of `commitment.htlcs`, as `SINGLE|ANYONECANPAY`.
    pub htlc_signatures: Vec<bitcoin::secp256k1::ecdsa::Signature>,
}

impl Channel {
    /// The node's own name for the channel.
    pub fn key(&self) -> ChannelKey {
        self.key
    }

    /// Its name on the wire.
    pub fn id(&self) -> ChannelId {
        self.terms.id
    }

    /// The node at the other end.
    pub fn peer(&self) -> NodeId {
        self.peer
    }

    /// What was agreed at opening.
    pub fn terms(&self) -> &Terms {
        &self.terms
    }

    /// The same, for whoever keeps them for every channel. They are a third of an idle one.
    pub fn shared_terms(&self) -> Arc<Terms> {
        self.terms.clone()
    }

    /// Goes on with the copy of its terms that an `earlier` image of it has shared.
    pub fn keep_terms_of(&mut self, earlier: &Channel) {
        if self.terms == earlier.terms {
            self.terms = earlier.shared_terms();
        }
    }

    /// The funding that is in force.
    pub fn funding(&self) -> &Funding {
        &self.in_force.funding
    }

    /// The funding that `close` spends, or else the one in force.
    pub fn funding_of(&self, close: &Transaction) -> &Funding {
        let is_spent =
            |it: &&Funding| close.input.iter().any(|by| by.previous_output == it.outpoint);
        self.known_fundings().find(is_spent).unwrap_or(self.funding())
    }

    /// Where its funding output is, once that is deep enough.
    pub fn scid(&self) -> Option<ShortChannelId> {
        self.scid
    }

    /// Its name in the ledger and to tools, once it may be used: its short id, or for a zero-conf
    /// channel that has none yet, its alias.
    pub fn usable_id(&self) -> Option<ShortChannelId> {
        self.terms.usable_id(self.scid, self.alias)
    }

    /// What the log and the commands call it: that id, or until then its channel point.
    pub fn name(&self) -> String {
        self.usable_id().map_or_else(|| self.funding().outpoint.to_string(), |id| id.to_string())
    }

    /// The alias in our `channel_ready`, by which payers may name the channel to us.
    pub fn alias(&self) -> ShortChannelId {
        self.alias
    }

    /// The alias in the peer's `channel_ready`.
    pub fn peer_alias(&self) -> Option<ShortChannelId> {
        self.peer_alias
    }

    /// The peer's signatures on the channel's announcement, once it has sent them.
    pub fn announcement(&self) -> Option<&Arc<AnnouncementProof>> {
        self.announcement.as_ref()
    }

    /// Running totals.
    pub fn counters(&self) -> Counters {
        self.counters
    }

    /// The number of our one unrevoked commitment.
    pub fn local_number(&self) -> CommitmentNumber {
        self.local.number
    }

    /// The number of the peer's latest commitment that we signed.
    pub fn remote_number(&self) -> CommitmentNumber {
        let oldest = self.remote.revocations.next();
        if self.awaits_revocation() { oldest.next() } else { oldest }
    }

    /// Whether both sides have sent `channel_ready`.
    pub fn is_ready(&self) -> bool {
        self.usable_id().is_some() && self.remote.next_point.is_some()
    }

    /// Whether either side has sent `shutdown`.
    pub fn is_shutting_down(&self) -> bool {
        self.shutdown.is_some() || self.peer_shutdown.is_some()
    }

    /// How the channel ended, if it has.
    pub fn closure(&self) -> Option<&Closure> {
        self.closure.as_deref()
    }

    /// Whether the channel has ended. Nothing is signed or revoked from then on.
    pub fn is_closed(&self) -> bool {
        self.closure.is_some()
    }

    /// Whether the peer has claimed that we are behind. See [`Channel::stop`].
    pub fn is_stopped(&self) -> bool {
        self.stopped
    }

    /// Whether the peer is connected and has agreed on the channel's state.
    pub fn is_reestablished(&self) -> bool {
        self.session.link == Link::Up
    }

    /// Whether the peer has sent `error` for the channel on this connection.
    pub fn is_failed_by_peer(&self) -> bool {
        self.session.link == Link::Failed
    }

    /// Whether it is [parked](Channel::park).
    pub fn is_parked(&self) -> bool {
        self.session.link == Link::Parked
    }

    /// Whether it is open, and has had no part in the present connection, if there is one.
    pub fn is_unnamed(&self) -> bool {
        self.session.link == Link::Down && !self.is_closed()
    }

    /// Whether updates can flow: reestablished, ready, and neither stopped nor closed.
    pub fn is_live(&self) -> bool {
        self.is_reestablished() && self.is_ready() && !self.stopped && !self.is_closed()
    }

    /// Whether the peer has yet to answer our last signature.
    pub fn awaits_revocation(&self) -> bool {
        self.remote.signed_feerate.is_some()
    }

    /// Whether [`Channel::sign`] can sign now.
    pub fn can_sign(&self) -> bool {
        self.is_live() && !self.awaits_revocation() && !self.is_signing_splice()
    }

    /// Whether [`Channel::offer`] can act now.
    pub fn can_offer(&self) -> bool {
        self.can_sign() && !self.is_pausing()
    }

    /// The peer's HTLCs that are in any unrevoked commitment, in order of id.
    pub fn incoming(&self) -> impl ExactSizeIterator<Item = &IncomingHtlc> {
        self.incoming.iter()
    }

    /// Our HTLCs that are in any unrevoked commitment, in order of id.
    pub fn outgoing(&self) -> impl ExactSizeIterator<Item = &OutgoingHtlc> {
        self.outgoing.iter()
    }

    /// About how much its HTLCs add to its image.
    pub fn htlc_bytes(&self) -> usize {
        const FIELDS_AND_SIGNATURE: usize = 170;
        let failure = |outcome: &Outcome| match outcome {
            Outcome::Failed(Failure::Downstream(bytes) | Failure::WithUpdate(_, bytes)) => {
                bytes.len()
            }
            _ => 0,
        };
        let incoming = self.incoming.iter().map(|htlc| match &htlc.fate {
            Fate::Open(Route::Forward { .. }) => Onion::LENGTH,
            Fate::Open(Route::Reject(_) | Route::Receive { .. } | Route::Keysend { .. }) => 0,
            Fate::Settled(outcome) => failure(outcome),
        });
        let outgoing = self.outgoing.iter().map(|htlc| htlc.removal.as_ref().map_or(0, failure));
        let extras = self.extras.values().map(|extras| extras.bytes().len());
        let each = FIELDS_AND_SIGNATURE + self.candidates().len() * size_of::<Signature>();
        incoming.chain(outgoing).map(|bytes| each + bytes).chain(extras).sum()
    }

    /// The extras of an update of a listed HTLC.
    pub fn extras(&self, carrier: Carrier, id: HtlcId) -> Extras {
        self.extras.get(&(carrier, id)).cloned().unwrap_or_default()
    }

    /// The outcomes that it holds for pending HTLCs, with those that the peer has yet to sign, and
    /// the [relayed bytes](Extras::relayed_bytes) of each.
    pub fn outcomes(&self) -> impl Iterator<Item = (&Outcome, usize)> {
        let settled = self.incoming.iter().filter_map(|htlc| match &htlc.fate {
            Fate::Settled(outcome) => Some(((Carrier::OurRemoval, htlc.id), outcome)),
            Fate::Open(_) => None,
        });
        let removed = (self.outgoing.iter())
            .filter_map(|htlc| Some(((Carrier::PeerRemoval, htlc.id), htlc.removal.as_ref()?)));
        let signed = settled.chain(removed).map(|(update, outcome)| {
            (outcome, self.extras.get(&update).unwrap_or(&Extras::default()).relayed_bytes(outcome))
        });
        signed.chain(
            self.session.removals.iter().map(|(_, it, extras)| (it, extras.relayed_bytes(it))),
        )
    }

    /// One of [`Channel::incoming`].
    pub fn incoming_htlc(&self, id: HtlcId) -> Option<&IncomingHtlc> {
        self.incoming_index(id).map(|index| &self.incoming[index])
    }

    /// One of [`Channel::outgoing`].
    pub fn outgoing_htlc(&self, id: HtlcId) -> Option<&OutgoingHtlc> {
        self.outgoing_index(id).map(|index| &self.outgoing[index])
    }

    fn incoming_index(&self, id: HtlcId) -> Option<usize> {
        self.incoming.binary_search_by_key(&id, |htlc| htlc.id).ok()
    }

    fn outgoing_index(&self, id: HtlcId) -> Option<usize> {
        self.outgoing.binary_search_by_key(&id, |htlc| htlc.id).ok()
    }
}
