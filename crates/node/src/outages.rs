//! Outages that the log may not have yet. A full store takes no record of its own outage and still
//! renews the lease, so nothing in it would tell a successor.

use parking_lot::Mutex;
use picket_api::shared::Outage;

const KEPT: usize = 16;

/// Each as long as any host last saw it, oldest first.
#[derive(Default)]
pub struct Unlogged(Mutex<Vec<Outage>>);

impl Unlogged {
    pub fn note(&self, outage: Outage) {
        outage.merge_into(&mut self.0.lock(), KEPT);
    }

    pub fn all(&self) -> Vec<Outage> {
        self.0.lock().clone()
    }

    /// Give this only what has been committed.
    pub fn forget(&self, logged: &[Outage]) {
        self.0.lock().retain(|outage| outage.is_news_to(logged));
    }
}
