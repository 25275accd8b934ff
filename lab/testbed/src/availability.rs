//! When the faults left the node no way to work. It is derived from the faults alone, so a slow
//! recovery is never excused.

use std::time::Instant;

use crate::{Host, Outage, Service, Side, Struck};

/// A time in which a restarted member ran on a disk that nothing surviving could vouch for.
#[derive(Clone, Copy)]
pub(crate) struct Unvouched {
    pub(crate) host: Host,
    pub(crate) from: Instant,
    /// When it first served a linearizable read.
    pub(crate) until: Option<Instant>,
}

const NO_MAJORITY: &str = "no store majority was running and connected";
const UNVOUCHED: &str = "one member was down, and another had restarted on a disk that nothing \
                         surviving could vouch for";
const NO_INSTANCE: &str = "no running instance could reach both a store majority and the peers";

pub(crate) fn outages(faults: &[Struck], unvouched: &[Unvouched], now: Instant) -> Vec<Outage> {
    let fault_edges = faults.iter().flat_map(|struck| [Some(struck.at), struck.ended]);
    let disk_edges = unvouched.iter().flat_map(|span| [Some(span.from), span.until]);
    let mut edges: Vec<_> =
        fault_edges.chain(disk_edges).flatten().filter(|&at| at < now).collect();
    edges.push(now);
    edges.sort();
    edges.dedup();
    let mut outages: Vec<Outage> = Vec::new();
    for &[from, until] in edges.array_windows() {
        let covers =
            |span: &&Unvouched| span.from <= from && span.until.is_none_or(|end| from < end);
        let moment = Moment {
            faults: faults.iter().filter(|struck| struck.is_in_force(from)).collect(),
            unvouched: unvouched.iter().filter(covers).map(|span| span.host).collect(),
        };
        let Some(reason) = moment.lack() else { continue };
        match outages.last_mut() {
            Some(last) if last.until == from && last.reason == reason => last.until = until,
            _ => outages.push(Outage { from, until, reason }),
        }
    }
    outages
}

struct Moment<'a> {
    faults: Vec<&'a Struck>,
    unvouched: Vec<Host>,
}

impl Moment<'_> {
    fn on(&self, host: Host, service: Service) -> impl Iterator<Item = &Struck> {
        self.faults.iter().copied().filter(move |struck| struck.hits(host, service))
    }

    fn runs(&self, host: Host, service: Service) -> bool {
        !self.on(host, service).any(|struck| struck.fault.action.stops())
    }

    /// TCP needs both directions, so either cut counts.
    fn reaches(&self, host: Host, service: Service, side: Side) -> bool {
        let mut cuts = self.on(host, service).filter_map(|struck| struck.fault.cut());
        self.runs(host, service) && !cuts.any(|(from, _)| from.includes(side))
    }

    fn lack(&self) -> Option<&'static str> {
        let connected = |&host: &Host| self.reaches(host, Service::Store, Side::Cluster);
        let members: Vec<_> = Host::ALL.into_iter().filter(connected).collect();
        let can_work = |host| {
            let reaches_store =
                members.contains(&host) || self.reaches(host, Service::Node, Side::Cluster);
            reaches_store && self.reaches(host, Service::Node, Side::Peers)
        };
        if members.len() < 2 {
            Some(NO_MAJORITY)
        } else if members.len() == 2 && members.iter().any(|host| self.unvouched.contains(host)) {
            Some(UNVOUCHED)
        } else {
            (!Host::ALL.into_iter().any(can_work)).then_some(NO_INSTANCE)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Action, Direction, Fault, Target};

    const A: Host = Host::ALL[0];
    const B: Host = Host::ALL[1];
    const C: Host = Host::ALL[2];

    /// Times are in seconds, and the present is second 100.
    fn spans(
        faults: &[(Target, Action, u64, u64)],
        unvouched: &[(Host, u64, u64)],
    ) -> Vec<(u64, u64, &'static str)> {
        let start = Instant::now();
        let second = |count| start + Duration::from_secs(count);
        let faults = faults.iter().map(|&(target, action, from, until)| {
            let (Target::Instance(host) | Target::Member(host) | Target::Host(host)) = target
            else {
                panic!("the tests name hosts")
            };
            let struck = Struck::new(0, Fault::new(target, action, 0.0), vec![host], A);
            Struck { at: second(from), ended: Some(second(until)), ..struck }
        });
        let unvouched = unvouched.iter().map(|&(host, from, until)| Unvouched {
            host,
            from: second(from),
            until: Some(second(until)),
        });
        let found =
            outages(&faults.collect::<Vec<_>>(), &unvouched.collect::<Vec<_>>(), second(100));
        let count = |at: Instant| (at - start).as_secs();
        found
            .iter()
            .map(|outage| (count(outage.from), count(outage.until), outage.reason))
            .collect()
    }

    fn cut(from: Side) -> Action {
        Action::Partition { from, direction: Direction::Inbound }
    }

    #[test]
    fn one_lost_host_and_slow_disks_excuse_nothing() {
        let slow = Action::SlowDisk { sync_ms: 500.0 };
        let faults = [(Target::Host(A), Action::PowerLoss, 1, 9), (Target::Member(B), slow, 1, 9)];
        assert_eq!(spans(&faults, &[]), []);
    }

    #[test]
    fn only_the_overlap_of_two_lost_members_lacks_a_majority() {
        let faults = [
            (Target::Member(A), Action::Freeze, 1, 6),
            (Target::Host(B), cut(Side::Cluster), 4, 9),
        ];
        assert_eq!(spans(&faults, &[]), [(4, 6, NO_MAJORITY)]);
    }

    #[test]
    fn an_instance_needs_both_the_majority_and_the_peers() {
        let mut faults = vec![
            (Target::Instance(A), Action::Kill, 1, 9),
            (Target::Host(B), cut(Side::Peers), 2, 9),
            (Target::Instance(C), cut(Side::Cluster), 3, 9),
        ];
        assert_eq!(spans(&faults, &[]), [], "C reaches the store through its own member");
        faults.push((Target::Member(C), Action::Kill, 5, 7));
        assert_eq!(spans(&faults, &[]), [(5, 7, NO_INSTANCE)]);
    }

    #[test]
    fn an_unvouched_disk_counts_only_while_another_member_is_down() {
        let faults =
            [(Target::Member(A), Action::WipeDisk, 1, 3), (Target::Member(B), Action::Kill, 2, 8)];
        assert_eq!(spans(&faults, &[(A, 3, 12)]), [(2, 3, NO_MAJORITY), (3, 8, UNVOUCHED)]);
    }
}
