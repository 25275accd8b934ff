//! The active's packets wait for a path that is dark.
//!
//! TCP would send them again by itself, but only after as long again as the dark had lasted, one
//! segment at first, and on a resumed connection after three seconds at the least.

use std::collections::VecDeque;
use std::time::Duration;

use picket_log::Time;

/// At most 40 MB. Beyond it, new packets are dropped.
pub(super) const MOST_PACKETS: usize = 32_000;
/// A relay that answers has got what was sent this long before.
const ON_ITS_WAY: Duration = Duration::from_millis(100);

/// The outbound packets of one path.
#[derive(Default)]
pub(super) struct Waiting {
    /// The host whose relay carries the path.
    carrier: Option<usize>,
    unsent: VecDeque<Vec<u8>>,
    /// They went to a relay that may have been dead by then.
    unconfirmed: VecDeque<(Time, Vec<u8>)>,
}

impl Waiting {
    pub fn push(&mut self, packet: &[u8]) {
        if self.unsent.len() + self.unconfirmed.len() >= MOST_PACKETS {
            self.unconfirmed.pop_front();
        }
        if self.unsent.len() < MOST_PACKETS {
            self.unsent.push_back(packet.to_vec());
        }
    }

    /// Offers up to `most` packets to `send`, until it refuses one. Returns whether it took them all
    /// and more are waiting.
    pub fn send(
        &mut self,
        most: usize,
        now: Time,
        mut send: impl FnMut(&mut [u8]) -> bool,
    ) -> bool {
        for _ in 0..most {
            let Some(packet) = self.unsent.pop_front_if(|packet| send(packet)) else {
                return false;
            };
            self.unconfirmed.push_back((now, packet));
        }
        !self.unsent.is_empty()
    }

    /// The relay of `host` has answered.
    pub fn confirm(&mut self, host: usize, now: Time) {
        let is_there = |(sent, _): &mut (Time, _)| *sent + ON_ITS_WAY <= now;
        while self.carrier == Some(host) && self.unconfirmed.pop_front_if(is_there).is_some() {}
    }

    /// When a relay no longer carries the path, what it may have missed is sent again.
    pub fn follow(&mut self, carrier: Option<usize>) {
        if std::mem::replace(&mut self.carrier, carrier) != carrier {
            self.unconfirmed.drain(..).rev().for_each(|(_, packet)| self.unsent.push_front(packet));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u8) -> Time {
        Time::default() + Duration::from_millis(ms.into())
    }

    fn sent(waiting: &mut Waiting, now: Time) -> Vec<u8> {
        let mut sent = Vec::new();
        waiting.send(usize::MAX, now, |packet| {
            sent.push(packet[0]);
            true
        });
        sent
    }

    #[test]
    fn what_a_silent_relay_may_have_missed_goes_again_ahead_of_what_has_waited() {
        let mut waiting = Waiting::default();
        waiting.follow(Some(0));
        for ms in [0, 50, 120] {
            waiting.push(&[ms]);
            assert_eq!(sent(&mut waiting, at(ms)), [ms]);
        }
        waiting.confirm(0, at(130));
        waiting.confirm(1, at(250));
        waiting.push(&[200]);
        assert!(!waiting.send(9, at(200), |_| false));
        waiting.follow(Some(1));
        assert_eq!(sent(&mut waiting, at(250)), [50, 120, 200]);
    }

    #[test]
    fn a_path_that_stays_dark_holds_a_bounded_number() {
        let mut waiting = Waiting::default();
        (0..2 * MOST_PACKETS).for_each(|_| waiting.push(&[1]));
        assert_eq!(sent(&mut waiting, at(0)).len(), MOST_PACKETS);
    }
}
