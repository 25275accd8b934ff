//! LDK's own signer, with a record of the commitments that pass through it.

use std::collections::HashMap;
use std::sync::Arc;

use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::secp256k1::{All, PublicKey, Secp256k1, SecretKey};
use bitcoin::{ScriptBuf, Transaction, Txid};
use lightning::ln::chan_utils::{
    ChannelPublicKeys, ChannelTransactionParameters as Parameters, ClosingTransaction,
    CommitmentTransaction, HTLCOutputInCommitment, HolderCommitmentTransaction,
};
use lightning::ln::msgs::UnsignedChannelAnnouncement;
use lightning::ln::script::ShutdownScript;
use lightning::sign::ecdsa::EcdsaChannelSigner;
use lightning::sign::{ChannelSigner, HTLCDescriptor, InMemorySigner, KeysManager, SignerProvider};
use lightning::types::payment::PaymentPreimage;
use parking_lot::Mutex;

use super::curve::expect_multiples_of;
use crate::ChannelIndex;

/// LDK counts commitments down from here.
const FIRST_COMMITMENT: u64 = (1 << 48) - 1;

/// What one channel's signer has seen.
#[derive(Default)]
pub(crate) struct History {
    pub parameters: Option<Parameters>,
    /// The number of every commitment of the node's that the peer has signed.
    pub node_commitments: HashMap<Txid, u64>,
    /// The peer's own commitments by number, if it keeps them.
    pub own_commitments: Vec<HolderCommitmentTransaction>,
    /// How many of its own commitments the peer has revoked.
    pub revoked: u64,
    pub signatures_checked: u64,
}

pub(crate) struct Signers {
    keys: Arc<KeysManager>,
    keeps_commitments: bool,
    by_channel: Mutex<HashMap<ChannelIndex, RecordingSigner>>,
}

impl Signers {
    pub fn new(keys: Arc<KeysManager>, keeps_commitments: bool) -> Self {
        Self { keys, keeps_commitments, by_channel: Mutex::default() }
    }

    pub fn of(&self, channel: ChannelIndex) -> Option<RecordingSigner> {
        self.by_channel.lock().get(&channel).cloned()
    }
}

impl SignerProvider for Signers {
    type EcdsaSigner = RecordingSigner;

    /// LDK's user channel id is the channel's index.
    fn generate_channel_keys_id(&self, inbound: bool, user_channel_id: u128) -> [u8; 32] {
        let id = self.keys.generate_channel_keys_id(inbound, user_channel_id);
        let signer = RecordingSigner {
            inner: Arc::new(self.keys.derive_channel_signer(id)),
            keeps_commitments: self.keeps_commitments,
            history: Arc::default(),
        };
        self.by_channel.lock().insert(ChannelIndex(user_channel_id as usize), signer);
        id
    }

    fn derive_channel_signer(&self, id: [u8; 32]) -> RecordingSigner {
        let signers = self.by_channel.lock();
        let signer = signers.values().find(|signer| signer.channel_keys_id() == id);
        signer.expect("LDK derives only ids that it generated").clone()
    }

    fn get_destination_script(&self, id: [u8; 32]) -> Result<ScriptBuf, ()> {
        self.keys.get_destination_script(id)
    }

    fn get_shutdown_scriptpubkey(&self) -> Result<ShutdownScript, ()> {
        self.keys.get_shutdown_scriptpubkey()
    }
}

#[derive(Clone)]
pub(crate) struct RecordingSigner {
    inner: Arc<InMemorySigner>,
    keeps_commitments: bool,
    pub history: Arc<Mutex<History>>,
}

type Context = Secp256k1<All>;
type Signed = Result<Signature, ()>;

macro_rules! delegate {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $output:ty;)*) => {
        $(fn $name(&self, $($argument: $type),*) -> $output {
            self.inner.$name($($argument),*)
        })*
    };
}

impl ChannelSigner for RecordingSigner {
    /// LDK calls this once it has verified all of the node's signatures on a commitment.
    fn validate_holder_commitment(
        &self,
        commitment: &HolderCommitmentTransaction,
        preimages: Vec<PaymentPreimage>,
    ) -> Result<(), ()> {
        let mut history = self.history.lock();
        history.signatures_checked += 1 + commitment.counterparty_htlc_sigs.len() as u64;
        if self.keeps_commitments {
            history.own_commitments.push(commitment.clone());
        }
        self.inner.validate_holder_commitment(commitment, preimages)
    }

    fn release_commitment_secret(&self, index: u64) -> Result<[u8; 32], ()> {
        let mut history = self.history.lock();
        history.revoked = history.revoked.max(FIRST_COMMITMENT - index + 1);
        self.inner.release_commitment_secret(index)
    }

    /// LDK multiplies this point for the peer's revocation key, and the basepoint for the node's.
    fn get_per_commitment_point(&self, index: u64, context: &Context) -> Result<PublicKey, ()> {
        expect_multiples_of(&self.inner.release_commitment_secret(index)?);
        expect_multiples_of(self.inner.revocation_base_key.as_ref());
        self.inner.get_per_commitment_point(index, context)
    }

    delegate! {
        fn validate_counterparty_revocation(index: u64, secret: &SecretKey) -> Result<(), ()>;
        fn pubkeys(context: &Context) -> ChannelPublicKeys;
        fn new_funding_pubkey(parent: Txid, context: &Context) -> PublicKey;
        fn channel_keys_id() -> [u8; 32];
    }
}

impl EcdsaChannelSigner for RecordingSigner {
    fn sign_counterparty_commitment(
        &self,
        parameters: &Parameters,
        commitment: &CommitmentTransaction,
        inbound: Vec<PaymentPreimage>,
        outbound: Vec<PaymentPreimage>,
        context: &Context,
    ) -> Result<(Signature, Vec<Signature>), ()> {
        let mut history = self.history.lock();
        history.parameters.get_or_insert_with(|| parameters.clone());
        let number = FIRST_COMMITMENT - commitment.commitment_number();
        history.node_commitments.insert(commitment.trust().txid(), number);
        self.inner.sign_counterparty_commitment(parameters, commitment, inbound, outbound, context)
    }

    delegate! {
        fn sign_holder_commitment(
            parameters: &Parameters, tx: &HolderCommitmentTransaction, context: &Context
        ) -> Signed;
        fn unsafe_sign_holder_commitment(
            parameters: &Parameters, tx: &HolderCommitmentTransaction, context: &Context
        ) -> Signed;
        fn sign_justice_revoked_output(
            parameters: &Parameters, tx: &Transaction, input: usize, amount: u64, key: &SecretKey,
            context: &Context
        ) -> Signed;
        fn sign_justice_revoked_htlc(
            parameters: &Parameters, tx: &Transaction, input: usize, amount: u64, key: &SecretKey,
            htlc: &HTLCOutputInCommitment, context: &Context
        ) -> Signed;
        fn sign_holder_htlc_transaction(
            tx: &Transaction, input: usize, htlc: &HTLCDescriptor, context: &Context
        ) -> Signed;
        fn sign_counterparty_htlc_transaction(
            parameters: &Parameters, tx: &Transaction, input: usize, amount: u64, point: &PublicKey,
            htlc: &HTLCOutputInCommitment, context: &Context
        ) -> Signed;
        fn sign_closing_transaction(
            parameters: &Parameters, tx: &ClosingTransaction, context: &Context
        ) -> Signed;
        fn sign_holder_keyed_anchor_input(
            parameters: &Parameters, tx: &Transaction, input: usize, context: &Context
        ) -> Signed;
        fn sign_channel_announcement_with_funding_key(
            parameters: &Parameters, announcement: &UnsignedChannelAnnouncement, context: &Context
        ) -> Signed;
        fn sign_splice_shared_input(
            parameters: &Parameters, tx: &Transaction, input: usize, context: &Context
        ) -> Signature;
    }
}
