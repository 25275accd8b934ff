//! One host's steps. The three hosts take the same ones, and none leads.
//!
//! After an error or a restart a host begins again from what its folder says. The old store is
//! deleted last, once all three have synced the same copy in the new format.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use picket_config::HostId;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use crate::choice::{Choice, Holding, check_marks, choose};
use crate::copy::Copy;
use crate::folder::Folder;
use crate::mesh::{Hosts, PORTS, Shown, Stage, Status, Wish};
use crate::{may_be_interrupted, old_services};

const POLL: Duration = Duration::from_millis(20);
const IDLE_POLL: Duration = Duration::from_millis(200);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// How long a host waits for the others out of courtesy, where safety does not need them.
const COURTESY: Duration = Duration::from_millis(1_500);
/// A disk that is in use can change under the reader.
const REHEARSAL_TRIES: usize = 3;

pub struct Steps<'a> {
    pub hosts: &'a Hosts<'a>,
    pub folder: Folder<'a>,
    pub shown: Arc<Mutex<Shown>>,
}

/// Whether the other two have a new store already, as when this folder is from a backup.
#[derive(PartialEq)]
enum Found {
    Nothing,
    NewStore,
}

impl Steps<'_> {
    /// Returns when the old store is no longer needed.
    pub async fn run(&self) {
        while let Err(error) = self.attempt().await {
            self.show_problem(Some(format!("{error:#}")));
            sleep(RETRY_DELAY).await;
        }
    }

    async fn attempt(&self) -> Result<()> {
        let config = self.hosts.config;
        // Old files that were copied back over a new member must not replace it.
        let has_moved = picket_store::is_founded(config) && !self.folder.has_begun();
        let is_late =
            has_moved || !self.folder.has_begun() && self.await_start().await? == Found::NewStore;
        if !is_late {
            block_in_place(|| self.folder.begin())?;
            self.reach(Stage::Begun, "barred");
        }
        block_in_place(|| old_services::stop_node(config))?;
        if !is_late {
            self.reach(Stage::NodeStopped, "node_stopped");
            // The active needs a quorum to release its lease.
            let stops = |stage: &Stage| !stage.has_begun() || *stage == Stage::Begun;
            self.linger_while(stops).await;
        }
        block_in_place(|| old_services::stop_store(config, &self.folder.old_database()))?;
        if is_late {
            return self.folder.set_old_member_aside();
        }
        may_be_interrupted("store_stopped");
        let (holding, copy) = block_in_place(|| self.folder.read());
        if let Err(damage) = &holding.copy {
            tracing::warn!(damage, "this host's old store is not used");
        }
        self.shown.lock().copy = copy.map(Arc::new);
        self.reach(self.folder.founded().map_or(Stage::Read(holding), Stage::Founded), "read");
        // The others go on seeing what this host read, whatever keeps it from founding.
        while let Err(error) = self.agree().await {
            self.show_problem(Some(format!("{error:#}")));
            sleep(RETRY_DELAY).await;
        }
        Ok(())
    }

    /// Changes nothing. Returns once the migration is wanted and all three have rehearsed it.
    async fn await_start(&self) -> Result<Found> {
        let mut rehearsal = None;
        loop {
            let [answers, second_port] =
                [self.hosts.statuses(PORTS[0]).await, self.hosts.statuses(PORTS[1]).await];
            let statuses = Vec::from_iter(answers.iter().flatten());
            if statuses.iter().any(|status| status.stage.has_begun()) {
                return Ok(Found::Nothing);
            }
            if statuses.len() < 3 && self.hosts.have_moved_on().await {
                return Ok(Found::NewStore);
            }
            // With two members gone etcd has no quorum, so the node has nothing to lose by waiting.
            let wishes = Vec::from_iter(statuses.iter().filter_map(|status| status.wish));
            let is_wanted = wishes.len() >= 2 || wishes.iter().any(|&wish| wish >= Wish::Operator);
            let absence = absence(&answers).or(absence(&second_port));
            if !is_wanted || absence.is_some() {
                (self.shown.lock().stage, rehearsal) = (Stage::Waiting, None);
                self.show_problem(absence.filter(|_| is_wanted));
                sleep(IDLE_POLL).await;
                continue;
            }
            if rehearsal.is_none() {
                self.shown.lock().stage = Stage::Waiting;
                let holding = block_in_place(|| self.rehearse())?;
                self.reach(Stage::Rehearsed(holding), "rehearsed");
                rehearsal = Some(Instant::now());
            }
            let holdings = statuses.iter().filter_map(|status| match &status.stage {
                Stage::Rehearsed(holding) => Some(holding),
                _ => None,
            });
            if let Ok(holdings) = Vec::from_iter(holdings).try_into() {
                choose(holdings, wishes.contains(&Wish::AcceptsDataLoss))?;
                return Ok(Found::Nothing);
            }
            sleep(POLL).await;
        }
    }

    fn rehearse(&self) -> Result<Holding> {
        self.folder.check_mounts()?;
        let mut read = self.folder.read();
        for _ in 1..REHEARSAL_TRIES {
            if read.1.is_none() {
                read = self.folder.read();
            }
        }
        self.folder.check_room(read.1.as_ref().map_or(0, Copy::size_bytes))?;
        Ok(read.0)
    }

    /// Founds this host on the copy that the hosts choose, and returns once all three have.
    async fn agree(&self) -> Result<()> {
        loop {
            let answers = self.hosts.statuses(PORTS[0]).await;
            let statuses = Vec::from_iter(answers.iter().flatten());
            let founded =
                Vec::from_iter(statuses.iter().filter_map(|status| match &status.stage {
                    Stage::Founded(choice) => Some(choice),
                    _ => None,
                }));
            let own = self.folder.founded();
            let is_agreed = founded.len() == 3
                && founded.iter().all(|&it| Some(it) == own.as_ref())
                || statuses.iter().any(|status| status.stage == Stage::Agreed);
            if is_agreed || statuses.len() < 3 && self.hosts.have_moved_on().await {
                self.reach(Stage::Agreed, "agreed");
                self.linger_while(|stage| *stage != Stage::Agreed).await;
                return Ok(());
            }
            let holdings = statuses.iter().filter_map(|status| match &status.stage {
                Stage::Read(holding) => Some(holding),
                _ => None,
            });
            // A disk can change between two hosts' choices, so one that was founded stands.
            if let Some(&choice) = founded.iter().max().filter(|&&it| Some(it) > own.as_ref()) {
                self.found(choice, None).await?;
            } else if let Ok(holdings) = <[_; 3]>::try_from(Vec::from_iter(holdings)) {
                let accepts = statuses.iter().any(|it| it.wish == Some(Wish::AcceptsDataLoss));
                self.found(&choose(holdings, accepts)?, Some(holdings)).await?;
            } else {
                self.show_problem(absence(&answers));
                sleep(POLL).await;
            }
        }
    }

    async fn found(&self, choice: &Choice, holdings: Option<[&Holding; 3]>) -> Result<()> {
        let copy = self.fetch(&choice.digest).await?;
        if let Some(holdings) = holdings {
            check_marks(holdings, |mark| copy.log.contains(mark))?;
        }
        block_in_place(|| self.folder.found(choice, &copy))?;
        let head = copy.log.head().map(|head| head.to_string());
        tracing::info!(head, bytes = copy.size_bytes(), "founded the new store");
        self.shown.lock().copy = Some(copy);
        self.reach(Stage::Founded(choice.clone()), "founded");
        Ok(())
    }

    async fn fetch(&self, digest: &str) -> Result<Arc<Copy>> {
        if let Some(own) = self.shown.lock().copy.clone().filter(|copy| copy.digest == digest) {
            return Ok(own);
        }
        let mut problem = anyhow!("it was damaged on the way");
        for host in self.hosts.config.host.others() {
            let pairs = self.hosts.copy(host, digest).await;
            match pairs.and_then(|it| block_in_place(|| Copy::verify(self.hosts.config, it))) {
                Ok(copy) if copy.digest == digest => return Ok(Arc::new(copy)),
                Ok(_) => {}
                Err(error) => problem = error,
            }
        }
        Err(problem).context("cannot fetch the chosen copy from the other hosts")
    }

    /// Waits a little while any host that answers is at such a stage.
    async fn linger_while(&self, is_behind: impl Fn(&Stage) -> bool) {
        let any_is_behind = async || {
            self.hosts.statuses(PORTS[0]).await.iter().flatten().any(|it| is_behind(&it.stage))
        };
        let wait = async {
            while any_is_behind().await {
                sleep(POLL).await;
            }
        };
        _ = timeout(COURTESY, wait).await;
    }

    fn reach(&self, stage: Stage, step: &str) {
        tracing::info!(step, "migrating");
        self.shown.lock().stage = stage;
        self.show_problem(None);
        may_be_interrupted(step);
    }

    fn show_problem(&self, problem: Option<String>) {
        self.shown.lock().problem = problem;
    }
}

fn absence(answers: &[Result<Status, picket_mesh::Error>; 3]) -> Option<String> {
    let (host, error) =
        HostId::ALL.iter().zip(answers).find_map(|(host, it)| Some((host, it.as_ref().err()?)))?;
    Some(format!(
        "waiting for {host} ({error}): install this version there, open the store's two ports to \
         it, and without the package run `picket migrate` there too"
    ))
}
