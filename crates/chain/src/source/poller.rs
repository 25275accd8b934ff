//! One source's round: ask for the tip and the fee rates, look in the mempool, then broadcast until
//! the next poll. Each of these has a [`Lane`].

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::Result;
use bitcoin::Network;
use picket_channel::Height;
use picket_log::{Gate, GateState, Held, Subscription};
use tracing::{debug, info};

use super::lane::Lane;
use super::rates::Rates;
use super::rpc::{CALL_TIMEOUT, Refused};
use super::trial::SourceTrials;
use super::{ChainInfo, Job, Landmark, Reading, Recency, Recent, Rpc, Shared, is_synced};

const POLL_PERIOD: Duration = Duration::from_millis(100);
const FEE_PERIOD: Duration = Duration::from_secs(1);
pub(super) const TRIAL_PERIOD: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub(super) struct Poller {
    pub rpc: Rpc,
    pub network: Network,
    pub landmark: Landmark,
    pub gate: Gate,
    pub shared: Arc<Shared>,
    pub changed: Arc<dyn Fn() + Send + Sync>,
}

impl Poller {
    pub fn run(self, rings: Receiver<()>) {
        let bell = self.shared.bell.clone();
        let subscription = self.gate.subscribe(Arc::new(move || _ = bell.try_send(())));
        let (mut reader, mut trials) = (Reader::new(&self), SourceTrials::default());
        let mut tip = self.lane("chain-tip", move |poller| reader.read(poller));
        let mut mempool = self.lane("chain-mempool", Poller::look);
        let mut broadcasts = self.lane("chain-sender", move |poller| poller.send(&subscription));
        let mut trial = self.lane("chain-trial", move |poller| {
            let answers = || poller.info().is_some();
            poller.info().inspect(|info| trials.run(&poller.rpc, info, answers));
        });
        let mut next_trial = Instant::now();
        while !self.shared.is_dropped.load(Relaxed) {
            if self.gate.state() == GateState::Open {
                tip.take_turn();
                if self.info().is_some() {
                    mempool.take_turn();
                    if Instant::now() >= next_trial && trial.start().is_some() {
                        next_trial = Instant::now() + TRIAL_PERIOD;
                    }
                }
            }
            // Timed from here, so that a source that is slow to poll is still sent broadcasts.
            let next_poll = Instant::now() + POLL_PERIOD;
            while Instant::now() < next_poll {
                if self.info().is_some() && !self.shared.queue.lock().is_empty() {
                    broadcasts.take_turn();
                }
                rings.recv_timeout(next_poll.saturating_duration_since(Instant::now())).ok();
            }
        }
    }

    fn lane(&self, name: &str, mut job: impl FnMut(&Poller) + Send + 'static) -> Lane {
        let poller = self.clone();
        Lane::new(name, move || {
            let _blamed = picket_suspects::blame(poller.rpc.suspect());
            job(&poller)
        })
    }

    fn info(&self) -> Option<ChainInfo> {
        self.shared.reading.lock().as_ref().map(|reading| reading.info.clone())
    }

    fn look(&self) {
        self.rpc.note(Job::Mempool, &self.shared.mempool.look(&self.rpc));
        if self.shared.mempool.has_news() {
            (self.changed)();
        }
    }

    fn send(&self, subscription: &Subscription) {
        while self.send_one(subscription) && !self.shared.is_dropped.load(Relaxed) {}
    }

    /// Broadcasts the next package if the gate lets it go. Returns whether to go on at once.
    fn send_one(&self, subscription: &Subscription) -> bool {
        let Some((txid, held, has_failed)) = self.shared.queue.lock().pop() else { return false };
        let position = held.position();
        let package = match self.gate.release(held) {
            Ok(package) => package,
            Err(held) => {
                self.shared.queue.lock().put_back(txid, held);
                subscription.wake_at(position);
                return false;
            }
        };
        let (info, outcome) = (self.info(), self.rpc.broadcast(&package));
        if let Some(height) = info.as_ref().and_then(|info| info.heard_at(&outcome)) {
            self.shared.mempool.note_heard(txid, height);
        }
        // One that has crashed may be behind without knowing it.
        let height = info.map(|info| info.blocks);
        match outcome {
            Ok(()) => self.shared.mempool.note_accepted(&package),
            // Refusals are routine: it may be mined already, or have lost a race.
            Err(error) if error.is::<Refused>() => {
                info!("a broadcast was refused: {error:#}");
                let mut refused_at = self.shared.refused_at.lock();
                *refused_at = refused_at.iter().copied().chain(height).min();
            }
            // Parking cuts calls short, and the next block may be an hour away.
            Err(error) => {
                match has_failed {
                    false => info!("a broadcast will be tried again: {error:#}"),
                    true => debug!("a broadcast has failed again: {error:#}"),
                }
                self.rpc.note::<()>(Job::Broadcasts, &Err(error));
                self.shared.queue.lock().put_off(txid, Held::new(position, package.into_inner()));
                return !has_failed && self.info().is_some();
            }
        }
        if !self.shared.queue.lock().has_failures() {
            self.rpc.note(Job::Broadcasts, &Ok(()));
        }
        true
    }
}

/// Keeps the source's [`Reading`].
struct Reader {
    recency: Recency,
    rates: Arc<Rates>,
    rate_lanes: [Lane; 2],
    rates_due: Instant,
    /// The latest tip, and since when every call for it has been answered.
    answered: Option<(ChainInfo, Instant)>,
    /// Its chain, and the node's height when that was asked for.
    traced: (Arc<Recent>, Option<Height>),
}

impl Reader {
    fn new(poller: &Poller) -> Reader {
        let rates = Arc::<Rates>::default();
        let rate_lanes = [Rates::read_floor, Rates::read_estimates].map(|read| {
            let rates = rates.clone();
            poller.lane("chain-fees", move |poller| read(&rates, &poller.rpc))
        });
        let (recency, rates_due) = (Recency::default(), Instant::now());
        Reader { recency, rates, rate_lanes, rates_due, answered: None, traced: Default::default() }
    }

    fn read(&mut self, poller: &Poller) {
        let next = self.ask(poller);
        poller.rpc.note(Job::Tip, &next);
        let next = next.ok().flatten();
        if let Some(good) = next.as_ref().filter(|next| next.is_synced) {
            *poller.shared.last_good.lock() = good.at;
        }
        next.iter().for_each(|next| poller.shared.was_behind.store(!next.is_synced, Relaxed));
        let news = |it: &Reading| (it.info.clone(), it.chain.back().copied());
        let now = next.as_ref().map(news);
        let before = std::mem::replace(&mut *poller.shared.reading.lock(), next);
        if before.as_ref().map(news) != now {
            (poller.changed)();
        }
    }

    /// None while the first fee figures may still come.
    fn ask(&mut self, Poller { rpc, network, landmark, .. }: &Poller) -> Result<Option<Reading>> {
        let (at, last) = (Instant::now(), self.answered.take());
        let info = rpc.chain_info(*network)?;
        let moved = last.as_ref().is_none_or(|(last, _)| *last != info);
        let is_short = self.traced.0.back().is_none_or(|(last, _)| last.0 < info.blocks);
        let tip = landmark.tip();
        if moved || is_short && self.traced.1 != tip {
            self.traced = (landmark.trace(rpc, &info)?.into(), tip);
        }
        let since = last.map_or_else(Instant::now, |(_, since)| since);
        self.answered = Some((info.clone(), since));
        if moved || at >= self.rates_due {
            self.rates_due = at + FEE_PERIOD;
            self.rate_lanes.iter_mut().for_each(Lane::take_turn);
        }
        let is_ready = self.rates.are_settled(rpc) || since.elapsed() > CALL_TIMEOUT;
        let (feerates, has_estimates) = self.rates.get(rpc);
        let is_synced = is_synced(&info, *network, self.recency.is_recent(&info));
        let chain = self.traced.0.clone();
        Ok(is_ready.then_some(Reading { at, info, chain, feerates, has_estimates, is_synced }))
    }
}
