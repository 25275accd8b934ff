//! Curve work that another host may do ahead of time.
//!
//! An answer is right or wrong whatever becomes of the channel, and is used only for exactly the
//! question that was asked. A host with other secrets than the asker's gives none. The channel does for itself whatever has not been answered.

use std::sync::{Arc, OnceLock, Weak};

use bitcoin::secp256k1::PublicKey;
use lightning::ln::msgs::CommitmentSigned;
use serde::{Deserialize, Serialize};

use super::{Channel, stored, verify_commitment};
use crate::commitment::{Commitment, CommitmentKeys, Contents, Derivation, Keyring};
use crate::curve::{self, Signature, Uncompressed};
use crate::onion::Agreement;
use crate::{AddHtlc, ChannelKey, ChannelSecrets, Env, Keys, Message};

/// A question, and its answer once that has come. It lives for as long as its channel wants it.
#[derive(Debug)]
pub struct Errand {
    /// What to work out.
    pub question: Question,
    answer: OnceLock<Answer>,
}

/// It holds no secret, and needs no state.
#[derive(Debug, Serialize, Deserialize)]
pub struct Question {
    key: ChannelKey,
    /// Of the channel's secrets. A good signature does not show that a host has them, since a
    /// commitment with no output of ours has none of our changing keys.
    fingerprint: [u8; 32],
    asked: Asked,
}

#[derive(Debug, Serialize, Deserialize)]
enum Asked {
    Check(Box<Claim>, Box<Givens>),
    Derive(Box<Derivation>),
}

/// What the asker has at hand, and the other host would have to work out.
#[derive(Debug, Serialize, Deserialize)]
struct Givens {
    parsed: [Uncompressed; 6],
    /// Our per-commitment point for the commitment.
    point: Option<Uncompressed>,
    /// The keys of the onions that the signature brings in.
    onions: Vec<Option<Uncompressed>>,
}

/// What [`Question::work_out`] gives.
#[derive(Debug, Serialize, Deserialize)]
pub struct Answer(Found);

#[derive(Debug, Serialize, Deserialize)]
enum Found {
    True(Checked),
    False,
    Keys(Box<CommitmentKeys>),
}

/// That these are the peer's signatures on this commitment of ours.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Claim {
    terms: stored::Terms,
    contents: Contents,
    signature: Signature,
    htlc_signatures: Vec<Signature>,
}

/// What accepting a true claim takes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Checked {
    /// Our per-commitment point for the commitment after it.
    pub next_point: Uncompressed,
    pub onions: Vec<Option<Agreement>>,
}

impl Errand {
    /// Takes the caller's word for what [`Question::work_out`] gave. The node revokes on that word.
    pub fn answer(&self, answer: Answer) {
        _ = self.answer.set(answer);
    }

    fn found(&self) -> Option<(&Asked, &Found)> {
        Some((&self.question.asked, &self.answer.get()?.0))
    }
}

impl Question {
    /// About how many signatures could be verified in its time.
    pub fn cost(&self) -> usize {
        match &self.asked {
            Asked::Check(claim, givens) => {
                5 + claim.htlc_signatures.len() + 2 * givens.onions.len()
            }
            Asked::Derive(_) => 3,
        }
    }

    /// Does the work.
    pub fn work_out(&self, keys: &Keys) -> Answer {
        let secrets = keys.channel(self.key);
        Answer(match &self.asked {
            _ if fingerprint(&secrets) != self.fingerprint => Found::False,
            Asked::Check(claim, givens) => {
                claim.check(keys, &secrets, givens).map_or(Found::False, Found::True)
            }
            Asked::Derive(derivation) => Found::Keys(derivation.keys(&secrets).into()),
        })
    }
}

impl Claim {
    fn check(&self, keys: &Keys, secrets: &ChannelSecrets, givens: &Givens) -> Option<Checked> {
        let Self { terms, contents, signature, htlc_signatures } = self;
        let (terms, funding) = &terms.clone().split();
        let keyring = Keyring::build((terms, funding), secrets, contents.number, &givens.parsed);
        let point_of = |number| curve::public_key(&keyring.commitment_secret(number));
        let point = givens.point.map_or_else(|| point_of(contents.number), |it| it.0);
        let commitment = Commitment::derive(terms, &keyring, contents, point);
        let others = Vec::from_iter(htlc_signatures.iter().map(|&each| each.into()));
        verify_commitment(&keyring, &commitment, &(*signature).into(), &others).ok()?;
        let next_point = Uncompressed(point_of(contents.number.next()));
        let onions = givens.onions.iter().map(|key| Agreement::new(&keys.node_secret(), (*key)?));
        Some(Checked { next_point, onions: onions.collect() })
    }
}

impl Channel {
    /// Asks for what [`Channel::handle`] would have to verify for `message`, if anything.
    pub fn delegate_check(&mut self, env: &Env, message: &Message) -> Option<Weak<Errand>> {
        let Message::CommitmentSigned(signed) = message else { return None };
        let is_whole = self.is_live() && !self.expects_splice_signature();
        let contents = is_whole.then(|| self.proposed_contents())?.ok()?;
        self.check_relays(&contents).ok()?;
        let keyring = self.keyring(env);
        let givens = Givens {
            parsed: keyring.parsed(),
            point: self.sent_point(contents.number).map(Uncompressed),
            onions: self.session.adds.iter().map(AddHtlc::plain_onion_key).collect(),
        };
        let asked = Asked::Check(self.claim(contents, signed).into(), givens.into());
        Some(ask(&mut self.session.check, (self.key, &keyring), asked))
    }

    /// Whether that has yet to be answered.
    pub fn awaits_check(&self) -> bool {
        self.session.check.as_ref().is_some_and(|errand| errand.found().is_none())
    }

    /// Asks for the keys of the next commitment that we sign, if its point is known.
    pub fn delegate_keys(&mut self, env: &Env) -> Option<Weak<Errand>> {
        let point =
            self.session.peer_point.as_deref().copied().filter(|_| !self.awaits_revocation())?;
        let keyring = self.keyring(env);
        let asked = Asked::Derive(Derivation::new(&keyring, point).into());
        Some(ask(&mut self.session.derivation, (self.key, &keyring), asked))
    }

    /// `None` unless exactly these signatures have been found good for exactly these contents.
    pub(super) fn take_checked(
        &mut self,
        contents: &Contents,
        signed: &CommitmentSigned,
    ) -> Option<Checked> {
        let errand = self.session.check.take()?;
        let (Asked::Check(claim, _), Found::True(checked)) = errand.found()? else { return None };
        (**claim == self.claim(contents.clone(), signed)).then(|| checked.clone())
    }

    /// The keys of the peer's commitment with this `point`, if they have come.
    pub(super) fn take_derived(&mut self, point: PublicKey) -> Option<CommitmentKeys> {
        let errand = self.session.derivation.take()?;
        let (_, Found::Keys(keys)) = errand.found()? else { return None };
        (keys.point == point).then(|| CommitmentKeys::clone(keys))
    }

    fn claim(&self, contents: Contents, signed: &CommitmentSigned) -> Claim {
        Claim {
            terms: stored::Terms::join(&self.terms, self.funding()),
            contents,
            signature: signed.signature.into(),
            htlc_signatures: signed.htlc_signatures.iter().map(|&each| each.into()).collect(),
        }
    }
}

fn ask(
    place: &mut Option<Arc<Errand>>,
    (key, keyring): (ChannelKey, &Keyring),
    asked: Asked,
) -> Weak<Errand> {
    let question = Question { key, fingerprint: fingerprint(&keyring.secrets), asked };
    Arc::downgrade(place.insert(Errand { question, answer: OnceLock::new() }.into()))
}

/// Stands for the two secrets that errands use, and gives neither away.
fn fingerprint(secrets: &ChannelSecrets) -> [u8; 32] {
    curve::hash_pair(secrets.revocation_base.as_ref(), &secrets.commitment_seed)
}
