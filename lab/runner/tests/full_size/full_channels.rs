//! A load that fills channels with 483 HTLCs each way, amid bursts on all the others.

use picket_lab::{Cluster, Measure, Report, Workload, affordable_scale};

const SLOTS: usize = 483;

/// `first-run.toml`'s peers for 40 s. Every 10 s brings a burst and a new hot channel, and half of
/// all payments are held until the load ends. A payment that finds no slot may fail.
pub fn workload(faults: &str) -> Workload {
    // A channel has as many slots on a small machine. There the first burst is not scaled, lasts
    // longer and mostly stays on the hot channel, and the later ones may fill none.
    let scale = affordable_scale().0;
    let (first_burst, first_spread_ms, hot_share, held) = match scale < 1.0 {
        true => ((1_500.0 / scale).max(7_000.0) as u64, 9_000, 0.8, 0.8),
        false => (7_000, 3_000, 0.2, 0.5),
    };
    let brief = 1.0 - held;
    let overrides = format!(
        "duration_s = 40
        drain_s = 90
        faults = [{faults}]

        [[phases]]
        until_s = 10
        rate_per_s = 400
        burst = {{ size = {first_burst}, spread_ms = {first_spread_ms} }}

        [[phases]]
        until_s = 40
        rate_per_s = 400
        burst = {{ size = 7000, spread_ms = 3000, every_s = 10 }}

        [popularity]
        zipf = 0
        hot_set = {{ side = 'both', share = {hot_share}, channels = 1, class = 'hub' }}
        move_every_s = 10

        [payments]
        amount_sat = {{ log_uniform = [1, 2_000] }}
        fail_share = 0.3
        hold_ms = [{{ weight = {held}, fixed = 600_000 }}, {{ weight = {brief}, exp = 60 }}]"
    );
    let workload = Workload::with_overrides(&crate::shipped("first-run"), &overrides).unwrap();
    // There the full channels are over 1% of those sampled, so only `assert_resumed` applies.
    let resume = Some(10.0).filter(|_| scale == 1.0);
    workload.expecting(Measure::CompleteShare, None).expecting(Measure::ResumeP99S, resume)
}

/// Requires 99% of each sample to forward within 10 s, but for the `crowded` channels.
#[track_caller]
pub fn assert_resumed(report: &Report, crowded: &[usize]) {
    for fault in &report.faults {
        let slowest = fault.slowest_channels.iter();
        let mut others = slowest.filter(|(channel, _)| !crowded.contains(channel));
        let (channel, seconds) = others.nth(fault.resume_s.sampled / 100).unwrap();
        assert!(seconds.is_some_and(|s| s <= 10.0), "channel {channel} took {seconds:?}");
    }
}

/// The channels that may have no free slot in one direction. At least one must have none in either.
#[track_caller]
pub fn crowded(cluster: &Cluster) -> Vec<usize> {
    let channels = cluster.committed().unwrap();
    let pending: Vec<_> = channels.iter().map(|channel| channel.unwrap().pending_htlcs).collect();
    assert!(pending.iter().any(|&count| count >= 2 * SLOTS), "no channel was full");
    (0..pending.len()).filter(|&channel| pending[channel] >= SLOTS).collect()
}
