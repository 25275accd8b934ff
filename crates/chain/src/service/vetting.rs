//! Looks at the peer's coins in a splice, before the channel signs anything for it.
//!
//! With one of our own fundings among them, one transaction could splice two channels, and one of its
//! outputs stand for both. An unconfirmed one could hold the splice back behind a large, cheap parent.

use std::collections::HashMap;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use bitcoin::{OutPoint, Txid};
use picket_channel::{Side, Splice};

use super::Running;
use crate::node::Command;

/// Time for the sources to get a block that the peer has. The channel is paused meanwhile, but Core
/// Lightning closes it over a refusal.
const SHOWN_WITHIN: Duration = Duration::from_secs(30);
const ASK_EVERY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Vetting {
    /// Of each splice that waits for it.
    verdicts: HashMap<Txid, Verdict>,
    /// When the last look began. There is one at a time, however many splices wait.
    look: Option<(Instant, JoinHandle<()>)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    AwaitedSince(Instant),
    Confirmed,
    NotShown,
}

fn coins_of_peer(splice: &Splice) -> impl Iterator<Item = OutPoint> {
    splice.inputs_of(Side::Remote).map(|index| splice.transaction.input[index].previous_output)
}

impl Running {
    /// Why the peer's coins rule `splice` out. `None` until most sources have answered.
    pub(super) fn vetted(&self, splice: &Splice) -> Option<Result<(), String>> {
        let state = self.journal.state();
        // A stranger can name any output as a funding, but only a real one is ever spliced.
        let is_funding = |coin| self.fundings.at(coin).any(|(key, _)| state.is_funded(key));
        let is_ours = coins_of_peer(splice).any(is_funding)
            || splice.inputs_of(Side::Remote).any(|index| self.wallet.owns(&splice.spent[index]));
        match self.vetting.verdicts.get(&splice.txid()) {
            _ if coins_of_peer(splice).next().is_none() => Some(Ok(())),
            _ if is_ours => {
                Some(Err("the peer adds another channel, or a coin that is not its own".into()))
            }
            None | Some(Verdict::AwaitedSince(_)) => None,
            Some(Verdict::Confirmed) => Some(Ok(())),
            Some(Verdict::NotShown) => {
                Some(Err("the peer adds a coin that is not confirmed and unspent".into()))
            }
        }
    }

    /// Asks the sources about the coins of the splices that wait.
    pub(super) fn vet_splices(&mut self) {
        let before = std::mem::take(&mut self.vetting.verdicts);
        let (mut questions, mut is_due) = (Vec::new(), false);
        let waiting = self.fundings.splicing().filter(|(_, it)| it.awaits_wallet);
        for splice in waiting.filter_map(|(_, it)| it.candidates.last()) {
            let (txid, coins) = (splice.txid(), Vec::from_iter(coins_of_peer(splice)));
            if coins.is_empty() {
                continue;
            }
            is_due |= !before.contains_key(&txid);
            let verdict =
                before.get(&txid).copied().unwrap_or(Verdict::AwaitedSince(Instant::now()));
            self.vetting.verdicts.insert(txid, verdict);
            if let Verdict::AwaitedSince(at) = verdict {
                questions.push((txid, coins, at.elapsed() >= SHOWN_WITHIN));
            }
        }
        let is_free = |(at, thread): &(Instant, JoinHandle<()>)| {
            thread.is_finished() && (is_due || at.elapsed() >= ASK_EVERY)
        };
        if questions.is_empty() || !self.vetting.look.as_ref().is_none_or(is_free) {
            return;
        }
        let (sources, commands) = (self.follower.answering(), self.commands.clone());
        let look = move || {
            for (txid, coins, is_last) in questions {
                // Silence refuses nothing, as that could cost an honest peer's channel. The pause has its limit.
                let verdict = match sources.unspent(&coins) {
                    Ok(all) if all.iter().all(Option::is_some) => Verdict::Confirmed,
                    Ok(_) if is_last => Verdict::NotShown,
                    _ => continue,
                };
                let note = move |service: &mut Running| {
                    service.vetting.verdicts.insert(txid, verdict);
                    service.reviewed = None;
                };
                commands.send(Command::Job(Box::new(note))).ok();
            }
        };
        self.vetting.look = Some((Instant::now(), std::thread::spawn(look)));
    }
}
