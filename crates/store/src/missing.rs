//! An operator's order states that each missing machine is off. It is refused if any of the rest can
//! see that one is not: a frozen member wakes with its promises, and one that has failed or is still
//! loading may hold the only copy of a write.

use std::time::Duration;

use futures_util::future::join_all;
use picket_config::{MemberConfig, Service};
use picket_kv::{MemberId, Status};
use picket_mesh::Client;
use tokio::net::TcpStream;
use tokio::select;
use tokio::time::{sleep, timeout};

pub const REACH_PATH: &str = "/v2/reach";
/// Longer than a parent pauses between two members.
const PROBE_WITHIN: Duration = Duration::from_millis(500);
const _: () = assert!(PROBE_WITHIN.as_millis() > crate::parent::LONGEST_PAUSE.as_millis());
const PROBE_EVERY: Duration = Duration::from_millis(10);
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// Says why not, if a member with this `status` waits beside enough others for a quorum, and one of them
/// reaches a missing member or cannot tell.
pub async fn check_is_off(
    config: &MemberConfig,
    client: &Client,
    status: &Status,
) -> Result<(), String> {
    // Arbiters that are still joining have seats, but two hosts are a quorum.
    let fewest = config.machines.roster().voters.halves()[0].minority();
    if status.waiting.is_none() || status.hears.len() < fewest {
        return Ok(());
    }
    let missing = config.members().without(config.id).filter(|id| !status.hears.contains(&id));
    let mut checks = Vec::new();
    for &other in &status.hears {
        checks.extend(missing.iter().map(|missing| check_beside(config, client, other, missing)));
    }
    join_all(checks).await.into_iter().collect()
}

async fn check_beside(
    config: &MemberConfig,
    client: &Client,
    other: MemberId,
    missing: MemberId,
) -> Result<(), String> {
    let address = config.address(other, Service::StoreMesh);
    let asked = client.post_json(address, REACH_PATH, &missing, ANSWER_WITHIN);
    let reached_from = match tokio::join!(is_in_reach(config, missing), asked) {
        (true, _) => config.id,
        (_, Ok(true)) => other,
        (_, Ok(false)) => return Ok(()),
        (_, Err(error)) => {
            return Err(format!("cannot ask {other} whether it reaches {missing}: {error}"));
        }
    };
    Err(format!(
        "the member of {missing} still runs, and {reached_from} reaches it. It may have writes that \
         no other has, so mend it if you can. If you cannot, power that host off"
    ))
}

/// The kernel accepts for a member that is frozen. One that has not loaded its disk has only the
/// port for its report.
pub async fn is_in_reach(config: &MemberConfig, host: MemberId) -> bool {
    let dial = async |service| {
        while TcpStream::connect(config.address(host, service).to_string()).await.is_err() {
            sleep(PROBE_EVERY).await;
        }
    };
    let either = async {
        select! {
            () = dial(Service::StorePeer) => {}
            () = dial(Service::StoreMesh) => {}
        }
    };
    timeout(PROBE_WITHIN, either).await.is_ok()
}
