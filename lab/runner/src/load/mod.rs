//! Everything that is drawn from a workload's seed, and the ledger that the draws respect.

pub mod arrivals;
pub mod churn;
pub mod ledger;
pub mod part;
pub mod popularity;
pub mod population;
pub(crate) mod routing;
pub mod seed;
