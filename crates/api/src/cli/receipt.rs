//! The file that the operator keeps during a planned stop. Every change to it is synced.

use std::fs::{self, File, TryLockError};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::statfs::{TMPFS_MAGIC, statfs};
use picket_config::Config;
use picket_log::{Receipt, StopId, Ticket};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

const LONGEST_BYTES: u64 = 4_096;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Contents {
    pub cluster: String,
    /// The epoch that was asked to stop, and its holder. No other is ever given this receipt.
    pub epoch: u64,
    pub holder: String,
    #[serde(flatten)]
    pub key: Key,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Key {
    Receipt { receipt: Receipt },
    Ticket { stop: StopId, ticket: Ticket },
}

impl Key {
    pub fn stop(self) -> StopId {
        match self {
            Self::Receipt { receipt } => receipt.stop(),
            Self::Ticket { stop, .. } => stop,
        }
    }
}

pub struct ReceiptFile {
    pub path: PathBuf,
    cluster: String,
    _lock: Option<File>,
}

impl ReceiptFile {
    /// Takes the file for this command alone, since a second start would void the first one's ticket.
    /// The lock is the folder's, because the file gets replaced.
    pub fn take(path: &Path, config: &Config) -> Result<Self> {
        let file = Self::at(path, config)?;
        file.ensure_off_host(config)?;
        let lock = File::open(file.folder()).with_context(|| file.unwritable())?;
        match lock.try_lock() {
            Ok(()) => Ok(Self { _lock: Some(lock), ..file }),
            Err(TryLockError::Error(error)) => Err(error).context(file.unwritable()),
            Err(TryLockError::WouldBlock) => bail!(
                "another `picket stop` or `picket start` is at work in {}; let it finish, or end it",
                file.folder().display()
            ),
        }
    }

    /// Follows a symbolic link, since destroying that would leave the receipt.
    fn at(path: &Path, config: &Config) -> Result<Self> {
        let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
        Ok(Self { path, cluster: config.cluster.id.clone(), _lock: None })
    }

    fn folder(&self) -> &Path {
        self.path.parent().unwrap_or(&self.path)
    }

    pub fn read(&self) -> Result<Option<Contents>> {
        let (path, mut bytes) = (self.path.display(), Vec::new());
        let read =
            |file: File| (&file).take(LONGEST_BYTES).read_to_end(&mut bytes).and(file.metadata());
        let names = match File::open(&self.path).and_then(read) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            metadata => metadata.with_context(|| format!("cannot read {path}"))?.nlink(),
        };
        let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
        let contents: Contents = serde_json::from_slice(text).with_context(|| {
            format!("{path} is not a receipt as `picket stop` wrote it, in UTF-8")
        })?;
        ensure!(contents.cluster == self.cluster, "{path} is the receipt of another cluster");
        ensure!(names == 1, "{path} has a hard link, which is a copy; delete that first");
        Ok(Some(contents))
    }

    /// A backup of a host would bring the receipt back with the state that it vouches for, and one that was
    /// brought to a host has left its original behind. The hosts of `picket local` share the operator's machine.
    fn ensure_off_host(&self, config: &Config) -> Result<()> {
        if !config.is_on_host(&config.node_dir()) || config.ip(config.host).is_loopback() {
            return Ok(());
        }
        let disk = |path: &Path| fs::metadata(path).map(|metadata| metadata.dev());
        let own = disk(self.folder()).with_context(|| self.unwritable())?;
        let hosts = [config.node_dir(), config.store_dir(), config.path.clone(), "/".into()];
        ensure!(
            !hosts.iter().any(|path| disk(path).is_ok_and(|disk| disk == own))
                && statfs(self.folder())?.filesystem_type() != TMPFS_MAGIC,
            "{} is on this host, where a backup would copy it or a reboot lose it; run this on \
             another machine, or name a file on a removable disk. If you copied a receipt here, \
             delete the copy and use the original",
            self.path.display()
        );
        Ok(())
    }

    pub fn create(&self, contents: &Contents) -> Result<()> {
        self.write(contents, |draft| Ok(draft.persist_noclobber(&self.path)?))
    }

    /// Destroys the receipt for a ticket. That it is still there shows that no other run had started
    /// the cluster when the ticket was given.
    pub fn trade(&self, held: &Contents, ticket: Ticket) -> Result<Contents> {
        let is_there = self.read()?.as_ref() == Some(held);
        ensure!(is_there, "another command has used the receipt; see `picket status`");
        let next = Contents { key: Key::Ticket { stop: held.key.stop(), ticket }, ..held.clone() };
        self.write(&next, |draft| Ok(draft.persist(&self.path)?))?;
        Ok(next)
    }

    pub fn delete(&self) -> Result<()> {
        let path = self.path.display();
        fs::remove_file(&self.path)
            .with_context(|| format!("cannot delete {path}, which is void"))?;
        self.sync()
    }

    /// Makes the last change last, also that of a run that died.
    pub fn sync(&self) -> Result<()> {
        File::open(self.folder()).and_then(|it| it.sync_all()).with_context(|| self.unwritable())
    }

    fn write(
        &self,
        contents: &Contents,
        name: impl FnOnce(NamedTempFile) -> Result<File>,
    ) -> Result<()> {
        let write = || {
            let mut draft = NamedTempFile::new_in(self.folder())?;
            writeln!(draft, "{}", serde_json::to_string_pretty(contents)?)?;
            draft.as_file().sync_all()?;
            name(draft)
        };
        write().with_context(|| self.unwritable())?;
        self.sync()
    }

    fn unwritable(&self) -> String {
        format!("cannot write {}", self.path.display())
    }
}

#[cfg(test)]
mod tests {
    use picket_config::init;

    use super::*;

    fn written() -> (tempfile::TempDir, Config, ReceiptFile, Contents) {
        let folder = tempfile::tempdir().unwrap();
        let hosts = [1, 2, 3].map(|host| [192, 0, 2, host].into());
        let args = init::Args::regtest(&folder.path().join("hosts"), hosts, "http://127.0.0.1:1");
        let [config, ..] = init::write(&args).unwrap();
        let file = ReceiptFile::at(&folder.path().join("receipt"), &config).unwrap();
        let (cluster, key) = (file.cluster.clone(), Key::Receipt { receipt: Receipt([7; 16]) });
        let contents = Contents { cluster, epoch: 1, holder: "a".into(), key };
        file.create(&contents).unwrap();
        (folder, config, file, contents)
    }

    #[test]
    fn a_receipt_buys_one_ticket_and_is_then_gone_also_behind_a_link() {
        let (folder, config, file, contents) = written();
        let link = folder.path().join("link");
        std::os::unix::fs::symlink(&file.path, &link).unwrap();
        let traded = ReceiptFile::at(&link, &config).unwrap().trade(&contents, Ticket([1; 16]));
        assert_eq!(file.read().unwrap(), Some(traded.unwrap()));
        assert!(!fs::read_to_string(&file.path).unwrap().contains(&"07".repeat(16)));
        assert!(file.trade(&contents, Ticket([2; 16])).is_err());
    }

    #[test]
    fn a_receipt_is_read_as_an_editor_saves_it_but_not_with_a_second_name() {
        let (folder, _, file, contents) = written();
        let text = fs::read_to_string(&file.path).unwrap().replace('\n', "\r\n");
        fs::write(&file.path, format!("\u{feff}{text}")).unwrap();
        assert_eq!(file.read().unwrap(), Some(contents));
        fs::hard_link(&file.path, folder.path().join("copy")).unwrap();
        assert!(file.read().unwrap_err().to_string().contains("hard link"));
    }

    #[test]
    fn a_hosts_own_disk_is_no_place_for_a_receipt() {
        let (folder, mut config, file, _) = written();
        config.data_dir = folder.path().join("data");
        ReceiptFile::take(&file.path, &config).unwrap();
        fs::create_dir_all(config.node_dir()).unwrap();
        let refusal = ReceiptFile::take(&file.path, &config).err().unwrap();
        assert!(refusal.to_string().contains("on this host"));
    }

    #[test]
    fn a_command_keeps_the_file_to_itself_through_the_trade() {
        let (_folder, config, file, contents) = written();
        let first = ReceiptFile::take(&file.path, &config).unwrap();
        first.trade(&contents, Ticket([1; 16])).unwrap();
        assert!(ReceiptFile::take(&file.path, &config).is_err());
    }
}
