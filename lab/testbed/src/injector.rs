//! Strikes with faults, keeps their record, and undoes each when its time is up.

use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use nix::unistd::Pid;
use parking_lot::Mutex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::hosts::Hosts;
use crate::roles::{Roles, has_choice};
use crate::view::View;
use crate::{Action, EpochSeen, Fault, Host, MemberId, Service, Struck, protection};

/// How long a handover may take before it counts as having had no effect.
const HANDOVER_PATIENCE: Duration = Duration::from_secs(15);

struct Record {
    faults: Vec<Struck>,
    random: ChaCha8Rng,
}

impl Record {
    fn in_force(&self) -> Vec<Struck> {
        self.faults.iter().filter(|struck| struck.ended.is_none()).cloned().collect()
    }
}

/// The thread that sees a fault through. Dropping the sender ends the fault early.
type Attendant = (usize, Sender<()>, JoinHandle<()>);

pub(crate) struct Injector {
    pub(crate) hosts: Hosts,
    view: Arc<View>,
    record: Mutex<Record>,
    attendants: Mutex<Vec<Attendant>>,
}

impl Injector {
    pub(crate) fn new(hosts: Hosts, view: Arc<View>, seed: u64) -> Self {
        let random = ChaCha8Rng::seed_from_u64(seed);
        let record = Mutex::new(Record { faults: Vec::new(), random });
        Self { hosts, view, record, attendants: Mutex::default() }
    }

    /// Strikes with `faults`, and again with those whose first strikes have the ids in `again`.
    pub(crate) fn inject(self: &Arc<Self>, faults: &[Fault], again: &[usize]) -> Vec<Struck> {
        for fault in faults {
            assert!(self.hosts.can_suffer(fault), "{fault:?} must be among the announced faults");
        }
        let mut record = self.record.lock();
        let (holder, store_leader) = {
            let timeline = self.view.timeline();
            (*timeline.epochs.last().expect("an instance became active"), timeline.store_leader())
        };
        let roles = Roles {
            active: holder.host,
            store_leader: store_leader.unwrap_or(holder.host.into()),
            entry: self.view.ways_out().pop().map_or(holder.host, |(host, _)| host),
            members: self.hosts.members(),
        };
        let mut in_force = record.in_force();
        let older = in_force.len();
        for (id, &first) in (record.faults.len() + faults.len()..).zip(again) {
            let Struck { fault, machines, .. } = record.faults[first].clone();
            in_force.push(Struck {
                repeats: Some(first),
                ..Struck::new(id, fault, machines, roles.active)
            });
        }
        let mut numbered: Vec<_> = (record.faults.len()..).zip(faults).collect();
        numbered.sort_by_key(|(_, fault)| has_choice(fault.target));
        for (id, &fault) in numbered {
            let hosts = roles.resolve(fault.target, &in_force, &mut record.random);
            in_force.push(Struck::new(id, fault, hosts, roles.active));
        }
        let mut batch = in_force[older..].to_vec();
        batch.sort_by_key(|struck| struck.id);

        self.hosts.measure(Some(roles.active));
        let at = Instant::now();
        let cut = self.hosts.cut(&batch);
        let hits: Vec<_> =
            batch.iter().map(|struck| self.hosts.strike(struck, &in_force)).collect();
        let onset = at.elapsed();
        for (struck, hit) in batch.iter_mut().zip(hits) {
            (struck.at, struck.onset) = (at, onset);
            let cut_error = cut.as_ref().err().filter(|_| struck.fault.loss().is_some());
            struck.no_effect = cut_error.or(hit.as_ref().err()).map(|error| format!("{error:#}"));
            let hit = hit.unwrap_or_default();
            if hit.is_empty() {
                struck.notes.push("its target was between two starts".to_owned());
            }
            let (end, ended) = mpsc::channel();
            let (this, own) = (self.clone(), struck.clone());
            let thread = thread::spawn(move || this.attend(&own, &hit, holder, &ended));
            self.attendants.lock().push((struck.id, end, thread));
        }
        record.faults.extend(batch.iter().cloned());
        batch
    }

    fn attend(&self, struck: &Struck, hit: &[Pid], holder: EpochSeen, ended: &Receiver<()>) {
        let outcome = self.hosts.follow_through(struck, hit);
        let failed = outcome.is_err();
        self.report(struck.id, outcome);
        if struck.fault.action == Action::Reboot && struck.hits(holder.host, Service::Node) {
            // It has handed over by now, unless nobody could take over.
            self.await_successor(struck, holder, Duration::ZERO).ok();
        }
        if struck.fault.action != Action::Handover {
            let lasts = struck.fault.for_s.map_or(Duration::MAX, Duration::from_secs_f64);
            ended.recv_timeout(lasts.saturating_sub(struck.at.elapsed())).ok();
        } else if !failed {
            self.report(struck.id, self.await_successor(struck, holder, HANDOVER_PATIENCE));
        }
        // Healing comes first: a host that thaws must find its network.
        let healing_began = Instant::now();
        self.report(struck.id, self.hosts.heal(struck).map(Vec::from_iter));
        let mut record = self.record.lock();
        record.faults[struck.id].ended = Some(healing_began);
        self.hosts.release(struck, &record.in_force());
    }

    /// The old holder serves until its last commit, so that is the fault's onset.
    fn await_successor(
        &self,
        struck: &Struck,
        holder: EpochSeen,
        patience: Duration,
    ) -> Result<Vec<String>> {
        let next = self.view.wait_for_epoch_after(holder.epoch, patience);
        let next = next.ok_or(anyhow!("no instance took over"))?;
        let (released, _) = {
            let timeline = self.view.timeline();
            let index = timeline.epochs.iter().rposition(|seen| seen.epoch == holder.epoch);
            timeline.end_of(index.expect("it was seen"))
        };
        self.record.lock().faults[struck.id].onset = released - struck.at;
        Ok(vec![format!("{} took over", next.host)])
    }

    fn report(&self, id: usize, outcome: Result<Vec<String>>) {
        let struck = &mut self.record.lock().faults[id];
        match outcome {
            Ok(notes) => struck.notes.extend(notes),
            Err(error) => _ = struck.no_effect.get_or_insert(format!("{error:#}")),
        }
    }

    /// Keeps the services running.
    pub(crate) fn tend(&self) {
        let active = self.view.timeline().epochs.last().map(|seen| seen.host);
        self.hosts.tend(active);
    }

    /// Notes the ended faults whose hosts have come back. The lab's own read shows a member's part.
    pub(crate) fn note_protection(&self) {
        for struck in self.faults().into_iter().filter(|struck| struck.protected.is_none()) {
            let protects = |&id: &MemberId| {
                let timeline = self.view.timeline();
                let has_served = timeline.members[id.index()].served >= struck.ended;
                let holds_epoch = timeline.epochs.last().is_some_and(|seen| id == seen.host.into());
                drop(timeline);
                let can_serve =
                    |host| protection::is_given(self.hosts.health_address(host), holds_epoch);
                has_served && Host::of(id).is_none_or(can_serve)
            };
            if struck.ended.is_some() && struck.machines.iter().all(protects) {
                self.record.lock().faults[struck.id].protected = Some(Instant::now());
            }
        }
    }

    /// Ends the faults that `chosen` picks by id, and waits until they are undone.
    pub(crate) fn undo(&self, chosen: impl Fn(usize) -> bool) {
        let ending: Vec<_> =
            self.attendants.lock().extract_if(.., |(id, ..)| chosen(*id)).collect();
        let threads: Vec<_> = ending.into_iter().map(|(_, _, thread)| thread).collect();
        threads.into_iter().for_each(|thread| _ = thread.join());
    }

    pub(crate) fn faults(&self) -> Vec<Struck> {
        self.record.lock().faults.clone()
    }
}
