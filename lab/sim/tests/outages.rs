//! The promised 10 s after a loss of power on slow disks, in virtual time.

use std::time::Duration;

use picket_sim::Outage;

const PROMISED: Duration = Duration::from_secs(10);
/// These draw the shipped lease.
const SEEDS: [u64; 2] = [3, 7];

fn worst(sync_ms: u64, cold_start_ms: Option<u64>) -> Duration {
    let ms = Duration::from_millis;
    let outage =
        Outage { sync: ms(sync_ms), cold_start: cold_start_ms.map(ms), skips_checkpoints: false };
    SEEDS.map(|seed| outage.time(seed).unwrap()).into_iter().max().unwrap()
}

#[test]
fn a_lost_active_or_a_cold_start_with_a_small_state_fits_on_slow_disks() {
    for took in [worst(300, None), worst(140, Some(1_700))] {
        assert!(took <= PROMISED, "{took:?}");
    }
}

#[test]
fn a_lost_active_fits_when_every_sync_takes_600_ms() {
    let took = worst(600, None);
    assert!(took <= PROMISED, "{took:?}");
}

#[test]
#[should_panic(expected = "known bug core 7")]
fn a_lost_active_fits_when_every_sync_takes_a_second() {
    let took = worst(1_000, None);
    assert!(took <= PROMISED, "known bug core 7: {took:?}");
}

/// No lease gives 10 s here, but no write may keep waiting behind the copies of the last.
#[test]
fn a_payment_settles_within_sixteen_syncs_of_2_s() {
    let sync = Duration::from_secs(2);
    for seed in SEEDS {
        let took = Outage { sync, cold_start: None, skips_checkpoints: true }.time(seed).unwrap();
        assert!(took <= 16 * sync, "{took:?}");
    }
}

/// Such a disk was measured to open its log in 1.7 s and to read the state in 5.9 s. Its syncs take
/// 140 ms, or 450 ms if the file grows.
#[test]
#[should_panic(expected = "known bug core 2")]
fn a_cold_start_fits_on_disks_of_22_operations_a_second() {
    let took = worst(280, Some(7_600));
    assert!(took <= PROMISED, "known bug core 2: {took:?}");
}

#[test]
#[should_panic(expected = "known bug stack 2")]
fn a_payment_settles_within_sixteen_syncs_of_3_s() {
    let sync = Duration::from_secs(3);
    let took = Outage { sync, cold_start: None, skips_checkpoints: true }.time(SEEDS[1]);
    assert!(matches!(took, Ok(took) if took <= 16 * sync), "known bug stack 2: {took:?}");
}
