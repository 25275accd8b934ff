//! Dialling DNS names, and onion addresses through a proxy.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::{io, thread};

use bitcoin::secp256k1::PublicKey;
use lightning::ln::msgs::SocketAddress;
use picket_log::Gate;
use picket_testbed::isolated;
use picket_transport::noise::KeyPair;
use picket_transport::{Event, Limits, Options};

use crate::fixture::*;
use crate::hosts::drop_on_loopback;

const ONION: &str = "pg6mmjiyjmcrsslvykfwnntlaru7p5svn6y2ymmju6nubxndf4pscryd.onion";

fn keep(node: &Node, peer: PublicKey, addresses: &[&str]) {
    let addresses: Vec<SocketAddress> = addresses.iter().map(|it| it.parse().unwrap()).collect();
    node.on(&peer, move |endpoint| endpoint.keep_connected(peer, addresses));
}

fn dialled(node: &Node) -> String {
    let Event::Connected { dialled: Some(dialled), .. } = node.next() else { panic!() };
    dialled.to_string()
}

/// Answers one client a byte at a time, and then joins it to `peer` if the reply is a success.
fn serve_socks(proxy: &TcpListener, reply: &[u8], peer: SocketAddr) {
    let (mut client, _) = proxy.accept().unwrap();
    let request = [&[5, 1, 0, 3, 62], ONION.as_bytes(), &9735u16.to_be_bytes()].concat();
    for (expected, answer) in [(&[5, 1, 0][..], &[5, 0][..]), (&request, reply)] {
        let mut received = vec![0; expected.len()];
        client.read_exact(&mut received).unwrap();
        assert_eq!(received, expected);
        answer.iter().for_each(|byte| client.write_all(&[*byte]).unwrap());
    }
    if reply[1] == 0 {
        let peer = TcpStream::connect(peer).unwrap();
        for (mut from, mut to) in
            [(client.try_clone().unwrap(), peer.try_clone().unwrap()), (peer, client)]
        {
            thread::spawn(move || io::copy(&mut from, &mut to));
        }
    }
}

#[test]
fn a_name_is_looked_up_and_dialled() {
    let (node, key) = (Node::start(), KeyPair::random());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let name = format!("localhost:{}", listener.local_addr().unwrap().port());
    keep(&node, key.public(), &[&name]);
    let _peer = Peer::accept(&listener, &key).greet();
    assert_eq!(dialled(&node), name);
}

#[test]
fn an_onion_address_is_dialled_through_the_proxy_until_that_reaches_it() {
    let long_reply = [&[5, 0, 0, 3, 200][..], &[b'x'; 202]].concat();
    for reply in [vec![5, 0, 0, 1, 0, 0, 0, 0, 0, 0], long_reply] {
        let ((proxy, proxy_address), (listener, address)) = (listener(), listener());
        let options = Options { proxy: Some(proxy_address), ..options(1, Limits::default()) };
        let (node, key) = (Node::open(options, 1, Gate::detached().1, None), KeyPair::random());
        let onion = format!("{ONION}:9735");
        keep(&node, key.public(), &[&onion]);
        proxy.set_nonblocking(false).unwrap();
        serve_socks(&proxy, &[5, 4, 0, 1, 0, 0, 0, 0, 0, 0], address);
        serve_socks(&proxy, &reply, address);
        let _peer = Peer::accept(&listener, &key).greet();
        assert_eq!(dialled(&node), onion);
    }
}

#[test]
fn with_no_proxy_an_onion_address_is_passed_over() {
    let (node, key, (listener, address)) = (Node::start(), KeyPair::random(), listener());
    keep(&node, key.public(), &[&format!("{ONION}:9735"), &address.to_string()]);
    let _peer = Peer::accept(&listener, &key).greet();
    assert_eq!(dialled(&node), address.to_string());
}

#[test]
fn dead_addresses_do_not_each_take_a_handshakes_time() {
    isolated(|| {
        let node = Node::with(1, Limits { handshake_timeout: 10 * PATIENCE, ..Limits::default() });
        let (key, (listener, address)) = (KeyPair::random(), listener());
        drop_on_loopback("tcp dport 9");
        keep(&node, key.public(), &["127.0.0.2:9", "127.0.0.3:9", &address.to_string()]);
        let _peer = Peer::accept(&listener, &key).greet();
        assert_eq!(dialled(&node), address.to_string());
    });
}
