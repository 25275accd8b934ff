//! A channel's image: a frozen base, and tagged fields.
//!
//! Level 1's image, which is only read, is the base followed by other items that have the same effect.

use picket_channel::stored::{Channel, ChannelField};
use picket_channel::{Extras, HtlcId, Msat, Outcome, Source};
use picket_format::{Frozen, frozen};
use picket_gossip::{PeerUpdate, Update};
use serde::{Deserialize, Serialize};

use super::Item;
use crate::doubt::Certainty;
use crate::policy::InboundFees;
use crate::{Bounds, Policy, keep_old_policy};

frozen! {
    pub(super) struct Link of crate::Link {
        channel: Channel,
        policies: Policies,
        outcomes: std::collections::BTreeMap<Source, Outcome>,
        update: Option<Update>,
        peer_update: Option<PeerUpdate>,
        swept: bool,
        #[serde(rename = "in_doubt")]
        certainty: bool,
    } without {
        burn, bounds, doubted_below, outcome_extras, inbound_fees, probation, asked
    }
}

/// The base says only whether the channel is in doubt. [`LinkField::AsImported`] has the rest.
impl Frozen<Certainty> for bool {
    fn of(certainty: &Certainty) -> bool {
        !certainty.is_sure()
    }
}

impl From<bool> for Certainty {
    fn from(is_in_doubt: bool) -> Self {
        if is_in_doubt { Self::Doubted } else { Self::Sure }
    }
}

frozen! {
    struct Policies of crate::policy::Policies {
        current: Option<Policy>,
        previous: Option<Policy>,
        changed_unix_s: u32,
    } without { earlier }
}

/// A new field is a new last variant, written only where it is not the default.
#[derive(Serialize, Deserialize)]
pub(super) enum LinkField {
    EarlierPolicies(Vec<(Option<Policy>, u32)>),
    Bounds(Bounds),
    DoubtedBelow(u64),
    Burn(Msat),
    Channel(ChannelField),
    OutcomeExtras(Source, Extras),
    InboundFees((i32, i32), Vec<((i32, i32), u32)>),
    Probation((Msat, Msat)),
    // Level 3 begins here.
    AsImported,
    Asked(HtlcId),
}

impl LinkField {
    /// What the base leaves out of `link`, as far as it still matters at `unix_s`.
    fn all_of(link: &crate::Link, unix_s: u32) -> Vec<Self> {
        let mut earlier = link.policies.earlier.clone();
        keep_old_policy(&mut earlier, None, unix_s);
        let has_doubted = link.channel.incoming().any(|htlc| htlc.id.0 < link.doubted_below);
        let (inbound, mut earlier_inbound) =
            (link.inbound_fee(), link.inbound_fees.earlier.clone());
        keep_old_policy(&mut earlier_inbound, None, unix_s);
        let has_inbound = inbound != (0, 0) || !earlier_inbound.is_empty();
        let single = [
            (!earlier.is_empty()).then_some(Self::EarlierPolicies(earlier)),
            (link.bounds != Bounds::default()).then_some(Self::Bounds(link.bounds)),
            has_doubted.then_some(Self::DoubtedBelow(link.doubted_below)),
            (link.burn > Msat::ZERO).then_some(Self::Burn(link.burn)),
            has_inbound.then_some(Self::InboundFees(inbound, earlier_inbound)),
            link.probation.filter(|_| link.is_on_probation()).map(Self::Probation),
            (link.certainty == Certainty::AsImported).then_some(Self::AsImported),
        ];
        let extras = link.outcome_extras.clone().into_iter();
        (single.into_iter().flatten())
            .chain(ChannelField::all_of(&link.channel).map(Self::Channel))
            .chain(link.asked.iter().copied().map(Self::Asked))
            .chain(extras.map(|(source, extras)| Self::OutcomeExtras(source, extras)))
            .collect()
    }
}

pub(super) fn restore(base: Link, fields: Vec<LinkField>) -> Box<crate::Link> {
    let mut link = Box::new(crate::Link::from(base));
    for field in fields {
        match field {
            LinkField::EarlierPolicies(earlier) => link.policies.earlier = earlier,
            LinkField::Bounds(bounds) => link.bounds = bounds,
            LinkField::DoubtedBelow(id) => link.doubted_below = id,
            LinkField::Burn(burn) => link.burn = burn,
            LinkField::Probation(counters) => link.probation = Some(counters),
            LinkField::AsImported => link.certainty = Certainty::AsImported,
            LinkField::Asked(htlc) => _ = link.asked.insert(htlc),
            LinkField::Channel(field) => field.restore(&mut link.channel),
            LinkField::OutcomeExtras(source, it) => drop(link.outcome_extras.insert(source, it)),
            LinkField::InboundFees(current, earlier) => {
                link.inbound_fees = InboundFees { current, earlier };
                link.set_update(link.update);
            }
        }
    }
    link
}

/// Adds the image of `link` as of `unix_s` to `record`.
pub(crate) fn write(link: &crate::Link, unix_s: u32, record: &mut Vec<u8>) {
    Item::LinkImage(Box::new(Link::of(link)), LinkField::all_of(link, unix_s)).write(record);
}

/// Level 1's `bound` belongs to the last image among the `items` before it.
pub(super) fn restore_doubted_below(items: &mut [crate::Item], bound: Source) {
    for item in items.iter_mut().rev() {
        if let crate::Item::Link(link) = item {
            return link.doubted_below = bound.htlc.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::State;

    const NOW: u32 = 1_800_000_000;
    const BOUNDS: Bounds = Bounds { min: Some(Msat(5)), max: None, is_disabled: true };

    fn policy(base_msat: u32) -> Policy {
        Policy { base_msat, rate_ppm: 1, expiry_delta: 40 }
    }

    /// A channel with an incoming HTLC, and all else that level 1 has no field for.
    fn link() -> crate::Link {
        let mut link = crate::Link::new(picket_golden::value::<Channel>(&[]).into());
        (1..=3).for_each(|step| link.policies.replace(policy(step), NOW + step));
        crate::Link { bounds: BOUNDS, doubted_below: u64::MAX, burn: Msat(9), ..link }
    }

    fn assert_restores_the_link(image: &[u8]) {
        let mut state = State::default();
        crate::stored::read(image).unwrap().into_iter().for_each(|item| state.apply(item));
        assert_eq!(format!("{:?}", state.links().next().unwrap()), format!("{:?}", link()));
    }

    #[test]
    fn an_image_restores_the_whole_channel() {
        let mut record = Vec::new();
        write(&link(), NOW + 5, &mut record);
        assert_restores_the_link(&record);
    }

    #[test]
    fn a_later_image_keeps_the_terms_that_others_share() {
        let mut state = State::default();
        let mut terms_after = |link| {
            state.apply(crate::Item::Link(Box::new(link)));
            state.links().next().unwrap().channel.shared_terms()
        };
        let first = terms_after(link());
        assert!(std::sync::Arc::ptr_eq(&first, &terms_after(link())));
    }

    #[test]
    fn so_do_the_items_that_0_6_0_wrote() {
        let (key, mut first) = (link().channel.key(), crate::Link::new(link().channel));
        first.policies.replace(policy(1), NOW + 1);
        let items = [
            Item::Link(Box::new(Link::of(&first))),
            Item::Policy(key, policy(2), NOW + 2),
            Item::Policy(key, policy(3), NOW + 3),
            Item::Bounds(key, BOUNDS),
            Item::Acknowledged(Source::OWN, Source { channel: key, htlc: HtlcId(u64::MAX) }),
            Item::Burn(key, Msat(9)),
        ];
        assert_restores_the_link(&postcard::to_stdvec(&items).unwrap());
    }
}
