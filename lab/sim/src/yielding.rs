//! The hosts' tests of their reach, and the production decision to yield.

use std::time::Duration;

use picket_log::{Cause, GateState, Time};
use picket_succession::{Other, Record, Situation, Test, Yield, decide, hold};

use crate::Violation;
use crate::apps::App;
use crate::process::Role;
use crate::schedule::ms;
use crate::world::{HOSTS, World};

const TEST_EVERY: Duration = ms(500);

/// One process's tests.
#[derive(Default)]
pub struct Tests {
    record: Record,
    pub is_unfit: bool,
    tested: Duration,
    /// When each of the other hosts last answered.
    answered: [Option<Duration>; HOSTS - 1],
    active_since: Option<Duration>,
}

impl<A: App> World<A> {
    /// Lets a host's process make its test if one is due, and then yield if it should.
    pub fn test_reach(&mut self, index: usize) -> Result<(), Violation> {
        let (now, time) = (self.schedule.now, Time::default() + self.schedule.now);
        let tested = self.hosts[index].process.as_ref().expect("it is alive").tests.tested;
        if now < tested + TEST_EVERY {
            return Ok(());
        }
        let is_linked = |id: usize| now >= self.hosts[id].deaf_until.max(self.hosts[id].mute_until);
        let ids = [1, 2].map(|step| (index + step) % HOSTS);
        let answers = ids.map(|id| {
            let process = self.hosts[id].process.as_ref()?;
            let answers = is_linked(index) && is_linked(id) && now >= process.frozen_until;
            answers.then(|| process.tests.record.seen(time, process.is_hot()))
        });
        let cut_off_until = self.hosts.each_ref().map(|host| host.cut_off_until);
        let process = self.hosts[index].process.as_mut().expect("it is alive");
        let tests = &mut process.tests;
        tests.tested = now;
        let others = [0, 1].map(|other| {
            let (seen, answered) = (answers[other].clone(), &mut tests.answered[other]);
            let answered = *answered.insert(answered.filter(|_| seen.is_none()).unwrap_or(now));
            Other { seen, silent_for: now - answered, ..Other::default() }
        });
        let active = match &process.role {
            Role::Active(active) if active.log.gate().state() != GateState::Open => return Ok(()),
            Role::Active(active) => Some(active),
            Role::Standby(..) => None,
        };
        let peers = Some(if now < cut_off_until[index] { 0.0 } else { 1.0 });
        let test = Test { peers, has_source: true, ..Test::default() };
        let change = tests.record.add(time, test, active.is_some(), false);
        tests.is_unfit = change.map_or(tests.is_unfit, |is_fit| !is_fit);

        let Some(active) = active else { return Ok(()) };
        let takeovers: Vec<_> = active.holder.takeovers().values().cloned().collect();
        let situation = Situation {
            own: tests.record.seen(time, false),
            others,
            held_for: now - *tests.active_since.get_or_insert(now),
            hold: hold(&takeovers),
            ..Situation::default()
        };
        let Some(Yield { to, .. }) = decide(&situation) else { return Ok(()) };
        if now >= cut_off_until[index] {
            return Err(Violation::FalseAlarm("a holder that reaches its peers yielded".into()));
        }
        let to = to.map(|other| format!("host-{}", ids[other]));
        active.log.hand_over(Cause::Unreachable, to.as_deref());
        Ok(())
    }
}
