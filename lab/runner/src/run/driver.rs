//! Plays the load and the drain: starts each payment at its time, whatever the node is doing.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::mpsc::Receiver;
use std::time::Instant;

use picket_peers::{Answer, ChannelIndex, Outcome, PaymentId, PeerIndex, Presence};
use rand::Rng;

use super::control::Ends;
use super::progress::Progress;
use super::{Clock, Input, audit, duration, faults, recorder, sampling, setup};
use crate::load::arrivals::Arrival;
use crate::load::ledger::{Ledger, Route};
use crate::load::popularity::{End, Popularity};
use crate::load::population::Population;
use crate::load::routing::routing;
use crate::load::seed::Purpose;
use crate::record::{Payment, Record, View};
use crate::units::Span;
use crate::{Cluster, Msat, Part, Seconds, Workload, judge};

const EXPIRY_BLOCKS: u32 = 1_500;
/// Holds that are still running when the load ends are released over this time.
const RELEASE_TIME: Seconds = 2.0;
/// A payer learns of a settlement before it is irrevocable. The money is spendable this much later.
const SETTLING_TIME: Seconds = 0.5;
const SAMPLE_RETRY: Seconds = 0.1;
/// Peers that start offline and are still there leave this long before the load.
const FIRST_DEPARTURES: Seconds = 0.1;
/// How often the drain looks whether anything is still pending.
const DRAIN_CHECK: Seconds = 0.5;

enum Task {
    Presence(usize, Presence),
    /// Updates the ledger for a payment that has ended.
    Book(usize, Route),
    Sample(usize),
    EndLoad,
    CheckDrain,
    Progress,
}

pub struct Driver<'a> {
    cluster: &'a Cluster,
    workload: &'a Workload,
    clock: Clock,
    record: &'a mut Record,
    popularity: Popularity<'a>,
    /// In a control run, the ends of each attempt that the first run did not skip.
    replayed: Option<&'a Ends>,
    ledger: Ledger,
    /// The payments that have not ended, as the ledger set them aside.
    open: HashMap<usize, Route>,
    /// By time, then in the order of planning.
    agenda: BTreeMap<(Instant, usize), Task>,
    planned: usize,
    called_back: BTreeSet<usize>,
    progress: Progress,
}

impl<'a> Driver<'a> {
    pub fn new(
        cluster: &'a Cluster,
        workload: &'a Workload,
        population: &'a Population,
        clock: Clock,
        record: &'a mut Record,
        replayed: Option<&'a Ends>,
    ) -> Self {
        let mut driver = Self {
            cluster,
            workload,
            clock,
            record,
            popularity: Popularity::new(workload, population),
            replayed,
            ledger: Ledger::new(population),
            open: HashMap::new(),
            agenda: BTreeMap::new(),
            planned: 0,
            called_back: BTreeSet::new(),
            progress: Progress::default(),
        };
        let leavers = setup::early_leavers(driver.record);
        for (index, peer) in population.peers.iter().enumerate() {
            for absence in &peer.absences {
                if absence.from > 0.0 || !leavers[index] {
                    let departure = Task::Presence(index, setup::departure(absence.silent));
                    driver.plan(absence.from.max(-FIRST_DEPARTURES), departure);
                }
                driver.plan(absence.until, Task::Presence(index, Presence::Online));
            }
        }
        for (index, rehearsal) in driver.record.samples.clone().into_iter().enumerate() {
            driver.plan(rehearsal.at_s, Task::Sample(index));
        }
        driver.plan(workload.duration_s, Task::EndLoad);
        driver
    }

    /// Returns when the drain has ended.
    pub fn play(mut self, arrivals: &[Arrival], inputs: &Receiver<Input>, show_progress: bool) {
        if show_progress {
            self.plan(1.0, Task::Progress);
        }
        // Moving millions of payments to a larger list would make others late. Samples get room too.
        self.record.payments.reserve(2 * arrivals.len());
        let mut arrivals = arrivals.iter().enumerate().peekable();
        while self.clock.now() < self.record.end {
            let task = self.agenda.first_key_value().map(|((at, _), _)| self.clock.seconds(*at));
            let task = task.unwrap_or(f64::INFINITY).min(self.record.end);
            let next = arrivals.peek().map_or(task, |(_, arrival)| arrival.at.min(task));
            let wait = self.clock.left_until(next);
            if !wait.is_zero() {
                inputs.recv_timeout(wait).into_iter().for_each(|input| self.hear(input));
            } else if let Some((index, arrival)) = arrivals.next_if(|(_, due)| due.at == next) {
                self.attempt(index, *arrival);
            } else if let Some((_, task)) = self.agenda.pop_first() {
                self.perform(task);
            }
        }
        self.record.end = self.clock.now();
        inputs.try_iter().for_each(|input| self.hear(input));
        self.note_short_drain();
    }

    /// What is still open counts as lost. This tells a node that is stuck from one that is behind.
    fn note_short_drain(&mut self) {
        let record = &mut *self.record;
        let open = self.open.values().filter(|route| !record.involves_cheater(**route)).count();
        let is_last = |payment: &&Payment| payment.ended_at() > Some(record.end - 1.0);
        let ended = record.payments.iter().filter(is_last).count();
        if open > 0 && record.cutoff().is_none() {
            record.notes.push(format!(
                "the drain ran out with {open} payments open, and {ended} ended in its last second; \
                 a longer `drain_s` shows whether they are late or lost"
            ));
        }
    }

    fn plan(&mut self, at: Seconds, task: Task) {
        self.planned += 1;
        self.agenda.insert((self.clock.instant(at), self.planned), task);
    }

    fn perform(&mut self, task: Task) {
        let (now, swarm) = (self.clock.now(), &self.cluster.swarm);
        match task {
            Task::Presence(peer, presence) => swarm.set_presence(PeerIndex(peer), presence),
            Task::Book(id, route) => {
                let settled = self.record.payments[id].outcome() == Some(Outcome::Settled);
                self.ledger.finish(route, settled);
            }
            Task::Sample(sample) => self.send_sample(sample),
            Task::EndLoad => {
                let peers = self.record.population.peers.iter().enumerate();
                for (peer, _) in peers.filter(|(_, peer)| peer.slow) {
                    swarm.set_read_limit(PeerIndex(peer), None);
                }
                swarm.release_holds(duration(RELEASE_TIME));
                let busy = swarm.channels().into_iter().filter(|it| it.pending_htlcs > 0);
                let routes = self.open.values().flat_map(|route| [route.from, route.to]);
                self.call_back(routes.chain(busy.map(|channel| channel.index.0)).collect());
                self.plan(now + RELEASE_TIME, Task::CheckDrain);
            }
            Task::CheckDrain if self.is_drained() => self.record.end = now,
            Task::CheckDrain => self.plan(now + DRAIN_CHECK, Task::CheckDrain),
            Task::Progress => {
                self.progress.print(now, self.open.len(), self.record, self.cluster);
                self.plan(now.round() + 1.0, Task::Progress);
            }
        }
    }

    /// Brings back the peers of these channels that the load's end found offline.
    fn call_back(&mut self, channels: Vec<usize>) {
        let population = &self.record.population;
        for peer in channels.into_iter().filter_map(|it| Some(population.channels.get(it)?.peer)) {
            if population.peers[peer].is_away_at_end() && self.called_back.insert(peer) {
                self.cluster.swarm.set_presence(PeerIndex(peer), Presence::Online);
            }
        }
    }

    fn hear(&mut self, input: Input) {
        match input {
            Input::Seen(seen) => recorder::write(self.record, seen, self.clock)
                .into_iter()
                .for_each(|id| self.end(id)),
            Input::Cheating(cheat) => {
                let cheater = self.record.population.channels[cheat.channel].peer;
                self.record.cheats.push(cheat);
                self.repeat_samples_through(cheater);
            }
            Input::Struck(struck) => {
                self.record.faults.extend(faults::recorded(&struck, self.clock));
                sampling::choose(self.record).for_each(|sample| self.send_sample(sample));
            }
        }
    }

    fn attempt(&mut self, index: usize, arrival: Arrival) {
        let mut rng = self.workload.seed.rng(Purpose::Payment, index);
        let payments = &self.workload.payments;
        let sat = payments.amount_sat.draw(&mut rng).ceil().clamp(1.0, 1e12);
        let (amount, hold) = (Msat::from_sat(sat as u64), payments.hold_ms.draw(&mut rng) / 1e3);
        let (fail_share, probe_share) = self.workload.shares(&self.workload.phases[arrival.phase]);
        let answer = match rng.random::<f64>() {
            draw if draw < fail_share => Answer::Fail,
            draw if draw < fail_share + probe_share => Answer::Probe,
            _ => Answer::Settle,
        };

        let fee = self.fee(amount);
        self.popularity.move_to(arrival.at);
        if !self.popularity.is_ours(&mut rng) {
            return;
        }
        let fits = |end, channel: usize| {
            let peer = self.record.population.channels[channel].peer;
            self.record.present(peer, Span::new(arrival.at, arrival.at))
                && self.ledger.fits(
                    end,
                    channel,
                    if end == End::In { amount + fee } else { amount },
                )
        };
        let ends = match self.replayed {
            Some(ends) => ends
                .get(&index)
                .copied()
                .filter(|&[from, to]| fits(End::In, from) && fits(End::Out, to)),
            None => self.popularity.draw_ends(&mut rng, fits),
        };
        match ends {
            Some([from, to]) => {
                let payment = Payment::new(Route { from, to, amount, fee }, answer, arrival.at);
                self.pay(Payment { attempt: Some(index), ..payment }, hold)
            }
            None => self.record.skipped += 1,
        }
    }

    fn send_sample(&mut self, sample: usize) {
        let now = self.clock.now();
        // A payment that starts as the drain ends would be judged lost.
        if now + RELEASE_TIME > self.record.end || !sampling::is_wanted(self.record, sample, now) {
            return;
        }
        let fee = self.fee(sampling::AMOUNT);
        let mut rng = self.workload.seed.rng(Purpose::Sample, self.planned + sample);
        match sampling::route(
            self.record,
            &self.ledger,
            self.record.samples[sample],
            fee,
            now,
            &mut rng,
        ) {
            Some(route) => {
                let payment = Payment::new(route, Answer::Settle, now);
                self.pay(Payment { sample: Some(sample), ..payment }, 0.0);
            }
            None => self.plan(now + SAMPLE_RETRY, Task::Sample(sample)),
        }
    }

    /// A sample whose partner has cheated would wait for it for ever.
    fn repeat_samples_through(&mut self, cheater: usize) {
        let record = &*self.record;
        let stuck =
            self.open.iter().filter(|(_, route)| record.peers_of(**route).contains(&cheater));
        let samples: BTreeSet<_> =
            stuck.filter_map(|(id, _)| record.payments[*id].sample).collect();
        samples.into_iter().for_each(|sample| self.send_sample(sample));
    }

    /// The node has one policy for all channels.
    fn fee(&self, amount: Msat) -> Msat {
        Msat(self.cluster.channels[0].policy.fee_msat(amount.0))
    }

    fn pay(&mut self, payment: Payment, hold: Seconds) {
        let (id, route) = (self.record.payments.len(), payment.route);
        let (from, to) = (ChannelIndex(route.from), ChannelIndex(route.to));
        let name = PaymentId(id as u64 | Part::salt(self.workload.part));
        self.cluster.swarm.pay(picket_peers::Payment {
            answer: payment.intent,
            hold: duration(hold),
            expiry_blocks: EXPIRY_BLOCKS,
            routing: routing(self.workload, id),
            ..picket_peers::Payment::new(name, from, to, route.amount.0)
        });
        self.ledger.begin(route);
        self.open.insert(id, route);
        self.record.payments.push(payment);
    }

    fn end(&mut self, id: usize) {
        let (now, route) = (self.clock.now(), self.open.remove(&id).expect("payments end once"));
        let payment = &self.record.payments[id];
        self.progress.count(payment);
        let route = self.ledger.reroute(route, payment.route.to);
        if payment.settled_at().is_some() {
            return self.plan(now + SETTLING_TIME, Task::Book(id, route));
        }
        if let Some(sample) = payment.sample {
            self.plan(now + SAMPLE_RETRY, Task::Sample(sample));
        }
        self.ledger.finish(route, false);
    }

    /// Whether nothing is pending, but for what waits on a cheater. After data loss the whole drain
    /// is watched for a broadcast.
    fn is_drained(&mut self) -> bool {
        let record = &mut *self.record;
        if record.cutoff().is_some() {
            return false;
        }
        let waiting = self.open.values().any(|route| !record.involves_cheater(*route))
            || self.agenda.values().any(|task| matches!(task, Task::Sample(_)))
            || record.cheats.iter().any(|cheat| cheat.punished.is_none());
        let mut peers = record.population.peers.iter().enumerate();
        let is_any_away =
            peers.any(|(index, peer)| peer.is_away_at_end() && !self.called_back.contains(&index));
        if waiting && !is_any_away {
            return false;
        }
        record.balances = audit::read_books(self.cluster, self.clock).ok();
        // The node may have an HTLC of which an absent peer has not heard, or lack its last revocation.
        // That peer must not wait for the payments of others.
        let books = record.balances.iter().flat_map(|balances| &balances.channels).enumerate();
        let busy = books.filter(|(_, books)| books.has(View::Busy)).map(|(channel, _)| channel);
        let busy = busy.collect();
        self.call_back(busy);
        !waiting && (self.cluster.runs_other_node || judge::balances::at_rest(self.record))
    }
}
