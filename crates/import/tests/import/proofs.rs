//! What LND's own exports give, and what forbids an import.

use std::collections::BTreeSet;

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::constants::ChainHash;
use bitcoin::{Amount, Transaction, TxOut};
use picket_channel::commitment::{ANCHOR, RevokedCommitment, to_remote_script};
use picket_import::fixture::{self, Record};
use picket_import::{Census, Destination, Export, Past, proto, prove_funding};
use tempfile::NamedTempFile;

use crate::{CHAIN, Move, SEED, destination};

fn refusal(change: impl FnOnce(&mut Move)) -> String {
    let mut hub = Move::of_hub();
    change(&mut hub);
    format!("{:#}", hub.prove().unwrap_err())
}

/// With the exporter's own bytes and signatures.
#[test]
fn both_ends_of_each_channel_prove_and_mirror_each_other() {
    let to = Destination::new(&[1; 32], "fixture", ChainHash::REGTEST);
    let [hub, a, b] = ["hub", "a", "b"].map(|node| {
        let (file, keys) = (NamedTempFile::new().unwrap(), fixture::keys(node, &SEED, &to));
        std::fs::write(&file, fixture::seal(&fixture::bytes(&format!("{node}.state")), &to))
            .unwrap();
        let export = Export::open(file.path(), &to, &keys).unwrap();
        assert!(export.history().map(Result::unwrap).count() > 0);
        let census = Census::read(&fixture::path(&format!("{node}.census"))).unwrap();
        export.prove(&census, u32::MAX).unwrap()
    });
    assert!(hub.peers.iter().all(|it| !it.1.is_empty()));
    for proved in &hub.channels {
        let mut others = a.channels.iter().chain(&b.channels).map(|it| &it.channel);
        let (ours, terms) = (&proved.channel, proved.channel.terms());
        let theirs = others.find(|it| it.id() == ours.id()).unwrap();
        assert_eq!((&terms.local, &terms.remote), (&theirs.terms().remote, &theirs.terms().local));
        assert_eq!(ours.balances().local, theirs.balances().remote);
        assert_eq!(ours.counters().incoming_htlcs, theirs.counters().outgoing_htlcs);
        assert_eq!(ours.announcement().is_some(), terms.public);
        assert!(proved.update.is_some());
    }
}

/// LND's SQL tables give its addresses back by type, and not as they were signed.
#[test]
fn the_nodes_own_announcement_need_not_verify_and_a_zero_conf_channel_stays_one() {
    let mut hub = Move::of_hub();
    for record in &mut hub.state {
        match record {
            fixture::Record::Node(node) => *node.announcement.last_mut().unwrap() ^= 1,
            fixture::Record::Channel(channel) => channel.terms.as_mut().unwrap().minimum_depth = 0,
            _ => {}
        }
    }
    for channel in hub.prove().unwrap().0.channels.iter().map(|it| &it.channel) {
        assert!(channel.terms().is_zero_conf() && channel.on_trust().to_sat() == 0);
    }
}

#[test]
fn the_history_gives_every_script_of_a_real_cheat() {
    let (proved, past) = Move::of_hub().prove().unwrap();
    let keys = fixture::keys("hub", &SEED, &destination());
    let cheats = CHAIN["revoked"].as_array().unwrap().iter();
    let cheats =
        cheats.map(|it| deserialize_hex::<Transaction>(it["transaction"].as_str().unwrap()));
    let mut most_outputs = 0;
    for cheat in cheats.map(Result::unwrap) {
        let mut channels = proved.channels.iter().map(|it| &it.channel);
        let channel =
            channels.find(|it| it.funding().outpoint == cheat.input[0].previous_output).unwrap();
        let (terms, funding) = (channel.terms(), channel.funding());
        let keyring = terms.imported_keyring(funding, &keys).unwrap();
        let number = terms.commitment_number(&cheat).unwrap();
        let built = RevokedCommitment::new(
            terms,
            &keyring,
            number,
            &channel.revocation_secret(number).unwrap(),
        );
        let rows = past.iter().flat_map(|it| match it {
            Past::Revoked(it) if it.key == channel.key() => &it.htlcs[..],
            _ => &[],
        });
        let scripts = rows.filter(|it| it.is_in(number)).map(|it| built.htlc_script(it));
        let scripts =
            scripts.chain([built.to_local_script(), to_remote_script(&terms.local.keys.payment)]);
        let scripts = BTreeSet::from_iter(scripts.map(|it| it.to_p2wsh()));
        assert!(
            cheat.output.iter().all(|it| it.value == ANCHOR || scripts.contains(&it.script_pubkey))
        );
        most_outputs = most_outputs.max(cheat.output.len());
    }
    assert!(most_outputs > 4);
}

#[test]
fn the_history_bounds_what_a_real_cheat_gives_to_miners() {
    let (proved, past) = Move::of_hub().prove().unwrap();
    for cheat in CHAIN["revoked"].as_array().unwrap() {
        let cheat: Transaction = deserialize_hex(cheat["transaction"].as_str().unwrap()).unwrap();
        let mut fundings = proved.channels.iter().map(|it| it.channel.funding());
        let funding = fundings.find(|it| it.outpoint == cheat.input[0].previous_output).unwrap();
        let paid = cheat.output.iter().map(|it| it.value).filter(|it| *it != ANCHOR);
        let burnt = funding.capacity - paid.sum();
        let bounds = past.iter().filter_map(|it| match it {
            Past::Revoked(it) if it.funding == funding.outpoint => {
                Some(funding.capacity - it.least_payout?.floor())
            }
            _ => None,
        });
        let bound = bounds.max().unwrap();
        assert!((burnt..burnt * 2).contains(&bound), "{bound} for {burnt}");
    }
}

#[test]
fn an_old_export_is_refused_even_with_the_new_stamp() {
    let old = fixture::records("hub.old.state", &destination());
    assert!(refusal(|hub| hub.state = old.clone()).contains("lacks its stamp"));
    let restamped = refusal(|hub| drop(hub.state.splice(1.., old[1..].to_vec())));
    assert!(restamped.contains("so the database is an old copy"), "{restamped}");
}

#[test]
fn every_problem_is_named_at_once_and_as_plain_text() {
    let said = refusal(|hub| {
        hub.channels().take(2).for_each(|it| it.balance_msat += 1);
        let (subject, reason) = ("channel ab:0".into(), "it has\u{1b}[2J\npending HTLCs".into());
        let after_channels = 1 + hub.channels().count();
        hub.state.insert(after_channels, Record::Obstacle(proto::Obstacle { subject, reason }));
    });
    assert_eq!(said.lines().filter(|line| line.starts_with("  channel ")).count(), 3, "{said}");
    assert!(said.ends_with("channel ab:0: it has [2J pending HTLCs"), "{said}");
}

#[test]
fn the_channels_must_be_the_censuss_each_once_and_with_ids_of_their_own() {
    type Change = fn(&mut Move);
    let changes: [(Change, &str); 5] = [
        (|hub| drop(hub.state.remove(1)), "the export lacks it"),
        (|hub| drop(hub.census.channels.pop()), "the census lacks it"),
        (|hub| hub.keys.truncate(2), "export the keys again"),
        (|hub| hub.state.insert(1, hub.state[1].clone()), "twice"),
        (|hub| hub.channels().for_each(|it| it.aliases.push(7)), "has its id 0x0x7 too"),
    ];
    for (change, expected) in changes {
        assert!(refusal(change).contains(expected), "{}", refusal(change));
    }
}

#[test]
fn a_funding_must_be_unspent_and_as_agreed() {
    let channel = Move::of_hub().prove().unwrap().0.channels.remove(0).channel;
    let (txid, output) = (Some(channel.funding().outpoint.txid), channel.funding().output());
    let short = TxOut { value: output.value - Amount::ONE_SAT, ..output };
    assert!(prove_funding(&channel, txid, None).unwrap_err().reason.contains("is spent"));
    assert!(prove_funding(&channel, txid, Some(&short)).unwrap_err().reason.contains("amount"));
}
