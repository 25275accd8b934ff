//! Segments of another history than the log's, which a store that is put back leaves behind.
//!
//! One stays under its number until the log's segment needs that place, and is then set aside.
//! Wherever it is, hosts know it by the name that it has once it is aside.

use std::collections::HashSet;
use std::io::{self, ErrorKind};

use itertools::Itertools;

use crate::disk::aside_name;
use crate::manifest::Segments;
use crate::run::TableId;
use crate::segment::{Segment, Tip};
use crate::{Archive, Folded, History};

impl Archive {
    /// The names of those on this disk, but for any whose rows are in runs here.
    pub(crate) fn foreign_segments(&self, history: &History, strays: &[Folded]) -> Vec<String> {
        let logged = self.folded(history).ok();
        let mut numbers = self.disk.numbers().unwrap_or_default();
        let least = numbers.iter().min().copied().unwrap_or(u64::MAX);
        let manifests = logged.iter().chain(strays.iter().filter(|it| self.holds_whole(it)));
        let mut known = HashSet::<Tip>::new();
        for part in manifests.flat_map(|it| it.parts(TableId::Segments)) {
            known.extend(part.run.range::<Segments>(self.shelf(), least..).flatten());
        }
        // Where nothing says which segment is the log's, a penalty reads any file of that number.
        numbers.retain(|&number| match number {
            _ if number > history.tip.number => true,
            _ if number > history.folded() => {
                self.unfolded(history, number).map(|tip| known.insert(tip)).is_some()
            }
            _ => logged.as_ref().is_some_and(|it| !it.has_lost_htlcs(number, number)),
        });
        // The record of hashes saves reading a day's segments.
        let recorded = self.disk.read_hashes(&numbers).filter(|tip| known.contains(tip));
        let recorded = HashSet::<u64>::from_iter(recorded.map(|tip| tip.number));
        let read = |number| Some(Segment::hashed(number, self.disk.read(number).ok()?).tip());
        let tips = numbers.into_iter().filter(|it| !recorded.contains(it)).filter_map(read);
        let in_place = Vec::from_iter(tips.filter(|tip| !known.contains(tip)).map(aside_name));
        // These come last, since a file may be set aside meanwhile.
        in_place.into_iter().chain(self.disk.aside_names().unwrap_or_default()).unique().collect()
    }

    fn unfolded(&self, history: &History, number: u64) -> Option<Tip> {
        let logged = history.sealed(number).map(|sealed| Tip { number, hash: sealed.hash });
        logged.or_else(|| Some(self.summaries.lock().get(&number)?.tip))
    }

    /// This disk's file of that segment of another history, unverified.
    pub fn foreign_segment(&self, name: &str) -> io::Result<Vec<u8>> {
        let number = name.split('.').next().and_then(|it| it.parse().ok());
        let number = number.ok_or(ErrorKind::InvalidInput)?;
        match self.disk.read(number).map(|bytes| Segment::hashed(number, bytes)) {
            Ok(in_place) if aside_name(in_place.tip()) == name => Ok(in_place.bytes().into()),
            _ => self.disk.read_aside(name),
        }
    }
}
