//! The tower's chain sources, and which of them it follows.
//!
//! A penalty on a false chain costs little, and a blind tower loses all. So unlike a host it goes on
//! with those that answer, however few. Only forgetting needs most of the configured ones.

use std::collections::HashMap;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use bitcoin::{BlockHash, Network, OutPoint, Txid};
use picket_chain::{ChainInfo, Quorum, Rpc};
use picket_channel::Height;
use picket_config::ChainEndpoint;
use picket_log::Gate;

const TRY_EVERY: Duration = Duration::from_secs(30);
const RETRY_EVERY: Duration = Duration::from_secs(10);
/// A source that has failed alone is passed over for so long, or it could undo the others' reading at each turn.
const SHUN_FOR: Duration = Duration::from_secs(600);

pub struct Sources {
    all: Vec<Source>,
    network: Network,
}

struct Source {
    endpoint: ChainEndpoint,
    rpc: Rpc,
    /// Why it last gave no tip.
    silence: Option<String>,
    trial: Option<Trial>,
    /// When it last failed to give its blocks, and how.
    failure: Option<(Instant, String)>,
}

impl Source {
    fn shunned_for(&self) -> Option<&String> {
        self.failure.as_ref().filter(|(at, _)| at.elapsed() < SHUN_FOR).map(|(_, why)| why)
    }
}

struct Trial {
    at: Instant,
    is_behind: bool,
    fault: Option<String>,
}

/// The chain that the tower follows.
pub struct Followed {
    /// Those that have come as far as its tip.
    pub sources: Quorum,
    pub tip: (Height, BlockHash),
    pub is_loading: bool,
}

/// Sources that say that they have come as far as `height`.
pub struct Candidate {
    /// Which source it is, if it is one of several.
    pub alone: Option<usize>,
    rpcs: Vec<Rpc>,
    height: u32,
    is_loading: bool,
}

impl Candidate {
    /// Most of them must agree.
    pub fn ask(self) -> Result<Followed> {
        let Candidate { rpcs, height, is_loading, .. } = self;
        let count = rpcs.len();
        let sources = Quorum::new(rpcs, count);
        let tip = (Height(height), sources.hashes(height..height + 1)?[0]);
        Ok(Followed { sources, tip, is_loading })
    }
}

impl Sources {
    pub fn new(mut endpoints: Vec<ChainEndpoint>, network: Network, gate: &Gate) -> Sources {
        picket_chain::drop_twins(&mut endpoints);
        let source = |endpoint: ChainEndpoint| {
            let rpc = Rpc::gated(endpoint.clone(), gate.clone());
            Source { endpoint, rpc, silence: None, trial: None, failure: None }
        };
        Sources { all: endpoints.into_iter().map(source).collect(), network }
    }

    /// All of them, of which most must agree.
    pub fn quorum(&self) -> Quorum {
        Quorum::new(self.all.iter().map(|it| it.rpc.clone()).collect(), self.all.len())
    }

    /// What each says. They are asked at the same time.
    pub fn each<T: Send>(&self, ask: impl Fn(&Rpc) -> T + Sync) -> Vec<T> {
        thread::scope(|scope| {
            let asked = Vec::from_iter(self.all.iter().map(|it| scope.spawn(|| ask(&it.rpc))));
            asked.into_iter().map(|it| it.join().expect("a panic ends the process")).collect()
        })
    }

    pub fn infos(&self) -> Vec<Result<ChainInfo>> {
        self.each(|rpc| rpc.chain_info(self.network))
    }

    /// The chain of the middle one among those that answer, or of the higher of two. One that is
    /// known to be behind, or is shunned, counts only if all are. A height is only a source's word, so the chain of
    /// each alone follows, the highest first, in case the blocks cannot be had.
    pub fn candidates(&mut self) -> Vec<Result<Candidate>> {
        let infos = self.infos();
        let (mut answers, mut failure) = (Vec::<((usize, &Source), ChainInfo)>::new(), None);
        let has_several = self.all.len() > 1;
        for ((place, source), info) in self.all.iter_mut().enumerate().zip(infos) {
            source.silence = info.as_ref().err().map(|error| format!("{error:#}"));
            match info {
                Ok(info) => answers.push(((place, source), info)),
                Err(error) => failure = Some(error),
            }
        }
        let is_behind = |(_, source): &(_, &Source)| {
            source.shunned_for().is_some() || source.trial.as_ref().is_some_and(|it| it.is_behind)
        };
        if !answers.iter().all(|(source, _)| is_behind(source)) {
            answers.retain(|(source, _)| !is_behind(source));
        }
        answers.sort_by_key(|(_, info)| info.blocks);
        let Some((_, middle)) = answers.get(answers.len() / 2) else {
            return vec![Err(failure.expect("there is a source"))];
        };
        let candidate = |sources: Vec<(usize, &Source)>, info: &ChainInfo| {
            let is_loading = info.initialblockdownload && self.network != Network::Regtest;
            let alone = (has_several && sources.len() == 1).then(|| sources[0].0);
            let rpcs = sources.iter().map(|(_, it)| it.rpc.clone()).collect();
            Ok(Candidate { alone, rpcs, height: info.blocks, is_loading })
        };
        let that_far = answers.iter().filter(|(_, info)| info.blocks >= middle.blocks);
        let together = candidate(that_far.map(|(it, _)| *it).collect(), middle);
        let tried = together.as_ref().ok().and_then(|it: &Candidate| it.alone);
        let others =
            answers.iter().rev().filter(|((place, _), _)| has_several && tried != Some(*place));
        let alone = others.map(|(it, info)| candidate(vec![*it], info));
        [together].into_iter().chain(alone).collect()
    }

    /// Takes how reading from one source `alone` has ended.
    pub fn note(&mut self, alone: Option<usize>, failure: Option<&anyhow::Error>) {
        if let Some(place) = alone {
            self.all[place].failure = failure.map(|error| (Instant::now(), format!("{error:#}")));
        }
    }

    /// The spenders of `outputs` in their mempools.
    pub fn spenders(&self, outputs: &[OutPoint]) -> HashMap<OutPoint, Txid> {
        self.each(|rpc| rpc.spenders(outputs)).into_iter().flatten().flatten().collect()
    }

    /// Why one of them would let a penalty down: it is silent or behind, or refuses a call.
    pub fn fault(&mut self) -> Option<String> {
        let is_current =
            |it: &Trial| it.at.elapsed() < if it.fault.is_some() { RETRY_EVERY } else { TRY_EVERY };
        for Source { endpoint, rpc, silence, trial, .. } in &mut self.all {
            if silence.is_none() && !trial.as_ref().is_some_and(is_current) {
                let only = std::slice::from_ref(endpoint);
                let behind = picket_chain::probe(only, self.network, &Default::default()).err();
                let (is_behind, behind) = (behind.is_some(), behind.map(|it| format!("{it:#}")));
                let fault = behind.or(rpc.try_calls(self.network).pop());
                *trial = Some(Trial { at: Instant::now(), is_behind, fault });
            }
        }
        self.all.iter().find_map(|it| {
            it.silence
                .as_ref()
                .or(it.shunned_for())
                .cloned()
                .or_else(|| it.trial.as_ref()?.fault.clone())
        })
    }
}
