//! The bytes that wait for a batch, in runs of bounded length.
//!
//! The lease needs the queue's lock, so nothing that is done under it may take longer for a larger
//! record or a longer backlog.

use std::collections::VecDeque;

use bytes::BytesMut;

const RUN_BYTES: usize = 1 << 20;

/// A record that is ready to join a [`Stream`].
pub(crate) enum Packed<'a> {
    Short(&'a [u8]),
    /// Copied already.
    Long(Vec<BytesMut>),
}

impl<'a> From<&'a [u8]> for Packed<'a> {
    fn from(record: &'a [u8]) -> Self {
        match record.len() {
            ..RUN_BYTES => Self::Short(record),
            _ => Self::Long(record.chunks(RUN_BYTES).map(BytesMut::from).collect()),
        }
    }
}

impl Packed<'_> {
    pub fn len(&self) -> usize {
        match self {
            Self::Short(bytes) => bytes.len(),
            Self::Long(runs) => runs.iter().map(BytesMut::len).sum(),
        }
    }
}

#[derive(Default)]
pub(super) struct Stream {
    runs: VecDeque<BytesMut>,
    len: usize,
}

impl Stream {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn push(&mut self, record: Packed) {
        self.len += record.len();
        match (record, self.runs.back_mut()) {
            (Packed::Long(runs), _) => self.runs.extend(runs),
            (Packed::Short(bytes), Some(last)) if last.len() < RUN_BYTES => {
                last.extend_from_slice(bytes);
            }
            (Packed::Short(bytes), _) => self.runs.push_back(bytes.into()),
        }
    }

    /// Takes the first `bytes`, which it must have.
    pub fn split_to(&mut self, bytes: usize) -> BytesMut {
        self.len -= bytes;
        let mut taken = BytesMut::new();
        while taken.len() < bytes {
            let first = self.runs.front_mut().expect("the runs hold `len` bytes");
            taken.unsplit(first.split_to(first.len().min(bytes - taken.len())));
            // The last run stays, so that its spare room is used again.
            if first.is_empty() && self.runs.len() > 1 {
                self.runs.pop_front();
            }
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_leave_in_order_and_no_run_grows_with_a_record_or_a_backlog() {
        let sizes = [5, 0, 9 * RUN_BYTES + 7, 3, RUN_BYTES].into_iter().chain([300_000; 20]);
        let (mut stream, mut given, mut taken) = (Stream::default(), Vec::new(), Vec::new());
        for size in sizes {
            let record = Vec::from_iter((given.len()..).take(size).map(|at| (at % 251) as u8));
            stream.push(record[..].into());
            given.extend(record);
            assert!(stream.runs.iter().all(|run| run.len() < 2 * RUN_BYTES));
            taken.extend(stream.split_to(stream.len().min(100_001)));
        }
        while !stream.is_empty() {
            taken.extend(stream.split_to(stream.len().min(1_500_000)));
        }
        assert!(taken == given);
    }
}
