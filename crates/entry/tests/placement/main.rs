//! Where packets enter, through each kind of fault.

mod anycast;
mod lasting;
mod zones;

use picket_entry::PathState::{Carrying, Dark, Lost};
use picket_entry::Request::{Keep, Move, Withdraw};
use picket_entry::{Defect, Layout, Lease, Proof, Sender};
use picket_succession::Connection;

use self::zones::{NEVER, ROUTED, TRANSLATED, Zones};

fn carries(zones: &mut Zones) -> bool {
    zones.state(0) == Carrying
}

/// Host 0, the active and the entry, is lost, and host 1 takes over after a lease.
fn after_zone_loss(mut zones: Zones) -> Zones {
    zones.lose(0);
    zones.run(220);
    zones.take_over(1);
    zones
}

#[test]
fn a_takeover_moves_nothing_however_long_it_takes() {
    for gap_ms in [0, 220, 60_000] {
        let mut zones = Zones::settled(ROUTED, 0);
        zones.start_instance(0);
        zones.run(gap_ms);
        assert_eq!(zones.requests(), [Keep, Withdraw, Withdraw]);
        zones.take_over(2);
        assert!(zones.ms_until(carries) <= 5);
        zones.run(5_000);
        assert_eq!((zones.moves, zones.exit()), (0, Some(0)));
    }
}

#[test]
fn the_address_of_a_lost_host_is_asked_for_within_half_a_lease_and_a_knock_proves_the_move() {
    for (move_ms, active) in [1_000, 8_000].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        let (mut zones, heir) = (Zones::settled(ROUTED, active), active.max(1));
        zones.hosts[heir].move_ms = move_ms;
        zones.lose(0);
        let asked_ms = zones.ms_until(|it| it.requests()[heir] == Move);
        assert!((100..=125).contains(&asked_ms), "{asked_ms}");
        zones.run(100);
        if active == 0 {
            zones.take_over(2);
        }
        assert!(zones.ms_until(carries).abs_diff(move_ms - 100) <= 25);
        zones.start(0);
        zones.run(60_000);
        assert_eq!((zones.moves, zones.exit()), (1, Some(heir)));
        assert_eq!(zones.requests(), [0, 1, 2].map(|it| if it == heir { Keep } else { Withdraw }));
    }
}

/// The lease is renewed throughout, as with a cut of the tunnel's port alone, or beyond arbiters.
#[test]
fn standbys_that_cannot_hear_an_active_leave_it_the_address() {
    let mut zones = Zones::settled(ROUTED, 0);
    zones.is_cut = [[false, true, true], [true, false, false], [true, false, false]];
    for _ in 0..1_000 {
        zones.run(5);
        assert_eq!(zones.requests(), [Keep, Withdraw, Withdraw]);
    }
}

#[test]
fn a_host_that_returns_as_its_heir_asks_lets_the_move_finish_and_a_shorter_pause_moves_nothing() {
    for (pause_ms, moves, exit) in [(75, 0, 0), (150, 1, 1)] {
        let mut zones = Zones::settled(TRANSLATED, 0);
        let paused = (zones.hosts[0].relay.take(), zones.hosts[0].instance.take());
        zones.run(pause_ms);
        (zones.hosts[0].relay, zones.hosts[0].instance) = paused;
        zones.run(60_000);
        assert_eq!((zones.moves, zones.exit()), (moves, Some(exit)));
    }
}

#[test]
fn a_stall_of_the_host_that_awaits_the_address_does_not_begin_a_slow_move_again() {
    let mut zones = Zones::settled(ROUTED, 2);
    zones.hosts.iter_mut().for_each(|host| host.move_ms = 8_000);
    let now = zones.now;
    zones.links().move_to(now, 1).unwrap();
    zones.run(4_000);
    zones.is_cut = [[false, true, false], [true, false, true], [false, true, false]];
    zones.run(150);
    zones.is_cut = Default::default();
    zones.run(4_000);
    assert_eq!((zones.moves, zones.exit()), (1, Some(1)));
}

#[test]
fn packets_cross_a_lossy_link_three_times_until_the_address_has_left_it() {
    let copies =
        |it: &mut Zones| [it.links().copies(0), it.hosts[0].relay.as_ref().unwrap().copies()];
    let mut zones = Zones::settled(ROUTED, 1);
    (zones.loss[0][1], zones.loss[1][0]) = (0.2, 0.2);
    assert_eq!(copies(&mut zones), [1; 2]);
    zones.ms_until(|it| it.requests()[1] == Move);
    zones.run(200);
    assert_eq!((copies(&mut zones), zones.links().copies(2)), ([3; 2], 1));
    zones.run(2_000);
    assert_eq!((copies(&mut zones), zones.exit()), ([1; 2], Some(1)));
}

#[test]
fn a_claim_that_no_active_adopts_lapses() {
    let mut zones = Zones::settled(ROUTED, 0);
    zones.lose(0);
    zones.run(200);
    assert!(zones.ms_until(|it| it.requests() == [Withdraw; 3]).abs_diff(3_200) <= 25);
}

#[test]
fn an_active_that_stops_waits_for_the_address_to_leave_if_it_has_anywhere_to_go() {
    for (others_stop, expected_ms, exit) in [(false, 2_500, 1), (true, 0, 0)] {
        let mut zones = Zones::settled(ROUTED, 0);
        for host in zones.hosts[1..].iter_mut().filter(|_| others_stop) {
            host.relay.as_mut().unwrap().prepare_to_stop(zones.now);
        }
        zones.run(50);
        let waited_ms = zones.ms_until(|zones| {
            let now = zones.now;
            carries(zones) && !zones.links().prepare_to_stop(now)
        });
        assert!(waited_ms.abs_diff(expected_ms) <= 30 && zones.exit() == Some(exit), "{waited_ms}");
    }
}

#[test]
fn where_the_network_translates_nothing_leaves_a_host_before_it_has_the_address() {
    for (layout, early_exit) in [(ROUTED, Some(1)), (TRANSLATED, None)] {
        let mut zones = after_zone_loss(Zones::settled(layout, 0));
        zones.hosts[1].move_ms = 8_000;
        zones.run(7_800);
        assert_eq!((zones.state(0), zones.exit()), (Dark, early_exit));
        zones.run(200);
        assert_eq!(zones.exit(), Some(1));
        let now = zones.now;
        assert_eq!(
            zones.links().handle_arrival(now, 2, Sender::Caller, None).is_some(),
            layout == ROUTED
        );
    }
}

#[test]
fn a_host_whose_mover_hangs_gives_way_to_the_next_and_the_wait_shows() {
    let mut zones = after_zone_loss(Zones::settled(ROUTED, 0));
    zones.hosts[1].move_ms = NEVER;
    zones.run(20_500);
    assert_eq!(zones.view().moving_for.unwrap().as_secs(), 20);
    zones.run(1_000);
    assert_eq!((zones.exit(), zones.view().moving_for), (Some(2), None));
    assert_eq!(zones.view().slow_moves, 1);
}

/// It looks like a slow network, which a shorter patience would never let finish.
#[test]
#[should_panic(expected = "known bug silent-move")]
fn one_whose_move_fails_gives_way_in_time() {
    let mut zones = Zones::settled(ROUTED, 0);
    zones.hosts[1].move_ms = NEVER;
    assert!(after_zone_loss(zones).ms_until(carries) <= 11_000, "known bug silent-move");
}

/// Had another host asked meanwhile, the late move would take the address from that one.
#[test]
fn a_request_that_outlives_its_command_finds_that_no_other_host_has_asked() {
    for late_ms in [3_000, 19_500] {
        let mut zones = Zones::settled(TRANSLATED, 0);
        zones.hosts[1].move_ms = NEVER;
        let mut zones = after_zone_loss(zones);
        zones.run(late_ms);
        assert_eq!((zones.moves, zones.requests()), (0, [Withdraw, Move, Withdraw]));
        zones.address_at = Some(1);
        zones.run(60_000);
        assert_eq!((zones.moves, zones.exit()), (0, Some(1)));
    }
}

#[test]
fn a_network_that_is_slower_than_the_patience_still_gets_there() {
    let mut zones = after_zone_loss(Zones::settled(ROUTED, 0));
    zones.hosts.iter_mut().for_each(|host| host.move_ms = 50_000);
    zones.run(120_000);
    assert_eq!((zones.moves, zones.view().moving_for), (1, None));
}

#[test]
fn an_entry_that_comes_back_carries_until_the_address_has_left() {
    let mut zones = Zones::settled(TRANSLATED, 1);
    zones.hosts[1].move_ms = 8_000;
    zones.lose(0);
    zones.run(1_000);
    zones.start(0);
    assert!(zones.ms_until(carries) <= 50);
    assert_eq!(zones.exit(), Some(0));
    zones.run(8_000);
    assert_eq!((zones.moves, zones.exit()), (1, Some(1)));
}

#[test]
fn a_relay_that_is_cut_off_in_any_direction_stops_asking() {
    let (deaf, mute) = ([(1, 0), (2, 0)], [(0, 1), (0, 2)]);
    for (cuts, within_ms) in
        [(&deaf[..], 3_000), (&mute, 250), (&deaf[..1], 300), (&mute[..1], 250)]
    {
        let mut zones = Zones::settled(ROUTED, 1);
        cuts.iter().for_each(|&(from, to)| zones.is_cut[from][to] = true);
        assert!(zones.ms_until(|it| it.requests()[0] == Withdraw) <= within_ms, "{cuts:?}");
        zones.run(60_000);
        assert_eq!((zones.moves, zones.exit()), (1, Some(1)));
    }
}

/// Hosts 0 and 1 hear only each other, and host 2 is active.
fn with_a_pair_cut_off(layout: Layout) -> Zones {
    let mut zones = Zones::settled(layout, 2);
    zones.peers_speak = true;
    zones.is_cut = [[false, false, true], [false, false, true], [true, true, false]];
    zones
}

#[test]
fn two_hosts_that_are_cut_off_together_stop_asking_until_the_cut_ends() {
    for (layout, within_ms, at_last) in
        [(ROUTED, 6_250, [Withdraw, Withdraw, Keep]), (Layout::Fixed, 6_250, [Keep; 3])]
    {
        let mut zones = with_a_pair_cut_off(layout);
        assert!(zones.ms_until(|it| it.requests() == [Withdraw, Withdraw, Keep]) <= within_ms);
        zones.start(0);
        zones.run(100);
        assert_eq!(zones.requests()[0], Withdraw, "an old placement is no news to a new relay");
        zones.is_cut = Default::default();
        zones.run(100);
        assert_eq!(zones.requests(), at_last);
    }
}

#[test]
fn so_do_two_that_have_lost_the_arbiters_too() {
    let mut zones = Zones::settled(Layout::Fixed, 2);
    zones.without_active = Lease::Beyond;
    zones.lose(2);
    assert!(zones.ms_until(|it| it.requests() == [Withdraw; 3]) <= 6_250);
}

#[test]
fn with_a_host_down_a_slow_takeover_makes_no_relay_withdraw() {
    for (layout, gap_ms) in [(ROUTED, 5_900), (Layout::Fixed, 11_900)] {
        let mut zones = Zones::settled(layout, 2);
        zones.lose(2);
        zones.run(gap_ms);
        assert_eq!(zones.requests()[0], Keep);
    }
}

#[test]
fn an_address_that_has_arrived_nowhere_is_never_shown_as_carried() {
    for mut zones in [after_zone_loss(Zones::settled(ROUTED, 0)), Zones::cold(ROUTED)] {
        zones.hosts.iter_mut().for_each(|host| host.move_ms = NEVER);
        for _ in 0..100 {
            zones.run(1_000);
            assert_eq!(zones.view().carrying, [false; 3]);
        }
    }
}

#[test]
fn the_last_host_takes_calls_at_once_and_only_a_channel_peer_proves_its_address() {
    let mut zones = Zones::settled(TRANSLATED, 0);
    zones.lose(2);
    let mut zones = after_zone_loss(zones);
    zones.run(9_000);
    assert_eq!([0, 1].map(|host| zones.links().takes_early_calls(host)), [false, true]);
    for (sender, exit) in [(Sender::Stranger, None), (Sender::EarlyCaller, Some(1))] {
        let now = zones.now;
        zones.links().handle_arrival(now, 1, sender, Some(Proof::Peer));
        assert_eq!(zones.exit(), exit);
    }
}

#[test]
#[should_panic(expected = "known bug relay-8")]
fn with_no_connection_and_no_caller_the_last_host_dials_in_time() {
    let mut zones = Zones::settled(TRANSLATED, 0);
    zones.lose(2);
    let waited_ms = after_zone_loss(zones).ms_until(|it| it.exit() == Some(1));
    assert!(waited_ms <= 61_000, "{waited_ms}");
    assert!(waited_ms <= 11_000, "known bug relay-8");
}

/// It may have called the host's own address.
#[test]
fn a_new_caller_proves_no_move_that_a_knock_can_prove() {
    let mut zones = after_zone_loss(Zones::settled(TRANSLATED, 0));
    zones.run(500);
    let now = zones.now;
    zones.links().handle_arrival(now, 1, Sender::EarlyCaller, Some(Proof::Peer));
    assert_eq!((zones.exit(), zones.links().exit_for_keepalive(now)), (None, None));
}

#[test]
fn the_last_host_lets_keepalives_out_and_ignores_the_resets_that_they_draw() {
    let mut zones = Zones::settled(TRANSLATED, 0);
    zones.lose(2);
    let mut zones = after_zone_loss(zones);
    zones.run(500);
    let now = zones.now;
    assert_eq!((zones.exit(), zones.links().exit_for_keepalive(now)), (None, Some(1)));
    zones.links().handle_arrival(now, 1, Sender::Caller, Some(Proof::Peer));
    let heeded_ms = zones.ms_until(|zones| {
        let now = zones.now;
        !zones.links().may_draw_false_resets(now)
    });
    assert_eq!((heeded_ms, zones.exit()), (1_500, Some(1)));
}

/// The proxy acknowledges what is sent to any caller.
#[test]
fn behind_a_proxy_a_host_that_reaches_no_peer_keeps_only_the_channel_peers_that_answer() {
    for (sender, expected) in [
        (Sender::Dialled, (None, Carrying, true)),
        (Sender::Caller, (Some(Defect::CallersOnly), Carrying, false)),
        (Sender::Stranger, (Some(Defect::NoUplink), Lost, false)),
    ] {
        let mut zones = Zones::settled(Layout::Fixed, 1);
        zones.set_uplinks([true, false, false]);
        for _ in 0..7 {
            let now = zones.now;
            zones.links().handle_receipt(now, 0, sender);
            zones.run(500);
        }
        let defect = zones.view().defects[0];
        assert_eq!((defect, zones.state(0), zones.links().takes_dials(0)), expected);
    }
}

/// Without a proxy, the answers of one caller say nothing of the rest.
#[test]
fn a_neighbour_that_answers_keeps_no_callers_at_an_own_address_with_no_way_out() {
    let is_given_up = |neighbour_answers: bool| {
        let mut zones = Zones::settled(Layout::Fixed, 1);
        zones.set_uplinks([true, false, false]);
        let neighbour = Connection { entry: Some(0), is_caller: true, ..Connection::default() };
        let dark = Connection { is_dark: true, has_address: true, ..neighbour };
        for second in 1..=10 {
            zones.run(1_000);
            let now = zones.now;
            // Idle connections take this long to show as dark.
            let callers = [neighbour, dark, dark].into_iter().filter(|_| second >= 3);
            zones.hosts[1].judge.connections = callers.collect();
            if neighbour_answers {
                zones.links().handle_receipt(now, 0, Sender::Caller);
            }
        }
        zones.requests()[0] == Withdraw
    };
    assert!(is_given_up(false));
    assert!(is_given_up(true));
}

/// The same, but no connection shows as dark, as when the other callers have never got through.
#[test]
#[should_panic(expected = "known bug quiet-neighbour-keeps-an-entry")]
fn a_neighbour_that_answers_keeps_no_own_address_that_has_no_other_connection() {
    let is_given_up = |neighbour_answers: bool| {
        let mut zones = Zones::settled(Layout::Fixed, 1);
        zones.set_uplinks([true, false, false]);
        for _ in 0..10 {
            zones.run(1_000);
            let now = zones.now;
            if neighbour_answers {
                zones.links().handle_receipt(now, 0, Sender::Caller);
            }
        }
        zones.requests()[0] == Withdraw
    };
    assert!(is_given_up(false));
    assert!(is_given_up(true), "known bug quiet-neighbour-keeps-an-entry");
}

/// Every host reaches the tested peers. `d` and `c` are dark connections, dialled and called, and `C`
/// is a sound caller.
#[test]
fn a_fixed_entry_is_given_up_if_it_stays_dark_and_serves_no_callers() {
    let is_given_up = |states: &str, ms| {
        let mut zones = Zones::settled(Layout::Fixed, 1);
        zones.set_uplinks([false; 3]);
        let connection = |state| Connection {
            entry: Some(0),
            is_dark: state != 'C',
            has_address: true,
            is_caller: state != 'd',
            ..Connection::default()
        };
        zones.hosts[1].judge.connections = states.chars().map(connection).collect();
        zones.run(ms);
        zones.requests()[0] == Withdraw
    };
    assert!(is_given_up("ddd", 6_000) && is_given_up("dccC", 6_000));
    assert!(!is_given_up("dccC", 5_000) && !is_given_up("dddC", 60_000));
}

/// The tests show a cut of 4 s for about 2 s.
#[test]
fn a_brief_cut_from_the_peers_loses_no_fixed_path() {
    let mut zones = Zones::settled(Layout::Fixed, 1);
    zones.set_uplinks([true, false, false]);
    zones.run(2_900);
    assert_eq!((zones.state(0), zones.requests()), (Carrying, [Keep; 3]));
    assert!(zones.links().takes_dials(0) && zones.is_mending());
}

#[test]
fn a_move_counts_as_mending_until_what_waited_has_left_or_peers_are_dialled_without_it() {
    for (move_ms, until_ms) in [(1_000, 2_500), (NEVER, 3_000)] {
        let mut zones = Zones::settled(ROUTED, 0);
        zones.hosts.iter_mut().for_each(|host| host.move_ms = move_ms);
        zones.set_uplinks([true, false, false]);
        zones.run(5);
        let mended_ms = zones.ms_until(|zones| !zones.is_mending());
        assert!(mended_ms.abs_diff(until_ms) <= 100, "{mended_ms}");
    }
}

#[test]
fn an_active_that_is_cut_off_does_not_take_the_address_along() {
    let mut zones = Zones::settled(ROUTED, 1);
    zones.is_cut = [[false, true, false], [true, false, true], [false, true, false]];
    zones.run(140);
    zones.hosts[1].keeper.as_mut().unwrap().park();
    zones.run(2_000);
    assert_eq!((zones.moves, zones.requests()), (0, [Keep, Withdraw, Withdraw]));
}

#[test]
fn a_host_that_stops_carries_until_the_address_has_left() {
    let mut zones = Zones::settled(ROUTED, 2);
    let waited_ms = zones.ms_until(|zones| {
        assert!(carries(zones));
        !zones.hosts[0].relay.as_mut().unwrap().prepare_to_stop(zones.now)
    });
    assert!(waited_ms.abs_diff(1_050) <= 75 && zones.exit() == Some(2), "{waited_ms}");
}

#[test]
fn an_address_that_someone_else_has_moved_or_taken_away_is_fetched_back() {
    for elsewhere in [Some(2), None] {
        let mut zones = Zones::settled(TRANSLATED, 1);
        zones.address_at = elsewhere;
        assert!(zones.ms_until(|it| it.address_at == Some(0)) <= 4_100);
    }
}

/// Host 1 has taken over, and peers have not been quiet since.
fn busy(layout: Layout) -> Zones {
    let mut zones = Zones::settled(layout, 2);
    zones.peers_speak = true;
    zones.start_instance(2);
    zones.take_over(1);
    zones.run(2_000);
    zones
}

#[test]
fn a_node_that_was_never_quiet_fetches_its_address_back_too() {
    let mut zones = busy(TRANSLATED);
    zones.address_at = None;
    assert!(zones.ms_until(|it| it.address_at == Some(0)) <= 4_100);
}

#[test]
fn a_successor_goes_on_fetching_an_address_that_is_gone() {
    let mut zones = Zones::settled(TRANSLATED, 1);
    (zones.address_at, zones.hosts[0].move_ms) = (None, 8_000);
    zones.run(4_000);
    zones.start_instance(1);
    zones.take_over(2);
    zones.run(5_000);
    assert_eq!((zones.requests()[0], zones.exit()), (Move, None));
    assert!(zones.ms_until(carries) <= 2_100);
}

#[test]
fn takeovers_just_after_the_address_was_lost_do_not_hide_that() {
    let mut zones = busy(TRANSLATED);
    zones.address_at = None;
    for (old, new) in [(1, 2), (2, 1)] {
        zones.start_instance(old);
        zones.take_over(new);
        zones.run(1_000);
    }
    assert!(zones.ms_until(|it| it.address_at == Some(0)) <= 3_100);
}

/// Only after the dark are both ends made to send again at once.
#[test]
fn the_path_is_dark_while_the_address_has_left_a_live_host_and_not_arrived() {
    for layout in [ROUTED, TRANSLATED] {
        let mut zones = busy(layout);
        let now = zones.now;
        zones.links().move_to(now, 2).unwrap();
        (zones.address_at, zones.hosts[2].move_ms) = (None, 8_000);
        zones.run(3_100);
        assert_eq!((zones.state(0), zones.view().carrying), (Dark, [false; 3]));
        assert!(zones.ms_until(carries) <= 5_000 && zones.exit() == Some(2));
    }
}

/// With translation, a relay that no longer asks calls no packet a proof.
#[test]
fn a_host_that_peers_still_reach_carries_through_a_slow_move_without_knocks() {
    let mut zones = Zones::settled(TRANSLATED, 1);
    let now = zones.now;
    zones.links().move_to(now, 1).unwrap();
    (zones.passes_knocks, zones.hosts[1].move_ms) = (false, NEVER);
    for _ in 0..8 {
        zones.run(1_000);
        let now = zones.now;
        zones.links().handle_arrival(now, 0, Sender::Caller, None);
        assert_eq!(zones.exit(), Some(0));
    }
}

#[test]
fn without_knocks_keepalives_also_leave_by_the_new_host_while_the_old_one_carries() {
    for (passes_knocks, exit) in [(false, Some(2)), (true, None)] {
        let mut zones = Zones::cold(TRANSLATED);
        (zones.passes_knocks, zones.peers_speak) = (passes_knocks, true);
        zones.run(5_000);
        let now = zones.now;
        assert_eq!(zones.links().exit_for_keepalive(now), None);
        zones.links().move_to(now, 2).unwrap();
        assert_eq!((zones.exit(), zones.links().exit_for_keepalive(now)), (Some(0), exit));
    }
}

/// The only peer's connection has output, and so sends no keepalive. One peer's stall counts for nothing.
#[test]
#[should_panic(expected = "known bug auditor-3")]
fn without_knocks_output_follows_a_planned_move_in_time() {
    let mut zones = Zones::cold(TRANSLATED);
    (zones.passes_knocks, zones.peers_speak) = (false, true);
    zones.run(5_000);
    zones.peers_speak = false;
    let now = zones.now;
    zones.links().move_to(now, 2).unwrap();
    zones.run(11_000);
    assert_eq!(zones.address_at, Some(2));
    assert_eq!(zones.exit(), Some(2), "known bug auditor-3");
}

/// With translation and no knocks, nothing has shown whether host 2's command has worked.
#[test]
fn the_old_host_asks_again_for_an_address_whose_move_was_called_off() {
    let call_offs: [fn(&mut Zones); 3] = [
        |zones| zones.lose(2),
        |zones| {
            zones.lose(2);
            zones.start_instance(0);
            zones.take_over(1);
        },
        |zones| {
            let now = zones.now;
            zones.links().move_to(now, 0).unwrap();
        },
    ];
    for (call_off, move_ms) in call_offs.into_iter().flat_map(|it| [(it, 1_000), (it, NEVER)]) {
        let mut zones = Zones::cold(TRANSLATED);
        (zones.passes_knocks, zones.peers_speak) = (false, true);
        zones.run(5_000);
        zones.peers_speak = false;
        let now = zones.now;
        zones.links().move_to(now, 2).unwrap();
        zones.hosts[2].move_ms = move_ms;
        zones.run(1_300);
        call_off(&mut zones);
        zones.run(2_000);
        let (now, asking) = (zones.now, zones.address_at.unwrap());
        assert_eq!(zones.requests()[asking], Move);
        assert!(zones.links().may_draw_false_resets(now));
        assert_eq!(zones.exit(), Some(asking), "a connection with output sends no keepalive");
        zones.peers_speak = true;
        assert!(zones.ms_until(carries) <= 5 && zones.exit() == Some(asking));
        let heeded_ms = zones.ms_until(|zones| {
            let now = zones.now;
            !zones.links().may_draw_false_resets(now)
        });
        assert!(heeded_ms.abs_diff(1_500) <= 10, "{heeded_ms}");
    }
}

#[test]
fn a_lost_uplink_moves_the_address_unless_peers_still_get_through() {
    for (peers_speak, exit) in [(true, 0), (false, 1)] {
        let mut zones = Zones::settled(ROUTED, 1);
        zones.peers_speak = peers_speak;
        zones.run(100);
        zones.set_uplinks([true, false, false]);
        zones.run(5_000);
        assert_eq!(zones.exit(), Some(exit));
    }
}

#[test]
fn a_host_that_hears_peers_and_reaches_none_loses_the_address_in_time() {
    let mut zones = Zones::settled(ROUTED, 1);
    zones.peers_speak = true;
    zones.run(100);
    zones.hosts[0].is_mute = true;
    zones.set_uplinks([true, false, false]);
    assert!(zones.ms_until(|it| it.exit() == Some(1)) <= 3_100);
}

#[test]
fn a_way_out_that_comes_and_goes_moves_the_address_once() {
    for move_ms in [1_000, 8_000] {
        let mut zones = busy(ROUTED);
        zones.hosts[1].move_ms = move_ms;
        for is_mute in [true, false].repeat(10) {
            zones.hosts[0].is_mute = is_mute;
            zones.set_uplinks([is_mute, false, false]);
            zones.run(2_500);
        }
        assert_eq!((zones.moves, zones.exit()), (1, Some(1)));
    }
}

#[test]
fn a_link_that_drops_large_datagrams_loses_the_address_and_is_not_given_it() {
    let mut zones = Zones::settled(ROUTED, 1);
    zones.hosts[0].is_narrow = true;
    assert!(zones.ms_until(|it| it.exit() == Some(1)) <= 3_500);
    let now = zones.now;
    assert_eq!(zones.links().move_to(now, 0), Err(Defect::Narrow));
    assert_eq!(zones.links().move_to(now, 2), Ok(()));
    assert!(zones.ms_until(|it| it.exit() == Some(2)) <= 1_100);
}

#[test]
fn a_host_whose_connections_stalled_is_no_entry_unless_it_is_the_last() {
    let [mut routed, mut fixed] = [ROUTED, Layout::Fixed].map(|layout| {
        let mut zones = Zones::settled(layout, 0);
        zones.stalled = [true, true, false];
        zones.run(2_000);
        zones
    });
    assert_eq!((routed.exit(), fixed.state(0)), (Some(2), Lost));
    for zones in [&mut routed, &mut fixed] {
        zones.lose(2);
        zones.run(2_000);
    }
    assert_eq!((routed.exit(), fixed.state(0)), (Some(0), Carrying));
}

#[test]
fn where_knocks_do_not_pass_a_new_node_speaks_first_and_a_quiet_one_moves_nothing() {
    let mut zones = Zones::cold(TRANSLATED);
    zones.passes_knocks = false;
    assert!(zones.ms_until(carries) <= 3_100);
    zones.peers_speak = true;
    zones.run(100);
    zones.peers_speak = false;
    zones.run(60_000);
    assert_eq!((zones.moves, zones.requests()), (1, [Keep, Withdraw, Withdraw]));
}

#[test]
fn behind_a_proxy_a_restart_loses_no_path_and_a_lost_host_only_its_own() {
    let mut zones = Zones::settled(Layout::Fixed, 1);
    for (down_ms, state) in [(2_000, Dark), (3_100, Lost)] {
        zones.lose(0);
        zones.run(down_ms);
        assert_eq!([0, 1, 2].map(|path| zones.state(path)), [state, Carrying, Carrying]);
        zones.start(0);
        zones.run(100);
        assert_eq!((zones.state(0), zones.requests()), (Carrying, [Keep; 3]));
    }
}

#[test]
fn a_queue_that_delays_answers_darkens_a_path_only_if_it_lasts() {
    let mut zones = Zones::settled(Layout::Fixed, 1);
    for answer_ms in (0..30).chain((0..30).rev()).chain(0..30) {
        zones.hosts[0].answer_ms = 10 * answer_ms;
        zones.run(25);
        assert_eq!(zones.state(0), Carrying);
    }
    assert!(zones.ms_until(|it| it.state(0) == Dark) <= 1_500);
    for _ in 0..100 {
        zones.run(5);
        assert_eq!(zones.state(0), Dark);
    }
}

#[test]
fn a_loan_ends_only_when_its_own_relay_has_confirmed_the_recall() {
    let mut zones = Zones::settled(ROUTED, 1);
    let mut keeper = zones.hosts[1].keeper.take().unwrap();
    assert_eq!(zones.exit(), Some(0));
    zones.run(100);
    zones.lose(2);
    zones.is_cut[1][0] = true;
    keeper.park();
    keeper.recall_loans();
    zones.run(100);
    assert!(keeper.gate().lent_until().is_some());
    zones.is_cut[1][0] = false;
    assert!(zones.ms_until(|_| keeper.gate().lent_until().is_none()) <= 25);
}

/// Peers that have missed a segment say nothing until it comes again.
#[test]
fn without_knocks_a_stall_does_not_silence_a_translated_address() {
    for (stalled, host) in [([true, false, false], 1), ([true; 3], 0)] {
        let mut zones = Zones::cold(TRANSLATED);
        (zones.passes_knocks, zones.peers_speak) = (false, true);
        zones.run(5_000);
        assert_eq!(zones.view().carrying, [true, false, false]);
        zones.peers_speak = false;
        zones.stalled = stalled;
        zones.run(5_000);
        assert_eq!((zones.address_at, zones.exit()), (Some(host), Some(host)));
        let now = zones.now;
        assert!(zones.state(0) == Dark && zones.links().may_draw_false_resets(now));
    }
}

fn serves(zones: &mut Zones) -> bool {
    let now = zones.now;
    zones.links().serves_peers(now, 0)
}

fn note_trial(zones: &mut Zones, has_passed: bool) {
    let now = zones.now;
    zones.links().handle_trial(now, has_passed);
}

#[test]
fn a_stuck_address_serves_no_peer_however_long_it_is_presumed() {
    for layout in [ROUTED, TRANSLATED] {
        let mut zones = Zones::settled(layout, 0);
        zones.hosts.iter_mut().for_each(|host| host.move_ms = NEVER);
        let mut zones = after_zone_loss(zones);
        for second in 0..600 {
            zones.run(1_000);
            assert!(!serves(&mut zones), "{layout:?} after {second} s");
        }
        zones.address_at = zones.view().asking.iter().position(|&asks| asks);
        assert!(zones.ms_until(serves) <= 100);
    }
}

#[test]
fn an_address_that_fails_its_trial_is_dark_whatever_knocks_and_relays_say() {
    for layout in [ROUTED, Layout::Anycast] {
        let mut zones = Zones::settled(layout, 0);
        for _ in 0..300 {
            note_trial(&mut zones, false);
            zones.run(2_000);
            assert_eq!((serves(&mut zones), zones.view().carrying), (false, [false; 3]));
        }
        assert_eq!(zones.moves, if layout == ROUTED { 2 } else { 0 }, "each host gets one try");
        note_trial(&mut zones, true);
        assert!(serves(&mut zones));
    }
}

#[test]
fn the_last_host_asks_again_for_an_address_that_fails_its_trial() {
    let mut zones = Zones::settled(ROUTED, 0);
    (1..3).for_each(|host| zones.lose(host));
    zones.address_at = None;
    zones.run(5_000);
    note_trial(&mut zones, false);
    assert!(zones.ms_until(|it| it.address_at == Some(0)) <= 4_000);
}

#[test]
fn a_stranger_on_another_host_proves_no_move_that_a_knock_can_prove() {
    let mut zones = Zones::settled(ROUTED, 0);
    let now = zones.now;
    assert_eq!(zones.links().handle_arrival(now, 1, Sender::Stranger, Some(Proof::Peer)), Some(0));
    assert_eq!(zones.view().carrying, [true, false, false]);
}

#[test]
fn a_fixed_entry_whose_address_ends_is_given_up_while_its_relay_can_still_pass_the_resets() {
    let mut zones = Zones::settled(Layout::Fixed, 1);
    zones.hosts[0].relay.as_mut().unwrap().prepare_to_vanish();
    assert!(zones.ms_until(|it| it.state(0) == Lost) <= 100);
    assert_eq!(zones.exit(), Some(0));
    zones.start(0);
    assert!(zones.ms_until(carries) <= 100);
}

#[test]
fn a_narrow_entry_is_left_as_soon_while_another_host_is_still_avoided() {
    let mut zones = Zones::settled(ROUTED, 2);
    for _ in 0..2 {
        let entry = zones.address_at;
        let narrow = Connection { entry, is_narrow: true, ..Connection::default() };
        zones.hosts[2].judge.connections = vec![narrow; 3];
        assert!(zones.ms_until(|it| it.address_at != entry) <= 4_000);
        zones.hosts[2].judge.connections.clear();
        zones.run(20_000);
    }
}
