//! The node's announced channels, in order of their ids and in order of their last change.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeBounds;
use std::sync::{Arc, OnceLock};

use bitcoin::constants::ChainHash;
use bitcoin::secp256k1::ecdsa::Signature;
use lightning::ln::msgs::ChannelUpdate;
use picket_channel::{AnnouncementProof, Channel, ChannelKey, Keys, ShortChannelId, encode};

use crate::announcement::Subject;
use crate::{Announcement, PeerUpdate, RENEW_AFTER_S, Relayable, Update, is_out_of_reach, signed};

/// Counts the changes to a [`Catalog`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Revision(u64);

/// All the gossip about one channel. It shares what the channel has, and keeps no whole message.
#[derive(Debug)]
pub struct Listing {
    pub(crate) subject: Subject,
    proof: Arc<AnnouncementProof>,
    ours: Update,
    theirs: Option<PeerUpdate>,
    is_closed: bool,
    is_news: bool,
    /// The change that brought `ours`. It is before the first if a predecessor made that update.
    made_at: Revision,
    /// Our signatures of the announcement and of our update, once somebody has asked for them.
    signed: OnceLock<Box<((Signature, Signature), Signature)>>,
}

impl Listing {
    /// The listing of a channel whose peer has signed its announcement, if `ours` is public.
    pub fn new(channel: &Channel, ours: Update, theirs: Option<&PeerUpdate>) -> Option<Listing> {
        Some(Listing {
            proof: channel.announcement().filter(|_| ours.public)?.clone(),
            subject: Subject::of(channel)?,
            ours,
            theirs: theirs.cloned(),
            is_closed: channel.is_closed(),
            is_news: false,
            made_at: Revision::default(),
            signed: OnceLock::new(),
        })
    }

    /// Marks our update as one that has just been made.
    pub fn into_news(self) -> Listing {
        Listing { is_news: true, ..self }
    }

    /// Whose it is.
    pub fn channel(&self) -> ChannelKey {
        self.subject.key
    }

    /// The `channel_announcement`, followed by each update whose timestamp is `wanted`, and by ours
    /// in any case if it was made after `news_after`. Nothing if there is no such update.
    pub(crate) fn messages(
        &self,
        (keys, chain_hash): (&Keys, ChainHash),
        wanted: impl Fn(u32) -> bool,
        news_after: Revision,
    ) -> Vec<Vec<u8>> {
        let theirs = self.theirs.as_ref().filter(|theirs| {
            let contents = theirs.contents();
            let Update { public, scid, timestamp, .. } = Update::from(&contents);
            public && scid == self.subject.scid && wanted(timestamp) && contents.is_fit_to_relay()
        });
        let wants_ours = wanted(self.ours.timestamp) || self.made_at > news_after;
        if !wants_ours && theirs.is_none() {
            return Vec::new();
        }
        let announcement = Announcement::new(&self.subject, keys, chain_hash);
        let contents = self.ours.contents(keys, chain_hash, self.subject.peer);
        let (signatures, signature) = **self.signed.get_or_init(|| {
            Box::new((announcement.sign(keys), signed::sign(&contents, &keys.node_secret())))
        });
        let ours = wants_ours.then(|| encode(&ChannelUpdate { signature, contents }));
        // Its funding may be spent before we hear of it, and LND bans a node that announces such.
        if self.is_closed {
            return Vec::from_iter(ours);
        }
        let updates = ours.into_iter().chain(theirs.map(|it| it.message().to_vec()));
        [announcement.complete(keys, signatures, &self.proof)].into_iter().chain(updates).collect()
    }
}

/// Everything that the node tells the network. It is rebuilt from the channels on a takeover.
#[derive(Debug, Default)]
pub struct Catalog {
    revision: Revision,
    listings: BTreeMap<ShortChannelId, (Revision, Box<Listing>)>,
    changes: BTreeMap<Revision, ShortChannelId>,
    /// Our `node_announcement` and its timestamp.
    node: Option<(u32, Vec<u8>)>,
}

impl Catalog {
    /// The latest change.
    pub fn revision(&self) -> Revision {
        self.revision
    }

    /// Lists a channel, in place of what was there, or with `None` withdraws it.
    pub fn set(&mut self, scid: ShortChannelId, listing: Option<Listing>) {
        let mut made_at = Revision::default();
        if let Some((revision, old)) = self.listings.remove(&scid) {
            self.changes.remove(&revision);
            made_at = old.made_at;
        }
        if let Some(mut listing) = listing {
            self.revision.0 += 1;
            listing.made_at = if listing.is_news { self.revision } else { made_at };
            self.listings.insert(scid, (self.revision, Box::new(listing)));
            self.changes.insert(self.revision, scid);
        }
    }

    /// Whether our `node_announcement` is missing, or old enough to be signed afresh.
    pub fn needs_node(&self, unix_s: u32) -> bool {
        self.node.as_ref().is_none_or(|(signed, _)| {
            unix_s >= signed.saturating_add(RENEW_AFTER_S) || is_out_of_reach(*signed, unix_s)
        })
    }

    /// Replaces our `node_announcement`.
    pub fn set_node(&mut self, timestamp: u32, announcement: Vec<u8>) {
        self.revision.0 += 1;
        self.node = Some((timestamp, announcement));
    }

    /// Our `node_announcement` and its timestamp. Others ignore it until they know a channel.
    pub fn node(&self) -> Option<(u32, &[u8])> {
        let (timestamp, announcement) = self.node.as_ref()?;
        Some((*timestamp, announcement))
    }

    /// One channel's listing.
    pub fn get(&self, scid: ShortChannelId) -> Option<&Listing> {
        self.listings.get(&scid).map(|(_, listing)| &**listing)
    }

    pub(crate) fn changed_after(&self, seen: Revision) -> Option<(Revision, &Listing)> {
        let (revision, scid) = self.changes.range((Excluded(seen), Unbounded)).next()?;
        Some((*revision, self.get(*scid)?))
    }

    pub(crate) fn ids(
        &self,
        range: impl RangeBounds<ShortChannelId>,
    ) -> impl Iterator<Item = ShortChannelId> {
        self.listings.range(range).filter(|(_, (_, it))| !it.is_closed).map(|(scid, _)| *scid)
    }
}
