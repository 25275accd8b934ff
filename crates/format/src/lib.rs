//! A cluster stores only what every one of its processes can read.
//!
//! It has one format [`Level`], which an operator raises once all of them run a release that reads
//! the next. Until then any host can take over, and can go back to the last release. So whoever
//! writes a newer record, or does what an older release could not recover from, asks the
//! [`ClusterLevel`] first.

mod frozen;

use std::fmt;
use std::num::{NonZeroU8, ParseIntError};
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;

use serde::{Deserialize, Serialize};

pub use self::frozen::Frozen;

/// A set of stored formats. A program that reads one level reads all below it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Level(NonZeroU8);

impl Level {
    /// What releases up to 0.6.0 read.
    pub const ONE: Self = Self::new(1).unwrap();
    /// What 0.7.0 adds.
    pub const TWO: Self = Self::new(2).unwrap();
    /// What 0.8.0 adds.
    pub const THREE: Self = Self::new(3).unwrap();
    /// What 0.9.0 adds.
    pub const FOUR: Self = Self::new(4).unwrap();
    /// What 0.10.0 adds.
    pub const FIVE: Self = Self::new(5).unwrap();
    /// The lowest at which an instance runs. What was stored below it is still read.
    pub const OLDEST_LIVE: Self = Self::THREE;
    /// The highest that this program reads, and the one at which a new cluster starts.
    pub const NEWEST: Self = Self::FIVE;

    /// The level of this number, which may be above [`NEWEST`](Self::NEWEST).
    pub const fn new(number: u8) -> Option<Self> {
        match NonZeroU8::new(number) {
            Some(number) => Some(Self(number)),
            None => None,
        }
    }

    /// Its number.
    pub const fn number(self) -> u8 {
        self.0.get()
    }
}

/// The level of whatever names none.
impl Default for Level {
    fn default() -> Self {
        Self::ONE
    }
}

impl fmt::Display for Level {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for Level {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

/// The cluster's level as one process knows it. Clones share it, and it only rises.
#[derive(Clone, Debug)]
pub struct ClusterLevel(Arc<AtomicU8>);

impl ClusterLevel {
    /// The level now. It can rise between two calls.
    pub fn get(&self) -> Level {
        Level::new(self.0.load(SeqCst)).expect("it began as a level")
    }

    /// Whether what needs `level` may be done.
    pub fn allows(&self, level: Level) -> bool {
        self.get() >= level
    }

    /// The same, with an error for the operator who has asked for `what`.
    pub fn require(&self, needed: Level, what: &'static str) -> Result<(), BelowLevel> {
        let level = self.get();
        if level >= needed { Ok(()) } else { Err(BelowLevel { what, needed, level }) }
    }

    /// Takes note that the store has reached `level`.
    pub fn raise_to(&self, level: Level) {
        self.0.fetch_max(level.number(), SeqCst);
    }
}

impl From<Level> for ClusterLevel {
    fn from(level: Level) -> Self {
        Self(Arc::new(level.number().into()))
    }
}

/// Something was refused because the cluster's level has not been raised.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{what} needs format level {needed}, and the cluster is at {level}; upgrade every host, and \
     then run `picket upgrade finish`"
)]
pub struct BelowLevel {
    what: &'static str,
    needed: Level,
    level: Level,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feature_is_refused_with_the_command_to_run_until_the_level_rises_for_good() {
        let level = ClusterLevel::from(Level::THREE);
        let refusal = level.require(Level::FOUR, "a tower").unwrap_err().to_string();
        assert!(refusal.starts_with("a tower") && refusal.contains("picket upgrade finish"));
        level.clone().raise_to(Level::FOUR);
        level.raise_to(Level::THREE);
        assert_eq!(level.require(Level::FOUR, "a tower"), Ok(()));
    }
}
