//! The head: one line of text that names the holder and commits to the whole log.

use std::fmt;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use picket_format::Level;
use serde::{Deserialize, Serialize};

use super::batch::Link;
use crate::{Cause, Epoch, HolderId, Sequence, Stop};

/// The record that every write compares and replaces. In the store it reads:
///
/// ```text
/// v2 epoch=3 holder=host-1/5be1f0c29a7d4e68 seq=9041 from=8200 lease=500 at=61250 hash=…
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The cluster's format level. A program that reads less cannot read the head, and so can
    /// neither follow the log nor write to it.
    pub level: Level,
    /// The fencing token.
    pub epoch: Epoch,
    /// The holder's host.
    pub host: String,
    /// The holder's process.
    pub holder: HolderId,
    /// The last batch, or 0 while there is none.
    pub sequence: Sequence,
    /// The batch at which the last finished checkpoint begins. A load starts there.
    pub start: Sequence,
    /// How long the holder may act after it first sent this head.
    pub lease_ms: u32,
    /// When the holder first sent this head, counted from its takeover. Each renewal raises it.
    pub renewed_ms: u64,
    /// The last link of the batches' hash chain.
    pub hash: Link,
    /// Set once the holder is silent for good, so that nobody need wait for its lease.
    pub released: Option<Release>,
}

/// Why a lease was given up, and to whom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// What the successor records as the takeover's cause.
    pub cause: Cause,
    /// The host that has the first turn.
    pub to: Option<String>,
    /// Set while nobody may take the lease.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stop: Option<Stop>,
}

impl Head {
    /// The lease's length.
    pub fn lease(&self) -> Duration {
        Duration::from_millis(self.lease_ms.into())
    }

    /// The planned stop that the log is in.
    pub fn stop(&self) -> Option<Stop> {
        self.released.as_ref()?.stop
    }

    /// Whether this head was written after `other`, given that both are of one history.
    pub fn is_after(&self, other: &Self) -> bool {
        let rank =
            |it: &Self| (it.epoch, it.sequence, it.renewed_ms, it.released.is_some(), it.level);
        rank(self) > rank(other)
    }

    /// Reads a head. Only the exact text that [`Display`](fmt::Display) writes is accepted,
    /// because the fence compares bytes.
    pub fn parse(value: &[u8]) -> Option<Self> {
        let text = str::from_utf8(value).ok()?;
        let mut fields = text.strip_prefix('v')?.split(' ');
        let level = fields.next()?.parse().ok().filter(|level| *level <= Level::NEWEST)?;
        let mut field = |name: &str| fields.next()?.strip_prefix(name)?.strip_prefix('=');
        let epoch = Epoch(field("epoch")?.parse().ok()?);
        let (host, holder) = field("holder")?.split_once('/')?;
        let head = Self {
            level,
            epoch,
            host: host.to_owned(),
            holder: holder.parse().ok()?,
            sequence: Sequence(field("seq")?.parse().ok()?),
            start: Sequence(field("from")?.parse().ok()?),
            lease_ms: field("lease")?.parse().ok()?,
            renewed_ms: field("at")?.parse().ok()?,
            hash: BASE64.decode(field("hash")?).ok()?.try_into().ok()?,
            released: match field("released").map(str::parse).transpose().ok()? {
                Some(cause @ Cause::Stop) => {
                    let stop = match field("stop") {
                        Some(id) => Some(Stop {
                            id: id.parse().ok()?,
                            is_confirmed: field("confirmed")?.parse().ok()?,
                            ticket: field("ticket").and_then(|ticket| ticket.parse().ok()),
                        }),
                        None => None,
                    };
                    Some(Release { cause, to: None, stop })
                }
                Some(cause) => {
                    Some(Release { cause, to: field("to").map(str::to_owned), stop: None })
                }
                None => None,
            },
        };
        // No real count comes near the limit, and below it no sum can overflow.
        let counts = [head.epoch.0, head.sequence.0, head.start.0, head.renewed_ms];
        (head.start.0 > 0
            && counts.iter().all(|&count| count < 1 << 47)
            && head.to_string() == text)
            .then_some(head)
    }
}

impl fmt::Display for Head {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { level, epoch, host, holder, sequence, start, lease_ms, renewed_ms, .. } = self;
        write!(f, "v{level} epoch={epoch} holder={host}/{holder} seq={sequence} from={start} ")?;
        write!(f, "lease={lease_ms} at={renewed_ms} hash={}", BASE64.encode(self.hash))?;
        if let Some(Release { cause, to, stop }) = &self.released {
            write!(f, " released={cause}")?;
            if let Some(host) = to {
                write!(f, " to={host}")?;
            }
            if let Some(Stop { id, is_confirmed, ticket }) = stop {
                write!(f, " stop={id} confirmed={is_confirmed}")?;
                ticket.iter().try_for_each(|ticket| write!(f, " ticket={ticket}"))?;
            }
        }
        Ok(())
    }
}

/// Whether `name` can stand in a head as a host's name.
pub(crate) fn is_host_name(name: &str) -> bool {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"._:-".contains(&byte);
    (1..=63).contains(&name.len()) && name.bytes().all(allowed)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const STORED: &str = "v1 epoch=3 holder=host-1/5be1f0c29a7d4e68 seq=9041 from=8200 lease=500 \
        at=61250 hash=cBVMpgmTnsBNJv32rGTMZw released=handover to=host-2";

    #[test]
    fn a_stored_head_reads_back() {
        let head = Head::parse(STORED.as_bytes()).unwrap();
        assert_eq!((head.epoch, head.sequence, head.lease_ms), (Epoch(3), Sequence(9041), 500));
        let to = Some("host-2".into());
        assert_eq!(head.released, Some(Release { cause: Cause::Handover, to, stop: None }));
    }

    #[test]
    fn a_stored_stop_reads_back_at_each_step() {
        let stop = |text: &str| {
            Head::parse(STORED.replace("handover to=host-2", text).as_bytes()).unwrap().stop()
        };
        let (id, ticket) = (crate::Receipt([0; 16]).stop(), crate::Ticket([0xab; 16]));
        let stopped = "stop stop=374708fff7719dd5979ec875d56cd228";
        assert_eq!(
            stop(&format!("{stopped} confirmed=false")),
            Some(Stop { id, is_confirmed: false, ticket: None })
        );
        assert_eq!(
            stop(&format!("{stopped} confirmed=true ticket={}", "ab".repeat(16))),
            Some(Stop { id, is_confirmed: true, ticket: Some(ticket) })
        );
        assert_eq!(stop("stop"), None);
    }

    #[test]
    fn a_head_of_a_higher_level_than_this_program_reads_is_refused() {
        let at = |level: u8| Head::parse(STORED.replace("v1", &format!("v{level}")).as_bytes());
        assert_eq!(at(Level::NEWEST.number()).unwrap().level, Level::NEWEST);
        assert_eq!(at(Level::NEWEST.number() + 1), None);
    }

    #[test]
    fn a_mangled_head_is_refused_or_is_exactly_what_the_fence_will_compare() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut accepted = 0;
        for _ in 0..200_000 {
            let mut text = STORED.as_bytes().to_vec();
            let at = rng.random_range(0..text.len());
            let end = text.len().min(at + rng.random_range(0..4));
            let odd = b"0099 =/+-a\xff";
            let junk = vec![odd[rng.random_range(0..odd.len())]; rng.random_range(0..22)];
            text.splice(at..end, junk);
            if let Some(head) = Head::parse(&text) {
                assert_eq!(head.to_string().as_bytes(), text);
                accepted += 1;
            }
        }
        assert!((1_000..100_000).contains(&accepted));
    }
}
