//! The channels whose closes are final.

use crate::archive::{Archive, Error};
use crate::entry;
use crate::state::History;

impl Archive {
    /// Shows `visit` the channel and the close of each [`Entry::Closed`](crate::Entry::Closed).
    pub fn closes(
        &self,
        history: &History,
        mut visit: impl FnMut(u64, &[u8]),
    ) -> Result<(), Error> {
        let mut read = |entries: &[u8]| entry::closes(entries).for_each(|it| visit(it.0, &it.1));
        for summary in self.catalog(history)?.iter().filter(|summary| summary.has_closes) {
            read(self.read(summary.tip, history)?.entries());
        }
        read(&history.open);
        Ok(())
    }
}
