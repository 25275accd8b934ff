//! The values that a workload's fields may take.

use std::ops::RangeInclusive;

use super::{PeerClass, Workload};

type Checked = Result<(), String>;

const SHARE: RangeInclusive<f64> = 0.0..=1.0;
/// Up to a week.
const SECONDS: RangeInclusive<f64> = 0.0..=604_800.0;
const PERIOD: RangeInclusive<f64> = 0.001..=1e9;
const MILLISECONDS: RangeInclusive<f64> = 0.0..=1e9;
const RATE: RangeInclusive<f64> = 0.0..=1e6;
const MOST_CHANNELS: f64 = 1e6;
/// The record keeps every attempt in memory.
const MOST_ATTEMPTS: f64 = 5e7;
/// Shares written with few digits, such as three of 0.333, still add up.
const ROUNDING: f64 = 0.005;

pub fn check(workload: &Workload) -> Checked {
    within("duration_s", workload.duration_s, 0.001..=*SECONDS.end())?;
    within("drain_s", workload.drain_s, SECONDS)?;
    within("warm_up_s", workload.warm_up_s, SECONDS)?;
    if workload.floating_address.is_some() && workload.hosts.entry.is_some() {
        return Err("floating_address cannot stand beside the hosts' entry".into());
    }
    let age = workload.age.unwrap_or_default();
    within("age.attempts", age.attempts as f64, 0.0..=1e11)?;
    within("age.closed_channels", age.closed_channels as f64, 0.0..=1e8)?;
    check_peers(workload)?;
    check_phases(workload)?;
    check_popularity(workload)?;

    let during_load = 0.0..=workload.duration_s;
    for fault in &workload.faults {
        within("a fault's at_s", fault.at_s, during_load.clone())?;
        if let Some(id) =
            fault.target.machine().filter(|id| !workload.hosts.members().contains(*id))
        {
            return Err(format!("a fault's target is {id}, which needs `arbiters = 2` in [hosts]"));
        }
    }
    for cheats in &workload.cheats {
        within("a cheat's at_s", cheats.at_s, during_load.clone())?;
        within("a cheat's states_back", cheats.states_back as f64, 1.0..=u64::MAX as f64)?;
        let of_class = workload.cheats.iter().filter(|other| other.class == cheats.class);
        let cheaters = of_class.map(|other| other.peers as f64).sum();
        let peers = class(workload, &cheats.class)?.count as f64;
        within("the number of a class's peers that cheat", cheaters, 0.0..=peers)?;
    }
    workload.expect.iter().try_for_each(|(field, limit)| {
        let range = if field.is_share() { SHARE } else { 0.0..=f64::INFINITY };
        within(&field.to_string(), *limit, range)
    })
}

fn check_peers(workload: &Workload) -> Checked {
    for (index, class) in workload.peers.iter().enumerate() {
        if workload.class_index(&class.class) != index {
            return Err(format!("two classes of peers are named {:?}", class.class));
        }
        check_class(class).map_err(|error| format!("in the class {:?}, {error}", class.class))?;
    }
    let sum = |field: fn(&PeerClass) -> usize| workload.peers.iter().map(|c| field(c) as f64).sum();
    within("the number of peers", sum(|class| class.count), 2.0..=MOST_CHANNELS)?;
    within("the number of channels", sum(|class| class.channels), 2.0..=MOST_CHANNELS)?;
    adds_up_to_one("the send weights", workload.peers.iter().map(|class| class.send_weight))?;
    adds_up_to_one("the receive weights", workload.peers.iter().map(|class| class.receive_weight))
}

fn check_class(class: &PeerClass) -> Checked {
    let (most_channels, most_weight) = if class.count == 0 { (0.0, 0.0) } else { (1e6, 1.0) };
    within("channels", class.channels as f64, class.count as f64..=most_channels)?;
    within("send_weight", class.send_weight, 0.0..=most_weight)?;
    within("receive_weight", class.receive_weight, 0.0..=most_weight)?;
    within("rtt_ms", class.rtt_ms, MILLISECONDS)?;
    within("jitter_ms", class.jitter_ms, MILLISECONDS)?;
    within("non_dialable_share", class.non_dialable_share, SHARE)?;
    within("loss_share", class.loss_share, SHARE)?;
    within("ignores_icmp_share", class.ignores_icmp_share, SHARE)?;
    within("max_htlcs", class.max_htlcs.into(), 1.0..=picket_peers::MAX_HTLCS.into())?;
    within("silence_timeout_s", class.silence_timeout_s, PERIOD)?;
    if let Some(churn) = &class.churn {
        within("churn.share", churn.share, SHARE)?;
        within("churn.silent_share", churn.silent_share, SHARE)?;
    }
    if let Some(slow) = &class.slow_read {
        within("slow_read.share", slow.share, SHARE)?;
        within("slow_read.bytes_per_s", slow.bytes_per_s, 0.0..=1e12)?;
    }
    Ok(())
}

fn check_phases(workload: &Workload) -> Checked {
    within("blinded_share", workload.payments.blinded_share, SHARE)?;
    let (mut start, mut attempts) = (0.0, 0.0);
    for phase in &workload.phases {
        within("a phase's until_s", phase.until_s, start + 1e-3..=workload.duration_s)?;
        let last_rate = phase.ramp_to_per_s.unwrap_or(phase.rate_per_s);
        within("rate_per_s", phase.rate_per_s, RATE)?;
        within("ramp_to_per_s", last_rate, RATE)?;
        let length = phase.until_s - start;
        attempts += (phase.rate_per_s + last_rate) / 2.0 * length;
        if let Some(burst) = &phase.burst {
            let every = burst.every_s.unwrap_or(length);
            within("burst.spread_ms", burst.spread_ms, MILLISECONDS)?;
            within("burst.every_s", every, PERIOD)?;
            attempts += burst.size as f64 * (length / every).ceil();
        }
        let (fail, probe) = workload.shares(phase);
        within("fail_share", fail, SHARE)?;
        within("probe_share", probe, SHARE)?;
        within("fail_share plus probe_share", fail + probe, 0.0..=1.0 + ROUNDING)?;
        start = phase.until_s;
    }
    if start != workload.duration_s {
        return Err(format!("the last phase must end at duration_s, but ends at {start}"));
    }
    within("the number of attempts", attempts, 0.0..=MOST_ATTEMPTS)
}

fn check_popularity(workload: &Workload) -> Checked {
    let popularity = &workload.popularity;
    within("zipf", popularity.zipf, 0.0..=100.0)?;
    popularity.move_every_s.map_or(Ok(()), |every| within("move_every_s", every, PERIOD))?;
    let Some(hot) = &popularity.hot_set else { return Ok(()) };
    within("hot_set.share", hot.share, SHARE)?;
    let channels = class(workload, &hot.class)?.channels as f64;
    within("hot_set.channels", hot.channels as f64, 1.0..=channels)
}

fn class<'a>(workload: &'a Workload, name: &str) -> Result<&'a PeerClass, String> {
    let class = workload.peers.iter().find(|class| class.class == name);
    class.ok_or_else(|| format!("no class of peers is named {name:?}"))
}

fn within(field: &str, value: f64, range: RangeInclusive<f64>) -> Checked {
    picket_testbed::within(field, value, range).map(drop)
}

pub fn adds_up_to_one(what: &str, shares: impl Iterator<Item = f64>) -> Checked {
    let sum: f64 = shares.sum();
    let error = || format!("{what} add up to {sum}, and must add up to 1");
    ((sum - 1.0).abs() <= ROUNDING).then_some(()).ok_or_else(error)
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("example.toml");

    #[test]
    fn each_mistake_is_named() {
        for (right, wrong, named) in [
            ("seed = 1", "seed = 1\nspeed = 2", "unknown field `speed`"),
            ("count = 4\n", "count = 4\ncolour = 1\n", "unknown field `colour`"),
            ("{ exp = 50 }", "{ exp = 50 }\n[expect]\nfun = 1", "`fun`"),
            ("{ exp = 50 }", "{ pareto = 50 }", "`pareto`"),
            ("count = 4\n", "count = 4\nloss_share = 1.5\n", "loss_share is 1.5"),
            ("count = 4\n", "count = 4\nignores_icmp_share = -1\n", "ignores_icmp_share is -1"),
            ("count = 4\n", "count = 4\nmax_htlcs = 0\n", "max_htlcs is 0"),
            ("count = 4\n", "count = 4\nmax_htlcs = 484\n", "max_htlcs is 484"),
            ("channels = 12", "channels = 3", "channels is 3"),
            ("until_s = 100", "until_s = 90", "must end at duration_s"),
            ("rate_per_s = 20", "rate_per_s = nan", "rate_per_s is NaN"),
            ("rate_per_s = 20", "rate_per_s = 900_000", "the number of attempts"),
            ("fail_share = 0.3", "fail_share = 0.9", "fail_share plus probe_share"),
            ("\"leaf\"", "\"hub\"", "two classes"),
            ("send_weight = 0.5", "send_weight = 0.4", "the send weights"),
        ] {
            let error = EXAMPLE.replace(right, wrong).parse::<Workload>().unwrap_err().to_string();
            assert!(error.contains(named), "{wrong}: {error}");
        }
    }

    #[test]
    fn each_mistake_about_the_hosts_is_named() {
        for (wrong, named) in [
            ("expect = { connections_ended_share = 2 }", "must be from 0 to 1"),
            ("hosts = { entry = 'own', translated = true }", "translated needs"),
            ("hosts.entry = 'bgp'", "`routed`"),
            ("hosts.entry = 'own'\nfloating_address = false", "cannot stand beside"),
            ("hosts = { entry = 'own', move_s = 1 }", "move_s needs"),
            ("hosts = { entry = 'routed', move_s = -1 }", "move_s is -1"),
            ("hosts.rtt_ms = [1, 2]", "rtt_ms lists 2"),
            ("hosts.rtt_ms = [1, nan, 2]", "rtt_ms is NaN"),
            ("hosts.rtt_ms = 'far'", "rtt_ms must be one number, or three"),
            ("hosts.mbit_s = 0", "mbit_s is 0"),
            ("hosts.sync_ms = inf", "sync_ms is inf"),
            ("hosts.cores = 0", "cores is 0"),
            ("hosts.zone = 1", "unknown field `zone`"),
            ("hosts.arbiters = 1", "must be 0 or 2"),
            ("hosts.arbiter_rtt_ms = 80", "needs `arbiters = 2`"),
            ("age.attempts = 200_000_000_000", "age.attempts is 2"),
            ("warm_up_s = -1", "warm_up_s is -1"),
            (
                "faults = [{ at_s = 1, target = 'active', action = 'lose_packets', from = 'all' }]",
                "needs `share`",
            ),
            (
                "faults = [{ at_s = 1, target = 'active', action = 'kill', share = 1 }]",
                "takes no `share`",
            ),
            ("age.years = 1", "unknown field `years`"),
        ] {
            let error = format!("{wrong}\n{EXAMPLE}").parse::<Workload>().unwrap_err().to_string();
            assert!(error.contains(named), "{wrong}: {error}");
        }
    }

    #[test]
    fn a_fault_may_name_an_arbiter_only_if_there_are_any() {
        let with = |count| {
            let fault = "[[faults]]\nat_s = 1\naction = 'kill'\ntarget.host = 4";
            format!("hosts.arbiters = {count}\n{EXAMPLE}\n{fault}").parse::<Workload>()
        };
        with(2).unwrap();
        assert!(with(0).unwrap_err().to_string().contains("needs `arbiters = 2`"));
    }

    #[test]
    fn a_file_saved_on_windows_works() {
        let text = format!("\u{feff}{}", EXAMPLE.replace('\n', "\r\n"));
        assert_eq!(text.parse::<Workload>().unwrap().channels(), 52);
    }
}
