//! `ChannelAcceptor`: a tool decides on each channel that a peer offers and the settings allow.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::stream::{BoxStream, StreamExt, unfold};
use picket_channel::NodeId;
use picket_mesh::Caller;
use picket_router::{Applicant, SCREENING_WITHIN};
use tokio::sync::mpsc::{self, Sender};
use tonic::{Request, Status, Streaming};

use crate::instance::Instance;
use crate::proto::lnrpc::{ChannelAcceptRequest, ChannelAcceptResponse, CommitmentType};

const ASK_EVERY: Duration = Duration::from_millis(100);
/// When another wants the seat, its holder's process has this long to show that it runs.
const SIGN_OF_LIFE_WITHIN: Duration = Duration::from_secs(2);
const GIVE_WAY_WITHIN: Duration = SIGN_OF_LIFE_WITHIN.saturating_add(Duration::from_millis(500));
const UNSEATED: &str = "this tool did not answer, and another has its seat";

pub type Questions = BoxStream<'static, Result<ChannelAcceptRequest, Status>>;

pub async fn start(
    instance: Arc<Instance>,
    request: Request<Streaming<ChannelAcceptResponse>>,
) -> Result<Questions, Status> {
    let (_, mut extensions, answers) = request.into_parts();
    let caller = extensions.remove::<Caller>().expect("the listener adds it");
    let active = instance.active()?;
    active.rival_acceptor.notify_waiters();
    let seat = tokio::time::timeout(GIVE_WAY_WITHIN, active.acceptor.clone().lock_owned()).await;
    let seat = seat.map_err(|_| Status::already_exists("another tool is accepting channels"))?;
    let (questions, asked) = mpsc::channel(64);
    tokio::spawn(async move {
        let outcome = tokio::select! {
            outcome = converse(&instance, answers, &questions) => outcome,
            outcome = unseat_if_frozen(&instance, &caller) => outcome,
            () = questions.closed() => Ok(()),
        };
        drop(seat);
        if let Err(status) = outcome {
            questions.send(Err(status)).await.ok();
        }
    });
    Ok(unfold(asked, async |mut asked| Some((asked.recv().await?, asked))).boxed())
}

/// A frozen process keeps its connection, be it the tool or a standby in between.
async fn unseat_if_frozen(instance: &Instance, caller: &Caller) -> Result<(), Status> {
    let active = instance.active()?;
    loop {
        active.rival_acceptor.notified().await;
        if !caller.answers_within(SIGN_OF_LIFE_WITHIN).await {
            return Err(Status::aborted(UNSEATED));
        }
    }
}

async fn converse(
    instance: &Instance,
    mut answers: Streaming<ChannelAcceptResponse>,
    questions: &Sender<Result<ChannelAcceptRequest, Status>>,
) -> Result<(), Status> {
    // By a name of our own, since two peers may choose the same id.
    let mut open = HashMap::<[u8; 32], (NodeId, _, Instant)>::new();
    let (active, mut ticks) = (instance.active()?, tokio::time::interval(ASK_EVERY));
    // The first question since the tool last answered.
    let mut silent_since = None::<Instant>;
    let mut rival = Box::pin(active.rival_acceptor.notified());
    loop {
        tokio::select! {
            () = &mut rival => {
                // A standby answers for a tool that is frozen behind it.
                if silent_since.is_some_and(|since| since.elapsed() >= SCREENING_WITHIN) {
                    return Err(Status::aborted(UNSEATED));
                }
                rival.set(active.rival_acceptor.notified());
            }
            _ = ticks.tick() => {
                open.retain(|_, (.., asked)| asked.elapsed() < SCREENING_WITHIN);
                for applicant in active.run(|node| Ok(node.applicants())).await? {
                    let name: [u8; 32] = rand::random();
                    open.insert(name, (applicant.peer, applicant.key, Instant::now()));
                    silent_since.get_or_insert_with(Instant::now);
                    // A tool that does not read has not accepted.
                    questions.try_send(Ok(question(name, &applicant))).ok();
                }
            }
            answer = answers.message() => {
                let Some(answer) = answer? else { return Ok(()) };
                silent_since = None;
                let Some((peer, key, _)) = open.remove(&*answer.pending_chan_id) else { continue };
                let verdict = verdict(answer);
                active.node.judge(peer, key, verdict);
            }
        }
    }
}

fn question(name: [u8; 32], Applicant { peer, offer, .. }: &Applicant) -> ChannelAcceptRequest {
    let terms = &offer.common_fields;
    ChannelAcceptRequest {
        node_pubkey: peer.0.to_vec(),
        chain_hash: terms.chain_hash.to_bytes().to_vec(),
        pending_chan_id: name.to_vec(),
        funding_amt: terms.funding_satoshis,
        push_amt: offer.push_msat,
        dust_limit: terms.dust_limit_satoshis,
        max_value_in_flight: terms.max_htlc_value_in_flight_msat,
        channel_reserve: offer.channel_reserve_satoshis,
        min_htlc: terms.htlc_minimum_msat,
        fee_per_kw: terms.commitment_feerate_sat_per_1000_weight.into(),
        csv_delay: terms.to_self_delay.into(),
        max_accepted_htlcs: terms.max_accepted_htlcs.into(),
        channel_flags: terms.channel_flags.into(),
        commitment_type: CommitmentType::Anchors.into(),
        wants_scid_alias: terms.channel_type.as_ref().is_some_and(|it| it.requires_scid_privacy()),
    }
}

fn verdict(answer: ChannelAcceptResponse) -> Result<(), String> {
    let pending_chan_id = answer.pending_chan_id.clone();
    if answer == (ChannelAcceptResponse { accept: true, pending_chan_id, ..Default::default() }) {
        return Ok(());
    }
    if answer.accept {
        tracing::warn!("refused a channel, because the tool that accepted it set terms of its own");
    }
    let has_reason = !answer.accept && !answer.error.is_empty();
    Err(if has_reason { answer.error.chars().take(500).collect() } else { "refused".into() })
}
