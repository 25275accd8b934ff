//! Ordering a splice, and what is shown of a channel's splices.

use bitcoin::{Amount, SignedAmount, Txid};
use picket_chain::Resize;
use picket_channel::{Channel, Feerate, Replaced, Side};
use tonic::Status;

use crate::input::{find, parse_address, parse_amount, parse_fee_rate};
use crate::instance::Instance;
use crate::proto::lnrpc::PendingSplice;
use crate::proto::picket::{SpliceRequest, Spliced};
use crate::{Consent, short_id};

/// A channel's splices, past and pending.
#[derive(Clone, Default)]
pub struct Splices {
    /// Its earlier fundings, oldest first.
    pub replaced: Vec<Replaced>,
    /// The transactions that may replace the funding in force, oldest first.
    pub versions: Vec<Version>,
    /// What our balance is to gain by an order that has no transaction yet.
    pub ordered: Option<SignedAmount>,
    /// The newest splice in a block.
    pub mined: Option<Txid>,
    /// What our balance has gained by the splices in force.
    pub gained: SignedAmount,
    /// The same for those in blocks, which the wallet follows.
    pub gained_on_chain: SignedAmount,
}

/// One transaction of a pending splice.
#[derive(Clone, Copy)]
pub struct Version {
    /// Its id.
    pub txid: Txid,
    /// Who asked for it.
    pub initiator: Side,
    /// The channel's capacity by it.
    pub capacity: Amount,
    /// What our balance gains.
    pub change: SignedAmount,
    /// The rate that it pays.
    pub feerate: Feerate,
    /// Whether we have signed it.
    pub may_confirm: bool,
    /// Whether we have, and the peer has not.
    pub awaits_peer: bool,
    /// Whether one of its coins has been spent elsewhere.
    pub is_spoilt: bool,
}

impl Splices {
    /// All but what the chain shows. `None` if the channel has had none.
    pub fn of(channel: &Channel) -> Option<Box<Self>> {
        (channel.is_splicing() || channel.last_splice().is_some()).then_some(())?;
        let versions = Vec::from_iter(channel.candidates().iter().map(|it| Version {
            txid: it.txid(),
            initiator: it.initiator,
            capacity: it.funding.capacity,
            change: it.ours.change,
            feerate: it.feerate,
            may_confirm: it.may_confirm(),
            awaits_peer: it.awaits_peer(),
            is_spoilt: false,
        }));
        let is_built = versions.iter().any(|it| it.initiator == Side::Local && !it.may_confirm);
        Some(Box::new(Self {
            replaced: channel.replaced().to_vec(),
            versions,
            ordered: channel.ordered_splice().filter(|_| !is_built).map(|it| it.change),
            gained: channel.spliced(),
            ..Self::default()
        }))
    }

    pub(crate) fn is_pending(&self) -> bool {
        self.ordered.is_some() || !self.versions.is_empty()
    }

    /// What our balance is to gain by the splice that a block holds, or else by the splice in that is out.
    /// The wallet counts each of those.
    pub(crate) fn unsettled(&self) -> SignedAmount {
        let is_mined = self.versions.iter().any(|it| Some(it.txid) == self.mined);
        let out = self.versions.iter().rfind(|it| it.may_confirm && !it.is_spoilt && !is_mined);
        self.gained_on_chain - self.gained
            + out.map_or(SignedAmount::ZERO, |it| it.change.max(SignedAmount::ZERO))
    }

    pub(crate) fn pending(&self) -> Vec<PendingSplice> {
        let mined = self.versions.iter().position(|it| Some(it.txid) == self.mined);
        let leading =
            mined.or(self.versions.iter().rposition(|it| it.may_confirm && !it.is_spoilt));
        let describe = |(at, it): (usize, &Version)| {
            let stage = match it {
                _ if Some(at) == mined => "confirming",
                Version { may_confirm: false, .. } => "signing",
                Version { is_spoilt: true, .. } if mined.is_none() => "spoilt",
                _ if Some(at) != leading => "replaced",
                Version { awaits_peer: true, .. } => "awaiting-peer",
                _ => "unconfirmed",
            };
            PendingSplice {
                stage: stage.into(),
                initiator: it.initiator == Side::Local,
                change_sat: it.change.to_sat(),
                txid: Some(it.txid.to_string()),
                capacity: Some(it.capacity.to_sat().cast_signed()),
                sat_per_kw: Some(it.feerate.0),
            }
        };
        let ordered = self.ordered.map(|change| PendingSplice {
            stage: "negotiating".into(),
            initiator: true,
            change_sat: change.to_sat(),
            ..Default::default()
        });
        self.versions.iter().enumerate().map(describe).chain(ordered).collect()
    }
}

pub async fn splice(instance: &Instance, request: SpliceRequest) -> Result<Spliced, Status> {
    let SpliceRequest { channel: name, in_sat, out_sat, address, sat_per_vb } = request;
    let rate = sat_per_vb.map(parse_fee_rate).transpose()?;
    let to = address.map(|text| parse_address(&text, &instance.config)).transpose()?;
    let resize = match (in_sat, out_sat, to) {
        (Some(sat), None, None) => Some(Resize::In(parse_amount(sat)?)),
        (None, Some(sat), to) => Some(Resize::Out(parse_amount(sat)?, to.map(Into::into))),
        (None, None, None) if rate.is_some() => None,
        _ => {
            return Err(Status::invalid_argument(
                "give an amount to splice in, or one to splice out with an optional address, or \
                 only a fee rate to raise the pending splice",
            ));
        }
    };
    let active = instance.active()?;
    active.note_change();
    let view = active.view().await?;
    let channel = find(&view, &name)?;
    // By a name that it had before its last splice, a late repeat of that would pay again.
    let is_present = channel.scid.is_some_and(|scid| short_id::parse(&name) == Some(scid.0))
        || name.parse() == Ok(channel.funding.outpoint);
    if !is_present && !channel.replaced().is_empty() {
        return Err(Status::failed_precondition(format!(
            "{name} has been spliced by {}, and is now {}; if that was not this order, give that name",
            channel.funding.outpoint.txid,
            channel.scid.map_or(channel.funding.outpoint.to_string(), |it| it.to_string())
        )));
    }
    let (key, consent) = (channel.key, Consent::of_call()?);
    drop(view);
    let txid = active.spend(move |node| node.splice(key, resize, rate, consent)).await?;
    let txid = txid.map(|it| it.to_string());
    // The order stands, whether or not it can be looked up.
    let listed = active.view().await.ok().and_then(|view| {
        let pending = find(&view, &name).ok()?.splices.as_ref()?.pending();
        pending.into_iter().rfind(|it| it.initiator && (txid.is_none() || it.txid == txid))
    });
    Ok(Spliced { txid, stage: listed.map(|it| it.stage) })
}
