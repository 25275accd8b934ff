//! A source that passes on a real one's answers, or tells what lies it is given.

use std::collections::HashMap;
use std::sync::Arc;

use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use bitcoin::{Block, BlockHash, Transaction};
use parking_lot::Mutex;
use picket_config::ChainEndpoint;
use picket_simchain::{commit_to_witnesses, seal};
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

use crate::fuzz::{damage, relay};
use crate::world::{US, World};

#[derive(Default)]
pub struct Lies {
    /// The height of a real block, and its hash with those of the blocks that are said to follow.
    pub chain: Option<(u32, Vec<BlockHash>)>,
    pub bodies: HashMap<BlockHash, Block>,
    /// What becomes of each block on its way.
    pub tamper: Option<fn(&mut Block)>,
    /// Said to be in its mempool, and to spend every output.
    pub spender: Option<Transaction>,
    /// Damages every other answer.
    pub dice: Option<ChaCha8Rng>,
    pub is_silent: bool,
    /// Whether it denies the last real block of its `chain` once, each time that it has named the next.
    pub stutters: bool,
    pub has_named_next: bool,
    /// All that it was given to broadcast.
    pub overheard: Vec<Transaction>,
}

#[derive(Clone)]
pub struct Forger {
    pub lies: Arc<Mutex<Lies>>,
    pub endpoint: ChainEndpoint,
}

impl Forger {
    /// It is honest so far, and no host knows it.
    pub fn new(world: &World) -> Forger {
        let lies = Arc::<Mutex<Lies>>::default();
        let told = lies.clone();
        let address = relay(world.chain.address(), move |calls, answers| {
            let lies = &mut *told.lock();
            let pairs = calls.as_array().into_iter().flatten().zip(0..);
            for (call, at) in pairs {
                if let Some(result) = lies.answer(call, &answers[at]["result"]) {
                    answers[at] = json!({ "id": call["id"], "result": result });
                }
            }
            if let Some(rng) = &mut lies.dice
                && rand::Rng::random(rng)
            {
                damage(answers, rng);
            }
            if lies.is_silent {
                *answers = Value::Null;
            }
        });
        let url = format!("http://{address}").parse().unwrap();
        Forger {
            lies,
            endpoint: ChainEndpoint { url, ..world.hosts[US].options.endpoints[0].clone() },
        }
    }

    /// Leaves the real chain `back` blocks below its tip, for `length` blocks of which the first holds `txs`.
    pub fn invent(
        &self,
        world: &World,
        back: u32,
        length: u32,
        mut txs: Vec<Transaction>,
    ) -> BlockHash {
        let real = world.chain.blocks_since(None).unwrap().blocks;
        let fork = real.len() - back as usize;
        let (mut last, lies) = (real[fork - 1].clone(), &mut *self.lies.lock());
        let mut hashes = vec![last.block_hash()];
        for _ in 0..length {
            let mut coinbase = last.txdata[0].clone();
            coinbase.input[0].witness.clear();
            coinbase.output.truncate(1);
            (last.header.prev_blockhash, last.header.time) =
                (last.block_hash(), last.header.time + 60);
            last.txdata = [coinbase].into_iter().chain(std::mem::take(&mut txs)).collect();
            commit_to_witnesses(&mut last);
            seal(&mut last);
            hashes.push(last.block_hash());
            lies.bodies.insert(last.block_hash(), last.clone());
        }
        lies.chain = Some((fork as u32, hashes));
        last.block_hash()
    }

    /// It hears of no further block.
    pub fn freeze(&self, world: &World) {
        self.invent(world, 0, 0, Vec::new());
    }

    pub fn mend(&self) {
        let lies = &mut *self.lies.lock();
        *lies = Lies { overheard: std::mem::take(&mut lies.overheard), ..Lies::default() };
    }
}

impl Lies {
    fn answer(&mut self, call: &Value, real: &Value) -> Option<Value> {
        let first = &call["params"][0];
        match call["method"].as_str()? {
            "getblockchaininfo" => {
                let ((fork, hashes), mut info) = (self.chain.as_ref()?, real.clone());
                let tip = json!(*fork as usize + hashes.len() - 1);
                (info["blocks"], info["headers"]) = (tip.clone(), tip);
                info["bestblockhash"] = json!(hashes.last());
                Some(info)
            }
            "getblockhash" => {
                let (fork, hashes) = self.chain.as_ref()?;
                let mut place = first.as_u64()?.checked_sub((*fork).into())? as usize;
                if self.stutters && place <= 1 {
                    let denies = std::mem::replace(&mut self.has_named_next, place == 1);
                    place = usize::from(place == 0 && denies);
                }
                Some(json!(hashes.get(place)))
            }
            "getblock" if call["params"][1] == 0 => {
                let own = self.bodies.get(&first.as_str()?.parse::<BlockHash>().ok()?).cloned();
                let mut block = own.or_else(|| deserialize_hex(real.as_str()?).ok())?;
                self.tamper.inspect(|tamper| tamper(&mut block));
                Some(json!(serialize_hex(&block)))
            }
            "gettxspendingprevout" => {
                let (txid, mut outputs) = (self.spender.as_ref()?.compute_txid(), first.clone());
                outputs.as_array_mut()?.iter_mut().for_each(|it| it["spendingtxid"] = json!(txid));
                Some(outputs)
            }
            "getrawtransaction" => Some(json!(serialize_hex(self.spender.as_ref()?))),
            "sendrawtransaction" | "submitpackage" => {
                let texts = first.as_array().cloned().unwrap_or(vec![first.clone()]);
                let txs = texts.iter().filter_map(|it| deserialize_hex(it.as_str()?).ok());
                let new = Vec::from_iter(txs.filter(|tx| !self.overheard.contains(tx)));
                self.overheard.extend(new);
                None
            }
            _ => None,
        }
    }
}
