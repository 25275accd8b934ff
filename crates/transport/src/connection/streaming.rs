//! A session whose every turn is logged: what it may send and acknowledge, and what it tells the log.
//!
//! Messages get their place in the stream only as their turn's record is made, and leave once that has
//! committed. So no place gets two contents, whichever record is the last that a successor finds.

use std::io;
use std::time::Instant;

use picket_log::{Gate, Held, Position};
use picket_sabotage::sabotaged;

use super::allowance::Allowance;
use super::{Cipher, Connection, Ended, Phase};
use crate::floating::{
    Advance, Bequest, LoggedRoute, Note, Piece, Place, SHORTEST_UPDATE_BYTES, Saved, Saying,
    Stream, Transcript,
};
use crate::noise::{Frame, KeyUses};
use crate::outbox::Flushed;
use crate::socket::{Offsets, unread_bytes};
use crate::tunnel::Hold;

pub struct Streaming {
    transcript: Transcript,
    hold: Hold,
    /// The sequence number after the last byte that has a place.
    placed_until: u32,
    unplaced: Vec<Vec<u8>>,
    /// They have their places, and wait for their record to be appended.
    unlogged: Vec<u8>,
    proof: Proof,
    /// What the log has, while it offers the session to a successor.
    offered: Option<Offered>,
    /// Where its last record ends.
    position: Position,
    /// Where the record ends that withdrew it, unless it has been offered since.
    withdrawn_at: Option<Position>,
    /// Whether a channel of its peer has changed in this turn.
    pub has_effects: bool,
}

/// Whether the peer has confirmed that an inherited log is the latest. Output waits for that.
#[derive(Clone, Copy)]
enum Proof {
    /// With the first byte that waits.
    Awaited(u32),
    /// Until the log has it too, a successor would not know that those bytes have left.
    Heard,
    Logged(Position),
}

struct Offered {
    saved: Saved,
    place: Place,
    frame_bytes: usize,
    notes: Vec<Note>,
}

/// What a turn tells the log of one session.
pub enum Step {
    Nothing,
    Withdraw,
    Advance(Advance),
}

impl Streaming {
    fn new(transcript: Transcript, hold: Hold, placed_until: u32) -> Self {
        Self {
            transcript,
            hold,
            placed_until,
            unplaced: Vec::new(),
            unlogged: Vec::new(),
            proof: Proof::Logged(Position::default()),
            offered: None,
            position: Position::default(),
            withdrawn_at: None,
            has_effects: false,
        }
    }

    pub(super) fn inherited(
        transcript: Transcript,
        hold: Hold,
        (saved, stream): (&Saved, &Stream),
    ) -> Self {
        let Stream { place, frame, notes, .. } = stream;
        let offered = Offered {
            saved: saved.clone(),
            place: *place,
            frame_bytes: frame.bytes.len(),
            notes: notes.clone(),
        };
        let is_trusted = sabotaged("resume_untried");
        let proof = if is_trusted { Proof::Heard } else { Proof::Awaited(stream.cleared_until()) };
        Self { proof, offered: Some(offered), ..Self::new(transcript, hold, place.offsets.sent) }
    }

    pub(super) fn push(&mut self, message: Vec<u8>) {
        self.unplaced.push(message);
    }

    pub(super) fn held_packets(&self) -> u64 {
        self.hold.packets()
    }

    pub fn is_on_trial(&self) -> bool {
        matches!(self.proof, Proof::Awaited(_))
    }

    /// Whether it has lately sent nothing but a ping or a pong.
    pub(super) fn is_idle(&self) -> bool {
        self.transcript.wire_bytes() < SHORTEST_UPDATE_BYTES as usize
    }

    pub(super) fn pass_trial(&mut self) {
        if self.is_on_trial() {
            self.proof = Proof::Heard;
        }
    }

    /// Why no output may leave, whatever it waits for itself.
    pub(super) fn wait(&self, gate: &Gate) -> Option<Flushed> {
        let Proof::Logged(position) = self.proof else { return Some(Flushed::Blocked) };
        gate.release(Held::new(position, ())).err().map(|_| Flushed::Held(position))
    }

    /// Whether it has something for the next turn that no input or message of the worker's announces.
    pub fn has_news(&self) -> bool {
        !self.unplaced.is_empty() || matches!(self.proof, Proof::Heard)
    }

    /// Whether a turn with nothing else to do could offer it again, or log that the peer has its
    /// output. A successor would otherwise send that again to every idle peer at once.
    pub fn is_worth_review(&self) -> bool {
        self.offered.is_none() || !self.transcript.messages().is_empty()
    }

    pub fn is_offered(&self) -> bool {
        self.offered.is_some()
    }

    /// What a checkpoint takes for it, roughly, or more if it would cost a successor more.
    pub fn logged_bytes(&self) -> usize {
        let output_bytes = self.transcript.charged_bytes();
        self.offered.as_ref().map_or(0, |it| it.frame_bytes + output_bytes + size_of(&it.notes))
    }

    /// Returns how many messages that were.
    fn place(&mut self) -> Result<usize, Ended> {
        let count = self.unplaced.len();
        for message in std::mem::take(&mut self.unplaced) {
            self.transcript.say(message, &mut self.unlogged)?;
        }
        self.placed_until = self.placed_until.wrapping_add(self.unlogged.len() as u32);
        Ok(count)
    }
}

fn size_of(notes: &[Note]) -> usize {
    notes.iter().map(|note| note.len()).sum()
}

impl Connection {
    pub fn streaming(&self) -> Option<&Streaming> {
        if let Cipher::Stream(streaming, _) = &self.cipher { Some(streaming) } else { None }
    }

    pub fn streaming_mut(&mut self) -> Option<&mut Streaming> {
        if let Cipher::Stream(streaming, _) = &mut self.cipher { Some(streaming) } else { None }
    }

    /// Whether it is at a point from which its turns could be logged.
    pub fn could_stream(&self) -> bool {
        self.is_quiet() && self.has_spoken_both_ways() && self.can_be_held()
    }

    fn can_be_held(&self) -> bool {
        self.route.as_ref().is_some_and(LoggedRoute::can_stream)
    }

    /// Has its ACKs held, unless the kernel may have acknowledged input that has not been read.
    fn hold_acks(&mut self) -> io::Result<bool> {
        // In this order, or input could be acknowledged in between.
        self.socket.set_held(true)?;
        let is_read = unread_bytes(self.socket.descriptor())? == 0;
        if !is_read {
            self.socket.set_held(false)?;
        }
        Ok(is_read)
    }

    fn stop_holding(&mut self) -> io::Result<()> {
        self.socket.set_held(false)?;
        self.socket.acknowledge_at_once();
        Ok(())
    }

    /// Has its turns logged from now on, if its ACKs can be held. The present turn must then [advance](Self::advance) it.
    pub fn begin_streaming(&mut self) -> io::Result<bool> {
        let (offsets, Some(route)) = (self.socket.offsets(), &self.route) else { return Ok(false) };
        let hold = route.hold(offsets)?;
        if !self.hold_acks()? {
            return Ok(false);
        }
        self.stir();
        let Cipher::Session(sender, decryptor) =
            std::mem::replace(&mut self.cipher, Cipher::Handshake(Box::default()))
        else {
            unreachable!("a quiet connection has a session")
        };
        let (encryptor, stirred) = sender.retire();
        let streaming = Streaming::new(Transcript::new(encryptor), hold, offsets.sent);
        let streaming = Streaming { position: stirred, ..streaming };
        self.cipher = Cipher::Stream(Box::new(streaming), decryptor);
        Ok(true)
    }

    /// Gives the turn's messages their places, and says what its record must hold. With no `bequest`,
    /// or one that takes more than `room` bytes, no successor may carry the session on. Output has as
    /// much room again, beyond which the oldest is forgotten.
    pub fn advance(
        &mut self,
        bequest: Option<Bequest>,
        (room, allowance): (usize, &mut Allowance),
        committed: Position,
    ) -> Result<Step, Ended> {
        let Cipher::Stream(streaming, _) = &mut self.cipher else { return Ok(Step::Nothing) };
        let had_output = streaming.transcript.wire_bytes() > 0;
        let placed = streaming.place()?;
        let unacknowledged = match had_output {
            true => streaming.placed_until.wrapping_sub(self.socket.first_unacknowledged()?),
            false => u32::MAX,
        };
        streaming.transcript.trim(unacknowledged as usize, room);
        let was_offered = streaming.is_offered();
        let is_withdrawn = streaming.withdrawn_at.is_some_and(|at| at <= committed);
        let is_held = match (self.can_be_held(), self.socket.is_held()) {
            (true, true) => true,
            (true, false) => self.hold_acks()?,
            // Until then a successor would count on its ACKs having been held.
            (false, true) if is_withdrawn => self.stop_holding().map(|()| false)?,
            (false, _) => false,
        };
        let bequest = bequest.filter(|_| self.phase == Phase::Live && self.kept && is_held);
        let has_bequest = bequest.is_some();
        let step = bequest.and_then(|bequest| self.offer(bequest, placed, (room, allowance)));
        let streaming = self.streaming_mut().expect("it was just seen");
        streaming.has_effects = false;
        if let Some(step) = step {
            return Ok(step);
        }
        streaming.offered = None;
        if was_offered {
            tracing::debug!(address = %self.address, has_bequest, "withdrew a session");
        }
        Ok(if was_offered { Step::Withdraw } else { Step::Nothing })
    }

    /// The last `placed` messages are this turn's.
    fn offer(
        &mut self,
        Bequest { memo, notes }: Bequest,
        placed: usize,
        (room, allowance): (usize, &mut Allowance),
    ) -> Option<Step> {
        let Cipher::Stream(streaming, decryptor) = &self.cipher else { return None };
        let ((sending, sent), (receiving, received, frame)) =
            (streaming.transcript.start(), decryptor.state());
        (frame.bytes.len() + size_of(&notes) <= room).then_some(())?;
        let saved = self.saved([sending, receiving], memo)?;
        let place = self.place(streaming, [sent, received])?;
        let old = streaming.offered.as_ref();
        if old.is_some() && sabotaged("send_while_resting") {
            return Some(Step::Nothing);
        }

        let is_same_frame =
            |it: &&Offered| (it.saved.keys[1], it.place.uses[1]) == (receiving, received);
        let kept_frame = old.filter(is_same_frame).map_or(0, |it| it.frame_bytes);
        let new_frame = Frame { bytes: frame.bytes[kept_frame..].to_vec(), ..*frame };
        let pieces = Piece::between(old.map_or(&[], |it| &it.notes), &notes);
        let messages = streaming.transcript.messages();
        let kept_output = old.map_or(0, |_| messages.len().saturating_sub(placed));
        let output = messages.range(kept_output..);

        let saved_anew = old.is_none_or(|it| it.saved != saved).then(|| Box::new(saved.clone()));
        if old.is_some_and(|it| it.place == place) && saved_anew.is_none() && pieces.is_none() {
            return Some(Step::Nothing);
        }
        let input_bytes = pieces.iter().flatten().map(Piece::new_bytes).sum::<usize>();
        // Gossip is the worker's to pay for, and what follows from a change to a channel is free.
        let answers =
            output.clone().filter(|it| !streaming.has_effects && it.as_gossip().is_none());
        let cost = input_bytes
            + new_frame.bytes.len()
            + answers.map(|it| it.charged_bytes()).sum::<usize>();
        let ended_notes = old.map_or(0, |it| it.notes.len().saturating_sub(notes.len()));
        let frame_bytes = frame.bytes.len();
        let advance = Advance {
            saved: saved_anew,
            place,
            frame: (kept_frame as u32, new_frame),
            output: (kept_output as u32, output.cloned().map(Saying::One).collect()),
            notes: pieces,
        };

        let streaming = self.streaming_mut()?;
        allowance.earn(Instant::now(), if streaming.has_effects { 1 + ended_notes } else { 0 });
        allowance.spend(cost, advance.saved.is_some())?;
        streaming.offered = Some(Offered { saved, place, frame_bytes, notes });
        Some(Step::Advance(advance))
    }

    fn place(&self, streaming: &Streaming, uses: [KeyUses; 2]) -> Option<Place> {
        let offsets = Offsets { sent: streaming.placed_until, ..self.socket.offsets() };
        let unproven_from =
            if let Proof::Awaited(first) = streaming.proof { Some(first) } else { None };
        let (unacknowledged, clock) =
            (streaming.transcript.wire_bytes() as u32, self.route.as_ref()?.clock());
        let last_byte = streaming.transcript.last_byte.filter(|_| unacknowledged == 0);
        Some(Place { offsets, unacknowledged, uses, clock, unproven_from, last_byte })
    }

    /// The turn's record, if it has one, ends at `position`. Its output and its ACK wait for that.
    pub fn release(&mut self, position: Position) {
        let Cipher::Stream(streaming, _) = &mut self.cipher else { return };
        let position = streaming.position.max(position);
        streaming.position = position;
        streaming.withdrawn_at =
            streaming.withdrawn_at.or(Some(position)).filter(|_| streaming.offered.is_none());
        let is_answered = !streaming.unlogged.is_empty() && !streaming.is_on_trial();
        streaming.hold.allow(position, self.socket.offsets().received, is_answered);
        if let Proof::Heard = streaming.proof {
            streaming.proof = Proof::Logged(position);
            self.unblock();
        }
        let Some(streaming) = self.streaming_mut().filter(|it| !it.unlogged.is_empty()) else {
            return;
        };
        let sealed = Held::new(position, std::mem::take(&mut streaming.unlogged));
        self.outbox.push_sealed(sealed);
    }

    /// Logs at once that no successor may carry it on.
    pub(super) fn withdraw(&mut self) {
        if let (Cipher::Stream(streaming, _), Some(route)) = (&mut self.cipher, &self.route)
            && streaming.offered.take().is_some()
        {
            streaming.position = route.withdraw();
            streaming.hold.allow(streaming.position, self.socket.offsets().received, false);
        }
    }
}
