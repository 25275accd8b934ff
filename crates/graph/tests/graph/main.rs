//! The graph against made-up peers and a made-up chain, in virtual time.

mod fixture;
mod known_bugs;
mod routes;
mod syncing;
