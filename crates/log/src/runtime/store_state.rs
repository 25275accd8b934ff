//! Drawing the store's lead to the holder's host, and learning where it is and how full the store is.
//! None of this decides what is committed.

use std::time::Duration;

use picket_kv::{Client, Request, Response, Status};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

const ASK_EVERY: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(2);

/// Keeps bringing the index and the status of the member that leads. Call it in a runtime.
pub(super) fn follow_leader(clients: Vec<Client>) -> mpsc::Receiver<(usize, Status)> {
    let (sender, leaders) = mpsc::channel(1);
    for (member, client) in clients.into_iter().enumerate() {
        let sender = sender.clone();
        let request = if member == 0 { Request::Lead } else { Request::Status };
        tokio::spawn(async move {
            loop {
                if let Ok(Ok(Response::Status(status))) =
                    timeout(PATIENCE, client.call(request.clone())).await
                    && status.leader == Some(status.id)
                {
                    _ = sender.try_send((member, status));
                }
                sleep(ASK_EVERY).await;
            }
        });
    }
    leaders
}
