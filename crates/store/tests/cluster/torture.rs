//! Faults that overlap at random, under a client that keeps swapping the head.
//!
//! `PICKET_TORTURE_SEED` and `PICKET_TORTURE_ROUNDS` make a longer run. A seed fixes the faults and
//! the gaps between them, but not what the processes have done by then.

use std::env;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use axum::Json;
use axum::routing::get;
use etcd_client::{Client, Compare, CompareOp, Txn, TxnOp, TxnOpResponse};
use parking_lot::Mutex;
use picket_config::{HostId, Service};
use picket_log::keys::HEAD;
use picket_store::testimony::{self, Testimony};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tracing::info;

use crate::fixture::{Cluster, eventually, signal};

/// The last head that the client saw acknowledged.
type Acknowledged = Arc<Mutex<u64>>;

/// Swaps each head for the next number, through any member that answers, until it finds one lost.
async fn swap_heads(mut members: [Client; 3], acknowledged: Acknowledged) -> String {
    let mut member = 0;
    loop {
        let head = *acknowledged.lock();
        let next = (head + 1).to_string();
        let swap = Txn::new()
            .when([Compare::value(HEAD, CompareOp::Equal, head.to_string())])
            .and_then([TxnOp::put(HEAD, &*next, None), TxnOp::get(HEAD, None)])
            .or_else([TxnOp::get(HEAD, None)]);
        let answer = timeout(Duration::from_millis(150), members[member].txn(swap)).await;
        let last = answer.ok().and_then(Result::ok).and_then(|txn| txn.op_responses().pop());
        if let Some(TxnOpResponse::Get(found)) = &last {
            let found = found.kvs().first().map(|head| head.value_str().unwrap());
            if found != Some(&next) {
                return format!(
                    "{head} was acknowledged, and {} has {found:?}",
                    HostId::ALL[member]
                );
            }
            *acknowledged.lock() += 1;
        }
        if last.is_none() || head.is_multiple_of(16) {
            member = (member + 1) % 3;
            sleep(Duration::from_millis(5)).await;
        }
    }
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillMember,
    KillHost,
    /// Kills the host, and gives the other two time to commit without it.
    LeaveBehind,
    RestartHost,
    RestartOthers,
    RestartAll,
    FreezeMember,
    FreezeHost,
    /// Starts or thaws the host.
    Resume,
    BackUp,
    /// The round's forgetful host restarts with its backup or with an empty disk.
    Forget,
    /// The same under a living supervisor.
    ForgetUnderSupervisor,
    /// The same while one other host dies and the third starts or thaws.
    ForgetAndChangePartner,
}

const FAULTS: [(Fault, u32); 13] = [
    (Fault::KillMember, 2),
    (Fault::KillHost, 2),
    (Fault::LeaveBehind, 3),
    (Fault::RestartHost, 3),
    (Fault::RestartOthers, 2),
    (Fault::RestartAll, 1),
    (Fault::FreezeMember, 1),
    (Fault::FreezeHost, 2),
    (Fault::Resume, 5),
    (Fault::BackUp, 2),
    (Fault::Forget, 2),
    (Fault::ForgetAndChangePartner, 3),
    (Fault::ForgetUnderSupervisor, 1),
];

/// A stopped member, and perhaps its supervisor. Dropping it thaws them.
struct Frozen {
    pid: Option<u32>,
    _supervisor: Option<mpsc::Sender<()>>,
}

impl Drop for Frozen {
    fn drop(&mut self) {
        signal(self.pid, libc::SIGCONT);
    }
}

/// What the round's forgetful host may still lose. A holder's word can leave it as one of two
/// voters, and then only an operator can replace a disk that no longer holds its member.
#[derive(Clone, Copy)]
enum Loss {
    Any,
    OldDiskOnce,
    Nothing,
}

struct Torture {
    loss: Loss,
    /// Dropped first, since a frozen supervisor cannot end.
    frozen: [Option<Frozen>; 3],
    cluster: Cluster,
    random: StdRng,
    acknowledged: Acknowledged,
}

impl Torture {
    async fn round(&mut self) {
        let forgetful = self.any_host();
        let holder = self.random.random_bool(0.5).then(|| self.any_host());
        if holder.is_some() || self.random.random_bool(0.5) {
            self.cluster.back_up(forgetful).await;
        }
        self.loss = if holder.is_some() { Loss::OldDiskOnce } else { Loss::Any };
        info!(%forgetful, ?holder, "a round begins");
        let mut instances = self.instances(holder);
        for _ in 0..self.random.random_range(4..12) {
            let (fault, _) = *FAULTS.choose_weighted(&mut self.random, |f| f.1).unwrap();
            let host = match fault {
                Fault::Forget | Fault::ForgetUnderSupervisor | Fault::ForgetAndChangePartner => {
                    forgetful
                }
                _ => self.any_host(),
            };
            info!(acknowledged = *self.acknowledged.lock(), "fault: {fault:?} {host}");
            self.inflict(fault, host).await;
            // The longest gaps let an election end, or a holder's word be taken.
            let longest_ms = *[30, 300, 300, 900, 900, 3000].choose(&mut self.random).unwrap();
            sleep(Duration::from_millis(self.random.random_range(0..longest_ms))).await;
        }
        self.heal().await;
        instances.shutdown().await;
    }

    fn any_host(&mut self) -> HostId {
        *HostId::ALL.choose(&mut self.random).unwrap()
    }

    /// Stands in for three instances that outlive every fault, if there is a holder.
    fn instances(&self, holder: Option<HostId>) -> JoinSet<std::io::Result<()>> {
        let serve = |host| {
            let acknowledged = self.acknowledged.clone();
            let account = async move || {
                let held_head = (holder == Some(host)).then(|| acknowledged.lock().to_string());
                Json(Testimony { epoch: 1, witness: true, held_head, active: false })
            };
            let router = axum::Router::new().route(testimony::PATH, get(account));
            let config = self.cluster.config(host);
            picket_mesh::serve(config.listen(Service::NodeMesh), &config.tls().unwrap(), router)
        };
        holder.iter().flat_map(|_| HostId::ALL).map(|host| serve(host).unwrap()).collect()
    }

    async fn inflict(&mut self, fault: Fault, host: HostId) {
        match fault {
            Fault::KillMember => _ = signal(self.pid(host).await, libc::SIGKILL),
            Fault::KillHost => self.kill(host).await,
            Fault::LeaveBehind => {
                self.kill(host).await;
                let _ = timeout(Duration::from_secs(1), self.writes()).await;
            }
            Fault::RestartHost => self.restart(&[host]).await,
            Fault::RestartOthers => self.restart(&host.others()).await,
            Fault::RestartAll => self.restart(&HostId::ALL).await,
            Fault::FreezeMember => self.freeze(host, false).await,
            Fault::FreezeHost => self.freeze(host, true).await,
            Fault::Resume => self.resume(host),
            Fault::BackUp => {
                let was_frozen = self.frozen[host.index()].is_some();
                self.freeze(host, true).await;
                self.cluster.copy_disk(host);
                self.frozen[host.index()].take_if(|_| !was_frozen);
            }
            Fault::Forget => {
                self.kill(host).await;
                self.lose_disk(host);
                self.resume(host);
            }
            Fault::ForgetAndChangePartner => {
                let mut others = host.others();
                others.shuffle(&mut self.random);
                others.sort_by_key(|&other| !self.cluster.runs(other));
                self.kill(host).await;
                self.kill(others[0]).await;
                self.lose_disk(host);
                self.resume(host);
                self.resume(others[1]);
            }
            Fault::ForgetUnderSupervisor => {
                self.freeze(host, true).await;
                self.lose_disk(host);
                signal(self.pid(host).await, libc::SIGKILL);
                self.resume(host);
            }
        }
    }

    async fn pid(&self, host: HostId) -> Option<u32> {
        match &self.frozen[host.index()] {
            Some(frozen) => frozen.pid,
            None => self.cluster.report(host).await?.pid,
        }
    }

    async fn freeze(&mut self, host: HostId, with_supervisor: bool) {
        if self.cluster.runs(host) && self.frozen[host.index()].is_none() {
            let pid = self.pid(host).await;
            let _supervisor = match with_supervisor {
                true => Some(self.cluster.freeze_supervisor(host).await),
                false => None,
            };
            signal(pid, libc::SIGSTOP);
            self.frozen[host.index()] = Some(Frozen { pid, _supervisor });
        }
    }

    async fn kill(&mut self, host: HostId) {
        if self.cluster.runs(host) {
            if let Some(frozen) = self.frozen[host.index()].take() {
                signal(frozen.pid, libc::SIGKILL);
            }
            self.cluster.kill_host(host).await;
        }
    }

    async fn restart(&mut self, hosts: &[HostId]) {
        for &host in hosts {
            self.kill(host).await;
        }
        hosts.iter().for_each(|&host| self.resume(host));
    }

    fn resume(&mut self, host: HostId) {
        self.frozen[host.index()] = None;
        if !self.cluster.runs(host) {
            self.cluster.start(host);
        }
    }

    fn lose_disk(&mut self, host: HostId) {
        match self.loss {
            Loss::Any if self.random.random_bool(0.4) => {
                self.cluster.wipe(host);
                std::fs::create_dir_all(self.cluster.config(host).store_dir()).unwrap();
            }
            Loss::Any => self.cluster.restore(host),
            Loss::OldDiskOnce => {
                self.cluster.restore(host);
                self.loss = Loss::Nothing;
            }
            Loss::Nothing => {}
        }
    }

    /// Waits until a write that was sent after this call is acknowledged.
    async fn writes(&self) {
        let head = *self.acknowledged.lock();
        eventually("a write", async || (*self.acknowledged.lock() > head + 1).then_some(())).await;
    }

    /// Ends every fault. Three voters must return, go on from the last acknowledged head, and agree.
    async fn heal(&mut self) {
        info!("healing");
        HostId::ALL.into_iter().for_each(|host| self.resume(host));
        let began = Instant::now();
        self.writes().await;
        info!("writes resumed after {:.1?}", began.elapsed());
        let states = eventually("three whole members", async || self.states().await).await;
        info!("whole after {:.1?}", began.elapsed());
        assert!(states.iter().all(|state| *state == states[0]), "they differ: {states:?}");
    }

    /// Each member's head at one revision, once all three vote and none is about to be removed.
    async fn states(&self) -> Option<Vec<(u32, Vec<u8>)>> {
        let evicts = |host| self.cluster.config(host).store_dir().join("evict").exists();
        (!HostId::ALL.into_iter().any(evicts)).then_some(())?;
        let (mut states, mut revision) = (Vec::new(), 0);
        for host in HostId::ALL {
            self.cluster.report(host).await.filter(|report| report.is_healthy())?;
            let mut client = self.cluster.client(host).await;
            let at_revision = etcd_client::GetOptions::new().with_revision(revision);
            let found = client.get(HEAD, Some(at_revision)).await.ok()?;
            revision = found.kvs()[0].mod_revision();
            let list = client.member_list().await.ok()?;
            (list.members().iter().filter(|m| !m.is_learner()).count() == 3).then_some(())?;
            states
                .push((client.hash_kv(revision).await.ok()?.hash(), found.kvs()[0].value().into()));
        }
        Some(states)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
async fn overlapping_faults_lose_no_acknowledged_write_and_three_voters_return() {
    let setting = |name, default| env::var(name).map_or(default, |text| text.parse().unwrap());
    let (seed, rounds) = (setting("PICKET_TORTURE_SEED", 1), setting("PICKET_TORTURE_ROUNDS", 1));
    let cluster = Cluster::new().found().await;
    cluster.write(HostId::ALL[0], "0").await;
    for host in HostId::ALL {
        cluster.back_up(host).await;
    }
    let [a, b, c] = HostId::ALL.map(|host| cluster.client(host));
    let acknowledged = Acknowledged::default();
    let client = tokio::spawn(swap_heads(tokio::join!(a, b, c).into(), acknowledged.clone()));
    let (random, frozen) = (StdRng::seed_from_u64(seed), [None, None, None]);
    let mut torture = Torture { loss: Loss::Any, cluster, random, acknowledged, frozen };
    let run = async {
        for _ in 0..rounds {
            torture.round().await;
        }
    };
    tokio::select! {
        () = run => {}
        lost = client => panic!("{}", lost.unwrap()),
    }
}
