//! `[entry]`, as `picket init` writes it and as it can be wrong.

use std::fs;

use picket_config::{Config, EntryArgs, Layout, init};

/// Host 1's settings, after one replacement in its file.
fn load(layout: Layout, (from, to): (&str, &str)) -> Result<Config, String> {
    let folder = tempfile::tempdir().unwrap();
    let hosts = [1, 2, 3].map(|zone| [10, 0, zone, 9].into());
    let entry_address = (layout != Layout::Own).then_some([203, 0, 113, 7].into());
    let args = init::Args {
        entry: EntryArgs { entry: Some(layout), entry_address, ..Default::default() },
        no_floating_address: false,
        ..init::Args::regtest(folder.path(), hosts, "http://192.0.2.9")
    };
    let path = init::write(&args).unwrap()[0].path.clone();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(from, to)).unwrap();
    Config::load(&path).map_err(|error| format!("{error:#}"))
}

#[test]
fn each_layout_says_what_is_announced_and_where_packets_arrive() {
    for (layout, edit, announced, arrival) in [
        (Layout::Routed, ("", ""), "203.0.113.7:9735", "203.0.113.7"),
        (
            Layout::Routed,
            ("layout =", "translated = true\nlayout ="),
            "203.0.113.7:9735",
            "10.0.1.9",
        ),
        (Layout::Anycast, ("", ""), "203.0.113.7:9735", "203.0.113.7"),
        (Layout::Proxy, ("", ""), "203.0.113.7:9735", "10.0.1.9"),
        (Layout::Own, ("", ""), "10.0.1.9:9735 10.0.2.9:9735 10.0.3.9:9735", "10.0.1.9"),
    ] {
        let config = load(layout, edit).unwrap();
        let addresses: Vec<_> = config.peer_addresses().iter().map(ToString::to_string).collect();
        assert_eq!(addresses.join(" "), announced);
        assert_eq!(config.arrival_address(config.host).unwrap().to_string(), arrival);
    }
}

#[test]
fn settings_that_cannot_work_together_are_refused_by_name() {
    for (edit, expected) in [
        (("\"routed\"", "\"bgp\""), "`entry.layout`"),
        (("\"routed\"", "\"own\""), "has no `entry.address`"),
        (("\"routed\"", "\"proxy\"\ntranslated = true"), "\"routed\" only"),
        (("\"routed\"", "\"anycast\"\ntranslated = true"), "\"routed\" only"),
        (("\"routed\"", "\"routed\"\nmove_command = [\"aws\"]"), "full path"),
        (("address = \"203.0.113.7\"", ""), "`entry.address` (--entry-address) is missing"),
        (("\"203.0.113.7\"", "\"10.0.2.9\""), "no host's own"),
        (("= \"none\"", "= \"10.0.1.7/24\""), "takes the place of the floating address"),
        (("\"10.0.3.9\"", "\"2001:db8::3\""), "needs IPv4"),
        (("#tunnel = 9742", "tunnel = 9736"), "`ports.tunnel` and `ports.health`"),
        (("\"routed\"", "\"proxy\"\naddress_v6 = \"2001:db8::7\""), "\"anycast\" only"),
        (("\"routed\"", "\"routed\"\naddress_v6 = \"::1\""), "is ::1; it must be one that"),
        (("#first_dial = 9750", "first_dial = 9730"), "among the 16 ports"),
        (("#first_dial = 9750", "first_dial = 65530"), "from 1024 to 65519"),
    ] {
        let error = load(Layout::Routed, edit).unwrap_err();
        assert!(error.contains(expected), "{edit:?}: {error}");
    }
}
