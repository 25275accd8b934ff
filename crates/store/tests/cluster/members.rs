//! Changes of members that are refused or interrupted, and machines that return with an old list.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::IpAddr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use picket_config::{HostId, Machine, MemberConfig, MemberId, newcomer};
use picket_kv::{Change, LEVEL_KEY, Roster, Seat};
use picket_store::Wish;

use crate::fixture::{ALL, Cluster, eventually, picket, put, spawn};

const FIRST: HostId = ALL[0];

/// A process that ends with the test.
pub struct Running(pub Child);

impl Drop for Running {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Cluster {
    async fn at_level_two() -> Self {
        let cluster = Self::running().await;
        cluster.commit(FIRST, put(LEVEL_KEY, "2")).await;
        cluster
    }

    fn beside(&self, name: &str) -> PathBuf {
        self.config(FIRST).path.ancestors().nth(2).unwrap().join(name)
    }

    fn spare(&self, last: u8) -> IpAddr {
        let IpAddr::V4(first) = self.config(FIRST).ip(FIRST) else { unreachable!("it is IPv4") };
        let [a, b, c, _] = first.octets();
        [a, b, c, last].into()
    }

    fn members(&self, line: &str) -> Command {
        let mut command = Command::new(picket());
        command.arg("members").args(line.split_whitespace());
        command.current_dir(self.beside("")).env("PICKET_CONFIG", &self.config(FIRST).path);
        command
    }

    #[track_caller]
    fn refuses(&self, line: &str, reason: &str) {
        let output = self.members(line).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains(reason), "{line}: {said}");
    }

    fn start_new(&self, folder: &str) -> Running {
        let (folder, mut store) = (self.beside(folder), Command::new(picket()));
        Running(spawn(store.arg("store"), &folder.join("picket.toml"), &folder.join("log")))
    }

    /// Writes the folder of the next machine for a seat, named by the last part of its address.
    async fn prepare(&self, id: MemberId, last: u8) -> Seat {
        let seat = self.roster().await.successor(Machine::new(id, self.spare(last).into(), None));
        let (config, key) = (self.config(FIRST), self.beside("ca.key"));
        let after = config.cluster.machines().with(std::slice::from_ref(&seat)).unwrap();
        newcomer::write(config, &after, &seat, &key, &self.beside(&last.to_string())).unwrap();
        seat
    }

    async fn survey(&self) -> Vec<Option<picket_store::Report>> {
        let reports = picket_store::reports(&self.config(FIRST).member(), &self.mesh).await;
        reports.into_iter().map(|(_, report)| report.ok()).collect()
    }

    async fn roster(&self) -> Roster {
        self.survey().await;
        self.config(FIRST).cluster.machines().roster()
    }

    /// Returns the leader's report, once no change is under way and every member is well.
    async fn settled(&self) -> picket_store::Report {
        eventually("the members", async || {
            let (reports, roster) = (self.survey().await, self.roster().await);
            let reports: Vec<_> = reports.into_iter().collect::<Option<_>>()?;
            let is_well = reports.iter().all(|it| it.is_healthy()) && roster.is_settled();
            reports.into_iter().find(|it| is_well && it.is_leader())
        })
        .await
    }
}

fn issuing(out: &str) -> String {
    format!("--authority-key ca.key --out {out}")
}

#[tokio::test]
async fn each_mistake_and_each_risk_is_refused_before_anything_is_written() {
    let mut cluster = Cluster::running().await;
    let (flags, [taken, spare, other]) = (issuing("new"), [1, 4, 5].map(|it| cluster.spare(it)));
    cluster.refuses(&format!("replace host-2 {spare} {flags}"), "picket upgrade stopped");
    cluster.commit(FIRST, put(LEVEL_KEY, "2")).await;
    for (line, reason) in [
        (format!("replace host-2 {taken} {flags}"), "each machine needs its own"),
        (format!("replace host-2 {spare}:9740 {flags}"), "no scheme, port"),
        (format!("replace host-4 {spare} {flags}"), "a member is host-1"),
        (format!("replace arbiter-4 {spare} {flags}"), "has no arbiters"),
        (
            format!("add-arbiters {spare},{other} --authority-key host-1/host.key --out new"),
            "not this cluster's",
        ),
        (format!("replace host-1 {spare} {flags}"), "on a host that stays"),
        // No instance runs here, so nothing shows that the other hosts have the history.
        (format!("replace 2 {spare} {flags}"), "may lack some of the history"),
        (format!("add-arbiters {spare} {flags}"), "two addresses"),
        (format!("add-arbiters {spare},{spare} {flags}"), "listed twice"),
    ] {
        cluster.refuses(&line, reason);
    }
    cluster.kill_host(ALL[2]).await;
    for line in
        [format!("replace host-2 {spare} {flags}"), format!("add-arbiters {spare},{other} {flags}")]
    {
        cluster.refuses(&line, "would risk the quorum, since host-3");
    }
    assert_eq!(fs::read_dir(cluster.beside("new")).unwrap().count(), 0);
    assert_eq!(cluster.roster().await.voters.version, 0);
}

#[tokio::test]
async fn a_newcomer_founds_no_store_and_gets_no_seat_while_its_port_is_closed() {
    let mut cluster = Cluster::at_level_two().await;
    cluster.kill_host(ALL[2]).await;
    let line = format!("replace host-3 {} {}", cluster.spare(4), issuing("new"));
    let mut command = Running(cluster.members(&line).stdout(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(command.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|it| it.starts_with("Copy")));

    let path = cluster.beside("new/host-3/picket.toml");
    let settings = fs::read_to_string(&path).unwrap();
    fs::write(&path, settings.replace("\n[ports]\n", "\n[ports]\nstore_peer = 9799\n")).unwrap();
    let _store = cluster.start_new("new/host-3");
    let outcome = said.find(|it| !it.starts_with("Waiting for the new host-3")).unwrap();
    assert!(outcome.contains(":9740 to be open to"), "{outcome}");
    assert_eq!(cluster.roster().await.voters.version, 0);

    let init = Command::new(picket()).args(["store", "init"]).env("PICKET_CONFIG", path).output();
    assert!(String::from_utf8_lossy(&init.unwrap().stderr).contains("has a store already"));
}

#[tokio::test]
async fn a_host_from_before_both_others_were_replaced_finds_the_new_ones_and_the_old_ones_stop() {
    put_back_the_last_of_the_first_hosts(false).await;
}

#[tokio::test]
async fn so_it_does_if_the_old_ones_start_with_it() {
    put_back_the_last_of_the_first_hosts(true).await;
}

async fn put_back_the_last_of_the_first_hosts(start_together: bool) {
    let mut cluster = Cluster::at_level_two().await;
    cluster.back_up(FIRST);
    let mut running = Vec::new();
    for (host, last) in FIRST.others().into_iter().zip([4, 5]) {
        cluster.kill_host(host).await;
        let line = format!("replace {host} {} {}", cluster.spare(last), issuing("new"));
        let (before, interrupted) =
            (cluster.roster().await, Running(cluster.members(&line).spawn().unwrap()));
        eventually("its folder", async || {
            cluster.beside(&format!("new/{host}")).exists().then_some(())
        })
        .await;
        drop(interrupted);
        assert_eq!(cluster.roster().await, before);
        running.push(cluster.start_new(&format!("new/{host}")));
        (0..2).for_each(|_| assert!(cluster.members(&line).status().unwrap().success()));
        assert_eq!(cluster.roster().await.voters.version, before.voters.version + 2);
    }
    cluster.write(FIRST, "new").await;

    cluster.kill_host(FIRST).await;
    fs::remove_dir_all(&cluster.config(FIRST).data_dir).unwrap();
    fs::remove_dir_all(cluster.config(FIRST).path.with_file_name("learned")).unwrap();
    cluster.restore(FIRST);
    FIRST.others().into_iter().filter(|_| start_together).for_each(|host| cluster.start(host));
    cluster.start(FIRST);
    cluster.holds(FIRST, "new").await;
    for host in FIRST.others() {
        if !start_together {
            cluster.start(host);
        }
        let config = &cluster.config(host).path;
        eventually("it to be told", async || {
            MemberConfig::load(config).unwrap().ensure_member().err()
        })
        .await;
        let is_refused =
            async || cluster.command(host, "").err().filter(|it| it.contains("was replaced"));
        eventually("its end", is_refused).await;
        let client = picket_mesh::Client::new(&cluster.config(host).tls().unwrap());
        assert!(picket_store::report_of(cluster.config(host), &client, FIRST).await.is_err());
    }
}

#[tokio::test]
async fn a_replacement_whose_leader_is_killed_at_once_is_finished_or_never_began() {
    let (cluster, mut running) = (Cluster::at_level_two().await, Vec::new());
    for (last, after_us) in (4..).zip([0, 300, 1_000, 3_000, 10_000, 300_000]) {
        let seat = cluster.prepare(ALL[2].into(), last).await;
        running.push(cluster.start_new(&last.to_string()));
        let wish = Wish { change: Change::Replace(seat.clone()), is_trial: false };
        let pid = eventually("a leader to take it", async || {
            let (leader, config) = (cluster.settled().await, cluster.config(FIRST).member());
            let asked =
                picket_store::ask_for_change(&config, &cluster.mesh, leader.status?.id, &wish);
            asked.await.ok()?.ok().and(Some(leader.pid))
        })
        .await;
        std::thread::sleep(Duration::from_micros(after_us));
        nix::sys::signal::kill(nix::unistd::Pid::from_raw(pid as i32), nix::sys::signal::SIGKILL)
            .unwrap();
        cluster.commit(FIRST, put("count", vec![last])).await;
        cluster.settled().await;
        if !cluster.roster().await.seats.contains(&seat) {
            running.pop();
        }
        assert_eq!(cluster.read(ALL[1], "count").await.unwrap(), vec![last]);
    }
    assert!(!running.is_empty(), "no change was finished");
    cluster.holds(FIRST, "old").await;
}

#[tokio::test]
async fn an_addition_whose_arbiters_never_come_is_shown_across_a_blackout_and_undone() {
    let mut cluster = Cluster::at_level_two().await;
    let roster = cluster.roster().await;
    let seat =
        |id: MemberId| roster.successor(Machine::new(id, cluster.spare(id.into()).into(), None));
    let wish = Wish { change: Change::AddArbiters(MemberId::ARBITERS.map(seat)), is_trial: false };
    eventually("the first step", async || {
        let (leader, config) = (cluster.healthy().await[0].into(), cluster.config(FIRST).member());
        _ = picket_store::ask_for_change(&config, &cluster.mesh, leader, &wish).await;
        cluster.roster().await.unfinished()
    })
    .await;
    for host in ALL {
        cluster.kill_host(host).await;
    }
    ALL.into_iter().for_each(|host| cluster.start(host));
    cluster.write(FIRST, "new").await;
    cluster.refuses("", "the arbiters are being added");
    assert!(cluster.members("remove-arbiters").status().unwrap().success());
    assert!(cluster.members("").status().unwrap().success());
    cluster.all_hold("new").await;
}

#[tokio::test]
async fn a_machine_that_returns_while_its_successor_is_awaited_is_not_taken_for_dead() {
    let mut cluster = Cluster::at_level_two().await;
    cluster.kill_host(ALL[2]).await;
    let line = format!("replace host-3 {} {}", cluster.spare(4), issuing("new"));
    let mut command = cluster.members(&line);
    let mut command =
        Running(command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap());
    let mut said = BufReader::new(command.0.stdout.take().unwrap()).lines().map(Result::unwrap);
    assert!(said.any(|it| it.starts_with("Copy")));

    cluster.start(ALL[2]);
    cluster.healthy().await;
    let _store = cluster.start_new("new/host-3");
    let refusal = std::io::read_to_string(command.0.stderr.take().unwrap()).unwrap();
    assert!(refusal.contains("may lack some of the history"), "{refusal}");
}

#[tokio::test]
async fn a_power_loss_after_only_the_old_machine_has_saved_its_replacement_needs_nobody() {
    let mut cluster = Cluster::at_level_two().await;
    let seat = cluster.prepare(ALL[2].into(), 4).await;
    let wish = Wish { change: Change::Replace(seat), is_trial: false };
    let (config, old) = (cluster.config(FIRST).member(), cluster.config(ALL[2]).path.clone());
    eventually("the old machine to be told", async || {
        for host in ALL {
            _ = picket_store::ask_for_change(&config, &cluster.mesh, host.into(), &wish).await;
        }
        MemberConfig::load(&old).unwrap().ensure_member().err()
    })
    .await;
    for host in ALL[2].others() {
        cluster.kill_host(host).await;
        let config = cluster.config(host);
        for folder in [config.data_dir.clone(), config.path.with_file_name("learned")] {
            fs::remove_file(folder.join("members.json")).ok();
        }
    }
    ALL[2].others().into_iter().for_each(|host| cluster.start(host));
    let _new = cluster.start_new("4");
    cluster.write(FIRST, "new").await;
}
