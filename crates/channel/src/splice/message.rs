//! The wire messages of quiescence, interactive transactions and splicing.

use lightning::ln::msgs;

use crate::message::read;
use crate::{ChannelId, DecodeError, tlv};

/// We only ever add confirmed coins. LDK's parser of replacements does not know this field.
const REQUIRE_CONFIRMED_INPUTS: u64 = 2;

/// A message that only peers that splice exchange.
#[derive(Clone, Debug)]
pub enum SpliceMessage {
    /// `stfu`.
    Stfu(msgs::Stfu),
    /// `splice_init`.
    Init(msgs::SpliceInit),
    /// `splice_ack`.
    Ack(msgs::SpliceAck),
    /// `tx_init_rbf`.
    InitRbf(msgs::TxInitRbf),
    /// `tx_ack_rbf`.
    AckRbf(msgs::TxAckRbf),
    /// `tx_add_input`, or `None` for one that cannot be read, as that only ends the splice.
    AddInput(Option<msgs::TxAddInput>),
    /// `tx_add_output`.
    AddOutput(msgs::TxAddOutput),
    /// `tx_remove_input`.
    RemoveInput(msgs::TxRemoveInput),
    /// `tx_remove_output`.
    RemoveOutput(msgs::TxRemoveOutput),
    /// `tx_complete`.
    Complete(msgs::TxComplete),
    /// `tx_signatures`.
    Signatures(msgs::TxSignatures),
    /// `tx_abort`.
    Abort(msgs::TxAbort),
    /// `splice_locked`.
    Locked(msgs::SpliceLocked),
    /// `start_batch`.
    StartBatch(msgs::StartBatch),
}

impl SpliceMessage {
    /// Whether it asks for a splice or a replacement.
    pub fn is_request(&self) -> bool {
        matches!(self, Self::Init(_) | Self::InitRbf(_))
    }

    /// Whether messages of this type are among them.
    pub fn has_type(kind: u16) -> bool {
        matches!(kind, 2 | 66..=74 | 77 | 80 | 81 | 127)
    }

    /// Parses the `body` of a message of type `kind`, and says which channel it names.
    pub(crate) fn decode(kind: u16, body: &[u8]) -> Result<(ChannelId, Self), DecodeError> {
        let message = match kind {
            2 => Self::Stfu(read(body)?),
            66 => Self::AddInput(read(body).ok()),
            67 => Self::AddOutput(read(body)?),
            68 => Self::RemoveInput(read(body)?),
            69 => Self::RemoveOutput(read(body)?),
            70 => Self::Complete(read(body)?),
            71 => Self::Signatures(read(body)?),
            72 => Self::InitRbf(read(&without_requirement(body, 32 + 4 + 4))?),
            73 => Self::AckRbf(read(&without_requirement(body, 32))?),
            74 => Self::Abort(read(body)?),
            77 => Self::Locked(read(body)?),
            80 => Self::Init(read(body)?),
            81 => Self::Ack(read(body)?),
            127 => Self::StartBatch(read(body)?),
            other => return Err(DecodeError::OtherType(other)),
        };
        let id = body.first_chunk().ok_or(DecodeError::Malformed("it names no channel".into()))?;
        Ok((ChannelId(*id), message))
    }
}

/// `body`, whose tagged fields follow so many `fixed` bytes, without [`REQUIRE_CONFIRMED_INPUTS`].
fn without_requirement(body: &[u8], fixed: usize) -> Vec<u8> {
    let valid = |(_, stream): &(_, &[u8])| tlv::read_fields(stream, |_, _| Some(())).is_some();
    let Some((head, stream)) = body.split_at_checked(fixed).filter(valid) else {
        return body.to_vec();
    };
    let kept = tlv::fields(stream).filter(|(tag, _)| *tag != REQUIRE_CONFIRMED_INPUTS);
    [head, &tlv::write(kept)].concat()
}
