//! Three hosts' APIs over TLS, in front of a scripted log and node.

mod books;
mod commands;
mod crowding;
mod dispatch;
mod fixture;
mod graph;
mod handover;
mod known_bugs;
mod lnd;
mod paying;
mod watch;
