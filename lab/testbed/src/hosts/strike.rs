//! What each action does to the hosts, and how it is undone.
//!
//! Faults overlap, so a service's state is always derived from all the faults in force.

use std::process::Command;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nix::sys::signal::Signal;
use nix::unistd::Pid;

use super::network::{self, Stack};
use super::unit::{Orders, signal};
use super::{Hosts, process};
use crate::patience::wait_until;
use crate::{Action, Fault, MemberId, Service, Struck, tool};

/// A supervisor inspects its disk when its worker dies and again, about a second later, before it
/// starts another. A disk is swapped between the two.
const SWAP_DISK_AFTER: Duration = Duration::from_millis(250);

impl Hosts {
    /// Whether the disks were set up for all that `fault` does.
    pub(crate) fn can_suffer(&self, fault: &Fault) -> bool {
        self.machines.iter().all(|machine| machine.disk.can_suffer(fault))
    }

    /// Starts dropping packets. It comes first, so that a dying host's resets are lost too. A host
    /// that reboots keeps its network until it has shut down.
    pub(crate) fn cut(&self, faults: &[Struck]) -> Result<()> {
        let at_once = faults.iter().filter(|struck| struck.fault.action != Action::Reboot);
        network::cut(at_once, &self.machines[0].config)
    }

    /// Does the part of a fault that takes no time, and returns the processes that it hit.
    /// `in_force` includes the fault itself.
    pub(crate) fn strike(&self, struck: &Struck, in_force: &[Struck]) -> Result<Vec<Pid>> {
        let mut hit = Vec::new();
        for (host, service) in struck.victims() {
            self.give_orders(host, service, in_force);
            let mut unit = self.unit(host, service);
            let pids =
                if struck.fault.ends_supervisor() { unit.processes() } else { unit.workers() };
            if struck.fault.action.kills() {
                signal(&pids, Signal::SIGKILL);
            }
            if struck.fault.action == Action::PowerLoss {
                self.machine(host).disk.cut_power(service)?;
            }
            if let Action::ClockStep { .. } = struck.fault.action {
                // It fails on a process that is just starting or ending.
                if !wait_until(Duration::from_millis(200), || unit.set_clocks().is_ok()) {
                    unit.set_clocks()?;
                }
            }
            hit.extend(pids);
        }
        Ok(hit)
    }

    /// Does the rest of a fault, and checks that it took hold. Returns notes for the report.
    pub(crate) fn follow_through(&self, struck: &Struck, hit: &[Pid]) -> Result<Vec<String>> {
        let action = struck.fault.action;
        if action.kills() {
            ensure!(hit.iter().all(|&pid| process::wait_dead(pid)), "its target did not die");
        }
        if action == Action::Freeze {
            ensure!(hit.iter().all(|&pid| process::wait_stopped(pid)), "its target did not stop");
        }
        if action == Action::Handover {
            let machine = self.machine(struck.machines[0]);
            let mut command = Command::new(&self.picket);
            command.args(["handover", "--config"]).arg(&machine.config.path);
            machine.stack.read().enter(|| tool::run(&mut command, ""))?;
        }
        let mut notes = Vec::new();
        if action == Action::Reboot {
            notes.extend(self.shut_down(struck)?);
        }
        for (host, service) in struck.victims() {
            if action.forgets() && !struck.fault.ends_supervisor() {
                let refused = *self.unit(host, service).last_refusal.lock();
                let died = refused.unwrap_or(struck.at).max(struck.at);
                thread::sleep((died + SWAP_DISK_AFTER).saturating_duration_since(Instant::now()));
            }
            if let Some(note) = self.change_disk(struck, host, service)? {
                notes.push(format!("{host}/{}: {note}", service.name()));
            }
        }
        if matches!(action, Action::PowerLoss | Action::Reboot) && struck.fault.hits_whole_host() {
            for &host in &struck.machines {
                let mut stack = self.machine(host).stack.write();
                Stack::unplug(host)?;
                *stack = Stack::plug_in(host, &self.layout)?;
            }
        }
        Ok(notes)
    }

    /// Stops the node and then the store, in the order of the shipped units, and takes the hosts
    /// off the network. Returns notes for the report.
    fn shut_down(&self, struck: &Struck) -> Result<Vec<String>> {
        let mut notes = Vec::new();
        for service in Service::ALL {
            let machines = || struck.machines.iter().copied().filter(|&it| service.runs_on(it));
            let leaders = machines().filter_map(|host| self.unit(host, service).leader());
            let leaders: Vec<_> = leaders.collect();
            signal(&leaders, Signal::SIGTERM);
            let obeyed = leaders.into_iter().all(process::wait_dead);
            for host in machines() {
                self.unit(host, service).stop();
                self.machine(host).disk.sync_everything(service);
            }
            let how = if obeyed { "had stopped" } else { "ignored SIGTERM, and was killed" };
            notes.push(format!(
                "`picket {}` {how} after {:.2?}",
                service.name(),
                struck.at.elapsed()
            ));
        }
        network::cut([struck].into_iter(), &self.machines[0].config)?;
        Ok(notes)
    }

    fn change_disk(
        &self,
        struck: &Struck,
        host: MemberId,
        service: Service,
    ) -> Result<Option<String>> {
        let disk = &self.machine(host).disk;
        Ok(Some(match struck.fault.action {
            Action::PowerLoss => {
                format!("{} unsynced bytes were lost", disk.lose_unsynced(service)?)
            }
            Action::WipeDisk => format!("{} entries were removed", disk.wipe(service)?),
            Action::OldDisk { age_s } => {
                let taken = disk.roll_back(service, struck.at, Duration::from_secs_f64(age_s))?;
                format!("the disk is {:.1} s old", (struck.at - taken).as_secs_f64())
            }
            _ => return Ok(None),
        }))
    }

    /// Ends a fault's packet loss. Returns a note for the report.
    pub(crate) fn heal(&self, struck: &Struck) -> Result<Option<String>> {
        let dropped = struck.fault.loss().map(|_| network::heal(struck)).transpose()?;
        Ok(dropped.map(|count| format!("{count} packets were dropped")))
    }

    /// Lets a fault's victims go on, as far as the faults still `in_force` allow.
    pub(crate) fn release(&self, struck: &Struck, in_force: &[Struck]) {
        for (host, service) in struck.victims() {
            // Reaps what the fault killed while that still counts as ordered.
            self.tend_unit(host, service);
            self.give_orders(host, service, in_force);
            self.tend_unit(host, service);
        }
    }

    fn give_orders(&self, host: MemberId, service: Service, in_force: &[Struck]) {
        let mut orders = Orders::default();
        let mut sync_delay = Duration::ZERO;
        for Struck { fault, .. } in in_force.iter().filter(|struck| struck.hits(host, service)) {
            orders.barred |= fault.action.stops() && fault.action != Action::Reboot;
            orders.off |= fault.ends_supervisor();
            match fault.action {
                Action::Freeze => {
                    orders.worker_frozen = true;
                    orders.supervisor_frozen |= fault.hits_whole_host();
                }
                Action::SlowDisk { sync_ms } => {
                    sync_delay += Duration::from_secs_f64(sync_ms / 1e3)
                }
                Action::ClockStep { step_s } => {
                    orders.clock_offset_ns =
                        orders.clock_offset_ns.saturating_add((step_s * 1e9) as i64);
                }
                _ => {}
            }
        }
        self.unit(host, service).obey(orders);
        self.machine(host).disk.delay_syncs(service, sync_delay);
    }
}
