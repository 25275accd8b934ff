//! Which hosts ask for an anycast address, and by which each lane's packets leave.

use picket_entry::Layout::Anycast;
use picket_entry::PathState::Carrying;
use picket_entry::Request::{Keep, Withdraw};

use crate::zones::Zones;

type Step = fn(&mut Zones);

fn settled(active: usize) -> Zones {
    let mut zones = Zones::settled(Anycast, active);
    zones.run(2_000);
    assert_eq!((zones.requests(), exits(&mut zones)), ([Keep; 3], [0, 1, 2].map(Some)));
    zones
}

fn exits(zones: &mut Zones) -> [Option<usize>; 3] {
    let now = zones.now;
    [0, 1, 2].map(|lane| zones.links().permit(now, lane).map(|(host, _)| host))
}

#[test]
fn the_loss_of_the_actives_host_changes_nothing_at_the_others_and_its_successor_sends_at_once() {
    let mut zones = settled(0);
    zones.lose(0);
    zones.run(220);
    zones.take_over(2);
    let waited_ms = zones.ms_until(|zones| {
        assert_eq!(zones.requests(), [Withdraw, Keep, Keep]);
        exits(zones) == [2, 1, 2].map(Some)
    });
    assert!(waited_ms <= 15 && zones.state(0) == Carrying, "{waited_ms}");
}

#[test]
fn a_host_that_the_active_cannot_use_withdraws_and_its_lane_leaves_by_the_actives() {
    let faults: [(Step, u64); 5] = [
        (|it| it.is_cut[0][1] = true, 300),
        (|it| it.is_cut[1][0] = true, 300),
        (|it| it.hosts[0].is_narrow = true, 2_300),
        (|it| it.set_uplinks([true, false, false]), 10),
        (|it| _ = it.hosts[0].relay.as_mut().unwrap().prepare_to_stop(it.now), 35),
    ];
    for (index, (fault, within_ms)) in faults.into_iter().enumerate() {
        let mut zones = settled(1);
        fault(&mut zones);
        zones.run(within_ms);
        let expected = ([Withdraw, Keep, Keep], [1, 1, 2].map(Some));
        assert_eq!((zones.requests(), exits(&mut zones)), expected, "fault {index}");
    }
}

#[test]
fn a_host_that_is_dark_for_a_part_of_each_second_stays_out_until_that_ends() {
    let mut zones = settled(1);
    for _ in 0..20 {
        for (is_cut, ms) in [(true, 400), (false, 600)] {
            zones.is_cut[0][1] = is_cut;
            zones.run(ms);
            assert_eq!(zones.requests(), [Withdraw, Keep, Keep]);
        }
    }
    zones.run(60_000);
    assert_eq!(zones.requests(), [Keep; 3]);
}

#[test]
fn a_fault_that_all_hosts_share_withdraws_none() {
    let mut zones = settled(1);
    zones.hosts.iter_mut().for_each(|host| host.is_narrow = true);
    zones.run(10_000);
    assert_eq!((zones.requests(), zones.state(0)), ([Keep; 3], Carrying));
}

#[test]
fn a_host_has_the_address_alone_for_half_a_minute_at_most_and_never_while_unfit() {
    let ends: [(Step, u64); 3] = [
        (|_| {}, 30_000),
        (|it| it.lose(2), 300),
        (
            |it| {
                let now = it.now;
                it.links().spread(now);
            },
            10,
        ),
    ];
    for (end, within_ms) in ends {
        let (mut zones, alone) = (settled(1), ([Withdraw, Withdraw, Keep], [Some(2); 3]));
        let now = zones.now;
        zones.links().move_to(now, 2).unwrap();
        zones.run(50);
        assert_eq!((zones.requests(), exits(&mut zones)), alone);
        end(&mut zones);
        zones.run(within_ms);
        assert_eq!(zones.requests()[..2], [Keep; 2]);
    }
}

#[test]
fn nothing_leaves_by_any_host_once_the_gate_is_shut() {
    let mut zones = settled(1);
    zones.hosts[1].keeper.as_mut().unwrap().park();
    assert_eq!(exits(&mut zones), [None; 3]);
}

#[test]
fn a_host_withdraws_for_its_dark_connections_unless_all_others_are_dark_too() {
    for (is_shared, request) in [(false, Withdraw), (true, Keep)] {
        let mut zones = Zones::settled(Anycast, 2);
        zones.set_uplinks([false; 3]);
        let connection = |host| picket_succession::Connection {
            entry: Some(host),
            is_dark: host == 0 || is_shared,
            has_address: true,
            ..Default::default()
        };
        zones.hosts[2].judge.connections = [0, 0, 0, 1, 2].map(connection).into();
        zones.run(3_000);
        assert_eq!(zones.requests(), [request, Keep, Keep]);
    }
}
