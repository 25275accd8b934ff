//! What the store holds.
pub(crate) mod head;
pub(crate) mod takeover;
pub(crate) mod batch {
    pub type Link = [u8; 16];
}
