//! The outputs of a closed channel that we may spend, and which of them share a transaction.

use std::collections::{BTreeMap, HashMap};

use bitcoin::absolute::LockTime;
use bitcoin::{Amount, EcdsaSighashType, OutPoint, Sequence, TxOut, Txid, ecdsa};
use picket_channel::{Channel, Direction, Height, Keys, Preimage, Terms};

use crate::layout::{Delayed, HtlcOutput, Layout, Path};
use crate::{Claim, CloseKind, Input, Trail, deadlines};

/// From 2 to this power of satoshis on, an output is worth claiming at any fee rate yet seen.
const LARGE_BITS: u32 = 20;

/// Our right to spend one output.
pub(crate) struct Right {
    pub input: Input,
    /// The output that the peer's signature demands beside the input.
    pub paired: Option<TxOut>,
    /// The first tip at which the next block may hold the spend.
    pub from: Height,
    class: Class,
    deadline: Option<Height>,
}

/// Only outputs of one class are spent together. A peer who wins the race for one output voids the
/// whole transaction, and so could hold the others up for a block at a time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Class {
    /// Nobody else can spend it.
    Sweep,
    /// The peer can spend it only after its delay.
    Penalty,
    /// The peer can spend it only into an output of the class above.
    HtlcPenalty,
    /// The peer can spend it only from its expiry on.
    Success,
    /// The same, once that has come.
    LateSuccess,
    /// The peer can spend it at any time, if it has the preimage.
    Timeout(Height),
}

/// What the outputs of one batch have in common.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Kin {
    class: Class,
    /// Only outputs of a like size go together, or small ones would hold down a large one's bid.
    size_bits: u32,
    /// Sources may show different closes of one channel, and only one of them can be spent.
    close: Txid,
}

/// Who has an unconfirmed spend of an output.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Spender {
    /// The peer, whether or not we do too.
    Rival,
    /// Only this transaction of ours.
    Own(Txid),
}

impl Kin {
    fn of(right: &Right, close: Txid, height: Height) -> Kin {
        let is_late = right.class == Class::Success && right.deadline <= Some(height);
        let class = if is_late { Class::LateSuccess } else { right.class };
        let size_bits = right.input.value.to_sat().max(1).ilog2().min(LARGE_BITS);
        Kin { class, size_bits, close }
    }

    pub(crate) fn batch_size(self) -> usize {
        match self.class {
            // So few that the peer runs out of outputs to race before the deadline.
            Class::Timeout(_) | Class::LateSuccess => deadlines::CONFIRM as usize / 2,
            _ => 200,
        }
    }
}

/// Every output that is ours to take, spent or not.
pub(super) fn of(channel: &Channel, keys: &Keys, layout: &Layout, trail: &Trail) -> Vec<Right> {
    if picket_sabotage::sabotaged("no_penalty") && layout.kind == CloseKind::Breach {
        return Vec::new();
    }
    let preimages = earned(channel, layout, trail);
    let htlcs = layout
        .htlcs
        .iter()
        .filter_map(|htlc| on_htlc(htlc, preimages.get(&htlc.outpoint), channel, layout, trail));
    on_balance(channel, keys, trail)
        .into_iter()
        .chain(on_delayed(channel, layout, trail))
        .chain(htlcs)
        .collect()
}

/// The outputs of the incoming HTLCs that were settled with a preimage, and of no other HTLC with
/// the same hash. Of twins it takes as many as were settled, and last those that the peer has taken.
fn earned(channel: &Channel, layout: &Layout, trail: &Trail) -> HashMap<OutPoint, Preimage> {
    let mut earned = HashMap::new();
    for mut twins in layout.twins().filter(|twins| twins[0].direction == Direction::Incoming) {
        let settled = twins.iter().filter_map(|it| channel.incoming_htlc(it.id?)?.preimage());
        let mut settled: Vec<_> = settled.collect();
        let spend = |output: &HtlcOutput| trail.spends.get(&output.outpoint);
        let claimed_with = |output: &HtlcOutput| spend(output)?.preimage;
        twins.sort_by_key(|output| (claimed_with(output).is_none(), spend(output).is_some()));
        for output in twins {
            earned.extend(settled.pop().or(claimed_with(output)).map(|it| (output.outpoint, it)));
        }
    }
    earned
}

fn sweep(input: Input, from: Height) -> Right {
    Right { input, paired: None, from, class: Class::Sweep, deadline: None }
}

pub(super) fn on_balance(channel: &Channel, keys: &Keys, trail: &Trail) -> Option<Right> {
    let input = Input::remote_balance(channel.terms(), &keys.channel(channel.key()), &trail.tx)?;
    Some(sweep(input, trail.height))
}

/// The owner's balance and second-stage outputs: ours after the delay, or the cheat's before it.
pub(super) fn on_delayed(channel: &Channel, layout: &Layout, trail: &Trail) -> Vec<Right> {
    let Some(delayed) = &layout.delayed else { return Vec::new() };
    let capacity = channel.funding_of(&trail.tx).capacity;
    on_script(delayed, layout.kind == CloseKind::Breach, channel.terms(), capacity, trail)
}

/// The same, for a channel that holds no more than `capacity`.
pub(crate) fn on_script(
    delayed: &Delayed,
    is_breach: bool,
    terms: &Terms,
    capacity: Amount,
    trail: &Trail,
) -> Vec<Right> {
    let outputs = trail.outputs().map(|(outpoint, output)| (outpoint, output, trail.height));
    // Only a false block gives more than the channel held and takes it away, which could overflow sums.
    let is_credible = |(at, output, _): &(OutPoint, &TxOut, _)| {
        output.value <= capacity || trail.spends.get(at).is_none_or(|spend| spend.pays_us)
    };
    (outputs.chain(trail.second_stage().filter(is_credible)))
        .filter(|(_, output, _)| output.script_pubkey == delayed.script_pubkey)
        .map(|(outpoint, output, mined)| {
            let input = |sequence, branch: &[u8]| Input {
                outpoint,
                value: output.value,
                sequence,
                key: delayed.key,
                before: Vec::new(),
                after: Some(branch.to_vec()),
                script: delayed.script.clone(),
            };
            if is_breach {
                let deadline = Some(mined.plus(u32::from(terms.remote.delay) / 2));
                let input = input(Sequence::ENABLE_RBF_NO_LOCKTIME, &[1]);
                Right { class: Class::Penalty, deadline, ..sweep(input, mined) }
            } else {
                let delay = terms.local.delay;
                sweep(
                    input(Sequence::from_height(delay), &[]),
                    mined.plus(delay.saturating_sub(1).into()),
                )
            }
        })
        .collect()
}

fn on_htlc(
    htlc: &HtlcOutput,
    preimage: Option<&Preimage>,
    channel: &Channel,
    layout: &Layout,
    trail: &Trail,
) -> Option<Right> {
    let is_outgoing = htlc.direction == Direction::Outgoing;
    let timeout_deadline = deadlines::for_timeout(htlc.expiry);
    let (class, from, deadline, after) = match htlc.path {
        Path::Penalty(_, public) => {
            let by = trail.height.plus(u32::from(channel.terms().remote.delay) / 2);
            let is_pending = is_outgoing
                && channel.outgoing().any(|own| !own.is_resolved() && own.expiry == htlc.expiry);
            let by = if is_pending { by.min(timeout_deadline) } else { by };
            (Class::HtlcPenalty, trail.height, by, public.serialize().to_vec())
        }
        _ if is_outgoing => {
            (Class::Timeout(htlc.expiry), htlc.expiry, timeout_deadline, Vec::new())
        }
        _ => (Class::Success, trail.height, htlc.expiry, preimage?.0.to_vec()),
    };
    let (key, before, paired) = match htlc.path {
        Path::Direct(key) | Path::Penalty(key, _) => (key, Vec::new(), None),
        Path::SecondStage(key, signature) => {
            let sighash_type = EcdsaSighashType::SinglePlusAnyoneCanPay;
            let theirs = ecdsa::Signature { signature, sighash_type }.to_vec();
            let script_pubkey = layout.delayed.as_ref()?.script_pubkey.clone();
            (key, vec![Vec::new(), theirs], Some(TxOut { value: htlc.value, script_pubkey }))
        }
    };
    let input = Input {
        outpoint: htlc.outpoint,
        value: htlc.value,
        sequence: Sequence::from_height(1),
        key,
        before,
        after: Some(after),
        script: htlc.script.clone(),
    };
    Some(Right { input, paired, from, class, deadline: Some(deadline) })
}

/// The claims that the next block could hold. Outputs that are out together stay together, and
/// apart from the rest, since each change to a batch costs a higher rate on all of it.
pub(crate) fn batch(
    rights: Vec<Right>,
    trail: &Trail,
    height: Height,
    spender: impl Fn(&Input) -> Option<Spender>,
) -> Vec<Claim> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for right in rights.iter().filter(|right| right.from <= height) {
        let spender = is_unspent(right, trail).then(|| spender(&right.input)).flatten();
        groups.entry((Kin::of(right, trail.txid, height), spender)).or_default().push(right);
    }
    let mut claims = Vec::new();
    for ((kin, spender), rights) in groups {
        // The peer's unconfirmed spend of one output would keep a whole batch out of the mempool.
        let is_alone = spender == Some(Spender::Rival);
        // Spent outputs keep their places, so that losing one does not reshuffle the other batches.
        for batch in rights.chunks(if is_alone { 1 } else { kin.batch_size() }) {
            let unspent = Vec::from_iter(batch.iter().copied().filter(|it| is_unspent(it, trail)));
            claims.extend(claim(&unspent, Some(kin).filter(|_| !is_alone)));
        }
    }
    claims
}

fn is_unspent(right: &Right, trail: &Trail) -> bool {
    !trail.spends.contains_key(&right.input.outpoint)
}

fn claim(rights: &[&Right], kin: Option<Kin>) -> Option<Claim> {
    let lock_time = match rights.first()?.class {
        Class::Timeout(expiry) => LockTime::from_consensus(expiry.0),
        _ => LockTime::ZERO,
    };
    let value: Amount = rights.iter().map(|right| right.input.value).sum();
    let inputs = rights.iter().map(|right| right.input.clone()).collect();
    let claim = match rights.iter().filter_map(|right| right.deadline).min() {
        Some(deadline) => Claim::sweep(inputs, Amount::ZERO).due_by(deadline, value),
        None => Claim::sweep(inputs, value / 2),
    };
    let outputs = rights.iter().filter_map(|right| right.paired.clone()).collect();
    // No block raises a sweep, so none is a cheap moment to join one.
    let kin = kin.filter(|_| claim.deadline.is_some());
    Some(Claim { outputs, lock_time, kin, ..claim })
}
