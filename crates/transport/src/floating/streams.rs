//! What the log holds of a session, from level 4: enough to carry it on from any turn.
//!
//! The record of each turn says how far the turn has read, what of that is kept only in memory, and
//! which bytes it sends. So whichever record is the last to commit, the session agrees with the
//! channels.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::phrases::Saying;
use super::repair::Clock;
use super::routes::Saved;
use super::transcript::Said;
use crate::noise::{Frame, KeyUses};
use crate::socket::Offsets;

/// Something that a worker knows of a session, and that no other record has.
pub type Note = Arc<[u8]>;

/// Where both directions stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Place {
    /// The ends of the logged output and input.
    pub offsets: Offsets,
    /// How much of that output the peer may lack.
    pub unacknowledged: u32,
    /// Of each of [`Saved::keys`]. The sending key is the one for the first message in [`Stream::output`].
    pub uses: [KeyUses; 2],
    pub clock: Clock,
    /// Output from here on was logged by a successor whose peer had yet to confirm the log. On an old
    /// log its places are taken, so it leaves only once a later record has cleared this.
    pub unproven_from: Option<u32>,
    /// The output's last byte, while none of its messages is kept. A successor probes with it.
    pub last_byte: Option<u8>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stream {
    pub place: Place,
    /// The input since the last whole message.
    pub frame: Frame,
    /// The end of the output, which the peer may lack.
    pub output: VecDeque<Said>,
    pub notes: Vec<Note>,
}

/// One turn's change to a [`Stream`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Advance {
    /// If it has changed, or the session was not offered.
    pub saved: Option<Box<Saved>>,
    pub place: Place,
    /// How much of the logged frame comes before these bytes.
    pub frame: (u32, Frame),
    /// How many of the last logged messages come before these.
    pub output: (u32, Vec<Saying>),
    /// All notes, if any has changed.
    pub notes: Option<Vec<Piece>>,
}

/// Stored by variant position: add new variants only at the end.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Piece {
    /// So many of the logged notes, from this index on.
    Old {
        from: u32,
        count: u32,
    },
    New(#[serde(with = "serde_bytes")] Vec<u8>),
}

impl Piece {
    /// What makes `new` of `old`, unless they are the same. Notes that stay mostly keep their order.
    pub fn between(old: &[Note], new: &[Note]) -> Option<Vec<Self>> {
        let (mut pieces, mut next) = (Vec::new(), 0);
        if old == new {
            return None;
        }
        for note in new {
            let Some(index) = (next..old.len()).chain(0..next).find(|&at| old[at] == *note) else {
                pieces.push(Self::New(note.to_vec()));
                continue;
            };
            match pieces.last_mut() {
                Some(Self::Old { count, .. }) if index == next => *count += 1,
                _ => pieces.push(Self::Old { from: index as u32, count: 1 }),
            }
            next = index + 1;
        }
        Some(pieces)
    }

    pub fn new_bytes(&self) -> usize {
        if let Self::New(note) = self { note.len() } else { 0 }
    }
}

impl Stream {
    pub(super) fn stored_bytes(&self) -> usize {
        let (output, notes) = (self.output.iter(), self.notes.iter());
        self.frame.bytes.len()
            + output.map(Said::stored_bytes).chain(notes.map(|it| it.len())).sum::<usize>()
    }

    pub(super) fn at(place: Place) -> Self {
        Self { place, frame: Frame::default(), output: VecDeque::new(), notes: Vec::new() }
    }

    /// `read` adds the messages of a saying.
    pub(super) fn advance(
        &mut self,
        Advance { place, frame, output, notes, .. }: Advance,
        read: impl Fn(Saying, &mut VecDeque<Said>),
    ) {
        self.place = place;
        self.frame.bytes.truncate(frame.0 as usize);
        self.frame.bytes.extend(frame.1.bytes);
        self.frame.body_bytes = frame.1.body_bytes;
        self.output.drain(..self.output.len().saturating_sub(output.0 as usize));
        output.1.into_iter().for_each(|saying| read(saying, &mut self.output));
        // A burst must not keep its memory.
        self.output.shrink_to(2 * self.output.len());
        self.frame.bytes.shrink_to(2 * self.frame.bytes.len());
        let Some(pieces) = notes else { return };
        let old = std::mem::take(&mut self.notes);
        for piece in pieces {
            match piece {
                Piece::Old { from, count } => {
                    self.notes.extend(old.iter().skip(from as usize).take(count as usize).cloned());
                }
                Piece::New(note) => self.notes.push(note.into()),
            }
        }
    }

    pub(super) fn take_over(&mut self) {
        let place = &mut self.place;
        place.clock = place.clock.for_successor_of_stream();
        place.unproven_from.get_or_insert(place.offsets.sent);
    }

    /// The first byte that no instance has sent, as far as the log knows.
    pub fn cleared_until(&self) -> u32 {
        self.place.unproven_from.unwrap_or(self.place.offsets.sent)
    }

    /// How much output there is from there on. What comes before may go again at once.
    pub fn unproven_bytes(&self) -> usize {
        self.place.offsets.sent.wrapping_sub(self.cleared_until()) as usize
    }
}

#[cfg(test)]
mod tests {
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn place(sent: u32, unproven_from: Option<u32>) -> Place {
        let (offsets, uses) = (Offsets { sent, received: 0 }, Default::default());
        Place {
            offsets,
            unacknowledged: 0,
            uses,
            clock: Clock::default(),
            unproven_from,
            last_byte: None,
        }
    }

    fn advance(stream: &mut Stream, place: Place, notes: Option<Vec<Piece>>) {
        let (frame, output) = Default::default();
        stream.advance(Advance { saved: None, place, frame, output, notes }, |_, _| ());
    }

    #[test]
    fn any_list_of_notes_follows_from_any_other_and_none_is_logged_twice() {
        let (rng, mut stream) =
            (&mut rand_chacha::ChaCha20Rng::seed_from_u64(1), Stream::at(place(0, None)));
        for _ in 0..2_000 {
            let mut notes =
                Vec::from_iter(stream.notes.iter().filter(|_| rng.random_bool(0.8)).cloned());
            for _ in 0..rng.random_range(0..4) {
                notes.insert(rng.random_range(0..=notes.len()), [rng.random_range(0..40)].into());
            }
            if rng.random_bool(0.1) {
                notes.shuffle(rng);
            }
            let pieces = Piece::between(&stream.notes, &notes);
            let unknown = notes.iter().filter(|note| !stream.notes.contains(note)).count();
            assert_eq!(pieces.iter().flatten().map(Piece::new_bytes).sum::<usize>(), unknown);
            advance(&mut stream, place(0, None), pieces);
            assert_eq!(stream.notes, notes);
        }
    }

    #[test]
    fn what_an_unproven_successor_logs_stays_unproven_through_later_takeovers() {
        let mut stream = Stream::at(place(0, None));
        advance(&mut stream, place(4, None), None);
        stream.take_over();
        assert_eq!((stream.cleared_until(), stream.unproven_bytes()), (4, 0));
        advance(&mut stream, place(7, Some(4)), None);
        stream.take_over();
        assert_eq!((stream.cleared_until(), stream.unproven_bytes()), (4, 3));
    }
}
