//! In doubt about a channel's state, the node never broadcasts to find out.
//!
//! If only disks speak for the store, all of them may be old. HTLCs long settled then look expired,
//! and the commitment that would enforce them may be revoked. So each channel stays in doubt, across
//! later takeovers too, until its peer's `channel_reestablish` agrees or the operator vouches for it.
//!
//! [`Certainty`] is the state, [`Certainty::after`] has every transition, and [`Link::clearance`] alone
//! says whether a commitment may go out. A shard's part is in `shard/doubt.rs`.

use std::collections::BTreeSet;

use picket_channel::{ChannelKey, Closure};

use crate::{Item, Link};

/// What the node itself knows of a channel's state. A peer's claim that it is old is the channel's
/// own [stop](picket_channel::Channel::stop).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Certainty {
    /// It is the latest.
    #[default]
    Sure,
    /// It is just as LND left it, and its peer has yet to agree. If it is old, the store is not at fault.
    AsImported,
    /// The store may have lost a later one.
    Doubted,
}

/// What the log can say about that.
#[derive(Clone, Copy, Debug)]
pub(crate) enum News {
    /// It has moved in, to a node that surely has not used it before, or that may have.
    Imported { is_first_use: bool },
    /// An [`Item::Doubt`]. A force close stands if a later batch than its own had committed.
    Doubt { close_stands: bool },
    /// An [`Item::Vouched`].
    Vouched,
}

impl Certainty {
    pub fn after(self, news: News) -> Self {
        match (self, news) {
            (_, News::Imported { is_first_use: true }) => Self::AsImported,
            (_, News::Imported { is_first_use: false }) => Self::Doubted,
            (Self::Sure, News::Doubt { close_stands: true }) => Self::Sure,
            (_, News::Doubt { .. }) => Self::Doubted,
            (_, News::Vouched) => Self::Sure,
        }
    }

    pub fn is_sure(self) -> bool {
        self == Self::Sure
    }
}

/// Whether our commitment may go out, and if not, what that leaves of the channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Clearance {
    Given,
    /// It is open, and no force close is logged.
    StaysOpen,
    /// Its force close was logged before the doubt, and the chain service withholds it.
    Withheld,
    /// It has closed in another way, and our commitment may not take the place of that.
    NoReplacement,
    /// It [may be refuted](Link::may_be_refuted), whoever vouches for it.
    Never,
}

impl Link {
    pub(crate) fn clearance(&self) -> Clearance {
        let is_cleared = self.certainty.is_sure() && !self.channel.is_stopped();
        match self.channel.closure() {
            _ if self.may_be_refuted() => Clearance::Never,
            _ if is_cleared => Clearance::Given,
            None => Clearance::StaysOpen,
            Some(Closure::Forced) => Clearance::Withheld,
            Some(_) => Clearance::NoReplacement,
        }
    }

    /// Whether it is open and its state may be old, so that the node will not close it by force.
    pub fn is_in_doubt(&self) -> bool {
        self.clearance() == Clearance::StaysOpen
    }

    /// Whether it was force-closed from a state that may be old, so that its commitment must wait.
    pub fn is_close_withheld(&self) -> bool {
        self.clearance() == Clearance::Withheld
    }

    pub(crate) fn learn(&mut self, news: News) {
        self.certainty = self.certainty.after(news);
    }
}

/// The closes that a doubt may reach.
#[derive(Debug, Default)]
pub(crate) struct RecentCloses {
    /// The channels that the latest batch of the log closed.
    last: BTreeSet<ChannelKey>,
    /// Those of the batch before. To an [`Item::Doubt`] that is read from the log, that was the last one.
    before: BTreeSet<ChannelKey>,
}

impl RecentCloses {
    /// `link` is the channel before this `closure`, if its image has come.
    pub fn note(&mut self, key: ChannelKey, closure: &Closure, link: Option<&Link>) {
        if *closure == Closure::Forced || link.is_none_or(|it| !it.channel.is_closed()) {
            self.last.insert(key);
        }
    }

    pub fn begin_batch(&mut self) {
        self.before = std::mem::take(&mut self.last);
    }

    /// Applies an [`Item::Doubt`] to one channel.
    pub fn put_in_doubt(&self, link: &mut Link) {
        // No `Vouched` follows for the closes that stand if 0.5.0 logged this.
        let is_recent =
            [&self.last, &self.before].iter().any(|it| it.contains(&link.channel.key()));
        let is_forced = link.channel.closure() == Some(&Closure::Forced);
        link.learn(News::Doubt { close_stands: is_forced && !is_recent });
        link.doubted_below = link.channel.counters().incoming_htlcs;
    }

    /// The items of a doubt in these channels.
    pub fn doubt<'a>(&self, links: impl Iterator<Item = &'a Link>) -> Vec<Item> {
        let closed = links.filter(|link| link.channel.is_closed() && link.certainty.is_sure());
        let standing = closed.map(|link| link.channel.key()).filter(|key| !self.last.contains(key));
        [Item::Doubt].into_iter().chain(standing.map(Item::Vouched)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::Certainty::*;
    use super::*;

    #[test]
    fn only_a_vouch_ends_a_doubt_and_only_a_standing_close_escapes_one() {
        for before in [Sure, AsImported, Doubted] {
            let after_doubt = |close_stands| before.after(News::Doubt { close_stands });
            assert_eq!(after_doubt(false), Doubted);
            assert_eq!(after_doubt(true), if before == Sure { Sure } else { Doubted });
            let imported = |is_first_use| before.after(News::Imported { is_first_use });
            assert_eq!([true, false].map(imported), [AsImported, Doubted]);
            assert_eq!(before.after(News::Vouched), Sure);
        }
    }
}
