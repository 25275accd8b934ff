//! An operator's tool rules on each forward before it is routed.
//!
//! Rulings are not logged. A successor asks again about those that have not been offered.

use std::sync::Arc;
use std::time::Duration;

use picket_channel::{
    Channel, Failure, FailureCode, Height, IncomingHtlc, Onion, PaymentHash, Preimage, Route,
    ShortChannelId, Source,
};

use super::{Admission, Context, longest_wait};
use crate::Legs;

/// Forwards wait for a tool that has left, in case it calls again within this time.
const TOOL_GONE_AFTER: Duration = Duration::from_secs(3);
/// A forward is failed this long before it expires, since one that was settled later might not be
/// claimed in time. No forward with so little left could be offered.
const FAIL_AHEAD_BLOCKS: u32 = 40;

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

#[derive(Default)]
pub(super) struct Interception {
    tool: Option<Interceptor>,
    /// How many tools have come.
    number: u64,
    /// Until when one that has left is waited for.
    awaited_until: Duration,
}

impl Interception {
    /// The ruling on an HTLC that came at `since`, unless it must wait for one.
    pub fn hear(
        &self,
        context: &Context,
        htlc: &IncomingHtlc,
        hearing: &mut Hearing,
        since: Duration,
    ) -> Option<Ruling> {
        let (now, settings, channel) = (context.now.online, context.settings, context.channel()?);
        let is_expiring = context.chain.height >= fails_at(htlc);
        let is_late = is_expiring || now >= since + longest_wait(settings.reconnect_wait);
        match hearing {
            Hearing::Ruled(Ruling::Settle(_)) if is_expiring => return Some(unanswered()),
            // A stale tip makes every expiry look further off than it is.
            Hearing::Ruled(Ruling::Settle(_)) if !context.chain.is_fresh => return None,
            Hearing::Ruled(ruling) => return Some(ruling.clone()),
            // It may have no output, and routing fails it. But a tool that was asked may have paid out.
            Hearing::Unasked if channel.is_closed() => return Some(Ruling::Resume),
            Hearing::Unasked | Hearing::Asked(_) => {}
        }
        let is_wanted = self.tool.is_some()
            || now < self.awaited_until
            || settings.peer_rules.of(channel.peer()).needs_interceptor;
        let Some(question) = is_wanted.then(|| question(channel, htlc)).flatten() else {
            return Some(Ruling::Resume);
        };
        if is_late {
            return Some(unanswered());
        }
        if let Some(tool) = &self.tool
            && !matches!(hearing, Hearing::Asked(number) if *number == self.number)
        {
            *hearing = Hearing::Asked(self.number);
            tool(question);
        }
        None
    }
}

fn unanswered() -> Ruling {
    Ruling::Fail(FailureCode::TemporaryChannelFailure.into())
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
    /// A tool has come, or has left.
    pub fn set_interceptor(&mut self, tool: Option<Interceptor>, now: Duration) {
        let number = self.interception.number + 1;
        self.interception = Interception { tool, number, awaited_until: now + TOOL_GONE_AFTER };
        self.changed.extend(self.inward.keys());
    }

    /// Takes the tool's ruling, if the forward still waits for one. Its wait for the next channel begins `now`.
    pub fn rule(&mut self, source: Source, ruling: Ruling, now: Duration) {
        let line = self.inward.get_mut(&source.channel);
        if let Some(it) = line.and_then(|line| line.find_mut(source.htlc))
            && matches!(it.hearing, Hearing::Asked(_))
        {
            (it.hearing, it.since) = (Hearing::Ruled(ruling), now);
            self.note_changed(source.channel);
        }
    }
}
