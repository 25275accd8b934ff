//! Faults that never heal. Placement, the hosts' verdicts and handovers are the production code, and
//! the peers' packets are modelled. Set `SEEDS` for a longer search.

use std::array::from_fn;
use std::time::Duration;

use picket_entry::{HOSTS, Layout, Proof, Request, Sender};
use picket_log::Time;
use picket_succession::{
    Connection, Entries, Other, Reach, Record, Seen, Situation, Test, Uplinks, decide,
};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::zones::{NEVER, ROUTED, TRANSLATED, Zones};

const TICK_MS: u64 = 250;
/// A test that fails is known only after this long, as are a stall and a blocked tunnel.
const SHOWS_AFTER: Duration = Duration::from_millis(1_250);
const PROMISED_MS: u64 = 10_000;
const MOVE_MS: u64 = 1_000;
/// A host whose move fails gives way after this long.
const FAILED_MOVE_MS: u64 = 20_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// The tunnel's datagrams are lost from one host to another.
    Link(usize, usize),
    /// Nothing passes from this host to the internet,
    WayOut(usize),
    /// or from there to it.
    WayIn(usize),
    /// The network drops what it sends from the routed address.
    SourceCheck(usize),
    /// Its firewall drops the packets of the tunnel's device.
    DeadTunnel(usize),
    /// Its command fails, or the network ignores its request.
    FailingMove(usize),
    PowerLoss(usize),
    LostAddress,
}

#[derive(Clone, Copy, Debug)]
struct Network {
    layout: Layout,
    /// Callers then need no host's way to the internet.
    has_proxy: bool,
    passes_knocks: bool,
    /// Whether any peer has an IP address.
    has_targets: bool,
    /// It keeps a connection busy at each host's own address.
    has_stranger: bool,
}

struct Cluster {
    network: Network,
    zones: Zones,
    faults: Vec<(Fault, Time)>,
    records: [Record; HOSTS],
    uplinks: [Uplinks; HOSTS],
    entries: Entries,
    /// When payments last passed at the routed address.
    passed: Time,
    ticks: u64,
    handovers: usize,
}

impl Cluster {
    fn new(network: Network, active: usize) -> Self {
        let mut zones = Zones::cold(network.layout);
        zones.passes_knocks = network.passes_knocks;
        let (faults, records, uplinks, entries, ticks, handovers) = Default::default();
        let passed = zones.now;
        let mut cluster =
            Self { network, zones, faults, records, uplinks, entries, passed, ticks, handovers };
        cluster.run(5_000);
        cluster.hand_over(active);
        cluster.run(20_000);
        cluster
    }

    fn strike(&mut self, fault: Fault) {
        self.faults.push((fault, self.zones.now));
        match fault {
            Fault::Link(from, to) => self.zones.is_cut[from][to] = true,
            Fault::FailingMove(host) => self.zones.hosts[host].move_ms = NEVER,
            Fault::LostAddress => self.zones.address_at = None,
            Fault::PowerLoss(host) => {
                if host == self.zones.active {
                    self.hand_over((0..HOSTS).find(|&it| it != host && self.is_up(it)).unwrap());
                }
                self.zones.lose(host);
            }
            _ => {}
        }
    }

    fn hand_over(&mut self, to: usize) {
        let old = self.zones.active;
        self.zones.start_instance(old);
        (self.records[old], self.uplinks[old], self.entries) = Default::default();
        self.zones.take_over(to);
        self.handovers += 1;
    }

    fn has(&self, fault: Fault) -> bool {
        self.faults.iter().any(|it| it.0 == fault)
    }

    fn shows(&self, fault: Fault) -> bool {
        self.faults.iter().any(|it| it.0 == fault && self.zones.now >= it.1 + SHOWS_AFTER)
    }

    fn is_up(&self, host: usize) -> bool {
        !self.has(Fault::PowerLoss(host))
    }

    fn is_routed(&self) -> bool {
        self.network.layout != Layout::Fixed
    }

    /// Whether a packet of `sender` reaches the active through `host`, and whether an answer gets back.
    fn ways(&mut self, host: usize, sender: Sender) -> (bool, bool) {
        let (now, active) = (self.zones.now, self.zones.active);
        let is_near =
            sender == Sender::Stranger || sender == Sender::Caller && self.network.has_proxy;
        let path = if self.is_routed() { 0 } else { host };
        let comes = self.is_up(host)
            && !self.has(Fault::Link(host, active))
            && (is_near || !self.has(Fault::WayIn(host)));
        let returns = self.zones.links().permit(now, path).is_some_and(|(exit, _)| exit == host)
            && !self.has(Fault::Link(active, host))
            && !self.has(Fault::DeadTunnel(active))
            && (is_near || !self.has(Fault::WayOut(host)) && !self.has(Fault::SourceCheck(host)));
        (comes, comes && returns)
    }

    fn speak(&mut self, host: usize, sender: Sender) {
        let (now, (comes, returns)) = (self.zones.now, self.ways(host, sender));
        if returns {
            self.zones.links().handle_receipt(now, host, sender);
        }
        if comes {
            self.zones.links().handle_arrival(now, host, sender, Some(Proof::Peer));
        }
    }

    /// Whether every peer has a way that works, and the status names just those.
    fn is_serving(&mut self) -> bool {
        let (now, carrying) = (self.zones.now, self.zones.view().carrying);
        if self.is_routed() {
            let entry = self.zones.address_at;
            return entry.is_some_and(|host| self.ways(host, Sender::Dialled).1)
                && carrying == from_fn(|host| entry == Some(host));
        }
        let is_right = |host: usize| {
            let is_dialled_from = carrying[host] && self.zones.links().takes_dials(now, host);
            carrying[host] == (self.zones.requests()[host] != Request::Withdraw)
                && (!carrying[host] || self.ways(host, Sender::Caller).1)
                && (!is_dialled_from || self.ways(host, Sender::Dialled).1)
        };
        carrying.contains(&true) && (0..HOSTS).all(is_right)
    }

    fn due_ms(&self) -> u64 {
        // See `one_whose_move_fails_gives_way_in_time`. Without tests, only a move
        // shows that nothing arrives at a host.
        let fails_to_move = |host| {
            self.has(Fault::FailingMove(host))
                || self.has(Fault::WayIn(host)) && !self.network.has_targets
        };
        let failed_ms = if (0..HOSTS).any(fails_to_move) { FAILED_MOVE_MS } else { 0 };
        PROMISED_MS + failed_ms + if self.is_routed() { MOVE_MS } else { 0 }
    }

    fn run(&mut self, ms: u64) {
        (0..ms / TICK_MS).for_each(|_| self.tick());
    }

    fn tick(&mut self) {
        self.zones.run(TICK_MS);
        self.ticks += 1;
        for host in 0..HOSTS {
            let is_entry = !self.is_routed() || self.zones.address_at == Some(host);
            if is_entry {
                [Sender::Caller, Sender::Dialled].into_iter().for_each(|it| self.speak(host, it));
            }
            if self.network.has_stranger && (is_entry || self.network.layout == TRANSLATED) {
                self.speak(host, Sender::Stranger);
            }
            if self.ticks.is_multiple_of(2) {
                self.test(host);
            }
        }
        let (now, active) = (self.zones.now, self.zones.active);
        let seen = from_fn(|it| self.is_up(it).then(|| self.records[it].seen(now, it != active)));
        let hosts = seen.each_ref().map(Option::as_ref);
        for (host, uplinks) in self.zones.hosts.iter_mut().zip(&mut self.uplinks) {
            if let Some((_, links)) = &mut host.instance {
                links.handle_uplinks(now, uplinks.judge(now, hosts));
            }
        }
        if self.is_routed() {
            self.judge_stalls(hosts.map(|seen| seen.map_or(Reach::Unknown, Seen::reach)));
        }
        self.give_way(seen);
    }

    fn test(&mut self, host: usize) {
        let is_active = host == self.zones.active;
        let is_cut = self.shows(Fault::WayOut(host)) || self.shows(Fault::WayIn(host));
        let test = Test {
            peers: self.network.has_targets.then_some(if is_cut { 0.0 } else { 1.0 }),
            has_source: true,
            is_tunnel_blocked: is_active && self.shows(Fault::DeadTunnel(host)),
            ..Test::default()
        };
        self.records[host].add(self.zones.now, test, is_active, false);
    }

    fn judge_stalls(&mut self, reaches: [Reach; HOSTS]) {
        let now = self.zones.now;
        if self.is_serving() {
            self.passed = now;
        }
        let connection = Connection {
            entry: self.zones.view().carrying.iter().position(|&carries| carries),
            is_dark: now >= self.passed + SHOWS_AFTER,
            has_address: self.network.has_targets,
            ..Connection::default()
        };
        let connections = vec![connection; if connection.entry.is_some() { 4 } else { 0 }];
        let stalled = self.entries.judge(now, &connections, reaches);
        self.zones.links().handle_stalls(stalled);
    }

    fn give_way(&mut self, seen: [Option<Seen>; HOSTS]) {
        let (now, active) = (self.zones.now, self.zones.active);
        let others = [1, 2].map(|step| (active + step) % HOSTS);
        let situation = Situation {
            own: seen[active].clone().unwrap(),
            others: others.map(|host| Other { seen: seen[host].clone(), ..Other::default() }),
            is_relayed: true,
            is_mending: self.zones.links().is_mending(now),
            ..Situation::default()
        };
        if let Some(to) = decide(&situation).and_then(|it| it.to) {
            self.hand_over(others[to]);
        }
    }
}

fn network(rng: &mut impl Rng) -> Network {
    let layout = *[ROUTED, TRANSLATED, Layout::Fixed].choose(rng).unwrap();
    let [has_proxy, passes_knocks, has_targets, has_stranger] = rng.random();
    Network {
        layout,
        has_proxy: has_proxy && layout == Layout::Fixed,
        passes_knocks,
        // See `with_nobody_to_try_a_fixed_entry_that_cannot_send_is_given_up`.
        has_targets: has_targets || layout == Layout::Fixed,
        has_stranger,
    }
}

fn fault(rng: &mut impl Rng, layout: Layout) -> Fault {
    use Fault::*;
    let host = rng.random_range(0..HOSTS);
    let other = (host + rng.random_range(1..HOSTS)) % HOSTS;
    let mut all =
        vec![Link(host, other), WayOut(host), WayIn(host), DeadTunnel(host), PowerLoss(host)];
    if layout != Layout::Fixed {
        all.extend([SourceCheck(host), FailingMove(host), LostAddress]);
    }
    *all.choose(rng).unwrap()
}

/// Payments must resume in time, and then go on with no pause.
fn survive(cluster: &mut Cluster, fault: Fault) -> Result<(), String> {
    cluster.strike(fault);
    let due_ms = cluster.due_ms();
    cluster.run(due_ms);
    for ms in (due_ms..150_000).step_by(TICK_MS as usize) {
        if !cluster.is_serving() {
            return Err(format!("no service after {ms} ms: {:?}", cluster.zones.view()));
        }
        cluster.tick();
    }
    Ok(())
}

/// Two faults always leave a host that can be active, and one at which packets can enter.
#[test]
fn payments_resume_after_any_two_faults_that_never_heal() {
    let seeds = std::env::var("SEEDS").map_or(200, |count| count.parse().unwrap());
    let failure = |seed| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (network, active) = (network(rng), rng.random_range(0..HOSTS));
        let faults = [(); 2].map(|()| fault(rng, network.layout));
        let mut cluster = Cluster::new(network, active);
        let error = faults.into_iter().try_for_each(|it| survive(&mut cluster, it)).err()?;
        Some(format!("seed {seed}, {network:?}, active {active}, {faults:?}: {error}"))
    };
    let failures = Vec::from_iter((0..seeds).filter_map(failure));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn an_outage_that_all_hosts_share_moves_nothing_if_tests_can_show_that() {
    for seed in 0..30 {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let mut cluster = Cluster::new(network(rng), rng.random_range(0..HOSTS));
        (cluster.zones.moves, cluster.handovers) = (0, 0);
        let cut = *[Fault::WayIn, Fault::WayOut].choose(rng).unwrap();
        (0..HOSTS).for_each(|host| cluster.strike(cut(host)));
        cluster.run(150_000);
        cluster.faults.clear();
        cluster.run(2_000);
        let (network, moves) = (cluster.network, cluster.zones.moves);
        assert!(cluster.is_serving() && cluster.handovers == 0, "{network:?}");
        // Without tests each host gets a turn, and without knocks too that looks like a failing move.
        let most = match (network.has_targets, network.passes_knocks) {
            (true, _) => 0,
            (false, true) => 2,
            (false, false) => 4,
        };
        assert!(moves <= most, "{moves} moves, {network:?}");
    }
}

#[test]
fn an_address_that_is_lost_for_good_is_shown_as_dark_even_without_knocks() {
    for seed in 0..20 {
        let network =
            Network { passes_knocks: false, ..network(&mut ChaCha8Rng::seed_from_u64(seed)) };
        let mut cluster = Cluster::new(network, 1);
        (0..HOSTS).for_each(|host| cluster.strike(Fault::FailingMove(host)));
        cluster.strike(Fault::LostAddress);
        for _ in 0..if cluster.is_routed() { 10 } else { 0 } {
            cluster.run(PROMISED_MS);
            assert_eq!(cluster.zones.view().carrying, [false; HOSTS], "{network:?}");
        }
    }
}

#[test]
#[should_panic(expected = "known bug one-way-cut-keeps-the-address")]
fn with_nobody_to_try_a_fixed_entry_that_cannot_send_is_given_up() {
    let [has_proxy, passes_knocks, has_targets, has_stranger] = [false; 4];
    let layout = Layout::Fixed;
    let network = Network { layout, has_proxy, passes_knocks, has_targets, has_stranger };
    survive(&mut Cluster::new(network, 1), Fault::WayOut(0))
        .expect("known bug one-way-cut-keeps-the-address");
}
