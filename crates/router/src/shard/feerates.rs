//! How high the market has been of late, which keeps a dip from lowering commitments' fee rates.

use std::collections::BTreeSet;
use std::mem;
use std::time::Duration;

use lightning::ln::msgs::Ping;
use picket_channel::{Env, Feerate, NodeId, encode};

use super::{Shard, TICK};

pub(super) const PONG: u16 = 19;

/// A rate is remembered for one to two of these. A full mempool's minimum halves in this time.
const PERIOD: Duration = Duration::from_secs(12 * 3600);

pub(super) struct Peak {
    last_period: Feerate,
    this_period: Feerate,
    period_ends: Duration,
}

impl Default for Peak {
    /// A successor does not know what came before it.
    fn default() -> Self {
        Self { last_period: Feerate(u32::MAX), this_period: Feerate::FLOOR, period_ends: PERIOD }
    }
}

impl Peak {
    pub(super) fn rate(&self) -> Feerate {
        self.last_period.max(self.this_period)
    }
}

impl Shard {
    pub(super) fn note_feerate(&mut self) {
        let (wanted, peak) = (self.settings.env(&self.chain).wanted_feerate(), &mut self.peak);
        if !self.chain.is_fresh || !self.chain.has_estimates {
            // The market is unknown, so this time does not count.
            peak.period_ends += TICK;
        } else if self.now.online >= peak.period_ends {
            let period_ends = self.now.online + PERIOD;
            *peak = Peak { last_period: peak.this_period, this_period: wanted, period_ends };
        }
        peak.this_period = peak.this_period.max(wanted);
        self.age_held_feerates();
    }

    /// Dust holds a pressing rise back for a few ticks only.
    fn age_held_feerates(&mut self) {
        let env = Env { peak_feerate: self.peak.rate(), ..self.settings.env(&self.chain) };
        let mut holding = BTreeSet::new();
        for key in &self.deadlines.busy {
            let Some(channel) = self.state.links.get_mut(key).map(|it| &mut it.channel) else {
                continue;
            };
            let session =
                self.peers.contacts.get(&channel.peer()).and_then(|it| it.session.as_ref());
            if channel.age_held_feerate(&env, session.is_some_and(|it| it.awaits_pong)) {
                self.scheduler.touch([*key]);
            } else if channel.is_rise_held() {
                holding.insert(channel.peer());
            }
        }
        for peer in holding {
            if self.session_mut(peer).is_some_and(|it| !mem::replace(&mut it.awaits_pong, true)) {
                self.send_all(peer, [encode(&Ping { ponglen: 1, byteslen: 0 })]);
            }
        }
    }

    /// The peer has read all that went ahead of the ping. The transport passes on only a pong of one byte.
    pub(super) fn take_pong(&mut self, peer: NodeId) {
        self.session_mut(peer).into_iter().for_each(|it| it.awaits_pong = false);
    }
}
