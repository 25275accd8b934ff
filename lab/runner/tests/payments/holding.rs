//! Hold invoices, used as a swap service does.

use std::sync::Arc;

use picket_api::proto::invoicesrpc::*;
use picket_api::proto::lnrpc::htlc_attempt::HtlcStatus;
use picket_api::proto::lnrpc::invoice::InvoiceState;
use picket_api::proto::lnrpc::{
    AddInvoiceResponse, InvoiceHtlcState, ListChannelsRequest, ListInvoiceRequest,
};
use picket_channel::Preimage;
use picket_lab::Scenario;
use picket_peers::ChannelIndex;
use picket_testbed::{Action, Fault, Target};
use tonic::Code;

use crate::client::{AMOUNT_SAT, Client, FEE_MSAT};
use crate::{
    STEPS, THEIRS_SAT, fund_wallet, picket, round, standby, wait_for, with_loops, withhold,
};

async fn add(host: &Client, preimage: Preimage) -> tonic::Result<AddInvoiceResponse> {
    let r_hash = preimage.hash().0.to_vec();
    let request =
        AddHoldInvoiceRequest { hash: r_hash.clone(), value: AMOUNT_SAT, ..Default::default() };
    let AddHoldInvoiceResp { payment_request, add_index, payment_addr } =
        host.invoices().add_hold_invoice(request).await?.into_inner();
    Ok(AddInvoiceResponse { r_hash, payment_request, add_index, payment_addr })
}

async fn decide(host: &Client, preimage: Preimage, pays: bool) -> tonic::Result<()> {
    let request = SettleInvoiceMsg { preimage: preimage.0.into() };
    match pays {
        true => host.invoices().settle_invoice(request).await.map(drop),
        false => host.cancel(&preimage.hash().0).await,
    }
}

async fn until_held(host: &Client, preimage: Preimage) -> tonic::Result<()> {
    let request = SubscribeSingleInvoiceRequest { r_hash: preimage.hash().0.into() };
    let mut states = host.invoices().subscribe_single_invoice(request).await?.into_inner();
    while states.message().await?.expect("it has not ended").state() != InvoiceState::Accepted {}
    Ok(())
}

/// One payment stands at each step when the crash comes, and one at each step of a cancellation.
#[test]
fn a_crash_at_any_step_ends_each_held_payment_once_and_as_its_caller_was_told() {
    let cases =
        (0..STEPS).map(|step| (step, true)).chain((STEPS / 2..STEPS).map(|step| (step, false)));
    let cases = Vec::from_iter(cases);
    with_loops(cases.len(), |scenario, runtime| {
        let (host, withheld) = (standby(scenario, 0), Arc::default());
        let start = |(peer, &(step, pays)): (usize, &(usize, bool))| {
            let (mut steps, preimage, host) = (0.., Preimage([peer as u8; 32]), host.clone());
            withhold(scenario, peer, &withheld, move |_, _| steps.next() == Some(step));
            let invoice = runtime.block_on(add(&host, preimage)).unwrap();
            let early = runtime.block_on(decide(&host, preimage, true));
            assert_eq!(early.unwrap_err().message(), "invoice still open");
            let route = round(scenario, peer, &invoice, AMOUNT_SAT);
            let payer = tokio::spawn(host.clone().send(invoice.r_hash, route));
            let service = tokio::spawn(async move {
                while let Err(cut) = until_held(&host, preimage).await {
                    assert_eq!(cut.code(), Code::Unavailable, "{cut}");
                }
                decide(&host, preimage, pays).await.unwrap();
            });
            (preimage, pays, payer, service)
        };
        let started = Vec::from_iter(cases.iter().enumerate().map(start));
        wait_for(scenario, &withheld, cases.len());
        scenario.take_over_by(Fault::new(Target::Active, Action::Kill, 2.0));

        let mut due = Vec::new();
        for (preimage, pays, payer, service) in started {
            runtime.block_on(async {
                service.await.unwrap();
                assert_eq!(payer.await.unwrap().unwrap().status() == HtlcStatus::Succeeded, pays);
                decide(&host, preimage, pays).await.unwrap();
                let (state, refusal) = match pays {
                    true => (InvoiceState::Settled, "invoice already settled"),
                    false => (InvoiceState::Canceled, "invoice already canceled"),
                };
                assert_eq!(decide(&host, preimage, !pays).await.unwrap_err().message(), refusal);
                assert_eq!(add(&host, preimage).await.unwrap_err().code(), Code::AlreadyExists);
                assert_eq!(host.look_up(&preimage.hash().0).await.state(), state);
            });
            let moved =
                [AMOUNT_SAT * 1000 + FEE_MSAT, -AMOUNT_SAT * 1000].map(|it| it * i64::from(pays));
            due.extend([0, 1].map(|i| Some((THEIRS_SAT[i] * 1000 + moved[i]) as u64)));
        }
        scenario.assert_safe();
        let theirs = scenario.swarm.channels().into_iter().map(|channel| channel.peer_balance_msat);
        assert_eq!(Vec::from_iter(theirs), due);
        assert_eq!(booked_msat(scenario, "rebalance-fee"), -FEE_MSAT * STEPS as i64);
        picket(scenario, "balance");
    });
}

fn booked_msat(scenario: &Scenario, kind: &str) -> i64 {
    let rows = picket(scenario, "export --summary").into_iter().filter(|row| row["kind"] == kind);
    rows.map(|row| row["change_msat"].as_i64().unwrap()).sum()
}

/// Peers 0 and 1 close their channels under their payments. Only that of peer 0 is settled.
#[test]
fn a_held_payment_is_claimed_on_chain_or_given_back_in_time_and_the_books_add_up() {
    with_loops(3, |scenario, runtime| {
        fund_wallet(scenario);
        let preimages = [0, 1, 2].map(|peer| Preimage([7 + peer; 32]));
        for (peer, preimage) in preimages.iter().enumerate() {
            let hash = hex::encode(preimage.hash().0);
            let made =
                picket(scenario, &format!("invoice {AMOUNT_SAT} --hold {hash} --final-blocks 40"));
            let invoice = made[0]["invoice"].as_str().unwrap().parse().unwrap();
            scenario.swarm.pay_invoice(ChannelIndex(2 * peer + 1), invoice).unwrap();
        }
        let states_are = |due: [&str; 3]| {
            picket(scenario, "invoices").iter().map(|row| &row["state"]).eq(due).then_some(())
        };
        scenario.eventually("the payments", || states_are(["held"; 3]));
        let pending = ListInvoiceRequest { pending_only: true, ..Default::default() };
        let pending = runtime.block_on(standby(scenario, 0).lnd().list_invoices(pending));
        let htlcs = Vec::from_iter(
            pending.unwrap().into_inner().invoices.into_iter().flat_map(|it| it.htlcs),
        );
        assert!(htlcs.iter().map(|it| it.state()).eq([InvoiceHtlcState::Accepted; 3]));

        [1, 3].into_iter().for_each(|it| scenario.swarm.force_close(ChannelIndex(it)).unwrap());
        let mine_until = |what, is_done: &dyn Fn() -> bool| {
            scenario.eventually(what, || {
                if !scenario.chain.mempool().unwrap().is_empty() {
                    scenario.chain.mine(1).unwrap();
                }
                is_done().then_some(())
            })
        };
        let open_channels = || {
            let listed = runtime
                .block_on(standby(scenario, 0).lnd().list_channels(ListChannelsRequest::default()));
            listed.unwrap().into_inner().channels.len()
        };
        mine_until("the closes", &|| open_channels() == 4);
        scenario.take_over();
        let settled = picket(scenario, &format!("settle-invoice {}", hex::encode(preimages[0].0)));
        assert_eq!(settled[0]["state"], "paid");
        scenario.take_over();
        scenario.eventually("the claim", || {
            let mut inputs =
                scenario.chain.mempool().unwrap().into_iter().flat_map(|it| it.tx.input);
            inputs.find(|input| input.witness.iter().any(|item| item == preimages[0].0))
        });
        let last_expiry = htlcs.iter().map(|it| it.expiry_height as u32).max().unwrap();
        scenario.chain.mine(last_expiry - 18 - scenario.chain.tip().unwrap().height).unwrap();
        scenario.eventually("the cancellations", || states_are(["paid", "cancelled", "cancelled"]));
        let is_idle = |row: &serde_json::Value| row["state"] != "active" || row["htlcs"] == 0;
        scenario.eventually("the refund", || {
            picket(scenario, "channels").iter().all(is_idle).then_some(())
        });
        scenario.chain.mine(30).unwrap();
        mine_until("the books to add up", &|| {
            scenario.ask(scenario.testbed.active(), "balance").is_ok()
        });
        assert_eq!(
            ["receipt", "htlc-lost"].map(|kind| booked_msat(scenario, kind)),
            [AMOUNT_SAT * 1000, 0]
        );
        assert_eq!(open_channels(), 4);
    });
}
