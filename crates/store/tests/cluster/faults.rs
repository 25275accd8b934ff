//! Faults that overlap at random. A seed fixes them and their gaps, but not what the processes have
//! done by then.

use std::fs;
use std::time::Duration;

use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP};
use picket_config::HostId;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use tokio::time::sleep;

use crate::fixture::{ALL, Cluster};

#[derive(Clone, Copy, Debug)]
enum Fault {
    KillMember,
    KillHost,
    /// Kills the host, and gives the other two time to commit without it.
    LeaveBehind,
    /// A clean stop, with its goodbye.
    ShutDown,
    RestartHost,
    RestartOthers,
    RestartAll,
    FreezeMember,
    FreezeHost,
    /// Starts or thaws the host.
    Resume,
    /// This and the rest strike the round's one forgetful host.
    BackUp,
    /// It restarts with its backup, an empty disk or a flipped bit.
    Forget,
    /// The same under a living parent.
    ForgetUnderParent,
    /// The same after a goodbye.
    ForgetAfterGoodbye,
    /// The same while one other host dies and the third starts or thaws.
    ForgetAndChangePartner,
}

const FAULTS: [(Fault, u32); 15] = [
    (Fault::KillMember, 2),
    (Fault::KillHost, 2),
    (Fault::LeaveBehind, 3),
    (Fault::ShutDown, 2),
    (Fault::RestartHost, 3),
    (Fault::RestartOthers, 2),
    (Fault::RestartAll, 1),
    (Fault::FreezeMember, 1),
    (Fault::FreezeHost, 2),
    (Fault::Resume, 5),
    (Fault::BackUp, 2),
    (Fault::Forget, 2),
    (Fault::ForgetUnderParent, 2),
    (Fault::ForgetAfterGoodbye, 2),
    (Fault::ForgetAndChangePartner, 3),
];

/// One round, after which every host runs again.
pub async fn overlap_faults(cluster: &mut Cluster, rng: &mut StdRng) {
    let forgetful = *ALL.choose(rng).unwrap();
    cluster.back_up(forgetful);
    let mut round = Round { cluster, rng, forgetful };
    for _ in 0..round.rng.random_range(4..12) {
        let (fault, _) = *FAULTS.choose_weighted(round.rng, |(_, weight)| *weight).unwrap();
        let host = *ALL.choose(round.rng).unwrap();
        println!("{fault:?}, with {host} drawn and {forgetful} forgetful");
        round.inflict(fault, host).await;
        round.pause().await;
    }
    let mut hosts = ALL;
    hosts.shuffle(round.rng);
    for host in hosts {
        round.resume(host);
        round.pause().await;
    }
}

struct Round<'a> {
    cluster: &'a mut Cluster,
    rng: &'a mut StdRng,
    forgetful: HostId,
}

impl Round<'_> {
    async fn inflict(&mut self, fault: Fault, host: HostId) {
        let forgetful = self.forgetful;
        match fault {
            Fault::KillMember => self.cluster.signal_member(host, SIGKILL),
            Fault::KillHost => self.kill(host).await,
            Fault::LeaveBehind => {
                self.kill(host).await;
                sleep(Duration::from_millis(300)).await;
            }
            Fault::ShutDown => self.shut_down(host).await,
            Fault::RestartHost => self.restart(&[host]).await,
            Fault::RestartOthers => self.restart(&host.others()).await,
            Fault::RestartAll => self.restart(&ALL).await,
            Fault::FreezeMember => self.cluster.signal_member(host, SIGSTOP),
            Fault::FreezeHost => self.cluster.signal(host, SIGSTOP),
            Fault::Resume => self.resume(host),
            Fault::BackUp => self.cluster.back_up(forgetful),
            Fault::Forget => {
                self.kill(forgetful).await;
                self.forget();
            }
            Fault::ForgetUnderParent => {
                self.cluster.signal(forgetful, SIGSTOP);
                self.cluster.signal_member(forgetful, SIGKILL);
                self.forget();
            }
            Fault::ForgetAfterGoodbye => {
                self.shut_down(forgetful).await;
                self.forget();
            }
            Fault::ForgetAndChangePartner => {
                let mut others = forgetful.others();
                others.shuffle(self.rng);
                others.sort_by_key(|other| self.cluster.parent(*other).is_none());
                self.kill(forgetful).await;
                self.kill(others[0]).await;
                self.forget();
                self.resume(others[1]);
            }
        }
    }

    /// The longest let an election end.
    async fn pause(&mut self) {
        let longest_ms = *[30, 30, 100, 300, 500].choose(self.rng).unwrap();
        sleep(Duration::from_millis(self.rng.random_range(0..longest_ms))).await;
    }

    async fn kill(&mut self, host: HostId) {
        if self.cluster.parent(host).is_some() {
            self.cluster.kill_host(host).await;
        }
    }

    async fn shut_down(&mut self, host: HostId) {
        if self.cluster.parent(host).is_some() {
            self.cluster.signal(host, SIGCONT);
            self.cluster.stop(host).await;
        }
    }

    async fn restart(&mut self, hosts: &[HostId]) {
        for host in hosts {
            self.kill(*host).await;
        }
        hosts.iter().for_each(|host| self.cluster.start(*host));
    }

    fn resume(&mut self, host: HostId) {
        match self.cluster.parent(host) {
            Some(_) => self.cluster.signal(host, SIGCONT),
            None => self.cluster.start(host),
        }
    }

    fn forget(&mut self) {
        let (host, place) = (self.forgetful, self.rng.random::<u32>() as usize);
        let store = self.cluster.config(host).store_dir();
        match self.rng.random_range(0..10) {
            0..6 => self.cluster.restore(host),
            6..8 => self.cluster.wipe(host),
            _ => {
                if let Ok(mut image) = fs::read(store.join("raft/image")) {
                    let place = place % image.len();
                    image[place] ^= 1;
                    fs::write(store.join("raft/image"), image).unwrap();
                }
            }
        }
        self.resume(host);
    }
}
