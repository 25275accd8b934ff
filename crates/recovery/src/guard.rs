//! Keeps a recovery from closing the channels of a node that still runs.

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use picket_config::{Config, HostId, Service};

const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// A firewall may hide any of them, so all are tried.
const SERVICES: [Service; 4] = [Service::NodeMesh, Service::Api, Service::Health, Service::Peers];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Answer {
    Accepted,
    Refused,
    Silent,
}

fn knock(address: SocketAddr) -> Answer {
    match TcpStream::connect_timeout(&address, ANSWER_WITHIN) {
        Ok(_) => Answer::Accepted,
        Err(error) if error.kind() == ErrorKind::ConnectionRefused => Answer::Refused,
        Err(_) => Answer::Silent,
    }
}

/// Fails unless every host shows that no instance runs, or the operator vouches for silent ones.
pub fn ensure_stopped(config: &Config, silent_hosts_are_off: bool) -> Result<()> {
    let at = |ip: IpAddr| SERVICES.map(|service| SocketAddr::new(ip, config.ports.of(service)));
    let hosts = HostId::ALL.map(|host| (host, at(config.ip(host))));
    let floating = config.cluster.floating_address.map(|floating| at(floating.ip));
    judge(&hosts, floating, silent_hosts_are_off, knock)
}

fn judge(
    hosts: &[(HostId, [SocketAddr; 4])],
    floating: Option<[SocketAddr; 4]>,
    silent_hosts_are_off: bool,
    knock: impl Fn(SocketAddr) -> Answer,
) -> Result<()> {
    const STOP: &str = "stop `picket node` on every host first";
    let mut silent = Vec::new();
    for (host, addresses) in hosts {
        let answers = addresses.map(&knock);
        if let Some(open) = answers.iter().position(|it| *it == Answer::Accepted) {
            bail!("the node still runs on {host}, at {}; {STOP}", addresses[open]);
        }
        // A standby leaves the peers' port closed, so a refusal there alone proves nothing.
        if !answers[..3].contains(&Answer::Refused) {
            silent.push(host.to_string());
        }
    }
    if let Some(open) = floating.into_iter().flatten().find(|at| knock(*at) == Answer::Accepted) {
        bail!("the node still runs, at {open}; {STOP}");
    }
    ensure!(
        silent.is_empty() || silent_hosts_are_off,
        "no answer from {}, where the node may still run behind a firewall; \
         make sure that it does not, then give --silent-hosts-are-off",
        silent.join(", ")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_refusal_or_the_operators_word_shows_that_a_host_is_stopped() {
        use Answer::*;
        let addresses = [0, 1, 2, 3].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let passes = |answers: [Answer; 4], is_vouched| {
            let knock = |at: SocketAddr| answers[at.port() as usize];
            judge(&[(HostId::ALL[0], addresses)], None, is_vouched, knock).is_ok()
        };
        assert!(passes([Refused; 4], false) && passes([Silent, Refused, Silent, Silent], false));
        assert!(!passes([Silent, Accepted, Silent, Refused], true));
        assert!(!passes([Silent, Silent, Silent, Refused], false));
        assert!(!passes([Silent; 4], false) && passes([Silent; 4], true));
        assert!(judge(&[], Some(addresses), true, |_| Accepted).is_err());
    }
}
