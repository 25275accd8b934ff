//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail at the
//! assertion that names its bug. A fix takes the `should_panic` away.

mod channels;
mod payments;

use picket_channel::Limits;

use crate::fixture::*;

/// The payer has its usual channel, and the receiver none.
fn with_payer_alone() -> Fixture {
    let mut node = Fixture::without_channels([Limits::uniform(), Limits::uniform()], |_| ());
    node.open_as_usual(PAYER);
    node
}
