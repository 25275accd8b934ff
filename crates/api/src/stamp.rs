//! Keeps a change that a standby passed on from taking effect late.
//!
//! A copy that the standby has given up on can still arrive, from its kernel's queue, and undo a
//! later change. So each copy names the head that the standby had seen, the active refuses it once
//! the log has moved well past that, and the standby sends no other copy before then.
//!
//! A command that spends coins stamps its own call too, so that the operator can learn its outcome.

use std::time::Duration;

use axum::http::HeaderValue;
use picket_log::{Epoch, Head};

/// On the holder's clock. A standby's head is seldom more than one commit old.
const VALID_MS: u64 = 2_000;

/// How much longer a command's stamp lasts, since its call may be kept waiting on three hosts.
const FOR_COMMANDS_MS: u64 = 13_000;

/// In an answer, a stamp that the caller may use. In a request, the caller's stamp.
pub const CALLERS_STAMP: &str = "picket-stamp";
pub const TOO_LATE: &str = "the call reached the active instance too late";

#[derive(Clone, Copy)]
pub struct Stamp {
    epoch: Epoch,
    renewed_ms: u64,
}

impl Stamp {
    pub fn of(head: &Head) -> Self {
        Self { epoch: head.epoch, renewed_ms: head.renewed_ms }
    }

    pub fn for_command(head: &Head) -> Self {
        Self { epoch: head.epoch, renewed_ms: head.renewed_ms + FOR_COMMANDS_MS }
    }

    pub fn has_expired(self, head: &Head) -> bool {
        (head.epoch, head.renewed_ms.saturating_sub(VALID_MS)) > (self.epoch, self.renewed_ms)
    }

    /// How much longer its call may start, if that was wanted for `wanted_ms` when it was stamped.
    pub fn time_left(self, head: &Head, wanted_ms: u64) -> Duration {
        let end_ms = self.renewed_ms.saturating_add(wanted_ms.max(VALID_MS));
        Duration::from_millis(
            end_ms.saturating_sub(head.renewed_ms).min(VALID_MS + FOR_COMMANDS_MS),
        )
    }

    pub fn to_header(self) -> HeaderValue {
        format!("{} {}", self.epoch.0, self.renewed_ms).try_into().expect("it is digits")
    }

    pub fn from_header(header: &HeaderValue) -> Option<Self> {
        let (epoch, renewed_ms) = header.to_str().ok()?.split_once(' ')?;
        Some(Self { epoch: Epoch(epoch.parse().ok()?), renewed_ms: renewed_ms.parse().ok()? })
    }
}
