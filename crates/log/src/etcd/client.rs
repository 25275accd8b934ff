//! The protocol's requests as etcd calls.

use std::ops::Range;
use std::time::Duration;

use etcd_client::{
    Certificate, Channel, Client, Compare, CompareOp, DeleteOptions, GetOptions, Identity,
    KeyValue, TlsOptions, TxnOp, TxnOpResponse, WatchFilterType, WatchOptions,
};
use hyper_util::client::legacy::connect::HttpConnector;
use tokio::runtime::Runtime;
use tokio::task::JoinSet;
use tonic::transport::Endpoint;

use crate::protocol::{Answer, Pair, Txn};
use crate::{Error, StoreOptions, keys};

/// How long a member's host may say nothing at all before its connection is made anew. Without
/// this, TCP's backoff would keep a healed link idle for many seconds.
const LINK_PATIENCE: Duration = Duration::from_millis(1_500);
/// A page of the largest batches is far above the client's default limit of 4 MiB.
const LARGEST_REPLY_BYTES: usize = i32::MAX as usize;

pub(super) type EtcdResult<T> = Result<T, etcd_client::Error>;

/// A connection to one member of the store. It connects on first use, and again after a failure.
#[derive(Clone)]
pub(super) struct Connection(pub Client);

/// A runtime of the log's own, and a connection to each member on it.
pub(super) fn connect(store: &StoreOptions) -> Result<(Runtime, Vec<Connection>), Error> {
    if store.endpoints.is_empty() {
        return Err(Error::Options("the store has no endpoints".into()));
    }
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let connections = store.endpoints.iter().map(|url| {
        let connection = runtime.block_on(Connection::new(url, store));
        connection.map_err(|error| Error::Options(format!("store endpoint {url}: {error}")))
    });
    let connections = connections.collect::<Result<_, _>>()?;
    Ok((runtime, connections))
}

/// Asks every member, and returns the first success.
pub(super) async fn first_answer<T: Send + 'static, F>(
    connections: &[Connection],
    within: Duration,
    ask: impl Fn(Connection) -> F,
) -> Result<T, Error>
where
    F: Future<Output = EtcdResult<T>> + Send + 'static,
{
    let mut asked: JoinSet<_> = connections.iter().cloned().map(ask).collect();
    let mut problem = format!("no answer in {within:?}");
    let deadline = tokio::time::Instant::now() + within;
    while let Ok(Some(Ok(result))) = tokio::time::timeout_at(deadline, asked.join_next()).await {
        match result {
            Ok(answer) => return Ok(answer),
            Err(error) => problem = error.to_string(),
        }
    }
    Err(Error::Store(problem))
}

impl Connection {
    async fn new(url: &str, store: &StoreOptions) -> EtcdResult<Self> {
        let mut endpoint = Endpoint::from_shared(url.to_owned())?;
        if let Some(tls) = &store.tls {
            let identity = Identity::from_pem(&tls.certificate, &tls.key);
            let tls = TlsOptions::new().ca_certificate(Certificate::from_pem(&tls.ca));
            endpoint = endpoint.tls_config(tls.identity(identity))?;
        }
        let mut tcp = HttpConnector::new();
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_connect_timeout(Some(Duration::from_secs(1)));
        tcp.set_keepalive(Some(Duration::from_secs(1)));
        tcp.set_keepalive_interval(Some(Duration::from_secs(1)));
        tcp.set_tcp_user_timeout(Some(LINK_PATIENCE));
        let channel = Channel::Tonic(endpoint.connect_with_connector_lazy(tcp));
        Client::from_channel(channel, None).await.map(Self)
    }

    pub async fn write(self, txn: &Txn) -> EtcdResult<Answer> {
        let fence = match &txn.expected_head {
            Some(head) => Compare::value(keys::HEAD, CompareOp::Equal, head.clone()),
            None => Compare::version(keys::HEAD, CompareOp::Equal, 0),
        };
        let delete = txn.delete.clone().map(|Range { start, end }| {
            TxnOp::delete(start, Some(DeleteOptions::new().with_range(end)))
        });
        let puts = txn.puts.iter().map(|(key, value)| TxnOp::put(key.clone(), value.clone(), None));
        let request = etcd_client::Txn::new()
            .when(Vec::from_iter(txn.is_fenced().then_some(fence)))
            .and_then(Vec::from_iter(delete.into_iter().chain(puts)))
            .or_else([TxnOp::get(keys::HEAD, None)]);
        let response = match self.0.kv_client().txn(request).await {
            Err(etcd_client::Error::GRpcStatus(status))
                if status.message().contains("database space exceeded") =>
            {
                return Ok(Answer::Full);
            }
            response => response?,
        };
        if response.succeeded() {
            return Ok(Answer::Committed);
        }
        Ok(match response.op_responses().first() {
            Some(TxnOpResponse::Get(read)) => {
                Answer::Refused { head: read.kvs().first().map(|head| head.value().to_vec()) }
            }
            _ => Answer::Failed,
        })
    }

    /// The member's own copy of a range, and its revision.
    pub async fn read(self, range: Range<String>) -> EtcdResult<Answer> {
        let (revision, pairs) = self
            .get(range.start, GetOptions::new().with_range(range.end).with_serializable())
            .await?;
        Ok(Answer::Read { revision, pairs })
    }

    pub async fn get(self, key: String, options: GetOptions) -> EtcdResult<(i64, Vec<Pair>)> {
        let mut client = self.0.kv_client().max_decoding_message_size(LARGEST_REPLY_BYTES);
        let mut response = client.get(key, Some(options)).await?;
        let revision = response.header().map_or(0, |header| header.revision());
        Ok((revision, response.take_kvs().iter().map(pair).collect()))
    }

    /// Passes changes on until the watch ends.
    pub async fn watch<F: Future>(
        self,
        after: i64,
        pass_on: impl Fn(Answer) -> F,
    ) -> EtcdResult<()> {
        let Range { start, end } = keys::watched();
        let options = WatchOptions::new()
            .with_range(end)
            .with_start_revision(after + 1)
            .with_filters([WatchFilterType::NoDelete]);
        let mut client = self.0.watch_client().max_decoding_message_size(LARGEST_REPLY_BYTES);
        let mut stream = client.watch(start, Some(options)).await?;
        while let Some(response) = stream.message().await?.filter(|response| !response.canceled()) {
            let pairs: Vec<_> =
                response.events().iter().filter_map(|event| event.kv().map(pair)).collect();
            if !pairs.is_empty() {
                pass_on(Answer::Changed(pairs)).await;
            }
        }
        Ok(())
    }
}

/// Whether etcd found the request too large, or its operations too many. Resending cannot help.
pub(super) fn is_over_a_limit(error: &etcd_client::Error) -> bool {
    let etcd_client::Error::GRpcStatus(status) = error else { return false };
    ["too large", "larger than max", "too many operations"]
        .iter()
        .any(|text| status.message().contains(text))
}

fn pair(stored: &KeyValue) -> Pair {
    (String::from_utf8_lossy(stored.key()).into_owned(), stored.value().to_vec())
}
