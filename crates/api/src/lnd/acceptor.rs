//! `ChannelAcceptor`: a tool decides on each channel that a peer offers and the settings allow.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::stream::{BoxStream, StreamExt, unfold};
use picket_channel::Acceptance;
use picket_router::{Applicant, SCREENING_WITHIN};
use tokio::sync::mpsc::{self, Sender};
use tonic::{Request, Status, Streaming};

use super::seat::{End, UNSEATED};
use crate::callers::Line;
use crate::instance::Instance;
use crate::proto::lnrpc::{ChannelAcceptRequest, ChannelAcceptResponse, CommitmentType};

const ASK_EVERY: Duration = Duration::from_millis(100);
/// As many offers as the node can hold at once. Room is taken only as it is needed.
const MAX_UNREAD: usize = 16_384;

pub type Questions = BoxStream<'static, Result<ChannelAcceptRequest, Status>>;

/// The offers that have no verdict, and since when. Each has a name of our own, since two peers may
/// choose the same id.
pub type Open = HashMap<[u8; 32], (Applicant, Instant)>;

pub async fn start(
    instance: Arc<Instance>,
    request: Request<Streaming<ChannelAcceptResponse>>,
) -> Result<Questions, Status> {
    let active = instance.active()?;
    let node = active.node.clone();
    let (mut open, line, answers) =
        active.acceptor.take(request, "another tool is accepting channels").await?;
    let (questions, asked) = mpsc::channel(MAX_UNREAD);
    tokio::spawn(async move {
        let outcome = converse(&instance, &line, &mut open, answers, &questions).await;
        node.miss_acceptor();
        instance.active().iter().for_each(|it| it.acceptor.note_end(&instance, &outcome));
        drop(open);
        if let Err(status) = outcome {
            questions.send(Err(status)).await.ok();
        }
    });
    Ok(unfold(asked, async |mut asked| Some((asked.recv().await?, asked))).boxed())
}

async fn converse(
    instance: &Instance,
    line: &Line,
    open: &mut Open,
    mut answers: Streaming<ChannelAcceptResponse>,
    questions: &Sender<Result<ChannelAcceptRequest, Status>>,
) -> Result<End, Status> {
    let (active, mut ticks) = (instance.active()?, tokio::time::interval(ASK_EVERY));
    let seat = &active.acceptor;
    // A tool that does not read has not accepted.
    let ask = |name, applicant: &Applicant| _ = questions.try_send(Ok(question(name, applicant)));
    let expire = |open: &mut Open| open.retain(|_, (_, came)| came.elapsed() < SCREENING_WITHIN);
    expire(open);
    open.iter().for_each(|(name, (applicant, _))| ask(*name, applicant));
    // The first question since the tool last answered.
    let mut silent_since = (!open.is_empty()).then(Instant::now);
    let mut rival = pin!(seat.rival_came.notified());
    let mut frozen = pin!(seat.until_frozen(instance, line));
    let (mut unheard, mut dismissed) = (pin!(End::unheard(questions)), pin!(seat.dismissed()));
    loop {
        let should_go = tokio::select! {
            end = &mut unheard => return Ok(end),
            status = &mut dismissed => return Err(status),
            () = &mut frozen => {
                frozen.set(seat.until_frozen(instance, line));
                true
            }
            () = &mut rival => {
                rival.set(seat.rival_came.notified());
                silent_since.is_some_and(|since| since.elapsed() >= SCREENING_WITHIN)
            }
            _ = ticks.tick() => {
                expire(open);
                for applicant in active.run(|node| Ok(node.applicants())).await? {
                    let name = rand::random();
                    ask(name, &applicant);
                    open.insert(name, (applicant, Instant::now()));
                    silent_since.get_or_insert_with(Instant::now);
                }
                false
            }
            answer = answers.message() => {
                let Some(answer) = answer? else { return Ok(End::of(&mut answers).await) };
                silent_since = None;
                if let Some((applicant, _)) = open.remove(&*answer.pending_chan_id) {
                    active.node.judge(applicant.peer, applicant.key, verdict(answer));
                }
                false
            }
        };
        // With the seat empty, every offer would be refused.
        if should_go && seat.has_rival() {
            return Err(Status::aborted(UNSEATED));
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
        wants_zero_conf: terms.channel_type.as_ref().is_some_and(|it| it.requires_zero_conf()),
        wants_scid_alias: terms.channel_type.as_ref().is_some_and(|it| it.requires_scid_privacy()),
    }
}

fn verdict(answer: ChannelAcceptResponse) -> Result<Acceptance, String> {
    let (pending_chan_id, zero_conf) = (answer.pending_chan_id.clone(), answer.zero_conf);
    let plain =
        ChannelAcceptResponse { accept: true, pending_chan_id, zero_conf, ..Default::default() };
    if answer == plain {
        return Ok(if zero_conf { Acceptance::ZeroConf } else { Acceptance::AsListed });
    }
    if answer.accept {
        tracing::warn!("refused a channel, because the tool that accepted it set terms of its own");
    }
    let has_reason = !answer.accept && !answer.error.is_empty();
    Err(if has_reason { answer.error.chars().take(500).collect() } else { "refused".into() })
}
