//! Keeps this host's disk up with the history, and tells the log when all hosts are.
//!
//! Each has a thread, so that neither a long check nor a hung disk keeps segments in the store.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_history::{History, Saving, Tip};

use crate::instance::Instance;

const CHECK_EVERY: Duration = Duration::from_millis(500);
/// A look at each segment's file takes a small part of this.
const REST_PER_SEGMENT: Duration = Duration::from_micros(100);
const RETRY_AFTER: Duration = Duration::from_secs(5);
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 60 * 60);
/// How many segments a store member is handed before the log is told.
const HANDED_AT_ONCE: usize = 8;

pub fn keep(instance: &Arc<Instance>) {
    instance.spawn("history-save", save);
    instance.spawn("history-mend", mend);
    let historian = &instance.history;
    let active = instance.active.wait();
    let (config, mut refusals) = (&instance.config, [None, None]);
    let mut hand_over = |other: usize, parcel| {
        let host = config.host.others()[other];
        let outcome = instance.hosts.hand_over_segment(config, other, parcel);
        let refusal = outcome.err().map(|error| error.to_string());
        if let Some(why) = refusal.as_ref().filter(|_| refusal != refusals[other]) {
            tracing::warn!(
                "{host}'s instance is away, and its store member keeps no history: {why}"
            );
        }
        refusals[other] = refusal;
        refusals[other].is_none()
    };
    loop {
        sleep(CHECK_EVERY);
        let held = || {
            let [second, third] = instance.hosts.history_held();
            [Some(historian.archive.held()), second, third]
        };
        match saving(|| historian.snapshot(), held, &mut hand_over) {
            Some(Saving::Everywhere(number)) => active.journal.history_saved(number),
            Some(Saving::OnMajority(number)) => {
                tracing::error!(number, "history is on two hosts only; bring back the third");
                active.journal.history_saved(number);
            }
            None => {}
        }
    }
}

/// A silent host makes `held` slow, and the others' answers may then name segments sealed meanwhile.
/// If those that answer are too few, `hand_over` gives a segment to a silent host's store member.
fn saving(
    history: impl Fn() -> History,
    held: impl FnOnce() -> [Option<Tip>; 3],
    mut hand_over: impl FnMut(usize, Vec<u8>) -> bool,
) -> Option<Saving> {
    let mut held = (history().unsaved_segments() > 0).then(held)?;
    let history = history();
    history.saving(&held).or_else(|| {
        for (other, held) in held[1..].iter_mut().enumerate().filter(|(_, it)| it.is_none()) {
            let overdue = history.overdue().take(HANDED_AT_ONCE);
            *held =
                overdue.map_while(|(tip, parcel)| hand_over(other, parcel).then_some(tip)).last();
        }
        history.saving(&held)
    })
}

fn save(instance: &Arc<Instance>) {
    let historian = &instance.history;
    loop {
        sleep(CHECK_EVERY / 2);
        if let Err(error) = historian.archive.save(&historian.snapshot()) {
            tracing::error!(%error, "this host cannot save new history");
            sleep(RETRY_AFTER);
        }
    }
}

fn mend(instance: &Arc<Instance>) {
    let historian = &instance.history;
    let mut scrubbed = Instant::now();
    loop {
        let history = historian.snapshot();
        let outcome = if scrubbed.elapsed() >= SCRUB_EVERY {
            scrubbed = Instant::now();
            historian.archive.scrub(&history)
        } else {
            historian.archive.mend(&history)
        };
        if let Err(error) = outcome {
            tracing::error!(%error, "this host's history is incomplete");
            sleep(RETRY_AFTER);
        }
        sleep(CHECK_EVERY + REST_PER_SEGMENT * history.tip().number as u32);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::RefCell;

    use picket_history::{Change, Entry};

    use super::*;

    #[test]
    fn segments_that_are_sealed_while_a_host_is_silent_count() {
        let history = RefCell::new(Some(History::default()));
        let now = || history.borrow().clone().unwrap();
        let seal_up_to = |number| {
            while now().tip().number < number {
                let entry = Entry::RetiredHtlc { channel: 0, htlc: vec![0; 1 << 20] };
                History::apply(&mut history.borrow_mut(), Change::Add(entry));
            }
            Some(now().tip())
        };
        seal_up_to(40);
        let held = || [seal_up_to(41), seal_up_to(41), None];
        assert_eq!(saving(now, held, |_, _| unreachable!()), Some(Saving::OnMajority(41)));
    }

    #[test]
    fn with_both_other_instances_away_the_log_forgets_only_what_their_members_have_taken() {
        let mut history = Some(History::default());
        for _ in 0..37 {
            let entry = Entry::RetiredHtlc { channel: 0, htlc: vec![0; 1 << 20] };
            History::apply(&mut history, Change::Add(entry));
        }
        let history = history.unwrap();
        for (taken, expected) in [
            ([0, 0], None),
            ([0, 3], Some(Saving::OnMajority(3))),
            ([9, 9], Some(Saving::Everywhere(5))),
        ] {
            let mut calls = [0; 2];
            // A member that has refused one segment would take the next.
            let hand_over = |other: usize, _| {
                calls[other] += 1;
                calls[other] != taken[other] + 1
            };
            let held = || [Some(history.tip()), None, None];
            assert_eq!(saving(|| history.clone(), held, hand_over), expected);
        }
    }
}
