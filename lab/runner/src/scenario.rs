//! A small cluster for tests that script their own payments and faults.
//!
//! ```no_run
//! picket_testbed::isolated(|| {
//!     let scenario = picket_lab::Scenario::with_peers(2);
//!     let payment = scenario.hold(0, 1, 10_000);
//!     scenario.take_over();
//!     scenario.swarm.release(payment);
//!     assert_eq!(scenario.outcome(payment), picket_peers::Outcome::Settled);
//!     scenario.assert_safe();
//! });
//! ```

use std::fs;
use std::ops::{Deref, Range};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bitcoin::OutPoint;
use parking_lot::{Condvar, Mutex};
use picket_kv::{Freshness, Item, Request, Response};
use picket_log::{Head, keys};
use picket_peers::{
    ChannelIndex, ChannelSpec, Cheat, ClosureKind, Event, Observation, Outcome, Payment, PaymentId,
    PeerIndex, PeerSpec, Step,
};
use picket_simchain::Sender;
use picket_testbed::{Action, EpochSeen, Fault, Host, Target};
use serde_json::Value;

use crate::{Cluster, Msat, Setup};

/// A [`Cluster`] that remembers all that its peers saw. Its methods panic, as a test's should.
pub struct Scenario {
    cluster: Cluster,
    history: Arc<(Mutex<Vec<Observation>>, Condvar)>,
    next_payment: AtomicU64,
    /// When the set-up ended.
    pub ready: Instant,
}

impl Setup {
    /// `peers` peers with no delay that can cheat. Peer `i` has channel `i`, of 10,000,000 sat,
    /// half of it the node's.
    pub fn with_peers(peers: usize) -> Self {
        let peer = |index| PeerSpec {
            alias: format!("peer-{index}"),
            keeps_revoked_states: true,
            ..PeerSpec::default()
        };
        let channel = |index| ChannelSpec {
            peer: PeerIndex(index),
            capacity_sat: 10_000_000,
            push_msat: Msat::from_sat(5_000_000).0,
            announced: true,
        };
        let (peers, channels) = (0..peers).map(|index| (peer(index), channel(index))).unzip();
        Self { peers, channels, ..Self::default() }
    }
}

impl Scenario {
    /// How long any wait lasts before the test fails. It is long, for busy machines.
    pub const PATIENCE: Duration = Duration::from_secs(60);

    /// Starts [`Setup::with_peers`].
    pub fn with_peers(peers: usize) -> Self {
        Self::start(Setup::with_peers(peers))
    }

    /// Starts a cluster and opens its channels. Call it inside [`picket_testbed::isolated`].
    pub fn start(setup: Setup) -> Self {
        let history = Arc::new((Mutex::new(Vec::new()), Condvar::new()));
        let written = Arc::clone(&history);
        let cluster = Cluster::start(setup, move |observation| {
            written.0.lock().push(observation);
            written.1.notify_all();
        });
        let cluster = cluster.expect("the cluster starts");
        Self { cluster, history, next_payment: 0.into(), ready: Instant::now() }
    }

    /// A new payment between two channels, to adjust and give to the swarm.
    pub fn payment(&self, from: usize, to: usize, amount_sat: u64) -> Payment {
        let id = PaymentId(self.next_payment.fetch_add(1, Ordering::Relaxed));
        Payment::new(id, ChannelIndex(from), ChannelIndex(to), Msat::from_sat(amount_sat).0)
    }

    /// Starts a payment and returns at once.
    pub fn send(&self, payment: Payment) -> PaymentId {
        self.swarm.pay(payment);
        payment.id
    }

    /// Makes a payment, which must settle.
    #[track_caller]
    pub fn pay(&self, from: usize, to: usize, amount_sat: u64) {
        assert_eq!(self.outcome(self.send(self.payment(from, to, amount_sat))), Outcome::Settled);
    }

    /// Settles a small payment, and returns its time through the node.
    pub fn time_forward(&self, from: usize, to: usize) -> Duration {
        let seen = self.history.0.lock().len();
        let payment = self.send(self.payment(from, to, 1_000));
        let time_of = |is_wanted: fn(&Step) -> bool| {
            self.wait_after(seen, "a payment", |it| match &it.event {
                Event::Payment(id, step) if *id == payment && is_wanted(step) => Some(it.at),
                _ => None,
            })
        };
        time_of(|step| *step == Step::Ended(Outcome::Settled));
        time_of(|step| matches!(step, Step::Arrived { .. }))
            - time_of(|step| *step == Step::LockedIn)
    }

    /// Starts a payment, and returns once its receiver holds it. The swarm's `release` settles it.
    #[track_caller]
    pub fn hold(&self, from: usize, to: usize, amount_sat: u64) -> PaymentId {
        let id = self.send(Payment { hold: Duration::MAX, ..self.payment(from, to, amount_sat) });
        self.wait_for_step(id, Step::Held);
        id
    }

    /// Waits for a payment to take `step`.
    #[track_caller]
    pub fn wait_for_step(&self, payment: PaymentId, step: Step) {
        let what = format!("{step:?} of {payment:?}");
        let event = Event::Payment(payment, step);
        self.wait_for(&what, |seen| (seen.event == event).then_some(()));
    }

    /// Waits for a payment to end at its payer.
    #[track_caller]
    pub fn outcome(&self, payment: PaymentId) -> Outcome {
        self.wait_for(&format!("the end of {payment:?}"), |seen| match seen.event {
            Event::Payment(id, Step::Ended(outcome)) if id == payment => Some(outcome),
            _ => None,
        })
    }

    /// The first answer of `find` to an observation, past or future.
    #[track_caller]
    pub fn wait_for<T>(&self, what: &str, find: impl FnMut(&Observation) -> Option<T>) -> T {
        self.wait_after(0, what, find)
    }

    #[track_caller]
    fn wait_after<T>(
        &self,
        mut read: usize,
        what: &str,
        mut find: impl FnMut(&Observation) -> Option<T>,
    ) -> T {
        let deadline = Instant::now() + Self::PATIENCE;
        let mut history = self.history.0.lock();
        loop {
            if let Some(found) = history[read..].iter().find_map(&mut find) {
                return found;
            }
            read = history.len();
            let timed_out = self.history.1.wait_until(&mut history, deadline).timed_out();
            assert!(!timed_out, "waited in vain for {what}");
        }
    }

    /// Asks `check` until it has an answer.
    #[track_caller]
    pub fn eventually<T>(&self, what: &str, mut check: impl FnMut() -> Option<T>) -> T {
        let deadline = Instant::now() + Self::PATIENCE;
        loop {
            if let Some(answer) = check() {
                return answer;
            }
            assert!(Instant::now() < deadline, "waited in vain for {what}");
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    /// The rows that `picket LINE --json` prints on `host`, or its error.
    pub fn ask(&self, host: Host, line: &str) -> Result<Vec<Value>, String> {
        let arguments: Vec<_> = line.split(' ').chain(["--json"]).collect();
        let output = self.testbed.command(host, &arguments).output().expect("`picket` starts");
        match output.status.success() {
            true => Ok(serde_json::from_slice(&output.stdout).expect("it prints rows")),
            false => Err(String::from_utf8_lossy(&output.stderr).into_owned()),
        }
    }

    /// Whether `picket stop` or `picket start` succeeds on the operator's machine, which has the hosts'
    /// settings and no data folder.
    pub fn with_receipt(&self, command: &str) -> bool {
        let hosts_file = self.testbed.config_path(Host::ALL[0]);
        let [own_file, receipt] = ["own.toml", "receipt"].map(|it| hosts_file.with_file_name(it));
        let run = || {
            let mut settings: toml::Table = fs::read_to_string(&hosts_file)?.parse()?;
            settings.insert("data_dir".into(), "none".into());
            fs::write(&own_file, settings.to_string())?;
            let mut picket = Command::new(self.testbed.command(Host::ALL[0], &[]).get_program());
            picket.args([command, "--receipt"]).arg(&receipt).arg("--config").arg(&own_file);
            anyhow::Ok(picket.status()?.success())
        };
        run().expect("`picket` starts")
    }

    /// Everything that the peers have seen so far.
    pub fn history(&self) -> Vec<Observation> {
        self.history.0.lock().clone()
    }

    /// The keys of the first and the last batch in the store. They sort in the log's order.
    #[track_caller]
    pub fn log_keys(&self) -> Range<String> {
        self.eventually("the log", || {
            let head = Head::parse(&self.read_store(keys::only(keys::HEAD))?.first()?.value)?;
            let up_to_start = keys::BATCHES.into()..keys::only(&keys::batch(head.start)).end;
            Some(self.read_store(up_to_start)?.first()?.key.clone()..keys::batch(head.sequence))
        })
    }

    /// What the store has committed to `range`, if its first member can say.
    pub fn read_store(&self, range: Range<String>) -> Option<Vec<Item>> {
        match self.testbed.ask_store(Host::ALL[0], Request::Read(range, Freshness::Latest)) {
            Ok(Response::Read { items, .. }) => Some(items),
            _ => None,
        }
    }

    /// Calls `strike` while nothing is on its way, and the log has so many `sessions` at rest.
    ///
    /// Any message ends a session's rest, and every sixth block has a peer announce its channels
    /// again. So blocks and pings stop. The pings stay held, for the caller to release.
    #[track_caller]
    pub fn while_at_rest<T>(&self, sessions: usize, strike: impl FnOnce() -> T) -> T {
        /// The node acts on a block or on gossip at its next tick, which is a second away at most.
        const SILENCE: Duration = Duration::from_millis(1_500);
        self.channels.iter().for_each(|channel| self.swarm.hold_pings(channel.peer, true));
        self.chain.set_mining(false).unwrap();
        let mut last = (0, Instant::now());
        self.eventually("the node to fall silent", || {
            let seen = self.history.0.lock().len();
            if seen != last.0 {
                last = (seen, Instant::now());
            }
            (last.1.elapsed() >= SILENCE).then_some(())
        });
        let deadline = Instant::now() + Duration::from_secs(2);
        while let resting = self.testbed.resting_sessions()
            && resting != sessions
        {
            assert!(Instant::now() < deadline, "{resting} sessions rest, and not {sessions}");
            std::thread::sleep(Duration::from_millis(20));
        }
        let struck = strike();
        self.chain.set_mining(true).unwrap();
        struck
    }

    /// Kills the active instance for a second, and waits for its successor.
    #[track_caller]
    pub fn take_over(&self) -> EpochSeen {
        self.take_over_by(Fault::new(Target::Active, Action::Kill, 1.0))
    }

    /// Injects `fault`, and waits for the next epoch.
    #[track_caller]
    pub fn take_over_by(&self, fault: Fault) -> EpochSeen {
        let epoch = self.testbed.epochs().last().expect("an instance is active").epoch;
        assert_eq!(self.testbed.inject(&[fault])[0].no_effect, None);
        self.testbed.wait_for_epoch_after(epoch, Self::PATIENCE).expect("a standby takes over")
    }

    /// Makes `host` the active, as soon as it can take over.
    #[track_caller]
    pub fn hand_over_to(&self, host: Host) {
        self.eventually("a handover", || {
            _ = self.ask(host, &format!("handover --to {host}"));
            (self.testbed.active() == host).then_some(())
        });
    }

    /// Has a peer broadcast its oldest state with an HTLC, which must be of `htlc_sat`, and requires the
    /// node to take it all. `meanwhile` is called once that has confirmed.
    #[track_caller]
    pub fn assert_punished(&self, cheater: usize, htlc_sat: u64, meanwhile: impl FnOnce()) {
        const ANCHOR_SAT: u64 = 330;
        let channel = ChannelIndex(cheater);
        let cheat = Cheat { channel, states_back: 1_000, with_htlcs: true, second_stage: false };
        let txid = self.swarm.cheat(cheat).unwrap().txid;
        let revoked = self.chain.transaction(txid).unwrap().unwrap().tx;
        assert!(revoked.output.iter().any(|output| output.value.to_sat() == htlc_sat));
        self.chain.mine(1).unwrap();
        meanwhile();
        let outputs = (0..).zip(&revoked.output);
        for (vout, _) in outputs.filter(|(_, output)| output.value.to_sat() != ANCHOR_SAT) {
            let spender = || self.chain.spender(OutPoint::new(txid, vout)).unwrap();
            let penalty = self.eventually("a penalty", spender).tx;
            let mut sent = self.chain.broadcasts().unwrap().into_iter();
            assert!(sent.any(|sent| sent.tx == penalty && matches!(sent.from, Sender::Rpc(_))));
        }
        self.chain.mine(6).unwrap();
        let punished = Event::CheatPunished(channel);
        self.wait_for("the penalty", |seen| (seen.event == punished).then_some(()));
    }

    /// Checks that no stale state acted: the five stale-state checks of a workload.
    #[track_caller]
    pub fn assert_nothing_stale(&self) {
        let peers = self.swarm.audit().expect("the peers can be audited");
        assert_eq!(peers.revoked_broadcasts, []);
        assert_eq!(peers.conflicting_signatures, []);
        assert_eq!(peers.invalid_signatures, []);
        let hosts = self.testbed.audit();
        assert!(hosts.blind_spots.is_empty(), "{hosts:?}");
        assert_eq!((hosts.superseded.count, hosts.uncommitted.count), (0, 0), "{hosts:?}");
    }

    /// Checks that no stale state acted, that no channel was force-closed but by script, and that
    /// every open channel comes to rest with node and peer agreeing on its balance.
    #[track_caller]
    pub fn assert_safe(&self) {
        self.eventually("node and peers to agree on idle channels", || {
            let committed = self.testbed.committed_channels().ok()?;
            let agreed = self.swarm.channels().iter().all(|report| {
                if let Some(closure) = &report.closure {
                    let forced = matches!(closure.kind, ClosureKind::ByNode | ClosureKind::ByPeer);
                    assert!(!forced, "{:?} was closed: {closure:?}", report.index);
                    return true;
                }
                let Some(info) = self.swarm.channel(report.index) else { return true };
                let ours = committed.iter().find(|channel| channel.channel_id == info.channel_id);
                ours.is_some_and(|ours| {
                    ours.pending_htlcs == 0 && report.peer_balance_msat == Some(ours.peer_msat)
                })
            });
            agreed.then_some(())
        });
        self.assert_nothing_stale();
    }
}

impl Deref for Scenario {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}
