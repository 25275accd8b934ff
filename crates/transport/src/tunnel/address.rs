//! The routed address on a host: one copy takes in its packets, and another has it announced.

use std::io;
use std::net::IpAddr;

use nix::net::if_::if_nametoindex;

use crate::netlink::Netlink;
use crate::tun::Tun;

/// A parent that is frozen stops announcing after this long.
const ANNOUNCED_FOR_S: u32 = 2;
const FOR_EVER: u32 = u32::MAX;

/// Has this host accept packets for `address`. That outlives the process, or the host would refuse
/// them while its relay restarts.
pub fn accept_packets_for(address: IpAddr) -> io::Result<()> {
    Netlink::open(libc::NETLINK_ROUTE)?.add_address(if_nametoindex("lo")?, address, FOR_EVER)
}

/// The device `picket-entry0`, whose address a BGP daemon exports. It goes when this is dropped.
pub struct Announcement {
    device: Tun,
    kernel: Netlink,
}

impl Announcement {
    /// Makes the device, still without the address.
    pub fn prepare() -> io::Result<Self> {
        let (device, kernel) = (Tun::create("picket-entry")?, Netlink::open(libc::NETLINK_ROUTE)?);
        super::routing::bring_up(&kernel, device.index, &[])?;
        Ok(Self { device, kernel })
    }

    /// Gives it the `address` for two seconds more.
    pub fn renew(&self, address: IpAddr) -> io::Result<()> {
        self.kernel.add_address(self.device.index, address, ANNOUNCED_FOR_S)
    }
}
