//! The rules, and the flaws that each leave one out.

use crate::state::{Ack, Acks, End, FROM_A_HALT, Instance, Loss, Offer, PLACES, State, Unit};

/// One rule of the design, left out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    AcksWhatIsProposed,
    OffersBeforeHolding,
    OffersWithAckedInputUnread,
    LetsGoBeforeTheStirCommits,
    TrustsARestOfLevelThree,

    LogsOnlyEffects,
    LogsInputOnlyWhileOffered,
    PositionWithoutItsInput,
    RawInputOutlivesItsEffect,
    EffectAheadOfItsPosition,

    SendsWhatIsProposed,
    RemakesOtherBytes,
    ForgetsOutputOnceSent,
    SendsBeforeTheVerdictCommits,

    HaltLogsItsPosition,
    HaltLogsItsOutput,
    ReadsBeforeLookingAtSuspects,
    DoubtKeepsSessions,

    NeedsNoEvidence,
    TakeoverClearsATrial,
    OfferClearsATrial,
    AShorterAckIsEvidence,
    IgnoresSacks,
    IgnoresTheEcho,
    TimestampsFollowFromTheLog,
    AReplayIsEvidence,
    /// A standby that has followed its predecessor needs no evidence.
    HotSkips,
    /// The same, but only if the predecessor had evidence.
    HotSkipsWhatWasCleared,
}

/// What goes back in time with the store.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Restore {
    /// The store gives notice, so the takeover is in doubt.
    Noticed,
    /// Nobody notices. All instances start afresh.
    Disks,
    /// A standby has its memory, and believes that it has followed the active until now.
    StandbysMemory,
    /// The active has its memory, and goes on.
    ActivesMemory,
}

#[derive(Clone, Copy, Debug)]
pub struct World {
    pub flaw: Option<Flaw>,
    /// The terms at level 4.
    pub design: Offer,
    /// The terms at first. With [`Offer::Rest`] the level is 3, and may rise.
    pub start: Offer,
    pub input: &'static [Unit],
    /// How many units the peer sends beyond our ACK.
    pub window: u8,
    /// How often we speak unasked.
    pub forwards: u8,
    /// How often a stream is withdrawn, or has output that is logged only by its place.
    pub withdrawals: u8,
    pub takeovers: u8,
    pub has_freezes: bool,
    pub restore: Option<Restore>,
    pub has_timestamps: bool,
    /// Whether a segment can be under way for as long as a restore takes, outside a relay's copy.
    pub segments_linger: bool,
}

/// What an instance does, whether it is active or superseded.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Act {
    /// The next unit reaches its kernel: as it was first sent, sent again, or replayed by a relay.
    Receive,
    /// A turn reads one unit.
    Read,
    Forward,
    /// It speaks unasked, and logs only how much.
    Gossip,
    /// It logs that no successor may carry the session on.
    Withdraw,
    LogInput,
    Hold,
    LetGo,
    Offer,
    Hear {
        ack: Ack,
        is_own_echo: bool,
        is_replayed: bool,
    },
    /// It logs that the peer has borne the log out.
    Clear,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Active(Act),
    Frozen(Act),
    Commit,
    /// The active's time for a gap runs out.
    GiveUp,
    /// What has left at this place reaches the peer.
    Arrive(u8),
    /// The active's timestamp reaches the peer.
    Echo,
    TakeOver {
        is_freeze: bool,
    },
    RaiseLevel,
    BackUp,
    Restore,
}

impl World {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    pub fn first_state(&self) -> State {
        let mut it = State { is_level_four: self.start != Offer::Rest, ..State::default() };
        it.active.proposed.offer = self.start;
        it.active.committed = it.active.proposed;
        (it.active.name, it.active.holds_acks) = (1, self.start.is_held());

        it.acks[0].insert(Ack { next: 0, has_sack: false });
        it
    }

    /// How far the peer has sent.
    fn sent(&self, state: &State) -> u8 {
        (state.acked + self.window).min(self.input.len() as u8)
    }

    /// Timestamps that no other instance uses are all alike to the active: its own, or not.
    pub fn timestamp(&self, state: &State) -> u8 {
        match self.has_timestamps {
            true if self.has(Flaw::TimestampsFollowFromTheLog) => 1 + state.active.committed.epoch,
            has_timestamps => has_timestamps.into(),
        }
    }

    pub fn steps(&self, state: &State, steps: &mut Vec<Step>) {
        use {Act::*, Step::*};
        let hear = |acks: Acks, is_own_echo, is_replayed| {
            acks.iter().map(move |ack| Hear { ack, is_own_echo, is_replayed })
        };
        let own = usize::from(self.timestamp(state));
        let heard =
            state.acks.iter().enumerate().flat_map(|(it, acks)| hear(*acks, it == own, false));
        let acts = [Receive, Read, Forward, Gossip, Withdraw, LogInput, Hold, LetGo, Offer, Clear]
            .into_iter();
        for act in acts.chain(heard).chain(hear(state.replayed, !self.has_timestamps, true)) {
            steps.push(Active(act));
            steps.extend(state.frozen.map(|_| Frozen(act)));
        }
        steps.extend((0..PLACES as u8).map(Arrive));
        steps.extend([false, true].map(|is_freeze| TakeOver { is_freeze }));
        steps.extend([Commit, GiveUp, Echo, RaiseLevel, BackUp, Restore]);
    }

    /// Whatever may leave does so at once. That the network may lose or delay it covers all else.
    pub fn take(&self, state: &State, step: Step) -> Option<State> {
        let mut it = Some(*state).filter(|it| it.ended.is_none())?;
        match step {
            Step::Active(act) => {
                it.active = self.act(&mut it, state.active, self.sent(state), act)?
            }
            Step::Frozen(act) => {
                let (frozen, reach) = it.frozen?;
                let frozen = self.act(&mut it, frozen, reach, act)?;
                // It cannot end the connection: its reset needs a lease.
                (it.frozen, it.ended) =
                    (Some((Instance { in_flight: None, ..frozen }, reach)), None);
                self.send(&mut it, frozen);
            }
            Step::Commit => {
                it.active.committed = it.active.in_flight.take().unwrap_or(it.active.proposed)
            }
            Step::GiveUp if it.active.received < it.acked => it.ended = Some(End::InputGap),
            Step::GiveUp if it.ack().next < it.active.sends_from => it.ended = Some(End::OutputGap),
            Step::Arrive(place) if it.wire[usize::from(place)] != 0 => it.arrived |= 1 << place,
            Step::Echo if it.active.proposed.trial.is_some() => it.echo = self.timestamp(&it),
            Step::TakeOver { is_freeze }
                if it.takeovers < self.takeovers && (self.has_freezes || !is_freeze) =>
            {
                it.takeovers += 1;
                it.frozen = is_freeze.then_some((it.active, self.sent(&it)));
                self.take_over(&mut it, true);
            }
            Step::RaiseLevel => it.is_level_four = true,
            Step::BackUp if self.restore.is_some() && it.backup.is_none() && it.loss.is_none() => {
                it.backup = Some(match self.restore? {
                    Restore::ActivesMemory => it.active,
                    _ => Instance { committed: it.active.committed, ..Instance::default() },
                })
            }
            Step::Restore => self.go_back(&mut it)?,
            _ => return None,
        }
        if it.ended.is_none() {
            let (active, ack) = (it.active, it.ack());
            self.send(&mut it, active);
            it.acks[usize::from(it.echo)].insert(ack);
        }
        (it != *state).then_some(it)
    }

    fn act(&self, state: &mut State, mut me: Instance, reach: u8, act: Act) -> Option<Instance> {
        if me.is_dead || me.is_halted {
            return None;
        }
        let before = me.proposed;
        match act {
            Act::Receive if me.received < reach => me.received += 1,
            Act::Read if me.read < me.received => self.read(state, &mut me),
            Act::Forward if state.forwards < self.forwards => {
                state.forwards += 1;
                me.proposed.say(me.name);
            }
            Act::Gossip if state.withdrawals < self.withdrawals => {
                me = self.act(state, me, reach, Act::Forward)?;
                (me.proposed.unlogged_to, state.withdrawals) =
                    (me.proposed.end, state.withdrawals + 1);
            }
            Act::Withdraw if state.withdrawals < self.withdrawals => {
                (me.proposed.offer, state.withdrawals) = (Offer::None, state.withdrawals + 1)
            }
            Act::LogInput
                if me.holds_acks
                    && !self.has(Flaw::LogsOnlyEffects)
                    && (before.offer.is_held() || !self.has(Flaw::LogsInputOnlyWhileOffered)) =>
            {
                self.log_input(&mut me)
            }
            Act::Hold if state.is_level_four => me.holds_acks = true,
            Act::LetGo if self.may_let_go(&me) => me.holds_acks = false,
            Act::Offer => self.offer(state, &mut me)?,
            Act::Hear { ack, is_own_echo, is_replayed } => {
                me.delivered = me.delivered.max(ack.next);
                if let Some(trial) = before.trial.filter(|_| !me.has_evidence) {
                    state.ended = (ack.next > trial).then_some(End::Mismatch);
                    me.has_evidence = (ack.next == trial || self.has(Flaw::AShorterAckIsEvidence))
                        && (!ack.has_sack || self.has(Flaw::IgnoresSacks) || ack.next < trial)
                        && (is_own_echo || self.has(Flaw::IgnoresTheEcho))
                        && (!is_replayed || self.has(Flaw::AReplayIsEvidence));
                }
            }
            Act::Clear if me.has_evidence => me.proposed.trial = None,
            _ => return None,
        }
        if !me.holds_acks {
            me.let_out = me.let_out.max(me.received);
        }
        if me.proposed != before {
            if me.proposed.offer == Offer::Stream {
                let is_hasty = self.has(Flaw::ForgetsOutputOnceSent);
                let delivered = if is_hasty { me.committed.cleared() } else { me.delivered };
                me.proposed.trimmed_to = me.proposed.trimmed_to.max(delivered);
            }
            me.in_flight = me.in_flight.or((before != me.committed).then_some(before));
        }
        Some(me)
    }

    fn read(&self, state: &mut State, me: &mut Instance) {
        let place = me.read;
        me.read += 1;
        me.parts |= 1 << place;
        if me.proposed.offer == Offer::Rest {
            me.proposed.offer = Offer::None;
        }
        match self.input[usize::from(place)] {
            Unit::Part => {}
            Unit::Whole => {
                let (parts, raw) = (std::mem::take(&mut me.parts), me.proposed.raw);
                (0..PLACES).for_each(|it| me.proposed.effects[it] += parts >> it & 1);
                me.proposed.say(me.name);
                if !self.has(Flaw::EffectAheadOfItsPosition) {
                    self.log_input(me);
                }
                me.proposed.raw = if self.has(Flaw::RawInputOutlivesItsEffect) { raw } else { 0 };
            }
            Unit::Proof => {
                me.is_halted = true;
                if self.has(Flaw::HaltLogsItsPosition) {
                    me.proposed.position = me.read;
                }
                if self.has(Flaw::HaltLogsItsOutput) {
                    me.proposed.say(FROM_A_HALT);
                }
            }
            Unit::Poison => (me.is_dead, state.crashes) = (true, state.crashes + 1),
        }
    }

    fn log_input(&self, me: &mut Instance) {
        me.proposed.position = me.read;
        if !self.has(Flaw::PositionWithoutItsInput) {
            me.proposed.raw = me.parts;
        }
    }

    /// ACKs may go free while no record that has committed, or still could, offers the session.
    fn may_let_go(&self, me: &Instance) -> bool {
        let earlier = [me.committed, me.in_flight.unwrap_or(me.committed)];
        !me.proposed.offer.is_held()
            && (self.has(Flaw::LetsGoBeforeTheStirCommits)
                || earlier.iter().all(|it| !it.offer.is_held()))
    }

    fn offer(&self, state: &State, me: &mut Instance) -> Option<()> {
        let terms = if state.is_level_four { self.design } else { Offer::Rest };
        let has_input = (me.holds_acks || self.has(Flaw::OffersBeforeHolding))
            && (me.read >= me.let_out || self.has(Flaw::OffersWithAckedInputUnread));
        let is_written = self.may_leave(me) == me.proposed.end;

        let is_ready = is_written && if terms.is_held() { has_input } else { me.parts == 0 };
        (is_ready && me.proposed.offer != terms).then(|| {
            self.log_input(me);
            (me.proposed.offer, me.proposed.unlogged_to) = (terms, me.proposed.end);
            me.proposed.trial.take_if(|_| me.has_evidence || self.has(Flaw::OfferClearsATrial));
        })
    }

    /// How far its output may leave. No successor carries on what is not offered, so evidence for
    /// that need not be logged.
    pub fn may_leave(&self, me: &Instance) -> u8 {
        let log = if self.has(Flaw::SendsWhatIsProposed) { me.proposed } else { me.committed };
        let is_enough = log.offer != Offer::Stream || self.has(Flaw::SendsBeforeTheVerdictCommits);
        if me.has_evidence && is_enough { log.end } else { log.cleared() }
    }

    fn send(&self, state: &mut State, me: Instance) {
        if me.is_dead {
            return;
        }
        let log = if self.has(Flaw::AcksWhatIsProposed) { me.proposed } else { me.committed };
        state.acked = state.acked.max(if me.holds_acks { log.position } else { me.received });
        for place in me.sends_from..self.may_leave(&me) {
            let logged = me.proposed.output[usize::from(place)];
            let content = if self.has(Flaw::RemakesOtherBytes) { me.name } else { logged };
            let first = &mut state.wire[usize::from(place)];
            state.has_two_contents |= ![0, content].contains(first);
            state.has_sent_new |= state.loss.is_some_and(|it| place >= it.new_from);
            if *first == 0 {
                *first = content;
            }
        }
    }

    fn take_over(&self, state: &mut State, is_hot: bool) {
        let mut log = state.active.committed;
        if log.offer == Offer::None {
            state.ended = Some(End::NotOffered);
        } else if state.crashes > 0 && !self.has(Flaw::ReadsBeforeLookingAtSuspects) {
            state.ended = Some(End::Suspect);
        }
        state.promised = log.offer;
        let skips = self.has(Flaw::NeedsNoEvidence)
            || is_hot && self.has(Flaw::HotSkips)
            || is_hot && self.has(Flaw::HotSkipsWhatWasCleared) && log.trial.is_none();
        let trial = if self.has(Flaw::TakeoverClearsATrial) { log.end } else { log.cleared() };
        (log.trial, log.epoch) = ((!skips).then_some(trial), log.epoch + 1);
        // A fresh segment shows how far the peer has sent, and no ACK of level 3 has passed that.
        let is_unknown = log.offer == Offer::Rest && !self.has(Flaw::TrustsARestOfLevelThree);
        state.active = Instance {
            name: 1 + state.takeovers + u8::from(state.loss.is_some()),
            committed: log,
            proposed: log,
            received: log.position,
            read: log.position,
            parts: log.raw,
            sends_from: log.unlogged_to.max(log.trimmed_to),
            holds_acks: log.offer.is_held(),
            let_out: if is_unknown { self.sent(state) } else { 0 },
            ..Instance::default()
        };
        if self.has_timestamps && !self.has(Flaw::TimestampsFollowFromTheLog) {
            state.acks[0].0 |= std::mem::take(&mut state.acks[1]).0;
            state.echo = 0;
        }
    }

    fn go_back(&self, state: &mut State) -> Option<()> {
        let backup = state.backup.take().filter(|it| it.committed != state.active.committed)?;
        let new_from = backup.committed.cleared();
        state.loss = Some(Loss { new_from, has_reached_peer: state.arrived >> new_from != 0 });
        (state.active, state.frozen) = (backup, None);
        if !self.segments_linger {
            state.replayed.0 = std::mem::take(&mut state.acks).iter().fold(0, |all, it| all | it.0);
        }
        match self.restore? {
            Restore::Noticed if !self.has(Flaw::DoubtKeepsSessions) => {
                state.ended = Some(End::Doubt)
            }
            Restore::Noticed | Restore::Disks => self.take_over(state, false),
            Restore::StandbysMemory => self.take_over(state, true),
            // What it says from now on is not what it said in the lost history.
            Restore::ActivesMemory => state.active.name = 2 + state.takeovers,
        }
        Some(())
    }
}
