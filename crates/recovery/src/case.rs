//! One confirmed commitment, judged by every version of its channel that a copy has.
//!
//! No version is the newest if a store was put back and ran. Each adds what it can claim.

use std::collections::{BTreeMap, HashMap, HashSet};

use bitcoin::{Amount, OutPoint, Transaction, TxOut};
use picket_channel::commitment::{ANCHOR, to_remote_script};
use picket_channel::{
    Channel, ChannelSecrets, CommitmentNumber, Direction, Effects, Event, Funding, Height,
    IncomingHtlc, Keys, Outcome, PaymentHash, Preimage, RetiredHtlc, Route, Side, Terms,
};
use picket_onchain::{Claim, Enforcer, Input, Spend, Trail};

/// The preimages that are no secret of this node's any more.
pub type Preimages = HashMap<PaymentHash, Preimage>;

/// Nodes refuse an HTLC that lasts for more blocks.
pub const LONGEST_HTLC: u32 = 2016;

pub struct Case {
    terms: Terms,
    funding: Funding,
    secrets: ChannelSecrets,
    number: CommitmentNumber,
    pub trail: Trail,
    versions: Vec<Enforcer>,
    kind: Kind,
    /// The outputs that went to the address, or into an HTLC transaction of ours.
    won: HashSet<OutPoint>,
    /// The payments whose preimages are known, among those of its HTLCs.
    paid: HashSet<PaymentHash>,
    /// What the peer took after its delay.
    outwaited: Amount,
    has_history: bool,
}

enum Kind {
    /// A copy has it as current, with these HTLCs.
    Known(BTreeMap<OutPoint, (Direction, Height, PaymentHash)>),
    Revoked,
    Unknown {
        is_ours: bool,
    },
}

/// Why money that may be ours is not claimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Why {
    /// No copy has the commitment, or the HTLCs of a revoked one.
    InNoCopy,
    /// The same, and the peer's balance cannot be told from them.
    InNoCopyWithBalance,
    NoPreimage,
    /// The preimage is known, and the peer's timeout confirmed first.
    TakenBack,
    TooSmall,
    /// A cheat's delay has passed.
    TooLate,
}

/// An output that nothing claims.
pub struct Left {
    pub why: Why,
    pub value: Amount,
    /// Up to this height a block may yet make it claimable.
    pub until: Option<Height>,
}

impl Case {
    /// `None` unless the trail is a commitment's.
    pub fn new(
        (terms, funding, secrets): (&Terms, &Funding, ChannelSecrets),
        trail: Trail,
        versions: Vec<&Channel>,
        keys: &Keys,
    ) -> Option<Case> {
        let number = terms.commitment_number(&trail.tx)?;
        let enforcer = |channel: &Channel| {
            let mut channel = channel.clone();
            channel.closed_on_chain(&mut Effects::default());
            let mut enforcer = Enforcer::new(channel, keys.clone());
            enforcer.follow(trail.tx.input[0].previous_output);
            enforcer
        };
        let versions = Vec::from_iter(versions.into_iter().map(enforcer));
        let channels = || versions.iter().map(Enforcer::channel);
        let mut commitments = channels().flat_map(|channel| {
            let ours = channel.local_commitment(keys).map(|it| it.commitment);
            channel.remote_commitments(keys).into_iter().chain(ours)
        });
        let is_ours = !Input::delayed((terms, funding), &secrets, &trail.tx, &trail.tx).is_empty()
            || trail.tx.output.iter().any(|output| is_peers_balance_on_ours(terms, output));
        let is_revoked = !is_ours && channels().any(|it| it.revocation_secret(number).is_some());
        let kind = match commitments.find(|it| it.txid == trail.txid) {
            _ if is_revoked => Kind::Revoked,
            Some(known) => Kind::Known(BTreeMap::from_iter(known.htlcs.iter().map(|it| {
                (
                    OutPoint::new(known.txid, it.vout),
                    (it.htlc.direction, it.htlc.expiry, it.htlc.hash),
                )
            }))),
            None => Kind::Unknown { is_ours },
        };
        let (terms, (won, paid, outwaited, has_history)) = (terms.clone(), Default::default());
        let mut case = Case {
            terms,
            funding: *funding,
            secrets,
            number,
            trail,
            versions,
            kind,
            won,
            paid,
            outwaited,
            has_history,
        };
        case.explain(Vec::new());
        Some(case)
    }

    /// Whether any copy has the channel.
    pub fn is_in_a_copy(&self) -> bool {
        !self.versions.is_empty()
    }

    /// The commitment's outputs, but for the anchors and the balances that can be told.
    pub fn contested(&self) -> impl Iterator<Item = (OutPoint, &TxOut)> {
        let (terms, secrets, tx) = (&self.terms, &self.secrets, &self.trail.tx);
        let balance = Input::remote_balance(terms, secrets, tx);
        let balance =
            balance.or_else(|| Input::delayed((terms, &self.funding), secrets, tx, tx).pop());
        let balance = balance.map(|input| input.outpoint);
        self.trail.outputs().filter(move |(at, it)| {
            Some(*at) != balance && it.value > ANCHOR && !is_peers_balance_on_ours(terms, it)
        })
    }

    /// Starts again after a reorganisation has put the same commitment at `height`.
    pub fn move_to(&mut self, height: Height) {
        (self.trail.spends, self.won, self.outwaited) = Default::default();
        self.trail.height = height;
    }

    /// Takes in input `index` of `tx`. Returns the output of a cheat's HTLC transaction.
    pub fn note_spend(&mut self, tx: &Transaction, index: usize, spend: Spend) -> Option<OutPoint> {
        let (spent, witness) = (tx.input[index].previous_output, &tx.input[index].witness);
        if spend.pays_us
            || !Input::delayed((&self.terms, &self.funding), &self.secrets, &self.trail.tx, tx)
                .is_empty()
        {
            self.won.insert(spent);
        }
        let is_cheats = matches!(self.kind, Kind::Revoked) && !spend.pays_us;
        if is_cheats && witness.len() == 3 && witness.second_to_last() == Some(&[]) {
            let second = self.trail.second_stage().map(|(at, output, _)| (at, output));
            let output = self.trail.outputs().chain(second).find(|(at, _)| *at == spent);
            self.outwaited += output.map_or(Amount::ZERO, |(_, it)| it.value);
        }
        let next = spend.paired.as_ref().map(|(at, _)| *at);
        self.trail.spends.insert(spent, spend);
        next.filter(|_| is_cheats && spent.txid == self.trail.txid)
    }

    /// The revoked commitment, if it has outputs that only the history can explain.
    pub fn needs_history(&self) -> Option<CommitmentNumber> {
        let lacks = self.versions.iter().find_map(Enforcer::lacks_history);
        lacks.filter(|_| !self.has_history)
    }

    pub fn learn_history(&mut self, number: CommitmentNumber, retired: Vec<RetiredHtlc>) {
        if number == self.number {
            self.has_history = true;
            self.explain(retired);
        }
    }

    /// One version may have the secret, and another the HTLCs. A wrong guess matches no output.
    fn explain(&mut self, mut htlcs: Vec<RetiredHtlc>) {
        let (first, last) = (self.number, self.number);
        for channel in self.versions.iter().map(Enforcer::channel) {
            let incoming = channel.incoming().map(|it| (Direction::Incoming, it.hash, it.expiry));
            let outgoing = channel.outgoing().map(|it| (Direction::Outgoing, it.hash, it.expiry));
            htlcs.extend(incoming.chain(outgoing).map(|(direction, hash, expiry)| RetiredHtlc {
                direction,
                hash160: hash.hash160(),
                expiry,
                first,
                last,
            }));
        }
        self.versions.iter_mut().for_each(|it| it.learn_history(first, htlcs.clone(), true));
    }

    /// Preimages go by hash, since two histories give the same numbers to different HTLCs.
    pub fn learn_preimages(&mut self, preimages: &Preimages) {
        let settle = |htlc: &IncomingHtlc| {
            let preimage = match htlc.route()? {
                Route::Keysend { preimage, .. } => preimage,
                Route::Forward { .. } | Route::Receive { .. } => preimages.get(&htlc.hash)?,
                Route::Reject(_) => return None,
            };
            Some(Event::Settled { id: htlc.id, outcome: Outcome::Fulfilled(*preimage) })
        };
        for enforcer in &mut self.versions {
            let is_known =
                |it: &&IncomingHtlc| preimages.contains_key(&it.hash) || settle(it).is_some();
            self.paid.extend(enforcer.channel().incoming().filter(is_known).map(|htlc| htlc.hash));
            let events = Vec::from_iter(enforcer.channel().incoming().filter_map(settle));
            if !events.is_empty() {
                // `Channel::settle` would refuse one that was locked in only after the copy.
                let mut channel = enforcer.channel().clone();
                events.iter().for_each(|event| channel.apply(event, &mut Vec::new()));
                enforcer.update(channel);
            }
        }
    }

    /// The claims that have a deadline, of all versions. No output is in two.
    pub fn claims(&mut self, tip: Height) -> Vec<Claim> {
        let (mut taken, mut claims) = (HashSet::new(), Vec::new());
        for enforcer in &mut self.versions {
            // A version from before the revocation would wait for expiries that a penalty need not.
            let has_secret = enforcer.channel().revocation_secret(self.number).is_some();
            if matches!(self.kind, Kind::Revoked) && !has_secret {
                continue;
            }
            for claim in enforcer.plan(&self.trail, tip, |_| None).claims {
                let is_new =
                    Vec::from_iter(claim.inputs.iter().map(|it| taken.insert(it.outpoint)));
                claims.extend(part_of(claim, &is_new));
            }
        }
        claims
    }

    /// What may be ours, and is neither won nor among the inputs of `claims`.
    /// The incoming HTLCs of forwards that are `undone` are the payer's.
    pub fn left(&self, claims: &[Claim], undone: &HashSet<PaymentHash>) -> Vec<Left> {
        let inputs = claims.iter().flat_map(|claim| &claim.inputs);
        let claimed = HashSet::<_>::from_iter(inputs.map(|input| input.outpoint));
        let is_only_balance = self.contested().count() == 1 && self.peer_has_balance();
        let judge = |(at, output): (OutPoint, &TxOut)| {
            let is_spent = self.trail.spends.contains_key(&at);
            let (why, until) = match &self.kind {
                _ if claimed.contains(&at) || self.won.contains(&at) => return None,
                Kind::Known(htlcs) => match htlcs.get(&at)? {
                    (Direction::Incoming, _, hash) if undone.contains(hash) => return None,
                    (Direction::Incoming, expiry, hash) => match self.trail.spends.get(&at) {
                        Some(spend) if spend.preimage.is_some() => return None,
                        Some(_) if self.paid.contains(hash) => (Why::TakenBack, None),
                        _ => (Why::NoPreimage, Some(*expiry)),
                    },
                    (Direction::Outgoing, ..) => return None,
                },
                Kind::Revoked if is_spent => return None,
                // The cheat can take it only through an output that needs no history.
                Kind::Revoked => (Why::InNoCopy, Some(self.trail.height.plus(LONGEST_HTLC))),
                Kind::Unknown { is_ours: true } => (Why::InNoCopy, None),
                Kind::Unknown { .. } if is_only_balance => return None,
                Kind::Unknown { .. } => (Why::InNoCopyWithBalance, None),
            };
            Some(Left { why, value: output.value, until: until.filter(|_| !is_spent) })
        };
        let late = Left { why: Why::TooLate, value: self.outwaited, until: None };
        let late = Some(late).filter(|it| it.value > Amount::ZERO);
        self.contested().filter_map(judge).chain(late).collect()
    }

    /// Whether the peer has had its reserve, and so has an output on every later commitment.
    fn peer_has_balance(&self) -> bool {
        let Terms { funder, pushed, local, remote, .. } = &self.terms;
        let balances = self.versions.iter().map(|it| it.channel().balances().remote);
        let least = local.reserve.max(remote.reserve).max(remote.dust_limit);
        *funder == Side::Remote || balances.chain([*pushed]).any(|it| it.floor() >= least)
    }
}

/// The payments of which as many outgoing HTLCs have come back to us as there are incoming ones.
pub fn undone_forwards<'a>(cases: impl Iterator<Item = &'a Case>) -> HashSet<PaymentHash> {
    let mut unrefunded = HashMap::<_, i32>::new();
    for case in cases {
        let Kind::Known(htlcs) = &case.kind else { continue };
        for (at, (direction, _, hash)) in htlcs {
            *unrefunded.entry(*hash).or_default() += match direction {
                Direction::Incoming => 1,
                Direction::Outgoing => -i32::from(case.won.contains(at)),
            };
        }
    }
    unrefunded.into_iter().filter_map(|(hash, count)| (count <= 0).then_some(hash)).collect()
}

/// A peer may have copied our key, and our balance on its commitment then looks the same.
fn is_peers_balance_on_ours(terms: &Terms, output: &TxOut) -> bool {
    terms.remote.keys.payment != terms.local.keys.payment
        && output.script_pubkey == to_remote_script(&terms.remote.keys.payment).to_p2wsh()
}

/// The claim on those of its inputs that are `kept`, if it has any, and a deadline.
fn part_of(claim: Claim, kept: &[bool]) -> Option<Claim> {
    fn only<T>(all: Vec<T>, kept: &[bool]) -> Vec<T> {
        all.into_iter().zip(kept).filter_map(|(it, is_kept)| is_kept.then_some(it)).collect()
    }
    let deadline = claim.deadline.filter(|_| kept.contains(&true))?;
    let (inputs, outputs) = (only(claim.inputs, kept), only(claim.outputs, kept));
    let stake = inputs.iter().map(|input| input.value).sum();
    let part = Claim::sweep(inputs, Amount::ZERO).due_by(deadline, stake);
    Some(Claim { outputs, lock_time: claim.lock_time, ..part })
}
