//! Whole exports: read to their signed end before anything is handed out.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::OutPoint;
use picket_channel::Keys;

use crate::frames::Frames;
use crate::proto::record::Record;
use crate::proto::{self, Header, Kind};
use crate::{Destination, fields};

/// The most that is kept in memory, which is that of over 300,000 channels. History is streamed.
pub(crate) const MAX_KEPT_BYTES: usize = 512 << 20;

/// A `history` or a `state` that the node's key has signed. What it says is still to be proved.
pub struct Export {
    /// What kind it is, and where it came from.
    pub header: Header,
    /// Of its channels and obstacles. A receipt for the same state has the same.
    pub digest: [u8; 32],
    pub(crate) path: PathBuf,
    pub(crate) destination: Destination,
    pub(crate) keys: Keys,
    pub(crate) state: State,
}

/// The records that only a `state` has.
#[derive(Default)]
pub(crate) struct State {
    pub channels: BTreeMap<OutPoint, proto::Channel>,
    pub obstacles: Vec<proto::Obstacle>,
    pub peers: Vec<proto::Peer>,
}

impl Export {
    /// Reads the file through. It must be of the node whose keys were imported into `keys`.
    pub fn open(path: &Path, destination: &Destination, keys: &Keys) -> Result<Export> {
        let read = || {
            let mut frames = open_frames(path, destination, keys)?;
            let state = State::read(&mut frames)?;
            let (digest, header) = (frames.tally.digest(), frames.header);
            let (path, destination, keys) = (path.into(), destination.clone(), keys.clone());
            anyhow::Ok(Export { header, digest, path, destination, keys, state })
        };
        read().context("cannot use the export")
    }
}

pub(crate) fn open_frames(path: &Path, to: &Destination, keys: &Keys) -> Result<Frames<File>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let frames = Frames::open(file, to)?;
    let is_wanted = matches!(frames.header.kind(), Kind::History | Kind::State);
    ensure!(is_wanted, "it is neither a history nor a state");
    ensure!(keys.imported_digest().is_some(), "the node's keys have not been imported");
    let (found, ours) = (frames.node_id()?, keys.node_id());
    ensure!(found == ours, "it is of node {found}, but the imported keys are of {ours}");
    Ok(frames)
}

impl State {
    fn read(frames: &mut Frames<File>) -> Result<State> {
        let (mut state, mut kept) = (State::default(), 0);
        while let Some(record) = frames.next()? {
            let bytes = record.encoded_len();
            match record {
                Record::Channel(it) => {
                    add(&mut state.channels, fields::funding_in(&it.terms)?, it)?
                }
                Record::Obstacle(obstacle) => state.obstacles.push(obstacle),
                Record::Peer(peer) => state.peers.push(peer),
                _ => continue,
            }
            kept += bytes;
            ensure!(kept <= MAX_KEPT_BYTES, "without its history, it is larger than 512 MiB");
        }
        Ok(state)
    }
}

pub(crate) fn add<T>(to: &mut BTreeMap<OutPoint, T>, funding: OutPoint, value: T) -> Result<()> {
    ensure!(to.insert(funding, value).is_none(), "it has channel {funding} twice");
    Ok(())
}

/// The seed's `keys`, with the identity and the channels' secrets from a `keys` export.
pub fn read_keys(input: impl Read, destination: &Destination, keys: Keys) -> Result<Keys> {
    let mut frames = Frames::open(input, destination)?;
    let Some(Record::NodeKey(node)) = frames.next()? else { bail!("it is no export of keys") };
    let mut channels = BTreeMap::new();
    while let Some(record) = frames.next()? {
        let Record::ChannelKeys(it) = record else { unreachable!("nothing else is in order") };
        add(&mut channels, fields::funding(&it.funding)?, fields::secrets(&it)?)?;
    }
    let keys = keys.with_imported(fields::secret(&node.secret)?, channels);
    ensure!(keys.node_id() == frames.node_id()?, "the node's secret does not give its id");
    Ok(keys)
}
