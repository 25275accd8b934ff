//! The difference between two images of the manager, which LDK can only write whole.
//!
//! Images are cut where their content says, so that a channel that grew shifts no other's chunks.

use std::collections::HashMap;
use std::ops::Range;

use fastcdc::v2020::FastCDC;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Each core cuts this much at a time. Every boundary costs a chunk or two that match nothing.
const REGION_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum Piece {
    /// Bytes of the previous image.
    Kept(Range<usize>),
    New(#[serde(with = "serde_bytes")] Vec<u8>),
}

#[derive(Default)]
pub(crate) struct Differ {
    previous: Vec<u8>,
    starts: HashMap<u64, usize>,
}

impl Differ {
    /// Describes `image` by the previous one, whose buffer is returned for reuse.
    pub fn advance(&mut self, image: Vec<u8>) -> (Vec<Piece>, Vec<u8>) {
        let cut = |(region, bytes): (usize, &[u8])| {
            let located = FastCDC::new(bytes, 256, 512, 4_096).map(|chunk| {
                let content = &bytes[chunk.offset..][..chunk.length];
                let (start, hash) = (region * REGION_BYTES + chunk.offset, xxh3_64(content));
                let found =
                    self.starts.get(&hash).filter(|&&at| self.previous[at..].starts_with(content));
                (start..start + chunk.length, hash, found.copied())
            });
            located.collect::<Vec<_>>()
        };
        let chunks: Vec<_> =
            image.par_chunks(REGION_BYTES).enumerate().flat_map_iter(cut).collect();

        let mut pieces = Vec::new();
        self.starts.clear();
        for (range, hash, found) in chunks {
            self.starts.insert(hash, range.start);
            match (found, pieces.last_mut()) {
                // Channels have many chunks in common, and `found` may be another channel's.
                (Some(at), Some(Piece::Kept(kept)))
                    if kept.end == at
                        || self.previous[kept.end..].starts_with(&image[range.clone()]) =>
                {
                    kept.end += range.len()
                }
                (Some(at), _) => pieces.push(Piece::Kept(at..at + range.len())),
                (None, _) => pieces.push(Piece::New(image[range].to_vec())),
            }
        }
        (pieces, std::mem::replace(&mut self.previous, image))
    }
}

/// Builds the next image in `next`, or gives `None` if the pieces are not about `previous`.
pub(crate) fn rebuild(previous: &[u8], pieces: &[Piece], next: &mut Vec<u8>) -> Option<()> {
    next.clear();
    for piece in pieces {
        next.extend_from_slice(match piece {
            Piece::Kept(range) => previous.get(range.clone())?,
            Piece::New(bytes) => bytes,
        });
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn an_insertion_costs_a_few_chunks_and_rebuilds_exactly() {
        let mut first = vec![0; 3 * REGION_BYTES];
        rand::rngs::StdRng::seed_from_u64(1).fill(&mut first[..]);
        let mut second = first.clone();
        second.splice(5_000..5_000, [7; 100]);

        let mut differ = Differ::default();
        differ.advance(first.clone());
        let (pieces, _) = differ.advance(second.clone());
        let mut rebuilt = Vec::new();
        rebuild(&first, &pieces, &mut rebuilt).unwrap();
        assert_eq!(rebuilt, second);
        assert!(postcard::to_stdvec(&pieces).unwrap().len() < 20_000);
    }
}
