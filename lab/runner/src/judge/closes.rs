//! `honest_channels_closed` and `cheats_unpunished`: the right channels end on chain.

use std::collections::BTreeSet;

use super::Finding;
use crate::record::{Record, View};

pub fn honest_channels_closed(record: &Record) -> Finding {
    let honest =
        |channel: usize| record.cheated(record.population.channels[channel].peer).is_none();
    let seen = record.closes.iter().filter(|(at, _)| record.before_cutoff(*at)).map(|(_, c)| *c);
    // The node may have closed a channel whose peer has not noticed yet.
    let books = record.balances.iter().flat_map(|balances| balances.channels.iter().enumerate());
    let booked = books.filter(|(_, books)| books.has(View::Closed)).map(|(channel, _)| channel);
    let channels: BTreeSet<usize> = seen.chain(booked).filter(|c| honest(*c)).collect();
    Finding::count(channels.iter().map(|channel| format!("channel {channel}")))
}

pub fn cheats_unpunished(record: &Record) -> Finding {
    let contest_delay = f64::from(picket_peers::CONTEST_DELAY) * crate::BLOCK_INTERVAL;
    let covered = record.cheats.iter().filter(|c| record.before_cutoff(c.at + contest_delay));
    let unpunished = covered.filter(|cheat| cheat.punished.is_none());
    Finding::count(unpunished.map(|c| format!("channel {} at {:.1} s", c.channel, c.at)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::made_up;
    use crate::record::Cheat;

    #[test]
    fn a_cheaters_close_counts_only_if_unpunished() {
        let mut record = made_up::record("");
        record.cheats.push(Cheat { at: 1.0, channel: 20, punished: Some(2.0) });
        record.cheats.push(Cheat { at: 1.0, channel: 21, punished: None });
        record.closes.extend([(1.0, 20), (1.0, 21), (5.0, 22), (6.0, 22)]);
        assert_eq!(honest_channels_closed(&record).value, Some(1.0));
        assert_eq!(cheats_unpunished(&record).value, Some(1.0));

        record.faults.push(made_up::data_loss(3.0));
        assert_eq!(honest_channels_closed(&record).value, Some(0.0));
        assert_eq!(cheats_unpunished(&record).value, Some(0.0));
    }
}
