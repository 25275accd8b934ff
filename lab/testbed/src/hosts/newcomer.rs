//! A machine that joins a running cluster of three, at one of the two addresses that arbiters would have.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use picket_config::MemberConfig;

use super::unit::{Launch, Unit};
use super::{Hosts, Stack};
use crate::{Host, MemberId, Service, host_address};

/// Its services run, and are not restarted, until it is dropped. It is then gone without a word.
pub struct Newcomer {
    place: MemberId,
    _units: Vec<Unit>,
    _stack: Stack,
}

impl Hosts {
    pub(crate) fn start_newcomer(&self, path: &Path) -> Result<Newcomer> {
        let machine = MemberConfig::load(path)?.seat().machine;
        let is_its = |id: &MemberId| host_address(*id).to_string() == machine.address.to_string();
        let place =
            MemberId::ARBITERS.into_iter().find(is_its).context("that is no spare address")?;
        ensure!(!self.layout.has_arbiters, "the arbiters have the spare addresses");
        let stack = Stack::plug_in(place, &self.layout)?;
        if let Some(host) = Host::of(machine.id) {
            stack.enter(|| crate::net::set("ip_default_ttl", crate::address::host_ttl(host)))?;
        }
        let start = |service: Service| {
            let model = self.unit(Host::of(machine.id).unwrap_or(Host::ALL[0]), service);
            let log = path.with_file_name(format!("{}.log", service.name()));
            let mut unit =
                Unit::new(Launch { config: path.to_owned(), log, ..model.launch.clone() });
            if service == Service::Node {
                unit.births = model.births.clone();
            }
            unit.tend(&stack).and(Ok(unit))
        };
        let services = Service::ALL.into_iter().filter(|it| it.runs_on(machine.id));
        Ok(Newcomer { place, _units: services.map(start).collect::<Result<_>>()?, _stack: stack })
    }
}

impl Drop for Newcomer {
    fn drop(&mut self) {
        _ = Stack::unplug(self.place);
    }
}
