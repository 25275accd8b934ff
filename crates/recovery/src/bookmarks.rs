//! How far this host has read the chain for each [stray](crate::Strays), so that no takeover reads those
//! blocks again. Without the file it only reads more.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::Result;
use picket_channel::{ChannelKey, Height};

use crate::ChannelList;

/// For each channel, a height below which no block holds anything of it that is left to sweep.
pub struct Bookmarks {
    path: PathBuf,
    /// By the channel's key: where the reading began, and how far it came.
    read: BTreeMap<u64, (u32, u32)>,
    is_saved: bool,
}

impl Bookmarks {
    /// Those that were saved in `folder`, if they can be read.
    pub fn load(folder: &Path) -> Bookmarks {
        let path = folder.join("strays.json");
        let read = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        Bookmarks { path, read: read.unwrap_or_default(), is_saved: true }
    }

    /// Where the reading for a listed channel goes on. Another copy of the list may name an earlier block.
    pub(crate) fn of(&self, list: &ChannelList, key: ChannelKey) -> Height {
        let since = list.channels[&key].since;
        let read = self.read.get(&key.0).filter(|(from, _)| *from <= since.0);
        read.map_or(since, |(_, to)| since.max(Height(*to)))
    }

    /// Notes that no block below `height` matters to the channel, if it is listed.
    pub fn raise(&mut self, list: &ChannelList, key: ChannelKey, height: Height) {
        if let Some(listed) = list.channels.get(&key).filter(|_| self.of(list, key) < height) {
            self.read.insert(key.0, (listed.since.0, height.0));
            self.is_saved = false;
        }
    }

    /// Writes those of the listed channels, if any has moved.
    pub fn save(&mut self, list: &ChannelList) -> Result<()> {
        if !self.is_saved {
            self.read.retain(|key, _| list.channels.contains_key(&ChannelKey(*key)));
            let draft = self.path.with_extension("new");
            fs::write(&draft, serde_json::to_vec(&self.read)?)?;
            fs::rename(draft, &self.path)?;
            self.is_saved = true;
        }
        Ok(())
    }
}
