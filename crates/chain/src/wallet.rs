//! The on-chain wallet: BIP 84, account 0, with the node's seed as the BIP 32 seed.
//!
//! BDK is shown only confirmed transactions. Which coins our unconfirmed ones use is in
//! [`State`], where replacing one frees its coins in the same record.

use std::cmp::Reverse;

use anyhow::{Result, anyhow};
use bdk_wallet::template::Bip84;
use bdk_wallet::{KeychainKind, SignOptions};
use bitcoin::bip32::{DerivationPath, Xpriv};
use bitcoin::secp256k1::SecretKey;
use bitcoin::{
    Address, Amount, Block, FeeRate, Network, OutPoint, Psbt, ScriptBuf, Transaction, TxOut,
};
use picket_channel::Height;

use crate::State;

/// A confirmed, unspent output of the wallet.
pub(crate) type Coin = bdk_wallet::LocalOutput;

pub(crate) struct Wallet {
    master: Xpriv,
    bdk: bdk_wallet::Wallet,
    /// Largest first.
    coins: Vec<Coin>,
}

impl Wallet {
    pub fn load(seed: &[u8; 32], network: Network, state: &State) -> Wallet {
        let master = Xpriv::new_master(network, seed).expect("any 32 bytes are a BIP 32 seed");
        Wallet::replay(master, network, state)
    }

    /// Starts again from `state`, after a reorganisation.
    pub fn reload(&mut self, state: &State) {
        *self = Wallet::replay(self.master, self.bdk.network(), state);
    }

    fn replay(master: Xpriv, network: Network, state: &State) -> Wallet {
        let descriptor = |keychain| Bip84(master, keychain);
        let bdk = bdk_wallet::Wallet::create(
            descriptor(KeychainKind::External),
            descriptor(KeychainKind::Internal),
        );
        let bdk =
            bdk.network(network).create_wallet_no_persist().expect("BIP 84 descriptors are valid");
        let mut wallet = Wallet { master, bdk, coins: Vec::new() };
        if let Some(index) = state.revealed {
            wallet.bdk.reveal_addresses_to(KeychainKind::External, index).for_each(drop);
        }
        wallet.connect(state.wallet.iter().map(|(height, block)| (*height, block)));
        wallet
    }

    pub fn connect<'a>(&mut self, blocks: impl IntoIterator<Item = (Height, &'a Block)>) {
        for (height, block) in blocks {
            let last = self.bdk.latest_checkpoint().block_id();
            self.bdk.apply_block_connected_to(block, height.0, last).expect("blocks come in order");
        }
        self.bdk.take_staged();
        self.coins = self.bdk.list_unspent().collect();
        self.coins.sort_by_key(|coin| Reverse(coin.txout.value));
    }

    pub fn coins(&self) -> &[Coin] {
        &self.coins
    }

    /// What `tx` pays the wallet.
    pub fn received(&self, tx: &Transaction) -> Amount {
        let ours = tx.output.iter().filter(|output| self.bdk.is_mine(output.script_pubkey.clone()));
        ours.map(|output| output.value).sum()
    }

    /// The first output of `tx` that pays the wallet, and its key.
    pub fn key_for(&self, tx: &Transaction) -> Option<(u32, SecretKey)> {
        let derivation = |(vout, output): (u32, &TxOut)| {
            Some((vout, self.bdk.derivation_of_spk(output.script_pubkey.clone())?))
        };
        let (vout, (keychain, index)) = (0..).zip(&tx.output).find_map(derivation)?;
        let coin_type = u8::from(self.bdk.network() != Network::Bitcoin);
        let path = format!("m/84'/{coin_type}'/0'/{}/{index}", keychain as u8);
        let path: DerivationPath = path.parse().expect("it is a BIP 84 path");
        Some((vout, self.master.derive_priv(self.bdk.secp_ctx(), &path).ok()?.private_key))
    }

    pub fn is_touched_by(&self, tx: &Transaction) -> bool {
        self.bdk.spk_index().inner().is_relevant(tx)
    }

    /// An address for a deposit, with its index.
    pub fn reveal(&mut self) -> (u32, Address) {
        let info = self.bdk.reveal_next_address(KeychainKind::External);
        (info.index, info.address)
    }

    /// Where change, sweeps and cooperative closes go. It moves on once a block has paid it, so it
    /// stays within the gap that a successor scans without having to be logged.
    pub fn payout_script(&mut self) -> ScriptBuf {
        self.bdk.next_unused_address(KeychainKind::Internal).script_pubkey()
    }

    /// A signed transaction that pays `output` without touching `reserved`, and its fee.
    pub fn pay(
        &mut self,
        output: TxOut,
        rate: FeeRate,
        reserved: Vec<OutPoint>,
    ) -> Result<(Transaction, Amount)> {
        let change = self.payout_script();
        let mut builder = self.bdk.build_tx();
        builder.add_recipient(output.script_pubkey, output.value).drain_to(change);
        builder.fee_rate(rate).unspendable(reserved);
        let psbt = builder.finish().map_err(|error| anyhow!("the wallet cannot pay: {error}"))?;
        let fee = psbt.fee()?;
        Ok((self.finish(psbt), fee))
    }

    /// Signs `coins`, which are the last inputs of `tx`. The others are signed already.
    pub fn sign(&self, mut tx: Transaction, coins: &[&Coin]) -> Transaction {
        let witnesses: Vec<_> =
            tx.input.iter_mut().map(|input| std::mem::take(&mut input.witness)).collect();
        let mut psbt = Psbt::from_unsigned_tx(tx).expect("the witnesses were just taken");
        let (signed, ours) = psbt.inputs.split_at_mut(witnesses.len() - coins.len());
        for (input, witness) in signed.iter_mut().zip(witnesses) {
            input.final_script_witness = Some(witness);
        }
        for (input, coin) in ours.iter_mut().zip(coins) {
            *input = self.bdk.get_psbt_input((*coin).clone(), None, true).expect("it is our coin");
        }
        if coins.is_empty() { psbt.extract_tx_unchecked_fee_rate() } else { self.finish(psbt) }
    }

    fn finish(&self, mut psbt: Psbt) -> Transaction {
        // This complains about the inputs that are signed already. The check below is what counts.
        psbt.sign(&self.master, self.bdk.secp_ctx()).ok();
        let is_final = self.bdk.finalize_psbt(&mut psbt, SignOptions::default()).unwrap_or(false);
        assert!(is_final, "the wallet signs for every coin that it lists");
        psbt.extract_tx_unchecked_fee_rate()
    }
}
