//! The TCP sockets that a killed process still has, because one of its threads cannot end.
//!
//! A thread that waits for a hung disk does not act on `SIGKILL`, and the process's files stay open
//! until its last thread has gone. The kernel meanwhile goes on sending what the sockets hold.

use std::collections::HashMap;
use std::os::fd::{AsFd, RawFd};
use std::os::unix::fs::MetadataExt;
use std::{fs, io};

use picket_log::abort_connection;
use rustix::io::Errno;
use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

use crate::netlink::{Netlink, field};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const SOCK_DESTROY: u16 = 21;

/// A `struct inet_diag_sockid`. Its cookie tells the socket from a later one between the same ports.
type SocketId = [u8; 48];

struct Listed {
    family: u8,
    id: SocketId,
    inode: u64,
    unsent_bytes: u32,
}

/// The sockets of a thread that is held in the kernel.
pub(crate) struct Remains {
    thread: Pid,
    /// Their descriptors, by inode.
    sockets: HashMap<u64, RawFd>,
}

/// The fields of a thread's `stat` that follow its name. One that has gone has none.
pub(crate) fn status(thread: &fs::DirEntry) -> impl Iterator<Item = String> {
    let stat = fs::read_to_string(thread.path().join("stat")).unwrap_or_default();
    let fields = stat.rsplit_once(") ").map_or("", |(_, fields)| fields);
    Vec::from_iter(fields.split_whitespace().map(String::from)).into_iter()
}

/// What `process` has open, if one of its threads is held in the kernel.
pub(crate) fn held_open_by(process: u32) -> Option<Remains> {
    let is_held = |thread: &fs::DirEntry| status(thread).next().is_some_and(|state| state == "D");
    let number = |entry: &fs::DirEntry| entry.file_name().to_str()?.parse::<i32>().ok();
    let socket = |file: fs::DirEntry| {
        let target = fs::read_link(file.path()).ok()?;
        let inode = target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()?;
        Some((inode, number(&file)?))
    };
    // Threads and files that go while they are read need no help.
    let entries = |folder| fs::read_dir(folder).into_iter().flatten().flatten();
    entries(format!("/proc/{process}/task").into()).filter(is_held).find_map(|thread| {
        let sockets: HashMap<_, _> = entries(thread.path().join("fd")).filter_map(socket).collect();
        let thread = Pid::from_raw(number(&thread)?)?;
        (!sockets.is_empty()).then_some(Remains { thread, sockets })
    })
}

impl Remains {
    /// Resets the TCP sockets, first those that have most to send. It may fail because the thread
    /// has ended after all, which does not mean that the sockets have.
    pub fn reset(&self) -> io::Result<()> {
        let kernel = Netlink::open(libc::NETLINK_SOCK_DIAG)?;
        let mut sockets = Vec::new();
        for family in [libc::AF_INET, libc::AF_INET6] {
            sockets.extend(ask(
                &kernel,
                SOCK_DIAG_BY_FAMILY,
                libc::NLM_F_DUMP,
                family as u8,
                [0; 48],
            )?);
        }
        sockets.retain(|socket| self.sockets.contains_key(&socket.inode));
        sockets.sort_by_key(|socket| std::cmp::Reverse(socket.unsent_bytes));
        for Listed { family, id, inode, .. } in sockets {
            match ask(&kernel, SOCK_DESTROY, libc::NLM_F_ACK, family, id) {
                Ok(_) => {}
                // Its peer was quicker.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(_) => self.reset_copy(inode)?,
            }
        }
        Ok(())
    }

    /// A parent may copy its child's descriptors without `CAP_NET_ADMIN`. It takes Linux 6.9, and a
    /// sandbox that allows `pidfd_getfd`.
    fn reset_copy(&self, inode: u64) -> io::Result<()> {
        let of_thread = PidfdFlags::from_bits_retain(libc::PIDFD_THREAD);
        let thread = pidfd_open(self.thread, of_thread)?;
        let copy = pidfd_getfd(thread, self.sockets[&inode], PidfdGetfdFlags::empty())?;
        let copy = fs::File::from(copy);
        if copy.metadata()?.ino() != inode {
            return Err(Errno::BADF.into());
        }
        abort_connection(copy.as_fd())
    }
}

/// Sends a `struct inet_diag_req_v2`, and reads each `struct inet_diag_msg` of the answer.
fn ask(
    kernel: &Netlink,
    kind: u16,
    flags: libc::c_int,
    family: u8,
    id: SocketId,
) -> io::Result<Vec<Listed>> {
    let every_state = [0xff; 4];
    let request = [&[family, libc::IPPROTO_TCP as u8, 0, 0][..], &every_state, &id].concat();
    let read = |body: &Vec<u8>| Listed {
        family: body[0],
        id: field(body, 4),
        unsent_bytes: u32::from_ne_bytes(field(body, 60)),
        inode: u32::from_ne_bytes(field(body, 68)).into(),
    };
    Ok(kernel.ask(kind, flags, &request)?.iter().map(read).collect())
}
