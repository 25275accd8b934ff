//! The latest observation of whether this instance can do its work. None, or an old one, is trouble.

use std::time::{Duration, Instant};

/// A fault is shown once it has lasted this long, so that one dropped call alarms nobody.
const SHOWN_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Work {
    /// When the latest observation was made, and for how long it counts.
    observed: Option<(Instant, Duration)>,
    /// A fault that has been there from the start is no passing one.
    has_been_well: bool,
    /// What is wrong, and since when something has been.
    fault: Option<(String, Instant)>,
}

impl Work {
    pub fn observe(&mut self, now: Instant, counts_for: Duration, fault: Option<String>) {
        let since = self.fault.take().map_or(now, |(_, since)| since);
        // A gap in the observations is not made good by one that finds a fault.
        self.has_been_well = fault.is_none() || self.has_been_well && self.silence(now).is_none();
        self.fault = fault.map(|text| (text, since));
        self.observed = Some((now, counts_for));
    }

    /// The observer runs, but can learn nothing new.
    pub fn renew(&mut self, now: Instant) {
        if let Some((at, _)) = &mut self.observed {
            *at = now;
        }
    }

    /// What to show.
    pub fn trouble(&self, now: Instant) -> Option<String> {
        if self.observed.is_none() {
            return Some(picket_api::Health::UNTESTED.into());
        }
        let lasts = |since| now.saturating_duration_since(since) >= SHOWN_AFTER;
        match (&self.fault, self.silence(now)) {
            (Some((text, since)), _) if !self.has_been_well || lasts(*since) => Some(text.clone()),
            (_, silence) => silence.map(|silence| {
                format!("it has finished no test of itself for {} s", silence.as_secs())
            }),
        }
    }

    /// What is wrong, however new.
    pub fn fault(&self) -> Option<String> {
        self.fault.clone().map(|(text, _)| text)
    }

    fn silence(&self, now: Instant) -> Option<Duration> {
        let (at, counts_for) = self.observed?;
        Some(now.saturating_duration_since(at)).filter(|age| *age > counts_for)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether trouble shows at second `asked`, after observations that each count for 5 s.
    fn is_shown(observations: &[(u64, bool)], asked: u64) -> bool {
        let (mut work, began) = (Work::default(), Instant::now());
        let at = |second| began + Duration::from_secs(second);
        for &(second, is_well) in observations {
            work.observe(at(second), Duration::from_secs(5), (!is_well).then(|| "blind".into()));
        }
        work.trouble(at(asked)).is_some()
    }

    #[test]
    fn an_instance_is_not_healthy_before_its_first_good_test() {
        assert!(is_shown(&[], 0) && is_shown(&[(0, false)], 0));
        assert!(!is_shown(&[(0, false), (1, true)], 1));
    }

    #[test]
    fn a_later_fault_shows_once_it_has_lasted() {
        let observations = [(0, true), (1, false), (2, false)];
        assert_eq!([2, 3].map(|asked| is_shown(&observations, asked)), [false, true]);
    }

    #[test]
    fn a_good_test_counts_only_for_a_while() {
        assert_eq!([5, 6].map(|asked| is_shown(&[(0, true)], asked)), [false, true]);
        assert!(is_shown(&[(0, true), (7, false)], 7));
    }
}
