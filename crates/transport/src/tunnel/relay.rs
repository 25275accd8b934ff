//! A host's end: it passes its peers' packets to the active, and sends the active's out.
//!
//! Raw sockets see packets after the host's firewall, and send through it. So the operator's rules
//! treat the relay as they would any listener, and flushing them loses nothing.

use std::collections::{HashMap, VecDeque};
use std::io::{self, Read};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use libc::{BPF_B, BPF_H, BPF_IND, BPF_JEQ, BPF_JMP, BPF_LD, BPF_LDX, BPF_MSH, BPF_RET};
use picket_entry::{HOSTS, Permit, Proof, RelayId, Request};
use picket_log::priority::Mutex;
use picket_log::{Filter, HolderId, Time};
use picket_sabotage::sabotaged;
use socket2::{Domain, Protocol, SockFilter, Socket, Type};

use super::knock::Knocker;
use super::outbox::{Outbox, Recipient};
use super::packets::{self, Way};
use super::pump::{End, PACKETS_PER_TURN, Pump, Ready, Turn, wait_for_any};
use super::recent::Recent;
use super::seal::{self, Key, Message};
use super::{MTU, make_room, open_raw, open_udp};

/// A key lapses unless it is granted again within this time.
pub const GRANTED_FOR: Duration = Duration::from_secs(30);
/// The packet filter is told of a permit that is longer by this much.
const FILTER_STEP: Duration = Duration::from_millis(5);
/// With no packet for this long, the network is taken to send them elsewhere.
const DRAINED_AFTER: Duration = Duration::from_millis(500);

/// What a [`Relay`] starts with.
pub struct RelayOptions {
    /// The same on every host of the cluster.
    pub secret: [u8; 32],
    /// This host's index.
    pub host: usize,
    /// The hosts' own addresses at present. No datagram from or to another passes.
    pub hosts: Box<dyn Fn() -> [IpAddr; HOSTS] + Send + Sync>,
    /// Where the instances' datagrams come, at this host's own address.
    pub listen: SocketAddrV4,
    /// The address for which peers' packets arrive. This host must have it.
    pub outer: Ipv4Addr,
    /// The node's TCP ports there.
    pub ports: Vec<u16>,
    /// What peers dial, if that is a routed address.
    pub routed: Option<SocketAddrV4>,
    /// Alone for this long, it withdraws.
    pub cut_off_after: Duration,
    /// One that nothing else renews. It stops a packet whose permit ran out between check and send.
    pub filter: Option<Filter>,
}

/// Passes packets until it is dropped. It needs `CAP_NET_RAW`.
pub struct Relay {
    shared: Arc<Shared>,
    _pump: Pump,
}

struct Shared {
    options: RelayOptions,
    udp: UdpSocket,
    /// For TCP, and for ICMP.
    inbound: [Socket; 2],
    outbound: Socket,
    knocker: Option<Knocker>,
    _listeners: Vec<Socket>,
    /// Held from the check of a permit until its packet is sent, so that a recall waits for that.
    unpacking: Mutex<()>,
    /// Room for a merged segment, and what waits to go to the active.
    packing: Mutex<(Vec<u8>, Outbox)>,
    /// It is taken after those, and not held while a packet is read, sealed or sent.
    state: Mutex<State>,
}

struct State {
    rules: picket_entry::Relay,
    grants: HashMap<HolderId, Grant>,
    filtered_from: Time,
    /// Whose packets have the filter's present tag.
    filtered_for: Option<HolderId>,
    recent: Recent,
    /// When a packet last came for the active.
    entered: Time,
    /// The instance that last asked for those, and what it has yet to get.
    replay: Option<(HolderId, VecDeque<Vec<u8>>)>,
}

struct Grant {
    granted: [u8; 32],
    key: Key,
    host: usize,
    until: Time,
    /// Where its first greeting came from. A copy from elsewhere changes nothing.
    address: Option<SocketAddr>,
    takes_bundles: bool,
}

impl Relay {
    /// Fails if another program has one of the ports.
    pub fn start(mut options: RelayOptions) -> io::Result<Self> {
        let inbound = [open_raw(Protocol::TCP)?, open_raw(Protocol::ICMPV4)?];
        inbound[0].attach_filter(&only_to(&options.ports))?;
        for socket in &inbound {
            socket.bind(&SocketAddrV4::new(options.outer, 0).into())?;
            make_room(socket)?;
        }
        let outbound = open_raw(libc::IPPROTO_RAW.into())?;
        options.filter.take_if(|_| sabotaged("no_permit_check"));
        options.filter.iter().try_for_each(|filter| filter.enlist(&outbound))?;
        // Routing rules see the address that the socket has, and not the one in the packet.
        outbound.bind(&SocketAddrV4::new(options.outer, 0).into())?;
        let ends = options.ports.iter().map(|&port| SocketAddrV4::new(options.outer, port));
        let knocker = options.routed.map(|to| Knocker::new(&options.secret, options.listen, to));
        let id = RelayId(rand::random());
        let rules = picket_entry::Relay::new(id, options.host, options.cut_off_after);
        let (grants, filtered_from, filtered_for, recent, entered, replay) = Default::default();
        let shared = Arc::new(Shared {
            udp: open_udp(options.listen.into())?,
            inbound,
            outbound,
            knocker: knocker.transpose()?,
            _listeners: ends.map(deaf_listener).collect::<io::Result<_>>()?,
            unpacking: Mutex::default(),
            packing: Mutex::new((vec![0; u16::MAX.into()], Outbox::default())),
            state: Mutex::new(State {
                rules,
                grants,
                filtered_from,
                filtered_for,
                recent,
                entered,
                replay,
            }),
            options,
        });
        Ok(Self { _pump: Pump::start("relay", shared.clone())?, shared })
    }

    /// Lets `holder`, an instance of `host`, use this relay for [`GRANTED_FOR`]. Returns what its
    /// [`Key`] is made from, which only a present host of the cluster may be told.
    pub fn grant(&self, holder: HolderId, host: usize) -> [u8; 32] {
        let (granted, now) = (rand::random(), Time::now());
        let key = Key::new(holder, &self.shared.options.secret, &granted);
        let grants = &mut self.shared.state.lock().grants;
        grants.retain(|_, grant| now < grant.until);
        let fresh = Grant { granted, key, host, until: now, address: None, takes_bundles: false };
        let grant = grants.entry(holder).or_insert(fresh);
        grant.until = now + GRANTED_FOR;
        grant.granted
    }

    /// On return, nothing more of `holder` leaves here.
    pub fn recall(&self, holder: HolderId) {
        let _unpacking = self.shared.unpacking.lock();
        let state = &mut self.shared.state.lock();
        state.rules.recall(holder);
        self.shared.shut_filter_if(state, |rules, last| rules.has_ended(last));
    }

    /// Clears what this host's firewall remembers from when the routed address was last here.
    pub fn forget_tracked_connections(&self) -> io::Result<()> {
        let RelayOptions { outer, ports, .. } = &self.shared.options;
        crate::floating::tracking::forget_ports(*outer, ports)
    }

    /// What this host asks of the network.
    pub fn request(&self) -> Request {
        self.shared.state.lock().rules.request(Time::now())
    }

    /// As [`picket_entry::Relay::prepare_to_stop`].
    pub fn prepare_to_stop(&self) -> bool {
        self.shared.state.lock().rules.prepare_to_stop(Time::now())
    }

    /// Whether packets still enter here, though another host could take them.
    pub fn is_draining(&self) -> bool {
        let (state, now) = (self.shared.state.lock(), Time::now());
        state.rules.has_stand_in(now)
            && (state.rules.request(now) != Request::Withdraw
                || now < state.entered + DRAINED_AFTER)
    }
}

impl End for Shared {
    fn wait(&self, patience: Duration) -> Ready {
        wait_for_any([self.udp.as_fd(), self.inbound[0].as_fd(), self.inbound[1].as_fd()], patience)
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
        Turn { packets, has_more: packets >= PACKETS_PER_TURN, keeps_acks: false }
    }

    fn pack(&self, [_, ready @ ..]: Ready) -> Turn {
        let ((buffer, outbox), mut turn) = (&mut *self.packing.lock(), Turn::default());
        for (mut socket, _) in self.inbound.iter().zip(ready).filter(|(_, is_ready)| *is_ready) {
            turn.has_more |= (0..PACKETS_PER_TURN).all(|_| {
                let Ok(length) = socket.read(buffer) else { return false };
                self.pass_in(&mut self.state.lock(), &buffer[..length], outbox);
                turn.packets += 1;
                true
            });
        }
        let (mut state, now) = (self.state.lock(), Time::now());
        turn.has_more |= state.replay_some(outbox, now);
        let due = outbox.take_if_due(now).and_then(|due| Some((due, self.recipient(&state)?)));
        drop(state);
        due.inspect(|(due, active)| due.send(&self.udp, active));
        Turn { keeps_acks: !outbox.is_empty(), ..turn }
    }
}

impl State {
    /// Says whether more are left.
    fn replay_some(&mut self, outbox: &mut Outbox, now: Time) -> bool {
        let Some((successor, left)) = &mut self.replay else { return false };
        if self.rules.serves() != Some(*successor) {
            left.clear();
        }
        for packet in left.drain(..left.len().min(PACKETS_PER_TURN)) {
            outbox.push(&Message::Replayed { packet: &packet }, now);
        }
        !left.is_empty()
    }
}

impl Shared {
    fn is_ours(&self, packet: &[u8], way: Way) -> bool {
        let RelayOptions { outer, ports, .. } = &self.options;
        packets::our_end(packet, way)
            .is_some_and(|it| it.ip() == outer && ports.contains(&it.port()))
    }

    fn holds(&self, grant: &Grant, address: SocketAddr) -> bool {
        Time::now() < grant.until && (self.options.hosts)()[grant.host] == address.ip()
    }

    fn pass_in(&self, state: &mut State, packet: &[u8], outbox: &mut Outbox) -> Option<()> {
        state.rules.serves().filter(|_| self.is_ours(packet, Way::Inbound))?;
        let (proof, now) = (self.proof(state, packet), Time::now());
        state.entered = now;
        packets::split(packet, |packet| {
            state.recent.handle_inbound(packet, now);
            outbox.push(&Message::Inbound { proof, packet }, now);
        })
    }

    fn recipient(&self, state: &State) -> Option<Recipient> {
        let grant @ Grant { key, takes_bundles, .. } = state.grants.get(&state.rules.serves()?)?;
        let address = grant.address.filter(|&address| self.holds(grant, address))?;
        let copies = state.rules.copies();
        Some(Recipient { address, key: key.clone(), copies, takes_bundles: *takes_bundles })
    }

    /// Where the network translates, a packet for this host's own address looks like any other. So
    /// only one from the middle of a connection counts, and only while the host asks for the address.
    fn proof(&self, state: &State, packet: &[u8]) -> Option<Proof> {
        let RelayOptions { listen, outer, routed, .. } = &self.options;
        let (source, segment) = packets::segment(packet)?;
        if [listen.ip(), outer].contains(&&source) {
            return None;
        }
        if self.knocker.as_ref().is_some_and(|knocker| knocker.knows(&segment)) {
            return Some(Proof::Knock);
        }
        let is_translated = routed.is_some_and(|routed| routed.ip() != outer);
        let is_midstream = segment.ack() && !segment.syn() && !segment.rst();
        (!is_translated || is_midstream && state.rules.request(Time::now()) != Request::Withdraw)
            .then_some(Proof::Peer)
    }

    /// Returns how many of its messages were of use.
    fn hear(&self, datagram: &[u8], from: SocketAddr) -> Option<usize> {
        let sender = seal::holder(datagram)?;
        let key =
            self.state.lock().grants.get(&sender).filter(|it| self.holds(it, from))?.key.clone();
        Some(key.open(datagram).filter_map(|message| self.handle(message, sender, from)).count())
    }

    fn handle(&self, message: Message, sender: HolderId, from: SocketAddr) -> Option<()> {
        let (mut guard, now) = (self.state.lock(), Time::now());
        let state = &mut *guard;
        match message {
            Message::Greeting(greeting) => {
                let grant = state.grants.get_mut(&sender)?;
                let answer = state.rules.handle_greeting(now, (sender, grant.host), &greeting);
                let address = *grant.address.get_or_insert(from);
                grant.takes_bundles = greeting.takes_bundles;
                let answer = grant.key.seal(&Message::Answer(answer));
                self.shut_filter_if(state, |rules, last| rules.has_ended(last));
                _ = self.udp.send_to(&answer, address);
                self.knocker.iter().filter(|_| greeting.knock).for_each(Knocker::knock);
            }
            Message::Outbound { permit, packet } => {
                let peer = SocketAddrV4::new(packets::destination(packet)?, 0);
                if self.is_ours(packet, Way::Outbound) && state.rules.admits(now, sender, permit) {
                    self.open_filter(state, sender, permit);
                    state.recent.handle_outbound(packet);
                    drop(guard);
                    _ = self.outbound.send_to(packet, &peer.into());
                }
            }
            Message::Replay => {
                let has_asked = state.replay.as_ref().is_some_and(|(last, _)| *last == sender);
                if state.rules.serves() == Some(sender) && !has_asked {
                    state.replay = Some((sender, state.recent.copies(now).collect()));
                }
            }
            Message::Answer(_) | Message::Inbound { .. } | Message::Replayed { .. } => {}
        }
        Some(())
    }

    /// Drops what the host still holds of the last sender, if that one's permits `have_ended`.
    fn shut_filter_if(
        &self,
        state: &mut State,
        have_ended: impl FnOnce(&picket_entry::Relay, HolderId) -> bool,
    ) {
        if state.filtered_for.take_if(|sender| have_ended(&state.rules, *sender)).is_some()
            && let Some(filter) = &self.options.filter
        {
            state.filtered_from = Time::default();
            let tagged = filter.start_over(HolderId::random()).and(filter.enlist(&self.outbound));
            tagged.expect("these sockets took a tag before");
        }
    }

    fn open_filter(&self, state: &mut State, sender: HolderId, permit: Permit) {
        self.shut_filter_if(state, |_, last| last != sender);
        state.filtered_for = Some(sender);
        let until = Time { ns: permit.until_ns };
        if !(state.filtered_from..=state.filtered_from + FILTER_STEP).contains(&until) {
            state.filtered_from = until;
            self.options.filter.iter().for_each(|filter| filter.pass_until(until));
        }
    }
}

/// The kernel resets a segment for a port that has no socket. This one drops them all unanswered.
fn deaf_listener(address: SocketAddrV4) -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.attach_filter(&[instruction(BPF_RET, 0, 0)])?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into()).map_err(super::cannot_listen(address.into()))?;
    socket.listen(1)?;
    Ok(socket)
}

/// A socket filter that keeps the segments for these ports, and not the store's.
fn only_to(ports: &[u16]) -> Vec<SockFilter> {
    let load = [(BPF_LDX | BPF_B | BPF_MSH, 0, 0), (BPF_LD | BPF_H | BPF_IND, 0, 2)];
    let skips = (1..=ports.len()).rev();
    let compare = skips.zip(ports).map(|(skip, &port)| (BPF_JMP | BPF_JEQ, skip, port.into()));
    let all = load.into_iter().chain(compare).chain([(BPF_RET, 0, 0), (BPF_RET, 0, u32::MAX)]);
    all.map(|(code, skip, value)| instruction(code, skip, value)).collect()
}

fn instruction(code: u32, skip_if_true: usize, value: u32) -> SockFilter {
    SockFilter::new(code as u16, skip_if_true as u8, 0, value)
}
