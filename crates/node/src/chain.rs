//! Ties the chain service to the log, the shards and the history.

use std::sync::Arc;

use anyhow::Result;
use picket_channel::ChannelKey;
use picket_config::Config;
use picket_log::Position;
use picket_onchain::{Finding, View};
use picket_router::Item;

use crate::history::Historian;
use crate::instance::Instance;
use crate::journal::Journal;
use crate::workers::Workers;

pub fn options(config: &Config) -> Result<picket_chain::Options> {
    Ok(picket_chain::Options {
        endpoints: config.chain.clone(),
        network: config.network.name().parse()?,
        seed: *config.seed()?.expose(),
    })
}

/// Whether this host's bitcoind is of use, which a connection alone does not show. A standby
/// knows at the first failure, and the active allows it some seconds.
pub fn has_good_source(instance: &Instance) -> bool {
    let config = &instance.config;
    match instance.active.get() {
        Some(active) => active.chain.has_good_source(),
        None => config
            .network
            .name()
            .parse()
            .is_ok_and(|network| picket_chain::probe(&config.chain, network).is_ok()),
    }
}

/// The node as the chain service sees it.
pub struct Ties {
    pub journal: Journal,
    pub workers: Workers,
    pub history: Arc<Historian>,
}

impl picket_chain::Node for Ties {
    fn append(&self, record: &[u8]) {
        self.journal.append(&Item::Chain(record.to_vec()));
    }

    fn flush(&self) -> Position {
        let tail = self.journal.log.tail();
        self.journal.log.hurry();
        tail
    }

    fn show(&self, view: View) {
        for shard in self.workers.shards() {
            let view = view.clone();
            self.workers.tell(shard, |shard| shard.set_chain(view));
        }
    }

    fn report(&self, key: ChannelKey, finding: Finding) {
        if let Some(shard) = self.workers.directory.shard_of_channel(key) {
            self.workers.tell(shard, move |shard| shard.handle_finding(key, finding));
        }
    }

    fn retired_htlcs(&self, keys: &[ChannelKey]) -> Result<picket_chain::Retired> {
        let (archive, history) = (&self.history.archive, self.history.snapshot());
        let found = archive.retired_htlcs(&history, keys.iter().map(|key| key.0))?;
        let decode = |(key, htlcs): (u64, Vec<Vec<u8>>)| {
            let htlcs = htlcs.iter().map(|htlc| postcard::from_bytes(htlc));
            Ok((ChannelKey(key), htlcs.collect::<Result<_, _>>()?))
        };
        found.into_iter().map(decode).collect()
    }
}
