//! Connections that get nowhere.

use std::time::Duration;

use picket_succession::{Connection, Defect, Hearing, Relays, Seen};

use super::*;

/// A letter for each peer: `n` is narrow, `d` is dark, `w` is dark and has no address, and `.` moves.
fn connections(capacities_sat: &[u64], states: &str) -> Vec<Connection> {
    let connection = |(&capacity_sat, state)| Connection {
        capacity_sat,
        entry: None,
        is_narrow: state == 'n',
        is_dark: matches!(state, 'd' | 'w'),
        has_address: state != 'w',
        is_caller: false,
    };
    capacities_sat.iter().cycle().zip(states.chars()).map(connection).collect()
}

/// Only an active has connections.
pub fn stalling(at: At, fate: Fate, capacities_sat: &[u64], states: &str) -> Fate {
    let stalls = Stalls::of(&connections(capacities_sat, if at.is_active { states } else { "" }));
    Fate { test: Test { stalls, ..fate.test }, ..fate }
}

/// So many of 16 equal peers neither answer this host nor keep up their connections with it.
pub fn cut_from(at: At, peers: usize) -> Fate {
    let does_first_answer = at.ms as usize / 500 % 16 < 16 - peers;
    let fate = Fate { does_first_answer, ..reaching(1.0 - peers as f32 / 16.0) };
    stalling(at, fate, &[1], &("d".repeat(peers) + &".".repeat(16 - peers)))
}

#[test]
fn a_narrow_path_moves_the_lease_until_it_is_at_a_sound_host() {
    let up_to =
        |last| move |at: At| stalling(at, WELL, &[1], if at.host <= last { "nn." } else { "" });
    assert_one(yields(120, up_to(0)), 1, 2_400..3_500);
    let yields = yields(120, up_to(1));
    assert!(matches!(yields[..], [(_, 1), (..7_000, 2)]), "{yields:?}");
}

#[test]
fn neither_one_peer_nor_small_ones_move_the_lease_or_raise_the_alarm() {
    let (uneven, undialable) = ([5_000_000, 100_000, 100_000], Test { peers: None, ..WELL.test });
    for states in ["n", "n.", "n..", ".nn", "d", "d.", "d..", ".dd"] {
        for fate in [WELL, testing(undialable)] {
            let fate = |at: At| stalling(at, fate, &uneven, states);
            assert_eq!(yields(30, fate), [], "{states}");
            assert!(!fate(At { ms: 0, host: 0, is_active: true }).test.is_stalled(), "{states}");
        }
    }
}

#[test]
fn peers_that_are_dark_to_every_host_move_nothing_even_as_they_return() {
    for peers in [2, 6, 12, 16] {
        let fate = |at: At| match at.ms {
            ..20_000 => cut_from(at, peers),
            // Their connections are still in TCP's backoff.
            _ => stalling(at, WELL, &[1], &"d".repeat(peers)),
        };
        assert_eq!(yields(40, fate), [], "{peers} of 16");
    }
}

#[test]
fn one_large_peer_that_is_dark_to_the_active_moves_nothing_with_a_small_ones_help() {
    let test = Test { heaviest_peer: 0.33, ..WELL.test };
    let cut = testing(Test { peers: Some(0.66), ..test });
    let fate = |at: At| {
        stalling(at, if at.is_active { cut } else { testing(test) }, &[33, 33, 33, 1], "d..d")
    };
    assert_eq!(yields(30, fate), []);
}

#[test]
fn a_few_peers_that_go_dark_to_whichever_host_is_active_get_one_handover_an_hour() {
    let times = yields(4_000, |at| if at.is_active { cut_from(at, 4) } else { WELL });
    assert_eq!(Vec::from_iter(times.iter().map(|(ms, _)| ms / 60_000)), [0, 60]);
}

#[test]
fn a_narrow_path_that_all_hosts_share_moves_the_lease_ever_more_rarely() {
    let times = yields(600, |at| stalling(at, WELL, &[1], "nnn"));
    assert_eq!(Vec::from_iter(times.iter().map(|(ms, _)| ms / 60_000)), [0, 0, 1, 3, 7]);
}

#[test]
fn behind_relays_no_stall_moves_the_lease() {
    let relayed = |fate| Fate { is_relayed: true, ..fate };
    assert_eq!(yields(30, |at| relayed(stalling(at, WELL, &[1], "nnn"))), []);
    assert_eq!(yields(30, |at| relayed(if at.host == 0 { cut_from(at, 4) } else { WELL })), []);
}

#[test]
fn an_active_whose_firewall_drops_the_tunnels_packets_gives_way() {
    let blocked = testing(Test { is_tunnel_blocked: true, ..WELL.test });
    let up_to = |last| {
        move |at: At| Fate {
            is_relayed: true,
            ..if at.host <= last && at.is_active {
                stalling(at, blocked, &[1], "ddd")
            } else {
                WELL
            }
        }
    };
    assert_one(yields(120, up_to(0)), 1, 500..1_000);
    let times = yields(600, up_to(2));
    assert_eq!(Vec::from_iter(times.iter().map(|(ms, _)| ms / 60_000)), [0, 0, 1, 3, 7]);
}

#[test]
fn a_handover_waits_for_the_address_to_move_but_not_long_without_a_source() {
    let moving = |fault, until_ms| {
        let active = move |at: At| Fate { is_relayed: true, is_mending: at.ms < until_ms, ..fault };
        yields(30, |at| if at.host == 0 { active(at) } else { WELL })
    };
    assert_one(moving(CUT_OFF, 12_000), 1, 12_000..12_100);
    assert_one(moving(NO_SOURCE, 5_000), 1, 5_000..5_100);
    assert_one(moving(NO_SOURCE, 12_000), 1, 7_000..7_100);
}

/// Which hosts are found stalled at this `second`, if each one's tests have lately found so.
fn avoided(
    judge: &mut Judge,
    second: u64,
    connections: &[Connection],
    tests: [Option<Test>; 3],
) -> [bool; 3] {
    let now = Time::default() + Duration::from_secs(second);
    for (host, test) in tests.into_iter().enumerate() {
        let mut seen = Seen::default();
        seen.tests.extend(test.map(|test| (Duration::ZERO, test)));
        judge.handle_answer(now, now, host, Some(seen));
    }
    (judge.relays, judge.connections) = (Some(Relays::default()), connections.to_vec());
    judge.judge(now).map(|verdict| verdict.defect == Some(Defect::Stalled))
}

/// The seconds at which a routed address moves. Connections recover 10 s after it has left a narrow host.
fn moves(seconds: u64, is_narrow: [bool; 3]) -> Vec<u64> {
    let (mut judge, mut host, mut recovery, mut moves) = (Judge::default(), 0, 0, Vec::new());
    for second in 0..seconds {
        recovery = if is_narrow[host] { second + 10 } else { recovery };
        let mut connections = connections(&[1], if second < recovery { "nn." } else { "..." });
        connections.iter_mut().for_each(|it| it.entry = Some(host));
        let avoided = avoided(&mut judge, second, &connections, [None; 3]);
        if avoided[host] {
            host = avoided.iter().position(|is_avoided| !is_avoided).unwrap();
            moves.push(second);
        }
    }
    moves
}

#[test]
fn a_routed_address_leaves_narrow_hosts_and_ever_more_rarely_if_all_are() {
    assert_eq!(moves(7_200, [true, false, false]), [3]);
    assert_eq!(moves(7_200, [true, true, false]), [3, 19]);
    let moves = moves(7_200, [true; 3]);
    assert!(moves.iter().filter(|second| **second >= 3_600).count() <= 8, "{moves:?}");
}

#[test]
fn of_three_entries_one_is_avoided_only_for_a_fault_of_its_own() {
    let avoided = |capacities_sat: &[u64], states| {
        let (mut judge, mut connections) = (Judge::default(), connections(capacities_sat, states));
        connections.iter_mut().enumerate().for_each(|(index, it)| it.entry = Some(index / 2));
        [0, 30].map(|second| avoided(&mut judge, second, &connections, [None; 3]))[1]
    };
    assert_eq!(avoided(&[1], "..nn.."), [false, true, false]);
    assert_eq!(avoided(&[50, 50, 1, 1], "..nn.."), [false; 3]);
    for states in ["....n", "n.n.n.", "nnnnnn", "..dd.."] {
        assert_eq!(avoided(&[1], states), [false; 3], "{states}");
    }
}

#[test]
fn a_dark_entry_is_avoided_only_while_another_host_reaches_most_peers() {
    let is_avoided = |states, reaches: [f32; 3]| {
        let (mut judge, mut connections) = (Judge::default(), connections(&[1], states));
        connections.iter_mut().for_each(|it| it.entry = Some(0));
        let tests = reaches.map(|share| Some(reaching(share).test));
        [0, 3].map(|second| avoided(&mut judge, second, &connections, tests)[0]) == [false, true]
    };
    assert!(is_avoided("dddd.", [0.2, 1.0, 1.0]) && is_avoided("ddddd", [1.0; 3]));
    assert!(!is_avoided("dddd.", [0.2; 3]) && !is_avoided("dddd.", [1.0, 0.2, 0.2]));
    assert!(is_avoided("wwwdd", [1.0; 3]) && !is_avoided("www..", [1.0; 3]));
    assert!(!is_avoided("dd...", [1.0; 3]) && !is_avoided("d", [1.0; 3]));
}

#[test]
fn with_nobody_to_try_dark_peers_give_each_host_one_turn() {
    let (mut judge, mut connections) = (Judge::default(), connections(&[1], "www"));
    let (mut host, mut moves) = (0, Vec::new());
    for second in 0..600 {
        connections.iter_mut().for_each(|it| it.entry = Some(host));
        if avoided(&mut judge, second, &connections, [Some(Test { peers: None, ..WELL.test }); 3])
            [host]
        {
            host = (host + 1) % 3;
            moves.push(second);
        }
    }
    assert_eq!(moves, [3, 7]);
}

/// Answers go where the address still is, so whatever leaves by the host that awaits it seems lost.
#[test]
fn nothing_counts_as_lost_while_the_address_moves() {
    let heard = |answering: u8| {
        let answers = |peer| vec![Duration::ZERO; if peer < answering { 2 } else { 0 }];
        let peers = (0..9).map(|peer| (([192, 0, 2, peer], 1).into(), answers(peer))).collect();
        Hearing { peers, ..Hearing::default() }
    };
    let defect = |is_moving| {
        let (mut judge, mut relays) = (Judge::default(), Relays { is_moving, ..Relays::default() });
        let verdicts = (0..40).map(|look| {
            let now = Time::default() + Duration::from_millis(25 * u64::from(look));
            relays.flows[1].handle_loss(now, std::net::SocketAddrV4::new(1.into(), look));
            judge.relays = Some(relays.clone());
            judge.hearing = (now, [Some(heard(9)), Some(heard(7)), None]);
            judge.judge(now)[1].defect
        });
        verdicts.flatten().last()
    };
    assert_eq!([false, true].map(defect), [Some(Defect::Lossy), None]);
}
