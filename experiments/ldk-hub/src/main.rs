//! `picket-hub node --config FILE`: runs in place of `picket node`, on the same configuration.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result};
use clap::Parser;
use picket_config::{ConfigArg, Service};
use picket_hub::{Hub, Settings, Standby};
use picket_log::{HolderId, Member, Options, StoreOptions};
use picket_peers::Policy;
use picket_simchain::Client;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// LDK draws channel aliases from blocks over a month old, and on a younger chain has only 2,500.
const LEAST_HEIGHT: u32 = 4_500;

/// For benchmarks only: a routing node made of LDK's ChannelManager, on Picket's fenced log
#[derive(Parser)]
enum Command {
    /// Follow the log, and forward payments for one epoch
    Node(ConfigArg),
}

fn main() -> Result<()> {
    tracing_subscriber::fmt()
        .with_env_filter(std::env::var("RUST_LOG").unwrap_or("info".into()))
        .with_ansi(false)
        .init();
    let Command::Node(config) = Command::parse();
    let config = config.load()?;
    let (seed, tls) = (config.seed()?, config.tls()?);
    let mut endpoints = config.store_endpoints();
    endpoints.rotate_left(config.host.index());
    std::fs::create_dir_all(config.node_dir())?;
    let member = Member::start(Options {
        store: StoreOptions {
            endpoints,
            tls: tls.mutual_client,
            cluster: config.cluster.id.clone(),
            key: seed.log_key(),
        },
        host: config.host.to_string(),
        holder: HolderId::random(),
        mark_path: config.node_dir().join("mark"),
        timings: config.timings(),
        others: Vec::new(),
    })?;

    let chain = config
        .chain
        .first()
        .context("the configuration names no chain")?
        .url
        .socket_addrs(|| None)?;
    let fees = &config.fees;
    let settings = Settings {
        listen: config.listen(Service::Peers),
        policy: Policy {
            base_msat: fees.base_msat,
            ppm: fees.rate_ppm,
            expiry_delta: fees.expiry_delta,
        },
        chain: Client::new(*chain.first().context("the chain's host has no address")?),
    };
    let mut standby = Standby::new(seed.expose());
    let log = Arc::new(member.follow(&mut standby)?);

    settings.chain.mine(LEAST_HEIGHT.saturating_sub(settings.chain.tip()?.height))?;

    let ending = log.clone();
    std::thread::spawn(move || {
        tracing::info!(ended = %ending.wait_ended(), "the epoch is over");
        std::process::exit(0);
    });
    Hub::take_over(standby, settings, log)?.run(&AtomicBool::new(false))
}
