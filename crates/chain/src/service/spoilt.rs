//! Finds the splices that can never confirm, since one of their coins has been spent elsewhere.
//!
//! The wallet then has its own coins back. That needs no record: at worst it spends one, and so ends
//! a splice that a deep reorganisation had revived.

use std::collections::HashMap;
use std::thread::JoinHandle;

use bitcoin::{BlockHash, Txid};
use picket_channel::{Height, Splice};
use picket_onchain::deadlines::{FINAL, is_buried};

use super::Running;
use crate::node::Command;
use crate::outlook::Agreed;
use crate::state::spent_by;

#[derive(Default)]
pub(super) struct Spoilt {
    /// The tip since which most sources have lacked a coin of each.
    since: HashMap<Txid, Height>,
    /// The tip of the last look, and its thread.
    look: Option<(BlockHash, JoinHandle<()>)>,
}

impl Running {
    pub(super) fn is_spoilt(&self, splice: &Splice) -> bool {
        self.needs.lock().spoilt_splices.contains(&splice.txid())
    }

    /// Asks the sources about the coins of the signed splices, once at each tip.
    pub(super) fn look_for_spoilt(&mut self) {
        let Some(Agreed(height, hash)) = self.tip() else { return };
        let look = &self.splicing.spoilt.look;
        if look.as_ref().is_some_and(|(at, thread)| *at == hash || !thread.is_finished()) {
            return;
        }
        let splices = self.unmined().into_iter().flat_map(|(_, it)| &it.candidates);
        let questions = splices.filter(|it| it.may_confirm()).map(|splice| {
            let mut coins = spent_by(&splice.transaction);
            coins.retain(|coin| *coin != splice.spends.outpoint);
            (splice.txid(), coins)
        });
        let questions = Vec::from_iter(questions.filter(|(_, coins)| !coins.is_empty()));
        if questions.is_empty() && self.splicing.spoilt.since.is_empty() {
            return;
        }
        let (sources, commands) = (self.follower.answering(), self.commands.clone());
        let look = move || {
            let lacks_coin = |(_, coins): &(_, Vec<_>)| {
                sources.unspent(coins).is_ok_and(|all| all.iter().any(Option::is_none))
            };
            let lacking = Vec::from_iter(questions.into_iter().filter(lacks_coin).map(|it| it.0));
            let note = move |service: &mut Running| service.note_spoilt(lacking, height);
            commands.send(Command::Job(Box::new(note))).ok();
        };
        self.splicing.spoilt.look = Some((hash, std::thread::spawn(look)));
    }

    fn note_spoilt(&mut self, lacking: Vec<Txid>, tip: Height) {
        let since = &mut self.splicing.spoilt.since;
        *since = lacking.into_iter().map(|it| (it, *since.get(&it).unwrap_or(&tip))).collect();
        let deep = since.iter().filter(|(_, at)| is_buried(**at, FINAL, tip));
        self.needs.lock().spoilt_splices = deep.map(|(txid, _)| *txid).collect();
        self.refresh_balance();
    }
}
