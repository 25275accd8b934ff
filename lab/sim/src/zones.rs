//! A relay on each host, and each instance's links to them. Both are the production code.
//!
//! The packets here are empty, and the application's messages go their own way. An instance's kernel
//! may resend at any time, so the tunnel is offered a packet at every step, whatever the gate's state.

use std::array::from_fn;
use std::time::Duration;

use picket_entry::{Answer, Greeting, Layout, Links, Options, Permit, Relay, RelayId};
use picket_log::{Epoch, HolderId, Kernel};
use rand::Rng;

use crate::Violation;
use crate::apps::App;
use crate::faults::Weather;
use crate::schedule::{Event, ProcessId, Schedule, ms};
use crate::world::{FAULTS_UNTIL, HEALED, HOSTS, RECOVERY, World};

const LEASE: Duration = ms(200);
const OFFLINE_AFTER: Duration = ms(3_000);

/// What one host has in a routed network.
pub struct Zone {
    layout: Layout,
    relay: Relay,
    frozen_until: Duration,
    /// The highest epoch that this relay has sent for.
    sent_for: Epoch,
    /// Its instance's links, and whether they have been opened.
    links: Option<(ProcessId, Links, bool)>,
}

#[derive(Clone)]
pub enum ZoneEvent {
    AtRelay(usize, ProcessId, HolderId, ToRelay),
    Answered(ProcessId, usize, Answer),
}

#[derive(Clone)]
pub enum ToRelay {
    Greeting(Greeting),
    Packet(Permit),
    /// A parent's, which goes from relay to relay.
    Recall,
}

impl Zone {
    fn new(host: usize, layout: Layout, schedule: &mut Schedule) -> Self {
        let relay = Relay::new(RelayId(schedule.rng.random()), host, OFFLINE_AFTER);
        Self { layout, relay, frozen_until: Duration::ZERO, sent_for: Epoch(0), links: None }
    }
}

impl<A: App> World<A> {
    pub fn in_zones(mut self) -> Self {
        let layout = if self.schedule.one_in(2) { Layout::Fixed } else { Layout::Anycast };
        self.zones = Some(from_fn(|host| Zone::new(host, layout, &mut self.schedule)));
        self
    }

    /// What follows once a parent has reaped its child.
    pub fn after_reaping(&self, id: ProcessId, holder: HolderId) -> Event {
        match self.zones {
            Some(_) => Event::Zone(ZoneEvent::AtRelay(0, id, holder, ToRelay::Recall)),
            None => Event::Reaped(id, holder),
        }
    }

    /// Gives the tunnel of a running process its turn.
    pub fn drive_tunnel(&mut self, own: usize) {
        let (Some(zones), Some(process)) = (&mut self.zones, &mut self.hosts[own].process) else {
            return;
        };
        let (id, holder, now) = (process.id, process.holder, process.kernel.now());
        let options =
            Options { layout: zones[own].layout, own, lease: LEASE, lost_after: OFFLINE_AFTER };
        zones[own].links.take_if(|(owner, ..)| *owner != id);
        let (_, links, is_open) =
            zones[own].links.get_or_insert_with(|| (id, Links::new(options), false));
        if let Some(active) = process.active().filter(|_| !*is_open) {
            links.open(active.log.epoch(), active.log.gate());
            *is_open = true;
        }
        let greetings = links.poll_greetings(now).into_iter().flatten().map(ToRelay::Greeting);
        let packet = links.permit(now, self.schedule.rng.random_range(0..HOSTS));
        for (to, message) in
            greetings.enumerate().chain(packet.map(|(to, it)| (to, ToRelay::Packet(it))))
        {
            self.send_datagram(own, to, ZoneEvent::AtRelay(to, id, holder, message));
        }
    }

    /// It may be lost, held up, overtaken and repeated.
    fn send_datagram(&mut self, from: usize, to: usize, event: ZoneEvent) {
        let healed = self.hosts[from].mute_until.max(self.hosts[to].deaf_until);
        let is_stormy = self.schedule.now < FAULTS_UNTIL;
        if is_stormy && self.schedule.one_in(20) {
            self.schedule.within(0..=1_000, Event::Zone(event.clone()));
        }
        if !(is_stormy && self.schedule.one_in(20) || from != to && self.schedule.now < healed) {
            self.schedule.within(0..=3, Event::Zone(event));
        }
    }

    pub fn handle_zone_event(&mut self, event: ZoneEvent) -> Result<(), Violation> {
        let (now, zones) = (self.schedule.now, self.zones.as_mut().expect("the run is in zones"));
        match event {
            ZoneEvent::Answered(id, from, ref answer) => {
                let (host, links) = (&self.hosts[id.host], &mut zones[id.host].links);
                match (&host.process, links) {
                    (Some(process), _) if now < process.frozen_until => {
                        self.schedule.at(process.frozen_until, Event::Zone(event))
                    }
                    (Some(_), Some((owner, links, _))) if *owner == id => {
                        links.handle_answer(host.clock.read(now), from, answer.clone())
                    }
                    _ => {}
                }
            }
            ZoneEvent::AtRelay(host, ..) if now < zones[host].frozen_until => {
                self.schedule.at(zones[host].frozen_until, Event::Zone(event))
            }
            ZoneEvent::AtRelay(host, id, holder, message) => {
                self.arrive_at_relay(host, id, holder, message)?;
                self.strike_relay(host);
            }
        }
        Ok(())
    }

    fn arrive_at_relay(
        &mut self,
        host: usize,
        id: ProcessId,
        holder: HolderId,
        message: ToRelay,
    ) -> Result<(), Violation> {
        let zone = &mut self.zones.as_mut().expect("the run is in zones")[host];
        let now = self.hosts[host].clock.read(self.schedule.now);
        match message {
            ToRelay::Greeting(greeting) => {
                let answer = zone.relay.handle_greeting(now, (holder, id.host), &greeting);
                self.send_datagram(host, id.host, ZoneEvent::Answered(id, host, answer));
            }
            ToRelay::Recall => {
                zone.relay.recall(holder);
                let next = ZoneEvent::AtRelay(host + 1, id, holder, ToRelay::Recall);
                let next =
                    if host + 1 < HOSTS { Event::Zone(next) } else { Event::Reaped(id, holder) };
                self.schedule.within(0..=5, next);
            }
            ToRelay::Packet(permit) => {
                let is_superseded = permit.epoch < self.audit.epoch();
                if !zone.relay.admits(now, holder, permit) {
                    self.schedule.coverage.note(match (is_superseded, now.ns < permit.until_ns) {
                        (false, _) => "packets of the active that a relay dropped",
                        (true, true) => "superseded packets dropped before their permits ran out",
                        (true, false) => "superseded packets whose permits had run out",
                    });
                    return Ok(());
                }
                // Whatever the clocks do, no relay goes back to an earlier epoch.
                if is_superseded && self.weather != Weather::LyingClocks
                    || permit.epoch < zone.sent_for
                {
                    return Err(Violation::Superseded);
                }
                zone.sent_for = permit.epoch;
                self.schedule.coverage.note("packets that a relay sent");
            }
        }
        Ok(())
    }

    fn strike_relay(&mut self, host: usize) {
        let zone = &mut self.zones.as_mut().expect("the run is in zones")[host];
        if self.schedule.now >= FAULTS_UNTIL || !self.schedule.one_in(400) {
            return;
        }
        if self.schedule.one_in(2) {
            *zone = Zone {
                links: zone.links.take(),
                ..Zone::new(host, zone.layout, &mut self.schedule)
            };
        } else {
            zone.frozen_until = self.schedule.soon(1..=3_000);
        }
    }

    /// Once the faults have healed, the active sends through every relay.
    pub fn use_every_relay(&mut self) -> Result<(), Violation> {
        self.run_until(self.schedule.now.max(HEALED))?;
        while !(0..HOSTS).any(|host| self.carries_everywhere(host)) {
            if self.schedule.now > HEALED + RECOVERY {
                return Err(Violation::Stuck("a relay carries nothing".into()));
            }
            self.store.clear_halts(&mut self.schedule);
            self.run_until(self.schedule.now + ms(250))?;
        }
        Ok(())
    }

    fn carries_everywhere(&self, host: usize) -> bool {
        let now = self.hosts[host].clock.read(self.schedule.now);
        let mut links = self.zones.iter().flat_map(|zones| &zones[host].links);
        links.any(|(owner, links, _)| {
            self.is_alive(*owner) && (0..HOSTS).all(|path| links.carrier(now, path) == Some(path))
        })
    }
}
