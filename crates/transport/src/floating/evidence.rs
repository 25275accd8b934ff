//! Whether an inherited [stream](super::streams) stands where the log says, and what its peer lacks.
//!
//! Logged bytes may go again at once, since each place gets the content that it had. New bytes would
//! reuse a nonce if the log were old. They wait until the peer, in answer to this instance,
//! acknowledges exactly the logged end and reports nothing beyond it.

use super::trials::SessionVerdict;
use crate::tunnel::is_after;

/// So much goes beyond the peer's last ACK. Our kernel has it all too, but waits a second to begin.
const WINDOW_BYTES: usize = 64 << 10;
/// Less than this is a ping or a pong.
pub(crate) const SHORTEST_UPDATE_BYTES: u32 = 100;

/// What a peer's segment says of our stream.
#[derive(Clone, Copy)]
pub(super) struct Report {
    pub acknowledged: u32,
    /// The end of its furthest SACK block.
    pub selected: Option<u32>,
    /// Whether the peer sent it after it had heard from this instance.
    pub is_fresh: bool,
    /// Whether all that a predecessor sent had reached the peer by then, or was lost.
    pub is_final: bool,
    /// Whether its window is closed.
    pub is_full: bool,
}

pub(super) struct Evidence {
    /// The logged output that the peer may lack, and the sequence number after it.
    output: Vec<u8>,
    end: u32,
    /// How much of it the peer has acknowledged, and how much has gone in this round.
    acknowledged: usize,
    resent: usize,
    is_full: bool,
    /// Whether the peer has shown that it has all before the logged output.
    has_reached_output: bool,
}

impl Evidence {
    pub fn new(output: Vec<u8>, end: u32) -> Self {
        Self { output, end, acknowledged: 0, resent: 0, is_full: false, has_reached_output: false }
    }

    /// Whether the predecessor had lately sent nothing but a ping or a pong.
    pub fn is_idle(&self) -> bool {
        self.output.len() < SHORTEST_UPDATE_BYTES as usize
    }

    /// Whether a peer that sends this `report` only needs more time to read the logged output.
    pub fn shows_reading(&self, report: Report) -> bool {
        let lacking = self.end.wrapping_sub(report.acknowledged) as usize;
        let has_taken_more = lacking < self.output.len() - self.acknowledged;
        has_taken_more || report.is_full && lacking > 0
    }

    /// Returns the verdict, if this settles it.
    pub fn handle_report(&mut self, report: Report) -> Option<SessionVerdict> {
        let Report { acknowledged, selected, is_fresh, is_final, is_full } = report;
        if is_after(acknowledged, self.end) || selected.is_some_and(|end| is_after(end, self.end)) {
            return Some(SessionVerdict::Broken);
        }
        let lacking = self.end.wrapping_sub(acknowledged) as usize;
        let Some(had) = self.output.len().checked_sub(lacking) else {
            // Output that was not logged may still be on its way. If it was lost, all that we send
            // lies beyond a hole, so the peer never echoes it.
            let is_news = (is_fresh || is_final) && !self.has_reached_output;
            return is_news.then_some(SessionVerdict::Broken);
        };
        self.has_reached_output = true;
        self.acknowledged = self.acknowledged.max(had);
        if std::mem::replace(&mut self.is_full, is_full) && !is_full {
            self.begin_round();
        }
        (lacking == 0 && is_fresh).then_some(SessionVerdict::Whole)
    }

    /// What has gone so far may be lost.
    fn begin_round(&mut self) {
        self.resent = 0;
    }

    /// Begins a round. It has at least the last byte, if the log has that.
    pub fn poll_probe(&mut self) -> (u32, &[u8]) {
        self.begin_round();
        if self.acknowledged == self.output.len()
            && let Some(last) = self.output.len().checked_sub(1)
        {
            return (self.end.wrapping_sub(1), &self.output[last..]);
        }
        self.poll_output()
    }

    /// The bytes to send now, and the sequence number of the first.
    pub fn poll_output(&mut self) -> (u32, &[u8]) {
        // One byte asks whether a closed window has opened.
        let window = if self.is_full { 1 } else { WINDOW_BYTES };
        let start = self.resent.max(self.acknowledged);
        let end = self.output.len().min(self.acknowledged + window).max(start);
        self.resent = end;
        (self.end.wrapping_sub((self.output.len() - start) as u32), &self.output[start..end])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_ack_from_before_one_that_was_heard_is_only_late() {
        let report = |acknowledged| Report {
            acknowledged,
            selected: None,
            is_fresh: true,
            is_final: true,
            is_full: false,
        };
        let mut evidence = Evidence::new(vec![0; 10], 100);
        assert_eq!(
            [95, 80, 100].map(|it| evidence.handle_report(report(it))),
            [None, None, Some(SessionVerdict::Whole)]
        );
    }

    fn verdict(acknowledged: u32, selected: Option<u32>, is_fresh: bool) -> Option<SessionVerdict> {
        Evidence::new(vec![0; 10], 4).handle_report(Report {
            acknowledged,
            selected,
            is_fresh,
            is_final: false,
            is_full: false,
        })
    }

    #[test]
    fn only_a_fresh_ack_of_exactly_the_end_lets_new_bytes_go() {
        assert_eq!(verdict(4, None, true), Some(SessionVerdict::Whole));
        assert_eq!(verdict(4, Some(4), true), Some(SessionVerdict::Whole));
        assert_eq!([verdict(4, None, false), verdict(u32::MAX - 5, None, true)], [None; 2]);
    }

    #[test]
    fn a_peer_that_has_more_than_the_log_or_lacks_what_it_cannot_give_is_given_up() {
        let broken =
            [verdict(5, None, false), verdict(4, Some(9), true), verdict(2, Some(5), true)];
        assert_eq!(broken, [Some(SessionVerdict::Broken); 3]);
        let early = [false, true].map(|is_fresh| verdict(u32::MAX - 6, None, is_fresh));
        assert_eq!(early, [None, Some(SessionVerdict::Broken)]);
    }

    #[test]
    fn time_alone_shows_that_unlogged_output_was_lost_and_never_that_the_log_is_the_latest() {
        let late = |acknowledged| {
            let report = Report {
                acknowledged,
                selected: None,
                is_fresh: false,
                is_final: true,
                is_full: false,
            };
            Evidence::new(vec![0; 10], 20).handle_report(report)
        };
        assert_eq!([9, 10, 20].map(late), [Some(SessionVerdict::Broken), None, None]);
    }

    #[test]
    fn a_closed_window_gets_one_byte_a_round_and_the_rest_once_it_opens() {
        let mut evidence = Evidence::new(vec![0; 100], 100);
        let report = |acknowledged, is_full| Report {
            acknowledged,
            selected: None,
            is_fresh: true,
            is_final: true,
            is_full,
        };
        evidence.poll_output();
        evidence.handle_report(report(40, true));
        assert!(evidence.poll_output().1.is_empty());
        evidence.begin_round();
        assert_eq!(evidence.poll_output(), (40, &[0][..]));
        let later = [report(40, true), report(41, false), report(40, false), report(39, false)];
        assert_eq!(later.map(|it| evidence.shows_reading(it)), [true, true, false, false]);
        evidence.handle_report(report(40, false));
        assert_eq!(evidence.poll_output(), (40, &[0; 60][..]));
    }

    #[test]
    fn a_probe_of_a_peer_that_has_everything_is_the_last_byte() {
        let mut evidence = Evidence::new(vec![1, 2, 3], 10);
        assert_eq!(evidence.poll_probe(), (7, &[1, 2, 3][..]));
        let (is_fresh, is_final, is_full) = Default::default();
        evidence.handle_report(Report {
            acknowledged: 10,
            selected: None,
            is_fresh,
            is_final,
            is_full,
        });
        assert_eq!(evidence.poll_probe(), (9, &[3][..]));
        assert!(evidence.poll_output().1.is_empty());
        assert!(Evidence::new(Vec::new(), 10).poll_probe().1.is_empty());
    }

    #[test]
    fn output_goes_a_window_at_a_time_and_again_from_the_last_ack() {
        let mut evidence = Evidence::new(vec![0; 100_000], 100_000);
        let mut poll = |ack: Option<u32>| {
            match ack {
                Some(acknowledged) => {
                    evidence.handle_report(Report {
                        acknowledged,
                        selected: None,
                        is_fresh: true,
                        is_final: true,
                        is_full: false,
                    });
                }
                None => evidence.begin_round(),
            }
            let (sequence, bytes) = evidence.poll_output();
            (sequence, bytes.len())
        };
        let polled = [None, Some(1_000), Some(1_000), Some(90_000), None].map(&mut poll);
        let expected =
            [(0, 65_536), (65_536, 1_000), (66_536, 0), (90_000, 10_000), (90_000, 10_000)];
        assert_eq!(polled, expected);
    }
}
