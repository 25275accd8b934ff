//! Sources behind `https://`.

use std::io::{self, BufReader};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use bitcoin::Network;
use picket_chain::Landmark;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::{ServerConfig, ServerConnection, StreamOwned};
use tempfile::NamedTempFile;

use crate::fuzz::{read_http, write_http};
use crate::world::{US, World};

/// A way to `target` that shows a certificate for `name`, and a file with that.
fn behind_tls(target: SocketAddr, name: &str) -> (SocketAddr, NamedTempFile) {
    let certified = rcgen::generate_simple_self_signed([name.to_owned()]).unwrap();
    let key = PrivatePkcs8KeyDer::from(certified.signing_key.serialize_der());
    let config = ServerConfig::builder_with_provider(picket_config::tls_provider());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = config.with_single_cert(vec![certified.cert.der().clone()], key.into());
    let (config, listener) = (Arc::new(config.unwrap()), TcpListener::bind("127.0.0.1:0").unwrap());
    let (address, file) = (listener.local_addr().unwrap(), NamedTempFile::new().unwrap());
    std::fs::write(&file, certified.cert.pem()).unwrap();
    let relay = move |near: TcpStream| -> io::Result<()> {
        let far = TcpStream::connect(target)?;
        let near = StreamOwned::new(ServerConnection::new(config).unwrap(), near);
        let (mut calls, mut answers) = (BufReader::new(near), BufReader::new(&far));
        loop {
            write_http(&far, read_http(&mut calls)?)?;
            write_http(calls.get_mut(), read_http(&mut answers)?)?;
        }
    };
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let relay = relay.clone();
            thread::spawn(move || relay(near));
        }
    });
    (address, file)
}

#[test]
fn a_source_is_used_over_tls_only_if_its_ca_file_vouches_for_its_address() {
    let mut world = World::open(false);
    let [(right, its_ca), (misnamed, other_ca)] =
        ["127.0.0.1", "example.com"].map(|name| behind_tls(world.chain.address(), name));
    let plain = world.hosts[US].options.endpoints[0].clone();
    let endpoint = |address, ca: &NamedTempFile| picket_config::ChainEndpoint {
        url: format!("https://{address}").parse().unwrap(),
        ca_file: Some(ca.path().into()),
        ..plain.clone()
    };
    let probe = |address, ca| {
        picket_chain::probe(&[endpoint(address, ca)], Network::Regtest, &Landmark::default())
            .map_err(|why| format!("{why:#}"))
    };
    let empty = NamedTempFile::new().unwrap();
    assert_eq!(probe(right, &its_ca), Ok(world.height()));
    assert!(probe(right, &other_ca).unwrap_err().contains("certificate"));
    assert!(probe(misnamed, &other_ca).unwrap_err().contains("certificate"));
    assert!(probe(right, &empty).unwrap_err().contains("`chain.ca_file`"));

    world.hosts[US].options.endpoints = vec![endpoint(right, &its_ca)];
    world.hosts[US].take_over();
    world.hosts[US].force_close();
    world.confirm(world.funding);
}
