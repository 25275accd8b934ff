//! One part of a run whose peers are spread over several machines.
//!
//! Every part draws the whole run from the seed, and plays what falls to its own peers.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, ensure};
use serde::{Deserialize, Serialize};

/// Which of how many parts, counted from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Part {
    pub(crate) number: u16,
    pub(crate) of: u16,
}

impl Part {
    /// Things are dealt to the parts in turn.
    pub(crate) fn has(self, index: usize) -> bool {
        index % usize::from(self.of) + 1 == usize::from(self.number)
    }

    /// How many of `count` things it is dealt.
    pub(crate) fn share(self, count: usize) -> usize {
        (0..count).filter(|&index| self.has(index)).count()
    }

    /// Keeps its peers' keys and its payments' hashes apart from those of the other parts.
    pub(crate) fn salt(part: Option<Self>) -> u64 {
        part.map_or(0, |part| u64::from(part.number) << 32)
    }
}

impl FromStr for Part {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let (number, of) = text.split_once('/').context("write it as in 2/4")?;
        let (number, of) = (number.parse()?, of.parse()?);
        ensure!((1..=of).contains(&number), "the parts of {of} count from 1 to {of}");
        Ok(Self { number, of })
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.number, self.of)
    }
}
