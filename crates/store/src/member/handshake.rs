//! A member has no session with a program that reads less than it stores. Such a program would take an
//! entry that it cannot read for damage, and set a sound disk aside.
//!
//! Each side offers the levels that it reads as TLS application protocols, and the highest that both
//! read is chosen. A program that offers none reads level 1.

use std::sync::Arc;

use picket_config::Tls;
use picket_format::Level;
use picket_kv::link::Reader;

fn offers() -> impl Iterator<Item = (Level, Vec<u8>)> {
    let levels = (1..=Level::NEWEST.number()).rev().filter_map(Level::new);
    levels.map(|level| (level, format!("picket-level-{level}").into()))
}

/// This host's identity, with the levels that this program reads.
pub fn offering_levels(tls: &Tls) -> Tls {
    let (mut tls, names) = (tls.clone(), Vec::from_iter(offers().map(|(_, name)| name)));
    Arc::make_mut(&mut tls.mutual_client).alpn_protocols = names.clone();
    Arc::make_mut(&mut tls.certified_server).alpn_protocols =
        [names, vec![crate::roster::ALPN.into()]].concat();
    tls
}

/// The highest level that both ends of a connection read.
pub fn common_level(connection: &Reader) -> Level {
    let chosen = offers().find(|(_, name)| connection.application_protocol() == Some(name));
    chosen.map(|(level, _)| level).unwrap_or_default()
}
