//! The HTLC events that a successor finds in the log.

use std::sync::atomic::Ordering::SeqCst;

use picket_router::{EventNote, Item, Record, Untold};

use crate::fixture::*;

fn untold(node: &Fixture) -> Option<Vec<picket_router::HtlcEvent>> {
    let mut untold = Untold::default();
    for item in node.items() {
        if let Item::Events(note) = item {
            untold.apply(&note);
        }
    }
    untold.events
}

fn note(node: &mut Fixture, note: EventNote) {
    node.log.push(Record::of(&note.item()).bytes().to_vec());
}

#[test]
fn after_any_step_the_log_has_just_the_events_that_its_reader_was_not_handed() {
    let mut node = Fixture::new();
    node.pay(Payment::new(2));
    node.settle();
    assert!(!node.items().iter().any(|it| matches!(it, Item::Events(_))), "nobody reads them");

    node.events.clear();
    note(&mut node, EventNote::Read(Vec::new()));
    (0..2).for_each(|shard| node.shards[shard].directory().logs_events.store(true, SeqCst));
    [3, 4].into_iter().for_each(|number| node.pay(Payment::new(number)));
    while node.step() {
        assert_eq!(untold(&node).unwrap(), node.events);
    }
    assert_eq!(node.events.len(), 5);
    let handed = node.events.drain(..3).map(|event| event.mark()).collect();
    note(&mut node, EventNote::Read(handed));
    assert_eq!(untold(&node).unwrap(), node.events);
    note(&mut node, EventNote::Unread);
    assert_eq!(untold(&node), None);
}
