//! Looks into a protobuf message without decoding it, which may take a hundred times its size.

use prost::encoding::{DecodeContext, WireType, decode_key, decode_varint, skip_field};
use prost_reflect::{Kind, MessageDescriptor};

/// A flag and a length come before a gRPC message.
pub const FRAME_HEADER_BYTES: usize = 5;
/// Of a change, and of any request over REST. Each item of a list is a field.
pub const MAX_FIELDS: usize = 1 << 16;
/// With its key.
const MAX_NUMBER_BYTES: usize = 15;

/// One occurrence of a field.
pub struct Field<'a> {
    pub number: u32,
    /// With its key and length.
    pub whole: &'a [u8],
    /// What follows its length, if it has one.
    pub content: Option<&'a [u8]>,
}

/// Takes the first field off `message`, unless that is empty or malformed.
pub fn take_field<'a>(message: &mut &'a [u8]) -> Option<Field<'a>> {
    let mut rest = *message;
    let (number, kind) = decode_key(&mut rest).ok()?;
    let mut content = rest;
    skip_field(kind, number, &mut rest, DecodeContext::default()).ok()?;
    let content = match kind {
        WireType::LengthDelimited => {
            decode_varint(&mut content).ok().map(|length| &content[..length as usize])
        }
        _ => None,
    };
    let whole = &message[..message.len() - rest.len()];
    *message = rest;
    Some(Field { number, whole, content })
}

/// The most fields that decoding `message` could make, at any depth.
pub fn count_fields(kind: &MessageDescriptor, mut message: &[u8]) -> usize {
    let mut count = 0;
    while let Some(Field { number, whole, content }) = take_field(&mut message) {
        let known = kind.get_field(number).map(|it| (it.kind(), it.is_list()));
        count += match (known, content) {
            (Some((Kind::Message(inner), _)), Some(content)) => 1 + count_fields(&inner, content),
            (Some((Kind::String | Kind::Bytes, _) | (_, false)) | None, Some(_)) => 1,
            (_, None) if whole.len() <= MAX_NUMBER_BYTES => 1,
            // Packed numbers, or a group.
            _ => whole.len(),
        };
    }
    count + message.len()
}
