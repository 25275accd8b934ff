//! Deliberate faults, compiled into test builds to prove that the lab's checks can fail.
//!
//! Without the `enabled` feature [`sabotaged`] is the constant `false`, and the compiler removes
//! both the switch and the code behind it.

/// Whether `fault` is listed in the comma-separated `PICKET_SABOTAGE` variable.
#[cfg(feature = "enabled")]
pub fn sabotaged(fault: &str) -> bool {
    static FAULTS: std::sync::LazyLock<String> =
        std::sync::LazyLock::new(|| std::env::var("PICKET_SABOTAGE").unwrap_or_default());
    FAULTS.split(',').any(|listed| listed == fault)
}

/// Always false: this build has no deliberate faults.
#[cfg(not(feature = "enabled"))]
#[inline(always)]
pub const fn sabotaged(_fault: &str) -> bool {
    false
}
