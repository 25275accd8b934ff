//! Hosts that start on 0.3.0, to be migrated. The lab cannot read their store until they are.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use picket_config::{Config, Service};

use crate::Host;

const ETCD_PORT: u16 = 2379;
const PATIENCE: Duration = Duration::from_millis(200);

/// Whether the hosts run etcd, and have an active instance and two standbys.
pub(crate) fn is_up(config: &Config) -> bool {
    let connect = |address| TcpStream::connect_timeout(&address, PATIENCE).ok();
    let has_role = |host, role| {
        let mut stream = connect(config.address(host, Service::Health))?;
        stream.set_read_timeout(Some(PATIENCE)).ok()?;
        write!(stream, "GET /health/{role} HTTP/1.0\r\n\r\n").ok()?;
        let mut answer = *b"HTTP/1.0 200";
        stream.read_exact(&mut answer).ok()?;
        answer.ends_with(b"200").then_some(())
    };
    let count = |role| Host::ALL.into_iter().filter_map(|host| has_role(host, role)).count();
    Host::ALL.into_iter().all(|host| connect((config.ip(host), ETCD_PORT).into()).is_some())
        && (count("active"), count("standby")) == (1, 2)
}
