//! The member's process. One thread runs the member and all of its connections.

mod clients;
mod driver;
mod handshake;
mod listener;
mod outbox;
mod peers;
mod unreadable;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::Mutex;
use picket_config::{MemberConfig, Service};
use picket_consensus::tally::{Reverted, Tally};
use picket_consensus::{
    Call, ClientId, Entry, Frame, Image, Member, Memory, Order, SessionId, Settings, WriteNumber,
};
use picket_format::Level;
use picket_kv::{MemberId, Reply, Request};
use picket_mesh::Client;
use tokio::select;
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use self::driver::{Driver, Ending};
use self::outbox::Outbox;
pub(crate) use self::peers::PROTOCOL as PEER_PROTOCOL;
use crate::disk::{Disk, Folder, Threads, Trouble};
use crate::memory::MemoryFile;
use crate::parent::{self, Stop};
use crate::{Refusal, Report, Wish, descent, mesh};

const QUEUED_EVENTS: usize = 256;
/// A disk that takes longer is read while the member already votes.
const LOAD_WITHIN: Duration = Duration::from_millis(200);
const LOAD_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// The next process would be sent the same image at once, so a lack of room is shown for a while.
const FULL_PAUSE: Duration = Duration::from_secs(2);
/// For the last answers to reach their sockets.
const LINGER: Duration = Duration::from_millis(10);

pub type Events = mpsc::Sender<Event>;

pub enum Event {
    /// With the highest format level that both read.
    Connected(MemberId, SessionId, Level, Outbox<Frame>),
    /// That member has heard more from this process than it remembers.
    Reverted(MemberId),
    Quota(MemberId, u64),
    Frame(MemberId, SessionId, Box<Frame>),
    Progress(MemberId, SessionId),
    Disconnected(MemberId, SessionId),
    ClientCame(ClientId, Outbox<Reply>),
    Request(Call, Request),
    ClientGone(ClientId),
    Order(Order, oneshot::Sender<Result<(), &'static str>>),
    Change(Wish, oneshot::Sender<Result<(), Refusal>>),
    Synced(WriteNumber),
    Loaded(Image, Vec<Entry>),
    SetAside(Option<String>),
    Trouble(Trouble),
}

/// Runs until the member has left, or cannot go on with this disk. The parent then starts another.
pub async fn run(config: &MemberConfig) -> Result<()> {
    parent::name_child()?;
    let (memory_file, memory) = MemoryFile::inherit()?;
    tokio::spawn(memory_file.keep_beating()?);
    config.ensure_member().inspect_err(|_| parent::ask_to_stop())?;
    crate::follow_roster(config.clone(), parent::ask_to_stop)?;
    let (tls, folder) = (config.tls()?, Folder::of(config));
    let (events, inbox) = mpsc::channel(QUEUED_EVENTS);
    let report = Arc::new(Mutex::new(Report::own(config)));
    let router = mesh::router(config, Client::new(&tls), report.clone(), events.clone());
    let address = config.listen(Service::StoreMesh)?;
    tokio::spawn(picket_mesh::serve_to(address, tls.members_server.clone(), router)?);

    let settings = Settings {
        members: config.founders(),
        generation: config.generation,
        failover: config.store.failover(),
        quota_bytes: config.store.quota_mb << 20,
        descent_by_keys: descent::by_log,
        ..Settings::new(config.id, rand::random())
    };
    let (disk, member) = loop {
        let (folder, settings) = (folder.clone(), settings.clone());
        match spawn_blocking(move || load(&folder, &settings, memory)).await? {
            Ok(loaded) => break loaded,
            Err(trouble) => {
                if report.lock().problem.replace(trouble.to_string()).is_none() {
                    tracing::error!("the member cannot start: {trouble}");
                }
                match trouble {
                    Trouble::Unreadable(..) => unreadable::outlast(config, memory).await?,
                    _ => sleep(LOAD_AGAIN_AFTER).await,
                }
            }
        }
    };
    report.lock().problem = None;

    let stop = Stop::listen()?;
    let level = disk.level.clone();
    let threads = Threads::start(disk, &events)?;
    let tally = Arc::new(Mutex::new(Tally::new(settings.incarnation)));
    peers::start(config, &tls, level.clone(), tally.clone(), &events).await?;
    clients::start(config, &tls, &events).await?;
    let fail = |trouble: &Trouble| {
        *report.lock() = Report { problem: Some(trouble.to_string()), ..Report::own(config) };
    };
    match Driver::new(
        member,
        config.machines.clone(),
        &memory_file,
        threads,
        level,
        tally,
        report.clone(),
    )
    .run(inbox, stop)
    .await
    {
        Ending::Left => sleep(LINGER).await,
        Ending::Reverted(peer) => {
            memory_file.write(Memory::default())?;
            tracing::error!("{peer} shows that {Reverted}; starting again as after a power loss");
        }
        Ending::Trouble(Trouble::Damaged(reason)) => {
            spawn_blocking(move || folder.set_aside(&reason)).await??;
        }
        Ending::Trouble(Trouble::Filled) => tracing::info!("{}", Trouble::Filled),
        Ending::Trouble(full @ Trouble::Full(_)) => {
            fail(&full);
            sleep(FULL_PAUSE).await;
            return Err(full.into());
        }
        Ending::Trouble(trouble @ Trouble::Unreadable(..)) => {
            tracing::error!("the member cannot go on: {trouble}");
            fail(&trouble);
            let (mut stop, (_, memory)) = (Stop::listen()?, MemoryFile::inherit()?);
            select! {
                outcome = unreadable::outlast(config, memory) => outcome?,
                () = stop.asked() => {}
            }
        }
        Ending::Trouble(trouble) => return Err(trouble.into()),
    }
    Ok(())
}

fn load(folder: &Folder, settings: &Settings, memory: Memory) -> Result<(Disk, Member), Trouble> {
    let attempt = || {
        let (disk, stored) = Disk::open(folder.clone(), LOAD_WITHIN)?;
        let settings =
            Settings { save_within_bytes: folder.log_period_bytes()?, ..settings.clone() };
        Ok((disk, Member::new(settings, stored, memory)?))
    };
    match attempt() {
        Err(Trouble::Damaged(reason)) => {
            folder.set_aside(&reason)?;
            attempt()
        }
        outcome => outcome,
    }
}
