//! The hosts' tests of their reach, and the production decision to yield.

use std::time::Duration;

use picket_log::{Cause, GateState, Time};
use picket_succession::timers::TEST_EVERY;
use picket_succession::{Judge, Test, Turn, Yield, place};

use crate::Violation;
use crate::apps::App;
use crate::process::Role;
use crate::world::{HOSTS, World};

/// One process's tests.
#[derive(Default)]
pub struct Tests {
    judge: Judge,
    pub is_unfit: bool,
    tested: Duration,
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
            let mut seen = process.tests.judge.seen(time, id);
            seen.is_hot = process.is_hot();
            answers.then_some(seen)
        });
        let cut_off_until = self.hosts.each_ref().map(|host| host.cut_off_until);
        let process = self.hosts[index].process.as_mut().expect("it is alive");
        let tests = &mut process.tests;
        (tests.tested, tests.judge.own) = (now, index);
        for (id, seen) in ids.into_iter().zip(answers) {
            tests.judge.handle_answer(time, time, id, seen);
        }
        let active = match &process.role {
            Role::Active(active) if active.log.gate().state() != GateState::Open => return Ok(()),
            Role::Active(active) => Some(active),
            Role::Standby(..) => None,
        };
        let peers = Some(if now < cut_off_until[index] { 0.0 } else { 1.0 });
        let test = Test { peers, has_source: true, ..Test::default() };
        if let Some(active) = active.filter(|_| tests.judge.turn.is_none()) {
            let takeovers: Vec<_> = active.holder.takeovers().values().cloned().collect();
            tests.judge.turn = Some(Turn::new(time, &takeovers));
        }
        tests.judge.handle_test(time, time, test);
        tests.is_unfit = !tests.judge.is_fit(time);

        let placement = place(time, index, tests.judge.turn, &tests.judge.judge(time));
        let Some((active, Yield { to, .. })) = active.zip(placement.lease) else { return Ok(()) };
        if now >= cut_off_until[index] {
            return Err(Violation::FalseAlarm("a holder that reaches its peers yielded".into()));
        }
        let to = to.map(|host| format!("host-{host}"));
        active.log.hand_over(Cause::Unreachable, to.as_deref());
        Ok(())
    }
}
