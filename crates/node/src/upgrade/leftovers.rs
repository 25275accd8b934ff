//! What older releases left in the log that only an operator can make safe, and what the log asks of a host.

use anyhow::Result;
use bitcoin::OutPoint;
use picket_chain::Landmark;
use picket_channel::{Height, Side};
use picket_config::Config;
use picket_log::Sequence;
use picket_router::moving::Step;
use picket_router::{Item, Link, Record};

#[derive(Default)]
pub struct Leftovers {
    router: picket_router::State,
    chain: picket_chain::State,
    batch: Sequence,
    shared: Option<Vec<u8>>,
    progress: Option<Step>,
}

impl Leftovers {
    pub fn apply(&mut self, batch: Sequence, record: &[u8]) -> Result<()> {
        if std::mem::replace(&mut self.batch, batch) != batch {
            self.router.begin_batch();
        }
        for item in Record::decode(record)? {
            match item {
                Item::Chain(bytes) => self.chain.apply(&bytes)?,
                Item::Shared(image) => self.shared = Some(image),
                Item::Move(step @ Step::Progress(_)) => self.progress = Some(step),
                item => self.router.apply(item),
            }
        }
        Ok(())
    }

    pub fn apply_kept(&mut self, record: &[u8]) -> Result<()> {
        Record::decode(record)?.into_iter().for_each(|item| self.router.apply_kept(item));
        Ok(())
    }

    /// Fails if an instance with these settings would refuse this log.
    pub fn admit(&self, config: &Config) -> Result<()> {
        if let Some(image) = &self.shared {
            crate::shared::SettingsKeeper::new(config)?
                .apply(image)
                .map_err(anyhow::Error::from_boxed)?;
        }
        if let Some(step) = self.progress.clone() {
            crate::moving::MoveKeeper::new(config)?.apply(step)?;
        }
        Ok(())
    }

    /// What a standby would test its chain sources against.
    pub fn landmark(&self) -> Landmark {
        let landmark = Landmark::default();
        landmark.set(&self.chain);
        landmark
    }

    /// Force closes in doubt that no block has. Nothing would send one again that left the mempools.
    pub fn held_back_closes(&self) -> Vec<OutPoint> {
        self.fundings(|link| {
            let close = self.chain.closes().get(&link.channel.key());
            link.is_close_withheld() && close.is_none_or(|close| close.confirmed.is_none())
        })
    }

    /// The open channels whose fee rates a peer could set at `height`.
    pub fn funded_by_peers_until(&self, height: Height) -> Vec<OutPoint> {
        self.fundings(|Link { channel, .. }| {
            channel.terms().funder == Side::Remote
                && !channel.is_closed()
                && channel.scid().is_some_and(|scid| scid.block() <= height)
        })
    }

    fn fundings(&self, is_wanted: impl Fn(&Link) -> bool) -> Vec<OutPoint> {
        let wanted = self.router.links().filter(|link| is_wanted(link));
        wanted.map(|link| link.channel.funding().outpoint).collect()
    }
}
