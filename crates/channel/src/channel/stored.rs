//! A channel's image as it is stored: a frozen base, and tagged fields for all that came later.
//!
//! A new field is a new last variant of [`ChannelField`], written only where it is not the default.

mod terms;

use std::sync::Arc;

use bitcoin::ScriptBuf;
use picket_format::{Frozen, frozen};
use serde::{Deserialize, Serialize};

pub use self::terms::Terms;
use super::SignedFunding;
use super::splicing::Splices;
use crate::curve::Signature;
use crate::htlc::{Fate, IncomingStage, OutgoingStage};
use crate::onion::SharedSecret;
use crate::revocations::Revocations;
use crate::{
    AnnouncementProof, Blinding, Carrier, ChannelId, ChannelKey, CloseTerms, Closure,
    CommitmentNumber, Counters, Extras, Feerate, Height, Hold, HtlcId, Msat, NodeId, Outcome,
    PaymentHash, Point, ShortChannelId, Source,
};

/// All of a channel's durable state.
#[derive(Serialize, Deserialize)]
pub struct Image(pub Channel, pub Vec<ChannelField>);

/// What later levels add to the base.
#[derive(Serialize, Deserialize)]
pub enum ChannelField {
    /// The extras of one update of a pending HTLC.
    Extras(Carrier, HtlcId, Extras),
    /// An incoming HTLC's part in a blinded path.
    Blinding(HtlcId, Box<Blinding>),
    /// For how long it has been held.
    Hold(HtlcId, Hold),
    /// What the operator has chosen of its close.
    CloseTerms(CloseTerms),
    /// Its splices, past and pending. From level 4.
    Splices(Box<Splices>),
}

/// The base, which is all that level 1 has. It holds the funding in force, whose output and keys are among
/// its terms and whose signatures are with our commitment.
#[derive(Serialize, Deserialize)]
pub struct Channel {
    key: ChannelKey,
    peer: NodeId,
    terms: Terms,
    alias: ShortChannelId,
    peer_alias: Option<ShortChannelId>,
    scid: Option<ShortChannelId>,
    announcement: Option<Arc<AnnouncementProof>>,
    balance: Msat,
    incoming: Vec<IncomingHtlc>,
    outgoing: Vec<OutgoingHtlc>,
    local: Local,
    remote: Remote,
    revoked_last: bool,
    counters: Counters,
    shutdown: Option<ScriptBuf>,
    peer_shutdown: Option<ScriptBuf>,
    closure: Option<Box<Closure>>,
    stopped: bool,
}

#[derive(Serialize, Deserialize)]
struct Local {
    number: CommitmentNumber,
    feerate: Feerate,
    signature: Signature,
    htlc_signatures: Vec<Signature>,
}

impl Frozen<super::Channel> for Channel {
    fn of(live: &super::Channel) -> Self {
        let SignedFunding { funding, signature, htlc_signatures } = &*live.in_force;
        let super::Local { number, feerate } = live.local;
        let (signature, htlc_signatures) = (*signature, htlc_signatures.clone());
        Channel {
            key: live.key,
            peer: live.peer,
            terms: Terms::join(&live.terms, funding),
            alias: live.alias,
            peer_alias: live.peer_alias,
            scid: live.scid,
            announcement: live.announcement.clone(),
            balance: live.balance,
            incoming: live.incoming.iter().map(Frozen::of).collect(),
            outgoing: live.outgoing.iter().map(Frozen::of).collect(),
            local: Local { number, feerate, signature, htlc_signatures },
            remote: Frozen::of(&live.remote),
            revoked_last: live.revoked_last,
            counters: live.counters,
            shutdown: live.shutdown.clone(),
            peer_shutdown: live.peer_shutdown.clone(),
            closure: live.closure.clone(),
            stopped: live.stopped,
        }
    }
}

// It names every live field, so a new one does not compile until it is stored or left out.
impl From<Channel> for super::Channel {
    fn from(base: Channel) -> Self {
        let (terms, funding) = base.terms.split();
        let Local { number, feerate, signature, htlc_signatures } = base.local;
        super::Channel {
            key: base.key,
            peer: base.peer,
            terms: terms.into(),
            in_force: SignedFunding { funding, signature, htlc_signatures }.into(),
            splices: None,
            alias: base.alias,
            peer_alias: base.peer_alias,
            scid: base.scid,
            announcement: base.announcement,
            balance: base.balance,
            incoming: base.incoming.into_iter().map(Into::into).collect(),
            outgoing: base.outgoing.into_iter().map(Into::into).collect(),
            local: super::Local { number, feerate },
            remote: base.remote.into(),
            revoked_last: base.revoked_last,
            counters: base.counters,
            shutdown: base.shutdown,
            peer_shutdown: base.peer_shutdown,
            closure: base.closure,
            stopped: base.stopped,
            close_terms: Default::default(),
            extras: Default::default(),
            session: Default::default(),
        }
    }
}

frozen! {
    struct Remote of super::Remote {
        revocations: Revocations,
        point: Point,
        feerate: Feerate,
        next_point: Option<Point>,
        signed_feerate: Option<Feerate>,
    }
}

frozen! {
    struct IncomingHtlc of crate::IncomingHtlc {
        id: HtlcId,
        amount: Msat,
        hash: PaymentHash,
        expiry: Height,
        stage: IncomingStage,
        first: CommitmentNumber,
        secret: Option<SharedSecret>,
        fate: Fate,
    } without { blinding, hold }
}

frozen! {
    struct OutgoingHtlc of crate::OutgoingHtlc {
        id: HtlcId,
        source: Source,
        source_amount: Msat,
        amount: Msat,
        hash: PaymentHash,
        expiry: Height,
        stage: OutgoingStage,
        first: CommitmentNumber,
        removal: Option<Outcome>,
        resolved: bool,
    } without { onion }
}

impl ChannelField {
    /// What the base leaves out of `channel`.
    pub fn all_of(channel: &super::Channel) -> impl Iterator<Item = Self> {
        let extras = channel.extras.iter();
        let extras =
            extras.map(|(&(carrier, id), extras)| Self::Extras(carrier, id, extras.clone()));
        let terms = Some(channel.close_terms).filter(|it| *it != CloseTerms::default());
        let single = terms
            .map(Self::CloseTerms)
            .into_iter()
            .chain(channel.splices.clone().map(Self::Splices));
        extras.chain(single).chain(channel.incoming.iter().flat_map(|htlc| {
            let blinding = htlc.blinding.clone().map(|it| Self::Blinding(htlc.id, it));
            blinding.into_iter().chain(htlc.hold.map(|it| Self::Hold(htlc.id, it)))
        }))
    }

    /// Puts it back into a channel that was made from its base.
    pub fn restore(self, channel: &mut super::Channel) {
        match self {
            Self::Extras(carrier, id, extras) => drop(channel.extras.insert((carrier, id), extras)),
            Self::Blinding(id, it) => channel.incoming_mut(id).blinding = Some(it),
            Self::CloseTerms(terms) => channel.close_terms = terms,
            Self::Splices(splices) => {
                channel.splices = Some(splices);
                let first = *channel.first_funding();
                let terms = Arc::make_mut(&mut channel.terms);
                terms.id = ChannelId::of_funding(first.outpoint);
                terms.first_capacity = first.capacity;
            }
            Self::Hold(id, it) => channel.incoming_mut(id).hold = Some(it),
        }
    }
}

impl From<super::Channel> for Image {
    fn from(channel: super::Channel) -> Self {
        Self(Channel::of(&channel), ChannelField::all_of(&channel).collect())
    }
}

impl From<Image> for super::Channel {
    fn from(Image(base, fields): Image) -> Self {
        let mut channel = base.into();
        fields.into_iter().for_each(|field| field.restore(&mut channel));
        channel
    }
}
