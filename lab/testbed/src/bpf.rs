//! Classic BPF instructions, for the kernel's seccomp and socket filters.

use libc::sock_filter;

pub(crate) const fn statement(code: u32, k: u32) -> sock_filter {
    jump(code, k, 0, 0)
}

/// `if_true` and `if_false` count the instructions to skip.
pub(crate) const fn jump(code: u32, k: u32, if_true: u8, if_false: u8) -> sock_filter {
    sock_filter { code: code as u16, jt: if_true, jf: if_false, k }
}
