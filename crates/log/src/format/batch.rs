//! A batch: the next piece of the record stream, encrypted and chained to the batch before.
//!
//! It is a header in the clear, the ciphertext, and a 16-byte tag. The tag covers the header and
//! the previous batch's tag, so it is also the link of a keyed hash chain. Each holder has its own
//! key and seals each sequence once, so the sequence serves as the nonce, even on a store that
//! was rolled back.

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce};
use ring::hkdf;
use serde::{Deserialize, Serialize};

use super::VERSION;
use crate::{Epoch, HolderId, Sequence};

/// A link of the hash chain. The link before the first batch is all zeros.
pub type Link = [u8; 16];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Header {
    pub epoch: Epoch,
    pub holder: HolderId,
    pub anchor: Anchor,
    /// Set if this batch completes a checkpoint.
    pub finishes: Option<Finished>,
}

/// Whether a checkpoint begins with a batch. It then has the previous link, since the batch before may be deleted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Anchor {
    None,
    Whole(Link),
    /// A load reads these earlier checkpoints first, of which the first is whole. From level 2.
    Partial(Link, Vec<Span>),
}

impl Anchor {
    fn link(&self) -> Option<Link> {
        match self {
            Self::None => None,
            Self::Whole(link) | Self::Partial(link, _) => Some(*link),
        }
    }

    pub fn kept(&self) -> Option<&[Span]> {
        match self {
            Self::None => None,
            Self::Whole(_) => Some(&[]),
            Self::Partial(_, kept) => Some(kept),
        }
    }
}

/// The batches of one checkpoint, from its mark to its finish.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Span {
    pub first: Sequence,
    pub last: Sequence,
    /// That of the last.
    pub link: Link,
    pub bytes: u64,
}

impl Span {
    pub fn batches(&self) -> std::ops::Range<Sequence> {
        self.first..Sequence(self.last.0 + 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Finished {
    pub start: Sequence,
    pub image_bytes: u64,
}

pub(crate) struct Opened {
    pub header: Header,
    pub payload: Vec<u8>,
    pub link: Link,
}

pub(crate) struct Cipher {
    secret: hkdf::Prk,
    latest: Option<(HolderId, LessSafeKey)>,
}

impl Cipher {
    pub fn new(key: &[u8; 32]) -> Self {
        let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, b"picket log batches").extract(key);
        Self { secret, latest: None }
    }

    /// The stored form of a batch, and its link.
    pub fn seal(
        &mut self,
        sequence: Sequence,
        previous: Link,
        header: Header,
        payload: &[u8],
    ) -> (Vec<u8>, Link) {
        let mut value = postcard::to_stdvec(&(VERSION, &header)).expect("headers serialize");
        let (header_bytes, context) = (value.len(), context(&value, previous));
        value.reserve_exact(payload.len() + size_of::<Link>());
        value.extend_from_slice(payload);
        let tag = self
            .key_of(header.holder)
            .seal_in_place_separate_tag(nonce(sequence), context, &mut value[header_bytes..])
            .expect("a batch is far below the cipher's limit");
        value.extend_from_slice(tag.as_ref());
        (value, tag.as_ref().try_into().expect("the tag has 16 bytes"))
    }

    /// Verifies and decrypts a batch. With no `previous` link it must begin a checkpoint.
    pub fn open(
        &mut self,
        sequence: Sequence,
        previous: Option<Link>,
        value: &[u8],
    ) -> Option<Opened> {
        let ((VERSION, header), sealed) = postcard::take_from_bytes::<(u8, Header)>(value).ok()?
        else {
            return None;
        };
        let context =
            context(&value[..value.len() - sealed.len()], previous.or(header.anchor.link())?);
        let link = *sealed.last_chunk()?;
        let mut payload = sealed.to_vec();
        let key = self.key_of(header.holder);
        let payload_bytes = key.open_in_place(nonce(sequence), context, &mut payload).ok()?.len();
        payload.truncate(payload_bytes);
        Some(Opened { header, payload, link })
    }

    fn key_of(&mut self, holder: HolderId) -> &LessSafeKey {
        self.latest.take_if(|(latest, _)| *latest != holder);
        let derive = || {
            let info = [&holder.0[..]];
            let key = self.secret.expand(&info, &CHACHA20_POLY1305).expect("a key is short");
            (holder, LessSafeKey::new(key.into()))
        };
        &self.latest.get_or_insert_with(derive).1
    }
}

fn context(header: &[u8], previous: Link) -> Aad<Vec<u8>> {
    Aad::from([header, &previous].concat())
}

fn nonce(sequence: Sequence) -> Nonce {
    let mut nonce = [0; 12];
    nonce[4..].copy_from_slice(&sequence.0.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: Header =
        Header { epoch: Epoch(3), holder: HolderId([7; 8]), anchor: Anchor::None, finishes: None };

    #[test]
    fn a_batch_opens_only_with_its_key_in_its_place() {
        let mut cipher = Cipher::new(&[1; 32]);
        let (value, link) = cipher.seal(Sequence(9), [2; 16], HEADER, b"secret");
        assert_eq!(value.len(), b"secret".len() + 28);
        assert!(!value.windows(6).any(|window| window == b"secret"));

        let opened = cipher.open(Sequence(9), Some([2; 16]), &value).unwrap();
        assert_eq!(
            (opened.header, &opened.payload[..], opened.link),
            (HEADER, &b"secret"[..], link)
        );
        assert!(cipher.open(Sequence(10), Some([2; 16]), &value).is_none());
        assert!(cipher.open(Sequence(9), Some([3; 16]), &value).is_none());
        assert!(cipher.open(Sequence(9), None, &value).is_none());
        assert!(Cipher::new(&[2; 32]).open(Sequence(9), Some([2; 16]), &value).is_none());
    }

    #[test]
    fn a_sealed_batch_has_its_golden_bytes() {
        let (value, _) = Cipher::new(&[1; 32]).seal(Sequence(9), [2; 16], HEADER, b"secret");
        assert_eq!(picket_golden::text(&value), include_str!("../../golden/batch.txt").trim());
    }

    #[test]
    fn every_flipped_bit_and_every_cut_is_noticed() {
        let mut cipher = Cipher::new(&[1; 32]);
        let finishes = Some(Finished { start: Sequence(9), image_bytes: 300 });
        let header = Header { anchor: Anchor::Whole([2; 16]), finishes, ..HEADER };
        let (value, _) = cipher.seal(Sequence(9), [2; 16], header, b"secret");
        assert!(cipher.open(Sequence(9), None, &value).is_some());
        for bit in 0..value.len() * 8 {
            let mut damaged = value.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(cipher.open(Sequence(9), None, &damaged).is_none());
            assert!(cipher.open(Sequence(9), None, &value[..bit / 8]).is_none());
        }
    }

    #[test]
    fn headers_have_their_golden_bytes() {
        picket_golden::check::<Header>(include_str!("../../golden/headers.txt"));
    }
}
