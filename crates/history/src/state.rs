//! The part of history that lives in the log: what vouches for the rest, and what the hosts' disks do
//! not hold yet.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::entry::{self, Entry};
use crate::run::Run;
use crate::sealed::Sealed;
use crate::segment::{SEGMENT_BYTES, Segment, Tip};

/// If folding falls so far behind, the oldest segments have only the next one to vouch for them.
const MOST_SEALED_BYTES: usize = 1 << 20;

/// A step of [`History`], as the log records it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Remember this.
    Add(Entry),
    /// The hosts hold every segment up to this number, so the log need not.
    Saved(u64),
    /// A checkpoint, until folding begins. Make it with [`History::image`].
    Image(History),
    /// A checkpoint from then on. This and all that follow take level 2.
    FoldingImage(History, Arc<Folding>),
    /// The cluster has reached level 2.
    BeganFolding,
    /// Enough machines hold the next manifest.
    Adopted(Adopted),
    /// All three hosts hold the runs of every segment up to this number.
    Based(u64),
    /// All three hosts have archived the forwards of every segment up to this number.
    Archived(u64),
    /// The operator has given up what cannot be read of the runs with these roots.
    RunsWrittenOff(Vec<[u8; 32]>),
}

impl Change {
    /// Shows each retired HTLC that it carries, with its channel.
    pub fn visit_retired_htlcs(&self, mut visit: impl FnMut(u64, &[u8])) {
        match self {
            Change::Add(Entry::RetiredHtlc { channel, htlc }) => visit(*channel, htlc),
            Change::Image(image) | Change::FoldingImage(image, _) => {
                let carried = image.unsaved.iter().map(Segment::entries).chain([&image.open[..]]);
                carried.for_each(|entries| entry::visit_retired_htlcs(entries, &mut visit));
            }
            _ => {}
        }
    }
}

/// One step of folding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Adopted {
    /// The root of the manifest that it began from. If the log has another, the step changes nothing.
    pub previous: Option<[u8; 32]>,
    /// The manifest that it made.
    pub manifest: Run,
}

/// How far folding has got.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folding {
    /// How many segments there were when it began.
    inherited: u64,
    pub(crate) manifest: Option<Run>,
    base: u64,
    pub(crate) archived: u64,
    pub(crate) written_off: BTreeSet<[u8; 32]>,
    /// The last is the tip's.
    pub(crate) sealed: VecDeque<Sealed>,
    /// Of the segments that are written off, for good, so that their steps always make the same runs.
    lost: BTreeMap<u64, Sealed>,
}

/// How far the log may forget segments, and on whose word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Saving {
    /// Every host holds the segments up to this number.
    Everywhere(u64),
    /// Only a majority does, but the log cannot afford to wait for the rest.
    OnMajority(u64),
}

/// History as of one position in the log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    pub(crate) tip: Tip,
    pub(crate) unsaved: Vec<Segment>,
    /// Shared, since many threads each take a copy of the history several times a second.
    pub(crate) open: Arc<serde_bytes::ByteBuf>,
    /// [`Change::FoldingImage`] stores it beside the rest, whose form is level 1's.
    #[serde(skip)]
    pub(crate) folding: Option<Arc<Folding>>,
}

impl History {
    /// Applies `change`. Until the first image `history` is `None`, and changes are ignored: a
    /// trimmed log starts at some point before an image.
    pub fn apply(history: &mut Option<Self>, change: Change) {
        match (history, change) {
            (history, Change::Image(image)) => *history = Some(image),
            (history, Change::FoldingImage(image, folding)) => {
                *history = Some(Self { folding: Some(folding), ..image });
            }
            (None, _) => {}
            (Some(history), Change::Add(entry)) => history.add(&entry),
            (Some(history), Change::Saved(number)) => {
                history.unsaved.retain(|segment| segment.tip().number > number);
            }
            (Some(history), Change::BeganFolding) => history.begin_folding(),
            (Some(history), Change::Adopted(step)) => history.adopt(step),
            (Some(history), Change::Based(number)) => history.folding_mut().base = number,
            (Some(history), Change::Archived(number)) => history.folding_mut().archived = number,
            (Some(history), Change::RunsWrittenOff(roots)) => {
                history.folding_mut().written_off.extend(roots);
            }
        }
    }

    /// Its checkpoint.
    pub fn image(&self) -> Change {
        let rest = Self { folding: None, ..self.clone() };
        match &self.folding {
            None => Change::Image(rest),
            Some(folding) => Change::FoldingImage(rest, folding.clone()),
        }
    }

    /// Lets it be folded. Its [`image`](Self::image) then takes level 2.
    pub fn begin_folding(&mut self) {
        self.folding_mut();
    }

    pub(crate) fn folding_mut(&mut self) -> &mut Folding {
        let begun = || Folding { inherited: self.tip.number, ..Folding::default() }.into();
        Arc::make_mut(self.folding.get_or_insert_with(begun))
    }

    pub(crate) fn adopt(&mut self, Adopted { previous, manifest }: Adopted) {
        if previous == self.manifest_root() {
            let unfolded = (self.tip.number - manifest.label.last) as usize;
            let folding = self.folding_mut();
            folding.sealed.drain(..folding.sealed.len().saturating_sub(unfolded));
            folding.manifest = Some(manifest);
        }
    }

    pub(crate) fn add(&mut self, entry: &Entry) {
        if let Entry::WrittenOff(loss) = entry
            && let Some(sealed) = self.sealed(loss.segment).cloned()
        {
            self.folding_mut().lost.insert(loss.segment, sealed);
        }
        postcard::to_io(entry, &mut **Arc::make_mut(&mut self.open))
            .expect("writing to memory succeeds");
        if self.open.len() >= SEGMENT_BYTES {
            let segment = Segment::seal(self.tip, &self.open);
            Arc::make_mut(&mut self.open).clear();
            self.tip = segment.tip();
            if let Some(Folding { sealed, .. }) = self.folding.as_mut().map(Arc::make_mut) {
                sealed.push_back(Sealed::of(&segment));
                let mut bytes: usize = sealed.iter().map(Sealed::bytes).sum();
                while bytes > MOST_SEALED_BYTES {
                    bytes -= sealed.pop_front().expect("they have that many bytes").bytes();
                }
            }
            self.unsaved.push(segment);
        }
    }

    /// Whether folding has begun.
    pub fn is_folding(&self) -> bool {
        self.folding.is_some()
    }

    /// How many of the segments from before folding began are still to be folded.
    pub fn unconverted_segments(&self) -> u64 {
        self.folding.as_ref().map_or(0, |it| it.inherited.saturating_sub(self.folded()))
    }

    /// The run that lists all others.
    pub fn manifest(&self) -> Option<&Run> {
        self.folding.as_ref()?.manifest.as_ref()
    }

    /// The hash that names it.
    pub fn manifest_root(&self) -> Option<[u8; 32]> {
        self.manifest().map(|manifest| manifest.root.hash)
    }

    /// The segments up to this number are in runs, and are not read any more.
    pub fn folded(&self) -> u64 {
        self.manifest().map_or(0, |manifest| manifest.label.last)
    }

    /// All three hosts have held the runs of every segment up to this number.
    pub fn base(&self) -> u64 {
        self.folding.as_ref().map_or(0, |folding| folding.base)
    }

    /// What the log knows of that segment, unless its entries are in runs, it is from level 1, or it is far behind.
    pub(crate) fn sealed(&self, number: u64) -> Option<&Sealed> {
        let behind_tip = self.tip.number.checked_sub(number)?;
        let Folding { sealed, lost, .. } = self.folding.as_deref()?;
        sealed.iter().nth_back(behind_tip as usize).or(lost.get(&number))
    }

    /// The last sealed segment.
    pub fn tip(&self) -> Tip {
        self.tip
    }

    /// How many sealed segments the log still carries.
    pub fn unsaved_segments(&self) -> usize {
        self.unsaved.len()
    }

    /// Whether that is one of them.
    pub fn carries(&self, tip: &Tip) -> bool {
        self.unsaved.iter().any(|segment| segment.tip() == *tip)
    }

    /// About the size of its image.
    pub fn image_bytes(&self) -> usize {
        let sealed = self.folding.iter().flat_map(|folding| &folding.sealed).map(Sealed::bytes);
        self.unsaved.len() * SEGMENT_BYTES + self.open.len() + sealed.sum::<usize>()
    }

    /// How many it no longer carries.
    pub fn saved_segments(&self) -> u64 {
        self.tip.number - self.unsaved.len() as u64
    }

    /// What the log may forget, given the tip that each host, this one too, says that it holds. A
    /// majority is enough only if the log carries over `most_unsaved` segments.
    pub fn saving(&self, held: &[Option<Tip>], most_unsaved: usize) -> Option<Saving> {
        let mut numbers: Vec<u64> =
            held.iter().flatten().filter(|tip| self.carries(tip)).map(|tip| tip.number).collect();
        numbers.sort_unstable_by(|a, b| b.cmp(a));
        if numbers.len() == held.len() {
            return numbers.last().copied().map(Saving::Everywhere);
        }
        let majority = numbers.get(held.len() / 2).copied();
        majority.filter(|_| self.unsaved.len() > most_unsaved).map(Saving::OnMajority)
    }
}
