use super::*;
use crate::protocol::{DEPTH, Request, standby};
use crate::{Position, keys};

struct Rig {
    holder: Holder,
    log: Log,
    now: Time,
    /// What the one other host says that it has seen.
    later_writes: usize,
}

/// One copy of a write: its call, the head that it expects, and the head that it puts.
type Sent = (CallId, Head, Head);

impl Rig {
    fn new() -> Self {
        Self::with_commits_of(10)
    }

    fn with_commits_of(ms: u64) -> Self {
        let now = Time::default() + Duration::from_millis(ms);
        let (holder, log) = standby::tests::holder(now, 1);
        Self { holder, log, now, later_writes: 0 }
    }

    fn wait(&mut self, ms: u64) -> Vec<Sent> {
        self.now = self.now + Duration::from_millis(ms);
        self.holder.advance(self.now);
        let calls = Vec::from_iter(std::iter::from_fn(|| self.holder.poll_call()));
        let sent = |Call { id, request }| {
            let Request::Write(txn) = request else {
                let report = Report { later_writes: self.later_writes, ..self.holder.report() };
                self.holder.handle_answer(self.now, id, Answer::Report(report));
                return None;
            };
            if txn.delete == Some(keys::only(keys::DOUBT)) {
                self.holder.handle_answer(self.now, id, Answer::Committed);
            }
            let (_, next) = txn.puts.iter().find(|(key, _)| key == keys::HEAD)?;
            Some((id, Head::parse(txn.expected_head.as_ref()?)?, Head::parse(next)?))
        };
        calls.into_iter().filter_map(sent).collect()
    }

    /// Hurries a record of two bytes every 2 ms, and returns the first copy of each write.
    fn append(&mut self, count: usize) -> Vec<Sent> {
        let mut all = Vec::<Sent>::new();
        for _ in 0..count {
            self.log.append(b"r");
            self.log.hurry();
            for sent in self.wait(2) {
                all.extend(all.iter().all(|it| it.2 != sent.2).then_some(sent));
            }
        }
        all
    }

    fn answer(&mut self, sent: &Sent, answer: Answer) {
        self.holder.handle_answer(self.now, sent.0, answer);
    }
}

fn found(head: &Head) -> Answer {
    Answer::Refused { head: Some(head.to_string().into()) }
}

fn heads(sent: &[Sent]) -> Vec<&Head> {
    sent.iter().map(|it| &it.2).collect()
}

#[test]
fn writes_chain_up_to_the_depth_and_one_commit_releases_all_before_it() {
    let mut rig = Rig::new();
    let sent = rig.append(50);
    assert_eq!(sent.len(), DEPTH);
    assert!(sent.is_sorted_by(|one, next| one.2 == next.1));
    rig.answer(&sent[4], Answer::Committed);
    assert_eq!(rig.log.gate().committed(), Position(10));
}

#[test]
fn no_batch_follows_a_barrier_or_the_end_of_a_batch_until_that_has_committed() {
    for is_barrier in [true, false] {
        let mut rig = Rig::new();
        let first = rig.append(1);
        is_barrier.then(|| rig.log.append_barrier(b"close"));
        let close = rig.append(1);
        (!is_barrier).then(|| rig.log.end_batch());
        rig.wait(3);
        rig.answer(&first[0], Answer::Committed);
        assert!(rig.append(2).is_empty());
        rig.answer(&close[0], Answer::Committed);
        assert_eq!(rig.append(2).len(), 2);
    }
}

#[test]
fn writes_that_overtook_the_first_are_sent_again_in_order_once() {
    let mut rig = Rig::new();
    let sent = rig.append(3);
    rig.answer(&sent[0], Answer::Committed);
    rig.answer(&sent[1], found(&sent[0].1));
    assert_eq!(heads(&rig.wait(0)), heads(&sent[1..]));
    rig.answer(&sent[2], found(&sent[0].1));
    assert!(rig.wait(1).is_empty() && rig.holder.ended().is_none());
}

#[test]
fn the_rest_follow_at_once_a_write_that_only_a_hedge_has_committed() {
    let mut rig = Rig::new();
    let sent = rig.append(3);
    let hedge = rig.wait(16);
    assert_eq!(heads(&hedge), heads(&sent[..1]));
    rig.answer(&hedge[0], Answer::Committed);
    assert_eq!(heads(&rig.wait(0)), heads(&sent[1..]));
}

#[test]
fn a_stall_lengthens_the_lease_no_more_for_having_held_up_many_writes() {
    let lease_ms = |writes| {
        let mut rig = Rig::new();
        let sent = rig.append(writes);
        rig.wait(2_000);
        rig.answer(&sent[writes - 1], Answer::Committed);
        rig.wait(0)[0].2.lease_ms
    };
    assert_eq!(lease_ms(5), lease_ms(1));
}

#[test]
fn a_lease_that_shortens_still_covers_that_of_a_write_in_flight() {
    let mut rig = Rig::new();
    rig.holder.lease.wary_until = rig.now + Duration::from_millis(3);
    let ends_ms = rig.append(2).into_iter().map(|it| it.2.renewed_ms + u64::from(it.2.lease_ms));
    assert_eq!(Vec::from_iter(ends_ms), [312, 312]);
}

#[test]
fn a_near_or_slow_store_gets_one_write_at_a_time_and_a_thin_link_one_batch_of_bytes() {
    for commit_ms in [2, 300] {
        assert_eq!(Rig::with_commits_of(commit_ms).append(300).len(), 1);
    }

    let mut rig = Rig::new();
    rig.log.append(&[0; 997]);
    assert_eq!(rig.append(5).len(), 1);
}

/// A usual batch has 1,000 bytes here.
#[test]
fn a_quick_store_gets_several_batches_at_once_although_its_writes_were_small() {
    let mut rig = Rig::new();
    let sent = rig.append(20);
    rig.wait(10);
    rig.answer(&sent[19], Answer::Committed);
    rig.log.append(&[0; 30_000]);
    let sent = Vec::from_iter((0..7).flat_map(|_| rig.wait(1)));
    assert_eq!(sent.len(), 3);
}

#[test]
fn a_notice_is_dispelled_only_by_a_host_that_saw_more_than_was_in_flight_and_no_batch_is_lost() {
    for later_writes in [1, 2] {
        let mut rig = Rig { later_writes, ..Rig::new() };
        let sent = rig.append(5);
        rig.answer(&sent[2], Answer::Committed);
        rig.answer(&sent[3], Answer::Occupied(keys::DOUBT.into()));
        let again = rig.wait(0);
        rig.answer(&again[0], Answer::Occupied(keys::DOUBT.into()));
        let mut next = [0, 1, 5, 2].map(|ms| rig.wait(ms)).concat();
        rig.answer(&next[0], Answer::Committed);
        next.extend(rig.wait(0));
        let batches = Vec::from_iter(next.iter().map(|it| (it.2.hash, it.2.released.is_some())));
        match later_writes {
            1 => assert_eq!(batches, [(sent[2].2.hash, true)]),
            _ => assert_eq!(batches, [3, 4].map(|it| (sent[it].2.hash, false))),
        }
    }
}

#[test]
fn a_store_that_turns_slow_gets_one_longer_lease_behind_what_is_in_flight_and_no_more() {
    let mut rig = Rig::new();
    let sent = rig.append(3);
    let leases_ms = sent.iter().map(|write| {
        rig.wait(300);
        rig.answer(write, Answer::Committed);
        let sent_ms = rig.now.since(Time::default()).as_millis() as u64;
        rig.wait(200).iter().find(|it| it.2.renewed_ms > sent_ms).map(|it| it.2.lease_ms)
    });
    assert_eq!(Vec::from_iter(leases_ms), [Some(5 * 304 + 60), None, None]);
}

#[test]
fn the_log_is_kept_short_only_while_a_third_member_has_long_been_away() {
    let Rig { mut holder, log, now, .. } = Rig::new();
    log.with_queue(|it| (it.size.image_bytes, it.size.since_start_bytes) = (5 << 20, 21 << 20));
    let wanted = [(0, true), (9, true), (10, true), (11, false), (12, true)].map(|(s, is_bare)| {
        holder.set_bare_quorum(now + Duration::from_secs(s), is_bare);
        log.wants_checkpoint()
    });
    assert_eq!(wanted, [false, false, true, false, false]);
}
