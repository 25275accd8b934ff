//! A FUSE file system that passes everything to a backing directory, by way of a [`Medium`].

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::{self, DirBuilder, File, OpenOptions, Permissions};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{
    DirBuilderExt, DirEntryExt, FileExt, MetadataExt, OpenOptionsExt, PermissionsExt,
};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use fuser::{
    FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, Generation, INodeNo,
    LockOwner, Mode, OpenFlags, Owner, RenameFlags, ReplyAttr, ReplyCreate, ReplyData,
    ReplyDirectory, ReplyEmpty, ReplyEntry, ReplyWrite, Request, SecurityContext, SetAttr,
    WriteFlags,
};
use nix::fcntl;
use parking_lot::Mutex;

use super::medium::{Backing, Medium};
use crate::Service;

/// The kernel caches no names or sizes, because faults change them behind its back.
const UNCACHED: &Duration = &Duration::ZERO;

/// Answers a request with `$send` if `$result` is `Ok`, and with its error otherwise.
macro_rules! answer {
    ($reply:ident, $result:expr, |$value:pat_param| $send:expr) => {
        match $result {
            Ok($value) => $send,
            Err(error) => $reply.error(fuser::Errno::from(error)),
        }
    };
}

pub(super) struct Layer {
    medium: Arc<Medium>,
    /// What the kernel knows, with how often it has looked each up. Apart from the root, the
    /// numbers are those of the backing inodes, which stay unique while they are open.
    known: Mutex<HashMap<INodeNo, (Arc<Backing>, u64)>>,
}

impl Layer {
    pub(super) fn new(directory: &Path, medium: Arc<Medium>) -> io::Result<Self> {
        let root =
            Backing { inode: INodeNo::ROOT.0, file: File::open(directory)?, owner: Service::Node };
        Ok(Self { medium, known: Mutex::new([(INodeNo::ROOT, (Arc::new(root), 1))].into()) })
    }

    fn backing(&self, number: INodeNo) -> io::Result<Arc<Backing>> {
        let known = self.known.lock().get(&number).map(|(backing, _)| backing.clone());
        known.ok_or(io::Error::from_raw_os_error(libc::ESTALE))
    }

    fn path(&self, folder: INodeNo, name: &OsStr) -> io::Result<PathBuf> {
        let descriptor = self.backing(folder)?.file.as_raw_fd();
        Ok(Path::new(&format!("/proc/self/fd/{descriptor}")).join(name))
    }

    fn attributes(&self, number: INodeNo) -> io::Result<FileAttr> {
        let metadata = self.backing(number)?.file.metadata()?;
        Ok(FileAttr { ino: number, ..FileAttr::try_from(&metadata)? })
    }

    fn find(&self, parent: INodeNo, name: &OsStr) -> io::Result<FileAttr> {
        let path = self.path(parent, name)?;
        let file = OpenOptions::new().read(true).write(!path.is_dir()).open(path)?;
        let metadata = file.metadata()?;
        let owner = match parent {
            INodeNo::ROOT if name == Service::Store.name() => Service::Store,
            _ => self.backing(parent)?.owner,
        };
        let inode = metadata.ino();
        let mut known = self.known.lock();
        known.entry(INodeNo(inode)).or_insert((Arc::new(Backing { inode, file, owner }), 0)).1 += 1;
        FileAttr::try_from(&metadata)
    }

    /// Changes to names are durable at once, and never seen half done by a snapshot.
    fn rearrange<T>(
        &self,
        parent: INodeNo,
        name: &OsStr,
        change: impl FnOnce(PathBuf) -> io::Result<T>,
    ) -> io::Result<T> {
        let _state = self.medium.state.lock();
        change(self.path(parent, name)?)
    }

    fn set_attributes(&self, number: INodeNo, changes: SetAttr) -> io::Result<FileAttr> {
        let backing = self.backing(number)?;
        if let Some(mode) = changes.mode {
            backing.file.set_permissions(Permissions::from_mode(mode.bits().into()))?;
        }
        if let Some(size) = changes.size {
            self.medium.modify(&backing, size..u64::MAX, |file| file.set_len(size))?;
        }
        self.attributes(number)
    }

    fn list(&self, folder: INodeNo, offset: u64, reply: &mut ReplyDirectory) -> io::Result<()> {
        let mut entries =
            fs::read_dir(self.path(folder, "".as_ref())?)?.collect::<Result<Vec<_>, _>>()?;
        // Inode numbers serve as offsets, so that removing an entry moves no other.
        entries.sort_by_key(DirEntryExt::ino);
        for entry in entries.iter().filter(|entry| entry.ino() > offset) {
            let kind = FileType::from_std(entry.file_type()?).unwrap_or(FileType::RegularFile);
            if reply.add(INodeNo(entry.ino()), entry.ino(), kind, entry.file_name()) {
                break;
            }
        }
        Ok(())
    }
}

#[rustfmt::skip]
impl Filesystem for Layer {
    fn lookup(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEntry) {
        answer!(reply, self.find(parent, name), |found| reply.entry(UNCACHED, &found, Generation(0)));
    }

    fn forget(&self, _: &Request, number: INodeNo, lookups: u64) {
        let mut known = self.known.lock();
        if let Some((_, left)) = known.get_mut(&number) {
            *left = left.saturating_sub(lookups);
            if *left == 0 {
                known.remove(&number);
            }
        }
    }

    fn getattr(&self, _: &Request, number: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        answer!(reply, self.attributes(number), |found| reply.attr(UNCACHED, &found));
    }

    fn setattr(
        &self, _: &Request, number: INodeNo, changes: SetAttr, _: Option<FileHandle>, _: bool,
        reply: ReplyAttr,
    ) {
        answer!(reply, self.set_attributes(number, changes), |found| reply.attr(UNCACHED, &found));
    }

    fn mkdir(
        &self, _: &Request, parent: INodeNo, name: &OsStr, mode: Mode, _: Mode, _: Owner,
        _: &[SecurityContext<'_>], reply: ReplyEntry,
    ) {
        let make = |path| DirBuilder::new().mode(mode.bits().into()).create(path);
        let made = self.rearrange(parent, name, make).and_then(|()| self.find(parent, name));
        answer!(reply, made, |found| reply.entry(UNCACHED, &found, Generation(0)));
    }

    fn create(
        &self, _: &Request, parent: INodeNo, name: &OsStr, mode: Mode, _: Mode, _: OpenFlags,
        _: bool, _: Owner, _: &[SecurityContext<'_>], reply: ReplyCreate,
    ) {
        let mode = mode.bits().into();
        let make = |path| OpenOptions::new().write(true).create_new(true).mode(mode).open(path);
        let made = self.rearrange(parent, name, make).and_then(|_| self.find(parent, name));
        answer!(reply, made, |found| {
            reply.created(UNCACHED, &found, Generation(0), FileHandle(0), FopenFlags::empty());
        });
    }

    fn unlink(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        answer!(reply, self.rearrange(parent, name, fs::remove_file), |()| reply.ok());
    }

    fn rmdir(&self, _: &Request, parent: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        answer!(reply, self.rearrange(parent, name, fs::remove_dir), |()| reply.ok());
    }

    fn rename(
        &self, _: &Request, parent: INodeNo, name: &OsStr, new_parent: INodeNo, new_name: &OsStr,
        flags: RenameFlags, _: Option<Owner>, reply: ReplyEmpty,
    ) {
        let rename = |from: PathBuf| {
            let flags = fcntl::RenameFlags::from_bits_retain(flags.bits());
            let to = self.path(new_parent, new_name)?;
            Ok(fcntl::renameat2(fcntl::AT_FDCWD, &from, fcntl::AT_FDCWD, &to, flags)?)
        };
        answer!(reply, self.rearrange(parent, name, rename), |()| reply.ok());
    }

    fn read(
        &self, _: &Request, number: INodeNo, _: FileHandle, offset: u64, size: u32, _: OpenFlags,
        _: Option<LockOwner>, reply: ReplyData,
    ) {
        let mut bytes = vec![0; size as usize];
        let read = self.backing(number).and_then(|backing| backing.file.read_at(&mut bytes, offset));
        answer!(reply, read, |count| reply.data(&bytes[..count]));
    }

    fn write(
        &self, _: &Request, number: INodeNo, _: FileHandle, offset: u64, bytes: &[u8],
        _: WriteFlags, _: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let written = self.backing(number).and_then(|backing| {
            let range = offset..offset + bytes.len() as u64;
            self.medium.modify(&backing, range, |file| file.write_all_at(bytes, offset))
        });
        answer!(reply, written, |()| reply.written(bytes.len() as u32));
    }

    fn fallocate(
        &self, _: &Request, number: INodeNo, _: FileHandle, offset: u64, length: u64,
        mode: FallocateFlags, reply: ReplyEmpty,
    ) {
        let mode = fcntl::FallocateFlags::from_bits_retain(mode.bits());
        let only_reserves = fcntl::FallocateFlags::FALLOC_FL_KEEP_SIZE.contains(mode);
        let range = if only_reserves { 0..0 } else { offset..u64::MAX };
        let allocate = |file: &File| Ok(fcntl::fallocate(file, mode, offset as i64, length as i64)?);
        let done = self.backing(number).and_then(|it| self.medium.modify(&it, range, allocate));
        answer!(reply, done, |()| reply.ok());
    }

    fn fsync(&self, _: &Request, number: INodeNo, _: FileHandle, data_only: bool, reply: ReplyEmpty) {
        let synced = self.backing(number).and_then(|backing| self.medium.sync(&backing, data_only));
        answer!(reply, synced, |()| reply.ok());
    }

    fn fsyncdir(
        &self, request: &Request, number: INodeNo, handle: FileHandle, data_only: bool,
        reply: ReplyEmpty,
    ) {
        self.fsync(request, number, handle, data_only, reply);
    }

    fn readdir(
        &self, _: &Request, number: INodeNo, _: FileHandle, offset: u64, mut reply: ReplyDirectory,
    ) {
        answer!(reply, self.list(number, offset, &mut reply), |()| reply.ok());
    }
}
