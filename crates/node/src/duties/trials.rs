//! What all hosts measure at once, when the active's judge asks for it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use picket_config::Service;
use picket_log::Time;
use picket_succession::timers::HEARING;
use picket_succession::{HOSTS, Hearing, HostTrial, LinkTrial};
use picket_transport::reach::Knocks;
use tokio::join;

use crate::instance::Instance;

/// It takes half a second at 4 Mbit/s. A round trip cannot show a link that is too thin, since a short
/// queue drops packets and delays none.
pub static BALLAST: [u8; 1 << 18] = [0; _];
const GIVEN_UP_AFTER: Duration = Duration::from_secs(1);

/// How many milliseconds the ballast takes to come from each other host.
pub async fn time_ballast(instance: &Instance) -> [u32; 2] {
    let time = async |other| {
        let began = Instant::now();
        let ballast = instance.hosts.get(other, "/ballast", GIVEN_UP_AFTER).await;
        ballast.map_or(GIVEN_UP_AFTER, |_| began.elapsed()).as_millis() as u32
    };
    join!(time(0), time(1)).into()
}

/// This host's part in a hearing.
pub async fn hear(instance: Arc<Instance>) -> Option<Hearing> {
    let knock = move || {
        let targets = instance.health.targets.weighted()?;
        let mut answers = BTreeMap::from_iter(targets.iter().map(|(at, _)| (*at, Vec::new())));
        let peers = Vec::from_iter(answers.keys().copied()).repeat(2);
        let gate = instance.active.get().map(|active| active.journal.log.gate());
        let (mut knocks, began) = (Knocks::new(gate.as_ref()).ok()?, Instant::now());
        peers.iter().for_each(|address| knocks.send(*address));
        let (config, mut at_hosts) = (&instance.config, Knocks::new(None).ok()?);
        let count = if instance.entry.tunnel.is_some() { 0 } else { Hearing::AT_A_HOST };
        let others = config.host.others().repeat(count);
        others.iter().for_each(|host| at_hosts.send(config.address(*host, Service::StoreMesh)));
        let until = Instant::now() + HEARING;
        while let Some(index) = knocks.next_answer(until) {
            answers.get_mut(&peers[index])?.push(began.elapsed());
        }
        let mut hosts = [0; HOSTS];
        while let Some(index) = at_hosts.next_answer(until) {
            hosts[others[index].index()] += 1;
        }
        Some(Hearing { peers: answers, hosts })
    };
    tokio::task::spawn_blocking(knock).await.ok()?
}

pub(super) async fn run(instance: Arc<Instance>, trial: HostTrial) -> Option<()> {
    let (hosts, judge) = (&instance.hosts, &instance.health.judge);
    match trial {
        HostTrial::Hearing => {
            let ask = async |other| {
                serde_json::from_slice(&hosts.get(other, "/hearing", 2 * HEARING).await?).ok()?
            };
            let found = by_host(&instance, join!(hear(instance.clone()), ask(0), ask(1)));
            tracing::info!(?found, "knocked at the peers from each host");
            judge.lock().hearing = (Time::now(), found);
        }
        HostTrial::Links => {
            let time = async || {
                let ask = |other| hosts.ask_patiently(other, "/link-trial");
                let (own, next, last) = join!(time_ballast(&instance), ask(0), ask(1));
                Some(LinkTrial::of([own, next.ok()?, last.ok()?]))
            };
            // One may have met a hiccup.
            let (first, second) = (time().await.filter(LinkTrial::blames_active)?, time().await?);
            tracing::info!(?first, ?second, "timed the links between the hosts");
            judge.lock().link_trial = (Time::now(), Some(second));
        }
        HostTrial::Cpu => {
            let ours = judge.lock().complaints.cpu_share;
            let ask = |other| hosts.ask(other, "/cpu-trial");
            let found = by_host(&instance, join!(async { ours }, ask(0), ask(1)));
            tracing::info!(?found, "compared each host's share of a core");
            judge.lock().cpu_trial = (Time::now(), found);
        }
    }
    Some(())
}

fn by_host<T>(instance: &Instance, own_first: (T, T, T)) -> [T; 3] {
    let mut all: [T; 3] = own_first.into();
    all.rotate_right(instance.config.host.index());
    all
}
