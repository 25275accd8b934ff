//! Closes, claims and penalties against stock LDK peers. Blocks are mined on demand, the active is
//! killed at each step, and the chain's own record must account for every satoshi.

mod accounting;
mod batches;
mod books;
mod closes;
mod cold_storage;
mod crashes;
mod cut_calls;
mod doubt;
mod expiry;
mod exposure;
mod flood;
mod full_store;
mod lnd_calls;
mod mass_close;
mod odd_psbts;
mod opening;
mod partial_checkpoints;
mod penalties;
#[path = "../field_reports/small_store.rs"]
mod small_store;
mod spending;
mod stage;
mod strays;
mod total_loss;
mod towers;
mod treasury;
mod vault;
