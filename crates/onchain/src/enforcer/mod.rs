//! Decides, for one closed channel, what to claim and which of its HTLCs the chain has settled.

mod evidence;
mod lookups;
pub(crate) mod rights;
mod settlement;

use std::collections::{HashMap, HashSet};

use bitcoin::{Amount, FeeRate, OutPoint, Script, Sequence, Transaction, Txid};
use picket_channel::commitment::{ANCHOR, anchor_script, has_signed};
use picket_channel::{
    Channel, CommitmentNumber, Direction, Failure, FailureCode, Height, HtlcId, Keys,
    LocalCommitment, Msat, Outcome, OutgoingHtlc, RetiredHtlc, Side,
};

pub use self::evidence::Evidence;
use self::lookups::Lookups;
pub use self::rights::{Kin, Spender};
pub use self::settlement::Settlement;
use crate::deadlines::{self, FINAL, FORGET, is_buried};
use crate::layout::Layout;
use crate::reserve::CHILD;
use crate::{Claim, CloseKind, Input, Parent, Progress, Trail};

/// What to do about a closed channel at one height.
pub struct Plan {
    /// What can be spent in the next block.
    pub claims: Vec<Claim>,
    /// The outgoing HTLCs that the chain has decided and the channel does not know about.
    pub outcomes: Vec<(HtlcId, Outcome)>,
    /// Where the money is.
    pub progress: Progress,
    /// Whether nothing is left to claim, and no reorganisation can change that.
    pub is_resolved: bool,
}

/// A closed channel, with the keys derived for its closing transaction. It holds nothing durable.
pub struct Enforcer {
    /// As it stands on the funding that is [followed](Enforcer::follow).
    channel: Channel,
    /// As its shard has it, if that funding is a candidate.
    unspliced: Option<Box<Channel>>,
    keys: Keys,
    lookups: Lookups,
    layout: Option<Layout>,
    commitment: Option<LocalCommitment>,
}

impl Enforcer {
    /// Takes a channel that is closed.
    pub fn new(channel: Channel, keys: Keys) -> Enforcer {
        let (unspliced, lookups, layout, commitment) = Default::default();
        Enforcer { channel, unspliced, keys, lookups, layout, commitment }
    }

    /// The channel, as it stands on the funding that was last followed or planned for.
    pub fn channel(&self) -> &Channel {
        &self.channel
    }

    /// Takes a later copy of the channel, which may know more preimages.
    pub fn update(&mut self, channel: Channel) {
        let followed = self.channel.funding().outpoint;
        (self.channel, self.unspliced) = (channel, None);
        self.stand_on(followed);
    }

    /// From now on commitments spend `funding` if that is a candidate's, and otherwise the one in force.
    pub fn follow(&mut self, funding: OutPoint) {
        let before = self.channel.funding().outpoint;
        self.stand_on(funding);
        if self.channel.funding().outpoint != before {
            (self.layout, self.commitment) = (None, None);
        }
    }

    fn stand_on(&mut self, funding: OutPoint) {
        if self.channel.funding().outpoint == funding {
            return;
        }
        if let Some(unspliced) = self.unspliced.take() {
            self.channel = *unspliced;
        }
        if let Some(spliced) = self.channel.as_spliced(funding.txid) {
            self.unspliced = Some(Box::new(std::mem::replace(&mut self.channel, spliced)));
        }
    }

    /// The channel as its shard has it, which knows every funding.
    pub fn logged(&self) -> &Channel {
        self.unspliced.as_deref().unwrap_or(&self.channel)
    }

    /// A revoked commitment that was planned for, if it has HTLC outputs that only history can
    /// explain. The plan takes all else meanwhile.
    pub fn needs_history(&self) -> Option<CommitmentNumber> {
        self.lookups.unasked().next()
    }

    /// The same, if history has been asked, and the rest may be in a gap that could yet be mended.
    pub fn lacks_history(&self) -> Option<CommitmentNumber> {
        self.lookups.partial().next()
    }

    /// Takes the retired HTLCs of the peer's commitment `number`.
    pub fn learn_history(
        &mut self,
        number: CommitmentNumber,
        retired: Vec<RetiredHtlc>,
        has_gap: bool,
    ) {
        self.lookups.learn(number, retired, has_gap);
        self.layout = None;
    }

    /// Forgets the history of all but these `closes`. A false source may show one after another.
    pub fn keep_to(&mut self, closes: &[&Transaction]) {
        let terms = self.channel.terms();
        self.lookups.retain(|it| closes.iter().any(|tx| terms.commitment_number(tx) == Some(it)));
    }

    /// Our commitment. The channel must have been force-closed, and the log must commit that before
    /// it is broadcast.
    pub fn commitment(&mut self) -> &Transaction {
        let sign = || self.channel.local_commitment(&self.keys).expect("the channel is closed");
        &self.commitment.get_or_insert_with(sign).signed
    }

    /// The ids of that commitment on the funding in force and on each candidate.
    pub fn commitments(&mut self) -> Vec<Txid> {
        let (followed, logged) = (self.channel.funding().outpoint, self.logged());
        let fundings = logged.candidates().iter().map(|it| &it.funding).chain([logged.funding()]);
        let ids = Vec::from_iter(fundings.map(|it| it.outpoint)).into_iter().map(|funding| {
            self.follow(funding);
            self.commitment().compute_txid()
        });
        let ids = ids.collect();
        self.follow(followed);
        ids
    }

    /// The number of `tx`, if it is a commitment of our own that the channel has not reached. Only this
    /// node can have signed it, from a later state.
    pub fn later_commitment(&self, tx: &Transaction) -> Option<CommitmentNumber> {
        let (channel, terms) = (self.logged(), self.channel.terms());
        let number = terms.commitment_number(tx).filter(|it| *it > channel.local_number())?;
        Input::delayed((terms, channel.funding_of(tx)), &self.keys.channel(channel.key()), tx, tx)
            .first()
            .map(|_| number)
    }

    /// Whether `tx` has our signature for the funding output. A source can call anything its spend.
    pub fn has_signed(&self, tx: &Transaction) -> bool {
        let funding = self.logged().funding_of(tx);
        has_signed(tx, funding.outpoint, funding.capacity, &funding.local_key.key())
    }

    /// Whether `tx` has that signature, and no more witness than the funding output takes. The id
    /// covers no witness, so a source could otherwise make a real close look heavier.
    pub fn could_relay(&self, tx: &Transaction) -> bool {
        let [input] = &tx.input[..] else { return false };
        let lengths = Vec::from_iter(input.witness.iter().map(<[u8]>::len));
        matches!(lengths[..], [0, ..=73, ..=73, _]) && self.has_signed(tx)
    }

    /// The child that can pay for the unconfirmed commitment `tx`, be it ours, the peer's or revoked.
    /// Any of them lets the HTLCs be decided, at the going `rate`.
    pub fn raise(&self, tx: &Transaction, rate: FeeRate) -> Option<Claim> {
        let (channel, funding) = (&self.channel, self.channel.funding_of(tx));
        let (number, txid) = (channel.terms().commitment_number(tx)?, tx.compute_txid());
        let is_ours = self.commitment.as_ref().is_some_and(|ours| ours.commitment.txid == txid);
        if !is_ours && !self.has_signed(tx) {
            return None;
        }
        let may_be_revoked = !is_ours && channel.revocation_secret(number).is_some();
        let script = anchor_script(&funding.local_key);
        let input = match position(tx, &script) {
            Some(vout) => Input {
                outpoint: OutPoint::new(txid, vout),
                value: ANCHOR,
                sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
                key: self.keys.channel(channel.key()).funding,
                before: Vec::new(),
                after: None,
                script,
            },
            // One from before we had a balance has no anchor of ours, but the penalty has no delay.
            None if may_be_revoked => {
                let trail = Trail::new(tx.clone(), Height(0));
                let layout = Layout::recognise(channel, &self.keys, &trail, &[]);
                rights::on_delayed(channel, &layout, &trail).pop()?.input
            }
            None => return None,
        };
        let parent = Parent::closing(tx.clone(), funding.capacity)?;
        // A delay can lose the HTLCs, but only locks up the balance. A cheat forfeits everything, so
        // it cannot make its commitment too heavy to be worth raising.
        let forfeit = if may_be_revoked { funding.capacity - parent.fee } else { Amount::ZERO };
        let locked = channel.balances().local.floor().max(deadlines::undecided(channel, rate));
        Some(self.for_htlcs(Claim::child_of(parent, input, locked), forfeit, rate))
    }

    /// The child that can pay for the cooperative close `tx` out of our `share` of it. An HTLC that
    /// the close left in a commitment of the peer's gives it the deadline that ours would have.
    pub fn raise_agreed(&self, tx: &Transaction, share: Input, rate: FeeRate) -> Option<Claim> {
        let (parent, locked) =
            (Parent::closing(tx.clone(), self.channel.funding_of(tx).capacity)?, share.value);
        Some(self.for_htlcs(Claim::child_of(parent, share, locked), Amount::ZERO, rate))
    }

    /// When the funding should confirm, so that a commitment can follow in time for the HTLCs, and
    /// their value at the going `rate`.
    pub fn funding_due(&self, rate: FeeRate) -> Option<(Height, Amount)> {
        let (by, stake) = deadlines::for_commitment(&self.channel, rate)?;
        Some((Height(by.0.saturating_sub(deadlines::CONFIRM / 2)), stake))
    }

    /// Gives `child` the deadline of the HTLCs that wait for its parent, and their stake or `forfeit`.
    fn for_htlcs(&self, child: Claim, forfeit: Amount, rate: FeeRate) -> Claim {
        let child = match deadlines::for_commitment(&self.channel, rate) {
            Some((deadline, stake)) => child.due_by(deadline, stake.max(forfeit)),
            None => child,
        };
        // What is not worth ten children could not pay for its commitment in a spike anyway.
        let at_risk = child.stake + deadlines::undecided(&self.channel, rate);
        Claim { keeps_place: at_risk / 10 > rate * CHILD, ..child }
    }

    /// What to do, given all that the chain has confirmed up to `height`, and who has an
    /// unconfirmed spend of each output.
    pub fn plan(
        &mut self,
        trail: &Trail,
        height: Height,
        spender: impl Fn(&Input) -> Option<Spender>,
    ) -> Plan {
        self.recognise(trail);
        let layout = self.layout.as_ref().expect("it has just been recognised");
        let has_gap = self.lookups.partial().any(|it| Some(it) == layout.unexplained);
        let rights = rights::of(&self.channel, &self.keys, layout, trail);

        let mut progress = Progress { kind: Some(layout.kind), ..Progress::default() };
        let mut last_event = trail.height;
        for right in &rights {
            match trail.spends.get(&right.input.outpoint) {
                Some(spend) => {
                    last_event = last_event.max(spend.height);
                    if spend.pays_us && right.paired.is_none() {
                        progress.recovered += right.input.value;
                    }
                }
                None => {
                    progress.limbo += right.input.value;
                    // What our own HTLC transaction pays is locked again.
                    let delay = self.channel.terms().local.delay.into();
                    let again = right.paired.as_ref().map(|_| right.from.max(height).plus(delay));
                    progress.matures = progress.matures.max(again.or(Some(right.from)));
                }
            }
        }

        let preimages = trail.spends.values().filter_map(|spend| spend.preimage);
        let preimages: HashMap<_, _> =
            preimages.map(|preimage| (preimage.hash(), preimage)).collect();
        let unresolved = || self.channel.outgoing().filter(|htlc| !htlc.is_resolved());
        // Anybody's preimage collects a forward. Our own payment is made only if its money has gone.
        let taken = taken_by_peer(&self.channel, layout, trail);
        let is_paid = |htlc: &OutgoingHtlc| {
            !htlc.source.is_own() || layout.kind == CloseKind::Unknown || taken.contains(&htlc.id)
        };
        let mut outcomes: Vec<_> = unresolved()
            .filter_map(|htlc| match preimages.get(&htlc.hash).filter(|_| is_paid(htlc)) {
                Some(preimage) => Some((htlc.id, Outcome::Fulfilled(*preimage))),
                None => has_failed(htlc, layout, trail, height).then(|| (htlc.id, failed())),
            })
            .collect();

        let may_learn_preimage = (self.channel.incoming())
            .any(|htlc| htlc.is_locked_in() && !htlc.is_settled() && height <= htlc.expiry);
        let is_resolved = progress.limbo == Amount::ZERO
            && outcomes.len() == unresolved().count()
            && !may_learn_preimage
            && self.is_explained(layout)
            && !(has_gap && has_unspent_scripts(trail))
            && is_buried(last_event, FORGET, height);
        if layout.kind == CloseKind::Unknown {
            let first_unused = self.channel.counters().outgoing_htlcs;
            outcomes.extend(trail.outputs().filter_map(|(outpoint, _)| {
                let preimage = trail.spends.get(&outpoint)?.preimage?;
                Some((
                    HtlcId(first_unused + u64::from(outpoint.vout)),
                    Outcome::Fulfilled(preimage),
                ))
            }));
        }
        let claims = rights::batch(rights, trail, height, spender);
        Plan { claims, outcomes, progress, is_resolved }
    }

    fn recognise(&mut self, trail: &Trail) {
        self.follow(self.logged().funding_of(&trail.tx).outpoint);
        if self.layout.as_ref().is_none_or(|layout| layout.txid != trail.txid) {
            let retired = self.lookups.retired();
            self.layout = Some(Layout::recognise(&self.channel, &self.keys, trail, &retired));
        }
        if let Some(number) = self.layout.as_ref().and_then(|layout| layout.unexplained) {
            self.lookups.want(number);
        }
    }

    /// Whether `layout` waits for no first answer from history.
    fn is_explained(&self, layout: &Layout) -> bool {
        self.lookups.unasked().all(|it| Some(it) != layout.unexplained)
    }

    /// The plan while no close has confirmed.
    pub fn wait(&self) -> Plan {
        let progress =
            Progress { limbo: self.channel.balances().local.floor(), ..Progress::default() };
        Plan { claims: Vec::new(), outcomes: Vec::new(), progress, is_resolved: false }
    }

    /// Whether the channel holds anything of ours that a funding could bring, however late it is. Our
    /// own is given up only once it cannot confirm.
    pub fn is_worth_awaiting(&self) -> bool {
        let channel = &self.channel;
        let has_ours = channel.worth() > Msat::ZERO
            || channel.incoming().any(|it| it.is_locked_in() && !it.is_settled());
        has_ours && (channel.terms().funder == Side::Remote || channel.scid().is_some())
    }

    /// The plan for a channel that is dropped, as its funding output is given up.
    pub fn abandon(&self) -> Plan {
        Plan {
            claims: Vec::new(),
            outcomes: self.channel.outgoing().map(|htlc| (htlc.id, failed())).collect(),
            progress: Progress { kind: Some(CloseKind::NeverFunded), ..Progress::default() },
            is_resolved: true,
        }
    }
}

/// Whether the close has left any output that a penalty might take, were its script known.
fn has_unspent_scripts(trail: &Trail) -> bool {
    let second = trail.second_stage().map(|(outpoint, output, _)| (outpoint, output));
    let mut unspent =
        trail.outputs().chain(second).filter(|(at, _)| !trail.spends.contains_key(at));
    unspent.any(|(_, output)| output.value > ANCHOR)
}

fn failed() -> Outcome {
    Outcome::Failed(Failure::Local(FailureCode::PermanentChannelFailure))
}

/// The outgoing HTLCs whose outputs the peer has spent with the preimage. Among twins, such an output
/// is put down first to one that was paid already, and last to a payment of our own.
fn taken_by_peer(channel: &Channel, layout: &Layout, trail: &Trail) -> HashSet<HtlcId> {
    let mut taken = HashSet::new();
    for twins in layout.twins().filter(|twins| twins[0].direction == Direction::Outgoing) {
        let spends = twins.iter().filter_map(|output| trail.spends.get(&output.outpoint));
        let count = spends.filter(|spend| spend.preimage.is_some()).count();
        let is_twin = |htlc: &&OutgoingHtlc| {
            (Direction::Outgoing, htlc.hash.hash160(), htlc.expiry, htlc.amount.floor())
                == twins[0].terms()
                && twins.iter().any(|output| output.id.is_none_or(|id| id == htlc.id))
        };
        if count > 0 {
            let mut htlcs: Vec<_> = channel.outgoing().filter(is_twin).collect();
            htlcs.sort_by_key(|htlc| (!htlc.is_paid(), htlc.source.is_own()));
            taken.extend(htlcs.iter().take(count).map(|htlc| htlc.id));
        }
    }
    taken
}

/// Whether the peer can no longer be paid for `htlc`: the commitment is final, and so is the spend
/// of each output that could be this HTLC's. A dust HTLC, or one that missed the commitment, has none.
fn has_failed(htlc: &OutgoingHtlc, layout: &Layout, trail: &Trail, height: Height) -> bool {
    let wanted = (Direction::Outgoing, htlc.hash.hash160(), htlc.expiry);
    let mut outputs = (layout.htlcs.iter())
        .filter(|output| (output.direction, output.hash160, output.expiry) == wanted);
    let is_final = |mined| is_buried(mined, FINAL, height);
    // Any output of an unknown commitment could be the HTLC's, so give the peer all its time.
    let may_be_hidden =
        layout.kind == CloseKind::Unknown && !is_final(deadlines::for_timeout(htlc.expiry));
    is_final(trail.height)
        && !may_be_hidden
        && outputs.all(|output| {
            trail.spends.get(&output.outpoint).is_some_and(|spend| is_final(spend.height))
        })
}

/// The index of the output of `tx` that has this witness script.
pub(crate) fn position(tx: &Transaction, script: &Script) -> Option<u32> {
    let script_pubkey = script.to_p2wsh();
    tx.output
        .iter()
        .position(|output| output.script_pubkey == script_pubkey)
        .map(|vout| vout as u32)
}
