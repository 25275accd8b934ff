//! The terms that the node asks of a new channel, and the worst that it accepts.

use bitcoin::{Amount, OutPoint};
use picket_format::Level;

use super::{ChosenTerms, Opening, Proposal, Step};
use crate::channel::is_close_script;
use crate::commitment::funder_cost;
use crate::effects::require;
use crate::limits::{MAX_CONTEST_DELAY, MAX_HTLCS, MIN_CAPACITY_SAT, MIN_CONTEST_DELAY};
use crate::{ChannelKey, Env, Feerate, Funding, Msat, NodeId, Party, Side, Terms, Violation};

/// Outputs below this are left out of our commitments.
pub(crate) const DUST_LIMIT_SAT: u64 = 546;
/// BOLT 3's least dust limit, below which a segwit output may not relay.
const MIN_DUST_LIMIT: Amount = Amount::from_sat(354);
/// Keeps the reserve above any usual dust limit.
const MIN_RESERVE: Amount = Amount::from_sat(1_000);

impl Opening {
    /// An opening with our terms on both sides, for the peer's messages to overwrite.
    pub(super) fn new(
        env: &Env,
        (key, peer): (ChannelKey, NodeId),
        funder: Side,
        Proposal { capacity, push, public, zero_conf }: Proposal,
        feerate: Feerate,
    ) -> Result<Opening, Violation> {
        let limits = env.limits;
        require!(
            (MIN_CAPACITY_SAT..=Amount::MAX_MONEY.to_sat()).contains(&capacity.to_sat()),
            "a channel must hold at least {MIN_CAPACITY_SAT} sat, and no more than exist"
        );
        require!(feerate >= Feerate::FLOOR, "a fee rate of {feerate} is too low to relay");
        require!(
            Msat::from(capacity).saturating_sub(push) >= funder_cost(feerate, 0).into(),
            "after the amount pushed, the funder cannot pay the commitment fee"
        );
        let (local_key, keys) = env.keys.channel(key).public_keys();
        let ours = Party {
            keys,
            dust_limit: Amount::from_sat(DUST_LIMIT_SAT),
            reserve: (capacity / 100).max(MIN_RESERVE),
            delay: limits.contest_delay_for(capacity),
            htlc_minimum: Msat(limits.min_htlc_msat),
            max_accepted_htlcs: match funder {
                Side::Local => limits.htlcs_as_funder(capacity),
                Side::Remote => limits.htlcs_for(capacity),
            },
            max_in_flight: limits.in_flight_for(capacity),
            upfront_script: None,
        };
        let id = env.keys.temporary_id(key);
        let funding =
            Funding { outpoint: OutPoint::null(), capacity, local_key, remote_key: local_key };
        let terms = Terms {
            id,
            first_capacity: capacity,
            funder,
            pushed: push,
            public,
            alias_only: false,
            minimum_depth: limits.confirmations_for(capacity),
            local: ours.clone(),
            remote: ours,
        };
        let awaiting = if funder == Side::Local { Step::Accept } else { Step::Answer };
        let (temporary_id, peer_point) = (id, peer);
        Ok(Opening {
            key,
            peer,
            temporary_id,
            id,
            feerate,
            terms,
            funding,
            zero_conf,
            peer_point,
            awaiting,
        })
    }

    pub(super) fn take_terms(&mut self, env: &Env, chosen: &ChosenTerms) -> Result<(), Violation> {
        if let Some(delay) = chosen.contest_delay {
            let delay = u16::try_from(delay).unwrap_or(u16::MAX);
            require!(
                (MIN_CONTEST_DELAY..=MAX_CONTEST_DELAY).contains(&delay),
                "a contest delay is {MIN_CONTEST_DELAY} to {MAX_CONTEST_DELAY} blocks: less would \
                 not outlast an outage, and peers refuse more"
            );
            self.terms.remote.delay = delay;
        }
        if let Some(script) = &chosen.close_script {
            require!(env.level >= Level::FOUR, "a close address needs `picket upgrade finish`");
            require!(is_close_script(script), "a close can only pay a segwit address");
            self.terms.local.upfront_script = Some(script.clone());
        }
        Ok(())
    }

    /// Whether the operator's policy lets the peer open this channel.
    pub(super) fn check_policy(&self, env: &Env) -> Result<(), Violation> {
        let (limits, sat) = (env.limits, self.funding.capacity.to_sat());
        let (least, most) = (limits.min_capacity_sat, limits.max_capacity_sat);
        require!(limits.admits(self.peer), "this node does not accept channels from you");
        require!(sat >= least, "a channel must hold at least {least} sat");
        require!(sat <= most, "a channel must hold at most {most} sat");
        env.objection_to(self.feerate).map(Violation::Fail).map_or(Ok(()), Err)
    }

    pub(super) fn check_peer(&self, env: &Env) -> Result<(), Violation> {
        let (terms, capacity, limits) = (&self.terms, self.funding.capacity, env.limits);
        let (ours, theirs) = (&terms.local, &terms.remote);
        let highest = limits.dust_limit_for(capacity);
        require!(
            (MIN_DUST_LIMIT..=highest).contains(&theirs.dust_limit),
            "the dust limit must be {} to {} sat",
            MIN_DUST_LIMIT.to_sat(),
            highest.to_sat()
        );
        let dust_limit = ours.dust_limit.max(theirs.dust_limit);
        require!(
            ours.reserve.min(theirs.reserve) >= dust_limit,
            "each reserve must be at least both dust limits"
        );
        require!(ours.reserve <= capacity / 5, "the reserve is over a fifth of the capacity");
        require!(
            ours.delay <= limits.max_own_delay_blocks,
            "`to_self_delay` must be at most {} blocks",
            limits.max_own_delay_blocks
        );
        require!(
            (1..=MAX_HTLCS).contains(&theirs.max_accepted_htlcs),
            "`max_accepted_htlcs` must be 1 to {MAX_HTLCS}"
        );
        require!(theirs.htlc_minimum < capacity.into(), "`htlc_minimum_msat` is too high");
        // Our `channel_update` names both, and BOLT 7 forbids a maximum below the minimum.
        require!(
            theirs.htlc_minimum <= theirs.max_in_flight,
            "`max_htlc_value_in_flight_msat` is below `htlc_minimum_msat`"
        );
        require!(
            theirs.upfront_script.as_deref().is_none_or(is_close_script),
            "the upfront shutdown script is not a segwit script"
        );
        let first = self.first_contents(Side::Local);
        require!(
            first.payout(terms, Side::Local) > ours.reserve
                || first.payout(terms, Side::Remote) > theirs.reserve,
            "neither side would start above its reserve"
        );
        // It could send nothing, and LDK force-closes over any HTLC that finds it short.
        require!(
            terms.funder == Side::Local
                || first.remote >= (theirs.reserve + funder_cost(self.feerate, 1)).into(),
            "after the amount pushed, the funder must have its reserve and the fee of one HTLC"
        );
        Ok(())
    }
}
