//! Keeps the list of channels on a standby's disk, off the path of any payment.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;
use std::{fs, iter, thread};

use anyhow::Result;
use picket_channel::{ChannelKey, Height, NodeId, ShortChannelId};
use picket_config::Config;
use picket_router::Item;

use crate::{ChannelList, FILE_NAME, Listed};

/// The least time between two writes, so that many openings share one.
const PAUSE: Duration = Duration::from_secs(2);

/// Is shown the log's items, and adds what is new to the file. It never removes a channel, so a
/// store that has lost its data cannot empty the list.
#[derive(Clone)]
pub struct Keeper {
    /// Every checkpoint shows every channel again.
    sent: HashSet<ChannelKey>,
    news: Sender<News>,
}

enum News {
    Channel(ChannelKey, Box<Listed>),
    Addresses(NodeId, Vec<SocketAddr>),
}

impl Keeper {
    /// Starts the thread that writes. It ends with the last clone.
    pub fn start(config: &Config) -> Result<Keeper> {
        let (path, cluster) = (config.node_dir().join(FILE_NAME), config.cluster.id.clone());
        let (news, inbox) = channel();
        thread::Builder::new()
            .name("channel-list".into())
            .spawn(move || keep(path, &cluster, inbox))?;
        Ok(Keeper { sent: HashSet::new(), news })
    }

    /// Looks at one committed item. `tip` gives the chain's height as of that item.
    pub fn note(&mut self, item: &Item, tip: impl FnOnce() -> Option<Height>) {
        let news = match item {
            Item::Link(link) if self.sent.insert(link.channel.key()) => {
                let channel = &link.channel;
                let since = channel.scid().map(ShortChannelId::block).or_else(tip);
                let (peer, terms) = (channel.peer(), channel.terms().clone());
                let listed = Listed { peer, since: since.unwrap_or(Height(0)), terms };
                News::Channel(channel.key(), Box::new(listed))
            }
            _ => match item.peer().map(|(id, peer)| (id, peer.ip_addresses())) {
                Some((id, addresses)) if !addresses.is_empty() => News::Addresses(id, addresses),
                _ => return,
            },
        };
        self.news.send(news).expect("the thread outlives its keepers");
    }
}

fn keep(path: PathBuf, cluster: &str, inbox: Receiver<News>) {
    let mut list = load(&path, cluster);
    let mut unsaved = false;
    loop {
        let first = if unsaved { None } else { inbox.recv().ok() };
        if !unsaved && first.is_none() {
            return;
        }
        for news in first.into_iter().chain(iter::from_fn(|| inbox.try_recv().ok())) {
            unsaved |= match news {
                News::Channel(key, _) if list.channels.contains_key(&key) => false,
                News::Channel(key, listed) => list.channels.insert(key, *listed).is_none(),
                News::Addresses(id, now) => list.addresses.insert(id, now.clone()) != Some(now),
            };
        }
        if unsaved {
            match list.save(&path, cluster) {
                Ok(()) => unsaved = false,
                Err(error) => tracing::error!("cannot write {}: {error:#}", path.display()),
            }
            thread::sleep(PAUSE);
        }
    }
}

/// A file that cannot be read is kept under another name: it may be someone's only copy.
fn load(path: &Path, cluster: &str) -> ChannelList {
    let mut list = ChannelList::default();
    if path.exists()
        && let Err(error) = list.merge_file(path, cluster)
    {
        let kept = path.with_extension("unreadable");
        let moved = fs::rename(path, &kept).is_ok();
        tracing::error!(moved, to = %kept.display(), "{error:#}");
    }
    list
}
