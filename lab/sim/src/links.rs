//! Connections between instances and peers: ordered, with delays, and lost at any point.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use picket_log::Epoch;

use crate::Violation;
use crate::apps::{App, Input, PEERS};
use crate::schedule::{Event, ProcessId, Schedule, Stimulus};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkId(pub usize);

/// Where a successor carries a connection on. Places count messages.
#[derive(Clone, Serialize, Deserialize)]
pub struct Resumption {
    pub link: LinkId,
    pub received: usize,
    pub output_from: usize,
    /// What the peer may lack.
    pub output: Vec<Vec<u8>>,
}

impl Resumption {
    pub fn trim(&mut self, acknowledged: usize) {
        self.output_from +=
            self.output.drain(..acknowledged.saturating_sub(self.output_from)).len();
    }
}

struct Link {
    process: ProcessId,
    /// The last epoch that has carried it on.
    epoch: Option<Epoch>,
    peer: usize,
    at_peer: Duration,
    at_node: Duration,
    /// All that has left for the peer, and how much has arrived.
    output: Vec<Vec<u8>>,
    arrived: usize,
    /// The next place of each instance that has had it.
    places: BTreeMap<ProcessId, usize>,
    /// All that the peer has sent.
    input: Vec<Vec<u8>>,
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
        let (at_peer, at_node, (output, arrived, places, input)) =
            (schedule.now, schedule.now, Default::default());
        self.all.push(Link {
            process,
            epoch: None,
            peer,
            at_peer,
            at_node,
            output,
            arrived,
            places,
            input,
        });
        let link = LinkId(self.all.len() - 1);
        self.send_to_peer(link, Input::Connected, schedule);
        link
    }

    /// The peer's packets go to `process` from now on. It sends again what the log lacks, or a reset.
    ///
    /// Under lying clocks an instance may ask after its successor has. A relay goes back to no earlier epoch.
    pub fn resume(
        &mut self,
        (process, epoch): (ProcessId, Epoch),
        from: &Resumption,
        schedule: &mut Schedule,
    ) {
        let (id, link) = (from.link, &mut self.all[from.link.0]);
        link.places.insert(process, from.output_from);
        if link.epoch > Some(epoch) {
            schedule.coverage.note("connections asked for by a superseded instance");
            return;
        }
        (link.process, link.epoch) = (process, Some(epoch));
        if self.current[link.peer] != Some(id) {
            return self.send_to_node(id, Input::Disconnected, schedule);
        }
        assert!(from.output_from <= link.arrived, "the peer lacks output that the log lacks");
        schedule.coverage.note("connections carried on");
        let lacking = link.input[from.received..].to_vec();
        for bytes in lacking {
            schedule.coverage.note("messages that a peer sent again");
            self.send_to_node(id, Input::Message(bytes), schedule);
        }
    }

    pub fn send_message(
        &mut self,
        (process, id): (ProcessId, LinkId),
        bytes: Vec<u8>,
        schedule: &mut Schedule,
    ) -> Result<(), Violation> {
        let link = &mut self.all[id.0];
        let place = link.places.entry(process).or_default();
        *place += 1;
        if let Some(first) = link.output.get(*place - 1) {
            return (*first == bytes).then_some(()).ok_or(Violation::TwoContents);
        }
        assert_eq!(link.output.len() + 1, *place, "a successor has skipped some output");
        link.output.push(bytes.clone());
        self.send_to_peer(id, Input::Message(bytes), schedule);
        Ok(())
    }

    /// Their instance has no lease. Behind the tunnel, where streams are, no reset then gets out.
    pub fn reset(&mut self, ended: Vec<LinkId>, schedule: &mut Schedule) {
        if !schedule.logs_streams {
            ended.into_iter().for_each(|it| self.send_to_peer(it, Input::Disconnected, schedule));
        }
    }

    fn send_to_peer(&mut self, id: LinkId, input: Input, schedule: &mut Schedule) {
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
            Input::Message(_) if schedule.logs_streams => {
                let it = &mut self.all[link.0];
                it.arrived += 1;
                schedule.within(
                    0..=20,
                    Event::Stimulus(it.process, Stimulus::Acknowledged(link, it.arrived)),
                );
            }
            Input::Message(_) => {}
        }
        let replies = app.peer_handle(peer, input, schedule).map_err(Violation::Peer)?;
        self.send_from_peer(peer, replies, schedule);
        Ok(())
    }

    pub fn send_from_peer(&mut self, peer: usize, messages: Vec<Vec<u8>>, schedule: &mut Schedule) {
        if let Some(link) = self.current[peer] {
            self.all[link.0].input.extend_from_slice(&messages);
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
