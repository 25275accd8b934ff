//! The thread that makes the address follow the gate, and resets abandoned connections.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, bounded};
use picket_log::{Callback, Gate, GateState, Subscription};

use super::Shared;
use super::arp::Arp;
use super::device::Device;
use super::routes::{Record, RouteId};
use super::trials::Court;
use crate::tunnel::Detour;

/// The waits between repeats of a packet, since any one can be lost. Linux answers a stray ACK at
/// most twice a second, so only the first repeat is quick.
const REPEAT_AFTER_MS: [u64; 6] = [50, 550, 1_000, 4_000, 15_000, 60_000];
/// Beyond this many abandoned connections, further ones are left to their peers' timeouts.
const MOST_ABANDONED: usize = 65_536;
/// Packets sent before the gate and the inbox are looked at again.
const PACKETS_PER_TURN: usize = 64;
/// The address lapses a second after it was last added. A claim that failed is tried as often.
const RENEW_EVERY: Duration = Duration::from_millis(200);
/// Removing an address takes a lock that other programs can hold for long. Parking runs against
/// the kernel timer, so it asks this thread and waits no longer than this.
const PARKING_WAITS: Duration = Duration::from_millis(5);
/// How often an entry that is dark is looked at, since it may have become overdue.
const LOOK_AT_DARK_EVERY: Duration = Duration::from_millis(20);

pub enum Notice {
    /// The gate or a path of the tunnel has changed, or a worker has restored its sessions.
    Changed,
    /// Parking waits until this sender is dropped.
    Parking(Sender<()>),
    /// The address is to go for good. The handover waits until this sender is dropped.
    Leaving(Sender<()>),
    Closed(RouteId),
    /// The connection ended, but the peer may not know.
    Abandoned(RouteId),
    /// Packets reach peers again.
    CutEnded,
    Stop,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Packet {
    Announcement,
    Ack(RouteId),
}

pub struct AddressKeeper {
    device: Device,
    gate: Gate,
    _subscription: Subscription,
    _on_park: Callback,
    shared: Arc<Shared>,
    /// When each packet is due, and how often it has been sent.
    schedule: BinaryHeap<Reverse<(Instant, Packet, usize)>>,
    /// Connections that are to be reset once their entry passes packets.
    in_the_dark: Vec<RouteId>,
    forgotten: Vec<RouteId>,
    has_left: bool,
    renew_at: Instant,
}

impl AddressKeeper {
    pub(super) fn new(
        device: Device,
        gate: Gate,
        shared: Arc<Shared>,
        notices: Sender<Notice>,
    ) -> Self {
        let now = Instant::now();
        let first_ack = |id: &RouteId| Reverse((now, Packet::Ack(*id), 0));
        let schedule = shared.inherited.lock().ids().map(first_ack).collect();
        let parking = notices.clone();
        let _on_park: Callback = Arc::new(move || {
            let (done, wait) = bounded(0);
            drop(parking.send(Notice::Parking(done)));
            _ = wait.recv_timeout(PARKING_WAITS);
        });
        gate.on_park(&_on_park);
        let changed: Callback = Arc::new(move || drop(notices.send(Notice::Changed)));
        shared.tunnelled.iter().for_each(|it| it.carrier.tunnel.on_change(changed.clone()));
        let _subscription = gate.subscribe(changed);
        let (forgotten, has_left) = (Vec::new(), false);
        Self {
            device,
            gate,
            _subscription,
            _on_park,
            shared,
            schedule,
            in_the_dark: Vec::new(),
            forgotten,
            has_left,
            renew_at: now,
        }
    }

    pub fn run(mut self, inbox: &Receiver<Notice>) {
        let mut addresses = self.shared.packets.addresses().iter().copied();
        if let Err(error) = addresses.try_for_each(super::tracking::forget) {
            tracing::warn!(%error, "this host's firewall may keep peers from being resumed or reset");
        }
        loop {
            let mut wake_at = Instant::now() + RENEW_EVERY;
            if self.follow_tunnel() {
                wake_at = Instant::now() + LOOK_AT_DARK_EVERY;
            }
            if self.follow_gate() {
                wake_at = wake_at.min(self.renew());
                if self.gate.state() == GateState::Open {
                    self.send_due();
                    let next = self.schedule.peek();
                    wake_at = next.map_or(wake_at, |Reverse((due, ..))| wake_at.min(*due));
                }
            }
            if !self.forgotten.is_empty() {
                let record = Record::Forgotten(std::mem::take(&mut self.forgotten));
                self.shared.record(&mut self.shared.routes.lock(), record);
            }
            for notice in inbox.recv_deadline(wake_at).into_iter().chain(inbox.try_iter()) {
                match notice {
                    Notice::Changed => {}
                    Notice::Leaving(_done) => {
                        self.has_left = true;
                        self.follow_gate();
                    }
                    Notice::Parking(_done) => _ = self.follow_gate(),
                    Notice::Abandoned(id)
                        if self.schedule.len() + self.in_the_dark.len() < MOST_ABANDONED =>
                    {
                        self.schedule.push(Reverse((Instant::now(), Packet::Ack(id), 0)));
                    }
                    Notice::Abandoned(id) | Notice::Closed(id) => self.forgotten.push(id),
                    Notice::CutEnded => {
                        let now = Instant::now();
                        let afresh = |Reverse((_, packet, _))| Reverse((now, packet, 0));
                        self.schedule = self.schedule.drain().map(afresh).collect();
                    }
                    Notice::Stop => return,
                }
            }
        }
    }

    /// Returns whether an entry may become overdue.
    fn follow_tunnel(&mut self) -> bool {
        let Some(tunnelled) = &self.shared.tunnelled else { return false };
        if tunnelled.follow() {
            let afresh = |id| Reverse((Instant::now(), Packet::Ack(id), 0));
            self.schedule.extend(self.in_the_dark.drain(..).map(afresh));
            self.shared.wake_workers();
        }
        tunnelled.passages.lock().has_dark()
    }

    /// Returns whether the address is on this host. An inner address stays while the gate is shut,
    /// since the tunnel then carries nothing.
    fn follow_gate(&mut self) -> bool {
        let is_ready = self.shared.unrestored.load(Ordering::SeqCst) == 0 && !self.has_left;
        let may_stay = self.shared.tunnelled.is_some() || self.gate.state() == GateState::Open;
        let wanted = is_ready && may_stay;
        let was_claimed = self.shared.claimed.fetch_and(wanted, Ordering::AcqRel);
        if wanted == was_claimed {
            return wanted;
        }
        let courts = wanted.then(|| Court::open_all(&self.shared, &self.gate));
        let courts = courts.transpose().expect("a raw socket could be opened at the start");
        let changed = if wanted { self.add_address() } else { self.device.remove_address() };
        if let Err(error) = &changed {
            tracing::error!(%error, wanted, "cannot change the floating address");
        }
        let is_claimed = wanted && changed.is_ok();
        if is_claimed {
            self.renew_at = Instant::now() + RENEW_EVERY;
            // Before any dial or ACK, or their answers would go to the previous holder.
            self.send(Packet::Announcement, 0);
            self.shared.tunnelled.iter().for_each(|it| it.carrier.tunnel.note_claimed());
            self.shared.claimed.store(true, Ordering::Release);
            self.shared.wake_workers();
            tracing::debug!("claimed the floating address");
        }
        for court in courts.into_iter().flatten() {
            let thread = std::thread::Builder::new().name("trials".into());
            thread.spawn(move || court.run()).expect("the system can start a thread");
        }
        is_claimed
    }

    fn add_address(&mut self) -> std::io::Result<()> {
        self.shared.arp.iter().for_each(Arp::hush_kernel);
        self.device.add_address()
    }

    /// Keeps the address from lapsing, and says when to do so again.
    fn renew(&mut self) -> Instant {
        if Instant::now() >= self.renew_at {
            self.renew_at = Instant::now() + RENEW_EVERY;
            if let Err(error) = self.add_address() {
                tracing::error!(%error, "cannot renew the floating address");
            }
            if let Some(Err(error)) = self.shared.detour.as_ref().map(Detour::restore_routes) {
                tracing::error!(%error, "cannot keep the routes for the floating address");
            }
        }
        self.renew_at
    }

    fn send_due(&mut self) {
        let now = Instant::now();
        for _ in 0..PACKETS_PER_TURN {
            match self.schedule.peek() {
                Some(&Reverse((due, packet, sent))) if due <= now => {
                    self.schedule.pop();
                    self.send(packet, sent);
                }
                _ => return,
            }
        }
    }

    fn send(&mut self, packet: Packet, sent: usize) {
        let route = match packet {
            Packet::Announcement => None,
            Packet::Ack(id) => match self.shared.target(id) {
                None => return self.forgotten.push(id),
                target => target,
            },
        };
        if let (Packet::Ack(id), Some((route, _))) = (packet, route)
            && !self.shared.passage(route.inner).is_open()
        {
            return self.in_the_dark.push(id);
        }
        let Some(pass) = self.gate.enter() else {
            let soon = Instant::now() + Duration::from_millis(1);
            return self.schedule.push(Reverse((soon, packet, sent)));
        };
        if let Some((route, _)) = route {
            self.shared.inherited.lock().remove(route);
        }
        let outcome = match route {
            Some((route, offsets)) => {
                self.shared.packets.provoke(pass, route, (offsets, None), sent)
            }
            None => self.shared.arp.as_ref().map_or(Ok(()), |arp| arp.announce(pass)),
        };
        if let Err(error) = outcome {
            tracing::debug!(%error, ?route, "a floating-address packet was not sent");
        }
        match (REPEAT_AFTER_MS.get(sent), packet) {
            (Some(&wait_ms), _) => {
                let due = Instant::now() + Duration::from_millis(wait_ms);
                self.schedule.push(Reverse((due, packet, sent + 1)));
            }
            (None, Packet::Ack(id)) => self.forgotten.push(id),
            (None, Packet::Announcement) => {}
        }
    }
}
