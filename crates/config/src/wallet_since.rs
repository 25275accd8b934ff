//! The height from which a moving node's wallet may have coins.
//!
//! It is kept beside the settings, so that a store which is made anew during the move finds those coins.

use std::fs;
use std::path::PathBuf;

use picket_channel::Height;

use crate::Config;
use crate::learned::{folder_of_copy, replace_file};

impl Config {
    fn wallet_note(&self) -> PathBuf {
        folder_of_copy(&self.path).join("wallet.since")
    }

    /// That height, if it has been noted.
    pub fn wallet_since(&self) -> Option<Height> {
        fs::read_to_string(self.wallet_note()).ok()?.strip_suffix('\n')?.parse().ok().map(Height)
    }

    /// Notes it, unless that has been done.
    pub fn note_wallet_since(&self, height: Height) {
        let (note, text) = (self.wallet_note(), format!("{}\n", height.0));
        if self.wallet_since().is_none()
            && let Err(error) = replace_file(&note, text.as_bytes())
        {
            tracing::warn!(%error, "cannot write {}", note.display());
        }
    }

    /// Forgets it, once the move is live.
    pub fn forget_wallet_since(&self) {
        fs::remove_file(self.wallet_note()).ok();
    }
}
