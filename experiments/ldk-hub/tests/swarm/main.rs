//! The swarm against the hub. Both are LDK, so a failure here is the lab's and never Picket's.

mod audit;
mod connections;
mod fixture;
mod payments;
