//! Becoming the active: a standby's state goes to the workers, and the services start.

use std::sync::{Arc, OnceLock};
use std::time::Instant;

use anyhow::{Context, Result};
use picket_channel::text;
use picket_config::Config;
use picket_format::Level;
use picket_graph::Network;
use picket_history::{Action, Answer, Entry, clock};
use picket_log::Log;
use picket_router::{Backlog, Directory, Profile, Settings};
use picket_transport::Prepared;
use picket_transport::floating::{Carrier, FloatingAddress, Succession};

use crate::active::Active;
use crate::api::Cashier;
use crate::chain::Ties;
use crate::errands::Errands;
use crate::health::Screen;
use crate::instance::Instance;
use crate::journal::Journal;
use crate::replica::Replica;
use crate::worker::Worker;
use crate::workers::Workers;
use crate::{duties, shared};

/// All that a takeover needs and that can be made without an epoch.
pub struct Standing {
    settings: Arc<Settings>,
    /// For the endpoints, from the takeover on.
    owners: Arc<OnceLock<Arc<Directory>>>,
    endpoints: Vec<Prepared>,
    floating: Option<FloatingAddress>,
    chain: picket_chain::Options,
}

impl Standing {
    pub fn prepare(config: &Config) -> Result<Self> {
        if let Err(forbidden) = text::check(&config.node.alias, text::is_writable) {
            tracing::warn!("`node.alias` has {forbidden}; it is announced without them");
        }
        let settings = Arc::new(Settings {
            keys: config.keys()?,
            limits: config.channels.clone(),
            chain_hash: config.network.bitcoin().chain_hash(),
            profile: Profile {
                alias: config.node.alias.clone(),
                addresses: config.peer_addresses(),
            },
            policy: shared::policy(config.fees),
            former_policies: Vec::new(),
            peer_rules: Default::default(),
            ceiling: Default::default(),
            guard: Default::default(),
            max_expiry: config.fees.max_expiry,
            accepts_keysend: false,
            tools_at_takeover: Default::default(),
            reconnect_wait: config.node.reconnect_wait(),
            is_behind_proxy: config.is_behind_proxy(),
            backlog: Backlog::default(),
            // The log grows to several times the state before a checkpoint trims it.
            state_bytes: (config.store.quota_mb as usize / 8).max(16) << 20,
            // The takeover finds out.
            level: Level::OLDEST_LIVE.into(),
        });
        let owners = Arc::<OnceLock<Arc<Directory>>>::default();
        let directory = owners.clone();
        let (listen, floating) = crate::floating::prepare(config)?;
        let options = picket_transport::Options {
            node_secret: settings.keys.node_secret(),
            listen,
            proxy: config.node.tor_proxy,
            features: picket_router::features(Level::OLDEST_LIVE),
            chain_hash: settings.chain_hash,
            limits: picket_transport::Limits::for_store(config.store.quota_mb << 20),
            shard_of: Arc::new(move |peer| directory.wait().shard_of_peer(&(*peer).into())),
        };
        let endpoints = picket_transport::endpoints(options, config.node.workers())?;
        Ok(Self { settings, owners, endpoints, floating, chain: crate::chain::options(config)? })
    }

    pub fn shards(&self) -> usize {
        self.endpoints.len()
    }

    pub fn addresses(&self) -> picket_chain::Addresses {
        picket_chain::Addresses::new(&self.chain.seed, self.chain.network)
    }

    /// Starts forwarding from `replica`, which holds every record committed before `log`'s epoch.
    pub fn take_over(self, instance: &Arc<Instance>, mut replica: Replica, log: Log) -> Result<()> {
        let began = Instant::now();
        let Self { mut settings, owners, endpoints, floating, mut chain } = self;
        Arc::make_mut(&mut settings).level = log.level().clone();
        Arc::make_mut(&mut settings).profile.addresses = instance.config.peer_addresses();
        chain.level = log.level().clone();
        Arc::make_mut(&mut settings).ceiling = instance.shared.ceiling.clone();
        Arc::make_mut(&mut settings).guard = instance.shared.guard.clone();
        instance.shared.set_bounds(&instance.shared.choices());
        // A node that has never reached the chain has never been offered a channel.
        let (tools, has_run) = (instance.shared.tools(), replica.chain.tip().is_some());
        Arc::make_mut(&mut settings).tools_at_takeover =
            if has_run { tools.as_noted_at(log.level().get()) } else { tools };
        shared::impose(
            &instance.shared.choices(),
            instance.config.network,
            Arc::make_mut(&mut settings),
        );
        if !log.memory_survived() {
            // It must be the epoch's first record: successors take any record as proof of this one.
            log.append(replica.router.doubt().bytes());
        }
        let (dial_ports, lease) = (instance.config.ports.dials(), instance.config.timings().lease);
        let carrier = instance.entry.open(&instance.config, &log)?.map(|tunnel| Carrier {
            tunnel,
            dial_ports,
            lease,
        });
        let journal = Journal::new(log, instance.history.clone());
        instance.shared.resume_spending(&journal);
        instance.moving.take_over(&journal, &mut replica.router)?;
        let claim = |address: FloatingAddress| {
            let (epoch, is_in_doubt) = (journal.log.epoch(), !journal.log.memory_survived());
            let follows_stall = journal.log.follows_stall();
            let succession =
                Succession { epoch, routes: replica.routes, is_in_doubt, follows_stall, carrier };
            address.claim(journal.log.gate(), succession, journal.clone())
        };
        let floating = floating.map(claim).transpose()?;
        let mut watchlist = replica.watchlist;
        let (directory, shares) =
            replica.router.resume(|key, watch| watchlist.set(key, watch), &mut rand::rng());
        owners.get_or_init(|| directory.clone());
        instance.feed.take_over(replica.untold, &directory);
        let (workers, inboxes) = Workers::new(directory, endpoints.iter().map(Prepared::waker));
        let history = instance.history.clone();
        let screen = Arc::new(Screen::new(workers.clone()));
        let ties = Ties {
            journal: journal.clone(),
            workers: workers.clone(),
            screen: screen.clone(),
            history,
            htlc_fees: Arc::default(),
        };
        let ties = Arc::new(ties);
        let network = chain.network;
        let service = picket_chain::Service::new(chain, replica.chain, journal.log.gate(), ties);
        let service = service.with_addresses(replica.addresses).with_guard(settings.guard.clone());
        let view = service.last_view();
        let disks = instance.health.disks.clone();
        let file = duties::graph::file(&instance.config);
        let graph = Arc::new(Network::new(settings.keys.node_id(), settings.chain_hash, file));
        let cores = instance.config.node.workers();
        let errands = Errands::start(&instance.hosts, cores, instance.runtime.handle());
        let active = Active {
            network: graph,
            journal,
            workers,
            errands,
            chain: service.handle(),
            disks,
            floating,
        };
        instance.moving.brief(&active);
        record_start(&active.journal);

        // All listen before any worker runs: a connection that is being resumed blocks the port.
        let open = |each: Prepared| each.open(active.journal.log.gate(), active.floating.clone());
        let endpoints: Result<Vec<_>, _> = endpoints.into_iter().map(open).collect();
        let endpoints = endpoints.context("cannot listen for peers")?;
        for ((share, endpoint), inbox) in shares.into_iter().zip(endpoints).zip(inboxes) {
            let (settings, view, active) = (settings.clone(), view.clone(), active.clone());
            instance.spawn("worker", move |instance| {
                let feed = instance.feed.clone();
                Worker::new(share.start(settings, view), endpoint, inbox, active, feed).run();
            });
        }
        let active = instance.active.get_or_init(|| active).clone();
        instance.spawn("chain", move |instance| {
            // The service must know every channel before it looks at a block, and what their HTLCs
            // cost before it pays anything. It has asked that already, so the answers come first.
            let answers =
                instance.runtime.spawn(async move { active.workers.ask_each(|_| ()).await });
            service.run(watchlist, || {
                _ = instance.runtime.block_on(answers).expect("it never panics")
            });
        });
        instance.spawn("vigil", move |instance| duties::vigil::keep(instance, &screen));
        instance.spawn("takeover-cost", move |it| duties::takeover_cost::measure(it, began));
        instance.spawn("funds", duties::funds::keep);
        duties::shared::found(instance, instance.active.wait());
        let cashier = Arc::new(Cashier::new(instance, settings.keys.clone(), network));
        instance.runtime.spawn(cashier.clone().vet_keysends());
        instance.api.attach(Arc::new(crate::api::Ties(instance.clone(), cashier)));
        instance.spawn("gossip", duties::graph::sync);
        instance.spawn("checkpoints", duties::checkpoints::keep);
        Ok(())
    }
}

/// Nothing can be logged while the cluster is stopped, so the first active records `picket start`.
fn record_start(journal: &Journal) {
    if journal.log.follows_stop() {
        let (id, unix_ms, (token, request)) =
            (rand::random(), clock::unix_ms(), Default::default());
        let action = Entry::Action(Action { id, unix_ms, token, call: "Start".into(), request });
        let answer = Entry::Answer(Answer { id, unix_ms, error: None });
        journal.append_with(Default::default(), vec![action, answer]);
    }
}
