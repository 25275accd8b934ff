//! The log against three real etcd members on their stock limits.

mod fixture;
mod lease;
mod records;
mod refusals;
mod relay;
mod timing;
