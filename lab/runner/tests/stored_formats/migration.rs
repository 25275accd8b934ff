//! A stopped cluster of 0.3.0 moves to today's store through interruptions and bad disks, or is
//! refused with nothing lost.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::Duration;

use picket_lab::executable;
use picket_testbed::{Host, isolated};

use crate::open::Unpacked;
use crate::run;

const FIXTURE: &str = "0.3.0-aged";
const HOSTS: [Host; 3] = Host::ALL;

fn migrate(cluster: &Unpacked, host: Host, program: &str) -> Command {
    let mut command = Command::new(executable(program).unwrap());
    command.arg("migrate").arg("--config").arg(cluster.config(host).path);
    command
}

fn kill(children: impl IntoIterator<Item = Child>) {
    children.into_iter().for_each(|mut child| _ = child.kill().and_then(|()| child.wait()));
}

/// One host dies at `step`. The others go as far as they can, and then die too.
fn is_interrupted(step: &str) {
    let cluster = Unpacked::new(FIXTURE);
    let others = HOSTS[1].others().map(|host| migrate(&cluster, host, "picket").spawn().unwrap());
    let mut dying = migrate(&cluster, HOSTS[1], "picket-sabotaged");
    let status = dying.env("PICKET_SABOTAGE", format!("migration_dies_when_{step}")).status();
    assert_eq!(status.unwrap().code(), Some(137));
    sleep(Duration::from_millis(300));
    kill(others);
    cluster.opens_whole();
}

macro_rules! interruptions {
    ($($step:ident),*) => {
        mod dies_when {
            $(#[test] fn $step() { super::isolated(|| super::is_interrupted(stringify!($step))); })*
        }
    };
}

interruptions!(
    rehearsed,
    begun,
    barred,
    node_stopped,
    store_stopped,
    read,
    copied,
    founded,
    agreed,
    deleted
);

fn etcd(cluster: &Unpacked, host: Host) -> PathBuf {
    cluster.config(host).store_dir().join("etcd")
}

fn database(cluster: &Unpacked, host: Host) -> PathBuf {
    etcd(cluster, host).join("member/snap/db")
}

/// Flips a bit `offset` bytes after each `text` in a file.
fn flip_after(path: &Path, text: &str, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    let windows = bytes.windows(text.len()).zip(0..);
    let places = Vec::from_iter(windows.filter(|(it, _)| *it == text.as_bytes()).map(|it| it.1));
    assert!(!places.is_empty());
    places.into_iter().for_each(|at: usize| bytes[at + text.len() + offset] ^= 1);
    fs::write(path, bytes).unwrap();
}

/// Runs the command on all three hosts until host 1 says `text`.
fn until_it_says(cluster: &Unpacked, flags: &[&str], text: &str) {
    let start = |host| migrate(cluster, host, "picket").args(flags).stderr(Stdio::piped()).spawn();
    let mut running = HOSTS.map(|host| start(host).unwrap());
    let lines = BufReader::new(running[0].stderr.take().unwrap()).lines().map(Result::unwrap);
    assert!(lines.inspect(|line| println!("{line}")).any(|line| line.contains(text)));
    kill(running);
}

#[test]
fn a_flipped_bit_in_one_head_is_named_and_never_copied() {
    isolated(|| {
        let cluster = Unpacked::new(FIXTURE);
        // The lease's length is in no hash.
        flip_after(&database(&cluster, HOSTS[0]), " lease=", 1);
        until_it_says(&cluster, &[], "the head in etcd's database is not in its log");
        cluster.opens_whole();
    });
}

#[test]
fn a_flipped_bit_in_one_batch_is_named_and_never_copied() {
    isolated(|| {
        let cluster = Unpacked::new(FIXTURE);
        flip_after(&database(&cluster, HOSTS[0]), "picket/log/", 45);
        until_it_says(&cluster, &[], "this host's old store is not used");
        cluster.opens_whole();
    });
}

#[test]
fn a_host_with_an_empty_disk_gets_the_others_copy() {
    isolated(|| {
        let cluster = Unpacked::new(FIXTURE);
        fs::remove_dir_all(cluster.config(HOSTS[0]).data_dir).unwrap();
        until_it_says(&cluster, &[], "the store has moved");
        cluster.opens_whole();
    });
}

#[test]
fn two_bad_disks_change_nothing_until_the_operator_accepts_the_loss() {
    isolated(|| {
        let cluster = Unpacked::new(FIXTURE);
        fs::write(database(&cluster, HOSTS[0]), "not a database").unwrap();
        fs::remove_dir_all(etcd(&cluster, HOSTS[1])).unwrap();
        until_it_says(&cluster, &[], "1 of the three old disks can be read");
        for store in HOSTS.map(|host| cluster.config(host).store_dir()) {
            assert!(fs::read_to_string(store.join("identity")).unwrap().starts_with("format 1"));
        }
        until_it_says(&cluster, &["--accept-data-loss"], "the store has moved");
        cluster.opens_whole();
    });
}

#[test]
fn disks_that_are_all_behind_the_hosts_marks_are_refused_and_kept() {
    isolated(|| {
        let cluster = Unpacked::new(FIXTURE);
        let paths = HOSTS[0].others().map(|host| cluster.config(host).node_dir().join("mark"));
        let marks = paths.map(|path| (fs::read_to_string(&path).unwrap(), path));
        for (mark, path) in &marks {
            fs::write(path, mark.replace("\"sequence\":", "\"sequence\":9")).unwrap();
        }
        until_it_says(&cluster, &[], "the store is behind");
        // The other stays wrong, like a file with one flipped digit.
        fs::write(&marks[0].1, &marks[0].0).unwrap();
        cluster.opens_whole();
    });
}

#[test]
fn an_old_folder_that_is_restored_afterwards_is_dropped() {
    isolated(|| {
        let (cluster, backup) = (Unpacked::new(FIXTURE), Unpacked::new(FIXTURE));
        let start = |host| migrate(&cluster, host, "picket").spawn().unwrap();
        let running = HOSTS.map(start);
        let stores = HOSTS.map(|host| cluster.config(host).store_dir());
        while stores.iter().any(|it| it.join("etcd").exists() || it.join("moving").exists()) {
            sleep(Duration::from_millis(50));
        }
        kill(running);
        // One is copied over the new member, and one takes its place.
        fs::remove_dir_all(&stores[0]).unwrap();
        for host in &HOSTS[..2] {
            let (from, to) = (backup.config(*host).store_dir(), &stores[host.index()]);
            run(Command::new("cp").arg("-aT").arg(from).arg(to));
        }
        cluster.opens_whole();
    });
}
