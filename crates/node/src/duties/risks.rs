//! Keeps a node on mainnet from taking channels while a machine runs a risk that nobody has waived.
//!
//! Any host may be the next active, so each looks at all. Nothing here stops a node that has channels.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use picket_config::{MemberId, Network, Risk};
use picket_mesh::Client;

use crate::instance::Instance;

pub const PATH: &str = "/risks";
const CHECK_EVERY: Duration = Duration::from_secs(1);

/// What to do about this host's risks.
pub fn own(instance: &Instance) -> Vec<String> {
    instance
        .config
        .unwaived(picket_config::misses_reverts())
        .unwrap_or_else(|error| vec![format!("{error:#}")])
}

pub fn start(instance: &Arc<Instance>, client: &Client) {
    if instance.config.network == Network::Mainnet {
        instance.shared.ceiling.set_risks(own(instance));
        let client = client.clone();
        instance.spawn("risks", move |instance| keep(instance, &client));
    }
}

fn keep(instance: &Instance, client: &Client) {
    let config = &instance.config;
    // A machine that is silent keeps its last answer.
    let mut known = BTreeMap::<MemberId, Vec<String>>::new();
    loop {
        known.insert(config.host.into(), own(instance));
        let hosts = config.host.others().into_iter().zip(instance.hosts.ask_both(PATH));
        known.extend(hosts.filter_map(|(host, risks)| Some((host.into(), risks?))));
        // An arbiter does not know the network, and has no waivers.
        let is_waived = config.waivers().is_ok_and(|it| it.contains(&Risk::NoGenerationId));
        for &id in config.cluster.arbiter_ids() {
            let report = instance.runtime.block_on(picket_store::report_of(config, client, id));
            if let Some(lacks) =
                is_waived.then_some(false).or(report.ok().map(|it| it.lacks_generation_id))
            {
                let advice = lacks.then(|| Risk::NoGenerationId.advice(&id.to_string()));
                known.insert(id, Vec::from_iter(advice));
            }
        }
        known.retain(|id, _| config.cluster.machines().members().contains(*id));
        let all = BTreeSet::from_iter(known.values().flatten().cloned());
        instance.shared.ceiling.set_risks(all.into_iter().collect());
        sleep(CHECK_EVERY);
    }
}
