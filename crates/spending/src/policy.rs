//! What the operator has chosen, and which changes to it let more out.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use bitcoin::address::NetworkUnchecked;
use bitcoin::secp256k1::PublicKey;
use bitcoin::{Address, Amount, Network, Script};
use serde::{Deserialize, Serialize};

use crate::WINDOW_BLOCKS;

const MAX_ADDRESSES: usize = 100;
/// A thief can raise the delay, and a policy that has no key then holds for this long.
const MAX_DELAY_BLOCKS: u32 = 2_016;

/// As the log and `picket.toml` have it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policy {
    /// What may leave in [`WINDOW_BLOCKS`], other than to the addresses.
    pub limit_sat: u64,
    /// Where withdrawals, closes and splices may pay, beside the node's own wallet.
    #[serde(default)]
    pub addresses: BTreeSet<Address<NetworkUnchecked>>,
    /// How long a loosening waits, if there is no key to approve it.
    #[serde(default = "usual_delay_blocks")]
    pub delay_blocks: u32,
    /// The public half of that [key](crate::Key).
    #[serde(default)]
    pub key: Option<PublicKey>,
}

/// It outlasts a weekend.
fn usual_delay_blocks() -> u32 {
    3 * WINDOW_BLOCKS
}

impl Policy {
    /// One with no address and no key.
    pub fn new(limit_sat: u64) -> Self {
        let (addresses, key) = Default::default();
        Self { limit_sat, addresses, delay_blocks: usual_delay_blocks(), key }
    }

    /// Names the first value that is not allowed.
    pub fn check(&self, network: Network) -> Result<()> {
        ensure!(
            self.limit_sat <= Amount::MAX_MONEY.to_sat(),
            "the spending limit is more than all bitcoin"
        );
        ensure!(
            (WINDOW_BLOCKS..=MAX_DELAY_BLOCKS).contains(&self.delay_blocks),
            "the spending policy's delay must be {WINDOW_BLOCKS} to {MAX_DELAY_BLOCKS} blocks"
        );
        ensure!(
            self.addresses.len() <= MAX_ADDRESSES,
            "a spending policy has at most {MAX_ADDRESSES} addresses"
        );
        for address in &self.addresses {
            let text = address.assume_checked_ref();
            ensure!(address.is_valid_for_network(network), "{text} is not an address on {network}");
        }
        Ok(())
    }

    pub(crate) fn allows(&self, script: &Script) -> bool {
        self.addresses.iter().any(|it| it.assume_checked_ref().matches_script_pubkey(script))
    }

    /// In words, each way in which `next` would let more out.
    pub fn loosenings(&self, next: Option<&Self>) -> Vec<String> {
        let Some(Self { limit_sat, addresses, delay_blocks, key }) = next else {
            return vec!["remove the spending policy".into()];
        };
        let new = addresses.difference(&self.addresses);
        let mut all = Vec::from_iter(new.map(|it| format!("allow {}", it.assume_checked_ref())));
        if *limit_sat > self.limit_sat {
            all.push(format!("raise the limit to {limit_sat} sat"));
        }
        if *delay_blocks < self.delay_blocks {
            all.push(format!("shorten the delay to {delay_blocks} blocks"));
        }
        // Without the key, the operator could not undo a thief's tightening.
        if *key != self.key {
            all.push(key.map_or("drop the key".into(), |key| format!("trust the key {key}")));
        }
        all
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Key;

    #[test]
    fn only_a_lower_limit_fewer_addresses_and_a_longer_delay_are_no_loosening() {
        let address = |byte| Address::p2wsh(Script::from_bytes(&[byte]), Network::Regtest);
        let addresses = [address(1).into_unchecked()].into();
        let old = Policy { addresses, key: Some(Key::generate().public()), ..Policy::new(1_000) };
        let count = |change: &dyn Fn(&mut Policy)| {
            let mut new = old.clone();
            change(&mut new);
            old.loosenings(Some(&new)).len()
        };
        let tighter = Policy { key: old.key, delay_blocks: 433, ..Policy::new(999) };
        assert_eq!([count(&|_| {}), count(&|it| *it = tighter.clone())], [0, 0]);
        assert_eq!(count(&|it| it.limit_sat += 1), 1);
        assert_eq!(count(&|it| it.delay_blocks -= 1), 1);
        assert_eq!(count(&|it| it.addresses = [address(2).into_unchecked()].into()), 1);
        assert_eq!(count(&|it| it.key = None), 1);
        assert_eq!(count(&|it| it.key = Some(Key::generate().public())), 1);
        assert_eq!(old.loosenings(None).len(), 1);
    }
}
