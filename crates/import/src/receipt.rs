//! The exporter's word on how LND's database stands.

use anyhow::{Context, Result, ensure};
use bitcoin::secp256k1::ecdsa::Signature;
use picket_channel::{Keys, curve};
use prost::Message;
use sha2::{Digest, Sha256};

use crate::Destination;
use crate::proto::{Receipt, SignedReceipt, Stage};

const FIRST_LINE: &[u8] = b"picket receipt 1\n";

/// The receipt in `bytes`, if the node's key signed it, and any mark is for `destination`.
pub fn read_receipt(bytes: &[u8], destination: &Destination, keys: &Keys) -> Result<Receipt> {
    let signed = SignedReceipt::decode(bytes).context("the exporter gave no receipt")?;
    let hash = Sha256::new().chain_update(FIRST_LINE).chain_update(&signed.receipt).finalize();
    ensure!(
        Signature::from_compact(&signed.signature).is_ok_and(|signature| curve::verify(
            hash.into(),
            &signature,
            &keys.node_id().key()
        )),
        "the exporter's receipt is not signed by node {}",
        keys.node_id()
    );
    let receipt = Receipt::decode(&signed.receipt[..])?;
    ensure!(
        receipt.stage() == Stage::Unmarked || receipt.cluster_id == destination.cluster_id,
        "LND's database is marked for another cluster, {:?}",
        String::from_utf8_lossy(&receipt.cluster_id)
    );
    Ok(receipt)
}
