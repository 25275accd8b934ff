//! An HTLC keeps its deadline, whatever kind of close is under way, until a spend of the funding confirms.

use bitcoin::hashes::Hash;
use bitcoin::{ScriptBuf, WPubkeyHash, WitnessProgram, WitnessVersion};
use picket_channel::*;
use picket_onchain::Finding;
use picket_onchain::deadlines::GRACE;

use crate::doubt::restart_in_doubt;
use crate::fixture::*;

const CLOSING_SIGNED: u16 = 39;
const CLOSING_COMPLETE: u16 = 40;
const CLOSING_SIG: u16 = 41;
const REVOKE_AND_ACK: u16 = 133;

/// The receiver holds a forward. Returns its deadline too.
fn holding(is_simple: bool) -> (Fixture, Height) {
    let mut node = if is_simple { crate::simple_close::node() } else { Fixture::new() };
    node.peers[RECEIVER].holds = true;
    node.pay(Payment::new(2));
    node.settle();
    let deadline = node.channel(RECEIVER).outgoing().next().unwrap().expiry.plus(GRACE);
    (node, deadline)
}

/// It fails that forward, keeps the commitment that has it, and offers a close.
pub fn close_without_revoking(node: &mut Fixture, peer: usize) {
    node.as_peer(peer, |channel, env, effects| {
        channel.shutdown(env, effects);
        let held = channel.incoming().filter(|it| it.is_locked_in() && !it.is_settled());
        for id in Vec::from_iter(held.map(|it| it.id)) {
            channel.settle(id, Outcome::Failed(FailureCode::TemporaryNodeFailure.into()), effects);
        }
    });
    node.settle_losing(peer, &[REVOKE_AND_ACK]);
}

fn reach(node: &mut Fixture, tip: Height) -> Option<Closure> {
    node.turn(RECEIVER, |shard| shard.set_chain(view(tip, true)));
    node.channel(RECEIVER).closure().cloned()
}

fn find(node: &mut Fixture, finding: Finding) {
    let key = node.key(RECEIVER);
    node.turn(RECEIVER, |shard| shard.handle_finding(key, finding));
}

pub fn has_signed_a_close(node: &Fixture, peer: usize) -> bool {
    [CLOSING_SIGNED, CLOSING_COMPLETE, CLOSING_SIG]
        .iter()
        .any(|it| !node.heard(peer, *it).is_empty())
}

pub fn to_outside() -> CloseOrder {
    let script = ScriptBuf::new_p2wpkh(&WPubkeyHash::from_byte_array([9; 20]));
    CloseOrder { script: Some(script), feerate: None }
}

#[test]
fn an_agreed_close_that_has_not_confirmed_is_forced_at_an_htlcs_deadline() {
    let (mut node, deadline) = holding(false);
    close_without_revoking(&mut node, RECEIVER);
    node.take_over();
    assert!(matches!(reach(&mut node, Height(deadline.0 - 1)), Some(Closure::Cooperative(_))));
    assert_eq!(reach(&mut node, deadline), Some(Closure::Forced));
}

/// Its fee and its lock time are the peer's to choose, so miners may take what our sources refuse.
#[test]
fn no_simple_close_is_signed_ahead_of_a_revocation() {
    let (mut node, deadline) = holding(true);
    close_without_revoking(&mut node, RECEIVER);
    assert!(!has_signed_a_close(&node, RECEIVER));
    assert_eq!(reach(&mut node, deadline), Some(Closure::Forced));
}

#[test]
fn one_that_has_confirmed_is_forced_only_if_its_block_is_undone() {
    let (mut node, deadline) = holding(false);
    close_without_revoking(&mut node, RECEIVER);
    find(&mut node, Finding::Closed(Some(Default::default())));
    assert!(matches!(reach(&mut node, deadline), Some(Closure::Cooperative(_))));
    find(&mut node, Finding::Closed(None));
    assert_eq!(node.channel(RECEIVER).closure(), Some(&Closure::Forced));
}

#[test]
fn one_in_doubt_raises_the_alert_and_is_forced_once_it_is_vouched_for() {
    let (mut node, deadline) = holding(false);
    let key = node.key(RECEIVER);
    find(&mut node, Finding::Spent);
    restart_in_doubt(&mut node);
    reach(&mut node, deadline);
    find(&mut node, Finding::Unspent);
    assert_eq!(node.channel(RECEIVER).closure(), Some(&Closure::OnChain));
    assert_eq!(Vec::from_iter(node.shards[RECEIVER].blocked_closes()), [key]);
    node.turn(RECEIVER, |shard| shard.vouch(key).unwrap());
    find(&mut node, Finding::Unspent);
    assert_eq!(node.channel(RECEIVER).closure(), Some(&Closure::Forced));
}

#[test]
fn a_false_claim_and_a_false_block_hold_a_close_back_only_until_the_deadline() {
    let (mut node, deadline) = holding(false);
    node.hang_up(RECEIVER);
    node.connect(RECEIVER);
    let (mut claim, peer) = (
        node.peers[RECEIVER].channel.as_ref().unwrap().reestablish(),
        node.channel(RECEIVER).peer(),
    );
    claim.next_local_commitment_number += 5;
    node.turn(RECEIVER, |shard| shard.handle_message(peer, &encode(&claim)));
    assert!(node.channel(RECEIVER).is_stopped());
    find(&mut node, Finding::Spent);
    for (tip, closure) in [(Height(deadline.0 - 1), Closure::OnChain), (deadline, Closure::Forced)]
    {
        assert_eq!(reach(&mut node, tip), Some(Closure::OnChain), "the block may be true");
        find(&mut node, Finding::Unspent);
        assert_eq!(node.channel(RECEIVER).closure(), Some(&closure));
    }
}

#[test]
fn no_close_is_signed_ahead_of_a_revocation_unless_a_child_of_ours_could_hurry_it() {
    let future = WitnessProgram::new(WitnessVersion::V2, &[1; 40]).unwrap();
    let odd = CloseOrder { script: Some(ScriptBuf::new_witness_program(&future)), feerate: None };
    for (is_simple, is_ours) in [(false, true), (true, true), (false, false), (true, false)] {
        let (mut node, _) = holding(is_simple);
        let key = node.key(RECEIVER);
        match is_ours {
            true => {
                node.turn(RECEIVER, |it| it.close_as_ordered(key, &to_outside()).unwrap().unwrap())
            }
            false => node.as_peer(RECEIVER, |it, env, fx| it.shutdown_as(&odd, env, fx).unwrap()),
        }
        node.settle();
        close_without_revoking(&mut node, RECEIVER);
        assert!(!has_signed_a_close(&node, RECEIVER), "{is_simple} {is_ours}");
    }
}
