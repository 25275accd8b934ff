//! The network device that carries the address, and that the kernel removes with our descriptor.
//!
//! It is a TUN device that never comes up and carries no traffic. Linux accepts packets to any
//! local address on any interface. The address has a lifetime, because a process that cgroup v1 has
//! frozen neither dies nor closes anything.

use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsRawFd, OwnedFd};

use nix::ifaddrs::getifaddrs;
use nix::sys::socket::{SockaddrIn, SockaddrLike};
use socket2::{Domain, Socket, Type};

use crate::netlink::Netlink;
use crate::tun::{Name, Tun, name};

nix::ioctl_write_ptr_bad!(set_interface_address, libc::SIOCSIFADDR, libc::ifreq);

/// The least that Linux allows.
const LIFETIME_S: u32 = 1;

pub struct Device {
    descriptor: OwnedFd,
    control: Socket,
    routing: Netlink,
    name: Name,
    index: u32,
    addresses: Vec<Ipv4Addr>,
    outranks_sockets: bool,
}

impl Device {
    pub fn create(addresses: &[Ipv4Addr]) -> io::Result<Self> {
        let Tun { file, name, index } = Tun::create(&name_prefix(std::process::id()))?;
        let control = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        let (routing, descriptor) = (Netlink::open(libc::NETLINK_ROUTE)?, file.into());
        let addresses = addresses.to_vec();
        Ok(Self { descriptor, control, routing, name, index, addresses, outranks_sockets: false })
    }

    /// Has the address go before the sockets when the process dies, so that their resets never
    /// leave. Linux releases a dead process's files from the highest descriptor down.
    pub fn outrank_sockets(&mut self) -> io::Result<()> {
        self.descriptor = crate::prepared::highest_copy(&self.descriptor)?;
        self.outranks_sockets = true;
        Ok(())
    }

    /// Adds the address, or starts its lifetime again. A device that was deleted is made anew.
    pub fn add_address(&mut self) -> io::Result<()> {
        match self.ask_for_address() {
            Err(error) if error.raw_os_error() == Some(libc::ENODEV) => {
                let mut device = Self::create(&self.addresses)?;
                if self.outranks_sockets {
                    device.outrank_sockets()?;
                }
                *self = device;
                tracing::warn!("the floating address's device was deleted, and is back");
                self.ask_for_address()
            }
            outcome => outcome,
        }
    }

    fn ask_for_address(&self) -> io::Result<()> {
        let add = |&address| self.routing.add_address(self.index, IpAddr::V4(address), LIFETIME_S);
        self.addresses.iter().try_for_each(add)
    }

    pub fn remove_address(&self) -> io::Result<()> {
        // Each call removes the first that is left.
        self.addresses.iter().try_for_each(|_| clear_address(&self.control, self.name))
    }
}

/// The kernel adds the first free number, since processes in two containers can have one id.
fn name_prefix(process: u32) -> String {
    format!("picket{process:x}-")
}

/// Removes `address` from the device of `process`, if that has it.
pub fn strip(process: u32, address: Ipv4Addr) -> io::Result<()> {
    let prefix = name_prefix(process);
    let control = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    for interface in getifaddrs()?.filter(|it| it.interface_name.starts_with(&prefix)) {
        if interface.address.and_then(|it| Some(it.as_sockaddr_in()?.ip())) == Some(address) {
            match clear_address(&control, name(&interface.interface_name)) {
                // The kernel was quicker.
                Err(error) if error.raw_os_error() == Some(libc::ENODEV) => {}
                outcome => outcome?,
            }
        }
    }
    Ok(())
}

fn clear_address(control: &Socket, name: Name) -> io::Result<()> {
    let address = SockaddrIn::from(SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0));
    // SAFETY: a `sockaddr_in` is a `sockaddr` of the same size.
    let ifru_addr = unsafe { address.as_ptr().read() };
    let request =
        libc::ifreq { ifr_name: name, ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_addr } };
    // SAFETY: the socket is open, and the request is an `ifreq` that outlives the call.
    unsafe { set_interface_address(control.as_raw_fd(), &request) }?;
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::{Duration, Instant};

    use super::*;

    /// How long the host keeps the address once nothing renews it.
    fn time_to_lapse() -> Duration {
        let address = Ipv4Addr::new(192, 0, 2, 100);
        let (mut device, began) = (Device::create(&[address]).unwrap(), Instant::now());
        device.add_address().unwrap();
        while UdpSocket::bind((address, 0)).is_ok() {
            assert!(began.elapsed() < Duration::from_secs(9), "the address stays");
            std::thread::sleep(Duration::from_millis(10));
        }
        began.elapsed()
    }

    #[test]
    fn the_address_of_a_frozen_holder_lapses_by_itself() {
        picket_testbed::isolated(|| assert!(time_to_lapse() > Duration::from_millis(900)));
    }

    #[test]
    fn the_address_is_found_by_its_holders_id() {
        picket_testbed::isolated(|| {
            let address = Ipv4Addr::new(192, 0, 2, 100);
            let mut device = Device::create(&[address]).unwrap();
            device.add_address().unwrap();
            strip(std::process::id(), address).unwrap();
            assert!(UdpSocket::bind((address, 0)).is_err());
        });
    }
}
