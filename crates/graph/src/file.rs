//! The graph on disk. It is never synced: a file that is damaged or of another format is dropped.

use std::fs;
use std::io::{self, Read};
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bitcoin::constants::ChainHash;
use bitcoin::hashes::{Hash, sha256};
use picket_channel::{NodeId, ShortChannelId};

use crate::{Channel, Graph, Profile};

/// Change it with any type that is written.
const FORMAT: &[u8; 16] = b"picket graph 1\n\0";
const HASH_BYTES: usize = 32;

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
        Ok(self.replace(bytes)?)
    }

    pub(crate) fn encode(
        &self,
        (graph, sources): (&Graph, &[NodeId]),
        chain_hash: ChainHash,
        unix_s: u32,
    ) -> Vec<u8> {
        let stamp = self.stamp().saturating_add(1).max(unix_s.into());
        let nodes = graph.all_nodes().iter();
        let profiles: Vec<_> =
            nodes.filter_map(|(id, it)| Some((id, it.profile.as_ref()?))).collect();
        let all = (chain_hash, sources, graph.len(), profiles.len());
        let write = || {
            let mut bytes =
                postcard::to_extend(&all, [&FORMAT[..], &stamp.to_be_bytes()].concat())?;
            for channel in graph.all_channels() {
                bytes = postcard::to_extend(&channel, bytes)?;
            }
            profiles.iter().try_fold(bytes, |bytes, profile| postcard::to_extend(profile, bytes))
        };
        write().expect("writing to memory succeeds")
    }

    pub(crate) fn save(&self, mut encoded: Vec<u8>) -> io::Result<()> {
        encoded.extend(sha256::Hash::hash(&encoded).to_byte_array());
        self.replace(&encoded)
    }

    fn replace(&self, bytes: &[u8]) -> io::Result<()> {
        let draft = self.0.with_extension("new");
        fs::write(&draft, bytes)?;
        fs::rename(draft, &self.0)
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
        let ((chain_hash, sources, channels, profiles), mut rest): ((ChainHash, _, u64, u64), _) =
            postcard::take_from_bytes(contents(&bytes)?)?;
        ensure!(chain_hash == wanted, "it is of another chain");
        let mut graph = Graph::default();
        for _ in 0..channels {
            let (scid, channel): (ShortChannelId, Channel);
            ((scid, channel), rest) = postcard::take_from_bytes(rest)?;
            graph.insert(scid, channel);
        }
        for _ in 0..profiles {
            let (id, profile): (NodeId, Profile);
            ((id, profile), rest) = postcard::take_from_bytes(rest)?;
            graph.set_profile(&id, profile);
        }
        Ok((graph, sources))
    }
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
