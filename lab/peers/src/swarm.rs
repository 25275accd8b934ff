//! The caller's handle on the peers.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use bitcoin::secp256k1::PublicKey;
use lightning::bolt11_invoice::Bolt11Invoice;
use lightning::chain::BestBlock;
use mio::{Poll, Waker};
use picket_simchain::Client;

use crate::chain::{self, Follower};
use crate::peer::Peer;
use crate::placement::place;
use crate::shard::{self, Command, Shard};
use crate::shared::Shared;
use crate::{
    Audit, ChannelIndex, ChannelInfo, ChannelReport, Cheat, CheatReport, Error, Message,
    Observation, Options, Payment, PaymentId, PeerIndex, PeerSpec, Presence, Script,
};

pub(crate) const POLL_PERIOD: Duration = Duration::from_millis(10);
const THREAD_DIED: &str = "a thread of peers has panicked";

#[derive(Clone)]
struct Mailbox {
    commands: Sender<Command>,
    waker: Arc<Waker>,
}

impl Mailbox {
    /// Has the shard run `act`. The receiver gets the result, or is cut off if the shard is gone.
    fn ask<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut Shard) -> T + Send + 'static,
    ) -> Receiver<T> {
        let (reply, result) = mpsc::sync_channel(1);
        self.tell(move |shard| drop(reply.send(act(shard))));
        result
    }

    fn tell(&self, act: impl FnOnce(&mut Shard) + Send + 'static) {
        let _ = self.commands.send(Box::new(act));
        let _ = self.waker.wake();
    }
}

/// The running peers. Every method may be called from any thread. Dropping it stops them.
///
/// Methods panic when given a peer or channel that the swarm does not have.
pub struct Swarm {
    pub(crate) shared: Arc<Shared>,
    chain: Client,
    shards: Vec<Mailbox>,
    /// By peer, its place in `shards`.
    homes: Vec<usize>,
    threads: Vec<JoinHandle<()>>,
    /// The follower runs until this is dropped.
    _following: Sender<()>,
}

impl Swarm {
    /// Starts the peers. The first 3,000 dial the node now, and the others once they have a channel
    /// to open or are set online.
    pub fn start(
        mut options: Options,
        peers: Vec<PeerSpec>,
        chain: Client,
    ) -> Result<(Self, Receiver<Observation>), Error> {
        let tip = chain.tip().map_err(chain_error)?;
        let threads = options.threads.min(peers.len()).max(1);
        options.threads = threads;
        let (observations, observed) = mpsc::channel();
        let (broadcasts, packages) = mpsc::channel();
        let (following, swarm_dropped) = mpsc::channel();
        let shared = Arc::new(Shared {
            options,
            identities: peers.iter().map(|_| Default::default()).collect(),
            channels: Default::default(),
            declined: Default::default(),
            payments: Default::default(),
            holds_end: Default::default(),
            open_sockets: Default::default(),
            observations,
            broadcasts,
        });
        let homes = place(&peers.iter().map(|spec| spec.load).collect::<Vec<_>>(), threads);
        let mut swarm = Self {
            shared,
            chain,
            shards: Vec::new(),
            homes,
            threads: Vec::new(),
            _following: following,
        };

        let (started, starts) = mpsc::channel();
        for home in 0..threads {
            let specs = peers.iter().enumerate().filter(|(index, _)| swarm.homes[*index] == home);
            let specs = specs.map(|(index, spec)| (PeerIndex(index), spec.clone())).collect();
            let (poll, (commands, inbox)) = (Poll::new()?, mpsc::channel());
            let waker = Arc::new(Waker::new(poll.registry(), shard::WAKER)?);
            swarm.shards.push(Mailbox { commands, waker });
            let (shared, started) = (swarm.shared.clone(), started.clone());
            let run =
                move || match Shard::new(poll, shared, specs, BestBlock::new(tip.hash, tip.height))
                {
                    Ok(shard) => {
                        let _ = started.send(Ok(()));
                        shard.run(&inbox);
                    }
                    Err(error) => drop(started.send(Err(error))),
                };
            swarm.threads.push(thread::Builder::new().name(format!("peers-{home}")).spawn(run)?);
        }
        starts.iter().take(threads).collect::<Result<(), _>>()?;

        let client = swarm.chain.clone();
        thread::Builder::new()
            .name("peers-broadcast".into())
            .spawn(move || chain::broadcast(&client, &packages))?;
        let (mut follower, shards) =
            (Follower { client: swarm.chain.clone(), known: tip.hash }, swarm.shards.clone());
        thread::Builder::new().name("peers-follow".into()).spawn(move || {
            while swarm_dropped.recv_timeout(POLL_PERIOD) == Err(RecvTimeoutError::Timeout) {
                let Some(advance) = follower.poll().map(Arc::new) else { continue };
                for (shard, advance) in shards.iter().zip(std::iter::repeat(advance)) {
                    shard.tell(move |shard| shard.advance(&advance));
                }
            }
        })?;
        Ok((swarm, observed))
    }

    fn shard_of(&self, peer: PeerIndex) -> &Mailbox {
        assert!(peer.0 < self.shared.identities.len(), "the swarm has no peer {}", peer.0);
        &self.shards[self.homes[peer.0]]
    }

    /// Commands to one peer run in the order given.
    pub(crate) fn tell(&self, peer: PeerIndex, act: impl FnOnce(&mut Peer) + Send + 'static) {
        self.shard_of(peer).tell(move |shard| shard.with(peer, act));
    }

    fn ask<T: Send + 'static>(
        &self,
        channel: ChannelIndex,
        act: impl FnOnce(&mut Peer) -> Result<T, String> + Send + 'static,
    ) -> Result<T, Error> {
        let peer = self.shared.peer_of(channel);
        let result = self.shard_of(peer).ask(move |shard| shard.with(peer, act));
        result.recv().expect(THREAD_DIED).map_err(|reason| Error::Channel { channel, reason })
    }

    fn ask_shards<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut Shard) -> T + Clone + Send + 'static,
    ) -> Vec<T> {
        let results: Vec<_> = self.shards.iter().map(|shard| shard.ask(act.clone())).collect();
        results.iter().map(|result| result.recv().expect(THREAD_DIED)).collect()
    }

    /// A channel's names and terms, once it has been ready.
    pub fn channel(&self, channel: ChannelIndex) -> Option<ChannelInfo> {
        self.shared.channel(channel)
    }

    /// A peer's node id and, if it is dialable, its address.
    pub fn identity(&self, peer: PeerIndex) -> (PublicKey, Option<SocketAddr>) {
        let identity = self.shared.identity(peer);
        (identity.node_id, identity.address)
    }

    /// A peer's node key, for gossip in its name.
    pub fn node_secret(&self, peer: PeerIndex) -> bitcoin::secp256k1::SecretKey {
        self.shared.identity(peer).node_secret
    }

    /// Starts a payment and returns at once.
    pub fn pay(&self, payment: Payment) {
        let (now, hash) = (Instant::now(), payment.id.hash());
        let earlier = self.shared.payments.insert(hash, payment);
        assert!(earlier.is_none(), "payment id {} was used before", payment.id.0);
        let payer = self.shared.peer_of(payment.from);
        self.shard_of(payer).tell(move |shard| shard.pay(payer, payment, now));
    }

    /// An invoice of a channel's peer. Unless it `is_payable`, the peer fails its payments.
    pub fn invoice(
        &self,
        of: ChannelIndex,
        amount_msat: u64,
        is_payable: bool,
    ) -> Result<Bolt11Invoice, Error> {
        self.ask(of, move |peer| peer.invoice(amount_msat, is_payable))
    }

    /// Offers the node one HTLC for its invoice, and returns at once. No observation follows it.
    pub fn pay_invoice(&self, by: ChannelIndex, invoice: Bolt11Invoice) -> Result<(), Error> {
        self.ask(by, move |peer| peer.pay_invoice(by, &invoice))
    }

    /// Ends one payment's hold now, or cancels it if it has not begun.
    pub fn release(&self, payment: PaymentId) {
        let hash = payment.hash();
        let to = self.shared.payments.get_mut(&hash).map(|mut payment| {
            payment.hold = Duration::ZERO;
            payment.to
        });
        let receiver = self.shared.peer_of(to.expect("only a payment that was made is released"));
        self.tell(receiver, move |peer| peer.answer(hash));
    }

    /// Ends all holds, running or still to come, at moments spread over the next `spread`.
    pub fn release_holds(&self, spread: Duration) {
        let now = Instant::now();
        *self.shared.holds_end.lock() = Some(now + spread);
        for shard in &self.shards {
            shard.tell(move |shard| {
                shard.peers.values_mut().for_each(|peer| peer.release_holds(now, spread))
            });
        }
    }

    /// Takes a peer offline or brings it back. A cheater stays away.
    pub fn set_presence(&self, peer: PeerIndex, presence: Presence) {
        self.tell(peer, move |peer| peer.set_presence(presence));
    }

    /// Has a peer close its connection. It redials after its usual wait.
    pub fn disconnect(&self, peer: PeerIndex) {
        self.tell(peer, Peer::disconnect);
    }

    /// Has a peer send no pings, or send one at once and then go on as usual.
    pub fn hold_pings(&self, peer: PeerIndex, holds: bool) {
        self.tell(peer, move |peer| peer.hold_pings(holds));
    }

    /// Limits how fast a peer reads from the node, or lifts the limit.
    pub fn set_read_limit(&self, peer: PeerIndex, bytes_per_s: Option<u64>) {
        self.tell(peer, move |peer| peer.set_read_limit(bytes_per_s));
    }

    /// Changes a peer's fee estimate, for its claims on chain too. On the channels that it funded,
    /// LDK sends `update_fee` if the rate rose, or fell to under half.
    pub fn set_feerate(&self, peer: PeerIndex, feerate_per_kw: u32) {
        self.tell(peer, move |peer| peer.set_feerate(feerate_per_kw));
    }

    /// Puts each of a peer's messages to `script` from now on, or to none. It is in force on return.
    pub fn set_script(&self, peer: PeerIndex, script: Option<Script>) {
        let set =
            self.shard_of(peer).ask(move |shard| shard.with(peer, |peer| peer.script = script));
        set.recv().expect(THREAD_DIED);
    }

    /// Lets the messages go that a script withheld. Those behind them are put to the script.
    pub fn resume(&self, peer: PeerIndex) {
        self.tell(peer, Peer::resume);
    }

    /// Sends any message on a peer's current connection, if it has one. LDK knows nothing of it.
    pub fn send(&self, peer: PeerIndex, message: Message) {
        self.tell(peer, move |peer| peer.transmit(message));
    }

    /// Broadcasts a revoked commitment. With a second stage, the cheater also mines two blocks, so
    /// that no penalty comes between.
    pub fn cheat(&self, cheat: Cheat) -> Result<CheatReport, Error> {
        self.cheat_among(u64::MAX, cheat)
    }

    /// As [`Swarm::cheat`], but only the channel's first `states` commitments count as revoked.
    pub fn cheat_among(&self, states: u64, cheat: Cheat) -> Result<CheatReport, Error> {
        let plot = self.ask(cheat.channel, move |peer| peer.cheat(cheat, states))?;
        if cheat.second_stage {
            self.chain.mine_with(vec![plot.commitment]).map_err(chain_error)?;
            self.chain.mine_with(plot.next_block).map_err(chain_error)?;
        } else {
            let verdicts = self.chain.broadcast(vec![plot.commitment]).map_err(chain_error)?;
            verdicts.into_iter().collect::<Result<(), _>>().map_err(chain_error)?;
        }
        Ok(plot.report)
    }

    /// Has the peer broadcast its latest commitment.
    pub fn force_close(&self, channel: ChannelIndex) -> Result<(), Error> {
        self.ask(channel, move |peer| peer.close(channel, true))
    }

    /// Has the peer start a cooperative close.
    pub fn close(&self, channel: ChannelIndex) -> Result<(), Error> {
        self.ask(channel, move |peer| peer.close(channel, false))
    }

    /// Every channel as its peer sees it now, in the order of its index.
    pub fn channels(&self) -> Vec<ChannelReport> {
        let reports = self
            .ask_shards(|shard| shard.peers.values().flat_map(Peer::reports).collect::<Vec<_>>());
        let mut reports = reports.concat();
        reports.sort_by_key(|report| report.index);
        reports
    }

    /// Judges everything that the peers and the chain have seen of the node.
    pub fn audit(&self) -> Result<Audit, Error> {
        let mut spends = HashMap::<_, Vec<_>>::new();
        for broadcast in self.chain.broadcasts().map_err(chain_error)? {
            if let [input] = &broadcast.tx.input[..] {
                spends.entry(input.previous_output).or_default().push(broadcast.tx.compute_txid());
            }
        }
        let spends = Arc::new(spends);
        let statements = self.ask_shards(move |shard| {
            shard.peers.values().flat_map(|peer| peer.statements(&spends)).collect::<Vec<_>>()
        });
        let mut audit = Audit::default();
        for statement in statements.into_iter().flatten() {
            audit.channels.push(statement.report);
            audit.signatures_checked += statement.signatures_checked;
            audit.conflicting_signatures.extend(statement.conflicting_signatures);
            audit.invalid_signatures.extend(statement.invalid_signatures);
            audit.revoked_broadcasts.extend(statement.revoked_broadcasts);
        }
        audit.channels.sort_by_key(|report| report.index);
        Ok(audit)
    }

    /// CPU time that the peers' threads have used.
    pub fn cpu_time(&self) -> Duration {
        self.ask_shards(|_| thread_cpu_time()).into_iter().sum()
    }
}

impl Drop for Swarm {
    fn drop(&mut self) {
        self.shards.iter().for_each(|shard| shard.tell(|shard| shard.stopped = true));
        // A thread that panicked has said so already.
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}

fn chain_error(error: impl std::fmt::Display) -> Error {
    Error::Chain(format!("{error:#}"))
}

fn thread_cpu_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a local that outlives the call.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
