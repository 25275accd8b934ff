//! The channels whose closes are final.

use serde_bytes::ByteBuf;

use crate::fold::Step;
use crate::run::{self, Place, Table, TableId};
use crate::{Archive, Entry, Error, History, entry};

pub(crate) fn fold(step: &mut Step) -> Result<(), Error> {
    step.add::<Closes>(step.rows::<Closes>())
}

/// By channel.
pub(crate) struct Closes;

impl Table for Closes {
    const ID: TableId = TableId::Closes;
    type Key = u64;
    type Row = (u64, ByteBuf);
    type Sums = ();

    fn key(row: &Self::Row) -> u64 {
        row.0
    }

    fn sums(_: &Self::Row) {}
}

impl run::Folded for Closes {
    fn rows(_: Place, entry: &Entry) -> impl IntoIterator<Item = Self::Row> {
        let Entry::Closed { channel, close } = entry else { return None };
        Some((*channel, close.clone().into()))
    }
}

impl Archive {
    /// Shows `visit` the channel and the close of each [`Entry::Closed`].
    pub fn closes(
        &self,
        history: &History,
        mut visit: impl FnMut(u64, &[u8]),
    ) -> Result<(), Error> {
        let folded = self.folded(history)?;
        for part in folded.parts(Closes::ID) {
            for row in folded.scan::<Closes>(part, false, |_| true) {
                row.map(|(channel, close)| visit(channel, &close))?;
            }
        }
        let mut read = |entries: &[u8]| entry::closes(entries).for_each(|it| visit(it.0, &it.1));
        for summary in self.catalog(history)?.iter().filter(|summary| summary.has_closes) {
            read(self.read(summary.tip, history)?.entries());
        }
        read(&history.open);
        Ok(())
    }
}
