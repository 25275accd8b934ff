//! The static list of channels, and its file.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use bitcoin::OutPoint;
use picket_channel::{ChannelKey, Height, NodeId, PeerAddress, Point, Terms};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

/// The list's name in `<data_dir>/node`.
pub const FILE_NAME: &str = "channels.json";

const FORMAT: u32 = 1;

/// Every channel that a host has known. It holds no secret and no balance, and never goes stale:
/// an old copy only lacks the newer channels.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChannelList {
    /// The channels, closed ones too.
    pub channels: BTreeMap<ChannelKey, Listed>,
    /// Where each peer was last known to listen.
    pub addresses: BTreeMap<NodeId, Vec<PeerAddress>>,
}

/// What never changes about a channel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The other end.
    pub peer: NodeId,
    /// No block below this height holds its funding.
    pub since: Height,
    /// Its funding output and public keys.
    pub terms: Terms,
}

#[derive(Serialize, Deserialize)]
struct File {
    format: u32,
    cluster: String,
    channels: Vec<Row>,
}

#[derive(Serialize, Deserialize)]
struct Row {
    funding: OutPoint,
    #[serde(with = "hex")]
    peer: [u8; 33],
    addresses: Vec<SocketAddr>,
    /// DNS names and onion addresses, which releases up to 0.5.0 can read only in a field apart.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    names: Vec<String>,
    since: u32,
    /// In hex, because many JSON tools round large numbers.
    #[serde(with = "hex")]
    key: [u8; 8],
    #[serde(with = "hex")]
    terms: Vec<u8>,
}

impl ChannelList {
    /// Adds the channels in a file, which must be this cluster's.
    pub fn merge_file(&mut self, path: &Path, cluster: &str) -> Result<()> {
        let mut merge = || {
            let text = fs::read_to_string(path)?;
            let file: File = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
            ensure!(file.format == FORMAT, "it has format {}, not {FORMAT}", file.format);
            ensure!(file.cluster == cluster, "it is of cluster {}, not {cluster}", file.cluster);
            for row in file.channels {
                let (peer, since) = (Point(row.peer), Height(row.since));
                let terms: Terms = postcard::from_bytes(&row.terms)?;
                let intact = terms.funding == row.funding && peer.parse().is_some();
                ensure!(intact, "the entry of {} is damaged", row.funding);
                let key = ChannelKey(u64::from_be_bytes(row.key));
                let since = self.channels.get(&key).map_or(since, |known| known.since.min(since));
                self.channels.insert(key, Listed { peer, since, terms });
                let mut addresses = Vec::from_iter(row.addresses.into_iter().map(Into::into));
                for name in row.names {
                    addresses.push(name.parse().map_err(anyhow::Error::msg)?);
                }
                let known = self.addresses.entry(peer).or_default();
                known.retain(|address| !addresses.contains(address));
                known.extend(addresses);
            }
            Ok(())
        };
        merge().with_context(|| format!("cannot read the channel list {}", path.display()))
    }

    /// Replaces the file in one step.
    pub fn save(&self, path: &Path, cluster: &str) -> Result<()> {
        let addresses = |listed: &Listed| self.addresses.get(&listed.peer).into_iter().flatten();
        let row = |(key, listed): (&ChannelKey, &Listed)| Row {
            funding: listed.terms.funding,
            peer: listed.peer.0,
            addresses: addresses(listed).filter_map(PeerAddress::ip).collect(),
            names: (addresses(listed).filter(|it| it.ip().is_none()).map(ToString::to_string))
                .collect(),
            since: listed.since.0,
            key: key.0.to_be_bytes(),
            terms: postcard::to_stdvec(&listed.terms).expect("terms are plain data"),
        };
        let channels = self.channels.iter().map(row).collect();
        let file = File { format: FORMAT, cluster: cluster.to_owned(), channels };
        let folder = path.parent().expect("a file has a folder");
        let mut draft = NamedTempFile::new_in(folder)?;
        draft.write_all(&serde_json::to_vec_pretty(&file)?)?;
        draft.as_file().sync_all()?;
        draft.persist(path)?;
        Ok(fs::File::open(folder)?.sync_all()?)
    }
}
