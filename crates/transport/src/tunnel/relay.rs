//! A host's end: it passes its peers' packets to the active, and sends the active's out.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, SocketAddrV4, UdpSocket};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::time::Duration;

use picket_entry::{HOSTS, Permit, Proof, RelayId, Request};
use picket_log::priority::Mutex;
use picket_log::{Filter, HolderId, Time};
use picket_sabotage::sabotaged;

use super::doorway::Doorway;
use super::knock::Knocker;
use super::outbox::{Outbox, Recipient};
use super::packets::{self, Way};
use super::pump::{End, PACKETS_PER_TURN, Pump, Ready, Turn, wait_for_any};
use super::recent::Recent;
use super::seal::{self, Key, Message};
use super::{MTU, ipv6, open_udp};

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
    /// The same for IPv6.
    pub outer_v6: Option<Ipv6Addr>,
    /// The node's TCP ports there.
    pub ports: Vec<u16>,
    /// What peers dial, if that is a routed address.
    pub routed: Option<SocketAddrV4>,
    /// Alone for this long, it withdraws.
    pub cut_off_after: Duration,
    /// One that nothing else renews. It stops a packet whose permit ran out between check and send.
    pub filter: Option<Filter>,
}

impl RelayOptions {
    fn outer_addresses(&self) -> impl Iterator<Item = IpAddr> + use<> {
        [self.outer.into()].into_iter().chain(self.outer_v6.map(IpAddr::V6))
    }
}

/// Passes packets until it is dropped. It needs `CAP_NET_RAW`.
pub struct Relay {
    shared: Arc<Shared>,
    _pump: Pump,
}

struct Shared {
    options: RelayOptions,
    udp: UdpSocket,
    /// For IPv4, and perhaps for IPv6.
    doorways: Vec<Doorway>,
    knocker: Option<Knocker>,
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
        let doorways = options.outer_addresses().map(|it| Doorway::open(it, &options.ports));
        let doorways = doorways.collect::<io::Result<Vec<_>>>()?;
        options.filter.take_if(|_| sabotaged("no_permit_check"));
        options.filter.iter().try_for_each(|filter| enlist(&doorways, filter))?;
        let knocker = options.routed.map(|to| Knocker::new(&options.secret, options.listen, to));
        let id = RelayId(rand::random());
        let rules = picket_entry::Relay::new(id, options.host, options.cut_off_after);
        let (grants, filtered_from, filtered_for, recent, entered, replay) = Default::default();
        let shared = Arc::new(Shared {
            udp: open_udp(options.listen.into())?,
            doorways,
            knocker: knocker.transpose()?,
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
        let options = &self.shared.options;
        let forget = |outer| crate::floating::tracking::forget_ports(outer, &options.ports);
        options.outer_addresses().try_for_each(forget)
    }

    /// What this host asks of the network.
    pub fn request(&self) -> Request {
        self.shared.state.lock().rules.request(Time::now())
    }

    /// As [`picket_entry::Relay::prepare_to_stop`].
    pub fn prepare_to_stop(&self) -> bool {
        self.shared.state.lock().rules.prepare_to_stop(Time::now())
    }

    /// As [`picket_entry::Relay::prepare_to_vanish`].
    pub fn prepare_to_vanish(&self) {
        self.shared.state.lock().rules.prepare_to_vanish();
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
        let inlets = self.doorways.iter().flat_map(|it| &it.inlets).map(AsFd::as_fd);
        wait_for_any([self.udp.as_fd()].into_iter().chain(inlets), patience)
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
        let inlets = self.doorways.iter().flat_map(|it| &it.inlets);
        for (inlet, _) in inlets.zip(ready).filter(|(_, is_ready)| *is_ready) {
            turn.has_more |= (0..PACKETS_PER_TURN).all(|_| {
                let Ok((bytes, from)) = Doorway::read(inlet, buffer) else { return false };
                self.pass_in(&mut self.state.lock(), (bytes, from), outbox);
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

    /// `bytes` are an IPv4 packet, or a segment that came over IPv6. That proves nothing about the
    /// IPv4 address, which may move sooner or later.
    fn pass_in(
        &self,
        state: &mut State,
        (bytes, from): (&[u8], IpAddr),
        outbox: &mut Outbox,
    ) -> Option<()> {
        state.rules.serves().filter(|_| from.is_ipv6() || self.is_ours(bytes, Way::Inbound))?;
        let (proof, now) =
            (from.is_ipv4().then(|| self.proof(state, bytes)).flatten(), Time::now());
        state.entered = now;
        let take = |packet: &[u8]| {
            state.recent.handle_inbound(packet, now);
            outbox.push(&Message::Inbound { proof, packet }, now);
        };
        match from {
            IpAddr::V4(_) => packets::split(bytes, take),
            IpAddr::V6(from) => ipv6::split(bytes, [from, self.options.outer_v6?], take),
        }
    }

    /// Where a packet goes, if it is from one of the node's ports.
    fn way_out(&self, packet: &[u8]) -> Option<(&Doorway, IpAddr)> {
        let Some((ip, _)) = ipv6::parse(packet) else {
            let peer =
                packets::destination(packet).filter(|_| self.is_ours(packet, Way::Outbound))?;
            return Some((&self.doorways[0], peer.into()));
        };
        let RelayOptions { outer_v6, ports, .. } = &self.options;
        ipv6::sender(packet)
            .filter(|it| Some(*it.ip()) == *outer_v6 && ports.contains(&it.port()))?;
        Some((self.doorways.get(1)?, ip.destination_addr().into()))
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
                let (doorway, peer) = self.way_out(packet)?;
                if state.rules.admits(now, sender, permit) {
                    self.open_filter(state, sender, permit);
                    state.recent.handle_outbound(packet);
                    drop(guard);
                    _ = doorway.exit.send_to(packet, &SocketAddr::new(peer, 0).into());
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
            let tagged = filter.start_over(HolderId::random()).and(enlist(&self.doorways, filter));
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

fn enlist(doorways: &[Doorway], filter: &Filter) -> io::Result<()> {
    doorways.iter().try_for_each(|it| filter.enlist(&it.exit))
}
