//! What the lab and the chain's process say to each other.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bitcoin::{Amount, Block, BlockHash, FeeRate, OutPoint, Transaction, Txid, Weight};
use serde::{Deserialize, Serialize};

use crate::Rejection;

#[derive(Serialize, Deserialize)]
pub(crate) enum Call {
    Clock,
    Tip,
    BlocksSince(Option<BlockHash>),
    Broadcast(Vec<Transaction>),
    BroadcastPackage(Vec<Transaction>),
    Transaction(Txid),
    Spender(OutPoint),
    Mempool,
    Mine(u32),
    MineWith(Vec<Transaction>),
    Reorg { depth: u32, length: u32, with: Vec<Transaction> },
    SetFees(Fees),
    SetQuote(usize, Quote),
    SetPolicy(Policy),
    ClearMempool,
    SetMining(bool),
    SetService(usize, Service),
    Requests,
    Broadcasts,
    SetNextTime(u32),
    SetRoom(Room),
    Traffic,
    SetNextCoinbase(Transaction),
    Network,
    BecomeMainnet,
    Pin(String),
}

/// The newest block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    /// Its height. Genesis is 0.
    pub height: u32,
    /// Its hash.
    pub hash: BlockHash,
}

/// The way from a block that the caller knows to the tip.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Update {
    /// The newest block that the caller has and the best chain still has. It is below the caller's
    /// block after a reorganisation.
    pub fork: Tip,
    /// The blocks after `fork`, in order.
    pub blocks: Vec<Block>,
}

/// A transaction in the best chain or the mempool.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Found {
    /// The transaction.
    pub tx: Transaction,
    /// Its inputs less its outputs.
    pub fee: Amount,
    /// The block that holds it, or none while it is in the mempool.
    pub height: Option<u32>,
}

/// The fee market.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fees {
    /// The mempool refuses a transaction or package that pays less.
    pub relay_floor: FeeRate,
    /// Miners leave out a transaction that, with its unconfirmed ancestors, pays less.
    pub block_floor: FeeRate,
    /// What `estimatesmartfee` answers. With none, it has too little data.
    pub estimate: Option<FeeRate>,
}

impl Default for Fees {
    fn default() -> Self {
        let floor = FeeRate::BROADCAST_MIN;
        Fees {
            relay_floor: floor,
            block_floor: floor,
            estimate: Some(FeeRate::from_sat_per_kwu(253)),
        }
    }
}

/// What one endpoint says of the fee market, whatever [`Fees`] are in force.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Quote {
    /// Its mempool's minimum.
    pub floor: FeeRate,
    /// What `estimatesmartfee` answers.
    pub estimate: Option<FeeRate>,
    /// What it answers when asked for `block_policy`. With none it is older than Core 32, and refuses.
    pub by_blocks: Option<FeeRate>,
}

/// Whose rules the mempool has for related transactions and for replacement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Policy {
    /// 25 ancestors and descendants with an exception for one more child, and BIP 125.
    #[default]
    Core28,
    /// Clusters of 64 transactions and 101,000 vB, and replacements that miners gain by.
    Core31,
}

/// The space that other people's transactions leave.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Room {
    /// In each block.
    pub block: Weight,
    /// In the mempool. Beyond it, what pays least is evicted and the floor rises above that.
    pub mempool: Weight,
}

impl Default for Room {
    fn default() -> Self {
        // A block less its header and coinbase, and about what 300 MB of memory hold.
        Room { block: Weight::from_wu(3_996_000), mempool: Weight::from_wu(400_000_000) }
    }
}

/// How much the chain has been asked since its start.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Traffic {
    /// Calls for the tip.
    pub polls: usize,
    /// Transactions handed to it, and calls for one in the mempool.
    pub transactions: usize,
}

/// How one JSON-RPC endpoint behaves.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub enum Service {
    /// It is up to date.
    #[default]
    Normal,
    /// It answers every call with "Loading block index…", as a restarting bitcoind does.
    WarmingUp,
    /// It has every header, but no block above this height.
    StuckAt(u32),
    /// It refuses to estimate fees, as a bitcoind with `-blocksonly` does.
    WithoutEstimates,
    /// It names no unconfirmed spender of any output, as if those had gone straight to miners.
    HidesSpenders,
    /// Its mempool stays as it is now, and what it is sent reaches no miner.
    CutOff,
    /// As `StuckAt`, and it refuses what it is sent, since that builds on later blocks.
    Reindexing(u32),
    /// As `Reindexing`, but it has lost the later headers too, and takes itself to be up to date.
    Crashed(u32),
    /// Every call of one method fails.
    Failing(Method, Failure),
    /// It has only the header of the block at this height, as after a start from a UTXO snapshot.
    LacksBlock(u32),
    /// Core 31 while it builds `-txospenderindex`: it names spenders only if asked for `mempool_only`.
    BuildsSpenderIndex,
    /// Core 31 with `-privatebroadcast`, where nothing that `sendrawtransaction` takes comes back.
    BroadcastsPrivately,
}

/// The JSON-RPC methods that the node needs, beside `getblockchaininfo`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each is bitcoind's method of that name")]
pub enum Method {
    GetBlockHash,
    GetBlock,
    GetTxOut,
    GetMempoolInfo,
    EstimateSmartFee,
    GetTxSpendingPrevout,
    GetRawTransaction,
    SendRawTransaction,
    SubmitPackage,
    GetChainTips,
}

impl Method {
    /// What a call names.
    pub fn name(self) -> String {
        format!("{self:?}").to_lowercase()
    }
}

/// How a call fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// With status 403 and no body, as one that `-rpcwhitelist` leaves out.
    Forbidden,
    /// With "Method not found".
    Unknown,
    /// It is never answered.
    Silent,
}

/// One JSON-RPC call that the chain received.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request<Time = Instant> {
    /// When it arrived.
    pub at: Time,
    /// The connection that it came from.
    pub from: SocketAddr,
    /// The method called.
    pub method: String,
}

/// Who handed the chain a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sender {
    /// A JSON-RPC caller, which is the node.
    Rpc(SocketAddr),
    /// The lab or its peers.
    Lab,
}

/// One transaction handed to the chain, accepted or not.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Broadcast<Time = Instant> {
    /// When it arrived.
    pub at: Time,
    /// Who sent it.
    pub from: Sender,
    /// The height of the tip at that time.
    pub height: u32,
    /// The transaction.
    pub tx: Transaction,
    /// Why the mempool refused it, if it did.
    pub rejection: Option<Rejection>,
}

/// A time as the chain's process keeps it: since its start.
pub(crate) type Uptime = Duration;
