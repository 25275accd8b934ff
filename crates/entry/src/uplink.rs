//! When channel peers last answered through one host. Only that excuses its failed tests.

use std::time::Duration;

use picket_log::Time;

/// A receipt excuses a host's failed tests for this long.
const SHOWN_FOR: Duration = Duration::from_secs(2);

/// Who is at the other end of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    /// Anyone. Its packets may have come by a way that no channel peer has.
    Stranger,
    /// A channel peer that called, or the proxy that it called.
    Caller,
    /// One that called while a translated address was on the move, and so perhaps called another.
    EarlyCaller,
    /// A channel peer that the node dialled.
    Dialled,
}

#[derive(Default)]
pub(crate) struct Uplink {
    /// Since when the host reaches no peer by its own tests, while another does.
    lacking_since: Option<Time>,
    /// When any channel peer last acknowledged something new,
    receipt: Time,
    /// and when one did that was dialled.
    dialled_receipt: Time,
}

impl Uplink {
    pub fn handle_tests(&mut self, now: Time, is_lacking: bool) {
        self.lacking_since = is_lacking.then(|| self.lacking_since.unwrap_or(now));
    }

    pub fn handle_receipt(&mut self, now: Time, sender: Sender) {
        match sender {
            Sender::Stranger => {}
            Sender::Caller | Sender::EarlyCaller => self.receipt = now,
            Sender::Dialled => (self.receipt, self.dialled_receipt) = (now, now),
        }
    }

    /// Whether nothing has got out, and that has been known for `span`.
    pub fn is_out(&self, now: Time, span: Duration) -> bool {
        self.has_failed(self.receipt, now, span)
    }

    /// The same of what is sent to peers that were dialled.
    pub fn fails_dials(&self, now: Time, span: Duration) -> bool {
        self.has_failed(self.dialled_receipt, now, span)
    }

    fn has_failed(&self, receipt: Time, now: Time, span: Duration) -> bool {
        self.lacking_since.is_some_and(|since| now >= since.max(receipt + SHOWN_FOR) + span)
    }
}
