//! `picket instance`: one process's life. It follows the log, may win one epoch, and then exits.

use std::sync::{Arc, OnceLock};
use std::thread;

use anyhow::Result;
use picket_config::ConfigArg;
use picket_log::{Cause, HolderId, Member};
use picket_store::store_options;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tokio::runtime;

use crate::fencing::Fencing;
use crate::health::Health;
use crate::history::Historian;
use crate::hosts::Hosts;
use crate::instance::Instance;
use crate::moving::WrongKeys;
use crate::replica::Replica;
use crate::takeover::Standing;
use crate::{duties, logging, shared};

/// The exit status that tells the parent that starting again cannot help.
pub const EXIT_UNFIT: u8 = 78;

/// One process of the node. `picket node` starts it
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    config: ConfigArg,
    /// The name of this process in the lease, never used before
    #[arg(long)]
    holder: HolderId,
}

pub fn run(args: Args) -> Result<()> {
    crate::crashes::end_process_on_panic(exit);
    match live(args) {
        Ok(()) => finish(0),
        Err(error) => fail(error),
    }
}

fn fail(error: anyhow::Error) -> ! {
    logging::print(format!("picket: {error:#}"));
    finish(if is_lasting(&error) { EXIT_UNFIT } else { 1 })
}

fn live(args: Args) -> Result<()> {
    let signals = Signals::new([SIGINT, SIGTERM])?;
    let mut config = args.config.load()?;
    picket_chain::drop_twins(&mut config.chain);
    crate::side_by_side::start()?;
    crate::unsealing::receive(&config)?;
    // The parent stops the service if this machine is replaced.
    picket_store::follow_roster(config.member(), || {})?;
    let folder = config.node_dir();
    crate::folder::prepare(&folder)?;
    crate::folder::check_owner(&config)?;
    picket_suspects::Notes::adopt(folder.join("crashes"));
    let channel_list = picket_recovery::ListKeeper::start(&folder, &config.cluster.id)?;
    let runtime = runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    let mesh = picket_mesh::Client::new(&config.tls()?);
    let hosts = Hosts::new(&config, &mesh, runtime.handle().clone())?;
    let entry = crate::entry::Entry::start(&config, args.holder, runtime.handle())?;
    let standing = Standing::prepare(&config)?;
    let (health, shared) =
        (Arc::<Health>::default(), Arc::new(shared::SettingsKeeper::new(&config)?));
    let moving = Arc::new(crate::moving::MoveKeeper::new(&config)?);
    runtime.spawn_blocking(picket_channel::curve::prepare);
    let mut member = Member::start(picket_log::Options {
        store: store_options(&config)?,
        host: config.host.to_string(),
        holder: args.holder,
        mark_path: folder.join("mark"),
        timings: config.timings(),
        others: hosts.for_log(),
        unix_ms: picket_history::clock::unix_ms,
    })?;
    let fencing = Fencing::start(&config, args.holder);
    fencing.filter().into_iter().for_each(|filter| member.set_filter(filter));
    let history = Arc::new(Historian::new(folder.join("history"), hosts.clone()));
    let (handle, active) = (member.handle(), OnceLock::new());
    let shown = crate::api::Member {
        log: handle.clone(),
        health: health.clone(),
        shared: shared.clone(),
        history: history.clone(),
        channel_list: channel_list.clone(),
        fencing: fencing.clone(),
        entry: entry.clone(),
    };
    let api = picket_api::Api::start(&config, shown, mesh.clone())?;
    let instance = Arc::new(Instance {
        config,
        member: handle,
        hosts,
        entry,
        api,
        history,
        channel_list: channel_list.clone(),
        feed: Arc::default(),
        health,
        outages: Default::default(),
        shared,
        moving,
        active,
        runtime,
    });

    duties::answers::serve(&instance)?;
    instance.spawn("history", duties::history::keep);
    instance.spawn("graph-copy", duties::graph::copy);
    instance.spawn("feed", duties::feed::keep);
    instance.spawn("shared", duties::shared::keep);
    instance.spawn("moving", duties::moving::keep);
    instance.spawn("outages", duties::outages::keep);
    instance.spawn("entry", |it| duties::entry::keep(it).unwrap_or_else(|error| fail(error)));
    duties::catching_up::start(&instance, &mesh);
    duties::clocks::start(&instance, &mesh);
    duties::folding::start(&instance);
    duties::archiving::start(&instance);
    duties::risks::start(&instance, &mesh);
    duties::conditions::start(&instance);
    duties::disks::start(&instance, &mesh);
    instance.spawn("signals", |instance| stop_on_signal(instance, signals));
    instance.spawn("fencing", move |_| fencing.stop_when_lost());

    instance.spawn("backup", |instance| duties::backup::keep(instance));
    instance.spawn("backup-pruning", |instance| duties::backup::prune(instance));
    instance.spawn("strays", duties::strays::keep);
    let mut replica = Replica::new(
        (standing.shards(), standing.addresses()),
        instance.history.clone(),
        instance.shared.clone(),
        instance.moving.clone(),
        channel_list,
        instance.health.targets.clone(),
        instance.health.unwatched.clone(),
    );
    let visits = replica.visits.clone();
    instance.spawn("last-known", move |it| duties::last_known::keep(it, &visits));
    let visits = replica.visits.clone();
    instance.spawn("towers", move |it| duties::towers::keep(it, &visits));
    duties::reach::start(&instance);
    let log = member.follow(&mut replica)?;
    standing.take_over(&instance, replica, log.clone())?;
    let ended = log.wait_ended();
    tracing::info!(%ended, "the epoch is over");
    Ok(())
}

/// An active instance moves the routed address, and hands over. It waits only so long for a store
/// that does not answer.
fn stop_on_signal(instance: &Instance, mut signals: Signals) {
    signals.forever().next();
    if instance.active.get().is_some() {
        instance.entry.vacate();
    }
    instance.api.leave(|| {
        if let Some(active) = instance.active.get() {
            active.hand_over(Cause::Shutdown, None);
            thread::sleep(instance.config.timings().offline_after);
        }
    });
    finish(0);
}

fn is_lasting(error: &anyhow::Error) -> bool {
    use picket_log::Error::{OldLevel, Options, OtherCluster, Replica, Unreadable, WrongSeed};
    error.is::<crate::folder::Foreign>()
        || error.is::<picket_format::BelowLevel>()
        || error.is::<WrongKeys>()
        || matches!(error.downcast_ref(), Some(Replica(why)) if why.is::<WrongKeys>())
        || matches!(error.downcast_ref(), Some(Replica(why)) if why.is::<shared::OtherNetwork>())
        || matches!(
            error.downcast_ref(),
            Some(Options(_) | OtherCluster { .. } | WrongSeed | Unreadable(_) | OldLevel(_))
        )
}

fn finish(status: u8) -> ! {
    logging::flush();
    exit(status)
}

/// Ends the process at once, with nothing flushed or dropped: the kernel resets its sockets.
fn exit(status: u8) -> ! {
    signal_hook::low_level::exit(status.into())
}
