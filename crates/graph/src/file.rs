//! The graph on disk. It is never synced: a file that is damaged or of another format is dropped.

use std::fs;
use std::io::{Read, Write};
use std::ops::Bound::{self, Excluded, Unbounded};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bitcoin::constants::ChainHash;
use bitcoin::hashes::{Hash, sha256};
use picket_channel::{NodeId, ShortChannelId};

use crate::{Channel, Graph, Network, Profile};

/// Change it with any type that is written.
const FORMAT: &[u8; 16] = b"picket graph 1\n\0";
const HASH_BYTES: usize = 32;
const CHANNELS_PER_PAGE: usize = 256;

/// The format, a stamp, the graph, and a hash of those.
#[derive(Clone)]
pub struct File(pub PathBuf);

impl File {
    /// A number that is larger in each later file, or 0 if there is no file.
    pub fn stamp(&self) -> u64 {
        let mut head = [0; FORMAT.len() + 8];
        let read = fs::File::open(&self.0).and_then(|mut file| file.read_exact(&mut head));
        read.ok().and_then(|()| split(&head).ok()).map_or(0, |(stamp, _)| stamp)
    }

    /// Replaces it with another host's, if that is whole.
    pub fn adopt(&self, bytes: &[u8]) -> Result<()> {
        contents(bytes)?;
        self.replace(|file| Ok(file.write_all(bytes)?))
    }

    /// Writes a page at a time, so that it takes little memory and the graph waits for no disk.
    pub(crate) fn save(&self, network: &Network, sources: Vec<NodeId>, unix_s: u32) -> Result<()> {
        let stamp = self.stamp().saturating_add(1).max(unix_s.into());
        self.replace(|file| {
            let mut hash = sha256::Hash::engine();
            let mut write =
                |bytes: &[u8]| hash.write_all(bytes).and_then(|()| file.write_all(bytes));
            write(&[&FORMAT[..], &stamp.to_be_bytes()].concat())?;
            write(&postcard::to_stdvec(&(network.chain_hash, sources))?)?;
            let mut start = Unbounded;
            while let Some((page, last)) = network.read(|graph| page(graph, start)) {
                write(&page)?;
                start = Excluded(last);
            }
            Ok(file.write_all(sha256::Hash::from_engine(hash).as_byte_array())?)
        })
    }

    fn replace(&self, write: impl FnOnce(&mut fs::File) -> Result<()>) -> Result<()> {
        let draft = self.0.with_extension("new");
        write(&mut fs::File::create(&draft)?)?;
        Ok(fs::rename(draft, &self.0)?)
    }

    /// The graph, and the peers that it came from.
    pub(crate) fn load(&self, chain_hash: ChainHash) -> (Graph, Vec<NodeId>) {
        if !self.0.exists() {
            return Default::default();
        }
        self.decode(chain_hash).unwrap_or_else(|error| {
            tracing::warn!(file = %self.0.display(), %error, "syncing the graph afresh");
            Default::default()
        })
    }

    fn decode(&self, wanted: ChainHash) -> Result<(Graph, Vec<NodeId>)> {
        let bytes = fs::read(&self.0)?;
        let ((chain_hash, sources), mut rest): ((ChainHash, _), _) =
            postcard::take_from_bytes(contents(&bytes)?)?;
        ensure!(chain_hash == wanted, "it is of another chain");
        let mut graph = Graph::default();
        while !rest.is_empty() {
            let (scid, channel, profiles): (_, Channel, [Option<Profile>; 2]);
            ((scid, channel, profiles), rest) = postcard::take_from_bytes(rest)?;
            let ends = channel.ends;
            graph.insert(scid, channel);
            for (id, profile) in ends.iter().zip(profiles) {
                profile.into_iter().for_each(|profile| graph.set_profile(id, profile));
            }
        }
        Ok((graph, sources))
    }
}

/// Some channels, and the last one's id. A node's profile goes with the first of its channels.
fn page(graph: &Graph, start: Bound<ShortChannelId>) -> Option<(Vec<u8>, ShortChannelId)> {
    let (mut bytes, mut last) = (Vec::new(), None);
    for (scid, channel) in graph.all_channels().range((start, Unbounded)).take(CHANNELS_PER_PAGE) {
        let nodes = channel.ends.map(|id| &graph.all_nodes()[&id]);
        let profiles = nodes.map(|it| it.profile.as_ref().filter(|_| it.channels[0] == *scid));
        postcard::to_io(&(scid, channel, profiles), &mut bytes).expect("memory has room");
        last = Some(*scid);
    }
    Some((bytes, last?))
}

fn contents(bytes: &[u8]) -> Result<&[u8]> {
    let (hashed, hash) = bytes.split_last_chunk::<HASH_BYTES>().context("it is cut short")?;
    ensure!(sha256::Hash::hash(hashed).as_byte_array() == hash, "it is damaged");
    Ok(split(hashed)?.1)
}

fn split(bytes: &[u8]) -> Result<(u64, &[u8])> {
    let rest = bytes.strip_prefix(FORMAT).context("it has another release's format")?;
    let (stamp, rest) = rest.split_first_chunk().context("it is cut short")?;
    Ok((u64::from_be_bytes(*stamp), rest))
}
