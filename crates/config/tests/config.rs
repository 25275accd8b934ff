//! What `picket init` writes, and what is said about a file that is wrong.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, symlink};

use picket_config::{Config, Files, HostId, Network, Risk, Service, certify, init};
use rustls::client::verify_server_name;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tempfile::TempDir;

fn arguments(folder: &TempDir) -> init::Args {
    let hosts = [1, 2, 3].map(|host| [192, 0, 2, host].into());
    init::Args::regtest(folder.path(), hosts, "http://rpc:hunter%402@192.0.2.9:18443")
}

fn cluster() -> (TempDir, [Config; 3]) {
    let folder = tempfile::tempdir().unwrap();
    let configs = init::write(&arguments(&folder)).unwrap();
    (folder, configs)
}

fn edited(config: &Config, edit: impl Fn(String) -> String) -> Result<Config, String> {
    let path = config.path.with_file_name("edited.toml");
    fs::write(&path, edit(fs::read_to_string(&config.path).unwrap())).unwrap();
    Config::load(&path).map_err(|error| format!("{error:#}"))
}

/// Every setting but the file's own name.
fn settings(mut config: Config) -> String {
    config.path.clear();
    format!("{config:?}")
}

#[test]
fn init_writes_three_hosts_of_one_cluster_with_private_files() {
    let (_folder, configs) = cluster();
    for (config, host) in configs.iter().zip(HostId::ALL) {
        assert_eq!(config.host, host);
        assert_eq!(config.seed().unwrap().expose(), configs[0].seed().unwrap().expose());
        assert_ne!(
            config.admin_token().unwrap().expose(),
            config.readonly_token().unwrap().expose()
        );
        assert_eq!(config.chain[0].credentials().unwrap().unwrap().expose(), "rpc:hunter@2");
        assert!(!fs::read_to_string(&config.path).unwrap().contains("hunter"));
        assert!(!format!("{:?}", config.tls().unwrap()).contains("PRIVATE KEY"));
        for file in fs::read_dir(config.path.parent().unwrap()).unwrap() {
            assert_eq!(file.unwrap().metadata().unwrap().permissions().mode() & 0o777, 0o600);
        }
    }
    assert_eq!(configs[1].listen(Service::Peers).to_string(), "192.0.2.2:9735");
}

#[test]
fn init_writes_nothing_over_a_cluster_or_from_bad_flags() {
    let (folder, configs) = cluster();
    assert!(init::write(&arguments(&folder)).unwrap_err().to_string().contains("exists"));
    configs[0].seed().unwrap();

    let empty = tempfile::tempdir().unwrap();
    let unwaived = init::Args { no_floating_address: false, ..arguments(&empty) };
    let two_hosts = init::Args { hosts: configs[0].cluster.hosts[..2].into(), ..arguments(&empty) };
    assert!(init::write(&unwaived).is_err() && init::write(&two_hosts).is_err());
    let tabbed = init::Args { alias: "a\tb".into(), ..arguments(&empty) };
    assert!(init::write(&tabbed).unwrap_err().to_string().contains("U+0009"));
    assert_eq!(fs::read_dir(empty.path()).unwrap().count(), 0);
}

#[test]
fn mainnet_needs_a_word_on_the_spending_policy_and_its_key_is_on_no_host() {
    let folder = tempfile::tempdir().unwrap();
    let waive = <Risk as clap::ValueEnum>::value_variants().into();
    let (network, spending) = (Network::Mainnet, Default::default());
    let mut args = init::Args { network, waive, spending, ..arguments(&folder) };
    assert!(init::write(&args).unwrap_err().to_string().ends_with("--no-spending-policy"));
    let [foreign, own] = [bitcoin::Network::Regtest, bitcoin::Network::Bitcoin]
        .map(|it| bitcoin::Address::p2wsh(bitcoin::Script::new(), it).into_unchecked());
    (args.spending.spending_limit, args.spending.spending_addresses) = (Some(7), vec![foreign]);
    assert!(init::write(&args).unwrap_err().to_string().contains("is not an address on"));
    assert!(fs::read_dir(folder.path()).unwrap().next().is_none());

    args.spending.spending_addresses = vec![own.clone()];
    let configs = init::write(&args).unwrap();
    let key = picket_spending::Key::read(&folder.path().join("spending.key")).unwrap();
    for config in configs {
        let policy = config.spending.unwrap();
        assert_eq!((policy.limit_sat, policy.key), (7, Some(key.public())));
        assert_eq!(policy.addresses, [own.clone()].into());
        for file in fs::read_dir(config.path.parent().unwrap()).unwrap() {
            assert!(!fs::read_to_string(file.unwrap().path()).unwrap().contains(key.text().trim()));
        }
    }
}

#[test]
fn mainnet_needs_three_different_chain_sources_or_a_waiver_that_stays_out_of_the_settings() {
    let write = |more: &[&str], waived: &[Risk]| {
        let folder = tempfile::tempdir().unwrap();
        let mut args = init::Args { network: Network::Mainnet, ..arguments(&folder) };
        args.chain.extend(more.iter().map(ToString::to_string));
        args.waive = [waived, &[Risk::PlainRpc, Risk::NoArbiters, Risk::NoGenerationId]].concat();
        let written = init::write(&args).map_err(|error| error.to_string());
        assert_eq!(written.is_err(), fs::read_dir(folder.path()).unwrap().next().is_none());
        written.map(|[config, ..]| (folder, config))
    };
    for more in [&[][..], &["http://other:user@192.0.2.9:18443/"]] {
        assert!(write(more, &[]).unwrap_err().ends_with("--waive one-chain-source"));
    }
    let (second, third) = ("http://192.0.2.10:18443", "http://192.0.2.11:18443");
    assert!(write(&[second], &[]).unwrap_err().ends_with("--waive two-chain-sources"));
    write(&[second], &[Risk::OneChainSource]).unwrap();
    let (_folder, three) = write(&[second, third], &[]).unwrap();
    assert_eq!(three.risks(true), [Risk::PlainRpc, Risk::NoArbiters, Risk::NoGenerationId]);
    assert_eq!(cluster().1[0].risks(true), []);

    let (_folder, one) = write(&[], &[Risk::OneChainSource]).unwrap();
    assert!(one.unwaived(false).unwrap().is_empty());
    assert!(!fs::read_to_string(&one.path).unwrap().contains("one-chain-source"));
    fs::write(one.waivers_path(), "\u{feff}# Ours\r\n no-generation-id\r\n\r\n").unwrap();
    assert!(one.unwaived(false).unwrap()[0].contains("add the line `one-chain-source`"));
    fs::write(one.waivers_path(), "all").unwrap();
    assert!(one.unwaived(false).unwrap_err().to_string().contains("is not `one-chain-source` or"));
}

#[test]
fn the_commented_settings_are_the_defaults() {
    let (_folder, [config, ..]) = cluster();
    let uncomment = |line: &str| match line.strip_prefix('#') {
        Some(setting) if !setting.starts_with(' ') => format!("{setting}\n"),
        _ => format!("{line}\n"),
    };
    let explicit = edited(&config, |text| text.lines().map(uncomment).collect()).unwrap();
    assert_eq!(settings(explicit), settings(config));
}

#[test]
fn the_default_lease_covers_a_slower_election() {
    let (_folder, [config, ..]) = cluster();
    let slower = edited(&config, |text| text.replace("#failover_ms = 100", "failover_ms = 150"));
    assert_eq!([config, slower.unwrap()].map(|it| it.timings().lease.as_millis()), [200, 300]);
}

#[test]
fn a_file_with_the_settings_of_etcd_reads_the_same() {
    let (_folder, [config, ..]) = cluster();
    let store = "[store]\netcd = \"/opt/etcd\"\nheartbeat_ms = 50\nelection_ms = 1000";
    let ports = "[ports]\netcd_client = 2379\netcd_peer = 2380";
    let old = edited(&config, |text| text.replace("[store]", store).replace("[ports]", ports));
    assert_eq!(settings(old.unwrap()), settings(config));
}

#[test]
fn a_file_saved_on_windows_reads_the_same() {
    let (_folder, [config, ..]) = cluster();
    let saved = edited(&config, |text| format!("\u{feff}{}", text.replace('\n', "\r\n")));
    assert_eq!(settings(saved.unwrap()), settings(config));
}

#[test]
fn an_error_names_the_key_and_the_cause_and_quotes_no_password() {
    let (_folder, [config, ..]) = cluster();
    for (from, to, expected) in [
        ("\"regtest\"", "\"bitcoin\"", ["`network`", "is not mainnet, regtest"]),
        (
            "#unseal_command = [",
            "unseal_command = [\"aws\"",
            ["`files.unseal_command`", "full path"],
        ),
        ("host = 1", "host = 4", ["`host`", "1, 2 or 3"]),
        ("format = 1", "format = 2\nnew_key = 1", ["`format` is 2", "reads format 1"]),
        ("#workers = 0", "wokers = 2", ["`node.wokers`", "unknown field"]),
        ("#length_ms = 200", "length_ms = \"1s\"", ["`lease.length_ms`", "invalid type"]),
        ("#length_ms = 200", "length_ms = 150", ["`lease.length_ms`", "`store.failover_ms`"]),
        ("#length_ms = 200", "length_ms = 9000", ["`lease.length_ms`", "from 200"]),
        ("#seed = \"", "seed = \"~/", ["`~/seed`", "write the path in full"]),
        ("#key = \"", "key = \"$HOME/", ["`$HOME/host.key`", "write the path in full"]),
        ("[[chain]]", "[chain]", ["`[chain]`", "`[[chain]]`"]),
        ("http://", "", ["`chain[0].url`", "http://IP:PORT"]),
        ("#workers = 0", "archive_forwards_after_days = 7", ["after_days`", "from 31"]),
        ("#quota_mb = 4096", "quota_mb = 1", ["`store.quota_mb`", "from 16"]),
        ("#expiry_delta = 80", "expiry_delta = 6", ["`fees.expiry_delta`", "from 40"]),
        ("#min_htlc_msat = 1", "max_htlcs = 500", ["`channels`", "max_htlcs must be"]),
        ("#api = 10009", "api = 9735", ["`ports.api`", "`ports.peers`"]),
        ("\"192.0.2.2\"", "\"192.0.2.1\"", ["`cluster.hosts`", "twice"]),
        ("\"192.0.2.2\"", "\"kestrel-2:9740\"", ["`cluster.hosts[1]`", "IP address"]),
        ("address = \"none\"", "address = \"192.0.2.7\"", ["`cluster.floating_address`", "prefix"]),
        ("http://", "http://rpc:hunter2@", ["`chain[0].url`", "credentials_file"]),
        ("http://", "http://rpc:2024#hunter2@", ["`chain[0].url`", "%23"]),
        ("http://", "http://rpc:/hunter2@", ["`chain[0].url`", "%2F"]),
        ("http://", "http://rpc:hunter2@[", ["`chain[0].url`", "line "]),
        ("alias = \"picket\"", "alias = \u{201c}picket\u{201d}", ["`alias`", "quote"]),
    ] {
        let error = edited(&config, |text| text.replace(from, to)).unwrap_err();
        assert!(expected.iter().all(|part| error.contains(part)), "{to}: {error}");
        assert!(!error.contains("hunter2"), "{error}");
    }
}

#[test]
fn a_folder_that_is_really_named_with_a_tilde_is_used() {
    let (_folder, [config, ..]) = cluster();
    let tilde = config.path.with_file_name("~");
    fs::create_dir(&tilde).unwrap();
    let moved = edited(&config, |text| text.replace("#seed = \"", "seed = \"~/")).unwrap();
    assert_eq!(moved.files.seed, tilde.join("seed"));
}

#[test]
fn a_wrong_or_exposed_secret_is_named() {
    let ((_ours, [config, other_host, _]), (_theirs, [stranger, ..])) = (cluster(), cluster());
    let mut mixed = config.clone();
    mixed.files.seed = stranger.files.seed;
    assert!(mixed.seed().unwrap_err().to_string().contains("wrong seed"));
    mixed.files.ca_certificate = stranger.files.ca_certificate;
    assert!(mixed.tls().unwrap_err().to_string().contains("not issued by"));
    mixed.files = other_host.files;
    assert!(mixed.tls().unwrap_err().to_string().contains("another host's"));

    fs::set_permissions(&config.files.seed, Permissions::from_mode(0o644)).unwrap();
    assert!(config.seed().unwrap_err().to_string().contains("chmod 600"));
}

/// As Kubernetes lays a Secret out: each name is a link into a folder that is itself a link.
#[test]
fn secrets_may_be_mounted_for_a_group_to_read_and_no_further() {
    let (_folder, [config, ..]) = cluster();
    let Files { seed, key, admin_token, .. } = &config.files;
    let (mounted, hidden) = (config.path.with_file_name("..data"), tempfile::tempdir().unwrap());
    symlink(&hidden, &mounted).unwrap();
    for path in [seed, key, admin_token] {
        let behind = mounted.join(path.file_name().unwrap());
        fs::rename(path, &behind).and_then(|()| symlink(&behind, path)).unwrap();
    }
    for (mode, is_taken) in [
        (0o400, true),
        (0o440, true),
        (0o444, false),
        (0o404, false),
        (0o460, false),
        (0o640, false),
    ] {
        for path in [seed, key, admin_token] {
            fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
        }
        let config = Config::load(&config.path).unwrap();
        let taken = [config.seed().is_ok(), config.tls().is_ok(), config.admin_token().is_ok()];
        assert_eq!(taken, [is_taken; 3], "mode {mode:o}");
    }
}

#[test]
fn a_host_listens_and_calls_itself_where_it_binds_and_announces_its_listed_address() {
    let (_folder, [config, ..]) = cluster();
    let bound = edited(&config, |text| format!("bind = \"172.17.0.2\"\n{text}")).unwrap();
    assert_eq!(bound.listen(Service::Api).to_string(), "172.17.0.2:10009");
    assert_eq!(bound.member().listen(Service::StorePeer).unwrap().to_string(), "172.17.0.2:9740");
    let called = HostId::ALL.map(|host| bound.member_address(host, Service::StoreMesh).to_string());
    assert_eq!(called, ["172.17.0.2:9738", "192.0.2.2:9738", "192.0.2.3:9738"]);
    assert_eq!(bound.peer_addresses(), config.peer_addresses());

    let (machines, own) = (bound.cluster.machines(), bound.cluster.hosts[0].clone());
    let mut seat = machines.roster().seats[2].clone();
    seat.machine.address = "192.0.2.13".parse().unwrap();
    assert_eq!(machines.with(&[seat]).unwrap().ip_of(&own), Some([172, 17, 0, 2].into()));
}

#[test]
fn a_bind_that_would_switch_the_filter_off_or_take_anothers_ports_is_refused() {
    let (_folder, [config, ..]) = cluster();
    let (floating, entry) = ("192.0.2.10/24", "[entry]\nlayout = \"own\"");
    for (bind, floating, entry, reason) in [
        ("127.0.0.1", "none", "", "no other machine can call"),
        ("::1", "none", "", "no other machine can call"),
        ("192.0.2.2", "none", "", "another machine's"),
        ("224.0.0.1", "none", "", "an address of this machine"),
        ("0.0.0.0", floating, "", "floating address's ports"),
        ("192.0.2.10", floating, "", "floating address's ports"),
        ("0.0.0.0", "none", entry, "one IPv4 address"),
        ("eth0", "none", "", "`bind`, line 1"),
    ] {
        let edit = |text: String| {
            let text = text.replace("address = \"none\"", &format!("address = {floating:?}"));
            format!("bind = {bind:?}\n{text}\n{entry}")
        };
        let refusal = edited(&config, edit).unwrap_err();
        assert!(refusal.contains(reason), "{bind}: {refusal}");
    }
}

#[test]
fn bitcoinds_cookie_may_be_shared_with_a_group_and_no_further() {
    let (_folder, [Config { chain, .. }, ..]) = cluster();
    let with_mode = |mode| {
        let cookie = chain[0].credentials_file.as_ref().unwrap();
        fs::set_permissions(cookie, Permissions::from_mode(mode)).unwrap();
        chain[0].credentials()
    };
    with_mode(0o640).unwrap();
    assert!(with_mode(0o644).unwrap_err().to_string().contains("chmod 640"));
}

#[test]
fn only_the_clusters_own_authority_certifies_a_new_address() {
    let ((folder, [config, ..]), (foreign, _)) = (cluster(), cluster());
    let moved = edited(&config, |text| text.replace("\"192.0.2.1\"", "\"192.0.2.7\"")).unwrap();
    assert!(moved.tls().is_err());
    assert!(certify::issue(&moved, &foreign.path().join("ca.key")).is_err());
    config.tls().unwrap();
    certify::issue(&moved, &folder.path().join("ca.key")).unwrap();
    moved.tls().unwrap();
}

#[test]
fn init_and_certify_put_further_names_into_the_certificate() {
    let (folder, names) = (tempfile::tempdir().unwrap(), ["api.example.com", "2001:db8::7"]);
    let api_names = names.map(|name| name.parse().unwrap()).into();
    let [config, ..] = init::write(&init::Args { api_names, ..arguments(&folder) }).unwrap();
    let is_named = |name: &str| {
        let der = CertificateDer::from_pem_file(&config.files.certificate).unwrap();
        verify_server_name(&(&der).try_into().unwrap(), &name.try_into().unwrap()).is_ok()
    };
    assert_eq!(names.map(is_named), [true; 2]);
    let renamed = |name: &str| edited(&config, |text| text.replace(names[0], name));
    certify::issue(&renamed("203.0.113.7").unwrap(), &folder.path().join("ca.key")).unwrap();
    assert_eq!([names[0], "203.0.113.7"].map(is_named), [false, true]);

    for bad in
        ["192.0.2.2", "api.example.com:10009", "*.example.com", "", "api-192-0-2-1-only.Invalid"]
    {
        assert!(renamed(bad).unwrap_err().contains("cluster.api_names"), "{bad}");
    }
}

#[test]
fn a_key_on_another_file_system_is_replaced_with_its_certificate() {
    let (folder, [mut config, ..]) = cluster();
    let secrets = tempfile::tempdir_in("/dev/shm").unwrap();
    let key = std::mem::replace(&mut config.files.key, secrets.path().join("key"));
    fs::copy(&key, &config.files.key).unwrap();
    certify::issue(&config, &folder.path().join("ca.key")).unwrap();
    assert_ne!(fs::read(key).unwrap(), fs::read(&config.files.key).unwrap());
    config.tls().unwrap();
}

#[test]
#[should_panic(expected = "known bug ops 10")]
fn a_host_whose_port_has_changed_still_reaches_the_others() {
    let (_folder, [first, second, _]) = cluster();
    let first = edited(&first, |text| text.replace("#store_peer = 9740", "store_peer = 9750"));
    let dialled = first.unwrap().address(second.host, Service::StorePeer);
    assert_eq!(dialled, second.listen(Service::StorePeer), "known bug ops 10");
}

#[test]
fn an_https_source_gets_a_copy_of_its_ca_and_one_that_is_listed_twice_counts_once() {
    let (first, folder) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let ca = init::write(&arguments(&first)).unwrap()[0].files.ca_certificate.clone();
    let chain = ["https://192.0.2.9", "http://192.0.2.8", "https://192.0.2.9"].map(String::from);
    let args = |chain_ca| init::Args { chain: chain.to_vec(), chain_ca, ..arguments(&folder) };
    let refusal = format!("{:#}", init::write(&args(None)).map(drop).unwrap_err());
    assert!(refusal.contains("--chain-ca"), "{refusal}");
    let [config, ..] = init::write(&args(Some(ca))).unwrap();
    let authorities = config.chain.iter().map(|it| it.authorities().unwrap().map(|it| it.len()));
    assert_eq!(Vec::from_iter(authorities), [Some(1), None]);
}

#[test]
fn mainnet_needs_arbiters_and_takes_plain_http_only_within_a_machine() {
    let refusal = |third: &str, arbiters: &[&str]| {
        let folder = tempfile::tempdir().unwrap();
        let mut args = init::Args { network: Network::Mainnet, ..arguments(&folder) };
        args.chain = ["127.0.0.1:1", "[::1]:2", third].map(|it| format!("http://a:b@{it}")).into();
        args.arbiters = arbiters.iter().map(|it| it.parse().unwrap()).collect();
        args.waive = vec![Risk::NoGenerationId];
        init::write(&args).err().map(|it| it.to_string().rsplit(' ').next().unwrap().to_owned())
    };
    let arbiters = ["192.0.2.44", "192.0.2.45"];
    assert_eq!(refusal("localhost:3", &arbiters), None);
    assert_eq!(refusal("bitcoind.example:3", &arbiters).unwrap(), "plain-rpc");
    assert_eq!(refusal("10.0.0.1:3", &[]).unwrap(), "plain-rpc,no-arbiters");
}

#[test]
fn a_key_in_the_file_of_the_chains_authority_is_not_copied() {
    let (first, folder) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let [proxy, ..] = init::write(&arguments(&first)).unwrap();
    let read = |path: &std::path::Path| std::fs::read_to_string(path).unwrap();
    let both = first.path().join("proxy.pem");
    std::fs::write(&both, read(&proxy.files.ca_certificate) + &read(&proxy.files.key)).unwrap();
    let (chain, chain_ca) = (vec!["https://192.0.2.9".into()], Some(both));
    let [config, ..] = init::write(&init::Args { chain, chain_ca, ..arguments(&folder) }).unwrap();
    assert_eq!(config.chain[0].authorities().unwrap().unwrap().len(), 1);
    assert!(!read(config.chain[0].ca_file.as_ref().unwrap()).contains("PRIVATE"));
}
