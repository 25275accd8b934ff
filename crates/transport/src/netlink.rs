//! One request to the kernel over netlink, and its answer.

use std::io::{self, Read, Write};
use std::net::IpAddr;

use socket2::{Domain, Protocol, Socket, Type};

const HEADER_BYTES: usize = size_of::<libc::nlmsghdr>();

pub(crate) struct Netlink(Socket);

impl Netlink {
    pub fn open(protocol: libc::c_int) -> io::Result<Self> {
        let (domain, protocol) = (Domain::from(libc::AF_NETLINK), Protocol::from(protocol));
        Socket::new(domain, Type::DGRAM, Some(protocol)).map(Self)
    }

    /// Gives the interface of this `index` the address, or starts its lifetime again.
    pub fn add_address(&self, index: u32, address: IpAddr, lifetime_s: u32) -> io::Result<()> {
        // The host would choose a preferred IPv6 address for its own connections, whatever its interface.
        let (head, preferred_s) = match address {
            IpAddr::V4(_) => ([libc::AF_INET as u8, 32, 0, 0], lifetime_s),
            IpAddr::V6(_) => ([libc::AF_INET6 as u8, 128, libc::IFA_F_NODAD as u8, 0], 0),
        };
        // A `struct ifaddrmsg` and a `struct ifa_cacheinfo`.
        let head = [head, index.to_ne_bytes()].concat();
        let lifetimes = [preferred_s, lifetime_s, 0, 0].map(u32::to_ne_bytes).concat();
        let local = attribute(libc::IFA_LOCAL, &octets(address));
        let request = [head, local, attribute(libc::IFA_CACHEINFO, &lifetimes)].concat();
        let flags = libc::NLM_F_CREATE | libc::NLM_F_REPLACE | libc::NLM_F_ACK;
        self.ask(libc::RTM_NEWADDR, flags, &request).map(drop)
    }

    /// Gives the body of each message of the answer. `flags` must ask for a dump or for an ACK.
    pub fn ask(&self, kind: u16, flags: libc::c_int, body: &[u8]) -> io::Result<Vec<Vec<u8>>> {
        let length = ((HEADER_BYTES + body.len()) as u32).to_ne_bytes();
        let flags = ((flags | libc::NLM_F_REQUEST) as u16).to_ne_bytes();
        (&self.0).write_all(&[&length[..], &kind.to_ne_bytes(), &flags, &[0; 8], body].concat())?;

        let (mut bodies, mut buffer) = (Vec::new(), [0; 32 << 10]);
        loop {
            let length = (&self.0).read(&mut buffer)?;
            let mut rest = &buffer[..length];
            while !rest.is_empty() {
                let message;
                (message, rest) = rest.split_at(u32::from_ne_bytes(field(rest, 0)) as usize);
                let body = &message[HEADER_BYTES..];
                let kind = libc::c_int::from(u16::from_ne_bytes(field(message, 4)));
                if kind == libc::NLMSG_DONE || kind == libc::NLMSG_ERROR {
                    return match i32::from_ne_bytes(field(body, 0)) {
                        0 => Ok(bodies),
                        negated => Err(io::Error::from_raw_os_error(-negated)),
                    };
                }
                bodies.push(body.to_vec());
            }
        }
    }
}

pub(crate) fn octets(address: IpAddr) -> Vec<u8> {
    match address {
        IpAddr::V4(address) => address.octets().into(),
        IpAddr::V6(address) => address.octets().into(),
    }
}

/// An attribute whose value is whole words, or that comes last.
pub(crate) fn attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    [&(4 + value.len() as u16).to_ne_bytes()[..], &kind.to_ne_bytes(), value].concat()
}

/// The kind and the value of each attribute in `bytes`.
pub(crate) fn attributes(mut bytes: &[u8]) -> impl Iterator<Item = (u16, &[u8])> {
    std::iter::from_fn(move || {
        let length = usize::from(u16::from_ne_bytes(*bytes.first_chunk()?));
        let value = bytes.get(4..length)?;
        let kind = u16::from_ne_bytes(field(bytes, 2)) & libc::NLA_TYPE_MASK as u16;
        bytes = bytes.get(length.next_multiple_of(4)..).unwrap_or_default();
        Some((kind, value))
    })
}

pub(crate) fn field<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..].first_chunk().expect("the kernel sends whole messages")
}
