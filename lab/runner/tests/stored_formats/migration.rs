//! A stopped cluster of 0.3.0 moves to today's store through interruptions and bad disks, or is
//! refused with nothing lost.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;

use picket_lab::executable;
use picket_testbed::{Host, isolated};

use crate::open::Unpacked;
use crate::run;

const FIXTURE: &str = "0.3.0-aged";
const HOSTS: [Host; 3] = Host::ALL;

fn picket(cluster: &Unpacked, host: Host, program: &str, verb: &str) -> Command {
    let mut command = Command::new(executable(program).unwrap());
    command.args(verb.split(' ')).arg("--config").arg(cluster.config(host).path);
    command
}

fn migrate(cluster: &Unpacked, host: Host, program: &str) -> Command {
    let mut command = picket(cluster, host, program, "migrate");
    let others = HOSTS.into_iter().filter(|other| *other != host);
    command.args(others.map(|other| cluster.config(other).data_dir));
    command
}

/// Runs the command on each host, and returns what they warned of.
fn migrate_all(cluster: &Unpacked, flags: &[&str]) -> String {
    let said = HOSTS.map(|host| {
        let output = migrate(cluster, host, "picket").args(flags).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    });
    said.concat()
}

#[track_caller]
fn assert_fails(command: &mut Command, reason: &str) {
    let output = command.output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && said.contains(reason), "{said}");
}

/// The last host's command fails, and leaves a folder that 0.3.0 would start on.
#[track_caller]
fn assert_refused(cluster: &Unpacked, reason: &str) {
    assert_fails(&mut migrate(cluster, HOSTS[2], "picket"), reason);
    let store = cluster.config(HOSTS[2]).store_dir();
    assert!(fs::read_to_string(store.join("identity")).unwrap().starts_with("format 1"));
    assert!(!store.join("raft").exists());
}

fn is_interrupted(step: &str) {
    let cluster = Unpacked::new(FIXTURE);
    let mut dying = migrate(&cluster, HOSTS[1], "picket-sabotaged");
    let status = dying.env("PICKET_SABOTAGE", format!("migration_dies_when_{step}")).status();
    assert_eq!(status.unwrap().code(), Some(137));
    for verb in ["store", "node", "upgrade check"] {
        assert_fails(&mut picket(&cluster, HOSTS[1], "picket", verb), "picket migrate");
    }
    migrate_all(&cluster, &[]);
    cluster.opens_whole();
}

macro_rules! interruptions {
    ($($step:ident),*) => {
        mod dies_when {
            $(#[test] fn $step() { super::isolated(|| super::is_interrupted(stringify!($step))); })*
        }
    };
}

interruptions!(begun, barred, founded);

#[test]
fn migrated_data_outlasts_crashes_a_wiped_disk_and_an_old_one() {
    isolated(|| {
        let cluster = Unpacked::new(FIXTURE);
        migrate_all(&cluster, &[]);
        let [_, wiped, old] = HOSTS.map(|host| cluster.config(host).data_dir);
        let copy = old.with_extension("copy");
        run(Command::new("cp").arg("--archive").args([&old, &copy]));
        let wipe = || fs::remove_dir_all(&wiped).and_then(|()| fs::create_dir(&wiped)).unwrap();
        let put_back = || fs::remove_dir_all(&old).and_then(|()| fs::rename(&copy, &old)).unwrap();
        cluster.opens_whole_after(&[&wipe, &put_back]);
    });
}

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

#[test]
fn wrong_folders_and_a_running_etcd_are_refused() {
    isolated(|| {
        let cluster = Unpacked::new(FIXTURE);
        let [first, second, _] = HOSTS.map(|host| cluster.config(host).data_dir);
        let mistakes = [
            ([&second, &first], "in host order"),
            ([&first, &second.join("store")], "whole data folder"),
            ([&first, &second.join("nowhere")], "cannot read"),
        ];
        for (copies, reason) in mistakes {
            assert_fails(picket(&cluster, HOSTS[2], "picket", "migrate").args(copies), reason);
        }
        let running = File::open(database(&cluster, HOSTS[2])).unwrap();
        running.lock().unwrap();
        assert_refused(&cluster, "etcd still runs");
    });
}

#[test]
fn a_disk_with_room_for_the_copy_but_not_for_forwarding_is_refused() {
    isolated(|| {
        let cluster = Unpacked::new(FIXTURE);
        let store = cluster.config(HOSTS[2]).store_dir();
        let aside = store.with_file_name("aside");
        fs::rename(&store, &aside).and_then(|()| fs::create_dir(&store)).unwrap();
        run(Command::new("mount").args(["-t", "tmpfs", "tmpfs"]).arg(&store));
        run(Command::new("cp").arg("-aT").arg(aside).arg(&store));
        let space = nix::sys::statvfs::statvfs(&store).unwrap();
        let used_bytes = (space.blocks() - space.blocks_free()) * space.fragment_size();
        let size = format!("remount,size={}", used_bytes + (66 << 20));
        run(Command::new("mount").args(["-o", &size]).arg(&store));
        assert_refused(&cluster, "MB free");
        run(Command::new("umount").arg(store));
    });
}

#[test]
fn a_flipped_bit_in_one_head_is_named_and_never_copied() {
    isolated(|| {
        let cluster = Unpacked::new(FIXTURE);
        // The lease's length is in no hash.
        flip_after(&database(&cluster, HOSTS[0]), " lease=", 1);
        assert!(
            migrate_all(&cluster, &[]).contains("the head in etcd's database is not in its log")
        );
        cluster.opens_whole();
    });
}

#[test]
fn a_flipped_bit_in_one_batch_is_named_and_never_copied() {
    isolated(|| {
        let cluster = Unpacked::new(FIXTURE);
        flip_after(&database(&cluster, HOSTS[0]), "picket/log/", 45);
        assert!(migrate_all(&cluster, &[]).contains("host-1's old store is not used"));
        cluster.opens_whole();
    });
}

#[test]
fn a_host_with_an_empty_disk_gets_the_others_copy() {
    isolated(|| {
        let cluster = Unpacked::new(FIXTURE);
        fs::remove_dir_all(cluster.config(HOSTS[0]).data_dir).unwrap();
        assert!(migrate_all(&cluster, &[]).contains("its disk is empty"));
        cluster.opens_whole();
    });
}

#[test]
fn two_bad_disks_change_nothing_until_the_operator_accepts_the_loss() {
    isolated(|| {
        let cluster = Unpacked::new(FIXTURE);
        fs::write(database(&cluster, HOSTS[0]), "not a database").unwrap();
        fs::remove_dir_all(etcd(&cluster, HOSTS[1])).unwrap();
        assert_refused(&cluster, "1 of the three old disks can be read");
        migrate_all(&cluster, &["--accept-data-loss"]);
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
        assert_refused(&cluster, "the store is behind");
        // The other stays wrong, like a file with one flipped digit.
        fs::write(&marks[0].1, &marks[0].0).unwrap();
        cluster.opens_whole();
    });
}

#[test]
fn an_old_folder_that_is_restored_afterwards_does_no_harm() {
    isolated(|| {
        let (cluster, backup) = (Unpacked::new(FIXTURE), Unpacked::new(FIXTURE));
        migrate_all(&cluster, &[]);
        let stores = HOSTS.map(|host| cluster.config(host).store_dir());
        // One is copied over the new member, and one takes its place.
        fs::remove_dir_all(&stores[0]).unwrap();
        for host in &HOSTS[..2] {
            let (from, to) = (backup.config(*host).store_dir(), &stores[host.index()]);
            run(Command::new("cp").arg("-aT").arg(from).arg(to));
        }
        cluster.opens_whole();
    });
}
