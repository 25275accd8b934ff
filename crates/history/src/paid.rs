//! Looks for a paid hash in whatever is left, once the record of paid hashes is written off.
//!
//! Nothing need vouch for a file: a hash that another history of this node paid is paid too.

use std::collections::HashSet;
use std::sync::Arc;

use crate::run::{Run, TableId};
use crate::tables::own as table;
use crate::{Archive, Error, Folded, Standing};

pub(crate) type PaidHashes = Arc<HashSet<[u8; 32]>>;

impl Archive {
    pub(crate) fn remains_show_paid(&self, folded: &Folded, hash: [u8; 32]) -> Result<bool, Error> {
        let on_disk =
            self.shelf().runs_of(TableId::Hashes).map_err(|source| self.failed(source))?;
        if on_disk.iter().any(|run| table::shows_paid(run, self.shelf(), hash)) {
            return Ok(true);
        }
        for part in folded.parts(TableId::Hashes) {
            if part.standing == Standing::WrittenOff
                && self.paid_instead_of(&part.run, folded)?.contains(&hash)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// It reads all those payments, so each process does it once.
    fn paid_instead_of(&self, lost: &Run, folded: &Folded) -> Result<PaidHashes, Error> {
        if let Some(known) = self.paid.lock().get(&lost.root.hash) {
            return Ok(known.clone());
        }
        let found = Arc::new(table::paid_hashes(folded, lost.label)?);
        self.paid.lock().insert(lost.root.hash, found.clone());
        Ok(found)
    }
}
