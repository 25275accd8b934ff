//! What the other hosts have seen, and whether they could take over.

use std::time::Duration;

use super::{Answer, CallId, Outbox, Request};
use crate::{Epoch, Halt, Head, Mark, Report, Time, Timings};

const ASK_EVERY: Duration = Duration::from_millis(250);

pub(super) struct Others {
    hosts: Vec<Host>,
}

#[derive(Default)]
struct Host {
    /// Its last report, kept when it falls silent: what it saw committed stays committed.
    report: Option<Report>,
    /// The latest call of ours when that report came.
    reported_after: CallId,
    /// Whether it answered the last time, or `None` before the first time.
    reachable: Option<bool>,
    /// Since when no process that could be a holder has answered. A holder is always a witness.
    vacant_since: Option<Time>,
    asked: Option<Time>,
    unanswered: Option<CallId>,
    /// When the last question was asked that it has answered, or failed to.
    answered: Option<Time>,
    /// When it was first asked after its last answer. Asking again does not move this.
    silent_since: Option<Time>,
}

impl Host {
    fn has_released(&self, head: &Head) -> bool {
        let is_its_holder = |report: &Report| {
            report.host == head.host && report.mark.is_some_and(|mark| mark.holder == head.holder)
        };
        head.released.is_some() && self.report.as_ref().is_some_and(is_its_holder)
    }
}

impl Others {
    pub fn new(count: usize) -> Self {
        Self { hosts: (0..count).map(|_| Host::default()).collect() }
    }

    /// Asks each host now and then, and at once if it was last asked before `fresh_from`.
    pub fn advance(&mut self, now: Time, fresh_from: Time, outbox: &mut Outbox) {
        for (index, host) in self.hosts.iter_mut().enumerate() {
            let is_idle = host.unanswered.is_none();
            let is_due = host.asked.is_none_or(|asked| {
                (is_idle && now.since(asked) >= ASK_EVERY)
                    || (asked < fresh_from && (is_idle || host.reachable == Some(true)))
            });
            if is_due {
                host.asked = Some(now);
                host.silent_since.get_or_insert(now);
                host.unanswered = Some(outbox.send(index, Request::Report));
            }
        }
    }

    pub fn handle(&mut self, call: CallId, answer: &Answer, outbox: &Outbox) {
        let Some(host) = self.hosts.get_mut(call.to) else { return };
        host.silent_since = host.silent_since.map(|since| match answer {
            Answer::Report(_) => host.asked.unwrap_or(since),
            _ => since,
        });
        if host.unanswered.take_if(|unanswered| *unanswered == call).is_none() {
            return;
        }
        (host.silent_since, host.answered) = (None, host.asked);
        host.reachable = Some(matches!(answer, Answer::Report(_)));
        let is_vacant = !matches!(answer, Answer::Report(Report { witness: true, .. }));
        host.vacant_since = host.vacant_since.or(host.asked).filter(|_| is_vacant);
        if let Answer::Report(report) = answer {
            if host.report.as_ref().is_none_or(|last| last.mark != report.mark) {
                host.reported_after = outbox.latest();
            }
            host.report = Some(report.clone());
        }
    }

    /// Whether every reachable host has had its chance to answer a question asked since `time`.
    ///
    /// Nobody waits for a holder that has released `head`. That was its last write, so it knows of
    /// no later one, and a process that is exiting is slow to say no.
    pub fn have_answered_since(
        &self,
        now: Time,
        time: Time,
        head: Option<&Head>,
        timings: &Timings,
    ) -> bool {
        self.hosts.iter().all(|host| match (host.reachable, host.asked) {
            (None, _) | (_, None) => false,
            (Some(false), _) => true,
            (Some(true), _) if head.is_some_and(|head| host.has_released(head)) => true,
            (Some(true), Some(asked)) => {
                asked >= time
                    && host.silent_since.is_none_or(|since| now.since(since) >= timings.patience())
            }
        })
    }

    /// Whether the holder of `head` has left questions unanswered for as long as its lease.
    pub fn miss_holder(&self, now: Time, head: &Head) -> bool {
        self.holder_silent_since(head).is_some_and(|since| now.since(since) >= head.lease())
    }

    /// Since when the holder of `head` has left questions unanswered.
    pub fn holder_silent_since(&self, head: &Head) -> Option<Time> {
        let is_its = |host: &&Host| host.report.as_ref().is_some_and(|it| it.host == head.host);
        self.hosts.iter().filter(is_its).filter_map(|host| host.vacant_since).min()
    }

    /// Each host's mark, with our latest call at the time when we learnt it.
    pub fn marks(&self) -> impl Iterator<Item = (Mark, CallId)> {
        self.hosts
            .iter()
            .filter_map(|host| Some((host.report.as_ref()?.mark?, host.reported_after)))
    }

    pub fn unchecked(&self) -> impl Iterator<Item = Mark> {
        self.hosts.iter().filter_map(|host| host.report.as_ref()?.unchecked_mark)
    }

    /// Whether some host answers, and none has seen an epoch after `epoch`.
    pub fn leave_unchallenged(&self, epoch: Epoch) -> bool {
        self.reachable().next().is_some() && self.marks().all(|(mark, _)| mark.epoch <= epoch)
    }

    /// Whether no epoch has followed that of `head`, if every host has had a question since `time`.
    /// Whoever won one would know of it, or would have restarted since. It could then have seen only the
    /// writes that were under way, since the next is sent after one of those has committed, and so after the notice.
    /// `behind` says how many were in flight when `head` was sent.
    pub fn rule_out_successor(&self, time: Time, head: &Head, behind: usize) -> Option<bool> {
        let follows = |it: &Report| {
            it.witness
                && !it.saw_one_write
                && it.later_writes >= behind
                && it.mark.is_some_and(|mark| mark.holder == head.holder)
        };
        (self.hosts.iter().all(|host| host.answered >= Some(time)))
            .then(|| self.reachable().filter(|report| follows(report)).count() == self.hosts.len())
    }

    pub fn halts(&self) -> impl Iterator<Item = &Halt> {
        self.hosts.iter().filter_map(|host| host.report.as_ref()?.halt.as_ref())
    }

    pub fn include_a_witness(&self) -> bool {
        self.reachable().any(|report| report.witness)
    }

    /// Whether another host is ready, or none answers. This one may then be cut off from all but
    /// its own store member, and could not learn that another is.
    pub fn one_may_be_ready(&self) -> bool {
        let all_silent = self.hosts.iter().all(|host| host.reachable == Some(false));
        self.reachable().any(|report| report.ready) || all_silent && !self.hosts.is_empty()
    }

    fn reachable(&self) -> impl Iterator<Item = &Report> {
        let reachable = self.hosts.iter().filter(|host| host.reachable == Some(true));
        reachable.filter_map(|host| host.report.as_ref())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether the holder is missed after its host gave these answers, asked 250 ms apart.
    fn is_missed(answers: &[Option<bool>]) -> bool {
        let (holder, hash) = ("0".repeat(16), "A".repeat(22));
        let head = format!("v1 epoch=1 holder=a/{holder} seq=0 from=1 lease=750 at=0 hash={hash}");
        let (mut others, mut outbox, mut now) =
            (Others::new(1), Outbox::default(), Time::default());
        for witness in answers {
            now = now + ASK_EVERY;
            others.advance(now, Time::default(), &mut outbox);
            let report = |witness| Report { host: "a".into(), witness, ..Report::default() };
            let answer = witness.map(report).map_or(Answer::Failed, Answer::Report);
            others.handle(outbox.pop().unwrap().id, &answer, &outbox);
        }
        others.miss_holder(now, &Head::parse(head.as_bytes()).unwrap())
    }

    /// A dead holder's last head appears only after the store's election, and is doubted afresh.
    #[test]
    fn asking_a_silent_host_again_does_not_prolong_the_wait_for_it() {
        let (mut others, mut outbox) = (Others::new(1), Outbox::default());
        let at = |ms| Time::default() + Duration::from_millis(ms);
        let timings = Timings::with_lease(Timings::SHORTEST_LEASE);
        others.advance(at(0), at(0), &mut outbox);
        others.handle(outbox.pop().unwrap().id, &Answer::Report(Report::default()), &outbox);
        others.advance(at(60), at(60), &mut outbox);
        others.advance(at(110), at(110), &mut outbox);
        let is_over =
            |others: &Others, ms| others.have_answered_since(at(ms), at(110), None, &timings);
        assert!(!is_over(&others, 199) && is_over(&others, 200));

        others.handle(outbox.pop().unwrap().id, &Answer::Report(Report::default()), &outbox);
        assert!(!is_over(&others, 249), "a host that answers late gets its whole time again");
    }

    #[test]
    fn a_holder_is_missed_after_a_whole_lease_of_silence_or_of_a_new_process() {
        let (holder, silence, new_process) = (Some(true), None, Some(false));
        assert!(is_missed(&[holder, silence, silence, silence, silence]));
        assert!(is_missed(&[holder, silence, silence, new_process, new_process]));
        assert!(!is_missed(&[holder, silence, silence, silence]));
        assert!(!is_missed(&[holder, silence, silence, holder, silence]));
    }
}
