//! Keeps unlogged outages on this host's disk, and logs those that earlier epochs left.

use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;
use std::{fs, io};

use picket_api::shared::Outage;

use crate::instance::Instance;
use crate::outages::is_untold;

const LOOK_EVERY: Duration = Duration::from_millis(500);

pub fn keep(instance: &Arc<Instance>) {
    instance.spawn("outages-save", save);
    loop {
        sleep(LOOK_EVERY);
        // In this order, because the active's list has records that are not committed.
        let (logged, takeovers) = (instance.shared.outages(), instance.member.takeovers());
        let Some(active) = instance.active.get() else {
            instance.outages.forget(&logged, &takeovers);
            continue;
        };
        if instance.member.status().offline.is_some() {
            continue;
        }
        for outage in instance.outages.all() {
            if outage.epoch < active.journal.log.epoch().0
                && is_untold(&outage, &logged, &takeovers)
            {
                instance.shared.note_outage(active, outage);
            }
        }
    }
}

/// For when all three instances restart. It has a thread, because the disk may hang.
fn save(instance: &Arc<Instance>) {
    let path = instance.config.node_dir().join("outages.json");
    let read = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
    let mut saved: Vec<Outage> = read.unwrap_or_default();
    saved.iter().for_each(|outage| instance.outages.note(outage.clone()));
    let write = |outages: &[Outage]| -> io::Result<()> {
        if outages.is_empty() {
            return fs::remove_file(&path);
        }
        let draft = path.with_extension("new");
        fs::write(&draft, serde_json::to_vec(outages)?)?;
        fs::rename(draft, &path)
    };
    loop {
        sleep(LOOK_EVERY);
        let outages = instance.outages.all();
        // The other hosts have a copy too, so a disk that fails is just tried again.
        if outages != saved && write(&outages).is_ok() {
            saved = outages;
        }
    }
}
