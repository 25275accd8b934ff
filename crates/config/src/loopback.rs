//! Addresses for a cluster whose hosts all run on this machine.

use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

/// Three hosts in a network that no other caller gets while this process lives, so that clusters
/// can share their ports. Networks under 127.0 and 127.255 are left for use by hand.
pub fn claim() -> io::Result<[IpAddr; 3]> {
    loop {
        // Not the first that is free: a cluster's programs can outlive its claim.
        let (x, y) = (rand::random_range(1..255), rand::random());
        let name = SocketAddr::from_abstract_name(format!("picket/127.{x}.{y}"))?;
        match UnixDatagram::bind_addr(&name) {
            Err(error) if error.kind() == ErrorKind::AddrInUse => continue,
            bound => std::mem::forget(bound?),
        }
        return Ok([1, 2, 3].map(|host| [127, x, y, host].into()));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    /// Of so many drawn at random, two are the same in 998 runs of 1,000.
    #[test]
    fn no_network_is_given_twice() {
        let claimed: HashSet<_> = (0..900).map(|_| super::claim().unwrap()).collect();
        assert_eq!(claimed.len(), 900);
    }
}
