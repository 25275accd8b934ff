//! The log against three real store members.

mod fixture;
mod lease;
mod records;
mod refusals;
mod relay;
mod room;
mod timing;
