//! A value with a checksum: its length and its CRC-32, each four bytes and little-endian, and then
//! the value in postcard.

use std::io::{self, ErrorKind, Read};

use serde::Serialize;
use serde::de::DeserializeOwned;

const HEADER_BYTES: usize = 8;

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = postcard::to_extend(value, vec![0; HEADER_BYTES]).expect("memory has room");
    let (header, body) = bytes.split_at_mut(HEADER_BYTES);
    let length = u32::try_from(body.len()).expect("a value is a few megabytes at most");
    header.copy_from_slice([length, crc32fast::hash(body)].map(u32::to_le_bytes).as_flattened());
    bytes
}

/// Damage is an error of the kind `InvalidData` or `UnexpectedEof`.
pub fn read<T: DeserializeOwned>(mut input: impl Read) -> io::Result<T> {
    let mut header = [[0; 4]; 2];
    input.read_exact(header.as_flattened_mut())?;
    let [length, checksum] = header.map(u32::from_le_bytes);
    // The length may itself be damaged, so it must not decide what is allocated.
    let mut body = Vec::with_capacity((length as usize).min(1 << 20));
    input.take(length.into()).read_to_end(&mut body)?;
    if body.len() != length as usize || crc32fast::hash(&body) != checksum {
        return Err(io::Error::new(ErrorKind::InvalidData, "a checksum does not match"));
    }
    postcard::from_bytes(&body).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_flipped_bit_and_every_cut_is_found() {
        let bytes = encode(&("head", 7_u64));
        assert_eq!(read::<(String, u64)>(&bytes[..]).unwrap(), ("head".into(), 7));
        for bit in 0..bytes.len() * 8 {
            let mut flipped = bytes.clone();
            flipped[bit / 8] ^= 1 << (bit % 8);
            assert!(read::<(String, u64)>(&flipped[..]).is_err());
            assert!(read::<(String, u64)>(&bytes[..bit / 8]).is_err());
        }
    }
}
