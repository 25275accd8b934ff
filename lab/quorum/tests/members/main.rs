//! What the members do in each named case, in simulated time.

mod changes;
mod damage;
mod doubt;
mod five;
mod fixture;
mod forks;
mod leadership;
mod loading;
mod model;
mod requests;
mod restarts;
mod reverts;
#[cfg(feature = "sabotage")]
mod sabotage;
mod sessions;
mod waits;
