//! Tries each call before it is needed. Some are first needed at a deadline.

use anyhow::Result;
use bitcoin::hashes::Hash;
use bitcoin::{BlockHash, Network, OutPoint, Txid};
use serde_json::{Value, json};

use super::rpc::Refused;
use super::sending::{SEND, SUBMIT};
use super::{ChainInfo, Job, Rpc};

/// A call that works is tried in one of this many rounds, and one that fails in each.
const ROUNDS: u64 = 30;
const HASH: &str = "getblockhash";
const BLOCK: &str = "getblock";

/// The trials of one source. A round is due each second.
#[derive(Default)]
pub(super) struct SourceTrials {
    round: u64,
    /// A block is large, so none is fetched twice.
    fetched: Option<BlockHash>,
}

impl SourceTrials {
    /// Makes one round, of a source whose tip is `info`. It begins no call unless it `goes_on`.
    pub fn run(&mut self, rpc: &Rpc, info: &ChainInfo, goes_on: impl Fn() -> bool) {
        let is_full = self.round.is_multiple_of(ROUNDS);
        self.round += 1;
        let mut due = Vec::from_iter(calls(rpc, info, self.fetched));
        due.retain(|(method, _)| is_full || rpc.faults.latest(Job::Trial(method)).is_some());
        for (method, call) in due.into_iter().take_while(|_| goes_on()) {
            let outcome = call();
            if method == BLOCK {
                self.fetched = outcome.is_ok().then_some(info.bestblockhash);
            }
            rpc.note(Job::Trial(method), &outcome);
        }
    }
}

type Call<'a> = (&'static str, Box<dyn Fn() -> Result<()> + 'a>);

fn calls<'a>(
    rpc: &'a Rpc,
    info: &'a ChainInfo,
    fetched: Option<BlockHash>,
) -> impl Iterator<Item = Call<'a>> {
    let nothing = OutPoint::new(Txid::all_zeros(), 0);
    // A verdict on what does not exist shows that the call reached the method.
    let in_vain = move |method, params: Value| -> Call {
        let call = move || match rpc.call::<Value>(method, params.clone()) {
            Err(error) if !error.is::<Refused>() => Err(error),
            _ => Ok(()),
        };
        (method, Box::new(call))
    };
    let calls: [Call; _] = [
        // These carry no transaction, so they only test a host's reach.
        in_vain(SEND, json!([""])),
        in_vain(SUBMIT, json!([[]])),
        ("gettxspendingprevout", Box::new(move || rpc.learn_release(nothing))),
        in_vain("getrawtransaction", json!([nothing.txid])),
        ("gettxout", Box::new(move || rpc.unspent(&[nothing]).map(drop))),
        ("getmempoolinfo", Box::new(|| rpc.relay_floor().map(drop))),
        ("estimatesmartfee", Box::new(|| rpc.estimates(&[2]).map(drop))),
        (HASH, Box::new(|| rpc.hashes(0..1).map(drop))),
        match fetched == Some(info.bestblockhash) {
            true => in_vain(BLOCK, json!([BlockHash::all_zeros(), 0])),
            false => (BLOCK, Box::new(|| rpc.blocks_of(&[info.bestblockhash]).map(drop))),
        },
    ];
    calls.into_iter()
}

impl Rpc {
    /// Why it failed to give a block when it was last asked, in earnest or not.
    pub(crate) fn block_fault(&self) -> Option<String> {
        let jobs = [Job::Blocks, Job::Trial(HASH), Job::Trial(BLOCK)];
        jobs.into_iter().find_map(|job| self.faults.latest(job))
    }

    /// The same, once its trials have failed for some time.
    pub(crate) fn lasting_block_fault(&self) -> Option<String> {
        let is_lasting = [HASH, BLOCK].iter().any(|it| self.faults.is_lasting(Job::Trial(it)));
        self.block_fault().filter(|_| is_lasting)
    }

    /// Tries every call once, and says why each that failed did.
    pub fn try_calls(&self, network: Network) -> Vec<String> {
        let info = match self.chain_info(network) {
            Ok(info) => info,
            Err(error) => return vec![format!("{error:#}")],
        };
        SourceTrials::default().run(self, &info, || true);
        calls(self, &info, None).filter_map(|(it, _)| self.faults.latest(Job::Trial(it))).collect()
    }
}
