//! The conditions that anyone may add to a macaroon: LND's, on the time and on the caller's address.

use std::net::IpAddr;
use std::time::{Duration, SystemTime};

use ipnet::IpNet;
use picket_history::clock;
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;

/// `lncli` limits the macaroon of each call to 60 s. Its clock may be a little ahead.
const CALL_TIMEOUT: Duration = Duration::from_secs(90);

#[derive(Clone, Copy)]
enum Condition {
    Before(SystemTime),
    From(IpNet),
}

/// Each caveat's text and its meaning, oldest first.
#[derive(Clone, Default)]
pub struct Caveats(Vec<(String, Condition)>);

fn now() -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(clock::unix_ms())
}

impl Condition {
    fn parse(text: &str) -> Option<Self> {
        Some(match text.split_once(' ')? {
            ("time-before", time) => {
                Self::Before(OffsetDateTime::parse(time, &Rfc3339).ok()?.into())
            }
            ("ipaddr", address) => Self::From(address.parse::<IpAddr>().ok()?.into()),
            ("iprange", range) => Self::From(range.parse().ok()?),
            _ => return None,
        })
    }
}

impl Caveats {
    /// Refuses any caveat that is unknown, as whoever added it meant to forbid something.
    pub fn parse(caveats: &[libmacaroon::Caveat]) -> Result<Self, String> {
        let parse = |caveat: &libmacaroon::Caveat| {
            let own = caveat.as_first_party().ok_or("the macaroon has a third party's caveat")?;
            let text = String::from_utf8_lossy(own.predicate()).into_owned();
            let condition = Condition::parse(&text).ok_or_else(|| {
                let text = String::from_iter(text.chars().take(80));
                format!("the macaroon has the caveat {text:?}, which Picket cannot check")
            })?;
            Ok((text, condition))
        };
        caveats.iter().map(parse).collect::<Result<_, _>>().map(Self)
    }

    pub fn texts(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(|(text, _)| &**text)
    }

    pub fn has_end(&self) -> bool {
        self.0.iter().any(|(_, it)| matches!(it, Condition::Before(_)))
    }

    /// Says which of them does not hold now, for a caller at this address.
    pub fn check(&self, caller: Option<IpAddr>) -> Result<(), String> {
        let now = now();
        self.0.iter().try_for_each(|(text, condition)| match *condition {
            Condition::Before(end) if now >= end => {
                let now = humantime::format_rfc3339_seconds(now);
                Err(format!("the macaroon has expired: it says {text:?}, and it is {now}"))
            }
            Condition::From(range) if !caller.is_some_and(|ip| range.contains(&ip)) => {
                let caller = caller.map_or("elsewhere".into(), |ip| ip.to_string());
                Err(format!("the macaroon is locked to {range}, and the call came from {caller}"))
            }
            _ => Ok(()),
        })
    }

    /// Those that bind a wait of `lncli`'s to its end. That is all but a timeout that `lncli` may
    /// have added for one call, which is short, and is followed by at most a lock to one address.
    pub fn lasting(&self) -> Self {
        let mut caveats = self.0.clone();
        let last = caveats.iter().rposition(|(_, it)| matches!(it, Condition::Before(_)));
        let soon = now() + CALL_TIMEOUT;
        if let Some(last) = last
            && matches!(caveats[last].1, Condition::Before(end) if end <= soon)
            && caveats.len() - last <= 2
            && caveats[last + 1..].iter().all(|(text, _)| text.starts_with("ipaddr "))
        {
            caveats.remove(last);
        }
        Self(caveats)
    }
}
