//! What a member's process says about itself, and how that is put to an operator.

use std::fmt;

use picket_config::MemberConfig;
use picket_format::Level;
use picket_kv::{Generation, MemberId, Members, Phase, Roster, Status, Waiting};
use serde::{Deserialize, Serialize};

/// A member whose disk takes this long to sync still follows, but helps to commit nothing.
const STALLED_SYNC_MS: u64 = 5_000;
/// From this on, the disk may be what holds up a member that is behind.
const SLOW_SYNC_MS: u64 = 300;

/// One machine's store member.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Report {
    /// The member's process.
    pub pid: u32,
    /// The highest format level that its program reads.
    pub reads_level: Level,
    /// All of the store's members. 0.6.0 names none.
    pub members: Members,
    /// Which of its seat's machines it runs on.
    pub generation: Generation,
    /// The latest that it knows, if the members have ever changed.
    pub roster: Option<Roster>,
    /// The version of the last one in its log, which may have yet to commit.
    pub logged_version: u32,
    /// The healthy members that it does not hear, once its caller has [compared](Self::note_cuts) the reports.
    pub cut_from: Members,
    /// The witnesses of its pact. 0.6.0 names its one only in `status`.
    pub witnesses: Members,
    /// The member's state, once it has loaded its disk.
    pub status: Option<Status>,
    /// Whether it is still reading its disk, and so takes no client's write.
    pub is_loading: bool,
    /// Whether its state has lasted for a second. Every start passes through a shorter wait.
    pub is_lasting: bool,
    /// Why it cannot load its disk.
    pub problem: Option<String>,
    /// The member whose log contradicts what this one has committed, so that this one has stopped.
    pub contradicted_by: Option<MemberId>,
    /// What was wrong with the disk that it last set aside, until an operator deletes that.
    pub set_aside: Option<String>,
    /// Whether it runs on a virtual machine that would not notice a revert.
    pub lacks_generation_id: bool,
}

impl Report {
    pub(crate) fn own(config: &MemberConfig) -> Self {
        let (members, generation) = (config.members(), config.generation);
        Self {
            pid: std::process::id(),
            reads_level: Level::NEWEST,
            members,
            generation,
            lacks_generation_id: picket_config::misses_reverts(),
            ..Self::default()
        }
    }

    /// Whether the member is a full part of a working quorum.
    pub fn is_healthy(&self) -> bool {
        self.status.as_ref().is_some_and(|it| it.is_healthy() && it.sync_ms < STALLED_SYNC_MS)
    }

    /// Finds the dead links between healthy members. Each looks well while it hears the leader, but the two
    /// cannot make a quorum together.
    pub fn note_cuts<'a>(reports: impl IntoIterator<Item = &'a mut Self>) {
        let healthy = Vec::from_iter(reports.into_iter().filter(|it| it.is_healthy()));
        let all = Members::from_iter(healthy.iter().flat_map(|it| &it.status).map(|it| it.id));
        for report in healthy {
            report.cut_from = report.unheard().filter(|id| all.contains(id));
        }
    }

    /// The other members that it does not hear, once it has loaded its disk.
    pub fn unheard(&self) -> Members {
        let misses =
            |id| self.status.as_ref().is_some_and(|it| id != it.id && !it.hears.contains(&id));
        self.members.filter(misses)
    }

    /// Whether a leader is sending it what it has missed, and its own disk is not what it waits for.
    pub fn is_fetching(&self) -> bool {
        let status =
            self.status.as_ref().filter(|it| !self.is_loading && it.sync_ms < SLOW_SYNC_MS);
        status.is_some_and(|it| it.leader.is_some() && (it.phase != Phase::Whole || it.is_lagging))
    }

    /// Whether it leads.
    pub fn is_leader(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.leader == Some(status.id))
    }

    /// Whether it has read all of its disk, and found no store there.
    pub fn has_empty_disk(&self) -> bool {
        !self.is_loading && self.status.as_ref().is_some_and(|status| status.revision.0 == 0)
    }

    fn has_yet_to_join(&self, status: &Status) -> bool {
        let goal = self.roster.as_ref().map(|it| it.goal.generations[status.id.index()]);
        goal.unwrap_or_default() < self.generation
    }

    /// Why it cannot be part of a quorum.
    pub fn waiting(&self) -> Option<Waiting> {
        self.status.as_ref()?.waiting
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (&self.status, &self.problem) {
            _ if let Some(other) = self.contradicted_by => write!(
                f,
                "stopped: its disk and {other}'s hold different histories. Delete neither; compare \
                 them with `picket store head`, and see \"Two histories\" in the runbooks"
            )?,
            (Some(_), _)
                if self.set_aside.is_some() && self.waiting() == Some(Waiting::NotFounded) =>
            {
                f.write_str(
                    "waiting: no member has a store. Do not run `picket store init`, and delete \
                     nothing: see \"A damaged disk\" in the runbooks",
                )?;
            }
            (Some(status), _) if self.has_yet_to_join(status) => f.write_str(
                "waiting: it is no member yet. The `picket members` command that wrote its folder makes it one",
            )?,
            (Some(status), _) => f.write_str(&describe(self, status))?,
            (None, Some(problem)) => write!(f, "failed: {problem}")?,
            (None, None) => f.write_str("loading its disk")?,
        }
        if self.is_loading {
            f.write_str(", still reading its disk")?;
        }
        match &self.set_aside {
            Some(reason) => write!(f, "; store/damaged holds a disk that was set aside: {reason}"),
            None => Ok(()),
        }
    }
}

/// `first` and the `rest`, as in a sentence, and whether they are several.
fn names(first: MemberId, rest: Members) -> (String, bool) {
    let names = Vec::from_iter(rest.with(first).iter().map(|id| id.to_string()));
    (names.join(" and "), names.len() > 1)
}

fn describe(report: &Report, status: &Status) -> String {
    let state = match (status.waiting, status.phase) {
        // `confirm` is refused for a disk that has seen no election.
        (Some(Waiting::Unvouched { missing }), _) if status.term <= 1 => {
            return format!(
                "waiting: its disk is empty or new, and nothing vouches for the others' while \
                 {missing} is missing. Bring {missing} back, with this host's address in its \
                 `cluster.hosts`. If it is gone for good, see \"Data that is gone\" in the runbooks"
            );
        }
        (Some(waiting), _) => return format!("waiting: {}", advice(report, waiting)),
        (None, Phase::Asking) => "asking the others what its disk must hold",
        (None, Phase::Behind) => "catching up",
        (None, Phase::Whole) if status.leader == Some(status.id) => "leader",
        (None, Phase::Whole) => "voting",
    };
    let notes = [
        (status.leader.is_none(), "no quorum"),
        (status.is_lagging, "behind"),
        (status.sync_ms >= STALLED_SYNC_MS, "disk stalled"),
        (status.is_full, "store full"),
    ];
    let notes = notes.into_iter().filter(|(applies, _)| *applies).map(|(_, note)| note.to_owned());
    let differing = status.differs_from.iter().map(|other| format!("differs from {other}"));
    let cuts = report.cut_from.iter().map(|other| format!("cut off from {other}"));
    let pact = status.pact_with.map(|first| match names(first, report.witnesses) {
        (both, true) => format!("{both} are its witnesses"),
        _ if status.vouches_for.contains(&first) => format!("it and {first} vouch for each other"),
        _ => format!("{first} is its witness"),
    });
    let parts =
        [state.to_owned()].into_iter().chain(notes).chain(differing).chain(cuts).chain(pact);
    parts.collect::<Vec<_>>().join(", ")
}

const RESTARTED: &str =
    "One that has restarted may wait for those still missing, or for your word on its disk";

fn advice(report: &Report, waiting: Waiting) -> String {
    let has_arbiters = report.members.count() > 3;
    let remedy = |absent: &str, are_several, fact, condition| {
        format!(
            "Bring {absent} back. Only if {} powered off{condition}, run `picket store confirm \
             {fact}` on this member's {}. A false word can lose whole channels",
            if are_several { "they are" } else { "it is" },
            if has_arbiters { "machine" } else { "host" }
        )
    };
    match waiting {
        Waiting::Alone if has_arbiters => {
            format!("fewer than two other members answer. Bring all back. {RESTARTED}")
        }
        Waiting::Alone => format!("neither other member answers. Bring both back. {RESTARTED}"),
        Waiting::Unvouched { missing } => {
            let (missing, are_several) = names(missing, report.unheard());
            let condition =
                ", and you know that this disk was not restored, replaced or rolled back";
            let remedy = remedy(&missing, are_several, "disk-not-restored", condition);
            let are = if are_several { "are" } else { "is" };
            format!("nothing vouches for its disk while {missing} {are} missing. {remedy}")
        }
        Waiting::Pact { witness } => {
            let (missing, are_several) = names(witness, report.witnesses);
            let remedy = remedy(&missing, are_several, "witness-is-off", "");
            let (witness, are) = if are_several { ("witnesses", "are") } else { ("witness", "is") };
            format!("its {witness} {missing} {are} missing. {remedy}")
        }
        Waiting::NotFounded => {
            let (count, machine) =
                if has_arbiters { ("five", "machine") } else { ("three", "host") };
            format!(
                "all {count} disks are empty. For a new cluster, run `picket store init` on each {machine}"
            )
        }
        Waiting::DataMissing => "the disks that answer may lack committed writes. Bring back any \
             missing host or disk. If a host's original volume, not a backup, is back and this \
             goes on, restart `picket-store` there. Otherwise read `picket store override --help`"
            .into(),
        Waiting::RosterMissing => {
            "the disks that answer are from before a change of members. Bring \
             back the machines that `picket members` lists, on their newest disks"
                .into()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_advice_or_alert_names_a_dangerous_command_without_its_condition() {
        let other = MemberId::ARBITERS[0];
        let waits = [Waiting::Unvouched { missing: other }, Waiting::Pact { witness: other }];
        let advised = waits.map(|waiting| advice(&Report::default(), waiting));
        let rules = include_str!("../../../monitoring/alerts.yml").split("- alert:");
        let dangerous = [
            "store confirm",
            "store override",
            "picket vouch",
            "clear-halt",
            "write-off",
            "--force",
        ];
        for text in advised.iter().map(String::as_str).chain(rules) {
            let Some(at) = dangerous.iter().filter_map(|it| text.find(it)).min() else { continue };
            assert!(text[..at].contains("Only if") && text.contains("can lose"), "{text}");
            assert_eq!(text.contains("disk-not-restored"), text.contains("not restored"), "{text}");
        }
    }
}
