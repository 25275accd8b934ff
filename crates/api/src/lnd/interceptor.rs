//! `HtlcInterceptor`: a tool rules on each forward before it is routed.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{BoxStream, StreamExt, unfold};
use picket_channel::{Failure, FailureCode, HtlcId, Preimage, ShortChannelId};
use picket_router::{Intercepted, Ruling};
use tokio::sync::mpsc::{self, Receiver, Sender};
use tokio::time::{Instant, timeout};
use tonic::{Request, Status, Streaming};

use super::seat::{End, UNSEATED};
use crate::active::Active;
use crate::callers::Line;
use crate::instance::Instance;
use crate::proto::lnrpc::failure::FailureCode as Code;
use crate::proto::routerrpc::{
    CircuitKey, ForwardHtlcInterceptRequest as Question, ForwardHtlcInterceptResponse as Answer,
    ResolveHoldForwardAction as Action,
};

/// Past this, a tool that does not read is not asked, and those forwards fail in their time.
const MAX_UNREAD: usize = 100_000;
/// An older question is not sent: the tool could pay out for a forward that is about to fail. A tool
/// that takes none for this long loses its seat.
const FRESH_FOR: Duration = Duration::from_secs(30);
/// A failure as BOLT 4 pads it, which is also all that LND takes.
const FAILURE_BYTES: usize = 292;

pub type Questions = BoxStream<'static, Result<Question, Status>>;

/// A question, and when the router asked it.
type Dated = (Intercepted, Instant);

pub async fn start(
    instance: Arc<Instance>,
    request: Request<Streaming<Answer>>,
) -> Result<Questions, Status> {
    let active = instance.active()?;
    let node = active.node.clone();
    let (seat, line, answers) =
        active.interceptor.take(request, "another tool is intercepting HTLCs").await?;
    let ((tool, intercepted), (questions, asked)) = (mpsc::channel(MAX_UNREAD), mpsc::channel(1));
    node.set_interceptor(Some(Arc::new(move |it| _ = tool.try_send((it, Instant::now())))));
    tokio::spawn(async move {
        let outcome = converse(&instance, &line, intercepted, answers, &questions).await;
        node.set_interceptor(None);
        instance.active().iter().for_each(|it| it.interceptor.note_end(&instance, &outcome));
        drop(seat);
        if let Err(status) = outcome {
            questions.send(Err(status)).await.ok();
        }
    });
    Ok(fresh(asked, FRESH_FOR))
}

/// Those that are no older than `age` when the tool can take them.
fn fresh(asked: Receiver<Result<Dated, Status>>, age: Duration) -> Questions {
    unfold(asked, async |mut asked| Some((asked.recv().await?, asked)))
        .filter(move |it| std::future::ready(!matches!(it, Ok((_, at)) if at.elapsed() > age)))
        .map(|it| Ok(question(&it?.0)))
        .boxed()
}

async fn converse(
    instance: &Instance,
    line: &Line,
    intercepted: Receiver<Dated>,
    mut answers: Streaming<Answer>,
    questions: &Sender<Result<Dated, Status>>,
) -> Result<End, Status> {
    let active = instance.active()?;
    let listen = async {
        while let Some(answer) = answers.message().await? {
            let key = answer.incoming_circuit_key.ok_or("an answer needs `incoming_circuit_key`");
            let (key, ruling) =
                key.and_then(|key| Ok((key, ruling(answer)?))).map_err(Status::invalid_argument)?;
            active.node.rule(ShortChannelId(key.chan_id), HtlcId(key.htlc_id), ruling);
        }
        Ok(End::of(&mut answers).await)
    };
    let give_way = async {
        loop {
            active.interceptor.until_frozen(instance, line).await;
            if active.interceptor.has_rival() {
                return Status::aborted(UNSEATED);
            }
        }
    };
    tokio::select! {
        end = End::unheard(questions) => Ok(end),
        status = active.interceptor.dismissed() => Err(status),
        outcome = ask(active, intercepted, questions) => outcome.map(|()| End::CutOff),
        outcome = listen => outcome,
        status = give_way => Err(status),
    }
}

/// A tool may pay out on a question, so it gets only those that have committed.
async fn ask(
    active: &Active,
    mut intercepted: Receiver<Dated>,
    questions: &Sender<Result<Dated, Status>>,
) -> Result<(), Status> {
    let mut batch = Vec::new();
    while intercepted.recv_many(&mut batch, MAX_UNREAD).await > 0 {
        while active.run(|node| node.commit_turns()).await.is_err() {}
        for it in batch.drain(..) {
            offer(questions, it, FRESH_FOR).await?;
        }
    }
    Ok(())
}

async fn offer(
    questions: &Sender<Result<Dated, Status>>,
    it: Dated,
    patience: Duration,
) -> Result<(), Status> {
    let unread =
        |_| Status::aborted(format!("this tool read no question for {patience:?}; call again"));
    timeout(patience, questions.send(Ok(it))).await.map(drop).map_err(unread)
}

fn question(it: &Intercepted) -> Question {
    Question {
        incoming_circuit_key: Some(CircuitKey {
            chan_id: it.scids[0].0,
            htlc_id: it.source.htlc.0,
        }),
        payment_hash: it.hash.0.to_vec(),
        incoming_amount_msat: it.legs.incoming.0.0,
        incoming_expiry: it.legs.incoming.1.0,
        outgoing_amount_msat: it.legs.outgoing.0.0,
        outgoing_expiry: it.legs.outgoing.1.0,
        outgoing_requested_chan_id: it.scids[1].0,
        onion_blob: it.onion.0.to_vec(),
        auto_fail_height: it.fails_at.0 as i32,
    }
}

fn ruling(answer: Answer) -> Result<Ruling, &'static str> {
    match Action::try_from(answer.action) {
        Ok(Action::Resume) => Ok(Ruling::Resume),
        Ok(Action::Fail) => failure(answer).map(Ruling::Fail),
        Ok(Action::Settle) => {
            let preimage = answer.preimage.try_into().map_err(|_| "a preimage has 32 bytes")?;
            Ok(Ruling::Settle(Preimage(preimage)))
        }
        Ok(Action::ResumeModified) | Err(_) => {
            Err("the action is SETTLE, FAIL or RESUME; Picket does not modify forwards")
        }
    }
}

fn failure(Answer { failure_code, failure_message, .. }: Answer) -> Result<Failure, &'static str> {
    // The incoming onion is not kept, and payers do not check its hash.
    let bad_onion = |number: u16| Failure::Malformed { code: 0xc000 | number, onion_hash: [0; 32] };
    match (Code::try_from(failure_code), failure_message.len()) {
        (Ok(Code::Reserved), FAILURE_BYTES) => Ok(Failure::Downstream(failure_message)),
        (_, 1..) => Err("`failure_message` has 292 bytes, and goes without `failure_code`"),
        (Ok(Code::Reserved | Code::TemporaryChannelFailure), 0) => {
            Ok(FailureCode::TemporaryChannelFailure.into())
        }
        (Ok(Code::InvalidOnionVersion), 0) => Ok(bad_onion(4)),
        (Ok(Code::InvalidOnionHmac), 0) => Ok(bad_onion(5)),
        (Ok(Code::InvalidOnionKey), 0) => Ok(bad_onion(6)),
        _ => Err(
            "`failure_code` is TEMPORARY_CHANNEL_FAILURE, or INVALID_ONION_VERSION, _HMAC or _KEY",
        ),
    }
}

#[cfg(test)]
mod tests {
    use picket_channel::{ChannelKey, Height, Onion, PaymentHash, Source};

    use super::*;

    fn dated(number: u8) -> Dated {
        let source = Source { channel: ChannelKey(1), htlc: HtlcId(number.into()) };
        let (scids, hash) = ([ShortChannelId(1); 2], PaymentHash([number; 32]));
        let (legs, onion) = (Default::default(), Arc::new(Onion([0; Onion::LENGTH])));
        (Intercepted { source, scids, hash, legs, onion, fails_at: Height(9) }, Instant::now())
    }

    #[tokio::test]
    async fn a_tool_that_does_not_read_is_cut_off_and_never_gets_the_questions_that_waited() {
        let ((questions, asked), age) = (mpsc::channel(1), Duration::from_millis(20));
        offer(&questions, dated(1), age).await.unwrap();
        offer(&questions, dated(2), age * 2).await.unwrap_err();
        drop(questions);
        assert_eq!(fresh(asked, age).count().await, 0);
    }
}
