//! The payments that find out, after a fault, whether idle channels work again.

use std::collections::HashSet;
use std::ops::Range;

use rand::Rng;
use rand::seq::SliceRandom;

use crate::judge::allowance;
use crate::load::ledger::{Ledger, Route};
use crate::load::popularity::End;
use crate::load::seed::Purpose;
use crate::record::{Record, Sample};
use crate::units::Span;
use crate::{Msat, Seconds};

pub const AMOUNT: Msat = Msat::from_sat(1_000);
/// The time over which one fault's sample is rehearsed.
const SAMPLE_REHEARSAL: Seconds = 0.75;
/// The last rehearsal starts this long before the load.
const REHEARSAL_ROUND_TRIPS: f64 = 4.0;

/// Samples the channels of healthy peers for the faults that have just struck.
pub fn choose(record: &mut Record) -> Range<usize> {
    let first = record.samples.len();
    let Some(fault) = record.faults.last().filter(|_| record.cutoff().is_none()) else {
        return first..first;
    };
    let honest =
        |sample: &Sample| record.cheated(record.population.channels[sample.channel].peer).is_none();
    let chosen = candidates(record, fault.asked.at_s).filter(honest);
    let chosen: Vec<_> = chosen.take(record.workload.sampled_channels).collect();
    record.samples.extend(chosen);
    first..record.samples.len()
}

/// Every payment that a fault will sample, to be made once before the load, at its `at_s`. They
/// are spread out, so that each shows its channel's own time.
pub fn rehearsals(record: &Record) -> Vec<Sample> {
    let workload = &record.workload;
    let faults = workload.faults.iter().take_while(|fault| !fault.safety_only);
    let samples = faults.flat_map(|it| candidates(record, it.at_s).take(workload.sampled_channels));
    let mut seen = HashSet::new();
    let samples = samples.filter(|sample| seen.insert((sample.channel, sample.pays)));
    let round_trips = workload.peers.iter().map(|class| (class.rtt_ms + class.jitter_ms) / 1e3);
    let last = (0.3 + REHEARSAL_ROUND_TRIPS * round_trips.fold(0.0, f64::max)).min(15.0);
    let spacing = SAMPLE_REHEARSAL / workload.sampled_channels as f64;
    let timed = |(place, sample)| Sample { at_s: -last - spacing * place as f64, ..sample };
    samples.enumerate().map(timed).collect()
}

/// The channels whose peers are neither away nor slow at `at_s`, in the order in which a fault at
/// that time samples them. It is known before the load. Half pay and half are paid.
fn candidates(record: &Record, at_s: Seconds) -> impl Iterator<Item = Sample> {
    let population = &record.population;
    let mut channels: Vec<usize> = (0..population.channels.len()).collect();
    channels
        .shuffle(&mut record.workload.seed.rng(Purpose::SampledChannels, (at_s * 1e3) as usize));
    channels.retain(|&channel| {
        let peer = population.peer_of(channel);
        !peer.slow && !peer.is_away(Span::new(at_s, at_s))
    });
    let sample = move |(place, channel)| Sample { at_s, channel, pays: place % 2 == 0 };
    channels.into_iter().enumerate().map(sample)
}

/// Whether the channel can still forward, and be in the sample when the run is judged. A closed
/// one stays in the sample, as a channel that never resumed.
pub fn is_wanted(record: &Record, sample: usize, now: Seconds) -> bool {
    let Sample { at_s, channel, .. } = record.samples[sample];
    let peer = record.population.channels[channel].peer;
    let mut faults = record.faults.iter().filter(|fault| fault.asked.at_s == at_s);
    if at_s < 0.0 {
        return now < 0.0;
    }
    !record.is_closed(channel)
        && faults.any(|fault| {
            record.healthy(peer, Span::new(fault.at, now))
                && (record.workload.measures_outage()
                    || fault.at + allowance(record, fault, peer) <= record.end)
        })
}

/// A route between the sampled channel and one of the class with the lowest round trip.
pub fn route(
    record: &Record,
    ledger: &Ledger,
    sample: Sample,
    fee: Msat,
    now: Seconds,
    rng: &mut impl Rng,
) -> Option<Route> {
    let (population, sampled) = (&record.population, sample.channel);
    let route_by = |partner: usize| {
        let mut ways = [[sampled, partner], [partner, sampled]];
        ways.rotate_left(usize::from(!sample.pays));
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
        let sample = Sample { at_s: 10.0, channel: 0, pays: true };
        record.samples.push(sample);
        let ledger = Ledger::new(&record.population);
        let route =
            |record: &Record| route(record, &ledger, sample, Msat(1), 11.0, &mut rand::rng());
        assert!(is_wanted(&record, 0, 11.0) && route(&record).is_some());

        record.closes.extend((1..record.population.channels.len()).map(|channel| (10.5, channel)));
        assert!(is_wanted(&record, 0, 11.0) && route(&record).is_none());
        record.closes.push((10.5, 0));
        assert!(!is_wanted(&record, 0, 11.0));
    }
}
