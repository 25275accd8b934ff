//! Going live: one record makes all the arrivals the node's own, before any shard runs.

use picket_channel::{Channel, Msat};
use picket_history::{Booking, Entry, Kind, Line};

use super::{Arrival, Decision, Move, Phase, Progress};
use crate::doubt::News;
use crate::own::{Change, Counters};
use crate::{Bounds, Item, Link, Peer, Policy};

impl Move {
    /// If the move is committed, the items to apply to `state`, and the rest of their record.
    pub fn adopt(
        &self,
        own: &crate::own::Book,
        least_expiry_delta: u16,
        unix_ms: u64,
    ) -> Option<(Vec<Item>, Decision)> {
        self.require(&[Phase::Committed]).ok()?;
        let counters = Counters { payments: self.payments.count, ..own.counters };
        let mut items = vec![Item::Own(Change::Counters(counters))];
        let mut decision = Decision::from(Progress { phase: Phase::Live, ..self.progress });
        for arrival in self.arrivals() {
            let link = arrival.link(least_expiry_delta, self.was_never_live);
            items.extend(arrival.items_with(Link { burn: self.burn(&arrival.channel), ..link }));
            decision.entries.extend(opening_line(&arrival.channel, unix_ms));
        }
        Some((items, decision))
    }

    fn burn(&self, channel: &Channel) -> Msat {
        let capacity = Msat::from(channel.funding().capacity);
        capacity.saturating_sub(*self.least_payouts.get(&channel.key()).unwrap_or(&capacity))
    }
}

impl Arrival {
    /// What makes the channel and its peer a state's own.
    pub fn items(&self, least_expiry_delta: u16) -> [Item; 2] {
        self.items_with(self.link(least_expiry_delta, false))
    }

    fn items_with(&self, link: Link) -> [Item; 2] {
        let mut peer = Peer::default();
        peer.set_announced(&self.addresses);
        [peer.item(self.channel.peer()), Item::Link(link.into())]
    }

    fn link(&self, least_expiry_delta: u16, is_first_use: bool) -> Link {
        let (mut link, counters) = (Link::new(self.channel.clone()), self.channel.counters());
        link.learn(News::Imported { is_first_use });
        link.probation = Some((counters.received, counters.sent));
        link.peer_update.clone_from(&self.peer_update);
        link.inbound_fees.current = self.inbound_fee;
        link.set_update(self.update);
        if let Some(update) = self.update {
            link.policies.current = Some(Policy {
                base_msat: update.base_msat,
                rate_ppm: update.rate_ppm,
                expiry_delta: update.expiry_delta.max(least_expiry_delta),
            });
            let (least, most) = link.bounds.range(self.channel.terms(), self.channel.funding());
            link.bounds = Bounds {
                min: Some(update.htlc_minimum).filter(|it| *it > least),
                max: Some(update.htlc_maximum).filter(|it| *it < most),
                // LND also disables a channel whose peer is away.
                is_disabled: false,
            };
        }
        link
    }
}

fn opening_line(channel: &Channel, unix_ms: u64) -> Option<Entry> {
    let line = Line {
        scid: channel.scid().map(|scid| scid.0),
        note: "moved in from LND".into(),
        ..Line::new(unix_ms, Kind::OpeningBalance, channel.worth().0.cast_signed())
    };
    (channel.worth() > Msat::ZERO).then_some(Entry::Booking(Booking::Line(line)))
}
