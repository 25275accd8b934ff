//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail at the
//! assertion that names its bug. A fix takes the `should_panic` away.

mod payments;
