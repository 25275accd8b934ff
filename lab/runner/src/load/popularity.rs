//! Which channels a payment uses.

use rand::Rng;
use rand::distr::weighted::WeightedIndex;
use rand::seq::{IndexedRandom, SliceRandom};

use super::population::Population;
use super::seed::Purpose;
use crate::Seconds;
use crate::workload::{HotSide, PeerClass, Workload};

/// One end of a payment, as the node sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum End {
    In,
    Out,
}

/// How often an end is drawn again before the payment is skipped.
const REDRAWS: u32 = 20;
/// How often a part draws to find a channel of its own. A hot set may leave it none.
const DRAWS_IN_PART: usize = 2_000;

/// The rankings and the hot set that hold at one time.
pub struct Popularity<'a> {
    workload: &'a Workload,
    population: &'a Population,
    class_weights: [WeightedIndex<f64>; 2],
    /// By class. A class without channels has none.
    rank_weights: Vec<Option<WeightedIndex<f64>>>,
    period: usize,
    /// By end, class and rank. These and `hot` are channels of the whole run.
    rankings: [Vec<Vec<usize>>; 2],
    hot: Vec<usize>,
}

impl<'a> Popularity<'a> {
    pub fn new(workload: &'a Workload, population: &'a Population) -> Self {
        let by_class = |weight: fn(&PeerClass) -> f64| {
            WeightedIndex::new(workload.peers.iter().map(weight)).expect("weights add up to 1")
        };
        let by_rank = |class: &PeerClass| {
            let weight = |rank: usize| (rank as f64).powf(-workload.popularity.zipf);
            WeightedIndex::new((1..=class.channels).map(weight)).ok()
        };
        let mut popularity = Self {
            workload,
            population,
            class_weights: [by_class(|c| c.send_weight), by_class(|c| c.receive_weight)],
            rank_weights: workload.peers.iter().map(by_rank).collect(),
            period: 0,
            rankings: Default::default(),
            hot: Vec::new(),
        };
        popularity.shuffle();
        popularity
    }

    /// Draws the rankings and the hot set afresh if `at` lies in a new period.
    pub fn move_to(&mut self, at: Seconds) {
        let period = self.workload.popularity.move_every_s.map_or(0, |every| (at / every) as usize);
        if period != self.period {
            self.period = period;
            self.shuffle();
        }
    }

    /// Whether a payment falls to this part. All parts draw the same channel for its more
    /// concentrated end, so one has it, and each channel is that end as often as in a whole run.
    pub fn is_ours(&self, rng: &mut impl Rng) -> bool {
        let hot_side = self.workload.popularity.hot_set.as_ref().map(|hot| hot.side);
        let end = if hot_side == Some(HotSide::Out) { End::Out } else { End::In };
        let whole = self.population.whole.as_deref();
        whole.is_none_or(|(_, places)| places[self.draw_of_whole(end, rng)].is_some())
    }

    /// The channels in and out, of different peers and both `usable`; `None` skips the payment.
    pub fn draw_ends(
        &self,
        rng: &mut impl Rng,
        usable: impl Fn(End, usize) -> bool,
    ) -> Option<[usize; 2]> {
        let mut ends = [self.draw(End::In, rng)?, self.draw(End::Out, rng)?];
        let mut redraws = [0; 2];
        loop {
            let [from, to] = ends.map(|channel| self.population.channels[channel].peer);
            let unfit = [End::In, End::Out].into_iter().find(|e| !usable(*e, ends[*e as usize]));
            let again = match unfit {
                Some(end) => end,
                // Either end may be the one with no other choice, so both take turns.
                None if from == to && redraws[0] < redraws[1] => End::In,
                None if from == to => End::Out,
                None => return Some(ends),
            };
            if redraws[again as usize] == REDRAWS {
                return None;
            }
            redraws[again as usize] += 1;
            ends[again as usize] = self.draw(again, rng)?;
        }
    }

    fn draw(&self, end: End, rng: &mut impl Rng) -> Option<usize> {
        match self.population.whole.as_deref() {
            None => Some(self.draw_of_whole(end, rng)),
            Some((_, places)) => {
                (0..DRAWS_IN_PART).find_map(|_| places[self.draw_of_whole(end, rng)])
            }
        }
    }

    fn draw_of_whole(&self, end: End, rng: &mut impl Rng) -> usize {
        if let Some(hot) = &self.workload.popularity.hot_set
            && hot.side != [HotSide::Out, HotSide::In][end as usize]
            && rng.random_bool(hot.share)
        {
            return *self.hot.choose(rng).expect("a hot set has channels");
        }
        let class = rng.sample(&self.class_weights[end as usize]);
        let ranks = self.rank_weights[class].as_ref().expect("a class with weight has channels");
        self.rankings[end as usize][class][rng.sample(ranks)]
    }

    fn shuffle(&mut self) {
        let mut rng = self.workload.seed.rng(Purpose::Rankings, self.period);
        let whole = self.population.whole.as_deref().map_or(self.population, |(whole, _)| whole);
        let mut shuffled = |class: usize| {
            let mut channels: Vec<usize> = whole.channels_of_class(class).collect();
            channels.shuffle(&mut rng);
            channels
        };
        for ranking in &mut self.rankings {
            *ranking = (0..self.workload.peers.len()).map(&mut shuffled).collect();
        }
        if let Some(hot) = &self.workload.popularity.hot_set {
            self.hot = shuffled(self.workload.class_index(&hot.class));
            self.hot.truncate(hot.channels);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::workload::example;

    fn draws(popularity: &str, at: Seconds) -> Vec<[usize; 2]> {
        let workload = example(&format!("popularity = {popularity}"));
        let population = Population::draw(&workload);
        let mut popularity = Popularity::new(&workload, &population);
        popularity.move_to(at);
        let mut rng = workload.seed.rng(Purpose::Payment, 0);
        let ends: Vec<_> =
            (0..2_000).map(|_| popularity.draw_ends(&mut rng, |_, _| true).unwrap()).collect();
        let peer = |channel: usize| population.channels[channel].peer;
        assert!(ends.iter().all(|[from, to]| peer(*from) != peer(*to)));
        ends
    }

    fn used(ends: &[[usize; 2]], end: End) -> BTreeSet<usize> {
        ends.iter().map(|ends| ends[end as usize]).collect()
    }

    #[test]
    fn a_hot_set_takes_its_side_and_moves() {
        let hot = "{ zipf = 0, move_every_s = 5, \
            hot_set = { side = 'out', share = 1, channels = 2, class = 'leaf' } }";
        let (early, late) = (draws(hot, 4.9), draws(hot, 5.0));
        assert_eq!(used(&early, End::Out).len(), 2);
        assert!(used(&early, End::In).len() > 30);
        assert_ne!(used(&early, End::Out), used(&late, End::Out));
    }

    #[test]
    fn each_payment_falls_to_one_part_and_the_busiest_payer_is_as_busy_as_in_a_whole_run() {
        let whole = example("popularity = { zipf = 1.5 }");
        let (mut played, mut paid) = ([0; 2_000], [0; 52]);
        for part in ["1/3", "2/3", "3/3"] {
            let workload = whole.clone().in_part(part.parse().unwrap());
            let population = Population::draw(&workload);
            let popularity = Popularity::new(&workload, &population);
            for (index, times) in played.iter_mut().enumerate() {
                let mut rng = workload.seed.rng(Purpose::Payment, index);
                if popularity.is_ours(&mut rng) {
                    let [from, _] = popularity.draw_ends(&mut rng, |_, _| true).unwrap();
                    let places = &population.whole.as_ref().unwrap().1;
                    paid[places.iter().position(|it| *it == Some(from)).unwrap()] += 1;
                    *times += 1;
                }
            }
        }
        assert_eq!(played, [1; 2_000]);
        let busiest = (0..52).max_by_key(|it| paid[*it]).unwrap();
        let alone = draws("{ zipf = 1.5 }", 0.0).iter().filter(|it| it[0] == busiest).count();
        assert!(alone > 300 && alone.abs_diff(paid[busiest]) < alone / 4, "{alone}, {paid:?}");
    }

    #[test]
    fn a_steep_exponent_favours_the_first_ranks() {
        assert!(used(&draws("{ zipf = 6 }", 0.0), End::In).len() < 12);
    }

    #[test]
    fn an_unusable_end_is_drawn_twenty_more_times() {
        let workload = example("");
        let population = Population::draw(&workload);
        let asked = std::cell::Cell::new(0);
        let ends = Popularity::new(&workload, &population).draw_ends(
            &mut workload.seed.rng(Purpose::Payment, 0),
            |end, _| {
                asked.set(asked.get() + u32::from(end == End::Out));
                end == End::In
            },
        );
        assert_eq!((ends, asked.get()), (None, 21));
    }
}
