//! The same updates on each of a channel's fundings. All must be able to bear every one.

use bitcoin::{Amount, SignedAmount};

use super::Channel;
use crate::commitment::Contents;
use crate::{Funding, Msat, Side, Splice};

/// How the commitments on one funding differ from those on the funding in force.
#[derive(Clone, Copy)]
pub(super) struct Backing {
    pub capacity: Amount,
    local_change: SignedAmount,
    remote_change: SignedAmount,
    local_reserve: Amount,
    remote_reserve: Amount,
    /// What the peer must keep, by the mildest rule that an implementation has.
    pub enforced_reserve: Amount,
}

impl Backing {
    /// The balance that `side` has here, when it has that of `contents` on the funding in force.
    pub fn balance(&self, contents: &Contents, side: Side) -> Msat {
        self.shift(contents.balance(side), side)
    }

    pub fn shift(&self, balance: Msat, side: Side) -> Msat {
        balance.changed(if side == Side::Local { self.local_change } else { self.remote_change })
    }

    /// Likewise, the whole commitment.
    pub fn contents(&self, contents: &Contents) -> Contents {
        let [local, remote] = [Side::Local, Side::Remote].map(|side| self.balance(contents, side));
        Contents { local, remote, ..contents.clone() }
    }

    /// What `side` keeps, by the strictest rule.
    pub fn reserve(&self, side: Side) -> Amount {
        if side == Side::Local { self.local_reserve } else { self.remote_reserve }
    }
}

impl Channel {
    /// The funding in force, and then each candidate.
    pub(super) fn backings(&self) -> impl Iterator<Item = Backing> {
        let candidates = self.candidates().iter().map(|it| self.backing_of(it));
        std::iter::once(self.backing()).chain(candidates)
    }

    fn backing(&self) -> Backing {
        let unchanged = SignedAmount::ZERO;
        let spliced = self.backing_after(self.funding().capacity, unchanged, unchanged);
        let (local_reserve, remote_reserve) = (self.terms.local.reserve, self.terms.remote.reserve);
        match self.last_splice() {
            Some(_) => spliced,
            None => Backing {
                local_reserve,
                remote_reserve,
                enforced_reserve: remote_reserve,
                ..spliced
            },
        }
    }

    pub(super) fn backing_of(&self, splice: &Splice) -> Backing {
        self.backing_after(splice.funding.capacity, splice.ours.change, splice.remote_change)
    }

    /// After a splice, LDK and Eclair reserve a hundredth of the capacity, and at least a dust limit.
    /// Core Lightning does too, unless less was agreed at the opening.
    pub(super) fn backing_after(
        &self,
        capacity: Amount,
        local_change: SignedAmount,
        remote_change: SignedAmount,
    ) -> Backing {
        let reserve = (capacity / 100).max(self.dust_limit());
        Backing {
            capacity,
            local_change,
            remote_change,
            local_reserve: reserve,
            remote_reserve: reserve,
            enforced_reserve: (capacity / 100).min(self.terms.remote.reserve),
        }
    }

    /// What `side` must keep on the funding in force. After a splice, that is not what the terms say.
    pub fn reserve(&self, side: Side) -> Amount {
        self.backing().reserve(side)
    }

    /// The capacity that limits go by: that of the smallest funding which may come to back the channel.
    pub fn least_capacity(&self) -> Amount {
        let candidates = self.candidates().iter().map(|it| it.funding.capacity);
        candidates.fold(self.funding().capacity, Amount::min)
    }

    /// What the peer is sure to keep, whichever funding confirms.
    pub fn enforced_reserve(&self) -> Amount {
        self.backings().map(|it| it.enforced_reserve).min().expect("one is in force")
    }

    /// What we may not spend, if the commitment has so many HTLC `outputs`.
    pub(super) fn kept_back(
        &self,
        backing: &Backing,
        contents: &Contents,
        outputs: usize,
    ) -> Amount {
        let buffer = (self.terms.funder == Side::Local).then(|| {
            let (incoming, _) = contents.offered_by(Side::Remote);
            self.terms.fee_buffer(backing.capacity, contents.feerate, outputs, incoming)
        });
        backing.local_reserve + buffer.unwrap_or_default()
    }

    /// Every funding that the chain may show a spend of: in force, to come, or replaced.
    pub fn known_fundings(&self) -> impl Iterator<Item = &Funding> {
        let candidates = self.candidates().iter().map(|it| &it.funding);
        let replaced = self.replaced().iter().map(|it| &it.funding);
        std::iter::once(self.funding()).chain(candidates).chain(replaced)
    }
}
