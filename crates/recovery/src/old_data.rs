//! Reads old copies of machines' data folders, and pools what they know. It writes to none of them.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, ensure};
use picket_chain::{Breaches, PartlyRetired, Retired};
use picket_channel::{Channel, ChannelKey, Height, Outcome, Preimage, RetiredHtlc};
use picket_config::Config;
use picket_history::{Archive, Change, History};
use picket_log::Observed;
use picket_log::protocol::WholeLog;
use picket_router::moving::Move;
use picket_router::own::{InvoiceState, Payment};
use picket_router::{Item, Record};
use picket_store::Salvage;

use crate::deposits::Deposits;
use crate::{ChannelList, FILE_NAME, Listed};

/// The copies. None outranks another, since an old store that has run has the highest epoch.
#[derive(Default)]
pub struct OldData(Vec<Copy>);

/// One disk of a store: the present one, or one that was set aside.
#[derive(Default)]
struct Copy {
    folder: PathBuf,
    name: String,
    state: State,
    deposits: Deposits,
    /// Why its newest part is missing, or all of it.
    damage: Option<String>,
}

#[derive(Default)]
struct State {
    router: picket_router::State,
    chain: picket_chain::State,
    history: Option<History>,
    moving: Move,
    /// Every retired HTLC that the log has carried. The copy may lack the file that it went to.
    retired: HashSet<(u64, Vec<u8>)>,
}

impl OldData {
    /// Fails only for a name that looks mistyped, before anything that cannot be undone.
    pub fn read(config: &Config, folders: &[PathBuf]) -> Result<OldData> {
        let (mut copies, secret) = (Vec::new(), config.seed()?.derive("deposits"));
        for folder in folders {
            let (name, store) = (folder.display(), folder.join("store"));
            ensure!(
                store.is_dir() || folder.join("node").is_dir(),
                "--old-data {name} is no folder with `store` or `node` in it that this user can \
                 read; name the unpacked copy of a machine's `data_dir`"
            );
            copies.push(Copy::read(config, folder, &store.join("raft"), name.to_string()));
            for disk in picket_store::disks_set_aside(&store) {
                copies.push(Copy::read(config, folder, &disk, disk.display().to_string()));
            }
        }
        for copy in &mut copies {
            copy.deposits = Deposits { folder: copy.folder.join("store/deposits"), secret };
        }
        Ok(OldData(copies))
    }

    /// Copies that hold nothing but these channels and this history.
    #[cfg(test)]
    pub fn of(copies: impl IntoIterator<Item = Vec<Item>>) -> OldData {
        let copy = |items: Vec<Item>| {
            let mut copy = Copy::default();
            items.into_iter().for_each(|item| copy.state.apply(item).unwrap());
            copy.state.take_arrivals();
            copy
        };
        OldData(copies.into_iter().map(copy).collect())
    }

    /// Adds a copy of an arbiter's whose store is unreadable.
    #[cfg(test)]
    pub fn add_deposits(&mut self, deposits: Deposits) {
        self.0.push(Copy { deposits, ..Copy::default() });
    }

    /// They may be older than any block that a recovery reads.
    pub fn wallet_transactions(&self) -> impl Iterator<Item = &bitcoin::Transaction> {
        self.0.iter().flat_map(|copy| copy.state.chain.wallet_transactions())
    }

    /// The most addresses for deposits that any copy's wallet had given out.
    pub fn deposit_addresses(&self) -> u32 {
        self.0.iter().map(|copy| copy.state.chain.deposit_addresses()).max().unwrap_or(0)
    }

    /// The channel as each copy has it.
    pub fn versions(&self, key: ChannelKey) -> Vec<&Channel> {
        self.0.iter().filter_map(|copy| Some(&copy.state.router.link(key)?.channel)).collect()
    }

    /// Those that the node had been given, or had given out.
    pub fn preimages(&self) -> impl Iterator<Item = Preimage> {
        self.0.iter().map(|copy| &copy.state.router).flat_map(|router| {
            let outcomes = router.links().flat_map(|link| {
                link.channel
                    .outcomes()
                    .map(|(outcome, _)| outcome)
                    .chain(link.unacknowledged_outcomes())
            });
            let of_htlcs = outcomes.filter_map(|outcome| match outcome {
                Outcome::Fulfilled(preimage) => Some(*preimage),
                Outcome::Failed(_) => None,
            });
            let invoices = router.own().invoices.values();
            let paid = invoices.filter(|it| matches!(it.state, InvoiceState::Paid(_)));
            let of_payments = router.own().payments.values().filter_map(Payment::preimage);
            of_htlcs.chain(paid.map(|invoice| invoice.preimage)).chain(of_payments)
        })
    }

    /// What is wrong with each folder that has no store to give a channel.
    pub fn unusable(&self) -> impl Iterator<Item = String> {
        let folders = self.0.chunk_by(|one, next| one.folder == next.folder);
        let empty =
            folders.filter(|disks| disks.iter().all(|it| it.state.router.links().len() == 0));
        empty.filter_map(|disks| {
            Some(format!(
                "--old-data {} cannot be used: {}",
                disks[0].name,
                disks[0].damage.as_ref()?
            ))
        })
    }

    /// The copies' own lists of channels.
    pub fn lists(&self) -> impl Iterator<Item = PathBuf> {
        self.0.iter().map(|copy| copy.folder.join("node").join(FILE_NAME)).filter(|it| it.exists())
    }

    /// Adds the channels and addresses that `list` lacks.
    pub fn complete(&self, list: &mut ChannelList) {
        for State { router, chain, .. } in self.0.iter().map(|copy| &copy.state) {
            for channel in router.links().map(|link| &link.channel) {
                list.add(channel.key(), Listed::of(channel, chain.tip().map(|(height, _)| height)));
            }
            for (id, peer) in router.peers() {
                let known = list.addresses.entry(*id).or_default();
                let mut more = peer.addresses();
                more.retain(|address| !known.contains(address));
                known.extend(more);
            }
        }
    }

    /// A line on each copy, and one on each part that it lacks.
    pub fn describe(&self) -> String {
        let mut text = String::new();
        for Copy { folder, name, state, damage, .. } in &self.0 {
            let channels = state.router.links().len();
            let height = state.chain.tip().map_or(Height(0), |(height, _)| height);
            text += &format!("{name} holds {channels} channels as of block {height}.\n");
            if let Some(damage) = damage {
                let part = if channels > 0 { "only an older part" } else { "no state" };
                text += &format!("Warning: {part} of {name} is used: {damage}\n");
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
        for Copy { folder, state, deposits, .. } in &self.0 {
            let history = &state.history.clone().unwrap_or_default();
            let archive = Archive::new(history_in(folder), Box::new(deposits.clone()));
            let found = picket_chain::retired_htlcs(&archive, history, breaches);
            let found = found.unwrap_or_else(|gap| {
                eprintln!("Warning: the history in {} is incomplete or damaged", folder.display());
                gap.downcast().map(|PartlyRetired(found, _)| found).unwrap_or_default()
            });
            found.into_iter().for_each(|(key, htlcs)| all.entry(key).or_default().extend(htlcs));
            let mut visit = |channel: u64, htlc: &[u8]| {
                if let Some((key, number)) = breaches.get_key_value(&ChannelKey(channel)) {
                    let htlc = postcard::from_bytes::<RetiredHtlc>(htlc).ok();
                    all.entry(*key).or_default().extend(htlc.filter(|htlc| htlc.is_in(*number)));
                }
            };
            state.retired.iter().for_each(|(channel, htlc)| visit(*channel, htlc));
            if !deposits.names().is_empty() {
                let commitments = Vec::from_iter(breaches.iter().map(|(key, it)| (key.0, it.0)));
                archive.visit_deposited_htlcs(&commitments, visit);
            }
        }
        all
    }
}

fn history_in(folder: &Path) -> PathBuf {
    folder.join("node/history")
}

impl Copy {
    /// Takes all that comes before any damage. Even with no state, its history's files are searched.
    fn read(config: &Config, folder: &Path, disk: &Path, name: String) -> Copy {
        let mut state = State::default();
        let damage = state.replay(config, disk).unwrap_or_else(|why| Some(format!("{why:#}")));
        state.take_arrivals();
        Copy { folder: folder.into(), name, state, damage, ..Copy::default() }
    }
}

impl State {
    fn replay(&mut self, config: &Config, disk: &Path) -> Result<Option<String>> {
        let Salvage { mut pairs, damage } = picket_store::salvage(config, disk)?;
        let key = config.seed()?.log_key();
        let apply = |observed| self.take(observed).map_err(|why| format!("{why:#}"));
        WholeLog::read(&config.cluster.id, &key, &mut pairs, apply).map_err(|why| {
            anyhow!("its log is another seed's, a later release's or damaged: {why}")
        })?;
        Ok(damage)
    }

    fn take(&mut self, observed: Observed) -> Result<()> {
        match observed {
            Observed::Record { bytes, .. } => {
                Record::decode(&bytes)?.into_iter().try_for_each(|item| self.apply(item))?
            }
            Observed::Kept(bytes) => {
                Record::decode(&bytes)?.into_iter().for_each(|item| self.router.apply_kept(item));
            }
            Observed::Reset | Observed::Head(_) => {}
        }
        Ok(())
    }

    fn apply(&mut self, item: Item) -> Result<()> {
        match item {
            Item::History(change) => self.change_history(change),
            Item::Move(step) => self.moving.apply(step),
            Item::Chain(bytes) => self.chain.apply(&bytes)?,
            item => self.router.apply(item),
        }
        Ok(())
    }

    /// A move cannot end once LND's database is lost, and its channels are then only here.
    fn take_arrivals(&mut self) {
        let items = self.moving.arrivals().flat_map(|arrival| arrival.items(0));
        items.for_each(|item| self.router.apply(item));
    }

    fn change_history(&mut self, change: Change) {
        change.visit_retired_htlcs(|channel, htlc| _ = self.retired.insert((channel, htlc.into())));
        History::apply(&mut self.history, change);
    }
}
