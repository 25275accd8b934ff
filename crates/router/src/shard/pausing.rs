//! Openings that pause once the peer has accepted, until the operator says what funds them.

use bitcoin::{OutPoint, TxOut};
use picket_channel::{ChannelKey, Msat, NodeId, Proposal};
use picket_onchain::{Batch, ToChain};

use super::Shard;
use super::proposing::{OpenRequest, PATIENCE, Pause, Stage};

/// How far such an opening has come.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Paused {
    /// The peer has yet to accept.
    Proposed,
    /// It waits for a transaction with this output, of which so much would be ours.
    Accepted(TxOut, Msat),
    /// The peer has been asked to sign for this output.
    Signing(OutPoint),
    /// The channel exists, though the log may not have committed it yet.
    Signed(OutPoint),
    /// There will be no channel, for this reason.
    Failed(String),
}

/// An opening whose peer has been asked to sign for a transaction from outside. It goes on without
/// its caller.
#[derive(Clone, Debug)]
pub struct SigningOpening {
    /// The other end.
    pub peer: NodeId,
    /// The channel.
    pub proposal: Proposal,
    /// Its funding output.
    pub funding: OutPoint,
    /// What it adds to the node's funds.
    pub adds: Msat,
}

impl Shard {
    /// Like [`Shard::open`], but nothing is funded until the opening is resumed.
    pub fn open_and_pause(&mut self, request: OpenRequest) -> ChannelKey {
        self.begin_proposal(request, Pause::Ahead)
    }

    /// How far it has come, if this shard knows of it.
    pub fn paused(&mut self, key: ChannelKey) -> Option<Paused> {
        self.advance_proposal(key);
        if let Some(channel) = self.channel(key) {
            return Some(Paused::Signed(channel.funding().outpoint));
        }
        let proposed = self.proposals.get(&key)?;
        let proposal = &proposed.request.proposal;
        Some(match (&proposed.stage, &proposed.pause) {
            (Stage::Ended(Err(reason)), _) => Paused::Failed(reason.clone()),
            (Stage::Ended(Ok(_)), _) => Paused::Failed("the channel is gone".into()),
            (_, Pause::At(output)) => {
                let ours = Msat::from(proposal.capacity).0 - proposal.push.0;
                Paused::Accepted(output.clone(), Msat(ours))
            }
            (_, Pause::Resumed(funding, _)) => Paused::Signing(*funding),
            (_, Pause::Ahead | Pause::None) => Paused::Proposed,
        })
    }

    /// Has the wallet fund an opening that is paused.
    pub fn resume_from_wallet(&mut self, key: ChannelKey, batch: Option<Batch>) {
        if let Some(output) = self.end_pause(key, Pause::None) {
            let outlay = self.proposals[&key].request.choices.outlay.clone();
            self.turn.output.chain.push(ToChain::Fund { key, output, outlay, batch });
        }
    }

    /// Asks the peer of an opening that is paused to sign for `funding`, which `adds` so much to the
    /// node's funds.
    pub fn resume_with(&mut self, key: ChannelKey, funding: OutPoint, adds: Msat) {
        if self.end_pause(key, Pause::Resumed(funding, adds)).is_some() {
            self.funded(key, Ok(funding));
        }
    }

    fn end_pause(&mut self, key: ChannelKey, next: Pause) -> Option<TxOut> {
        let Paused::Accepted(output, _) = self.paused(key)? else { return None };
        let proposed = self.proposals.get_mut(&key)?;
        (proposed.pause, proposed.until) = (next, self.now.online + PATIENCE);
        Some(output)
    }

    /// What each of [those](Self::unsigned) brings from outside.
    pub(super) fn funds_from_outside(&self) -> impl Iterator<Item = Msat> {
        self.unsigned().map(|it| it.adds)
    }

    /// The resumed openings that await their peers' signatures.
    pub fn unsigned(&self) -> impl Iterator<Item = SigningOpening> {
        self.proposals.iter().filter_map(|(key, it)| match (&it.stage, &it.pause) {
            (Stage::Negotiating(_), &Pause::Resumed(funding, adds))
                if self.channel(*key).is_none() =>
            {
                Some(SigningOpening {
                    peer: it.request.peer,
                    proposal: it.request.proposal,
                    funding,
                    adds,
                })
            }
            _ => None,
        })
    }
}
