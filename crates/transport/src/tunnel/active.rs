//! An instance's end. Once active, it carries packets between its own kernel and the relays.

use std::array::from_fn;
use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::os::fd::AsFd;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use picket_entry::{Defect, HOSTS, Layout, Lease, Links, Options, PathState, Proof, Sender, View};
use picket_log::priority::Mutex;
use picket_log::{Callback, Epoch, Gate, GateState, Time};
use picket_succession::{Placement, Relays};

use super::aliases::{self, Aliases};
use super::flows::Flows;
use super::holding::{Hold, Holding};
use super::holds::Start;
use super::last_leg::LastLeg;
use super::outbox::{Outbox, Recipient};
use super::packets::{self, Ends, Way};
use super::pump::{ALL_READY, End, PACKETS_PER_TURN, Pump, Ready, Turn, wait_for_any};
use super::receipts::Receipts;
use super::seal::{Key, Message};
use super::senders::{ChannelPeers, Voucher};
use super::stand_ins::StandIns;
use super::waiting::{MOST_PACKETS, Waiting};
use super::{MTU, open_udp, routing};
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
    /// As [`Links::takes_dials`].
    pub takes_dials: bool,
    /// As [`Links::serves_peers`].
    pub serves_peers: bool,
}

/// Greets the relays until it is dropped. It needs `CAP_NET_ADMIN`.
pub struct Tunnel {
    shared: Arc<Shared>,
    layout: Layout,
    _pump: Pump,
}

struct Shared {
    udp: UdpSocket,
    device: OnceLock<Tun>,
    /// It is there before the device is.
    holding: OnceLock<Arc<Holding>>,
    /// Where peers call.
    port: u16,
    channel_peers: ChannelPeers,
    stand_ins: StandIns,
    /// Each is held for a turn in its direction, which keeps packets in order.
    unpacking: Mutex<()>,
    packing: Mutex<()>,
    /// It is taken after those, and not held while a packet is read, sealed or sent.
    state: Mutex<State>,
}

struct State {
    links: Links,
    access: [Option<Access>; HOSTS],
    aliases: Aliases,
    paths: Vec<Path>,
    /// For each path, or each lane of an anycast address.
    outbound: [Waiting; HOSTS],
    /// For each host.
    outboxes: [Outbox; HOSTS],
    flows: Option<Flows>,
    /// How many packets have entered at each host.
    entered: [u64; HOSTS],
    /// For each host.
    receipts: [Receipts; HOSTS],
    /// Input waits while the gate is shut, so that its sessions stay at rest for a successor.
    inbound: VecDeque<Vec<u8>>,
    last_leg: LastLeg,
    /// Whether the kernel's output is waiting to be read, and so perhaps its answers.
    is_behind: bool,
    /// The host of each call that came while it [took early ones](Links::takes_early_calls).
    early_calls: HashMap<Ends, usize>,
    /// For each host, whether its relay is still to be asked for its [copies](super::recent).
    wants_replay: [bool; HOSTS],
    gate: Option<Gate>,
    listeners: Vec<Callback>,
}

impl Tunnel {
    /// The tunnel of a standby, on the host whose address is `own`. Peers call at `port`.
    pub fn start(own: IpAddr, port: u16, options: Options) -> io::Result<Self> {
        let dark = |inner| Path {
            inner,
            state: PathState::Dark,
            since: Time::now(),
            takes_dials: true,
            serves_peers: false,
        };
        let paths = Vec::from_iter(inner_addresses(options.layout).into_iter().map(dark));
        let state = Mutex::new(State {
            links: Links::new(options),
            access: Default::default(),
            aliases: Aliases::new(options.own),
            outbound: Default::default(),
            outboxes: Default::default(),
            flows: (options.layout == Layout::Anycast)
                .then(|| Flows::new(options.own, paths[0].inner)),
            entered: [0; HOSTS],
            receipts: from_fn(|_| Receipts::to_peers(options.layout)),
            inbound: VecDeque::new(),
            last_leg: LastLeg::new(SocketAddrV4::new(paths[0].inner, port)),
            is_behind: false,
            early_calls: HashMap::new(),
            wants_replay: [false; HOSTS],
            paths,
            gate: None,
            listeners: Vec::new(),
        });
        let (udp, (device, holding, channel_peers, stand_ins, unpacking, packing)) =
            (open_udp((own, 0).into())?, Default::default());
        let shared = Arc::new(Shared {
            udp,
            device,
            holding,
            port,
            channel_peers,
            stand_ins,
            unpacking,
            packing,
            state,
        });
        Ok(Self { _pump: Pump::start("tunnel", shared.clone())?, shared, layout: options.layout })
    }

    /// Carries IPv6 too, which the relays take at this `address`. It needs format level 4.
    pub fn carry_ipv6(&self, address: Ipv6Addr) {
        self.shared.stand_ins.outer.get_or_init(|| address);
    }

    pub(crate) fn stand_ins(&self) -> &StandIns {
        &self.shared.stand_ins
    }

    /// Whether the network rewrites the node's address to a host's own.
    pub(crate) fn is_translated(&self) -> bool {
        self.layout == Layout::Routed { is_translated: true }
    }

    /// Says how to use the relay of `host`, or that it may no longer be.
    pub fn set_access(&self, host: usize, access: Option<Access>) {
        self.shared.state.lock().access[host] = access;
    }

    /// Begins to carry packets, through `gate`.
    pub fn open(&self, epoch: Epoch, gate: Gate) -> io::Result<()> {
        assert!(
            self.shared.holding.set(Holding::new(gate.clone())?).is_ok()
                && self.shared.device.set(routing::open_device("picket-tun")?).is_ok(),
            "an instance has one epoch"
        );
        self.restore_routes()?;
        let mut state = self.shared.state.lock();
        state.paths.iter_mut().for_each(|path| path.since = Time::now());
        state.gate = Some(gate.clone());
        state.links.open(epoch, gate);
        drop(state);
        self.shared.pack(ALL_READY);
        Ok(())
    }

    /// A network manager may remove the routing rules that it does not know, or set the device down.
    /// It may also give this host further addresses.
    pub fn restore_routes(&self) -> io::Result<()> {
        let Some(device) = self.shared.device.get() else { return Ok(()) };
        routing::add_routes(device.index, self.paths().into_iter().map(|path| path.inner))?;
        if let Ok(local) = aliases::local_addresses() {
            self.shared.state.lock().aliases.local = local;
        }
        Ok(())
    }

    /// Sends what the kernel has ready, without waiting for the tunnel's thread.
    pub fn flush(&self) {
        _ = (0..MOST_PACKETS / PACKETS_PER_TURN).all(|_| {
            self.shared.unpack(ALL_READY).has_more | self.shared.send_out(Time::NEVER).has_more
        });
    }

    /// Each path, in the order of [`inner_addresses`].
    pub fn paths(&self) -> Vec<Path> {
        self.shared.state.lock().paths.clone()
    }

    /// Runs `listener` whenever a path has changed its state.
    pub fn on_change(&self, listener: Callback) {
        self.shared.state.lock().listeners.push(listener);
    }

    /// As [`Links::measures`].
    pub fn measures(&self) -> Relays {
        self.shared.state.lock().links.measures(Time::now())
    }

    /// As [`Links::handle_lease`].
    pub fn set_lease(&self, lease: Lease) {
        self.shared.state.lock().links.handle_lease(lease);
    }

    /// As [`Links::handle_placement`].
    pub fn set_placement(&self, placement: Placement) {
        self.shared.state.lock().links.handle_placement(placement);
    }

    /// As [`Links::handle_trial`].
    pub fn note_trial(&self, has_passed: bool) {
        self.shared.state.lock().links.handle_trial(Time::now(), has_passed);
    }

    /// The host at which the connection from our `port` to `remote` enters, if the address is anycast.
    pub fn lane_of(&self, port: u16, remote: SocketAddrV4) -> Option<usize> {
        self.shared.state.lock().flows.as_ref()?.entered_at((port, remote))
    }

    /// As [`Links::move_to`].
    pub fn move_to(&self, host: usize) -> Result<(), Defect> {
        self.shared.state.lock().links.move_to(Time::now(), host)
    }

    /// As [`Links::spread`].
    pub fn spread(&self) {
        self.shared.state.lock().links.spread(Time::now());
    }

    /// How many packets have entered at each host in this epoch.
    pub fn entered(&self) -> [u64; HOSTS] {
        self.shared.state.lock().entered
    }

    /// As [`Links::prepare_to_stop`].
    pub fn prepare_to_stop(&self) -> bool {
        self.shared.state.lock().links.prepare_to_stop(Time::now())
    }

    /// Says that the connection between these ends, of which ours is inner, is a channel peer's.
    pub fn vouch(&self, ours: SocketAddrV4, theirs: SocketAddrV4) -> Voucher {
        self.shared.channel_peers.vouch(ours, theirs)
    }

    /// Holds back the ACKs of that connection, from its `start`. The tunnel must be open.
    pub(crate) fn hold(&self, ours: SocketAddrV4, theirs: SocketAddrV4, start: Start) -> Hold {
        self.shared.holding.wait().hold(ours, theirs, start)
    }

    /// Says that this host has only now got the inner addresses, and could answer nothing before.
    pub(crate) fn note_claimed(&self) {
        let mut state = self.shared.state.lock();
        state.last_leg.excuse();
        state.wants_replay = [true; HOSTS];
        state.access.iter().flatten().for_each(|it| self.shared.tell(it, &Message::Replay));
    }

    /// Whether this host drops the packets between the tunnel and its own sockets.
    pub fn is_blocked(&self) -> bool {
        self.shared.state.lock().last_leg.is_dead()
    }

    /// As [`Links::view`].
    pub fn view(&self) -> View {
        let state = self.shared.state.lock();
        let view = state.links.view(Time::now());
        View { carrying: view.carrying.map(|it| it && !state.last_leg.is_dead()), ..view }
    }
}

impl End for Shared {
    fn wait(&self, patience: Duration) -> Ready {
        let device = self.device.get().map(|device| device.file.as_fd());
        let bell = self.device.get().map(|_| self.holding.wait().bell());
        wait_for_any([self.udp.as_fd()].into_iter().chain(device).chain(bell), patience)
    }

    fn unpack(&self, [is_ready, ..]: Ready) -> Turn {
        let (_unpacking, mut buffer) = (self.unpacking.lock(), [0; 2 * MTU]);
        let mut packets = 0;
        while is_ready
            && packets < PACKETS_PER_TURN
            && let Ok((length, from)) = self.udp.recv_from(&mut buffer)
        {
            packets += self.hear(&buffer[..length], from).unwrap_or(0).max(1);
        }
        let mut has_more = packets >= PACKETS_PER_TURN;
        if let Some(mut device) = self.device.get().map(|it| &it.file) {
            let input = self.state.lock().poll_input();
            input.iter().for_each(|packet| _ = device.write(packet));
            has_more |= input.len() >= PACKETS_PER_TURN;
        }
        Turn { packets, has_more, keeps_acks: false }
    }

    fn pack(&self, _: Ready) -> Turn {
        self.send_out(Time::default())
    }
}

impl Shared {
    /// Sends a few of the kernel's packets and the greetings that are due, and the ACKs that could wait `until` then.
    fn send_out(&self, until: Time) -> Turn {
        let packing = self.packing.lock();
        let mut state = self.state.lock();
        let greetings = state.links.poll_greetings(Time::now());
        let greetings = greetings.map(|all| all.into_iter().zip(state.access.clone()));
        let listeners = if state.update_paths() { state.listeners.clone() } else { Vec::new() };
        drop(state);
        let mut turn = self.device.get().map(|it| self.send_waiting(&it.file)).unwrap_or_default();

        let (mut state, now) = (self.state.lock(), Time::now());
        // A greeting may recall the permits of what waits.
        let until = if greetings.is_some() { Time::NEVER } else { until.max(now) };
        let due: [_; HOSTS] = from_fn(|host| {
            Some((state.outboxes[host].take_if_due(until)?, state.recipient(host)?))
        });
        turn.keeps_acks = !state.outboxes.iter().all(Outbox::is_empty);
        drop(state);

        due.iter().flatten().for_each(|(outbox, relay)| outbox.send(&self.udp, relay));
        for (greeting, access) in greetings.into_iter().flatten() {
            access.inspect(|access| self.tell(access, &Message::Greeting(greeting)));
        }
        drop(packing);
        listeners.iter().for_each(|listener| listener());
        turn
    }

    fn tell(&self, access: &Access, message: &Message) {
        _ = self.udp.send_to(&access.key.seal(message), access.relay);
    }

    /// Returns how many of its messages were of use.
    fn hear(&self, datagram: &[u8], from: SocketAddr) -> Option<usize> {
        let of_sender = |(host, access): (usize, &Option<Access>)| {
            access.as_ref().filter(|it| it.relay == from).map(|it| (host, it.key.clone()))
        };
        let (host, key) = self.state.lock().access.iter().enumerate().find_map(of_sender)?;
        let (messages, state) = (key.open(datagram), &mut self.state.lock());
        Some(messages.filter_map(|message| self.handle(state, host, message)).count())
    }

    fn handle(&self, state: &mut State, host: usize, message: Message) -> Option<()> {
        match message {
            Message::Answer(answer) => {
                // The first request may have come before the relay served this instance.
                if answer.is_served && std::mem::take(&mut state.wants_replay[host]) {
                    self.tell(state.access[host].as_ref()?, &Message::Replay);
                }
                state.links.handle_answer(Time::now(), host, answer);
                state.confirm(host, Time::now());
            }
            Message::Inbound { proof, packet } => {
                self.pass_in(state, host, proof, &self.stand_ins.hide(packet)?)?
            }
            Message::Replayed { packet } => {
                self.pass_copy(state, host, &self.stand_ins.hide(packet)?)?
            }
            Message::Greeting(_) | Message::Outbound { .. } | Message::Replay => {}
        }
        Some(())
    }

    /// A copy is old, so it says nothing about its entry.
    fn pass_copy(&self, state: &mut State, host: usize, packet: &[u8]) -> Option<()> {
        let mut packet = self.with_alias(state, host, packet)?;
        let inner = state.paths[host % state.paths.len()].inner;
        let (ends, _) = packets::ends(&packet, Way::Inbound)?;
        packets::mark_as_copy(&mut packet);
        self.channel_peers.has(inner, ends).then(|| self.take_input(state, packet, inner))?
    }

    fn with_alias(&self, state: &mut State, host: usize, packet: &[u8]) -> Option<Vec<u8>> {
        let mut packet = packet.to_vec();
        if packets::our_end(&packet, Way::Inbound)?.port() == self.port {
            state.aliases.hide(&mut packet, host, &state.access);
        }
        Some(packet)
    }

    fn pass_in(
        &self,
        state: &mut State,
        host: usize,
        proof: Option<Proof>,
        packet: &[u8],
    ) -> Option<()> {
        let now = Time::now();
        let was_cut = state.receipts[host].is_cut(now);
        let is_receipt = state.receipts[host].handle_answer(packet);
        let packet = self.with_alias(state, host, packet)?;
        let (path, segment) = (host % state.paths.len(), packets::ends(&packet, Way::Inbound));
        let sender = match segment {
            Some((ends, _)) if self.channel_peers.has(state.paths[path].inner, ends) => {
                match state.early_host(ends) {
                    Some(_) => Sender::EarlyCaller,
                    None if ends.0 == self.port => Sender::Caller,
                    None => Sender::Dialled,
                }
            }
            _ => Sender::Stranger,
        };
        if is_receipt && proof == Some(Proof::Peer) {
            state.links.handle_receipt(now, host, sender);
        }
        if was_cut && !state.receipts[host].is_cut(now) {
            state.outbound.iter_mut().for_each(|waiting| waiting.handle_return(host, now));
        }
        state.entered[host] += 1;
        if let Some(&(ends, _)) = segment.as_ref().filter(|_| sender != Sender::Stranger) {
            state.follow_flow(ends, host, now);
        }
        let mut may_pass = state.links.handle_arrival(now, host, sender, proof).is_some();
        if let Some((ends, tcp)) = segment.filter(|_| proof != Some(Proof::Knock)) {
            if tcp.syn() && state.links.takes_early_calls(host) {
                if state.early_calls.len() >= MOST_PACKETS {
                    state.early_calls.clear();
                }
                state.early_calls.insert(ends, host);
            }
            may_pass &= !(tcp.rst() && state.links.may_draw_false_resets(now));
            may_pass |= state.early_host(ends) == Some(host);
        }
        let inner = state.paths[path].inner;
        may_pass.then(|| self.take_input(state, packet, inner))?
    }

    fn take_input(&self, state: &mut State, mut packet: Vec<u8>, inner: Ipv4Addr) -> Option<()> {
        packets::translate(&mut packet, Way::Inbound, inner)?;
        (state.inbound.len() < MOST_PACKETS).then(|| state.inbound.push_back(packet))
    }

    fn send_waiting(&self, mut device: &File) -> Turn {
        let (now, mut buffer, mut packets) = (Time::now(), [0; 2 * MTU], 0);
        let mut has_more = (0..PACKETS_PER_TURN).all(|_| {
            let Ok(length) = device.read(&mut buffer) else { return false };
            let state = &mut self.state.lock();
            if state.last_leg.handle_output(&buffer[..length], |it| _ = device.write(it)) {
                packets += self.take_output(state, &mut buffer[..length], now).iter().len();
            }
            true
        });
        let (acks, state) = (self.holding.wait().poll_acks(now), &mut *self.state.lock());
        state.is_behind = has_more;
        for mut ack in acks {
            packets += self.take_output(state, &mut ack, now).iter().len();
        }
        let mut outbound = std::mem::take(&mut state.outbound);
        for (lane, waiting) in outbound.iter_mut().enumerate() {
            if state.paths[lane % state.paths.len()].state == PathState::Carrying {
                let send = |packet: &mut _| self.send(state, (lane, None), packet, now).is_some();
                has_more |= waiting.send(PACKETS_PER_TURN, now, send);
            }
        }
        state.outbound = outbound;
        Turn { packets, has_more, keeps_acks: false }
    }

    fn take_output(&self, state: &mut State, packet: &mut [u8], now: Time) -> Option<()> {
        self.holding.wait().handle_output(packet).then_some(())?;
        let inner = *packets::our_end(packet, Way::Outbound)?.ip();
        let path = state.paths.iter().position(|path| path.inner == inner)?;
        let early = packets::ends(packet, Way::Outbound).and_then(|it| state.early_host(it.0));
        if early.is_some() {
            return self.send(state, (path, early), packet, now);
        }
        let lane = state.flows.as_mut().map_or(path, |flows| flows.handle_output(packet));
        state.outbound[lane].push(packet);
        // An answer would show that the address has moved, also from a host that still carries.
        let is_keepalive = packets::is_bare_ack(packet);
        let exit = is_keepalive.then(|| state.links.exit_for_keepalive(now)).flatten();
        if exit.is_some() || state.paths[path].state != PathState::Carrying {
            self.send(state, (path, exit), packet, now);
        }
        Some(())
    }

    /// Sends a packet of `path` through its carrier, unless it must leave at one `host`.
    fn send(
        &self,
        state: &mut State,
        (path, host): (usize, Option<usize>),
        packet: &mut [u8],
        now: Time,
    ) -> Option<()> {
        let mut revealed = state.aliases.reveal(packet, &state.access);
        let (packet, host) = match &mut revealed {
            Some((packet, only_at)) => (&mut packet[..], only_at.or(host)),
            None => (packet, host),
        };
        let (host, permit) = match host {
            Some(host) => match state.links.permit_at(host) {
                Some(permit) => (host, permit),
                // It is dropped, or the path's other packets would wait for that host too.
                None => return Some(()),
            },
            None => state.links.permit(now, path)?,
        };
        let access = state.access[host].as_ref()?;
        if packets::translate(packet, Way::Outbound, access.outer).is_some() {
            if let Some(ends) = state.receipts[host].handle_sent(packet, now)
                && self.channel_peers.has(state.paths[path % state.paths.len()].inner, ends)
            {
                state.links.handle_loss(now, host, ends.1);
            }
            if let Some(packet) = &self.stand_ins.reveal(packet) {
                state.outboxes[host].push(&Message::Outbound { permit, packet }, now);
            }
        }
        Some(())
    }
}

impl State {
    fn recipient(&self, host: usize) -> Option<Recipient> {
        let Access { relay: address, key, .. } = self.access[host].clone()?;
        let (copies, takes_bundles) = (self.links.copies(host), self.links.takes_bundles(host));
        Some(Recipient { address, key, copies, takes_bundles })
    }

    /// The relay of `host` has answered.
    fn confirm(&mut self, host: usize, now: Time) {
        let worked = self.receipts[host].doubted_since().unwrap_or(now);
        for (lane, waiting) in self.outbound.iter_mut().enumerate() {
            let of_lane = |flows: &Flows| flows.answerable_until(lane, worked, now);
            waiting.confirm(host, self.flows.as_ref().map_or(worked, of_lane));
        }
    }

    /// A channel peer's packet has entered at `host`.
    fn follow_flow(&mut self, ends: Ends, host: usize, now: Time) -> Option<()> {
        let flows = self.flows.as_mut()?;
        let left = flows.handle_input(ends, host, now)?;
        tracing::debug!(host = left + 1, "the network sends no more packets to a host");
        self.outbound[left].send_again(now);
        flows.leave(left, now).iter().for_each(|error| self.outbound[left].push(error));
        Some(())
    }

    fn early_host(&self, ends: Ends) -> Option<usize> {
        self.early_calls.get(&ends).copied().filter(|&host| self.links.takes_early_calls(host))
    }

    /// What the kernel is to get next.
    fn poll_input(&mut self) -> Vec<Vec<u8>> {
        if self.gate.as_ref().is_none_or(|gate| gate.state() != GateState::Open) {
            self.last_leg.excuse();
            return Vec::new();
        }
        let now = Time::now();
        if !self.is_behind
            && let Some(call) = self.last_leg.poll_call(now)
        {
            self.inbound.push_front(call);
        }
        // A turn's last datagram may take it past its count.
        let input =
            Vec::from_iter(self.inbound.drain(..self.inbound.len().min(2 * PACKETS_PER_TURN)));
        for packet in &input {
            self.last_leg.handle_input(packet, now);
            if let Some(arrival) = packets::arrival(packet)
                && let Some(path) = self.paths.iter().position(|it| it.inner == *arrival.ours.ip())
            {
                let ends = (arrival.ours.port(), arrival.theirs);
                let lane = self.flows.as_ref().map_or(path, |flows| flows.lane(ends));
                self.outbound[lane].note_arrival(arrival, now);
            }
        }
        input
    }

    /// Says whether any has changed.
    fn update_paths(&mut self) -> bool {
        let (now, mut has_changed) = (Time::now(), false);
        if !(0..HOSTS).any(|host| self.links.takes_early_calls(host)) {
            self.early_calls.clear();
        }
        for (lane, waiting) in self.outbound.iter_mut().enumerate() {
            let carrier = self.links.carrier(now, lane);
            waiting.follow(carrier, now);
            // Answers to what goes again by another host are no receipts of this one.
            if self.flows.is_some() && carrier != Some(lane) {
                self.receipts[lane] = Receipts::to_peers(Layout::Anycast);
            }
        }
        for (index, path) in self.paths.iter_mut().enumerate() {
            let state = self.links.state(now, index);
            if state != path.state {
                let after_ms = now.since(path.since).as_millis() as u64;
                tracing::info!(inner = %path.inner, ?state, after_ms, "a path to peers has changed");
                (path.state, path.since, has_changed) = (state, now, true);
            }
            let takes_dials = self.links.takes_dials(index);
            has_changed |= std::mem::replace(&mut path.takes_dials, takes_dials) != takes_dials;
            let serves_peers = self.links.serves_peers(now, index);
            has_changed |= std::mem::replace(&mut path.serves_peers, serves_peers) != serves_peers;
        }
        has_changed
    }
}
