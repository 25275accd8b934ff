//! The format's bytes and numbers, as Picket's types.

use anyhow::{Context, Result, anyhow};
use bitcoin::hashes::Hash;
use bitcoin::secp256k1::SecretKey;
use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::{Amount, OutPoint, Txid};
use picket_channel::{
    Basepoints, ChannelId, ChannelSecrets, CommitmentNumber, Funding, Msat, Party, Point,
    Revocations, Side, Terms,
};

use crate::proto;

pub(crate) fn array<const N: usize>(bytes: &[u8]) -> Result<[u8; N]> {
    bytes.try_into().map_err(|_| anyhow!("a field has {} bytes instead of {N}", bytes.len()))
}

pub(crate) fn present<'a, T>(field: &'a Option<T>, name: &str) -> Result<&'a T> {
    field.as_ref().with_context(|| format!("`{name}` is missing"))
}

pub(crate) fn point(bytes: &[u8]) -> Result<Point> {
    Ok(Point(array(bytes)?).parse().context("a public key is not on the curve")?.into())
}

pub(crate) fn secret(bytes: &[u8]) -> Result<SecretKey> {
    Ok(SecretKey::from_slice(bytes)?)
}

pub(crate) fn signature(bytes: &[u8]) -> Result<Signature> {
    Ok(Signature::from_compact(bytes)?)
}

pub(crate) fn funding(field: &Option<proto::Outpoint>) -> Result<OutPoint> {
    let proto::Outpoint { txid, index } = present(field, "funding")?;
    Ok(OutPoint::new(Txid::from_byte_array(array(txid)?), *index))
}

/// The funding output in a record's terms, by which the operator knows the channel.
pub(crate) fn funding_in(terms: &Option<proto::Terms>) -> Result<OutPoint> {
    funding(&present(terms, "terms")?.funding)
}

impl From<OutPoint> for proto::Outpoint {
    fn from(OutPoint { txid, vout }: OutPoint) -> Self {
        proto::Outpoint { txid: txid.to_byte_array().into(), index: vout }
    }
}

pub(crate) fn secrets(record: &proto::ChannelKeys) -> Result<ChannelSecrets> {
    let five = present(&record.secrets, "secrets")?;
    Ok(ChannelSecrets {
        funding: secret(&five.funding)?,
        revocation_base: secret(&five.revocation)?,
        payment: secret(&five.payment)?,
        delayed_payment_base: secret(&five.delayed)?,
        htlc_base: secret(&five.htlc)?,
        commitment_seed: array(&record.commitment_seed)?,
    })
}

pub(crate) fn revocations(next: u64, roots: &[Vec<u8>]) -> Result<Revocations> {
    let roots = roots.iter().map(|root| array(root)).collect::<Result<_>>()?;
    Revocations::of(CommitmentNumber(next), roots)
        .with_context(|| format!("the peer's secrets are not those of {next} commitments"))
}

pub(crate) fn terms(field: &Option<proto::Terms>) -> Result<(Terms, Funding)> {
    let terms = present(field, "terms")?;
    let (outpoint, capacity) = (funding(&terms.funding)?, Amount::from_sat(terms.capacity_sat));
    let (local, local_key) = party(present(&terms.local, "local")?)?;
    let (remote, remote_key) = party(present(&terms.remote, "remote")?)?;
    let terms = Terms {
        id: ChannelId::of_funding(outpoint),
        first_capacity: capacity,
        funder: if terms.is_funder { Side::Local } else { Side::Remote },
        pushed: Msat(terms.pushed_msat),
        public: terms.public,
        alias_only: terms.alias_only,
        minimum_depth: terms.minimum_depth,
        local,
        remote,
    };
    Ok((terms, Funding { outpoint, capacity, local_key, remote_key }))
}

/// With its key in the funding output.
fn party(party: &proto::Party) -> Result<(Party, Point)> {
    let (keys, script) = (present(&party.keys, "keys")?, &party.upfront_script);
    let funding_key = Point(array(&keys.funding)?);
    let party = Party {
        keys: Basepoints {
            revocation: Point(array(&keys.revocation)?),
            payment: Point(array(&keys.payment)?),
            delayed_payment: Point(array(&keys.delayed)?),
            htlc: Point(array(&keys.htlc)?),
        },
        dust_limit: Amount::from_sat(party.dust_limit_sat),
        reserve: Amount::from_sat(party.reserve_sat),
        delay: party.delay.try_into().context("`delay`")?,
        htlc_minimum: Msat(party.htlc_minimum_msat),
        max_accepted_htlcs: party.max_accepted_htlcs.try_into().context("`max_accepted_htlcs`")?,
        max_in_flight: Msat(party.max_in_flight_msat),
        upfront_script: (!script.is_empty()).then(|| script.clone().into()),
    };
    Ok((party, funding_key))
}
