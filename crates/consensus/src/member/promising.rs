//! When a member makes and ends a [pact](crate::pact). None of this bears on safety.

use picket_kv::{Members, Phase};

use super::Member;
use super::pace::STUCK_SYNC;
use crate::frame::Report;
use crate::pact::Pact;
use crate::settings::{Ticks, ticks};

impl Member {
    /// The members that its pact has it ignore.
    pub(super) fn ignored(&self) -> Members {
        self.others().filter(|peer| self.pacts.own().is_some_and(|it| !it.witnesses.contains(peer)))
    }

    /// Keeps a pact while the bare quorum that is left has missed the rest for long enough. A member that
    /// is leaving keeps its goodbye, and so does the next process until it is whole or one of the rest is heard.
    pub(super) fn tend_pact(&mut self) {
        if self.leaving.is_some() || self.phase() == Phase::Asking {
            return;
        }
        let before = self.pacts.clone();
        if self.pacts.own().is_some_and(|it| !it.fits(&self.recovery.latest_voters())) {
            self.pacts.release();
        }
        for pact in self.possible_pacts() {
            let Some(missed) = self.silences_outside(pact).min() else { continue };
            if missed >= Some(ticks(self.settings.pact_after)) {
                let is_worth = self.can_sync(pact) || self.sync_of(self.id()) >= STUCK_SYNC;
                if is_worth && self.are_witnesses(pact, |report| report.phase != Phase::Asking) {
                    self.pacts.promise(pact, self.phase());
                }
            } else if self.pacts.own() == Some(pact)
                && (missed.is_none() || self.phase() == Phase::Whole)
            {
                self.pacts.release();
            }
        }
        if self.pacts != before {
            self.report();
        }
    }

    /// The first whole members to be `heard` from after the order are likely to be up. With all the rest
    /// missing, one that is behind will do: it vouches only once its log is long enough. One whose
    /// disk is stuck is the last choice, since its machine is the likeliest to go next.
    pub(super) fn say_goodbye_among(&mut self, heard: Members) {
        let missing = self.others().filter(|peer| self.sessions.missing(peer).is_some());
        let has_choice = missing.count() < self.members().minority();
        let least = if has_choice { Phase::Whole } else { Phase::Behind };
        let is_fit =
            |pact: &Pact| self.are_witnesses(*pact, |it| it.phase >= least && !it.is_leaving);
        let any_can = self.possible_pacts().filter(is_fit).any(|pact| self.can_sync(pact));
        let is_chosen = |pact: &Pact| {
            pact.witnesses.iter().all(|witness| heard.contains(witness))
                && (self.can_sync(*pact) || !any_can)
        };
        let chosen = self.possible_pacts().filter(is_fit).find(is_chosen);
        if let (None, Some(pact)) = (self.pacts.own(), chosen) {
            self.pacts.promise(pact, self.phase());
            if self.pacts.own().is_some() {
                self.report();
            }
        }
    }

    fn possible_pacts(&self) -> impl Iterator<Item = Pact> + use<> {
        let voters = self.recovery.latest_voters();
        let others = self.others().filter(|_| voters.members().contains(self.id()));
        let pacts = others.subsets(voters.members().minority()).map(|witnesses| Pact { witnesses });
        pacts.filter(move |pact| pact.fits(&voters))
    }

    fn can_sync(&self, pact: Pact) -> bool {
        self.are_witnesses(pact, |report| report.sync_ticks < STUCK_SYNC)
    }

    fn are_witnesses(&self, pact: Pact, such: impl Fn(Report) -> bool) -> bool {
        pact.witnesses.iter().all(|witness| self.sessions.report(witness).is_some_and(&such))
    }

    /// For each witness that is heard and each member outside the pact: how long both have missed that one.
    fn silences_outside(&self, pact: Pact) -> impl Iterator<Item = Option<Ticks>> {
        let outside = self.others().filter(|peer| !pact.witnesses.contains(peer));
        let witnesses = pact.witnesses.iter().filter_map(|witness| self.sessions.report(witness));
        witnesses.flat_map(move |report| {
            outside
                .iter()
                .map(move |id| Some(self.sessions.missing(id)?.max(report.missing.of(id)?)))
        })
    }
}
