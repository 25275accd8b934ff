//! The payments that find out, after a fault, whether idle channels work again.

use std::ops::Range;

use rand::Rng;
use rand::seq::{IteratorRandom, SliceRandom};

use crate::judge::allowance;
use crate::load::ledger::{Ledger, Route};
use crate::load::popularity::End;
use crate::load::seed::Purpose;
use crate::record::{Record, Sample};
use crate::units::Span;
use crate::{Msat, Seconds};

pub const AMOUNT: Msat = Msat::from_sat(1_000);

/// Samples the channels of healthy peers for the faults that have just struck.
pub fn choose(record: &mut Record) -> Range<usize> {
    let first = record.samples.len();
    let Some(fault) = record.faults.last().filter(|_| record.cutoff().is_none()) else {
        return first..first;
    };
    let (at_s, now) = (fault.asked.at_s, Span::new(fault.at, fault.at));
    let channels = record.population.channels.iter().enumerate();
    let healthy = channels.filter(|(_, channel)| record.healthy(channel.peer, now));
    let mut rng = record.workload.seed.rng(Purpose::SampledChannels, record.faults.len());
    let mut chosen =
        healthy.map(|(index, _)| index).choose_multiple(&mut rng, record.workload.sampled_channels);
    chosen.shuffle(&mut rng);
    record.samples.extend(chosen.into_iter().map(|channel| Sample { at_s, channel }));
    first..record.samples.len()
}

/// Whether the channel can still forward, and be in the sample when the run is judged. A closed
/// one stays in the sample, as a channel that never resumed.
pub fn is_wanted(record: &Record, sample: usize, now: Seconds) -> bool {
    let Sample { at_s, channel } = record.samples[sample];
    let peer = record.population.channels[channel].peer;
    let mut faults = record.faults.iter().filter(|fault| fault.asked.at_s == at_s);
    !record.is_closed(channel)
        && faults.any(|fault| {
            record.healthy(peer, Span::new(fault.at, now))
                && fault.at + allowance(record, fault, peer) <= record.end
        })
}

/// A route between the sampled channel and one of the class with the lowest round trip. Half of
/// the samples pay and half are paid, balances permitting.
pub fn route(
    record: &Record,
    ledger: &Ledger,
    sample: usize,
    fee: Msat,
    now: Seconds,
    rng: &mut impl Rng,
) -> Option<Route> {
    let (population, sampled) = (&record.population, record.samples[sample].channel);
    let route_by = |partner: usize| {
        let mut ways = [[sampled, partner], [partner, sampled]];
        ways.rotate_left(sample % 2);
        let fits = |[from, to]: &[usize; 2]| {
            ledger.fits(End::In, *from, AMOUNT + fee) && ledger.fits(End::Out, *to, AMOUNT)
        };
        let [from, to] = ways.into_iter().find(fits)?;
        Some(Route { from, to, amount: AMOUNT, fee })
    };
    let suits = |partner: &usize| {
        let peer = population.channels[*partner].peer;
        peer != population.channels[sampled].peer
            && ledger.has_slot(*partner)
            && record.healthy(peer, Span::new(now, now))
            && !record.is_closed(*partner)
    };
    population.partners.iter().find_map(|rank| {
        let (before, after) = rank.split_at(rng.random_range(0..rank.len()));
        after.iter().chain(before).copied().filter(suits).find_map(route_by)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::made_up;

    #[test]
    fn a_closed_channel_is_neither_tried_again_nor_taken_as_a_partner() {
        let mut record = made_up::record("");
        record.faults.push(made_up::fault(10.0));
        record.samples.push(Sample { at_s: 10.0, channel: 0 });
        let ledger = Ledger::new(&record.population);
        let route = |record: &Record| route(record, &ledger, 0, Msat(1), 11.0, &mut rand::rng());
        assert!(is_wanted(&record, 0, 11.0) && route(&record).is_some());

        record.closes.extend((1..record.population.channels.len()).map(|channel| (10.5, channel)));
        assert!(is_wanted(&record, 0, 11.0) && route(&record).is_none());
        record.closes.push((10.5, 0));
        assert!(!is_wanted(&record, 0, 11.0));
    }
}
