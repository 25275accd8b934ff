//! The proof of a whole `state`: all of its channels, or none.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use picket_channel::{NodeId, PeerAddress, Point};
use rayon::iter::Either;
use rayon::prelude::*;

use crate::census::TAKE_AGAIN;
use crate::{Census, Export, Kind, Problem, Problems, ProvedChannel, fields};

/// Each one is dialled.
const MAX_ADDRESSES: usize = 8;

/// A node's state, as far as it can be proved without the chain.
#[derive(Clone, Debug)]
pub struct Proved {
    /// Every open channel.
    pub channels: Vec<ProvedChannel>,
    /// Where their peers can be dialled, as far as LND knew.
    pub peers: Vec<(NodeId, Vec<PeerAddress>)>,
}

impl Export {
    /// Proves each channel, and compares the state with `census`. The caller must still prove the
    /// [fundings](crate::prove_funding), and that it has each channel's [history](Export::history).
    pub fn prove(&self, census: &Census, unix_s: u32) -> Result<Proved, Problems> {
        let alone = |subject, reason: anyhow::Error| Problems(vec![Problem::new(subject, reason)]);
        if self.header.kind() != Kind::State {
            return Err(Problems(vec![Problem::new("the export", "it is not a state")]));
        }
        census.check_header(&self.header).map_err(|error| alone("the census", error))?;

        let (state, node) = (&self.state, (&self.keys, self.destination.chain_hash));
        let (channels, mut problems): (Vec<_>, Vec<_>) =
            state.channels.par_iter().partition_map(|(&funding, record)| {
                let proved = ProvedChannel::prove(record, node, unix_s);
                match proved.and_then(|it| census.check_channel(funding, record).map(|()| it)) {
                    Ok(proved) => Either::Left(proved),
                    Err(error) => Either::Right(Problem::of_channel(funding, error)),
                }
            });
        problems.extend(shared_names(&channels));
        problems.extend(state.obstacles.iter().map(|it| Problem::new(&it.subject, &it.reason)));
        // A channel with an obstacle is left out, and has been named.
        if state.obstacles.is_empty() {
            let lost = census.channels.keys().filter(|it| !state.channels.contains_key(it));
            let reason = format!("the export lacks it; if it has closed, {TAKE_AGAIN}");
            problems.extend(lost.map(|&funding| Problem::of_channel(funding, &reason)));
        }
        if !problems.is_empty() {
            return Err(Problems(problems));
        }
        let peers = self.peers(&channels).map_err(|error| alone("the peers", error))?;
        Ok(Proved { channels, peers })
    }

    fn peers(&self, channels: &[ProvedChannel]) -> Result<Vec<(NodeId, Vec<PeerAddress>)>> {
        let mut unlisted = BTreeSet::from_iter(channels.iter().map(|it| it.channel.peer()));
        let peers = self.state.peers.iter().map(|peer| {
            let id = Point(fields::array(&peer.id)?);
            ensure!(unlisted.remove(&id), "{id} has no channel, or is listed twice");
            // LND keeps some that nobody can dial, such as Tor's older ones.
            let usable = peer.addresses.iter().filter_map(|text| text.parse().ok());
            Ok((id, usable.take(MAX_ADDRESSES).collect()))
        });
        peers.collect()
    }
}

/// A forward that names such an id could take either channel.
fn shared_names(channels: &[ProvedChannel]) -> Vec<Problem> {
    let (mut owners, mut problems) = (BTreeMap::new(), Vec::new());
    for proved in channels {
        let funding = proved.channel.funding().outpoint;
        for name in proved.names() {
            if let Some(other) = owners.insert(name, funding) {
                problems
                    .push(Problem::of_channel(funding, format!("{other} has its id {name} too")));
            }
        }
    }
    problems
}
