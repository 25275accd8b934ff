//! Verifying a copy of all the log's keys, with no store at hand.

use std::collections::{BTreeMap, VecDeque};

use super::{Description, Mark, Observed, Reader};
use crate::format::identity::Identity;
use crate::{Head, Sequence, keys};

/// A copy that is this cluster's, and whose batches are exactly those that its head commits to.
pub struct WholeLog(Description);

impl WholeLog {
    /// Verifies `pairs`, and drops from them the keys that no load would read.
    pub fn verify(
        cluster: &str,
        key: &[u8; 32],
        pairs: &mut BTreeMap<String, impl AsRef<[u8]>>,
    ) -> Result<Self, String> {
        Self::read(cluster, key, pairs, |_| Ok(()))
    }

    /// The same, and shows `take` each record in turn.
    pub fn read(
        cluster: &str,
        key: &[u8; 32],
        pairs: &mut BTreeMap<String, impl AsRef<[u8]>>,
        mut take: impl FnMut(Observed) -> Result<(), String>,
    ) -> Result<Self, String> {
        let (identity, mut log) = (Identity::new(cluster, key), Description::default());
        for (key, value) in pairs.range(keys::description()) {
            log.learn(&identity, key, value.as_ref()).map_err(|_| format!("{key} is wrong"))?;
        }
        pairs.retain(|key, _| keys::watched().contains(key));
        let Some(head) = &log.head else {
            return pairs.is_empty().then_some(Self(log)).ok_or("the head is missing".into());
        };
        let took_over = log.takeovers.get(&head.epoch).is_some_and(|it| it.holder == head.holder);
        if !(took_over && log.is_whole() && pairs.contains_key(keys::CLUSTER)) {
            return Err("the head does not match the takeovers".into());
        }
        let mut reader = Reader::new(key, head.start);
        let last = pairs.keys().rev().find_map(|key| keys::sequence_of(key));
        while Some(reader.next) <= last {
            let value = pairs.get(&keys::batch(reader.next));
            let value = value.ok_or_else(|| format!("batch {} is missing", reader.next))?;
            let mut records = VecDeque::new();
            reader.read(value.as_ref(), &mut records)?;
            records.into_iter().try_for_each(&mut take)?;
        }
        let kept = reader.found().kept;
        let is_read =
            |batch| batch >= head.start || kept.iter().any(|it| it.batches().contains(&batch));
        pairs.retain(|key, _| keys::sequence_of(key).is_none_or(is_read));
        if pairs.range(keys::batch(Sequence(0))..).any(|(key, _)| keys::sequence_of(key).is_none())
        {
            return Err("a key among the batches is none of them".into());
        }
        reader
            .ends_at(head)
            .then_some(Self(log))
            .ok_or("the head does not match the batches".into())
    }

    /// Its head, unless no instance ever took over.
    pub fn head(&self) -> Option<&Head> {
        self.0.head.as_ref()
    }

    /// Whether it passes through `mark`.
    pub fn contains(&self, mark: Mark) -> bool {
        self.0.contains(mark)
    }
}
