//! The static list of channels, and its file.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs;
use std::io::{self, BufWriter, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bitcoin::OutPoint;
use bitcoin::hashes::{Hash, sha256};
use picket_channel::{
    Basepoints, Channel, ChannelKey, Funding, Height, Keys, NodeId, PeerAddress, Point,
    ShortChannelId, Side, Terms, stored,
};
use picket_onchain::deadlines::FORGET;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tempfile::NamedTempFile;

use crate::case::LONGEST_HTLC;
use crate::rows;

/// The list's name in `<data_dir>/node`.
pub const FILE_NAME: &str = "channels.json";

const FORMAT: u32 = 1;
/// The older ones are found from the chain.
const MOST_SPLICES: usize = 64;

/// Every channel that a host has known. It holds no secret and no balance, and never goes stale:
/// an old copy only lacks the newer channels and [splices](crate::splices).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChannelList {
    /// The channels, closed ones too until that is final.
    pub channels: BTreeMap<ChannelKey, Box<Listed>>,
    /// What other copies say of a channel, where they differ. Any version may be the sound one, so
    /// a recovery tries them all. They name the same output, and are not saved.
    pub(crate) rivals: BTreeMap<ChannelKey, Vec<Listed>>,
    /// Where each peer was last known to listen.
    pub addresses: BTreeMap<NodeId, Vec<PeerAddress>>,
}

/// What never changes about a channel, and its splices.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The other end.
    pub peer: NodeId,
    /// No block below this height holds its funding. Zero until that is known.
    pub since: Height,
    /// Its public keys and limits.
    pub terms: Arc<Terms>,
    /// Its first funding output.
    pub funding: Funding,
    /// Those that splices have made, or may. An old list lacks some.
    pub spliced: Vec<Funding>,
}

impl Listed {
    /// The entry of a channel that the log held when the chain's height was `tip`.
    pub(crate) fn of(channel: &Channel, tip: Option<Height>) -> Listed {
        // A closed channel gets no short id, and its close may be as old as an HTLC and a delay.
        let age = if channel.is_closed() { 2 * LONGEST_HTLC + FORGET } else { 0 };
        let tip = tip.map(|tip| Height(tip.0.saturating_sub(age).max(tip.0.min(1))));
        let since = channel.scid().map(ShortChannelId::block).or(tip).unwrap_or(Height(0));
        Listed {
            peer: channel.peer(),
            since,
            terms: channel.shared_terms(),
            funding: *channel.first_funding(),
            spliced: Self::spliced(channel).collect(),
        }
    }

    /// The channel's fundings after the first, oldest first.
    pub(crate) fn spliced(channel: &Channel) -> impl Iterator<Item = Funding> {
        let signed = channel.candidates().iter().filter(|it| it.may_confirm());
        channel.last_splice().into_iter().chain(signed).map(|it| it.funding)
    }

    /// The first, and the later ones.
    pub(crate) fn fundings(&self) -> impl Iterator<Item = &Funding> {
        [&self.funding].into_iter().chain(&self.spliced)
    }

    fn stored_terms(&self) -> stored::Terms {
        stored::Terms::join(&self.terms, &self.funding)
    }
}

/// An entry of a file that could not be used, or a whole file.
#[derive(Debug, Default)]
pub struct Damaged {
    key: Option<ChannelKey>,
    funding: Option<OutPoint>,
    terms: Option<stored::Terms>,
    row: Value,
    /// Which entry it is, and what is wrong with it.
    pub text: String,
}

impl Damaged {
    /// A whole copy that cannot be used.
    pub(crate) fn whole(text: String) -> Damaged {
        Damaged { text, ..Damaged::default() }
    }
}

#[derive(Serialize, Deserialize)]
struct File<R> {
    format: u32,
    cluster: String,
    channels: R,
}

#[derive(Serialize, Deserialize)]
struct Row {
    funding: OutPoint,
    #[serde(with = "hex")]
    peer: [u8; 33],
    #[serde(skip_deserializing)]
    addresses: Vec<SocketAddr>,
    /// DNS names and onion addresses, which releases up to 0.5.0 can read only in a field apart.
    #[serde(skip_deserializing, skip_serializing_if = "Vec::is_empty")]
    names: Vec<String>,
    since: u32,
    /// In hex, because many JSON tools round large numbers.
    #[serde(with = "hex")]
    key: [u8; 8],
    #[serde(with = "hex")]
    terms: Vec<u8>,
    /// From format level 4.
    #[serde(default, with = "hex", skip_serializing_if = "Vec::is_empty")]
    spliced: Vec<u8>,
    /// Releases up to 0.5.0 write none, and ignore it.
    checksum: Option<String>,
}

impl Row {
    /// Of all but the addresses, which an operator may correct.
    fn digest(&self) -> String {
        let fields =
            [&self.key[..], &self.peer, &self.since.to_be_bytes(), &self.terms, &self.spliced];
        hex::encode(&sha256::Hash::hash(&fields.concat())[..8])
    }
}

impl ChannelList {
    /// Adds the channels in a file, which must be this cluster's. No entry spoils another: those
    /// that are damaged are returned.
    pub fn merge_file(&mut self, path: &Path, cluster: &str) -> Result<Vec<Damaged>> {
        self.merge_own(path, cluster, None)
    }

    /// All that these copies hold, and the damaged entries that none of them makes up for. Those are
    /// still tried if they can be read, since most of a channel's money needs little of its entry.
    pub(crate) fn from_copies(
        paths: &[PathBuf],
        cluster: &str,
        keys: &Keys,
    ) -> Result<(ChannelList, Vec<Damaged>)> {
        let (mut list, mut damaged) = (ChannelList::default(), Vec::new());
        for path in paths {
            // A mistyped name is refused, before anything that cannot be undone.
            ensure!(path.exists(), "there is no file {}", path.display());
            let merged = list.merge_own(path, cluster, Some(keys));
            damaged.extend(merged.unwrap_or_else(|why| vec![Damaged::whole(format!("{why:#}"))]));
        }
        damaged.retain(|entry| !list.makes_up_for(entry));
        for mut row in damaged.iter().map(|entry| entry.row.clone()) {
            row.as_object_mut().map(|fields| fields.remove("checksum"));
            list.merge_row(&row, Some(keys)).ok();
        }
        Ok((list, damaged))
    }

    /// As [`merge_file`](Self::merge_file), but with `keys` an entry that lacks them is damaged.
    pub(crate) fn merge_own(
        &mut self,
        path: &Path,
        cluster: &str,
        keys: Option<&Keys>,
    ) -> Result<Vec<Damaged>> {
        self.merge_but(&HashSet::new(), path, cluster, keys)
    }

    /// The sound entries of a file, but for the channels that are `known`.
    pub fn beside(
        known: &HashSet<ChannelKey>,
        path: &Path,
        cluster: &str,
        keys: &Keys,
    ) -> Result<ChannelList> {
        let mut list = ChannelList::default();
        list.merge_but(known, path, cluster, Some(keys)).map(|_| list)
    }

    fn merge_but(
        &mut self,
        known: &HashSet<ChannelKey>,
        path: &Path,
        cluster: &str,
        keys: Option<&Keys>,
    ) -> Result<Vec<Damaged>> {
        let read = || {
            let opened = rows::open(path)?;
            let file: File<Vec<IgnoredAny>> = serde_json::from_reader(rows::text(&opened)?)?;
            ensure!(file.format == FORMAT, "it has format {}, not {FORMAT}", file.format);
            ensure!(file.cluster == cluster, "it is of cluster {}, not {cluster}", file.cluster);
            Ok(opened)
        };
        let path = path.display();
        let context = || format!("cannot read the channel list {path}");
        let file = read().with_context(context)?;
        let mut merge = |row: &Value| {
            let key = row["key"].as_str().and_then(|key| u64::from_str_radix(key, 16).ok());
            if key.is_some_and(|key| known.contains(&ChannelKey(key))) {
                return None;
            }
            let why = self.merge_row(row, keys).err()?;
            let text = format!("the entry of {} in {path} is damaged: {why}", row["funding"]);
            let funding = row["funding"].as_str().and_then(|at| at.parse().ok());
            let terms = row["terms"].as_str().and_then(|terms| hex::decode(terms).ok());
            let terms = terms.and_then(|terms| postcard::from_bytes(&terms).ok());
            Some(Damaged { key: key.map(ChannelKey), funding, terms, row: row.clone(), text })
        };
        let mut damaged = Vec::new();
        rows::for_each(&file, "channels", |row| damaged.extend(merge(&row)))
            .with_context(context)?;
        Ok(damaged)
    }

    fn merge_row(&mut self, row: &Value, keys: Option<&Keys>) -> Result<()> {
        let texts = |field: &str| row[field].as_array().into_iter().flatten();
        // A peer chooses its addresses, and the channel can be recovered without them.
        let addresses = texts("addresses").chain(texts("names"));
        let addresses = Vec::from_iter(addresses.filter_map(|it| it.as_str()?.parse().ok()));

        let row = Row::deserialize(row)?;
        ensure!(
            row.checksum.as_ref().is_none_or(|it| *it == row.digest()),
            "its checksum is wrong"
        );
        let (key, peer) = (ChannelKey(u64::from_be_bytes(row.key)), Point(row.peer));
        let (terms, funding) = postcard::from_bytes::<stored::Terms>(&row.terms)?.split();
        ensure!(funding.outpoint == row.funding, "its terms name another output");
        ensure!(
            self.addresses.contains_key(&peer) || peer.parse().is_some(),
            "its peer is no public key"
        );
        let ours = (funding.local_key, terms.local.keys.clone());
        let is_ours = keys.is_none_or(|keys| keys.channel(key).public_keys() == ours);
        ensure!(is_ours, "its keys are not the seed's");
        let Basepoints { revocation, payment, delayed_payment, htlc } = terms.remote.keys;
        let bases = [funding.remote_key, revocation, payment, delayed_payment, htlc];
        let spliced: Vec<Funding> =
            if row.spliced.is_empty() { Vec::new() } else { postcard::from_bytes(&row.spliced)? };
        let mut bases =
            bases.into_iter().chain(spliced.iter().flat_map(|it| [it.local_key, it.remote_key]));
        let is_usable = keys.is_none() || bases.all(|base| base.parse().is_some());
        ensure!(is_usable, "one of the peer's keys is no public key");
        self.add_version(
            key,
            Listed { peer, since: Height(row.since), terms: terms.into(), funding, spliced },
        )?;
        let known = self.addresses.entry(peer).or_default();
        known.retain(|address| !addresses.contains(address));
        known.extend(addresses);
        Ok(())
    }

    fn add_version(&mut self, key: ChannelKey, listed: Listed) -> Result<()> {
        let first = self.channels.get(&key).map_or(&listed, Box::as_ref).clone();
        ensure!(
            first.funding.outpoint == listed.funding.outpoint,
            "its key is also another output's"
        );
        self.add(key, Listed { since: listed.since, spliced: listed.spliced.clone(), ..first });
        if !self
            .versions(key)
            .any(|it| it.peer == listed.peer && it.stored_terms() == listed.stored_terms())
        {
            self.rivals.entry(key).or_default().push(listed);
        }
        Ok(())
    }

    /// All that the copies say of a listed channel.
    pub(crate) fn versions(&self, key: ChannelKey) -> impl Iterator<Item = &Listed> {
        [&*self.channels[&key]].into_iter().chain(self.rivals.get(&key).into_iter().flatten())
    }

    /// Everybody whom a copy names as the channel's peer.
    pub(crate) fn peers(&self, key: ChannelKey) -> BTreeSet<NodeId> {
        self.versions(key).map(|it| it.peer).collect()
    }

    /// Whether any copy says that `side` funded the channel.
    pub(crate) fn may_be_funded_by(&self, key: ChannelKey, side: Side) -> bool {
        self.versions(key).any(|it| it.terms.funder == side)
    }

    /// Whether another copy had the entry. Its key or its output alone may be the damaged part.
    pub(crate) fn makes_up_for(&self, entry: &Damaged) -> bool {
        let listed = entry.key.and_then(|key| self.channels.get(&key));
        let mut all = self.channels.values().map(Box::as_ref).chain(self.rivals.values().flatten());
        listed.is_some_and(|it| Some(it.funding.outpoint) == entry.funding)
            || all.any(|it| Some(it.stored_terms()) == entry.terms)
    }

    /// Takes the log's word over any file's. Returns whether that is news.
    pub(crate) fn add(&mut self, key: ChannelKey, mut listed: Listed) -> bool {
        let heights = self
            .channels
            .get(&key)
            .map(Box::as_ref)
            .into_iter()
            .chain([&listed])
            .map(|it| it.since);
        listed.since = heights.filter(|since| since.0 > 0).min().unwrap_or(Height(0));
        let mut spliced = self.channels.get(&key).map_or(Vec::new(), |known| known.spliced.clone());
        listed.spliced.retain(|it| !spliced.contains(it));
        spliced.append(&mut listed.spliced);
        listed.spliced = spliced.split_off(spliced.len().saturating_sub(MOST_SPLICES));
        let is_news = self.channels.get(&key).is_none_or(|known| **known != listed);
        // Even if it is not, since the log's terms are shared with the channel and a file's are a copy.
        self.channels.insert(key, Box::new(listed));
        is_news
    }

    /// Removes any of these channels, and the addresses of peers that have no other. Returns whether it
    /// had one.
    pub(crate) fn remove(&mut self, keys: &[ChannelKey]) -> bool {
        let removed = keys.iter().filter_map(|key| self.channels.remove(key));
        let peers = BTreeSet::from_iter(removed.map(|listed| listed.peer));
        let present = BTreeSet::from_iter(self.channels.values().map(|listed| listed.peer));
        peers.difference(&present).for_each(|former| _ = self.addresses.remove(former));
        !peers.is_empty()
    }

    /// Writes the file's contents.
    pub(crate) fn write(&self, cluster: &str, to: impl Write) -> io::Result<()> {
        let addresses = |listed: &Listed| self.addresses.get(&listed.peer).into_iter().flatten();
        let row = |(key, listed): (&ChannelKey, &Listed)| Row {
            funding: listed.funding.outpoint,
            peer: listed.peer.0,
            addresses: addresses(listed).filter_map(PeerAddress::ip).collect(),
            names: (addresses(listed).filter(|it| it.ip().is_none()).map(ToString::to_string))
                .collect(),
            since: listed.since.0,
            key: key.0.to_be_bytes(),
            terms: postcard::to_stdvec(&listed.stored_terms()).expect("terms are plain data"),
            spliced: match listed.spliced.is_empty() {
                true => Vec::new(),
                false => postcard::to_stdvec(&listed.spliced).expect("fundings are plain data"),
            },
            checksum: None,
        };
        let seal = |row: Row| Row { checksum: Some(row.digest()), ..row };
        let channels = rows::Lazy(|| self.channels.iter().map(|(key, it)| seal(row((key, it)))));
        let file = File { format: FORMAT, cluster: cluster.to_owned(), channels };
        let mut to = BufWriter::with_capacity(1 << 20, to);
        serde_json::to_writer_pretty(&mut to, &file)?;
        to.flush()
    }

    /// The bytes of the file in `folder`, and the funding outputs that it lists.
    pub fn copy_from(folder: &Path) -> Result<(Vec<u8>, Vec<OutPoint>)> {
        #[derive(Deserialize)]
        struct Named {
            funding: OutPoint,
        }
        let path = folder.join(FILE_NAME);
        let read = || {
            let bytes = fs::read(&path)?;
            let file: File<Vec<Named>> = serde_json::from_slice(&bytes)?;
            anyhow::Ok((bytes, file.channels.into_iter().map(|row| row.funding).collect()))
        };
        read().with_context(|| format!("cannot read the channel list {}", path.display()))
    }

    /// Whether the file is what [`save`](Self::save) would write.
    pub(crate) fn is_saved_in(&self, path: &Path, cluster: &str) -> io::Result<bool> {
        let [mut saved, mut ours] = [(); 2].map(|()| sha256::Hash::engine());
        io::copy(&mut fs::File::open(path)?, &mut saved)?;
        self.write(cluster, &mut ours)?;
        Ok(sha256::Hash::from_engine(saved) == sha256::Hash::from_engine(ours))
    }

    /// Replaces the file in one step.
    pub fn save(&self, path: &Path, cluster: &str) -> Result<()> {
        let folder = path.parent().expect("a file has a folder");
        let mut draft = NamedTempFile::new_in(folder)?;
        self.write(cluster, &mut draft)?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        Ok(fs::File::open(folder)?.sync_all()?)
    }
}
