//! Times one loss of power on slow disks, over the store's production members.
//!
//! Work takes no time here and there is no backlog, so a real cluster is slower.

use std::time::Duration;

use picket_kv::MemberId;
use picket_log::protocol::BATCH_BYTES;
use picket_quorum::{Disk, Quorum, Stop};

use crate::Violation;
use crate::apps::{App, Payments};
use crate::faults::Weather;
use crate::process::Process;
use crate::schedule::ms;
use crate::world::{FAULTS_UNTIL, World};

const DOWN_MS: u64 = 5_000;
const PATIENCE: Duration = ms(60_000);
/// Enough that some of them are meant to settle.
const PAYMENTS: usize = 12;

/// Hosts lose power while every disk is slow.
#[derive(Clone, Copy, Debug)]
pub struct Outage {
    /// What each sync takes.
    pub sync: Duration,
    /// If all hosts go and come back, how long each then reads its state. Otherwise the active's goes.
    pub cold_start: Option<Duration>,
    /// Whether checkpoints stop as the disks turn slow. The simulation begins one about every second,
    /// far more than a node, and each takes a commit of its own.
    pub skips_checkpoints: bool,
}

impl Outage {
    /// How long after a majority had power a payment settles that was made in the outage.
    pub fn time(self, seed: u64) -> Result<Duration, Violation> {
        let mut world = World::<Payments>::in_weather(seed, |_| Weather::Calm).on_members();
        world.batch_bytes = BATCH_BYTES;
        world.run_until(FAULTS_UNTIL)?;
        world.wait_for(|world| world.check_finished().is_ok())?;
        for id in MemberId::ALL {
            world.quorum().slow_disk(id, self.sync, 3 * PATIENCE);
        }
        world.schedule.skips_checkpoints = self.skips_checkpoints;
        let settled_down = world.schedule.soon(10_000..=11_000);
        world.run_until(settled_down)?;

        let settled = world.settled();
        for (host, id) in MemberId::ALL.into_iter().enumerate() {
            let is_active = world.hosts[host].process.as_mut().and_then(Process::active).is_some();
            if is_active || self.cold_start.is_some() {
                world.quorum().stop_regardless(id, Stop::PowerLoss, Disk::Sound, ms(DOWN_MS));
                self.cold_start.inspect(|read| world.quorum().slow_load(id, *read, 1));
                world.kill(host, true, DOWN_MS..=DOWN_MS);
            }
        }
        let due = world.schedule.now + self.cold_start.map_or(ms(0), |_| ms(DOWN_MS));
        for _ in 0..PAYMENTS {
            let (peer, messages) = world.app.add_load(&mut world.schedule);
            world.links.send_from_peer(peer, messages, &mut world.schedule);
        }
        Ok(world.wait_for(|world| world.settled() > settled)? - due)
    }
}

impl World<Payments> {
    fn settled(&self) -> u64 {
        self.schedule.coverage.counts.get("payments settled").copied().unwrap_or_default()
    }
}

impl<A: App> World<A> {
    pub fn quorum(&mut self) -> &mut Quorum {
        &mut self.store.real.as_mut().expect("the members are real").quorum
    }

    pub fn wait_for(&mut self, is_so: impl Fn(&mut Self) -> bool) -> Result<Duration, Violation> {
        let end = self.schedule.now + PATIENCE;
        while !is_so(self) {
            if self.schedule.now >= end {
                return Err(Violation::Stuck("forwarding did not resume".into()));
            }
            self.run_until(self.schedule.now + ms(10))?;
        }
        Ok(self.schedule.now)
    }
}
