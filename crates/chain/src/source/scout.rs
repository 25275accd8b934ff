//! Tests the sources of an instance that has no epoch, with calls that only read.

use std::collections::BTreeMap;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::Network;
use picket_channel::Height;
use picket_config::ChainEndpoint;
use picket_suspects::blame;

use super::poller::TRIAL_PERIOD;
use super::trial::Trials;
use super::{ChainInfo, Job, Landmark, Recency, Rpc, is_synced};

/// How long a probe waits for sources that are listed before one that has passed.
const EARLIER_SOURCES_WITHIN: Duration = Duration::from_millis(250);
/// Probes do not wait for a slow source, and would otherwise take all the connections that it allows.
const PROBES_AT_ONCE: usize = 2;

/// A standby's view of its chain sources.
pub struct Scout {
    /// Each with a clone for each probe that is under way.
    sources: Vec<Arc<Rpc>>,
    network: Network,
    landmark: Landmark,
}

/// One [`Scout::probe`] of these sources.
pub fn probe(endpoints: &[ChainEndpoint], network: Network, landmark: &Landmark) -> Result<Height> {
    Scout::new(endpoints, network, landmark.clone()).probe()
}

impl Scout {
    /// It makes no call yet.
    pub fn new(endpoints: &[ChainEndpoint], network: Network, landmark: Landmark) -> Scout {
        let sources = endpoints.iter().map(|it| Rpc::ungated(it.clone()).into()).collect();
        Scout { sources, network, landmark }
    }

    /// The height of the first source that answers, is up to date, has the landmark and gives blocks.
    /// It asks all at once, so a dead one costs little time. The error is the last source's.
    pub fn probe(&self) -> Result<Height> {
        let (sender, answers) = mpsc::channel();
        for (index, rpc) in self.sources.iter().enumerate() {
            if Arc::strong_count(rpc) > PROBES_AT_ONCE {
                sender.send((index, Err(anyhow!("{} has yet to answer", rpc.url())))).ok();
                continue;
            }
            let (sender, rpc) = (sender.clone(), rpc.clone());
            let (network, landmark) = (self.network, self.landmark.clone());
            let ask = move || sender.send((index, probe_one(rpc, network, &landmark)));
            thread::Builder::new().name("chain-probe".into()).spawn(ask)?;
        }
        drop(sender);
        let (mut outcomes, mut until) = (BTreeMap::new(), None::<Instant>);
        while let Some((index, outcome)) = match until {
            None => answers.recv().ok(),
            Some(until) => {
                answers.recv_timeout(until.saturating_duration_since(Instant::now())).ok()
            }
        } {
            until = until.or(outcome.is_ok().then(|| Instant::now() + EARLIER_SOURCES_WITHIN));
            outcomes.insert(index, outcome);
            if (0..).map_while(|index| outcomes.get(&index)).any(Result::is_ok) {
                break;
            }
        }
        outcomes.into_values().reduce(Result::or).context("no `[[chain]]` is configured")?
    }

    /// Keeps trying each source's calls, for as long as `goes_on`.
    pub fn try_calls(&self, goes_on: impl Fn() -> bool + Sync) {
        let keep_trying = |rpc: &Rpc| {
            let _blamed = blame(rpc.suspect());
            let mut trials = Trials::default();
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
    let info = rpc.chain_info(network)?;
    let is_recent = Recency::default().is_recent(&info);
    ensure!(is_synced(&info, network, true), "{} is behind the chain", rpc.url());
    ensure!(
        is_synced(&info, network, is_recent),
        "{} is behind the chain, or this host's clock is ahead",
        rpc.url()
    );
    landmark.check(&rpc, &info)?;
    rpc.lasting_block_fault().map_or(Ok(Height(info.blocks)), |fault| Err(anyhow!(fault)))
}
