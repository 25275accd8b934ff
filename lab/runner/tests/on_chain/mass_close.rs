//! One peer in eight force-closes in the same block, under load.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use picket_lab::Setup;
use picket_peers::{Answer, ChannelIndex, Event, Outcome, PaymentId, Step};
use picket_simchain::Sender;

use crate::stage::{SHARE, Stage, output, with_setup};

/// Pays between the channels from `first` on, at `rate_per_s`, until `stop`.
fn load(
    stage: &Stage,
    first: usize,
    rate_per_s: u32,
    stop: &AtomicBool,
) -> Vec<(PaymentId, Instant)> {
    let (count, start, mut sent) = (stage.channels.len() - first, Instant::now(), Vec::new());
    while !stop.load(Ordering::Relaxed) {
        let (from, to) = (sent.len() % count, (sent.len() + count / 2) % count);
        sent.push((stage.send(stage.payment(first + from, first + to, 1_000)), Instant::now()));
        let due = start + Duration::from_secs(1) * sent.len() as u32 / rate_per_s;
        sleep(due.saturating_duration_since(Instant::now()));
    }
    sent
}

fn one_in_eight_closes(peers: usize, rate_per_s: u32) {
    with_setup(Setup::with_peers(peers), |stage| {
        let closing = peers / 8;
        let held: Vec<_> = (0..closing)
            .map(|to| stage.hold_for(closing + to, to, 10_000, 500, Answer::Settle))
            .collect();
        let stop = AtomicBool::new(false);
        let sent = scope(|threads| {
            let payer = threads.spawn(|| load(stage, closing, rate_per_s, &stop));
            let stopping = StopOnDrop(&stop);
            (0..closing)
                .for_each(|channel| stage.swarm.force_close(ChannelIndex(channel)).unwrap());
            (0..closing).for_each(|channel| drop(stage.await_spend(stage.funding(channel))));
            stage.mine(1);
            let (mined, height) = (Instant::now(), stage.height());
            let confirmed = |channel| {
                stage.spender(stage.funding(channel)).filter(|found| found.height == Some(height))
            };
            let commitments: Vec<_> =
                (0..closing).map(|channel| confirmed(channel).unwrap().tx).collect();
            // A peer's `error` makes the node broadcast too. Where that won, its balance is locked.
            let sent = stage.chain.broadcasts().unwrap().into_iter();
            let nodes: HashSet<_> =
                sent.filter(|sent| sent.from != Sender::Lab).map(|sent| sent.tx).collect();
            let theirs: Vec<_> = commitments.iter().filter(|tx| !nodes.contains(tx)).collect();
            theirs.iter().for_each(|tx| drop(stage.await_spend(output(tx, SHARE - 10_000))));
            println!("{} sweeps were in the mempool after {:?}", theirs.len(), mined.elapsed());

            held.iter().for_each(|payment| stage.swarm.release(payment.id));
            commitments.iter().for_each(|tx| drop(stage.await_spend(output(tx, 10_000))));
            stage.mine(1);
            held.iter().for_each(|payment| assert_eq!(stage.outcome(payment.id), Outcome::Settled));
            drop(stopping);
            payer.join().unwrap()
        });

        let mut open = 0;
        let ends = stage.eventually("every payment to end", || {
            let ends = stage.history().into_iter().filter_map(|seen| match seen.event {
                Event::Payment(id, Step::Ended(outcome)) => Some((id, (outcome, seen.at))),
                _ => None,
            });
            let ends: HashMap<_, _> = ends.collect();
            let before = std::mem::replace(
                &mut open,
                sent.iter().filter(|(id, _)| !ends.contains_key(id)).count(),
            );
            if open != before {
                println!("{open} of {} payments are still open", sent.len());
            }
            (open == 0).then_some(ends)
        });
        assert!(sent.iter().all(|(id, _)| ends[id].0 == Outcome::Settled));
        let mut waits: Vec<_> =
            sent.iter().map(|(id, at)| ends[id].1.saturating_duration_since(*at)).collect();
        waits.sort();
        let (median, worst) = (waits[waits.len() / 2], waits[waits.len() - 1]);
        println!("{} other payments settled: median {median:?}, worst {worst:?}", waits.len());
        assert!(worst < Duration::from_secs(10));
        assert_eq!(stage.testbed.epochs().len(), 1, "a mass close caused a takeover");
        stage.audit(&(0..closing).map(|channel| (channel, SHARE - 10_000)).collect::<Vec<_>>());
    });
}

struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn when_25_of_200_peers_force_close_the_others_keep_forwarding() {
    one_in_eight_closes(200, 50);
}

#[test]
#[ignore = "needs several cores to itself"]
fn when_500_of_4000_peers_force_close_the_others_keep_forwarding() {
    one_in_eight_closes(4_000, 400);
}
