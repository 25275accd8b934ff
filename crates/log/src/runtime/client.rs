//! Connections to the store's members, and single requests to whichever answers first.

use std::ops::Range;
use std::time::Duration;

use picket_kv::{Client, Freshness, Request, Response};
use tokio::runtime::Runtime;
use tokio::task::JoinSet;

use crate::protocol::{Answer, Pair};
use crate::{Error, Head, StoreOptions, keys};

/// A member that has just started or lost its leader fails a request, and is asked again after this.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(40);

/// A runtime of the log's own, and a connection to each member on it.
pub(super) fn connect(store: &StoreOptions) -> Result<(Runtime, Vec<Client>), Error> {
    if store.endpoints.is_empty() {
        return Err(Error::Options("the store has no endpoints".into()));
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let inside = runtime.enter();
    let clients =
        store.endpoints.iter().map(|member| Client::new(member.clone(), store.tls.clone()));
    let clients = clients.collect();
    drop(inside);
    Ok((runtime, clients))
}

/// Asks every member until one answers with anything but `Failed`.
pub(super) async fn first_answer(
    clients: &[Client],
    within: Duration,
    request: Request,
) -> Result<Answer, Error> {
    let ask = |client: Client, pause| {
        let request = request.clone();
        async move {
            if let Some(pause) = pause {
                tokio::time::sleep(pause).await;
            }
            (client.call(request).await, client)
        }
    };
    let mut asked: JoinSet<_> = clients.iter().map(|client| ask(client.clone(), None)).collect();
    let mut problem = format!("no answer in {within:?}");
    let deadline = tokio::time::Instant::now() + within;
    while let Ok(Some(Ok((response, client)))) =
        tokio::time::timeout_at(deadline, asked.join_next()).await
    {
        problem = match response {
            Ok(Response::Failed) => "it has no quorum".into(),
            Ok(response) => return Ok(response.into()),
            Err(error) => error.to_string(),
        };
        asked.spawn(ask(client, Some(ASK_AGAIN_AFTER)));
    }
    Err(Error::Store(problem))
}

/// All that was committed to `range` before this call.
pub(super) async fn read_latest(
    clients: &[Client],
    within: Duration,
    range: Range<String>,
) -> Result<Vec<Pair>, Error> {
    match first_answer(clients, within, Request::Read(range, Freshness::Latest)).await? {
        Answer::Read { pairs, .. } => Ok(pairs),
        other => Err(Error::Store(format!("it answered a read with {other:?}"))),
    }
}

pub(super) async fn read_head(clients: &[Client], within: Duration) -> Result<Option<Head>, Error> {
    let pairs = read_latest(clients, within, keys::only(keys::HEAD)).await?;
    let parse = |(key, value): Pair| Head::parse(&value).ok_or(Error::Unreadable(key));
    pairs.into_iter().next().map(parse).transpose()
}
