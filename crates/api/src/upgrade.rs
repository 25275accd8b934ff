//! The cluster's format level is raised only once every process reads the new one.

use picket_format::Level;

use crate::instance::ARBITER;
use crate::proto::picket::Host;

/// Names each process that keeps the cluster from this release's level.
pub fn obstacles(hosts: &[Host]) -> Vec<String> {
    let of_host = |host: &Host| {
        let services = [
            ("picket-node", host.role != "unreachable", host.reads_level),
            ("picket-store", host.store != "unreachable", host.store_reads_level),
        ];
        let services = services.into_iter().skip((host.role == ARBITER).into());
        Vec::from_iter(services.map(|(service, answers, reads)| {
            let why = if answers { "runs an older release" } else { "does not answer" };
            (!is_newest(reads)).then(|| format!("{service} on {} {why}", host.name))
        }))
    };
    hosts.iter().flat_map(of_host).flatten().collect()
}

/// Tells the operator, in the active's row, when only the last step of an upgrade is left.
pub fn remind(hosts: &mut [Host]) {
    if obstacles(hosts).is_empty() {
        let is_due = |host: &&mut Host| host.role == "active" && !is_newest(host.format_level);
        let reminder =
            "every host is upgraded; run `picket upgrade finish` once you will not go back";
        hosts.iter_mut().filter(is_due).for_each(|host| host.warnings.push(reminder.into()));
    }
}

fn is_newest(level: u32) -> bool {
    level >= Level::NEWEST.number().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn upgraded() -> [Host; 3] {
        [("host-1", "active"), ("host-2", "standby"), ("host-3", "standby")].map(|(name, role)| {
            let (name, role, newest) = (name.into(), role.into(), Level::NEWEST.number().into());
            Host {
                name,
                role,
                format_level: 1,
                reads_level: newest,
                store_reads_level: newest,
                ..Host::default()
            }
        })
    }

    #[test]
    fn each_process_that_is_older_or_silent_is_named() {
        let mut hosts = upgraded();
        assert_eq!(obstacles(&hosts), [""; 0]);
        hosts[0].store_reads_level = 1;
        hosts[1].reads_level = 0;
        (hosts[2].store, hosts[2].store_reads_level) = ("unreachable".into(), 0);
        let expected = [
            "picket-store on host-1 runs an older release",
            "picket-node on host-2 runs an older release",
            "picket-store on host-3 does not answer",
        ];
        assert_eq!(obstacles(&hosts), expected);
    }

    #[test]
    fn the_reminder_stands_only_while_the_command_would_raise_the_level() {
        let reminders = |change: fn(&mut Host)| {
            let mut hosts = upgraded();
            change(&mut hosts[0]);
            remind(&mut hosts);
            hosts.map(|host| host.warnings.len())
        };
        assert_eq!(reminders(|_| {}), [1, 0, 0]);
        assert_eq!(reminders(|host| host.reads_level = 1), [0; 3]);
        assert_eq!(reminders(|host| host.format_level = host.reads_level), [0; 3]);
    }
}
