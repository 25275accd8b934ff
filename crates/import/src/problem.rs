//! What forbids an import, each thing by its name.

use std::fmt;

use bitcoin::OutPoint;
use picket_channel::text::is_readable;

/// One thing that forbids an import.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problem {
    /// Such as `channel TXID:0`.
    pub subject: String,
    /// What is wrong with it.
    pub reason: String,
}

/// All of them, so that one stop of LND is enough to learn of each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Problems(pub Vec<Problem>);

impl Problem {
    /// Either text may be the file's, so only what prints is kept.
    pub fn new(subject: &str, reason: impl fmt::Display) -> Problem {
        let printable = |text: &str| text.replace(|letter| !is_readable(letter), " ");
        Problem { subject: printable(subject), reason: printable(&format!("{reason:#}")) }
    }

    /// A problem of the channel with this funding output.
    pub fn of_channel(funding: OutPoint, reason: impl fmt::Display) -> Problem {
        Problem::new(&format!("channel {funding}"), reason)
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: {}", self.subject, self.reason)
    }
}

impl fmt::Display for Problems {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("nothing was imported, because of:")?;
        self.0.iter().try_for_each(|problem| write!(f, "\n  {problem}"))
    }
}

impl std::error::Error for Problem {}
impl std::error::Error for Problems {}
