//! `SubscribeChannelEvents`.

use std::collections::{BTreeMap, BTreeSet};

use picket_chain::Close;
use picket_channel::ChannelKey;
use tonic::Status;

use super::{Lnd, Watcher, channel_point};
use crate::lnd::{channels, closing};
use crate::model::{self, Stage, View};
use crate::proto::lnrpc::channel_event_update::{Channel as Event, UpdateType};
use crate::proto::lnrpc::*;

/// What subscribers know of a channel.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Known {
    Pending,
    Inactive,
    Active,
    /// It has closed, and that has yet to confirm.
    Closing,
    Closed,
    Resolved,
}

#[derive(Default)]
pub struct Channels(BTreeMap<ChannelKey, (Known, bitcoin::OutPoint)>);

impl Watcher for Channels {
    type Event = ChannelEventUpdate;

    async fn look(&mut self, lnd: &Lnd) -> Result<Vec<ChannelEventUpdate>, Status> {
        let (view, active) = (lnd.view().await?, lnd.0.active()?);
        let mut events = Vec::new();
        let mut gone = BTreeSet::from_iter(self.0.keys().copied());
        for channel in view.snapshot.channels.iter().filter(|it| !it.is_given_up) {
            gone.remove(&channel.key);
            self.follow(&view, channel, &mut events);
        }
        let is_unresolved = |key: &ChannelKey| self.0[key].0 != Known::Resolved;
        // One that is no longer listed has its close in the history.
        let closes = if gone.iter().any(is_unresolved) {
            let known = self.0.keys().copied().collect();
            active.query(|node| node.closes(Some(known))).await?
        } else {
            match Vec::from_iter(closing::closed_keys(&view).into_iter().filter(is_unresolved)) {
                none if none.is_empty() => BTreeMap::new(),
                keys => active.read(|node| node.closes_of(keys)).await?,
            }
        };
        for (key, close) in closes {
            let Some((known, funding)) = self.0.get_mut(&key) else { continue };
            // The view may be older than the close.
            let has_closed = *known >= Known::Closing || gone.contains(&key);
            let Some(summary) = summary(key, &close, lnd).filter(|_| has_closed) else { continue };
            let was = *known;
            *known = was.max(if close.is_resolved { Known::Resolved } else { Known::Closed });
            events.extend(
                (was == Known::Active).then(|| Event::InactiveChannel(channel_point(*funding))),
            );
            events.extend((was < Known::Closed).then_some(Event::ClosedChannel(summary)));
            if was < *known && close.is_resolved {
                events.push(Event::FullyResolvedChannel(channel_point(*funding)));
            }
        }
        self.0.retain(|key, _| !gone.contains(key));
        Ok(events.into_iter().map(update).collect())
    }
}

impl Channels {
    /// Adds the events of a channel up to its close.
    fn follow(&mut self, view: &View, channel: &model::Channel, events: &mut Vec<Event>) {
        let was = self.0.get(&channel.key).map(|(known, _)| *known);
        let now = match channel.stage {
            Stage::Opening => Known::Pending,
            Stage::Active => Known::Active,
            Stage::Inactive | Stage::InDoubt | Stage::ShuttingDown => Known::Inactive,
            Stage::Closed => was.unwrap_or(Known::Closing).max(Known::Closing),
        };
        if was == Some(now) {
            return;
        }
        self.0.insert(channel.key, (now, channel.funding.outpoint));
        let point = channel_point(channel.funding.outpoint);
        if was.is_none() {
            let (txid, output_index) = (point.funding_txid_bytes.clone(), point.output_index);
            events.push(Event::PendingOpenChannel(PendingUpdate { txid, output_index }));
        }
        if was <= Some(Known::Pending) && channel.is_open() {
            events.push(Event::OpenChannel(channels::describe(view, channel)));
        }
        if now == Known::Active {
            events.push(Event::ActiveChannel(point));
        } else if was == Some(Known::Active) {
            events.push(Event::InactiveChannel(point));
        }
    }
}

/// As `ClosedChannels` will list it, from the time that it has confirmed.
fn summary(key: ChannelKey, close: &Close, lnd: &Lnd) -> Option<ChannelCloseSummary> {
    let is_resolved = close.is_resolved || close.confirmed.is_some();
    let mut close = Close { is_resolved, ..close.clone() };
    // Our balance is settled although it has yet to be swept. HTLCs are not.
    let due = (close.progress.recovered + close.progress.limbo).min(close.balance);
    close.progress.recovered = close.progress.recovered.max(due);
    let one = BTreeMap::from([(key, close)]);
    closing::closed(&one, &ClosedChannelsRequest::default(), &lnd.0.config).channels.pop()
}

fn update(event: Event) -> ChannelEventUpdate {
    let kind = match event {
        Event::OpenChannel(_) => UpdateType::OpenChannel,
        Event::ClosedChannel(_) => UpdateType::ClosedChannel,
        Event::ActiveChannel(_) => UpdateType::ActiveChannel,
        Event::InactiveChannel(_) => UpdateType::InactiveChannel,
        Event::PendingOpenChannel(_) => UpdateType::PendingOpenChannel,
        Event::FullyResolvedChannel(_) => UpdateType::FullyResolvedChannel,
    };
    ChannelEventUpdate { r#type: kind.into(), channel: Some(event) }
}
