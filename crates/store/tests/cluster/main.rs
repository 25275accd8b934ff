//! Supervisors against real etcd members.

mod catch_up;
mod fixture;
mod leadership;
mod lost_write;
mod restarts;
mod space;
mod start_up;
mod torture;
mod two_voters;
