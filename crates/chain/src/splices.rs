//! Which of each channel's fundings the chain has left unspent.
//!
//! A channel puts a splice in force some blocks after the chain has, and never once it is closed. So
//! closes and the books go by this record, and not by the channel's.

use std::collections::BTreeMap;

use bitcoin::amount::serde::as_sat;
use bitcoin::{OutPoint, SignedAmount, TxOut, Txid};
use picket_channel::{ChannelKey, Funding, Height, ShortChannelId, Splice};
use picket_onchain::CloseKind;
use picket_onchain::deadlines::{REORG, is_buried};
use serde::{Deserialize, Serialize};

use crate::State;

/// All that the chain's side needs of a splice. It is stored, from level 4.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Resizing {
    pub spends: OutPoint,
    pub funding: Funding,
    /// What our balance gains.
    #[serde(with = "as_sat")]
    pub change: SignedAmount,
    /// What our coins hold.
    #[serde(with = "as_sat")]
    pub brought: SignedAmount,
    /// Our outputs, to the wallet or elsewhere.
    pub outputs: Vec<TxOut>,
}

impl From<&Splice> for Resizing {
    fn from(Splice { spends, funding, ours, .. }: &Splice) -> Self {
        let coins = ours.coins.iter().filter_map(|coin| coin.output()?.value.to_signed().ok());
        let (change, outputs) = (ours.change, ours.outputs.clone());
        Resizing {
            spends: spends.outpoint,
            funding: *funding,
            change,
            brought: coins.sum(),
            outputs,
        }
    }
}

/// The splices that blocks have held. It is stored, from level 4.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Resizings(BTreeMap<ChannelKey, Descent>);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Descent {
    /// Each spends the one before. Older ones are dropped.
    mined: Vec<(ShortChannelId, Resizing)>,
    /// Those that a reorganisation took out. The channel itself remembers only its last.
    undone: Vec<Resizing>,
    /// The sum of the changes of all that are in the chain.
    #[serde(with = "as_sat")]
    change: SignedAmount,
}

impl State {
    /// The channels that seem spliced by a state which the log has lost, and in which block.
    pub fn lost_splices(&self) -> BTreeMap<ChannelKey, Height> {
        let is_unknown = |key| {
            self.closes.get(key).is_some_and(|it| it.progress.kind == Some(CloseKind::Unknown))
        };
        // BOLT 3 gives a commitment a lock time in seconds.
        let spliced = self.trails.iter().filter(|(_, it)| it.tx.lock_time.is_block_height());
        spliced.filter(|(key, _)| is_unknown(*key)).map(|(key, it)| (*key, it.height)).collect()
    }
}

impl Resizings {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The newer fundings that are in blocks, and where.
    pub fn all(&self) -> impl Iterator<Item = (ChannelKey, ShortChannelId, &Funding)> {
        let of = |(key, _): (&ChannelKey, _)| {
            let key = *key;
            self.mined(key).map(move |(place, it)| (key, *place, &it.funding))
        };
        self.0.iter().flat_map(of)
    }

    fn mined(&self, key: ChannelKey) -> impl Iterator<Item = &(ShortChannelId, Resizing)> {
        self.0.get(&key).into_iter().flat_map(|it| &it.mined)
    }

    /// The channel's newest funding in a block, unless that is its first.
    pub fn latest(&self, key: ChannelKey) -> Option<OutPoint> {
        self.mined(key).last().map(|(_, it)| it.funding.outpoint)
    }

    /// Where the funding that the splice `txid` makes is, if a block holds it.
    pub fn place(&self, key: ChannelKey, txid: Txid) -> Option<ShortChannelId> {
        self.mined(key).find(|(_, it)| it.funding.outpoint.txid == txid).map(|(place, _)| *place)
    }

    /// The splice `txid`, if a reorganisation has taken it out.
    pub fn undone(&self, key: ChannelKey, txid: Txid) -> Option<&Resizing> {
        self.0.get(&key)?.undone.iter().find(|it| it.funding.outpoint.txid == txid)
    }

    /// What the splices in the chain have added to our balance.
    pub fn change(&self, key: ChannelKey) -> SignedAmount {
        self.0.get(&key).map_or(SignedAmount::ZERO, |it| it.change)
    }

    pub fn connect(&mut self, key: ChannelKey, place: ShortChannelId, resizing: Resizing) {
        let Descent { mined, undone, change } = self.0.entry(key).or_default();
        undone.retain(|it| *it != resizing);
        *change += resizing.change;
        // The channel may be one splice behind the last that no reorganisation reaches.
        while mined.get(1).is_some_and(|(at, _)| is_buried(at.block(), REORG + 1, place.block())) {
            mined.remove(0);
        }
        mined.push((place, resizing));
    }

    pub fn disconnect(&mut self, height: Height) {
        for Descent { mined, undone, change } in self.0.values_mut() {
            while let Some((_, resizing)) = mined.pop_if(|(place, _)| place.block() == height) {
                *change -= resizing.change;
                undone.push(resizing);
            }
        }
    }

    pub fn forget(&mut self, key: ChannelKey) {
        self.0.remove(&key);
    }
}
