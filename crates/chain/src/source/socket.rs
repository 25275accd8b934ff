//! The only socket over which the active reaches the chain. Every connect and send passes the gate.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::{fmt, time};

use picket_log::{Gate, Registration};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use socket2::{Domain, Socket, Type};
use ureq::Error;
use ureq::unversioned::transport::{
    Buffers, ConnectionDetails, Connector, LazyBuffers, NextTimeout, Transport,
};

/// Makes HTTP connections through a gate.
pub(super) struct GatedConnector(pub Gate);

pub(super) struct GatedSocket {
    gate: Gate,
    socket: Registration<Socket>,
    buffers: LazyBuffers,
}

impl Connector for GatedConnector {
    type Out = GatedSocket;

    fn connect(&self, to: &ConnectionDetails, _: Option<()>) -> Result<Option<GatedSocket>, Error> {
        let mut outcome = Err(Error::HostNotFound);
        for address in &to.addrs {
            outcome = outcome.or_else(|_| self.dial(*address, to));
        }
        outcome.map(Some)
    }
}

impl GatedConnector {
    fn dial(&self, address: SocketAddr, to: &ConnectionDetails) -> Result<GatedSocket, Error> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
        socket.set_tcp_nodelay(true)?;
        let buffers =
            LazyBuffers::new(to.config.input_buffer_size(), to.config.output_buffer_size());
        let gated = GatedSocket { gate: self.0.clone(), socket: self.0.register(socket)?, buffers };
        match through(&self.0, || gated.socket.connect(&address.into())) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::INPROGRESS) => {}
            other => other?,
        }
        gated.wait(PollFlags::OUT, to.timeout)?;
        gated.socket.take_error()?.map_or(Ok(gated), |error| Err(error.into()))
    }
}

/// Runs one non-blocking system call while the gate is open.
fn through<T>(gate: &Gate, call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let _pass = gate.enter().ok_or_else(|| io::Error::other("this instance is parked"))?;
    call()
}

impl GatedSocket {
    fn wait(&self, until: PollFlags, timeout: NextTimeout) -> Result<(), Error> {
        let limit: time::Duration = *timeout.after;
        let limit = Timespec::try_from(limit).ok();
        let ready =
            retry_on_intr(|| poll(&mut [PollFd::new(&*self.socket, until)], limit.as_ref()));
        match ready.map_err(io::Error::from)? {
            0 => Err(Error::Timeout(timeout.reason)),
            _ => Ok(()),
        }
    }
}

impl Transport for GatedSocket {
    fn buffers(&mut self) -> &mut dyn Buffers {
        &mut self.buffers
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        let mut sent = 0;
        while sent < amount {
            let rest = &self.buffers.output()[sent..amount];
            match through(&self.gate, || (&*self.socket).write(rest)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.wait(PollFlags::OUT, timeout)?
                }
                other => sent += other?,
            }
        }
        Ok(())
    }

    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        self.wait(PollFlags::IN, timeout)?;
        let received = (&*self.socket).read(self.buffers.input_append_buf())?;
        self.buffers.input_appended(received);
        Ok(received > 0)
    }

    fn is_open(&mut self) -> bool {
        (&*self.socket).read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }
}

impl fmt::Debug for GatedConnector {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("GatedConnector")
    }
}

impl fmt::Debug for GatedSocket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.socket.fmt(f)
    }
}
