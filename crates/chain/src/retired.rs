//! Finds the HTLCs of revoked commitments in the history.

use anyhow::Result;
use picket_channel::{ChannelKey, RetiredHtlc};
use picket_history::{Archive, History};

use crate::{Breaches, PartlyRetired, Retired};

/// The retired HTLCs that these commitments hold. If the history has a gap, the error is a [`PartlyRetired`].
pub fn retired_htlcs(archive: &Archive, history: &History, breaches: &Breaches) -> Result<Retired> {
    let mut found = Retired::new();
    let commitments = Vec::from_iter(breaches.iter().map(|(key, number)| (key.0, number.0)));
    let outcome = archive.visit_retired_htlcs(history, &commitments, |channel, htlc| {
        let Some((key, number)) = breaches.get_key_value(&ChannelKey(channel)) else {
            return;
        };
        // Nothing vouches for those from before a gap.
        let Ok(htlc) = postcard::from_bytes::<RetiredHtlc>(htlc) else { return };
        if htlc.is_in(*number) && !found.get(key).is_some_and(|seen| seen.contains(&htlc)) {
            found.entry(*key).or_default().push(htlc);
        }
    });
    let gap = match outcome.and_then(|()| archive.written_off_unix_ms(history)) {
        Ok(None) => return Ok(found),
        Ok(Some(_)) => "segments of the history are written off; put any copy back".into(),
        Err(gap) => gap.to_string(),
    };
    Err(PartlyRetired(found, gap).into())
}

#[cfg(test)]
mod tests {
    use std::{fs, io};

    use picket_channel::{CommitmentNumber, Direction, Height};
    use picket_history::{Change, Entry, OtherHosts};

    use super::*;

    /// Two hosts that have no segment.
    struct Empty;

    impl OtherHosts for Empty {
        fn copies(&self, _: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
            Box::new((0..2).map(|_| Err(io::ErrorKind::NotFound.into())))
        }
    }

    fn after(history: History, changes: impl IntoIterator<Item = Change>) -> History {
        let mut history = Some(history);
        changes.into_iter().for_each(|change| History::apply(&mut history, change));
        history.unwrap()
    }

    /// The history decodes an HTLC to sort it, so a change to its form must be made there too.
    #[test]
    fn a_folded_htlc_comes_back_whole() {
        let folder = tempfile::tempdir().unwrap();
        let archive = Archive::new(folder.path().into(), Box::new(Empty));
        let htlcs = [Direction::Incoming, Direction::Outgoing].map(|direction| {
            let [first, last] = [300, 1 << 47].map(CommitmentNumber);
            RetiredHtlc { direction, hash160: [0xfe; 20], expiry: Height(u32::MAX), first, last }
        });
        let entries = htlcs.iter().map(|htlc| (7, postcard::to_stdvec(htlc).unwrap()));
        let entries = entries.chain(vec![(0, vec![0; 1 << 20]); 8]);
        let entries = entries.map(|(channel, htlc)| Entry::RetiredHtlc { channel, htlc });
        let mut history = after(History::default(), entries.map(Change::Add));
        archive.save(&history).unwrap();
        history.begin_folding();
        let history = after(history, [Change::Saved(8)]);
        let history = history.after(&archive.fold(&history).unwrap().unwrap());
        let breaches = [(ChannelKey(7), CommitmentNumber(300))].into();
        assert_eq!(retired_htlcs(&archive, &history, &breaches).unwrap()[&ChannelKey(7)], htlcs);
    }

    #[test]
    fn a_lookup_after_a_write_off_is_partial_and_finds_a_copy_that_is_put_back() {
        let folder = tempfile::tempdir().unwrap();
        let archive = Archive::new(folder.path().into(), Box::new(Empty));
        let (key, number) = (ChannelKey(7), CommitmentNumber(5));
        let (direction, hash160, expiry) = (Direction::Incoming, [1; 20], Height(100));
        let htlc = RetiredHtlc { direction, hash160, expiry, first: number, last: number };
        let entries = [(key.0, postcard::to_stdvec(&htlc).unwrap()), (0, vec![0; 1 << 20])];
        let entries = entries.map(|(channel, htlc)| Entry::RetiredHtlc { channel, htlc });
        let history = after(History::default(), entries.map(Change::Add));
        archive.save(&history).unwrap();
        let (history, breaches) = (after(history, [Change::Saved(1)]), [(key, number)].into());
        let whole = retired_htlcs(&archive, &history, &breaches).unwrap();
        assert_eq!(whole[&key], [htlc]);

        let [file, copy] = ["0000000001.segment", "copy"].map(|name| folder.path().join(name));
        fs::rename(&file, &copy).unwrap();
        let losses = archive.write_off(&history, 0, |_| 0).unwrap().losses;
        let history =
            after(history, losses.iter().copied().map(Entry::WrittenOff).map(Change::Add));
        let partly = || {
            let gap = retired_htlcs(&archive, &history, &breaches).unwrap_err();
            gap.downcast::<PartlyRetired>().unwrap().0
        };
        assert!(partly().is_empty());
        fs::rename(&copy, &file).unwrap();
        assert_eq!(partly(), whole);
    }
}
