//! Watches the channels that this host's list has and the store lacks, or whose splices it lacks, and
//! sweeps their closes.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use picket_channel::{ChannelKey, Height, Keys};
use picket_recovery::{Bookmarks, ChannelList, FILE_NAME, Held, Strays};
use picket_router::Shard;
use tracing::{debug, error, info};

use super::backup::finally_closed;
use crate::active::Active;
use crate::background;
use crate::instance::Instance;

/// The first look also leaves a takeover alone.
const LOOK_EVERY: Duration = Duration::from_secs(2);
/// Each opening rewrites the file, so a reading rests so many times as long as it took.
const REST_PER_READING: u32 = 100;
/// Old blocks are read so many at a look, so that new ones do not wait for them.
const OLD_BLOCKS_PER_LOOK: u32 = 200;

pub fn keep(instance: &Arc<Instance>) {
    let active = instance.active.wait();
    let mut began = active.chain.with_state(|chain| chain.tip()).map(|(height, _)| height);
    let keys = instance.config.keys().expect("the takeover has read them");
    let ((known, spliced, stamp), rests_until) = (Default::default(), Instant::now());
    let mut file = File { instance, active, keys: &keys, known, spliced, stamp, rests_until };
    background::report(|| {
        let mut list = ChannelList::default();
        loop {
            // Only the first channels that are found can have closed unseen since then.
            let began = began.take_if(|_| !list.channels.is_empty());
            list = follow(&mut file, &list, began);
        }
    })
}

/// Follows the channels of `list` until the file has others, and returns those.
fn follow(file: &mut File, list: &ChannelList, began: Option<Height>) -> ChannelList {
    let (instance, chain) = (file.instance, &file.active.chain);
    let (tip, to) = chain.with_state(|it| (it.tip().map(|it| it.0), it.payout().to_owned()));
    let from = file.spliced.values().copied().chain(began.or(tip)).min();
    let mut strays = Strays::new(list, file.keys, &to, from.unwrap_or_default());
    let (mut marks, mut reached) = (Bookmarks::load(&instance.config.node_dir()), None);
    file.spliced.iter().for_each(|(key, block)| marks.raise(list, *key, *block));
    if strays.older(&marks).is_some() {
        // The list keeps these for up to an hour, and a backup of it for good.
        let closed = finally_closed(instance).into_iter();
        closed.for_each(|key| marks.raise(list, key, tip.unwrap_or_default()));
    }
    let mut older = strays.older(&marks);
    if let Some(Height(block)) = older.as_ref().map(Strays::first) {
        info!("reading from block {block} for closes of listed channels that are not in the store");
    }
    *instance.health.strays.lock() = Held::default();
    loop {
        sleep(LOOK_EVERY);
        // The wallet has its script by then.
        let tip = chain.pulse().tip.and(chain.with_state(|it| it.tip()));
        let Some((height, _)) = tip else { continue };
        match file.news() {
            Ok(Some(now)) if now.channels.keys().ne(list.channels.keys()) => return now,
            Ok(_) => {}
            Err(error) => debug!("{error:#}"),
        }
        let read = |older: &mut Strays| {
            let read = older.read(&chain.sources_at_tip(), height, OLD_BLOCKS_PER_LOOK);
            older.mark(&mut marks);
            read.inspect_err(|error| debug!("{error:#}")).unwrap_or(false)
        };
        if let Some(whole) = older.take_if(read) {
            (strays, reached) = (whole, None);
        }
        let mut look = || -> Result<()> {
            strays.advance(&chain.sources_at_tip(), height)?;
            strays.mark(&mut marks);
            if std::mem::replace(&mut *instance.health.strays.lock(), strays.held())
                != strays.held()
            {
                for name in strays.names() {
                    error!(
                        "the store lacks the channel {name}; ask that peer to close it by force"
                    );
                }
            }
            strays
                .sweeps(height, chain.feerates()?.normal)
                .into_iter()
                .for_each(|it| chain.broadcast(it));
            for &key in file.spliced.keys() {
                strays
                    .final_close(key, height)
                    .into_iter()
                    .for_each(|it| chain.note_late_close(key, it));
            }
            Ok(())
        };
        if !list.channels.is_empty() && reached != tip && look().is_ok() {
            reached = tip;
        }
        marks.save(list).unwrap_or_else(|error| debug!("{error:#}"));
    }
}

struct File<'a> {
    instance: &'a Instance,
    active: &'a Active,
    keys: &'a Keys,
    /// Every channel that this instance has been seen to have.
    known: HashSet<ChannelKey>,
    /// Those of them that have moved on to a funding which the store lacks, and in which block.
    spliced: BTreeMap<ChannelKey, Height>,
    stamp: Option<SystemTime>,
    rests_until: Instant,
}

impl File<'_> {
    /// Its channels that the store lacks, if they may have changed since the last call.
    fn news(&mut self) -> Result<Option<ChannelList>> {
        let (config, start) = (&self.instance.config, Instant::now());
        let path = config.node_dir().join(FILE_NAME);
        let stamp = Some(path.metadata()?.modified()?);
        let spliced = self.active.chain.with_state(|chain| chain.lost_splices());
        if start < self.rests_until || stamp == self.stamp && spliced == self.spliced {
            return Ok(None);
        }
        (self.spliced, self.stamp) = (spliced, None);
        self.note_known();
        let list = ChannelList::beside(&self.known, &path, &config.cluster.id, self.keys);
        self.rests_until = Instant::now() + start.elapsed() * REST_PER_READING;
        let mut list = list?;
        // Some may have opened meanwhile.
        self.note_known();
        list.channels.retain(|key, _| !self.known.contains(key));
        self.stamp = stamp;
        Ok(Some(list))
    }

    fn note_known(&mut self) {
        let keys =
            |shard: &mut Shard| Vec::from_iter(shard.state().links().map(|it| it.channel.key()));
        let open = self.instance.runtime.block_on(self.active.workers.ask_each(keys));
        self.known.extend(open.concat());
        self.active.chain.with_state(|chain| self.known.extend(chain.closes().keys()));
        self.known.retain(|key| !self.spliced.contains_key(key));
    }
}
