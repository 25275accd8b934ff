use picket_history::Forward;

use crate::*;

#[test]
#[should_panic(expected = "known bug: an old store needs a write-off")]
fn a_store_that_is_put_back_by_over_a_day_still_lists_its_forwards() {
    let mut host = Host::new();
    let forward =
        Forward { unix_ms: 1, incoming_scid: 2, outgoing_scid: 3, amount_msat: 4, fee_msat: 5 };
    host.add(Entry::Forward(forward));
    host.fold(8);
    let old = host.history.clone();
    host.fold(64);
    host.restart();
    let listed = host.archive.forwards(&old, 0..u64::MAX, 0, 9);
    assert_eq!(listed.expect("known bug: an old store needs a write-off"), [forward]);
}
