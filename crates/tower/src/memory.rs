//! All that a tower knows, in step with its disk.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;

use anyhow::{Result, ensure};
use bitcoin::Block;
use picket_channel::{ChannelKey, CommitmentNumber, Height, Point};
use picket_config::tower::DiskKey;
use picket_onchain::Ward;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::disk::Disk;
use crate::protocol::{FORGOTTEN, News};
use crate::sightings::Sightings;

/// The stored form. A change to it needs another name for the file.
#[derive(Serialize, Deserialize)]
enum Record {
    PayTo(String),
    News(News),
    /// It replaces the last, and accounts for the news before it.
    Seen(Box<Sightings>),
}

pub struct Memory {
    disk: Disk,
    known: Known,
}

#[derive(Default)]
struct Known {
    pay_to: String,
    wards: BTreeMap<ChannelKey, (Ward, Height)>,
    by_funding_key: HashMap<Point, Vec<ChannelKey>>,
    forgotten: BTreeSet<ChannelKey>,
    seen: Sightings,
}

impl Memory {
    /// Loads `folder`, which may be empty, old or damaged, but must never have paid another address.
    pub fn open(folder: &Path, pay_to: &str, key: Option<DiskKey>) -> Result<Memory> {
        let (disk, records, damaged) = Disk::open(folder, key)?;
        let mut known = Known { pay_to: pay_to.into(), ..Known::default() };
        for record in records {
            match record {
                Record::PayTo(first) => ensure!(
                    first == pay_to,
                    "this tower was set up to pay {first}, and `pay_to` is now another address; \
                     put it back, or erase {} and add a new tower",
                    folder.display()
                ),
                Record::News(news) => known.learn(news),
                Record::Seen(seen) => known.seen = *seen,
            }
        }
        if damaged > 0 {
            warn!(damaged, "records are torn or damaged; the hosts will send what they held");
        }
        let mut memory = Memory { disk, known };
        // It can punish with what it has loaded. Each later write tries again, and is reported.
        memory.save().ok();
        Ok(memory)
    }

    /// Returns once `news`, and all before it, is on the disk.
    pub fn learn(&mut self, mut news: Vec<News>) -> Result<()> {
        news.retain(|news| self.known.lacks(news));
        self.record(news)
    }

    /// The channels of which its own chain has nothing left to take.
    pub fn spent_channels(&self) -> Vec<ChannelKey> {
        let Known { wards, seen, .. } = &self.known;
        let closed = BTreeSet::from_iter(seen.trails.keys().map(|(key, _)| *key));
        let is_spent = |key: &_| wards.get(key).is_some_and(|(ward, _)| seen.leaves_nothing(ward));
        closed.into_iter().filter(is_spent).collect()
    }

    pub fn forget(&mut self, keys: Vec<ChannelKey>) -> Result<()> {
        self.record(keys.into_iter().map(News::Ended).collect())
    }

    fn record(&mut self, news: Vec<News>) -> Result<()> {
        if news.is_empty() && self.disk.is_whole() {
            return Ok(());
        }
        news.iter().for_each(|news| self.known.learn(news.clone()));
        self.disk.write(&Vec::from_iter(news.into_iter().map(Record::News)), || self.known.image())
    }

    /// Writes what it has seen of the chain.
    pub fn save(&mut self) -> Result<()> {
        self.disk.write(&[Record::Seen(self.known.seen.stored().into())], || self.known.image())
    }

    pub fn channels(&self) -> usize {
        self.known.wards.len()
    }

    pub fn inventory(&self) -> Vec<(ChannelKey, CommitmentNumber)> {
        let wards = self.known.wards.iter().map(|(key, (ward, _))| (*key, ward.revocations.next()));
        wards.chain(self.known.forgotten.iter().map(|key| (*key, FORGOTTEN))).collect()
    }

    pub fn ward(&self, key: ChannelKey) -> Option<&Ward> {
        self.known.wards.get(&key).map(|(ward, _)| ward)
    }

    pub fn seen(&self) -> &Sightings {
        &self.known.seen
    }

    pub fn seen_mut(&mut self) -> &mut Sightings {
        &mut self.known.seen
    }

    pub fn scan(&mut self, height: Height, block: &Block) {
        let Known { wards, by_funding_key, seen, .. } = &mut self.known;
        let wards_with = |key: &Point| {
            by_funding_key.get(key).into_iter().flatten().map(|it| &wards[it].0).collect()
        };
        seen.scan(height, block, wards_with);
    }
}

impl Known {
    /// Whether a host's `news` adds anything. A host cannot end a channel, since its store may be old.
    fn lacks(&self, news: &News) -> bool {
        let (key, revocations) = match news {
            News::Channel(ward, _) => (&ward.key, &ward.revocations),
            News::Revoked(key, revocations) => (key, revocations),
            News::Ended(_) => return false,
        };
        let held = self.wards.get(key).map(|(ward, _)| ward.revocations.next());
        !self.forgotten.contains(key) && held < Some(revocations.next())
    }

    /// A secret is never given up for an older one, whichever host speaks.
    fn learn(&mut self, news: News) {
        match news {
            News::Channel(ward, _) if self.wards.contains_key(&ward.key) => {
                self.learn(News::Revoked(ward.key, ward.revocations));
            }
            News::Channel(ward, since) => {
                self.forgotten.remove(&ward.key);
                self.seen.look_back_to(since);
                self.by_funding_key.entry(ward.funding_key()).or_default().push(ward.key);
                self.wards.insert(ward.key, (*ward, since));
            }
            News::Revoked(key, revocations) => {
                let ward = self.wards.get_mut(&key).map(|(ward, _)| ward);
                if let Some(ward) = ward.filter(|it| it.revocations.next() < revocations.next()) {
                    ward.revocations = revocations;
                }
            }
            News::Ended(key) => {
                self.forgotten.insert(key);
                let Some((ward, _)) = self.wards.remove(&key) else { return };
                let mut others =
                    self.by_funding_key.remove(&ward.funding_key()).unwrap_or_default();
                others.retain(|it| *it != key);
                self.by_funding_key
                    .extend((!others.is_empty()).then(|| (ward.funding_key(), others)));
                self.seen.trails.retain(|(of, _), _| *of != key);
            }
        }
    }

    fn image(&self) -> Vec<Record> {
        let channel = |(ward, since): &(Ward, Height)| News::Channel(ward.clone().into(), *since);
        let forgotten = self.forgotten.iter().copied().map(News::Ended);
        let channels = self.wards.values().map(channel).chain(forgotten).map(Record::News);
        let records = [Record::PayTo(self.pay_to.clone())].into_iter().chain(channels);
        records.chain([Record::Seen(self.seen.stored().into())]).collect()
    }
}
