//! Messages after the handshake: a sealed length, then a sealed body.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::Error;
use super::primitives::{self, Key, TAG_BYTES};

/// The longest message that a frame can carry, its type included.
pub const MAX_MESSAGE_BYTES: usize = u16::MAX as usize;

const HEADER_BYTES: usize = size_of::<u16>() + TAG_BYTES;
/// What a frame adds to its message.
pub(crate) const FRAME_BYTES: usize = HEADER_BYTES + TAG_BYTES;
const USES_PER_KEY: KeyUses = KeyUses(1000);

/// The end of a frame, which authenticates its message.
pub(crate) type Tag = [u8; TAG_BYTES];

/// The two directions of a connection whose handshake is complete.
pub struct Session {
    /// For what we send.
    pub encryptor: Encryptor,
    /// For what we receive.
    pub decryptor: Decryptor,
}

impl Session {
    pub(super) fn new(chaining_key: Key, sending: Key, receiving: Key) -> Self {
        Self::at([sending, receiving].map(|key| Keys { chaining_key, key }), Default::default())
    }

    /// A session between two frames, from the state of its encryptor and then its decryptor.
    pub(crate) fn at(keys: [Keys; 2], uses: [KeyUses; 2]) -> Self {
        let [sending, receiving] =
            [0, 1].map(|way| RotatingKey { keys: keys[way], uses: uses[way] });
        Self {
            encryptor: Encryptor(sending),
            decryptor: Decryptor { key: receiving, frame: Frame::default() },
        }
    }
}

/// One direction's secrets, which change every 500 messages.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Keys {
    chaining_key: Key,
    key: Key,
}

/// How many nonces of a key are spent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct KeyUses(u16);

impl fmt::Debug for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Keys(..)")
    }
}

/// Turns messages into frames.
pub struct Encryptor(RotatingKey);

impl Encryptor {
    pub(crate) fn state(&self) -> (Keys, KeyUses) {
        (self.0.keys, self.0.uses)
    }

    /// Another at the same place. At most one of the two may have a frame for it sent.
    pub(crate) fn fork(&self) -> Self {
        Self(RotatingKey { ..self.0 })
    }

    /// Passes over the nonces of one frame.
    pub(crate) fn skip(&mut self) {
        self.0.next_use();
        self.0.next_use();
    }

    /// Appends the frame for `message` to `wire`.
    pub fn encrypt(&mut self, message: &[u8], wire: &mut Vec<u8>) -> Result<(), Error> {
        let length = u16::try_from(message.len()).map_err(|_| Error::TooLong(message.len()))?;
        wire.reserve(FRAME_BYTES + message.len());
        for part in [&length.to_be_bytes(), message] {
            let start = wire.len();
            wire.extend_from_slice(part);
            wire.extend_from_slice(&[0; TAG_BYTES]);
            let (key, counter) = self.0.next_use();
            primitives::seal(&key, counter, &[], &mut wire[start..]);
        }
        Ok(())
    }
}

/// Turns a byte stream, cut anywhere, into messages. It holds no buffer between frames.
pub struct Decryptor {
    key: RotatingKey,
    frame: Frame,
}

/// What has come of a frame that is not whole yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Frame {
    /// The sealed length of the body, once the header has been read.
    pub body_bytes: Option<u32>,
    /// Of the header, or else of the body.
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
}

impl Frame {
    pub fn is_empty(&self) -> bool {
        self.body_bytes.is_none() && self.bytes.is_empty()
    }
}

impl Decryptor {
    pub(crate) fn state(&self) -> (Keys, KeyUses, &Frame) {
        (self.key.keys, self.key.uses, &self.frame)
    }

    /// Goes on in the middle of `frame`.
    pub(crate) fn within(self, frame: Frame) -> Self {
        Self { frame, ..self }
    }

    /// Consumes `input` up to the end of the next message and returns it. Returns `None` after
    /// taking all of `input` if the message is not complete yet.
    pub fn decrypt(&mut self, input: &mut &[u8]) -> Result<Option<Vec<u8>>, Error> {
        let Frame { body_bytes, bytes } = &mut self.frame;
        loop {
            let wanted = body_bytes.map_or(HEADER_BYTES, |bytes| bytes as usize);
            let (taken, rest) = input.split_at(input.len().min(wanted - bytes.len()));
            bytes.extend_from_slice(taken);
            *input = rest;
            if bytes.len() < wanted {
                return Ok(None);
            }

            let (key, counter) = self.key.next_use();
            let text = primitives::open(&key, counter, &[], bytes)?;
            if body_bytes.take().is_some() {
                bytes.truncate(wanted - TAG_BYTES);
                return Ok(Some(std::mem::take(bytes)));
            }
            *body_bytes =
                Some(u32::from(u16::from_be_bytes([text[0], text[1]])) + TAG_BYTES as u32);
            bytes.clear();
        }
    }
}

struct RotatingKey {
    keys: Keys,
    uses: KeyUses,
}

impl RotatingKey {
    fn next_use(&mut self) -> (Key, u64) {
        let Keys { chaining_key, key } = &mut self.keys;
        if self.uses == USES_PER_KEY {
            *key = primitives::ratchet(chaining_key, key);
            self.uses = KeyUses(0);
        }
        self.uses.0 += 1;
        (*key, u64::from(self.uses.0 - 1))
    }
}
