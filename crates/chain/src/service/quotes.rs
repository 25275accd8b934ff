//! Keeps the fee market up to date with the sources that answer.

use std::time::{Duration, Instant};

use picket_onchain::{Feerates, Market, Quote};
use tracing::warn;

use super::Running;
use crate::outlook::Front;
use crate::source::NEAR;
use crate::state::Record;

/// For this many blocks, a source that is left alone cannot raise the rates. Otherwise each restart
/// of a sound source, and each takeover, would let a faulty one set every fee.
const AWAITED_BLOCKS: u32 = 6;
/// Time for every source to be asked for its rates again.
const ALL_ASKED_WITHIN: Duration = Duration::from_secs(2);
/// Honest estimates differ by less than this factor.
const DISPUTED_FACTOR: u64 = 10;

/// What waits for the other sources' word.
#[derive(Default)]
pub(super) struct Awaited {
    /// The rates from before they fell silent, and the height until which those hold.
    rise: Option<(Feerates, u32)>,
    /// When the rates fell, if the dearest source has not moved since.
    fall: Option<Instant>,
    /// Since when one has asked for far more than they do.
    outlier: Option<Instant>,
}

impl Running {
    /// Takes the word of the sources that are not behind. A claimed height counts only once its blocks
    /// have come, or a false one would silence the others.
    pub(super) fn read_market(&mut self) {
        let readings = self.follower.readings();
        let claimed = readings.iter().flatten().map(|it| it.info.blocks).max().unwrap_or(0);
        let best = self.front().map_or(claimed, |Front(tip, _)| claimed.min(tip.0));
        let current = readings.iter().flatten().filter(|it| it.info.blocks + NEAR >= best);
        let quotes =
            current.map(|it| Quote { rates: it.feerates, has_estimates: it.has_estimates });
        let quotes = Vec::from_iter(quotes);
        let Some(market) = Market::of(&quotes) else { return };
        let mut market = market.limited(self.evidence.rate(), self.evidence.paid());
        if market.is_corroborated || quotes.len() == readings.len() || self.tip().is_none() {
            self.awaited.rise = None;
        } else {
            let (rates, until) =
                *self.awaited.rise.get_or_insert((self.market.rates, best + AWAITED_BLOCKS));
            if best < until {
                market.rates = market.rates.at_most(rates);
            }
        }
        // Sources are asked at different moments, so a fall looks at first like one source's spike.
        let is_falling = market.highest == self.market.highest
            && market.rates.normal < self.market.rates.normal
            && self.market.is_corroborated;
        self.awaited.fall = is_falling.then(|| self.awaited.fall.unwrap_or_else(Instant::now));
        if self.awaited.fall.is_some_and(|at| at.elapsed() < ALL_ASKED_WITHIN) {
            return;
        }

        let unfounded = market.unfounded(self.evidence.rate());
        self.awaited.outlier = unfounded.map(|_| self.awaited.outlier.unwrap_or_else(Instant::now));
        let has_lasted = self.awaited.outlier.is_some_and(|at| at.elapsed() >= ALL_ASKED_WITHIN);
        self.needs.lock().unfounded_estimate =
            unfounded.filter(|_| has_lasted || !market.is_corroborated);
        let before = std::mem::replace(&mut self.market, market);
        if before != market {
            self.reviewed = None;
        }
        if before.rates != market.rates {
            self.journal.record(Record::Market(market.rates));
        }
        if is_disputed(&market) && !is_disputed(&before) {
            warn!(
                "a chain source asks for {} sat/vB, and only {} is believed; compare \
                 `getmempoolinfo` and `estimatesmartfee` on each `[[chain]]`",
                market.highest.to_sat_per_vb_floor(),
                market.within_reason().urgent.to_sat_per_vb_floor()
            );
        }
    }
}

fn is_disputed(market: &Market) -> bool {
    market.highest.checked_div(DISPUTED_FACTOR) > Some(market.within_reason().urgent)
}
