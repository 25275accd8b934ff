//! A stranger who calls the node and only pings it, to test the way there.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use bitcoin::secp256k1::PublicKey;

use crate::noise::{ACT_TWO_BYTES, Initiator, KeyPair, Session};

const PING: u16 = 18;
const PONG: u16 = 19;
/// Several packets of full size, each way.
const PING_BYTES: u16 = 4_000;

/// One connection to a Lightning node. Its calls block.
pub struct Visitor {
    stream: TcpStream,
    session: Session,
}

impl Visitor {
    /// Connects under a new key. Each wait, now and later, ends after `patience`.
    pub fn call(address: SocketAddr, node: &PublicKey, patience: Duration) -> io::Result<Self> {
        let mut stream = TcpStream::connect_timeout(&address, patience)?;
        stream.set_read_timeout(Some(patience))?;
        let ((initiator, act_one), mut act_two) =
            (Initiator::start(node, KeyPair::random()), [0; ACT_TWO_BYTES]);
        stream.write_all(&act_one)?;
        stream.read_exact(&mut act_two)?;
        let (session, act_three) =
            initiator.finish(&KeyPair::random(), &act_two).map_err(io::Error::other)?;
        stream.write_all(&act_three)?;
        let mut visitor = Self { stream, session };
        // No node turns down its own features.
        let init = visitor.receive()?;
        visitor.send(&init).map(|()| visitor)
    }

    /// Sends a large ping, and waits for as large an answer.
    pub fn ping(&mut self) -> io::Result<()> {
        let head = [PING, PING_BYTES, PING_BYTES].map(u16::to_be_bytes).concat();
        self.send(&[head, vec![0; PING_BYTES.into()]].concat())?;
        while !self.receive()?.starts_with(&PONG.to_be_bytes()) {}
        Ok(())
    }

    fn send(&mut self, message: &[u8]) -> io::Result<()> {
        let mut wire = Vec::new();
        self.session.encryptor.encrypt(message, &mut wire).map_err(io::Error::other)?;
        self.stream.write_all(&wire)
    }

    fn receive(&mut self) -> io::Result<Vec<u8>> {
        loop {
            let mut byte = [0];
            self.stream.read_exact(&mut byte)?;
            if let Some(message) =
                self.session.decryptor.decrypt(&mut &byte[..]).map_err(io::Error::other)?
            {
                return Ok(message);
            }
        }
    }
}
