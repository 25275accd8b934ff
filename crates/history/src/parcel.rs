//! Segments for a host whose instance is away, and so does not take them from the log.

use std::io::{self, ErrorKind};
use std::path::PathBuf;

use crate::disk::Disk;
use crate::segment::{Segment, Tip};
use crate::state::History;

impl History {
    /// The segments that the log carries, oldest first, each packed for [`keep_parcel`].
    pub fn parcels(&self) -> impl Iterator<Item = (Tip, Vec<u8>)> {
        let pack = |segment| postcard::to_stdvec(segment).expect("writing to memory succeeds");
        self.unsaved.iter().map(move |segment| (segment.tip(), pack(segment)))
    }
}

/// Verifies a packed segment, and syncs it to the folder of an [`Archive`](crate::Archive).
pub fn keep_parcel(folder: PathBuf, parcel: &[u8]) -> io::Result<()> {
    let packed = postcard::from_bytes::<Segment>(parcel).ok();
    let segment = packed.and_then(|it| Segment::verify(it.tip(), it.bytes().to_vec()));
    let damaged = || io::Error::new(ErrorKind::InvalidData, "the segment does not match its hash");
    Disk::new(folder).write(&segment.ok_or_else(damaged)?)
}
