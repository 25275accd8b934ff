//! A channel as a tower has it: enough to punish any revoked commitment, in constant space.
//!
//! The cheat's balance and the outputs of its HTLC transactions share one script, and it can reach an
//! HTLC's output only through such a transaction. So nothing is kept of any payment.

use bitcoin::secp256k1::SecretKey;
use bitcoin::{Amount, OutPoint};
use picket_channel::{Channel, ChannelKey, Height, Keys, Point, Revocations, stored};
use serde::{Deserialize, Serialize};

use crate::deadlines::FINAL;
use crate::enforcer::rights;
use crate::layout::Delayed;
use crate::{Claim, Input, Spender, Trail};

/// It holds no signature of the peer's and no funding secret, so no commitment can be made from it.
/// **With the peer's help it can steal,** by taking a penalty before the node does.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ward {
    /// The channel.
    pub key: ChannelKey,
    terms: stored::Terms,
    revocation_base: SecretKey,
    /// The secrets of the peer's revoked commitments.
    pub revocations: Revocations,
}

impl Ward {
    /// That of `channel`, as it is now.
    pub fn of(channel: &Channel, keys: &Keys) -> Ward {
        Ward {
            key: channel.key(),
            terms: stored::Terms::join(channel.terms(), channel.first_funding()),
            revocation_base: keys.channel(channel.key()).revocation_base,
            revocations: channel.revocations().clone(),
        }
    }

    /// Our key in every funding that the channel has had or will have. Each spend of one shows it.
    pub fn funding_key(&self) -> Point {
        self.terms.clone().split().1.local_key
    }

    /// The funding with which the channel opened.
    pub fn first_funding(&self) -> OutPoint {
        self.terms.clone().split().1.outpoint
    }

    /// For how many blocks the peer waits for its own coins.
    pub fn peers_delay(&self) -> u32 {
        self.terms.clone().split().0.remote.delay.into()
    }

    /// Whether it has the secret of the commitment `tx`.
    pub fn is_revoked(&self, tx: &bitcoin::Transaction) -> bool {
        let number = self.terms.clone().split().0.commitment_number(tx);
        number.is_some_and(|it| it < self.revocations.next())
    }

    /// Whether `tx`, which spends a funding, is either side's commitment.
    pub fn is_commitment(&self, tx: &bitcoin::Transaction) -> bool {
        self.terms.clone().split().0.commitment_number(tx).is_some()
    }

    /// The penalties that the block after `height` may hold. The hosts have the first blocks after each
    /// output's to themselves.
    pub fn penalties(
        &self,
        trail: &Trail,
        height: Height,
        spender: impl Fn(&Input) -> Option<Spender>,
    ) -> Vec<Claim> {
        let (terms, _) = self.terms.clone().split();
        let secret = terms.commitment_number(&trail.tx).and_then(|it| self.revocations.get(it));
        let Some(secret) = secret else { return Vec::new() };
        let delayed = Delayed::revoked(&terms, &self.revocation_base, &secret);
        let mut rights = rights::on_script(&delayed, true, &terms, Amount::MAX_MONEY, trail);
        let head_start = FINAL.min(u32::from(terms.remote.delay) / 4);
        rights.retain(|right| right.input.value <= Amount::MAX_MONEY);
        rights.iter_mut().for_each(|right| right.from = right.from.plus(head_start));
        rights::batch(rights, trail, height, spender)
    }
}
