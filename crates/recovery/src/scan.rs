//! Follows the chain that most sources agree on, which alone can end a recovery. A source that has
//! other blocks is read too, since one is enough to show a cheat.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bitcoin::Network;
use picket_chain::{Landmark, Quorum, Rpc, reached};
use picket_channel::Height;
use picket_config::ChainEndpoint;
use picket_log::Gate;

use crate::ChannelList;
use crate::purse::Purse;
pub use crate::reader::Standing;
use crate::reader::{Reader, Task};
use crate::sweeper::Sweeper;

/// One source can invent any number of blocks, and the others must get their turn.
const LEAD_TURN: Duration = Duration::from_secs(10);

pub struct Scan<'a> {
    list: &'a ChannelList,
    network: Network,
    sources: Vec<(ChainEndpoint, Rpc)>,
    agreed: Reader<'a>,
    /// By URL, the sources whose tips are not agreed. One that may only be early is not read yet.
    leads: HashMap<String, Option<Reader<'a>>>,
}

impl<'a> Scan<'a> {
    /// Fails unless a source has the oldest block that is needed.
    pub fn new(
        task @ (list, old, keys, to): Task<'a>,
        mut purse: Purse,
        endpoints: &[ChainEndpoint],
        network: Network,
        gate: Gate,
    ) -> Result<Self> {
        let source = |at: &ChainEndpoint| (at.clone(), Rpc::gated(at.clone(), gate.clone()));
        let sources = Vec::from_iter(endpoints.iter().map(source));
        let current = current(&sources, list, network)?;
        let rpcs = Vec::from_iter(current.iter().map(|(rpc, _)| rpc.clone()));
        // A claim with a spent coin is only refused.
        let answering = Quorum::new(rpcs.clone(), rpcs.len());
        let unspent = |coins: &[_]| {
            let first = || rpcs.iter().find_map(|rpc| rpc.unspent(coins).ok());
            answering.unspent(coins).ok().or_else(first).unwrap_or_default()
        };
        purse.inherit(old.wallet_transactions(), unspent);
        let tip = reached(sources.len(), current.iter().map(|it| it.1)).unwrap_or_default();
        let Height(first) = Sweeper::new(list, keys, to).first_height(tip);
        let mut outcome = None.context("no `[[chain]]` is configured");
        for rpc in rpcs {
            outcome = outcome.or_else(|_| rpc.blocks(first..=first));
        }
        outcome.with_context(|| {
            format!("no `[[chain]]` has block {first}; use a bitcoind that has not pruned it")
        })?;
        let agreed = Reader::new(task, purse, network, gate);
        Ok(Scan { list, network, sources, agreed, leads: HashMap::new() })
    }

    /// What the agreed chain shows of the balances.
    pub fn sweeper(&self) -> &Sweeper<'a> {
        &self.agreed.sweeper
    }

    /// What the chain that `standing` is of shows of them.
    pub fn sweeper_of(&self, standing: &Standing) -> &Sweeper<'a> {
        let lead = standing.alone.as_ref().and_then(|url| self.leads.get(url)?.as_ref());
        &lead.unwrap_or(&self.agreed).sweeper
    }

    /// Why each call fails that does, at any source.
    pub fn try_calls(&self) -> Vec<String> {
        self.sources.iter().flat_map(|(_, rpc)| rpc.try_calls(self.network)).collect()
    }

    /// Reads up to the tip and broadcasts what can be swept there. `None` if there is no new tip.
    /// It fails only if most sources are on a chain that lacks the channels.
    pub fn advance(&mut self) -> Result<Option<Standing>> {
        let warn = |error: &anyhow::Error| tracing::warn!("{error:#}");
        let current = current(&self.sources, self.list, self.network).inspect_err(warn);
        let (current, configured) = (current.unwrap_or_default(), self.sources.len());
        let Some(tip) = reached(configured, current.iter().map(|it| it.1)) else { return Ok(None) };
        let all = Vec::from_iter(current.iter().map(|(rpc, _)| rpc.clone()));
        let quorum = Quorum::new(all.clone(), configured);
        let agreed = self.agreed.follow(&quorum, tip, None, &all).inspect_err(warn);

        let mut unagreed = None;
        for (rpc, height) in current.iter().filter(|_| configured > 1) {
            let Ok(hashes) = rpc.hashes(height.0..height.0 + 1) else { continue };
            if self.agreed.has((*height, hashes[0])) {
                self.leads.remove(rpc.url());
                continue;
            }
            let is_new = !self.leads.contains_key(rpc.url());
            let lead = self.leads.entry(rpc.url().into()).or_default();
            if is_new && agreed.is_ok() {
                continue;
            }
            let lead = lead.get_or_insert_with(|| {
                tracing::warn!("{} has blocks that too few other chain sources have", rpc.url());
                self.agreed.fork(tip)
            });
            lead.is_unopposed = current.len() == 1;
            let (alone, until) = (Quorum::new(vec![rpc.clone()], 1), Instant::now() + LEAD_TURN);
            let standing = lead.follow(&alone, *height, Some(until), &all).inspect_err(warn);
            let standing = standing.ok().flatten().filter(|_| lead.sweeper.has_found_any());
            let alone = Some(rpc.url().into());
            unagreed = unagreed.or(standing.map(|it| Standing { is_done: false, alone, ..it }));
        }
        match agreed {
            Ok(Some(it))
                if (it.is_done || it.behind.is_some()) && !self.sweeper().has_found_any() =>
            {
                bail!(it.behind.unwrap_or_else(|| {
                    anyhow::anyhow!(
                        "no listed channel was ever funded, so nothing was swept; check that \
                         `[[chain]]` names the chain that the channels are on"
                    )
                }))
            }
            Ok(standing) => Ok(standing),
            // Peers are still asked to close.
            Err(_) => Ok(unagreed),
        }
    }
}

/// The sources that are up to date, each with its tip. One that is lower than a listed height counts
/// only if most are, since that height may be damaged.
fn current(
    sources: &[(ChainEndpoint, Rpc)],
    list: &ChannelList,
    network: Network,
) -> Result<Vec<(Rpc, Height)>> {
    let newest = list.channels.values().map(|listed| listed.since).max();
    let (mut current, mut outcome) = (Vec::new(), Ok(()));
    for (endpoint, rpc) in sources {
        match picket_chain::probe(std::slice::from_ref(endpoint), network, &Landmark::default()) {
            Ok(tip) => current.push((rpc.clone(), tip)),
            Err(error) => outcome = Err(error),
        }
    }
    if reached(sources.len(), current.iter().map(|it| it.1)) >= newest {
        current.retain(|(_, tip)| Some(*tip) >= newest);
    }
    if current.is_empty() { outcome.map(|()| current) } else { Ok(current) }
}
