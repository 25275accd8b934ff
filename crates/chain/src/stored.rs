//! The chain service's records as they are stored.
//!
//! They are stored by position, so only a new last variant is safe. A state or a digest is a frozen
//! base and tagged fields. Level 1's records, which are only read, have those contents behind them.

use std::borrow::Cow::{self, Borrowed};
use std::collections::{BTreeMap, VecDeque};

use bitcoin::{Block, BlockHash, OutPoint, ScriptBuf, Transaction, Txid};
use picket_channel::{ChannelKey, Height, ShortChannelId};
use picket_format::{Frozen, frozen};
use picket_history::Line;
use picket_onchain::{Feerates, Trail};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::books::pruning::Pruning;
use crate::books::{Books, Step};
use crate::labels::{Labels, Subject};
use crate::notes::Notes;
use crate::outside::{self, Outside};
use crate::splices::Resizings;
use crate::state::{self as live, Attempt, Balance, Close, Record as Live, Sighting};
use crate::trusted::Trusted;

type Undone = BTreeMap<Txid, (Height, Vec<OutPoint>)>;

/// Each variant means what the live record of that name does, unless it says otherwise.
#[derive(Serialize, Deserialize)]
enum Record<'a> {
    /// Level 1's first image.
    Image(Box<State>),
    /// Level 1's digest. Its reward follows, if it has one.
    Connected(Digest),
    Disconnected,
    Attempted {
        attempt: Cow<'a, Attempt>,
        replaces: Cow<'a, [Txid]>,
    },
    Progressed(ChannelKey, Cow<'a, Close>),
    Forgot(ChannelKey),
    Revealed(u32),
    Balance(Balance),
    Market(Feerates),
    Payout(Cow<'a, ScriptBuf>),
    /// Level 1's later images, with the awaited fundings. What is undone and the rewards follow, if
    /// there are any. The books are in the next record.
    Checkpoint(Box<State>, BTreeMap<ChannelKey, Height>),
    Awaited(Cow<'a, [ChannelKey]>),
    Books(Cow<'a, Step>),
    Pruned(Cow<'a, Pruning>),
    // Level 2 begins here.
    StateImage(Box<State>, Vec<StateField>),
    Digested(Digest, Vec<DigestField>),
    Filed(Cow<'a, [ChannelKey]>),
    Imported(Cow<'a, [(ChannelKey, ShortChannelId)]>),
    Outside(Cow<'a, outside::Change>),
    // Level 3 begins here.
    Trusted(ChannelKey, Cow<'a, Trusted>),
    // Level 4 begins here.
    Amended(Height, Cow<'a, [(ChannelKey, ShortChannelId)]>, Cow<'a, [Line]>),
    Noted(ChannelKey, Cow<'a, Notes>),
    Labelled(Subject, Cow<'a, str>),
}

frozen! {
    struct State of live::State {
        recent: VecDeque<(Height, BlockHash)>,
        time: u32,
        fundings: BTreeMap<ChannelKey, ShortChannelId>,
        trails: BTreeMap<ChannelKey, Trail>,
        displaced: BTreeMap<ChannelKey, Transaction>,
        closes: BTreeMap<ChannelKey, Close>,
        attempts: BTreeMap<Txid, Attempt>,
        wallet: Vec<(Height, Block)>,
        revealed: Option<u32>,
        balance: Balance,
        market: Feerates,
        payout: ScriptBuf,
    } without {
        awaited, books, highest_undone, revived, undone, rewards, booked, outside, trusted, splices,
        notes, labels
    }
}

/// A new field is a new last variant. One that is absent has its default.
#[derive(Serialize, Deserialize)]
enum StateField {
    Awaited(BTreeMap<ChannelKey, Height>),
    Books(Books),
    HighestUndone(Option<Height>),
    Revived(BTreeMap<Txid, Height>),
    Undone(Undone),
    Rewards(BTreeMap<Height, Transaction>),
    Booked(BTreeMap<Height, Vec<Line>>),
    Outside(Outside),
    // Level 3 begins here.
    Trusted(BTreeMap<ChannelKey, Trusted>),
    // Level 4 begins here.
    Splices(Resizings),
    Notes(BTreeMap<ChannelKey, Notes>),
    Labels(Labels),
}

frozen! {
    struct Digest of live::Digest {
        height: Height,
        hash: BlockHash,
        time: u32,
        sightings: Vec<(ChannelKey, Sighting)>,
        wallet: Option<Block>,
        ended: Vec<Txid>,
    } without { reward, lines }
}

/// As [`StateField`].
#[derive(Serialize, Deserialize)]
enum DigestField {
    Reward(Transaction),
    Lines(Vec<Line>),
}

fn bytes(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a record is plain data")
}

impl Live {
    /// Its stored form.
    pub fn encode(&self) -> Vec<u8> {
        bytes(&match self {
            Live::Image(state) => state.image(),
            Live::Connected(digest) => digest.record(),
            Live::Disconnected => Record::Disconnected,
            Live::Attempted { attempt, replaces } => {
                Record::Attempted { attempt: Borrowed(attempt), replaces: Borrowed(replaces) }
            }
            Live::Progressed(key, close) => Record::Progressed(*key, Borrowed(close)),
            Live::Forgot(key) => Record::Forgot(*key),
            Live::Revealed(index) => Record::Revealed(*index),
            Live::Balance(balance) => Record::Balance(*balance),
            Live::Market(market) => Record::Market(*market),
            Live::Payout(script) => Record::Payout(Borrowed(script)),
            Live::Awaited(keys) => Record::Awaited(Borrowed(keys)),
            Live::Books(step) => Record::Books(Borrowed(step)),
            Live::Pruned(pruning) => Record::Pruned(Borrowed(pruning)),
            Live::Filed(keys) => Record::Filed(Borrowed(keys)),
            Live::Outside(change) => Record::Outside(Borrowed(change)),
            Live::Amended { block, places, lines } => {
                Record::Amended(*block, Borrowed(places), Borrowed(lines))
            }
            Live::Noted(key, notes) => Record::Noted(*key, Borrowed(notes)),
            Live::Labelled(subject, text) => Record::Labelled(*subject, Borrowed(text)),
            Live::Trusted(key, trusted) => Record::Trusted(*key, Borrowed(trusted)),
            Live::Imported(places) => Record::Imported(Borrowed(places)),
        })
    }

    /// Reads a record of any level. What a checkpoint of level 1 leaves out stays as it is in `state`.
    pub fn decode(record: &[u8], state: &live::State) -> postcard::Result<Self> {
        let (record, mut rest) = postcard::take_from_bytes(record)?;
        Ok(match record {
            Record::Image(base) => restore(*base, Vec::new()),
            Record::StateImage(base, fields) => restore(*base, fields),
            Record::Checkpoint(base, awaited) => Live::Image(Box::new(live::State {
                awaited,
                undone: behind(&mut rest)?.unwrap_or_else(|| state.undone.clone()),
                rewards: behind(&mut rest)?.unwrap_or_else(|| state.rewards.clone()),
                books: state.books.clone(),
                highest_undone: state.highest_undone,
                revived: state.revived.clone(),
                ..(*base).into()
            })),
            Record::Connected(base) => {
                Live::Connected(live::Digest { reward: behind(&mut rest)?, ..base.into() })
            }
            Record::Digested(base, fields) => {
                let mut digest = live::Digest::from(base);
                for field in fields {
                    match field {
                        DigestField::Reward(reward) => digest.reward = Some(reward),
                        DigestField::Lines(lines) => digest.lines = Some(lines),
                    }
                }
                Live::Connected(digest)
            }
            Record::Disconnected => Live::Disconnected,
            Record::Attempted { attempt, replaces } => {
                Live::Attempted { attempt: attempt.into_owned(), replaces: replaces.into_owned() }
            }
            Record::Progressed(key, close) => Live::Progressed(key, close.into_owned()),
            Record::Forgot(key) => Live::Forgot(key),
            Record::Revealed(index) => Live::Revealed(index),
            Record::Balance(balance) => Live::Balance(balance),
            Record::Market(market) => Live::Market(market),
            Record::Payout(script) => Live::Payout(script.into_owned()),
            Record::Awaited(keys) => Live::Awaited(keys.into_owned()),
            Record::Books(step) => Live::Books(step.into_owned()),
            Record::Pruned(pruning) => Live::Pruned(pruning.into_owned()),
            Record::Filed(keys) => Live::Filed(keys.into_owned()),
            Record::Outside(change) => Live::Outside(change.into_owned()),
            Record::Amended(block, places, lines) => {
                Live::Amended { block, places: places.into_owned(), lines: lines.into_owned() }
            }
            Record::Noted(key, notes) => Live::Noted(key, notes.into_owned()),
            Record::Labelled(subject, text) => Live::Labelled(subject, text.into_owned()),
            Record::Trusted(key, trusted) => Live::Trusted(key, trusted.into_owned()),
            Record::Imported(places) => Live::Imported(places.into_owned()),
        })
    }
}

/// Takes the next value from behind a record of level 1, if there is one.
fn behind<T: DeserializeOwned>(rest: &mut &[u8]) -> postcard::Result<Option<T>> {
    if rest.is_empty() {
        return Ok(None);
    }
    let value;
    (value, *rest) = postcard::take_from_bytes(rest)?;
    Ok(Some(value))
}

fn restore(base: State, fields: Vec<StateField>) -> Live {
    let mut state = Box::new(live::State::from(base));
    for field in fields {
        match field {
            StateField::Awaited(awaited) => state.awaited = awaited,
            StateField::Books(books) => state.books = books,
            StateField::HighestUndone(height) => state.highest_undone = height,
            StateField::Revived(revived) => state.revived = revived,
            StateField::Undone(undone) => state.undone = undone,
            StateField::Rewards(rewards) => state.rewards = rewards,
            StateField::Booked(booked) => state.booked = booked,
            StateField::Outside(outside) => state.outside = outside,
            StateField::Trusted(trusted) => state.trusted = trusted,
            StateField::Splices(splices) => state.splices = splices,
            StateField::Notes(notes) => state.notes = notes,
            StateField::Labels(labels) => state.labels = labels,
        }
    }
    Live::Image(state)
}

impl live::Digest {
    fn record(&self) -> Record<'static> {
        let fields = [
            self.reward.clone().map(DigestField::Reward),
            self.lines.clone().map(DigestField::Lines),
        ];
        Record::Digested(Digest::of(self), fields.into_iter().flatten().collect())
    }
}

impl live::State {
    fn base(&self) -> Box<State> {
        Box::new(State::of(self))
    }

    fn image(&self) -> Record<'static> {
        let mut fields = vec![
            StateField::Awaited(self.awaited.clone()),
            StateField::Books(self.books.clone()),
            StateField::HighestUndone(self.highest_undone),
            StateField::Revived(self.revived.clone()),
            StateField::Undone(self.undone.clone()),
            StateField::Rewards(self.rewards.clone()),
            StateField::Booked(self.booked.clone()),
            StateField::Outside(self.outside.clone()),
        ];
        // Below level 3 there are none.
        if !self.trusted.is_empty() {
            fields.push(StateField::Trusted(self.trusted.clone()));
        }
        // Nor are there splices or notes below level 4.
        if !self.splices.is_empty() {
            fields.push(StateField::Splices(self.splices.clone()));
        }
        if !self.notes.is_empty() {
            fields.push(StateField::Notes(self.notes.clone()));
        }
        if !self.labels.is_empty() {
            fields.push(StateField::Labels(self.labels.clone()));
        }
        Record::StateImage(self.base(), fields)
    }

    /// The record from which a load can start.
    pub(crate) fn checkpoint(&self) -> Vec<u8> {
        bytes(&self.image())
    }
}

#[cfg(test)]
mod tests {
    use picket_golden::value;

    use super::*;

    /// A state with something in every field.
    fn full() -> live::State {
        let (base, awaited, books, highest_undone, revived, undone, rewards, booked) = value(&[]);
        let base = live::State { outside: value(&[]), ..<live::State as From<State>>::from(base) };
        live::State { awaited, books, highest_undone, revived, undone, rewards, booked, ..base }
    }

    fn after(mut state: live::State, records: &[Vec<u8>]) -> live::State {
        records.iter().for_each(|record| state.apply(record).unwrap());
        state
    }

    #[test]
    fn records_have_their_golden_bytes() {
        picket_golden::check::<Record>(include_str!("../golden/records.txt"));
    }

    #[test]
    fn a_checkpoint_restores_all() {
        assert_eq!(after(live::State::default(), &[full().checkpoint()]), full());
    }

    #[test]
    fn a_checkpoint_keeps_the_labels() {
        let labels = Labels::from([(Subject::Channel(ChannelKey(7)), "shop".into())]);
        let mut loaded = live::State::default();
        loaded.apply(&live::State { labels, ..full() }.checkpoint()).unwrap();
        assert_eq!(loaded.memo(ChannelKey(7)), Some("shop"));
    }

    #[test]
    fn a_checkpoint_of_0_6_0_restores_all_that_it_holds_and_takes_nothing_from_a_standby() {
        let state = full();
        let image = (10_u8, state.base(), &state.awaited, &state.undone, &state.rewards);
        let records = [bytes(&image), bytes(&(12_u8, 0_u8, &state.books))];
        let (highest_undone, revived, booked, outside) = Default::default();
        let held = live::State { highest_undone, revived, booked, outside, ..full() };
        assert_eq!(after(live::State::default(), &records), held);
        let standby =
            live::State { booked: BTreeMap::new(), outside: Outside::default(), ..full() };
        assert_eq!(after(standby.clone(), &records), standby);
    }

    #[test]
    fn a_digest_of_0_6_0_keeps_its_reward() {
        let (base, reward) = value::<(Digest, Transaction)>(&[]);
        let read = Live::decode(&bytes(&(1_u8, &base, &reward)), &live::State::default()).unwrap();
        assert_eq!(
            read.encode(),
            bytes(&Record::Digested(base, vec![DigestField::Reward(reward)]))
        );
    }
}
