//! Which tokens in this host's files the cluster has revoked, for a start that has no log yet.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::Config;
use crate::learned::{folder_of_copy, replace_file};

impl Config {
    fn revoked_note(&self) -> PathBuf {
        folder_of_copy(&self.path).join("revoked.tokens")
    }

    /// Their ids, as last noted.
    pub fn revoked_tokens(&self) -> Vec<String> {
        let text = fs::read_to_string(self.revoked_note()).unwrap_or_default();
        text.lines().map(Into::into).collect()
    }

    /// Replaces the note, if it says otherwise.
    pub fn note_revoked_tokens(&self, ids: &[String]) -> Result<()> {
        if self.revoked_tokens() == ids {
            return Ok(());
        }
        let note = self.revoked_note();
        replace_file(&note, ids.join("\n").as_bytes())
            .with_context(|| format!("it cannot write {}", note.display()))
    }
}
