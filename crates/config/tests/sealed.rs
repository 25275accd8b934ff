//! Sealing the seed, and the copy that is kept off the hosts.

use std::fs;
use std::path::PathBuf;

use picket_config::{Config, Network, Risk, Sealed, init, newcomer, write_seal_keys};
use picket_import::fixture;
use tempfile::TempDir;

struct Cluster(TempDir);

impl Cluster {
    fn new(change: impl FnOnce(&mut init::Args)) -> Cluster {
        let (folder, hosts) = (TempDir::new().unwrap(), [1, 2, 3].map(|it| [192, 0, 2, it].into()));
        let mut args = init::Args::regtest(folder.path(), hosts, "http://192.0.2.9:18443");
        change(&mut args);
        init::write(&args).unwrap();
        Cluster(folder)
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// The first host, newly started, with a script that runs in the cluster's folder as its command.
    fn host(&self, script: &str) -> Config {
        let mut config = Config::load(&self.path("host-1/picket.toml")).unwrap();
        let script = format!("cd {} && {script}", self.0.path().display());
        config.files.unseal_command = vec!["/bin/sh".into(), "-c".into(), script];
        config
    }
}

const GIVES_KEY: &str = "cat unseal.key";

#[test]
fn a_mainnet_hosts_folder_holds_neither_the_seed_nor_a_key_to_it() {
    let cluster = Cluster::new(|args| {
        (args.network, args.waive) =
            (Network::Mainnet, <Risk as clap::ValueEnum>::value_variants().into());
    });
    let seed = hex::encode(cluster.host(GIVES_KEY).seed().unwrap().expose());
    for file in fs::read_dir(cluster.path("host-1")).unwrap() {
        let text = fs::read_to_string(file.unwrap().path()).unwrap();
        assert!(!text.contains(&seed) && !text.contains("AGE-SECRET-KEY"));
    }
}

#[test]
fn the_key_is_fetched_once_and_may_have_been_saved_on_windows() {
    let cluster = Cluster::new(|args| args.seal = true);
    for (name, start) in [("unseal.key", "\u{feff}# ours\r\n"), ("host-1/seed", "\u{feff}")] {
        let text = fs::read_to_string(cluster.path(name)).unwrap().replace('\n', "\r\n");
        fs::write(cluster.path(name), format!("{start}{text}")).unwrap();
    }
    let host = cluster.host("cat unseal.key && rm unseal.key");
    let clone = host.clone();
    assert_eq!(host.seed().unwrap().expose(), clone.seed().unwrap().expose());
}

#[test]
fn root_runs_the_command_as_the_user_who_can_change_the_settings() {
    const NOBODY: u32 = 65534;
    let own = nix::unistd::geteuid();
    let owner = if own.is_root() { NOBODY } else { own.as_raw() };
    for owned in ["host-1/picket.toml", "host-1"] {
        let cluster = Cluster::new(|args| args.seal = true);
        std::os::unix::fs::chown(cluster.path(owned), Some(owner), None).unwrap();
        let (mut host, key) = (cluster.host(""), fs::read_to_string(cluster.path("unseal.key")));
        let script = format!("[ $(id -u) = {owner} ] && echo {}", key.unwrap());
        host.files.unseal_command[2] = script;
        host.seed().unwrap();
    }
}

#[test]
fn a_failure_to_unseal_names_its_cause_and_no_key() {
    let cluster = Cluster::new(|args| args.seal = true);
    write_seal_keys(&cluster.path("other")).unwrap();
    assert!(write_seal_keys(&cluster.path("other")).unwrap_err().to_string().contains("exists"));
    for (script, expected) in [
        ("cat unseal.key; exit 3", "exit status: 3"),
        ("true", "must be one line"),
        ("head -c 40 unseal.key", "must be one line"),
        ("yes", "failed"),
        ("cat other/unseal.key", "not sealed with that key"),
    ] {
        let error = cluster.host(script).seed().unwrap_err();
        let (said, key) = (format!("{error:#}"), fs::read_to_string(cluster.path("unseal.key")));
        assert!(error.is::<Sealed>() && said.contains(expected), "{said}");
        assert!(!said.contains(&key.unwrap()[20..40]));
    }
}

#[test]
fn sealing_replaces_the_seed_only_with_a_file_that_opens_again() {
    let cluster = Cluster::new(|_| ());
    write_seal_keys(cluster.0.path()).unwrap();
    write_seal_keys(&cluster.path("next")).unwrap();
    let fickle = "if mkdir asked; then cat unseal.key; else cat next/unseal.key; fi";
    for (script, public, expected) in [
        ("false", "recovery.pub", "failed"),
        (fickle, "recovery.pub", "nothing was changed"),
        (GIVES_KEY, "recovery.key", "is no recovery.pub"),
    ] {
        let error = cluster.host(script).seal(&cluster.path(public)).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
        assert!(!cluster.host(script).is_sealed().unwrap());
    }
    cluster.host(GIVES_KEY).seal(&cluster.path("recovery.pub")).unwrap();
    assert!(cluster.host("false").seed().is_err() && cluster.host(GIVES_KEY).seed().is_ok());

    let rotated = cluster.host("cat next/unseal.key");
    rotated.unseal_with(&cluster.path("unseal.key")).unwrap();
    rotated.seal(&cluster.path("recovery.pub")).unwrap();
    assert!(cluster.host(GIVES_KEY).seed().is_err());
    cluster.host("false").check_copy(&cluster.path("recovery.key")).unwrap();
}

#[test]
fn a_copy_passes_only_off_the_hosts_with_the_recovery_key_and_all_imported_keys() {
    let cluster = Cluster::new(|args| (args.seal, args.moving_in) = (true, true));
    let check = |key| {
        let copy = cluster.host("false");
        copy.check_copy(&cluster.path(key))
            .and_then(|_| copy.copy_code())
            .map_err(|it| it.to_string())
    };
    assert!(check("unseal.key").unwrap_err().contains("give recovery.key"));
    let (without, host) = (check("recovery.key").unwrap(), cluster.host(GIVES_KEY));
    fs::write(&host.files.imported_keys, fixture::export("hub.keys", &host.destination().unwrap()))
        .unwrap();
    assert_ne!(without, host.copy_code().unwrap());
    assert_eq!(check("recovery.key").unwrap(), host.copy_code().unwrap());
    fs::create_dir_all(host.store_dir()).unwrap();
    assert!(check("recovery.key").unwrap_err().contains("off the hosts"));
}

#[test]
fn a_new_host_gets_the_sealed_seed_and_the_imported_keys() {
    let cluster = Cluster::new(|args| (args.seal, args.moving_in) = (true, true));
    let (host, folder) = (cluster.host(GIVES_KEY), cluster.path("new/host-2"));
    fs::write(&host.files.imported_keys, fixture::export("hub.keys", &host.destination().unwrap()))
        .unwrap();
    let machines = host.cluster.machines();
    newcomer::write(
        &host,
        &machines,
        &machines.roster().seats[1],
        &cluster.path("ca.key"),
        &folder,
    )
    .unwrap();
    let new = Config::load(&folder.join("picket.toml")).unwrap();
    assert_eq!(new.files.unseal_command, host.files.unseal_command);
    new.unseal_with(&cluster.path("unseal.key")).unwrap();
    assert_eq!(new.keys().unwrap().node_id().0[..], fixture::census().node_id);
}

#[test]
fn an_ordinary_user_checks_a_copy_beside_the_packages_empty_folder() {
    use std::os::unix::fs::PermissionsExt;
    if !nix::unistd::geteuid().is_root() {
        return println!("NOT RUN: it needs root and a second user");
    }
    let (cluster, data) =
        (Cluster::new(|args| args.seal = true), tempfile::tempdir_in("/tmp").unwrap());
    fs::set_permissions(&data, fs::Permissions::from_mode(0o700)).unwrap();
    let mut copy = cluster.host("false");
    copy.data_dir = data.path().into();
    let refusal = || {
        let root = nix::unistd::setfsuid(1.into());
        let outcome = copy.check_copy("/no-such.key".as_ref());
        nix::unistd::setfsuid(root);
        format!("{:#}", outcome.err().unwrap())
    };
    // It gets as far as the seed, which is root's here.
    assert!(refusal().starts_with("`files.seed`: cannot read"), "{}", refusal());
    fs::create_dir(copy.store_dir()).unwrap();
    assert!(refusal().contains("is a host"), "{}", refusal());
}
