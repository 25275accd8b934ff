//! BOLT 8: the handshake and the encrypted framing, without I/O.
//!
//! ```
//! use picket_transport::noise::{Initiator, KeyPair, Responder};
//!
//! let (alice, bob) = (KeyPair::random(), KeyPair::random());
//! let (initiator, act_one) = Initiator::start(&bob.public(), KeyPair::random());
//! let (responder, act_two) = Responder::start(&bob, KeyPair::random(), &act_one)?;
//! let (mut at_alice, act_three) = initiator.finish(&alice, &act_two)?;
//! let (mut at_bob, caller) = responder.finish(&act_three)?;
//! assert_eq!(caller, alice.public());
//!
//! let mut wire = Vec::new();
//! at_alice.encryptor.encrypt(b"hello", &mut wire)?;
//! assert_eq!(at_bob.decryptor.decrypt(&mut &wire[..])?.unwrap(), b"hello");
//! # Ok::<(), picket_transport::noise::Error>(())
//! ```

mod framing;
mod handshake;
mod primitives;

pub use framing::{Decryptor, Encryptor, MAX_MESSAGE_BYTES, Session};
pub(crate) use framing::{FRAME_BYTES, Frame, KeyUses, Keys, Tag};
pub use handshake::{ACT_ONE_BYTES, ACT_THREE_BYTES, ACT_TWO_BYTES, Initiator, Responder};
pub use primitives::KeyPair;

/// Why a handshake or a frame was refused. The connection cannot be used afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The first byte of an act was not zero.
    #[error("unknown handshake version {0}")]
    Version(u8),
    /// An act carried bytes that are not a point on the curve.
    #[error("the handshake carried an invalid public key")]
    PublicKey,
    /// The bytes were altered, or were meant for another node id.
    #[error("authentication failed: the bytes were altered or meant for another node")]
    Authentication,
    /// The plaintext does not fit in a frame.
    #[error("a message of {0} bytes exceeds the limit of 65,535")]
    TooLong(usize),
}
