//! One instance: the production state machines, the application, and the way out through the gate.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use picket_log::protocol::{Call, Config, Holder, Remembered, Standby};
use picket_log::{
    Checkpoint, Extent, GateState, Gatekeeper, Held, HolderId, Kernel, Log, Observed, Position,
    Report,
};

use crate::Violation;
use crate::apps::{App, Input, PEERS};
use crate::audit::{Audit, is_barrier};
use crate::kernel::FakeKernel;
use crate::links::{LinkId, Links, Resumption};
use crate::schedule::{ProcessId, Schedule, Stimulus};
use crate::yielding::Tests;

pub struct Process<A: App> {
    pub id: ProcessId,
    pub holder: HolderId,
    pub kernel: FakeKernel,
    pub frozen_until: Duration,
    /// Output that passed the gate's check just before a freeze. It leaves first on waking.
    pub in_hand: Option<Outgoing>,
    /// What has arrived and is not yet handled.
    pub backlog: VecDeque<Stimulus>,
    pub role: Role<A>,
    pub tests: Tests,
}

pub enum Role<A: App> {
    Standby(Box<Standby>, A::State),
    Active(Box<Active<A>>),
}

pub struct Active<A: App> {
    pub holder: Holder,
    pub log: Log,
    node: A::Node,
    connections: Connections,
    checkpoint: Option<Checkpoint>,
}

/// Each peer's connection.
type Connections = [Option<Connection>; PEERS];

struct Connection {
    link: LinkId,
    waiting: VecDeque<Held<Outgoing>>,
    acknowledged: usize,
}

impl Connection {
    /// It begins with what the log has of its output.
    fn inherited(from: Resumption) -> Self {
        let link = from.link;
        let again = from.output.clone().into_iter().map(|bytes| Outgoing::Message {
            link,
            appends: 0,
            bytes,
        });
        let all = [Outgoing::Resume(from)].into_iter().chain(again);
        Self {
            link,
            waiting: all.map(|it| Held::new(Position::default(), it)).collect(),
            acknowledged: 0,
        }
    }
}

fn find(connections: &mut Connections, link: LinkId) -> Option<&mut Connection> {
    connections.iter_mut().flatten().find(|it| it.link == link)
}

/// What leaves through the gate.
pub enum Outgoing {
    Dial { peer: usize },
    Resume(Resumption),
    Message { link: LinkId, appends: u64, bytes: Vec<u8> },
}

/// A point in a holder's appends, as the log counts it and as the audit does.
#[derive(Clone, Copy, Default)]
pub struct Stamp {
    position: Position,
    appends: u64,
}

/// What the application's node may do in a turn.
pub struct Io<'a, A: App> {
    pub schedule: &'a mut Schedule,
    log: &'a Log,
    audit: &'a mut Audit<A>,
    connections: &'a mut Connections,
}

impl<A: App> Io<'_, A> {
    pub fn append(&mut self, record: &[u8]) -> Stamp {
        let appends = self.audit.appended(self.log.epoch(), record);
        let append = if is_barrier(appends) { Log::append_barrier } else { Log::append };
        Stamp { position: append(self.log, record), appends }
    }

    /// A peer has proved the state stale. That is right only for a superseded instance, which can
    /// reach a peer if its clock lies. It must stop, and halt nobody else.
    pub fn halt(&mut self, evidence: Vec<u8>, reason: String) -> Result<(), String> {
        if self.log.epoch() == self.audit.epoch() {
            return Err(reason);
        }
        self.schedule.coverage.note("proofs heard by a superseded instance under lying clocks");
        self.log.halt_if_current(&reason, evidence);
        Ok(())
    }

    /// How many of our messages the peer is known to have.
    pub fn acknowledged(&mut self, link: LinkId) -> usize {
        find(self.connections, link).map_or(0, |it| it.acknowledged)
    }

    /// Sends `bytes` once `after` is committed, unless the connection ends first.
    pub fn send(&mut self, link: LinkId, after: Stamp, bytes: Vec<u8>) {
        if let Some(connection) = find(self.connections, link) {
            let message = Outgoing::Message { link, appends: after.appends, bytes };
            connection.waiting.push_back(Held::new(after.position, message));
            self.log.hurry();
        }
    }
}

impl<A: App> Process<A> {
    pub fn new(id: ProcessId, config: Config, disk: Remembered) -> Self {
        Self {
            id,
            holder: config.holder,
            kernel: FakeKernel::new(),
            frozen_until: Duration::ZERO,
            in_hand: None,
            backlog: VecDeque::new(),
            tests: Tests::default(),
            role: Role::Standby(Box::new(Standby::new(config, disk)), A::State::default()),
        }
    }

    pub fn active(&mut self) -> Option<&mut Active<A>> {
        match &mut self.role {
            Role::Standby(..) => None,
            Role::Active(active) => Some(active),
        }
    }

    pub fn report(&self) -> Report {
        match &self.role {
            Role::Standby(standby, _) => standby.report(&standby.status(self.kernel.now())),
            Role::Active(active) => active.holder.report(),
        }
    }

    /// Whether it is a standby that could take over now.
    pub fn is_hot(&self) -> bool {
        let Role::Standby(standby, _) = &self.role else { return false };
        standby.status(self.kernel.now()).is_hot()
    }

    pub fn remembered(&self) -> Remembered {
        match &self.role {
            Role::Standby(standby, _) => standby.remembered(),
            Role::Active(active) => active.holder.remembered(),
        }
    }

    pub fn handle(&mut self, stimulus: Stimulus, links: &Links) -> Result<(), Violation> {
        let now = self.kernel.now();
        match (&mut self.role, stimulus) {
            (Role::Standby(standby, state), Stimulus::Answer(call, answer)) => {
                let handled = standby.handle_answer(now, call, answer);
                handled.map_err(|error| Violation::FalseAlarm(error.to_string()))?;
                while let Some(observed) = standby.poll_observed() {
                    match observed {
                        Observed::Reset => *state = A::State::default(),
                        Observed::Record { bytes, .. } => A::apply(state, &bytes),
                        Observed::Kept(bytes) => A::apply_kept(state, &bytes),
                        Observed::Head(_) => {}
                    }
                }
            }
            (Role::Active(active), Stimulus::Answer(call, answer)) => {
                active.holder.handle_answer(now, call, answer);
            }
            (Role::Active(active), Stimulus::FromPeer(link, input)) => {
                let peer = links.peer(link);
                if find(&mut active.connections, link).is_some() {
                    active.connections[peer].take_if(|_| matches!(input, Input::Disconnected));
                    A::node_handle(&mut active.node, peer, link, input);
                }
            }
            (Role::Active(active), Stimulus::Acknowledged(link, count)) => {
                find(&mut active.connections, link)
                    .into_iter()
                    .for_each(|it| it.acknowledged = count);
            }
            _ => {}
        }
        Ok(())
    }

    /// Becomes the holder, if the standby has won.
    pub fn take_over(
        self,
        app: &A,
        audit: &Audit<A>,
        schedule: &mut Schedule,
    ) -> Result<Self, Violation> {
        let role = match self.role {
            Role::Standby(standby, state) if standby.has_won() => {
                let keeper = Gatekeeper::new(Box::new(self.kernel.clone()));
                let (holder, log) = standby.into_holder(self.kernel.now(), keeper, Arc::new(|| ()));
                audit.took_over(log.epoch(), &state)?;
                let mut node = app.take_over(state, &log, schedule);
                let mut connections = Connections::default();
                for (peer, from) in A::inherited(&mut node) {
                    connections[peer] = Some(Connection::inherited(from));
                }
                Role::Active(Box::new(Active { holder, log, node, connections, checkpoint: None }))
            }
            role => role,
        };
        Ok(Self { role, ..self })
    }

    pub fn advance(&mut self) -> Vec<Call> {
        let now = self.kernel.now();
        match &mut self.role {
            Role::Standby(standby, state) => {
                standby.judge_proof(|evidence| A::lacks(state, evidence));
                standby.set_eligible(!self.tests.is_unfit);
                standby.advance(now);
                std::iter::from_fn(|| standby.poll_call()).collect()
            }
            Role::Active(active) => {
                active.holder.advance(now);
                std::iter::from_fn(|| active.holder.poll_call()).collect()
            }
        }
    }
}

impl<A: App> Active<A> {
    /// Gives the application a turn, and says whether it wants another.
    pub fn work(
        &mut self,
        audit: &mut Audit<A>,
        schedule: &mut Schedule,
    ) -> Result<bool, Violation> {
        audit.check_level(&self.log)?;
        if self.checkpoint.is_none()
            && !schedule.skips_checkpoints
            && schedule.one_in(if schedule.keeps_checkpoints { 8 } else { 400 })
        {
            let is_partial = schedule.keeps_checkpoints
                && self.log.may_checkpoint_partly()
                && !schedule.one_in(6);
            if is_partial {
                schedule.coverage.note("partial checkpoints");
            }
            let extent = if is_partial { Extent::Partial } else { Extent::Whole };
            self.checkpoint = Some(A::begin_checkpoint(&mut self.node, extent, &self.log, audit));
        }
        let mut io = Io { schedule, log: &self.log, audit, connections: &mut self.connections };
        let wants_more = A::node_turn(&mut self.node, &mut io).map_err(Violation::Peer)?;
        if self.checkpoint.is_some()
            && io.schedule.one_in(10)
            && !self.log.is_congested()
            && A::continue_checkpoint(&mut self.node, &mut io)
        {
            self.log.finish_checkpoint(self.checkpoint.take().expect("one is running"), 0);
        }
        Ok(wants_more)
    }

    /// The next thing that the gate lets out now.
    pub fn pass_gate(&mut self) -> Option<Outgoing> {
        let gate = self.log.gate();
        let _pass = gate.enter()?;
        self.connections.iter_mut().enumerate().find_map(|(peer, connection)| {
            let Some(Connection { waiting, .. }) = connection else {
                return Some(Outgoing::Dial { peer });
            };
            let released = gate.release(waiting.pop_front()?);
            released.map_err(|held| waiting.push_front(held)).ok().map(|output| output.into_inner())
        })
    }

    pub fn dialled(&mut self, peer: usize, link: LinkId) {
        self.connections[peer] =
            Some(Connection { link, waiting: VecDeque::new(), acknowledged: 0 });
    }

    pub fn is_offline(&self) -> bool {
        self.log.gate().state() == GateState::Offline
    }

    /// Ends every connection, and returns them.
    pub fn disconnect(&mut self) -> Vec<LinkId> {
        let peers = self.connections.iter_mut().enumerate();
        let ended = peers.filter_map(|(peer, connection)| {
            let link = connection.take()?.link;
            A::node_handle(&mut self.node, peer, link, Input::Disconnected);
            Some(link)
        });
        ended.collect()
    }
}
