//! A host's side: what one tower has, and how it is told the rest.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use picket_channel::{Channel, ChannelKey, CommitmentNumber, Height, Keys};
use picket_config::Config;
use picket_config::tower::Enrolment;
use picket_mesh::Client;
use picket_onchain::Ward;
use picket_onchain::deadlines::FINAL;

use crate::protocol::{
    FORGOTTEN, INVENTORY_PATH, Inventory, Landmark, News, ROUND_PATH, Report, Round, encode,
};

/// A landmark is so far below the tip, where sound chains do not differ for long.
const LANDMARK_DEPTH: usize = 2;
const ANSWER_WITHIN: Duration = Duration::from_secs(10);
/// A worker derives the secrets of so many channels between two turns of forwarding.
const NEW_AT_ONCE: usize = 128;

/// A tower that has said what it has. After any error, open another.
pub struct Link {
    tower: Enrolment,
    client: Client,
    life: u64,
    held: Held,
}

/// Each channel's oldest commitment that a tower has no secret for.
#[derive(Clone)]
pub struct Held(Arc<HashMap<ChannelKey, CommitmentNumber>>);

impl Link {
    /// Calls `tower` as a host of `config`.
    pub async fn open(tower: &Enrolment, config: &Config) -> Result<Link> {
        let client = Client::with_tls(tower.tls(config)?);
        let answer = client.get_unless_silent(tower.endpoint(), INVENTORY_PATH, ANSWER_WITHIN);
        let Inventory { life, pay_to, channels } =
            postcard::from_bytes(&answer.await?).context("its answer cannot be read")?;
        ensure!(pay_to == tower.pay_to, "it pays another address than it was enrolled with");
        let held = Held(Arc::new(channels.into_iter().collect()));
        Ok(Link { tower: tower.clone(), client, life, held })
    }

    /// What it has now. Drop it before [`Link::tell`], which would otherwise copy it.
    pub fn held(&self) -> Held {
        self.held.clone()
    }

    /// Returns once `news` is on its disk. It then has all that was known `as_of` then, if that is given.
    /// It reports a fault while its chain has another block in place of the last `landmark`.
    pub async fn tell(
        &mut self,
        news: Vec<News>,
        as_of: Option<Instant>,
        landmark: Option<Landmark>,
    ) -> Result<Report> {
        let round = Round { life: self.life, news, age: as_of.map(|it| it.elapsed()) };
        let body = encode(&(&round, landmark));
        let sent = self.client.post(self.tower.endpoint(), ROUND_PATH, body, ANSWER_WITHIN);
        let report = postcard::from_bytes(&sent.await?).context("its answer cannot be read")?;
        for news in round.news {
            let held = Arc::make_mut(&mut self.held.0);
            match news {
                News::Channel(ward, _) => held.insert(ward.key, ward.revocations.next()),
                News::Revoked(key, revocations) => held.insert(key, revocations.next()),
                News::Ended(_) => None,
            };
        }
        Ok(report)
    }
}

impl Held {
    /// The channels that it has not forgotten.
    pub fn keys(&self) -> impl Iterator<Item = ChannelKey> {
        self.0.iter().filter(|(_, next)| **next != FORGOTTEN).map(|(key, _)| *key)
    }

    /// What it lacks of `channels`, and whether that is all. A channel that has revoked nothing needs no tower.
    /// Pass the news through [`News::date`].
    pub fn lacks<'a>(
        &self,
        channels: impl Iterator<Item = &'a Channel>,
        keys: &Keys,
    ) -> (Vec<News>, bool) {
        let (mut news, mut unknown) = (Vec::new(), 0);
        for channel in channels {
            let (key, revocations) = (channel.key(), channel.revocations());
            match self.0.get(&key) {
                held if revocations.next() <= *held.unwrap_or(&CommitmentNumber(0)) => {}
                Some(_) => news.push(News::Revoked(key, revocations.clone())),
                None => {
                    unknown += 1;
                    let ward = || News::Channel(Ward::of(channel, keys).into(), Height(0));
                    news.extend((unknown <= NEW_AT_ONCE).then(ward));
                }
            }
        }
        (news, unknown <= NEW_AT_ONCE)
    }
}

/// The landmark of the hosts' `chain`.
pub fn landmark(chain: &picket_chain::State) -> Option<Landmark> {
    chain.recent_blocks().into_iter().nth_back(LANDMARK_DEPTH)
}

impl News {
    /// Leaves out each channel's secrets from the one that is `uncommitted` on.
    pub fn withhold(&mut self, uncommitted: &HashMap<ChannelKey, CommitmentNumber>) {
        let (key, revocations) = match self {
            News::Channel(ward, _) => (ward.key, &mut ward.revocations),
            News::Revoked(key, revocations) => (*key, revocations),
            News::Ended(_) => return,
        };
        if let Some(first) = uncommitted.get(&key) {
            *revocations = revocations.before(*first);
        }
    }

    /// Says from which block a new channel is to be looked for, by what the hosts have seen of the `chain`.
    pub fn date(&mut self, chain: &picket_chain::State) {
        let News::Channel(ward, since) = self else { return };
        let closed = chain.trail(ward.key).filter(|it| ward.is_commitment(&it.tx));
        let seen = closed.map(|it| it.height).or(chain.tip().map(|(height, _)| height));
        // The tower's bitcoind may be on another branch.
        *since = Height(seen.map_or(0, |it| it.0.saturating_sub(FINAL)));
    }
}
