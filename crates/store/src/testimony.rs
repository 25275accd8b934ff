//! What the node's instances tell a supervisor that cannot vouch for its own disk.
//!
//! Nothing leaves the node before its batch is acknowledged. So logs that hold the holder's last
//! acknowledged head hold all that any peer has seen, provided that no later epoch exists.

use axum::routing::get;
use axum::{Json, Router};
use picket_log::{Handle, Role};
use serde::{Deserialize, Serialize};

/// Where an instance answers, on its mesh port.
pub const PATH: &str = "/v1/testimony";

/// One instance's account.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Testimony {
    /// The highest epoch that its host has seen.
    pub epoch: u64,
    /// Whether this process has watched the log commit, so that `epoch` is more than a disk's word.
    pub witness: bool,
    /// If it holds that epoch: its last acknowledged head, as the store has it.
    pub held_head: Option<String>,
    /// Whether its gate is open.
    pub active: bool,
}

/// The route for an instance to merge into its mesh server.
pub fn router(log: Handle) -> Router {
    let answer = move || {
        let status = log.status();
        let holds = matches!(status.role, Role::Active | Role::Parked);
        let epochs = [status.mark.map(|mark| mark.epoch), status.head.as_ref().map(|h| h.epoch)];
        std::future::ready(Json(Testimony {
            epoch: epochs.into_iter().max().flatten().map_or(0, |epoch| epoch.0),
            witness: holds || log.report().witness,
            active: status.role == Role::Active,
            held_head: status.head.filter(|_| holds).map(|head| head.to_string()),
        }))
    };
    Router::new().route(PATH, get(answer))
}

/// The head held under the highest epoch that anyone has seen, and the hosts that can confirm that epoch.
pub(crate) fn weigh(accounts: &[Option<Testimony>; 3]) -> Option<(&str, [bool; 3])> {
    let latest = accounts.iter().flatten().map(|account| account.epoch).max()?;
    let current = accounts.each_ref().map(|a| a.as_ref().filter(|account| account.epoch == latest));
    let head = current.iter().flatten().find_map(|account| account.held_head.as_deref())?;
    Some((head, current.map(|account| account.is_some_and(|account| account.witness))))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn account(epoch: u64, witness: bool, head: Option<&str>) -> Option<Testimony> {
        Some(Testimony { epoch, witness, held_head: head.map(str::to_owned), active: false })
    }

    #[test]
    fn only_a_process_that_saw_the_epoch_is_its_witness() {
        let holder = account(4, true, Some("head"));
        let accounts = [holder, account(4, false, None), account(3, true, None)];
        assert_eq!(weigh(&accounts), Some(("head", [true, false, false])));
    }

    #[test]
    fn a_superseded_holder_has_no_word() {
        assert_eq!(weigh(&[account(4, true, Some("head")), account(5, false, None), None]), None);
    }
}
