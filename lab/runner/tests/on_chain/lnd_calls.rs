//! LND's calls that move coins, made through a standby and cut by takeovers.

use std::thread::scope;

use bitcoin::hashes::Hash;
use bitcoin::{Address, Network, OutPoint, Script, Txid};
use picket_api::proto::lnrpc::close_status_update::Update as Close;
use picket_api::proto::lnrpc::lightning_client::LightningClient;
use picket_api::proto::lnrpc::open_status_update::Update as Open;
use picket_api::proto::lnrpc::*;
use picket_api::proto::walletrpc::wallet_kit_client::WalletKitClient;
use picket_api::proto::walletrpc::{
    ListAddressesRequest, PendingSweepsRequest, RequiredReserveRequest,
};
use picket_lab::api::{Transport, transport};
use picket_peers::{Direction, PeerIndex, Presence};
use tokio::runtime::Runtime;

use crate::accounting::totals;
use crate::closes::withhold;
use crate::opening::{FUNDING_SIGNED, wait_until_wallet_is_whole};
use crate::stage::{SHARE, Stage, output, with_peers};

const CLOSING_SIGNED: u16 = 39;

/// It may be the host that was killed last, so this waits until it answers.
pub fn to_standby(stage: &Stage, runtime: &Runtime) -> Transport {
    stage.eventually("a standby to answer", || {
        runtime.block_on(async {
            let standby = transport(stage, stage.testbed.active().others()[0]).unwrap();
            LightningClient::new(standby.clone()).get_info(GetInfoRequest {}).await.ok()?;
            Some(standby)
        })
    })
}

pub fn standby(stage: &Stage, runtime: &Runtime) -> LightningClient<Transport> {
    LightningClient::new(to_standby(stage, runtime))
}

pub fn closing(funding: OutPoint) -> CloseChannelRequest {
    let (funding_txid_str, output_index) = (funding.txid.to_string(), funding.vout);
    let point = ChannelPoint { funding_txid_str, output_index, ..Default::default() };
    CloseChannelRequest { channel_point: Some(point), ..Default::default() }
}

/// Closes a channel, or takes up its close, and mines the transaction that the stream names.
fn see_closed(stage: &Stage, runtime: &Runtime, funding: OutPoint, request: CloseChannelRequest) {
    let answer = runtime.block_on(standby(stage, runtime).close_channel(request));
    let mut updates = answer.unwrap().into_inner();
    let mut next = || runtime.block_on(updates.message()).unwrap().unwrap().update.unwrap();
    let sent = next();
    let txid = stage.await_spend(funding).compute_txid().to_byte_array().to_vec();
    assert_eq!(sent, Close::ClosePending(PendingUpdate { txid: txid.clone(), output_index: 0 }));
    stage.mine(1);
    assert_eq!(next(), Close::ChanClose(ChannelCloseUpdate { closing_txid: txid, success: true }));
}

#[test]
fn a_channel_is_opened_once_and_closed_to_an_address_across_takeovers() {
    with_peers(2, |stage| {
        let runtime = &Runtime::new().unwrap();
        let opening = OpenChannelRequest {
            node_pubkey_string: stage.swarm.identity(PeerIndex(1)).0.to_string(),
            local_funding_amount: 1_000_000,
            push_sat: 100_000,
            ..Default::default()
        };
        let open =
            |mut lnd: LightningClient<_>| runtime.block_on(lnd.open_channel(opening.clone()));
        wait_until_wallet_is_whole(stage);
        scope(|threads| {
            let (lnd, mut call) = (standby(stage, runtime), None);
            let start = || call = Some(threads.spawn(|| open(lnd)));
            withhold(stage, 1, (Direction::ToNode, FUNDING_SIGNED), start);
            stage.take_over();
            let error = call.unwrap().join().unwrap().unwrap_err();
            assert!(error.message().contains("may have taken effect"), "{error}");
        });
        wait_until_wallet_is_whole(stage);
        assert!(stage.chain.mempool().unwrap().is_empty());

        stage.pay(0, 1, 10_000);
        let mut updates = open(standby(stage, runtime)).unwrap().into_inner();
        let first = runtime.block_on(updates.message()).unwrap().unwrap().update;
        let Some(Open::ChanPending(pending)) = first else { panic!("{first:?}") };
        let funding = OutPoint::new(Txid::from_slice(&pending.txid).unwrap(), pending.output_index);
        stage.take_over();
        let end = runtime.block_on(updates.message()).unwrap_err();
        assert!(end.message().contains("do not repeat"), "{end}");
        stage.eventually("the channel", || {
            stage.mine(1);
            let listed = stage.try_picket(&["channels", "--json"]).ok()?;
            (listed.matches("\"active\"").count() == 3).then_some(())
        });
        assert!(stage.rows("channels --pending").is_empty());

        let vault = Address::p2wsh(Script::new(), Network::Regtest);
        let delivery_address = vault.to_string();
        let request =
            CloseChannelRequest { delivery_address, sat_per_vbyte: 7, ..closing(funding) };
        withhold(stage, 1, (Direction::FromNode, CLOSING_SIGNED), || {
            runtime.block_on(standby(stage, runtime).close_channel(request.clone())).unwrap();
        });
        stage.take_over();
        stage.balance();
        see_closed(stage, runtime, funding, request);
        let close = stage.await_spend(funding);
        let paid = close.output.iter().find(|it| it.script_pubkey == vault.script_pubkey());
        assert_eq!(paid.unwrap().value.to_sat(), 900_000 - 7 * 181);
        stage.balance();
        let totals = totals(stage, "");
        assert_eq!([totals["withdrawal"], totals["close-fee"]], [-898_733_000, -1_267_000]);

        // A peer that hears of a forced close races it with its own commitment.
        stage.set_presence(0, Presence::Offline);
        let forced = stage.funding(0);
        see_closed(stage, runtime, forced, CloseChannelRequest { force: true, ..closing(forced) });
        stage.balance();
    });
}

#[test]
fn several_addresses_are_paid_once_at_the_estimate_and_the_wallet_lists_what_it_has() {
    with_peers(2, |stage| {
        let runtime = &Runtime::new().unwrap();
        let kit = || WalletKitClient::new(to_standby(stage, runtime));
        wait_until_wallet_is_whole(stage);
        let own = stage.rows("wallet address")[0]["address"].as_str().unwrap().to_owned();
        let vault = Address::p2wsh(Script::new(), Network::Regtest).to_string();
        let amounts = || [(own.clone(), 20_000), (vault.clone(), 30_000)].into();
        let request = EstimateFeeRequest { addr_to_amount: amounts(), ..Default::default() };
        let estimate = runtime.block_on(standby(stage, runtime).estimate_fee(request));
        let request = SendManyRequest { addr_to_amount: amounts(), ..Default::default() };
        let paid = runtime.block_on(standby(stage, runtime).send_many(request));
        let txid = paid.unwrap().into_inner().txid.parse().unwrap();
        stage.take_over();
        let sent = stage.eventually("the payment", || stage.chain.transaction(txid).unwrap());
        assert_eq!(sent.fee.to_sat() as i64, estimate.unwrap().into_inner().fee_sat);
        stage.confirm([sent.tx.input[0].previous_output]);
        stage.eventually("the books", || {
            (totals(stage, "").get("withdrawal") == Some(&-30_000_000)).then_some(())
        });
        assert!(stage.chain.mempool().unwrap().is_empty());

        let listed = runtime.block_on(kit().list_addresses(ListAddressesRequest::default()));
        let listed = listed.unwrap().into_inner().account_with_addresses.remove(0).addresses;
        assert_eq!(listed.iter().find(|it| it.address == own).unwrap().balance, 20_000);
        assert_eq!(
            stage.balance()["wallet_msat"],
            listed.iter().map(|it| it.balance * 1000).sum::<i64>()
        );
        let [now, grown] = [0, 1_000].map(|additional_public_channels| {
            let request = RequiredReserveRequest { additional_public_channels };
            runtime.block_on(kit().required_reserve(request)).unwrap().into_inner().required_reserve
        });
        assert!(0 < now && now < grown, "{now} {grown}");

        stage.peer_closes(1);
        let [commitment] = stage.confirm([stage.funding(1)]);
        let share = SHARE - 10_000;
        let ours = output(&commitment, share);
        stage.await_spend(ours);
        let sweeps = || {
            runtime
                .block_on(kit().pending_sweeps(PendingSweepsRequest {}))
                .unwrap()
                .into_inner()
                .pending_sweeps
        };
        assert!(sweeps().iter().any(|it| u64::from(it.amount_sat) == share), "{:?}", sweeps());
        stage.mine(1);
        stage.eventually("the sweep to leave the list", || sweeps().is_empty().then_some(()));
    });
}
