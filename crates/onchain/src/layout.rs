//! Recognises a confirmed closing transaction, and says what each of its outputs is.

use std::collections::HashMap;

use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::secp256k1::{PublicKey, Secp256k1, SecretKey};
use bitcoin::{Amount, OutPoint, Script, ScriptBuf, Txid};
use lightning::ln::chan_utils::{derive_private_key, derive_private_revocation_key};
use lightning::ln::channel_keys::{DelayedPaymentBasepoint, DelayedPaymentKey};
use picket_channel::commitment::{
    Commitment, CommitmentKeys, Keyring, anchor_script, htlc_script, htlc_secret, to_local_script,
    to_remote_script,
};
use picket_channel::{
    Channel, ChannelSecrets, CommitmentNumber, Direction, Funding, Height, HtlcId, Keys,
    RetiredHtlc, Terms, curve,
};

use crate::{CloseKind, Trail};

/// An HTLC's output on a confirmed commitment.
pub(crate) struct HtlcOutput {
    pub outpoint: OutPoint,
    pub value: Amount,
    pub script: ScriptBuf,
    pub direction: Direction,
    pub hash160: [u8; 20],
    pub expiry: Height,
    pub path: Path,
    /// Unless the commitment is revoked. Twins have their ids in no order that the peer must keep.
    pub id: Option<HtlcId>,
}

impl HtlcOutput {
    /// What twins share. Nothing on chain tells their outputs apart.
    pub fn terms(&self) -> (Direction, [u8; 20], Height, Amount) {
        (self.direction, self.hash160, self.expiry, self.value)
    }
}

/// The branch of an HTLC's script that is open to us.
#[derive(Clone, Copy)]
pub(crate) enum Path {
    /// On our commitment: an HTLC transaction, with this signature from the peer.
    SecondStage(SecretKey, Signature),
    /// On the peer's unrevoked commitment: our signature, with the preimage or after the expiry.
    Direct(SecretKey),
    /// On a revoked commitment.
    Penalty(SecretKey, PublicKey),
}

/// The script of the owner's balance and of its second-stage outputs, if we can spend it.
pub(crate) struct Delayed {
    pub script: ScriptBuf,
    pub script_pubkey: ScriptBuf,
    pub key: SecretKey,
}

pub(crate) struct Layout {
    pub txid: Txid,
    pub kind: CloseKind,
    pub delayed: Option<Delayed>,
    pub htlcs: Vec<HtlcOutput>,
    /// The number of a revoked commitment that has outputs which no HTLC given accounts for.
    pub unexplained: Option<CommitmentNumber>,
}

impl Layout {
    pub fn recognise(
        channel: &Channel,
        keys: &Keys,
        trail: &Trail,
        retired: &[RetiredHtlc],
    ) -> Layout {
        let (terms, secrets) = (channel.terms(), keys.channel(channel.key()));
        let bare = |kind| Layout {
            txid: trail.txid,
            kind,
            delayed: None,
            htlcs: Vec::new(),
            unexplained: None,
        };
        let Some(number) = terms.commitment_number(&trail.tx) else {
            return bare(CloseKind::Cooperative);
        };
        let htlc_key =
            |commitment: &Commitment| htlc_secret(terms, &secrets, &commitment.keys.point.into());
        let is_confirmed = |commitment: &Commitment| commitment.txid == trail.txid;

        if let Some(ours) =
            channel.local_commitment(keys).filter(|ours| is_confirmed(&ours.commitment))
        {
            let (commitment, key) = (&ours.commitment, htlc_key(&ours.commitment));
            let paths = ours.htlc_signatures.iter().map(|theirs| Path::SecondStage(key, *theirs));
            let point = &commitment.keys.point;
            let key = derive_private_key(&Secp256k1::new(), point, &secrets.delayed_payment_base);
            let delayed = Some(Delayed::new(commitment.to_local_script.clone(), key));
            Layout { delayed, htlcs: known_htlcs(commitment, paths), ..bare(CloseKind::LocalForce) }
        } else if let Some(secret) = channel.revocation_secret(number) {
            Layout::revoked(channel, &secrets, trail, (number, secret), retired)
        } else if let Some(theirs) = channel.remote_commitments(keys).into_iter().find_map(|it| {
            if is_confirmed(&it) { Some(it) } else { on_replaced_funding(channel, it, trail) }
        }) {
            let paths = std::iter::repeat(Path::Direct(htlc_key(&theirs)));
            Layout { htlcs: known_htlcs(&theirs, paths), ..bare(CloseKind::RemoteForce) }
        } else {
            bare(CloseKind::Unknown)
        }
    }

    /// The HTLC outputs, each with its twins.
    pub fn twins(&self) -> impl Iterator<Item = Vec<&HtlcOutput>> {
        let mut twins = HashMap::<_, Vec<_>>::new();
        self.htlcs.iter().for_each(|output| twins.entry(output.terms()).or_default().push(output));
        twins.into_values()
    }

    /// Nothing is kept of a revoked commitment, so its outputs are found by their scripts.
    fn revoked(
        channel: &Channel,
        secrets: &ChannelSecrets,
        trail: &Trail,
        (number, secret): (CommitmentNumber, SecretKey),
        retired: &[RetiredHtlc],
    ) -> Layout {
        let (terms, funding) = (channel.terms(), channel.funding_of(&trail.tx));
        let keyring = Keyring::new(terms, funding, secrets);
        let keys = CommitmentKeys::remote(&keyring, curve::public_key(&secret), true);
        let delayed = Delayed::revoked(terms, &secrets.revocation_base, &secret);
        let key = delayed.key;

        let unretired = channel.unretired_htlcs();
        let candidates: HashMap<_, _> = (retired.iter().chain(&unretired))
            .filter(|htlc| htlc.is_in(number))
            .map(|htlc| {
                let offered = htlc.direction == Direction::Incoming;
                let script = htlc_script(&keys, offered, &htlc.hash160, htlc.expiry);
                (script.to_p2wsh(), (script, htlc))
            })
            .collect();
        let htlcs = trail.outputs().filter_map(|(outpoint, output)| {
            let (script, htlc) = candidates.get(&output.script_pubkey)?;
            let RetiredHtlc { direction, hash160, expiry, .. } = **htlc;
            let (value, script) = (output.value, script.clone());
            let path = Path::Penalty(key, keys.revocation);
            Some(HtlcOutput { outpoint, value, script, direction, hash160, expiry, path, id: None })
        });

        let others = other_scripts(terms, funding, &delayed.script);
        let mut scripts = trail.tx.output.iter().map(|output| &output.script_pubkey);
        let is_unknown = |script| !others.contains(script) && !candidates.contains_key(script);
        let unexplained = scripts.any(is_unknown).then_some(number);
        let (txid, kind) = (trail.txid, CloseKind::Breach);
        Layout { txid, kind, delayed: Some(delayed), htlcs: htlcs.collect(), unexplained }
    }
}

impl Delayed {
    /// That of the peer's commitment that `secret` has revoked.
    pub fn revoked(terms: &Terms, revocation_base: &SecretKey, secret: &SecretKey) -> Delayed {
        let (context, point) = (Secp256k1::new(), curve::public_key(secret));
        let key = derive_private_revocation_key(&context, secret, revocation_base);
        let base = DelayedPaymentBasepoint(terms.remote.keys.delayed_payment.key());
        let delayed = DelayedPaymentKey::from_basepoint(&context, &base, &point).0;
        let keys =
            CommitmentKeys { point, revocation: curve::public_key(&key), delayed, htlc: None };
        Delayed::new(to_local_script(&keys, terms.remote.delay), key)
    }

    fn new(script: ScriptBuf, key: SecretKey) -> Delayed {
        Delayed { script_pubkey: script.to_p2wsh(), script, key }
    }
}

/// What a commitment of the peer's can pay beside HTLCs.
fn other_scripts(terms: &Terms, funding: &Funding, to_local: &Script) -> [ScriptBuf; 4] {
    [
        to_local.to_p2wsh(),
        to_remote_script(&terms.local.keys.payment).to_p2wsh(),
        anchor_script(&funding.local_key).to_p2wsh(),
        anchor_script(&funding.remote_key).to_p2wsh(),
    ]
}

/// The peer's `commitment` as the close has it, if that is the same one on a funding that a splice had
/// replaced, until a reorganisation undid that. It then has the same HTLCs, beside other balances.
fn on_replaced_funding(
    channel: &Channel,
    mut commitment: Commitment,
    trail: &Trail,
) -> Option<Commitment> {
    let (terms, funding) = (channel.terms(), channel.funding_of(&trail.tx));
    channel.replaced_at(funding.outpoint)?;
    terms.commitment_number(&trail.tx).filter(|number| *number == commitment.number)?;
    let others = other_scripts(terms, funding, &commitment.to_local_script);
    let mut outputs = trail.outputs().filter(|(_, it)| !others.contains(&it.script_pubkey));
    for htlc in &mut commitment.htlcs {
        let expected = &commitment.transaction.output[htlc.vout as usize];
        htlc.vout = outputs.next().filter(|(_, it)| *it == expected)?.0.vout;
    }
    (commitment.transaction, commitment.txid) = (trail.tx.clone(), trail.txid);
    outputs.next().is_none().then_some(commitment)
}

fn known_htlcs(commitment: &Commitment, paths: impl Iterator<Item = Path>) -> Vec<HtlcOutput> {
    (commitment.htlcs.iter().zip(paths))
        .map(|(output, path)| HtlcOutput {
            outpoint: OutPoint::new(commitment.txid, output.vout),
            value: output.htlc.amount.floor(),
            script: output.script.clone(),
            direction: output.htlc.direction,
            hash160: output.htlc.hash.hash160(),
            expiry: output.htlc.expiry,
            path,
            id: Some(output.htlc.id),
        })
        .collect()
}
