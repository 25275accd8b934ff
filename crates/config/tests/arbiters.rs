//! Arbiters' files, and what is said of zones.

use std::fs;
use std::path::{Path, PathBuf};

use picket_config::{Config, MemberConfig, MemberId, Members, Service, init};
use picket_kv::Voters;
use tempfile::TempDir;

const ARBITERS: &str = "192.0.2.4,Far.Example.com";

fn cluster(arbiters: &str, zones: &str) -> Result<(TempDir, Config), String> {
    let (folder, hosts) =
        (tempfile::tempdir().unwrap(), [1, 2, 3].map(|it| [192, 0, 2, it].into()));
    let args = init::Args {
        arbiters: arbiters.split_terminator(',').map(|it| it.parse().unwrap()).collect(),
        zones: zones.split_terminator(',').map(String::from).collect(),
        ..init::Args::regtest(folder.path(), hosts, "http://rpc:hunter2@192.0.2.9:18443")
    };
    let [first, ..] = init::write(&args).map_err(|error| format!("{error:#}"))?;
    Ok((folder, first))
}

#[test]
fn an_arbiter_is_given_no_secret_but_its_own_key_and_runs_no_node() {
    let (folder, host) = cluster(ARBITERS, "").unwrap();
    for id in MemberId::ARBITERS {
        let folder = folder.path().join(id.to_string());
        let mut files =
            Vec::from_iter(fs::read_dir(&folder).unwrap().map(|it| it.unwrap().file_name()));
        files.sort();
        assert_eq!(files, ["ca.crt", "host.crt", "host.key", "picket.toml"]);
        let arbiter = MemberConfig::load(&folder.join("picket.toml")).unwrap();
        assert_eq!((arbiter.id, arbiter.members()), (id, Members::FIVE));
        arbiter.tls().unwrap();
        let refusal = format!("{:#}", Config::load(&arbiter.path).unwrap_err());
        assert!(refusal.contains("runs only `picket store`"), "{refusal}");
    }
    let far = host.member_address(MemberId::ARBITERS[1], Service::StorePeer);
    assert_eq!(far.to_string(), "far.example.com:9740");
}

#[test]
fn an_arbiter_that_binds_needs_no_address_for_its_own_name() {
    let (folder, _) = cluster(ARBITERS, "").unwrap();
    let path = folder.path().join("arbiter-5/picket.toml");
    fs::write(&path, format!("bind = \"0.0.0.0\"\n{}", fs::read_to_string(&path).unwrap()))
        .unwrap();
    let arbiter = MemberConfig::load(&path).unwrap();
    assert_eq!(arbiter.listen(Service::StorePeer).unwrap().to_string(), "0.0.0.0:9740");
    assert_eq!(arbiter.seat().machine.address.to_string(), "far.example.com");
}

#[test]
fn an_arbiters_certificate_makes_no_host_of_one_that_is_given_its_address() {
    let (folder, mut host) = cluster(ARBITERS, "").unwrap();
    host.files = MemberConfig::load(&folder.path().join("arbiter-4/picket.toml")).unwrap().files;
    (host.cluster.hosts[0], host.cluster.arbiters) = ("192.0.2.4".parse().unwrap(), Vec::new());
    assert!(host.tls().unwrap_err().to_string().contains("is not for 192.0.2.4"));
}

#[test]
fn each_mistake_about_arbiters_and_zones_is_named() {
    for (arbiters, zones, named) in [
        ("192.0.2.4", "", "two addresses or none"),
        ("192.0.2.4,192.0.2.1", "", "192.0.2.1 is listed twice"),
        ("a.example,A.example.", "", "listed twice"),
        ("192.0.2.4,0.0.0.0", "", "not the address of one machine"),
        (ARBITERS, "a,b,c", "each of the 5 machines"),
        ("", "a, ,c", "a name has"),
        ("", "a,b,\u{1b}[2J", "a name has"),
    ] {
        let error = cluster(arbiters, zones).unwrap_err();
        assert!(error.contains(named), "{error}");
    }
}

#[test]
fn a_layout_survives_the_zones_that_leave_a_majority() {
    for (arbiters, zones, survives, warning) in [
        ("", "", "any one machine. Set `cluster.zones`", None),
        ("", "a,b,c", "any one machine, or of any one zone.", None),
        (
            "",
            "a,b, B",
            "any one machine.",
            Some("zone b holds 2 of the 3 members (host-2, host-3)"),
        ),
        (ARBITERS, "a,b,c,a,b", "any two machines at once, or of any one zone.", None),
        (ARBITERS, "a,b,c,d,d", "any two machines at once, or of any one zone.", None),
        (ARBITERS, "a,b,c,d,e", "any two machines at once, or of any two zones.", None),
        (ARBITERS, "a,b,c,c,c", "any two machines at once.", Some("zone c holds 3 of the 5")),
    ] {
        let machines = cluster(arbiters, zones).unwrap().1.cluster.machines();
        assert!(machines.survives().contains(survives), "{zones}: {}", machines.survives());
        assert_eq!(machines.warning().is_some(), warning.is_some(), "{zones}");
        assert!(machines.warning().unwrap_or_default().contains(warning.unwrap_or_default()));
    }
}

#[test]
fn a_removed_arbiter_is_told_so_and_cannot_talk_its_way_back_in() {
    use rustls::pki_types::CertificateDer;
    use rustls::pki_types::pem::PemObject;

    let (folder, host) = cluster(ARBITERS, "").unwrap();
    let load = || MemberConfig::load(&folder.path().join("arbiter-4/picket.toml")).unwrap();
    let (machines, arbiter) = (host.cluster.machines(), load());
    let [of_host, of_arbiter] = [&host.files, &arbiter.files]
        .map(|files| CertificateDer::from_pem_file(&files.certificate).unwrap());
    let (five, mut three) = (machines.roster(), machines.roster());
    three.seats.truncate(3);
    three.voters.version = 2;
    three.voters.generations[3..].fill(picket_kv::Generation(1));
    three.goal = three.voters;
    machines.learn(&three);

    let mut as_host = three.clone();
    as_host.seats[2].machine.address = arbiter.seat().machine.address;
    for mut claimed in [five, as_host] {
        claimed.voters.version = 9;
        machines.hear(claimed, &of_arbiter);
        assert_eq!(machines.roster(), three);
    }
    arbiter.machines.hear(three, &of_host);
    arbiter.save_learned().unwrap();
    assert!(load().ensure_member().unwrap_err().to_string().contains("it was removed"));
    fs::write(arbiter.data_dir.join("members.json"), "{").unwrap();
    assert!(load().ensure_member().is_err(), "the loss of its data makes it a member again");
    fs::write(arbiter.path.with_file_name("learned/members.json"), "{").unwrap();
    assert_eq!(load().members(), Members::FIVE);
}

#[test]
fn a_machine_that_takes_over_an_address_has_its_own_zone() {
    let (_folder, host) = cluster("", "a,b,c").unwrap();
    let (machines, mut roster) = (host.cluster.machines(), host.cluster.machines().roster());
    let zone = Some("a".to_owned());
    roster.place(&roster.successor(picket_kv::Machine { zone, ..roster.seats[2].machine.clone() }));
    roster.voters = Voters { version: 2, ..roster.goal };
    machines.learn(&roster);
    assert_eq!(Vec::from_iter(machines.iter().flat_map(|it| it.zone)), ["a", "b", "a"]);
}

/// A host that has saved the roster after a replacement, and its two files.
fn after_a_change() -> (TempDir, MemberConfig, [PathBuf; 2]) {
    let (folder, host) = cluster(ARBITERS, "").unwrap();
    let (host, mut roster) = (host.member(), host.cluster.machines().roster());
    roster.place(&roster.successor(roster.seats[2].machine.clone()));
    roster.voters = Voters { version: 2, ..roster.goal };
    host.machines.learn(&roster);
    host.save_learned().unwrap();
    let folders = [host.data_dir.clone(), host.path.with_file_name("learned")];
    (folder, host, folders.map(|it| it.join("members.json")))
}

/// Leaves the file as 0.7.0 wrote it, with this version.
fn drop_checksum(file: &Path, version: u32) {
    let mut saved: serde_json::Value = serde_json::from_slice(&fs::read(file).unwrap()).unwrap();
    saved.as_object_mut().unwrap().remove("checksum");
    saved["roster"]["voters"]["version"] = version.into();
    fs::write(file, saved.to_string()).unwrap();
}

#[test]
fn no_flipped_bit_changes_the_roster_and_the_file_is_written_again() {
    let (_folder, host, files) = after_a_change();
    for file in files {
        let sound = fs::read(&file).unwrap();
        for place in (0..sound.len()).filter(|it| sound[*it] != b' ') {
            let mut damaged = sound.clone();
            damaged[place] ^= 4;
            fs::write(&file, damaged).unwrap();
            let loaded = MemberConfig::load(&host.path).unwrap();
            assert_eq!(loaded.machines.checked_roster(), Some(host.machines.roster()), "{place}");
        }
        host.save_learned().unwrap();
        assert_eq!(fs::read(&file).unwrap(), sound);
    }
}

#[test]
fn files_with_no_checksum_that_agree_are_believed_and_get_one() {
    let (_folder, host, files) = after_a_change();
    let read = || files.each_ref().map(|it| fs::read(it).unwrap());
    let sound = read();
    files.iter().for_each(|file| drop_checksum(file, 2));
    MemberConfig::load(&host.path).unwrap().save_learned().unwrap();
    assert_eq!(read(), sound);
}

#[test]
fn one_file_with_no_checksum_binds_only_its_machine_until_it_is_corrected() {
    for versions in [[6, 2], [2, 6]] {
        let (_folder, host, files) = after_a_change();
        let read = || files.each_ref().map(|it| fs::read(it).unwrap());
        let sound = read();
        files.iter().zip(versions).for_each(|(file, version)| drop_checksum(file, version));
        let (damaged, loaded) = (read(), MemberConfig::load(&host.path).unwrap());
        assert_eq!((loaded.machines.version(), loaded.machines.checked_roster()), (6, None));
        loaded.save_learned().unwrap();
        assert_eq!(read(), damaged);

        // A machine of 0.7.0 would pass it on.
        host.machines.learn(&loaded.machines.roster());
        loaded.machines.learn(&host.machines.roster());
        loaded.save_learned().unwrap();
        assert_eq!((loaded.machines.version(), read()), (2, sound));
    }
}

#[test]
fn an_older_roster_does_not_correct_a_file_with_no_checksum() {
    let (_folder, host, [file, copy]) = after_a_change();
    let (old, restored) = (host.machines.roster(), fs::read(&file).unwrap());
    let mut roster = old.clone();
    roster.place(&roster.successor(roster.seats[1].machine.clone()));
    roster.voters = Voters { version: 4, ..roster.goal };
    host.machines.learn(&roster);
    host.save_learned().unwrap();
    drop_checksum(&copy, 4);
    fs::write(file, restored).unwrap();
    for _ in 0..2 {
        let loaded = MemberConfig::load(&host.path).unwrap();
        loaded.machines.learn(&old);
        loaded.save_learned().unwrap();
        assert_eq!(loaded.machines.roster(), roster);
    }
}

#[test]
fn a_user_who_cannot_look_at_the_data_tells_a_host_by_its_address() {
    let (_folder, mut config) = cluster("", "").unwrap();
    let hidden = config.path.join("node");
    config.cluster.hosts.fill("203.0.113.77".parse().unwrap());
    assert!(!config.is_on_host(&hidden));
    config.cluster.hosts[2] = "127.0.0.1".parse().unwrap();
    assert!(config.is_on_host(&hidden));
}
