//! `OpenChannel` and `CloseChannel`. Each answers once its change has committed, and then follows
//! the channel. Hanging up undoes nothing after that.

use std::sync::Arc;
use std::time::Duration;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use futures_util::stream::{self, BoxStream, Stream, StreamExt, TryStreamExt};
use picket_channel::ChannelKey;
use tonic::{Code, Status};

use super::{Lnd, signed};
use crate::Failure;
use crate::close::{close, locate};
use crate::instance::Instance;
use crate::model::{Progress, Stage};
use crate::proto::lnrpc::close_status_update::Update as Close;
use crate::proto::lnrpc::open_status_update::Update as Open;
use crate::proto::lnrpc::*;

/// A peer answers within moments, and a block takes minutes.
const FIRST_LOOK_AFTER: Duration = Duration::from_millis(20);
const LAST_LOOKS_AFTER: Duration = Duration::from_secs(1);

pub type Openings = BoxStream<'static, Result<OpenStatusUpdate, Status>>;
pub type Closings = BoxStream<'static, Result<CloseStatusUpdate, Status>>;

/// Waits until `find` finds something in a channel's committed progress. `None` if the channel goes.
async fn wait_for<T>(
    instance: &Instance,
    key: ChannelKey,
    find: impl Fn(Progress) -> Option<T>,
) -> Result<Option<T>, Status> {
    let (mut known, mut pause) = (None, FIRST_LOOK_AFTER);
    loop {
        match instance.active()?.read(move |node| node.progress(key, known)).await {
            Ok(None) => return Ok(None),
            Ok(news) => known = news,
            Err(Failure::Uncommitted) => {}
            Err(refusal) => return Err(refusal.into()),
        }
        if let Some(found) = known.and_then(&find) {
            instance.active()?.note_change();
            return Ok(Some(found));
        }
        tokio::time::sleep(pause).await;
        pause = LAST_LOOKS_AFTER.min(pause * 2);
    }
}

pub fn channel_point(funding: bitcoin::OutPoint) -> ChannelPoint {
    let funding_txid_bytes = funding.txid.to_byte_array().into();
    ChannelPoint { funding_txid_bytes, output_index: funding.vout, ..Default::default() }
}

pub fn pending(funding: bitcoin::OutPoint) -> PendingUpdate {
    PendingUpdate { txid: funding.txid.to_byte_array().into(), output_index: funding.vout }
}

async fn opened(instance: Arc<Instance>, funding: bitcoin::OutPoint) -> Result<Open, Status> {
    // Most callers hang up at the first update, and then cost no look at all the channels.
    tokio::time::sleep(LAST_LOOKS_AFTER).await;
    let key = loop {
        match instance.active()?.view().await {
            Err(Failure::Uncommitted) => {}
            view => break view?.with_funding(funding).map(|channel| channel.key),
        }
    };
    let failed =
        || Status::aborted(format!("the channel {funding} closed before it could be used"));
    let has_opened = |it: Progress| Some(it.stage).filter(|stage| *stage != Stage::Opening);
    match wait_for(&instance, key.ok_or_else(failed)?, has_opened).await? {
        None | Some(Stage::Closed) => Err(failed()),
        _ => Ok(Open::ChanOpen(ChannelOpenUpdate { channel_point: Some(channel_point(funding)) })),
    }
}

pub fn follow_opening(
    instance: Arc<Instance>,
    funding: bitcoin::OutPoint,
) -> impl Stream<Item = Result<Open, Status>> {
    stream::iter([Ok(Open::ChanPending(pending(funding)))])
        .chain(stream::once(opened(instance, funding)))
}

/// The closing transaction that `find` finds, or the one in the history if the channel has gone.
async fn closing_txid(
    instance: Arc<Instance>,
    key: ChannelKey,
    find: fn(Progress) -> Option<Txid>,
) -> Result<Vec<u8>, Status> {
    let txid = match wait_for(&instance, key, find).await? {
        Some(txid) => txid,
        None => {
            let closes =
                instance.active()?.query(move |node| node.closes(Some([key].into()))).await?;
            let confirmed = closes.get(&key).and_then(|close| close.confirmed);
            confirmed.ok_or_else(|| Status::aborted("the channel was never funded, and is gone"))?.0
        }
    };
    Ok(txid.to_byte_array().into())
}

impl Lnd {
    pub(super) async fn open_and_follow(
        &self,
        request: OpenChannelRequest,
    ) -> Result<Openings, Status> {
        let funding = self.open_one(request).await?;
        let unnamed = |update| OpenStatusUpdate { update: Some(update), ..Default::default() };
        Ok(follow_opening(self.0.clone(), funding).map_ok(unnamed).boxed())
    }

    pub(super) async fn close_and_follow(
        &self,
        request: CloseChannelRequest,
    ) -> Result<Closings, Status> {
        if request.max_fee_per_vbyte != 0 {
            return Err(Status::unimplemented(
                "give `sat_per_vbyte` instead of `max_fee_per_vbyte`: the node pays more only if \
                 the peer refuses that rate or the close is slow, and keeps no limit for that",
            ));
        }
        let funding = super::policy::parse_point(&request.channel_point.unwrap_or_default())?;
        let rates = [signed(request.sat_per_vbyte), request.sat_per_byte];
        let (rate, name) =
            (self.rate(request.target_conf.into(), rates).await?, funding.to_string());
        let is_repeated_target = request.target_conf != 0
            && !request.force
            && matches!(
                locate(self.0.active()?, &name).await?,
                (_, Stage::ShuttingDown | Stage::Closed)
            );
        let address = Some(&*request.delivery_address).filter(|it| !it.is_empty());
        let key = match close(&self.0, &name, request.force, address, rate).await {
            // The estimate may have moved since this close began, and be no raise.
            Err(refusal) if is_repeated_target && refusal.code() == Code::FailedPrecondition => {
                close(&self.0, &name, false, address, None).await?
            }
            begun => begun?,
        };

        let instance = self.0.clone();
        let instant = async move {
            let htlcs = wait_for(&instance, key, |it| Some(it.htlcs)).await?.unwrap_or(0);
            Ok(Close::CloseInstant(InstantUpdate { num_pending_htlcs: htlcs as i32 }))
        };
        let sent = closing_txid(self.0.clone(), key, |it| it.confirmed.or(it.closing));
        let mined = closing_txid(self.0.clone(), key, |it| it.confirmed);
        let updates = stream::once(instant)
            .take((request.no_wait && !request.force).into())
            .chain(
                stream::once(sent)
                    .map_ok(|txid| Close::ClosePending(PendingUpdate { txid, output_index: 0 })),
            )
            .chain(stream::once(mined).map_ok(|closing_txid| {
                Close::ChanClose(ChannelCloseUpdate { closing_txid, success: true })
            }));
        Ok(updates.map_ok(|update| CloseStatusUpdate { update: Some(update) }).boxed())
    }
}
