//! Reads a copy of a member's disk, and leaves it as it is.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use picket_config::Config;
use picket_consensus::Image;

use super::log::Log;
use super::view::View;
use super::watch::Watch;
use super::{Folder, Trouble, image};

/// What a copy holds of the node's log.
pub struct Salvage {
    /// The keys and values.
    pub pairs: BTreeMap<String, Vec<u8>>,
    /// Why they lack some or all of the entries since its image.
    pub damage: Option<String>,
}

/// Reads `store`, which is a copy of that folder of any of this cluster's machines.
pub fn salvage(config: &Config, store: &Path) -> Result<Salvage> {
    let config = config.member();
    let as_of = |id| Folder { store: store.into(), ..Folder::as_of(&config, id) };
    let folders = Vec::from_iter(config.members().iter().map(as_of));
    let path = folders[0].image();
    let exists = path.try_exists().with_context(|| format!("cannot read {}", path.display()))?;
    let is_etcds = !exists && store.join("etcd").exists();
    ensure!(!is_etcds, "it is of Picket 0.3.0 or earlier; give its node/channels.json as a list");
    ensure!(exists, "there is no file {}", path.display());
    let is_ours = |it: &Result<_, _>| !matches!(it, Err(Trouble::Foreign(_)));
    let image = match folders.iter().map(image::load).find(is_ours) {
        Some(image) => image.map_err(|trouble| anyhow!(cause(trouble)))?,
        None => bail!("its store is another node's, or a later release's"),
    };
    let (image, damage) = match replay(&folders[0], image.clone()) {
        Ok(latest) => latest,
        Err(trouble) => (image, Some(cause(trouble))),
    };
    let keys = picket_log::keys::watched();
    let pairs = image.pairs(&keys).map(|pair| pair.map(|(key, value)| (key.into(), value.into())));
    Ok(Salvage { pairs: pairs.collect::<Result<_, _>>()?, damage })
}

fn cause(trouble: Trouble) -> String {
    match trouble {
        Trouble::Io(error) => format!("cannot read store/raft, or copy it to $TMPDIR: {error}"),
        damage => format!("its store is damaged: {damage}"),
    }
}

/// raft-engine mends and extends the files that it opens, so it is given copies.
fn replay(folder: &Folder, image: Image) -> Result<(Image, Option<String>), Trouble> {
    let scratch = tempfile::tempdir()?;
    for entry in fs::read_dir(folder.log())? {
        let entry = entry?;
        let mut copy = File::create(scratch.path().join(entry.file_name()))?;
        io::copy(&mut File::open(entry.path())?, &mut copy)?;
    }
    let log = Log::open(scratch.path(), View::default(), 0)?;
    let lost = Watch::count(folder)?.saturating_sub(log.appends());
    let damage = (lost > 0).then(|| format!("store/raft/log lacks its last {lost} writes"));
    Ok((log.load(image)?.replayed()?, damage))
}
