//! Tests the sources of an instance that has no epoch, with calls that change nothing.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::thread;

use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::Network;
use parking_lot::Mutex;
use picket_channel::Height;
use picket_config::ChainEndpoint;
use picket_suspects::blame;

use super::poller::TRIAL_PERIOD;
use super::trial::SourceTrials;
use super::{ChainInfo, Job, Landmark, NEAR, Recency, Rpc, is_synced, most_of, reached};

/// Probes do not wait for a slow source, and would otherwise take all the connections that it allows.
const PROBES_AT_ONCE: usize = 2;

/// A standby's view of its chain sources.
pub struct Scout {
    /// Each with a clone for each probe that is under way.
    sources: Vec<Arc<Rpc>>,
    /// Of each source that passed when it last answered.
    heights: Arc<Mutex<BTreeMap<usize, Height>>>,
    network: Network,
    landmark: Landmark,
}

/// One [`Scout::probe`] of these sources.
pub fn probe(endpoints: &[ChainEndpoint], network: Network, landmark: &Landmark) -> Result<Height> {
    Scout::new(endpoints, network, landmark.clone()).probe()
}

/// Requires that enough of these sources to agree on a block would each pass that alone.
pub fn probe_most(
    endpoints: &[ChainEndpoint],
    network: Network,
    landmark: &Landmark,
) -> Result<()> {
    let outcomes = endpoints.chunks(1).map(|one| probe(one, network, landmark));
    let faults = Vec::from_iter(outcomes.filter_map(Result::err).map(|it| format!("{it:#}")));
    let (all, most) = (endpoints.len(), most_of(endpoints.len()));
    ensure!(
        all - faults.len() >= most,
        "{most} of the {all} `[[chain]]` sources must serve; mend or remove the others: {}",
        faults.join("; ")
    );
    Ok(())
}

impl Scout {
    /// It makes no call yet.
    pub fn new(endpoints: &[ChainEndpoint], network: Network, landmark: Landmark) -> Scout {
        let sources = endpoints.iter().map(|it| Rpc::ungated(it.clone()).into()).collect();
        Scout { sources, heights: Arc::default(), network, landmark }
    }

    /// Waits for the first source that is up to date, has the landmark and gives blocks, and returns the
    /// height that most of those that last did have reached. The error is the last source's.
    pub fn probe(&self) -> Result<Height> {
        let (sender, answers) = mpsc::channel();
        for (index, rpc) in self.sources.iter().enumerate() {
            if Arc::strong_count(rpc) > PROBES_AT_ONCE {
                sender.send((index, Err(anyhow!("{} has yet to answer", rpc.url())))).ok();
                continue;
            }
            let (sender, rpc) = (sender.clone(), rpc.clone());
            let (network, landmark) = (self.network, self.landmark.clone());
            let heights = self.heights.clone();
            let ask = move || {
                let outcome = probe_one(rpc, network, &landmark);
                match outcome {
                    Ok(height) => heights.lock().insert(index, height),
                    Err(_) => heights.lock().remove(&index),
                };
                sender.send((index, outcome))
            };
            thread::Builder::new().name("chain-probe".into()).spawn(ask)?;
        }
        drop(sender);
        let mut errors = BTreeMap::new();
        for (index, outcome) in answers {
            match outcome {
                Ok(height) => {
                    let heights = self.heights.lock();
                    return Ok(
                        reached(self.sources.len(), heights.values().copied()).unwrap_or(height)
                    );
                }
                Err(error) => errors.insert(index, error),
            };
        }
        Err(errors.pop_last().context("no `[[chain]]` is configured")?.1)
    }

    /// Keeps trying each source's calls, for as long as `goes_on`.
    pub fn try_calls(&self, goes_on: impl Fn() -> bool + Sync) {
        let keep_trying = |rpc: &Rpc| {
            let _blamed = blame(rpc.suspect());
            let mut trials = SourceTrials::default();
            while goes_on() {
                let info = self.tip_of(rpc);
                rpc.note(Job::Tip, &info);
                info.iter().for_each(|info| trials.run(rpc, info, &goes_on));
                thread::sleep(TRIAL_PERIOD);
            }
        };
        thread::scope(|scope| {
            self.sources.iter().for_each(|rpc| _ = scope.spawn(|| keep_trying(rpc)));
        });
    }

    fn tip_of(&self, rpc: &Rpc) -> Result<ChainInfo> {
        let info = rpc.chain_info(self.network)?;
        self.landmark.check(rpc, &info).map(|()| info)
    }

    /// The calls that keep failing.
    pub fn faults(&self) -> Vec<String> {
        self.sources.iter().flat_map(|rpc| rpc.lasting_faults()).collect()
    }
}

fn probe_one(rpc: Arc<Rpc>, network: Network, landmark: &Landmark) -> Result<Height> {
    let _blamed = blame(rpc.suspect());
    // Blocks may come while the source answers.
    let tip = landmark.tip().unwrap_or(Height(0));
    let info = rpc.chain_info(network)?;
    let is_recent = Recency::default().is_recent(&info);
    ensure!(is_synced(&info, network, true), "{} is behind the chain", rpc.url());
    ensure!(
        is_synced(&info, network, is_recent),
        "{} is behind the chain, or this host's clock is ahead",
        rpc.url()
    );
    landmark.check(&rpc, &info)?;
    ensure!(
        tip.0.saturating_sub(info.blocks) <= NEAR,
        "{} is behind the chain: it has {} blocks, and the node has seen {}",
        rpc.url(),
        info.blocks,
        tip.0
    );
    rpc.lasting_block_fault().map_or(Ok(Height(info.blocks)), |fault| Err(anyhow!(fault)))
}
