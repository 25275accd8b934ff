//! The tunnel's datagrams: an instance's id, one [`Message`] or several with packets, and an HMAC of all that.
//!
//! Each instance has a key of its own for each relay. Nothing is encrypted, since the packets are as
//! the internet sees them. A copy of a datagram does no more than a copy of its packet would.

use picket_entry::{Answer, Greeting, Permit, Proof};
use picket_log::HolderId;
use ring::hmac;
use serde::{Deserialize, Serialize};

use super::MTU;

const TAG_BYTES: usize = 32;
/// With the headers of UDP and IP, it is 100 bytes longer than its packet.
const LONGEST: usize = MTU + 72;
/// What that leaves for messages.
pub(super) const ROOM: usize = LONGEST - size_of::<HolderId>() - TAG_BYTES;

/// Sent by variant position between releases: add new variants only at the end.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Message<'a> {
    Greeting(Greeting),
    Answer(Answer),
    Inbound {
        proof: Option<Proof>,
        #[serde(with = "serde_bytes")]
        packet: &'a [u8],
    },
    Outbound {
        permit: Permit,
        #[serde(with = "serde_bytes")]
        packet: &'a [u8],
    },
    // A successor has its sockets, and asks for the packets that nobody has acknowledged.
    Replay,
    Replayed {
        #[serde(with = "serde_bytes")]
        packet: &'a [u8],
    },
}

impl<'a> Message<'a> {
    pub fn packet(&self) -> Option<&'a [u8]> {
        match *self {
            Self::Inbound { packet, .. }
            | Self::Outbound { packet, .. }
            | Self::Replayed { packet } => Some(packet),
            Self::Greeting(_) | Self::Answer(_) | Self::Replay => None,
        }
    }

    pub fn append_to(&self, bytes: Vec<u8>) -> Vec<u8> {
        postcard::to_extend(self, bytes).expect("a vector has room")
    }
}

/// What one instance and one relay share.
#[derive(Clone)]
pub struct Key {
    pub(super) holder: HolderId,
    key: hmac::Key,
}

impl Key {
    /// The key of the instance `holder`, from the cluster's `secret` and what the relay has `granted`.
    pub fn new(holder: HolderId, secret: &[u8; 32], granted: &[u8; 32]) -> Self {
        Self { holder, key: hmac::Key::new(hmac::HMAC_SHA256, &[*secret, *granted].concat()) }
    }

    pub(super) fn seal(&self, message: &Message) -> Vec<u8> {
        let mut bytes = message.append_to(Vec::new());
        if let Message::Greeting(Greeting { is_padded: true, .. })
        | Message::Answer(Answer { is_padded: true, .. }) = message
        {
            bytes.resize(ROOM, 0);
        }
        self.seal_bytes(&bytes)
    }

    pub(super) fn seal_bytes(&self, messages: &[u8]) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(LONGEST);
        datagram.extend(self.holder.0);
        datagram.extend_from_slice(messages);
        datagram.extend_from_slice(hmac::sign(&self.key, &datagram).as_ref());
        datagram
    }

    /// Its messages, if it is authentic. After one without a packet come only padding and later releases' fields.
    pub(super) fn open<'a>(
        &self,
        datagram: &'a [u8],
    ) -> impl Iterator<Item = Message<'a>> + use<'a> {
        let mut rest = datagram.split_last_chunk::<TAG_BYTES>().and_then(|(signed, tag)| {
            hmac::verify(&self.key, signed, tag).ok()?;
            signed.get(size_of::<HolderId>()..)
        });
        std::iter::from_fn(move || {
            let (message, after) = postcard::take_from_bytes::<Message>(rest.take()?).ok()?;
            rest = message.packet().and(Some(after));
            Some(message)
        })
    }
}

/// The instance whose key a datagram claims.
pub(super) fn holder(datagram: &[u8]) -> Option<HolderId> {
    datagram.first_chunk().copied().map(HolderId)
}

#[cfg(test)]
mod tests {
    use picket_entry::RelayId;
    use picket_log::Epoch;

    use super::*;

    fn key(secret: u8, granted: u8) -> Key {
        Key::new(HolderId([1; 8]), &[secret; 32], &[granted; 32])
    }

    #[test]
    fn only_an_unchanged_datagram_opens_and_only_with_the_secret_and_the_grant() {
        let message = Message::Inbound { proof: None, packet: b"packet" };
        let datagram = key(1, 1).seal(&message);
        assert_eq!(Vec::from_iter(key(1, 1).open(&datagram)), [message]);
        assert_eq!(key(1, 2).open(&datagram).chain(key(2, 1).open(&datagram)).next(), None);
        for at in 0..datagram.len() {
            let mut changed = datagram.clone();
            changed[at] ^= 1;
            assert_eq!(
                key(1, 1).open(&changed).chain(key(1, 1).open(&datagram[..at])).next(),
                None
            );
        }
    }

    #[test]
    fn older_greetings_and_answers_lack_the_last_fields_and_open() {
        for (variant, fields, added) in [(0, 7, 6), (0, 8, 5), (1, 16, 6), (1, 21, 1)] {
            let old = [vec![variant], vec![0; fields]].concat();
            let message: Message = postcard::from_bytes(&old).unwrap();
            assert_eq!(postcard::to_stdvec(&message).unwrap(), [old, vec![0; added]].concat());
        }
    }

    #[test]
    fn no_datagram_is_longer_than_a_padded_greeting() {
        let permit = Permit { epoch: Epoch(!0), relay: RelayId([0; 8]), until_ns: u64::MAX };
        assert!(key(0, 0).seal(&Message::Outbound { permit, packet: &[0; MTU] }).len() <= LONGEST);
    }
}
