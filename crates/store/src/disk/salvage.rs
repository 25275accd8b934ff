//! Reads a copy of a member's disk, and leaves it as it is.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use picket_config::Config;
use picket_consensus::Image;

use super::log::Log;
use super::scan::files_in;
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

/// The disks that a copy of `store` has set aside. Releases up to 0.5.0 kept one, unnumbered.
pub fn disks_set_aside(store: &Path) -> Vec<PathBuf> {
    let damaged = store.join("damaged");
    let numbered = fs::read_dir(&damaged).into_iter().flatten().flatten().map(|it| it.path());
    let mut disks =
        Vec::from_iter(numbered.chain([damaged]).filter(|it| it.join("image").exists()));
    disks.sort();
    disks
}

/// Reads `disk`, which is a copy of `store/raft` of any machine that this cluster has had.
pub fn salvage(config: &Config, disk: &Path) -> Result<Salvage> {
    let config = config.member();
    let (store, disk) =
        disk.parent().zip(disk.file_name()).context("it is no folder of a store")?;
    let moved = |folder| Folder { store: store.into(), disk: disk.into(), config: None, ..folder };
    let folders = Vec::from_iter(Folder::of_any_member(&config).map(moved));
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
        let file = File::open(entry.path())?;
        copy_past_errors(
            file.metadata()?.len(),
            |page, at| file.read_exact_at(page, at),
            &mut copy,
        )?;
    }
    let (log, damage) = open_sound_part(scratch.path())?;
    let lost = Watch::count(folder).unwrap_or(0).saturating_sub(log.appends());
    let lacks = (lost > 0).then(|| format!("store/raft/log lacks its last {lost} writes"));
    let (stored, bad_entry) = log.load_sound_part(image)?;
    Ok((stored.replayed()?, bad_entry.or(damage).map(cause).or(lacks)))
}

/// A page that cannot be read becomes garbage, which the log's checksums then find.
fn copy_past_errors(
    bytes: u64,
    read: impl Fn(&mut [u8], u64) -> io::Result<()>,
    copy: &mut impl io::Write,
) -> io::Result<()> {
    const PAGE_BYTES: usize = 4096;
    (0..bytes).step_by(PAGE_BYTES).try_for_each(|offset| {
        let page = &mut [0; PAGE_BYTES][..PAGE_BYTES.min((bytes - offset) as usize)];
        if read(page, offset).is_err() {
            page.fill(0xff);
        }
        copy.write_all(page)
    })
}

/// Cuts the log in `scratch` off before its first damage, and says what that is.
fn open_sound_part(scratch: &Path) -> Result<(Log, Option<Trouble>), Trouble> {
    let mut damage = None;
    loop {
        let view = View::default();
        let findings = view.findings.clone();
        let trouble = match Log::open(scratch, view, 0) {
            Err(trouble @ Trouble::Damaged(_)) => trouble,
            log => return Ok((log?, damage)),
        };
        // raft-engine says where the damage is only in its newest file.
        let Some(newest) = files_in(scratch, "raftlog")?.into_iter().max() else {
            return Err(trouble);
        };
        let bytes = newest.metadata()?.len();
        match findings.end_of(&newest).filter(|end| *end < bytes) {
            Some(end) => File::options().write(true).open(newest)?.set_len(end)?,
            None => fs::remove_file(newest)?,
        }
        damage.get_or_insert(trouble);
    }
}

#[cfg(test)]
mod tests {
    use picket_consensus::{Entry, LogId, Write};

    use super::*;
    use crate::disk::log::STATE;

    #[test]
    fn the_disk_of_any_seat_is_read_whether_or_not_its_file_listed_arbiters() {
        let (root, hosts) =
            (tempfile::tempdir().unwrap(), [1, 2, 3].map(|n| [127, 0, 0, n].into()));
        let args = picket_config::init::Args::regtest(root.path(), hosts, "http://127.0.0.1:1");
        let [config, ..] = picket_config::init::write(&args).unwrap();
        let (id, store) = (&config.cluster.id, root.path().join("copy"));
        for (name, is_ours) in [(format!("{id} with arbiters"), true), ("another".into(), false)] {
            for seat in picket_config::Members::FIVE.iter() {
                let owner = format!("cluster {name}, {seat}");
                let folder =
                    Folder { store: store.clone(), disk: "raft".into(), owner, config: None };
                fs::create_dir_all(folder.raft()).unwrap();
                let (empty, level) = (Image::founded(0, []), picket_format::Level::NEWEST);
                image::write(&folder, &folder.image(), &empty, level, image::Pace::Hurried)
                    .unwrap();
                assert_eq!(salvage(&config, &folder.raft()).is_ok(), is_ours, "{}", folder.owner);
                folder.set_aside("a test").unwrap();
            }
        }
        let aside = disks_set_aside(&store);
        assert_eq!(aside.iter().filter(|disk| salvage(&config, disk).is_ok()).count(), 5);
    }

    #[test]
    fn a_page_that_cannot_be_read_costs_only_that_page() {
        let read =
            |page: &mut [u8], at| (at != 4096).then(|| page.fill(7)).ok_or(io::Error::other("EIO"));
        let mut copy = Vec::new();
        copy_past_errors(9_000, read, &mut copy).unwrap();
        assert!(copy == [vec![7; 4096], vec![0xff; 4096], vec![7; 808]].concat());
    }

    #[test]
    fn a_flipped_bit_costs_only_the_writes_from_there_on() {
        // raft-engine checks the first when it reads the entry, and the second when it opens the file.
        for (spoilt, text) in [(3, &b"entry 03"[..]), (14, STATE)] {
            let root = tempfile::tempdir().unwrap();
            let log = Log::open(root.path(), View::default(), 0).unwrap();
            for index in 1..=20 {
                let (id, (number, hard)) = (LogId { term: 1, index }, Default::default());
                let entries = vec![Entry { id, data: format!("entry {index:02}").into() }];
                log.append(&[Write { number, image: None, entries, hard }]).unwrap();
            }
            drop(log);
            for path in files_in(root.path(), "raftlog").unwrap() {
                let mut bytes = fs::read(&path).unwrap();
                let find = |from: usize, text: &[u8]| {
                    Some(from + bytes[from..].windows(text.len()).position(|it| it == text)?)
                };
                if let Some(at) = find(0, format!("entry {spoilt:02}").as_bytes())
                    .and_then(|entry| find(entry, text))
                {
                    bytes[at] ^= 1;
                    fs::write(path, bytes).unwrap();
                }
            }
            let whole = Log::open(root.path(), View::default(), 0)
                .and_then(|log| log.load(Image::default()));
            assert!(whole.is_err());
            let (log, damage) = open_sound_part(root.path()).unwrap();
            let (stored, bad_entry) = log.load_sound_part(Image::default()).unwrap();
            assert_eq!((stored.entries.len(), damage.or(bad_entry).is_some()), (spoilt - 1, true));
        }
    }
}
