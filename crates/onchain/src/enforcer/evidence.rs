//! What a confirmed close proves about a state that may be old.

use bitcoin::{Amount, Transaction};
use picket_channel::commitment::ANCHOR;
use picket_channel::{Channel, Direction, Height, HtlcId};

use super::{Enforcer, rights};
use crate::deadlines::{FINAL, is_buried};
use crate::{CloseKind, Trail};

/// What a confirmed close shows of its channel's HTLCs.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Evidence {
    /// Whether the channel's state accounts for the close. It then holds no HTLC that the state
    /// lacks, and has paid none. Otherwise the state is old, and an HTLC with no output may have
    /// been paid just as well as failed.
    pub is_known: bool,
    /// Whether no reorganisation is expected to replace the close.
    pub is_final: bool,
    /// The incoming HTLCs that have an output which we can claim. On a revoked commitment that is
    /// all of them, since the penalty takes the whole channel.
    pub claimable: Vec<HtlcId>,
    /// The incoming HTLCs that are too small to have an output on every commitment.
    pub dust: Vec<HtlcId>,
    /// The values of an unknown close's unspent outputs, any of which may be an HTLC's.
    pub unexplained: Vec<Amount>,
}

/// Whether a close by agreement can have come from this state.
pub(super) fn could_agree(channel: &Channel) -> bool {
    channel.is_shutting_down()
        && channel.incoming().all(|htlc| htlc.is_settled())
        && channel.outgoing().all(|htlc| htlc.is_removed())
}

impl Enforcer {
    /// Whether `tx`, which passes for a close by agreement, may be a splice that a lost state signed.
    pub fn may_be_lost_splice(&self, tx: &Transaction) -> bool {
        self.channel.terms().commitment_number(tx).is_none()
            && !self.channel.is_shutting_down()
            && tx.is_explicitly_rbf()
            && tx.output.iter().any(|output| output.script_pubkey.is_p2wsh())
    }

    /// Whether `close` is one that the channel's state accounts for. Any other shows that state to be old.
    pub fn accounts_for(&mut self, close: &Transaction, height: Height) -> bool {
        let followed = self.channel.funding().outpoint;
        let is_known = self.evidence(&Trail::new(close.clone(), height), height).is_known;
        self.follow(followed);
        is_known && !self.may_be_lost_splice(close)
    }

    /// The evidence of `trail` at `height`.
    pub fn evidence(&mut self, trail: &Trail, height: Height) -> Evidence {
        self.recognise(trail);
        let layout = self.layout.as_ref().expect("it has just been recognised");
        let (channel, terms) = (&self.channel, self.channel.terms());
        let is_known = match layout.kind {
            CloseKind::Unknown => false,
            CloseKind::Breach => self.later_commitment(&trail.tx).is_none(),
            CloseKind::Cooperative => could_agree(channel),
            CloseKind::LocalForce | CloseKind::RemoteForce | CloseKind::NeverFunded => true,
        };
        let claimable = if is_known && layout.kind == CloseKind::Breach {
            channel.incoming().map(|htlc| htlc.id).collect()
        } else {
            let incoming = layout.htlcs.iter().filter(|it| it.direction == Direction::Incoming);
            incoming.filter_map(|output| output.id).collect()
        };
        let dust_limit = terms.local.dust_limit.max(terms.remote.dust_limit);
        let dust = channel.incoming().filter(|htlc| htlc.amount.floor() < dust_limit);
        let mut unexplained = Vec::new();
        if layout.kind == CloseKind::Unknown {
            let ours = rights::on_balance(channel, &self.keys, trail).map(|it| it.input.outpoint);
            let others = trail.outputs().filter(|(at, it)| Some(*at) != ours && it.value > ANCHOR);
            let unspent = others.filter(|(at, _)| !trail.spends.contains_key(at));
            unexplained.extend(unspent.map(|(_, output)| output.value));
        }
        Evidence {
            is_known,
            is_final: is_buried(trail.height, FINAL, height),
            claimable,
            dust: dust.map(|htlc| htlc.id).collect(),
            unexplained,
        }
    }
}
