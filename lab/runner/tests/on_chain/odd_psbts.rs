//! PSBTs that the finalizing library cannot cope with.

use bitcoin::hashes::{Hash, hash160};
use bitcoin::key::{Keypair, Secp256k1};
use bitcoin::taproot::{ControlBlock, LeafVersion, Signature};
use bitcoin::{Amount, Psbt, ScriptBuf, Transaction, TxIn, TxOut, absolute, transaction};

use crate::stage::with_peers;

#[test]
fn a_psbt_on_which_the_finalizer_panics_or_never_ends_is_only_refused() {
    let context = Secp256k1::new();
    let key = Keypair::from_seckey_slice(&context, &[1; 32]).unwrap().x_only_public_key().0;
    let by_hash = ScriptBuf::new_p2pkh(&hash160::Hash::hash(&key.serialize()).into());
    let nest =
        |inner: Vec<u8>, _| [b"\x63", &inner[..], b"\x69\x51\x67\0\x68\x73\x64\x51\x68"].concat();
    let nested = ScriptBuf::from((0..50).fold(vec![0x51], nest));
    with_peers(2, |stage| {
        for script in [by_hash, nested] {
            let coin = TxOut {
                value: Amount::ONE_BTC,
                script_pubkey: ScriptBuf::new_p2tr(&context, key, None),
            };
            let (version, lock_time) = (transaction::Version::TWO, absolute::LockTime::ZERO);
            let tx = Transaction {
                version,
                lock_time,
                input: vec![TxIn::default()],
                output: vec![coin.clone()],
            };
            let mut psbt = Psbt::from_unsigned_tx(tx).unwrap();
            let (input, signature) =
                (&mut psbt.inputs[0], Signature::from_slice(&[1; 64]).unwrap());
            input.witness_utxo = Some(coin);
            input.tap_script_sigs.insert((key, script.tapscript_leaf_hash()), signature);
            let block = ControlBlock::decode(&[&[0xc0], &key.serialize()[..]].concat()).unwrap();
            input.tap_scripts.insert(block, (script, LeafVersion::TapScript));
            let file = tempfile::NamedTempFile::new().unwrap();
            std::fs::write(&file, psbt.serialize()).unwrap();
            let refusal = stage.try_picket(&["fund", file.path().to_str().unwrap()]).unwrap_err();
            assert!(refusal.to_string().contains("Have your wallet finalize it"), "{refusal}");
        }
    });
}
