//! The operator's side of a change of members. Nothing changes before the one request to the store's leader,
//! and the store needs nothing more after it.

use std::cell::OnceCell;
use std::ffi::OsStr;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use clap::Parser;
use picket_config::{Config, HostId, Machine, MemberConfig, MemberId, Members, Service, newcomer};
use picket_kv::{Address, Change, Roster, Seat};
use picket_mesh::{Client, Error};
use picket_store::{Refusal, Report, Wish};
use tokio::runtime::Runtime;

use super::Issuing;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const LEADER_WITHIN: Duration = Duration::from_secs(15);

pub struct Changer<'a> {
    config: &'a Config,
    member: MemberConfig,
    client: Client,
    runtime: Runtime,
    /// The machine to be replaced, once it has failed to answer. Each further call would cost seconds.
    gone: OnceCell<Seat>,
}

impl<'a> Changer<'a> {
    pub fn new(config: &'a Config) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(Self {
            config,
            member: config.member(),
            client: Client::new(&config.tls()?),
            runtime,
            gone: OnceCell::new(),
        })
    }

    /// Asks every member, and so learns the latest roster.
    pub fn survey(&self) -> Vec<(MemberId, Result<Report, Error>)> {
        self.runtime.block_on(picket_store::reports_without(
            &self.member,
            &self.client,
            self.gone.get(),
        ))
    }

    fn roster(&self) -> Roster {
        self.member.machines.roster()
    }

    /// Adds two arbiters, or replaces one machine.
    pub(super) fn bring_in(&self, machines: &[Machine], issuing: &Issuing) -> Result<()> {
        ensure!(
            machines[0].id != self.member.id,
            "this machine is {}; run this on a host that stays",
            self.member.id
        );
        let (reports, roster) = (self.survey(), self.roster());
        if reports.iter().any(|(id, report)| *id == machines[0].id && report.is_err()) {
            roster.seat(machines[0].id).map(|old| self.gone.set(old.clone()));
        }
        let folder = |id: MemberId| issuing.out.join(id.to_string());
        let seat = |machine: &Machine| {
            let (next, path) =
                (roster.successor(machine.clone()), folder(machine.id).join("picket.toml"));
            if !path.exists() {
                return Ok(next);
            }
            let written = MemberConfig::load(&path)?.seat();
            let seat = Seat { generation: written.generation, ..next.clone() };
            ensure!(
                written.machine.address == machine.address
                    && (seat == next || roster.seats.contains(&seat)),
                "{} is from another change; give another --out",
                folder(machine.id).display()
            );
            Ok(seat)
        };
        let seats = machines.iter().map(seat).collect::<Result<Vec<_>>>()?;
        let is_begun = |it: &Roster| seats.iter().all(|seat| it.seats.contains(seat));
        if !is_begun(&roster) {
            let change = change_for(&self.member, &seats)?;
            let after = self.member.machines.with(&seats)?;
            let ids = Vec::from_iter(machines.iter().map(|it| it.id));
            self.ask(&change, true, is_begun)?;
            self.ensure_spare(&ids, &self.survey())?;
            after.warning().inspect(|warning| println!("Warning: after this change, {warning}."));
            for seat @ Seat { machine: Machine { id, address, .. }, .. } in &seats {
                if !folder(*id).join("picket.toml").exists() {
                    newcomer::write(
                        self.config,
                        &after,
                        seat,
                        &issuing.authority_key,
                        &folder(*id),
                    )?;
                }
                let also = HostId::of(*id).map_or("", |_| " and `picket node`");
                println!(
                    "Copy {} to /etc/picket on {address}, and start `picket store`{also} there.",
                    folder(*id).display()
                );
            }
            let after = MemberConfig { machines: after, ..self.member.clone() };
            self.await_newcomers(&after, &seats)?;
            self.await_links(&after, &ids)?;
            self.await_newcomers(&after, &seats)?;
            // The machine that was gone may have returned meanwhile.
            let all = self.runtime.block_on(picket_store::reports(&self.member, &self.client));
            self.ensure_spare(&ids, &all)?;
            if let Some(host) = HostId::of(seats[0].machine.id) {
                self.relieve(host)
                    .with_context(|| format!("{host} is active, and cannot hand over"))?;
            }
            self.ask(&change, false, is_begun)?;
        }
        seats.iter().for_each(|it| self.member.machines.forget(&it.machine.address));
        self.await_end(&seats)?;
        for Seat { machine: Machine { id, address, .. }, .. } in &seats {
            println!("{id} is now the machine at {address}. Delete {}.", folder(*id).display());
        }
        Ok(())
    }

    pub fn remove_arbiters(&self) -> Result<()> {
        self.survey();
        let is_begun = |it: &Roster| it.goal.members() == Members::THREE;
        if !is_begun(&self.roster()) {
            self.ensure_spare(&MemberId::ARBITERS, &self.survey())?;
            self.ask(&Change::RemoveArbiters, false, is_begun)?;
        }
        self.await_end(&[])?;
        println!("The cluster has no arbiters.");
        Ok(())
    }

    /// Asks the leader until the change `is_begun`, or in a trial until the leader would take it.
    fn ask(
        &self,
        change: &Change,
        is_trial: bool,
        is_begun: impl Fn(&Roster) -> bool,
    ) -> Result<()> {
        let (began, wish) = (Instant::now(), Wish { change: change.clone(), is_trial });
        let mut refusal = Refusal::NoLeader;
        loop {
            let reports = self.survey();
            // An earlier request may have been taken after all.
            if is_begun(&self.roster()) {
                return Ok(());
            } else if refusal != Refusal::NoLeader {
                bail!("nothing was changed: {refusal}");
            }
            ensure!(
                began.elapsed() < LEADER_WITHIN,
                "{refusal}; see `picket store status`, and run this again"
            );
            let leads = |report: &Result<Report, _>| report.as_ref().is_ok_and(Report::is_leader);
            for (leader, _) in reports.iter().filter(|(_, report)| leads(report)) {
                let asked =
                    picket_store::ask_for_change(&self.member, &self.client, *leader, &wish);
                match self.runtime.block_on(asked) {
                    Ok(Ok(())) if is_trial => return Ok(()),
                    Ok(Err(reason)) => refusal = reason,
                    _ => {}
                }
            }
            sleep(LOOK_EVERY);
        }
    }

    /// What a host's instance says of itself, if it answers.
    fn instance(&self, host: HostId) -> Option<picket_api::proto::picket::Host> {
        let port = self.member.address(host.into(), Service::NodeMesh);
        self.runtime.block_on(self.client.get_json(port, picket_api::HOST_PATH, ANSWER_WITHIN)).ok()
    }

    /// The store's leader guards the quorum, and knows nothing of the history. A host may take hours to copy that,
    /// and no machine that runs may go meanwhile.
    fn ensure_spare(
        &self,
        leaving: &[MemberId],
        reports: &[(MemberId, Result<Report, Error>)],
    ) -> Result<()> {
        let roster = self.roster();
        // A newcomer may already answer at the same address.
        let runs = |(id, report): &(MemberId, Result<Report, Error>)| {
            let old = roster.seat(*id).filter(|_| leaving.contains(id));
            old.zip(report.as_ref().ok()).is_some_and(|(old, it)| it.generation == old.generation)
        };
        if !reports.iter().any(runs) {
            return Ok(());
        }
        // What a silent host lacks is on the other hosts and on both arbiters, of which one can be spared.
        let is_one_arbiter = matches!(leaving, [id] if HostId::of(*id).is_none());
        for host in HostId::ALL.into_iter().filter(|it| !leaving.contains(&(*it).into())) {
            let is_lacking =
                self.instance(host).map_or(!is_one_arbiter, |it| it.protects == Some(false));
            ensure!(
                !is_lacking,
                "nothing was changed: {host} is not ready, or may lack some of the history. Wait \
                 until `picket status` says that it is safe"
            );
        }
        Ok(())
    }

    /// Has `host` hand over if it is active, which costs less than the lapse of its lease would.
    fn relieve(&self, host: HostId) -> Result<()> {
        if self.instance(host).is_none_or(|it| it.role != "active") {
            return Ok(());
        }
        let words = ["picket", "handover", "--config"].map(OsStr::new).into_iter();
        let crate::Command::Operator(handover) =
            crate::Command::parse_from(words.chain([self.config.path.as_os_str()]))
        else {
            unreachable!("it is an operator's command");
        };
        picket_api::cli::run(handover)
    }

    /// A mistyped address must not cost the cluster a member.
    fn await_newcomers(&self, after: &MemberConfig, seats: &[Seat]) -> Result<()> {
        let client = Client::new(&after.tls()?);
        let ask = |at: &Address| self.runtime.block_on(picket_store::report_at(after, &client, at));
        await_fitness(seats, ask, || self.survey())
    }

    /// Nor must a firewall, on either side, that keeps a newcomer from another, or from a member that stays.
    fn await_links(&self, after: &MemberConfig, new: &[MemberId]) -> Result<()> {
        let client = Client::new(&after.tls()?);
        let obstacle = |pair: [MemberId; 2]| {
            let [from, mut to] = pair.map(|id| after.address(id, Service::StorePeer));
            if pair[1] == after.id {
                // No other machine reaches this one where it binds.
                to.address = after.machines.address_of(after.id);
            }
            let asked = picket_store::can_dial(after, &client, &from.address, &to.address);
            match self.runtime.block_on(asked) {
                Ok(true) => None,
                Ok(false) => Some(format!("{to} to be open to {}", from.address)),
                Err(error) => Some(format!("{}: {error}", pair[0])),
            }
        };
        wait(|| Ok(needed_links(&self.survey(), new).into_iter().find_map(obstacle)))
    }

    fn await_end(&self, seats: &[Seat]) -> Result<()> {
        wait(|| {
            let (reports, roster) = (self.survey(), self.roster());
            ensure!(
                seats.iter().all(|it| roster.seats.contains(it)),
                "another command has undone this change"
            );
            let is_new = |id: &MemberId| seats.iter().any(|it| it.machine.id == *id);
            let lagging =
                reports.iter().filter(|(id, _)| is_new(id)).find_map(|(id, report)| match report {
                    Ok(report) if report.is_healthy() && report.cut_from.count() == 0 => None,
                    Ok(report) if report.is_lasting => Some(format!("{id}, which is {report}")),
                    Ok(_) => Some(format!("{id} to catch up")),
                    Err(error) => Some(format!("{id}: {error}")),
                });
            Ok(lagging.or(roster.unfinished().map(|change| format!("the store: {change}"))))
        })
    }
}

/// Returns once the machine of each seat says, if `ask`ed, that it could join the members of the latest `survey`.
fn await_fitness(
    seats: &[Seat],
    ask: impl Fn(&Address) -> Result<Report, Error>,
    survey: impl Fn() -> Vec<(MemberId, Result<Report, Error>)>,
) -> Result<()> {
    let obstacle = |Seat { machine: Machine { id, address, .. }, generation }: &Seat| {
        let why = match ask(address) {
            Ok(report) if report.generation != *generation => ", in place of the old one".into(),
            Ok(report) => {
                // It may answer at the old machine's address, and the others may have been upgraded.
                let others = survey().into_iter().filter(|(other, _)| other != id);
                let others = Vec::from_iter(others.filter_map(|(_, it)| it.ok()));
                format!(", which {}", unfitness(&report, &others)?)
            }
            Err(error) => format!(": {error}"),
        };
        Some(format!("the new {id}{why}"))
    };
    wait(|| Ok(seats.iter().find_map(obstacle)))
}

/// Why a newcomer could not join these `members`. Their program may have raised the format level.
fn unfitness(newcomer: &Report, members: &[Report]) -> Option<String> {
    let least = members.iter().filter(|it| may_listen(it)).map(|it| it.reads_level).min();
    if Some(newcomer.reads_level) < least {
        return Some("runs an older release than the other machines; upgrade it".into());
    }
    newcomer.status.is_none().then(|| format!("is {newcomer}"))
}

/// Who must be able to dial whom, for the `new` members to join those in the `survey`.
fn needed_links(
    survey: &[(MemberId, Result<Report, Error>)],
    new: &[MemberId],
) -> Vec<[MemberId; 2]> {
    let staying =
        survey.iter().filter(|(id, it)| it.as_ref().is_ok_and(may_listen) && !new.contains(id));
    let all = staying.map(|(id, _)| *id).chain(new.iter().copied());
    let pairs = all.flat_map(|one| new.iter().flat_map(move |&it| [[one, it], [it, one]]));
    pairs.filter(|[from, to]| from != to).collect()
}

/// A member that has failed answers for itself, but has closed its port to the others.
fn may_listen(member: &Report) -> bool {
    member.problem.is_none() && member.contradicted_by.is_none()
}

fn change_for(config: &MemberConfig, seats: &[Seat]) -> Result<Change> {
    let goal = config.machines.roster().goal.members();
    let (change, flag) = match seats {
        [fourth, fifth] => {
            ensure!(
                goal == Members::THREE,
                "the cluster has arbiters; `picket members replace` replaces one"
            );
            (Change::AddArbiters([fourth.clone(), fifth.clone()]), "--zones")
        }
        _ => {
            ensure!(
                goal.contains(seats[0].machine.id),
                "the cluster has no arbiters; `picket members add-arbiters` adds them"
            );
            (Change::Replace(seats[0].clone()), "--zone")
        }
    };
    ensure!(
        seats[0].machine.zone.is_some() || config.machines.iter().all(|it| it.zone.is_none()),
        "give {flag}, since the other machines have zones"
    );
    Ok(change)
}

/// Returns once nothing is `awaited`, and says what is whenever that changes.
fn wait(mut awaited: impl FnMut() -> Result<Option<String>>) -> Result<()> {
    let mut said = String::new();
    while let Some(what) = awaited()? {
        if what != said {
            println!("Waiting for {what}.");
        }
        said = what;
        sleep(LOOK_EVERY);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use picket_format::Level;
    use picket_kv::{Phase, Revision, Status};

    use super::*;

    fn reading(reads_level: Level) -> Report {
        Report { reads_level, ..Report::default() }
    }

    #[test]
    fn a_newcomer_is_awaited_until_it_reads_what_every_member_that_runs_reads() {
        let is_too_old = |members: &[Report]| {
            unfitness(&reading(Level::TWO), members).unwrap().contains("older release")
        };
        let failed = Report { problem: Some("it is too new".into()), ..reading(Level::TWO) };
        assert!(is_too_old(&[reading(Level::NEWEST), failed]));
        assert!(!is_too_old(&[reading(Level::NEWEST), reading(Level::TWO)]));
    }

    fn loaded(id: MemberId) -> Status {
        Status {
            id,
            version: String::new(),
            phase: Phase::Whole,
            waiting: None,
            term: 0,
            leader: None,
            revision: Revision(0),
            is_lagging: false,
            size_bytes: 0,
            quota_bytes: 0,
            is_full: false,
            sync_ms: 0,
            hears: Vec::new(),
            pact_with: None,
            vouches_for: Vec::new(),
            differs_from: Vec::new(),
        }
    }

    /// The others are upgraded at the second look, by which it has loaded its disk. It is upgraded at the third.
    #[test]
    fn a_newcomer_at_the_old_address_is_awaited_if_the_others_are_upgraded_meanwhile() {
        let (ids, looks) = (HostId::ALL.map(MemberId::from), Cell::new(0));
        let upgraded_at =
            |look| reading(if looks.get() < look { Level::TWO } else { Level::NEWEST });
        let newcomer =
            || Report { status: (looks.get() > 1).then(|| loaded(ids[2])), ..upgraded_at(3) };
        let ask = |_: &Address| {
            looks.set(looks.get() + 1);
            Ok(newcomer())
        };
        let survey = || {
            Vec::from_iter(
                ids.into_iter().zip([upgraded_at(2), upgraded_at(2), newcomer()].map(Ok)),
            )
        };
        let machine =
            Machine { id: ids[2], address: Address::Ip([192, 0, 2, 3].into()), zone: None };
        await_fitness(&[Seat { machine, generation: Default::default() }], ask, survey).unwrap();
        assert_eq!(looks.get(), 3);
    }

    #[test]
    fn no_link_is_awaited_to_a_member_that_has_failed() {
        let full = Report { problem: Some("No space left on device".into()), ..Report::default() };
        let [sound, failed, new] = MemberId::ALL;
        let survey = [(sound, Ok(Report::default())), (failed, Ok(full))];
        assert_eq!(needed_links(&survey, &[new]), [[sound, new], [new, sound]]);
    }
}
