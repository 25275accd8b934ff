//! Opens the books, books closed channels, and counts what the node owns.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

use bitcoin::{Amount, TxOut};
use picket_channel::{ChannelKey, Height, ShortChannelId};
use picket_format::Level;
use picket_history::clock::unix_ms;
use picket_history::{Booking, Kind, Line};
use picket_onchain::Holdings;
use picket_suspects::{Suspect, blame};

use super::Running;
use crate::books::pruning::{self, Pruning};
use crate::books::{Classifier, Step, forgotten_sweeps, msat, outputs, swept, total, written};
use crate::node::Audit;
use crate::state::{Digest, Record};
use crate::{Coin, Purse, State, Worth};

/// A node whose workers are too busy to be counted is not asked again sooner.
const OPEN_AGAIN_AFTER: Duration = Duration::from_secs(5);

impl Running {
    /// Books the opening balance, once in the node's life.
    pub(super) fn open_books(&mut self) {
        let is_due = self.opening_tried.is_none_or(|at| at.elapsed() >= OPEN_AGAIN_AFTER);
        if self.journal.state().books.is_open || self.tip().is_none() || !is_due {
            return;
        }
        self.opening_tried = Some(Instant::now());
        let past = self.classified(|classifier| classifier.past());
        let mut bookings: Vec<_> = past.into_iter().map(Booking::Connected).collect();
        self.journal.node.hold_channels(&mut |holdings| {
            let worth = self.worth(holdings, &HashMap::new());
            let balance_msat = worth.total_msat() + holdings.in_transit_msat(|_| false);
            bookings.push(Booking::Opening(Line::new(
                unix_ms(),
                Kind::OpeningBalance,
                balance_msat,
            )));
            self.journal.book(Record::Books(Step::Opened), std::mem::take(&mut bookings));
        });
    }

    fn classified<T>(&self, read: impl FnOnce(Classifier) -> T) -> T {
        read(Classifier::new(&self.journal.state(), &self.fundings, &self.wallet, unix_ms()))
    }

    /// Logs a block that the wallet has seen, with its lines.
    pub(super) fn book_connected(&mut self, mut digest: Digest) {
        let may_prune = digest.height.0.is_multiple_of(pruning::EVERY_BLOCKS);
        let is_idle = digest.wallet.is_none() && digest.sightings.is_empty();
        let block = (!is_idle).then(|| self.classified(|it| it.connect(&mut digest)));
        let is_open = self.journal.state().books.is_open;
        let block = block.filter(|block| is_open && !block.lines.is_empty());
        if is_open {
            digest.lines = Some(block.as_ref().map_or(Vec::new(), |block| block.lines.clone()));
        }
        self.journal.book(Record::Connected(digest), Vec::from_iter(block.map(Booking::Connected)));
        if may_prune {
            self.prune();
        }
    }

    /// Logs fundings that a block which is connected already turns out to hold, with their lines.
    pub(super) fn book_funded(&self, block: Height, places: Vec<(ChannelKey, ShortChannelId)>) {
        let lines = self.classified(|it| it.fund(block, &places));
        let bookings = lines.iter().cloned().map(Booking::Line).collect();
        let is_booked = self.journal.state().booked.contains_key(&block);
        let mut record = Record::Amended { block, places, lines };
        if !is_booked || !self.journal.allows(Level::FOUR) {
            let mut state = self.journal.state().clone();
            state.change(record);
            state.booked.retain(|at, _| is_booked || *at != block);
            record = Record::Image(Box::new(state));
        }
        self.journal.book(record, bookings);
    }

    fn prune(&mut self) {
        let state = self.journal.state();
        let pruning = Pruning::plan(&state, &self.wallet).filter(|_| state.books.is_open);
        drop(state);
        if let Some(pruning) = pruning {
            self.journal.record(Record::Pruned(pruning));
            self.wallet.reload(&self.journal.state());
        }
    }

    /// Logs that the tip has left the chain.
    pub(super) fn book_disconnected(&self) {
        let (state, unix_ms) = (self.journal.state(), unix_ms());
        let tip = state.tip().filter(|_| state.books.is_open);
        let booking = tip.and_then(|(height, _)| match state.booked.get(&height) {
            None => Some(Booking::Disconnected(height.0, unix_ms)),
            Some(lines) if lines.is_empty() => None,
            Some(lines) => {
                let reversals = lines.iter().map(|line| line.clone().reversal(unix_ms));
                Some(Booking::Undone(height.0, reversals.collect()))
            }
        });
        // Such a sweep is a deposit if it confirms again, and otherwise LND's to make.
        let taken_back = forgotten_sweeps(&state).map(|sweep| Line {
            scid: sweep.scid,
            reference: sweep.reference,
            ..Line::new(unix_ms, Kind::OpeningBalance, -sweep.moved_msat)
        });
        let bookings = booking.into_iter().chain(taken_back.map(Booking::Line)).collect();
        drop(state);
        self.journal.book(Record::Disconnected, bookings);
    }

    /// Brings the lines of every closed channel up to date. Returns, for those whose outputs are
    /// known, what is unswept and what the channel was worth.
    pub(super) fn book_closes(&mut self) -> HashMap<ChannelKey, (Amount, i64)> {
        let state = self.journal.state();
        let abandoned = state.closes.keys().filter(|key| state.is_overdue(**key));
        let keys: BTreeSet<_> = state
            .trails
            .keys()
            .chain(state.books.settled.keys())
            .chain(abandoned)
            .copied()
            .collect();
        drop(state);
        keys.into_iter().filter_map(|key| Some((key, self.book_close(key, false)?))).collect()
    }

    /// What a channel gained is lost while its funding is given up, or if it `is_last` seen without one.
    fn book_close(&mut self, key: ChannelKey, is_last: bool) -> Option<(Amount, i64)> {
        let _blamed = blame(Suspect::Close(key.0));
        let state = self.journal.state();
        let is_lost = state.is_overdue(key) || is_last && !state.is_funded(key);
        let is_unowned = self.closes.is_unowned(key);
        if !state.trails.contains_key(&key) && self.unswept_of_arrival(&state, key).is_some() {
            // A reorganisation has undone the cheat. The channel may have gone live, and be open.
            drop(state);
            self.settle(key, BTreeMap::new());
            return None;
        }
        let enforcer = self.closes.enforcer(key).filter(|_| state.books.is_open)?;
        let mut is_of_commitment = false;
        let (mut items, unswept) = match state.trails.get(&key) {
            Some(trail) => {
                let settlement = enforcer.settlement(trail, |output| self.wallet.owns(output))?;
                is_of_commitment = settlement.is_of_commitment;
                (settlement.items, Some(settlement.unswept))
            }
            None => {
                let channel = enforcer.channel();
                let earned = msat(channel.worth())
                    - msat(channel.first_worth())
                    - channel.spliced().to_sat() * 1000;
                (
                    BTreeMap::from_iter((is_lost && earned != 0).then_some((Kind::Lost, -earned))),
                    None,
                )
            }
        };
        // A reorganisation may have undone a splice that is in force, and let an older funding be spent.
        let undone_msat =
            (enforcer.channel().spliced() - state.splices.change(key)).to_sat() * 1000;
        if unswept.is_some() && undone_msat != 0 && !is_of_commitment {
            let kind = Some(Kind::Penalty).filter(|it| items.contains_key(it));
            *items.entry(kind.unwrap_or(Kind::UnknownClose)).or_default() += undone_msat;
        }
        let worth_msat = msat(enforcer.channel().worth()) - undone_msat;
        // Going live books every channel's opening balance, and this one is then taken back.
        let is_arrival = is_unowned && unswept.is_some();
        items.extend(is_arrival.then_some((Kind::OpeningBalance, worth_msat)));
        drop(state);
        self.settle(key, items);
        Some((unswept?, worth_msat))
    }

    /// Books whatever makes a channel's lines add up to `items`.
    fn settle(&self, key: ChannelKey, items: BTreeMap<Kind, i64>) {
        let before = self.journal.state().books.settled.get(&key).cloned().unwrap_or_default();
        if items != before {
            let kinds: BTreeSet<_> = items.keys().chain(before.keys()).collect();
            let of = |items: &BTreeMap<Kind, i64>, kind| items.get(kind).copied().unwrap_or(0);
            let changes =
                kinds.into_iter().map(|kind| (*kind, of(&items, kind) - of(&before, kind)));
            let lines = self.close_lines(key, changes);
            self.journal.book(Record::Books(Step::Settled(key, items)), lines);
        }
    }

    fn close_lines(
        &self,
        key: ChannelKey,
        changes: impl Iterator<Item = (Kind, i64)>,
    ) -> Vec<Booking> {
        let state = self.journal.state();
        let scid = state.closes.get(&key).and_then(|close| close.scid);
        let scid = scid.or(state.fundings.get(&key).copied()).map(|scid| scid.0);
        let reference = state.trails.get(&key).map(|trail| written(trail.txid));
        let address = || {
            let script_pubkey = self.closes.delivery_script(key)?.into();
            Some(self.wallet.address_of(&TxOut { value: Amount::ZERO, script_pubkey })?.to_string())
        };
        let line = |(kind, change_msat)| Line {
            scid,
            reference,
            note: (kind == Kind::Withdrawal).then(address).flatten().unwrap_or_default(),
            ..Line::new(unix_ms(), kind, change_msat)
        };
        changes.filter(|(_, change_msat)| *change_msat != 0).map(line).map(Booking::Line).collect()
    }

    /// The last lines of a channel that is about to be forgotten: what was given up.
    pub(super) fn write_off(&mut self, key: ChannelKey) -> Vec<Booking> {
        let unswept = self.book_close(key, true).map_or(0, |(unswept, _)| msat(unswept));
        let state = self.journal.state();
        let changes = match self.unswept_of_arrival(&state, key) {
            None => vec![(Kind::Dust, -unswept)],
            // Its move is undone, so that is not lost, but LND's again.
            Some(unswept) => {
                let penalty = state.books.settled[&key].get(&Kind::Penalty).copied();
                let penalty = penalty.unwrap_or(0).min(unswept);
                vec![(Kind::Penalty, -penalty), (Kind::OpeningBalance, penalty - unswept)]
            }
        };
        drop(state);
        self.close_lines(key, changes.into_iter())
    }

    /// What the books have of a channel that was enforced while it was moving in.
    pub(super) fn unswept_of_arrival(&self, state: &State, key: ChannelKey) -> Option<i64> {
        let items = state.books.settled.get(&key)?;
        let swept = state.trails.get(&key).map_or(0, |trail| msat(swept(trail, &self.wallet)));
        items.contains_key(&Kind::OpeningBalance).then(|| items.values().sum::<i64>() - swept)
    }

    /// Counts the wallet's coins, the channels' balances and the outputs of closed channels.
    fn worth(&self, holdings: &Holdings, closes: &HashMap<ChannelKey, (Amount, i64)>) -> Worth {
        let state = self.journal.state();
        let wallet_msat = self.wallet.coins().iter().map(|coin| msat(coin.value)).sum();
        let mut total = Worth { wallet_msat, ..Worth::default() };
        for &(key, worth, first_worth) in &holdings.channels {
            // A splice counts from its block, as its coins do.
            let in_force = holdings.spliced.get(&key).copied().unwrap_or_default();
            let worth_msat = msat(worth) + (state.splices.change(key) - in_force).to_sat() * 1000;
            let booked: i64 = state.books.settled.get(&key).iter().flat_map(|it| it.values()).sum();
            if let Some((unswept, reviewed_msat)) = closes.get(&key) {
                // A preimage may be on its way here from the shard.
                total.unswept_msat += msat(*unswept) + worth_msat - reviewed_msat;
            } else if let Some(trail) = state.trails.get(&key) {
                // Which outputs are ours is not known yet, so it stays at its value in the books.
                total.unswept_msat += worth_msat + booked - msat(swept(trail, &self.wallet));
            } else if state.fundings.contains_key(&key) {
                total.channels_msat += worth_msat + booked;
            } else {
                total.channels_msat += worth_msat + booked - msat(first_worth);
            }
        }
        let is_owned = |key| holdings.channels.iter().any(|(owned, ..)| *owned == key);
        let of_arrival = |key| self.unswept_of_arrival(&state, key).filter(|_| !is_owned(key));
        total.unswept_msat +=
            state.books.settled.keys().copied().filter_map(of_arrival).sum::<i64>();
        total
    }

    pub(super) fn audit(&mut self, audit: Audit) {
        self.open_books();
        if self.journal.state().books.is_open {
            let (closes, mut audit) = (self.book_closes(), Some(audit));
            self.journal.node.hold_channels(&mut |holdings| {
                audit
                    .take()
                    .into_iter()
                    .for_each(|audit| audit(self.worth(holdings, &closes), holdings));
            });
        }
    }

    pub(crate) fn purse(&self) -> Option<Purse> {
        let reserved = self.taken();
        let splices = self.splices_out().map(|(_, splice)| splice);
        let splices = Vec::from_iter(splices.filter(|it| it.ours != Default::default()));
        let (mempools, state) = (self.follower.mempools(), self.journal.state());
        let live = state.live_attempts().map(|(_, attempt)| attempt);
        let live = live.filter(|attempt| !mempools.replace_parent(&attempt.package));
        let due: Vec<_> = live.filter(|attempt| attempt.is_due(&self.fundings)).collect();
        let change = due.iter().flat_map(|attempt| outputs(attempt.tx()));
        let change = change.filter(|(_, output)| self.wallet.owns(output));
        let coin = |(outpoint, output, height)| Coin {
            outpoint,
            output,
            height,
            is_reserved: reserved.contains(&outpoint),
        };
        let all =
            self.wallet.unspent().chain(change.map(|(at, output)| (at, output.clone(), None)));
        let classifier = Classifier::new(&state, &self.fundings, &self.wallet, unix_ms());
        let (coins, unconfirmed) =
            (all.map(coin).collect(), classifier.unconfirmed(&due, &splices));
        let raised = due.iter().filter_map(|attempt| {
            let key = attempt.key?;
            let close = state.closes.get(&key).filter(|close| close.confirmed.is_none())?;
            let [parent, _] = &attempt.package[..] else { return None };
            // The parent may also be the channel's funding transaction.
            let is_close = parent.input.iter().any(|input| input.previous_output == close.funding);
            let is_spent = |at: &_| attempt.inputs().any(|input| input == *at);
            let ours = outputs(parent).filter(|(at, it)| self.wallet.owns(it) && is_spent(at));
            is_close.then(|| (key, total(ours.map(|(_, output)| output))))
        });
        // Of a channel's rival closes, only one can confirm.
        let raised_closes = BTreeMap::from_iter(raised).into_values().sum();
        let labelled = |txid: &_| Some((*txid, state.label(*txid)?.to_owned()));
        let labels = state.live_attempts().filter_map(|(txid, _)| labelled(txid)).collect();
        Some(Purse { height: state.tip()?.0, coins, unconfirmed, labels, raised_closes })
    }
}
