//! What history has said about a channel's revoked commitments. Each source may show another.

use picket_channel::{CommitmentNumber, RetiredHtlc};

/// The one that has waited longest comes first, so that none holds up another for long.
#[derive(Default)]
pub(super) struct Lookups(Vec<Lookup>);

struct Lookup {
    number: CommitmentNumber,
    retired: Vec<RetiredHtlc>,
    /// Whether the answer came from only part of the history, once there is one.
    has_gap: Option<bool>,
    /// Whether the commitment has since shown outputs that nothing explains.
    is_wanted: bool,
}

impl Lookups {
    /// Notes that commitment `number` has outputs that nothing explains.
    pub fn want(&mut self, number: CommitmentNumber) {
        match self.0.iter_mut().find(|it| it.number == number) {
            Some(lookup) => lookup.is_wanted = true,
            None => {
                self.0.push(Lookup { number, retired: Vec::new(), has_gap: None, is_wanted: true })
            }
        }
    }

    pub fn learn(&mut self, number: CommitmentNumber, retired: Vec<RetiredHtlc>, has_gap: bool) {
        let before = self.0.extract_if(.., |it| it.number == number).next().map(|it| it.retired);
        // A host with the only copy of a segment may have gone away since the last answer.
        let retired = before.filter(|it| it.len() > retired.len()).unwrap_or(retired);
        self.0.push(Lookup { number, retired, has_gap: Some(has_gap), is_wanted: false });
    }

    pub fn retain(&mut self, keep: impl Fn(CommitmentNumber) -> bool) {
        self.0.retain(|it| keep(it.number));
    }

    /// The HTLCs of all answers.
    pub fn retired(&self) -> Vec<RetiredHtlc> {
        self.0.iter().flat_map(|it| &it.retired).copied().collect()
    }

    /// The commitments that wait for a first answer.
    pub fn unasked(&self) -> impl Iterator<Item = CommitmentNumber> {
        self.wanted(None)
    }

    /// Those whose answer met a gap and did not explain all.
    pub fn partial(&self) -> impl Iterator<Item = CommitmentNumber> {
        self.wanted(Some(true))
    }

    fn wanted(&self, has_gap: Option<bool>) -> impl Iterator<Item = CommitmentNumber> {
        self.0.iter().filter(move |it| it.is_wanted && it.has_gap == has_gap).map(|it| it.number)
    }
}
