//! Until a [move](crate::moving) is live, the node has LND's identity and must not use it.
//!
//! In the trial it connects to the channels' peers, and compares each `channel_reestablish` with the
//! imported state. It never answers. So no peer can offer an HTLC, or find a reason to close.

use std::collections::{BTreeMap, BTreeSet};

use bitcoin::OutPoint;
use picket_channel::{Channel, ChannelId, Message, NodeId, Violation};

use super::Shard;
use crate::moving::Arrival;

/// So much of a peer's `error` is kept.
const MAX_ERROR_CHARS: usize = 200;

#[derive(Default)]
pub(super) struct MoveTrial(BTreeMap<NodeId, BTreeMap<ChannelId, (Channel, Testimony)>>);

/// What a peer has said of an imported channel.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Testimony {
    /// Nothing.
    Unheard,
    /// It has the same state.
    Agrees,
    /// It has another, or has sent an error. The reason may quote it.
    Disagrees(String),
    /// It holds the secret of the commitment that we take for our latest.
    Refutes,
}

impl Shard {
    /// From now on the shard sends nothing, and connects only to its share of these channels' peers.
    pub fn listen_only(&mut self, arrivals: &[Arrival]) {
        let mut trial = MoveTrial::default();
        let before = self.trial.take().unwrap_or_default().0.into_keys();
        let peers = BTreeSet::from_iter(before.chain(self.connected_peers().map(|it| it.0)));
        // A peer speaks of its channels only as a connection begins.
        peers.into_iter().for_each(|peer| self.hang_up(peer));
        for Arrival { channel, addresses, .. } in arrivals {
            if self.directory.shard_of_peer(&channel.peer()) == self.id {
                let channels = trial.0.entry(channel.peer()).or_default();
                channels.insert(channel.id(), (channel.clone(), Testimony::Unheard));
                self.turn.output.dials.push((channel.peer(), Some(addresses.clone())));
            }
        }
        self.trial = Some(trial);
    }

    /// What has been heard of each of those channels.
    pub fn testimonies(&self) -> Vec<(OutPoint, Testimony)> {
        let all = self.trial.iter().flat_map(|trial| trial.0.values()).flat_map(BTreeMap::values);
        all.map(|(it, testimony)| (it.funding().outpoint, testimony.clone())).collect()
    }

    pub(super) fn overhear(&mut self, peer: NodeId, bytes: &[u8]) -> Option<()> {
        let message = picket_channel::decode(bytes).ok()?;
        let channels = self.trial.as_mut()?.0.get_mut(&peer)?;
        let (channel, testimony) = channels.get_mut(&message.channel_id())?;
        *testimony = match message {
            _ if *testimony == Testimony::Refutes => return None,
            Message::Reestablish(theirs) => {
                match channel.check_agreement(&self.settings.env(&self.chain), &theirs) {
                    Ok(()) => Testimony::Agrees,
                    Err(Violation::ProvenBehind { .. }) => Testimony::Refutes,
                    Err(other) => Testimony::Disagrees(other.to_string()),
                }
            }
            Message::Error(error) => {
                let text = String::from_iter(error.data.chars().take(MAX_ERROR_CHARS));
                Testimony::Disagrees(format!("the peer sent the error {text:?}"))
            }
            _ => return None,
        };
        Some(())
    }

    /// Whatever a turn has come up with, none of it leaves.
    pub(super) fn keep_silent(&mut self) {
        let Some(MoveTrial(peers)) = &self.trial else { return };
        self.turn.output.messages.clear();
        self.turn.output.dials.retain(|(peer, at)| at.is_none() || peers.contains_key(peer));
        let connected = self.connected_peers().map(|(peer, ..)| peer);
        for stranger in Vec::from_iter(connected.filter(|peer| !peers.contains_key(peer))) {
            self.hang_up(stranger);
        }
    }
}
