//! Keeps the list of channels on a host's disk, off the path of any payment.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, iter, thread};

use anyhow::Result;
use bitcoin::OutPoint;
use picket_channel::{Channel, ChannelKey, Height, NodeId, PeerAddress};
use picket_router::{Item, Peer, State};

use crate::{ChannelList, FILE_NAME, Listed};

/// The least time between two writes, so that many openings share one.
const PAUSE: Duration = Duration::from_secs(2);
/// For a caller that waits, it is only so many times as long as the last write took.
const REST_PER_WRITE: u32 = 4;

/// About what the log of so much of the file takes to load.
const WAIT_PER_MB: Duration = Duration::from_millis(25);

/// Is shown the log's items, and adds what is new to the file. It removes a channel only on proof that
/// its close is final, so a store that has lost its data cannot empty the list.
#[derive(Clone)]
pub struct ListKeeper {
    /// Every checkpoint shows every channel again. Each is here with its newest splice.
    sent: Arc<Mutex<HashMap<ChannelKey, Option<Box<OutPoint>>>>>,
    fault: Fault,
    news: Sender<News>,
}

/// Why the latest write failed.
type Fault = Arc<Mutex<Option<String>>>;

enum News {
    Channel(ChannelKey, Box<Listed>),
    Addresses(NodeId, Vec<PeerAddress>),
    Closed(Vec<ChannelKey>),
    /// It is dropped once all earlier news has been written, or that has failed.
    Awaited(Sender<()>),
}

impl ListKeeper {
    /// Starts the thread that writes in `folder`. It ends with the last clone.
    pub fn start(folder: &Path, cluster: &str) -> Result<ListKeeper> {
        let (path, cluster) = (folder.join(FILE_NAME), cluster.to_owned());
        let ((news, inbox), fault) = (channel(), Fault::default());
        let told = fault.clone();
        thread::Builder::new()
            .name("channel-list".into())
            .spawn(move || keep(path, &cluster, inbox, &told))?;
        Ok(ListKeeper { sent: Arc::default(), fault, news })
    }

    /// Looks at one committed item. `tip` gives the chain's height as of that item.
    pub fn note(&self, item: &Item, tip: impl FnOnce() -> Option<Height>) {
        if let Item::Link(link) = item {
            self.note_channel(&link.channel, tip);
        } else if let Some((id, peer)) = item.peer() {
            self.note_peer(id, &peer);
        }
    }

    /// Looks at all of a shard's channels and peers, on the active, which reads no log.
    pub fn survey(&self, state: &State, tip: Height) {
        state.links().for_each(|link| self.note_channel(&link.channel, || Some(tip)));
        state.peers().iter().for_each(|(id, peer)| self.note_peer(*id, peer));
    }

    /// Drops any of these channels, whose closes the history has as final.
    pub fn drop_closed(&self, keys: Vec<ChannelKey>) {
        // Workers take this lock, so it is not held for long.
        keys.iter().for_each(|key| _ = lock(&self.sent).remove(key));
        self.send(News::Closed(keys));
    }

    /// Has all that it was shown written now, and waits for that, or for as long as it would take unasked.
    pub fn await_written(&self) {
        let (awaited, written) = channel();
        self.send(News::Awaited(awaited));
        written.recv_timeout(PAUSE).ok();
    }

    /// Why the file is out of date, if a write has failed.
    pub fn fault(&self) -> Option<String> {
        lock(&self.fault).clone()
    }

    /// Looks at one channel. `tip` gives the chain's height.
    pub fn note_channel(&self, channel: &Channel, tip: impl FnOnce() -> Option<Height>) {
        let newest = Listed::spliced(channel).last().map(|it| Box::new(it.outpoint));
        if lock(&self.sent).get(&channel.key()) != Some(&newest) {
            // A replay can meet a channel before the chain. It is then sent again with its height.
            let listed = Listed::of(channel, tip());
            lock(&self.sent).extend((listed.since > Height(0)).then_some((channel.key(), newest)));
            self.send(News::Channel(channel.key(), Box::new(listed)));
        }
    }

    fn note_peer(&self, id: NodeId, peer: &Peer) {
        let addresses = peer.addresses();
        if !addresses.is_empty() {
            self.send(News::Addresses(id, addresses));
        }
    }

    fn send(&self, news: News) {
        self.news.send(news).expect("the thread outlives its keepers");
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

fn keep(path: PathBuf, cluster: &str, inbox: Receiver<News>, fault: &Fault) {
    let stamp = || fs::metadata(&path).ok().map(|file| (file.len(), file.modified().ok()));
    let (mut list, mut seen) = (ChannelList::default(), stamp());
    // A large file is read after the log, whose channels would otherwise wait in memory beside it.
    let read_at =
        Instant::now() + WAIT_PER_MB * seen.map_or(0, |(bytes, _)| (bytes >> 20).min(1_000)) as u32;
    let mut waiting = Vec::new();
    learn_until(read_at, &mut list, &inbox, &mut waiting);
    let mut unsaved = !load(&mut list, &path, cluster);
    // It may lack those, and one that an earlier release wrote has no checksums.
    unsaved |= list.is_saved_in(&path, cluster).is_ok_and(|is_saved| !is_saved);
    loop {
        let is_due = unsaved || !waiting.is_empty();
        let first = match inbox.recv_timeout(if is_due { Duration::ZERO } else { PAUSE }) {
            Err(RecvTimeoutError::Disconnected) if !unsaved => return,
            first => first.ok(),
        };
        // Somebody has deleted the file, or put another in its place.
        if stamp() != seen {
            load(&mut list, &path, cluster);
            unsaved = true;
        }
        for news in first.into_iter().chain(iter::from_fn(|| inbox.try_recv().ok())) {
            unsaved |= learn(&mut list, news, &mut waiting);
        }
        if unsaved {
            let began = Instant::now();
            let failure = list
                .save(&path, cluster)
                .err()
                .map(|error| format!("it cannot write the backup {}: {error:#}", path.display()));
            unsaved = failure.as_ref().inspect(|text| tracing::error!("{text}")).is_some();
            // A file that is gone already must not pass for the one that was written.
            seen = stamp().or((!unsaved).then_some((0, None)));
            *lock(fault) = failure;
            waiting.clear();
            let next = Instant::now() + PAUSE;
            thread::sleep(PAUSE.min(began.elapsed() * REST_PER_WRITE));
            unsaved |= learn_until(next, &mut list, &inbox, &mut waiting);
        }
        waiting.retain(|_| unsaved);
    }
}

/// Takes in news until that time, or until somebody waits. Returns whether it has changed the list.
fn learn_until(
    end: Instant,
    list: &mut ChannelList,
    inbox: &Receiver<News>,
    waiting: &mut Vec<Sender<()>>,
) -> bool {
    let mut has_changed = false;
    while let Some(left) = end.checked_duration_since(Instant::now()).filter(|_| waiting.is_empty())
    {
        match inbox.recv_timeout(left) {
            Ok(news) => has_changed |= learn(list, news, waiting),
            Err(RecvTimeoutError::Disconnected) => thread::sleep(left),
            Err(RecvTimeoutError::Timeout) => {}
        }
    }
    has_changed
}

/// Returns whether that has changed the list.
fn learn(list: &mut ChannelList, news: News, waiting: &mut Vec<Sender<()>>) -> bool {
    match news {
        News::Channel(key, listed) => list.add(key, *listed),
        News::Addresses(id, now) => list.addresses.insert(id, now.clone()) != Some(now),
        News::Closed(keys) => list.remove(&keys),
        News::Awaited(caller) => {
            waiting.push(caller);
            false
        }
    }
}

/// Returns whether the file, if any, could be read whole. If not, it is kept under another name: it
/// may be someone's only copy.
fn load(list: &mut ChannelList, path: &Path, cluster: &str) -> bool {
    let why = match path.exists().then(|| list.merge_file(path, cluster)) {
        Some(Err(error)) => format!("{error:#}"),
        Some(Ok(damaged)) if !damaged.is_empty() => damaged[0].text.clone(),
        _ => return true,
    };
    let mut kept = path.with_extension("unreadable");
    while kept.exists() {
        kept.add_extension("next");
    }
    let moved = fs::rename(path, &kept).is_ok();
    tracing::error!(moved, to = %kept.display(), "{why}");
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_that_cannot_be_written_is_reported_until_it_can() {
        let parent = tempfile::tempdir().unwrap();
        let folder = parent.path().join("node");
        let keeper = ListKeeper::start(&folder, "cluster").unwrap();
        let peer = picket_channel::Keys::from_seed(&[1; 32]).node_id();
        keeper.send(News::Addresses(peer, vec!["localhost:1".parse().unwrap()]));
        let await_fault = |is_wanted| {
            let mut tries = (0..3_000).inspect(|_| thread::sleep(Duration::from_millis(10)));
            assert!(tries.any(|_| keeper.fault().is_some() == is_wanted));
        };
        await_fault(true);
        fs::create_dir(&folder).unwrap();
        await_fault(false);
    }

    #[test]
    fn a_caller_that_waits_is_let_go_only_once_the_file_has_the_news() {
        let folder = tempfile::tempdir().unwrap();
        let keeper = ListKeeper::start(folder.path(), "cluster").unwrap();
        for key in (1..4).map(ChannelKey) {
            let funding = OutPoint { vout: key.0 as u32, ..OutPoint::null() };
            keeper.send(News::Channel(key, crate::tests::listed(key, funding)));
            let (awaited, written) = channel();
            keeper.send(News::Awaited(awaited));
            written.recv().unwrap_err();
            assert!(ChannelList::copy_from(folder.path()).unwrap().1.contains(&funding));
        }
    }

    #[test]
    fn a_list_that_is_deleted_is_written_again() {
        let folder = tempfile::tempdir().unwrap();
        let keeper = ListKeeper::start(folder.path(), "cluster").unwrap();
        let peer = picket_channel::Keys::from_seed(&[1; 32]).node_id();
        keeper.send(News::Addresses(peer, vec!["localhost:1".parse().unwrap()]));
        for _ in 0..2 {
            let mut tries = (0..3_000).inspect(|_| thread::sleep(Duration::from_millis(10)));
            assert!(tries.any(|_| fs::remove_file(folder.path().join(FILE_NAME)).is_ok()));
        }
    }
}
