//! How many forwards one incoming channel may have pending in overload.
//!
//! A refusal costs over half of a forward, so refusing those who send little hardly shortens the
//! line. The window therefore narrows only as a lag lasts, and the few seconds in which peers
//! reconnect after a takeover leave it wide. `journal/overload-window.md` has the measurements.

use std::time::Duration;

/// The widest window can be halved so many times.
const MOST_HALVINGS: f64 = 6.0;
/// The window narrows above this lag, and widens below it.
const STEADY_LAG: Duration = Duration::from_millis(350);
/// It halves in a tick at so much more.
const HALVING_LAG: Duration = Duration::from_secs(2);
/// From this lag it is at its narrowest at once.
const LONG_LAG: Duration = Duration::from_millis(2_500);
/// Up to this lag, a channel with no forward pending gets one.
const FAR_BEHIND: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Window {
    halvings: f64,
}

impl Window {
    /// A second has passed, and the line has this `lag`.
    pub fn tick(&mut self, lag: Duration) {
        let step = (lag.as_secs_f64() - STEADY_LAG.as_secs_f64()) / HALVING_LAG.as_secs_f64();
        self.halvings = (self.halvings + step).clamp(0.0, MOST_HALVINGS);
    }

    /// A fraction is the chance of one more forward.
    pub fn size(&self, lag: Duration) -> f64 {
        match lag < LONG_LAG {
            true => (MOST_HALVINGS - self.halvings).exp2(),
            false => FAR_BEHIND.div_duration_f64(lag).min(1.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn size_after(window: &mut Window, seconds: usize, lag_ms: u64) -> f64 {
        let lag = Duration::from_millis(lag_ms);
        (0..seconds).for_each(|_| window.tick(lag));
        window.size(lag).round()
    }

    #[test]
    fn a_passing_lag_spares_small_senders_and_a_lasting_one_does_not() {
        let mut window = Window::default();
        assert_eq!(size_after(&mut window, 600, 0), 64.0);
        assert_eq!(size_after(&mut window, 4, 1_350), 16.0);
        assert_eq!(size_after(&mut window, 600, 350), 16.0);
        assert_eq!(size_after(&mut window, 600, 500), 1.0);
        assert_eq!(size_after(&mut window, 35, 0), 64.0);
    }

    #[test]
    fn a_long_lag_narrows_it_at_once() {
        let size = |seconds| Window::default().size(Duration::from_secs(seconds));
        assert_eq!([2, 3, 5, 10].map(size), [64.0, 1.0, 1.0, 0.5]);
    }
}
