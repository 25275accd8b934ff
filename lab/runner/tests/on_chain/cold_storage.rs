//! Channels that an outside wallet funds by PSBT, and batches that go on without a peer.

use std::thread::scope;

use bitcoin::consensus::encode::serialize_hex;
use bitcoin::{Amount, EcdsaSighashType, Psbt, ScriptBuf, Transaction, TxOut};
use picket_api::proto::lnrpc::funding_transition_msg::Trigger;
use picket_api::proto::lnrpc::open_status_update::Update;
use picket_api::proto::lnrpc::{
    FundingPsbtFinalize, FundingPsbtVerify, FundingShim, FundingShimCancel, FundingTransitionMsg,
    OpenChannelRequest, OpenStatusUpdate, PsbtShim,
};
use picket_api::proto::walletrpc::wallet_kit_client::WalletKitClient;
use picket_api::proto::walletrpc::{
    self, FinalizePsbtRequest, FundPsbtRequest, ReleaseOutputRequest, UtxoLease,
};
use picket_peers::{Direction, PeerIndex, Presence};
use picket_simchain::{Fees, Sender};
use tokio::runtime::Runtime;
use tonic::{Status, Streaming};

use crate::accounting::totals;
use crate::closes::withhold;
use crate::lnd_calls::{standby, to_standby};
use crate::opening::{ACCEPT_CHANNEL, FUNDING_CREATED, FUNDING_SIGNED, wait_until_wallet_is_whole};
use crate::stage::{Stage, with_peers};
use crate::vault::{Vault, keys, segwit, signature, signed, with_signature};

const CAPACITY: u64 = 1_000_000;
const PUSH: u64 = 100_000;

/// A caller of LND's API, through a standby.
struct Client<'a>(&'a Stage, Runtime);

struct Opening {
    id: Vec<u8>,
    template: Psbt,
    updates: Streaming<OpenStatusUpdate>,
}

impl Client<'_> {
    fn new(stage: &Stage) -> Client<'_> {
        wait_until_wallet_is_whole(stage);
        Client(stage, Runtime::new().unwrap())
    }

    fn open(&self, peer: usize, base: Option<&Psbt>, no_publish: bool) -> Result<Opening, Status> {
        let id = rand::random::<[u8; 32]>().to_vec();
        let base_psbt = base.map(Psbt::serialize).unwrap_or_default();
        let psbt_shim = Some(PsbtShim { pending_chan_id: id.clone(), base_psbt, no_publish });
        let request = OpenChannelRequest {
            node_pubkey_string: self.0.swarm.identity(PeerIndex(peer)).0.to_string(),
            local_funding_amount: CAPACITY as i64,
            push_sat: PUSH as i64,
            funding_shim: Some(FundingShim { psbt_shim }),
            ..Default::default()
        };
        let mut updates =
            self.1.block_on(standby(self.0, &self.1).open_channel(request))?.into_inner();
        let first = self.1.block_on(updates.message())?.unwrap();
        assert_eq!(first.pending_chan_id, id);
        let Some(Update::PsbtFund(ready)) = first.update else { panic!("{first:?}") };
        Ok(Opening { id, template: Psbt::deserialize(&ready.psbt).unwrap(), updates })
    }

    /// A batch to peers 1 and 2, of which only the second publishes.
    fn open_two(&self) -> [Opening; 2] {
        [1, 2].into_iter().for_each(|peer| self.0.pay(0, peer, 10_000));
        let first = self.open(1, None, true).unwrap();
        let second = self.open(2, Some(&first.template), false).unwrap();
        [first, second]
    }

    fn step(&self, trigger: Trigger) -> Result<(), Status> {
        let message = FundingTransitionMsg { trigger: Some(trigger) };
        self.1.block_on(standby(self.0, &self.1).funding_state_step(message)).map(drop)
    }

    fn verify(&self, opening: &Opening, psbt: &Psbt) -> Result<(), Status> {
        self.step(Trigger::PsbtVerify(FundingPsbtVerify {
            funded_psbt: psbt.serialize(),
            pending_chan_id: opening.id.clone(),
            skip_finalize: false,
        }))
    }

    fn finalize(&self, opening: &Opening, psbt: &Psbt) -> Result<(), Status> {
        self.step(Trigger::PsbtFinalize(FundingPsbtFinalize {
            signed_psbt: psbt.serialize(),
            pending_chan_id: opening.id.clone(),
            ..Default::default()
        }))
    }

    fn cancel(&self, opening: &Opening) -> Result<(), Status> {
        self.step(Trigger::ShimCancel(FundingShimCancel { pending_chan_id: opening.id.clone() }))
    }

    fn next(&self, opening: &mut Opening) -> Result<Update, Status> {
        Ok(self.1.block_on(opening.updates.message())?.unwrap().update.unwrap())
    }
}

#[track_caller]
fn assert_refused<T>(outcome: Result<T, impl std::fmt::Display>, reason: &str) {
    let refusal = outcome.err().expect("it should be refused").to_string();
    assert!(refusal.contains(reason), "{refusal}");
}

/// Mines a block, at which the node sends all that is due.
#[track_caller]
fn assert_nothing_sent(stage: &Stage) {
    stage.mine(1);
    stage.eventually("the node to see the block", || {
        (stage.metric("block_height")? == f64::from(stage.height())).then_some(())
    });
    stage.balance();
    assert!(stage.chain.broadcasts().unwrap().iter().all(|sent| sent.from == Sender::Lab));
}

/// Mines `tx` once it is out, and pays over the two channels that it funds.
#[track_caller]
fn see_both_open(stage: &Stage, tx: &Transaction) {
    stage.eventually("the funding", || stage.chain.transaction(tx.compute_txid()).unwrap());
    stage.eventually("both channels", || {
        stage.mine(1);
        let listed = stage.try_picket(&["channels", "--json"]).ok()?;
        (listed.matches("\"active\"").count() == 5).then_some(())
    });
    stage.eventually("the peers", || (stage.swarm.channels().len() == 5).then_some(()));
    [3, 4].into_iter().for_each(|channel| stage.pay(0, channel, 50_000));
    stage.balance();
}

fn pending(stage: &Stage) -> usize {
    stage.rows("channels --pending").len()
}

/// Those that have a commitment, whose fee comes off our balance.
fn commitments(stage: &Stage) -> usize {
    let rows = stage.rows("channels --pending");
    rows.iter().filter(|it| it["local_sat"] != CAPACITY - PUSH).count()
}

fn open_line(stage: &Stage, peers: &[usize]) -> String {
    let pair = |peer: &usize| format!(" {} {CAPACITY}", stage.swarm.identity(PeerIndex(*peer)).0);
    format!("open{}", String::from_iter(peers.iter().map(pair)))
}

#[test]
fn a_takeover_at_any_step_before_the_last_commitment_spends_nothing() {
    with_peers(3, |stage| {
        let (client, vault) = (&Client::new(stage), Vault::new(stage, segwit()));
        scope(|threads| {
            let mut call = None;
            let start = || call = Some(threads.spawn(|| client.open(1, None, false)));
            withhold(stage, 1, (Direction::ToNode, ACCEPT_CHANNEL), start);
            stage.take_over();
            assert!(call.unwrap().join().unwrap().is_err());
        });

        // The successor knows an address that its predecessor gave out, verified or not.
        let [first, mut second] = client.open_two();
        let psbt = signed(&vault.fund(&second.template));
        client.verify(&second, &psbt).unwrap();
        stage.take_over();
        assert_refused(client.next(&mut second), "broadcast nothing");
        assert_refused(client.finalize(&second, &psbt), "never broadcast");
        stage.pay(0, 2, 10_000);
        let late = client.open(2, Some(&first.template), false).unwrap();
        assert_refused(client.finalize(&late, &signed(&vault.fund(&late.template))), "output 0");

        let cuts = [(Direction::FromNode, FUNDING_CREATED), (Direction::ToNode, FUNDING_SIGNED)];
        for (committed, cut) in (1..).zip(cuts) {
            let [mut first, second] = client.open_two();
            let psbt = signed(&vault.fund(&second.template));
            scope(|threads| {
                let mut call = None;
                let start = || call = Some(threads.spawn(|| client.finalize(&second, &psbt)));
                withhold(stage, 2, cut, start);
                stage.eventually("one commitment", || {
                    (commitments(stage) == committed).then_some(())
                });
                stage.eventually("the other", || (pending(stage) == committed + 1).then_some(()));
                assert_nothing_sent(stage);
                stage.take_over();
                call.unwrap().join().unwrap().unwrap_err();
            });
            client.next(&mut first).unwrap_err();
            assert_refused(client.finalize(&first, &psbt), "never broadcast");
        }
        assert_nothing_sent(stage);
    });
}

#[test]
fn a_takeover_at_any_later_step_opens_and_books_each_channel_once() {
    with_peers(3, |stage| {
        let (client, vault) = (Client::new(stage), Vault::new(stage, segwit().to_p2sh()));
        let [mut first, second] = client.open_two();
        let (funded, before) = (vault.fund(&second.template), totals(stage, ""));
        [&first, &second].into_iter().for_each(|it| client.verify(it, &funded).unwrap());
        client.finalize(&first, &signed(&funded)).unwrap();
        assert!(matches!(client.next(&mut first), Ok(Update::ChanPending(_))));
        stage.take_over();
        assert_eq!(pending(stage), 2);
        assert_refused(client.cancel(&second), "cannot be cancelled");
        assert_nothing_sent(stage);

        client.finalize(&second, &signed(&funded)).unwrap();
        let tx = stage.eventually("the funding", || stage.chain.mempool().unwrap().pop()).tx;
        stage.chain.clear_mempool().unwrap();
        stage.take_over();
        stage.eventually("the successor to send it", || stage.chain.mempool().unwrap().pop());
        client.finalize(&second, &signed(&funded)).unwrap();
        stage.mine(1);
        stage.take_over();
        see_both_open(stage, &tx);
        client.finalize(&second, &signed(&funded)).unwrap();

        let after = totals(stage, "");
        let gain = |kind: &str| (after[kind] - before.get(kind).unwrap_or(&0)) / 2_000;
        assert_eq!(["deposit", "push"].map(gain), [CAPACITY as i64, -(PUSH as i64)]);
        let sent = stage.chain.broadcasts().unwrap();
        assert!(sent.iter().all(|sent| sent.from == Sender::Lab || sent.tx == tx));
    });
}

#[test]
fn a_transaction_that_could_lose_coins_or_pass_a_limit_is_refused() {
    with_peers(3, |stage| {
        let (client, vault) = (Client::new(stage), Vault::new(stage, segwit()));
        let legacy = Vault::new(stage, ScriptBuf::new_p2pkh(&keys().1.pubkey_hash()));
        let [first, second] = client.open_two();
        let good = vault.fund(&second.template);
        let changed = |change: &dyn Fn(&mut Transaction)| {
            let mut tx = good.unsigned_tx.clone();
            change(&mut tx);
            Psbt { inputs: good.inputs.clone(), ..Psbt::from_unsigned_tx(tx).unwrap() }
        };
        for (psbt, reason) in [
            // The PSBT goes on saying that the coin is segwit.
            (changed(&|tx| tx.input[0].previous_output = legacy.0), "not segwit"),
            (changed(&|tx| tx.input[0].previous_output.vout = 7), "spent, unknown"),
            (changed(&|tx| tx.output[1].value -= Amount::ONE_SAT), "exactly"),
            (changed(&|tx| tx.output[2] = tx.output[1].clone()), "second time"),
            (changed(&|tx| tx.output[2].value = Amount::MAX), "more than its inputs"),
            (changed(&|tx| tx.output[2].value += Amount::from_sat(2_000)), "nothing below"),
            (changed(&|tx| drop(tx.output.remove(1))), "this channel's address"),
        ] {
            assert_refused(client.verify(&second, &psbt), reason);
        }
        let other = changed(&|tx| tx.output[2].value -= Amount::ONE_SAT);
        let loose = signature(&good, EcdsaSighashType::AllPlusAnyoneCanPay);
        client.verify(&second, &good).unwrap();
        for (psbt, reason) in [
            (good.clone(), "not fully signed"),
            (with_signature(&good, loose), "SIGHASH_ALL"),
            (with_signature(&good, signature(&other, EcdsaSighashType::All)), "wrongly signed"),
            (signed(&other), "that was verified"),
        ] {
            assert_refused(client.finalize(&second, &psbt), reason);
        }

        let ceiling = stage.balance()["balance_msat"].as_u64().unwrap() / 1000 + CAPACITY;
        stage.picket(&["settings", "set", &format!("funds.ceiling_sat={ceiling}")]);
        let alone = vault.fund(&first.template);
        stage.eventually("room for one", || client.verify(&first, &alone).ok());
        assert_refused(client.finalize(&second, &signed(&good)), "past its ceiling");

        // The reserve grows with every eighth channel.
        let wallet = stage.rows("wallet").remove(0);
        let [held, reserve] =
            ["confirmed_sat", "reserve_sat"].map(|it| wallet[it].as_u64().unwrap());
        let to = bitcoin::Address::p2wpkh(&keys().1, bitcoin::Network::Regtest);
        assert_nothing_sent(stage);
        stage.rows(&format!("wallet send {to} {}", held - reserve - 100_000));
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("many.psbt");
        stage.rows(&format!(
            "{} --psbt {}",
            open_line(stage, &[0, 0, 0, 1, 1, 2, 2]),
            file.display()
        ));
        let many = vault.fund(&{
            let mut psbt = Psbt::deserialize(&std::fs::read(&file).unwrap()).unwrap();
            psbt.unsigned_tx.output.extend(first.template.unsigned_tx.output.clone());
            psbt
        });
        assert_refused(client.verify(&first, &many), "to pay for claims");

        client.cancel(&first).unwrap();
        assert_refused(client.finalize(&second, &signed(&good)), "never broadcast");
        assert_eq!(pending(stage), 0);
    });
}

#[test]
fn neither_a_withdrawal_nor_a_close_pays_a_channels_address() {
    with_peers(3, |stage| {
        let [first, _] = Client::new(stage).open_two();
        let script = &first.template.unsigned_tx.output[0].script_pubkey;
        let to = bitcoin::Address::from_script(script, bitcoin::Network::Regtest).unwrap();
        let (to, channel) = (&to.to_string(), &stage.funding(0).to_string());
        assert_refused(stage.try_picket(&["wallet", "send", to, "1000000"]), "are lost");
        assert_refused(stage.try_picket(&["close", channel, "--to", to]), "are lost");
    });
}

#[test]
fn what_no_mempool_takes_is_refused_unless_the_peers_have_signed() {
    with_peers(3, |stage| {
        let (client, vault) = (Client::new(stage), Vault::new(stage, segwit()));
        let [first, second] = client.open_two();
        let good = vault.fund(&second.template);
        let (mut cheap, mut dusty) = (good.clone(), second.template.clone());
        cheap.unsigned_tx.output[2].value += Amount::from_sat(1_990);
        assert_refused(client.finalize(&second, &signed(&cheap)), "nothing below");
        dusty.unsigned_tx.output.push(TxOut { value: Amount::ONE_SAT, script_pubkey: segwit() });
        assert_refused(client.finalize(&second, &signed(&vault.fund(&dusty))), "is dust");

        client.finalize(&first, &signed(&good)).unwrap();
        let relay_floor = bitcoin::FeeRate::from_sat_per_kwu(30 * 250);
        stage.chain.set_fees(Fees { relay_floor, ..Fees::default() }).unwrap();
        let third = client.open(0, None, false).unwrap();
        stage.eventually("the new floor", || {
            stage.mine(1);
            let refusal = client.verify(&third, &vault.fund(&third.template)).err()?;
            refusal.message().contains("nothing below").then_some(())
        });
        client.finalize(&first, &signed(&good)).unwrap();
    });
}

#[test]
fn the_command_line_leaves_out_an_absent_peer_and_awaits_a_late_broadcast() {
    with_peers(3, |stage| {
        let (vault, folder) = (Vault::new(stage, segwit()), tempfile::tempdir().unwrap());
        let file = &folder.path().join("batch.psbt").display().to_string();
        wait_until_wallet_is_whole(stage);
        let line = format!("{} {} {CAPACITY} --psbt {file}", open_line(stage, &[1]), keys().1);
        assert_refused(stage.try_picket(&Vec::from_iter(line.split(' '))), "no channel was opened");
        let rows = stage.rows(&format!("{line} --skip-absent"));
        assert!(rows[0]["left_out"].is_null() && rows[1]["address"].is_null(), "{rows:?}");

        let funded = vault.fund(&Psbt::deserialize(&std::fs::read(file).unwrap()).unwrap());
        std::fs::write(file, funded.serialize()).unwrap();
        stage.picket(&["fund", file, "--check"]);
        assert_eq!(pending(stage), 0);
        let whole = with_signature(&funded, signature(&funded, EcdsaSighashType::All));
        let tx = whole.extract_tx().unwrap();
        std::fs::write(file, serialize_hex(&tx) + "\n").unwrap();
        assert!(stage.picket(&["fund", file, "--no-publish"]).contains("ready for broadcast"));
        assert!(!stage.picket(&["actions", "--json"]).contains(&serialize_hex(&tx)));

        // By then the peer has forgotten the channel, and only our commitment gets the coins back.
        stage.set_presence(1, Presence::Offline);
        for blocks in [1, 2_020, 150] {
            stage.mine(blocks);
            assert_nothing_sent(stage);
        }
        assert_eq!(stage.rows("channels --pending")[0]["stage"], "opening");
        let before = stage.balance()["balance_msat"].as_u64().unwrap();
        stage.chain.mine_with(vec![tx]).unwrap();
        stage.eventually("the deposit", || {
            (stage.balance()["balance_msat"] == before + CAPACITY * 1000).then_some(())
        });
    });
}

#[test]
fn a_batch_from_the_wallet_goes_on_without_an_absent_peer() {
    with_peers(3, |stage| {
        wait_until_wallet_is_whole(stage);
        stage.pay(0, 2, 10_000);
        let line = format!("{} {} {CAPACITY} --skip-absent", open_line(stage, &[1, 2]), keys().1);
        assert!(stage.rows(&line)[2]["left_out"].as_str().unwrap().contains("not connected"));
        let tx = stage.eventually("the funding", || stage.chain.mempool().unwrap().pop()).tx;
        assert_eq!(tx.output.len(), 3);
        see_both_open(stage, &tx);
    });
}

#[test]
fn the_nodes_own_wallet_funds_by_psbt_and_publishes_after_a_takeover() {
    with_peers(3, |stage| {
        let client = Client::new(stage);
        let (runtime, wallet) = (&client.1, || WalletKitClient::new(to_standby(stage, &client.1)));
        let fund = |psbt: &Psbt| {
            let request =
                FundPsbtRequest { psbt: psbt.serialize(), sat_per_vbyte: 3, ..Default::default() };
            runtime.block_on(wallet().fund_psbt(request)).map(|it| it.into_inner())
        };
        let sign = |funded_psbt| {
            let request = FinalizePsbtRequest { funded_psbt, ..Default::default() };
            runtime.block_on(wallet().finalize_psbt(request)).map(|it| it.into_inner())
        };
        let [first, second] = client.open_two();
        let mut stranger = second.template.clone();
        stranger.unsigned_tx.output[0].script_pubkey = segwit();
        assert_refused(fund(&stranger), "only channels");

        let dropped = fund(&second.template).unwrap();
        assert_refused(fund(&second.template), "cannot pay");
        let UtxoLease { id, outpoint, .. } = dropped.locked_utxos[0].clone();
        runtime.block_on(wallet().release_output(ReleaseOutputRequest { id, outpoint })).unwrap();
        assert_refused(sign(dropped.funded_psbt), "`FundPsbt` has made");

        let whole = sign(fund(&second.template).unwrap().funded_psbt).unwrap();
        let psbt = Psbt::deserialize(&whole.signed_psbt).unwrap();
        client.finalize(&first, &psbt).unwrap();
        assert_nothing_sent(stage);
        for _ in 0..2 {
            stage.take_over();
            let request =
                walletrpc::Transaction { tx_hex: whole.raw_final_tx.clone(), label: "".into() };
            runtime.block_on(wallet().publish_transaction(request)).unwrap();
            assert_eq!(stage.rows("wallet")[0]["confirmed_sat"], 0);
        }
        see_both_open(stage, &psbt.unsigned_tx);
        assert_eq!(totals(stage, "")["open-fee"], -1000 * psbt.fee().unwrap().to_sat() as i64);
    });
}

#[test]
fn a_batch_that_confirmed_early_opens_the_channels_whose_peers_still_wait() {
    with_peers(3, |stage| {
        let (client, vault) = (Client::new(stage), Vault::new(stage, segwit()));
        let [first, mut second] = client.open_two();
        let funded = vault.fund(&second.template);
        let whole = with_signature(&funded, signature(&funded, EcdsaSighashType::All));
        client.cancel(&first).unwrap();
        stage.chain.mine_with(vec![whole.clone().extract_tx().unwrap()]).unwrap();
        stage.eventually("the channel", || (commitments(stage) == 1).then_some(()));
        assert!(matches!(client.next(&mut second).unwrap(), Update::ChanPending(_)));
        assert_refused(client.verify(&second, &funded), "1 of its 2 channels open");
        assert_refused(client.finalize(&second, &whole), "1 of its 2 channels open");
        stage.balance();
    });
}
