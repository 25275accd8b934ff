//! Three hosts' APIs over TLS, in front of a scripted log and node.

mod acceptor;
mod books;
mod browser;
mod commands;
mod crowding;
mod dispatch;
mod everyday;
mod fields;
mod fixture;
mod following;
mod graph;
mod handover;
mod last_known;
mod late;
mod limits;
mod lnd;
mod macaroons;
mod overview;
mod paying;
mod planned_stop;
mod queries;
mod relay;
mod rest;
mod splices;
mod subscriptions;
mod watch;
