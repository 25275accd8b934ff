//! What the log, an instance and the peer know of one connection.

/// The most units of the peer's stream, and of ours.
pub const PLACES: usize = 4;
/// The content of what a halting turn would send. All other content names the instance that made it.
pub const FROM_A_HALT: u8 = u8::MAX;

/// One segment of the peer's stream.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unit {
    /// Half a frame or an unsigned update. Its effect is only in memory.
    Part,
    /// It gives effect to itself and the parts before it, and is answered.
    Whole,
    /// It shows that our state is old, so its turn halts.
    Proof,
    /// It crashes whoever reads it.
    Poison,
}

/// On what terms the log offers a session to a successor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Offer {
    #[default]
    None,
    /// At rest, with ACKs that are not held: format level 3.
    Rest,
    /// Its output is at rest, and its ACKs are held.
    HeldRest,
    /// Its output is logged, and its ACKs are held.
    Stream,
}

/// Why the connection has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum End {
    NotOffered,
    Doubt,
    Suspect,
    /// The peer has received more than the log allowed.
    Mismatch,
    /// The peer will not send again what the log lacks.
    InputGap,
    /// The peer lacks what the log cannot give.
    OutputGap,
}

/// A session as the log has it, up to some record. Sets of places are bit masks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Session {
    pub epoch: u8,
    pub offer: Offer,
    /// A successor reads on from here.
    pub position: u8,
    /// Input before that which is logged as it is.
    pub raw: u8,
    /// How often each unit has taken effect.
    pub effects: [u8; PLACES],
    pub output: [u8; PLACES],
    pub end: u8,
    /// Some output before this was logged only by its place.
    pub unlogged_to: u8,
    /// Output before this was known to have arrived, and is dropped.
    pub trimmed_to: u8,
    /// Where output ended at the first takeover that the peer has not yet borne out.
    pub trial: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Instance {
    pub name: u8,
    pub committed: Session,
    /// A write in flight, behind which later records gather.
    pub in_flight: Option<Session>,
    pub proposed: Session,
    /// How far its kernel has the peer's stream, and how far it has read that.
    pub received: u8,
    pub read: u8,
    /// What it has read that has had no effect yet.
    pub parts: u8,
    pub holds_acks: bool,
    /// No ACK that was not held passes this.
    pub let_out: u8,
    /// Its kernel has our stream from here on.
    pub sends_from: u8,
    /// The highest ACK that it has heard.
    pub delivered: u8,
    pub has_evidence: bool,
    pub is_halted: bool,
    pub is_dead: bool,
}

/// What a segment of the peer says of our stream.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ack {
    pub next: u8,
    pub has_sack: bool,
}

/// A set of [`Ack`]s.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Acks(pub u16);

/// A store that has gone back in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Loss {
    /// Output from here on is new.
    pub new_from: u8,
    /// Whether any such output of the lost history had reached the peer.
    pub has_reached_peer: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The store has what this one has committed.
    pub active: Instance,
    /// A predecessor that knows of no takeover, and how much of the peer's stream can still reach it.
    pub frozen: Option<(Instance, u8)>,
    pub is_level_four: bool,
    pub ended: Option<End>,
    pub backup: Option<Instance>,

    /// The highest ACK that has left. The peer sends nothing before it again.
    pub acked: u8,
    /// The first content that has left at each place.
    pub wire: [u8; PLACES],
    /// The places that have reached the peer.
    pub arrived: u8,
    /// The timestamp that the peer echoes.
    pub echo: u8,
    /// All that the peer has said, by the timestamp that it echoed.
    pub acks: [Acks; 6],
    /// What is left of that only in a relay's copy.
    pub replayed: Acks,

    pub takeovers: u8,
    pub forwards: u8,
    pub withdrawals: u8,
    pub crashes: u8,
    pub loss: Option<Loss>,
    /// The terms on which the last takeover found the session.
    pub promised: Offer,
    pub has_two_contents: bool,
    pub has_sent_new: bool,
}

impl Session {
    pub fn say(&mut self, content: u8) {
        self.output[usize::from(self.end)] = content;
        self.end += 1;
        if self.offer != Offer::Stream {
            self.offer = Offer::None;
        }
    }

    /// Output may leave up to here.
    pub fn cleared(&self) -> u8 {
        self.trial.unwrap_or(self.end)
    }
}

impl Offer {
    pub fn is_held(self) -> bool {
        matches!(self, Self::HeldRest | Self::Stream)
    }
}

impl Acks {
    pub fn insert(&mut self, ack: Ack) {
        self.0 |= 1 << (2 * ack.next + u8::from(ack.has_sack));
    }

    pub fn iter(self) -> impl Iterator<Item = Ack> {
        let bits = (0..16).filter(move |bit| self.0 >> bit & 1 == 1);
        bits.map(|bit| Ack { next: bit / 2, has_sack: bit % 2 == 1 })
    }
}

impl State {
    /// What the peer would say now.
    pub fn ack(&self) -> Ack {
        let next = self.arrived.trailing_ones() as u8;
        Ack { next, has_sack: self.arrived >> next != 0 }
    }
}
