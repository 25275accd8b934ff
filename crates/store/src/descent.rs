//! The node's log says which history a state has, also if 0.5.0 wrote that and recorded no reign.

use picket_consensus::lineage::Descent;
use picket_consensus::{Damage, Image};
use picket_log::keys;
use picket_log::protocol::continues;

/// Judges as an instance does a store by its mark.
pub fn by_log(later: &Image, earlier: &Image) -> Result<Descent, Damage> {
    let range = keys::description();
    let [later, earlier] =
        [later, earlier].map(|it| it.pairs(&range).collect::<Result<Vec<_>, _>>());
    Ok(match continues(&later?, &earlier?) {
        Some(true) => Descent::Direct,
        Some(false) => Descent::Forked,
        None => Descent::Unknown,
    })
}

#[cfg(test)]
mod tests {
    use picket_log::{Epoch, HolderId};

    use super::*;

    /// A store with these takeovers, each an epoch, its holder and the batch before it.
    fn store(takeovers: &[(u64, u8, u64)], sequence: u64) -> Vec<(String, String)> {
        let record = |&(epoch, holder, after): &(u64, u8, u64)| {
            let holder = HolderId([holder; 8]);
            let value = serde_json::json!({
                "version": 1, "epoch": epoch, "host": "host-1", "holder": holder, "after": after,
                "cause": "crash", "at_unix_ms": 0, "memory_survived": true,
            });
            (keys::epoch(Epoch(epoch)), value.to_string())
        };
        let head = takeovers.last().map(|&(epoch, holder, _)| {
            let (holder, rest) =
                (HolderId([holder; 8]), "lease=500 at=1 hash=cBVMpgmTnsBNJv32rGTMZw");
            let text =
                format!("v1 epoch={epoch} holder=host-1/{holder} seq={sequence} from=1 {rest}");
            (keys::HEAD.into(), text)
        });
        takeovers.iter().map(record).chain(head).collect()
    }

    fn judge(later: &[(String, String)], earlier: &[(String, String)]) -> Descent {
        let image = |pairs: &[(String, String)]| {
            Image::founded(0, pairs.iter().cloned().map(|(key, value)| (key, value.into())))
        };
        by_log(&image(later), &image(earlier)).unwrap()
    }

    #[test]
    fn a_state_is_contained_only_if_the_later_log_passes_through_its_head() {
        let own = store(&[(1, 1, 0), (2, 2, 10)], 20);
        for (later, descent) in [
            (store(&[(1, 1, 0), (2, 2, 10)], 20), Descent::Direct),
            (store(&[(1, 1, 0), (2, 2, 10), (3, 3, 20)], 99), Descent::Direct),
            (store(&[(1, 1, 0), (2, 2, 10)], 19), Descent::Forked),
            (store(&[(1, 1, 0), (2, 2, 10), (3, 3, 19)], 99), Descent::Forked),
            (store(&[(1, 1, 0), (2, 9, 10), (3, 3, 50)], 99), Descent::Forked),
            (store(&[(1, 1, 0)], 99), Descent::Forked),
            (store(&[], 0), Descent::Forked),
            (store(&[(3, 3, 20)], 99), Descent::Unknown),
            (vec![(keys::HEAD.into(), "v2".into())], Descent::Unknown),
        ] {
            assert_eq!(judge(&later, &own), descent, "{later:?}");
        }
        assert_eq!(judge(&own, &[]), Descent::Direct);
    }

    #[test]
    fn a_halt_is_not_overwritten() {
        let (later, by) = (store(&[(1, 1, 0)], 20), HolderId([1; 8]));
        let halt = serde_json::json!({ "version": 1, "by": by, "reason": "", "cleared": false });
        let halted = [later.clone(), vec![(keys::halt(by), halt.to_string())]].concat();
        assert_eq!(judge(&later, &halted), Descent::Forked);
        assert_eq!(judge(&halted, &later), Descent::Direct);
    }
}
