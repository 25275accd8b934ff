//! The options of a TCP socket that no library wraps.

use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd};

use libc::{IPPROTO_TCP, c_int};
use nix::errno::Errno;

pub fn set<T: ?Sized>(socket: BorrowedFd, option: c_int, value: &T) -> io::Result<()> {
    let (at, size) = (std::ptr::from_ref(value).cast(), size_of_val(value) as libc::socklen_t);
    // SAFETY: the descriptor is open, and the kernel reads no more than `size` bytes of `value`.
    Errno::result(unsafe { libc::setsockopt(socket.as_raw_fd(), IPPROTO_TCP, option, at, size) })?;
    Ok(())
}

/// `T` must be an integer, or a struct of them.
pub fn get<T: Copy>(socket: BorrowedFd, option: c_int) -> io::Result<T> {
    get_at(socket, IPPROTO_TCP, option)
}

/// The memory that input takes, in order or not. It is the first figure of `SO_MEMINFO`.
pub fn input_memory(socket: BorrowedFd) -> io::Result<u32> {
    get_at(socket, libc::SOL_SOCKET, libc::SO_MEMINFO)
}

fn get_at<T: Copy>(socket: BorrowedFd, level: c_int, option: c_int) -> io::Result<T> {
    let (mut value, mut size) = (MaybeUninit::<T>::zeroed(), size_of::<T>() as libc::socklen_t);
    let (fd, at) = (socket.as_raw_fd(), value.as_mut_ptr().cast());
    // SAFETY: the kernel writes no more than `size` bytes, and any bytes make a valid `T`.
    unsafe {
        Errno::result(libc::getsockopt(fd, level, option, at, &mut size))?;
        Ok(value.assume_init())
    }
}
