//! The onions forwarded lately. A node on the route could send one again, and watch where it goes.
//!
//! BOLT 4 would have each kept until its HTLC expires, which is hundreds of millions of them. This
//! table keeps about the last half a million. It is filled from the events that log the HTLCs, so
//! it adds nothing to a payment's records.

use std::collections::BTreeMap;

use picket_channel::{Channel, Event, HtlcId, Source};
use serde::{Deserialize, Serialize};

const ROWS: u32 = 1 << 17;
const MARKS_PER_ROW: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Mark {
    /// With its row, enough that one new onion in 10^11 is taken for an old one.
    onion: [u8; 5],
    /// The HTLC that brought it first, which a successor may route again.
    htlc: [u8; 3],
}

/// The table, or in a checkpoint some of its rows. Each row has its newest mark first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Replays(BTreeMap<u32, Vec<Mark>>);

fn place([a, b, c, onion @ ..]: [u8; 8], source: Source) -> (u32, Mark) {
    let [x, y, z, ..] = (source.channel.0 ^ source.htlc.0).to_le_bytes();
    (u32::from_le_bytes([a, b, c, 0]) % ROWS, Mark { onion, htlc: [x, y, z] })
}

/// An onion's mark, and the HTLC that brought it.
pub(crate) type Onion = ([u8; 8], Source);

/// The onions that `event`, which is the last one applied to `channel`, brought.
pub(crate) fn onions(channel: &Channel, event: &Event) -> impl Iterator<Item = Onion> {
    let added = if let Event::Accepted { added, .. } = event { added.len() } else { 0 };
    let next = channel.counters().incoming_htlcs;
    (next - added as u64..next).map(HtlcId).filter_map(|htlc| {
        Some((channel.incoming_htlc(htlc)?.onion_mark()?, Source { channel: channel.key(), htlc }))
    })
}

impl Replays {
    /// Marks the [`onions`] of `event`.
    pub(crate) fn note(&mut self, channel: &Channel, event: &Event) {
        onions(channel, event).for_each(|(onion, source)| self.insert(onion, source));
    }

    pub(crate) fn insert(&mut self, onion: [u8; 8], source: Source) {
        let (row, mark) = place(onion, source);
        let marks = self.0.entry(row).or_default();
        if marks.iter().all(|known| known.onion != mark.onion) {
            marks.truncate(MARKS_PER_ROW - 1);
            marks.insert(0, mark);
        }
    }

    /// Whether another HTLC than `source` brought this onion before.
    pub(crate) fn is_replay(&self, onion: [u8; 8], source: Source) -> bool {
        let (row, mark) = place(onion, source);
        let mut marks = self.0.get(&row).into_iter().flatten();
        marks.any(|known| known.onion == mark.onion && known.htlc != mark.htlc)
    }

    /// A checkpoint's next few rows from `row` on, and the row after them.
    pub(crate) fn image(&self, row: u32) -> Option<(Replays, u32)> {
        let rows = self.0.range(row..).take(256).map(|(row, marks)| (*row, marks.clone()));
        let image = Replays(rows.collect());
        let next = image.0.last_key_value()?.0 + 1;
        Some((image, next))
    }

    /// Takes in an image. Other shards may have logged newer marks while it was on its way.
    pub(crate) fn merge(&mut self, image: Replays) {
        for (row, older) in image.0 {
            let marks = self.0.entry(row).or_default();
            for mark in older {
                if marks.len() < MARKS_PER_ROW && marks.iter().all(|m| m.onion != mark.onion) {
                    marks.push(mark);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use picket_channel::ChannelKey;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_table_is_bounded_keeps_recent_onions_and_mistakes_no_new_one() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let onions: Vec<[u8; 8]> = (0..2_000_000).map(|_| rng.random()).collect();
        let source = |id| Source { channel: ChannelKey(7), htlc: HtlcId(id) };
        let (mut table, start) = (Replays::default(), std::time::Instant::now());
        for (&onion, id) in onions.iter().zip(0..) {
            table.insert(onion, source(id));
            assert!(!table.is_replay(onion, source(id)));
        }
        let each = start.elapsed() / onions.len() as u32;
        let caught = [10_000, 100_000, 250_000, 500_000].map(|age| {
            let sample = onions.iter().rev().skip(age - 10_000).take(10_000);
            sample.filter(|onion| table.is_replay(**onion, source(3_000_000))).count()
        });
        let bytes = postcard::to_stdvec(&table).unwrap().len();
        println!("{each:?} an onion; {bytes} bytes; of 10,000 at each age, caught {caught:?}");
        assert!(bytes < 5 << 20 && caught[0] == 10_000 && caught[1] > 9_900 && caught[2] > 8_500);
    }
}
