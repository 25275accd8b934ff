//! The production [`Lineage`], on every pair of short histories that disks can come to hold.
//!
//! A history grows by a leader's first entry, the record of its reign, or a write. After old disks are
//! put back, a second one grows from any part of the first, with a new leader in any term that is free there.

use picket_consensus::lineage::{Descent, Lineage, Reign};

const REIGNS_KEPT: usize = 2;
const LONGEST: usize = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Entry {
    Empty,
    Record(Reign),
    Write,
}

/// Each entry, with its term and its leader.
type History = Vec<(u64, u64, Entry)>;

fn last_write(history: &History) -> u64 {
    history.iter().rposition(|(.., entry)| *entry != Entry::Empty).map_or(0, |at| at as u64 + 1)
}

fn lineage(history: &History) -> Lineage {
    let reign = |(.., entry): &(_, _, Entry)| match entry {
        Entry::Record(reign) => Some(*reign),
        Entry::Empty | Entry::Write => None,
    };
    let mut reigns: Vec<_> = history.iter().filter_map(reign).collect();
    reigns.drain(..reigns.len().saturating_sub(REIGNS_KEPT));
    Lineage { reigns, last_put: last_write(history), term: history.last().map_or(1, |it| it.0) }
}

/// Visits `history`, and all that it can become under leaders who are all called `leader`.
fn grow(history: &mut History, leader: u64, visit: &mut dyn FnMut(&History)) {
    visit(history);
    let (term, last_leader, last) = history.last().copied().unwrap_or((1, 0, Entry::Empty));
    let next = match last {
        Entry::Empty => Entry::Record(Reign { term, leader, after: last_write(history) }),
        Entry::Record(_) | Entry::Write => Entry::Write,
    };
    let own = (last_leader == leader).then_some((term, leader, next));
    for entry in own.into_iter().chain([(term + 1, leader, Entry::Empty)]) {
        if history.len() < LONGEST {
            history.push(entry);
            grow(history, leader, visit);
            history.pop();
        }
    }
}

#[test]
fn no_image_replaces_a_write_that_it_lacks_and_none_is_refused_without_cause() {
    let mut seen = [false; 3];
    grow(&mut History::new(), 1, &mut |first| {
        let mut judge = |own: &History, image: &History| {
            if image.len() <= own.len() {
                return;
            }
            let is_kept = image.starts_with(&own[..last_write(own) as usize]);
            let descent = lineage(image).descent_from(&lineage(own), REIGNS_KEPT);
            assert!(is_kept || descent != Descent::Direct, "it is overwritten: {own:?} {image:?}");
            assert!(!is_kept || descent != Descent::Forked, "it is refused: {own:?} {image:?}");
            seen[descent as usize] = true;

            // A member that is loading knows only its last write.
            let index = last_write(own);
            if let Some((term, leader, _)) = own[..index as usize].last() {
                let keeps = lineage(image).keeps(*term, *leader, index);
                assert!(is_kept || !keeps, "it is overwritten: {own:?} {image:?}");
                assert!(keeps || descent != Descent::Direct, "it waits: {own:?} {image:?}");
            }
        };
        for shared in 0..=first.len() {
            judge(&first[..shared].to_vec(), first);
            grow(&mut first[..shared].to_vec(), 2, &mut |second| {
                judge(first, second);
                judge(second, first);
            });
        }
    });
    assert_eq!(seen, [true; 3]);
}

#[test]
fn a_log_that_has_taken_another_historys_entries_is_not_overwritten() {
    let reign = |term, leader, after| Reign { term, leader, after };
    let state = |reigns: &[Reign], last_put| Lineage { reigns: reigns.into(), last_put, term: 4 };
    let own = state(&[reign(2, 1, 0), reign(3, 1, 2), reign(4, 2, 5)], 7);
    let image = state(&[reign(2, 1, 0), reign(3, 2, 2), reign(4, 2, 5)], 9);
    assert_eq!(image.descent_from(&own, 3), Descent::Forked, "it is overwritten");
}
