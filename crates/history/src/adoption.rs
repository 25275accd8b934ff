//! When the log adopts a step of folding. The active asks the hosts afresh each time, and keeps no answer.

use serde::{Deserialize, Serialize};

use crate::archive::Archive;
use crate::manifest::Folded;
use crate::state::{Adopted, Change, History};

/// How far a host has got with the step that is due.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// It cannot do it now, as while it copies.
    Unable,
    /// It is at it, or will be at once.
    Willing,
    /// It has synced every file of the new manifest.
    Done(Adopted),
}

/// What a host says of its runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoldReport {
    /// The root of the log's manifest, if it has every file of that.
    pub holds: Option<[u8; 32]>,
    /// Its next step.
    pub progress: Progress,
}

impl Archive {
    /// This host's report, given how its last step went. It looks at the disk, which may have been emptied.
    pub fn fold_report(&self, history: &History, last: Progress) -> FoldReport {
        let holds = |folded: Result<Folded, _>| folded.is_ok_and(|it| self.holds_whole(&it));
        let is_whole = holds(self.folded(history));
        let holds_step = |step: &Adopted| {
            self.shelf().holds(&step.manifest)
                && holds(Folded::read(&step.manifest, history, self.shelf()))
        };
        let progress = match last {
            _ if !is_whole => Progress::Unable,
            Progress::Done(step) if step.previous != history.manifest_root() => Progress::Willing,
            Progress::Done(step) if !holds_step(&step) => Progress::Willing,
            last => last,
        };
        FoldReport { holds: history.manifest_root().filter(|_| is_whole), progress }
    }
}

impl History {
    /// What it would be with `step` adopted.
    pub fn after(&self, step: &Adopted) -> Self {
        let mut after = self.clone();
        after.adopt(step.clone());
        after
    }

    /// The step that the hosts' reports allow, and how many hosts hold it. **One host is enough only if
    /// another machine takes the files.** While `is_patient`, it waits for each that is willing.
    pub fn agreed_step(
        &self,
        reports: &[Option<FoldReport>],
        is_patient: bool,
    ) -> Option<(Adopted, usize)> {
        let progress = || reports.iter().flatten().map(|report| &report.progress);
        let done = Vec::from_iter(progress().filter_map(|progress| match progress {
            Progress::Done(step) if step.previous == self.manifest_root() => Some(step),
            _ => None,
        }));
        let with_hosts =
            |step: &&Adopted| ((*step).clone(), done.iter().filter(|it| *it == step).count());
        let (step, hosts) =
            done.iter().map(with_hosts).find(|(_, hosts)| 2 * hosts > done.len())?;
        let is_any_due = progress().filter(|it| **it != Progress::Unable).count() > done.len();
        // A host that missed the conversion would need room for both forms of the whole history.
        let waits = self.unconverted_segments() > 0 && done.len() < reports.len();
        (!(waits || is_patient && is_any_due)).then_some((step, hosts))
    }

    /// Moves the [base](Self::base), if every host holds a later manifest.
    pub fn next_base(&self, reports: &[Option<FoldReport>]) -> Option<Change> {
        let holds = |it: &Option<FoldReport>| {
            it.as_ref().is_some_and(|it| it.holds == self.manifest_root())
        };
        (self.base() < self.folded() && reports.iter().all(holds))
            .then(|| Change::Based(self.folded()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Entry;
    use crate::manifest::Segments;
    use crate::run::Memory;

    fn sealed(mut history: Option<History>) -> History {
        for _ in 0..8 {
            let entry = Entry::RetiredHtlc { channel: 0, htlc: vec![0; 1 << 20] };
            History::apply(&mut history, Change::Add(entry));
        }
        let mut history = history.unwrap();
        history.begin_folding();
        history
    }

    fn new() -> History {
        let mut history = History::default();
        history.begin_folding();
        sealed(Some(history))
    }

    fn step(variant: u64, previous: Option<[u8; 32]>) -> Adopted {
        Adopted { previous, manifest: Memory::default().add::<Segments>(variant, 8, []) }
    }

    /// `a` and `b` have made different manifests, and `o` one from an older. `w` is willing, `u` unable.
    fn hosts_agreeing(history: &History, hosts: &str, is_patient: bool) -> Option<usize> {
        let reports = Vec::from_iter(hosts.chars().map(|host| {
            let progress = match host {
                'a' => Progress::Done(step(1, None)),
                'b' => Progress::Done(step(2, None)),
                'o' => Progress::Done(step(1, Some([1; 32]))),
                'w' => Progress::Willing,
                'u' => Progress::Unable,
                _ => return None,
            };
            Some(FoldReport { holds: None, progress })
        }));
        let (agreed, hosts) = history.agreed_step(&reports, is_patient)?;
        assert_eq!(agreed, step(1, None));
        Some(hosts)
    }

    #[test]
    fn a_step_waits_a_while_for_a_willing_host_and_needs_most_of_those_that_are_done() {
        let history = new();
        for (hosts, patient, impatient) in [
            ("aaa", Some(3), Some(3)),
            ("aaw", None, Some(2)),
            ("aao", None, Some(2)),
            ("aau", Some(2), Some(2)),
            ("a-a", Some(2), Some(2)),
            ("baa", Some(2), Some(2)),
            ("a--", Some(1), Some(1)),
            ("ab-", None, None),
            ("ooo", None, None),
        ] {
            let agreeing = [true, false].map(|it| hosts_agreeing(&history, hosts, it));
            assert_eq!(agreeing, [patient, impatient], "{hosts}");
        }
    }

    #[test]
    fn the_conversion_waits_for_every_host() {
        let history = sealed(Some(History::default()));
        let agreeing =
            ["aaa", "aab", "aaw", "aau", "aa-"].map(|it| hosts_agreeing(&history, it, false));
        assert_eq!(agreeing, [Some(3), Some(2), None, None, None]);
    }

    #[test]
    fn a_step_from_another_manifest_changes_nothing() {
        let history = new().after(&step(1, None));
        assert_eq!(history.folded(), 8);
        assert!(history.after(&step(2, None)) == history);
    }

    #[test]
    fn the_base_moves_only_once_every_host_holds_the_logs_manifest() {
        let history = new().after(&step(1, None));
        let report = |holds| Some(FoldReport { holds, progress: Progress::Willing });
        let whole = report(history.manifest_root());
        let bases = [whole.clone(), report(Some([1; 32])), report(None), None]
            .map(|third| history.next_base(&[whole.clone(), whole.clone(), third]));
        assert_eq!(bases, [Some(Change::Based(8)), None, None, None]);
    }
}
