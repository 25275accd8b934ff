//! What the log keeps of a segment until it is folded, so that its loss takes no proof away.

use serde::{Deserialize, Serialize};

use crate::own;
use crate::segment::Segment;
use crate::tables::own::{Mark, Name};

/// What the log knows of a segment that is not folded yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sealed {
    pub(crate) hash: [u8; 32],
    /// Its payments and invoices that were paid.
    paid: Vec<Name>,
}

impl Sealed {
    pub(crate) fn of(segment: &Segment) -> Self {
        let marks = own::marks(segment.entries(), segment.tip().number);
        let paid = marks.filter(|(mark, _)| mark.is_paid).map(|(mark, _)| mark.name).collect();
        Self { hash: segment.tip().hash, paid }
    }

    /// The marks of those that were paid, given its number.
    pub(crate) fn marks(&self, segment: u64) -> impl Iterator<Item = Mark> {
        self.paid.iter().map(move |&name| Mark { name, segment, is_paid: true })
    }

    /// What it adds to an image.
    pub(crate) fn bytes(&self) -> usize {
        postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default())
            .expect("counting bytes succeeds")
    }
}
