//! Channels that a node with another seed takes on from their parts.

use bitcoin::hashes::Hash;
use bitcoin::{PubkeyHash, ScriptBuf, WPubkeyHash};
use lightning::ln::msgs::Shutdown;
use picket_channel::*;

use crate::closing::{our_close, roles, start_close, their_close};
use crate::network::{ACCEPTED, LINKS, Network, Status};

fn pay_both_ways(network: &mut Network) {
    let paid = LINKS.map(|from| network.pay(from, Msat(9_000_123)));
    network.finish();
    assert_eq!(paid.map(|hash| network.status(hash)), [Status::Paid; 2]);
}

fn keys_for(network: &Network, seed: u8) -> Keys {
    let old = &network.hub.settings.keys;
    let channels = LINKS.map(|link| network.channel(link));
    let secrets = channels.map(|it| (it.funding().outpoint, old.channel(it.key())));
    Keys::from_seed(&[seed; 32]).with_imported(old.node_secret(), secrets.into())
}

/// A hub that has forwarded, and then moved with `change` to each channel's parts.
fn moved(change: impl Fn(&mut Parts)) -> Network {
    let mut network = Network::new();
    pay_both_ways(&mut network);
    let keys = keys_for(&network, 10);
    for end in &mut network.hub.ends {
        let mut parts = end.channel.parts().unwrap();
        change(&mut parts);
        end.channel = Channel::imported(&keys, parts).unwrap();
        end.checkpoint();
    }
    network.hub.settings.keys = keys;
    network.take_over(true);
    network.finish();
    network
}

#[test]
fn an_imported_channel_pays_and_can_punish_states_from_before() {
    let mut network = moved(|_| ());
    assert!(LINKS.iter().all(|&link| network.channel(link).first_worth() == network.ledger(link)));
    pay_both_ways(&mut network);
    network.assert_settled();
}

#[test]
fn a_close_pays_the_script_that_we_promised() {
    let promised = ScriptBuf::new_p2wpkh(&WPubkeyHash::hash(b"cold"));
    for (link, by) in roles() {
        let mut network = moved(|parts| parts.terms.local.upfront_script = Some(promised.clone()));
        start_close(&mut network, link, by);
        network.finish();
        let close = our_close(&network, link).unwrap();
        assert!(close.output.iter().any(|output| output.script_pubkey == promised));
        assert_eq!(their_close(&network, link), Some(close));
    }
}

#[test]
fn the_peer_may_close_to_a_legacy_script_that_it_promised() {
    let scriptpubkey = ScriptBuf::new_p2pkh(&PubkeyHash::hash(b"old"));
    let mut network = moved(|parts| parts.terms.remote.upfront_script = Some(scriptpubkey.clone()));
    let channel_id = network.channel(ACCEPTED).id().into();
    let shutdown = decode(&encode(&Shutdown { channel_id, scriptpubkey })).unwrap();
    network.hub.receive(ACCEPTED, shutdown).unwrap();
    assert!(network.channel(ACCEPTED).may_have_agreed_close());
}

#[test]
fn a_channel_whose_secrets_were_not_imported_is_refused() {
    let network = Network::new();
    let parts = network.channel(ACCEPTED).parts().unwrap();
    let refusal = Channel::imported(&network.hub.settings.keys, parts).unwrap_err();
    assert!(refusal.to_string().contains("export the keys again"), "{refusal}");
}

/// The log holds both, so a change to either would leave every imported channel without its keys.
#[test]
fn the_names_of_imported_keys_never_change() {
    let (old, funding) = (Keys::from_seed(&[1; 32]), bitcoin::OutPoint::null());
    let secrets = [(funding, old.channel(ChannelKey(0)))];
    let keys = Keys::from_seed(&[2; 32]).with_imported(old.node_secret(), secrets.into());
    let names =
        (keys.imported_key(funding).unwrap().0, hex::encode(keys.imported_digest().unwrap()));
    let digest = "0a2ab5937a7214deee6579c86c926482156c83852819870f9dab7bfa16fa0c77";
    assert_eq!(names, (14034744103064134531, digest.into()));
    assert_eq!(
        keys.channel(ChannelKey(7)).funding,
        Keys::from_seed(&[2; 32]).channel(ChannelKey(7)).funding
    );
}
