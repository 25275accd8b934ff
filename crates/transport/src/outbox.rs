//! One connection's output, in order: held for the log, then encrypted, then written.

use std::collections::VecDeque;
use std::io::ErrorKind;

use picket_log::{Gate, Held, Position};

use crate::connection::Ended;
use crate::sender::{Sender, Wait};
use crate::socket::GatedSocket;

/// Released messages are gathered into writes of about this size.
const WRITE_BYTES: usize = 32 << 10;
/// A queue that grew beyond this gives its memory back when it empties.
const IDLE_SLOTS: usize = 4;

#[derive(Default)]
pub struct Outbox {
    queue: VecDeque<Item>,
    queued_bytes: usize,
    wire: Vec<u8>,
}

struct Item {
    held: Held<Vec<u8>>,
    /// Handshake acts, and a stream's bytes, go out as they are.
    is_sealed: bool,
}

/// Why flushing stopped.
pub enum Flushed {
    Empty,
    /// The gate must be open, with this position committed.
    Held(Position),
    /// The kernel takes no more until the peer reads, or the session is on trial.
    Blocked,
}

impl Outbox {
    pub fn push_message(&mut self, held: Held<Vec<u8>>) {
        self.push(Item { held, is_sealed: false });
    }

    pub fn push_act(&mut self, position: Position, act: &[u8]) {
        self.push_sealed(Held::new(position, act.to_vec()));
    }

    pub fn push_sealed(&mut self, held: Held<Vec<u8>>) {
        self.push(Item { held, is_sealed: true });
    }

    fn push(&mut self, item: Item) {
        self.queued_bytes += item.held.size_bytes();
        self.queue.push_back(item);
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.wire.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.queued_bytes + self.wire.len()
    }

    pub fn flush(
        &mut self,
        socket: &GatedSocket,
        gate: &Gate,
        mut sender: Option<&mut Sender>,
    ) -> Result<Flushed, Ended> {
        loop {
            let wait = self.encrypt_released(gate, sender.as_deref_mut())?;
            if self.wire.is_empty() {
                self.wire = Vec::new();
                return Ok(match wait {
                    Some(Wait::Commit(position)) => Flushed::Held(position),
                    Some(Wait::Trial) => Flushed::Blocked,
                    None => {
                        self.queue.shrink_to(IDLE_SLOTS);
                        Flushed::Empty
                    }
                });
            }
            let Some(pass) = gate.enter() else { return Ok(Flushed::Held(Position::default())) };
            match socket.write(pass, &self.wire) {
                Ok(written) => drop(self.wire.drain(..written)),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(Flushed::Blocked),
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Says what the next item waits for, if that is why it stopped.
    fn encrypt_released(
        &mut self,
        gate: &Gate,
        mut sender: Option<&mut Sender>,
    ) -> Result<Option<Wait>, Ended> {
        while self.wire.len() < WRITE_BYTES
            && let Some(&Item { is_sealed, .. }) = self.queue.front()
        {
            let sender = sender.as_deref_mut().filter(|_| !is_sealed);
            assert!(is_sealed || sender.is_some(), "messages follow the handshake");
            let encryptor = match sender.map(|sender| sender.unlock(gate)).transpose() {
                Ok(encryptor) => encryptor,
                Err(wait) => return Ok(Some(wait)),
            };
            let Item { held, .. } = self.queue.pop_front().expect("it was just seen");
            let bytes = match gate.release(held) {
                Ok(released) => released.into_inner(),
                Err(held) => {
                    let wait = Wait::Commit(held.position());
                    self.queue.push_front(Item { held, is_sealed });
                    return Ok(Some(wait));
                }
            };
            self.queued_bytes -= bytes.len();
            match encryptor {
                Some(encryptor) => encryptor.encrypt(&bytes, &mut self.wire)?,
                None => self.wire.extend_from_slice(&bytes),
            }
        }
        Ok(None)
    }
}
