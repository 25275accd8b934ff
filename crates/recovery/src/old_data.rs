//! Reads old copies of hosts' data folders. It writes to none of them.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use picket_chain::{Breaches, PartlyRetired, Retired};
use picket_channel::{Channel, ChannelKey, Height};
use picket_config::Config;
use picket_history::{Archive, History, OtherHosts};
use picket_log::protocol::WholeLog;
use picket_log::{Epoch, Observed, Sequence};
use picket_router::{Item, Record};
use picket_store::Salvage;

use crate::{ChannelList, FILE_NAME, Listed};

/// The copies, the oldest first.
#[derive(Default)]
pub struct OldData(Vec<Copy>);

struct Copy {
    folder: PathBuf,
    state: State,
    head: Option<(Epoch, Sequence)>,
    /// Why its newest part is missing.
    damage: Option<String>,
}

#[derive(Default)]
struct State {
    router: picket_router::State,
    chain: picket_chain::State,
    history: Option<History>,
}

struct NoHosts;

impl OtherHosts for NoHosts {
    fn copies(&self, _: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        Box::new(std::iter::empty())
    }
}

impl OldData {
    /// Fails if any of them is of no use at all.
    pub fn read(config: &Config, folders: &[PathBuf]) -> Result<OldData> {
        let read = |folder: &PathBuf| {
            Copy::read(config, folder)
                .with_context(|| format!("--old-data {} cannot be used", folder.display()))
        };
        let mut copies = folders.iter().map(read).collect::<Result<Vec<_>>>()?;
        copies.sort_by_key(|copy| copy.head);
        Ok(OldData(copies))
    }

    /// Each channel, from the newest copy that has it.
    pub fn channels(&self) -> BTreeMap<ChannelKey, &Channel> {
        let links = self.0.iter().flat_map(|copy| copy.state.router.links());
        links.map(|link| (link.channel.key(), &link.channel)).collect()
    }

    /// The copies' own lists of channels.
    pub fn lists(&self) -> impl Iterator<Item = PathBuf> {
        self.0.iter().map(|copy| copy.folder.join("node").join(FILE_NAME)).filter(|it| it.exists())
    }

    /// Adds the channels and addresses that `list` lacks.
    pub fn complete(&self, list: &mut ChannelList) {
        for State { router, chain, .. } in self.0.iter().rev().map(|copy| &copy.state) {
            for channel in router.links().map(|link| &link.channel) {
                list.add(channel.key(), Listed::of(channel, chain.tip().map(|(height, _)| height)));
            }
            for (id, peer) in router.peers() {
                let known = list.addresses.entry(*id).or_default();
                if known.is_empty() {
                    *known = peer.addresses();
                }
            }
        }
    }

    /// A line on each copy, and one on each part that it lacks.
    pub fn describe(&self) -> String {
        let mut text = String::new();
        for Copy { folder, state, damage, .. } in &self.0 {
            let (name, channels) = (folder.display(), state.router.links().len());
            let height = state.chain.tip().map_or(Height(0), |(height, _)| height);
            text += &format!("{name} holds {channels} channels as of block {height}.\n");
            if let Some(damage) = damage {
                text += &format!("Warning: only an older part of {name} is used: {damage}\n");
            }
            let has_sealed = state.history.as_ref().is_some_and(|it| it.saved_segments() > 0);
            if has_sealed && !history_in(folder).is_dir() {
                text += &format!(
                    "Warning: {name} lacks node/history, which penalties on old HTLCs need\n"
                );
            }
        }
        text
    }

    /// The HTLCs of these revoked commitments that any copy knows.
    pub fn retired_htlcs(&self, breaches: &Breaches) -> Retired {
        let mut all = Retired::new();
        for Copy { folder, state, .. } in &self.0 {
            let history = &state.history.clone().unwrap_or_default();
            let archive = Archive::new(history_in(folder), Box::new(NoHosts));
            let found = picket_chain::retired_htlcs(&archive, history, breaches);
            let found = found.unwrap_or_else(|gap| {
                eprintln!("Warning: the history in {} is incomplete or damaged", folder.display());
                gap.downcast().map(|PartlyRetired(found, _)| found).unwrap_or_default()
            });
            found.into_iter().for_each(|(key, htlcs)| all.entry(key).or_default().extend(htlcs));
        }
        all
    }
}

fn history_in(folder: &Path) -> PathBuf {
    folder.join("node/history")
}

impl Copy {
    fn read(config: &Config, folder: &Path) -> Result<Copy> {
        ensure!(folder.is_dir(), "it is no folder; name the unpacked copy of a host's `data_dir`");
        let Salvage { mut pairs, damage } = picket_store::salvage(config, &folder.join("store"))?;
        let (mut state, key) = (State::default(), config.seed()?.log_key());
        let apply = |observed| state.take(observed).map_err(|why| format!("{why:#}"));
        let log = WholeLog::read(&config.cluster.id, &key, &mut pairs, apply).map_err(|why| {
            anyhow!("its log is another seed's, a later release's or damaged: {why}")
        })?;
        let why_empty = || damage.clone().unwrap_or("it holds no channel".into());
        ensure!(state.router.links().len() > 0, why_empty());
        let head = log.head().map(|head| (head.epoch, head.sequence));
        Ok(Copy { folder: folder.into(), state, head, damage })
    }
}

impl State {
    fn take(&mut self, observed: Observed) -> Result<()> {
        match observed {
            Observed::Record { bytes, .. } => self.apply(&bytes)?,
            Observed::Kept(bytes) => {
                Record::decode(&bytes)?.into_iter().for_each(|item| self.router.apply_kept(item));
            }
            Observed::Reset | Observed::Head(_) => {}
        }
        Ok(())
    }

    fn apply(&mut self, record: &[u8]) -> Result<()> {
        for item in Record::decode(record)? {
            match item {
                Item::History(change) => History::apply(&mut self.history, change),
                Item::Chain(bytes) => self.chain.apply(&bytes)?,
                item => self.router.apply(item),
            }
        }
        Ok(())
    }
}
