//! Endpoints on real sockets, against hand-driven peers and against each other.

mod addresses;
mod deathwatch;
mod filter;
mod fixture;
mod floating;
mod fuzz;
mod gate;
mod hosts;
mod limits;
mod protocol;
mod reconnect;
mod resuming;
mod stalls;
mod stopgaps;
mod streams;
mod tunnel;
mod uplink;
