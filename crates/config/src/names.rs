//! The names in a machine's certificate, and which of them make it a host's or an arbiter's.
//!
//! A certificate never expires, and a balancer's address may one day be given to a host. So each
//! address that is not the machine's own comes with a mark that says so. An arbiter's address may
//! be given to a host too, so its certificate has a mark of its own. So has each machine that joins later,
//! which may have the address of the one that it replaces.

use std::net::IpAddr;
use std::str::FromStr;

use picket_kv::{Address, Generation, Machine, MemberId, Seat};
use rustls::Error;
use rustls::client::verify_server_name;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::ParsedCertificate;
use serde::Deserialize;

use crate::machines::is_arbiter;

const ARBITER_MARK: &str = "arbiter-only.invalid";
const NEWCOMER_MARK: &str = "newcomer-only.invalid";

/// A DNS name or an IP address by which clients call the API.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct ApiName(pub(crate) String);

impl ApiName {
    pub(crate) fn ip(&self) -> Option<IpAddr> {
        self.0.parse().ok()
    }
}

impl FromStr for ApiName {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let name = text.trim().trim_end_matches('.');
        // A host whose certificate had its own address's mark could not start.
        if name.to_ascii_lowercase().ends_with("-only.invalid") {
            return Err(format!("{text:?} is reserved for the hosts' certificates; remove it"));
        }
        text.parse::<Address>().map(|_| Self(name.to_owned()))
    }
}

impl TryFrom<String> for ApiName {
    type Error = String;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

/// Every name of the certificate of the host in `seat`.
pub(crate) fn of_host(seat: &Seat, cluster: &crate::Cluster) -> Vec<String> {
    let floating = cluster.floating_address.map(|floating| ApiName(floating.ip.to_string()));
    let mut names = of_any(seat, "localhost");
    if matches!(seat.machine.address, Address::Name(_)) {
        names.push(seat_mark(seat.machine.id));
    }
    for name in floating.iter().chain(&cluster.api_names) {
        names.push(name.0.clone());
        names.extend(name.ip().map(mark));
    }
    names
}

/// Every name of the certificate of the arbiter in `seat`.
pub(crate) fn of_arbiter(seat: &Seat) -> Vec<String> {
    of_any(seat, ARBITER_MARK)
}

fn of_any(seat: &Seat, also: &str) -> Vec<String> {
    let mut names = vec![seat.machine.address.to_string(), also.to_owned()];
    if seat.generation != Generation::default() {
        names.extend([NEWCOMER_MARK.to_owned(), generation_mark(seat)]);
    }
    names
}

/// A host's DNS name may be among any other's names for the API.
fn seat_mark(id: MemberId) -> String {
    format!("{id}-only.invalid")
}

fn generation_mark(seat: &Seat) -> String {
    format!("generation-{}-of-{}", seat.generation.0, seat_mark(seat.machine.id))
}

fn mark(ip: IpAddr) -> String {
    format!("api-{}-only.invalid", ip.to_string().replace(['.', ':'], "-"))
}

/// Whether a client that calls `name` accepts `certificate`.
pub(crate) fn has(certificate: &CertificateDer, name: &ServerName) -> Result<bool, Error> {
    Ok(verify_server_name(&ParsedCertificate::try_from(certificate)?, name).is_ok())
}

/// Whether `certificate` is that of the host at `ip`.
pub(crate) fn is_host(certificate: &CertificateDer, ip: IpAddr) -> Result<bool, Error> {
    let is_marked = has_mark(certificate, &mark(ip))? || has_mark(certificate, ARBITER_MARK)?;
    Ok(has(certificate, &ip.into())? && !is_marked)
}

/// Whether `certificate` is that of `machine`.
pub(crate) fn is_of(certificate: &CertificateDer, machine: &Machine) -> Result<bool, Error> {
    match &machine.address {
        Address::Ip(ip) if !is_arbiter(machine.id) => is_host(certificate, *ip),
        address => {
            let mark =
                if is_arbiter(machine.id) { ARBITER_MARK.into() } else { seat_mark(machine.id) };
            Ok(has(certificate, &address.server_name())? && has_mark(certificate, &mark)?)
        }
    }
}

/// Whether it is also of that one among all the machines that have had the same seat and address.
pub(crate) fn is_in(certificate: &CertificateDer, seat: &Seat) -> bool {
    let is_of_generation = match seat.generation {
        Generation(0) => has_mark(certificate, NEWCOMER_MARK) == Ok(false),
        _ => has_mark(certificate, &generation_mark(seat)) == Ok(true),
    };
    is_of_generation && is_of(certificate, &seat.machine) == Ok(true)
}

fn has_mark(certificate: &CertificateDer, mark: &str) -> Result<bool, Error> {
    has(certificate, &ServerName::try_from(mark).expect("a mark is a DNS name"))
}
