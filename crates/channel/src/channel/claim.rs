//! Verifying a peer's signatures ahead of their turn, on any thread or host that has the seed.

use serde::{Deserialize, Serialize};

use super::{Channel, verify_commitment};
use crate::commitment::{Commitment, Contents, Keyring};
use crate::curve::{self, Signature};
use crate::{ChannelKey, Keys, Message, Terms};

/// That these are the peer's signatures on this commitment of ours. It is true or false whatever
/// becomes of the channel, and holds no secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    key: ChannelKey,
    terms: Terms,
    contents: Contents,
    signature: Signature,
    htlc_signatures: Vec<Signature>,
}

impl Claim {
    /// How many signatures it has.
    pub fn signatures(&self) -> usize {
        1 + self.htlc_signatures.len()
    }

    /// Verifies them all.
    pub fn is_true(&self, keys: &Keys) -> bool {
        let Self { key, terms, contents, signature, htlc_signatures } = self;
        let keyring = Keyring::near(terms, &keys.channel(*key), contents.number);
        let point = curve::public_key(&keyring.commitment_secret(contents.number));
        let commitment = Commitment::derive(terms, &keyring, contents, point);
        let others = Vec::from_iter(htlc_signatures.iter().map(|&each| each.into()));
        verify_commitment(terms, &keyring, &commitment, &(*signature).into(), &others).is_ok()
    }
}

impl Channel {
    /// What [`Channel::handle`] would have to verify for `message`, if anything.
    pub fn claim(&self, message: &Message) -> Option<Claim> {
        let Message::CommitmentSigned(signed) = message else { return None };
        let contents = self.is_live().then(|| self.proposed_contents())?.ok()?;
        self.check_relays(&contents).ok()?;
        Some(self.claim_of(contents, signed))
    }

    /// Takes the caller's word that `claim` [is true](Claim::is_true). If the next signature makes
    /// exactly that claim, it is not verified again.
    pub fn take_as_true(&mut self, claim: Claim) {
        self.session.verified = Some(Box::new(claim));
    }

    pub(super) fn claim_of(
        &self,
        contents: Contents,
        signed: &lightning::ln::msgs::CommitmentSigned,
    ) -> Claim {
        Claim {
            key: self.key,
            terms: self.terms.clone(),
            contents,
            signature: signed.signature.into(),
            htlc_signatures: signed.htlc_signatures.iter().map(|&each| each.into()).collect(),
        }
    }
}
