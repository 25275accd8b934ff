//! An anycast address is at all sound hosts at once, so nothing has to move when one is lost.
//!
//! The network chooses where each connection enters. A withdrawal ends no connection, so a host leaves
//! as soon as it is unfit. Nothing waits for its return, so it must first stay fit for a while.

use std::array::from_fn;
use std::time::Duration;

use picket_log::Time;

use crate::HOSTS;

/// A host that comes and goes more often stays out, and its route does not flap.
const REJOINS_AFTER: Duration = Duration::from_secs(3);
/// An operator's test of one host ends by itself.
const ALONE_FOR: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Anycast {
    /// Since when each host has been fit.
    fit_since: [Option<Time>; HOSTS],
    /// The host under test, and until when.
    alone: Option<(usize, Time)>,
}

impl Anycast {
    /// Has only this `host` ask for a while, or else all again.
    pub fn single_out(&mut self, now: Time, host: Option<usize>) {
        self.alone = host.map(|host| (host, now + ALONE_FOR));
    }

    /// Which hosts ask for packets, given those that `asked` until now. If none is `fit`, all do whose
    /// relays answer.
    pub fn decide(
        &mut self,
        now: Time,
        asked: [bool; HOSTS],
        fit: &[usize],
        answering: [bool; HOSTS],
    ) -> [bool; HOSTS] {
        self.fit_since =
            from_fn(|host| fit.contains(&host).then(|| self.fit_since[host].unwrap_or(now)));
        self.alone.take_if(|(host, until)| now >= *until || !fit.contains(host));
        let is_steady = |host: usize| {
            self.fit_since[host].is_some_and(|since| asked[host] || now >= since + REJOINS_AFTER)
        };
        let alone = from_fn(|host| self.alone.is_some_and(|(alone, _)| alone == host));
        let choices = [alone, from_fn(is_steady), from_fn(|host| fit.contains(&host))];
        choices.into_iter().find(|hosts| hosts.contains(&true)).unwrap_or(answering)
    }
}

/// The host by which a connection's packets leave, if they last `entered` at that one: the same if it
/// can be, so that each host's losses are its own. Else the nearest to `own` that asks, or any.
pub(crate) fn exit(
    (entered, own): (usize, usize),
    asking: [bool; HOSTS],
    serves: impl Fn(&usize) -> bool,
) -> Option<usize> {
    let hosts = || [entered].into_iter().chain((0..HOSTS).map(|step| (own + step) % HOSTS));
    hosts().filter(|&host| asking[host]).chain(hosts()).find(serves)
}
