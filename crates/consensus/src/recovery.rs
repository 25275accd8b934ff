//! A member votes as if its disk had forgotten nothing.
//!
//! An old disk looks like any other, so every start is treated as one. The member takes no part in
//! Raft until it has a *floor*: a term and a log that cover every vote and every commit of its
//! earlier processes. It adopts that term, counts its vote in it as cast, and until its own disk
//! reaches that log, it neither stands nor votes for a lesser one. Any of these gives a floor:
//!
//! - **A quorum of others** that are [sure](crate::doubt) and have reached their own floors. One of
//!   them was in each quorum with an earlier process.
//! - **All the others**, whatever their phase, unless most disks are known to have lost data. While
//!   only a minority forgets at a time, each commit is on one of their disks.
//! - **The witnesses of a [pact](crate::pact)**, alone.
//! - **The parent**, which kept the [`Memory`] of the process before.
//! - An operator.
//!
//! Nothing that an earlier process said may count after the others have answered. With three members,
//! both are asked after both have greeted this process. With five, [`CrashVector`]s see to it.
//!
//! An old disk may have an old roster. So a quorum, and "all", are those of the latest log that answers. If every
//! member of an earlier roster has such a disk, only word of a later one can tell. A log that lacks a roster which is known
//! to have committed is *outdated*: all its members together give no floor, and it neither leads nor is followed.

use picket_kv::{Generation, MemberId, Members, PerMember, Phase, Voters};
use picket_sabotage::sabotaged;
use serde::{Deserialize, Serialize};

use crate::disk::FOUNDING_TERM;
use crate::doubt::Word;
use crate::pact::{Held, Pact, Pacts};
use crate::{CrashVector, LogId};

/// A term, and the end of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Standing {
    /// The term.
    pub term: u64,
    /// The last entry.
    pub last: LogId,
}

impl Standing {
    /// The least standing that covers both.
    pub fn covering(self, other: Self) -> Self {
        Self { term: self.term.max(other.term), last: self.last.max(other.last) }
    }
}

/// The vote that a starting member counts as cast, whatever its disk says. A disk can come back
/// with a vote that an earlier process had forgotten, and has since given to another.
pub fn spent_vote(id: MemberId, stored: Option<MemberId>) -> Option<MemberId> {
    match stored {
        _ if sabotaged("no_spending_vote") => stored,
        Some(_) if sabotaged("disk_keeps_vote") => stored,
        _ => Some(id),
    }
}

/// What a member's parent keeps for the next process. It must never be put on a disk, which could
/// bring an old one back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Memory {
    floor: Option<Standing>,
    /// How far the disk had come.
    durable: LogId,
    has_forgotten: bool,
    pact: Option<Pact>,
    is_sure: bool,
    /// Whether the pact is more than a goodbye, so that it lasts until a missing member is heard from.
    pub(crate) is_pact_due: bool,
    /// Which machines can end the pact.
    pub(crate) machines: PerMember<Generation>,
}

impl Memory {
    /// A standing that covers all that the member has promised, once it knows one.
    pub fn floor(&self) -> Option<Standing> {
        self.floor
    }

    /// Whether the process was [sure](crate::doubt).
    pub fn is_sure(&self) -> bool {
        self.is_sure
    }

    /// Whether the process took its disk to have lost something.
    pub fn has_forgotten(&self) -> bool {
        self.has_forgotten
    }

    /// The pact that bound the process.
    pub fn pact(&self) -> Option<Pact> {
        self.pact.filter(|_| !sabotaged("parent_forgets_pact"))
    }
}

/// Asks a member for its standing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Question {
    is_fenced: bool,
}

/// A member's own standing, never its floor. Members answer in every phase.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    question: Question,
    standing: Standing,
    has_forgotten: bool,
    promise: Witnessed,
}

/// A promise of the asker's that the answerer still holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Witnessed {
    None,
    Alone(Standing),
    Jointly(Standing, Pact),
}

impl Answer {
    /// The promise that `answerer` holds.
    pub fn promise(&self, answerer: MemberId) -> Option<Held> {
        match self.promise {
            Witnessed::None => None,
            Witnessed::Alone(standing) => Some(Held { standing, pact: Pact::with([answerer]) }),
            Witnessed::Jointly(standing, pact) => Some(Held { standing, pact }),
        }
    }
}

/// An answer, and what came with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Reply {
    /// Who gave it.
    pub from: MemberId,
    /// The answer.
    pub answer: Answer,
    /// What that member said of itself.
    pub word: Word,
    /// Whom it had met.
    pub vector: CrashVector,
    /// Which of its seat's machines it is.
    pub generation: Generation,
    /// The last in its log.
    pub voters: Voters,
}

impl Reply {
    fn log(&self) -> (LogId, Voters) {
        (self.answer.standing.last, self.voters)
    }

    /// A retired machine knows nothing of what its seat has promised since.
    fn speaks_for_seat(&self, voters: &Voters) -> bool {
        !voters.has_retired(self.from, self.generation) || sabotaged("retired_machine_answers")
    }
}

/// How far one process has come in trusting its disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Recovery {
    id: MemberId,
    /// The end of its log, and who counts by it.
    log: (LogId, Voters),
    /// The version of the latest roster that is known to have committed.
    known_roster: u32,
    floor: Option<Standing>,
    is_whole: bool,
    /// Whether the floor holds however many disks have forgotten: see [`crate::doubt`].
    is_sure: bool,
    /// Whether this disk is known to have lost something that it has not got back.
    has_forgotten: bool,
    /// Whether it may have been empty only because the store is new.
    is_new: bool,
    /// Whether it has seen an election, and whether a leader has written to it.
    has_seen_election: bool,
    is_past_founding: bool,
    /// Those that must greet this process before an answer counts.
    ungreeted: Members,
    /// The latest of each member that counts.
    replies: PerMember<Option<Reply>>,
}

impl Recovery {
    /// Begins with a disk whose log ends at `last`, in a store that `members` founded.
    pub fn new(id: MemberId, members: Members, last: LogId, memory: Memory) -> Self {
        Self {
            id,
            log: (last, Voters::founding(members)),
            known_roster: 0,
            floor: memory.floor,
            is_whole: false,
            is_sure: memory.is_sure,
            has_forgotten: memory.has_forgotten || last < memory.durable || last.index == 0,
            is_new: false,
            has_seen_election: last.is_past_founding(),
            is_past_founding: last.is_past_founding(),
            ungreeted: Members::THREE.without(id),
            replies: Default::default(),
        }
    }

    /// The disk holds only what founded it. If this parent's members have never had a floor, its
    /// having been empty is then not counted as a loss, or a new store would wait for ever. The
    /// parent still remembers it, because the rest of a backup may be on its way.
    pub fn handle_founding(&mut self) {
        self.is_new = self.floor.is_none();
    }

    /// How far it has come.
    pub fn phase(&self) -> Phase {
        match self.floor {
            None => Phase::Asking,
            Some(_) if self.is_whole => Phase::Whole,
            Some(_) => Phase::Behind,
        }
    }

    /// The log now ends at `last`, where `voters` count.
    pub fn handle_log(&mut self, last: LogId, voters: Voters) {
        self.log = (last, voters);
    }

    /// The latest roster that is known to have committed has this version, whether or not its own log has it.
    /// It falls only when a damaged file is corrected.
    pub fn handle_roster(&mut self, version: u32) {
        self.known_roster = version;
    }

    /// Whether a log that ends in these voters is known to lack a commit.
    pub fn is_outdated(&self, voters: &Voters) -> bool {
        voters.version < self.known_roster
    }

    /// Whether its log lets it stand, or go on leading.
    pub fn may_lead(&self) -> bool {
        !self.is_outdated(&self.voters()) || sabotaged("outdated_log_leads")
    }

    /// Whether it may vote for a log that ends in these voters, or take entries from it.
    pub fn may_follow(&self, voters: &Voters) -> bool {
        !self.is_outdated(voters) || sabotaged("outdated_log_is_followed")
    }

    /// Its frames now carry a [`CrashVector`], which fences the earlier processes without any greeting.
    pub fn handle_naming(&mut self) {
        self.ungreeted = Members::default();
    }

    /// Who counts by its own log.
    pub fn voters(&self) -> Voters {
        self.log.1
    }

    /// The same, unless it is not yet whole and a later log has answered.
    pub fn latest_voters(&self) -> Voters {
        let heard = self.replies().filter(|_| !self.is_whole).map(Reply::log);
        self.latest(heard.chain([self.log]))
    }

    fn latest(&self, logs: impl Iterator<Item = (LogId, Voters)>) -> Voters {
        let latest = logs.max_by_key(|(last, _)| *last);
        latest.filter(|_| !sabotaged("roster_of_own_disk")).unwrap_or(self.log).1
    }

    /// The other members.
    pub fn others(&self) -> Members {
        self.latest_voters().members().without(self.id)
    }

    /// Whether it is [sure](crate::doubt).
    pub fn is_sure(&self) -> bool {
        self.is_sure
    }

    /// Only for a member that has a floor.
    pub fn set_sure(&mut self, is_sure: bool) {
        self.is_sure = is_sure;
    }

    /// Once it has a floor, the member must go on in no lower term, with its vote [spent](spent_vote).
    pub fn term_to_adopt(&self) -> Option<u64> {
        self.floor.map(|floor| if sabotaged("no_raising_term") { 0 } else { floor.term })
    }

    /// Whether a member with this log may get its vote, or with its own log may stand.
    pub fn admits(&self, log: LogId) -> bool {
        self.is_whole || self.floor.is_some_and(|floor| log >= floor.last)
    }

    /// `peer` has ended its sessions with all earlier processes of this member.
    pub fn handle_greeting(&mut self, peer: MemberId) {
        self.ungreeted = self.ungreeted.without(peer);
    }

    /// What to ask the others. A floor can name an entry that never committed and is now nowhere,
    /// so the member asks again until it is whole.
    pub fn question(&self) -> Option<Question> {
        let is_fenced = self.ungreeted.count() == 0;
        let is_wanted = !self.is_whole && (self.floor.is_none() || !sabotaged("no_asking_again"));
        is_wanted.then_some(Question { is_fenced: is_fenced || sabotaged("no_fence_first") })
    }

    /// Answers for a member with this standing, which holds this promise of the asker's.
    pub fn answer(&self, question: Question, own: Standing, held: Option<Held>) -> Answer {
        let promise = match held {
            None => Witnessed::None,
            Some(held) if held.pact.witnesses.count() == 1 => Witnessed::Alone(held.standing),
            Some(held) => Witnessed::Jointly(held.standing, held.pact),
        };
        Answer { question, standing: own, has_forgotten: self.counts_as_loss(), promise }
    }

    /// Takes an answer. `pact` is the one that binds this member, once it has seen that answer.
    pub fn handle_answer(&mut self, reply: Reply, pact: Option<Pact>) {
        let Reply { from, answer, word, .. } = reply;
        if self.is_whole {
            return;
        }
        if is_shown_lost(answer.standing.last.is_past_founding(), self.has_seen_election) {
            (self.has_forgotten, self.is_new) = (true, false);
        }
        if answer.question.is_fenced {
            self.replies[from.index()] = Some(reply);
        }
        self.take_floor_of_witnesses(reply, pact);
        if sabotaged("no_asking_both") {
            self.lower(answer.standing, word.answers_surely);
        }
        self.take_floor_of_sure_quorum();
        self.take_floor_of_all();
    }

    fn take_floor_of_witnesses(&mut self, latest: Reply, own: Option<Pact>) {
        let Some(Held { pact, .. }) = latest.answer.promise(latest.from) else { return };
        if pact.is_inherited() && own != Some(pact) && !sabotaged("no_inherited_pact") {
            return;
        }
        let (mut floor, mut is_sure) = (Standing::default(), true);
        let answered = self.replies().filter(|it| pact.witnesses.contains(it.from));
        let voters = self.latest(answered.chain([&latest]).map(Reply::log));
        for id in
            pact.witnesses.filter(|id| id == latest.from || !sabotaged("one_witness_of_two")).iter()
        {
            let reply = if id == latest.from { Some(latest) } else { self.replies[id.index()] };
            let reply = reply.filter(|it| it.speaks_for_seat(&voters));
            let Some(Reply { answer, word, .. }) = reply else { return };
            let vouches = |held: &Held| {
                (held.pact == pact || sabotaged("witnesses_of_two_pacts"))
                    && (answer.standing.last >= held.standing.last || sabotaged("unripe_pact"))
            };
            let Some(held) = answer.promise(id).filter(vouches) else { return };
            floor = floor.covering(answer.standing);
            floor.term = floor.term.max(held.standing.term);
            is_sure &= word.answers_surely && word.holds_sure_promise;
        }
        self.lower(floor, is_sure);
    }

    fn take_floor_of_sure_quorum(&mut self) {
        let is_sure = |it: &&Reply| it.word.answers_surely || sabotaged("any_quorum_answers");
        let voters = self.latest(self.replies().filter(is_sure).map(Reply::log));
        let sure = self.replies_of(voters).filter(is_sure).map(|it| it.from);
        if voters.is_quorum(sure.chain(sabotaged("minority_answers").then_some(self.id)).collect())
        {
            self.lower(covering(self.replies_of(voters).filter(is_sure)), true);
        }
    }

    /// The answers must be from processes that have met. Otherwise one disk after another may have
    /// answered while it had forgotten, although no more than a minority ever had at once.
    fn take_floor_of_all(&mut self) {
        let voters = self.latest_voters();
        let has_met_all = |one: &Reply| {
            self.replies_of(voters)
                .all(|it| CrashVector::agree((one.from, &one.vector), (it.from, &it.vector)))
        };
        // A machine that does not vote yet is not needed, and waits for a sure floor.
        if self.replies_of(voters).count() + 1 == voters.members().count()
            && voters.members().contains(self.id)
            && (self.replies_of(voters).all(has_met_all) || sabotaged("answers_of_any_age"))
            && !self.knows_quorum_forgot()
            && (!self.is_outdated(&voters) || sabotaged("outdated_logs_give_floor"))
        {
            let is_sure = self
                .replies_of(voters)
                .any(|it| it.word.answers_surely && it.word.answers_for_third);
            self.lower(covering(self.replies_of(voters)), is_sure);
        }
    }

    fn replies(&self) -> impl Iterator<Item = &Reply> {
        self.replies.iter().flatten()
    }

    fn replies_of(&self, voters: Voters) -> impl Iterator<Item = &Reply> {
        let is_voter = move |it: &&Reply| voters.members().contains(it.from);
        self.replies().filter(is_voter).filter(move |it| it.speaks_for_seat(&voters))
    }

    /// Whether most disks have lost data, so that the rest may lack a commit too.
    pub fn knows_quorum_forgot(&self) -> bool {
        let voters = self.latest_voters();
        let has_run = self.is_past_founding
            || self.replies().any(|it| it.answer.standing.last.is_past_founding());
        let others = self.replies_of(voters).filter(|Reply { answer, .. }| {
            answer.has_forgotten || is_shown_lost(has_run, answer.standing.term > FOUNDING_TERM)
        });
        let own = self.counts_as_loss().then_some(self.id);
        let lost = Members::from_iter(others.map(|it| it.from).chain(own));
        voters.halves().iter().any(|it| it.filter(|id| lost.contains(id)).count() >= it.quorum())
            && !sabotaged("no_count_of_losses")
    }

    /// Whether this disk is known to have lost something that it has not got back.
    pub fn has_forgotten(&self) -> bool {
        self.has_forgotten
    }

    /// Takes a floor on an operator's word.
    pub fn assume(&mut self, floor: Standing) {
        (self.floor, self.is_sure) = (Some(floor), sabotaged("operator_makes_sure"));
    }

    /// The disk has everything up to `durable`. Another disk may forget once this member is whole,
    /// so it must have the floor's term too.
    pub fn handle_durable(&mut self, durable: Standing) {
        let has_term = self.floor.is_some_and(|floor| durable.term >= floor.term);
        self.is_whole |= self.admits(durable.last) && (has_term || sabotaged("whole_before_term"));
        self.has_forgotten &= !self.is_whole;
        self.has_seen_election = durable.term > FOUNDING_TERM;
        self.is_past_founding = durable.last.is_past_founding();
    }

    /// What the parent must hold before anything leaves that rests on `durable` or on `pacts`.
    pub fn memory(&self, durable: Standing, pacts: &Pacts) -> Memory {
        let floor = self.floor.map(|floor| match self.is_whole {
            _ if sabotaged("parent_trusts_disk") => Standing::default(),
            true => Standing { term: floor.term.max(durable.term), ..durable },
            false => floor.covering(durable),
        });
        Memory {
            floor,
            durable: durable.last,
            has_forgotten: self.has_forgotten,
            pact: pacts.own(),
            machines: pacts.machines,
            is_sure: self.is_sure,
            is_pact_due: false,
        }
    }

    fn counts_as_loss(&self) -> bool {
        self.has_forgotten && !self.is_new
    }

    /// Each floor is enough by itself, so the least will do. The first one's term has been adopted.
    fn lower(&mut self, floor: Standing, is_sure: bool) {
        let known = self.floor.get_or_insert(floor);
        let stays_sure = floor.last >= known.last || is_sure || sabotaged("lowered_floor_is_sure");
        let becomes_sure = is_sure && floor.last <= known.last && floor.term <= known.term;
        self.is_sure = self.is_sure && stays_sure || becomes_sure;
        known.last = known.last.min(floor.last);
    }
}

fn covering<'a>(replies: impl Iterator<Item = &'a Reply>) -> Standing {
    replies.map(|it| it.answer.standing).fold(Standing::default(), Standing::covering)
}

/// Once the store has run, a disk that has seen no election may have been wiped and founded
/// again. It cannot know that when it answers, so each member that asks judges for itself.
fn is_shown_lost(store_has_run: bool, has_seen_election: bool) -> bool {
    store_has_run && !has_seen_election && !sabotaged("founding_hides_loss")
}
