//! What goes wrong, and when.

use std::time::Duration;

use picket_log::Cause;
use picket_log::protocol::Remembered;
use rand::Rng;

use crate::Violation;
use crate::apps::{App, PEERS};
use crate::kernel::Clock;
use crate::schedule::{Schedule, ms};
use crate::store::MEMBERS;
use crate::world::{FAULTS_UNTIL, HOSTS, World};

pub const EXPECTED_HALT: &str = "halted on purpose";

/// The kind of run, which sets the faults and the promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weather {
    /// Every fault, and clocks within the design's bounds. Every promise holds.
    Chaos,
    /// Only the store misbehaves, so leadership must also stay put.
    StoreStalls,
    /// Every fault, and clocks that run at any rate or stop. A superseded instance may then
    /// speak, but only of what is committed: money does not rest on a clock.
    LyingClocks,
    /// No random fault, so that one [outage](crate::Outage) can be timed.
    Calm,
}

impl Weather {
    pub fn draw(schedule: &mut Schedule) -> Self {
        match schedule.rng.random_range(0..5) {
            0 => Self::StoreStalls,
            1 => Self::LyingClocks,
            _ => Self::Chaos,
        }
    }

    pub fn draw_clock(self, schedule: &mut Schedule) -> Clock {
        let rates = if self == Self::LyingClocks { 0.5..1.5 } else { 0.996..1.004 };
        let origin = Duration::from_secs(schedule.rng.random_range(100..1_000_000));
        Clock { origin, rate: schedule.rng.random_range(rates) }
    }
}

impl<A: App> World<A> {
    pub fn inject_fault(&mut self) -> Result<(), Violation> {
        let until = self.schedule.soon(10..=5_000);
        if self.weather == Weather::StoreStalls || self.schedule.one_in(3) {
            self.inject_store_fault(until);
            return Ok(());
        }
        let holder = self.hosts.iter_mut().position(|host| {
            host.process.as_mut().is_some_and(|process| process.active().is_some())
        });
        let index = holder.filter(|_| !self.schedule.one_in(3));
        let index = index.unwrap_or_else(|| self.schedule.rng.random_range(0..HOSTS));
        let (host, kind) = (&mut self.hosts[index], self.schedule.rng.random_range(0..12));
        let log = host.process.as_mut().and_then(|process| Some(process.active()?.log.clone()));
        tracing::info!(
            ms = self.schedule.now.as_millis() as u64,
            host = index,
            kind,
            ?until,
            "host fault"
        );
        match (kind, log) {
            (0, _) => self.kill(index, false, 0..=3_000),
            (1, _) => self.kill(index, true, 0..=5_000),
            (2, _) => {
                host.disk = Remembered::default();
                self.kill(index, true, 0..=5_000);
            }
            (3, _) => self.freeze(index, until),
            (4, _) => host.mute_until = until,
            (5, _) => host.deaf_until = until,
            (6, _) => (host.mute_until, host.deaf_until) = (until, until),
            (7, _) => host.cut_off_until = until,
            (8, Some(log)) => {
                let to = format!("host-{}", self.schedule.rng.random_range(0..=HOSTS));
                log.hand_over(Cause::Handover, self.schedule.one_in(2).then_some(&to));
            }
            (9, Some(log)) if self.schedule.one_in(3) => log.halt(EXPECTED_HALT),
            (10, _) => self.store.clear_halts(&mut self.schedule),
            _ => {
                let peer = self.schedule.rng.random_range(0..PEERS);
                return self.links.hang_up(peer, &mut self.app, &mut self.schedule);
            }
        }
        Ok(())
    }

    fn inject_store_fault(&mut self, until: Duration) {
        if let Some(real) = &mut self.store.real {
            return (0..3).for_each(|_| real.quorum.strike(until - self.schedule.now));
        }
        let (store, kind) = (&mut self.store, self.schedule.rng.random_range(0..8));
        let member = self.schedule.rng.random_range(0..MEMBERS);
        tracing::info!(
            ms = self.schedule.now.as_millis() as u64,
            member,
            kind,
            ?until,
            "store fault"
        );
        match kind {
            0 => store.stalled_until = until,
            1 => store.swallows_until = until,
            2 => store.slow = (until, ms(self.schedule.rng.random_range(20..=1_000))),
            3 => store.full_until = until,
            4 => store.members[member].frozen_until = until,
            5 => store.members[member].down_until = until,
            6 => store.nearly_full_until = until,
            _ => store.members[member].lags_until = until,
        }
    }

    fn freeze(&mut self, index: usize, until: Duration) {
        let host = &mut self.hosts[index];
        let Some(process) = &mut host.process else { return };
        let hidden = until.saturating_sub(process.frozen_until.max(self.schedule.now));
        process.frozen_until = process.frozen_until.max(until);
        if self.weather == Weather::LyingClocks {
            // A hypervisor stops the clock along with the process.
            host.clock.origin -= hidden.mul_f64(host.clock.rate);
        }
    }

    /// Now and then kills or freezes a process in the middle of a step, and says whether it did.
    pub fn interrupt(&mut self, host: usize) -> bool {
        let is_calm = matches!(self.weather, Weather::StoreStalls | Weather::Calm)
            || self.schedule.now >= FAULTS_UNTIL;
        let is_holder =
            self.hosts[host].process.as_mut().is_some_and(|process| process.active().is_some());
        if is_calm || !self.schedule.one_in(if is_holder { 500 } else { 3_000 }) {
            return false;
        }
        tracing::info!(ms = self.schedule.now.as_millis() as u64, host, "interrupted");
        if self.schedule.one_in(2) {
            let silently = self.schedule.one_in(2);
            self.kill(host, silently, 0..=2_000);
        } else {
            let until = self.schedule.soon(1..=3_000);
            self.freeze(host, until);
        }
        true
    }
}
