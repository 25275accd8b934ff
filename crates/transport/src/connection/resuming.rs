//! A connection's state on its way into the log, and out of it.

use std::net::SocketAddr;
use std::time::Duration;

use lightning::types::features::InitFeatures;
use picket_log::{Gate, Held, Position};

use super::{Cipher, Connection, Output, Phase, Streaming};
use crate::floating::{Heirloom, Legacy, Restored, Saved};
use crate::noise::{Keys, Session};
use crate::outbox::Outbox;
use crate::sender::Sender;
use crate::socket::unread_bytes;

impl Connection {
    pub fn resumed(restored: Restored, address: SocketAddr, heirloom: &Heirloom) -> Self {
        let (Restored { route, socket, subject, output }, saved) = (restored, &heirloom.saved);
        let Session { encryptor, decryptor } = heirloom.session();
        let (mut outbox, mut resumed_at) = (Outbox::default(), None);
        let cipher = match (&heirloom.legacy, output) {
            (Legacy::Stream(stream), Some((output, hold))) => {
                if !output.unproven.is_empty() {
                    outbox.push_sealed(Held::new(Position::default(), output.unproven));
                }
                let streaming = Streaming::inherited(output.transcript, hold, (saved, stream));
                Cipher::Stream(streaming.into(), decryptor.within(stream.frame.clone()))
            }
            _ => {
                resumed_at = Some(subject.offsets.received);
                Cipher::Session(Sender::inherited(encryptor, route.resting()), decryptor)
            }
        };
        Self {
            inbound: saved.inbound,
            phase: Phase::Live,
            route: Some(route),
            features: InitFeatures::from_le_bytes(saved.features.clone()),
            our_init: saved.our_init.clone(),
            cipher,
            outbox,
            resumed_at,
            ..Self::new(socket, address, Some(saved.peer))
        }
    }

    /// The peer has all that the predecessor sent.
    pub fn pass_trial(&mut self) {
        self.cipher.sender().map(Sender::pass_trial);
        self.streaming_mut().map(Streaming::pass_trial);
        self.unblock();
    }

    pub(super) fn unblock(&mut self) {
        if self.output == Output::Blocked {
            self.output = Output::Idle;
        }
    }

    /// Packets pass again after so long. Has the peer send at once what it sent in vain, if anything.
    /// A trial finds out first whether there is.
    pub fn hurry_peer(&self, dark_for: Duration, gate: &Gate) {
        let is_on_trial = matches!(&self.cipher, Cipher::Session(it, _) if it.is_on_trial())
            || self.streaming().is_some_and(Streaming::is_on_trial);
        if let Some(route) = &self.route
            && !is_on_trial
            && let Ok(unread) = unread_bytes(self.socket.descriptor())
        {
            let is_idle = self.streaming().map_or(self.is_resting(), Streaming::is_idle);
            if !is_idle {
                self.socket.acknowledge_at_once();
            }
            let received = self.socket.offsets().received.wrapping_add(unread);
            route.hurry(gate, (received, is_idle), dark_for);
        }
    }

    /// The same for our own kernel. Says whether it could be asked.
    pub fn hurry_own(&self, gate: &Gate) -> Option<()> {
        let (_, doublings) = self.socket.timers().ok()?;
        let sent = self.socket.first_unacknowledged().ok()?;
        self.route.as_ref()?.hurry_own(gate.enter()?, sent, doublings);
        Some(())
    }

    /// Whether an inherited session may send, and has had new input.
    pub fn has_spoken_both_ways(&self) -> bool {
        matches!(&self.cipher, Cipher::Session(sender, _) if !sender.is_on_trial())
            && !self.may_have_lost_input()
    }

    /// Whether the session could rest or become a stream, as far as the transport knows: it is with a kept peer, all
    /// output is with the kernel, and no frame is half read.
    pub fn is_quiet(&self) -> bool {
        self.phase == Phase::Live
            && self.kept
            && !self.is_suspect
            && self.outbox.is_empty()
            && self.route.as_ref().is_some_and(|route| route.tcp().can_be_restored())
            && matches!(&self.cipher, Cipher::Session(_, decryptor) if decryptor.state().2.is_empty())
    }

    pub(super) fn saved(&self, keys: [Keys; 2], memo: Vec<u8>) -> Option<Saved> {
        Some(Saved {
            peer: self.peer?,
            inbound: self.inbound,
            tcp: self.route.as_ref()?.tcp(),
            keys,
            our_init: self.our_init.clone(),
            features: self.features.le_flags().to_vec(),
            memo,
        })
    }

    /// Logs that no successor may carry the session on as it was last logged.
    pub fn stir(&mut self) {
        self.cipher.sender().map(Sender::stir);
        self.withdraw();
    }
}
