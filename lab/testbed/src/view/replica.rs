//! The node's state, rebuilt from the committed log and held at a chosen batch.

use std::collections::{HashMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::Receiver;

use anyhow::{Result, anyhow};
use picket_channel::{Channel, ChannelKey, Event};
use picket_log::{Observed, Sequence};
use picket_router::{Item, Record, State};
use picket_transport::floating::Routes;

use super::positions::Offer;
use super::uncommitted;
use crate::{CommittedChannel, Content, Tally};

pub(super) struct Replica {
    log: Receiver<Observed>,
    /// Taken from `log`, and not applied yet.
    ahead: VecDeque<Observed>,
    /// `None` for another node's log, which the lab cannot read.
    state: Option<State>,
    /// The batch that `state` is at. `None` while it is being loaded.
    sequence: Option<Sequence>,
    /// Every channel that the log has held, by id.
    keys: HashMap<[u8; 32], ChannelKey>,
    pub(super) routes: Routes,
}

impl Replica {
    pub(super) fn new(log: Receiver<Observed>, is_readable: bool) -> Self {
        let state = is_readable.then(State::default);
        let (keys, routes) = Default::default();
        Self { log, ahead: VecDeque::new(), state, sequence: None, keys, routes }
    }

    pub(super) fn is_readable(&self) -> bool {
        self.state.is_some()
    }

    /// Applies what has arrived of the log up to `wanted`, and says whether that was all of it.
    /// Only a reload goes further. A record that does not follow from the state was written by an
    /// instance that did not know what was committed, and goes to `unknown`.
    pub(super) fn advance(&mut self, wanted: Sequence, unknown: &mut Tally) -> bool {
        while self.sequence.is_none_or(|reached| reached < wanted) {
            let Some(observed) = self.ahead.pop_front().or_else(|| self.log.try_recv().ok()) else {
                return false;
            };
            match observed {
                Observed::Reset => {
                    self.state = self.state.take().map(|_| State::default());
                    (self.sequence, self.routes) = Default::default();
                }
                Observed::Kept(bytes) => self.apply_kept(&bytes),
                Observed::Head(head) => self.sequence = Some(head.sequence),
                Observed::Record { sequence, .. }
                    if self.sequence.is_some() && sequence > wanted =>
                {
                    self.sequence = Some(wanted);
                    self.ahead.push_front(observed);
                }
                Observed::Record { epoch, sequence, bytes } => {
                    if let Err(error) = self.apply(&bytes) {
                        unknown.add(|| format!("batch {sequence} of epoch {epoch} does not follow from the log: {error}"));
                    }
                }
            }
        }
        true
    }

    fn apply_kept(&mut self, record: &[u8]) {
        let Some(state) = &mut self.state else { return };
        for item in Record::decode(record).expect("it was read before it was kept") {
            if let Item::Link(link) = &item {
                self.keys.insert(link.channel.id().0, link.channel.key());
            }
            state.apply_kept(item);
        }
    }

    fn apply(&mut self, record: &[u8]) -> Result<()> {
        let Some(state) = &mut self.state else { return Ok(()) };
        for item in Record::decode(record)? {
            if let Item::Link(link) = &item {
                self.keys.insert(link.channel.id().0, link.channel.key());
            }
            if let Item::Endpoints(bytes) = &item {
                self.routes.apply(bytes)?;
            }
            uncommitted::check_nothing_forgotten(&item, state)?;
            catch_unwind(AssertUnwindSafe(|| state.apply(item)))
                .map_err(|_| anyhow!("applying it panics"))?;
        }
        Ok(())
    }

    /// The sessions that a successor would carry on.
    pub(super) fn offered(&self) -> impl Iterator<Item = Offer> {
        self.routes.offered().map(|it| Offer {
            ports: it.ends,
            sent: it.sent,
            received: it.received,
            holds_acks: it.is_stream,
        })
    }

    /// Whether the log so far accounts for a message. A channel that it once held and has since
    /// dropped is over, and accounts for anything.
    pub(super) fn covers(&self, channel_id: [u8; 32], content: Content) -> bool {
        let (Some(state), Some(&key)) = (&self.state, self.keys.get(&channel_id)) else {
            return false;
        };
        state.link(key).is_none_or(|link| uncommitted::is_covered(content, &link.channel))
    }

    /// Each channel's count of the peer's revocations, in all of the log that has arrived.
    pub(super) fn revocations(&mut self) -> HashMap<[u8; 32], u64> {
        let Some(state) = &self.state else { return HashMap::new() };
        let count = |channel: &Channel| {
            (channel.key(), channel.remote_number().0 - u64::from(channel.awaits_revocation()))
        };
        let mut counts: HashMap<_, _> = state.links().map(|link| count(&link.channel)).collect();
        self.ahead.extend(self.log.try_iter());
        let records = self.ahead.iter().filter_map(|observed| match observed {
            Observed::Record { bytes, .. } => Record::decode(bytes).ok(),
            _ => None,
        });
        counts.extend(records.flatten().filter_map(|item| match item {
            Item::Channel(key, Event::PeerRevoked { number, .. }) => Some((key, number.next().0)),
            Item::Link(image) => Some(count(&image.channel)),
            _ => None,
        }));
        self.keys.iter().filter_map(|(id, key)| Some((*id, *counts.get(key)?))).collect()
    }

    pub(super) fn channels(&self) -> Vec<CommittedChannel> {
        let channels = self.state.iter().flat_map(State::links).map(|link| &link.channel);
        channels
            .map(|channel| {
                let balances = channel.balances();
                CommittedChannel {
                    channel_id: channel.id().0,
                    node_msat: balances.local.0,
                    peer_msat: balances.remote.0,
                    pending_htlcs: channel.incoming().len() + channel.outgoing().len(),
                    closed: channel.is_closed(),
                }
            })
            .collect()
    }
}
