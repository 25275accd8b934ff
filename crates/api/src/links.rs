//! A standby's connections to another host's API.
//!
//! A connection carries a limited number of calls, and of unread bytes. The next call would wait
//! for room, so each gets a connection on which no other can hold it up.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use picket_config::{Config, HostId, Service};
use tonic::transport::Channel;

use crate::access::Access;
use crate::dispatch::endpoint;
use crate::methods::Call;

/// A server allows 200, and learns late of those that have ended.
const CALLS: usize = 128;
/// The most that a stream whose caller does not read leaves waiting here.
const STREAM_WINDOW: u32 = 64 << 10;

/// A connection. It counts a call for each clone that is kept.
pub type Link = Arc<Channel>;

#[derive(Default)]
pub struct Links(Mutex<Open>);

#[derive(Default)]
struct Open {
    url: String,
    /// By rank, and by whether the answer and the request are streams. So no reader can break the
    /// link of an operator or an interceptor, and single answers, which are read at once, may have a
    /// large window.
    links: HashMap<(u8, bool, bool), Vec<Link>>,
}

impl Links {
    /// A link to `host` with room for one more call. Keep it until that has ended.
    pub fn take(
        &self,
        config: &Config,
        host: HostId,
        ca_pem: &[u8],
        call: Call,
        access: Access,
    ) -> anyhow::Result<Link> {
        let (mut open, url) =
            (self.0.lock().expect("nothing here panics"), config.url(host, Service::Api));
        if open.url != url {
            *open = Open { url, ..Open::default() };
        }
        let is_stream = call.is_stream();
        let links = open.links.entry((access as u8, is_stream, call == Call::Duplex)).or_default();
        if let Some(link) = links.iter().find(|link| Arc::strong_count(link) <= CALLS).cloned() {
            links.retain(|link| Arc::strong_count(link) > 1);
            return Ok(link);
        }
        let endpoint = endpoint(config, host, ca_pem)?
            .initial_stream_window_size(is_stream.then_some(STREAM_WINDOW))
            .initial_connection_window_size(is_stream.then_some(2 * CALLS as u32 * STREAM_WINDOW));
        let link = Arc::new(endpoint.connect_lazy());
        links.push(link.clone());
        Ok(link)
    }
}
