//! Channels that the node funds.

use picket_peers::{ChannelIndex, Direction, Event, PeerIndex, Presence};
use picket_simchain::Sender;

use crate::books::DEPOSIT;
use crate::closes::withhold;
use crate::stage::{Stage, with_fee, with_peers};

const CAPACITY: u64 = 3_000_000;
const OPEN_CHANNEL: u16 = 32;
pub const ACCEPT_CHANNEL: u16 = 33;
pub const FUNDING_CREATED: u16 = 34;
pub const FUNDING_SIGNED: u16 = 35;

fn try_open(stage: &Stage, peer: usize, sat: u64) -> Result<String, String> {
    let (id, address) = stage.swarm.identity(PeerIndex(peer));
    stage.try_picket(&["open", &format!("{id}@{}", address.unwrap()), &sat.to_string()])
}

pub fn wait_until_wallet_is_whole(stage: &Stage) {
    stage.pay(0, 1, 10_000);
    stage.eventually("the coin to be free", || {
        let wallet: serde_json::Value =
            serde_json::from_str(&stage.try_picket(&["wallet", "--json"]).ok()?).unwrap();
        let text = wallet.to_string();
        text.contains(&format!("\"confirmed_sat\":{DEPOSIT}")).then_some(())
    });
}

/// Opens a channel to `peer`, with a takeover at each step, and returns its index.
fn open(stage: &Stage, peer: usize) -> usize {
    let index = stage.swarm.channels().len();
    stage.pay(0, 1, 10_000);
    try_open(stage, peer, CAPACITY).unwrap();
    stage.take_over();
    stage.eventually("the funding transaction", || stage.chain.mempool().unwrap().pop());
    let ready = stage.eventually("the channel", || {
        stage.take_over();
        stage.mine(2);
        stage.pay(0, 1, 10_000);
        let mut events = stage.history().into_iter().map(|seen| seen.event);
        events.find_map(|event| match event {
            Event::ChannelReady(ChannelIndex(ready)) if ready >= index => Some(ready),
            _ => None,
        })
    });
    stage.pay(0, ready, 50_000);
    ready
}

#[test]
fn a_takeover_at_any_message_of_an_opening_spends_nothing() {
    with_peers(2, |stage| {
        let cuts = [
            (Direction::FromNode, OPEN_CHANNEL),
            (Direction::ToNode, ACCEPT_CHANNEL),
            (Direction::FromNode, FUNDING_CREATED),
            (Direction::ToNode, FUNDING_SIGNED),
        ];
        for cut in cuts {
            wait_until_wallet_is_whole(stage);
            std::thread::scope(|threads| {
                let mut command = None;
                withhold(stage, 1, cut, || {
                    command = Some(threads.spawn(|| try_open(stage, 1, CAPACITY)))
                });
                stage.take_over();
                command.unwrap().join().unwrap().unwrap_err();
            });
        }
        wait_until_wallet_is_whole(stage);
        assert!(try_open(stage, 1, DEPOSIT + 1).unwrap_err().contains("more than the wallet"));
        assert!(stage.chain.broadcasts().unwrap().iter().all(|sent| sent.from == Sender::Lab));
    });
}

#[test]
fn channels_that_we_open_carry_payments_and_close_either_way() {
    with_peers(3, |stage| {
        wait_until_wallet_is_whole(stage);
        let (agreed, forced) = (open(stage, 1), open(stage, 2));
        stage.pay(0, forced, 100_000);
        stage.pay(forced, 0, 20_000);
        stage.assert_safe();
        stage.picket(&["close", &stage.funding(agreed).to_string()]);
        stage.set_presence(2, Presence::Offline);
        stage.force_close(forced);
        stage.confirm([agreed, forced].map(|channel| stage.funding(channel)));
        stage
            .audit(&[(agreed, CAPACITY - 50_000), (forced, CAPACITY - 150_000 + with_fee(20_000))]);
    });
}
