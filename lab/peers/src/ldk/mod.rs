//! One stock LDK node, and the hooks through which the lab listens to it.

mod curve;
mod hooks;
mod signer;
mod wallet;

use std::sync::Arc;

use lightning::chain::BestBlock;
use lightning::chain::chainmonitor::ChainMonitor;
use lightning::events::bump_transaction::sync::BumpTransactionEventHandlerSync;
use lightning::events::{Event, EventsProvider};
use lightning::ln::channelmanager::{ChainParameters, ChannelManager};
use lightning::onion_message::messenger::NullMessageRouter;
use lightning::routing::gossip::{NetworkGraph, P2PGossipSync};
use lightning::routing::utxo::UtxoLookup;
use lightning::sign::{KeysManager, NodeSigner};
use lightning::util::config::{MaxDustHTLCExposure, UserConfig};

pub(crate) use curve::take_shortcuts;
pub use hooks::NoRouter;
pub(crate) use hooks::{Hooks, Watch, text_after};
pub(crate) use signer::{RecordingSigner, Signers};
use wallet::Wallet;

use crate::{CONTEST_DELAY, MAX_HTLCS, PeerSpec};

type Monitors = ChainMonitor<
    RecordingSigner,
    Arc<Hooks>,
    Arc<Hooks>,
    Arc<Hooks>,
    Arc<Hooks>,
    Arc<Hooks>,
    Arc<KeysManager>,
>;
type Manager = ChannelManager<
    Arc<Monitors>,
    Arc<Hooks>,
    Arc<KeysManager>,
    Arc<KeysManager>,
    Arc<Signers>,
    Arc<Hooks>,
    &'static NoRouter,
    &'static NullMessageRouter,
    Arc<Hooks>,
>;
type Gossip =
    P2PGossipSync<Arc<NetworkGraph<Arc<Hooks>>>, Arc<dyn UtxoLookup + Send + Sync>, Arc<Hooks>>;
type Bumper = BumpTransactionEventHandlerSync<Arc<Hooks>, Box<Wallet>, Arc<Signers>, Arc<Hooks>>;

pub(crate) struct Ldk {
    pub manager: Manager,
    pub monitors: Arc<Monitors>,
    pub keys: Arc<KeysManager>,
    pub signers: Arc<Signers>,
    pub hooks: Arc<Hooks>,
    pub bumper: Bumper,
    pub gossip: Option<Arc<Gossip>>,
}

impl Ldk {
    pub fn new(seed: &[u8; 32], spec: &PeerSpec, options: &crate::Options, tip: BestBlock) -> Self {
        let crate::Options { feerate_per_kw, network, .. } = *options;
        let hooks = Arc::new(Hooks::new(feerate_per_kw));
        let keys = Arc::new(KeysManager::new(seed, 1, 1, true));
        let signers = Arc::new(Signers::new(keys.clone(), spec.keeps_revoked_states));
        let monitors = Arc::new(ChainMonitor::new(
            Some(hooks.clone()),
            hooks.clone(),
            hooks.clone(),
            hooks.clone(),
            hooks.clone(),
            keys.clone(),
            keys.get_peer_storage_key(),
        ));
        let mut config = ldk_config();
        config.channel_handshake_config.our_max_accepted_htlcs = spec.max_htlcs;
        let manager = ChannelManager::new(
            hooks.clone(),
            monitors.clone(),
            hooks.clone(),
            &NoRouter,
            &NullMessageRouter {},
            hooks.clone(),
            keys.clone(),
            keys.clone(),
            signers.clone(),
            config,
            ChainParameters { network, best_block: tip },
            unix_time(),
        );
        let wallet = Box::new(Wallet::new(hooks.clone()));
        let bumper = Bumper::new(hooks.clone(), wallet, signers.clone(), hooks.clone());
        let gossip = spec.follows_gossip.then(|| {
            let graph = Arc::new(NetworkGraph::new(network, hooks.clone()));
            Arc::new(Gossip::new(graph, None, hooks.clone()))
        });
        Self { manager, monitors, keys, signers, hooks, bumper, gossip }
    }
}

/// The settings that every LDK node of the lab runs with.
pub fn ldk_config() -> UserConfig {
    let mut config = UserConfig { manually_accept_inbound_channels: true, ..UserConfig::default() };
    let handshake = &mut config.channel_handshake_config;
    handshake.negotiate_anchors_zero_fee_htlc_tx = true;
    handshake.max_inbound_htlc_value_in_flight_percent_of_channel = 100;
    handshake.our_max_accepted_htlcs = MAX_HTLCS;
    handshake.our_to_self_delay = CONTEST_DELAY;
    handshake.minimum_depth = 3;
    config.channel_handshake_limits.force_announced_channel_preference = false;
    config.channel_handshake_limits.max_funding_satoshis = bitcoin::Amount::MAX_MONEY.to_sat();
    config.channel_handshake_limits.trust_own_funding_0conf = false;
    config.channel_config.max_dust_htlc_exposure =
        MaxDustHTLCExposure::FixedLimitMsat(1_000_000_000);
    config
}

/// Takes the events that a manager or monitor has ready.
pub fn take_events(provider: &impl EventsProvider) -> Vec<Event> {
    let events = std::cell::RefCell::new(Vec::new());
    provider.process_pending_events(&|event| {
        events.borrow_mut().push(event);
        Ok(())
    });
    events.into_inner()
}

/// Seconds since 1970, as LDK counts them.
pub fn unix_time() -> u32 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_secs() as u32)
}
