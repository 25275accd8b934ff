//! The wire messages that concern one channel. LDK parses them; this module picks the parser.

use std::borrow::Cow;
use std::sync::Arc;

use bitcoin::secp256k1::PublicKey;
use lightning::ln::msgs;
use lightning::ln::wire::Type;
use lightning::util::ser::LengthReadable;

use crate::failure::MAX_RELAYED_LENGTH;
use crate::tlv::take_field;
use crate::{
    ChannelId, Extras, Failure, Height, HtlcId, Msat, Onion, Outcome, PaymentHash, Preimage,
    SpliceMessage,
};

const ADD: u16 = 128;
const FULFILL: u16 = 130;
const FAIL: u16 = 131;
const FAIL_MALFORMED: u16 = 135;

/// Where the rest of an HTLC update starts, after the channel's id and the HTLC's.
const AFTER_IDS: usize = 32 + 8;

/// How much of a peer's complaint is kept. It is quoted, with escapes, in the log and in our answer,
/// which must fit in a message.
const MAX_COMPLAINT_BYTES: usize = 1_000;

/// A BOLT 2 message, or a BOLT 1 `error` or `warning`.
#[derive(Clone, Debug)]
pub enum Message {
    /// `open_channel`, for [`Opening::accept`](crate::Opening::accept).
    OpenChannel(Box<msgs::OpenChannel>),
    /// `accept_channel`, for an [`Opening`](crate::Opening).
    AcceptChannel(Box<msgs::AcceptChannel>),
    /// `funding_created`, for an [`Opening`](crate::Opening).
    FundingCreated(msgs::FundingCreated),
    /// `funding_signed`, for an [`Opening`](crate::Opening).
    FundingSigned(msgs::FundingSigned),
    /// `channel_ready`.
    ChannelReady(msgs::ChannelReady),
    /// `update_add_htlc`.
    AddHtlc(AddHtlc),
    /// `update_fulfill_htlc`, `update_fail_htlc` or `update_fail_malformed_htlc`.
    RemoveHtlc {
        /// The channel.
        channel_id: ChannelId,
        /// The HTLC, which we offered.
        id: HtlcId,
        /// What the peer says became of it.
        outcome: Outcome,
        /// The tagged fields that were kept.
        extras: Extras,
    },
    /// `update_fee`.
    UpdateFee(msgs::UpdateFee),
    /// `commitment_signed`.
    CommitmentSigned(msgs::CommitmentSigned),
    /// `revoke_and_ack`.
    RevokeAndAck(msgs::RevokeAndACK),
    /// `channel_reestablish`.
    Reestablish(Box<msgs::ChannelReestablish>),
    /// `shutdown`.
    Shutdown(msgs::Shutdown),
    /// `closing_signed`.
    ClosingSigned(msgs::ClosingSigned),
    /// `closing_complete`.
    ClosingComplete(Box<msgs::ClosingComplete>),
    /// `closing_sig`.
    ClosingSig(Box<msgs::ClosingSig>),
    /// One of quiescence or splicing. Only a peer with which both were negotiated may send it.
    Splice(ChannelId, Box<SpliceMessage>),
    /// `error`. Its channel may be [`ChannelId::ALL`].
    Error(msgs::ErrorMessage),
    /// `warning`. Its channel may be [`ChannelId::ALL`].
    Warning(msgs::WarningMessage),
}

/// `update_add_htlc`, with its onion exactly as it arrived.
#[derive(Clone, Debug)]
pub struct AddHtlc {
    /// The channel.
    pub channel_id: ChannelId,
    /// The HTLC's id.
    pub id: HtlcId,
    /// Its amount.
    pub amount: Msat,
    /// The hash that locks it.
    pub hash: PaymentHash,
    /// Its expiry.
    pub expiry: Height,
    /// Its onion.
    pub onion: Arc<Onion>,
    /// The key in that onion, if it is valid. Parsing it again would take a square root.
    pub onion_key: Option<PublicKey>,
    /// Its path key, if it is in a blinded path that began at an earlier node.
    pub path_key: Option<PublicKey>,
    /// Its signals of accountability.
    pub signals: Extras,
}

/// Why bytes are not a [`Message`].
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DecodeError {
    /// Another layer's message or an unknown one. BOLT 1: ignore an odd type, disconnect on even.
    #[error("message type {0} is not known")]
    OtherType(u16),
    /// Refuse it, as for [`Violation::Warn`](crate::Violation::Warn).
    #[error("a message is malformed: {0}")]
    Malformed(String),
}

/// Parses a message's `body`, which follows its 2-byte type, with LDK's parser for `T`.
pub fn read<T: LengthReadable>(mut body: &[u8]) -> Result<T, DecodeError> {
    T::read_from_fixed_length_buffer(&mut body)
        .map_err(|error| DecodeError::Malformed(error.to_string()))
}

/// Parses a message that starts with its 2-byte type.
pub fn decode(bytes: &[u8]) -> Result<Message, DecodeError> {
    let Some((kind, body)) = bytes.split_first_chunk() else {
        return Err(DecodeError::Malformed("it has no type".into()));
    };
    Ok(match u16::from_be_bytes(*kind) {
        1 => {
            let msgs::ErrorMessage { channel_id, data } = decode_complaint(body)?;
            Message::Warning(msgs::WarningMessage { channel_id, data })
        }
        17 => Message::Error(decode_complaint(body)?),
        32 => Message::OpenChannel(Box::new(read(body)?)),
        33 => Message::AcceptChannel(Box::new(read(body)?)),
        34 => Message::FundingCreated(read(body)?),
        35 => Message::FundingSigned(read(body)?),
        36 => Message::ChannelReady(read(body)?),
        38 => Message::Shutdown(read(body)?),
        39 => Message::ClosingSigned(read(body)?),
        40 => Message::ClosingComplete(Box::new(read(body)?)),
        41 => Message::ClosingSig(Box::new(read(body)?)),
        ADD => Message::AddHtlc(decode_add(body)?),
        kind @ (FULFILL | FAIL | FAIL_MALFORMED) => decode_removal(kind, body)?,
        132 => Message::CommitmentSigned(read(body)?),
        133 => Message::RevokeAndAck(read(body)?),
        134 => Message::UpdateFee(read(body)?),
        136 => Message::Reestablish(Box::new(read(body)?)),
        other => {
            let (id, message) = SpliceMessage::decode(other, body)?;
            Message::Splice(id, message.into())
        }
    })
}

/// The channel that a message which [`decode`] found malformed would be about, if any.
pub fn channel_named_by(bytes: &[u8]) -> Option<ChannelId> {
    bytes.get(2..)?.first_chunk().copied().map(ChannelId)
}

/// Reads an `error` or a `warning`. BOLT 1 lets their data be any bytes, and LDK refuses all but
/// UTF-8.
fn decode_complaint(body: &[u8]) -> Result<msgs::ErrorMessage, DecodeError> {
    let (channel_id, mut data): (_, Vec<u8>) = read(body)?;
    data.truncate(MAX_COMPLAINT_BYTES);
    Ok(msgs::ErrorMessage { channel_id, data: String::from_utf8_lossy(&data).into() })
}

// LDK drops an onion's key if it is invalid, and keeps a failure's fields private. So once it has
// accepted a message, which proves the lengths, those fields are read from the bytes.

fn field<const LENGTH: usize>(body: &[u8], offset: usize) -> [u8; LENGTH] {
    *body[offset..].first_chunk().expect("LDK has read this field")
}

/// An update without the odd fields that follow its `fixed` ones. BOLT 1 has us ignore those that we
/// do not use, but LDK has meanings of its own for some and refuses other values.
fn without_odd_fields(body: &[u8], fixed: usize) -> Cow<'_, [u8]> {
    let strip = || {
        let (kept, mut rest) = body.split_at_checked(fixed).filter(|_| body.len() > fixed)?;
        let (mut kept, mut last) = (kept.to_vec(), None);
        while !rest.is_empty() {
            let field = rest;
            let (kind, _) = take_field(&mut rest)?;
            if last.replace(kind) >= Some(kind) {
                return None;
            }
            if kind % 2 == 0 {
                kept.extend(&field[..field.len() - rest.len()]);
            }
        }
        Some(kept)
    };
    strip().map_or(Cow::Borrowed(body), Cow::Owned)
}

fn decode_add(body: &[u8]) -> Result<AddHtlc, DecodeError> {
    const ONION_AT: usize = AFTER_IDS + 8 + 32 + 4;
    let add: msgs::UpdateAddHTLC = read(&without_odd_fields(body, ONION_AT + Onion::LENGTH))?;
    Ok(AddHtlc {
        channel_id: add.channel_id.into(),
        id: HtlcId(add.htlc_id),
        amount: Msat(add.amount_msat),
        hash: PaymentHash(add.payment_hash.0),
        expiry: Height(add.cltv_expiry),
        onion: Arc::new(Onion(field(body, ONION_AT))),
        onion_key: add.onion_routing_packet.public_key.ok(),
        path_key: add.blinding_point,
        signals: crate::accountable::read(&body[ONION_AT + Onion::LENGTH..]),
    })
}

fn decode_removal(kind: u16, body: &[u8]) -> Result<Message, DecodeError> {
    let (outcome, fixed) = match kind {
        FULFILL => {
            let fulfill: msgs::UpdateFulfillHTLC = read(&without_odd_fields(body, AFTER_IDS + 32))?;
            (Outcome::Fulfilled(Preimage(fulfill.payment_preimage.0)), AFTER_IDS + 32)
        }
        FAIL => {
            let length = body.get(AFTER_IDS..).and_then(<[u8]>::first_chunk);
            let length = length.map_or(0, |bytes| usize::from(u16::from_be_bytes(*bytes)));
            read::<msgs::UpdateFailHTLC>(&without_odd_fields(body, AFTER_IDS + 2 + length))?;
            let reason = body[AFTER_IDS + 2..].iter().take(length.min(MAX_RELAYED_LENGTH));
            (
                Outcome::Failed(Failure::Downstream(reason.copied().collect())),
                AFTER_IDS + 2 + length,
            )
        }
        _ => {
            let code = read::<msgs::UpdateFailMalformedHTLC>(body)?.failure_code;
            (
                Outcome::Failed(Failure::Malformed { code, onion_hash: field(body, AFTER_IDS) }),
                body.len(),
            )
        }
    };
    let id = HtlcId(u64::from_be_bytes(field(body, 32)));
    let extras = Extras::kept(&outcome, &body[fixed..]);
    Ok(Message::RemoveHtlc { channel_id: ChannelId(field(body, 0)), id, outcome, extras })
}

impl Message {
    /// The channel that it names: the temporary id until `funding_signed`.
    pub fn channel_id(&self) -> ChannelId {
        match self {
            Message::OpenChannel(open) => open.common_fields.temporary_channel_id.into(),
            Message::AcceptChannel(accept) => accept.common_fields.temporary_channel_id.into(),
            Message::FundingCreated(created) => created.temporary_channel_id.into(),
            Message::FundingSigned(signed) => signed.channel_id.into(),
            Message::ChannelReady(ready) => ready.channel_id.into(),
            Message::AddHtlc(add) => add.channel_id,
            Message::RemoveHtlc { channel_id, .. } => *channel_id,
            Message::UpdateFee(update) => update.channel_id.into(),
            Message::CommitmentSigned(signed) => signed.channel_id.into(),
            Message::RevokeAndAck(revoke) => revoke.channel_id.into(),
            Message::Reestablish(reestablish) => reestablish.channel_id.into(),
            Message::Shutdown(shutdown) => shutdown.channel_id.into(),
            Message::ClosingSigned(signed) => signed.channel_id.into(),
            Message::ClosingComplete(offer) => offer.channel_id.into(),
            Message::ClosingSig(answer) => answer.channel_id.into(),
            Message::Splice(id, _) => *id,
            Message::Error(error) => error.channel_id.into(),
            Message::Warning(warning) => warning.channel_id.into(),
        }
    }
}

/// Any of LDK's messages as it goes on the wire, with its 2-byte type.
pub fn encode(message: &impl Type) -> Vec<u8> {
    // Room for a revocation, or a signature with two HTLCs.
    let mut bytes = Vec::with_capacity(256);
    bytes.extend(message.type_id().to_be_bytes());
    message.write(&mut bytes).expect("writing to a vector cannot fail");
    bytes
}

/// An `error`, which makes the peer force-close the channel.
pub fn error(channel_id: ChannelId, text: &str) -> Vec<u8> {
    encode(&msgs::ErrorMessage { channel_id: channel_id.into(), data: text.into() })
}

/// The answer to a `channel_reestablish` that says its channel has had no update, which says the
/// same. `None` if it says otherwise.
pub fn unused_too(theirs: &msgs::ChannelReestablish) -> Option<Vec<u8>> {
    let numbers = (theirs.next_local_commitment_number, theirs.next_remote_commitment_number);
    let ours = msgs::ChannelReestablish {
        your_last_per_commitment_secret: [0; 32],
        next_funding: None,
        my_current_funding_locked: None,
        ..theirs.clone()
    };
    (numbers == (1, 0) && theirs.my_current_funding_locked.is_none()).then(|| encode(&ours))
}

/// A `warning`, which the peer only logs.
pub fn warning(channel_id: ChannelId, text: &str) -> Vec<u8> {
    encode(&msgs::WarningMessage { channel_id: channel_id.into(), data: text.into() })
}

fn encode_update(kind: u16, channel_id: ChannelId, id: HtlcId, fields: &[&[u8]]) -> Vec<u8> {
    [&[&kind.to_be_bytes()[..], &channel_id.0, &id.0.to_be_bytes()], fields].concat().concat()
}

pub(crate) fn encode_add(
    channel: ChannelId,
    htlc: &crate::OutgoingHtlc,
    onion: &Onion,
    extras: &Extras,
) -> Vec<u8> {
    let (amount, expiry) = (htlc.amount.0.to_be_bytes(), htlc.expiry.0.to_be_bytes());
    encode_update(
        ADD,
        channel,
        htlc.id,
        &[&amount, &htlc.hash.0, &expiry, &onion.0, extras.bytes()],
    )
}

pub(crate) fn encode_fulfill(
    channel: ChannelId,
    id: HtlcId,
    preimage: &Preimage,
    extras: &Extras,
) -> Vec<u8> {
    encode_update(FULFILL, channel, id, &[&preimage.0, extras.bytes()])
}

pub(crate) fn encode_fail(
    channel: ChannelId,
    id: HtlcId,
    reason: &[u8],
    extras: &Extras,
) -> Vec<u8> {
    encode_update(
        FAIL,
        channel,
        id,
        &[&(reason.len() as u16).to_be_bytes(), reason, extras.bytes()],
    )
}

pub(crate) fn encode_malformed(channel: ChannelId, id: HtlcId, code: u16, hash: &[u8]) -> Vec<u8> {
    encode_update(FAIL_MALFORMED, channel, id, &[hash, &code.to_be_bytes()])
}
