//! One valid input of each kind, since a fuzzer is slow to find keys and long fixed fields.

use bitcoin::constants::ChainHash;

use crate::{DECRYPTED, KEYS};

/// The inputs from which fuzzing starts.
#[rustfmt::skip]
pub fn seeds() -> Vec<Vec<u8>> {
    let (key, chain) = (&KEYS.node_id().0[..], &ChainHash::REGTEST.to_bytes()[..]);
    let (hash, signature, long) = (&[7; 32][..], &[7; 64][..], &[0, 0, 1, 0, 0, 0, 0, 9][..]);
    let onion = &[&[0], key, &[7; 1332]].concat();
    let attribution = &[&[1, 0xfd, 3, 0x98][..], &[7; 920]].concat();
    let terms = &[2, 2, 0x3a, 0x98, 4, 2, 5, 0xdc];
    let update = &[signature, chain, long, &[1; 32], &[0xfd, 0xd9, 3, 8], long].concat();
    let addresses = &[0, 15, 1, 192, 0, 2, 1, 38, 7, 5, 4, b'n', b'o', b'd', b'e', 38, 7];
    let seeds: &[(u16, &[&[u8]])] = &[
        (1, &[hash, &[0, 2], b"no"]),
        (2, &[hash, &[1]]),
        (32, &[chain, hash, &[1; 56], &key.repeat(6), &[1, 0, 0, 1, 3, 0x40, 0x10, 0]]),
        (36, &[hash, key, &[1, 8], long]),
        (38, &[hash, &[0, 2, 0x51, 0]]),
        (66, &[hash, long, &[0, 60, 2, 0, 0, 0, 1], hash, &[0; 9], &[1], &[0; 13], long]),
        (67, &[hash, long, long, &[0, 2, 0x51, 0]]),
        (71, &[hash, hash, &[0, 1, 0, 3, 1, 1, 7], &[0, 64], signature]),
        (72, &[hash, long, &[0, 8], long, &[2, 0]]),
        (74, &[hash, &[0, 2], b"no"]),
        (80, &[hash, long, long, key, &[2, 0]]),
        (127, &[hash, &[0, 2, 1, 2, 0, 132]]),
        (128, &[hash, long, long, hash, &[0; 4], onion, &[0, 33], key]),
        (130, &[hash, long, hash, attribution]),
        (131, &[hash, long, &[0, 32], hash, attribution]),
        (132, &[hash, signature, &[0, 1], signature]),
        (135, &[hash, long, hash, &[0xc0, 5]]),
        (136, &[hash, long, long, hash, key]),
        (256, &[&signature.repeat(4), &[0, 0], chain, long, &key.repeat(4)]),
        (257, &[signature, &[0, 1, 2], &[1; 4], key, &[b'a'; 35], addresses]),
        (258, &[update]),
        (261, &[chain, &[0, 9, 0], long]),
        (263, &[chain, &[0, 0, 0, 1, 0, 0xff, 0, 0], &[1, 1, 1]]),
        (264, &[chain, long, &[1, 0, 9, 0], long, &[1, 9, 0], long]),
        (265, &[chain, long]),
        (513, &[key, &[5, 0x56], onion]),
        // A forward, a payment to us, the way into a blinded path, a payee's data, and a failure.
        (DECRYPTED, &[&[18], terms, &[6, 8], long]),
        (DECRYPTED, &[&[44], terms, &[8, 34], hash, &[0x3a, 0x98]]),
        (DECRYPTED, &[&[69, 10, 32], hash, &[12, 33], key]),
        (DECRYPTED, &[&[2, 8], long, &[10, 7, 0, 40, 0, 0, 3, 0xe8, 100, 12, 5, 0, 9, 0, 0, 1]]),
        (DECRYPTED, &[&[0x10, 12], long, &[0, 148], update]),
    ];
    seeds.iter().map(|(kind, fields)| [&kind.to_be_bytes()[..], &fields.concat()].concat()).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn each_seed_gets_through_its_parser() {
        for (number, seed) in super::seeds().iter().enumerate() {
            assert!(crate::parse(seed), "seed {number}");
        }
    }
}
