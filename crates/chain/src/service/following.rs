//! Moves the node's tip along the agreed chain, and tells the shards where it is.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::Block;
use picket_channel::Height;
use picket_onchain::{Finding, Standing, View};
use tracing::{info, warn};

use super::{Running, TICK};
use crate::State;
use crate::follower::{Branch, Next};
use crate::outlook::Agreed;
use crate::plausible::is_plausible;
use crate::scan::Scanner;
use crate::source::NEAR;
use crate::state::Record;

/// The pause while hashes or blocks are on their way.
const AWAITING: Duration = Duration::from_millis(10);

impl Running {
    /// Follows the agreed chain for one tick at most. Returns whether that reached its tip.
    pub(super) fn catch_up(&mut self) -> Result<bool> {
        let Some(reached) = self.follower.height() else { return Ok(true) };
        self.read_market();
        let until = Instant::now() + TICK;
        if self.tip().is_none() {
            self.begin()?;
        }
        while let Some(Agreed(height, _)) = self.tip() {
            self.landmark.set(&self.journal.state());
            if Instant::now() > until {
                return Ok(false);
            }
            let recent = self.journal.state().recent.clone();
            let next = match self.follower.next(&recent)? {
                Next::Nothing => {
                    self.may_be_rewound &=
                        height.0 < reached || !self.follower.answering().is_complete();
                    self.missed_blocks()?
                }
                next => next,
            };
            let Branch { fork, blocks } = match next {
                Next::Branch(branch) => branch,
                Next::Awaited => {
                    std::thread::sleep(AWAITING);
                    return Ok(false);
                }
                Next::Nothing => break,
            };
            // A channel funded in one of these was announced to us before the block was made.
            self.take_commands();
            if fork < height {
                self.rewind(height, fork);
            }
            for (block, after) in blocks.iter().zip(1..) {
                let height = fork.plus(after);
                ensure!(
                    is_plausible(
                        block,
                        height,
                        &self.journal.state(),
                        &self.fundings,
                        &self.wallet
                    ),
                    "a chain source is false: block {height} gives the node more coins than there are"
                );
                self.connect(block, height);
            }
        }
        Ok(true)
    }

    /// Fails halfway through a reorganisation, when spent coins may look unspent.
    pub(super) fn ensure_whole_chain(&self) -> Result<()> {
        let reached =
            self.follower.height().context("no chain source answers; check `[[chain]]`")?;
        let Agreed(height, _) = self.tip().context("the node has not reached the chain yet")?;
        ensure!(
            !self.may_be_rewound || height.0 + NEAR >= reached,
            "the node is at block {height} of {reached}; try again once it has caught up"
        );
        // A charge at an old height would leave the limit's window as the blocks come in.
        ensure!(
            !self.guard.has_policy() || self.front().is_some_and(|it| self.follower.is_level(it)),
            "the spending limit counts by blocks; try again once the node and its chain sources \
             have caught up"
        );
        Ok(())
    }

    fn begin(&mut self) -> Result<()> {
        let Some(recent) = self.follower.first_blocks(self.wallet_since)? else { return Ok(()) };
        let state = State { recent, market: self.market.rates, ..State::default() };
        self.journal.record(Record::Image(Box::new(state)));
        self.open_books();
        Ok(())
    }

    fn connect(&mut self, block: &Block, height: Height) {
        self.evidence.note(block, height);
        self.restore_mined_versions(block);
        let mut digest =
            self.scanner.scan(block, height, &self.journal.state(), &self.fundings, &self.wallet);
        digest.ended.extend(self.orphaned_by(block, height));
        if let Some(block) = &digest.wallet {
            self.wallet.connect([(height, block)]);
        }
        self.book_connected(digest);
        self.take_up_unhanded(block, height);
    }

    /// Undoes the blocks after `fork`.
    pub(super) fn rewind(&mut self, tip: Height, fork: Height) {
        let blocks = tip.0 - fork.0;
        info!(%fork, blocks, "a reorganisation took blocks out of the chain");
        self.begin_undoing(fork);
        (0..blocks).for_each(|_| self.book_disconnected());
        self.end_undoing();
    }

    /// Notes what is about to leave the chain.
    pub(super) fn begin_undoing(&mut self, fork: Height) {
        self.may_be_rewound = true;
        let state = self.journal.state();
        for (key, _) in state.fundings.iter().filter(|(_, it)| it.block() > fork) {
            self.fundings.unsettle(*key);
        }
        for (key, ..) in state.splices.all().filter(|it| it.1.block() > fork) {
            self.fundings.unsettle(key);
        }
        self.stuck.orphans.rewind(&state, fork);
    }

    pub(super) fn end_undoing(&mut self) {
        let state = self.journal.state();
        self.scanner = Scanner::new(&state);
        self.wallet.reload(&state);
    }

    pub(super) fn complain(&mut self, error: Option<anyhow::Error>) {
        let error = error.map(|error| format!("{error:#}"));
        if let Some(error) = error.as_ref().filter(|_| error != self.last_error) {
            warn!("cannot follow the chain: {error}");
        }
        self.last_error = error;
    }

    pub(super) fn show(&mut self) {
        let Some((tip @ Agreed(height, hash), front)) = self.tip().zip(self.front()) else {
            return;
        };
        let payout = self.wallet.payout_script();
        if payout != self.journal.state().payout {
            self.journal.record(Record::Payout(payout));
        }
        let moved = self.fundings.moved(&self.journal.state());
        // Halfway through a reorganisation, a block that is not back yet may still hold a funding.
        let has_ended = self.follower.ends_with(hash);
        let is_whole = has_ended || moved.into_iter().all(|block| block <= height);
        let view = self.journal.state().view(self.follower.is_fresh(front) && is_whole);
        let view = View { height: front.0, hash: front.1, ..view };
        let (is_corroborated, has_estimates) =
            (self.market.is_corroborated, self.follower.has_estimates());
        let may_lag_far = self.follower.may_lag_far() || !is_whole;
        let view = View { wallet: self.funds, is_corroborated, has_estimates, may_lag_far, ..view };
        if self.shown.as_ref() != Some(&view) {
            if !view.is_fresh && self.shown.as_ref().is_some_and(|shown| shown.is_fresh) {
                warn!(%height, "the chain source is unreachable or behind, so new forwards stop");
            }
            // A shard must know of these before it forwards on this view.
            let outlook = self.outlook().filter(|_| is_whole);
            let standings = outlook.map(|it| self.fundings.standings(&self.journal, tip, &it));
            for (key, standing) in standings.unwrap_or_default() {
                let place = self.fundings.place(&self.journal.state(), key);
                if let (Standing::Moved, Some(place)) = (standing, place) {
                    self.journal.node.report(key, Finding::MovedTo(place));
                }
                self.journal.node.report(key, Finding::Funding(standing));
            }
            self.journal.node.show(self.shown.insert(view).clone());
        }
    }
}
