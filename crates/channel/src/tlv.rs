//! BOLT 1's streams of tagged fields.

use lightning::util::ser::{BigSize, Readable, Writeable};

/// The stream of `fields`, each a tag and its value, which must be in rising order of tag.
pub(crate) fn write<'a>(fields: impl IntoIterator<Item = (u64, &'a [u8])>) -> Vec<u8> {
    let mut stream = Vec::new();
    for (tag, value) in fields {
        stream.extend(BigSize(tag).encode());
        stream.extend(sized(value));
    }
    stream
}

/// `bytes` behind their length.
pub(crate) fn sized(bytes: &[u8]) -> Vec<u8> {
    [&BigSize(bytes.len() as u64).encode(), bytes].concat()
}

/// Gives `read` each field of a stream. `None` if the stream or a field is not valid.
pub(crate) fn read_fields<'a>(
    mut stream: &'a [u8],
    mut read: impl FnMut(u64, &'a [u8]) -> Option<()>,
) -> Option<()> {
    let mut previous = None;
    while !stream.is_empty() {
        let (tag, value) = take_field(&mut stream)?;
        if previous.replace(tag) >= Some(tag) {
            return None;
        }
        read(tag, value)?;
    }
    Some(())
}

/// The fields of a stream, as far as it can be read.
pub(crate) fn fields(mut stream: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    std::iter::from_fn(move || take_field(&mut stream))
}

/// Whether one of them has this `tag`.
pub(crate) fn has(stream: &[u8], tag: u64) -> bool {
    fields(stream).any(|(found, _)| found == tag)
}

/// Takes the first field off `stream`, and gives its tag and value.
pub(crate) fn take_field<'a>(stream: &mut &'a [u8]) -> Option<(u64, &'a [u8])> {
    Some((BigSize::read(stream).ok()?.0, take_sized(stream)?))
}

/// Takes a length and that many bytes from the front of `stream`.
pub(crate) fn take_sized<'a>(stream: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = BigSize::read(stream).ok()?.0;
    stream.split_off(..usize::try_from(length).ok()?)
}

/// Reads an integer that is written without its leading zero bytes.
pub(crate) fn read_truncated<T: TryFrom<u64>>(bytes: &[u8]) -> Option<T> {
    let value = bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte));
    value.try_into().ok().filter(|_| bytes.len() <= 8 && bytes.first() != Some(&0))
}
