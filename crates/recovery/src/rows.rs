//! A JSON array that is read and written a row at a time. All at once, that of 250,000 channels takes
//! more memory than the channels do.

use std::fmt;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek};
use std::path::Path;

use serde::de::{DeserializeSeed, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserializer, Serialize, Serializer};
use serde_json::Value;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// An array whose rows are made as they are written.
pub struct Lazy<F>(pub F);

impl<F: Fn() -> I, I: Iterator<Item: Serialize>> Serialize for Lazy<F> {
    fn serialize<S: Serializer>(&self, output: S) -> Result<S::Ok, S::Error> {
        output.collect_seq(self.0())
    }
}

/// A file that can be read more than once, which for a pipe is a copy.
pub fn open(path: &Path) -> io::Result<File> {
    let mut file = File::open(path)?;
    if file.metadata()?.is_file() {
        return Ok(file);
    }
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut file, &mut copy).map(|_| copy)
}

/// The file's text from its start. A sound file is ASCII, and any other byte spoils only its own row.
pub fn text(mut file: &File) -> io::Result<impl Read> {
    file.rewind()?;
    let mut bytes = BufReader::new(file);
    if bytes.fill_buf()?.starts_with(BYTE_ORDER_MARK) {
        bytes.consume(BYTE_ORDER_MARK.len());
    }
    Ok(BufReader::with_capacity(1 << 16, Ascii(bytes)))
}

struct Ascii<R>(R);

impl<R: Read> Read for Ascii<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.0.read(buffer)?;
        buffer[..length].iter_mut().for_each(|it| *it = if it.is_ascii() { *it } else { b'?' });
        Ok(length)
    }
}

/// Shows `take` each row of the array that is `field` of the file's object.
pub fn for_each(file: &File, field: &str, take: impl FnMut(Value)) -> io::Result<()> {
    let mut input = serde_json::Deserializer::from_reader(text(file)?);
    Ok(input.deserialize_map(&mut Rows { field, take })?)
}

struct Rows<'a, F> {
    field: &'a str,
    take: F,
}

impl<'de, F: FnMut(Value)> DeserializeSeed<'de> for &mut Rows<'_, F> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, input: D) -> Result<(), D::Error> {
        input.deserialize_seq(self)
    }
}

impl<'de, F: FnMut(Value)> Visitor<'de> for &mut Rows<'_, F> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "an object with the array `{}`", self.field)
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
        while let Some(name) = fields.next_key::<String>()? {
            match name == self.field {
                true => fields.next_value_seed(&mut *self)?,
                false => _ = fields.next_value::<IgnoredAny>()?,
            }
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut rows: A) -> Result<(), A::Error> {
        while let Some(row) = rows.next_element()? {
            (self.take)(row);
        }
        Ok(())
    }
}
