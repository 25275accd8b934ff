//! What the log keeps of a segment until it is folded, so that its loss takes no proof away.

use serde::{Deserialize, Serialize};

use crate::segment::Segment;

/// What the log knows of a segment that is not folded yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sealed {
    pub(crate) hash: [u8; 32],
}

impl Sealed {
    pub(crate) fn of(segment: &Segment) -> Self {
        Self { hash: segment.tip().hash }
    }

    /// What it adds to an image.
    pub(crate) fn bytes(&self) -> usize {
        postcard::serialize_with_flavor(self, postcard::ser_flavors::Size::default())
            .expect("counting bytes succeeds")
    }
}
