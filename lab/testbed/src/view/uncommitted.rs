//! The promise that no signature, revocation or forward leaves before its update is committed.

use anyhow::{Result, ensure};
use picket_channel::{Channel, Event, HtlcId};
use picket_router::{Item, State};

use crate::Content;

/// Whether the committed state of a channel accounts for a message on it.
///
/// Numbers and ids only grow, so once this is true it stays true.
pub(super) fn is_covered(content: Content, channel: &Channel) -> bool {
    match content {
        Content::Signature(number) => number <= channel.remote_number().0,
        Content::Revocation(number) => number < channel.local_number().0,
        Content::Forward { htlc_id, hash } => match channel.outgoing_htlc(HtlcId(htlc_id)) {
            Some(htlc) => htlc.hash.0 == hash,
            None => htlc_id < channel.counters().outgoing_htlcs,
        },
        Content::Settlement(htlc_id) => match channel.incoming_htlc(HtlcId(htlc_id)) {
            Some(htlc) => htlc.is_settled(),
            None => htlc_id < channel.counters().incoming_htlcs,
        },
    }
}

/// Fails if `item` was written by an instance that did not know an update in `state`: it repeats
/// or skips a commitment, or takes a channel back.
pub(super) fn check_nothing_forgotten(item: &Item, state: &State) -> Result<()> {
    let key = match item {
        Item::Channel(key, _) => *key,
        Item::Link(image) => image.channel.key(),
        _ => return Ok(()),
    };
    let Some(known) = state.link(key).map(|link| &link.channel) else { return Ok(()) };
    let (remote, local) = (known.remote_number(), known.local_number());
    let follows = match item {
        Item::Channel(_, Event::Signed { number, .. }) => *number == remote.next(),
        Item::Channel(_, Event::Accepted { number, .. }) => *number == local.next(),
        Item::Link(image) => {
            image.channel.remote_number() >= remote && image.channel.local_number() >= local
        }
        _ => true,
    };
    ensure!(follows, "channel {} was at commitments {} and {}", known.id(), local.0, remote.0);
    Ok(())
}
