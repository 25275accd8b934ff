//! Hosts that have DNS names. Each has a hosts file of the test's in place of a name server.

use std::fs;
use std::net::IpAddr;
use std::path::Path;
use std::process::Command;

use picket_config::{Config, HostId};
use picket_kv::{Address, LEVEL_KEY};

use crate::fixture::{ALL, Cluster, eventually, picket, put, spawn};
use crate::members::Running;

fn name(host: HostId) -> Address {
    format!("{host}.picket.test").parse().unwrap()
}

/// `picket`, with `names` as its hosts file.
fn picket_with(names: &Path) -> Command {
    let switch = names.with_file_name("nsswitch.conf");
    let script = r#"mount --bind "$1" /etc/hosts && mount --bind "$2" /etc/nsswitch.conf && shift 2 && exec "$0" "$@""#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).args([
        &picket(),
        names,
        &switch,
    ]);
    command
}

fn start(cluster: &mut Cluster, host: HostId, names: &Path) {
    cluster.start_by(host, picket_with(names).arg("store"));
}

#[tokio::test]
async fn hosts_are_found_by_name_and_a_wrong_or_silent_name_server_changes_nothing() {
    let (mut cluster, [first, second, third]) = (Cluster::of(ALL.map(name)), ALL);
    let folder = tempfile::tempdir().unwrap();
    let [names, silent] = ["hosts", "silent"].map(|it| folder.path().join(it));
    fs::write(folder.path().join("nsswitch.conf"), "hosts: files\n").unwrap();
    nix::unistd::mkfifo(&silent, nix::sys::stat::Mode::S_IRWXU).unwrap();
    let [IpAddr::V4(network), ..] = picket_config::loopback::claim().unwrap() else { panic!() };
    let [_, x, y, _] = network.octets();
    let ip = |last: u8| [127, x, y, last].into();
    let serve = |lasts: [u8; 3]| {
        let line = |host: HostId| format!("{} {}\n", ip(lasts[host.index()]), name(host));
        fs::write(&names, ALL.map(line).concat()).unwrap();
    };
    let views = cluster.configs.each_ref().map(|it| it.cluster.machines());
    let note = |host, last| views.iter().for_each(|it| it.set_found(&name(host), ip(last)));
    ALL.into_iter().for_each(|host| note(host, host.into()));
    let all_know = async |cluster: &Cluster, lasts: [u8; 3]| {
        let known = |it: &Config| ALL.map(|host| Config::load(&it.path).unwrap().ip(host));
        let are_right =
            async || cluster.configs.iter().all(|it| known(it) == lasts.map(ip)).then_some(());
        eventually("the addresses", are_right).await;
    };

    serve([1, 2, 3]);
    ALL.into_iter().for_each(|host| picket_store::init(cluster.config(host)).unwrap());
    ALL.into_iter().for_each(|host| start(&mut cluster, host, &names));
    cluster.write(first, "old").await;
    all_know(&cluster, [1, 2, 3]).await;

    // The others look for the third, and are sent to a member whose certificate is as good.
    cluster.healthy().await;
    serve([2, 1, 2]);
    cluster.kill_host(third).await;
    tokio::time::sleep(std::time::Duration::from_millis(1_500)).await;
    all_know(&cluster, [1, 2, 3]).await;
    start(&mut cluster, third, &names);
    cluster.all_hold("old").await;

    serve([1, 4, 3]);
    cluster.kill_host(second).await;
    fs::remove_dir_all(&cluster.config(second).data_dir).unwrap();
    start(&mut cluster, second, &names);
    all_know(&cluster, [1, 4, 3]).await;
    note(second, 4);
    cluster.all_hold("old").await;

    for host in ALL {
        cluster.kill_host(host).await;
    }
    ALL.into_iter().for_each(|host| start(&mut cluster, host, &silent));
    cluster.write(second, "new").await;
    cluster.all_hold("new").await;

    // The third's successor has its name, at another IP address.
    cluster.commit(first, put(LEVEL_KEY, "2")).await;
    for host in ALL {
        cluster.kill_host(host).await;
        start(&mut cluster, host, &names);
        cluster.healthy().await;
    }
    cluster.kill_host(third).await;
    serve([1, 4, 5]);
    let (settings, out) = (&cluster.config(first).path, folder.path());
    let mut replace = picket_with(&names);
    replace.args(["members", "replace", "host-3", &name(third).to_string(), "--out"]).arg(out);
    replace.arg("--authority-key").arg(settings.with_file_name("../ca.key"));
    let mut replace = Running(spawn(&mut replace, settings, &out.join("log")));
    let new = out.join("host-3/picket.toml");
    eventually("its folder", async || new.exists().then_some(())).await;
    let _store = Running(spawn(picket_with(&names).arg("store"), &new, &out.join("log")));
    assert!(
        eventually("the command's end", async || replace.0.try_wait().unwrap()).await.success()
    );
}
