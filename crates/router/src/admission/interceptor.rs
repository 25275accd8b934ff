//! An operator's tool rules on each forward before it is routed.
//!
//! A tool may pay out on a question. So it is asked only about what the node could collect, and from
//! then on only its ruling, the question's own time or the chain's deadline ends the forward.
//!
//! A tool that has come stays required until it is released. Its absence is no consent.
//!
//! Questions are logged, and rulings are not. A successor keeps those that have not been offered until
//! it can ask again, since the tool may have failed or settled them.

use std::sync::Arc;
use std::time::Duration;

use picket_channel::{
    Channel, Failure, FailureCode, Height, IncomingHtlc, Onion, PaymentHash, Preimage, Route,
    ShortChannelId, Source,
};
use picket_history::Reason;

use super::inward::{Decision, Origin, Unrouted};
use super::{Admission, Cause, Context, Limit, longest_wait};
use crate::own::Invoice;
use crate::{Directory, Legs, Settings};

/// A forward with no ruling is failed this long before it expires. None with so little left could be
/// offered.
const FAIL_AHEAD_BLOCKS: u32 = 40;
/// A tip that left a forward more than that still counts for so long after the question, if the
/// sources have only fallen silent. A fresh tip has a twelfth of this grace for a margin of 18 blocks.
const TIP_HOLDS_FOR: Duration = Duration::from_secs(120);

/// Takes the questions for the tool. They may rest on records that have not committed.
pub type Interceptor = Arc<dyn Fn(Intercepted) + Send + Sync>;

/// A forward that waits for a ruling.
#[derive(Clone, Debug)]
pub struct Intercepted {
    /// The incoming HTLC.
    pub source: Source,
    /// The incoming channel, and the outgoing one that the payer named.
    pub scids: [ShortChannelId; 2],
    /// Its hash.
    pub hash: PaymentHash,
    /// Its amounts and expiries.
    pub legs: Legs,
    /// The onion for the next hop.
    pub onion: Arc<Onion>,
    /// The height at which it is failed without a ruling.
    pub fails_at: Height,
}

/// What the tool wants done.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// Forward it as usual.
    Resume,
    /// Fail it so.
    Fail(Failure),
    /// Collect it, and forward nothing.
    Settle(Preimage),
}

/// Where a forward stands with the tool.
#[derive(Default)]
pub(super) enum Hearing {
    #[default]
    Unasked,
    /// The tool with this number has the question.
    Asked(u64),
    Ruled(Ruling),
}

pub(super) struct Interception {
    tool: Option<Interceptor>,
    /// How many tools have come.
    number: u64,
    is_required: bool,
}

impl Unrouted {
    /// Whether a tool may have paid out for it.
    pub fn may_have_been_asked(&self, context: &Context) -> bool {
        !matches!(self.hearing, Hearing::Unasked) || self.may_have_lost_ruling(context)
    }

    /// Whether a tool may have told a predecessor what to do with it. Only a tool can say so again.
    fn may_have_lost_ruling(&self, context: &Context) -> bool {
        match self.origin {
            Origin::New => false,
            // A store that was put back may lack the question.
            Origin::Inherited => {
                needs_tool(context) || context.settings.tools_at_takeover.interceptor
            }
            Origin::Asked => true,
        }
    }
}

impl Interception {
    pub fn new(settings: &Settings) -> Self {
        Self { tool: None, number: 0, is_required: settings.tools_at_takeover.interceptor }
    }

    pub fn has_tool(&self) -> bool {
        self.tool.is_some()
    }

    /// What becomes of an HTLC that has been admitted, unless it must wait for a ruling.
    pub fn hear(
        &self,
        context: &Context,
        directory: &Directory,
        htlc: &IncomingHtlc,
        it: &mut Unrouted,
    ) -> Option<Decision> {
        let (now, chain, channel) = (context.now.online, context.chain, context.channel()?);
        let resumed = Some(Decision::Route(now - it.since));
        let elapsed = now + context.now.parked;
        match &it.hearing {
            // The payer could get both the preimage and its money back.
            Hearing::Ruled(Ruling::Settle(_))
                if chain.height >= Invoice::end_of_hold(htlc.expiry) =>
            {
                return Some(failed(Reason::BadExpiry));
            }
            // A stale tip makes every expiry look further off than it is.
            Hearing::Ruled(Ruling::Settle(preimage)) => {
                let holds = !chain.may_lag_far && elapsed < it.tip_holds_until;
                return (chain.is_fresh || holds).then_some(Decision::Settle(*preimage));
            }
            Hearing::Ruled(Ruling::Fail(failure)) => {
                return Some(Decision::Fail(failure.clone(), Limit::Interceptor.into()));
            }
            Hearing::Ruled(Ruling::Resume) => return resumed,
            Hearing::Unasked | Hearing::Asked(_) => {}
        }
        let may_have_been_asked = it.may_have_been_asked(context);
        let may_have_lost_ruling = it.may_have_lost_ruling(context);
        // Routing fails a forward from a closed channel.
        let is_wanted = may_have_been_asked
            || (self.is_required || needs_tool(context)) && !channel.is_closed();
        let Some(mut question) = is_wanted.then(|| question(channel, htlc)).flatten() else {
            return resumed;
        };
        // Its settlement may have been lost with the predecessor.
        if may_have_lost_ruling {
            question.fails_at = Invoice::end_of_hold(htlc.expiry);
        }
        let lacks_question = !matches!(it.hearing, Hearing::Asked(number) if number == self.number);
        let can_collect = chain.is_fresh
            && (directory.is_open(context.key)
                || directory.is_claimable(question.source) == Some(true));
        if lacks_question && may_have_been_asked && !can_collect {
            it.since = now;
        }
        if chain.height >= question.fails_at
            || now >= it.since + longest_wait(context.settings.reconnect_wait)
        {
            return Some(match lacks_question && !can_collect {
                true if chain.is_fresh => failed(Reason::Closed),
                true => failed(Reason::Overload),
                false => failed(Limit::Interceptor),
            });
        }
        if let Some(tool) = self.tool.as_ref().filter(|_| lacks_question && can_collect) {
            (it.hearing, it.since) = (Hearing::Asked(self.number), now);
            if chain.height < fails_at(htlc) {
                it.tip_holds_until = elapsed + TIP_HOLDS_FOR;
            }
            question.scids[0] = directory.name_for_tool(channel);
            tool(question);
        }
        None
    }
}

fn needs_tool(context: &Context) -> bool {
    context.channel().is_some_and(|it| context.settings.peer_rules.of(it.peer()).needs_interceptor)
}

fn failed(cause: impl Into<Cause>) -> Decision {
    Decision::Fail(FailureCode::TemporaryChannelFailure.into(), cause.into())
}

fn fails_at(htlc: &IncomingHtlc) -> Height {
    Height(htlc.expiry.0.saturating_sub(FAIL_AHEAD_BLOCKS))
}

/// `None` unless it is a forward.
fn question(channel: &Channel, htlc: &IncomingHtlc) -> Option<Intercepted> {
    let Route::Forward { scid, amount, expiry, onion } = htlc.route()? else { return None };
    Some(Intercepted {
        source: Source { channel: channel.key(), htlc: htlc.id },
        scids: [channel.usable_id()?, *scid],
        hash: htlc.hash,
        legs: Legs { incoming: (htlc.amount, htlc.expiry), outgoing: (*amount, *expiry) },
        onion: onion.clone(),
        fails_at: fails_at(htlc),
    })
}

impl Admission {
    /// Whether new forwards wait for a tool, whatever their peer's limits.
    pub fn requires_interceptor(&self) -> bool {
        self.interception.is_required
    }

    /// Whether they wait for one that is not there.
    pub fn misses_interceptor(&self) -> bool {
        self.interception.is_required && !self.interception.has_tool()
    }

    /// A tool has come, or has left.
    pub fn set_interceptor(&mut self, tool: Option<Interceptor>) {
        let is_required = self.interception.is_required || tool.is_some();
        self.interception =
            Interception { tool, number: self.interception.number + 1, is_required };
        self.changed.extend(self.inward.keys());
    }

    /// Lets go the forwards that no tool was asked about, unless one is there.
    pub fn release_interceptor(&mut self) {
        self.interception.is_required = self.interception.has_tool();
        self.changed.extend(self.inward.keys());
    }

    /// Takes the tool's ruling, if the forward still waits for one. Its wait for the next channel begins `now`.
    pub fn rule(&mut self, source: Source, ruling: Ruling, now: Duration) {
        let line = self.inward.get_mut(&source.channel);
        let Some(it) = line.and_then(|line| line.find_mut(source.htlc)) else { return };
        let is_awaited = match it.hearing {
            Hearing::Asked(_) => true,
            // Only a predecessor's question can have named it to the tool, so it was admitted then.
            Hearing::Unasked => it.origin != Origin::New && matches!(ruling, Ruling::Settle(_)),
            Hearing::Ruled(_) => false,
        };
        if is_awaited {
            (it.hearing, it.since, it.is_admitted) = (Hearing::Ruled(ruling), now, true);
            self.note_changed(source.channel);
        }
    }
}
