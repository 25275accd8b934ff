//! Completes the record from the peers' audit and the lab's own view of the store.

use anyhow::Result;
use picket_testbed::{Host, Outage, Service, Tally};

use super::Clock;
use super::faults::{self, Readings};
use crate::record::{Balances, Books, Record, View};
use crate::units::Span;
use crate::{Cluster, Measure, Msat};

/// Reads every channel from the committed log and from its peer.
pub fn read_books(cluster: &Cluster, clock: Clock) -> Result<Balances> {
    let from = clock.now();
    let both = cluster.committed()?.into_iter().zip(cluster.swarm.channels());
    let channels = cluster.channels.iter().zip(both).map(|(info, (ours, report))| {
        let capacity = Msat::from_sat(info.capacity_sat);
        let node = ours.map_or(View::Unknown, |ours| match ours.pending_htlcs {
            _ if ours.closed => View::Closed,
            0 => View::Idle(Msat(ours.node_msat)),
            _ => View::Busy,
        });
        let peer = match report.peer_balance_msat {
            _ if report.closure.is_some() => View::Closed,
            Some(balance) => View::Idle(capacity.saturating_sub(Msat(balance))),
            None => View::Busy,
        };
        Books { node, peer }
    });
    let channels = channels.collect();
    Ok(Balances { taken: Span::new(from, clock.now()), channels })
}

pub fn complete(
    record: &mut Record,
    cluster: &Cluster,
    readings: Readings,
    clock: Clock,
) -> Result<()> {
    add_timeline(record, cluster, clock);
    add_logs(record, cluster);
    record.entries = readings.entries;

    let peak =
        if record.cutoff().is_some() { readings.usage_at_end } else { cluster.testbed.usage() };
    let (start, end) = (readings.usage_at_start, readings.usage_at_end);
    record.costs.node_cpu =
        end.active_cpu.zip(start.active_cpu).map(|(e, s)| (e - s).as_secs_f64());
    record.costs.store_written_bytes = end.log_bytes - start.log_bytes;
    record.costs.store_framing_bytes = end.framing_bytes - start.framing_bytes;
    record.costs.node_rss_bytes = peak.peak_rss_bytes;
    record.costs.store_bytes = Some(peak.peak_store_bytes);

    let (balances, hosts) = readings
        .before_data_loss
        .unwrap_or_else(|| (read_books(cluster, clock), cluster.testbed.audit()));
    record.balances = balances
        .inspect_err(|error| record.notes.push(format!("the books could not be read: {error:#}")))
        .ok();
    record.costs.messages_on_the_wire = hosts.on_the_wire;
    record.costs.messages_checked = hosts.messages_checked;
    record.costs.early_acks = hosts.early_acks.count;
    record.ineffective.extend(hosts.blind_spots);
    let streams = cluster.testbed.stream_contents();
    record.costs.bytes_compared = streams.bytes_compared;

    let peers = cluster.swarm.audit()?;
    record.costs.signatures_checked = peers.signatures_checked;
    record.breaches.extend([
        (Measure::RevokedBroadcasts, tally(&peers.revoked_broadcasts)),
        (Measure::ConflictingSignatures, tally(&peers.conflicting_signatures)),
        (Measure::InvalidSignatures, tally(&peers.invalid_signatures)),
        (Measure::ConflictingSegments, streams.conflicts),
        (Measure::SupersededMessages, hosts.superseded),
        (Measure::UncommittedMessages, hosts.uncommitted),
    ]);
    for cheat in &mut record.cheats {
        let report = peers.channels[cheat.channel].cheat.as_ref();
        let in_time = report.is_some_and(|report| report.is_punished());
        cheat.punished = cheat.punished.filter(|_| in_time);
    }
    Ok(())
}

fn add_timeline(record: &mut Record, cluster: &Cluster, clock: Clock) {
    let testbed = &cluster.testbed;
    let struck = testbed.faults();
    record.faults = faults::recorded(&struck, clock);
    for struck in &struck {
        let no_effect = struck.no_effect.iter();
        let what = faults::one_strike(struck, clock).describe();
        record
            .ineffective
            .extend(no_effect.map(|why| format!("{what} did not take effect: {why}")));
    }

    let epochs = testbed.epochs();
    let epochs = epochs.iter().map(|epoch| (clock.seconds(epoch.committed_by), epoch.host));
    record.takeovers = epochs.filter(|(at, _)| *at >= 0.0).collect();

    record.routing =
        testbed.routing().into_iter().map(|(at, it)| (clock.seconds(at), it)).collect();
    record.logged_phases = super::watching::logged_phases(cluster, clock);

    for Outage { from, until, lack } in testbed.outages() {
        let (from, until) = (clock.seconds(from), clock.seconds(until));
        record.notes.push(format!("from {from:.2} s to {until:.2} s, {lack}"));
        record.unavailable.push((Span::new(from, until), lack));
    }
    record.notes.extend(testbed.notes());
}

fn add_logs(record: &mut Record, cluster: &Cluster) {
    const LINES: usize = 40;
    for host in Host::ALL {
        for service in [Service::Node, Service::Store] {
            let log = cluster.testbed.log(host, service);
            let lines: Vec<&str> = log.lines().collect();
            let last = &lines[lines.len().saturating_sub(LINES)..];
            record.logs.extend(last.iter().map(|line| format!("{host} {line}")));
        }
    }
}

fn tally(findings: &[picket_peers::Finding]) -> Tally {
    let examples = findings.iter().map(|f| format!("channel {}: {}", f.channel.0, f.detail));
    Tally { count: findings.len() as u64, examples: examples.collect() }
}
