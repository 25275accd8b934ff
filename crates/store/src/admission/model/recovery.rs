//! What a cluster comes to once faults stop and every host answers.

use super::cluster::{Cluster, HOSTS, PAIRS, others};
use super::raft::{Applied, Content, Disk};
use super::supervisor::Supervisors;
use crate::admission::{Step, Waiting};
use crate::custody::Trust;

/// Far more steps than any recovery takes.
const PATIENCE: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    LostWrite,
    /// It neither becomes whole, nor ends in a wait that the manual lists.
    EndlessWait,
}

pub fn failure(supervisors: Supervisors, cluster: &Cluster) -> Option<Failure> {
    let end = settle(supervisors, cluster);
    if end.lost_a_write {
        return Some(Failure::LostWrite);
    }
    let is_whole = HOSTS.iter().any(|&l| others(l).iter().all(|&f| end.quorum(l, f).is_some()));
    let waits = |host: usize, why| {
        end.hosts[host].running().is_none() && supervisors.verdict(&end, host) == Step::Wait(why)
    };
    let is_one_of_two = |host: usize| {
        let mut views = end.disks().flat_map(|disk| [disk.applied(), Applied::of(&disk.entries)]);
        views.any(|view| view.voters.len() == 2 && view.votes(host))
    };
    // The most advanced log cannot lead: it has its own promotion, and does not know that it committed.
    let is_ahead = |learner: &Disk| {
        let votes = |view: Applied| view.voters.has(learner.id);
        let is_pending = votes(Applied::of(&learner.entries)) && !votes(learner.applied());
        is_pending && end.disks().all(|disk| disk.end() <= learner.end())
    };
    let is_listed = |host| {
        waits(host, Waiting::EmptyDisk) && is_one_of_two(host)
            || waits(host, Waiting::TwoForgot) && end.spent.forgettings > 1
            || waits(host, Waiting::HeldBack)
                && end.forgetful.is_some()
                && end.disks().any(is_ahead)
            || waits(host, Waiting::HeldBack) && end.disks().any(Disk::led_past_its_removal)
    };
    (!is_whole && !HOSTS.into_iter().any(is_listed)).then_some(Failure::EndlessWait)
}

fn settle(supervisors: Supervisors, cluster: &Cluster) -> Cluster {
    let mut cluster = Cluster { heard: None, ..cluster.clone() };
    for turn in 0..PATIENCE {
        let hosts = HOSTS.map(|host| (host + turn) % 3);
        let Some(next) = step(supervisors, &cluster, hosts) else { break };
        cluster = next;
    }
    cluster
}

/// The quickest thing that can happen next. The hosts take turns at going first.
fn step(supervisors: Supervisors, cluster: &Cluster, hosts: [usize; 3]) -> Option<Cluster> {
    let any = |act: &dyn Fn(usize) -> Option<Cluster>| hosts.into_iter().find_map(act);
    let quorum = || hosts.into_iter().find_map(|idle| cluster.quorum_without(idle));
    let first_entry = |host| {
        cluster.leader(host).filter(|disk| disk.end().term < disk.term.into())?;
        cluster.append(host, Content::Blank)
    };
    let decide = |host: usize| {
        quorum().is_none().then_some(())?;
        supervisors.obey(cluster, host, supervisors.verdict(cluster, host))
    };
    let elect = || {
        let term = cluster.running().map(|disk| disk.term).max()?;
        quorum().is_none_or(|leader| leader.term < term).then_some(())?;
        let mut next = cluster.clone();
        next.hosts.iter_mut().for_each(|host| host.hear_of(term));
        PAIRS.into_iter().find_map(|(candidate, voter)| next.elect(candidate, voter))
    };
    any(&|host| supervisors.launch(cluster, host))
        .or_else(|| any(&|host| leave_quarantine(cluster, host)))
        .or_else(|| any(&first_entry))
        .or_else(|| PAIRS.into_iter().find_map(|(leader, to)| cluster.replicate(leader, to)))
        .or_else(|| any(&|host| supervisors.evict(cluster, host)))
        .or_else(|| any(&|host| supervisors.beside_quorum(cluster, host)))
        .or_else(|| any(&|host| supervisors.promote(cluster, host)))
        .or_else(|| any(&decide))
        .or_else(elect)
}

/// A quarantine ends early if the absent member answers, or the partner does not.
fn leave_quarantine(cluster: &Cluster, host: usize) -> Option<Cluster> {
    let absent = usize::from(cluster.hosts[host].shuns?);
    let runs = |host: usize| cluster.hosts[host].running().is_some();
    (runs(absent) || !runs(3 - host - absent)).then_some(())?;
    let mut next = cluster.clone();
    next.hosts[host].stop(Trust::Unvouched);
    Some(next)
}
