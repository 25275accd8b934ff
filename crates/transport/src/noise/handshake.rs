//! The three acts of the Noise XK handshake.

use bitcoin::secp256k1::PublicKey;
use bitcoin::secp256k1::constants::PUBLIC_KEY_SIZE;
use ring::digest;

use super::primitives::{self, Key, KeyPair, TAG_BYTES};
use super::{Error, Session};

/// Length of act one, from the initiator.
pub const ACT_ONE_BYTES: usize = 1 + PUBLIC_KEY_SIZE + TAG_BYTES;
/// Length of act two, from the responder.
pub const ACT_TWO_BYTES: usize = ACT_ONE_BYTES;
/// Length of act three, from the initiator.
pub const ACT_THREE_BYTES: usize = ACT_ONE_BYTES + TAG_BYTES;

/// The side that dialled, between act one and act two.
pub struct Initiator {
    transcript: Transcript,
    ephemeral: KeyPair,
}

impl Initiator {
    /// Begins a handshake with the node `remote`, and returns act one.
    pub fn start(remote: &PublicKey, ephemeral: KeyPair) -> (Self, [u8; ACT_ONE_BYTES]) {
        let mut transcript = Transcript::new(remote);
        let act_one = transcript.write_ephemeral(&ephemeral, remote);
        (Self { transcript, ephemeral }, act_one)
    }

    /// Checks act two, and returns the session and act three.
    pub fn finish(
        self,
        local: &KeyPair,
        act_two: &[u8; ACT_TWO_BYTES],
    ) -> Result<(Session, [u8; ACT_THREE_BYTES]), Error> {
        let Self { mut transcript, ephemeral } = self;
        let remote_ephemeral = transcript.read_ephemeral(&ephemeral, act_two)?;

        let mut act_three = [0; ACT_THREE_BYTES];
        let (identity, tag) = act_three[1..].split_at_mut(PUBLIC_KEY_SIZE + TAG_BYTES);
        identity[..PUBLIC_KEY_SIZE].copy_from_slice(&local.public().serialize());
        transcript.seal(identity);
        transcript.mix_key(local, &remote_ephemeral);
        transcript.seal(tag);

        let (chaining_key, sending, receiving) = transcript.split();
        Ok((Session::new(chaining_key, sending, receiving), act_three))
    }
}

/// The side that accepted, between act two and act three.
pub struct Responder {
    transcript: Transcript,
    ephemeral: KeyPair,
}

impl Responder {
    /// Checks act one, and returns act two.
    pub fn start(
        local: &KeyPair,
        ephemeral: KeyPair,
        act_one: &[u8; ACT_ONE_BYTES],
    ) -> Result<(Self, [u8; ACT_TWO_BYTES]), Error> {
        let mut transcript = Transcript::new(&local.public());
        let remote_ephemeral = transcript.read_ephemeral(local, act_one)?;
        let act_two = transcript.write_ephemeral(&ephemeral, &remote_ephemeral);
        Ok((Self { transcript, ephemeral }, act_two))
    }

    /// Checks act three, and returns the session and the initiator's node id.
    pub fn finish(self, act_three: &[u8; ACT_THREE_BYTES]) -> Result<(Session, PublicKey), Error> {
        let Self { mut transcript, ephemeral } = self;
        let (identity, tag) = body_of(act_three)?.split_at(PUBLIC_KEY_SIZE + TAG_BYTES);
        let remote = parse_key(&transcript.open(identity)?)?;
        transcript.mix_key(&ephemeral, &remote);
        transcript.open(tag)?;

        let (chaining_key, receiving, sending) = transcript.split();
        Ok((Session::new(chaining_key, sending, receiving), remote))
    }
}

/// What both sides accumulate: a hash of all that was exchanged, and the keys agreed so far.
struct Transcript {
    hash: digest::Digest,
    chaining_key: Key,
    key: Key,
    counter: u64,
}

impl Transcript {
    fn new(responder: &PublicKey) -> Self {
        let hash = digest::digest(&digest::SHA256, b"Noise_XK_secp256k1_ChaChaPoly_SHA256");
        let chaining_key = hash.as_ref().try_into().expect("SHA-256 gives 32 bytes");
        let mut transcript = Self { hash, chaining_key, key: Key::default(), counter: 0 };
        transcript.mix_hash(b"lightning");
        transcript.mix_hash(&responder.serialize());
        transcript
    }

    /// Acts one and two have the same form: an ephemeral key, and a tag under the agreed secret.
    fn write_ephemeral(&mut self, ephemeral: &KeyPair, remote: &PublicKey) -> [u8; ACT_ONE_BYTES] {
        let mut act = [0; ACT_ONE_BYTES];
        let (key, tag) = act[1..].split_at_mut(PUBLIC_KEY_SIZE);
        key.copy_from_slice(&ephemeral.public().serialize());
        self.mix_hash(key);
        self.mix_key(ephemeral, remote);
        self.seal(tag);
        act
    }

    fn read_ephemeral(&mut self, ours: &KeyPair, act: &[u8]) -> Result<PublicKey, Error> {
        let (key, tag) = body_of(act)?.split_at(PUBLIC_KEY_SIZE);
        let remote_ephemeral = parse_key(key)?;
        self.mix_hash(key);
        self.mix_key(ours, &remote_ephemeral);
        self.open(tag)?;
        Ok(remote_ephemeral)
    }

    fn mix_hash(&mut self, data: &[u8]) {
        let mut context = digest::Context::new(&digest::SHA256);
        context.update(self.hash.as_ref());
        context.update(data);
        self.hash = context.finish();
    }

    fn mix_key(&mut self, ours: &KeyPair, theirs: &PublicKey) {
        self.key = primitives::ratchet(&mut self.chaining_key, &ours.agree(theirs));
        self.counter = 0;
    }

    fn seal(&mut self, sealed: &mut [u8]) {
        primitives::seal(&self.key, self.counter, self.hash.as_ref(), sealed);
        self.counter += 1;
        self.mix_hash(sealed);
    }

    fn open(&mut self, sealed: &[u8]) -> Result<Vec<u8>, Error> {
        let mut text = sealed.to_vec();
        let length =
            primitives::open(&self.key, self.counter, self.hash.as_ref(), &mut text)?.len();
        text.truncate(length);
        self.counter += 1;
        self.mix_hash(sealed);
        Ok(text)
    }

    /// The final chaining key, the initiator's sending key and the responder's.
    fn split(self) -> (Key, Key, Key) {
        let mut initiators = self.chaining_key;
        let responders = primitives::ratchet(&mut initiators, &[]);
        (self.chaining_key, initiators, responders)
    }
}

fn body_of(act: &[u8]) -> Result<&[u8], Error> {
    match act[0] {
        0 => Ok(&act[1..]),
        version => Err(Error::Version(version)),
    }
}

fn parse_key(bytes: &[u8]) -> Result<PublicKey, Error> {
    PublicKey::from_slice(bytes).map_err(|_| Error::PublicKey)
}
