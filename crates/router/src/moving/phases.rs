//! Which phase may follow which, and on what evidence. Each decision is safe to ask for again.

use bitcoin::OutPoint;
use picket_channel::CommitmentNumber;

use super::{Arrival, Attempt, Cursor, Decision, Move, Phase, Progress, Step, fingerprint};

/// How LND's database stands towards this cluster, by a receipt that the node's key has signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    /// LND may start, or not all its channels are fenced.
    Incomplete,
    /// LND cannot start or change a channel.
    Marked {
        /// The attempt that marked it.
        attempt: [u8; 16],
        /// Of its channels.
        digest: [u8; 32],
    },
    /// It never can again. Which attempt did that no longer matters.
    Final {
        /// Of its channels.
        digest: [u8; 32],
    },
}

/// Why a move stays as it is.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each has its message")]
pub enum Refusal {
    #[error("the move is {}: {}", .0.name(), .0.advice())]
    Phase(Phase),
    #[error("another `picket import` got in between; run this again")]
    Overtaken,
    #[error(
        "channel {0} has {1} revoked states in this export, but {2} have been imported. If that \
         is more, the database is an old copy"
    )]
    History(OutPoint, CommitmentNumber, CommitmentNumber),
    #[error("channel {0} has other secrets of its peer's than its history was proved with")]
    Secrets(OutPoint),
    #[error(
        "the peer of channel {0} has proved its state to be old, in an earlier trial; this \
         database is an old copy, or LND has lost data"
    )]
    Refuted(OutPoint),
    #[error("LND's database does not have this attempt's mark; run `picket import undo`")]
    Unmarked,
    #[error("LND's channels have changed since they were proved; run `picket import undo`")]
    Changed,
    #[error("the move is past undoing; run `picket import commit`")]
    PastUndoing,
}

impl Phase {
    /// Its name for the operator.
    pub fn name(self) -> &'static str {
        match self {
            Self::Awaiting => "awaiting",
            Self::Proved => "proved",
            Self::Trial => "on trial",
            Self::Refuted(_) => "refuted",
            Self::Committing | Self::Committed => "committing",
            Self::Live => "live",
        }
    }

    /// What the operator can do next.
    pub fn advice(self) -> String {
        match self {
            Self::Awaiting => "the next step is `picket import prove`".into(),
            Self::Proved => "run `picket import try`, or `picket import undo` and start LND".into(),
            Self::Trial => "run `picket import commit` or `picket import undo`".into(),
            Self::Refuted(channel) => format!(
                "the peer of channel {channel} has proved its state to be old, so the database may \
                 be an old copy; run `picket import undo`"
            ),
            Self::Committing | Self::Committed => "run `picket import commit` again".into(),
            Self::Live => "nothing is left to do".into(),
        }
    }
}

type Answer = Result<Decision, Refusal>;

impl Move {
    fn go(&self, phase: Phase) -> Answer {
        let attempt = self.progress.attempt.filter(|_| phase != Phase::Awaiting);
        Ok(Progress { phase, attempt }.into())
    }

    pub(super) fn require(&self, phases: &[Phase]) -> Result<(), Refusal> {
        let phase = self.progress.phase;
        phases.contains(&phase).then_some(()).ok_or(Refusal::Phase(phase))
    }

    fn is_proved(&self, digest: [u8; 32]) -> bool {
        self.progress.attempt.is_some_and(|it| it.digest == digest)
    }

    fn is_ours(&self, attempt: [u8; 16]) -> bool {
        self.progress.attempt.is_some_and(|it| it.id == attempt)
    }

    /// Drops whatever is staged or proved, to make way for a new export.
    pub fn begin(&self) -> Answer {
        self.require(&[Phase::Awaiting, Phase::Proved])?;
        self.go(Phase::Awaiting)
    }

    /// Adds some of its channels.
    pub fn stage(&self, arrivals: Vec<Arrival>) -> Answer {
        self.require(&[Phase::Awaiting])?;
        let steps = arrivals.into_iter().map(|it| Step::Stage(it.into())).collect();
        Ok(Decision { steps, entries: Vec::new() })
    }

    /// Takes the staged channels as proved, if they have this [`fingerprint`] and their whole history.
    pub fn prove(&self, attempt: Attempt, staged: [u8; 32]) -> Answer {
        if self.progress.attempt == Some(attempt) {
            return Ok(Decision::default());
        }
        self.require(&[Phase::Awaiting])?;
        if fingerprint(self.arrivals()) != staged {
            return Err(Refusal::Overtaken);
        }
        for (key, Arrival { channel, .. }) in &self.arrivals {
            let Cursor { funding, next, secrets } = self.cursor(*key, channel.funding().outpoint);
            if next != channel.remote_number() {
                return Err(Refusal::History(funding, channel.remote_number(), next));
            } else if secrets != channel.revocations_digest() {
                return Err(Refusal::Secrets(funding));
            }
        }
        self.refuted_arrival().map_or(Ok(()), |channel| Err(Refusal::Refuted(channel)))?;
        Ok(Progress { phase: Phase::Proved, attempt: Some(attempt) }.into())
    }

    /// Begins the trial, if LND is held at the proved state.
    pub fn begin_trial(&self, mark: Mark) -> Answer {
        self.require(&[Phase::Proved, Phase::Trial])?;
        match mark {
            Mark::Incomplete => Err(Refusal::Unmarked),
            Mark::Marked { attempt, .. } if !self.is_ours(attempt) => Err(Refusal::Unmarked),
            Mark::Marked { digest, .. } | Mark::Final { digest } if self.is_proved(digest) => {
                let mut decision = self.go(Phase::Trial)?;
                decision
                    .steps
                    .extend(matches!(mark, Mark::Marked { .. }).then_some(Step::NeverLive));
                Ok(decision)
            }
            _ => Err(Refusal::Changed),
        }
    }

    /// A channel of this attempt whose peer has proved its state to be old.
    pub fn refuted_arrival(&self) -> Option<OutPoint> {
        let channels =
            self.arrivals().map(|it| (it.channel.funding().outpoint, it.channel.local_number()));
        let mut old =
            channels.filter(|(funding, number)| self.refuted.get(funding) >= Some(number));
        old.next().map(|(funding, _)| funding)
    }

    /// What the operator can do next. While committing, only LND's database knows if the mark is final.
    pub fn advice(&self) -> String {
        match (self.progress.phase, self.refuted_arrival()) {
            (Phase::Committing, Some(channel)) => format!(
                "the peer of channel {channel} has proved its state to be old; run `picket import \
                 commit` again, which goes on only if LND's mark is final already, and otherwise \
                 says to undo"
            ),
            (phase, _) => phase.advice(),
        }
    }

    /// A peer has proved that the state of `channel` is old. While committing the phase stays, since
    /// the mark may be final already.
    pub fn refute(&self, channel: OutPoint) -> Answer {
        self.require(&[Phase::Trial, Phase::Committing])?;
        let mut decision = match self.progress.phase {
            Phase::Trial => self.go(Phase::Refuted(channel))?,
            _ => Decision::default(),
        };
        let old = self.arrivals().find(|it| it.channel.funding().outpoint == channel);
        decision.steps.extend(old.map(|it| Step::Refuted(channel, it.channel.local_number())));
        Ok(decision)
    }

    /// Once this has committed, the mark may be made final.
    pub fn commit(&self) -> Answer {
        if [Phase::Committed, Phase::Live].contains(&self.progress.phase) {
            return Ok(Decision::default());
        }
        self.require(&[Phase::Trial, Phase::Committing])?;
        match self.refuted_arrival() {
            Some(channel) => Err(Refusal::Phase(Phase::Refuted(channel))),
            None => self.go(Phase::Committing),
        }
    }

    /// Lets the next takeover adopt the channels, if LND is held at the proved state for ever.
    pub fn finish(&self, mark: Mark) -> Answer {
        if [Phase::Committed, Phase::Live].contains(&self.progress.phase) {
            return Ok(Decision::default());
        }
        self.require(&[Phase::Committing])?;
        match mark {
            Mark::Final { digest } if self.is_proved(digest) => self.go(Phase::Committed),
            Mark::Final { .. } => Err(Refusal::Changed),
            _ => Err(Refusal::Unmarked),
        }
    }

    /// Voids the attempt that was `seen` before `mark` was read. Once this has committed, the mark
    /// may be removed. The history stays, since it stays true.
    ///
    /// An attempt that was refuted while committing is voided only once its mark is gone, because a
    /// permit to make that final may be under way.
    pub fn undo(&self, seen: Progress, mark: Mark) -> Answer {
        let phase = self.progress.phase;
        match mark {
            _ if [Phase::Committed, Phase::Live].contains(&phase) => Err(Refusal::Phase(phase)),
            _ if seen != self.progress && phase != Phase::Awaiting => Err(Refusal::Overtaken),
            _ if matches!(phase, Phase::Refuted(_)) => self.go(Phase::Awaiting),
            // With another digest, this store was put back to an earlier attempt.
            Mark::Final { digest } if self.is_proved(digest) => Err(Refusal::PastUndoing),
            Mark::Marked { attempt, .. } if phase == Phase::Committing && self.is_ours(attempt) => {
                self.refuted_arrival().map(|_| Decision::default()).ok_or(Refusal::PastUndoing)
            }
            _ => self.go(Phase::Awaiting),
        }
    }
}

impl From<Progress> for Decision {
    fn from(progress: Progress) -> Self {
        Self { steps: vec![Step::Progress(progress)], entries: Vec::new() }
    }
}
