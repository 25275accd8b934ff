//! The witness scripts of BOLT 3.
//!
//! LDK's builders need parsed keys and an HTLC's whole payment hash. These take keys as they are
//! stored, and the 20 bytes of the hash that a [`RetiredHtlc`](crate::RetiredHtlc) keeps.

use bitcoin::opcodes::all::*;
use bitcoin::script::Builder;
use bitcoin::{Amount, Script, ScriptBuf, TxOut};
use lightning::ln::chan_utils::get_revokeable_redeemscript;
use lightning::ln::channel_keys::{DelayedPaymentKey, RevocationKey};

use super::CommitmentKeys;
use crate::{Height, Point, curve};

/// A builder with room for `bytes`. Growing one as it fills costs more than filling it.
fn builder(bytes: usize) -> Builder {
    Builder::from(Vec::with_capacity(bytes))
}

/// The hash by which an output names its witness script.
#[derive(Clone, Copy, Debug)]
pub(super) struct P2wsh([u8; 32]);

impl P2wsh {
    pub fn of(script: &Script) -> P2wsh {
        P2wsh(curve::hash_pair(script.as_bytes(), &[]))
    }

    pub fn output(self, value: Amount) -> TxOut {
        TxOut { value, script_pubkey: builder(34).push_int(0).push_slice(self.0).into_script() }
    }
}

/// The 2-of-2 of the funding output. The keys may come in either order.
pub fn funding_script(one: &Point, other: &Point) -> ScriptBuf {
    builder(71)
        .push_int(2)
        .push_slice(one.min(other).0)
        .push_slice(one.max(other).0)
        .push_int(2)
        .push_opcode(OP_CHECKMULTISIG)
        .into_script()
}

/// The keys of `script`, if it is a [`funding_script`]. They need not be on the curve.
pub fn funding_keys(script: &bitcoin::Script) -> Option<[Point; 2]> {
    let key = |at: usize| Some(Point(*script.as_bytes().get(at..)?.first_chunk()?));
    let keys = [key(2)?, key(36)?];
    (*funding_script(&keys[0], &keys[1]) == *script).then_some(keys)
}

/// Pays the commitment's owner after `delay` blocks, or the other side at once if it is revoked.
pub fn to_local_script(keys: &CommitmentKeys, delay: u16) -> ScriptBuf {
    let (revocation, delayed) = (RevocationKey(keys.revocation), DelayedPaymentKey(keys.delayed));
    get_revokeable_redeemscript(&revocation, delay, &delayed)
}

/// Pays the side that does not own the commitment, after one block.
pub fn to_remote_script(payment: &Point) -> ScriptBuf {
    builder(37)
        .push_slice(payment.0)
        .push_opcode(OP_CHECKSIGVERIFY)
        .push_int(1)
        .push_opcode(OP_CSV)
        .into_script()
}

/// Lets the holder of a funding key raise the commitment's fee, and anyone sweep after 16 blocks.
pub fn anchor_script(funding: &Point) -> ScriptBuf {
    builder(40)
        .push_slice(funding.0)
        .push_opcode(OP_CHECKSIG)
        .push_opcode(OP_IFDUP)
        .push_opcode(OP_NOTIF)
        .push_int(16)
        .push_opcode(OP_CSV)
        .push_opcode(OP_ENDIF)
        .into_script()
}

/// An HTLC that the commitment's owner `offered`, or else received. `keys` must have HTLC keys.
pub fn htlc_script(
    keys: &CommitmentKeys,
    offered: bool,
    hash160: &[u8; 20],
    expiry: Height,
) -> ScriptBuf {
    let htlc_keys = keys.htlc.as_ref().expect("HTLC keys are derived when there is an HTLC output");
    let check_preimage = |script: Builder| {
        script.push_opcode(OP_HASH160).push_slice(hash160).push_opcode(OP_EQUALVERIFY)
    };
    let check_both_signatures = |script: Builder| {
        script
            .push_int(2)
            .push_opcode(OP_SWAP)
            .push_slice(htlc_keys.owner.serialize())
            .push_int(2)
            .push_opcode(OP_CHECKMULTISIG)
    };
    let script = builder(144)
        .push_opcode(OP_DUP)
        .push_opcode(OP_HASH160)
        .push_slice(htlc_keys.revocation_hash)
        .push_opcode(OP_EQUAL)
        .push_opcode(OP_IF)
        .push_opcode(OP_CHECKSIG)
        .push_opcode(OP_ELSE)
        .push_slice(htlc_keys.other.serialize())
        .push_opcode(OP_SWAP)
        .push_opcode(OP_SIZE)
        .push_int(32)
        .push_opcode(OP_EQUAL);
    let script = if offered {
        let timeout = check_both_signatures(script.push_opcode(OP_NOTIF).push_opcode(OP_DROP));
        check_preimage(timeout.push_opcode(OP_ELSE))
    } else {
        check_both_signatures(check_preimage(script.push_opcode(OP_IF)))
            .push_opcode(OP_ELSE)
            .push_opcode(OP_DROP)
            .push_int(expiry.0.into())
            .push_opcode(OP_CLTV)
            .push_opcode(OP_DROP)
    };
    script
        .push_opcode(OP_CHECKSIG)
        .push_opcode(OP_ENDIF)
        .push_int(1)
        .push_opcode(OP_CSV)
        .push_opcode(OP_DROP)
        .push_opcode(OP_ENDIF)
        .into_script()
}
