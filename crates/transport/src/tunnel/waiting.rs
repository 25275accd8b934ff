//! The active's packets wait for a path that is dark.
//!
//! TCP would send them again by itself, but only after as long again as the dark had lasted, one
//! segment at first, and on a resumed connection after three seconds at the least.
//!
//! ICMP errors go ahead of them, for the last segments that came before the dark. A peer that missed
//! the ACK of one has merged it with later bytes and backed off. It heeds only an error that quotes
//! that segment, and none at all once the ACK has come, which leaves the later bytes waiting.

use std::collections::{HashSet, VecDeque};
use std::net::SocketAddrV4;
use std::time::Duration;

use picket_log::Time;

use super::packets;
use crate::backoff::{doublings, unreachable};

/// At most 40 MB. Beyond it, new packets are dropped.
pub(super) const MOST_PACKETS: usize = 32_000;
/// A relay that answers has got what was sent this long before.
const ON_ITS_WAY: Duration = Duration::from_millis(100);
/// Linux delays an ACK by at most this.
const ACK_DELAY: Duration = Duration::from_millis(200);
/// Beyond it, the oldest are forgotten.
const MOST_ARRIVALS: usize = 2_000;

/// A peer's segment with data.
pub(super) struct Arrival {
    pub ours: SocketAddrV4,
    pub theirs: SocketAddrV4,
    pub sequence: u32,
}

/// The outbound packets of one path, or of one [lane](super::flows).
#[derive(Default)]
pub(super) struct Waiting {
    /// The host whose relay carries the path.
    carrier: Option<usize>,
    carried_since: Time,
    unsent: VecDeque<Vec<u8>>,
    /// They went to a relay that may have been dead by then, or unable to send.
    unconfirmed: VecDeque<(Time, Vec<u8>)>,
    /// Their ACKs may not have reached a relay.
    arrivals: VecDeque<(Time, Arrival)>,
}

impl Waiting {
    pub fn note_arrival(&mut self, arrival: Arrival, now: Time) {
        if self.arrivals.len() >= MOST_ARRIVALS {
            self.arrivals.pop_front();
        }
        self.arrivals.push_back((now, arrival));
    }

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

    /// The relay of `host` has answered, and nothing says that it could not send at `worked`.
    pub fn confirm(&mut self, host: usize, worked: Time) {
        let is_there = |(sent, _): &mut (Time, _)| *sent + ON_ITS_WAY <= worked;
        while self.carrier == Some(host) && self.unconfirmed.pop_front_if(is_there).is_some() {}
        let is_acked = |(came, _): &mut (Time, _)| *came + ACK_DELAY + ON_ITS_WAY <= worked;
        while self.carrier == Some(host) && self.arrivals.pop_front_if(is_acked).is_some() {}
    }

    /// When a relay no longer carries the path, what it may have missed is sent again.
    pub fn follow(&mut self, carrier: Option<usize>, now: Time) {
        if std::mem::replace(&mut self.carrier, carrier) != carrier {
            self.carried_since = now;
            self.send_again(now);
        }
    }

    /// So it is when packets get out at `host` again, after a cut. A host that has only just got
    /// the address seems cut too, but a prompt answer shows that what has just gone by it got out.
    pub fn handle_return(&mut self, host: usize, now: Time) {
        if self.carrier == Some(host) && now >= self.carried_since + ON_ITS_WAY + ACK_DELAY {
            self.send_again(now);
        }
    }

    pub fn send_again(&mut self, now: Time) {
        self.unconfirmed.drain(..).rev().for_each(|(_, packet)| self.unsent.push_front(packet));
        if self.carrier.is_some() {
            self.drop_ended();
            self.hurry_peers(now);
        }
    }

    /// The node has since spoken to those peers over other connections, so what waits here is old.
    fn drop_ended(&mut self) {
        let mut ended = HashSet::new();
        for packet in std::mem::take(&mut self.unsent).into_iter().rev() {
            let is_old = packets::segment(&packet).is_some_and(|(_, tcp)| {
                let connection =
                    (tcp.source_port(), packets::destination(&packet), tcp.destination_port());
                ended.extend(tcp.rst().then_some(connection));
                !tcp.rst() && ended.contains(&connection)
            });
            if !is_old {
                self.unsent.push_front(packet);
            }
        }
    }

    fn hurry_peers(&mut self, now: Time) {
        for (came, Arrival { ours, theirs, sequence }) in self.arrivals.drain(..).rev() {
            let Ok(report) = unreachable(ours, theirs, sequence) else { continue };
            for _ in 0..doublings(now.since(came), Duration::ZERO) {
                self.unsent.push_front(report.clone());
            }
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
        waiting.follow(Some(0), at(0));
        for ms in [0, 50, 120] {
            waiting.push(&[ms]);
            assert_eq!(sent(&mut waiting, at(ms)), [ms]);
        }
        waiting.confirm(0, at(130));
        waiting.confirm(1, at(250));
        waiting.push(&[200]);
        assert!(!waiting.send(9, at(200), |_| false));
        waiting.follow(Some(1), at(250));
        assert_eq!(sent(&mut waiting, at(250)), [50, 120, 200]);
    }

    #[test]
    fn the_first_answer_at_a_new_carrier_has_nothing_sent_again_and_the_end_of_a_cut_does() {
        let mut waiting = Waiting::default();
        waiting.push(&[7]);
        waiting.follow(Some(1), at(0));
        assert_eq!(sent(&mut waiting, at(0)), [7]);
        for (now, again) in [(at(90), &[][..]), (at(100) + ACK_DELAY, &[7])] {
            waiting.handle_return(1, now);
            assert_eq!(sent(&mut waiting, now), again);
        }
    }

    #[test]
    fn of_a_connection_that_ended_in_the_dark_only_the_reset_goes() {
        let to = |peer, is_reset| {
            let ip = etherparse::PacketBuilder::ipv4([169, 254, 97, 1], [192, 0, 2, peer], 64);
            let (tcp, mut packet) = (ip.tcp(9735, 40_000, 1, 512), Vec::new());
            if is_reset { tcp.rst() } else { tcp }.write(&mut packet, &[]).unwrap();
            packet
        };
        let (mut waiting, all) =
            (Waiting::default(), [to(1, false), to(2, false), to(1, true), to(1, false)]);
        all.iter().for_each(|packet| waiting.push(packet));
        waiting.follow(Some(0), at(0));
        assert_eq!(waiting.unsent, &all[1..]);
    }

    #[test]
    fn a_path_that_stays_dark_holds_a_bounded_number() {
        let mut waiting = Waiting::default();
        (0..2 * MOST_PACKETS).for_each(|_| waiting.push(&[1]));
        assert_eq!(sent(&mut waiting, at(0)).len(), MOST_PACKETS);
    }
}
