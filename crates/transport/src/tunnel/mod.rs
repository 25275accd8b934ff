//! Peers' packets enter at any host, and reach the active on any other.
//!
//! Each host has a [`Relay`], which outlives its instances and knows no connections. Each instance has a
//! [`Tunnel`] to each relay. Its sockets have an *inner* address that is the same on every host, so a
//! successor can resume them, and their packets pass the gate one by one. A frozen active's kernel
//! thus receives nothing, and acknowledges nothing that the log lacks.
//!
//! `journal/zones.md` says why this is not left to the kernel.

mod active;
mod address;
mod aliases;
mod detour;
mod doorway;
mod flows;
mod holding;
mod holds;
mod ipv6;
mod knock;
mod last_leg;
mod outbox;
mod packets;
mod pump;
mod receipts;
mod recent;
mod relay;
mod routing;
mod seal;
mod segment;
mod senders;
mod stand_ins;
mod waiting;

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;

pub use picket_entry::PathState;
use socket2::{Domain, Protocol, Socket, Type};

pub use self::active::{Access, Path, Tunnel, inner_addresses};
pub use self::address::{Announcement, accept_packets_for};
pub(crate) use self::detour::{Detour, MARK};
pub(crate) use self::holding::Hold;
pub(crate) use self::holds::Start;
pub(crate) use self::packets::is_after;
pub use self::relay::{GRANTED_FOR, Relay, RelayOptions};
pub use self::seal::Key;
pub use self::senders::Voucher;
pub(crate) use self::stand_ins::{StandIns, is_stand_in};
use crate::socket::{make_room, set_send_room};

/// A datagram is at most 100 bytes longer, which fits the 1,460 of the narrowest common cloud.
pub(crate) const MTU: usize = 1_280;
/// The time to live that marks a packet as a relay's [copy](recent), which shows nothing of the present.
pub(crate) const COPY_MARK: u8 = 1;

fn open_udp(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address).map_err(cannot_listen(address))?;
    make_room_to_send(&socket)?;
    socket.set_nonblocking(true)?;
    make_room(&socket)?;
    Ok(socket)
}

fn open_raw(protocol: Protocol) -> io::Result<Socket> {
    open_raw_in(Domain::IPV4, protocol)
}

fn open_raw_in(family: Domain, protocol: Protocol) -> io::Result<Socket> {
    let socket = Socket::new(family, Type::RAW.nonblocking(), Some(protocol))?;
    make_room_to_send(&socket)?;
    Ok(socket)
}

/// For a packet to every peer at once.
fn make_room_to_send(socket: &impl AsFd) -> io::Result<()> {
    set_send_room(socket, 16 << 20)
}

fn cannot_listen(address: SocketAddr) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
}
