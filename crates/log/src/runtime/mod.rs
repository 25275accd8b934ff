//! Running the protocol against the store, with real time and a real disk.

mod bell;
mod client;
mod driver;
mod mark_file;
mod member;
mod observer;
mod release;
mod start;
mod store_state;

pub use self::member::{Handle, Member, Replica};
pub use self::observer::Observer;
pub use self::release::{Releaser, clear_halts, raise_stopped};
pub use self::start::StartStep;
