//! Endpoints on real sockets, against hand-driven peers and against each other.

mod fixture;
mod floating;
mod fuzz;
mod gate;
mod limits;
mod protocol;
mod reconnect;
