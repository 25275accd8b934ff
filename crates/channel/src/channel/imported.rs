//! A channel that another program opened, put together from parts that nothing has checked yet.

use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::{Amount, Script, Txid};

use super::view::View;
use super::{Channel, Counters, is_close_script, verify_commitment};
use crate::commitment::{Contents, Htlc, Keyring};
use crate::limits::MAX_HTLCS;
use crate::{
    Basepoints, ChannelId, CommitmentNumber, Feerate, Funding, Keys, Msat, NodeId, Party, Point,
    Revocations, ShortChannelId, Side, Terms,
};

/// All the state of a channel that is ready, with no HTLC and no update under way.
#[derive(Clone, Debug)]
pub struct Parts {
    /// The node at the other end.
    pub peer: NodeId,
    /// What was agreed at opening. The push is ignored, and so is what the funding implies.
    pub terms: Terms,
    /// Its funding output.
    pub funding: Funding,
    /// Where that is.
    pub scid: ShortChannelId,
    /// The alias that we gave it, if any.
    pub alias: Option<ShortChannelId>,
    /// The alias that the peer gave it, if any.
    pub peer_alias: Option<ShortChannelId>,
    /// Our share, before any fee.
    pub balance: Msat,
    /// The rate of both commitments.
    pub feerate: Feerate,
    /// The number of ours.
    pub local_number: CommitmentNumber,
    /// The peer's signature on it.
    pub signature: Signature,
    /// The peer's secrets, which also give the number of its commitment.
    pub revocations: Revocations,
    /// The point of that commitment.
    pub point: Point,
    /// The point of the peer's next.
    pub next_point: Point,
    /// Whether our last `revoke_and_ack` followed our last `commitment_signed`.
    pub revoked_last: bool,
    /// Running totals, which give the next HTLCs their ids.
    pub counters: Counters,
}

/// Why some [`Parts`] make no channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unsound(&'static str);

fn require(holds: bool, otherwise: &'static str) -> Result<(), Unsound> {
    if holds { Ok(()) } else { Err(Unsound(otherwise)) }
}

impl Terms {
    /// The keyring of an imported channel, if its terms are possible and its secrets give its keys.
    pub fn imported_keyring(&self, funding: &Funding, keys: &Keys) -> Result<Keyring, Unsound> {
        let missing = Unsound("the imported keys lack it: export the keys again");
        let secrets = keys.channel(keys.imported_key(funding.outpoint).ok_or(missing)?);
        require(
            secrets.public_keys() == (funding.local_key, self.local.keys.clone()),
            "its secrets do not give its public keys",
        )?;
        require(
            funding.outpoint.vout <= u16::MAX.into(),
            "its funding output's index is too high",
        )?;
        require(funding.capacity <= Amount::MAX_MONEY, "it holds more coins than exist")?;
        self.local.check(funding.local_key, funding.capacity)?;
        self.remote.check(funding.remote_key, funding.capacity)?;
        Ok(Keyring::new(self, funding, &secrets))
    }
}

impl Party {
    /// Only what no implementation agrees to is refused. Our own policy came too late to apply.
    fn check(&self, funding: Point, capacity: Amount) -> Result<(), Unsound> {
        let Basepoints { revocation, payment, delayed_payment, htlc } = self.keys;
        require_points(&[funding, revocation, payment, delayed_payment, htlc])?;
        require(self.dust_limit < capacity, "a dust limit is not below its capacity")?;
        require(self.reserve < capacity, "a reserve is not below its capacity")?;
        require(self.htlc_minimum <= capacity.into(), "a least HTLC is above its capacity")?;
        require(self.max_accepted_htlcs <= MAX_HTLCS, "it allows more HTLCs than BOLT 2 does")?;
        require(self.delay > 0, "a delay is zero")?;
        let is_payable = |it: &Script| is_close_script(it) || it.is_p2pkh() || it.is_p2sh();
        require(
            self.upfront_script.as_deref().is_none_or(is_payable),
            "an upfront script is not an address",
        )
    }
}

fn require_points(points: &[Point]) -> Result<(), Unsound> {
    require(points.iter().all(|point| point.parse().is_some()), "a public key is not on the curve")
}

impl Channel {
    /// The channel with these parts, disconnected. It is one that can be closed: `keys` has its
    /// secrets, and the peer has signed our commitment. Nothing here shows that it is the latest.
    ///
    /// Its [first worth](Channel::first_worth) is the balance with which it came.
    pub fn imported(keys: &Keys, parts: Parts) -> Result<Channel, Unsound> {
        let Parts { peer, mut terms, funding, balance, feerate, local_number, counters, .. } =
            parts;
        let keyring = terms.imported_keyring(&funding, keys)?;
        let key = keys.imported_key(funding.outpoint).expect("it has a keyring");
        require_points(&[peer, parts.point, parts.next_point])?;
        require(peer != keys.node_id(), "its peer is the node itself")?;
        require(balance <= funding.capacity.into(), "its balance is above its capacity")?;
        let counts = [local_number.0, parts.revocations.next().0];
        let mut counts =
            counts.into_iter().chain([counters.incoming_htlcs, counters.outgoing_htlcs]);
        require(counts.all(|it| it < CommitmentNumber::MAX.0), "it counts more updates than fit")?;
        require(
            parts.scid.0 & 0xffff == u64::from(funding.outpoint.vout),
            "its short id names another output than its funding",
        )?;

        let remote = Msat::from(funding.capacity) - balance;
        (terms.id, terms.first_capacity) =
            (ChannelId::of_funding(funding.outpoint), funding.capacity);
        terms.pushed = if terms.funder == Side::Local { remote } else { balance };
        let (owner, htlcs) = (Side::Local, Vec::new());
        let ours = Contents { owner, number: local_number, feerate, local: balance, remote, htlcs };
        let mut channel = Channel::funded(
            keys,
            (key, peer),
            (terms, funding),
            &ours,
            parts.point,
            parts.signature.into(),
        );
        channel.disconnected();
        channel.alias = parts.alias.unwrap_or(channel.alias);
        (channel.scid, channel.peer_alias) = (Some(parts.scid), parts.peer_alias);
        channel.remote.revocations = parts.revocations;
        channel.remote.next_point = Some(parts.next_point);
        (channel.revoked_last, channel.counters) = (parts.revoked_last, counters);

        let commitment = channel.commitment(&keyring, &channel.contents(View::Local));
        verify_commitment(&keyring, &commitment, &parts.signature, &[])
            .map_err(|_| Unsound("the peer's signature is not on our commitment"))?;
        Ok(channel)
    }

    /// What [`Channel::imported`] takes, if the channel is ready, open, quiet and never spliced.
    pub fn parts(&self) -> Option<Parts> {
        let is_quiet = self.splices.is_none()
            && self.incoming.is_empty()
            && self.outgoing.is_empty()
            && !self.awaits_revocation()
            && self.local.feerate == self.remote.feerate;
        (is_quiet && !self.is_shutting_down() && !self.is_closed()).then_some(Parts {
            peer: self.peer,
            terms: self.terms().clone(),
            funding: *self.funding(),
            scid: self.scid?,
            alias: Some(self.alias),
            peer_alias: self.peer_alias,
            balance: self.balance,
            feerate: self.local.feerate,
            local_number: self.local.number,
            signature: self.in_force.signature.into(),
            revocations: self.remote.revocations.clone(),
            point: self.remote.point,
            next_point: self.remote.next_point?,
            revoked_last: self.revoked_last,
            counters: self.counters,
        })
    }

    /// The id of `owner`'s oldest unrevoked commitment.
    pub fn commitment_id(&self, keyring: &Keyring, owner: Side) -> Txid {
        let view = if owner == Side::Local { View::Local } else { View::RemoteOldest };
        self.commitment(keyring, &self.contents(view)).txid
    }

    /// The [digest](Revocations::digest) of all the peer's secrets.
    pub fn revocations_digest(&self) -> [u8; 32] {
        self.remote.revocations.digest(self.remote.revocations.next())
    }

    /// The id of the peer's next commitment with one more HTLC, if its offerer has the amount.
    /// Nothing is signed, and the channel does not change.
    pub fn next_commitment_id(&self, keyring: &Keyring, htlc: Htlc) -> Option<Txid> {
        let mut contents = self.contents(View::RemoteNext);
        let is_ours = htlc.is_offered_by(Side::Local);
        let offerer = if is_ours { &mut contents.local } else { &mut contents.remote };
        offerer.0 = offerer.0.checked_sub(htlc.amount.0)?;
        contents.htlcs.push(htlc);
        Some(self.commitment(keyring, &contents).txid)
    }
}
