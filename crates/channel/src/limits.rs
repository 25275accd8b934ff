//! The operator's policy for channels: who may open one, on what terms, and what it may put at risk.

use std::collections::BTreeSet;

use bitcoin::Amount;
use bitcoin::secp256k1::PublicKey;
use serde::{Deserialize, Serialize};

use crate::{Msat, NodeId, Side, Terms};

/// BOLT 2's cap, which keeps a commitment's signatures in one message.
pub(crate) const MAX_HTLCS: u16 = 483;
/// LND takes no channel with fewer slots.
pub(crate) const MIN_HTLCS: u16 = 5;
/// The most that other nodes wait for a funding transaction to be buried, and so do we.
pub(crate) const MAX_CONFIRMATIONS: u32 = 144;
/// The longest contest delay that other nodes accept.
pub(crate) const MAX_CONTEST_DELAY: u16 = 2016;
/// A day. Less would not outlast an outage of the cluster or a full mempool.
pub(crate) const MIN_CONTEST_DELAY: u16 = 144;
/// A smaller channel cannot pay for its own close.
pub(crate) const MIN_CAPACITY_SAT: u64 = 10_000;
/// Beside more dust, Core Lightning as funder signs nothing once it wants another fee rate.
const MAX_USUAL_DUST_SAT: u64 = 50_000;
/// LDK force-closes on an `update_fee` that finds more dust than its limit, which in ldk-node is
/// never under 27,500 sat. At other times it only fails the excess back.
pub(crate) const DUST_BESIDE_UPDATE: Msat = Msat(25_000_000);
/// The highest dust limit that LND takes.
const USUAL_DUST_LIMIT: Amount = Amount::from_sat(1_062);
/// The highest that Eclair and Core Lightning take.
const MAX_DUST_LIMIT: Amount = Amount::from_sat(5_000);

/// The terms that the node asks for and the worst that it accepts. A value that is `None` follows
/// from each channel's capacity; `journal/channel-limits.md` has the reasons.
///
/// The limits on dust and on what cannot be claimed apply at once. The others are agreed when a channel opens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// The smallest channel that a peer may open.
    pub min_capacity_sat: u64,
    /// The largest channel that a peer may open.
    pub max_capacity_sat: u64,
    /// If there are any, only these nodes may open channels.
    pub allow_peers: Vec<PublicKey>,
    /// These nodes may not open channels.
    pub deny_peers: Vec<PublicKey>,
    /// Confirmations before a channel is used.
    pub confirmations: Option<u32>,
    /// These nodes may open channels that are used before they confirm.
    pub zero_conf_peers: Vec<PublicKey>,
    /// The most that all such channels may hold, until they confirm.
    pub max_zero_conf_sat: u64,
    /// These nodes are trusted not to keep their own splices from confirming. With any other, a
    /// channel has no more than [`Limits::max_dust_sat`] pending until the peer's splice is in a block.
    pub splice_peers: Vec<PublicKey>,
    /// For how long the peer's own commitment locks its coins: our time to punish it.
    pub contest_delay_blocks: Option<u16>,
    /// The longest such lock accepted on our own coins.
    pub max_own_delay_blocks: u16,
    /// The most HTLCs pending in each direction.
    pub max_htlcs: Option<u16>,
    /// The share of the capacity that the peer's pending HTLCs may add up to.
    pub max_in_flight_percent: u8,
    /// The smallest HTLC accepted.
    pub min_htlc_msat: u64,
    /// The most that forwarded HTLCs too small to claim on chain may add up to on one channel.
    /// Also the most that a revoked commitment may give to miners beyond its owner's balance.
    pub max_dust_sat: Option<u64>,
    /// The node offers no HTLC and no fee rate that could take a commitment's dust and fee past
    /// this. LND stops a channel that passes 500,000 sat.
    pub max_dust_and_fee_sat: u64,
    /// The most that HTLCs worth less than the fee of claiming them, now or in a spike, may add up
    /// to on one channel in one direction.
    pub max_unclaimable_sat: Option<u64>,
    /// What the whole node may have pending in each direction, however little the wallet holds.
    /// On mainnet that is nothing unless it is set.
    pub max_undefended_sat: Option<u64>,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            min_capacity_sat: MIN_CAPACITY_SAT,
            max_capacity_sat: Amount::MAX_MONEY.to_sat(),
            allow_peers: Vec::new(),
            deny_peers: Vec::new(),
            confirmations: None,
            zero_conf_peers: Vec::new(),
            max_zero_conf_sat: 10_000_000,
            splice_peers: Vec::new(),
            contest_delay_blocks: None,
            max_own_delay_blocks: MAX_CONTEST_DELAY,
            max_htlcs: None,
            max_in_flight_percent: 100,
            min_htlc_msat: 1,
            max_dust_sat: None,
            max_dust_and_fee_sat: 500_000,
            max_unclaimable_sat: None,
            max_undefended_sat: None,
        }
    }
}

impl Limits {
    /// The same terms for channels of every size, as the lab's workloads fix them.
    pub fn uniform() -> Limits {
        Limits {
            confirmations: Some(3),
            contest_delay_blocks: Some(MIN_CONTEST_DELAY),
            max_htlcs: Some(MAX_HTLCS),
            max_dust_sat: Some(500_000),
            max_dust_and_fee_sat: 2_000_000,
            max_unclaimable_sat: Some(Amount::MAX_MONEY.to_sat()),
            max_undefended_sat: Some(Amount::MAX_MONEY.to_sat()),
            ..Limits::default()
        }
    }

    /// What the node may have pending in each direction that its wallet could not claim.
    pub fn undefended(&self) -> Amount {
        Amount::from_sat(self.max_undefended_sat.unwrap_or(1_000_000))
    }

    /// Names the first value that is out of range, and its range.
    pub fn check(&self) -> Result<(), String> {
        fn within(
            key: &str,
            value: Option<impl Into<u64>>,
            min: u64,
            max: u64,
        ) -> Result<(), String> {
            match value.map(Into::into).filter(|value| !(min..=max).contains(value)) {
                Some(value) => Err(format!("{key} must be {min} to {max}, not {value}")),
                None => Ok(()),
            }
        }
        let (all, smallest) = (Amount::MAX_MONEY.to_sat(), self.min_capacity_sat);
        let (shortest, longest) = (MIN_CONTEST_DELAY.into(), MAX_CONTEST_DELAY.into());
        within("min_capacity_sat", Some(smallest), MIN_CAPACITY_SAT, all)?;
        within("max_capacity_sat", Some(self.max_capacity_sat), smallest, all)?;
        within("confirmations", self.confirmations, 1, MAX_CONFIRMATIONS.into())?;
        within("max_zero_conf_sat", Some(self.max_zero_conf_sat), 0, all)?;
        within("contest_delay_blocks", self.contest_delay_blocks, shortest, longest)?;
        within("max_own_delay_blocks", Some(self.max_own_delay_blocks), shortest, u16::MAX.into())?;
        within("max_htlcs", self.max_htlcs, MIN_HTLCS.into(), MAX_HTLCS.into())?;
        within("max_in_flight_percent", Some(self.max_in_flight_percent), 1, 100)?;
        within("min_htlc_msat", Some(self.min_htlc_msat), 1, smallest * 1000)?;
        within("max_dust_sat", self.max_dust_sat, 0, all)?;
        within("max_dust_and_fee_sat", Some(self.max_dust_and_fee_sat), 300_000, all)?;
        within("max_unclaimable_sat", self.max_unclaimable_sat, 0, all)?;
        within("max_undefended_sat", self.max_undefended_sat, 0, all)?;
        match self.deny_peers.iter().find(|peer| self.allow_peers.contains(peer)) {
            Some(peer) => Err(format!("{peer} is in both allow_peers and deny_peers")),
            None => Ok(()),
        }
    }

    /// The keys by which a peer could take more under these limits than under `old`.
    pub fn looser_than(&self, old: &Limits) -> impl Iterator<Item = &'static str> + use<> {
        // Whoever opens a channel, and of whatever size, the others bound what it can lose.
        let Limits {
            min_capacity_sat: _,
            max_capacity_sat: _,
            allow_peers: _,
            deny_peers: _,
            min_htlc_msat: _,
            confirmations: _,
            contest_delay_blocks: _,
            max_htlcs: _,
            max_dust_sat: _,
            max_undefended_sat: _,
            zero_conf_peers,
            max_zero_conf_sat,
            splice_peers,
            max_own_delay_blocks,
            max_in_flight_percent,
            max_dust_and_fee_sat,
            max_unclaimable_sat,
        } = self;
        // The defaults grow with the capacity, so the two ends decide.
        let ends = [Amount::from_sat(MIN_CAPACITY_SAT), Amount::MAX_MONEY];
        let rises =
            |of: fn(&Limits, Amount) -> u64| ends.iter().any(|it| of(self, *it) > of(old, *it));
        let falls =
            |of: fn(&Limits, Amount) -> u64| ends.iter().any(|it| of(self, *it) < of(old, *it));
        // The default follows the fee rate, so only nothing is surely less.
        let more_unclaimable = match (*max_unclaimable_sat, old.max_unclaimable_sat) {
            (Some(new), old) => new > old.unwrap_or(0),
            (None, old) => old.is_some(),
        };
        let grows = |new, old| !BTreeSet::from_iter(new).is_subset(&BTreeSet::from_iter(old));
        let keys = [
            ("confirmations", falls(|it, size| it.confirmations_for(size).into())),
            ("contest_delay_blocks", falls(|it, size| it.contest_delay_for(size).into())),
            ("max_htlcs", rises(|it, size| it.htlcs_for(size).into())),
            ("max_dust_sat", rises(|it, size| it.dust_for(size).0)),
            ("max_undefended_sat", self.undefended() > old.undefended()),
            ("zero_conf_peers", grows(zero_conf_peers, &old.zero_conf_peers)),
            ("splice_peers", grows(splice_peers, &old.splice_peers)),
            ("max_zero_conf_sat", *max_zero_conf_sat > old.max_zero_conf_sat),
            ("max_own_delay_blocks", *max_own_delay_blocks > old.max_own_delay_blocks),
            ("max_in_flight_percent", *max_in_flight_percent > old.max_in_flight_percent),
            ("max_dust_and_fee_sat", *max_dust_and_fee_sat > old.max_dust_and_fee_sat),
            ("max_unclaimable_sat", more_unclaimable),
        ];
        keys.into_iter().filter_map(|(key, is_looser)| is_looser.then_some(key))
    }

    pub(crate) fn admits(&self, peer: NodeId) -> bool {
        let (allowed, denied) = (&self.allow_peers, &self.deny_peers);
        !lists(denied, peer) && (allowed.is_empty() || lists(allowed, peer))
    }

    /// Whether `peer` may open channels that are used before they confirm.
    pub fn trusts(&self, peer: NodeId) -> bool {
        lists(&self.zero_conf_peers, peer)
    }

    pub(crate) fn lets_splice(&self, peer: NodeId) -> bool {
        lists(&self.splice_peers, peer)
    }

    /// Undoing the funding of a large channel must cost more in block rewards than it holds.
    pub(crate) fn confirmations_for(&self, capacity: Amount) -> u32 {
        let scaled = match capacity.to_sat() {
            ..1_000_000 => 3,
            sat => (6 + sat / 300_000_000).min(MAX_CONFIRMATIONS.into()),
        };
        self.confirmations.unwrap_or(scaled as u32)
    }

    /// The blocks for which a peer's commitment locks its coins, in a channel of this size.
    pub fn contest_delay_for(&self, capacity: Amount) -> u16 {
        let scaled = (capacity.to_sat() / 10_000).clamp(288, MAX_CONTEST_DELAY.into());
        self.contest_delay_blocks.unwrap_or(scaled as u16)
    }

    /// A peer can fill the slots both ways, and take any HTLC that is then not worth the commitment's
    /// fee. At 100 sat/vB they add under 5% of the capacity to that fee.
    pub(crate) fn htlcs_for(&self, capacity: Amount) -> u16 {
        self.max_htlcs.unwrap_or((capacity.to_sat() / 200_000).clamp(30, MAX_HTLCS.into()) as u16)
    }

    pub(crate) fn in_flight_for(&self, capacity: Amount) -> Msat {
        Msat(Msat::from(capacity).0 / 100 * u64::from(self.max_in_flight_percent))
    }

    /// What a channel's dust HTLCs may add up to. A balance of ours under the peer's dust limit
    /// goes to miners too, so a limit above the usual takes its excess from the same bound.
    pub fn dust_htlcs_for(&self, terms: &Terms, capacity: Amount) -> Msat {
        let excess = Msat::from(terms.remote.dust_limit).saturating_sub(USUAL_DUST_LIMIT.into());
        let most = self.dust_for(capacity).saturating_sub(excess);
        // Only the funder sends `update_fee`.
        let is_capped = terms.funder == Side::Local && self.max_dust_sat.is_none();
        if is_capped { most.min(DUST_BESIDE_UPDATE) } else { most }
    }

    /// The highest dust limit of a peer's that leaves room for one dust HTLC of any size.
    pub(crate) fn dust_limit_for(&self, capacity: Amount) -> Amount {
        let fitting = (self.dust_for(capacity).floor() + USUAL_DUST_LIMIT) / 2;
        fitting.clamp(USUAL_DUST_LIMIT, MAX_DUST_LIMIT)
    }

    /// [`Limits::max_dust_sat`] for a channel of this size.
    pub fn dust_for(&self, capacity: Amount) -> Msat {
        let scaled = (capacity.to_sat() / 400).clamp(10_000, MAX_USUAL_DUST_SAT);
        Amount::from_sat(self.max_dust_sat.unwrap_or(scaled)).into()
    }
}

fn lists(list: &[PublicKey], peer: NodeId) -> bool {
    list.iter().any(|key| key.serialize() == peer.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_defaults_grow_with_the_channel() {
        let limits = Limits::default();
        for (sat, expected) in [
            (100_000, (3, 288, 30, 10_000)),
            (5_000_000, (6, 500, 30, 12_500)),
            (16_000_000, (6, 1600, 80, 40_000)),
            (25_000_000, (6, 2016, 125, 50_000)),
            (5_000_000_000, (22, 2016, 483, 50_000)),
            (Amount::MAX_MONEY.to_sat(), (144, 2016, 483, 50_000)),
        ] {
            let size = Amount::from_sat(sat);
            let (depth, delay) = (limits.confirmations_for(size), limits.contest_delay_for(size));
            let dust = limits.dust_for(size).floor().to_sat();
            assert_eq!((depth, delay, limits.htlcs_for(size), dust), expected);
        }
    }

    #[test]
    fn full_slots_cost_under_a_twentieth_of_a_channel_in_a_spike() {
        for sat in [6_000_000, 10_000_000, 25_000_000, 100_000_000] {
            let slots = Limits::default().htlcs_for(Amount::from_sat(sat));
            let fee = crate::Feerate(100 * 250).fee(2 * 172 * u64::from(slots));
            assert!(fee.to_sat() < sat / 20, "{fee} of {sat} sat");
        }
    }

    #[test]
    fn a_bad_value_is_refused_by_its_key() {
        assert_eq!((Limits::default().check(), Limits::uniform().check()), (Ok(()), Ok(())));
        let id = crate::Keys::from_seed(&[1; 32]).node_id();
        for (json, key) in [
            (r#"{"min_capacity_sat": 1}"#, "min_capacity_sat"),
            (r#"{"min_capacity_sat": 50000, "max_capacity_sat": 40000}"#, "max_capacity_sat"),
            (r#"{"confirmations": 0}"#, "confirmations"),
            (r#"{"contest_delay_blocks": 6}"#, "contest_delay_blocks"),
            (r#"{"max_htlcs": 484}"#, "max_htlcs"),
            (r#"{"max_in_flight_percent": 101}"#, "max_in_flight_percent"),
            (r#"{"max_dust_sat": 18446744073709551615}"#, "max_dust_sat"),
            (&format!(r#"{{"allow_peers": ["{id}"], "deny_peers": ["{id}"]}}"#), "deny_peers"),
        ] {
            let refusal = serde_json::from_str::<Limits>(json).unwrap().check().unwrap_err();
            assert!(refusal.contains(key), "{refusal}");
        }
    }
}
