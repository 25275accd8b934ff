//! Whether a caller is still there, found out with an HTTP/2 `PING`.
//!
//! The caller's own process must answer, and the answer comes behind all that it sent before. So a
//! call that has not been cancelled by then was still wanted when the question went out. The HTTP
//! library lets a server send no `PING`, so one is put between its frames.
//!
//! HTTP/1 has no such question. There a connection carries one request, which was still wanted
//! when the connection was accepted, as its TLS handshake came after that.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::watch;

const PREFACE_BYTES: usize = 24;
const HEADER_BYTES: usize = 9;
const PING_BYTES: usize = HEADER_BYTES + 8;
/// A `PING` of ours, and its answer, up to the four bytes of the question's number.
const QUESTION: &[u8] = b"\0\0\x08\x06\0\0\0\0\0pckt";
const ANSWER: &[u8] = b"\0\0\x08\x06\x01\0\0\0\0pckt";
const HEADERS: u8 = 1;
const CONTINUATION: u8 = 9;
const END_HEADERS: u8 = 4;

/// The other end of a connection to a port that offers HTTP/2. Each request on it has one among its extensions.
#[derive(Clone, Default)]
pub struct Caller(Arc<Shared>);

#[derive(Default)]
struct Shared {
    /// The number of the latest question, and the task that sends it.
    asked: Mutex<(u32, Option<Waker>)>,
    answered: watch::Sender<u32>,
    has_disconnected: AtomicBool,
    /// When it was accepted, if it speaks HTTP/1.
    unaskable_since: Option<Instant>,
}

impl Caller {
    pub(crate) fn unaskable(accepted: Instant) -> Self {
        Self(Arc::new(Shared { unaskable_since: Some(accepted), ..Shared::default() }))
    }

    /// Whether it has closed or reset the connection, as against this side giving up on it.
    pub fn has_disconnected(&self) -> bool {
        self.0.has_disconnected.load(SeqCst)
    }

    fn note_failure(&self, error: &io::Error) {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        let is_callers = matches!(error.kind(), BrokenPipe | ConnectionReset | UnexpectedEof);
        self.0.has_disconnected.fetch_or(is_callers, SeqCst);
    }

    /// A moment at which it still wanted its request, if it [answers](Self::answers_within) in time.
    pub async fn seen_within(&self, time: Duration) -> Option<Instant> {
        let seen = self.0.unaskable_since.unwrap_or_else(Instant::now);
        self.answers_within(time).await.then_some(seen)
    }

    /// Whether it answers a question that is asked now. A request that it has cancelled before that
    /// is dropped within this call. With HTTP/1, whether it has connected within this time.
    pub async fn answers_within(&self, time: Duration) -> bool {
        if let Some(accepted) = self.0.unaskable_since {
            return accepted.elapsed() < time;
        }
        let number = {
            let (number, waker) = &mut *self.0.asked.lock();
            *number += 1;
            waker.take().into_iter().for_each(Waker::wake);
            *number
        };
        let mut answered = self.0.answered.subscribe();
        let answer = answered.wait_for(|answered| *answered >= number);
        let has_answered = tokio::time::timeout(time, answer).await.is_ok();
        // The server looks for a cancellation only while the request waits.
        tokio::task::yield_now().await;
        has_answered
    }
}

/// Follows the frames in one direction.
#[derive(Default)]
struct Frames {
    /// The first bytes of the latest.
    start: [u8; PING_BYTES],
    /// How much of it has passed, or zero between two.
    passed: usize,
    /// What is left of the connection's preface.
    preface: usize,
    has_any: bool,
}

impl Frames {
    /// Calls `ended` with the first bytes of each frame that ends within `bytes`.
    fn pass(&mut self, mut bytes: &[u8], mut ended: impl FnMut(&[u8; PING_BYTES])) {
        let skipped = self.preface.min(bytes.len());
        (self.preface, bytes) = (self.preface - skipped, &bytes[skipped..]);
        while !bytes.is_empty() {
            let (taken, rest) = bytes.split_at(bytes.len().min(self.known_length() - self.passed));
            self.start.iter_mut().skip(self.passed).zip(taken).for_each(|(to, from)| *to = *from);
            (self.passed, bytes) = (self.passed + taken.len(), rest);
            if self.passed == self.known_length() {
                (self.passed, self.has_any) = (0, true);
                ended(&self.start);
            }
        }
    }

    fn known_length(&self) -> usize {
        let [high, middle, low, ..] = self.start;
        let payload = u32::from_be_bytes([0, high, middle, low]) as usize;
        HEADER_BYTES + if self.passed < HEADER_BYTES { 0 } else { payload }
    }

    /// Nothing may come before the first frame, or within a block of headers.
    fn has_gap(&self) -> bool {
        let [_, _, _, kind, flags, ..] = self.start;
        let is_in_headers = matches!(kind, HEADERS | CONTINUATION) && flags & END_HEADERS == 0;
        self.has_any && self.passed == 0 && !is_in_headers
    }
}

/// A connection that carries the questions to its [`Caller`].
pub(crate) struct Questioned<S> {
    stream: S,
    caller: Caller,
    incoming: Frames,
    outgoing: Frames,
    /// The numbers of the latest question that was begun, and of the latest answer that was read.
    begun: u32,
    heard: u32,
    unwritten: Vec<u8>,
    is_unflushed: bool,
}

impl<S: AsyncWrite + Unpin> Questioned<S> {
    pub fn new(stream: S, caller: Caller) -> Self {
        Self {
            stream,
            caller,
            incoming: Frames { preface: PREFACE_BYTES, ..Frames::default() },
            outgoing: Frames::default(),
            begun: 0,
            heard: 0,
            unwritten: Vec::new(),
            is_unflushed: false,
        }
    }

    /// Ready unless a question is half written.
    fn poll_question(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            while !self.unwritten.is_empty() {
                match ready!(Pin::new(&mut self.stream).poll_write(context, &self.unwritten))? {
                    0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                    written => drop(self.unwritten.drain(..written)),
                }
                self.is_unflushed = true;
            }
            let (asked, waker) = &mut *self.caller.0.asked.lock();
            waker.get_or_insert_with(|| context.waker().clone()).clone_from(context.waker());
            if *asked == self.begun || !self.outgoing.has_gap() {
                break;
            }
            (self.begun, self.unwritten) = (*asked, [QUESTION, &asked.to_be_bytes()].concat());
        }
        if self.is_unflushed {
            self.is_unflushed = Pin::new(&mut self.stream).poll_flush(context)?.is_pending();
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncRead for Questioned<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        // The server asks for more only when it has acted on all that came before.
        let answered = &this.caller.0.answered;
        answered.send_if_modified(|told| std::mem::replace(told, this.heard) != this.heard);
        _ = this.poll_question(context)?;
        let before = buffer.filled().len();
        ready!(Pin::new(&mut this.stream).poll_read(context, buffer))
            .inspect_err(|it| this.caller.note_failure(it))?;
        if buffer.filled().len() == before && buffer.remaining() > 0 {
            this.caller.note_failure(&io::ErrorKind::UnexpectedEof.into());
        }
        this.incoming.pass(&buffer.filled()[before..], |frame| {
            if let Some(&[a, b, c, d]) = frame.strip_prefix(ANSWER) {
                this.heard = u32::from_be_bytes([a, b, c, d]).min(this.begun).max(this.heard);
            }
        });
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Questioned<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        ready!(this.poll_question(context))?;
        let written = ready!(Pin::new(&mut this.stream).poll_write(context, bytes))
            .inspect_err(|it| this.caller.note_failure(it))?;
        this.outgoing.pass(&bytes[..written], |_| {});
        Poll::Ready(Ok(written))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        ready!(this.poll_question(context))?;
        Pin::new(&mut this.stream).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    fn frame(kind: u8, flags: u8, length: u8) -> Vec<u8> {
        [vec![0, 0, length, kind, flags, 0, 0, 0, 1], vec![7; length.into()]].concat()
    }

    #[tokio::test]
    async fn a_question_waits_for_the_end_of_a_frame_and_of_a_block_of_headers() {
        let settings = frame(4, 0, 0);
        let block = [frame(HEADERS, 0, 30), frame(CONTINUATION, END_HEADERS, 3)].concat();
        let all = [&settings[..], &block, &frame(0, 0, 40)].concat();
        let gaps = [settings.len(), settings.len() + block.len(), all.len()];
        for asked_at in 0..=all.len() {
            let ((ours, mut theirs), caller) = (duplex(5), Caller::default());
            let write = async {
                let mut ours = Questioned::new(ours, caller.clone());
                ours.write_all(&all[..asked_at]).await.unwrap();
                caller.0.asked.lock().0 = 1;
                for byte in &all[asked_at..] {
                    ours.write_u8(*byte).await.unwrap();
                }
                ours.flush().await.unwrap();
            };
            let mut sent = Vec::new();
            tokio::join!(write, theirs.read_to_end(&mut sent)).1.unwrap();
            let gap = gaps.into_iter().find(|gap| *gap >= asked_at).unwrap();
            assert_eq!(sent, [&all[..gap], QUESTION, &[0, 0, 0, 1], &all[gap..]].concat());
        }
    }
}
