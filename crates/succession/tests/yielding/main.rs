//! Who holds the lease, under each kind of fault.

mod cluster;
mod loss;
mod progress;

use picket_log::{Cause, Time};
use picket_succession::{Complaints, Judge, Stalls, Test, Turn};

use crate::cluster::{At, Fate, WELL, takeover, yields};
use crate::progress::{cut_from, stalling};

const GONE: Fate = Fate { is_running: false, ..WELL };
const CUT_OFF: Fate = reaching(0.0);
const NO_SOURCE: Fate = testing(Test { has_source: false, height: None, ..WELL.test });
const STUCK: Fate = Fate { complaints: Complaints { is_stuck: true, ..WELL.complaints }, ..WELL };
const BEHIND: Fate = Fate { complaints: Complaints { is_behind: true, ..WELL.complaints }, ..WELL };
const STARVED: Fate = Fate {
    complaints: Complaints { cpu_share: Some(0.05), ..WELL.complaints },
    cpu_share: 0.05,
    ..WELL
};
const FAR: Fate = testing(Test { round_trip_ms: Some(1_300), commit_ms: 1_300, ..WELL.test });

const fn testing(test: Test) -> Fate {
    Fate { test, ..WELL }
}

const fn reaching(share: f32) -> Fate {
    testing(Test { peers: Some(share), ..WELL.test })
}

fn flapping(at: At) -> Fate {
    if at.ms % 2_000 < 1_400 { CUT_OFF } else { WELL }
}

#[track_caller]
fn assert_one(yields: Vec<(u64, usize)>, to: usize, ms: std::ops::Range<u64>) {
    assert!(matches!(yields[..], [(at, host)] if host == to && ms.contains(&at)), "{yields:?}");
}

#[test]
fn each_fault_moves_the_lease_once_to_the_one_host_that_is_free_of_it() {
    for fault in [CUT_OFF, reaching(1.0 / 12.0), NO_SOURCE, STARVED] {
        for well in [1, 2] {
            assert_one(yields(60, |at| if at.host == well { WELL } else { fault }), well, 0..5_000);
        }
    }
    assert_one(yields(60, |at| if at.host == 2 { WELL } else { flapping(at) }), 2, 0..5_000);
}

#[test]
fn large_peers_that_leave_all_hosts_move_nothing_whichever_host_tries_them_first() {
    for lag in 0..16 {
        // Of the 16 peers that take turns, three neighbours are away.
        let fate = |at: At| {
            let turn = at.ms / 500 + if at.is_active { 0 } else { lag };
            Fate { does_first_answer: turn % 16 >= 3, ..reaching(0.18) }
        };
        assert_eq!(yields(20, fate), [], "{lag} turns apart");
    }
}

#[test]
fn a_standby_that_is_made_to_try_all_peers_still_wins_if_they_answer() {
    let standby = Fate { does_first_answer: true, ..reaching(0.9) };
    for fault in [CUT_OFF, reaching(0.18)] {
        assert_one(yields(20, |at| if at.host == 1 { standby } else { fault }), 1, 0..5_000);
    }
}

#[test]
fn a_fault_that_all_hosts_share_moves_nothing_as_it_comes_and_goes() {
    let slow_disks = testing(Test { commit_ms: 2_000, ..WELL.test });
    for fault in [CUT_OFF, reaching(0.2), NO_SOURCE, STARVED, FAR, slow_disks] {
        // The active meets it a second before the others, and is rid of it a second later.
        let lasts = |at: At| if at.is_active { 0..102_000 } else { 1_000..101_000 };
        let cpu_share = fault.cpu_share;
        let fate =
            |at: At| if lasts(at).contains(&at.ms) { fault } else { Fate { cpu_share, ..WELL } };
        assert_eq!(yields(120, fate), []);
    }
    assert_eq!(yields(120, flapping), []);
}

#[test]
fn neither_a_short_cut_nor_a_busy_host_moves_the_lease() {
    assert_eq!(
        yields(60, |at| if at.is_active && at.ms % 10_000 < 1_500 { CUT_OFF } else { WELL }),
        []
    );
    for (round_trip_ms, commit_ms) in [(Some(900), 20), (Some(100), 900), (None, 900)] {
        let busy = testing(Test { round_trip_ms, commit_ms, ..WELL.test });
        assert_eq!(yields(60, |at| if at.is_active { busy } else { WELL }), []);
    }
    assert_eq!(yields(60, |at| if at.is_active && at.ms % 5_000 < 4_000 { FAR } else { WELL }), []);
}

#[test]
fn an_active_yields_when_a_long_outage_ends_only_for_the_others() {
    let fate = |at: At| if at.host == 0 || at.ms < 85_000 { CUT_OFF } else { WELL };
    assert_one(yields(120, fate), 1, 87_000..90_000);
}

#[test]
fn a_host_that_restarts_in_an_outage_is_no_better_for_it() {
    assert_eq!(
        yields(60, |at| if at.host == 1 && at.ms % 7_000 < 1_000 { GONE } else { CUT_OFF }),
        []
    );
}

#[test]
fn stalls_of_the_store_do_not_hide_a_cut() {
    let fate = |at: At| Fate {
        is_parked: at.ms % 2_500 < 500,
        ..if at.host == 0 { CUT_OFF } else { WELL }
    };
    assert_one(yields(60, fate), 1, 3_000..8_000);
}

#[test]
fn a_stale_source_yields_only_to_a_host_that_is_ahead() {
    let ahead = testing(Test { height: Some(110), ..WELL.test });
    let fate = |third| {
        let stale = |at: At| if at.ms < 15_000 { WELL } else { BEHIND };
        move |at: At| if at.host == 2 { third } else { stale(at) }
    };
    assert_one(yields(200, fate(ahead)), 2, 15_000..16_000);
    assert_eq!(yields(200, fate(testing(Test { peers: Some(0.0), ..ahead.test }))), []);
}

#[test]
fn a_host_that_is_worse_on_another_count_is_passed_over() {
    let stale = testing(Test { height: Some(90), ..WELL.test });
    for worse in [CUT_OFF, NO_SOURCE, stale, GONE] {
        let fate =
            |third| move |at: At| [if at.ms < 5_000 { WELL } else { STUCK }, worse, third][at.host];
        assert_one(yields(60, fate(WELL)), 2, 5_000..6_000);
        assert_eq!(yields(60, fate(worse)), []);
    }
}

#[test]
fn slow_links_of_the_active_alone_move_the_lease() {
    assert_one(yields(60, |at| if at.host == 0 { FAR } else { WELL }), 1, 5_000..10_000);
    assert_eq!(yields(60, |at| [FAR, FAR, GONE][at.host]), []);
}

#[test]
fn peers_that_take_no_new_connections_neither_forbid_a_handover_nor_cause_one() {
    let closed = |at: At| Test { peers: Some(0.0), has_heard: at.is_active, ..WELL.test };
    let dead_source = |at: At| testing(Test { has_source: at.host == 1, ..closed(at) });
    assert_one(yields(60, dead_source), 1, 0..6_000);
    assert_eq!(yields(60, |at| if at.is_active { testing(closed(at)) } else { GONE }), []);

    let (mut active, mut standby) = (Judge::default(), Judge::default());
    (active.turn, standby.own) = (Some(Turn::new(Time::default(), &[])), 1);
    let mut is_fit = Vec::from_iter((0..20).map(|index| {
        let now = Time { ns: index * 500_000_000 };
        let test = |is_active| closed(At { ms: 0, host: 0, is_active });
        active.handle_test(now, now, test(true));
        assert!(active.is_fit(now));
        standby.handle_answer(now, now, 0, Some(active.seen(now, 0)));
        standby.handle_test(now, now, test(false));
        standby.is_fit(now)
    }));
    is_fit.dedup();
    assert_eq!(is_fit, [false, true]);
}

#[test]
fn one_peer_can_neither_move_the_lease_nor_keep_it_in_place() {
    let sole = |answers: bool, at: At| {
        let peers = Some(if answers { 1.0 } else { 0.0 });
        Test { peers, heaviest_peer: 1.0, has_heard: at.is_active, ..WELL.test }
    };
    assert_eq!(yields(60, |at| testing(sole(!at.is_active, at))), []);
    let fate = |at: At| Fate {
        test: sole(at.host == 0, at),
        ..if at.host == 0 && at.ms > 9_000 { STUCK } else { WELL }
    };
    assert_one(yields(60, fate), 1, 9_000..10_000);
}

#[test]
fn an_active_that_serves_nobody_and_hears_no_host_lets_go_ever_less_often() {
    let times: Vec<_> = yields(200, |at| if at.host == 0 { CUT_OFF } else { GONE });
    assert_eq!(times.iter().map(|(ms, _)| ms / 10_000).collect::<Vec<_>>(), [0, 0, 6, 18]);
}

#[test]
fn any_fault_that_follows_the_lease_slows_to_one_yield_in_16_minutes_whatever_the_clocks() {
    for (fault, error_ms) in [(NO_SOURCE, 0), (CUT_OFF, 86_400_000), (STUCK, 0), (FAR, 0)] {
        let fate = |at: At| Fate {
            clock_error_ms: error_ms * at.host as u64,
            ..if at.is_active { fault } else { WELL }
        };
        let times = yields(7_200, fate);
        let gaps_s: Vec<_> = times.windows(2).map(|pair| (pair[1].0 - pair[0].0) / 1_000).collect();
        assert!(gaps_s.len() <= 12 && gaps_s.ends_with(&[960; 5]), "{gaps_s:?}");
    }
}

#[test]
fn where_a_takeover_is_cheap_the_back_off_begins_at_five_seconds_and_ends_as_long() {
    let times =
        yields(7_200, |at| Fate { is_cheap: true, ..if at.is_active { STUCK } else { WELL } });
    let gaps_s: Vec<_> = times.windows(2).map(|pair| (pair[1].0 - pair[0].0) / 1_000).collect();
    assert!(gaps_s[1] == 5 && gaps_s.len() <= 16 && gaps_s.ends_with(&[960; 5]), "{gaps_s:?}");
}

#[test]
fn a_new_fault_on_a_host_that_has_served_well_waits_for_no_back_off() {
    for fault in [CUT_OFF, NO_SOURCE] {
        let fate = |at: At| {
            let is_struck = at.host as u64 == [0, 1, 0][at.ms as usize / 30_000 % 3]
                && at.ms % 30_000 >= 20_000;
            if at.host == 2 {
                GONE
            } else if is_struck {
                fault
            } else {
                WELL
            }
        };
        let yields = yields(90, fate);
        let rounds: Vec<_> =
            yields.iter().map(|(ms, _)| (ms / 30_000, ms % 30_000 < 25_000)).collect();
        assert_eq!(rounds, [(0, true), (1, true), (2, true)], "{yields:?}");
    }
}

#[test]
fn nor_does_a_third_fault_of_its_threads_or_links() {
    for fault in [STUCK, BEHIND, STARVED, FAR] {
        let fate = |at: At| {
            let is_struck = at.host as u64 == at.ms / 40_000 && at.ms % 40_000 >= 30_000;
            if is_struck { fault } else { WELL }
        };
        let rounds = Vec::from_iter(yields(120, fate).iter().map(|(ms, _)| ms / 40_000));
        assert_eq!(rounds, [0, 1, 2]);
    }
}

#[test]
fn a_fault_is_still_new_after_a_long_outage_that_all_hosts_shared() {
    for fault in [CUT_OFF, NO_SOURCE, FAR] {
        let fate = |at: At| match (at.ms / 1_000, at.host) {
            (0..10, 0) | (20..30, 1) | (40..60, _) | (60.., 2) => fault,
            // The second yield has only one host to go to.
            (15..30, 0) => GONE,
            _ => WELL,
        };
        let yields = yields(120, fate);
        assert!(matches!(yields[..], [(_, 1), (_, 2), (60_000..70_000, _)]), "{yields:?}");
    }
}

#[test]
fn a_quiet_moment_does_not_make_a_fault_that_follows_the_lease_new() {
    for every_ms in [1_000, 10_000] {
        let fate = |at: At| {
            let has_heard = at.ms % every_ms < 500;
            if at.is_active { testing(Test { has_heard, ..CUT_OFF.test }) } else { WELL }
        };
        let times = yields(200, fate);
        let gaps_s: Vec<_> = times.windows(2).map(|pair| (pair[1].0 - pair[0].0) / 1_000).collect();
        assert!(matches!(gaps_s[..], [_, 60, 120]), "{gaps_s:?}");
    }
}

#[test]
fn the_lease_is_held_longer_each_time_once_every_host_has_tried() {
    let hold = |takeovers: &[_]| Turn::new(Time::default(), takeovers).hold();
    let mut takeovers = vec![takeover(Cause::Unreachable, 0); 9];
    let holds_s = [0, 1, 2, 3, 9].map(|count| hold(&takeovers[..count]).as_secs());
    assert_eq!(holds_s, [0, 0, 60, 120, 960]);
    for next in [takeover(Cause::Unreachable, 3_600_000), takeover(Cause::Handover, 0)] {
        takeovers.push(next);
        assert_eq!(hold(&takeovers).as_secs(), 0);
    }
}

#[test]
fn only_failures_that_keep_coming_back_are_flapping() {
    let flaps = |tests: &str| {
        let mut judge = Judge::default();
        for (index, test) in (0..).zip(tests.chars()) {
            let fate = if test == '.' { WELL } else { CUT_OFF };
            let now = Time { ns: index * 500_000_000 };
            judge.handle_test(now, now, fate.test);
        }
        judge.seen(Time { ns: 6_000_000_000 }, 0).flaps()
    };
    assert!(flaps("....xx..xx"));
    assert!(!flaps("..xxxxx..."));
    assert!(!flaps("..x....x.."));
    assert!(!flaps("xx..xx......"));
}

#[test]
fn a_cut_from_peers_that_cannot_be_dialled_moves_the_lease() {
    let fate = |at: At| {
        let has_heard = at.is_active && (at.host != 0 || at.ms < 10_000);
        let fate = testing(Test { peers: None, has_heard, ..WELL.test });
        stalling(at, fate, &[1], if has_heard { ".." } else { "dd" })
    };
    assert_eq!(yields(60, fate).len(), 1);
}

/// Until the lease has moved, the hosts see just what they see in that cut.
#[test]
#[should_panic(expected = "known bug shared-outage-moves-the-lease")]
fn an_outage_of_the_whole_site_moves_nothing_although_no_peer_can_be_dialled() {
    let outage_until = |end_ms| {
        move |at: At| {
            let is_dark = (10_000..end_ms).contains(&at.ms);
            let has_heard = at.is_active && !is_dark;
            let fate = testing(Test { peers: None, has_heard, ..WELL.test });
            stalling(at, fate, &[1], if is_dark { "ww" } else { ".." })
        }
    };
    assert_eq!(yields(60, outage_until(11_000)), []);
    assert_eq!(yields(60, outage_until(18_000)), [], "known bug shared-outage-moves-the-lease");
}

#[test]
fn a_cut_from_under_half_of_the_peers_moves_the_lease() {
    let count = |share| yields(60, |at| if at.host == 0 { reaching(share) } else { WELL }).len();
    assert_eq!(count(7.0 / 16.0), 1);
    for peers in [2, 6] {
        assert_one(
            yields(60, |at| cut_from(at, if at.host == 0 { peers } else { 0 })),
            1,
            0..6_000,
        );
    }
}

#[test]
fn a_few_peers_that_shut_out_whichever_host_is_active_move_nothing() {
    for peers in [2.0, 4.0, 7.0] {
        let fate = |at: At| if at.is_active { reaching(1.0 - peers / 16.0) } else { WELL };
        assert_eq!(yields(60, fate), [], "{peers} of 16");
    }
}

#[test]
fn a_third_fault_early_in_a_turn_waits_for_no_back_off() {
    let fate = |at: At| match (at.ms / 1_000, at.host) {
        (0..10, 0) | (10..20, 1) | (22.., 2) => STUCK,
        // The second yield has only one host to go to.
        (10..12, 0) => GONE,
        _ => WELL,
    };
    let yields = yields(32, fate);
    assert!(matches!(yields[..], [(_, 1), (_, 2), ..]), "{yields:?}");
    assert_eq!(yields.len(), 3);
}

#[test]
fn a_thread_that_hangs_with_the_lease_is_no_new_fault_for_showing_late() {
    let turn = std::cell::Cell::new((0, 0));
    let times = yields(200, |at| {
        if at.is_active && turn.get().0 != at.host {
            turn.set((at.host, at.ms));
        }
        let shows = at.is_active && at.ms >= turn.get().1 + 10_000;
        Fate { has_hung: at.is_active, ..if shows { STUCK } else { WELL } }
    });
    assert_eq!(Vec::from_iter(times.iter().map(|(ms, _)| ms / 1_000)), [10, 20, 80]);
}

/// The figures are those of a host that could send 1 Mbit/s, through a queue of 50 ms.
#[test]
fn a_link_that_is_too_thin_for_the_load_moves_the_lease() {
    let thin = testing(Test { round_trip_ms: Some(80), commit_ms: 1_500, ..WELL.test });
    let thin = Fate { sending_ms: 920, ..thin };
    assert_eq!(yields(30, |_| thin), []);
    let yields = yields(10, |at| if at.host == 0 { thin } else { WELL });
    assert_eq!(yields.len(), 1);
}

#[test]
fn a_parked_active_lets_go_only_if_its_own_link_is_thin() {
    let parked = Fate { is_parked: true, ..STUCK };
    let thin = Fate { sending_ms: 1_000, ..parked };
    assert_eq!(yields(30, |at| if at.host == 0 { thin } else { WELL }), [(1_000, 1)]);
    for fates in [[parked; 3], [thin; 3], [parked, thin, WELL], [thin, WELL, GONE]] {
        assert_eq!(yields(30, |at| fates[at.host]), []);
    }
}

/// The largest backlog that is promised to fit into 10 s takes 9 of them.
#[test]
#[should_panic(expected = "known bug core 3")]
fn a_cut_is_noticed_soon_enough_to_leave_time_for_a_backlog() {
    let yields = yields(10, |at| if at.host == 0 { CUT_OFF } else { WELL });
    assert!(yields[0].0 <= 1_000, "known bug core 3: {yields:?}");
}

#[test]
#[should_panic(expected = "known bug fence-3")]
fn a_cut_from_one_peer_moves_the_lease() {
    assert_ne!(yields(60, |at| cut_from(at, usize::from(at.host == 0))), [], "known bug fence-3");
}

/// Hosts 0 and 1 have handed over for a cut, and host 2 is cut off 2 s into its turn.
fn third_cut_yields(first_lasts_s: u64, is_cheap: bool) -> usize {
    let fate = |at: At| match (at.ms / 1_000, at.host) {
        (second, 0) if second < first_lasts_s => CUT_OFF,
        (10..14, 1) | (16.., 2) => CUT_OFF,
        _ => WELL,
    };
    let yields = yields(25, |at| Fate { is_cheap, ..fate(at) });
    assert!(matches!(yields[..], [(_, 1), (_, 2), ..]), "{yields:?}");
    yields.len()
}

#[test]
fn a_third_fault_in_the_first_seconds_of_a_turn_waits_for_no_back_off() {
    assert_eq!(third_cut_yields(14, false), 3);
    assert_eq!(third_cut_yields(4, true), 3);
}

#[test]
#[should_panic(expected = "known bug votes-1")]
fn nor_does_it_if_the_first_two_ended_with_their_turns() {
    assert_eq!(third_cut_yields(4, false), 3, "known bug votes-1");
}

#[test]
fn a_fault_that_follows_the_lease_and_lingers_gets_one_more_handover() {
    let led_until = std::cell::Cell::new([None; 3]);
    let fate = |at: At| {
        let mut until = led_until.get();
        until[at.host] = if at.is_active { Some(at.ms) } else { until[at.host] };
        led_until.set(until);
        if until[at.host].is_some_and(|ms| at.ms < ms + 4_000) { NO_SOURCE } else { WELL }
    };
    let minutes = Vec::from_iter(yields(600, fate).iter().map(|(ms, _)| ms / 60_000));
    assert_eq!(minutes, [0, 0, 0, 2, 6]);
}
