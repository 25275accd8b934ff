//! The active hub: one turn after another.

use std::collections::HashMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use bitcoin::constants::ChainHash;
use bitcoin::secp256k1::PublicKey;
use bitcoin::{BlockHash, Network as Chain};
use lightning::chain::{BestBlock, Confirm};
use lightning::events::Event as LdkEvent;
use lightning::ln::channelmanager::{ChainParameters, ChannelManagerReadArgs};
use lightning::ln::msgs::{BaseMessageHandler, GossipTimestampFilter, Init};
use lightning::ln::types::ChannelId;
use lightning::ln::wire::Type;
use lightning::onion_message::messenger::NullMessageRouter;
use lightning::sign::NodeSigner;
use lightning::util::ser::{ReadableArgs, Writeable};
use parking_lot::Mutex;
use picket_peers::{Message, NoRouter, Outgoing, Policy, ldk_config, take_events, unix_time};
use picket_simchain::Client;
use picket_transport::{ConnId, Event};
use rayon::prelude::*;

use crate::ldk::{Host, Manager, Monitors, Unsaved};
use crate::network::{Action, Network, Order};
use crate::saver::{self, Turn};
use crate::{Journal, Standby};

const IMAGES_PER_TURN: usize = 32;
const CONNECTING_PER_TURN: Duration = Duration::from_millis(50);
/// A new tip costs the manager time for every channel. Real blocks are rare, so it is shown an
/// empty one only when it is this far behind.
const LONGEST_LAG: u32 = 600;
/// A checkpoint starts with the whole manager, which must not hold up the reconnections.
const NO_CHECKPOINT_AFTER_TAKEOVER: Duration = Duration::from_secs(20);
const IDLE_WAIT: Duration = Duration::from_millis(20);

/// What a hub is started with.
pub struct Settings {
    /// Where peers dial.
    pub listen: SocketAddr,
    /// What it charges.
    pub policy: Policy,
    /// Where it learns of funding transactions.
    pub chain: Client,
}

/// The monitors whose images a checkpoint still lacks, and the size of those that it has.
struct Checkpoint {
    remaining: Vec<ChannelId>,
    image_bytes: usize,
}

/// The hub that holds the epoch.
pub struct Hub<J> {
    manager: Manager,
    monitors: Arc<Monitors>,
    unsaved: Arc<Unsaved>,
    journal: Arc<J>,
    events: Receiver<Event>,
    unheard: HashMap<PublicKey, Vec<Event>>,
    connecting_allowed: Duration,
    turns: SyncSender<Turn>,
    spares: Receiver<Vec<u8>>,
    connections: Mutex<HashMap<PublicKey, ConnId>>,
    addresses: HashMap<PublicKey, Vec<SocketAddr>>,
    checkpoint: Option<Checkpoint>,
    took_over: Option<Instant>,
    chain: Client,
    last_block: BlockHash,
}

impl<J: Journal> Hub<J> {
    /// Starts dialling, and reads the manager meanwhile.
    pub fn take_over(standby: Standby, settings: Settings, journal: Arc<J>) -> Result<Self> {
        let Standby { keys, manager: image, monitors: loaded, addresses, .. } = standby;
        let mut config = ldk_config();
        config.accept_forwards_to_priv_channels = true;
        config.channel_config.forwarding_fee_base_msat = settings.policy.base_msat;
        config.channel_config.forwarding_fee_proportional_millionths = settings.policy.ppm;
        config.channel_config.cltv_expiry_delta = settings.policy.expiry_delta;

        let features = lightning::ln::channelmanager::provided_init_features(&config);
        let (network, events) =
            Network::start(keys.node_secret, settings.listen, features, &journal)?;
        let dials = addresses.iter().map(|(peer, at)| Order(*peer, Action::Keep(at.clone())));
        network.carry_out(Default::default(), dials.collect());

        let started = Instant::now();
        let (unsaved, stock, storage_key) =
            (Arc::new(Unsaved::default()), &keys.stock, keys.get_peer_storage_key());
        let monitors =
            Arc::new(Monitors::new(None, &Host, &Host, &Host, unsaved.clone(), stock, storage_key));
        let (watch, messages) = (monitors.clone(), &NullMessageRouter {});
        let manager = if image.is_empty() {
            let tip = settings.chain.tip()?;
            let chain = ChainParameters {
                network: Chain::Regtest,
                best_block: BestBlock::new(tip.hash, tip.height),
            };
            Manager::new(
                &Host,
                watch,
                &Host,
                &NoRouter,
                messages,
                &Host,
                stock,
                keys,
                keys,
                config,
                chain,
                unix_time(),
            )
        } else {
            let known = loaded.values().collect();
            let parts = ChannelManagerReadArgs::new(
                stock, keys, keys, &Host, watch, &Host, &NoRouter, messages, &Host, config, known,
            );
            <(BlockHash, Manager)>::read(&mut &image[..], parts)
                .map_err(|error| anyhow!("unreadable manager: {error}"))?
                .1
        };
        for (id, monitor) in loaded {
            monitors
                .load_existing_monitor(ChannelId(id), monitor)
                .map_err(|()| anyhow!("two monitors of one channel"))?;
        }
        tracing::info!(bytes = image.len(), took = ?started.elapsed(), "read the manager");

        let took_over = (!image.is_empty()).then_some(started);
        let ((turns, finished), (used, spares)) = (mpsc::sync_channel(0), mpsc::channel());
        let saving = journal.clone();
        std::thread::spawn(move || saver::save(&*saving, &network, image, finished, &used));
        Ok(Self {
            last_block: manager.current_best_block().block_hash,
            manager,
            monitors,
            unsaved,
            journal,
            events,
            unheard: HashMap::new(),
            connecting_allowed: Duration::MAX,
            turns,
            spares,
            connections: Mutex::default(),
            addresses,
            checkpoint: None,
            took_over,
            chain: settings.chain,
        })
    }

    /// Forwards until `stop` is set.
    pub fn run(mut self, stop: &AtomicBool) -> Result<()> {
        while !stop.load(Relaxed) {
            let has_work = !self.unheard.is_empty() || self.checkpoint.is_some();
            let first =
                self.events.recv_timeout(if has_work { Duration::ZERO } else { IDLE_WAIT }).ok();
            let events: Vec<_> = first.into_iter().chain(self.events.try_iter()).collect();
            if self.follow_chain() || !events.is_empty() || has_work {
                self.turn(events)?;
            }
        }
        Ok(())
    }

    fn turn(&mut self, events: Vec<Event>) -> Result<()> {
        let (mut turn, started, inputs) = (Turn::default(), Instant::now(), events.len());
        self.hear(events, &mut turn);
        let heard = started.elapsed();
        self.decide(&mut turn.orders);
        let decided = started.elapsed();

        let is_checkpointing = self.continue_checkpoint(&mut turn);
        turn.record.monitors = std::mem::take(&mut self.unsaved.0.lock());
        let has_news = !turn.record.monitors.is_empty() || !turn.record.addresses.is_empty();
        if self.manager.get_and_clear_needs_persistence() || has_news || is_checkpointing {
            let mut image = self.spares.try_recv().unwrap_or_default();
            image.clear();
            self.manager.write(&mut image)?;
            turn.manager = Some(image);
        }
        let written = started.elapsed();
        self.turns.send(turn).map_err(|_| anyhow!("the saver has stopped"))?;
        tracing::debug!(inputs, ?heard, ?decided, ?written, handed_on = ?started.elapsed(), "turn");
        Ok(())
    }

    /// The manager has a lock for each peer, so different peers' messages are handled side by side.
    /// A connection or its end locks them all, so those go one by one. Each also lists every live
    /// channel, so the first turn, when none is live, takes all, and later turns take only a few.
    fn hear(&mut self, events: Vec<Event>, turn: &mut Turn) {
        for event in events {
            if let Event::Connected { conn, peer, .. } = event
                && !self.addresses.contains_key(&peer)
            {
                turn.orders.push(Order(peer, Action::Send(conn, gossip_filter())));
            }
            let (Event::Connected { peer, .. }
            | Event::Resumed { peer, .. }
            | Event::Message { peer, .. }
            | Event::BackedUp { peer, .. }
            | Event::Disconnected { peer, .. }) = event;
            self.unheard.entry(peer).or_default().push(event);
        }
        let (manager, connections) = (&self.manager, &self.connections);
        let hear = |event| hear(manager, connections, event);
        let (started, mut messages) = (Instant::now(), Vec::new());
        let allowed = std::mem::replace(&mut self.connecting_allowed, CONNECTING_PER_TURN);
        self.unheard.retain(|_, events| {
            if let Some(last) =
                events.iter().rposition(|event| !matches!(event, Event::Message { .. }))
            {
                if started.elapsed() > allowed {
                    return true;
                }

                turn.record.addresses.extend(events.drain(..=last).filter_map(hear));
            }
            messages.push(std::mem::take(events));
            false
        });
        let of_peer = |events: Vec<Event>| events.into_iter().filter_map(hear);
        turn.record.addresses.par_extend(messages.into_par_iter().flat_map_iter(of_peer));
        for (peer, addresses) in &turn.record.addresses {
            self.addresses.insert(*peer, addresses.clone());
            turn.orders.push(Order(*peer, Action::Keep(addresses.clone())));
        }
    }

    /// Lets LDK forward and sign, which it does on one thread.
    fn decide(&mut self, orders: &mut Vec<Order>) {
        let connections = self.connections.get_mut();
        loop {
            if self.manager.needs_pending_htlc_processing() {
                self.manager.process_pending_htlc_forwards();
            }
            for event in take_events(&self.manager) {
                // Trusting the funder lifts LDK's limit of 50 peers with unconfirmed channels.
                if let LdkEvent::OpenChannelRequest {
                    temporary_channel_id: id,
                    counterparty_node_id: peer,
                    ..
                } = event
                {
                    let _ = self
                        .manager
                        .accept_inbound_channel_from_trusted_peer_0conf(&id, &peer, 0, None);
                }
            }
            for output in self.manager.get_and_clear_pending_msg_events() {
                let Outgoing { to, messages, hang_up } = output.into();
                let Some((&peer, &conn)) = to.and_then(|peer| connections.get_key_value(&peer))
                else {
                    continue;
                };
                orders.extend(
                    messages
                        .iter()
                        .map(|message| Order(peer, Action::Send(conn, message.to_wire()))),
                );
                orders.extend(hang_up.then_some(Order(peer, Action::Close(conn))));
            }
            if !self.manager.needs_pending_htlc_processing() {
                return;
            }
        }
    }

    /// Adds a few monitors' images to the turn, and says whether a checkpoint is under way.
    fn continue_checkpoint(&mut self, turn: &mut Turn) -> bool {
        let is_settled =
            self.took_over.is_none_or(|at| at.elapsed() > NO_CHECKPOINT_AFTER_TAKEOVER);
        if is_settled && self.checkpoint.is_none() && self.journal.wants_checkpoint() {
            self.checkpoint =
                Some(Checkpoint { remaining: self.monitors.list_monitors(), image_bytes: 0 });
            turn.begins_checkpoint = true;
            turn.record.addresses = self.addresses.clone().into_iter().collect();
        }
        let Some(Checkpoint { remaining, image_bytes }) = &mut self.checkpoint else {
            return false;
        };
        for id in remaining.drain(remaining.len().saturating_sub(IMAGES_PER_TURN)..) {
            *image_bytes +=
                self.monitors.get_monitor(id).map_or(0, |monitor| self.unsaved.add_image(&monitor));
        }
        if remaining.is_empty() {
            turn.finishes_checkpoint = Some(*image_bytes as u64);
            self.checkpoint = None;
        }
        true
    }

    /// Shows the manager new blocks, and says whether it saw any. The monitors see none.
    fn follow_chain(&mut self) -> bool {
        let Ok(update) = self.chain.blocks_since(Some(self.last_block)) else { return false };
        self.last_block = update.blocks.last().map_or(self.last_block, |block| block.block_hash());
        let mut has_seen = false;
        for (block, height) in update.blocks.iter().zip(update.fork.height + 1..) {
            let transactions: Vec<_> = block.txdata.iter().enumerate().skip(1).collect();
            if !transactions.is_empty()
                || self.manager.current_best_block().height + LONGEST_LAG < height
            {
                self.manager.transactions_confirmed(&block.header, &transactions, height);
                self.manager.best_block_updated(&block.header, height);
                has_seen = true;
            }
        }
        has_seen
    }
}

/// Asks for new gossip, without which an LDK peer does not announce its address.
fn gossip_filter() -> Vec<u8> {
    let (first_timestamp, timestamp_range) = (unix_time(), u32::MAX);
    let filter =
        GossipTimestampFilter { chain_hash: ChainHash::REGTEST, first_timestamp, timestamp_range };
    Message::Raw(filter.type_id(), filter.encode()).to_wire()
}

/// Gives the manager one event, and returns the addresses that a peer announced in it.
fn hear(
    manager: &Manager,
    connections: &Mutex<HashMap<PublicKey, ConnId>>,
    event: Event,
) -> Option<(PublicKey, Vec<SocketAddr>)> {
    match event {
        Event::Connected { conn, peer, features, .. } => {
            connections.lock().insert(peer, conn);
            // Calling it outbound lifts LDK's limit of 250 peers without a channel, and with that
            // the only cause of a refusal.
            let init = Init { features, networks: None, remote_network_address: None };
            let _ = manager.peer_connected(peer, &init, false);
        }
        Event::Resumed { .. } => unreachable!("the hub has no floating address"),
        Event::Disconnected { peer, .. } => {
            connections.lock().remove(&peer);
            manager.peer_disconnected(peer);
        }
        Event::Message { peer, bytes, .. } => match Message::from_wire(&bytes).ok()? {
            Message::NodeAnnouncement(announcement) => {
                let addresses = announcement.contents.addresses.iter();
                return Some((
                    peer,
                    addresses.flat_map(|at| at.to_socket_addrs()).flatten().collect(),
                ));
            }
            message => message.deliver(peer, manager),
        },
        Event::BackedUp { .. } => {}
    }
    None
}
