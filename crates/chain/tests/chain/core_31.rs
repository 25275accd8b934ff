//! The tests that get transactions confirmed, again under Bitcoin Core 31's mempool rules.

#![allow(dead_code, reason = "some of the fixture serves only the other tests")]

mod adversary;
mod closes;
mod clusters;
mod fees;
mod flood;
mod host;
mod limits;
mod payments;
mod penalties;
mod pinning;
mod random;
mod splicer;
mod tricks;
mod wallet;
mod world;

const POLICY: picket_simchain::Policy = picket_simchain::Policy::Core31;
