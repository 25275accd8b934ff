//! Bugs that are still open. Each test asserts what is right, and is expected to fail.

use std::fs;

use picket_config::{Config, init};

#[test]
#[should_panic(expected = "known bug ops 10")]
fn a_certificate_that_lacks_the_floating_address_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let hosts = [1, 2, 3].map(|host| [192, 0, 2, host].into());
    let arguments = init::Args::regtest(folder.path(), hosts, "http://192.0.2.9:18443");
    let [config, ..] = init::write(&arguments).unwrap();
    config.tls().unwrap();
    let text = fs::read_to_string(&config.path).unwrap();
    let text = text.replace("address = \"none\"", "address = \"192.0.2.7/24\"");
    fs::write(&config.path, text).unwrap();
    let config = Config::load(&config.path).unwrap();
    assert!(config.cluster.floating_address.is_some());
    assert!(config.tls().is_err(), "known bug ops 10");
}
