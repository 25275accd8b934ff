//! The chain service against the simulated chain, with both ends of a channel played by Picket.
//! The lab's tests repeat the flows against LDK.

mod adversary;
mod arrivals;
mod books;
mod closes;
mod conditions;
mod cost;
mod displaced;
mod doubt;
mod early;
mod fees;
mod filing;
mod flood;
mod following;
mod forger;
mod fuzz;
mod host;
mod impostors;
mod liars;
mod limits;
mod mempools;
mod open_losses;
mod outages;
mod payments;
mod penalties;
mod pending;
mod pinning;
mod quotes;
mod raising;
mod random;
mod simple_close;
mod sources;
mod splicer;
mod splices;
mod tls;
mod towers;
mod tricks;
mod twins;
mod unconfirmed;
mod wallet;
mod withdrawals;
mod world;
mod zero_conf;

const POLICY: picket_simchain::Policy = picket_simchain::Policy::Core28;
