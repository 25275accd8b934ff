use Grounds::{Holder, MostAdvanced, Operator, OthersAgree, SafePartner};
use Trust::{Forgot, Unvouched};

use super::*;

const HOSTS: [HostId; 3] = HostId::ALL;

fn member(host: usize, index: u64, trust: Trust) -> Member {
    let log = Log { member_id: host as u64 + 1, end: LogEnd { term: 2, index }, term: 2, vote: 0 };
    Member { log: (index > 0).then_some(log), trust, ..Member::default() }
}

fn seats() -> Vec<Seat> {
    let seat =
        |host: HostId| Seat { host: Some(host), member_id: u8::from(host).into(), learner: false };
    HOSTS.map(seat).to_vec()
}

/// What `host` sees of a cluster in which vouched members run and `None` is unreachable.
fn view(host: usize, cluster: [Option<Member>; 3]) -> Standoff {
    let others = HOSTS[host].others().map(|other| {
        let member = cluster[other.index()];
        let runs = member.is_some_and(|m| m.trust == Trust::Vouched && !m.failing);
        Other::new(other, member, runs.then(seats))
    });
    Standoff {
        host: HOSTS[host],
        own: cluster[host].unwrap(),
        others,
        holder: None,
        raised_to: None,
        overridden: false,
    }
}

fn cluster(disks: [(u64, Trust); 3]) -> [Option<Member>; 3] {
    [0, 1, 2].map(|host| Some(member(host, disks[host].0, disks[host].1)))
}

/// Lets the supervisors act in `order` until nothing changes, and says who is then running.
fn settle(mut cluster: [Option<Member>; 3], order: [usize; 3]) -> [bool; 3] {
    for host in order.repeat(3) {
        let Some(mut own) = cluster[host] else { continue };
        match without_quorum(&view(host, cluster)) {
            Step::Start(_) => own.trust = Trust::Vouched,
            Step::Wait(_) => {}
            step => panic!("{step:?} in {cluster:?}"),
        }
        cluster[host] = Some(own);
    }
    cluster.map(|member| member.is_some_and(|member| member.trust == Trust::Vouched))
}

/// Every way that three logs can stand, one disk can forget, supervisors can survive, a host can be
/// missing, and the supervisors can take turns.
#[test]
fn no_quorum_lacks_a_committed_entry_and_three_reachable_hosts_always_get_one() {
    let triples = |n: usize| (0..n.pow(3)).map(move |code| [code % n, code / n % n, code / n / n]);
    let orders: Vec<_> = triples(3).filter(|[a, b, c]| a != b && b != c && a != c).collect();
    for written in triples(4).map(|ends| ends.map(|end| end as u64 + 1)) {
        let mut sorted = written;
        sorted.sort();
        let committed = sorted[1];
        for (victim, kept) in (0..3).flat_map(|v| (0..=written[v]).map(move |kept| (v, kept))) {
            let mut ends = written;
            ends[victim] = kept;
            for survived in triples(2) {
                let disks = [0, 1, 2].map(|host| match survived[host] {
                    0 => (ends[host], Unvouched),
                    _ if ends[host] < written[host] => (ends[host], Forgot),
                    _ => (ends[host], Trust::Vouched),
                });
                for (missing, &order) in (0..4).flat_map(|m| orders.iter().map(move |o| (m, o))) {
                    let mut cluster = cluster(disks);
                    cluster.get_mut(missing).map(Option::take);
                    let running = settle(cluster, order);
                    let case = format!("{written:?} became {cluster:?}, and {running:?} run");
                    for (a, b) in [(0, 1), (0, 2), (1, 2)] {
                        let safe = ends[a].max(ends[b]) >= committed;
                        assert!(safe || !(running[a] && running[b]), "{case}");
                    }
                    let quorum = running.iter().filter(|&&runs| runs).count() >= 2;
                    assert!(quorum || missing < 3, "{case}");
                }
            }
        }
    }
}

#[test]
fn the_least_log_is_held_back() {
    let cluster = cluster([(9, Unvouched), (5, Unvouched), (7, Unvouched)]);
    assert_eq!(
        [0, 1, 2].map(|host| without_quorum(&view(host, cluster))),
        [Step::Start(MostAdvanced), Step::Wait(Waiting::HeldBack), Step::Start(SafePartner)]
    );
}

#[test]
fn a_later_term_beats_a_longer_log() {
    let mut cluster = cluster([(5, Unvouched), (9, Trust::Vouched), (7, Trust::Vouched)]);
    cluster[0].as_mut().unwrap().log.as_mut().unwrap().end.term = 3;
    assert_eq!(without_quorum(&view(0, cluster)), Step::Start(MostAdvanced));
}

#[test]
fn a_log_that_may_have_forgotten_a_vote_is_not_the_most_advanced() {
    for candidates_term in [2, 3] {
        let mut cluster = cluster([(9, Unvouched), (9, Trust::Vouched), (9, Trust::Vouched)]);
        assert_eq!(without_quorum(&view(0, cluster)), Step::Start(MostAdvanced));
        let candidate = cluster[1].as_mut().unwrap().log.as_mut().unwrap();
        (candidate.term, candidate.vote) = (candidates_term, candidate.member_id);
        assert_eq!(without_quorum(&view(0, cluster)), Step::Wait(Waiting::HeldBack));
    }
}

#[test]
fn a_failing_member_with_the_least_log_stands_aside() {
    let mut cluster = cluster([(5, Trust::Vouched), (7, Unvouched), (9, Trust::Vouched)]);
    cluster[0].as_mut().unwrap().failing = true;
    assert_eq!(without_quorum(&view(1, cluster)), Step::Wait(Waiting::HeldBack));
    assert_eq!(without_quorum(&view(0, cluster)), Step::StandAside);
    cluster[0].as_mut().unwrap().trust = Unvouched;
    assert_eq!(without_quorum(&view(1, cluster)), Step::Start(SafePartner));
}

#[test]
fn two_disks_known_to_have_forgotten_wait() {
    let cluster = cluster([(5, Forgot), (0, Forgot), (9, Trust::Vouched)]);
    assert_eq!(without_quorum(&view(0, cluster)), Step::Wait(Waiting::TwoForgot));
    assert_eq!(without_quorum(&view(1, cluster)), Step::Wait(Waiting::EmptyDisk));
}

/// Host 1 has restarted, host 2 runs and host 3 is gone.
fn one_host_missing(trust: Trust) -> Standoff {
    view(0, [Some(member(0, 9, trust)), Some(member(1, 9, Trust::Vouched)), None])
}

#[test]
fn with_a_host_missing_it_waits_until_overridden() {
    let mut facts = one_host_missing(Unvouched);
    assert_eq!(without_quorum(&facts), Step::Wait(Waiting::ForHost(HOSTS[2])));
    facts.overridden = true;
    assert_eq!(without_quorum(&facts), Step::StartWithout(HOSTS[2], Operator));
}

/// Whether the first host starts without the third, once its partner's term has been raised.
fn starts_on_holders_word(facts: Standoff) -> bool {
    let is_behind = facts.own.end() < facts.others[0].member.unwrap().end();
    match without_quorum(&Standoff { raised_to: Some(2), ..facts }) {
        Step::Wait(_) => return false,
        step if is_behind => assert_eq!(step, Step::Quarantine(HOSTS[2])),
        step => assert_eq!(step, Step::StartWithout(HOSTS[2], Holder)),
    }
    true
}

#[test]
fn a_running_partner_is_first_moved_on_to_a_new_term() {
    let holder = Some(HolderWord { head_on: [true; 3], witnesses: [true; 3] });
    let facts = Standoff { holder, ..one_host_missing(Unvouched) };
    let raise = Step::RaiseTerm(HOSTS[1], facts.others[0].member.unwrap().log.unwrap());
    let step = |raised_to| without_quorum(&Standoff { raised_to, ..facts.clone() });
    assert_eq!([step(None), step(Some(3))], [raise; 2]);
    assert_eq!(step(Some(2)), Step::StartWithout(HOSTS[2], Holder));
}

#[test]
fn a_holder_vouches_only_with_its_head_present_and_a_witness_against_a_later_epoch() {
    let vouches = |trust, head_on, witnesses| {
        let holder = Some(HolderWord { head_on, witnesses });
        starts_on_holders_word(Standoff { holder, ..one_host_missing(trust) })
    };
    let (t, f) = (true, false);
    assert!(vouches(Unvouched, [f, t, f], [t, t, f]));
    assert!(!vouches(Unvouched, [f, f, t], [t, t, t]), "only the absent member has the head");
    assert!(!vouches(Unvouched, [t, t, f], [f, t, f]), "the holder may have been cut off");
    assert!(!vouches(Forgot, [f, t, f], [t, t, f]));
    assert!(vouches(Forgot, [f, t, f], [t, t, t]));
}

#[test]
fn a_holder_vouches_only_for_a_head_in_the_log_that_will_win() {
    for (ends, winner) in [([8, 9], 1), ([9, 8], 0)] {
        for holds in 0..2 {
            let trust = [Unvouched, Trust::Vouched];
            let [own, partner] = [0, 1].map(|host| Some(member(host, ends[host], trust[host])));
            let head_on = [0, 1, 2].map(|host| host == holds);
            let holder = Some(HolderWord { head_on, witnesses: [true; 3] });
            let facts = Standoff { holder, ..view(0, [own, partner, None]) };
            assert_eq!(starts_on_holders_word(facts), holds == winner);
        }
    }
}

#[test]
fn a_disk_without_the_head_is_not_started_beside_another_that_lacks_it() {
    let vouches = |partner, third: Option<u64>, head_on| {
        let third = third.map(|end| member(2, end, Trust::Vouched));
        let mut facts =
            view(0, [Some(member(0, 5, Unvouched)), Some(member(1, 9, partner)), third]);
        facts.others[1].roster = None;
        facts.holder = Some(HolderWord { head_on, witnesses: [true; 3] });
        starts_on_holders_word(facts)
    };
    let (t, f) = (true, false);
    assert!(!vouches(Trust::Vouched, Some(6), [f, t, f]), "the third is frozen, or just starting");
    assert!(vouches(Trust::Vouched, Some(8), [f, t, t]));
    assert!(!vouches(Unvouched, None, [f, t, f]), "the partner starts first");
    assert!(vouches(Trust::Vouched, None, [f, t, f]));
}

#[test]
fn one_of_two_voters_needs_only_the_other() {
    let mut facts = one_host_missing(Forgot);
    facts.others[0].has_two_voters = true;
    facts.others[0].roster.as_mut().unwrap()[2].learner = true;
    assert_eq!(without_quorum(&facts), Step::Wait(Waiting::ForHost(HOSTS[2])));
    facts.others[0].roster.as_mut().unwrap().pop();
    assert_eq!(without_quorum(&facts), Step::Start(SafePartner));
    facts.others[0].has_two_voters = false;
    assert_eq!(without_quorum(&facts), Step::Wait(Waiting::ForHost(HOSTS[2])));
}

#[test]
fn a_disk_from_before_the_removal_is_kept_from_the_member_that_was_removed() {
    let step = |third, removal_is_known| {
        let mut facts =
            view(0, [Some(member(0, 5, Forgot)), Some(member(1, 9, Trust::Vouched)), third]);
        facts.others[0].roster.as_mut().unwrap().pop();
        facts.others[0] =
            Other { has_two_voters: true, removal_is_known, ..facts.others[0].clone() };
        without_quorum(&facts)
    };
    assert_eq!(step(None, false), Step::Wait(Waiting::ForHost(HOSTS[2])));
    assert_eq!(step(None, true), Step::Start(SafePartner));
    assert_eq!(step(Some(member(2, 6, Trust::Vouched)), false), Step::Wait(Waiting::HeldBack));
    assert_eq!(step(Some(member(2, 6, Unvouched)), false), Step::Start(SafePartner));
}

/// What `host` sees when host 3's member is a learner.
fn with_learner(host: usize, disks: [(u64, Trust); 3], has_two_voters: bool) -> Step {
    let mut facts = view(host, cluster(disks));
    for other in &mut facts.others {
        other.roster.iter_mut().for_each(|seats| seats[2].learner = true);
        other.has_two_voters = has_two_voters && other.roster.is_some();
    }
    without_quorum(&facts)
}

#[test]
fn a_learner_with_the_most_advanced_log_holds_neither_voter_back() {
    for own in [5, 8] {
        let disks = [(own, Unvouched), (7, Trust::Vouched), (9, Trust::Vouched)];
        assert_eq!(with_learner(0, disks, true), Step::Start(SafePartner));
    }
}

#[test]
fn a_learner_that_missed_its_promotion_vouches_for_nobody() {
    let mut facts = view(0, cluster([(5, Forgot), (9, Trust::Vouched), (7, Trust::Vouched)]));
    let learner = &mut facts.others[1];
    learner.roster.as_mut().unwrap()[2].learner = true;
    learner.has_two_voters = true;
    assert_eq!(without_quorum(&facts), Step::Wait(Waiting::HeldBack));
}

#[test]
fn a_learner_gives_way_to_the_voter_that_its_promotion_needs() {
    for learnt in [7, 9] {
        let step = |host, trust| {
            with_learner(host, [(5, Unvouched), (9, Trust::Vouched), (learnt, trust)], false)
        };
        assert_eq!(step(0, Trust::Vouched), Step::Wait(Waiting::HeldBack));
        assert_eq!(step(2, Trust::Vouched), Step::StandAside);
        assert_eq!(step(2, Unvouched), Step::Wait(Waiting::HeldBack));
        assert_eq!(step(0, Unvouched), Step::Start(SafePartner));
    }
}

#[test]
fn founding_takes_all_three_hosts() {
    let step = |founding: [Founding; 3]| {
        without_quorum(&view(
            0,
            founding.map(|founding| Some(Member { founding, ..Member::default() })),
        ))
    };
    use Founding::{Agreed, Asked, No};
    assert_eq!(step([No, Asked, Asked]), Step::Wait(Waiting::EmptyDisk));
    assert_eq!(step([Asked, Asked, No]), Step::Wait(Waiting::ForFounders));
    assert_eq!(step([Asked, Asked, Agreed]), Step::AgreeToFound);
    assert_eq!(step([Agreed, Asked, Agreed]), Step::Wait(Waiting::ForFounders));
    assert_eq!(step([Agreed; 3]), Step::Start(Grounds::Founding));
}

#[test]
fn beside_a_quorum_only_a_disk_with_no_sign_of_age_keeps_its_seat() {
    let seen = |index| [Sighting { member_id: 1, index }];
    let step = |own, seats: &[Seat], index| with_quorum(own, seats, &seen(index));
    assert_eq!(step(member(0, 9, Unvouched), &seats(), 9), Step::Start(OthersAgree));
    assert_eq!(step(member(0, 9, Unvouched), &seats(), 10), Step::Replace);
    assert_eq!(step(member(0, 9, Forgot), &seats(), 9), Step::Replace);
    assert_eq!(step(member(0, 0, Unvouched), &seats(), 0), Step::Replace);
    assert_eq!(step(member(0, 9, Trust::Vouched), &seats()[1..], 9), Step::Replace);
}
