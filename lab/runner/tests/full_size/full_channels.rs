//! A load that fills channels with 483 HTLCs each way, amid bursts on all the others.

use picket_lab::{Cluster, Measure, Report, Workload, affordable_scale};

/// One for each burst.
const HOT_CHANNELS: usize = 4;

/// `first-run.toml`'s peers for 40 s. Every 10 s brings a burst and a new hot channel, and half of
/// all payments are held until the load ends. A payment that finds no slot may fail.
pub fn workload(faults: &str) -> Workload {
    // A channel has as many slots on a small machine, so more of a smaller burst must go to it.
    let scale = affordable_scale().0;
    let (burst, hot_share) =
        if scale < 1.0 { ((2_600.0 / scale) as u64, 0.8) } else { (7_000, 0.2) };
    let overrides = format!(
        "duration_s = 40
        drain_s = 90
        faults = [{faults}]

        [[phases]]
        until_s = 40
        rate_per_s = 400
        burst = {{ size = {burst}, spread_ms = 3000, every_s = 10 }}

        [popularity]
        zipf = 0
        hot_set = {{ side = 'both', share = {hot_share}, channels = 1, class = 'hub' }}
        move_every_s = 10

        [payments]
        amount_sat = {{ log_uniform = [1, 2_000] }}
        fail_share = 0.3
        hold_ms = [{{ weight = 0.5, fixed = 600_000 }}, {{ weight = 0.5, exp = 60 }}]"
    );
    let workload = Workload::with_overrides(&crate::shipped("first-run"), &overrides).unwrap();
    // There the full channels are over 1% of those sampled, so only `assert_resumed` applies.
    let resume = Some(10.0).filter(|_| scale == 1.0);
    workload.expecting(Measure::CompleteShare, None).expecting(Measure::ResumeP99S, resume)
}

/// Requires 99% of each sample to forward within 10 s, but for the channels that have no free slot.
#[track_caller]
pub fn assert_resumed(report: &Report) {
    for fault in &report.faults {
        let slowest = &fault.slowest_channels;
        let late = slowest.iter().filter(|(_, seconds)| seconds.is_none_or(|s| s > 10.0)).count();
        let allowed = fault.resume_s.sampled / 100 + HOT_CHANNELS;
        assert!(slowest.len() > allowed && late <= allowed, "{}: {slowest:?}", fault.description);
    }
}

/// How many channels the committed log has with every slot taken, both ways.
pub fn count(cluster: &Cluster) -> usize {
    cluster.committed().unwrap().iter().flatten().filter(|c| c.pending_htlcs >= 2 * 483).count()
}
