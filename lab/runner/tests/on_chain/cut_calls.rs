//! Each call that moves coins, cut by a takeover at each of its steps. Its caller does as the manual
//! says: it looks, and repeats the call only if the node shows nothing of it.

use std::thread::scope;

use bitcoin::consensus::encode::deserialize_hex;
use bitcoin::{Address, Amount, Network, Script, Transaction, TxOut, Txid};
use picket_api::proto::lnrpc::lightning_client::LightningClient;
use picket_api::proto::lnrpc::*;
use picket_api::proto::walletrpc::BumpFeeRequest;
use picket_api::proto::walletrpc::wallet_kit_client::WalletKitClient;
use picket_lab::api::Transport;
use picket_lab::{Scenario, Setup};
use picket_peers::Direction::{self, FromNode, ToNode};
use picket_peers::{PeerIndex, Presence};
use picket_testbed::{Action, Fault, Target};
use tokio::runtime::Runtime;

use crate::accounting::totals;
use crate::books::{DEPOSIT, confirmed};
use crate::closes::withhold;
use crate::lnd_calls::{closing, to_standby};
use crate::stage::{Stage, with_setup};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Cut {
    /// The store never gets what the call wrote.
    Uncommitted,
    /// This message of an opening is lost, and this one of a close. Other calls are in the mempool.
    Lost((Direction, u16), (Direction, u16)),
    /// All has committed, and no mempool has the transaction.
    Unsent,
    InMempool,
    JustMined,
}

const CUTS: [Cut; 8] = [
    Cut::Uncommitted,
    Cut::Lost((FromNode, 32), (FromNode, 38)), // open_channel, shutdown
    Cut::Lost((ToNode, 33), (ToNode, 38)),     // accept_channel, shutdown
    Cut::Lost((FromNode, 34), (ToNode, 39)),   // funding_created, closing_signed
    Cut::Lost((ToNode, 35), (FromNode, 39)),   // funding_signed, closing_signed
    Cut::Unsent,
    Cut::InMempool,
    Cut::JustMined,
];
/// The peers to which channels are opened. Each cut closes the channels of two further ones.
const OPENED_TO: usize = 4;

/// No two calls have the same amount, so that tells their transactions apart.
#[derive(Clone, Copy, Debug)]
enum Call {
    SendCoins {
        sat: i64,
    },
    SendMany {
        sat: i64,
    },
    BumpFee {
        parent: Txid,
    },
    Open {
        peer: usize,
        sat: i64,
    },
    OpenSync {
        peer: usize,
        sat: i64,
    },
    /// To that peer and the next.
    BatchOpen {
        peer: usize,
        sat: i64,
    },
    Close {
        peer: usize,
    },
    ForceClose {
        peer: usize,
    },
}

fn address(number: usize) -> Address {
    Address::p2wsh(Script::from_bytes(&number.to_be_bytes()), Network::Regtest)
}

impl Call {
    async fn make(self, stage: &Stage, host: Transport) -> tonic::Result<()> {
        let mut lnd = LightningClient::new(host.clone());
        let id = |peer| stage.swarm.identity(PeerIndex(peer)).0.serialize().to_vec();
        let opening = |peer, local_funding_amount| OpenChannelRequest {
            node_pubkey: id(peer),
            local_funding_amount,
            ..Default::default()
        };
        match self {
            Call::SendCoins { sat: amount } => {
                let addr = address(0).to_string();
                let request =
                    SendCoinsRequest { addr, amount, sat_per_vbyte: 2, ..Default::default() };
                lnd.send_coins(request).await.map(drop)
            }
            Call::SendMany { sat } => {
                let addr_to_amount = [0, 1].map(|to| (address(to).to_string(), sat)).into();
                let request = SendManyRequest { addr_to_amount, ..Default::default() };
                lnd.send_many(request).await.map(drop)
            }
            Call::BumpFee { parent } => {
                let outpoint =
                    Some(OutPoint { txid_str: parent.to_string(), ..Default::default() });
                let request = BumpFeeRequest { outpoint, sat_per_vbyte: 20, ..Default::default() };
                WalletKitClient::new(host).bump_fee(request).await.map(drop)
            }
            Call::Open { peer, sat } => lnd.open_channel(opening(peer, sat)).await.map(drop),
            Call::OpenSync { peer, sat } => {
                lnd.open_channel_sync(opening(peer, sat)).await.map(drop)
            }
            Call::BatchOpen { peer, sat: local_funding_amount } => {
                let one = |node_pubkey| BatchOpenChannel {
                    node_pubkey,
                    local_funding_amount,
                    ..Default::default()
                };
                let channels = [peer, peer + 1].map(id).map(one).into();
                let request = BatchOpenChannelRequest { channels, ..Default::default() };
                lnd.batch_open_channel(request).await.map(drop)
            }
            Call::Close { peer } => {
                let delivery_address = address(peer).to_string();
                let request = CloseChannelRequest {
                    delivery_address,
                    ..closing(stage.channels[peer].funding)
                };
                lnd.close_channel(request).await.map(drop)
            }
            Call::ForceClose { peer } => {
                let request =
                    CloseChannelRequest { force: true, ..closing(stage.channels[peer].funding) };
                lnd.close_channel(request).await.map(drop)
            }
        }
    }

    fn is_done_by(self, stage: &Stage, tx: &Transaction) -> bool {
        let outputs_of =
            |sat| tx.output.iter().filter(|it| it.value.to_sat() == sat as u64).count();
        let mut spent = tx.input.iter().map(|input| input.previous_output);
        match self {
            Call::SendCoins { sat } | Call::Open { sat, .. } | Call::OpenSync { sat, .. } => {
                outputs_of(sat) == 1
            }
            Call::SendMany { sat } | Call::BatchOpen { sat, .. } => outputs_of(sat) == 2,
            Call::BumpFee { parent } => spent.any(|it| it.txid == parent),
            Call::Close { peer } => {
                tx.output.iter().any(|it| it.script_pubkey == address(peer).script_pubkey())
            }
            Call::ForceClose { peer } => spent.any(|it| it == stage.channels[peer].funding),
        }
    }

    /// Whether the node's lists say that the call has taken effect.
    async fn is_shown(self, stage: &Stage, host: Transport) -> tonic::Result<bool> {
        let mut lnd = LightningClient::new(host);
        Ok(match self {
            Call::SendCoins { .. } | Call::SendMany { .. } | Call::BumpFee { .. } => {
                let all = lnd.get_transactions(GetTransactionsRequest::default()).await?;
                let mut all = all.into_inner().transactions.into_iter();
                all.any(|it| self.is_done_by(stage, &deserialize_hex(&it.raw_tx_hex).unwrap()))
            }
            Call::Open { sat, .. } | Call::OpenSync { sat, .. } | Call::BatchOpen { sat, .. } => {
                let pending = lnd.pending_channels(PendingChannelsRequest::default()).await?;
                let mut opening = pending.into_inner().pending_open_channels.into_iter();
                let open = lnd.list_channels(ListChannelsRequest::default()).await?.into_inner();
                opening.any(|it| it.channel.unwrap().capacity == sat)
                    || open.channels.iter().any(|it| it.capacity == sat)
            }
            Call::Close { peer } | Call::ForceClose { peer } => {
                let point = stage.channels[peer].funding.to_string();
                let open = lnd.list_channels(ListChannelsRequest::default()).await?.into_inner();
                let listed = open.channels.iter().find(|it| it.channel_point == point);
                listed.is_none_or(|it| it.chan_status_flags.contains("ShuttingDown"))
            }
        })
    }

    /// Waits until its transaction is in the mempool or a block.
    #[track_caller]
    fn await_tx(self, stage: &Stage) -> Txid {
        stage.eventually(&format!("the transaction of {self:?}"), || {
            let unconfirmed = stage.chain.mempool().unwrap().into_iter().map(|found| found.tx);
            let mut all = unconfirmed.chain(confirmed(&stage.chain).into_values());
            Some(all.find(|tx| self.is_done_by(stage, tx))?.compute_txid())
        })
    }

    /// The peer that loses a message to `cut`, and that message.
    fn loses(self, cut: Cut) -> Option<(usize, (Direction, u16))> {
        let Cut::Lost(of_opening, of_close) = cut else { return None };
        match self {
            Call::Open { peer, .. }
            | Call::OpenSync { peer, .. }
            | Call::BatchOpen { peer, .. } => Some((peer, of_opening)),
            Call::Close { peer } => Some((peer, of_close)),
            _ => None,
        }
    }
}

/// Brings all the calls to `cut`, and has one takeover cut them. Says which were answered as done.
fn cut_all(stage: &Stage, runtime: &Runtime, calls: &[Call], cut: Cut) -> Vec<bool> {
    let (host, epoch) = (&to_standby(stage, runtime), stage.testbed.epoch().epoch);
    let active = Target::Instance(stage.testbed.active());
    if cut == Cut::Uncommitted {
        // The trap stays set for the next write.
        stage.testbed.relay().unwrap().keep_back_write(Default::default());
    }
    scope(|threads| {
        let mut answers = Vec::new();
        for &call in calls {
            let make = move || runtime.block_on(call.make(stage, host.clone()));
            let mut start = || answers.push(threads.spawn(make));
            match call.loses(cut) {
                Some((peer, message)) => withhold(stage, peer, message, start),
                None => start(),
            }
        }
        if cut == Cut::Uncommitted {
            stage.testbed.wait_for_epoch_after(epoch, Scenario::PATIENCE).unwrap();
            // The relay would never answer its write.
            stage.testbed.inject(&[Fault::new(active, Action::Kill, 1.0)]);
        } else {
            calls.iter().filter(|it| it.loses(cut).is_none()).for_each(|it| _ = it.await_tx(stage));
            match cut {
                Cut::Unsent => stage.chain.clear_mempool().unwrap(),
                Cut::JustMined => stage.mine(1),
                _ => {}
            }
            stage.take_over();
        }
        answers.into_iter().map(|answer| answer.join().unwrap().is_ok()).collect()
    })
}

#[test]
fn each_call_that_moves_coins_does_so_once_wherever_a_takeover_cuts_it() {
    let mut setup = Setup::with_peers(OPENED_TO + 2 * CUTS.len());
    setup.node.relays_store = true;
    with_setup(setup, |stage| {
        let runtime = &Runtime::new().unwrap();
        let mut outputs = confirmed(&stage.chain).into_values().flat_map(|tx| tx.output);
        let deposit = outputs.find(|it| it.value.to_sat() == DEPOSIT).unwrap();
        let coin = TxOut { value: Amount::from_sat(5_000_000), ..deposit };
        stage.chain.fund(vec![coin; 20]).unwrap();

        let (mut made, mut withdrawn_sat) = (Vec::new(), 0);
        for (round, cut) in CUTS.into_iter().enumerate() {
            println!("{cut:?}");
            let (sat, peer) = (1_000_000 + 10 * round as i64, OPENED_TO + 2 * round);
            // It would race a forced close with its own commitment.
            stage.set_presence(peer + 1, Presence::Offline);
            stage.mine(1);
            (0..OPENED_TO).for_each(|payer| stage.pay(payer, peer, 10_000));
            stage.wait_for_rest(peer, 0);
            let cheap = Call::SendCoins { sat };
            runtime.block_on(cheap.make(stage, to_standby(stage, runtime))).unwrap();
            let calls = [
                Call::BumpFee { parent: cheap.await_tx(stage) },
                Call::SendCoins { sat: sat + 1 },
                Call::SendMany { sat: sat + 2 },
                Call::Open { peer: 0, sat: sat + 3 },
                Call::OpenSync { peer: 1, sat: sat + 4 },
                Call::BatchOpen { peer: 2, sat: sat + 5 },
                Call::Close { peer },
                Call::ForceClose { peer: peer + 1 },
            ];
            withdrawn_sat += sat + (sat + 1) + 2 * (sat + 2);

            let answers = cut_all(stage, runtime, &calls, cut);
            let host = to_standby(stage, runtime);
            for (call, mut is_promised) in calls.into_iter().zip(answers) {
                stage.eventually(&format!("{call:?} to show"), || {
                    if runtime.block_on(call.is_shown(stage, host.clone())).ok()? {
                        return Some(());
                    }
                    assert!(!is_promised, "{call:?} was answered, and is lost");
                    let answer = runtime.block_on(call.make(stage, host.clone()));
                    println!("  repeated {call:?}: {answer:?}");
                    is_promised = answer.is_ok();
                    None
                });
                call.await_tx(stage);
            }
            made.extend(calls.into_iter().chain([cheap]));
        }

        stage.mine(1);
        let mined = confirmed(&stage.chain);
        for call in made {
            let txs = Vec::from_iter(mined.values().filter(|tx| call.is_done_by(stage, tx)));
            assert_eq!(txs.len(), 1, "{call:?}");
            if let Call::Close { peer } = call {
                let paid = txs[0]
                    .output
                    .iter()
                    .find(|it| it.script_pubkey == address(peer).script_pubkey());
                withdrawn_sat += paid.unwrap().value.to_sat() as i64;
            }
        }
        stage.eventually("the books to agree with the chain", || {
            let is_booked = totals(stage, "")["withdrawal"] == -1000 * withdrawn_sat;
            let held_msat = 1000 * stage.books.wallet_sat(&stage.chain);
            (is_booked && stage.balance()["wallet_msat"] == held_msat).then_some(())
        });
    });
}
