//! Three Picket hosts and any arbiters in network namespaces, their faults, and the lab's own view of the store.
//!
//! A program calls [`enter`] (a test calls [`isolated`]), starts the chain at [`CHAIN_ADDRESS`],
//! and then [`Testbed::start`]. The hosts run the shipped `picket` with the shipped defaults.

mod address;
mod availability;
mod bpf;
mod cores;
mod disk;
mod fault;
mod findings;
mod hosts;
mod injector;
mod layout;
mod net;
mod options;
mod outside;
mod patience;
mod protection;
mod relay;
mod roles;
mod sandbox;
mod store_client;
mod testbed;
mod tool;
mod view;
mod vouching;

pub use address::{
    BALANCER_ADDRESS, CHAIN_ADDRESS, FLOATING_ADDRESS, LAB_ADDRESS, PEER_ADDRESSES, PEER_PORT,
    ROUTED_ADDRESS, TOWER_PORTS, host_address, peer_address,
};
pub use cores::{CorePlan, Cores};
pub use fault::{Action, Direction, Fault, Repeat, Service, Side, Struck, Target};
pub use findings::{
    Audit, CommittedChannel, Content, EpochSeen, Lack, Outage, SentMessage, StreamContents, Tally,
    Usage,
};
pub use hosts::heritage::{Heritage, hold_epoch};
pub use hosts::newcomer::Newcomer;
pub use layout::{Entry, Layout, within};
pub use net::{PeerPath, Routing};
pub use options::{Attach, Options};
pub use picket_config::{HostId as Host, MemberId};
pub use relay::{LateWrite, Relay};
pub use sandbox::{enter, in_fresh_network, isolated};
pub use testbed::Testbed;
pub use tool::key_service;
pub use view::Queued;
