//! The one judgement of an instance's health. `picket status`, the health checks, the metrics and the
//! page each show it, and none judges for itself.

use picket_log::{Offline, Role, Status};
use picket_store::Report;

use crate::Health;
use crate::proto::picket::Stopped;

pub struct HealthVerdict {
    pub status: Status,
    pub health: Health,
    /// Whether its takeover is complete.
    pub is_attached: bool,
}

impl HealthVerdict {
    /// Why it refuses work or fails at it.
    pub fn reason(&self) -> Option<String> {
        if let Some(stopped) = Stopped::of(self) {
            return Some(format!("{}. {}", Offline::Stopped, stopped.risks()));
        }
        let offline = self.status.offline.as_ref().map(ToString::to_string);
        offline.or_else(|| self.health.trouble.clone())
    }

    pub fn may_send(&self) -> bool {
        self.status.role == Role::Active && self.is_attached && self.status.offline.is_none()
    }

    pub fn is_standing_by(&self) -> bool {
        self.status.role == Role::Standby && self.status.quorum && self.status.offline.is_none()
    }

    pub fn is_ready(&self) -> bool {
        (self.may_send() || self.is_standing_by())
            && self.reason().is_none()
            && self.health.history.fault.is_none()
    }

    /// Why this host could not make up for the loss of another, whatever its instance can do.
    pub fn shortfall(&self, member: Option<&Report>) -> Option<String> {
        match member {
            None => Some("its store member does not answer".into()),
            Some(member) if !member.is_healthy() => Some(format!("its store member is {member}")),
            Some(_) => self.disk_shortfall(),
        }
    }

    /// The part of that which the instance knows by itself.
    pub fn disk_shortfall(&self) -> Option<String> {
        let Health { disk, history, .. } = &self.health;
        disk.clone().or_else(|| history.remarks().next().filter(|_| !history.is_complete()))
    }

    /// Whether its counts and alerts are the node's. A short wait for the store changes nothing.
    pub fn speaks_for_node(&self) -> bool {
        let Status { role, offline, .. } = &self.status;
        *role == Role::Active || *role == Role::Parked && offline.is_none()
    }
}
