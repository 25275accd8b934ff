//! The graph against made-up peers and a made-up chain, in virtual time.

mod fixture;
mod given_edges;
mod relaying;
mod routes;
mod syncing;
