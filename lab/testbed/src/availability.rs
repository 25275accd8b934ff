//! When the faults left the node no way to work. It is derived from the faults alone, so a slow
//! recovery is never excused.

use std::time::Instant;

use picket_kv::Members;

use crate::vouching::{Condition, RECOVERY, Store};
use crate::{Action, Host, Lack, MemberId, Outage, Service, Side, Struck};

pub(crate) fn outages(faults: &[Struck], all: Members, now: Instant) -> Vec<Outage> {
    let edges = faults.iter().flat_map(|struck| {
        [Some(struck.at), struck.ended, struck.ended.map(|ended| ended + RECOVERY)]
    });
    let mut edges: Vec<_> = edges.flatten().filter(|&at| at < now).chain([now]).collect();
    edges.sort();
    edges.dedup();
    let (mut outages, mut members) = (Vec::<Outage>::new(), Store::of(all));
    for &[from, until] in edges.array_windows() {
        let moment =
            Moment { faults: faults.iter().filter(|struck| struck.is_in_force(from)).collect() };
        members.advance(from, |id| moment.condition(id));
        let excepted = members.are_excepted().then_some(Lack::Vouching);
        let Some(lack) = excepted.or_else(|| moment.lack(all)) else { continue };
        match outages.last_mut() {
            Some(last) if last.until == from && last.lack == lack => last.until = until,
            _ => outages.push(Outage { from, until, lack }),
        }
    }
    outages
}

struct Moment<'a> {
    faults: Vec<&'a Struck>,
}

impl Moment<'_> {
    fn on(&self, host: MemberId, service: Service) -> impl Iterator<Item = &Struck> {
        self.faults.iter().copied().filter(move |struck| struck.hits(host, service))
    }

    fn runs(&self, host: MemberId, service: Service) -> bool {
        !self.on(host, service).any(|struck| struck.fault.action.stops())
    }

    /// TCP needs both directions, so either cut counts.
    fn reaches(&self, host: MemberId, service: Service, side: Side) -> bool {
        let mut cuts = self.on(host, service).filter_map(|struck| struck.fault.cut());
        self.runs(host, service) && !cuts.any(|(from, _)| from.includes(side))
    }

    fn condition(&self, host: MemberId) -> Condition {
        let faults = || self.on(host, Service::Store).map(|struck| struck.fault);
        let killed = faults().any(|fault| fault.action.kills());
        let rebooting = !killed && faults().any(|fault| fault.action == Action::Reboot);
        Condition {
            down: !self.reaches(host, Service::Store, Side::Cluster),
            stopped: killed || rebooting,
            lost_parent: faults().any(|fault| fault.ends_supervisor()),
            disk_changed: faults().any(|fault| fault.action.forgets()),
            rebooting,
        }
    }

    fn lack(&self, all: Members) -> Option<Lack> {
        let connected = |&host: &MemberId| self.reaches(host, Service::Store, Side::Cluster);
        let members: Vec<_> = all.iter().filter(connected).collect();
        let can_work = |host| {
            let reaches_store =
                members.contains(&host) || self.reaches(host, Service::Node, Side::Cluster);
            reaches_store && self.reaches(host, Service::Node, Side::Peers)
        };
        if members.len() < all.quorum() {
            Some(Lack::Majority)
        } else {
            (!Host::ALL.map(MemberId::from).into_iter().any(can_work)).then_some(Lack::Instance)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::{Direction, Fault, Target};

    const A: Host = Host::ALL[0];
    const B: Host = Host::ALL[1];
    const C: Host = Host::ALL[2];

    /// Times are in seconds, and the present is second 100.
    fn spans(faults: &[(Target, Action, u64, u64)]) -> Vec<(u64, u64, Lack)> {
        spans_among(Members::THREE, faults)
    }

    fn spans_among(all: Members, faults: &[(Target, Action, u64, u64)]) -> Vec<(u64, u64, Lack)> {
        let start = Instant::now();
        let second = |count| start + Duration::from_secs(count);
        let faults = faults.iter().map(|&(target, action, from, until)| {
            let host = target.machine().expect("the tests name machines");
            let struck = Struck::new(0, Fault::new(target, action, 0.0), vec![host], A);
            Struck { at: second(from), ended: Some(second(until)), ..struck }
        });
        let found = outages(&faults.collect::<Vec<_>>(), all, second(100));
        let count = |at: Instant| (at - start).as_secs();
        found.iter().map(|outage| (count(outage.from), count(outage.until), outage.lack)).collect()
    }

    fn cut(from: Side) -> Action {
        Action::Partition { from, direction: Direction::Inbound }
    }

    #[test]
    fn one_lost_host_and_slow_disks_excuse_nothing() {
        let slow = Action::SlowDisk { sync_ms: 500.0 };
        let faults = [(Target::Host(A), Action::PowerLoss, 1, 9), (Target::Member(B), slow, 1, 9)];
        assert_eq!(spans(&faults), []);
    }

    #[test]
    fn lost_packets_excuse_nothing() {
        let loss = Action::LosePackets { from: Side::All, direction: Direction::Both, share: 0.9 };
        assert_eq!(spans(&[A, B, C].map(|host| (Target::Host(host), loss, 1, 9))), []);
    }

    #[test]
    fn with_arbiters_it_takes_three_failures_to_excuse_anything() {
        let off = |number: u8, from, until| {
            (Target::whole_machine(number.try_into().unwrap()), Action::PowerLoss, from, until)
        };
        let spans = |faults: &[_]| spans_among(Members::FIVE, faults);
        assert_eq!(spans(&[off(1, 1, 90), off(2, 1, 5), off(4, 7, 9), off(3, 11, 20)]), []);
        let three = [off(1, 1, 90), off(4, 1, 90), off(2, 5, 7)];
        assert_eq!(spans(&three), [(5, 7, Lack::Majority), (7, 90, Lack::Vouching)]);
        let after_a_pact = [off(1, 1, 90), off(4, 1, 90), off(2, 65, 67)];
        assert_eq!(spans(&after_a_pact), [(65, 67, Lack::Majority)]);
    }

    #[test]
    fn only_the_overlap_of_two_lost_members_lacks_a_majority() {
        let faults = [
            (Target::Member(A), Action::Freeze, 1, 6),
            (Target::Host(B), cut(Side::Cluster), 4, 9),
        ];
        assert_eq!(spans(&faults), [(4, 6, Lack::Majority)]);
    }

    #[test]
    fn an_instance_needs_both_the_majority_and_the_peers() {
        let mut faults = vec![
            (Target::Instance(A), Action::Kill, 1, 9),
            (Target::Host(B), cut(Side::Peers), 2, 9),
            (Target::Instance(C), cut(Side::Cluster), 3, 9),
        ];
        assert_eq!(spans(&faults), [], "C reaches the store through its own member");
        faults.push((Target::Member(C), Action::Kill, 5, 7));
        assert_eq!(spans(&faults), [(5, 7, Lack::Instance)]);
    }

    #[test]
    fn an_unvouched_member_counts_once_all_three_have_been_up_for_two_seconds() {
        let after_wipe = |at| {
            spans(&[
                (Target::Member(A), Action::WipeDisk, 1, 3),
                (Target::Member(B), Action::Kill, at, 8),
            ])
        };
        assert_eq!(after_wipe(2), [(2, 3, Lack::Majority), (3, 8, Lack::Vouching)]);
        assert_eq!(after_wipe(4), [(4, 8, Lack::Vouching)]);
        assert_eq!(after_wipe(5), []);
    }

    /// A is gone from second 1 to 90, and B suffers `action` for two seconds from `at`.
    fn beside_a_missing_host(target: Target, action: Action, at: u64) -> Vec<(u64, u64, Lack)> {
        spans(&[(Target::Host(A), Action::PowerLoss, 1, 90), (target, action, at, at + 2)])
    }

    #[test]
    fn a_parent_a_reboot_or_a_minute_vouches_for_a_restarted_member() {
        let vouched = |at| vec![(at, at + 2, Lack::Majority)];
        let unvouched = |at| [vouched(at), vec![(at + 2, 90, Lack::Vouching)]].concat();
        let (host, member) = (Target::Host(B), Target::Member(B));
        assert_eq!(beside_a_missing_host(member, Action::Kill, 10), vouched(10));
        assert_eq!(beside_a_missing_host(host, Action::Kill, 10), unvouched(10));
        assert_eq!(beside_a_missing_host(member, Action::WipeDisk, 10), unvouched(10));
        assert_eq!(beside_a_missing_host(host, Action::Reboot, 2), vouched(2));
        assert_eq!(beside_a_missing_host(host, Action::Reboot, 1), unvouched(1));
        assert_eq!(beside_a_missing_host(host, Action::PowerLoss, 60), unvouched(60));
        assert_eq!(beside_a_missing_host(host, Action::PowerLoss, 61), vouched(61));
    }

    #[test]
    fn a_partner_that_goes_down_meanwhile_vouches_for_nobody() {
        let faults = [
            (Target::Host(A), Action::PowerLoss, 1, 90),
            (Target::Host(B), Action::Reboot, 10, 14),
            (Target::Member(C), Action::Freeze, 11, 12),
        ];
        assert_eq!(spans(&faults), [(10, 14, Lack::Majority), (14, 90, Lack::Vouching)]);
    }

    #[test]
    fn a_member_that_a_pact_left_out_cannot_stand_in_until_it_has_recovered() {
        let away_until = |back, next| {
            spans(&[
                (Target::Host(A), cut(Side::Cluster), 1, back),
                (Target::Member(B), Action::Kill, next, 70),
            ])
        };
        assert_eq!(away_until(50, 51), []);
        assert_eq!(away_until(59, 60), [(60, 70, Lack::Vouching)]);
        assert_eq!(away_until(59, 58), [(58, 59, Lack::Majority), (59, 70, Lack::Vouching)]);
        assert_eq!(away_until(59, 61), []);
    }
}
