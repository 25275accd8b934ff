//! What other machines know of runs that this host cannot judge alone.

use std::ops::Range;

use picket_history::deposit::Vault;
use picket_history::{Reply, Source};

use crate::*;

#[derive(Clone, Default)]
struct Others {
    flawed: Vec<[u8; 32]>,
    arbiter: PathBuf,
}

impl Source for Others {
    fn ask(&self, name: &str, bytes: Range<u64>, reply: Reply) {
        reply(Vault(self.arbiter.clone()).read(name, bytes));
    }
}

impl OtherHosts for Others {
    fn copies(&self, number: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        Empty.copies(number)
    }

    fn flawed_runs(&self) -> Vec<[u8; 32]> {
        self.flawed.clone()
    }

    fn deposits(&self) -> Vec<(Box<dyn Source>, Vec<String>)> {
        vec![(Box::new(self.clone()), Vault(self.arbiter.clone()).list().unwrap())]
    }

    fn sources(&self) -> Vec<Box<dyn Source>> {
        vec![Box::new(self.clone())]
    }
}

#[test]
fn a_write_off_reads_the_runs_in_which_another_host_has_met_damage() {
    let mut host = Host::new();
    host.fold(8);
    let run = host.runs(TableId::Segments).remove(0);
    fs::write(host.archive.shelf().path(&run), vec![0; run.bytes() as usize]).unwrap();
    let others = Others { flawed: vec![run.root.hash], ..Others::default() };
    let archive = Archive::new(host.folder.path().into(), Box::new(others));
    assert_eq!(archive.write_off(&host.history, 0, |_| 0).unwrap().runs, [run]);
}

#[test]
fn a_penalty_finds_the_htlcs_of_a_lost_run_in_an_arbiters_older_one() {
    let (mut host, vault, htlc) = (Host::new(), TempDir::new().unwrap(), (1, [7; 20], 9, 3, 4));
    host.retire(1, htlc);
    host.fold(8);
    let older = host.runs(TableId::Penalty).remove(0);
    fs::copy(host.archive.shelf().path(&older), vault.path().join(older.file_name())).unwrap();
    host.fold(64);
    host.lose(TableId::Penalty, 0);
    assert_eq!(host.htlcs(1, 3), ([].into(), false));
    let others = Others { arbiter: vault.path().into(), ..Others::default() };
    host.archive = Archive::new(host.folder.path().into(), Box::new(others));
    assert_eq!(host.htlcs(1, 3), ([htlc].into(), false));
}
