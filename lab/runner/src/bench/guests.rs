//! Peers that join a running cluster, on threads of their own and outside the run's record.

use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use picket_peers::{
    Addressing, Answer, ChannelIndex, ChannelSpec, Event, Observation, Options, Outcome, Payment,
    PaymentId, PeerIndex, PeerSpec, Step, Swarm,
};
use picket_testbed::LAB_ADDRESS;

use crate::Cluster;

const PATIENCE: Duration = Duration::from_secs(60);
/// Far above a workload's own, so that no two payments share a hash.
const FIRST_PAYMENT: u64 = 1 << 40;
/// Above the dust limit, so that every HTLC takes signatures.
const AMOUNT_MSAT: u64 = 1_000_000;

pub struct Guests {
    pub swarm: Swarm,
    seen: Receiver<Observation>,
    payments: u64,
}

impl Guests {
    pub fn join(cluster: &Cluster, count: usize) -> Result<Self> {
        Self::join_as(cluster, vec![PeerSpec { dialable: false, ..PeerSpec::default() }; count])
    }

    pub fn join_as(cluster: &Cluster, peers: Vec<PeerSpec>) -> Result<Self> {
        let testbed = &cluster.testbed;
        let addressing =
            Addressing::PortEach { address: cluster.peers_address.unwrap_or(LAB_ADDRESS) };
        let options = Options {
            // The seed gives the keys, so it must not be the workload's.
            seed: u64::MAX,
            threads: 4,
            ..Options::new(testbed.node_id(), testbed.node_addresses(), addressing)
        };
        let (swarm, seen) = Swarm::start(options, peers, cluster.chain.clone())?;
        Ok(Self { swarm, seen, payments: 0 })
    }

    /// Has each of `peers` open a channel. Returns when all can carry payments.
    pub fn open(&self, peers: impl IntoIterator<Item = usize>) -> Result<Duration> {
        let channel = |peer| ChannelSpec {
            peer: PeerIndex(peer),
            capacity_sat: 10_000_000,
            push_msat: 5_000_000_000,
            announced: false,
        };
        let (channels, began) = (Vec::from_iter(peers.into_iter().map(channel)), Instant::now());
        self.swarm.open_channels(&channels, PATIENCE)?;
        Ok(began.elapsed())
    }

    /// Keeps `in_flight` probes going from the first channel to the second. Gives how many a
    /// second reached the receiver and came back.
    pub fn probe(&mut self, in_flight: u16, until: Instant) -> Result<f64> {
        let (began, mut open, mut completed) = (Instant::now(), 0, 0);
        loop {
            while open < in_flight && Instant::now() < until {
                let id = PaymentId(FIRST_PAYMENT + self.payments);
                let payment = Payment::new(id, ChannelIndex(0), ChannelIndex(1), AMOUNT_MSAT);
                self.swarm.pay(Payment { answer: Answer::Probe, ..payment });
                (self.payments, open) = (self.payments + 1, open + 1);
            }
            if open == 0 {
                ensure!(completed > 0, "no probe reached its receiver");
                return Ok(f64::from(completed) / began.elapsed().as_secs_f64());
            }
            let seen = self.seen.recv_timeout(PATIENCE).context("a probe did not end")?;
            if let Event::Payment(_, Step::Ended(outcome)) = seen.event {
                open -= 1;
                completed += u32::from(outcome == Outcome::FailedByReceiver);
            }
        }
    }

    /// How many connections have ended since this was last asked.
    pub fn disconnections(&self) -> usize {
        self.seen.try_iter().filter(|seen| matches!(seen.event, Event::Disconnected { .. })).count()
    }
}
