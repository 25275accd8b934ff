//! No file that a machine writes can stop the node, whatever becomes of it on that one machine.

use std::collections::BTreeMap;

use picket_lab::Age;
use picket_testbed::isolated;

use crate::*;

type Files = BTreeMap<PathBuf, Vec<u8>>;

fn files_under(folder: &Path) -> Files {
    let read = |path: PathBuf| match fs::read(&path) {
        Ok(bytes) => [(path, bytes)].into(),
        Err(_) => files_under(&path),
    };
    names(folder).into_iter().flat_map(|name| read(folder.join(name))).collect()
}

fn files_of(scenario: &Scenario, host: Host) -> Files {
    let config = Config::load(&scenario.testbed.config_path(host)).unwrap();
    let folders = [config.path.with_file_name("learned"), config.data_dir];
    folders.iter().flat_map(|it| files_under(it)).filter(|(_, bytes)| !bytes.is_empty()).collect()
}

/// Files that differ only in their numbers, such as the runs, are of one kind.
fn kind(path: &Path) -> PathBuf {
    match path.file_name().unwrap().to_str().unwrap().contains(|it: char| it.is_ascii_digit()) {
        true => path.with_file_name(path.extension().unwrap_or_default()),
        false => path.into(),
    }
}

/// It is also given the file's first bytes.
type Damage = fn(&mut Vec<u8>, Option<&Vec<u8>>);

const DAMAGES: [Damage; 3] = [
    |bytes, old| *bytes = old.cloned().unwrap_or_default(),
    |bytes, _| bytes.truncate(middle(bytes)),
    |bytes, _| {
        let place = middle(bytes);
        bytes[place] ^= 1;
    },
];

#[test]
fn any_file_may_be_an_old_copy_or_lose_its_end_or_have_a_flipped_bit() {
    isolated(|| {
        let scratch = tempfile::tempdir().unwrap();
        let age = Age { attempts: 130_000, closed_channels: 10 };
        let past = age.build_to_a_fold(&scratch.path().join("past"), true).unwrap();
        let scenario = &start(past, Layout::default());
        let host = scenario.testbed.active().others()[0];
        let old = files_of(scenario, host);
        seal_a_segment(scenario);
        await_metric(scenario, "history_folded_segments", 16.0);
        let mut kinds = Vec::from_iter(files_of(scenario, host).keys().map(|path| kind(path)));
        kinds.sort();
        kinds.dedup();
        assert!(kinds.len() >= 8, "{kinds:?}");
        for (damage, damaged) in
            DAMAGES.iter().flat_map(|it| kinds.iter().map(move |kind| (it, kind)))
        {
            println!("{}", damaged.display());
            let stop = strike(scenario, Target::Host(host), Action::Kill);
            for (path, mut bytes) in files_of(scenario, host) {
                if kind(&path) == *damaged {
                    damage(&mut bytes, old.get(&path));
                    fs::write(path, bytes).unwrap();
                }
            }
            heal(scenario, stop);
            scenario.pay(0, 1, 5_000);
        }
        await_status(scenario, host, "It is safe");
        strike(scenario, Target::Host(host.others()[0]), Action::Kill);
        strike(scenario, Target::Instance(host.others()[1]), Action::Kill);
        scenario.assert_punished(CHEATERS[0], HTLC_SAT, || {});
        scenario.assert_nothing_stale();
    });
}

/// The store's log ends in zeros that it has yet to use.
fn middle(bytes: &[u8]) -> usize {
    bytes.iter().rposition(|byte| *byte != 0).unwrap_or(0) / 2
}
