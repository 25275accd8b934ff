//! What an opening needs of the wallet and the spending policy, before any peer is asked.

use picket_api::Failure;
use picket_router::OpenRequest;

use super::{Ties, refused};

impl Ties {
    /// Checks the close addresses, and sizes a channel that takes the most that the wallet can spare.
    pub(super) fn prepare(&self, requests: &mut [OpenRequest]) -> Result<(), Failure> {
        self.ensure_live()?;
        let (chain, is_alone) = (&self.active().chain, requests.len() == 1);
        for OpenRequest { proposal, choices, .. } in requests {
            choices.outlay.is_zero_conf = proposal.zero_conf;
            if let Some(to) = &choices.terms.close_script {
                chain.with_state(|it| it.outside().check_payee(to)).map_err(refused)?;
                self.check_payee(to)?;
            }
            if choices.takes_most && !is_alone {
                return Err(refused("a channel of the most that can be spared must open alone"));
            } else if choices.takes_most {
                let (most, outlay) =
                    chain.largest_channel(choices.outlay.clone()).map_err(refused)?;
                (proposal.capacity, choices.outlay_of_most) = (most, Some(outlay));
            }
        }
        Ok(())
    }
}
