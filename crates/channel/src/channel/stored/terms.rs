//! A channel's terms and its first funding, as one frozen record.

use bitcoin::{Amount, OutPoint, ScriptBuf};
use serde::{Deserialize, Serialize};

use crate::{ChannelId, Funding, Msat, Point, Side};

/// What images, the list of channels and errands hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    funding: OutPoint,
    capacity: Amount,
    funder: Side,
    pushed: Msat,
    public: bool,
    alias_only: bool,
    minimum_depth: u32,
    local: Party,
    remote: Party,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Party {
    keys: Basepoints,
    dust_limit: Amount,
    reserve: Amount,
    delay: u16,
    htlc_minimum: Msat,
    max_accepted_htlcs: u16,
    max_in_flight: Msat,
    upfront_script: Option<ScriptBuf>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Basepoints {
    funding: Point,
    revocation: Point,
    payment: Point,
    delayed_payment: Point,
    htlc: Point,
}

impl Terms {
    /// The record of both. It leaves out what the terms have from their `first` funding.
    pub fn join(terms: &crate::Terms, first: &Funding) -> Terms {
        Terms {
            funding: first.outpoint,
            capacity: first.capacity,
            funder: terms.funder,
            pushed: terms.pushed,
            public: terms.public,
            alias_only: terms.alias_only,
            minimum_depth: terms.minimum_depth,
            local: Party::join(&terms.local, first.local_key),
            remote: Party::join(&terms.remote, first.remote_key),
        }
    }

    /// Undoes [`Terms::join`].
    pub fn split(self) -> (crate::Terms, Funding) {
        let Terms { funding: outpoint, capacity, local, remote, .. } = self;
        let ((local, local_key), (remote, remote_key)) = (local.split(), remote.split());
        let terms = crate::Terms {
            id: ChannelId::of_funding(outpoint),
            first_capacity: capacity,
            funder: self.funder,
            pushed: self.pushed,
            public: self.public,
            alias_only: self.alias_only,
            minimum_depth: self.minimum_depth,
            local,
            remote,
        };
        (terms, Funding { outpoint, capacity, local_key, remote_key })
    }
}

impl Party {
    fn join(party: &crate::Party, funding: Point) -> Party {
        let crate::Basepoints { revocation, payment, delayed_payment, htlc } = party.keys;
        Party {
            keys: Basepoints { funding, revocation, payment, delayed_payment, htlc },
            dust_limit: party.dust_limit,
            reserve: party.reserve,
            delay: party.delay,
            htlc_minimum: party.htlc_minimum,
            max_accepted_htlcs: party.max_accepted_htlcs,
            max_in_flight: party.max_in_flight,
            upfront_script: party.upfront_script.clone(),
        }
    }

    fn split(self) -> (crate::Party, Point) {
        let Basepoints { funding, revocation, payment, delayed_payment, htlc } = self.keys;
        let party = crate::Party {
            keys: crate::Basepoints { revocation, payment, delayed_payment, htlc },
            dust_limit: self.dust_limit,
            reserve: self.reserve,
            delay: self.delay,
            htlc_minimum: self.htlc_minimum,
            max_accepted_htlcs: self.max_accepted_htlcs,
            max_in_flight: self.max_in_flight,
            upfront_script: self.upfront_script,
        };
        (party, funding)
    }
}
