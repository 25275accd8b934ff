//! The lab's hold on the chain.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::{Block, BlockHash, OutPoint, Transaction, TxOut, Txid};
use serde::de::DeserializeOwned;

use crate::protocol::{Call, Uptime};
use crate::{
    Broadcast, Fees, Found, Policy, Quote, Rejection, Request, Room, Service, Tip, Traffic, Update,
    faucet,
};

/// A blocking client. Clones share connections, and any thread may call.
#[derive(Clone, Debug)]
pub struct Client {
    agent: ureq::Agent,
    address: SocketAddr,
}

impl Client {
    /// A client of the chain at `address`. It connects on first use.
    pub fn new(address: SocketAddr) -> Client {
        let timeout = Some(Duration::from_secs(60));
        // A limit on the whole call would have `ureq` start a thread for each, to parse the address.
        let config = ureq::Agent::config_builder()
            .proxy(None)
            .timeout_connect(timeout)
            .timeout_send_body(timeout)
            .timeout_recv_response(timeout)
            .timeout_recv_body(timeout);
        Client { agent: config.build().into(), address }
    }

    /// A client of a chain that is starting, once it answers.
    pub fn connect(address: SocketAddr) -> Result<Client> {
        let (client, deadline) = (Client::new(address), Instant::now() + Duration::from_secs(30));
        loop {
            match client.tip() {
                Err(_) if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(10))
                }
                outcome => return outcome.map(|_| client),
            }
        }
    }

    /// Where the chain listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    fn call<T: DeserializeOwned>(&self, call: Call) -> Result<T> {
        let request = self.agent.post(format!("http://{}/lab", self.address));
        let reply = request
            .send(postcard::to_stdvec(&call)?)
            .and_then(|mut reply| reply.body_mut().with_config().limit(u64::MAX).read_to_vec())
            .with_context(|| format!("the chain at {} did not answer", self.address))?;
        Ok(postcard::from_bytes(&reply)?)
    }

    /// The network that it passes for.
    pub fn network(&self) -> Result<bitcoin::Network> {
        self.call(Call::Network)
    }

    /// Replaces every block, so that the chain has mainnet's name, genesis, height and subsidy.
    pub fn become_mainnet(&self) -> Result<()> {
        self.call(Call::BecomeMainnet)
    }

    /// Leaves a notice for other labs, unless it is there. Returns all, in order, with their times.
    pub fn pin(&self, notice: &str) -> Result<Vec<(String, Instant)>> {
        let aged: Vec<(String, Duration)> = self.call(Call::Pin(notice.into()))?;
        Ok(aged.into_iter().map(|(notice, age)| (notice, Instant::now() - age)).collect())
    }

    /// The newest block.
    pub fn tip(&self) -> Result<Tip> {
        self.call(Call::Tip)
    }

    /// The blocks that lead from `known`, or from genesis, to the tip.
    pub fn blocks_since(&self, known: Option<BlockHash>) -> Result<Update> {
        self.call(Call::BlocksSince(known))
    }

    /// Broadcasts a faucet transaction that pays `outputs`, and returns it.
    pub fn fund(&self, outputs: Vec<TxOut>) -> Result<Transaction> {
        let tx = faucet::transaction(outputs);
        self.broadcast(vec![tx.clone()])?.remove(0)?;
        Ok(tx)
    }

    /// Offers each transaction to the mempool by itself, in order, with no block in between.
    pub fn broadcast(&self, txs: Vec<Transaction>) -> Result<Vec<Result<(), Rejection>>> {
        self.call(Call::Broadcast(txs))
    }

    /// Offers parents and their child to the mempool, so that the child can pay for them.
    pub fn broadcast_package(&self, txs: Vec<Transaction>) -> Result<Vec<Result<(), Rejection>>> {
        self.call(Call::BroadcastPackage(txs))
    }

    /// A transaction of the best chain or the mempool.
    pub fn transaction(&self, txid: Txid) -> Result<Option<Found>> {
        self.call(Call::Transaction(txid))
    }

    /// The transaction of the best chain or the mempool that spends `outpoint`.
    pub fn spender(&self, outpoint: OutPoint) -> Result<Option<Found>> {
        self.call(Call::Spender(outpoint))
    }

    /// The mempool, parents first.
    pub fn mempool(&self) -> Result<Vec<Found>> {
        self.call(Call::Mempool)
    }

    /// Mines `blocks` blocks from the mempool now.
    pub fn mine(&self, blocks: u32) -> Result<Tip> {
        self.call(Call::Mine(blocks))
    }

    /// Mines one block of exactly `txs`, whatever they pay. The error may be a [`Rejection`].
    pub fn mine_with(&self, txs: Vec<Transaction>) -> Result<()> {
        Ok(self.call::<Result<(), Rejection>>(Call::MineWith(txs))??)
    }

    /// Mines again the next block of an earlier chain, which had no reorganisation.
    pub fn replay(&self, block: Block) -> Result<()> {
        self.call::<Option<u32>>(Call::SetNextTime(block.header.time))?;
        self.call::<Option<Transaction>>(Call::SetNextCoinbase(block.txdata[0].clone()))?;
        self.mine_with(block.txdata[1..].to_vec())?;
        ensure!(self.tip()?.hash == block.block_hash(), "the block came out differently");
        Ok(())
    }

    /// Replaces the newest `depth` blocks with `depth + 1` others: the first holds `with`, the rest
    /// are empty. Displaced transactions that are still valid return to the mempool.
    pub fn reorg(&self, depth: u32, with: Vec<Transaction>) -> Result<()> {
        self.reorg_to(depth, depth + 1, with)
    }

    /// The same with `length` new blocks, at least one. Where difficulty varies, fewer can win.
    pub fn reorg_to(&self, depth: u32, length: u32, with: Vec<Transaction>) -> Result<()> {
        Ok(self.call::<Result<(), Rejection>>(Call::Reorg { depth, length, with })??)
    }

    /// Changes the fee market, and returns what it was.
    pub fn set_fees(&self, fees: Fees) -> Result<Fees> {
        self.call(Call::SetFees(fees))
    }

    /// Has the endpoint with this index in [`crate::Args::listen`] report a market of its own.
    pub fn set_quote(&self, endpoint: usize, quote: Quote) -> Result<()> {
        self.call::<Option<Quote>>(Call::SetQuote(endpoint, quote)).map(drop)
    }

    /// Changes the rules for the transactions that come from now on.
    pub fn set_policy(&self, policy: Policy) -> Result<()> {
        self.call::<Policy>(Call::SetPolicy(policy)).map(drop)
    }

    /// Empties the mempool, as a restart can. Its floor does not rise.
    pub fn clear_mempool(&self) -> Result<()> {
        self.call(Call::ClearMempool)
    }

    /// Sets the space in blocks and in the mempool, evicts what no longer fits, and returns the old.
    pub fn set_room(&self, room: Room) -> Result<Room> {
        self.call(Call::SetRoom(room))
    }

    /// Counts of what it has been asked.
    pub fn traffic(&self) -> Result<Traffic> {
        self.call(Call::Traffic)
    }

    /// Stops or resumes the blocks that come by the clock.
    pub fn set_mining(&self, mining: bool) -> Result<()> {
        self.call::<bool>(Call::SetMining(mining)).map(drop)
    }

    /// Changes how the JSON-RPC endpoint with this index in [`crate::Args::listen`] behaves.
    pub fn set_service(&self, endpoint: usize, service: Service) -> Result<()> {
        self.call::<Option<Service>>(Call::SetService(endpoint, service)).map(drop)
    }

    /// Every JSON-RPC call so far.
    pub fn requests(&self) -> Result<Vec<Request>> {
        let started = self.started()?;
        let requests = self.call::<Vec<Request<Uptime>>>(Call::Requests)?.into_iter();
        Ok(requests
            .map(|Request { at, from, method }| Request { at: started + at, from, method })
            .collect())
    }

    /// Every transaction offered to the mempool so far.
    pub fn broadcasts(&self) -> Result<Vec<Broadcast>> {
        let started = self.started()?;
        let local = |Broadcast::<Uptime> { at, from, height, tx, rejection }| Broadcast {
            at: started + at,
            from,
            height,
            tx,
            rejection,
        };
        Ok(self.call::<Vec<_>>(Call::Broadcasts)?.into_iter().map(local).collect())
    }

    /// When the chain's process started, on this process's clock. Each sample is early by its
    /// request's time on the way, so the latest is the best.
    fn started(&self) -> Result<Instant> {
        let sample = || anyhow::Ok(Instant::now() - self.call::<Uptime>(Call::Clock)?);
        (0..16).try_fold(sample()?, |best, _| Ok(best.max(sample()?)))
    }
}
