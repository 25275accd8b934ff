//! An instance's end. Once active, it carries packets between its own kernel and the relays.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::sync::{Arc, OnceLock};

use picket_entry::{Defect, HOSTS, Layout, Links, Options, PathState, Proof, View};
use picket_log::priority::Mutex;
use picket_log::{Callback, Epoch, Gate, GateState, Time};

use super::packets::{self, Way};
use super::receipts::Receipts;
use super::seal::{Key, Message};
use super::waiting::{MOST_PACKETS, Waiting};
use super::{MTU, PACKETS_PER_TURN, Pump, open_udp, routing, wait_for_any};
use crate::tun::Tun;

/// The addresses of the active's sockets, one for each path. The log's routes name them.
pub fn inner_addresses(layout: Layout) -> Vec<Ipv4Addr> {
    let numbers = if layout == Layout::Fixed { 1..=HOSTS as u8 } else { 100..=100 };
    numbers.map(|number| Ipv4Addr::new(169, 254, 97, number)).collect()
}

/// How to use one host's relay.
#[derive(Clone)]
pub struct Access {
    /// Where it listens.
    pub relay: SocketAddr,
    /// The address for which peers' packets arrive there.
    pub outer: Ipv4Addr,
    /// What it has granted this instance.
    pub key: Key,
}

/// The way of all connections that have one inner address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path {
    /// Our sockets' address. Adding it to this host is left to the caller.
    pub inner: Ipv4Addr,
    /// Whether packets pass.
    pub state: PathState,
    /// When that last changed, or the tunnel was opened.
    pub since: Time,
}

/// Greets the relays until it is dropped. It needs `CAP_NET_ADMIN`.
pub struct Tunnel {
    shared: Arc<Shared>,
    _pump: Pump,
}

struct Shared {
    udp: UdpSocket,
    device: OnceLock<Tun>,
    state: Mutex<State>,
}

struct State {
    links: Links,
    access: [Option<Access>; HOSTS],
    paths: Vec<Path>,
    /// For each path.
    outbound: [Waiting; HOSTS],
    /// For each host.
    receipts: [Receipts; HOSTS],
    /// Input waits while the gate is shut, so that its sessions stay at rest for a successor.
    inbound: VecDeque<Vec<u8>>,
    gate: Option<Gate>,
    listeners: Vec<Callback>,
}

impl Tunnel {
    /// The tunnel of a standby, on the host whose address is `own`.
    pub fn start(own: IpAddr, options: Options) -> io::Result<Self> {
        let dark = |inner| Path { inner, state: PathState::Dark, since: Time::now() };
        let paths = inner_addresses(options.layout).into_iter().map(dark).collect();
        let (access, outbound, receipts, inbound, gate, listeners) = Default::default();
        let links = Links::new(options);
        let state = State { links, access, paths, outbound, receipts, inbound, gate, listeners };
        let udp = open_udp((own, 0).into())?;
        let shared = Arc::new(Shared { udp, device: OnceLock::new(), state: Mutex::new(state) });
        let pumped = shared.clone();
        Ok(Self { shared, _pump: Pump::start("tunnel", move || pumped.turn())? })
    }

    /// Says how to use the relay of `host`, or that it may no longer be.
    pub fn set_access(&self, host: usize, access: Option<Access>) {
        self.shared.state.lock().access[host] = access;
    }

    /// Begins to carry packets, through `gate`.
    pub fn open(&self, epoch: Epoch, gate: Gate) -> io::Result<()> {
        assert!(
            self.shared.device.set(routing::open_device()?).is_ok(),
            "an instance has one epoch"
        );
        self.restore_routes()?;
        let mut state = self.shared.state.lock();
        state.paths.iter_mut().for_each(|path| path.since = Time::now());
        state.gate = Some(gate.clone());
        state.links.open(epoch, gate);
        self.shared.greet(&mut state);
        Ok(())
    }

    /// A network manager may remove the routing rules that it does not know, or set the device down.
    pub fn restore_routes(&self) -> io::Result<()> {
        let inner = self.paths().into_iter().map(|path| path.inner);
        self.shared.device.get().map_or(Ok(()), |device| routing::add_routes(device.index, inner))
    }

    /// Sends what the kernel has ready, without waiting for the tunnel's thread.
    pub fn flush(&self) {
        _ = (0..MOST_PACKETS / PACKETS_PER_TURN).all(|_| self.shared.carry());
    }

    /// Each path, in the order of [`inner_addresses`].
    pub fn paths(&self) -> Vec<Path> {
        self.shared.state.lock().paths.clone()
    }

    /// Runs `listener` whenever a path has changed its state.
    pub fn on_change(&self, listener: Callback) {
        self.shared.state.lock().listeners.push(listener);
    }

    /// As [`Links::handle_uplinks`].
    pub fn set_uplinks(&self, lacking: [bool; HOSTS]) {
        self.shared.state.lock().links.handle_uplinks(lacking);
    }

    /// As [`Links::handle_stalls`].
    pub fn set_stalled(&self, stalled: [bool; HOSTS]) {
        self.shared.state.lock().links.handle_stalls(stalled);
    }

    /// As [`Links::move_to`].
    pub fn move_to(&self, host: usize) -> Result<(), Defect> {
        self.shared.state.lock().links.move_to(Time::now(), host)
    }

    /// As [`Links::view`].
    pub fn view(&self) -> View {
        self.shared.state.lock().links.view(Time::now())
    }
}

impl Shared {
    fn turn(&self) {
        if !self.carry() {
            let device = self.device.get().map(|device| device.file.as_fd());
            wait_for_any(device.into_iter().chain([self.udp.as_fd()]));
        }
    }

    /// Passes a few packets each way, and says whether more are ready.
    fn carry(&self) -> bool {
        let (mut state, mut buffer) = (self.state.lock(), [0; 2 * MTU]);
        for _ in 0..PACKETS_PER_TURN {
            let Ok((length, from)) = self.udp.recv_from(&mut buffer) else { break };
            self.hear(&mut state, &buffer[..length], from);
        }
        self.greet(&mut state);
        let listeners = if state.update_paths() { state.listeners.clone() } else { Vec::new() };
        let has_more = self.device.get().is_some_and(|Tun { file, .. }| {
            state.deliver(file) | self.send_waiting(&mut state, file)
        });
        drop(state);
        listeners.iter().for_each(|listener| listener());
        has_more
    }

    fn greet(&self, state: &mut State) {
        let greetings = state.links.poll_greetings(Time::now()).into_iter().flatten();
        for (greeting, access) in greetings.zip(&state.access) {
            access.as_ref().inspect(|access| self.tell(access, &Message::Greeting(greeting)));
        }
    }

    fn tell(&self, access: &Access, message: &Message) {
        _ = self.udp.send_to(&access.key.seal(message), access.relay);
    }

    fn hear(&self, state: &mut State, datagram: &[u8], from: SocketAddr) -> Option<()> {
        let is_sender =
            |access: &Option<Access>| access.as_ref().is_some_and(|it| it.relay == from);
        let host = state.access.iter().position(is_sender)?;
        match state.access[host].as_ref()?.key.open(datagram)? {
            Message::Answer(answer) => {
                state.links.handle_answer(Time::now(), host, answer);
                let worked = state.receipts[host].doubted_since().unwrap_or_else(Time::now);
                state.outbound.iter_mut().for_each(|waiting| waiting.confirm(host, worked));
            }
            Message::Inbound { proof, packet } => {
                if state.receipts[host].handle_inbound(packet) && proof == Some(Proof::Peer) {
                    state.links.handle_receipt(Time::now(), host);
                }
                let path = state.links.handle_arrival(Time::now(), host, proof)?;
                let is_reset = || packets::segment(packet).is_some_and(|(_, tcp)| tcp.rst());
                if state.links.may_draw_false_resets() && is_reset() {
                    return None;
                }
                let mut packet = packet.to_vec();
                packets::translate(&mut packet, Way::Inbound, state.paths[path].inner)?;
                if state.inbound.len() < MOST_PACKETS {
                    state.inbound.push_back(packet);
                }
            }
            Message::Greeting(_) | Message::Outbound { .. } => {}
        }
        Some(())
    }

    /// Says whether more is ready.
    fn send_waiting(&self, state: &mut State, mut device: &File) -> bool {
        let (State { links, access, paths, outbound, receipts, .. }, now) = (state, Time::now());
        let mut send = |path, packet: &mut [u8]| {
            let (host, permit) = links.permit(now, path)?;
            let access = access[host].as_ref()?;
            if packets::translate(packet, Way::Outbound, access.outer).is_some() {
                receipts[host].handle_outbound(packet, now);
                self.tell(access, &Message::Outbound { permit, packet });
            }
            Some(())
        };
        let mut buffer = [0; 2 * MTU];
        let mut has_more = (0..PACKETS_PER_TURN).all(|_| {
            let Ok(length) = device.read(&mut buffer) else { return false };
            let inner = packets::our_end(&buffer[..length], Way::Outbound).map(|end| *end.ip());
            if let Some(path) = paths.iter().position(|path| Some(path.inner) == inner) {
                outbound[path].push(&buffer[..length]);
                if paths[path].state != PathState::Carrying {
                    // An answer would show that the address has moved.
                    send(path, &mut buffer[..length]);
                }
            }
            true
        });
        for path in (0..paths.len()).filter(|&path| paths[path].state == PathState::Carrying) {
            has_more |= outbound[path].send(PACKETS_PER_TURN, now, |it| send(path, it).is_some());
        }
        has_more
    }
}

impl State {
    /// Gives input to the kernel, and says whether more is ready.
    fn deliver(&mut self, mut device: &File) -> bool {
        self.gate.as_ref().is_some_and(|gate| gate.state() == GateState::Open)
            && (0..PACKETS_PER_TURN).all(|_| {
                let Some(packet) = self.inbound.pop_front() else { return false };
                _ = device.write(&packet);
                if let Some(arrival) = packets::arrival(&packet)
                    && let Some(path) =
                        self.paths.iter().position(|it| it.inner == *arrival.ours.ip())
                {
                    self.outbound[path].note_arrival(arrival, Time::now());
                }
                true
            })
    }

    /// Says whether any has changed.
    fn update_paths(&mut self) -> bool {
        let (now, mut has_changed) = (Time::now(), false);
        for (index, path) in self.paths.iter_mut().enumerate() {
            self.outbound[index].follow(self.links.carrier(now, index), now);
            let state = self.links.state(now, index);
            if state != path.state {
                let after_ms = now.since(path.since).as_millis() as u64;
                tracing::info!(inner = %path.inner, ?state, after_ms, "a path to peers has changed");
                (path.state, path.since, has_changed) = (state, now, true);
            }
        }
        has_changed
    }
}
