//! The part of bitcoind's JSON-RPC that the node uses, as Bitcoin Core 28 documents it.

use std::net::SocketAddr;

use axum::http::StatusCode;
use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use bitcoin::{Block, BlockHash, FeeRate, OutPoint, Transaction, TxOut};
use serde::de::DeserializeOwned;
use serde_json::{Map, Value, json};

use crate::chain::Chain;
use crate::mempool::Mempool;
use crate::protocol::Uptime;
use crate::{Quote, Rejection, Request, Sender, Service};

const MISC_ERROR: i32 = -1;
const TYPE_ERROR: i32 = -3;
const INVALID_ADDRESS_OR_KEY: i32 = -5;
const INVALID_PARAMETER: i32 = -8;
const DESERIALIZATION_ERROR: i32 = -22;
const VERIFY_ERROR: i32 = -25;
const VERIFY_REJECTED: i32 = -26;
const VERIFY_ALREADY_IN_UTXO_SET: i32 = -27;
const IN_WARMUP: i32 = -28;
const METHOD_NOT_FOUND: i32 = -32601;
const INTERNAL_ERROR: i32 = -32603;
const PARSE_ERROR: i32 = -32700;

struct Error(i32, String);

fn error(code: i32, message: impl ToString) -> Error {
    Error(code, message.to_string())
}

/// One caller's view of the chain.
pub(crate) struct Session<'a> {
    pub chain: &'a mut Chain,
    pub service: Service,
    pub quote: Option<Quote>,
    pub from: SocketAddr,
    pub at: Uptime,
}

impl Session<'_> {
    /// Answers one call or a batch.
    pub fn answer(&mut self, body: &[u8]) -> (StatusCode, Value) {
        match serde_json::from_slice(body) {
            Ok(Value::Array(calls)) => {
                (StatusCode::OK, calls.iter().map(|call| self.answer_call(call).1).collect())
            }
            Ok(call) => self.answer_call(&call),
            Err(_) => reply(&Value::Null, Err(error(PARSE_ERROR, "Parse error"))),
        }
    }

    fn answer_call(&mut self, call: &Value) -> (StatusCode, Value) {
        let method = call["method"].as_str().unwrap_or_default();
        self.chain.requests.push(Request { at: self.at, from: self.from, method: method.into() });
        reply(call, self.dispatch(method, &call["params"]))
    }

    fn dispatch(&mut self, method: &str, params: &Value) -> Result<Value, Error> {
        let headers = match self.service {
            Service::Crashed(height) => height.min(self.chain.ledger.tip().height),
            _ => self.chain.ledger.tip().height,
        };
        let height = match self.service {
            Service::StuckAt(height) | Service::Reindexing(height) => height.min(headers),
            Service::WarmingUp => return Err(error(IN_WARMUP, "Loading block index…")),
            _ => headers,
        };
        let (ledger, fees) = (&self.chain.ledger, self.chain.fees);
        let floor = self.chain.mempool.floor(fees.relay_floor);
        let Quote { floor, estimate, by_blocks } =
            self.quote.unwrap_or(Quote { floor, estimate: fees.estimate, by_blocks: None });
        let is_by_blocks = params[2]["fee_rate_estimator"] == "block_policy";
        if let Some(error) = self.obstacle(method, params) {
            return Err(error);
        }
        match method {
            "getblockchaininfo" => Ok(json!({
                "chain": ledger.network.to_core_arg(),
                "blocks": height,
                "headers": headers,
                "bestblockhash": ledger.hash_at(height),
                "time": ledger.block_at(height).header.time,
                "mediantime": ledger.median_time(height),
                "initialblockdownload": false,
                "pruned": false,
            })),
            "getchaintips" => Ok(Value::from_iter(ledger.tips().map(|(tip, length)| {
                json!({ "height": tip.height, "hash": tip.hash, "branchlen": length })
            }))),
            "getblockhash" => match param(params, 0)? {
                wanted if wanted <= height => Ok(json!(ledger.hash_at(wanted))),
                _ => Err(error(INVALID_PARAMETER, "Block height out of range")),
            },
            "getblock" if params[1] == 0 || params[1] == false => {
                Ok(json!(serialize_hex(self.block(param(params, 0)?, height)?.0)))
            }
            "getblock" if params[1] == 1 => {
                let (block, confirmations) = self.block(param(params, 0)?, height)?;
                let txids = Vec::from_iter(block.txdata.iter().map(Transaction::compute_txid));
                Ok(json!({ "tx": txids, "confirmations": confirmations }))
            }
            "getblock" => Err(error(INVALID_PARAMETER, "only verbosities 0 and 1 are simulated")),
            "gettxout" => {
                let coin = ledger.coin(&OutPoint::new(param(params, 0)?, param(params, 1)?));
                Ok(coin.map_or(Value::Null, |coin| {
                    let TxOut { value, script_pubkey } = coin.output;
                    json!({
                        "bestblock": ledger.tip().hash,
                        "confirmations": ledger.tip().height + 1 - coin.height,
                        "value": value.to_btc(),
                        "scriptPubKey": { "hex": script_pubkey },
                    })
                }))
            }
            "getmempoolinfo" => Ok(json!({
                "loaded": true,
                "mempoolminfee": btc_per_kvb(floor),
                "minrelaytxfee": btc_per_kvb(FeeRate::BROADCAST_MIN),
            })),
            "gettxspendingprevout" if matches!(self.service, Service::HidesSpenders) => {
                param(params, 0)
            }
            "gettxspendingprevout" => {
                let outputs: Vec<Value> = param(params, 0)?;
                outputs.into_iter().map(|output| self.with_spender(output)).collect()
            }
            "getrawtransaction" => match self.mempool().get(&param(params, 0)?) {
                Some(entry) => Ok(json!(serialize_hex(&entry.tx))),
                None => Err(error(INVALID_ADDRESS_OR_KEY, "No such mempool transaction")),
            },
            "estimatesmartfee" if matches!(self.service, Service::WithoutEstimates) => {
                Err(error(INTERNAL_ERROR, "Fee estimation disabled"))
            }
            "estimatesmartfee" if is_by_blocks && by_blocks.is_none() => {
                Err(error(MISC_ERROR, "estimatesmartfee conf_target ( \"estimate_mode\" )"))
            }
            "estimatesmartfee" => Ok(match if is_by_blocks { by_blocks } else { estimate } {
                Some(rate) => json!({
                    "feerate": btc_per_kvb(rate.max(floor)),
                    "blocks": param::<u16>(params, 0)?.max(2),
                }),
                None => json!({ "errors": ["Insufficient data or no feerate found"], "blocks": 0 }),
            }),
            "sendrawtransaction" | "submitpackage" if matches!(self.service, Service::CutOff) => {
                Err(error(VERIFY_REJECTED, "txn-mempool-conflict"))
            }
            "sendrawtransaction" | "submitpackage"
                if matches!(self.service, Service::Reindexing(_) | Service::Crashed(_)) =>
            {
                Err(error(VERIFY_REJECTED, "non-final"))
            }
            "sendrawtransaction" if matches!(self.service, Service::BroadcastsPrivately) => {
                Ok(json!(decode(&param::<String>(params, 0)?)?.compute_txid()))
            }
            "sendrawtransaction" => self.send(decode(&param::<String>(params, 0)?)?),
            "testmempoolaccept" => {
                let [text]: [String; 1] = param(params, 0)?;
                let reason = self.chain.try_out(&decode(&text)?).err().map(|why| why.to_string());
                Ok(json!([{ "allowed": reason.is_none(), "reject-reason": reason }]))
            }
            "submitpackage" => {
                let package: Vec<String> = param(params, 0)?;
                self.send_package(package.iter().map(|tx| decode(tx)).collect::<Result<_, _>>()?)
            }
            // Not one of bitcoind's. It lets a script replace the newest blocks with empty ones.
            "reorganize" => {
                let depth: u32 = param(params, 0)?;
                let verdict = self.chain.reorg(depth, depth.saturating_add(1), &[]);
                verdict.map(|()| json!(headers)).map_err(|why| error(VERIFY_ERROR, why))
            }
            _ => Err(error(METHOD_NOT_FOUND, "Method not found")),
        }
    }

    /// What keeps this endpoint from taking the call at all.
    fn obstacle(&self, method: &str, params: &Value) -> Option<Error> {
        let ledger = &self.chain.ledger;
        let (is_met, text) = match (self.service, method) {
            (Service::Failing(failing, _), _) if failing.name() == method => {
                return Some(error(METHOD_NOT_FOUND, "Method not found"));
            }
            (Service::LacksBlock(height), "getblock") => (
                params[0] == json!(ledger.hash_at(height)),
                "Block not available (not fully downloaded)",
            ),
            (Service::BuildsSpenderIndex, "gettxspendingprevout") => {
                (params[1]["mempool_only"] != true, "txospenderindex is unavailable")
            }
            (Service::BroadcastsPrivately, _) => return None,
            (_, "gettxspendingprevout") => (!params[1].is_null(), "it takes one argument"),
            _ => return None,
        };
        is_met.then(|| error(MISC_ERROR, text))
    }

    fn mempool(&self) -> &Mempool {
        match self.service {
            Service::CutOff => &self.chain.stale_mempool,
            _ => &self.chain.mempool,
        }
    }

    /// A block and its confirmations, which are -1 if it has left the chain.
    fn block(&self, hash: BlockHash, tip: u32) -> Result<(&Block, i64), Error> {
        let ledger = &self.chain.ledger;
        match ledger.block(&hash) {
            Some((height, block)) if ledger.hash_at(*height) != Some(hash) => Ok((block, -1)),
            Some((height, block)) if *height <= tip => Ok((block, i64::from(tip - height) + 1)),
            _ => Err(error(INVALID_ADDRESS_OR_KEY, "Block not found")),
        }
    }

    fn with_spender(&self, mut output: Value) -> Result<Value, Error> {
        let fields = json!([output["txid"], output["vout"]]);
        let outpoint = OutPoint::new(param(&fields, 0)?, param(&fields, 1)?);
        if let Some(txid) = self.mempool().spender(&outpoint) {
            output["spendingtxid"] = json!(txid);
        }
        Ok(output)
    }

    fn send(&mut self, tx: Transaction) -> Result<Value, Error> {
        let txid = tx.compute_txid();
        match self.chain.submit(vec![tx], Sender::Rpc(self.from), self.at).remove(0) {
            Ok(()) => Ok(json!(txid)),
            Err(why @ Rejection::AlreadyConfirmed) => Err(error(VERIFY_ALREADY_IN_UTXO_SET, why)),
            Err(why @ Rejection::MissingInputs) => Err(error(VERIFY_ERROR, why)),
            Err(why) => Err(error(VERIFY_REJECTED, why)),
        }
    }

    fn send_package(&mut self, package: Vec<Transaction>) -> Result<Value, Error> {
        let Some((child, parents)) = package.split_last().filter(|_| package.len() <= 25) else {
            return Err(error(
                INVALID_PARAMETER,
                "Array must contain between 1 and 25 transactions.",
            ));
        };
        let spent: Vec<_> = child.input.iter().map(|input| input.previous_output.txid).collect();
        if !parents.iter().all(|parent| spent.contains(&parent.compute_txid())) {
            return Err(error(VERIFY_ERROR, "package topology disallowed."));
        }
        let verdicts = self.chain.submit(package.clone(), Sender::Rpc(self.from), self.at);
        let summary =
            if verdicts.iter().all(Result::is_ok) { "success" } else { "transaction failed" };
        let results = package.iter().zip(verdicts).map(|(tx, verdict)| {
            let result = match verdict {
                Ok(()) => json!({ "txid": tx.compute_txid(), "vsize": tx.vsize() }),
                Err(why) => json!({ "txid": tx.compute_txid(), "error": why.to_string() }),
            };
            (tx.compute_wtxid().to_string(), result)
        });
        Ok(json!({ "package_msg": summary, "tx-results": results.collect::<Map<_, _>>() }))
    }
}

/// JSON-RPC 2.0 answers always have status 200 and one of `result` and `error`. Older ones have
/// both, and an error status.
fn reply(call: &Value, outcome: Result<Value, Error>) -> (StatusCode, Value) {
    let id = &call["id"];
    let outcome =
        outcome.map_err(|Error(code, message)| json!({ "code": code, "message": message }));
    match (call["jsonrpc"] == "2.0", outcome) {
        (true, Ok(result)) => {
            (StatusCode::OK, json!({ "jsonrpc": "2.0", "result": result, "id": id }))
        }
        (true, Err(error)) => {
            (StatusCode::OK, json!({ "jsonrpc": "2.0", "error": error, "id": id }))
        }
        (false, Ok(result)) => {
            (StatusCode::OK, json!({ "result": result, "error": null, "id": id }))
        }
        (false, Err(error)) => {
            let unknown = error["code"] == METHOD_NOT_FOUND;
            let status =
                if unknown { StatusCode::NOT_FOUND } else { StatusCode::INTERNAL_SERVER_ERROR };
            (status, json!({ "result": null, "error": error, "id": id }))
        }
    }
}

fn param<T: DeserializeOwned>(params: &Value, index: usize) -> Result<T, Error> {
    serde_json::from_value(params[index].clone()).map_err(|why| error(TYPE_ERROR, why))
}

fn decode(hex: &str) -> Result<Transaction, Error> {
    deserialize_hex(hex).map_err(|_| error(DESERIALIZATION_ERROR, "TX decode failed"))
}

fn btc_per_kvb(rate: FeeRate) -> f64 {
    (rate.to_sat_per_kwu() * 4) as f64 / 1e8
}
