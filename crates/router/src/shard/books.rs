//! The shard's part of the books. A settled forward books only its fee, on the incoming side, so
//! the rest is here: an outgoing HTLC that did not end as that assumed, and the node's own payments.

use std::collections::{HashMap, HashSet};

use picket_channel::{ChannelKey, HtlcId, Msat, Outcome, PaymentHash, Route, Source};
use picket_history::{Booking, Entry, Kind, Line};
use picket_onchain::Holdings;

use super::Shard;
use crate::{Link, Replica};

/// One shard's channels, for counting what the node owns.
#[derive(Debug, Default)]
pub struct Stock {
    /// Each channel's present and first worth.
    channels: Vec<(ChannelKey, Msat, Msat)>,
    spliced: Vec<(ChannelKey, bitcoin::SignedAmount)>,
    /// The incoming HTLCs that have no outcome yet, with the amounts that they forward.
    open: Vec<(Source, Msat)>,
    /// The sources of forwards that are undecided here, with their amounts.
    undecided: Vec<(Source, Msat)>,
    /// The sources of forwards that were paid here, until their own channels have logged it.
    paid: Vec<Source>,
}

impl Stock {
    /// Adds up those of all shards, which must have been taken at one position in the log.
    pub fn join(stocks: Vec<Self>) -> Holdings {
        let open: HashMap<_, _> =
            stocks.iter().flat_map(|stock| stock.open.iter().copied()).collect();
        let mut all = Holdings::default();
        for Stock { channels, spliced, undecided, paid, .. } in stocks {
            all.channels.extend(channels);
            all.spliced.extend(spliced);
            all.to_collect += paid.iter().filter_map(|source| open.get(source).copied()).sum();
            all.to_pay
                .extend(undecided.into_iter().filter(|(source, _)| !open.contains_key(source)));
        }
        all
    }
}

/// The forwards and own attempts that have ended at their source, ahead of the outgoing HTLC.
pub(crate) fn ended_ahead(state: &Replica) -> HashSet<Source> {
    let is_open = |source: &Source| {
        let htlc = state.link(source.channel).and_then(|it| it.channel.incoming_htlc(source.htlc));
        htlc.is_some_and(|htlc| !htlc.is_settled()) || state.own().onion(*source).is_some()
    };
    undecided(state.busy_links())
        .map(|(source, _)| source)
        .filter(|source| !is_open(source))
        .collect()
}

fn undecided<'a>(links: impl Iterator<Item = &'a Link>) -> impl Iterator<Item = (Source, Msat)> {
    let outgoing = links.flat_map(|link| link.channel.outgoing());
    outgoing.filter(|htlc| !htlc.is_resolved()).map(|htlc| (htlc.source, htlc.amount))
}

impl Shard {
    /// Between turns, this is what the log says.
    pub fn stock(&self) -> Stock {
        let forwards = undecided(self.state.links()).filter(|(source, _)| !source.is_own());
        let mut stock = Stock { undecided: forwards.collect(), ..Stock::default() };
        for link in self.state.links() {
            let (key, channel) = (link.channel.key(), &link.channel);
            stock.channels.push((key, channel.worth(), channel.first_worth()));
            stock.spliced.extend(channel.last_splice().map(|_| (key, channel.spliced())));
            stock.open.extend(channel.incoming().filter_map(|htlc| match htlc.route()? {
                Route::Forward { amount, .. } => {
                    Some((Source { channel: key, htlc: htlc.id }, *amount))
                }
                _ => None,
            }));
            let paid = link.outcomes.iter().filter(|(_, it)| matches!(it, Outcome::Fulfilled(_)));
            stock.paid.extend(paid.map(|(source, _)| *source));
        }
        stock
    }

    /// After a takeover: finds which of this shard's forwards are among those that [`ended_ahead`].
    pub(crate) fn resume_books(&mut self, busy: &[ChannelKey], ended: &HashSet<Source>) {
        let sources = undecided(busy.iter().filter_map(|key| self.state.link(*key)))
            .map(|(source, _)| source);
        self.collected = sources.filter(|source| ended.contains(source)).collect();
    }

    /// Books the end of the outgoing HTLC `id`. Of its `amount`, an own payment delivers `delivered`.
    pub(super) fn book_resolved(
        &mut self,
        (key, id): (ChannelKey, HtlcId),
        source: Source,
        outcome: &Outcome,
        (amount, delivered): (Msat, Msat),
    ) {
        // A preimage may have gone ahead of a close, which then fails the HTLC.
        let is_collected =
            self.collected.remove(&source) || matches!(outcome, Outcome::Fulfilled(_));
        let htlc = self.channel(key).and_then(|channel| channel.outgoing_htlc(id));
        let (hash, is_paid) = (htlc.map(|htlc| htlc.hash), htlc.is_some_and(|htlc| htlc.is_paid()));
        if source.is_own() && is_collected {
            self.book_payment(key, hash, (amount, delivered));
        }
        if !is_paid && is_collected {
            let line = self.line(key, Kind::HtlcCredit, amount.0 as i64, hash);
            self.remember(Entry::Booking(Booking::Credit((source.channel.0, source.htlc.0), line)));
        }
    }

    pub(super) fn book_payment(
        &mut self,
        key: ChannelKey,
        hash: Option<PaymentHash>,
        (amount, delivered): (Msat, Msat),
    ) {
        let fee = amount.saturating_sub(delivered);
        self.book(key, Kind::Payment, -((amount - fee).0 as i64), hash);
        self.book(key, Kind::PaymentFee, -(fee.0 as i64), hash);
    }

    /// The outgoing channel's balance never paid this forward, so its close books the amount as lost.
    pub(super) fn book_lost_forward(&mut self, key: ChannelKey, amount: Msat, hash: PaymentHash) {
        self.book(key, Kind::HtlcCredit, amount.0 as i64, Some(hash));
    }

    /// Books an incoming HTLC that pays this node, in the turn that gives it its preimage.
    pub(super) fn book_receipt(&mut self, source: Source) {
        let htlc = self.channel(source.channel).and_then(|it| it.incoming_htlc(source.htlc));
        if let Some((amount, hash)) = htlc.map(|htlc| (htlc.amount, htlc.hash)) {
            self.book(source.channel, Kind::Receipt, amount.0 as i64, Some(hash));
        }
    }

    /// Notes that an incoming HTLC was failed while its outgoing one may yet be paid.
    pub(super) fn book_stranded(&mut self, source: Source) {
        self.remember(Entry::Booking(Booking::Stranded((source.channel.0, source.htlc.0))));
    }

    fn book(&mut self, key: ChannelKey, kind: Kind, change_msat: i64, hash: Option<PaymentHash>) {
        if change_msat != 0 {
            self.remember(Entry::Booking(Booking::Line(self.line(key, kind, change_msat, hash))));
        }
    }

    fn line(
        &self,
        key: ChannelKey,
        kind: Kind,
        change_msat: i64,
        hash: Option<PaymentHash>,
    ) -> Line {
        let scid = self.channel(key).and_then(|channel| channel.usable_id()).map(|scid| scid.0);
        Line {
            scid,
            reference: hash.map(|hash| hash.0),
            ..Line::new(self.now.unix_ms, kind, change_msat)
        }
    }
}
