//! Below format level 4: a session that is logged only [at rest](crate::Endpoint::rest).

use std::io::ErrorKind;

use super::{Cipher, Connection};
use crate::floating::Saved;

/// A session with more unread input than this at a handover is reset.
const MOST_UNREAD_BYTES: usize = 32 << 10;

impl Connection {
    /// The peer has shown that the predecessor kept none of its input from the log.
    pub fn find_whole(&mut self) {
        (self.is_suspect, self.resumed_at) = (false, None);
    }

    /// Whether the next byte may be one that the predecessor acknowledged, and that no path could bring.
    pub fn may_have_lost_input(&self) -> bool {
        self.resumed_at == Some(self.socket.offsets().received)
    }

    pub fn is_resting(&self) -> bool {
        matches!(&self.cipher, Cipher::Session(sender, _) if sender.is_resting())
    }

    /// All input that the kernel holds. `None` if that is too much, or the connection has ended.
    pub fn peek(&self) -> Option<Vec<u8>> {
        let mut buffer = [0; MOST_UNREAD_BYTES];
        match self.socket.peek(&mut buffer) {
            Ok(length @ 1..MOST_UNREAD_BYTES) => Some(buffer[..length].to_vec()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Some(Vec::new()),
            _ => None,
        }
    }

    /// Logs the session, which must be [quiet](Self::is_quiet).
    pub fn rest(&mut self, memo: Vec<u8>, unread: Vec<u8>) {
        assert!(self.is_quiet(), "a session with output or half a frame cannot rest");
        let Some(template) = self.saved(Default::default(), memo) else { return };
        let (Cipher::Session(sender, decryptor), Some(route)) = (&mut self.cipher, &mut self.route)
        else {
            return;
        };
        let (receiving, received, _) = decryptor.state();
        sender.rest(|sending, sent| {
            let saved = Saved { keys: [sending, receiving], ..template };
            route.rest(saved, [sent, received], (self.socket.offsets(), unread))
        });
    }
}
