//! Three hosts in virtual time. Host 0 holds the lease at first.

use std::time::Duration;

use picket_log::{Cause, Epoch, HolderId, Takeover, Time};
use picket_succession::timers::HEARING;
use picket_succession::{Complaints, HostTrial, Judge, LinkTrial, Relays, Test, Turn, place};

use crate::loss::Luck;

const STEP_MS: u64 = 50;
/// All is well for so long before time zero.
const CALM_MS: u64 = 20_000;

/// How one host fares at one moment.
#[derive(Clone, Copy)]
pub struct Fate {
    pub test: Test,
    /// Whether the peer whose turn it is answers, so that the rest may go untried.
    pub does_first_answer: bool,
    pub complaints: Complaints,
    pub cpu_share: f64,
    /// Whether a thread has stopped, though no complaint may show it yet.
    pub has_hung: bool,
    /// What a transfer from this host takes, beyond a round trip.
    pub sending_ms: u32,
    /// The share of its packets that is lost each way, towards the peers and the other hosts.
    pub loss: [f64; 2],
    pub is_relayed: bool,
    pub is_mending: bool,
    /// Whether a takeover ends no connection.
    pub is_cheap: bool,
    pub is_running: bool,
    /// Whether the store stalls, so that an active's tests are void.
    pub is_parked: bool,
    pub clock_error_ms: u64,
}

pub const WELL: Fate = Fate {
    test: Test {
        peers: Some(1.0),
        heaviest_peer: 1.0 / 16.0,
        has_heard: false,
        has_source: true,
        height: Some(100),
        round_trip_ms: Some(1),
        commit_ms: 2,
        stalls: picket_succession::Stalls { narrow: 0.0, any: 0.0 },
        is_tunnel_blocked: false,
    },
    does_first_answer: false,
    complaints: Complaints {
        is_behind: false,
        is_stuck: false,
        cpu_share: None,
        longest_calm: Duration::ZERO,
        worked_until: Duration::ZERO,
    },
    cpu_share: 1.0,
    has_hung: false,
    sending_ms: 2,
    loss: [0.0; 2],
    is_relayed: false,
    is_mending: false,
    is_cheap: false,
    is_running: true,
    is_parked: false,
    clock_error_ms: 0,
};

/// The moment that a [`Fate`] is for.
#[derive(Clone, Copy)]
pub struct At {
    pub ms: u64,
    pub host: usize,
    pub is_active: bool,
}

#[derive(Default)]
struct Host {
    judge: Judge,
    /// When each ends, when it began, and what it found.
    under_way: Vec<(u64, u64, Test)>,
    starts_at_ms: u64,
}

/// The time and the new holder of each yield within `seconds`.
pub fn yields(seconds: u64, fate: impl Fn(At) -> Fate) -> Vec<(u64, usize)> {
    yields_by_seed(0, seconds, fate)
}

/// The seed decides which packets are lost.
pub fn yields_by_seed(seed: u64, seconds: u64, fate: impl Fn(At) -> Fate) -> Vec<(u64, usize)> {
    let (mut luck, mut hearing) = (Luck::new(seed), None);
    let time = |ms| Time::default() + Duration::from_millis(ms);
    let (mut hosts, mut active, mut since_ms) = (<[Host; 3]>::default(), 0, 0);
    let (mut calm_since_ms, mut longest_calm_ms, mut worked_ms) = (0, 0, 0);
    let (mut takeovers, mut yields, mut open_ms) = (Vec::new(), Vec::new(), 0);
    for now_ms in (0..CALM_MS + 1_000 * seconds).step_by(STEP_MS as usize) {
        let fates = [0, 1, 2].map(|host| match now_ms.checked_sub(CALM_MS) {
            Some(ms) => fate(At { ms, host, is_active: host == active }),
            None => WELL,
        });
        let (now, mut turn) = (time(now_ms), Turn::new(time(since_ms), &takeovers));
        turn.is_cheap = fates[active].is_cheap;
        for (index, fate) in fates.into_iter().enumerate() {
            let (host, own_ms) = (&mut hosts[index], now_ms + 150 * index as u64);
            let is_up = fate.is_running && now_ms >= host.starts_at_ms;
            if !is_up {
                (host.judge, host.under_way) = Default::default();
            }
            (host.judge.own, host.judge.turn) = (index, (index == active).then_some(turn));
            if is_up && own_ms.is_multiple_of(500) {
                let presumed = host.judge.presumed_share(now);
                let (does_first_answer, measured) = luck.test(fate);
                let peers = presumed.filter(|_| does_first_answer).or(measured);
                let test = Test { peers, ..fate.test };
                let is_quick = test.has_source && test.peers.is_none_or(|it| it == 1.0);
                host.under_way.push((now_ms + if is_quick { 0 } else { 950 }, now_ms, test));
            }
            host.under_way.retain(|_| !(fate.is_parked && index == active));
            for (_, began, test) in host.under_way.extract_if(.., |it| it.0 <= now_ms) {
                host.judge.handle_test(now, time(began), test);
            }
            if !is_up || own_ms.is_multiple_of(400) {
                let mut seen = host.judge.seen(now, index);
                seen.is_hot = index != active;
                for asker in host.judge.others() {
                    let trip_ms = fates[asker].test.round_trip_ms.unwrap_or(0)
                        + if luck.crosses(&fates, asker, index) { 0 } else { 200 };
                    let asked = now - Duration::from_millis(trip_ms.into());
                    hosts[asker].judge.handle_answer(
                        now,
                        asked,
                        index,
                        is_up.then(|| seen.clone()),
                    );
                }
            }
        }
        let (own, judge) = (fates[active], &mut hosts[active].judge);
        let (seen, found) = (judge.seen(now, active), own.complaints);
        let has_stopped = found.is_behind || found.is_stuck || own.test.is_tunnel_blocked;
        if has_stopped || found.cpu_share.is_some() || seen.flaps() || seen.is_stalled() {
            calm_since_ms = now_ms;
        } else if !own.has_hung {
            worked_ms = now_ms - since_ms;
        }
        let from = |step: usize| {
            let fate = fates[(active + step) % 3];
            fate.sending_ms + fate.test.round_trip_ms.unwrap_or(1_000)
        };
        open_ms = if own.is_parked { open_ms } else { now_ms + STEP_MS };
        let is_slow = seen.tests.iter().take_while(|(_, test)| test.commit_ms >= 300).count() > 1;
        let is_tried = (own.is_parked || is_slow) && fates.iter().all(|fate| fate.is_running);
        let times = [0, 1, 2].map(|step| [from(step + 1), from(step + 2)]);
        longest_calm_ms = longest_calm_ms.max(now_ms - calm_since_ms);
        judge.complaints = Complaints {
            longest_calm: Duration::from_millis(longest_calm_ms),
            worked_until: Duration::from_millis(worked_ms),
            ..found
        };
        judge.cpu_trial = (now, fates.map(|fate| Some(fate.cpu_share)));
        judge.link_trial = (now, is_tried.then(|| LinkTrial::of(times)));
        judge.peer_answered = if own.test.peers == Some(0.0) { Time::default() } else { now };
        judge.parked_since = own.is_parked.then(|| time(open_ms));
        judge.relays =
            own.is_relayed.then(|| Relays { is_moving: own.is_mending, ..Relays::default() });
        if let Some(ended) = hearing.take_if(|(end, _)| now >= *end) {
            judge.hearing = ended;
        }
        if hearing.is_none() && judge.poll_trial(now) == Some(HostTrial::Hearing) {
            hearing = Some((now + 2 * HEARING, luck.hear(&fates, active)));
        }
        if let Some(decision) = place(now, active, Some(turn), &judge.judge(now)).lease {
            (hosts[active].starts_at_ms, hearing) = (now_ms + 500, None);
            (active, since_ms) = (decision.to.unwrap_or(active), now_ms);
            (calm_since_ms, longest_calm_ms, worked_ms) = (now_ms, 0, 0);
            takeovers.push(takeover(Cause::Unreachable, now_ms + fates[active].clock_error_ms));
            yields.push((now_ms - CALM_MS, active));
        }
    }
    yields
}

pub fn takeover(cause: Cause, at_unix_ms: u64) -> Takeover {
    Takeover {
        epoch: Epoch(1),
        host: String::new(),
        holder: HolderId([0; 8]),
        after: Default::default(),
        cause,
        at_unix_ms,
        outage_ms: None,
        memory_survived: true,
    }
}
