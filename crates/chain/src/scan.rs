//! Picks out of a block what concerns the node, with a few hash lookups for each input and output.

use std::collections::{HashMap, HashSet};

use bitcoin::{Amount, Block, OutPoint, Transaction, Txid, Witness};
use picket_channel::{ChannelKey, Funding, Height, ShortChannelId};
use picket_onchain::{Spend, Trail};

use crate::State;
use crate::fundings::Fundings;
use crate::splices::Resizing;
use crate::state::{Digest, Sighting};
use crate::wallet::Wallet;

/// How far an output is from the funding output.
#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Closing,
    Second,
}

/// The outputs of splices, of closing transactions, and of the HTLC transactions that spend them.
#[derive(Default)]
pub(crate) struct Scanner {
    outputs: HashMap<OutPoint, (ChannelKey, Stage)>,
    spliced: HashMap<OutPoint, (ChannelKey, Amount)>,
}

impl Scanner {
    pub fn new(state: &State) -> Scanner {
        let mut outputs = HashMap::new();
        for (&key, trail) in &state.trails {
            outputs.extend(trail.outputs().map(|(outpoint, _)| (outpoint, (key, Stage::Closing))));
            outputs.extend(
                trail.second_stage().map(|(outpoint, ..)| (outpoint, (key, Stage::Second))),
            );
        }
        let spliced = state.splices.all().map(|(key, _, it)| (it.outpoint, (key, it.capacity)));
        Scanner { outputs, spliced: spliced.collect() }
    }

    /// The channel whose funding a mined splice has put there, and its capacity.
    pub fn spliced_at(&self, outpoint: &OutPoint) -> Option<(ChannelKey, Amount)> {
        self.spliced.get(outpoint).copied()
    }

    pub fn forget_splices(&mut self, key: ChannelKey) {
        self.spliced.retain(|_, (of, _)| *of != key);
    }

    pub fn follows(&self, outpoint: &OutPoint) -> bool {
        self.outputs.contains_key(outpoint)
    }

    pub fn forget(&mut self, trail: &Trail) {
        let second = trail.second_stage().map(|(outpoint, ..)| outpoint);
        for outpoint in trail.outputs().map(|(outpoint, _)| outpoint).chain(second) {
            self.outputs.remove(&outpoint);
        }
    }

    pub fn scan(
        &mut self,
        block: &Block,
        height: Height,
        state: &State,
        fundings: &Fundings,
        wallet: &Wallet,
    ) -> Digest {
        let mut sightings = Vec::new();
        let mut wallet_txs = Vec::from_iter(state.matured_by(height).cloned());
        let mut wallet_txids =
            HashSet::<_>::from_iter(wallet_txs.iter().map(|tx| tx.compute_txid()));
        let mut funded = HashSet::new();
        let mut spenders = HashMap::new();
        let contested: HashSet<_> = state.undone.values().flat_map(|(_, inputs)| inputs).collect();
        for (tx, position) in block.txdata.iter().zip(0..) {
            let txid = tx.compute_txid();
            for watch in fundings.funded_by(tx, &txid) {
                let scid = ShortChannelId::new(height, position, watch.outpoint.vout as u16);
                sightings.push((watch.key, Sighting::Funded(scid)));
                funded.insert(watch.key);
            }
            // A coinbase spends nothing, and the wallet gets its reward only once that is mature.
            if position == 0 {
                continue;
            }
            let mut touches_wallet = wallet.is_touched_by(tx);
            for (index, input) in tx.input.iter().enumerate() {
                let spent = input.previous_output;
                spenders.insert(spent, txid);
                touches_wallet |= wallet_txids.contains(&spent.txid);
                let is_funded = |key| state.fundings.contains_key(&key) || funded.contains(&key);
                let first = fundings
                    .naming(&spent.txid)
                    .find(|watch| watch.outpoint == spent && is_funded(watch.key));
                let channel = self.spliced.remove(&spent).unzip().0.or(first.map(|it| it.key));
                let splice = channel.and_then(|key| {
                    let known = fundings.splice(key, txid).map(Resizing::from);
                    known.or_else(|| state.splices.undone(key, txid).cloned())
                });
                if let Some((key, splice)) = channel.zip(splice) {
                    // A payout is listed among the wallet's transactions, wherever it goes.
                    touches_wallet |= !splice.outputs.is_empty();
                    let Funding { outpoint, capacity, .. } = splice.funding;
                    self.spliced.insert(outpoint, (key, capacity));
                    let place = ShortChannelId::new(height, position, outpoint.vout as u16);
                    sightings.push((key, Sighting::Spliced(place, Box::new(splice))));
                } else if let Some(key) = channel {
                    let outputs = (0..tx.output.len() as u32).map(|vout| OutPoint::new(txid, vout));
                    self.outputs.extend(outputs.map(|outpoint| (outpoint, (key, Stage::Closing))));
                    sightings.push((key, Sighting::Closed(tx.clone())));
                } else if let Some((key, stage)) = self.outputs.remove(&spent) {
                    let spend =
                        Spend::new(tx, txid, index, height, wallet.received(tx) > Amount::ZERO);
                    if let (Stage::Closing, Some((paired, _))) = (stage, &spend.paired) {
                        self.outputs.entry(*paired).or_insert((key, Stage::Second));
                    }
                    sightings.push((key, Sighting::Spent(spent, spend)));
                }
            }
            // The rival of a displaced deposit shows a successor that its coin is gone.
            let is_rival = tx.input.iter().any(|input| contested.contains(&input.previous_output));
            if touches_wallet || is_rival {
                wallet_txids.extend(touches_wallet.then_some(txid));
                wallet_txs.push(stripped(tx));
            }
        }
        let reward = block.coinbase().filter(|tx| wallet.is_touched_by(tx)).map(stripped);
        let wallet =
            (!wallet_txs.is_empty()).then_some(Block { header: block.header, txdata: wallet_txs });
        let mut ended = ended(state, fundings, &spenders);
        ended.extend(of_other_closes(state, &sightings));
        Digest {
            height,
            hash: block.block_hash(),
            time: block.header.time,
            sightings,
            wallet,
            ended,
            reward,
            lines: None,
        }
    }
}

/// Witnesses are most of a claim, and the wallet has no use for them.
fn stripped(tx: &Transaction) -> Transaction {
    let mut stripped = tx.clone();
    stripped.input.iter_mut().for_each(|input| input.witness = Witness::new());
    stripped
}

/// The attempts and fundings that a block with these spends confirms or makes invalid.
fn ended(state: &State, fundings: &Fundings, spenders: &HashMap<OutPoint, Txid>) -> Vec<Txid> {
    let attempts = state.live_attempts().filter(|(_, attempt)| {
        let lost_parent = matches!(&attempt.package[..], [parent, _] if (parent.input.iter())
            .filter_map(|input| spenders.get(&input.previous_output))
            .any(|spender| *spender != parent.compute_txid()));
        // The parent may be a commitment on a splice that has lost.
        let first = attempt.package[0].input[0].previous_output;
        let splice = attempt.key.and_then(|key| fundings.splice(key, first.txid));
        let rival = splice.and_then(|it| spenders.get(&it.spends.outpoint));
        let lost_parent = lost_parent || rival.is_some_and(|rival| *rival != first.txid);
        lost_parent || attempt.inputs().any(|outpoint| spenders.contains_key(&outpoint))
    });
    let handed = (state.outside.live())
        .filter(|(_, it)| it.tx.input.iter().any(|it| spenders.contains_key(&it.previous_output)));
    let trusted = (state.trusted.values())
        .filter(|it| it.ended.is_none() && it.coins.iter().any(|it| spenders.contains_key(it)));
    let ours = attempts.map(|(txid, _)| *txid).chain(handed.map(|(txid, _)| *txid));
    ours.chain(trusted.map(|it| it.txid)).collect()
}

/// The claims that were kept from a displaced close, where another has now taken its place.
fn of_other_closes(state: &State, sightings: &[(ChannelKey, Sighting)]) -> Vec<Txid> {
    let closes = sightings.iter().filter_map(|(key, sighting)| match sighting {
        Sighting::Closed(tx) => Some((*key, tx.compute_txid())),
        _ => None,
    });
    let closes: HashMap<_, _> = closes.collect();
    let claims = state.live_attempts().filter(|(_, it)| it.bid.is_some() && it.package.len() == 1);
    let void = claims.filter(|(_, claim)| {
        let close = claim.key.and_then(|key| closes.get(&key));
        close.is_some_and(|close| claim.inputs().all(|input| input.txid != *close))
    });
    void.map(|(txid, _)| *txid).collect()
}

#[cfg(test)]
mod tests {
    use bitcoin::constants::genesis_block;
    use bitcoin::{Network, ScriptBuf};

    use super::*;
    use crate::state::Record;

    const SEED: [u8; 32] = [1; 32];

    /// Scans and logs the block at `height`, and returns the wallet's coins as a successor has them.
    fn connect(log: &mut Vec<Vec<u8>>, height: u32, reward_to: ScriptBuf) -> usize {
        let load = |log: &[Vec<u8>]| {
            let mut state = State::default();
            log.iter().for_each(|record| state.apply(record).unwrap());
            (Wallet::load(&SEED, Network::Regtest, &state), state)
        };
        let (wallet, state) = load(log);
        let mut block = genesis_block(Network::Regtest);
        block.header.nonce = height;
        block.txdata[0].output[0].script_pubkey = reward_to;
        let (height, fundings) = (Height(height), Fundings::default());
        let digest = Scanner::default().scan(&block, height, &state, &fundings, &wallet);
        *log = vec![state.checkpoint()];
        log.push(Record::Connected(digest).encode());
        load(log).0.coins().len()
    }

    #[test]
    fn a_block_reward_joins_the_wallet_as_it_matures_and_follows_reorganisations() {
        let recent = [(Height(9), genesis_block(Network::Regtest).block_hash())].into();
        let state = State { recent, ..State::default() };
        let ours = Wallet::load(&SEED, Network::Regtest, &state).reveal().1.script_pubkey();
        let log = &mut vec![state.checkpoint()];
        assert_eq!(connect(log, 10, ours.clone()), 0);
        assert_eq!(connect(log, 11, ScriptBuf::new()), 0);
        // The reward of block 12 is undone for good.
        assert_eq!(connect(log, 12, ours), 0);
        log.push(Record::Disconnected.encode());
        assert_eq!(connect(log, 109, ScriptBuf::new()), 0);
        assert_eq!(connect(log, 110, ScriptBuf::new()), 1);
        log.push(Record::Disconnected.encode());
        for height in 110..=113 {
            assert_eq!(connect(log, height, ScriptBuf::new()), 1);
        }
    }
}
