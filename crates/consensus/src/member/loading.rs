//! A member can vote, follow and lead on the end of its log alone, while the rest of its disk is read.
//!
//! It takes no client's write meanwhile, and is not whole: the rest may yet prove to be damaged.

use picket_kv::Members;

use super::Member;
use crate::{Entry, Image};

/// So many frames' worth are applied at once, so that the member is not taken for dead.
const REPLAYED_FRAMES: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Loading {
    Reading,
    Replaying,
    Done,
}

impl Member {
    /// All that was [unread](crate::Stored::unread) has been read and found sound.
    pub fn handle_loaded(&mut self, image: Image, entries: Vec<Entry>) {
        // A leader may have sent a later image.
        if self.image().at().index == 0 {
            let joined = self.node.mut_store().prepend(image, entries);
            if self.sound(joined).is_none() {
                return;
            }
            self.comparison.note(&self.node.store().applied);
        }
        self.loading = Loading::Replaying;
    }

    /// Whether it has yet to read or apply some of what its disk held.
    pub fn is_loading(&self) -> bool {
        self.loading != Loading::Done
    }

    /// Whether it is to leave or has an image to judge, or no other host that it hears has a state which its log can bring
    /// up to date. No instance calls an arbiter.
    pub fn is_state_awaited(&self) -> bool {
        let base = self.node.store().base();
        let mut hosts = self.reports().filter(|(id, _)| Members::THREE.contains(*id));
        self.leaving.is_some()
            || self.early_image.is_some()
            || !hosts.any(|(_, it)| it.sample.index > 0 && it.standing.last >= base)
    }

    pub(super) fn tick_loading(&mut self) {
        if self.loading == Loading::Replaying {
            self.apply_committed();
            if self.image().at().index >= self.node.raft.raft_log.committed {
                self.loading = Loading::Done;
            }
            self.report_applied();
        }
        let is_ready = !self.is_loading();
        if let Some((leader, term, image)) = self.early_image.take_if(|_| is_ready) {
            self.handle_image(leader, term, image);
        }
    }

    /// How many bytes of entries may be applied in one go.
    pub(super) fn apply_budget(&self) -> u64 {
        if self.is_loading() { REPLAYED_FRAMES * self.settings.frame_bytes } else { u64::MAX }
    }
}
