//! Leaving with a goodbye, and the operator's ways to end a wait.

use picket_kv::{MemberId, Members, Phase, Waiting};
use picket_sabotage::sabotaged;

use super::Member;
use super::forks::TERMS_SKIPPED;
use crate::recovery::Standing;
use crate::settings::{GOODBYE_PATIENCE, Ticks, ticks};
use crate::{Effect, Order};

#[derive(Default)]
pub(super) struct Leaving {
    /// Who has reported since the order.
    heard: Members,
    ticks: Ticks,
    /// How much of that it spent reading its disk.
    loading_ticks: Ticks,
    has_stopped: bool,
}

impl Member {
    /// Obeys, or says why not.
    pub fn handle_order(&mut self, order: Order) -> Result<(), &'static str> {
        match (order, self.waiting()) {
            (Order::Leave, _) => _ = self.leaving.get_or_insert_default(),
            (_, None) => return Err("this member is not waiting for anything"),
            (_, Some(Waiting::Alone)) => {
                return Err("too few members answer, and no command can make a quorum of them");
            }
            (_, Some(Waiting::NotFounded)) => {
                return Err("all disks are empty, so there is no store to go on with");
            }
            (_, Some(Waiting::RosterMissing)) => {
                return Err(
                    "the disks that answer are from before a change of members, so they surely lack \
                     writes. Bring back a newer disk, or see \"Total loss\" in the runbooks",
                );
            }
            _ if self.missing_host_runs() => {
                return Err(
                    "the missing host still runs, and the third hears it. Mend its link to \
                     this host, or power it off",
                );
            }
            _ if self.contradicted_by.is_some() => {
                return Err("another member's disk holds another history; settle that first");
            }
            (Order::DiskNotRestored, _) if self.recovery.has_forgotten() => {
                return Err(
                    "this disk is known to be empty or old. Bring the missing host back, or read \
                     `picket store override --help`",
                );
            }
            (Order::DiskNotRestored, _) if !self.standing().last.is_past_founding() => {
                return Err(
                    "this disk holds only what `picket store init` or a migration wrote. Bring the \
                     missing host back, or read `picket store override --help`",
                );
            }
            (Order::DiskNotRestored, Some(Waiting::Unvouched { .. })) => {
                self.recovery.assume(self.standing());
                self.adopt_floor();
            }
            (Order::DiskNotRestored, _) => {
                return Err("this member is not waiting for its own disk");
            }
            (Order::WitnessIsOff, Some(Waiting::Pact { .. })) => self.abandon_pact(),
            (Order::WitnessIsOff, _) => return Err("this member is not waiting for a witness"),
            (Order::AcceptDataLoss, Some(Waiting::Pact { .. })) => {
                // A witness that runs would go on vouching, also for a disk that lacks later writes.
                if !sabotaged("override_ends_pact") {
                    return Err(
                        "this member waits for its witness, not for data. Only if that host is \
                         powered off, run `picket store confirm witness-is-off`",
                    );
                }
                self.abandon_pact();
            }
            (Order::AcceptDataLoss, _) => {
                let heard = self.reports().map(|(_, report)| report.standing);
                let best = heard.fold(self.standing(), Standing::covering);
                if best.last.index == 0 {
                    return Err("every disk that answers is empty");
                }
                self.recovery.assume(Standing { term: best.term + TERMS_SKIPPED, ..best });
                self.adopt_floor();
            }
        }
        self.report();
        Ok(())
    }

    /// `peer` has reported.
    pub(super) fn say_goodbye_to(&mut self, peer: MemberId) {
        let Some(leaving) = &mut self.leaving else { return };
        leaving.heard = leaving.heard.with(peer);
        let heard = leaving.heard;
        self.say_goodbye_among(heard);
    }

    /// Until then it may have to lead, to bring the witness the entries that only it has.
    pub(super) fn has_said_goodbye(&self) -> bool {
        self.leaving.is_some() && self.pacts.is_vouched()
    }

    pub(super) fn tick_leaving(&mut self) {
        let witnesses = self.pacts.own().map(|pact| pact.witnesses);
        let is_witnessed =
            witnesses.is_some_and(|all| all.iter().all(|it| self.sessions.report(it).is_some()));
        let is_needed = self.reports().count() == self.members().minority();
        let is_done = self.has_said_goodbye() && !self.is_leader();
        if self.has_said_goodbye()
            && let Some((_, witness)) = self.best_successor(self.witnesses())
        {
            self.pass_lead(witness);
        }
        let loading_ticks = self.leaving.as_ref().map_or(0, |leaving| leaving.loading_ticks);
        let is_loading = self.is_loading();
        let patience = match self.phase() {
            Phase::Whole if is_witnessed => ticks(GOODBYE_PATIENCE),
            Phase::Whole => self.settings.missing_ticks() + loading_ticks,
            // Only a whole member may promise, and this one will be once it has read its disk.
            Phase::Behind if (is_loading || loading_ticks > 0) && is_needed => {
                ticks(GOODBYE_PATIENCE)
            }
            Phase::Asking | Phase::Behind => 0,
        };
        let Some(leaving) = &mut self.leaving else { return };
        leaving.ticks = leaving.ticks.saturating_add(1);
        leaving.loading_ticks += Ticks::from(is_loading);
        if (is_done || leaving.ticks > patience) && !leaving.has_stopped {
            leaving.has_stopped = true;
            self.effects.push(Effect::Stop);
        }
    }

    /// Every order rests on each missing host being off, and so holding no promise of this member's.
    fn missing_host_runs(&self) -> bool {
        let mut missing = self.others().iter().filter(|peer| self.sessions.report(*peer).is_none());
        missing.any(|id| self.reports().any(|(_, report)| report.missing.of(id).is_none()))
    }

    fn abandon_pact(&mut self) {
        self.ignored().iter().for_each(|ignored| self.void_acknowledgements(ignored));
        self.pacts.abandon();
    }
}
