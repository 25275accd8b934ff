//! The calls that Picket makes to bitcoind. They need Bitcoin Core 28 or later, and no index.

use std::collections::HashMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use bitcoin::base64::prelude::{BASE64_STANDARD, Engine};
use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use bitcoin::{Block, BlockHash, FeeRate, Network, OutPoint, Transaction, TxOut, Txid};
use picket_config::ChainEndpoint;
use picket_log::{Gate, Released};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use ureq::Agent;
use ureq::http::StatusCode;
use ureq::unversioned::transport::DefaultConnector;

use super::names::Remembering;
use super::socket::GatedConnector;

const IN_WARMUP: i32 = -28;
/// Lifts bitcoind's cap on the fee rate, which a claim near its deadline may pass.
const ANY_RATE: u32 = 0;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// The largest block in hex, with room to spare.
const MAX_REPLY_BYTES: u64 = 10 << 20;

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
pub(crate) struct Refused(String);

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
}

/// One bitcoind.
#[derive(Clone)]
pub struct Rpc {
    agent: Agent,
    endpoint: ChainEndpoint,
}

impl Rpc {
    /// The active's client.
    pub fn gated(endpoint: ChainEndpoint, gate: Gate) -> Rpc {
        let agent = Agent::with_parts(config(), GatedConnector(gate), Remembering);
        Rpc { agent, endpoint }
    }

    /// The client of an instance without an epoch, which may only ask where the chain is.
    pub(super) fn ungated(endpoint: ChainEndpoint) -> Rpc {
        Rpc {
            agent: Agent::with_parts(config(), DefaultConnector::default(), Remembering),
            endpoint,
        }
    }

    /// Where it listens.
    pub fn url(&self) -> &str {
        self.endpoint.url.as_str()
    }

    fn call<T: DeserializeOwned>(&self, method: &str, params: Value) -> Result<T> {
        Ok(self.batch(method, vec![params])?.remove(0))
    }

    /// Calls `method` once with each of `params`, in one round trip.
    fn batch<T: DeserializeOwned>(&self, method: &str, params: Vec<Value>) -> Result<Vec<T>> {
        self.exchange(method, params).with_context(|| format!("{method} at {}", self.url()))
    }

    fn exchange<T: DeserializeOwned>(&self, method: &str, params: Vec<Value>) -> Result<Vec<T>> {
        let mut request = self.agent.post(self.url()).content_type("application/json");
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
        let body = response.body_mut().with_config().limit(MAX_REPLY_BYTES).read_to_vec()?;
        let mut replies: Vec<Reply> = serde_json::from_slice(&body)
            .map_err(|_| anyhow!("the answer, with status {status}, is not JSON-RPC"))?;
        ensure!(replies.len() == params.len(), "a call was left unanswered");
        replies.sort_by_key(|reply| reply.id);
        let read = |reply: Reply| match reply.error {
            Some(error) if error["code"] == IN_WARMUP => bail!("{}", error["message"]),
            Some(error) => bail!(Refused(format!("error {}: {}", error["code"], error["message"]))),
            None => Ok(serde_json::from_value(reply.result.unwrap_or_default())?),
        };
        replies.into_iter().map(read).collect()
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
        Ok(info)
    }

    /// The hashes of the blocks at `heights`, which it has even if it has pruned them.
    pub fn hashes(&self, heights: impl Iterator<Item = u32>) -> Result<Vec<BlockHash>> {
        self.batch("getblockhash", heights.map(|height| json!([height])).collect())
    }

    /// The blocks at `heights`. A reorganisation meanwhile may leave them unconnected.
    pub fn blocks(&self, heights: RangeInclusive<u32>) -> Result<Vec<Block>> {
        let hashes = self.hashes(heights)?;
        let texts: Vec<String> =
            self.batch("getblock", hashes.iter().map(|hash| json!([hash, 0])).collect())?;
        let check = |(hash, text): (BlockHash, String)| {
            let block: Block = deserialize_hex(&text)?;
            let intact = block.block_hash() == hash && block.check_merkle_root();
            ensure!(intact, "{} sent a damaged block for {hash}", self.url());
            Ok(block)
        };
        hashes.into_iter().zip(texts).map(check).collect()
    }

    /// The transactions of the block at `height`, or `None` if that block has been pruned.
    pub fn txids(&self, height: u32) -> Result<Option<Vec<Txid>>> {
        let hash: BlockHash = self.call("getblockhash", json!([height]))?;
        match self.call::<Value>("getblock", json!([hash, 1])) {
            Err(error) if error.is::<Refused>() && format!("{error:#}").contains("pruned") => {
                Ok(None)
            }
            block => Ok(Some(serde_json::from_value(block?["tx"].take())?)),
        }
    }

    /// Whether the block is off its best chain. Fails if it never had that block.
    pub(crate) fn is_stale(&self, hash: BlockHash) -> Result<bool> {
        Ok(self.call::<Value>("getblock", json!([hash, 1]))?["confirmations"] == -1)
    }

    /// Each of `outputs` that is in a block and that no block spends. There must be at least one.
    pub fn unspent(&self, outputs: &[OutPoint]) -> Result<Vec<Option<TxOut>>> {
        let params = outputs.iter().map(|output| json!([output.txid, output.vout, false]));
        let read = |mut reply: Value| {
            let value = reply["value"].as_f64().context("gettxout gave no value")?;
            let script_pubkey = serde_json::from_value(reply["scriptPubKey"]["hex"].take())?;
            Ok(TxOut { value: bitcoin::Amount::from_btc(value)?, script_pubkey })
        };
        let replies: Vec<Option<Value>> = self.batch("gettxout", params.collect())?;
        replies.into_iter().map(|reply| reply.map(read).transpose()).collect()
    }

    /// The least that the mempool accepts.
    pub fn relay_floor(&self) -> Result<FeeRate> {
        let info: Value = self.call("getmempoolinfo", json!([]))?;
        fee_rate(&info["mempoolminfee"]).context("getmempoolinfo gave no mempoolminfee")
    }

    /// The rate that should confirm within each number of blocks, if bitcoind can tell.
    pub fn estimates(&self, blocks: &[u16]) -> Result<Vec<Option<FeeRate>>> {
        let params = blocks.iter().map(|blocks| json!([blocks])).collect();
        match self.batch::<Value>("estimatesmartfee", params) {
            // With `-blocksonly` it has no estimator, and its blocks are still needed.
            Err(error) if error.is::<Refused>() => Ok(vec![None; blocks.len()]),
            replies => Ok(replies?.iter().map(|reply| fee_rate(&reply["feerate"])).collect()),
        }
    }

    /// The transaction in the mempool that spends each of `outputs`, which must not be empty.
    pub fn spenders(&self, outputs: &[OutPoint]) -> Result<HashMap<OutPoint, Txid>> {
        let named = |output: &OutPoint| json!({ "txid": output.txid, "vout": output.vout });
        let outputs = Value::from_iter(outputs.iter().map(named));
        let replies: Vec<Prevout> = self.call("gettxspendingprevout", json!([outputs]))?;
        let pair =
            |reply: Prevout| Some((OutPoint::new(reply.txid, reply.vout), reply.spendingtxid?));
        Ok(replies.into_iter().filter_map(pair).collect())
    }

    /// A transaction in the mempool.
    pub fn unconfirmed(&self, txid: Txid) -> Result<Transaction> {
        Ok(deserialize_hex(&self.call::<String>("getrawtransaction", json!([txid]))?)?)
    }

    /// Broadcasts one transaction, or a parent and the child that pays for it.
    pub fn broadcast(&self, package: &Released<Vec<Transaction>>) -> Result<()> {
        let package: Vec<_> = package.iter().map(serialize_hex).collect();
        let last = package.last().expect("a package is never empty");
        let send_last = || self.call::<Value>("sendrawtransaction", json!([last, ANY_RATE]));
        if package.len() == 1 {
            return send_last().map(drop);
        }
        match self.submit(&package) {
            // The peer can fill our commitment's limit of descendants through its own anchor.
            // Bitcoin Core then admits one more child, but never as part of a package.
            Err(refusal) if refusal.is::<Refused>() => {
                send_last().map(drop).with_context(|| format!("{refusal:#}"))
            }
            outcome => outcome,
        }
    }

    fn submit(&self, package: &[String]) -> Result<()> {
        let reply: Value = self.call("submitpackage", json!([package, ANY_RATE]))?;
        ensure!(
            reply["package_msg"] == "success",
            Refused(format!("submitpackage at {}: {reply}", self.url()))
        );
        Ok(())
    }
}

fn config() -> ureq::config::Config {
    Agent::config_builder()
        .proxy(None)
        .max_redirects(0)
        .http_status_as_error(false)
        .timeout_connect(Some(CONNECT_TIMEOUT))
        .timeout_global(Some(CALL_TIMEOUT))
        .build()
}

/// Reads a rate in BTC per 1,000 virtual bytes.
fn fee_rate(value: &Value) -> Option<FeeRate> {
    let sat_per_kvb = bitcoin::Amount::from_btc(value.as_f64()?).ok()?.to_sat();
    Some(FeeRate::from_sat_per_kwu(sat_per_kvb.div_ceil(4).min(u32::MAX.into())))
}
