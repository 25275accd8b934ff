//! The messages of a stream that its peer may lack, in a form from which a successor gets the same bytes.
//!
//! The cipher has no choices to make, so the log has only the keys and the plain text. It does not even
//! have that of a channel's updates, which the channel can make again until the peer has answered them.

use std::collections::VecDeque;

use picket_sabotage::sabotaged;
use serde::{Deserialize, Serialize};

use super::text::Text;
use crate::noise::{self, Encryptor, FRAME_BYTES, KeyUses, Keys, Tag};

/// What the log takes for a message, beside its text.
const ENTRY_BYTES: usize = 4;
/// Sealing even an empty message takes as long as so many bytes.
const LEAST_CHARGED_BYTES: usize = 128;

/// One message. Stored by variant position: add new variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Said {
    Text(Text),
    /// So many zeros follow the text, as in a pong.
    Padded(Text, u16),
    /// The update that gives this `tag` at this place, so no other can be taken for it. The `hint`
    /// saves trying most of them.
    Update {
        bytes: u16,
        hint: [u8; 2],
        tag: Tag,
    },
    /// A [phrase](super::phrases) from before the start of this reader's log.
    Unknown,
}

impl Said {
    fn of(message: Vec<u8>, frame: &[u8]) -> Self {
        match (&message[..], hint(&message)) {
            (_, Some(hint)) => Self::Update { bytes: message.len() as u16, hint, tag: tag(frame) },
            ([0, 18 | 19, ..], _) => {
                let zeros = message.iter().rev().take_while(|byte| **byte == 0).count();
                Self::Padded(message[..message.len() - zeros].into(), zeros as u16)
            }
            _ => Self::Text(message[..].into()),
        }
    }

    /// Its text, if other peers are likely to be sent the same: all from gossip's types up.
    pub fn as_gossip(&self) -> Option<&Text> {
        if let Self::Text(text) = self {
            Some(text).filter(|it| it.first() > Some(&0))
        } else {
            None
        }
    }

    pub fn stored_bytes(&self) -> usize {
        match self {
            Self::Text(text) | Self::Padded(text, _) => ENTRY_BYTES + text.len(),
            Self::Update { .. } | Self::Unknown => ENTRY_BYTES + size_of::<Tag>(),
        }
    }

    /// What it counts for. A successor must encrypt all that is kept before it serves anyone, and a
    /// peer can ask for any number of pongs, where slots bound the updates.
    pub fn charged_bytes(&self) -> usize {
        match self {
            Self::Text(_) | Self::Padded(..) => self.wire_bytes().max(LEAST_CHARGED_BYTES),
            Self::Update { .. } | Self::Unknown => self.stored_bytes(),
        }
    }

    fn wire_bytes(&self) -> usize {
        FRAME_BYTES
            + match self {
                Self::Text(text) => text.len(),
                Self::Padded(text, zeros) => text.len() + usize::from(*zeros),
                Self::Update { bytes, .. } => usize::from(*bytes),
                Self::Unknown => unreachable!("a transcript begins after it"),
            }
    }

    /// Its frame, by an encryptor that stands before it.
    fn frame(&self, encryptor: &Encryptor, updates: &[Vec<u8>]) -> Option<Vec<u8>> {
        let seal = |message: &[u8]| {
            let mut frame = Vec::new();
            encryptor.fork().encrypt(message, &mut frame).ok().map(|()| frame)
        };
        match self {
            Self::Text(text) => seal(text),
            Self::Padded(text, zeros) => seal(&[text, &vec![0; usize::from(*zeros)][..]].concat()),
            Self::Update { bytes, hint: wanted, tag: logged } => (updates.iter())
                .filter(|it| it.len() == usize::from(*bytes) && hint(it) == Some(*wanted))
                .filter_map(|it| seal(it))
                .find(|frame| tag(frame) == *logged || sabotaged("ignore_tags")),
            Self::Unknown => None,
        }
    }
}

/// For a message that adds, fulfils or fails an HTLC, a byte each of the channel's id and of the HTLC's.
fn hint(message: &[u8]) -> Option<[u8; 2]> {
    let [0, 128 | 130 | 131, channel, ..] = message else { return None };
    Some([*channel, *message.get(41)?])
}

fn tag(frame: &[u8]) -> Tag {
    *frame.last_chunk().expect("a frame ends with its tag")
}

pub(crate) struct Transcript {
    /// It stands before the first of the `messages`, and never encrypts.
    first: Encryptor,
    next: Encryptor,
    messages: VecDeque<Said>,
    wire_bytes: usize,
    charged_bytes: usize,
    /// That of the last frame, whether or not its message is still kept.
    pub last_byte: Option<u8>,
}

impl Transcript {
    pub fn new(next: Encryptor) -> Self {
        let (messages, wire_bytes, charged_bytes, last_byte) = Default::default();
        Self { first: next.fork(), next, messages, wire_bytes, charged_bytes, last_byte }
    }

    /// Goes on from a predecessor's `messages`, and gives their frames. Both begin after the last
    /// message that cannot be made again, which the peer must then have.
    pub fn retell(
        first: Encryptor,
        messages: &VecDeque<Said>,
        updates: impl FnOnce() -> Vec<Vec<u8>>,
    ) -> (Self, Vec<u8>) {
        let has_update = messages.iter().any(|it| matches!(it, Said::Update { .. }));
        let updates = if has_update { updates() } else { Vec::new() };
        let (mut this, mut wire) = (Self::new(first), Vec::new());
        for said in messages {
            let frame = said.frame(&this.next, &updates);
            this.next.skip();
            match frame {
                Some(frame) => {
                    wire.extend(frame);
                    this.push(said.clone());
                }
                None => (this, wire) = (Self::new(this.next), Vec::new()),
            }
        }
        this.last_byte = wire.last().copied();
        (this, wire)
    }

    /// Appends the frame for `message` to `wire`.
    pub fn say(&mut self, message: Vec<u8>, wire: &mut Vec<u8>) -> Result<(), noise::Error> {
        self.next.encrypt(&message, wire)?;
        self.push(Said::of(message, wire));
        self.last_byte = wire.last().copied();
        Ok(())
    }

    fn push(&mut self, said: Said) {
        self.wire_bytes += said.wire_bytes();
        self.charged_bytes += said.charged_bytes();
        self.messages.push_back(said);
    }

    /// Forgets the messages before the last `unacknowledged` bytes, and more until the rest fits the `room`.
    pub fn trim(&mut self, unacknowledged: usize, room: usize) {
        while let Some(said) = self.messages.pop_front_if(|first| {
            self.wire_bytes - first.wire_bytes() >= unacknowledged || self.charged_bytes > room
        }) {
            self.wire_bytes -= said.wire_bytes();
            self.charged_bytes -= said.charged_bytes();
            self.first.skip();
        }
        // A burst must not keep its memory.
        self.messages.shrink_to(8.max(2 * self.messages.len()));
    }

    /// The keys for the first message.
    pub fn start(&self) -> (Keys, KeyUses) {
        self.first.state()
    }

    pub fn messages(&self) -> &VecDeque<Said> {
        &self.messages
    }

    pub fn wire_bytes(&self) -> usize {
        self.wire_bytes
    }

    pub fn charged_bytes(&self) -> usize {
        self.charged_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::noise::Session;

    fn encryptor((keys, uses): (Keys, KeyUses)) -> Encryptor {
        Session::at([keys; 2], [uses; 2]).encryptor
    }

    /// All have one hint and one length.
    fn update(fill: u8) -> Vec<u8> {
        [&[0, 128][..], &[0; 40], &[fill; 1_400]].concat()
    }

    fn transcript_of(messages: &[Vec<u8>]) -> (Transcript, Vec<u8>) {
        let (mut transcript, mut wire) = (Transcript::new(encryptor(Default::default())), vec![]);
        messages.iter().for_each(|it| transcript.say(it.clone(), &mut wire).unwrap());
        (transcript, wire)
    }

    fn retell(logged: &Transcript, updates: &[Vec<u8>]) -> (Transcript, Vec<u8>) {
        Transcript::retell(encryptor(logged.start()), logged.messages(), || updates.to_vec())
    }

    #[test]
    fn a_successor_gets_the_same_bytes_from_any_point_and_across_new_keys() {
        let kinds = |n: usize| match n % 3 {
            0 => update(n as u8),
            1 => [&[0, 19, 4, 0][..], &[0; 1_024]].concat(),
            _ => vec![1, n as u8],
        };
        let (mut logged, wire) = transcript_of(&Vec::from_iter((0..1_100).map(kinds)));
        assert!(logged.messages().iter().map(Said::stored_bytes).sum::<usize>() < wire.len() / 50);
        let updates = Vec::from_iter((0..=255).map(update));
        for unacknowledged in [wire.len() * 3 / 5, 2_000, 1, 0] {
            logged.trim(unacknowledged, usize::MAX);
            let (successor, again) = retell(&logged, &updates);
            assert!(wire.ends_with(&again));
            assert!((unacknowledged..unacknowledged + 1_476).contains(&again.len()));
            assert_eq!(successor.next.state(), logged.next.state());
        }
    }

    #[test]
    fn unread_pongs_leave_a_successor_no_more_to_send_than_the_room() {
        for (zeros, most) in [(60_000, 1), (0, 512)] {
            let pong = [&[0, 19][..], &u16::to_be_bytes(zeros), &vec![0; zeros.into()]].concat();
            let (mut logged, wire) = transcript_of(&vec![pong; 2 * most + 1]);
            logged.trim(wire.len(), 64 << 10);
            assert_eq!(logged.messages().len(), most);
        }
    }

    #[test]
    fn an_update_that_comes_out_differently_is_not_sent_and_neither_is_what_came_before() {
        let (logged, wire) = transcript_of(&[vec![0, 133], update(1), vec![0, 132]]);
        let (successor, again) = retell(&logged, &[update(2)]);
        assert_eq!(again, wire[wire.len() - FRAME_BYTES - 2..]);
        assert_eq!(successor.next.state(), logged.next.state());
        assert_eq!(retell(&successor, &[]).1, again);
    }
}
