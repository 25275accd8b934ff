//! Gossip that is logged once for all the subscribers of a worker, whose streams then name it by number.
//!
//! No checkpoint has the phrases. A worker begins afresh at each, and the images of streams have the text.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::text::Text;
use super::transcript::Said;

/// Several editions of mainnet's gossip fit, and so do the announcements of 3,000 channels.
const BOOK_BYTES: usize = 2 << 20;
/// A worker's new phrases may take this much of the log, after a burst that would take so long.
const BYTES_PER_SECOND: f64 = 262_144.0;
const BURST: Duration = Duration::from_secs(4);

/// Messages as a turn logs them. Stored by variant position: add new variants only at the end.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Saying {
    One(Said),
    Phrases { first: u64, count: u32 },
}

/// A turn's change to its worker's phrases.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Supplement {
    /// Drawn at random by each worker, so that no number can be taken for another's.
    book: u64,
    /// The numbers that may be named from now on, up to the last of the `new` ones.
    numbers: std::ops::Range<u64>,
    new: Vec<Text>,
}

/// The phrases that a worker has logged.
pub(crate) struct Phrasebook {
    id: u64,
    numbers: HashMap<Text, u64>,
    oldest_first: VecDeque<Text>,
    next: u64,
    bytes: usize,
    /// How many of them the log lacks, if the present turn has named any.
    unlogged: Option<usize>,
    /// How many checkpoints had begun at the last turn.
    checkpoints: u64,
    /// When the new phrases so far will have been earned.
    paid_at: Instant,
}

/// Each worker's phrases, as a reader of the log has them: the number after the last, and the texts.
#[derive(Clone, Debug, Default)]
pub(super) struct Library(HashMap<u64, (u64, VecDeque<Text>)>);

impl Default for Phrasebook {
    fn default() -> Self {
        let (numbers, oldest_first, next, bytes, unlogged, checkpoints) = Default::default();
        let (id, paid_at) = (rand::random(), Instant::now());
        Self { id, numbers, oldest_first, next, bytes, unlogged, checkpoints, paid_at }
    }
}

impl Phrasebook {
    /// Call it before each turn's [`shorten`](Self::shorten), with how many `checkpoints` have begun.
    pub fn begin_turn(&mut self, checkpoints: u64) {
        let is_stale = std::mem::replace(&mut self.checkpoints, checkpoints) != checkpoints;
        while self.bytes > if is_stale { 0 } else { BOOK_BYTES }
            && let Some(text) = self.oldest_first.pop_front()
        {
            self.bytes -= text.len();
            self.numbers.remove(&text);
        }
    }

    /// Names the gossip among `sayings` by its numbers.
    pub fn shorten(&mut self, sayings: &mut Vec<Saying>) {
        for saying in sayings.iter_mut() {
            if let Saying::One(said) = saying
                && let Some(text) = said.as_gossip()
            {
                *saying = Saying::Phrases { first: self.number(text), count: 1 };
            }
        }
        sayings.dedup_by(|later, earlier| match (earlier, later) {
            (Saying::Phrases { first, count }, Saying::Phrases { first: next, .. })
                if *first + u64::from(*count) == *next =>
            {
                *count += 1;
                true
            }
            _ => false,
        });
    }

    fn number(&mut self, text: &Text) -> u64 {
        let unlogged = self.unlogged.get_or_insert(0);
        *self.numbers.entry(text.clone()).or_insert_with(|| {
            let cost = Duration::from_secs_f64(text.len() as f64 / BYTES_PER_SECOND);
            self.paid_at = self.paid_at.max(Instant::now()) + cost;
            self.oldest_first.push_back(text.clone());
            (self.bytes, *unlogged) = (self.bytes + text.len(), *unlogged + 1);
            self.next += 1;
            self.next - 1
        })
    }

    /// What the turn's record needs for its sayings to be read.
    pub fn end_turn(&mut self) -> Option<Supplement> {
        let logged = self.oldest_first.len() - self.unlogged.take()?;
        Some(Supplement {
            book: self.id,
            numbers: self.next - self.oldest_first.len() as u64..self.next,
            new: self.oldest_first.range(logged..).cloned().collect(),
        })
    }

    /// For how long the worker should send no more gossip.
    pub fn hush(&self) -> Duration {
        self.paid_at.saturating_duration_since(Instant::now() + BURST)
    }
}

impl Library {
    /// Takes in a turn's supplement, and gives the messages of each of that turn's sayings.
    pub fn read(&mut self, supplement: Option<Supplement>) -> impl Fn(Saying, &mut VecDeque<Said>) {
        let book = supplement.map(|Supplement { book, numbers, new }| {
            let (end, texts) = self.0.entry(book).or_default();
            if *end + new.len() as u64 != numbers.end {
                texts.clear();
            }
            texts.extend(new);
            texts.drain(..texts.len().saturating_sub((numbers.end - numbers.start) as usize));
            *end = numbers.end;
            (numbers.end - texts.len() as u64, &*texts)
        });
        move |saying, messages| match saying {
            Saying::One(said) => messages.push_back(said),
            Saying::Phrases { first, count } => {
                let text = |number: u64| {
                    let (start, texts) = book?;
                    texts.get(number.checked_sub(start)? as usize).cloned()
                };
                let texts = (first..first + u64::from(count)).map(text);
                messages.extend(texts.map(|text| text.map_or(Said::Unknown, Said::Text)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_reader_gets_each_text_right_and_knows_all_from_the_first_checkpoint_that_it_sees() {
        let rng = &mut rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let (mut book, mut library) = (Phrasebook::default(), Library::default());
        let (mut sent_bytes, mut logged_bytes, mut unknown) = (0, 0, 0);
        for turn in 0..3_000 {
            let from = (turn / 10 + rng.random_range(0..20)) as u16;
            let text = |n: u16| [&[1][..], &n.to_be_bytes(), &[0; 30_000]].concat()[..].into();
            let said = Vec::from_iter((from..from + 5).map(|n| Said::Text(text(n))));
            let mut sayings = Vec::from_iter(said.iter().cloned().map(Saying::One));
            book.begin_turn(turn / 1_000);
            book.shorten(&mut sayings);
            let supplement = book.end_turn();
            sent_bytes += said.iter().map(Said::stored_bytes).sum::<usize>();
            logged_bytes += postcard::to_stdvec(&(&supplement, &sayings)).unwrap().len();
            if turn >= 500 {
                let (read, mut messages) = (library.read(supplement), VecDeque::new());
                sayings.into_iter().for_each(|saying| read(saying, &mut messages));
                assert_eq!(messages.len(), said.len());
                for (got, said) in messages.iter().zip(&said) {
                    unknown += usize::from(got != said);
                    assert!(got == said || turn < 1_000 && *got == Said::Unknown);
                }
            }
        }
        assert!(unknown > 0 && logged_bytes < sent_bytes / 20);
        assert!(library.0[&book.id].1.len() * 30_000 < BOOK_BYTES + 150_000);
        assert!(book.hush() > Duration::ZERO);
    }
}
