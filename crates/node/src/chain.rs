//! Ties the chain service to the log, the shards and the history.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use bitcoin::{Amount, FeeRate};
use parking_lot::Mutex;
use picket_chain::{Breaches, Retired, retired_htlcs};
use picket_channel::ChannelKey;
use picket_config::Config;
use picket_history::Entry;
use picket_log::Position;
use picket_onchain::{Finding, Holdings, View};
use picket_router::{Item, Record, ShardId};

use crate::health::Screen;
use crate::history::Historian;
use crate::journal::Journal;
use crate::workers::Workers;

pub fn options(config: &Config) -> Result<picket_chain::Options> {
    Ok(picket_chain::Options {
        // The takeover finds out.
        level: picket_format::Level::OLDEST_LIVE.into(),
        endpoints: config.chain.clone(),
        network: config.network.bitcoin(),
        seed: *config.seed()?.expose(),
        keys: config.keys()?,
        wallet_since: config.wallet_since(),
    })
}

/// The node as the chain service sees it.
pub struct Ties {
    pub journal: Journal,
    pub workers: Workers,
    pub screen: Arc<Screen>,
    pub history: Arc<Historian>,
    /// Each shard's last answer to [`picket_chain::Node::htlc_fees`].
    pub htlc_fees: Arc<Mutex<HashMap<ShardId, Amount>>>,
}

impl picket_chain::Node for Ties {
    fn append(&self, record: &[u8]) {
        self.journal.append(&Item::Chain(record.to_vec()));
    }

    fn append_with(&self, record: &[u8], entries: Vec<Entry>) {
        self.journal.append_with(Record::of(&Item::Chain(record.to_vec())), entries);
    }

    fn hold_channels(&self, count: &mut dyn FnMut(&Holdings)) {
        crate::holdings::hold(&self.workers, count);
    }

    fn flush(&self) -> Position {
        self.journal.log.insist()
    }

    fn add_batch(&self) {
        self.journal.log.end_batch();
        self.journal.append(&Item::Barrier);
    }

    fn show(&self, view: View) {
        self.screen.show(view);
    }

    fn report(&self, key: ChannelKey, finding: Finding) {
        if let Some(shard) = self.workers.directory.shard_of_channel(key) {
            self.workers.tell(shard, move |shard| shard.handle_finding(key, finding));
        }
    }

    fn htlc_fees(&self, rate: FeeRate) -> Amount {
        for id in self.workers.shards() {
            let answers = self.htlc_fees.clone();
            self.workers.tell(id, move |shard| {
                let fees = shard.htlc_fees(rate);
                answers.lock().insert(id, fees);
            });
        }
        self.htlc_fees.lock().values().copied().sum()
    }

    fn retired_htlcs(&self, breaches: &Breaches) -> Result<Retired> {
        retired_htlcs(&self.history.archive, &self.history.snapshot(), breaches)
    }
}
