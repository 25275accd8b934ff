//! What `picket status` concludes: whether a machine may be taken away, and when a disk will fill.

use crate::proto::picket::{Cluster, Host};

const HOUR_S: u64 = 60 * 60;
const DAY_S: u64 = 24 * HOUR_S;

pub fn lines(cluster: &Cluster) -> impl Iterator<Item = String> {
    disk(&cluster.hosts).into_iter().chain([next_machine(cluster)])
}

fn names(cluster: &Cluster, is_such: fn(&&Host) -> bool) -> Option<String> {
    let such = cluster.hosts.iter().chain(&cluster.arbiters).filter(is_such);
    Some(Vec::from_iter(such.map(|it| it.name.as_str())).join(", ")).filter(|it| !it.is_empty())
}

fn lacking(cluster: &Cluster) -> Option<String> {
    names(cluster, |it| it.protects == Some(false) || it.role == "unreachable")
}

/// Whether all machines may go down together, by the `cluster` as it was before a stop.
pub fn shutdown(cluster: &Cluster) -> String {
    lacking(cluster).map_or("its hosts may be shut down".into(), mend_first)
}

/// The same by a `cluster` that is stopped. No host then counts as whole, so only a silent one shows.
pub fn shutdown_if_stopped(cluster: &Cluster) -> String {
    let is_lacking = |it: &&Host| {
        [&it.role, &it.store].iter().any(|state| *state == "unreachable")
            || it.role == "arbiter" && it.protects == Some(false)
    };
    let otherwise = "its hosts may be shut down, unless the first run named a machine to mend";
    names(cluster, is_lacking).map_or(otherwise.into(), mend_first)
}

fn mend_first(names: String) -> String {
    format!(
        "you should mend {names} before you shut its hosts down. After a restart of all, the store \
         waits for every machine, or for an operator"
    )
}

/// Whether only the active reaches the peers and the chain. A standby may still be restarted then,
/// since that can be its cure.
pub fn has_no_fit_standby(hosts: &[Host]) -> bool {
    let mut eligible = hosts.iter().filter(|it| it.eligible);
    eligible.next().is_some_and(|it| it.role == "active") && eligible.next().is_none()
}

fn next_machine(cluster: &Cluster) -> String {
    match (lacking(cluster), names(cluster, |it| it.protects.is_none())) {
        (Some(names), _) => format!("Touch no other machine yet: wait for {names}."),
        (None, Some(names)) => {
            format!("An older release runs on {names}: ask its /health/standby.")
        }
        (None, None) if has_no_fit_standby(&cluster.hosts) => {
            "Do not restart the active's machine: no standby reaches the peers and the chain."
                .into()
        }
        (None, None) => "It is safe to restart or replace one machine.".into(),
    }
}

fn disk(hosts: &[Host]) -> Option<String> {
    let (left_s, name) =
        hosts.iter().filter_map(|it| Some((it.disk_full_in_s?, &it.name))).min()?;
    let time = match left_s / DAY_S {
        0..2 => format!("about {} h", left_s / HOUR_S),
        days @ 2..3_650 => format!("about {days} days"),
        _ => "over ten years".into(),
    };
    Some(format!("At the recent pace, history fills the first disk, on {name}, in {time}."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_shutdown_is_not_advised_beside_a_machine_that_is_not_whole() {
        let said = |protects| {
            let host = Host { name: "host-3".into(), protects: Some(protects), ..Host::default() };
            shutdown(&Cluster { hosts: vec![host], ..Cluster::default() })
        };
        assert!(
            said(true).contains("may be shut down") && said(false).contains("mend host-3 before")
        );
    }

    #[test]
    fn a_repeated_stop_names_a_machine_that_is_away() {
        let said = |store: &str| {
            let (name, store) = ("host-3".into(), store.into());
            let host = Host { name, store, protects: Some(false), ..Host::default() };
            shutdown_if_stopped(&Cluster { hosts: vec![host], ..Cluster::default() })
        };
        assert!(said("follower").contains("may be shut down"));
        assert!(said("unreachable").contains("mend host-3 before"));
    }

    #[test]
    fn it_is_safe_only_on_the_word_of_every_machine_and_the_fullest_disk_is_named() {
        let said = |change: fn(&mut Cluster)| {
            let machine =
                |name: &str| Host { name: name.into(), protects: Some(true), ..Host::default() };
            let (hosts, arbiters) = (["a", "b", "c"].map(machine).into(), vec![machine("d")]);
            let mut cluster = Cluster { hosts, arbiters, ..Cluster::default() };
            change(&mut cluster);
            Vec::from_iter(lines(&cluster)).join(" ")
        };
        assert!(said(|_| {}).starts_with("It is safe"));
        let alone = said(|it| (it.hosts[0].eligible, it.hosts[0].role) = (true, "active".into()));
        assert!(alone.starts_with("Do not restart the active"));
        assert!(said(|it| it.arbiters[0].protects = Some(false)).ends_with("wait for d."));
        assert!(said(|it| it.hosts[1].protects = None).starts_with("An older release runs on b"));
        let silent =
            said(|it| (it.hosts[1].protects, it.hosts[1].role) = (None, "unreachable".into()));
        assert!(silent.ends_with("wait for b."));
        let filling = said(|it| {
            (it.hosts[0].disk_full_in_s, it.hosts[2].disk_full_in_s) =
                (Some(9 * DAY_S), Some(3 * DAY_S));
        });
        assert!(filling.contains("on c, in about 3 days."), "{filling}");
    }
}
