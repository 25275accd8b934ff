//! `connections_ended_share`: how many of the peers' connections a fault cost.

use picket_peers::Disconnect;

use super::Finding;
use crate::record::{Connection, Fault, Record};

pub fn ended_share(record: &Record) -> Finding {
    let covered = record.faults.iter().filter(|fault| record.before_cutoff(fault.at));
    let shares = covered.filter_map(|fault| Some((share_ended_by(record, fault)?, fault.at)));
    let worst = shares.max_by(|a, b| a.0.total_cmp(&b.0));
    let examples = worst.iter().map(|(_, at)| format!("after the fault at {at:.1} s")).collect();
    Finding { value: worst.map(|(share, _)| share), examples }
}

fn share_ended_by(record: &Record, fault: &Fault) -> Option<f64> {
    let (open, ended) = (open_at(record, fault).count(), ended_by(record, fault).count());
    (open > 0).then(|| ended as f64 / open as f64)
}

/// The connections that `fault` cost, each with its peer. A peer may take minutes to notice a dead
/// connection, so each counts until the next fault.
pub fn ended_by(record: &Record, fault: &Fault) -> impl Iterator<Item = (usize, Connection)> {
    let later = record.faults.iter().find(|other| other.asked.at_s > fault.asked.at_s);
    let until = later.map_or(record.end, |later| later.at);
    let ended = open_at(record, fault).filter(move |(_, it)| it.used.until < until);
    ended.filter(|(_, it)| it.end != Some(Disconnect::Departure))
}

fn open_at(record: &Record, fault: &Fault) -> impl Iterator<Item = (usize, Connection)> {
    let by_peer = record.connections.iter().enumerate();
    let all = by_peer.flat_map(|(peer, all)| all.iter().map(move |it| (peer, *it)));
    all.filter(|(_, it)| it.used.contains(fault.at))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::made_up::{self, fault};
    use crate::units::Span;

    #[test]
    fn only_connections_that_were_open_count_and_not_against_a_peer_that_left() {
        let mut record = made_up::record("");
        assert_eq!(ended_share(&record).value, None);
        record.faults = vec![fault(10.0), fault(80.0)];
        let connections = [
            (0.0, 5.0, Disconnect::ByNode),
            (0.0, 11.0, Disconnect::ByNode),
            (0.0, 70.0, Disconnect::Silence),
            (0.0, 12.0, Disconnect::Departure),
            (0.0, f64::INFINITY, Disconnect::ByNode),
            (13.0, 14.0, Disconnect::Replaced),
        ];
        record.connections[0].extend(connections.map(|(from, until, end)| Connection {
            used: Span::new(from, until),
            dialed_by_peer: true,
            end: Some(end),
        }));
        assert_eq!(ended_share(&record).value, Some(0.5));
    }
}
