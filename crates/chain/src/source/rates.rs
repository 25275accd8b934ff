//! One source's fee figures. Each comes from a call of its own, which may fail alone.

use std::time::Duration;

use anyhow::Result;
use bitcoin::FeeRate;
use parking_lot::Mutex;
use picket_onchain::{Feerates, Quote};

use super::rpc::Unable;
use super::{Job, Rpc};

/// While a call fails, its last answer is better than none for about a block.
const KEPT_FOR: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct Rates {
    floor: Mutex<Option<FeeRate>>,
    estimates: Mutex<Option<Vec<Option<FeeRate>>>>,
}

impl Rates {
    pub fn read_floor(&self, rpc: &Rpc) {
        keep(&self.floor, rpc, Job::Floor, rpc.relay_floor());
    }

    pub fn read_estimates(&self, rpc: &Rpc) {
        let estimates = match rpc.estimates(&[12, 2]) {
            // With `-blocksonly` it has no estimator. Its trial reports that.
            Err(error) if error.is::<Unable>() => Ok(vec![None; 2]),
            estimates => estimates.map(|it| vec![it[0], it[1].max(rpc.estimate_by_blocks(2))]),
        };
        keep(&self.estimates, rpc, Job::Estimates, estimates);
    }

    /// Whether each figure has come, or is not worth waiting for.
    pub fn are_settled(&self, rpc: &Rpc) -> bool {
        (self.floor.lock().is_some() || rpc.faults.is_lasting(Job::Floor))
            && (self.estimates.lock().is_some() || rpc.faults.is_lasting(Job::Estimates))
    }

    /// The rates, and whether it has estimates. Old ones do not count, so that they hide no other's.
    pub fn get(&self, rpc: &Rpc) -> (Feerates, bool) {
        let floor = self.floor.lock().map_or(Feerates::LEAST, Feerates::padded);
        let floor = floor.max(Feerates::LEAST);
        let estimates = self.estimates.lock().clone().unwrap_or(vec![None; 2]);
        let normal = estimates[0].unwrap_or(floor).max(floor);
        let urgent = estimates[1].unwrap_or(normal).max(normal);
        let are_new = !rpc.faults.is_lasting(Job::Estimates);
        (Feerates { floor, normal, urgent }, are_new && estimates.iter().any(Option::is_some))
    }
}

impl Rpc {
    /// What it says of fees now, if it gives either figure.
    pub fn quote(&self) -> Option<Quote> {
        let figures = Rates::default();
        figures.read_floor(self);
        figures.read_estimates(self);
        let (rates, has_estimates) = figures.get(self);
        (has_estimates || figures.floor.lock().is_some()).then_some(Quote { rates, has_estimates })
    }
}

fn keep<T>(figure: &Mutex<Option<T>>, rpc: &Rpc, job: Job, answer: Result<T>) {
    rpc.note(job, &answer);
    if answer.is_ok() || rpc.faults.has_lasted(job, KEPT_FOR) {
        *figure.lock() = answer.ok();
    }
}

#[cfg(test)]
mod tests {
    use picket_config::ChainEndpoint;
    use picket_simchain::{Args, CREDENTIALS, Server, Service};

    use super::*;

    #[test]
    fn a_source_that_restarts_between_two_calls_keeps_its_estimates() {
        let listen = vec!["127.0.0.1:0".parse().unwrap()];
        let server = Server::start(Args { listen, block_ms: 0 }).unwrap();
        let credentials = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&credentials, CREDENTIALS).unwrap();
        let rpc = Rpc::ungated(ChainEndpoint {
            url: format!("http://{}", server.addresses()[0]).parse().unwrap(),
            credentials_file: Some(credentials.path().into()),
            ca_file: None,
        });
        let rates = Rates::default();
        let has_estimates = |service| {
            server.client().set_service(0, service).unwrap();
            rates.read_estimates(&rpc);
            rates.get(&rpc).1
        };
        let services = [Service::Normal, Service::WarmingUp, Service::WithoutEstimates];
        assert_eq!(services.map(has_estimates), [true, true, false]);
    }
}
