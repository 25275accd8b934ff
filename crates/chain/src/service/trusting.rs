//! Looks for peers' zero-conf fundings in the mempools, to learn [their coins](crate::trusted).

use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use super::Running;
use crate::node::Command;
use crate::state::{Record, spent_by};
use crate::trusted::Trusted;

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// When the last look began, and its thread if it needed one.
pub(super) type Look = Option<(Instant, Option<JoinHandle<()>>)>;

impl Running {
    pub(super) fn look_for_trusted(&mut self) {
        let is_due = self.look.as_ref().is_none_or(|(at, thread)| {
            at.elapsed() >= LOOK_EVERY && thread.as_ref().is_none_or(JoinHandle::is_finished)
        });
        if !is_due {
            return;
        }
        let unseen = self.fundings.unseen_on_trust(&self.journal.state());
        let (sources, commands) = (self.follower.answering(), self.commands.clone());
        let is_any = !unseen.is_empty();
        let look = move || {
            for (key, txid) in unseen {
                let Some(tx) = sources.sources().iter().find_map(|it| it.unconfirmed(txid).ok())
                else {
                    continue;
                };
                let trusted = Trusted { txid, coins: spent_by(&tx), ended: None };
                let log = move |service: &mut Running| {
                    if service.fundings.contains(key)
                        && !service.journal.state().knows_coins_of(key)
                    {
                        service.journal.record(Record::Trusted(key, trusted));
                    }
                };
                commands.send(Command::Job(Box::new(log))).ok();
            }
        };
        self.look = Some((Instant::now(), is_any.then(|| std::thread::spawn(look))));
    }
}
