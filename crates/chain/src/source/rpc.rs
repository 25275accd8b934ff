//! The calls that Picket makes to bitcoind. They need Bitcoin Core 28 or later, and no index.

use std::collections::HashMap;
use std::io::Read;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use bitcoin::{Block, BlockHash, FeeRate, Network, OutPoint, Transaction, TxOut, Txid};
use parking_lot::Mutex;
use picket_config::ChainEndpoint;
use picket_log::{Gate, GateState};
use picket_sabotage::sabotaged;
use picket_suspects::{Suspect, blame, is_set_aside};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use ureq::Agent;
use ureq::http::StatusCode;
use ureq::tls::{Certificate, TlsConfig};
use ureq::unversioned::transport::{Connector, DefaultConnector, RustlsConnector};

use super::faults::{Faults, Job};
use super::names::Remembering;
use super::proof::{check_body, is_possible};
use super::socket::GatedConnector;

/// The codes of errors that judge a call's arguments: not found, out of range, not a transaction, and
/// three for one that the mempool does not take.
const VERDICTS: [i64; 6] = [-5, -8, -22, -25, -26, -27];
/// The code for a block whose body it lacks, and for an argument too many.
const MISCELLANEOUS: i64 = -1;
/// Its answer to every call while it starts, which says nothing of what it can do.
const IN_WARMUP: i64 = -28;
/// bitcoind may answer with all of a method's help.
const MAX_ERROR_CHARS: usize = 200;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The longest that a call to a source takes, unless it is for blocks.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Enough for the largest block at 0.6 Mbit/s. No pause in it may be longer than a call.
pub const BLOCK_TIMEOUT: Duration = Duration::from_secs(120);
/// The largest block in hex, with room to spare.
const MAX_REPLY_BYTES: u64 = 10 << 20;

/// A short channel id has three bytes for a height.
const MAX_HEIGHT: u32 = 1 << 24;

/// The answer to `getblockchaininfo`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ChainInfo {
    chain: String,
    /// The height of the tip.
    pub blocks: u32,
    /// The height of the best header.
    pub headers: u32,
    /// The tip.
    pub bestblockhash: BlockHash,
    /// Whether it is still loading the chain.
    pub initialblockdownload: bool,
    /// The tip's time, in Unix seconds.
    pub time: u64,
    /// The median time of the last eleven blocks.
    pub mediantime: Option<u64>,
}

/// bitcoind's verdict on a call. After any other error, the same call may yet succeed.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub(crate) struct Refused(pub(super) String);

/// An error of bitcoind's that is no verdict, with its code.
#[derive(Debug, thiserror::Error)]
#[error("{1}")]
pub(super) struct Unable(i64, String);

fn is_miscellaneous(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Unable(MISCELLANEOUS, _)))
}

#[derive(Deserialize)]
struct Reply {
    id: usize,
    result: Option<Value>,
    error: Option<Value>,
}

#[derive(Deserialize)]
struct Prevout {
    txid: Txid,
    vout: u32,
    spendingtxid: Option<Txid>,
    blockhash: Option<BlockHash>,
}

/// One bitcoind. Clones share their connections, and what they have learned of it.
#[derive(Clone)]
pub struct Rpc {
    agent: Agent,
    endpoint: ChainEndpoint,
    gate: Option<Gate>,
    is_31_or_later: Arc<AtomicBool>,
    /// How long its latest blocks took, or will have taken if they never come.
    took: Arc<Mutex<Duration>>,
    pub(super) faults: Arc<Faults>,
}

impl Rpc {
    /// The active's client.
    pub fn gated(endpoint: ChainEndpoint, gate: Gate) -> Rpc {
        let connector = GatedConnector(gate.clone()).chain(RustlsConnector::default());
        let agent = Agent::with_parts(config(2), connector, Remembering);
        Rpc { agent, gate: Some(gate), ..Rpc::ungated(endpoint) }
    }

    /// The client of an instance without an epoch, which may only read.
    pub(super) fn ungated(endpoint: ChainEndpoint) -> Rpc {
        let agent = Agent::with_parts(config(0), DefaultConnector::default(), Remembering);
        let (is_31_or_later, took, faults) = Default::default();
        Rpc { agent, endpoint, gate: None, is_31_or_later, took, faults }
    }

    fn is_gated(&self) -> bool {
        self.gate.is_some()
    }

    /// Takes in how a job ended, unless it was parking that cut it short.
    pub(crate) fn note<T>(&self, job: Job, outcome: &Result<T>) {
        if self.gate.as_ref().is_none_or(|gate| gate.state() == GateState::Open) {
            self.faults.note(job, outcome);
        }
    }

    pub(crate) fn lasting_faults(&self) -> Vec<String> {
        self.faults.lasting(Instant::now())
    }

    /// Runs a `fetch` of blocks, for [`Rpc::last_took`].
    pub(crate) fn timed<T>(&self, fetch: impl FnOnce() -> Result<T>) -> Result<T> {
        let began = Instant::now();
        *self.took.lock() = BLOCK_TIMEOUT;
        fetch().inspect(|_| *self.took.lock() = began.elapsed())
    }

    pub(crate) fn last_took(&self) -> Duration {
        *self.took.lock()
    }

    /// Whom a crash over its answers is put down to.
    pub fn suspect(&self) -> Suspect {
        Suspect::Source(self.url().into())
    }

    /// Where it listens.
    pub fn url(&self) -> &str {
        self.endpoint.url.as_str()
    }

    pub(super) fn call<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T> {
        Ok(self.batch(method, vec![params])?.remove(0))
    }

    /// Calls `method` once with each of `params`, in one round trip.
    fn batch<T: DeserializeOwned>(&self, method: &str, params: Vec<Value>) -> Result<Vec<T>> {
        let (calls, replies) = (params.len(), self.first_of(method, params, CALL_TIMEOUT)?);
        ensure!(replies.len() == calls, "{method} at {}: a call was left unanswered", self.url());
        Ok(replies)
    }

    /// The same, but only for as many of the first as fit in one answer. That is at least one.
    fn first_of<T: DeserializeOwned>(
        &self,
        method: &str,
        params: Vec<Value>,
        within: Duration,
    ) -> Result<Vec<T>> {
        let _blamed = blame(self.suspect());
        self.exchange(method, params, within).with_context(|| format!("{method} at {}", self.url()))
    }

    fn exchange<T: DeserializeOwned>(
        &self,
        method: &str,
        params: Vec<Value>,
        within: Duration,
    ) -> Result<Vec<T>> {
        ensure!(!is_set_aside(&self.suspect()), "it has crashed this host, and is set aside");
        assert!(!(sabotaged("panic_on_input") && self.is_gated() && self.url().ends_with("panic")));
        let request = self.agent.post(self.url()).content_type("application/json");
        let mut request = request.config().timeout_global(Some(within));
        if let Some(authorities) = self.endpoint.authorities()? {
            let roots = authorities.iter().map(|it| Certificate::from_der(it).to_owned());
            let tls = TlsConfig::builder().root_certs(roots.into());
            request = request.tls_config(
                tls.unversioned_rustls_crypto_provider(picket_config::tls_provider()).build(),
            );
        }
        let mut request = request.build();
        // Read on each call, because bitcoind writes a new cookie file when it restarts.
        if let Some(credentials) = self.endpoint.credentials()? {
            let encoded = BASE64_STANDARD.encode(credentials.expose());
            request = request.header("Authorization", format!("Basic {encoded}"));
        }
        let call = |(id, params)| json!({ "jsonrpc": "2.0", "id": id, "method": method, "params": params });
        let mut response =
            request.send(Value::from_iter(params.iter().enumerate().map(call)).to_string())?;
        let status = response.status();
        ensure!(
            status != StatusCode::UNAUTHORIZED,
            "bitcoind refused the credentials; check `chain.credentials_file`"
        );
        ensure!(
            status != StatusCode::FORBIDDEN,
            "bitcoind forbids this call; check its `rpcwhitelist` and `rpcallowip`"
        );
        let mut body = Vec::new();
        response.body_mut().as_reader().take(MAX_REPLY_BYTES).read_to_end(&mut body)?;
        let mut replies = whole_replies(&body);
        replies.sort_by_key(|reply| reply.id);
        let first = (0..params.len()).zip(replies).take_while(|(id, reply)| reply.id == *id);
        let results = first.map(|(_, reply)| reply.read()).collect::<Result<Vec<_>>>()?;
        ensure!(!results.is_empty(), "the answer, with status {status}, is not JSON-RPC");
        Ok(results)
    }

    /// The tip, if this bitcoind follows `network`.
    pub fn chain_info(&self, network: Network) -> Result<ChainInfo> {
        let info: ChainInfo = self.call("getblockchaininfo", json!([]))?;
        ensure!(
            info.chain == network.to_core_arg(),
            "{} follows {:?}, but `network` is {network}",
            self.url(),
            info.chain
        );
        ensure!(
            info.blocks <= info.headers
                && info.headers < MAX_HEIGHT
                && info.time <= u32::MAX.into(),
            "{} claims an impossible tip: block {} of {}, at time {}",
            self.url(),
            info.blocks,
            info.headers,
            info.time
        );
        Ok(info)
    }

    /// The hashes of the blocks at `heights`, which it has even if it has pruned them.
    pub fn hashes(&self, heights: impl Iterator<Item = u32>) -> Result<Vec<BlockHash>> {
        self.batch("getblockhash", heights.map(|height| json!([height])).collect())
    }

    /// The blocks at the first of `heights`, and at as many more as fit in one answer. A
    /// reorganisation meanwhile may leave them unconnected.
    pub fn blocks(&self, heights: RangeInclusive<u32>) -> Result<Vec<Block>> {
        self.blocks_of(&self.hashes(heights)?)
    }

    pub(super) fn block(&self, hash: BlockHash) -> Result<Block> {
        Ok(self.blocks_of(&[hash])?.remove(0))
    }

    pub(crate) fn blocks_of(&self, hashes: &[BlockHash]) -> Result<Vec<Block>> {
        let params = hashes.iter().map(|hash| json!([hash, 0])).collect();
        let texts: Vec<String> = self.first_of("getblock", params, BLOCK_TIMEOUT)?;
        let check = |(hash, text): (BlockHash, String)| {
            let block: Block = deserialize_hex(&text)?;
            check_body(&block, hash)
                .with_context(|| format!("{} sent a damaged block for {hash}", self.url()))?;
            Ok(block)
        };
        hashes.iter().copied().zip(texts).map(check).collect()
    }

    /// The transactions of the block at `height`, or `None` if it has only that block's header.
    pub fn txids(&self, height: u32) -> Result<Option<Vec<Txid>>> {
        let hash: BlockHash = self.call("getblockhash", json!([height]))?;
        match self.call::<Value>("getblock", json!([hash, 1])) {
            Err(error) if is_miscellaneous(&error) => Ok(None),
            block => Ok(Some(serde_json::from_value(block?["tx"].take())?)),
        }
    }

    /// Whether the block is off its best chain. Fails if it never had that block.
    pub(crate) fn is_stale(&self, hash: BlockHash) -> Result<bool> {
        Ok(self.call::<Value>("getblock", json!([hash, 1]))?["confirmations"] == -1)
    }

    /// Each of `outputs` that is in a block and that no block spends. There must be at least one.
    pub fn unspent(&self, outputs: &[OutPoint]) -> Result<Vec<Option<TxOut>>> {
        let read = |mut reply: Value| {
            let value = reply["value"].as_f64().context("gettxout gave no value")?;
            let script_pubkey = serde_json::from_value(reply["scriptPubKey"]["hex"].take())?;
            Ok(TxOut { value: bitcoin::Amount::from_btc(value)?, script_pubkey })
        };
        self.coins(outputs)?.into_iter().map(|reply| reply.map(read).transpose()).collect()
    }

    /// Its tip, and the confirmations there of the first of `outputs` that is in a block and unspent.
    pub fn depth(&self, outputs: &[OutPoint]) -> Result<Option<(BlockHash, u32)>> {
        #[derive(Deserialize)]
        struct Coin {
            bestblock: BlockHash,
            confirmations: u32,
        }
        let coins = self.coins::<Coin>(outputs)?.into_iter();
        Ok(coins.flatten().next().map(|coin| (coin.bestblock, coin.confirmations)))
    }

    fn coins<T: DeserializeOwned>(&self, outputs: &[OutPoint]) -> Result<Vec<Option<T>>> {
        let params = outputs.iter().map(|output| json!([output.txid, output.vout, false]));
        self.batch("gettxout", params.collect())
    }

    /// The least that the mempool accepts.
    pub fn relay_floor(&self) -> Result<FeeRate> {
        let info: Value = self.call("getmempoolinfo", json!([]))?;
        fee_rate(&info["mempoolminfee"]).context("getmempoolinfo gave no mempoolminfee")
    }

    /// The rate that should confirm within each number of blocks, if bitcoind can tell.
    pub fn estimates(&self, blocks: &[u16]) -> Result<Vec<Option<FeeRate>>> {
        let params = blocks.iter().map(|blocks| json!([blocks])).collect();
        let replies: Vec<Value> = self.batch("estimatesmartfee", params)?;
        Ok(replies.iter().map(|reply| fee_rate(&reply["feerate"])).collect())
    }

    /// The same from past blocks alone. By default Core 32 gives the lower of that and what its
    /// mempool suggests. Earlier releases refuse the option, and have no other estimate.
    pub fn estimate_by_blocks(&self, blocks: u16) -> Option<FeeRate> {
        let params = json!([blocks, "economical", { "fee_rate_estimator": "block_policy" }]);
        fee_rate(&self.call::<Value>("estimatesmartfee", params).ok()?["feerate"])
    }

    /// The transaction in the mempool that spends each of `outputs`, which must not be empty.
    pub fn spenders(&self, outputs: &[OutPoint]) -> Result<HashMap<OutPoint, Txid>> {
        let replies = self.prevouts(outputs, self.is_31_or_later())?.into_iter();
        let pair =
            |reply: Prevout| Some((OutPoint::new(reply.txid, reply.vout), reply.spendingtxid?));
        Ok(replies.filter(|reply| reply.blockhash.is_none()).filter_map(pair).collect())
    }

    /// From 31 on, Core turns to `-txospenderindex` unless it is told not to, and fails while that
    /// is being built. Earlier releases fail if they are told.
    fn prevouts(&self, outputs: &[OutPoint], presumes_31: bool) -> Result<Vec<Prevout>> {
        let named = |output: &OutPoint| json!({ "txid": output.txid, "vout": output.vout });
        let params = [outputs.iter().map(named).collect(), json!({ "mempool_only": true })];
        let ask = |as_31: bool| {
            let replies = self.call("gettxspendingprevout", params[..=as_31.into()].into());
            replies.inspect(|_| self.is_31_or_later.store(as_31, Relaxed))
        };
        match ask(presumes_31) {
            Err(error) if error.is::<Unable>() || error.is::<Refused>() => ask(!presumes_31),
            replies => replies,
        }
    }

    /// Tells the release by a call that is needed anyway, so that a whitelist need allow no other.
    pub(super) fn learn_release(&self, any_output: OutPoint) -> Result<()> {
        self.prevouts(&[any_output], true).map(drop)
    }

    pub(super) fn is_31_or_later(&self) -> bool {
        self.is_31_or_later.load(Relaxed)
    }

    /// Why its mempool would not take `tx`, which this does not send on.
    pub(crate) fn refusal_of(&self, tx: &Transaction) -> Result<Option<String>> {
        let verdicts: Value = self.call("testmempoolaccept", json!([[serialize_hex(tx)], 0]))?;
        let reason = verdicts[0]["reject-reason"].as_str();
        let reason = reason.filter(|it| !it.ends_with("-in-mempool") && *it != "txn-already-known");
        Ok(reason.map(|it| format!("{:?}", format!("{it:.MAX_ERROR_CHARS$}"))))
    }

    /// A transaction in the mempool.
    pub fn unconfirmed(&self, txid: Txid) -> Result<Transaction> {
        let text: String = self.call("getrawtransaction", json!([txid]))?;
        let tx: Transaction = deserialize_hex(&text)?;
        let is_intact = tx.compute_txid() == txid && is_possible(&tx);
        ensure!(is_intact, "{} sent a damaged transaction for {txid}", self.url());
        Ok(tx)
    }
}

impl Reply {
    fn read<T: DeserializeOwned>(self) -> Result<T> {
        let Some(error) = self.error else {
            return Ok(serde_json::from_value(self.result.unwrap_or_default())?);
        };
        let (code, message) = (error["code"].as_i64().unwrap_or(0), error["message"].to_string());
        let text = format!("error {code}: {message:.MAX_ERROR_CHARS$}");
        ensure!(code != IN_WARMUP, text);
        if VERDICTS.contains(&code) { bail!(Refused(text)) } else { bail!(Unable(code, text)) }
    }
}

/// The elements of a JSON array that may be cut short.
fn whole_replies(mut body: &[u8]) -> Vec<Reply> {
    let next = || {
        let [b'[' | b',', rest @ ..] = body.trim_ascii_start() else { return None };
        let mut stream = serde_json::Deserializer::from_slice(rest).into_iter();
        let reply = stream.next()?.ok()?;
        body = &rest[stream.byte_offset()..];
        Some(reply)
    };
    std::iter::from_fn(next).collect()
}

/// bitcoind allows few connections, and an idle one counts.
fn config(idle_connections: usize) -> ureq::config::Config {
    Agent::config_builder()
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_connect(Some(CONNECT_TIMEOUT))
        .timeout_resolve(Some(CALL_TIMEOUT))
        .timeout_per_read(Some(CALL_TIMEOUT))
        .max_idle_connections_per_host(idle_connections)
        .build()
}

/// Reads a rate in BTC per 1,000 virtual bytes.
fn fee_rate(value: &Value) -> Option<FeeRate> {
    let sat_per_kvb = bitcoin::Amount::from_btc(value.as_f64()?).ok()?.to_sat();
    Some(FeeRate::from_sat_per_kwu(sat_per_kvb.div_ceil(4).min(u32::MAX.into())))
}
