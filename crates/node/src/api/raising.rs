//! Refuses a raise of a close or a splice that no mempool would take, and names the least rate that one would.

use bitcoin::FeeRate;
use picket_api::Failure;
use picket_channel::{ChannelKey, Feerate, Unfit};
use picket_onchain::Feerates;
use picket_router::Shard;

use super::{Ties, refused};

impl Ties {
    /// A new version must also pay for the child that the node has given the old one.
    pub(super) fn check_raise_of_close(
        &self,
        key: ChannelKey,
        rate: Feerate,
    ) -> Result<(), Failure> {
        let Some(fee) = self.active().chain.with_state(|it| it.fee_of_raised_close(key)) else {
            return Ok(());
        };
        let least = move |shard: &mut Shard| shard.state().link(key)?.channel.least_rate_above(fee);
        match self.on_owner(key, least)?.filter(|least| rate < *least) {
            Some(least) => Err(refused(format!(
                "its close has a child that raises it; pay at least {} sat/vB to replace both, or \
                 use `picket wallet bump`",
                in_sat_per_vb(least.0.into())
            ))),
            None => Ok(()),
        }
    }
}

/// Rounded up to a tenth.
fn in_sat_per_vb(sat_per_kwu: u64) -> f64 {
    sat_per_kwu.div_ceil(25) as f64 / 10.0
}

/// BOLT 2 allows a smaller step than bitcoind asks of a replacement, up to Bitcoin Core 29.
pub(super) fn check_raise_of_splice(
    pending: Option<Feerate>,
    rate: Option<FeeRate>,
) -> Result<(), Unfit> {
    let least = pending.map(|it| u64::from(it.0) + Feerates::LEAST.to_sat_per_kwu());
    match least.zip(rate).filter(|(least, rate)| rate.to_sat_per_kwu() < *least) {
        Some((least, _)) => Err(Unfit(format!(
            "no mempool would take it in place of the pending splice; pay at least {} sat/vB",
            in_sat_per_vb(least)
        ))),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_raise_of_less_than_a_sat_per_vbyte_is_refused_with_the_least_rate() {
        let raise =
            |to| check_raise_of_splice(Some(Feerate(5_000)), Some(FeeRate::from_sat_per_kwu(to)));
        let Unfit(refusal) = raise(5_225).unwrap_err();
        assert!(refusal.ends_with("at least 21.1 sat/vB"), "{refusal}");
        raise(5_275).unwrap();
    }
}
