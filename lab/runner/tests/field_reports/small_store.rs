//! Fills the store of a running cluster.

use std::fs;

use picket_kv::{Request, Response, Txn};
use picket_lab::Scenario;
use picket_testbed::{Host, Service};

/// Gives the store a quota of 16 MB.
pub fn shrink(scenario: &Scenario) {
    for host in Host::ALL {
        let path = scenario.testbed.config_path(host);
        let config = fs::read_to_string(&path).unwrap();
        assert!(config.contains("#quota_mb = 4096"));
        fs::write(path, config.replace("#quota_mb = 4096", "quota_mb = 16")).unwrap();
        scenario.testbed.restart(host, Service::Store, None).unwrap();
        scenario.testbed.wait_for_members(Scenario::PATIENCE).unwrap();
    }
}

fn write(scenario: &Scenario, txn: Txn) -> Response {
    scenario.eventually("the store to decide", || {
        let response = scenario.testbed.ask_store(Host::ALL[0], Request::Write(txn.clone()));
        response.ok().filter(|response| *response != Response::Failed)
    })
}

/// Adds junk until the store holds `kib` KiB.
pub fn fill_to(scenario: &Scenario, kib: u64) {
    for key in (0..).map(|n| format!("junk/{n}")) {
        let status = scenario.testbed.ask_store(Host::ALL[0], Request::Status).unwrap();
        let Response::Status(status) = status else { panic!("{status:?}") };
        let Some(missing) = (kib << 10).checked_sub(status.size_bytes) else { return };
        let puts = vec![(key, vec![0; missing.min(1 << 20) as usize].into())];
        let junk = Txn { puts, may_use_reserve: true, ..Txn::default() };
        assert_eq!(write(scenario, junk), Response::Committed);
    }
}

pub fn delete_junk(scenario: &Scenario) {
    let delete = Txn { delete: Some("junk/".into().."junk0".into()), ..Txn::default() };
    assert_eq!(write(scenario, delete), Response::Committed);
}
