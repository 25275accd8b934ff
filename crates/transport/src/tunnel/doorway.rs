//! A relay's sockets at one of the addresses for which peers' packets arrive.
//!
//! Raw sockets see packets after the host's firewall, and send through it. So the operator's rules
//! treat the relay as they would any listener, and flushing them loses nothing.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsRawFd;

use libc::{BPF_B, BPF_H, BPF_IMM, BPF_IND, BPF_JEQ, BPF_JMP, BPF_LD, BPF_LDX, BPF_MSH, BPF_RET};
use nix::sys::socket::{SockaddrStorage, recvfrom};
use socket2::{Domain, Protocol, SockFilter, Socket, Type};

use super::{make_room, open_raw_in};

pub(super) struct Doorway {
    /// For TCP, and over IPv4 for ICMP.
    pub inlets: Vec<Socket>,
    pub exit: Socket,
    _listeners: Vec<Socket>,
}

impl Doorway {
    pub fn open(outer: IpAddr, ports: &[u16]) -> io::Result<Self> {
        // Routing rules see the address that a socket has, and not the one in the packet.
        let open = |protocol| {
            let address = SocketAddr::new(outer, 0);
            let socket = open_raw_in(Domain::for_address(address), protocol)?;
            socket.bind(&address.into()).map(|()| socket)
        };
        let protocols =
            [Protocol::TCP].into_iter().chain(outer.is_ipv4().then_some(Protocol::ICMPV4));
        let inlets = protocols.map(open).collect::<io::Result<Vec<_>>>()?;
        inlets[0].attach_filter(&only_to(outer, ports))?;
        inlets.iter().try_for_each(make_room)?;
        let listeners = ports.iter().map(|&port| deaf_listener((outer, port).into()));
        let _listeners = listeners.collect::<io::Result<_>>()?;
        Ok(Self { inlets, exit: open(libc::IPPROTO_RAW.into())?, _listeners })
    }

    /// What has come to an `inlet`, and from where.
    pub fn read<'a>(inlet: &Socket, buffer: &'a mut [u8]) -> io::Result<(&'a [u8], IpAddr)> {
        let (length, from) = recvfrom::<SockaddrStorage>(inlet.as_raw_fd(), buffer)?;
        let v4 = from.and_then(|it| Some(it.as_sockaddr_in()?.ip().into()));
        let v6 = from.and_then(|it| Some(it.as_sockaddr_in6()?.ip().into()));
        Ok((&buffer[..length], v4.or(v6).ok_or(io::ErrorKind::InvalidData)?))
    }
}

/// The kernel resets a segment for a port that has no socket. This one drops them all unanswered.
fn deaf_listener(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.attach_filter(&[instruction(BPF_RET, 0, 0)])?;
    socket.set_reuse_address(true)?;
    socket.bind(&address.into()).map_err(super::cannot_listen(address))?;
    socket.listen(1)?;
    Ok(socket)
}

/// A socket filter that keeps the segments for these ports, and not the store's.
fn only_to(outer: IpAddr, ports: &[u16]) -> Vec<SockFilter> {
    // Only over IPv4 does it see the IP header.
    let header_length = if outer.is_ipv4() { BPF_B | BPF_MSH } else { BPF_IMM };
    let load = [(BPF_LDX | header_length, 0, 0), (BPF_LD | BPF_H | BPF_IND, 0, 2)];
    let skips = (1..=ports.len()).rev();
    let compare = skips.zip(ports).map(|(skip, &port)| (BPF_JMP | BPF_JEQ, skip, port.into()));
    let all = load.into_iter().chain(compare).chain([(BPF_RET, 0, 0), (BPF_RET, 0, u32::MAX)]);
    all.map(|(code, skip, value)| instruction(code, skip, value)).collect()
}

fn instruction(code: u32, skip_if_true: usize, value: u32) -> SockFilter {
    SockFilter::new(code as u16, skip_if_true as u8, 0, value)
}
