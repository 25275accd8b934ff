//! How the store's quota is shared out, so that it always has room for what protects funds.
//!
//! | Up to | Takes |
//! |---|---|
//! | 1/2, or less for a large state | Peers' messages and operators' changes while a checkpoint is due or being written |
//! | 7/8 | New payments |
//! | 31/32 | All other records: settlements, on-chain work and checkpoints |
//! | All but 16 KiB | What an on-chain broadcast waits for |
//! | The quota | Renewals, takeovers and halts |

const LEASE_BYTES: u64 = 16 << 10;
const LARGEST_STEP_BYTES: u64 = 512 << 10;

/// What the store holds, and may hold.
#[derive(Clone, Copy, Debug)]
pub struct Room {
    /// The bytes of its keys and values.
    pub size_bytes: u64,
    /// The size at which it refuses every write.
    pub quota_bytes: u64,
}

impl Room {
    /// Whether records that cannot wait leave room for the lease.
    pub(super) fn fits_vital(self, bytes: u64) -> bool {
        self.size_bytes + bytes + LEASE_BYTES <= self.quota_bytes
    }

    /// Whether records of so many bytes leave room for those.
    pub(super) fn fits(self, bytes: u64) -> bool {
        self.size_bytes + bytes <= self.quota_bytes - self.quota_bytes / 32
    }

    /// Whether to take no new work. A checkpoint must fit beside the log that it replaces, also
    /// after a takeover has abandoned one, so a state of a quarter of the quota is enough.
    pub(super) fn is_short(self, image_bytes: u64) -> bool {
        self.size_bytes >= self.quota_bytes - self.quota_bytes / 8
            || image_bytes > self.quota_bytes / 4
    }

    /// By how much the state may grow once so many more bytes are in. Each byte of it must fit in
    /// the log, and in both images.
    pub(super) fn spare_state_bytes(self, bytes: u64, image_bytes: u64) -> u64 {
        let taken_bytes = self.size_bytes + bytes + self.quota_bytes / 8 + 2 * image_bytes;
        let spare_bytes = self.quota_bytes.saturating_sub(taken_bytes) / 3;
        spare_bytes.min((self.quota_bytes / 4).saturating_sub(image_bytes))
    }

    /// Whether a checkpoint needs all that is left once so many more bytes are in. That must hold
    /// the image twice, since a takeover may abandon one, and its size is only an estimate.
    pub(super) fn is_needed_for_images(self, bytes: u64, image_bytes: u64) -> bool {
        let needed_bytes = (self.quota_bytes / 2).max(self.quota_bytes / 8 + 2 * image_bytes);
        self.size_bytes + bytes + needed_bytes > self.quota_bytes
    }

    /// So many bytes of images can stand ahead of a claim, and leave it most of its room.
    pub(super) fn image_step_bytes(self) -> usize {
        (self.quota_bytes / 256).min(LARGEST_STEP_BYTES) as usize
    }

    /// The length of log at which a checkpoint is due for want of room. All of it may be live state.
    pub(super) fn longest_log_bytes(self, image_bytes: u64) -> u64 {
        match self.is_short(image_bytes) {
            true => image_bytes + self.quota_bytes / 64,
            false => self.quota_bytes / 8 * 3,
        }
    }
}
