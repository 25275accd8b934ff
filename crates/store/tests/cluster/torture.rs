//! Clients race on one key through all three members, under overlapping faults.
//!
//! `PICKET_TORTURE_SEED` and `PICKET_TORTURE_ROUNDS` choose the faults and how many there are.

use std::env;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use picket_kv::{Client, Freshness, Guard, Request, Response, Txn};
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::faults::overlap_faults;
use crate::fixture::{Cluster, eventually, get};
use crate::history::{self, Operation, Outcome, Value};

const KEY: &str = "register";
/// So that images are saved and sent along the way.
static BALLAST: [u8; 32 << 10] = [7; _];

type History = Arc<Mutex<Vec<Operation>>>;

fn encode(value: Value) -> Option<Bytes> {
    (value.version > 0).then(|| postcard::to_stdvec(&value).unwrap().into())
}

fn decode(bytes: Option<Bytes>) -> Value {
    bytes.map_or_else(Value::default, |bytes| postcard::from_bytes(&bytes).unwrap())
}

async fn race(member: Client, history: History) {
    let mut last = Value::default();
    loop {
        let (tried, reads) = (last.next(), rand::random_bool(0.3));
        let guard = Some(Guard { key: KEY.into(), expected: encode(last) });
        let ballast = (format!("ballast/{}", tried.version % 64), Bytes::from_static(&BALLAST));
        let puts = vec![(KEY.into(), encode(tried).unwrap()), ballast];
        let write = Request::Write(Txn { guard, puts, ..Txn::default() });
        let request = if reads { get(KEY, Freshness::Latest) } else { write };
        let began = Instant::now();
        let response = timeout(Duration::from_millis(700), member.call(request)).await;
        let (outcome, seen) = match response.ok().and_then(Result::ok) {
            Some(Response::Committed) => (Outcome::Committed(tried), tried),
            Some(Response::Refused { found }) => {
                let found = decode(found);
                (Outcome::Refused { tried, found }, found)
            }
            Some(Response::Read { mut items, .. }) => {
                let found = decode(items.pop().map(|item| item.value));
                (Outcome::Read(found), found)
            }
            _ => (Outcome::Unknown(tried), last),
        };
        last = seen;
        history.lock().push(Operation { began, ended: Instant::now(), outcome });
        sleep(Duration::from_millis(rand::random_range(0..20))).await;
    }
}

fn commits(history: &History) -> usize {
    history.lock().iter().filter(|it| matches!(it.outcome, Outcome::Committed(_))).count()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn histories_are_linearizable_under_overlapping_faults_and_three_members_return() {
    let number = |name, default| env::var(name).map_or(default, |text| text.parse().unwrap());
    let mut rng = StdRng::seed_from_u64(number("PICKET_TORTURE_SEED", 1));
    let (mut cluster, history) = (Cluster::running().await, History::default());
    let members = cluster.clients.iter().chain(&cluster.clients);
    let mut racers: JoinSet<_> = members.map(|it| race(it.clone(), history.clone())).collect();
    let mut slowest = Duration::ZERO;
    for _ in 0..number("PICKET_TORTURE_ROUNDS", 12) {
        overlap_faults(&mut cluster, &mut rng).await;
        let (began, before) = (Instant::now(), commits(&history));
        cluster.healthy().await;
        eventually("a new commit", async || (commits(&history) > before).then_some(())).await;
        slowest = slowest.max(began.elapsed());
        history::check(&history.lock()).unwrap();
    }
    assert!(racers.try_join_next().is_none(), "a client has failed");
    let (commits, operations) = (commits(&history), history.lock().len());
    println!("{operations} operations, {commits} commits; the slowest return took {slowest:.2?}");
}
