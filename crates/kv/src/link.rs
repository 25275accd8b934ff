//! A connection that carries typed frames over mutual TLS.
//!
//! Each side first sends the eight bytes of its [`Protocol`]. A frame is then a length of four
//! bytes, big-endian, and that many bytes of postcard.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, ServerConfig};
use serde::Serialize;
use serde::de::DeserializeOwned;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};

use crate::{Address, Endpoint};

/// How long a host may acknowledge nothing before its connection fails. Without this, TCP's backoff
/// would keep a healed link idle for many seconds.
const SILENCE: Duration = Duration::from_millis(1_500);
const KEEPALIVE: Duration = Duration::from_secs(1);
const _: () = assert!(KEEPALIVE.as_millis() < SILENCE.as_millis());
/// Shorter than the second after which the kernel would repeat a lost SYN.
const CONNECT_WITHIN: Duration = Duration::from_millis(500);
const LOOK_UP_WITHIN: Duration = Duration::from_secs(6);
const DIAL_EVERY: Duration = Duration::from_millis(50);
const HANDSHAKE_WITHIN: Duration = Duration::from_secs(3);
const LENGTH_BYTES: usize = size_of::<u32>();
/// A buffer that one large frame has grown beyond this is given back.
const KEPT_BUFFER_BYTES: usize = 2 << 20;

/// What a port speaks. Both sides must name the same.
#[derive(Clone, Copy, Debug)]
pub struct Protocol {
    /// Tells this port from the others.
    pub name: [u8; 7],
    /// Raise it with any change but a new last variant of an enum.
    pub version: u8,
    /// No longer frame is sent or read.
    pub largest_frame_bytes: usize,
}

/// The reading half of a connection.
pub struct Reader {
    stream: ReadHalf<TlsStream<TcpStream>>,
    certificate: Option<CertificateDer<'static>>,
    alpn: Option<Vec<u8>>,
    largest_frame_bytes: usize,
    buffer: Vec<u8>,
    /// How much of `buffer` has been handed out.
    taken: usize,
}

/// The writing half of a connection.
pub struct Writer {
    stream: WriteHalf<TlsStream<TcpStream>>,
    largest_frame_bytes: usize,
    buffer: Vec<u8>,
}

/// Connects to the host that the cluster's authority has certified for `to`. It takes seconds at most.
pub async fn connect(
    to: impl Into<Endpoint>,
    tls: Arc<ClientConfig>,
    protocol: Protocol,
) -> io::Result<(Reader, Writer)> {
    let to = to.into();
    let found = Vec::from_iter(timeout(LOOK_UP_WITHIN, lookup_host(to.to_string())).await??);
    connect_at(found, &to.address, tls, protocol).await
}

/// The same, if the machine with `address` is the first to answer among the places where it was `found`.
pub async fn connect_at(
    found: Vec<SocketAddr>,
    address: &Address,
    tls: Arc<ClientConfig>,
    protocol: Protocol,
) -> io::Result<(Reader, Writer)> {
    let tcp = timeout(CONNECT_WITHIN, dial(found)).await??;
    tune(&tcp)?;
    let handshake = async {
        let stream = TlsConnector::from(tls).connect(address.server_name(), tcp).await?;
        greet(stream.into(), protocol).await
    };
    timeout(HANDSHAKE_WITHIN, handshake).await?
}

/// Completes an accepted connection, if the caller is one of the cluster's hosts. It takes seconds at most.
pub async fn accept(
    tcp: TcpStream,
    tls: Arc<ServerConfig>,
    protocol: Protocol,
) -> io::Result<(Reader, Writer)> {
    tune(&tcp)?;
    let handshake =
        async { greet(TlsAcceptor::from(tls).accept(tcp).await?.into(), protocol).await };
    timeout(HANDSHAKE_WITHIN, handshake).await?
}

/// Attempts overlap, so that a host that comes back is reached at once. Each begins with another of its addresses.
async fn dial(mut to: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let mut attempts = JoinSet::new();
    loop {
        let in_turn = to.clone();
        to.rotate_left(in_turn.len().min(1));
        attempts.spawn(async move { TcpStream::connect(&in_turn[..]).await });
        tokio::select! {
            Some(first) = attempts.join_next() => return first?,
            () = sleep(DIAL_EVERY) => {}
        }
    }
}

fn tune(tcp: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(tcp);
    socket.set_tcp_nodelay(true)?;
    socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(KEEPALIVE).with_interval(KEEPALIVE))?;
    socket.set_tcp_user_timeout(Some(SILENCE))
}

async fn greet(
    mut stream: TlsStream<TcpStream>,
    Protocol { name, version, largest_frame_bytes }: Protocol,
) -> io::Result<(Reader, Writer)> {
    stream.write_all(&[&name[..], &[version]].concat()).await?;
    stream.flush().await?;
    let mut greeting = [0; 8];
    stream.read_exact(&mut greeting).await?;
    let [their_name @ .., their_version] = greeting;
    if their_name != name {
        return Err(invalid("the other side speaks another protocol; check `[ports]`"));
    }
    if their_version != version {
        return Err(invalid(format!(
            "the other side speaks version {their_version} and this one {version}; \
             run the same release on both"
        )));
    }
    let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first).cloned();
    let alpn = stream.get_ref().1.alpn_protocol().map(Vec::from);
    let (reading, writing) = tokio::io::split(stream);
    Ok((
        Reader {
            stream: reading,
            certificate,
            alpn,
            largest_frame_bytes,
            buffer: Vec::new(),
            taken: 0,
        },
        Writer { stream: writing, largest_frame_bytes, buffer: Vec::new() },
    ))
}

impl Reader {
    /// The other side's certificate, which the cluster's authority has signed.
    pub fn certificate(&self) -> Option<&CertificateDer<'static>> {
        self.certificate.as_ref()
    }

    /// What the two sides chose in the TLS handshake (ALPN).
    pub fn application_protocol(&self) -> Option<&[u8]> {
        self.alpn.as_deref()
    }

    /// The next frame. It is safe to cancel. After an error, drop the connection.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some(frame) = self.receive_some().await? {
                return Ok(frame);
            }
        }
    }

    /// As [`receive`](Self::receive), or `None` once more bytes have come and the frame is still not whole.
    pub async fn receive_some<T: DeserializeOwned>(&mut self) -> io::Result<Option<T>> {
        for is_first in [true, false] {
            let mut wanted = LENGTH_BYTES;
            if let Some((length, rest)) = self.buffer[self.taken..].split_first_chunk() {
                let length = u32::from_be_bytes(*length) as usize;
                check_length(length, self.largest_frame_bytes)?;
                wanted += length;
                if let Some(frame) = rest.get(..length) {
                    self.taken += wanted;
                    return postcard::from_bytes(frame).map(Some).map_err(invalid);
                }
            }
            if !is_first {
                break;
            }
            self.buffer.drain(..std::mem::take(&mut self.taken));
            self.buffer.shrink_to(wanted.max(KEPT_BUFFER_BYTES));
            self.buffer.reserve(wanted.max(16 << 10) - self.buffer.len());
            if self.stream.read_buf(&mut self.buffer).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(None)
    }
}

impl Writer {
    /// Adds a frame for the next [`flush`](Self::flush). After an error the connection is as before.
    pub fn feed(&mut self, frame: &impl Serialize) -> io::Result<()> {
        let start = self.buffer.len();
        self.buffer.extend([0; LENGTH_BYTES]);
        let encoded = postcard::to_io(frame, &mut self.buffer).map(drop).map_err(invalid);
        let length = self.buffer.len() - start - LENGTH_BYTES;
        encoded
            .and_then(|()| check_length(length, self.largest_frame_bytes))
            .inspect_err(|_| self.buffer.truncate(start))?;
        self.buffer[start..][..LENGTH_BYTES].copy_from_slice(&(length as u32).to_be_bytes());
        Ok(())
    }

    /// The bytes that were fed and not yet flushed.
    pub fn fed_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// Sends what was fed. If it fails or is cancelled, drop the connection.
    pub async fn flush(&mut self) -> io::Result<()> {
        self.stream.write_all(&self.buffer).await?;
        self.buffer.clear();
        self.buffer.shrink_to(KEPT_BUFFER_BYTES);
        self.stream.flush().await
    }

    /// Feeds one frame and flushes.
    pub async fn send(&mut self, frame: &impl Serialize) -> io::Result<()> {
        self.feed(frame)?;
        self.flush().await
    }
}

fn check_length(length: usize, largest: usize) -> io::Result<()> {
    if length > largest {
        return Err(invalid(format!("a frame of {length} bytes is over the limit of {largest}")));
    }
    Ok(())
}

fn invalid(problem: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, problem)
}
