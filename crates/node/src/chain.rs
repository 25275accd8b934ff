//! Ties the chain service to the log, the shards and the history.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::Result;
use bitcoin::{Amount, FeeRate};
use parking_lot::Mutex;
use picket_chain::{Breaches, PartlyRetired, Retired};
use picket_channel::{ChannelKey, RetiredHtlc};
use picket_config::Config;
use picket_history::{Booking, Entry};
use picket_log::Position;
use picket_onchain::{Finding, Holdings, View};
use picket_router::{Item, Record, ShardId};

use crate::health::Screen;
use crate::history::Historian;
use crate::journal::Journal;
use crate::workers::Workers;

pub fn options(config: &Config) -> Result<picket_chain::Options> {
    Ok(picket_chain::Options {
        endpoints: config.chain.clone(),
        network: config.network.name().parse()?,
        seed: *config.seed()?.expose(),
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

    fn book(&self, record: &[u8], bookings: Vec<Booking>) {
        let entries = bookings.into_iter().map(Entry::Booking).collect();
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
        let mut found = Retired::new();
        let (archive, history) = (&self.history.archive, self.history.snapshot());
        let outcome = archive.visit_retired_htlcs(&history, |channel, htlc| {
            let Some((key, number)) = breaches.get_key_value(&ChannelKey(channel)) else {
                return;
            };
            // Nothing vouches for those from before a gap.
            let Ok(htlc) = postcard::from_bytes::<RetiredHtlc>(htlc) else { return };
            if htlc.is_in(*number) {
                found.entry(*key).or_default().push(htlc);
            }
        });
        let gap = match outcome.and_then(|()| archive.written_off_unix_ms(&history)) {
            Ok(None) => return Ok(found),
            Ok(Some(_)) => "segments of the history are written off; put any copy back".into(),
            Err(gap) => gap.to_string(),
        };
        Err(PartlyRetired(found, gap).into())
    }
}
