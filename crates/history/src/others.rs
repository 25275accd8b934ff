//! Where to get what this host lacks. Nothing that comes from there is verified yet.

use std::io;
use std::ops::Range;

use crate::Unlisted;

/// Takes one machine's answer, on any thread.
pub type Reply = Box<dyn FnOnce(io::Result<Vec<u8>>) + Send>;

/// The other machines that keep history. An error is [`io::ErrorKind::NotFound`] only if that machine
/// has said that it has no such file.
pub trait OtherHosts: Send + Sync {
    /// Each one's file for segment `number`, fetched as it is asked for.
    fn copies(&self, number: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_>;

    /// The same, but a host may take as long as it keeps sending.
    fn copies_patiently(&self, number: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        self.copies(number)
    }

    /// The [`Archive::recorded_hash`](crate::Archive::recorded_hash) of each host that answers and has one.
    fn recorded_hashes(&self, _number: u64) -> Vec<[u8; 32]> {
        Vec::new()
    }

    /// The [`Archive::unlisted`](crate::Archive::unlisted) of each host that answers.
    fn unlisted(&self, _first: u64, _last: u64) -> Vec<Unlisted> {
        Vec::new()
    }

    /// Some host's [`Archive::foreign_segment`](crate::Archive::foreign_segment).
    fn foreign_segment(&self, _name: &str) -> Option<Vec<u8>> {
        None
    }

    /// The [`Shelf::flawed`](crate::Shelf::flawed) of the hosts that answer.
    fn flawed_runs(&self) -> Vec<[u8; 32]> {
        Vec::new()
    }

    /// Each arbiter that answers, with the names of its files.
    fn deposits(&self) -> Vec<(Box<dyn Source>, Vec<String>)> {
        Vec::new()
    }

    /// Those that may have runs.
    fn sources(&self) -> Vec<Box<dyn Source>> {
        Vec::new()
    }
}

/// One machine's files of runs.
pub trait Source {
    /// Asks for those bytes of a file, or as many as it has. It returns at once, and `reply` is called
    /// once, also if the machine is silent.
    fn ask(&self, name: &str, bytes: Range<u64>, reply: Reply);
}
