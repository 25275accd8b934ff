//! Opens many channels, no faster than a node lets strangers in.

use std::time::{Duration, Instant};

use crate::swarm::POLL_PERIOD;
use crate::{ChannelIndex, ChannelInfo, ChannelSpec, Error, Swarm};

/// Connected peers that have no confirmed channel yet.
pub(crate) const NEWCOMERS_AT_ONCE: usize = 3_000;
const UNCONFIRMED_AT_ONCE: usize = 10_000;

impl Swarm {
    /// Opens channels, and waits until all can carry payments. Blocks must be coming.
    pub fn open_channels(
        &self,
        channels: &[ChannelSpec],
        timeout: Duration,
    ) -> Result<Vec<ChannelInfo>, Error> {
        let deadline = Instant::now() + timeout;
        let indexes: Vec<_> =
            channels.iter().map(|spec| self.shared.add_channel(spec.peer)).collect();
        let mut by_peer: Vec<_> = indexes.iter().copied().zip(channels.iter().copied()).collect();
        by_peer.sort_by_key(|(_, spec)| spec.peer);
        let mut to_start = by_peer.chunk_by(|a, b| a.1.peer == b.1.peer).peekable();
        let mut started: Vec<Vec<ChannelIndex>> = Vec::new();

        while to_start.peek().is_some() || !started.is_empty() {
            let mut unconfirmed: usize = started.iter().map(Vec::len).sum();
            while let Some(wanted) = to_start
                .next_if(|_| started.len() < NEWCOMERS_AT_ONCE && unconfirmed < UNCONFIRMED_AT_ONCE)
            {
                for &(index, spec) in wanted {
                    self.tell(spec.peer, move |peer| peer.want_channel(index, spec));
                }
                started.push(wanted.iter().map(|(index, _)| *index).collect());
                unconfirmed += wanted.len();
            }
            std::thread::sleep(POLL_PERIOD);

            let entries = self.shared.channels.read();
            let is_missing = |index: &ChannelIndex| entries[index.0].info.is_none();
            started.iter_mut().for_each(|of_peer| of_peer.retain(is_missing));
            started.retain(|of_peer| !of_peer.is_empty());
            if let Some(first) =
                started.first().map(|of_peer| of_peer[0].0).filter(|_| Instant::now() > deadline)
            {
                let (missing, all) =
                    (indexes.iter().filter(|index| is_missing(index)).count(), indexes.len());
                let why = entries[first]
                    .refusal
                    .as_deref()
                    .unwrap_or("no answer, block or channel_update");
                return Err(Error::Timeout(format!(
                    "{missing} of {all} channels did not open (channel {first}: {why})"
                )));
            }
        }
        Ok(indexes.into_iter().filter_map(|index| self.channel(index)).collect())
    }
}
