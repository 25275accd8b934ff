//! The shipped workloads that are about a sequence of faults, not about size. They run small and
//! side by side, and are judged by safety and the promised 10 s, not by their tighter targets.

use std::path::{Path, PathBuf};

use picket_lab::bench::speed_workloads;
use picket_lab::{Measure, Options, Workload, affordable_scale, run};
use picket_testbed::isolated;

/// 400 channels and 40 payments a second.
const SCALE: f64 = 0.1;
/// The files that `full_size` runs, the last only on request.
const AT_FULL_SIZE: [&str; 7] = [
    "first-run",
    "store-stalls",
    "partitions",
    "forgetful-disks",
    "cheats",
    "freeze-16000",
    "default-limits",
];

fn folder() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")
}

fn keeps_the_promises(name: &str) {
    isolated(|| {
        let workload = Workload::read(&folder().join(format!("{name}.toml"))).unwrap();
        let timings = [Measure::FirstForwardS, Measure::ResumeP99S, Measure::LongestGapS];
        let workload =
            timings.into_iter().fold(workload, |it, time| it.expecting(time, Some(10.0)));
        assert_passes(&workload.scaled(affordable_scale().0.min(SCALE)));
    });
}

fn assert_passes(workload: &Workload) {
    let report = run(workload, &Options::default());
    println!("{report}");
    // Other tests share the machine, and a payment's wait counts from its scheduled time.
    let mut objections = report.reasons.iter().filter(|it| !it.contains("100 ms late"));
    assert_eq!(objections.next(), None, "{}", report.logs.join("\n"));
}

#[test]
fn a_peer_that_the_node_waits_for_is_called_back_while_other_payments_are_open() {
    isolated(|| {
        let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/late_call_back.toml");
        assert_passes(&Workload::read(&file).unwrap());
    });
}

macro_rules! side_by_side {
    ($($test:ident),* $(,)?) => {
        const SIDE_BY_SIDE: &[&str] = &[$(stringify!($test)),*];
        $(
            #[test]
            fn $test() {
                keeps_the_promises(&stringify!($test).replace('_', "-"));
            }
        )*
    };
}

side_by_side! {
    clock_1970,
    flapping_uplink,
    host_gone,
    odd_peers,
    one_way_links,
    overlapping_disks,
    rolling_trouble,
    slow_disks,
    uplink,
}

#[test]
fn every_file_is_valid_and_is_run_by_a_test_or_a_benchmark() {
    for path in folder().read_dir().unwrap().map(|entry| entry.unwrap().path()) {
        Workload::read(&path).unwrap();
        let name = path.file_stem().unwrap().to_str().unwrap();
        let is_tested =
            AT_FULL_SIZE.contains(&name) || SIDE_BY_SIDE.contains(&&*name.replace('-', "_"));
        assert!(is_tested || speed_workloads().contains(&name), "nothing runs {name}");
    }
}
