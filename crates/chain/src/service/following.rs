//! Moves the node's tip along the best chain, and tells the shards where it is.

use std::time::Instant;

use anyhow::{Result, bail};
use bitcoin::{Block, BlockHash};
use picket_channel::Height;
use picket_onchain::View;
use picket_onchain::deadlines::FINAL;
use tracing::{info, warn};

use super::{Running, TICK};
use crate::State;
use crate::scan::Scanner;
use crate::source::Reading;
use crate::state::{REORG_WINDOW, Record};

impl Running {
    /// Follows the best source for one tick at most. Returns whether that reached its tip.
    pub(super) fn catch_up(&mut self) -> Result<bool> {
        let Some(best) = self.follower.best() else { return Ok(true) };
        if std::mem::replace(&mut self.market, best.feerates) != best.feerates {
            self.journal.record(Record::Market(self.market));
            self.reviewed = None;
        }
        let until = Instant::now() + TICK;
        while let Some((height, _)) = self.tip().or_else(|| self.begin(&best)) {
            // A rival branch is followed only once it is longer.
            if height.0 >= best.info.blocks {
                break;
            } else if Instant::now() > until {
                return Ok(false);
            }
            let blocks = self.follower.blocks_from(height.plus(1))?;
            // A channel funded in one of these was announced to us before the block was made.
            self.take_commands();
            for block in blocks {
                let (height, hash) = self.tip().expect("the loop began with a tip");
                if block.header.prev_blockhash != hash {
                    self.disconnect(height)?;
                    break;
                }
                self.connect(&block, height.plus(1));
            }
        }
        Ok(true)
    }

    /// A new node has nothing in older blocks. It starts far enough back to follow a reorganisation.
    fn begin(&mut self, best: &Reading) -> Option<(Height, BlockHash)> {
        let height = Height(best.info.blocks.saturating_sub(FINAL));
        let hash =
            self.follower.blocks_from(height).ok().filter(|_| best.is_synced)?[0].block_hash();
        let state =
            State { recent: [(height, hash)].into(), market: self.market, ..State::default() };
        self.journal.record(Record::Image(Box::new(state)));
        self.open_books();
        self.tip()
    }

    fn connect(&mut self, block: &Block, height: Height) {
        let digest =
            self.scanner.scan(block, height, &self.journal.state(), &self.fundings, &self.wallet);
        if let Some(block) = &digest.wallet {
            self.wallet.connect([(height, block)]);
        }
        self.book_connected(digest);
    }

    fn disconnect(&mut self, height: Height) -> Result<()> {
        if self.journal.state().recent.len() == 1 {
            bail!(
                "the chain source has none of the node's last blocks (it keeps {REORG_WINDOW}); \
                 check that `[[chain]]` names the chain that the channels are on"
            );
        }
        self.highest = self.highest.max(height);
        info!(%height, "a reorganisation took a block out of the chain");
        for (key, _) in
            self.journal.state().fundings.iter().filter(|(_, scid)| scid.block() == height)
        {
            self.fundings.unsettle(*key);
        }
        self.book_disconnected();
        let state = self.journal.state();
        self.scanner = Scanner::new(&state);
        self.wallet.reload(&state);
        Ok(())
    }

    pub(super) fn complain(&mut self, error: Option<anyhow::Error>) {
        let error = error.map(|error| format!("{error:#}"));
        if let Some(error) = error.as_ref().filter(|_| error != self.last_error) {
            warn!("cannot follow the chain: {error}");
        }
        self.last_error = error;
    }

    pub(super) fn show(&mut self) {
        let Some((height, _)) = self.tip() else { return };
        let payout = self.wallet.payout_script();
        if payout != self.journal.state().payout {
            self.journal.record(Record::Payout(payout));
        }
        let view = self.journal.state().view(self.follower.is_fresh(height));
        let view = View { wallet: self.funds, ..view };
        if self.shown.as_ref() != Some(&view) {
            if !view.is_fresh && self.shown.as_ref().is_some_and(|shown| shown.is_fresh) {
                warn!(%height, "the chain source is unreachable or behind, so new forwards stop");
            }
            self.journal.node.show(self.shown.insert(view).clone());
        }
    }
}
