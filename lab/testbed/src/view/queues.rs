//! Dates the packets of attached hosts where they left, by timing the queue on each host's way here.
//!
//! The lab asks each host's kernel for its time (ICMP, RFC 792), and the answers wait in the same
//! queue as the node's packets. So a packet had left by the time that the next answer did. Where no
//! answer comes, a packet keeps the date of its arrival.
//!
//! A packet's own TCP timestamp will not do. It is older than the node's gate and the relay's, and
//! would excuse whatever those had held back and then wrongly let out.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use etherparse::icmpv4::TimestampMessage;
use etherparse::{Icmpv4Header, Icmpv4Type};
use socket2::{Domain, Protocol, Socket, Type};

use super::tap::Answer;
use crate::Host;
use crate::patience::Ticker;

const ASK_EVERY: Duration = Duration::from_millis(5);
/// Both clocks count whole milliseconds, so a shorter wait may be none.
const LEAST_WAIT_MS: i64 = 5;
/// A host's answer counts from midnight.
const DAY_MS: i64 = 86_400_000;

/// What came from a host between two of its answers, the second of which had waited in a queue.
#[derive(Clone, Copy, Debug)]
pub struct Queued {
    /// It arrived after this.
    pub after: Instant,
    /// And no later than this.
    pub until: Instant,
    /// It had left the host by then.
    pub left_by: Instant,
}

#[derive(Default)]
struct Way {
    /// When the last answer came, and how far the lab's clock is ahead of one that has not waited.
    last: Option<(Instant, i64)>,
    queued: Vec<Queued>,
}

pub(super) struct Queues {
    hosts: [IpAddr; 3],
    started: Instant,
    /// Tells the answers from those to another lab on this machine.
    id: u16,
    ways: [Way; 3],
}

impl Queues {
    pub(super) fn new(hosts: [IpAddr; 3]) -> Self {
        Self { hosts, started: Instant::now(), id: rand::random(), ways: Default::default() }
    }

    /// Asks until the ticker is dropped.
    pub(super) fn ask(&self) -> io::Result<Ticker> {
        let socket = Socket::new(Domain::IPV4, Type::RAW.nonblocking(), Some(Protocol::ICMPV4))?;
        let Self { hosts, started, id, .. } = *self;
        Ticker::start("queues", ASK_EVERY, move || {
            let question = Icmpv4Type::TimestampRequest(TimestampMessage {
                id,
                seq: 0,
                originate_timestamp: started.elapsed().as_millis() as u32,
                receive_timestamp: 0,
                transmit_timestamp: 0,
            });
            let question = Icmpv4Header::with_checksum(question, &[]).to_bytes();
            for host in hosts {
                socket.send_to(&question, &SocketAddr::new(host, 0).into()).ok();
            }
        })
    }

    pub(super) fn hear(&mut self, Answer { at, source, message }: Answer) {
        let host = self.hosts.iter().position(|&host| host == source && message.id == self.id);
        let Some(way) = host.map(|host| &mut self.ways[host]) else { return };
        let now = at.saturating_duration_since(self.started).as_millis() as i64;
        let round_trip = (now - i64::from(message.originate_timestamp)).max(0);
        let ahead = now - i64::from(message.transmit_timestamp);
        let (after, unqueued) = way.last.unwrap_or((at, ahead));
        // What no wait can explain is a drift or a step of the host's clock.
        let further = (ahead - unqueued + DAY_MS / 2).rem_euclid(DAY_MS) - DAY_MS / 2;
        let waited = further.clamp(0, round_trip);
        way.last = Some((at.max(after), ahead - waited));
        if waited >= LEAST_WAIT_MS && at > after {
            let left_by = at - Duration::from_millis(waited as u64);
            way.queued.push(Queued { after, until: at, left_by });
        }
    }

    /// In order of arrival.
    pub(super) fn queued(&self, by: Host) -> &[Queued] {
        &self.ways[by.index()].queued
    }

    /// By when a packet that arrived `at` had left the last host on its way.
    pub(super) fn left(&self, by: Host, at: Instant) -> Instant {
        let queued = self.queued(by);
        let next = queued.get(queued.partition_point(|it| it.until < at));
        next.filter(|it| it.after < at).map_or(at, |it| it.left_by.min(at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When what arrives at each time had left, given when questions were asked, answered and heard.
    fn dates<const N: usize>(answers: &[(u32, u32, u64)], arrivals: [u64; N]) -> [u128; N] {
        let mut queues = Queues::new([1, 2, 3].map(|last| [192, 0, 2, last].into()));
        let (started, id) = (queues.started, queues.id);
        let ms = |count| started + Duration::from_millis(count);
        for &(asked, answered, heard) in answers {
            // The host's midnight comes at 500 ms.
            let time = (answered + DAY_MS as u32 - 500) % DAY_MS as u32;
            let message = TimestampMessage {
                id,
                seq: 0,
                originate_timestamp: asked,
                receive_timestamp: time,
                transmit_timestamp: time,
            };
            queues.hear(Answer { at: ms(heard), source: [192, 0, 2, 1].into(), message });
        }
        assert!(queues.queued(Host::ALL[1]).is_empty());
        arrivals.map(|at| (queues.left(Host::ALL[0], ms(at)) - started).as_millis())
    }

    #[test]
    fn a_packet_in_a_queue_had_left_when_the_next_answer_did() {
        let answers = [(0, 0, 0), (600, 600, 1_000), (605, 605, 1_005), (2_000, 2_000, 2_000)];
        assert_eq!(dates(&answers, [300, 999, 1_003, 1_006, 3_000]), [300, 600, 605, 1_006, 3_000]);
    }

    #[test]
    fn neither_silence_nor_a_queue_towards_the_host_excuses_a_packet() {
        assert_eq!(dates(&[], [999]), [999]);
        assert_eq!(dates(&[(0, 0, 0), (5, 1_000, 1_000)], [999]), [999]);
    }

    #[test]
    fn a_step_of_the_hosts_clock_is_no_queue_and_hides_none() {
        for stepped in [100, 3_600_000] {
            let answers = [(0, 0, 0), (900, stepped, 901), (1_000, stepped + 100, 1_401)];
            let [calm, queued] = dates(&answers, [900, 1_400]);
            assert!(calm == 900 && (1_000..=1_001).contains(&queued), "{calm}, {queued}");
        }
    }
}
