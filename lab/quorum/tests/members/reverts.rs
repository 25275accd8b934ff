//! A machine goes back to a snapshot of its memory and its disk.

use picket_kv::{MemberId, Response, Waiting};
use picket_quorum::{Disk, Stop, ms};

use crate::fixture::{FOR_GOOD, Store, put};

/// A write is on the leader and on one follower, which is then reverted while the leader is cut off.
/// Returns the three in that order.
fn reverted_after_a_write(
    seed: u64,
    meanwhile: impl Fn(&mut Store, [MemberId; 3]),
) -> (Store, [MemberId; 3]) {
    let [mut store, snapshot] = [(); 2].map(|()| Store::new(seed, |_| {}));
    let leader = store.leader();
    let reverted = leader.others()[seed as usize % 2];
    let all @ [.., third] = [leader, reverted, leader.third(reverted)];
    meanwhile(&mut store, all);
    store.quorum.hang_up_on(third, ms(50));
    assert_eq!(store.write(leader, put("key", "new")), Response::Committed);
    store.quorum.cut_off(leader, ms(4_000));
    store.quorum.revert(reverted, snapshot.quorum);
    (store, all)
}

#[test]
fn a_reverted_machine_learns_so_from_one_that_has_heard_it_since() {
    for seed in 0..8 {
        let (mut store, [_, reverted, third]) =
            reverted_after_a_write(seed, |store, [_, reverted, _]| {
                store.wait(ms(300));
                if seed >= 4 {
                    store.quorum.stop(reverted, Stop::Crash, Disk::Sound, ms(10));
                    store.wait(ms(300));
                }
            });
        let missing = reverted.third(third);
        store.waits(reverted, Waiting::Unvouched { missing });
        store.wait(ms(1_500));
        store.heals();
        assert_eq!(store.value(third, "key").as_deref(), Some("new"));
    }
}

#[test]
#[should_panic(expected = "known bug restored-machine-keeps-its-memory")]
fn it_also_waits_if_nobody_in_reach_has_heard_it_since() {
    let (mut store, [leader, _, third]) = reverted_after_a_write(0, |_, _| {});
    store.quorum.cut_off(leader, FOR_GOOD);
    store.quorum.expect_loss();
    assert_eq!(
        store.time_to_commit(third, ms(3_000)),
        None,
        "known bug restored-machine-keeps-its-memory"
    );
}
