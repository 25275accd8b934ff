//! A member whose state has gone astray where no checksum can see it.

use picket_consensus::Damage;
use picket_kv::Response;
use picket_quorum::{Disk, Stop, ms};

use crate::fixture::{FOR_GOOD, in_every_order, put};

#[test]
fn the_odd_one_out_is_rebuilt_from_the_other_two() {
    in_every_order(|store, [odd, other, _]| {
        assert_eq!(store.write(other, put("head", "seq=1000")), Response::Committed);
        store.commits_within(odd, ms(50));
        store.wait(ms(20));
        store.quorum.stop(odd, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.quorum.forge(odd, b"seq=1000", b"seq=1001");
        store.quorum.expect_loss();
        store.quorum.restart(odd);
        store.heals();
        assert_eq!(store.quorum.damage, [(odd, Damage::Outvoted)]);
        assert_eq!(store.value(odd, "head").unwrap(), "seq=1000");
    });
}

#[test]
fn two_that_differ_say_so_and_neither_is_copied_to_a_new_disk() {
    in_every_order(|store, [odd, sound, new]| {
        assert_eq!(store.write(sound, put("head", "seq=1000")), Response::Committed);
        store.commits_within(odd, ms(50));
        store.wait(ms(20));
        store.quorum.stop(new, Stop::PowerLoss, Disk::Wiped, FOR_GOOD);
        store.quorum.stop(odd, Stop::Crash, Disk::Sound, FOR_GOOD);
        store.quorum.forge(odd, b"seq=1000", b"seq=1001");
        store.quorum.expect_loss();
        store.quorum.restart(odd);
        store.wait(ms(500));
        store.quorum.restart(new);
        store.wait(ms(1_000));
        assert_eq!(store.quorum.status(sound).unwrap().differs_from, [odd]);
        assert_eq!(store.quorum.status(new).unwrap().size_bytes, 0);
        assert_eq!(store.quorum.damage, []);
    });
}
