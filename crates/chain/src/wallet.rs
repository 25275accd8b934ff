//! The on-chain wallet: BIP 84, account 0, with the node's seed as the BIP 32 seed.
//!
//! BDK is shown only confirmed transactions. Which coins our unconfirmed ones use is in
//! [`State`], where replacing one frees its coins in the same record.

use std::collections::{BTreeSet, HashMap};

use bdk_wallet::chain::DescriptorExt;
use bdk_wallet::chain::local_chain::LocalChain;
use bdk_wallet::descriptor::calc_checksum;
use bdk_wallet::template::Bip84;
use bdk_wallet::{ChangeSet, KeychainKind};
use bitcoin::bip32::{DerivationPath, Xpriv};
use bitcoin::secp256k1::{PublicKey, SecretKey};
use bitcoin::{Address, Amount, Block, Network, OutPoint, ScriptBuf, Transaction, TxOut};
use picket_channel::Height;
use picket_onchain::Input;
use picket_onchain::deadlines::REORG;

use crate::{OwnAddress, State};

const KEYCHAINS: [KeychainKind; 2] = [KeychainKind::External, KeychainKind::Internal];
/// How many addresses past the last used one are watched. The address for change moves on by one a
/// block at most, and back with a reorganisation, after which its payments confirm in any order.
const LOOKAHEAD: u32 = REORG + 25;
/// Every address that was ever used is derived again at each start, at 80 µs each. A busy node would
/// use one for change at every block.
const CHANGE_ADDRESSES: u32 = 500;
const DERIVED_AT_ONCE: u32 = 16;
/// Each call for an address makes a new one, so a list has only this many of those without a coin.
const LISTED_ADDRESSES: u32 = 10_000;

/// The wallet's private descriptors, for deposits and for change, as bitcoind imports them.
pub fn descriptors(seed: &[u8; 32], network: Network) -> [String; 2] {
    let master = Xpriv::new_master(network, seed).expect("any 32 bytes are a BIP 32 seed");
    let coin_type = u8::from(network != Network::Bitcoin);
    KEYCHAINS.map(|keychain| {
        let body = format!("wpkh({master}/84h/{coin_type}h/0h/{}/*)", keychain as u8);
        format!("{body}#{}", calc_checksum(&body).expect("it is ASCII"))
    })
}

/// The keys of all the wallet's addresses for change, and then of its first so many for `deposits`.
pub fn first_keys(seed: &[u8; 32], network: Network, deposits: u32) -> Vec<SecretKey> {
    let wallet = Wallet::load(seed, network, &State::default());
    let change = (0..CHANGE_ADDRESSES).map(|index| (KeychainKind::Internal, index));
    let places = change.chain((0..deposits).map(|index| (KeychainKind::External, index)));
    places.map(|place| wallet.derive(place).0).collect()
}

impl State {
    /// How many addresses for deposits the wallet has given out, or seen paid.
    pub fn deposit_addresses(&self) -> u32 {
        self.revealed.max(self.books.used[0]).map_or(0, |last| last + 1)
    }

    /// The last address of each kind that the wallet has before it is shown its blocks.
    fn last_addresses(&self) -> impl Iterator<Item = (KeychainKind, Option<u32>)> {
        let [deposits, change] = self.books.used;
        KEYCHAINS.into_iter().zip([deposits.max(self.revealed), change])
    }

    /// The confirmed transactions that the wallet keeps, which include those of all its coins.
    pub fn wallet_transactions(&self) -> impl Iterator<Item = &Transaction> {
        self.wallet.iter().flat_map(|(_, block)| &block.txdata)
    }
}

pub(crate) struct Wallet {
    master: Xpriv,
    bdk: bdk_wallet::Wallet,
    /// Its confirmed, unspent outputs.
    coins: Vec<Input>,
    /// The key pair of each address that holds one. Many coins share one.
    keys: HashMap<(KeychainKind, u32), (SecretKey, PublicKey)>,
}

/// A wallet's addresses, which a standby derives ahead of its takeover.
pub struct Addresses {
    master: Xpriv,
    /// It has been shown no block.
    bdk: bdk_wallet::Wallet,
}

impl Addresses {
    /// Only the first few.
    pub fn new(seed: &[u8; 32], network: Network) -> Self {
        Self::of(Xpriv::new_master(network, seed).expect("any 32 bytes are a BIP 32 seed"), network)
    }

    fn of(master: Xpriv, network: Network) -> Self {
        let descriptor = |keychain| Bip84(master, keychain);
        let bdk = bdk_wallet::Wallet::create(
            descriptor(KeychainKind::External),
            descriptor(KeychainKind::Internal),
        );
        let bdk = bdk.network(network).lookahead(LOOKAHEAD);
        Self { master, bdk: bdk.create_wallet_no_persist().expect("BIP 84 descriptors are valid") }
    }

    /// Starts again, and returns those that it had.
    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self::of(self.master, self.bdk.network()))
    }

    /// Derives a few more of those that `state` has used, in about a millisecond.
    pub fn derive_some(&mut self, state: &State) {
        self.derive(state, DERIVED_AT_ONCE);
    }

    fn derive(&mut self, state: &State, most: u32) {
        let wanted = || state.last_addresses();
        // Those of another state would move the next address.
        if wanted().any(|(keychain, last)| self.bdk.derivation_index(keychain) > last) {
            self.take();
        }
        for (keychain, last) in wanted() {
            let had = self.bdk.derivation_index(keychain);
            if let Some(last) = last.filter(|_| had < last) {
                let last = last.min(had.unwrap_or(0).saturating_add(most));
                self.bdk.reveal_addresses_to(keychain, last).for_each(drop);
                self.bdk.take_staged();
            }
        }
    }
}

impl Wallet {
    pub fn load(seed: &[u8; 32], network: Network, state: &State) -> Wallet {
        Wallet::replay(Addresses::new(seed, network), state)
    }

    /// Starts again from `state`, after a reorganisation or a pruning. It keeps only the scripts
    /// that it has derived, since BDK cannot forget a transaction.
    pub fn reload(&mut self, state: &State) {
        *self = self.at(state);
    }

    /// The same, as a copy.
    pub fn at(&self, state: &State) -> Wallet {
        let descriptor = |keychain| self.bdk.public_descriptor(keychain);
        let mut kept = ChangeSet {
            descriptor: Some(descriptor(KeychainKind::External).clone()),
            change_descriptor: Some(descriptor(KeychainKind::Internal).clone()),
            network: Some(self.bdk.network()),
            local_chain: LocalChain::from_genesis_hash(self.bdk.local_chain().genesis_hash()).1,
            ..ChangeSet::default()
        };
        for (keychain, last) in state.last_addresses() {
            let (id, all) = (descriptor(keychain).descriptor_id(), self.bdk.spk_index().inner());
            let scripts = all.all_spks().range((keychain, 0)..=(keychain, u32::MAX));
            let scripts = scripts.map(|((_, index), script)| (*index, script.clone()));
            kept.indexer.spk_cache.insert(id, scripts.collect());
            kept.indexer.last_revealed.extend(last.map(|last| (id, last)));
        }
        let bdk = bdk_wallet::Wallet::load().lookahead(LOOKAHEAD).use_spk_cache(true);
        let bdk = bdk.load_wallet_no_persist(kept).ok().flatten().expect("it has all its parts");
        Wallet::replay(Addresses { master: self.master, bdk }, state)
    }

    pub fn replay(mut addresses: Addresses, state: &State) -> Wallet {
        addresses.derive(state, u32::MAX);
        let Addresses { master, bdk } = addresses;
        let mut wallet = Wallet { master, bdk, coins: Vec::new(), keys: HashMap::new() };
        for (keychain, last) in KEYCHAINS.into_iter().zip(state.books.used) {
            let Some(last) = last else { continue };
            (0..=last).for_each(|index| _ = wallet.bdk.mark_used(keychain, index));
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
        let (mut keys, mut coins) = (HashMap::new(), Vec::new());
        for coin in self.bdk.list_unspent() {
            let place = (coin.keychain, coin.derivation_index);
            let pair = || self.keys.get(&place).copied().unwrap_or_else(|| self.derive(place));
            let (key, public) = *keys.entry(place).or_insert_with(pair);
            coins.push(Input::coin(coin.outpoint, coin.txout.value, key, public));
        }
        (self.keys, self.coins) = (keys, coins);
    }

    pub fn coins(&self) -> &[Input] {
        &self.coins
    }

    /// What `tx` pays the wallet.
    pub fn received(&self, tx: &Transaction) -> Amount {
        tx.output.iter().filter(|output| self.owns(output)).map(|output| output.value).sum()
    }

    pub fn owns(&self, output: &TxOut) -> bool {
        self.bdk.is_mine(output.script_pubkey.clone())
    }

    /// All that it watches.
    pub fn scripts(&self) -> impl Iterator<Item = ScriptBuf> {
        self.bdk.spk_index().inner().all_spks().values().cloned()
    }

    /// Whether it pays an address of the wallet's that is not for deposits.
    pub fn is_change(&self, output: &TxOut) -> bool {
        let place = self.bdk.derivation_of_spk(output.script_pubkey.clone());
        matches!(place, Some((KeychainKind::Internal, _)))
    }

    /// The value of a confirmed output of the wallet's, spent or not.
    pub fn value_of(&self, outpoint: &OutPoint) -> Option<Amount> {
        self.bdk.spk_index().txout(*outpoint).map(|(_, output)| output.value)
    }

    /// Its coins, each with its block.
    pub fn unspent(&self) -> impl Iterator<Item = (OutPoint, TxOut, Option<Height>)> {
        self.bdk.list_unspent().map(|coin| {
            let height = coin.chain_position.confirmation_height_upper_bound();
            (coin.outpoint, coin.txout, height.map(Height))
        })
    }

    /// The last address for deposits, and for change, that a transaction of this wallet's pays.
    pub fn last_used(&self) -> [Option<u32>; 2] {
        KEYCHAINS.map(|keychain| self.bdk.spk_index().last_used_index(keychain))
    }

    pub fn addresses(&self) -> Vec<OwnAddress> {
        let mut balances = HashMap::<_, Amount>::new();
        for coin in self.bdk.list_unspent() {
            *balances.entry((coin.keychain, coin.derivation_index)).or_default() +=
                coin.txout.value;
        }
        let mut listed = Vec::new();
        for keychain in KEYCHAINS {
            let Some(last) = self.bdk.derivation_index(keychain) else { continue };
            let funded = balances.keys().filter(|(of, _)| *of == keychain).map(|(_, index)| *index);
            let latest = last.saturating_sub(LISTED_ADDRESSES - 1)..=last;
            listed.extend(BTreeSet::from_iter(funded.chain(latest)).into_iter().filter_map(
                |index| {
                    Some(OwnAddress {
                        script: self.bdk.spk_index().spk_at_index(keychain, index)?,
                        is_change: keychain == KeychainKind::Internal,
                        index,
                        balance: balances.get(&(keychain, index)).copied().unwrap_or_default(),
                    })
                },
            ));
        }
        listed
    }

    pub fn address_of(&self, output: &TxOut) -> Option<Address> {
        Address::from_script(&output.script_pubkey, self.bdk.network()).ok()
    }

    /// The outputs of `tx` that pay the wallet.
    pub fn coins_in(&self, tx: &Transaction) -> impl Iterator<Item = Input> {
        (0..).zip(&tx.output).filter_map(|(vout, output)| {
            let (key, public) =
                self.derive(self.bdk.derivation_of_spk(output.script_pubkey.clone())?);
            Some(Input::coin(OutPoint::new(tx.compute_txid(), vout), output.value, key, public))
        })
    }

    fn derive(&self, (keychain, index): (KeychainKind, u32)) -> (SecretKey, PublicKey) {
        let coin_type = u8::from(self.bdk.network() != Network::Bitcoin);
        let path = format!("m/84'/{coin_type}'/0'/{}/{index}", keychain as u8);
        let path: DerivationPath = path.parse().expect("it is a BIP 84 path");
        let context = self.bdk.secp_ctx();
        let key = self.master.derive_priv(context, &path).expect("the path is short").private_key;
        (key, key.public_key(context))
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
    /// stays within the gap that a successor scans without having to be logged. Once all
    /// [`CHANGE_ADDRESSES`] are used, they take turns.
    pub fn payout_script(&mut self) -> ScriptBuf {
        let unused = self.bdk.next_unused_address(KeychainKind::Internal);
        if unused.index < CHANGE_ADDRESSES {
            return unused.script_pubkey();
        }
        let turn = self.bdk.latest_checkpoint().height() % CHANGE_ADDRESSES;
        self.bdk.peek_address(KeychainKind::Internal, turn).script_pubkey()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_descriptors_have_checksums_and_name_the_wallets_addresses() {
        let (seed, network) = ([7; 32], Network::Regtest);
        let [deposits, change] = descriptors(&seed, network);
        assert!(deposits.contains('#') && change.contains('#'));
        // Parsing verifies a checksum.
        let imported = bdk_wallet::Wallet::create(deposits, change).network(network);
        let imported = imported.create_wallet_no_persist().unwrap();
        let own = Wallet::load(&seed, network, &State::default()).bdk;
        for keychain in KEYCHAINS {
            assert_eq!(imported.peek_address(keychain, 3), own.peek_address(keychain, 3));
        }
    }

    fn having_used(deposits: u32, change: u32) -> State {
        let mut state = State { revealed: Some(deposits), ..State::default() };
        state.books.used = [Some(deposits / 2), Some(change)];
        state
    }

    #[test]
    fn a_standby_derives_every_used_address_ahead_and_gets_the_wallet_of_a_cold_start() {
        let (seed, network) = ([7; 32], Network::Regtest);
        let (mut ahead, state) = (Addresses::new(&seed, network), having_used(40, 100));
        let derived = |it: &Addresses| KEYCHAINS.map(|keychain| it.bdk.derivation_index(keychain));
        ahead.derive_some(&state);
        assert_eq!(derived(&ahead), [Some(DERIVED_AT_ONCE); 2]);
        for latest in [having_used(40, 100), having_used(70, 130), having_used(9, 100)] {
            (0..9).for_each(|_| ahead.derive_some(&state));
            assert_eq!(derived(&ahead), [Some(40), Some(100)]);
            let [hot, cold] =
                [Wallet::replay(ahead.take(), &latest), Wallet::load(&seed, network, &latest)]
                    .map(|mut it| (it.reveal(), it.payout_script()));
            assert_eq!((hot.0.0, &hot), (latest.revealed.unwrap() + 1, &cold));
        }
    }

    /// A mark that no state would leave shows whose addresses the wallet has.
    #[test]
    fn a_takeover_keeps_the_addresses_that_were_derived_ahead() {
        let (mut ahead, state) = (Addresses::new(&[7; 32], Network::Regtest), having_used(10, 10));
        ahead.derive_some(&state);
        assert!(ahead.bdk.mark_used(KeychainKind::External, 9));
        let mut wallet = Wallet::replay(ahead.take(), &having_used(12, 40));
        assert!(wallet.bdk.unmark_used(KeychainKind::External, 9));
    }

    /// BDK stages each script that it has had to derive for its cache, with the next address.
    #[test]
    fn a_reload_derives_no_address_again() {
        let state = having_used(1_000, 100);
        let mut wallet = Wallet::load(&[7; 32], Network::Regtest, &state);
        wallet.reload(&state);
        wallet.reveal();
        let derived = &wallet.bdk.staged().unwrap().indexer.spk_cache;
        let derived = Vec::from_iter(derived.values().flat_map(|it| it.keys().copied()));
        assert_eq!(derived, [1_001 + LOOKAHEAD]);
    }

    #[test]
    fn a_reload_gives_the_wallet_of_a_cold_start() {
        let load = |state: &State| Wallet::load(&[7; 32], Network::Regtest, state);
        let mut paid = having_used(40, 100);
        let mut block = bitcoin::constants::genesis_block(Network::Regtest);
        block.header.prev_blockhash = block.block_hash();
        block.txdata[0].output[0].script_pubkey = load(&paid).payout_script();
        paid.wallet.push((Height(1), block));
        let seen = |it: &mut Wallet| {
            let scripts = it.bdk.spk_index().inner().all_spks().clone();
            let coins = Vec::from_iter(it.unspent());
            (scripts, coins, it.last_used(), it.reveal(), it.payout_script())
        };
        let mut wallet = load(&paid);
        for state in [&having_used(40, 100), &paid, &having_used(900, 400), &State::default()] {
            wallet.reload(state);
            assert_eq!(seen(&mut wallet), seen(&mut load(state)));
        }
    }

    #[test]
    #[should_panic(expected = "known bug addresses-slow-a-takeover")]
    fn a_cold_start_derives_no_more_addresses_for_an_older_wallet() {
        let [young, old] = [1, 2].map(|times| {
            let state = having_used(10, times * CHANGE_ADDRESSES);
            let wallet = Wallet::load(&[7; 32], Network::Regtest, &state);
            wallet.bdk.spk_index().inner().all_spks().len()
        });
        assert!(old <= young, "known bug addresses-slow-a-takeover");
    }

    #[test]
    fn a_wallet_that_every_block_pays_stops_deriving_addresses() {
        let mut wallet = Wallet::load(&[7; 32], Network::Regtest, &State::default());
        let mut block = bitcoin::constants::genesis_block(Network::Regtest);
        for height in 1..=CHANGE_ADDRESSES + 20 {
            let (payout, tx) = (wallet.payout_script(), &mut block.txdata[0]);
            assert_ne!(payout, tx.output[0].script_pubkey);
            (tx.output[0].script_pubkey, tx.input[0].previous_output.vout) = (payout, height);
            block.header.prev_blockhash = block.block_hash();
            wallet.connect([(Height(height), &block)]);
            assert_eq!(wallet.coins().len(), height as usize);
        }
        assert_eq!(wallet.last_used(), [None, Some(CHANGE_ADDRESSES - 1)]);
    }
}
