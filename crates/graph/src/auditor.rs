//! Checks announced channels against the chain, and then keeps looking for their closes.

use std::ops::Bound::{Excluded, Unbounded};

use anyhow::Result;
use bitcoin::{OutPoint, ScriptBuf, TxOut, Txid};
use picket_channel::{Height, ShortChannelId};

use crate::{Funding, Network};

/// Outputs asked about in one call.
const BATCH: usize = 250;
/// How many blocks BOLT 7 keeps a spent channel for, since the spend may be a splice.
const SPLICE_WITHIN: u32 = 72;

/// A chain source.
pub trait Chain {
    /// The height of its tip.
    fn height(&self) -> Result<Height>;
    /// The transactions in a block, or `None` if it has only that block's header.
    fn txids(&self, block: Height) -> Result<Option<Vec<Txid>>>;
    /// Each of these outputs, if it is in a block and no block spends it.
    fn unspent(&self, outputs: &[OutPoint]) -> Result<Vec<Option<TxOut>>>;
}

/// Works through the graph a step at a time.
#[derive(Default)]
pub struct Auditor {
    /// Where the search for closes stopped.
    swept: Option<ShortChannelId>,
    /// The block whose channels last could not be checked. Later ones go first.
    put_off: Option<Height>,
}

impl Auditor {
    /// Checks the new channels of one block. Returns whether there were any.
    pub fn check_new(&mut self, network: &Network, chain: &impl Chain) -> Result<bool> {
        let claims: Vec<_> = network.read(|graph| {
            let due = || graph.claimed().skip_while(|scid| Some(scid.block()) <= self.put_off);
            let block = due().next().map(|scid| scid.block());
            let ids = due().take_while(|scid| Some(scid.block()) == block);
            ids.map(|scid| (scid, graph.all_channels()[&scid].funding)).collect()
        });
        let Some(block) = claims.first().map(|(scid, _)| scid.block()) else {
            self.put_off = None;
            return Ok(false);
        };
        let outcome = Self::check_block(network, chain, block, claims);
        outcome.inspect_err(|_| self.put_off = Some(block)).map(|()| true)
    }

    fn check_block(
        network: &Network,
        chain: &impl Chain,
        block: Height,
        claims: Vec<(ShortChannelId, Funding)>,
    ) -> Result<()> {
        // If it is only the source that is behind, peers will offer these channels again.
        let txids = if block > chain.height()? { Some(Vec::new()) } else { chain.txids(block)? };
        let Some(txids) = txids else {
            network.write(|it| claims.iter().for_each(|(id, _)| it.settle(*id, Funding::Unknown)));
            return Ok(());
        };
        let mut placed = Vec::new();
        for (scid, claim) in claims {
            match txids.get((scid.0 >> 16) as usize & 0xff_ffff) {
                Some(txid) => {
                    placed.push((scid, claim, OutPoint::new(*txid, scid.0 as u16 as u32)))
                }
                None => network.write(|graph| graph.remove(scid)),
            }
        }
        for batch in placed.chunks(BATCH) {
            let outputs = chain.unspent(&Vec::from_iter(batch.iter().map(|claim| claim.2)))?;
            network.write(|graph| {
                for (&(scid, claim, outpoint), output) in batch.iter().zip(outputs) {
                    match (claim, output) {
                        (Funding::Claimed(script), Some(output))
                            if output.script_pubkey == ScriptBuf::new_p2wsh(&script) =>
                        {
                            graph.settle(scid, Funding::Unspent(outpoint, output.value));
                        }
                        // The true announcement may yet come.
                        (_, Some(_)) => graph.remove(scid),
                        (_, None) => graph.close(scid),
                    }
                }
            });
        }
        Ok(())
    }

    /// Removes those of the next few channels that have been spent for long enough.
    pub fn sweep(&mut self, network: &Network, chain: &impl Chain) -> Result<()> {
        let after = (self.swept.map_or(Unbounded, Excluded), Unbounded);
        let (ids, outpoints): (Vec<_>, Vec<_>) = network.read(|graph| {
            let funded = graph.channels(after).filter_map(|(scid, it)| match it.funding {
                Funding::Unspent(outpoint, _) => Some((scid, outpoint)),
                Funding::Claimed(_) | Funding::Unknown => None,
            });
            funded.take(BATCH).unzip()
        });
        self.swept = ids.get(BATCH - 1).copied();
        if ids.is_empty() {
            return Ok(());
        }
        let (height, outputs) = (chain.height()?, chain.unspent(&outpoints)?);
        network.write(|graph| {
            for (scid, output) in ids.into_iter().zip(outputs) {
                if output.is_some() || scid.block() > height || graph.channel(scid).is_none() {
                    graph.spent.remove(&scid);
                } else if graph.spent.entry(scid).or_insert(height).plus(SPLICE_WITHIN) <= height {
                    graph.close(scid);
                }
            }
        });
        Ok(())
    }
}
