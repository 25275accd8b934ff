//! What the members do in each named case, in simulated time.

mod damage;
mod fixture;
mod leadership;
mod requests;
mod restarts;
mod waits;
