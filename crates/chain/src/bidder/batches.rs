//! Decides when a batch that is out may change.
//!
//! A replacement pays 1 sat/vB more on all of it. Preimages can come one by one, so a batch that
//! took in each at once would cost the square of their number.

use std::collections::{BTreeMap, HashMap, HashSet};

use bitcoin::FeeRate;
use picket_onchain::Claim;

use super::build::INCREMENT;
use super::{Bidder, Wanted};

impl Bidder<'_> {
    /// The claims to pursue in this pass.
    pub(super) fn batches(&self, claims: Vec<Wanted>) -> Vec<Wanted> {
        let is_new = |Wanted { claim, .. }: &Wanted| {
            claim.kin.is_some() && self.purse.attempts_for(claim).is_empty()
        };
        let (new, mut claims): (Vec<_>, Vec<_>) =
            self.keep_batches_whole(claims).into_iter().partition(is_new);
        let mut standing = BTreeMap::<_, Vec<_>>::new();
        for (place, Wanted { key, claim, .. }) in claims.iter().enumerate() {
            standing.entry((*key, claim.kin)).or_default().push(place);
        }
        for wanted in new {
            let kin = standing.get(&(wanted.key, wanted.claim.kin)).into_iter().flatten();
            let joined = kin.filter_map(|&at| Some((at, self.join(&claims[at], &wanted.claim)?)));
            let best = joined.min_by_key(|(at, _)| self.is_fresh(&claims[*at].claim));
            match best.map(|(at, joined)| (self.is_fresh(&claims[at].claim), at, joined)) {
                Some((true, at, _)) if self.waits(&wanted.claim, &claims[at].claim) => {}
                Some((is_fresh, at, joined)) if !is_fresh || self.lacks_coin(&wanted.claim) => {
                    claims[at].claim = joined;
                }
                _ => claims.push(wanted),
            }
        }
        claims
    }

    /// `batch` with the outputs of `new`, if it has room and could pay to replace itself.
    fn join(&self, Wanted { claim: batch, .. }: &Wanted, new: &Claim) -> Option<Claim> {
        let mut joined = batch.has_room_for(new).then(|| batch.clone())?;
        let own = self.purse.attempts_for(batch);
        (joined.absorb(new) && self.can_pay(&joined, FeeRate::ZERO, &own)).then_some(joined)
    }

    /// Whether `batch` is out as it is, and was bid at this tip. Any other is about to be replaced.
    fn is_fresh(&self, batch: &Claim) -> bool {
        let own = self.purse.attempts_for(batch);
        self.purse.covers(batch, &own)
            && own.iter().all(|it| self.purse.was_bid_at(it, self.height))
    }

    /// Whether `new` leaves a fresh `batch` alone until the next block. What waits adds up, so a batch
    /// grows by a share at each replacement, and there are few.
    fn waits(&self, new: &Claim, batch: &Claim) -> bool {
        let replacing = INCREMENT * self.package_weight(batch);
        !new.is_pressing(self.height)
            || self.lacks_coin(new) && new.price_of_haste(self.height) < replacing
    }

    fn lacks_coin(&self, claim: &Claim) -> bool {
        claim.needs_coin() && !self.purse.has_plenty()
    }

    /// Joins the claims that share a standing batch, if one of them could not pay to replace it.
    fn keep_batches_whole(&self, claims: Vec<Wanted>) -> Vec<Wanted> {
        let batches_of = |claim: &Claim| {
            let mut own = self.purse.attempts_for(claim);
            own.retain(|txid| claim.parent.is_none() && !self.purse.attempt(txid).is_contested);
            own
        };
        let too_dear = claims.iter().flat_map(|Wanted { claim, .. }| {
            Some(batches_of(claim)).filter(|own| !self.can_pay(claim, FeeRate::ZERO, own))
        });
        let too_dear: HashSet<_> = too_dear.flatten().collect();
        let (mut joined, mut places) = (Vec::<Wanted>::new(), HashMap::new());
        for wanted in claims {
            let batch = batches_of(&wanted.claim).into_iter().find(|txid| too_dear.contains(txid));
            let place = batch.map(|txid| *places.entry(txid).or_insert(joined.len()));
            let first = place.and_then(|place| joined.get_mut(place));
            if !first.is_some_and(|first| first.claim.absorb(&wanted.claim)) {
                joined.push(wanted);
            }
        }
        joined
    }
}
