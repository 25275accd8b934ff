//! Turns each finished turn into a record, while the next turn runs.

use std::sync::mpsc::{Receiver, Sender};

use picket_log::{Checkpoint, Gate, Log, Position};

use crate::delta::Differ;
use crate::network::{Network, Order};
use crate::record::Record;

/// Where the hub's records go: the fenced log, or a test's memory.
pub trait Journal: Send + Sync + 'static {
    /// What marks the start of a checkpoint.
    type Mark;
    /// Starts committing a record.
    fn commit(&self, record: &[u8]) -> Position;
    /// The way out for messages.
    fn gate(&self) -> Gate;
    /// Whether to stop taking in work.
    fn is_congested(&self) -> bool;
    /// Whether the log has grown enough for a checkpoint.
    fn wants_checkpoint(&self) -> bool;
    /// Marks the point from which a later load may start.
    fn begin_checkpoint(&self) -> Self::Mark;
    /// Says that an image of everything follows the mark.
    fn finish_checkpoint(&self, mark: Self::Mark, image_bytes: u64);
}

impl Journal for Log {
    type Mark = Checkpoint;

    fn commit(&self, record: &[u8]) -> Position {
        let position = self.append(record);
        self.hurry();
        position
    }

    fn gate(&self) -> Gate {
        self.gate()
    }

    fn is_congested(&self) -> bool {
        self.is_congested()
    }

    fn wants_checkpoint(&self) -> bool {
        self.wants_checkpoint()
    }

    fn begin_checkpoint(&self) -> Checkpoint {
        self.begin_checkpoint()
    }

    fn finish_checkpoint(&self, mark: Checkpoint, image_bytes: u64) {
        self.finish_checkpoint(mark, image_bytes);
    }
}

#[derive(Default)]
pub(crate) struct Turn {
    /// The manager's image, unless the turn changed nothing that must be saved.
    pub manager: Option<Vec<u8>>,
    pub record: Record,
    pub orders: Vec<Order>,
    pub begins_checkpoint: bool,
    /// With the size of the checkpoint's images.
    pub finishes_checkpoint: Option<u64>,
}

/// `saved` is the image that the log ends with. Used buffers go back through `spares`.
pub(crate) fn save(
    journal: &impl Journal,
    network: &Network,
    saved: Vec<u8>,
    turns: Receiver<Turn>,
    spares: &Sender<Vec<u8>>,
) {
    let (mut differ, mut position, mut mark) = (Differ::default(), Position::default(), None);
    differ.advance(saved);
    for Turn { manager, mut record, orders, begins_checkpoint, finishes_checkpoint } in turns {
        if begins_checkpoint {
            mark = Some(journal.begin_checkpoint());
            differ = Differ::default();
        }
        if let Some(image) = manager {
            let spare;
            (record.manager, spare) = differ.advance(image);
            position =
                journal.commit(&postcard::to_stdvec(&record).expect("a record is plain data"));
            let _ = spares.send(spare);
        }
        if let Some(image_bytes) = finishes_checkpoint {
            journal.finish_checkpoint(mark.take().expect("a checkpoint was begun"), image_bytes);
        }
        network.carry_out(position, orders);
    }
}
