//! Three hosts in virtual time. Host 0 holds the lease at first.

use std::time::Duration;

use picket_log::{Cause, Epoch, HolderId, Takeover, Time};
use picket_succession::{
    Complaints, LinkTrial, Other, Record, Seen, Situation, Test, decide, hold, long_hold,
};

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
    pub is_relayed: bool,
    pub is_mending: bool,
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
    is_relayed: false,
    is_mending: false,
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
    record: Record,
    /// When each ends, when it began, and what it found.
    under_way: Vec<(u64, u64, Test)>,
    starts_at_ms: u64,
    /// As the active last heard it, and when.
    told: (Option<Seen>, u64),
}

/// The time and the new holder of each yield within `seconds`.
pub fn yields(seconds: u64, fate: impl Fn(At) -> Fate) -> Vec<(u64, usize)> {
    let time = |ms| Time::default() + Duration::from_millis(ms);
    let (mut hosts, mut active, mut since_ms) = (<[Host; 3]>::default(), 0, 0);
    let (mut calm_since_ms, mut longest_calm_ms, mut worked_ms) = (0, 0, 0);
    let (mut takeovers, mut yields, mut open_ms) = (Vec::new(), Vec::new(), 0);
    for now_ms in (0..CALM_MS + 1_000 * seconds).step_by(STEP_MS as usize) {
        let fates = [0, 1, 2].map(|host| match now_ms.checked_sub(CALM_MS) {
            Some(ms) => fate(At { ms, host, is_active: host == active }),
            None => WELL,
        });
        let told =
            hosts.each_ref().map(|host| Other { seen: host.told.0.clone(), ..Other::default() });
        for (index, (host, fate)) in hosts.iter_mut().zip(fates).enumerate() {
            if !fate.is_running || now_ms < host.starts_at_ms {
                (host.record, host.under_way, host.told.0) = Default::default();
                continue;
            }
            let own_ms = now_ms + 150 * index as u64;
            if own_ms.is_multiple_of(500) {
                let others = [1, 2].map(|step| told[(index + step) % 3].clone());
                let presumed = host.record.presumed_share(index == active, &others);
                let peers = presumed.filter(|_| fate.does_first_answer).or(fate.test.peers);
                let test = Test { peers, ..fate.test };
                let is_quick = test.has_source && test.peers.is_none_or(|it| it == 1.0);
                host.under_way.push((now_ms + if is_quick { 0 } else { 950 }, now_ms, test));
            }
            host.under_way.retain(|_| !(fate.is_parked && index == active));
            for (_, began, test) in host.under_way.extract_if(.., |it| it.0 <= now_ms) {
                host.record.add(time(began), test, index == active, false);
            }
            if own_ms.is_multiple_of(400) {
                let seen = host.record.seen(time(now_ms), index != active);
                host.told = (Some(seen), now_ms);
            }
        }
        let (own, ids) = (fates[active], [1, 2].map(|step| (active + step) % 3));
        let (seen, found) = (hosts[active].record.seen(time(now_ms), false), own.complaints);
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
        let is_tried =
            (own.is_parked || seen.has_slow_commits()) && fates.iter().all(|fate| fate.is_running);
        let times = [0, 1, 2].map(|step| [from(step + 1), from(step + 2)]);
        longest_calm_ms = longest_calm_ms.max(now_ms - calm_since_ms);
        let situation = Situation {
            own: seen,
            complaints: Complaints {
                longest_calm: Duration::from_millis(longest_calm_ms),
                worked_until: Duration::from_millis(worked_ms),
                ..found
            },
            others: ids.map(|id| Other {
                seen: hosts[id].told.0.clone(),
                silent_for: Duration::from_millis(now_ms - hosts[id].told.1),
                round_trip: Duration::from_millis(own.test.round_trip_ms.unwrap_or(0).into()),
                cpu_share: Some(fates[id].cpu_share),
            }),
            is_uplink_up: own.test.peers != Some(0.0),
            held_for: Duration::from_millis(now_ms - since_ms),
            hold: hold(&takeovers),
            long_hold: long_hold(&takeovers),
            link_trial: is_tried.then(|| LinkTrial::of(times)),
            parked_for: own.is_parked.then(|| Duration::from_millis(now_ms - open_ms)),
            is_relayed: own.is_relayed,
            is_mending: own.is_mending,
        };
        if let Some(decision) = decide(&situation) {
            hosts[active].starts_at_ms = now_ms + 500;
            (active, since_ms) = (decision.to.map_or(active, |to| ids[to]), now_ms);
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
