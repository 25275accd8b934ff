//! The node's one wall clock, on which the hosts vote. Whatever is dated or judged by the date
//! reads it, so one host whose clock is wrong changes nothing.

mod votes;

use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

use parking_lot::Mutex;

pub use self::votes::{Clock, EARLIEST_MS, Reading};

static CLOCK: LazyLock<Mutex<Clock>> = LazyLock::new(Mutex::default);
static START: LazyLock<Instant> = LazyLock::new(Instant::now);

/// This host's wall clock, as it is.
pub fn own_unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Takes what another host's wall clock says now.
pub fn hear(other: usize, unix_ms: u64) {
    CLOCK.lock().hear(other, unix_ms, START.elapsed());
}

/// Drops the vote of a machine that was removed.
pub fn forget(other: usize) {
    CLOCK.lock().forget(other);
}

/// Takes the time of a chain source's newest block.
pub fn hear_tip(unix_s: u64) {
    CLOCK.lock().hear_tip(unix_s);
}

/// Whether another machine's clock has been heard.
pub fn is_seconded() -> bool {
    CLOCK.lock().is_seconded()
}

/// The time now.
pub fn read() -> Reading {
    CLOCK.lock().read(own_unix_ms(), START.elapsed())
}

/// The date to give to what happens now.
pub fn unix_ms() -> u64 {
    read().unix_ms
}
