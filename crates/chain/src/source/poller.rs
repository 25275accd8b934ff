//! One source's thread: ask for the tip and the fee rates, then broadcast until the next poll.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use bitcoin::Network;
use picket_log::{Gate, GateState, Held, Subscription};
use picket_onchain::Feerates;
use tracing::{debug, info, warn};

use super::rpc::Refused;
use super::{ChainInfo, Landmark, Reading, Rpc, Shared, is_synced};

const POLL_PERIOD: Duration = Duration::from_millis(100);
/// A reading of this age is renewed without waiting for the other calls.
const OVERDUE: Duration = Duration::from_secs(1);
const FEE_PERIOD: Duration = Duration::from_secs(1);

/// A source's fee rates, and whether it has estimates.
type Rates = (Feerates, bool);

#[derive(Clone)]
pub(super) struct Poller {
    pub rpc: Rpc,
    pub network: Network,
    pub landmark: Landmark,
    pub gate: Gate,
    pub shared: Arc<Shared>,
}

impl Poller {
    pub fn run(self, changed: impl Fn()) {
        let this = thread::current();
        let subscription = self.gate.subscribe(Arc::new(move || this.unpark()));
        let (mut fees, mut failing) = (None, false);
        while !self.shared.is_dropped.load(Relaxed) {
            if self.gate.state() == GateState::Open {
                let reading = self.read(&mut fees);
                match &reading {
                    Err(error) if !failing => warn!("a chain source cannot be used: {error:#}"),
                    Ok(_) if failing => info!(url = self.rpc.url(), "a chain source is back"),
                    _ => {}
                }
                failing = reading.is_err();
                *self.shared.error.lock() = reading.as_ref().err().map(|e| format!("{e:#}"));
                self.publish(|_| reading.ok(), &changed);
                match (!failing).then(|| self.shared.mempool.look(&self.rpc)) {
                    Some(Ok(true)) => changed(),
                    Some(Err(error)) => debug!("cannot read the mempool: {error:#}"),
                    _ => {}
                }
            }
            // Timed from here, so that a source that is slow to poll is still sent broadcasts.
            let next_poll = Instant::now() + POLL_PERIOD;
            while let Some(left) = next_poll.checked_duration_since(Instant::now()) {
                if failing || !self.send_one(&subscription) {
                    thread::park_timeout(left);
                }
            }
        }
    }

    /// Reads the tip while [`Poller::run`] is held up. A slow source takes longer over all of that
    /// thread's calls than a reading stays good.
    pub fn stand_in(self, changed: impl Fn()) {
        while !self.shared.is_dropped.load(Relaxed) {
            thread::sleep(POLL_PERIOD);
            let last = self.shared.reading.lock().clone();
            if let Some(last) = last.filter(|last| last.at.elapsed() >= OVERDUE)
                && self.gate.state() == GateState::Open
                && let Ok((at, info, _)) = self.read_tip()
            {
                let is_synced = self.is_synced(&info);
                // The other thread may have found the source failing meanwhile.
                let renewed = Reading { at, info, is_synced, ..last };
                self.publish(|now| now.is_some().then_some(renewed), &changed);
            }
        }
    }

    /// Broadcasts the oldest package if the gate lets it go. Returns whether bitcoind answered.
    fn send_one(&self, subscription: &Subscription) -> bool {
        let Some((txid, held)) = self.shared.queue.lock().pop() else { return false };
        let position = held.position();
        let package = match self.gate.release(held) {
            Ok(package) => package,
            Err(held) => {
                subscription.wake_at(position);
                self.shared.queue.lock().put_back(txid, held, true);
                return false;
            }
        };
        // One that has crashed may be behind without knowing it.
        let height = self.shared.reading.lock().as_ref().map(|reading| reading.info.blocks);
        match self.rpc.broadcast(&package) {
            Ok(()) => self.shared.mempool.note_accepted(&package),
            // Refusals are routine: it may be mined already, or have lost a race.
            Err(error) if error.is::<Refused>() => {
                info!("a broadcast was refused: {error:#}");
                let mut refused_at = self.shared.refused_at.lock();
                *refused_at = refused_at.iter().copied().chain(height).min();
            }
            // Parking cuts calls short, and the next block may be an hour away.
            Err(error) => {
                info!("a broadcast will be tried again: {error:#}");
                let held = Held::new(position, package.into_inner());
                self.shared.queue.lock().put_back(txid, held, false);
                return false;
            }
        }
        true
    }

    /// Replaces the reading, but never its tip with one that was asked for earlier.
    fn publish(&self, next: impl FnOnce(&Option<Reading>) -> Option<Reading>, changed: impl Fn()) {
        let mut current = self.shared.reading.lock();
        let mut next = next(&current);
        if let Some((next, newer)) = next.as_mut().zip(current.as_ref())
            && newer.at > next.at
        {
            (next.at, next.info, next.is_synced) = (newer.at, newer.info.clone(), newer.is_synced);
        }
        if let Some(good) = next.as_ref().filter(|next| next.is_synced) {
            *self.shared.last_good.lock() = good.at;
        }
        let is_same = current.as_ref().map(|it| &it.info) == next.as_ref().map(|it| &it.info);
        *current = next;
        drop(current);
        if !is_same {
            changed();
        }
    }

    /// When it asked, the answer, and whether that is new.
    fn read_tip(&self) -> Result<(Instant, ChainInfo, bool)> {
        let at = Instant::now();
        let info = self.rpc.chain_info(self.network)?;
        let moved = self.shared.reading.lock().as_ref().is_none_or(|last| last.info != info);
        if moved {
            self.landmark.check(&self.rpc, &info)?;
        }
        Ok((at, info, moved))
    }

    fn read(&self, fees: &mut Option<(Instant, Rates)>) -> Result<Reading> {
        let (at, info, moved) = self.read_tip()?;
        let (feerates, has_estimates) = match *fees {
            Some((read_at, rates)) if !moved && at < read_at + FEE_PERIOD => rates,
            _ => fees.insert((at, self.rates()?)).1,
        };
        let is_synced = self.is_synced(&info);
        Ok(Reading { at, info, feerates, has_estimates, is_synced })
    }

    fn is_synced(&self, info: &ChainInfo) -> bool {
        is_synced(info, self.network, self.shared.recency.lock().is_recent(info))
    }

    fn rates(&self) -> Result<Rates> {
        let floor = Feerates::padded(self.rpc.relay_floor()?).max(Feerates::LEAST);
        let estimates = self.rpc.estimates(&[12, 2])?;
        let normal = estimates[0].unwrap_or(floor).max(floor);
        let urgent = estimates[1].unwrap_or(normal).max(normal);
        Ok((Feerates { floor, normal, urgent }, estimates.iter().any(Option::is_some)))
    }
}
