//! The network device that carries the address, and that the kernel removes with our descriptor.
//!
//! It is a TUN device that never comes up and carries no traffic. Linux accepts packets to any
//! local address on any interface.

use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::{AsRawFd, OwnedFd};

use nix::ifaddrs::getifaddrs;
use nix::sys::socket::{SockaddrIn, SockaddrLike};
use socket2::{Domain, Socket, Type};

nix::ioctl_readwrite_bad!(create_tun, libc::TUNSETIFF, libc::ifreq);
nix::ioctl_write_ptr_bad!(set_interface_address, libc::SIOCSIFADDR, libc::ifreq);

/// The kernel adds the first free number.
const NAME_PREFIX: &str = "picket";

type Name = [libc::c_char; libc::IFNAMSIZ];

pub struct Device {
    descriptor: OwnedFd,
    control: Socket,
    name: Name,
    address: Ipv4Addr,
}

impl Device {
    pub fn create(address: Ipv4Addr) -> io::Result<Self> {
        let descriptor = File::options().read(true).write(true).open("/dev/net/tun")?;
        let mut request = libc::ifreq {
            ifr_name: name(&format!("{NAME_PREFIX}%d")),
            ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags: libc::IFF_TUN as libc::c_short },
        };
        // SAFETY: the descriptor is open, and the request is an `ifreq` that outlives the call.
        unsafe { create_tun(descriptor.as_raw_fd(), &mut request) }?;
        let control = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        Ok(Self { descriptor: descriptor.into(), control, name: request.ifr_name, address })
    }

    /// Has the address go before the sockets when the process dies, so that their resets never
    /// leave. Linux releases a dead process's files from the highest descriptor down.
    pub fn outrank_sockets(&mut self) -> io::Result<()> {
        self.descriptor = crate::prepared::highest_copy(&self.descriptor)?;
        Ok(())
    }

    pub fn add_address(&self) -> io::Result<()> {
        set_address(&self.control, self.name, self.address)
    }

    pub fn remove_address(&self) -> io::Result<()> {
        set_address(&self.control, self.name, Ipv4Addr::UNSPECIFIED)
    }
}

/// Removes `address` from another process's device, if one has it.
pub fn strip(address: Ipv4Addr) -> io::Result<()> {
    let control = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    for interface in getifaddrs()?.filter(|it| it.interface_name.starts_with(NAME_PREFIX)) {
        if interface.address.and_then(|it| Some(it.as_sockaddr_in()?.ip())) == Some(address) {
            match set_address(&control, name(&interface.interface_name), Ipv4Addr::UNSPECIFIED) {
                // The kernel was quicker.
                Err(error) if error.raw_os_error() == Some(libc::ENODEV) => {}
                outcome => outcome?,
            }
        }
    }
    Ok(())
}

fn name(text: &str) -> Name {
    std::array::from_fn(|i| text.as_bytes().get(i).map_or(0, |&c| c as libc::c_char))
}

fn set_address(control: &Socket, name: Name, address: Ipv4Addr) -> io::Result<()> {
    let address = SockaddrIn::from(SocketAddrV4::new(address, 0));
    // SAFETY: a `sockaddr_in` is a `sockaddr` of the same size.
    let ifru_addr = unsafe { address.as_ptr().read() };
    let request =
        libc::ifreq { ifr_name: name, ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_addr } };
    // SAFETY: the socket is open, and the request is an `ifreq` that outlives the call.
    unsafe { set_interface_address(control.as_raw_fd(), &request) }?;
    Ok(())
}
