//! The sources that do not agree with the node's chain: what is read of theirs, how far it is
//! believed, and what the operator is told.

use std::time::{Duration, Instant};

use anyhow::anyhow;
use picket_channel::Height;

use super::Follower;
use super::lead::{Lead, Sieve};
use crate::outlook::Agreed;
use crate::source::{Job, NEAR, Reading, Recent, Source, agreed, hash_at, most_of};

/// Sources hear of a block at different moments, and it is not worth fetching twice.
const READ_AFTER: Duration = Duration::from_secs(1);
const NAMED_AFTER: Duration = Duration::from_secs(3);
/// Less is no more than a dropped connection.
const SILENT_AFTER: Duration = Duration::from_secs(2);

/// How one source differs from the node's chain.
#[derive(Default)]
pub(super) struct Dissent {
    since: Option<Instant>,
    lead: Option<Lead>,
}

impl Follower {
    /// Reads on in the blocks that only some sources have. Call it when `recent` has all the agreed ones.
    pub fn read_leads(&mut self, recent: &Recent, sieve: Sieve) {
        let (readings, configured) = (self.readings(), self.sources.len());
        let can_agree = readings.iter().flatten().count() >= most_of(configured);
        let tips = Vec::from_iter(readings.iter().flatten().map(|it| it.info.bestblockhash));
        let agreed_tip = agreed(configured, &tips).copied();
        let &(Height(tip), _) = recent.back().expect("the node has a tip");
        for ((source, reading), dissent) in
            self.sources.iter().zip(readings).zip(&mut self.dissents)
        {
            dissent.lead.take_if(|lead| !lead.trim(recent));
            let Some(reading) = reading.filter(|_| configured > 1) else { continue };
            let (height, hash) = (reading.info.blocks, reading.info.bestblockhash);
            let is_on_ours = hash_at(recent, Height(height)) == Some(hash);
            if is_on_ours {
                dissent.lead = None;
                source.rpc.note(Job::Lead, &Ok(()));
            }
            if is_on_ours && height + NEAR >= tip {
                dissent.since = None;
                source.rpc.note(Job::Agreement, &Ok(()));
                continue;
            }
            let lasted = dissent.since.get_or_insert_with(Instant::now).elapsed();
            if lasted >= NAMED_AFTER && agreed_tip != Some(hash) {
                let (url, most) = (source.rpc.url(), most_of(configured));
                let fault = match is_on_ours {
                    true => anyhow!("{url} is behind the other chain sources"),
                    false => anyhow!(
                        "{url} has blocks that too few other chain sources have: \
                         a block counts once {most} of the {configured} agree on it"
                    ),
                };
                source.rpc.note::<()>(Job::Agreement, &Err(fault));
            }
            if !is_on_ours && dissent.lead.is_none() && (lasted >= READ_AFTER || !can_agree) {
                dissent.lead = Lead::new(recent, &reading, &self.headers);
            }
            dissent.lead.take_if(|lead| !lead.advance(source, &reading, sieve));
        }
    }

    /// Whether the sources do not agree that the chain ends with `tip`, and one that has not failed to
    /// give its later blocks has some that were not read, or that may be about to count.
    pub fn has_unread_lead(&self, agreed @ Agreed(Height(tip), hash): Agreed) -> bool {
        let is_open = self.proven_lead(agreed).is_none() && self.sources.iter().any(may_yet_answer);
        let is_unread = |(source, dissent): (&Source, &Dissent)| {
            let read =
                dissent.lead.as_ref().filter(|_| !is_open).map_or(tip, |it| it.tip().0.0.max(tip));
            source.reading().is_some_and(|it| it.info.blocks > read) && !source.fails_at(Job::Lead)
        };
        !self.ends_with(hash) && self.sources.iter().zip(&self.dissents).any(is_unread)
    }

    /// Each source's blocks that are not agreed.
    pub fn leads(&self) -> impl Iterator<Item = &Lead> {
        self.dissents.iter().filter_map(|it| it.lead.as_ref())
    }

    /// The longest lead past `tip` that deadlines go by. It needs real work. Where work is free, it
    /// needs that no other source can speak against it.
    pub fn proven_lead(&self, Agreed(tip, _): Agreed) -> Option<&Lead> {
        let is_unopposed = |own: usize, lead: &Lead| {
            self.sources.iter().enumerate().all(|(at, it)| at == own || !opposes(it, lead))
        };
        let proven = self.dissents.iter().enumerate().filter_map(|(own, dissent)| {
            let lead = dissent.lead.as_ref().filter(|lead| lead.tip().0 > tip)?;
            (lead.is_real_work() || is_unopposed(own, lead)).then_some(lead)
        });
        proven.max_by_key(|lead| lead.tip().0)
    }
}

fn opposes(source: &Source, lead: &Lead) -> bool {
    let (Height(height), _) = lead.tip();
    let is_open_to_it = |it: &Reading| it.info.headers >= height && !it.is_synced;
    match source.reading() {
        Some(it) => lead.differs_from(&it) || it.info.blocks < height && !is_open_to_it(&it),
        None => may_yet_answer(source),
    }
}

/// Whether its silence may be no more than a dropped connection, of a source that is in sync.
fn may_yet_answer(source: &Source) -> bool {
    source.reading().is_none()
        && !source.was_behind()
        && (source.fault().is_none() || source.last_good().elapsed() < SILENT_AFTER)
}
