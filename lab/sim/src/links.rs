//! Connections between instances and peers: ordered, with delays, and lost at any point.

use std::time::Duration;

use crate::Violation;
use crate::apps::{App, Input, PEERS};
use crate::schedule::{Event, ProcessId, Schedule, Stimulus};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkId(pub usize);

struct Link {
    process: ProcessId,
    peer: usize,
    at_peer: Duration,
    at_node: Duration,
}

#[derive(Default)]
pub struct Links {
    all: Vec<Link>,
    /// Each peer's one connection. A new one replaces it.
    current: [Option<LinkId>; PEERS],
}

impl Links {
    pub fn peer(&self, link: LinkId) -> usize {
        self.all[link.0].peer
    }

    pub fn dial(&mut self, process: ProcessId, peer: usize, schedule: &mut Schedule) -> LinkId {
        self.all.push(Link { process, peer, at_peer: schedule.now, at_node: schedule.now });
        let link = LinkId(self.all.len() - 1);
        self.send_to_peer(link, Input::Connected, schedule);
        link
    }

    pub fn send_to_peer(&mut self, id: LinkId, input: Input, schedule: &mut Schedule) {
        let link = &mut self.all[id.0];
        link.at_peer = link.at_peer.max(schedule.soon(0..=20));
        schedule.at(link.at_peer, Event::AtPeer(id, input));
    }

    fn send_to_node(&mut self, id: LinkId, input: Input, schedule: &mut Schedule) {
        let link = &mut self.all[id.0];
        link.at_node = link.at_node.max(schedule.soon(0..=20));
        schedule.at(link.at_node, Event::Stimulus(link.process, Stimulus::FromPeer(id, input)));
    }

    pub fn arrive_at_peer(
        &mut self,
        link: LinkId,
        input: Input,
        app: &mut impl App,
        schedule: &mut Schedule,
    ) -> Result<(), Violation> {
        let peer = self.peer(link);
        match input {
            Input::Connected => {
                self.hang_up(peer, app, schedule)?;
                self.current[peer] = Some(link);
                self.send_to_node(link, Input::Connected, schedule);
            }
            _ if self.current[peer] != Some(link) => return Ok(()),
            Input::Disconnected => self.current[peer] = None,
            Input::Message(_) => {}
        }
        let replies = app.peer_handle(peer, input, schedule).map_err(Violation::Peer)?;
        self.send_from_peer(peer, replies, schedule);
        Ok(())
    }

    pub fn send_from_peer(&mut self, peer: usize, messages: Vec<Vec<u8>>, schedule: &mut Schedule) {
        if let Some(link) = self.current[peer] {
            messages
                .into_iter()
                .for_each(|bytes| self.send_to_node(link, Input::Message(bytes), schedule));
        }
    }

    pub fn hang_up(
        &mut self,
        peer: usize,
        app: &mut impl App,
        schedule: &mut Schedule,
    ) -> Result<(), Violation> {
        let Some(link) = self.current[peer] else { return Ok(()) };
        self.send_to_node(link, Input::Disconnected, schedule);
        self.arrive_at_peer(link, Input::Disconnected, app, schedule)
    }
}
