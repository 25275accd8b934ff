//! Drawing the store's lead to the holder's host, and learning where it is and how full the store is.
//! None of this decides what is committed.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_kv::{Client, Request, Response, Status};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

const ASK_EVERY: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(2);
const LEADER_OUT_OF_REACH: Duration = Duration::from_secs(1);

/// Keeps bringing the index and the status of the member that leads or, if that is out of reach, of
/// one that follows it. Call it in a runtime.
pub(super) fn follow_leader(clients: Vec<Client>) -> mpsc::Receiver<(usize, Status)> {
    let (sender, leaders) = mpsc::channel(1);
    let leader_heard = Arc::new(Mutex::new(Instant::now()));
    for (member, client) in clients.into_iter().enumerate() {
        let (sender, leader_heard) = (sender.clone(), leader_heard.clone());
        let request = if member == 0 { Request::Lead } else { Request::Status };
        tokio::spawn(async move {
            loop {
                if let Ok(Ok(Response::Status(status))) =
                    timeout(PATIENCE, client.call(request.clone())).await
                {
                    let (leads, mut heard) =
                        (status.leader == Some(status.id), leader_heard.lock());
                    if leads {
                        *heard = Instant::now();
                    }
                    if leads || (status.is_healthy() && heard.elapsed() > LEADER_OUT_OF_REACH) {
                        _ = sender.try_send((member, status));
                    }
                }
                sleep(ASK_EVERY).await;
            }
        });
    }
    leaders
}
