//! Sockets with the options that the peers need.

use std::io;
use std::mem::MaybeUninit;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::{Duration, Instant, UNIX_EPOCH};

use socket2::{Domain, MaybeUninitSlice, MsgHdrMut, SockFilter, Socket, Type};

/// Accepted sockets inherit these options from their listener.
fn socket() -> io::Result<Socket> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM.nonblocking(), None)?;
    socket.set_tcp_nodelay(true)?;
    enable(&socket, libc::SOL_SOCKET, libc::SO_TIMESTAMPNS)?;
    Ok(socket)
}

fn enable(socket: &Socket, level: i32, option: i32) -> io::Result<()> {
    let on = 1i32;
    // SAFETY: the value is an `int` that outlives the call, and its size is given.
    let result =
        unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, (&raw const on).cast(), 4) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Listens on a port of the kernel's choice.
pub(crate) fn listen(address: Ipv4Addr) -> io::Result<(Socket, u16)> {
    let socket = socket()?;
    socket.bind(&SocketAddr::from((address, 0)).into())?;
    socket.listen(4_096)?;
    let port = socket.local_addr()?.as_socket().map_or(0, |address| address.port());
    Ok((socket, port))
}

/// Starts to connect. The socket becomes writable when that succeeds or fails.
pub(crate) fn dial(from: Ipv4Addr, to: SocketAddr) -> io::Result<Socket> {
    let socket = socket()?;
    enable(&socket, libc::IPPROTO_IP, libc::IP_BIND_ADDRESS_NO_PORT)?;
    socket.bind(&SocketAddr::from((from, 0)).into())?;
    match socket.connect(&to.into()) {
        Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
        _ => Ok(socket),
    }
}

/// Has the kernel drop every packet for the socket, so that not even an acknowledgement answers.
pub(super) fn deafen(socket: &Socket) -> io::Result<()> {
    socket.attach_filter(&[SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0)])
}

/// Reads up to `limit` bytes, and says when the kernel received the last of them. A busy thread
/// therefore adds nothing to the node's measured times.
pub(super) fn receive(socket: &Socket, limit: usize) -> io::Result<(Vec<u8>, Instant)> {
    #[repr(C)]
    struct Control(libc::cmsghdr, libc::timespec);

    let mut buffer = [MaybeUninit::<u8>::uninit(); 1 << 16];
    let limit = limit.min(buffer.len());
    let mut control = [MaybeUninit::<u8>::uninit(); size_of::<Control>()];
    let mut buffers = [MaybeUninitSlice::new(&mut buffer[..limit])];
    let mut header = MsgHdrMut::new().with_buffers(&mut buffers).with_control(&mut control);
    let length = socket.recvmsg(&mut header, 0)?;

    let mut age = Duration::ZERO;
    if header.control_len() == size_of::<Control>() {
        // SAFETY: the kernel filled all of `control`, and a timestamp is the only control message
        // enabled on the socket.
        let Control(_, stamp) = unsafe { control.as_ptr().cast::<Control>().read_unaligned() };
        let stamp = UNIX_EPOCH + Duration::new(stamp.tv_sec as u64, stamp.tv_nsec as u32);
        age = stamp.elapsed().unwrap_or_default();
    }
    let arrived = Instant::now() - age;
    // SAFETY: the kernel filled the first `length` bytes.
    Ok((unsafe { buffer[..length].assume_init_ref() }.to_vec(), arrived))
}
