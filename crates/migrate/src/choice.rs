//! Which host's copy the new store begins with. No I/O.
//!
//! Every committed write is on two disks. So if at most one disk is empty, old or damaged, the most
//! advanced of the readable logs holds them all.

use anyhow::{Result, bail};
use picket_config::HostId;
use picket_log::Mark;
use serde::{Deserialize, Serialize};

use crate::etcd::LogEnd;

/// What one host's stopped folders hold.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holding {
    /// Its copy, or why it has none that can be trusted.
    pub copy: Result<Summary, String>,
    /// Points of the log that it knows were committed, each with the path that says so.
    pub marks: Vec<(Mark, String)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub end: LogEnd,
    pub head: Option<String>,
    pub digest: String,
}

/// The copy to found the new store on. If hosts have chosen differently, the greatest wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Choice {
    pub end: LogEnd,
    pub digest: String,
}

/// Chooses from the three hosts' holdings, which are in host order.
pub fn choose(holdings: [&Holding; 3], accepts_data_loss: bool) -> Result<Choice> {
    let sound = Vec::from_iter(holdings.iter().filter_map(|holding| holding.copy.as_ref().ok()));
    let needed = if accepts_data_loss { 1 } else { 2 };
    if sound.len() < needed {
        let faults = HostId::ALL.iter().zip(holdings).filter_map(|(host, holding)| {
            Some(format!("{host}: {}", holding.copy.as_ref().err()?))
        });
        bail!(
            "{} of the three old disks can be read, and a write may be only on the others ({}); \
             restore one exactly as it was, or read about --accept-data-loss in \
             `picket migrate --help`",
            sound.len(),
            Vec::from_iter(faults).join("; ")
        );
    }
    let latest = sound.iter().max_by_key(|copy| copy.end).expect("one is sound");
    // The hash chain covers only the batches. For the other keys, two copies outvote one.
    let votes = |digest: &str| sound.iter().filter(|copy| copy.digest == digest).count();
    let peers = sound.iter().filter(|copy| copy.head == latest.head);
    let chosen = peers.max_by_key(|copy| (votes(&copy.digest), copy.end)).unwrap_or(latest);
    Ok(Choice { end: latest.end, digest: chosen.digest.clone() })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A digest's first letter stands for its head.
    fn disk(term: u64, index: u64, digest: &str) -> Holding {
        let (end, head) = (LogEnd { term, index }, Some(digest[..1].into()));
        Holding { copy: Ok(Summary { end, head, digest: digest.into() }), marks: Vec::new() }
    }

    fn damaged() -> Holding {
        Holding { copy: Err("damaged".into()), marks: Vec::new() }
    }

    fn chosen(holdings: [Holding; 3], accepts_data_loss: bool) -> Option<String> {
        Some(choose(holdings.each_ref(), accepts_data_loss).ok()?.digest)
    }

    #[test]
    fn the_most_advanced_log_wins_though_two_others_agree() {
        assert_eq!(chosen([disk(2, 5, "a"), disk(2, 6, "b"), disk(2, 5, "a")], false).unwrap(), "b");
    }

    #[test]
    fn a_deposed_leaders_longer_log_loses() {
        assert_eq!(chosen([disk(2, 9, "a"), disk(3, 6, "b"), damaged()], false).unwrap(), "b");
    }

    #[test]
    fn a_copy_with_the_same_head_and_other_keys_is_outvoted() {
        let holdings = [disk(2, 7, "ax"), disk(2, 6, "a"), disk(2, 6, "a")];
        assert_eq!(chosen(holdings, false).unwrap(), "a");
    }

    #[test]
    fn one_disk_alone_needs_the_operator() {
        assert_eq!(chosen([damaged(), disk(2, 6, "a"), damaged()], false), None);
        assert_eq!(chosen([damaged(), disk(2, 6, "a"), damaged()], true).unwrap(), "a");
        assert_eq!(chosen([damaged(), damaged(), damaged()], true), None);
    }
}
